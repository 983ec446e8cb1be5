//! Drives remote hosts in the virtual time of a [`TestCluster`], whose nodes have the storage role.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::{
    CommitId, CommitOutcome, CoreConfig, HostConfig, HostCore, HostEvent, HostEventKind, NodeId,
    NodeRole, Now, RegionTick, SessionId, SessionOutput, SimulatedStateReader, hash_secret,
};
use zinc_flux_ledger::{RegionId, WorldId};

use crate::harness::{ORE, TestCluster, spread_ore};
use crate::operator::{INITIAL_CELL_VALUE, build_plan, build_snapshots};

pub const BOOTSTRAP_TOKEN: &str = "bootstrap-secret";

/// A connection that delivers its packets in order, one step after they were sent. `None` closes it.
struct Connection {
    /// The node's process, and its session.
    boot_id: u64,
    session: SessionId,
    to_node: VecDeque<Option<Vec<u8>>>,
    to_host: VecDeque<Option<Vec<u8>>>,
}

/// What the physics of a region does instead of a tick.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PhysicsFault {
    Panic,
    Crash,
    Hang,
}

type PacketFilter = Box<dyn FnMut(&mut Vec<u8>)>;

#[derive(Default)]
pub struct TestHost {
    pub core: Option<HostCore>,
    connections: BTreeMap<u32, Connection>,
    /// The connections that the host has closed, whose packets are still in flight.
    closed_connections: Vec<(u32, Connection)>,
    next_tick_times: BTreeMap<RegionId, Duration>,
    /// The number of each tick without an outcome.
    pub unresolved_ticks: BTreeMap<CommitId, u64>,
    has_input: bool,
    /// Whether the process is stopped, as by SIGSTOP.
    pub is_paused: bool,
    /// The connections to these nodes deliver nothing.
    pub blocked_nodes: BTreeSet<u32>,
    /// Changes each packet that the host sends.
    pub packet_filter: Option<PacketFilter>,
    pub events: Vec<HostEvent>,
    pub received_byte_count: usize,
    /// The open tick that blocks the host's only tick thread.
    pub hung_tick: Option<RegionTick>,
}

/// What the hosts have observed of one region.
#[derive(Default)]
pub struct RegionTrace {
    pub fault: Option<PhysicsFault>,
    committed_ticks: BTreeSet<u64>,
    /// The ticks whose deferred flow was lost, as of the latest tick.
    pub rewound_tick_count: u64,
    last_tick_time: Option<Duration>,
    pub max_tick_gap: Duration,
}

#[derive(Default)]
pub struct Fleet {
    pub hosts: Vec<TestHost>,
    pub traces: BTreeMap<RegionId, RegionTrace>,
    /// The budget of later hosts, instead of the default.
    pub account_cache_bytes: Option<u64>,
    pub state_reader: Arc<SimulatedStateReader>,
}

pub fn configure_storage_node(config: &mut CoreConfig) {
    config.role = NodeRole::Storage;
    config.bootstrap_token_hash = Some(hash_secret(BOOTSTRAP_TOKEN));
}

impl TestHost {
    pub fn get_core(&mut self) -> &mut HostCore {
        self.has_input = true;
        self.core.as_mut().expect("the host is running")
    }

    pub fn list_regions(&self) -> Vec<RegionId> {
        self.next_tick_times.keys().copied().collect()
    }

    fn close_connection(&mut self, node: u32) {
        if let Some(mut connection) = self.connections.remove(&node) {
            connection.to_node.push_back(None);
            self.closed_connections.push((node, connection));
        }
    }

    /// Ends the process and closes its connections, like SIGKILL.
    pub fn kill_process(&mut self) {
        self.core = None;
        self.next_tick_times.clear();
        while let Some((&node, _)) = self.connections.first_key_value() {
            self.close_connection(node);
        }
    }

    /// Closes the connection to `node` at both ends, and drops its packets.
    pub fn reset_connection(&mut self, node: u32) {
        if let Some(connection) = self.connections.get_mut(&node) {
            (connection.to_node, connection.to_host) = ([None].into(), [None].into());
        }
    }

    fn run_due_ticks(&mut self, now: Now, traces: &mut BTreeMap<RegionId, RegionTrace>) {
        let core = self.core.as_mut().expect("the host is running");
        let due_ticks =
            (self.next_tick_times.iter_mut()).filter(|(_, time)| **time <= now.monotonic);
        for (&region, tick_time) in due_ticks {
            let Ok(checkout) = core.check_out_region(now, region) else {
                continue;
            };
            let (mut tick, trace) = (checkout.begin_tick(), traces.entry(region).or_default());
            *tick_time = now.monotonic + tick.get_tick_rate().get_period();
            self.has_input = true;
            match trace.fault {
                Some(PhysicsFault::Crash) => return self.kill_process(),
                Some(PhysicsFault::Hang) => {
                    self.hung_tick = Some(tick);
                    return;
                }
                Some(PhysicsFault::Panic) => {
                    core.abort_tick(now, tick, true);
                    continue;
                }
                None => {}
            }
            spread_ore(&mut tick);
            let number = tick.get_tick();
            trace.rewound_tick_count =
                (INITIAL_CELL_VALUE + number).abs_diff(tick.get_cell(ORE, 6));
            if let Some(time) = trace.last_tick_time.replace(now.monotonic) {
                trace.max_tick_gap = trace.max_tick_gap.max(now.monotonic - time);
            }
            let commit_id = core.commit_tick(now, tick.seal(Duration::from_micros(100)));
            self.unresolved_ticks.insert(commit_id.unwrap(), number);
        }
    }
}

impl TestCluster {
    /// Starts three storage nodes, `host_count` hosts, and a row of `region_count` regions at 60 Hz.
    pub fn with_fleet(host_count: u32, region_count: u32) -> Self {
        let mut cluster = Self::new(3, configure_storage_node);
        (0..host_count).for_each(|_| _ = cluster.add_host(BOOTSTRAP_TOKEN, "build-1"));
        let plan = build_plan(3, region_count, 60.0);
        cluster.create_world(&plan, &build_snapshots(&plan));
        // The probations of the first grants end.
        cluster.run_for(Duration::from_secs(3));
        cluster.reset_tick_gaps();
        cluster
    }

    pub fn add_host(&mut self, token: &str, build_label: &str) -> usize {
        let index = self.fleet.hosts.len();
        let mut core = CoreConfig::new(WorldId(0), NodeId(0), 5000 + index as u64);
        core.seed_peers = (0..self.nodes.len().min(3) as u32)
            .map(|seed| (NodeId(seed), format!("node-{seed}")))
            .collect();
        if let Some(byte_count) = self.fleet.account_cache_bytes {
            core.tuning.account_cache_bytes = byte_count;
        }
        let config = HostConfig {
            core,
            token: token.to_owned(),
            name: format!("host-{index}"),
            build_label: build_label.to_owned(),
            zone: None,
            core_count: 4.0,
            state_reader: self.fleet.state_reader.clone(),
        };
        self.fleet.hosts.push(TestHost {
            core: Some(HostCore::new(config, self.get_now())),
            has_input: true,
            ..TestHost::default()
        });
        index
    }

    /// Returns the running host that ticks `region`.
    pub fn find_holder(&self, region: RegionId) -> Option<usize> {
        (self.fleet.hosts.iter())
            .position(|host| !host.is_paused && host.next_tick_times.contains_key(&region))
    }

    pub fn reset_tick_gaps(&mut self) {
        (self.fleet.traces.values_mut()).for_each(|trace| trace.max_tick_gap = Duration::ZERO);
    }

    pub fn run_hosts(&mut self) {
        for index in 0..self.fleet.hosts.len() {
            let mut host = std::mem::take(&mut self.fleet.hosts[index]);
            self.deliver_host_packets(&mut host);
            if host.core.is_some() && !host.is_paused {
                self.run_host(&mut host);
            }
            self.fleet.hosts[index] = host;
        }
    }

    fn deliver_host_packets(&mut self, host: &mut TestHost) {
        let now = self.get_now();
        let open_connections = host
            .connections
            .iter_mut()
            .map(|(node, connection)| (*node, connection));
        let closed_connections =
            (host.closed_connections.iter_mut()).map(|(node, connection)| (*node, connection));
        for (node, connection) in closed_connections.chain(open_connections) {
            if host.blocked_nodes.contains(&node) || !self.list_reachable_nodes().contains(&node) {
                continue;
            }
            if self.get_boot_id(node) != Some(connection.boot_id) {
                (connection.to_node, connection.to_host) = (VecDeque::new(), [None].into());
            }
            for packet in connection.to_node.drain(..) {
                let (core, session) = (self.get_core(node), connection.session);
                match packet {
                    Some(packet) => _ = core.handle_host_packet(now, session, packet.into()),
                    None => core.close_host_session(now, session),
                }
            }
        }
        (host.closed_connections).retain(|(_, connection)| !connection.to_node.is_empty());
        let Some(core) = host.core.as_mut().filter(|_| !host.is_paused) else {
            return;
        };
        host.connections.retain(|&node, connection| {
            let is_blocked = host.blocked_nodes.contains(&node)
                || self.nodes[node as usize].partition_index != 0;
            while let Some(packet) = connection.to_host.pop_front_if(|_| !is_blocked) {
                host.has_input = true;
                let Some(packet) = packet else {
                    core.handle_peer_disconnected(now, NodeId(node));
                    return false;
                };
                host.received_byte_count += packet.len();
                core.handle_packet(now, NodeId(node), packet.into())
                    .unwrap();
            }
            true
        });
    }

    fn run_host(&mut self, host: &mut TestHost) {
        let now = self.get_now();
        self.drain_host_events(host);
        if self.is_ticking && host.hung_tick.is_none() {
            host.run_due_ticks(now, &mut self.fleet.traces);
        }
        let Some(core) = &mut host.core else {
            return;
        };
        let is_due = core
            .get_next_timeout()
            .is_some_and(|time| time <= now.monotonic);
        if !std::mem::take(&mut host.has_input) && !is_due {
            return;
        }
        core.process(now);
        self.responses
            .extend(std::iter::from_fn(|| core.poll_response()));
        let closed_nodes: Vec<_> = std::iter::from_fn(|| core.poll_closed_session()).collect();
        let packets: Vec<_> = std::iter::from_fn(|| core.poll_transmit()).collect();
        let is_finished = core.is_shutdown_complete();
        closed_nodes
            .into_iter()
            .for_each(|node| host.close_connection(node.0));
        for (NodeId(node), mut packet) in packets {
            if let Some(filter) = &mut host.packet_filter {
                filter(&mut packet);
            }
            let Some(boot_id) = self.get_boot_id(node) else {
                // A connection to a node that has died silently stays open.
                if !host.connections.contains_key(&node) {
                    host.get_core().handle_peer_disconnected(now, NodeId(node));
                }
                continue;
            };
            let connection = host.connections.entry(node).or_insert_with(|| Connection {
                boot_id,
                session: self.get_core(node).open_host_session(now),
                to_node: VecDeque::new(),
                to_host: VecDeque::new(),
            });
            connection.to_node.push_back(Some(packet));
        }
        self.drain_host_events(host);
        if is_finished {
            host.kill_process();
        }
    }

    fn drain_host_events(&mut self, host: &mut TestHost) {
        while let Some(event) = host.core.as_mut().and_then(HostCore::poll_event) {
            host.events.push(event);
            let region = event.region;
            match event.kind {
                HostEventKind::RegionAcquired { .. } | HostEventKind::TickRateChanged { .. } => {
                    host.next_tick_times.insert(region, event.time);
                }
                HostEventKind::RegionReleased => _ = host.next_tick_times.remove(&region),
                HostEventKind::CommitResolved { commit_id, outcome } => {
                    let tick =
                        (host.unresolved_ticks.remove(&commit_id)).expect("a tick has one outcome");
                    if outcome == CommitOutcome::Committed {
                        let trace = self.fleet.traces.entry(region).or_default();
                        assert!(
                            trace.committed_ticks.insert(tick),
                            "tick {tick} of region {region} committed twice"
                        );
                        self.commit_times.insert(region, event.time);
                    }
                }
                _ => {}
            }
        }
    }

    pub fn collect_session_output(&mut self, node: u32) {
        let boot_id = self.get_boot_id(node);
        while let Some((session, output)) = self.poll_host_output(node) {
            let mut connections =
                (self.fleet.hosts.iter_mut()).filter_map(|host| host.connections.get_mut(&node));
            if let Some(connection) = connections.find(|connection| {
                (Some(connection.boot_id), connection.session) == (boot_id, session)
            }) {
                connection.to_host.push_back(match output {
                    SessionOutput::Packet(packet) => Some(packet),
                    SessionOutput::Close => None,
                });
            }
        }
    }
}
