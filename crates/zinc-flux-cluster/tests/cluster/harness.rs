//! Drives nodes in virtual time. Each step delivers the previous step's packets and syncs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::{
    CommitOutcome, CoreConfig, FatalError, HostEvent, HostEventKind, NodeCore, NodeId, Now,
    RegionTick, Request, RequestId, RequestResult, SessionId, SessionOutput,
};
use zinc_flux_ledger::{Flux, QuantityId, RegionId, WorldId};
use zinc_flux_storage::{Recovered, SimulatedFileSystem, StorageConfig, WalWriter, WriteBatch};

use crate::fleet::Fleet;

const STEP_DURATION: Duration = Duration::from_millis(1);
const WORLD_ID: u128 = 7;
const SEED_COUNT: u32 = 3;

/// The quantity that the test host sends over every link in every tick.
pub const ORE: QuantityId = QuantityId(0);

struct Process {
    boot_id: u64,
    core: NodeCore,
    writer: WalWriter,
    /// The batch being synced, and the time at which the sync ends.
    batch: Option<(Duration, WriteBatch)>,
    has_input: bool,
    next_tick_times: BTreeMap<RegionId, Duration>,
}

/// A path of limited bandwidth that keeps packets in order and drops none.
#[derive(Default)]
pub struct SlowPath {
    pub byte_duration: Duration,
    pub sent_byte_count: usize,
    /// The time at which the last queued packet has been transmitted.
    pub idle_time: Duration,
}

impl SlowPath {
    /// Returns the time until the packet has been transmitted.
    fn queue_packet(&mut self, now: Duration, byte_count: usize) -> Duration {
        self.sent_byte_count += byte_count;
        self.idle_time = self.idle_time.max(now) + self.byte_duration * byte_count as u32;
        self.idle_time - now
    }
}

#[derive(Default)]
pub struct TestNode {
    process: Option<Process>,
    pub disk: SimulatedFileSystem,
    /// Nodes exchange packets only if they have the same value.
    pub partition_index: u32,
    /// Packets between this node and these are dropped.
    pub blocked_peers: Vec<u32>,
    /// By receiver, the additional delay of this node's packets.
    pub peer_delays: BTreeMap<u32, Duration>,
    /// By receiver, the paths on which this node's packets queue.
    pub slow_paths: BTreeMap<u32, SlowPath>,
    /// The nodes from which a packet has arrived, each of which would need a connection.
    pub senders: BTreeSet<u32>,
    pub is_disk_stalled: bool,
    /// The time that a sync takes in addition to one step.
    pub sync_latency: Duration,
    /// The node does not run for this long in every 100 ms, as with CPU steal.
    pub stall_ms: u128,
    /// Whether the node's background jobs run. Otherwise they stay in its queue.
    pub runs_jobs: bool,
    /// Every host event of this node.
    pub events: Vec<HostEvent>,
    /// The error of the wall clock with which the node handles packets and timers.
    pub clock_offset_s: i64,
    /// The latest format of the node's release, if it differs from this build's.
    pub max_format_version: Option<u8>,
    /// Whether a process has stopped because its release lacks the active format.
    pub was_refused: bool,
}

impl TestNode {
    fn apply_clock_offset(&self, now: Now) -> Now {
        let unix_time_s = (now.unix.as_secs()).saturating_add_signed(self.clock_offset_s);
        let unix = Duration::new(unix_time_s, now.unix.subsec_nanos());
        Now { unix, ..now }
    }
}

pub struct TestCluster {
    pub time: Duration,
    pub nodes: Vec<TestNode>,
    pub fleet: Fleet,
    /// Adjusts the settings of each node that starts.
    pub configure_node: fn(&mut CoreConfig),
    /// The cost that the host reports for each tick of a region; zero if absent.
    pub tick_costs: BTreeMap<RegionId, Duration>,
    /// The time of each region's latest committed tick.
    pub commit_times: BTreeMap<RegionId, Duration>,
    /// Whether the hosts tick their regions.
    pub is_ticking: bool,
    /// The share of packets that are dropped, and also the share that are duplicated.
    pub loss_fraction: f64,
    /// Draws the time that a packet takes in addition to one step.
    pub draw_delay: fn(&mut fastrand::Rng) -> Duration,
    /// Each packet arrives again after this time.
    pub copy_delay: Option<Duration>,
    random: fastrand::Rng,
    seed_count: u32,
    start_count: u64,
    /// The arrival time, sender, receiver and contents of each packet in flight.
    packets: Vec<(Duration, u32, u32, Vec<u8>)>,
    pub responses: BTreeMap<RequestId, RequestResult>,
}

impl TestCluster {
    /// Starts `node_count` nodes with empty disks.
    pub fn new(node_count: u32, configure_node: fn(&mut CoreConfig)) -> Self {
        let mut cluster = Self {
            time: Duration::ZERO,
            nodes: Vec::new(),
            fleet: Fleet::default(),
            configure_node,
            tick_costs: BTreeMap::new(),
            commit_times: BTreeMap::new(),
            seed_count: if node_count == 1 {
                0
            } else {
                SEED_COUNT.min(node_count)
            },
            is_ticking: true,
            loss_fraction: 0.0,
            draw_delay: |_| Duration::ZERO,
            random: fastrand::Rng::with_seed(7),
            start_count: 0,
            copy_delay: None,
            packets: Vec::new(),
            responses: BTreeMap::new(),
        };
        for _ in 0..node_count {
            cluster.add_node();
        }
        cluster
    }

    /// Starts one node on each of `disks`, at `time`.
    pub fn from_disks(time: Duration, disks: Vec<SimulatedFileSystem>) -> Self {
        let mut cluster = Self::new(disks.len() as u32, |_| {});
        cluster.time = time;
        // The boot IDs must differ from those of the processes that wrote the disks.
        cluster.start_count = 1000;
        for (node, disk) in (0..).zip(disks) {
            cluster.nodes[node as usize].disk = disk;
            cluster.start_node(node);
        }
        cluster
    }

    pub fn get_now(&self) -> Now {
        Now {
            monotonic: self.time,
            unix: Duration::from_secs(1_800_000_000) + self.time,
        }
    }

    pub fn get_core(&mut self, node: u32) -> &mut NodeCore {
        let process = self.nodes[node as usize]
            .process
            .as_mut()
            .expect("the node is running");
        process.has_input = true;
        &mut process.core
    }

    /// Returns what distinguishes the running process of `node` from its others.
    pub fn get_boot_id(&self, node: u32) -> Option<u64> {
        Some(self.nodes[node as usize].process.as_ref()?.boot_id)
    }

    pub fn poll_host_output(&mut self, node: u32) -> Option<(SessionId, SessionOutput)> {
        let core = &mut self.nodes[node as usize].process.as_mut()?.core;
        let output = core.poll_host_output()?;
        self.fleet.state_reader.observe_node(core);
        Some(output)
    }

    pub fn add_node(&mut self) -> u32 {
        let node = self.nodes.len() as u32;
        self.nodes.push(TestNode::default());
        self.start_node(node);
        node
    }

    pub fn start_node(&mut self, node: u32) {
        self.start_count += 1;
        let mut config = CoreConfig::new(WorldId(WORLD_ID), NodeId(node), self.start_count);
        config.peer_address = format!("node-{node}");
        config.seed_peers = (0..self.seed_count)
            .map(|seed| (NodeId(seed), format!("node-{seed}")))
            .collect();
        (self.configure_node)(&mut config);
        let disk = Arc::new(self.nodes[node as usize].disk.clone());
        let mut storage_config = StorageConfig::new(WORLD_ID, node);
        if let Some(version) = self.nodes[node as usize].max_format_version {
            storage_config.max_format_version = version;
        }
        let (wal, writer, recovered) = zinc_flux_storage::open(disk, storage_config).unwrap();
        let core = NodeCore::new(config, wal, recovered, self.get_now()).unwrap();
        self.nodes[node as usize].process = Some(Process {
            boot_id: self.start_count,
            core,
            writer,
            batch: None,
            has_input: true,
            next_tick_times: BTreeMap::new(),
        });
    }

    /// Returns what the stopped `node` has stored.
    pub fn read_disk(&self, node: u32) -> Recovered {
        let disk = Arc::new(self.nodes[node as usize].disk.clone());
        zinc_flux_storage::open(disk, StorageConfig::new(WORLD_ID, node))
            .unwrap()
            .2
    }

    /// Stops `node` without closing its connections.
    pub fn kill_node(&mut self, node: u32) {
        self.nodes[node as usize].process = None;
    }

    /// Stops `node` and closes its connections, like SIGKILL.
    pub fn kill_process(&mut self, node: u32) {
        self.kill_node(node);
        (self.fleet.hosts.iter_mut()).for_each(|host| host.reset_connection(node));
        let now = self.get_now();
        for peer in self.list_reachable_nodes() {
            self.get_core(peer)
                .handle_peer_disconnected(now, NodeId(node));
        }
    }

    /// Returns the running nodes in partition 0.
    pub fn list_reachable_nodes(&self) -> Vec<u32> {
        let is_reachable = |node: &TestNode| node.process.is_some() && node.partition_index == 0;
        (0..)
            .zip(&self.nodes)
            .filter_map(|(id, node)| is_reachable(node).then_some(id))
            .collect()
    }

    /// Returns the reachable node whose host has acquired `region`.
    pub fn find_leader(&self, region: RegionId) -> Option<u32> {
        self.list_reachable_nodes().into_iter().find(|&node| {
            let process = self.nodes[node as usize].process.as_ref();
            process.is_some_and(|process| process.next_tick_times.contains_key(&region))
        })
    }

    /// Stops `node` and empties its disk.
    pub fn wipe_node(&mut self, node: u32) {
        self.nodes[node as usize] = TestNode::default();
    }

    pub fn submit_request(&mut self, node: u32, request: Request) -> RequestId {
        let now = self.get_now();
        self.get_core(node).submit_request(now, request)
    }

    pub fn wait_for_response(&mut self, id: RequestId) -> RequestResult {
        self.wait_for(|cluster| cluster.responses.remove(&id))
    }

    /// Runs until `find_value`, which is called after every step, returns a value.
    #[track_caller]
    pub fn wait_for<T>(&mut self, mut find_value: impl FnMut(&mut Self) -> Option<T>) -> T {
        let deadline = self.time + Duration::from_secs(60);
        loop {
            if let Some(value) = find_value(self) {
                return value;
            }
            assert!(self.time < deadline, "no value after 60 s");
            self.run_step();
        }
    }

    pub fn execute_request(&mut self, node: u32, request: Request) -> RequestResult {
        let id = self.submit_request(node, request);
        self.wait_for_response(id)
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.time + duration;
        while self.time < deadline {
            self.run_step();
        }
    }

    /// Runs until `condition` holds, and fails if that takes more than `timeout_s` of virtual time.
    #[track_caller]
    pub fn wait_until(&mut self, timeout_s: u64, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline = self.time + Duration::from_secs(timeout_s);
        while !condition(self) {
            assert!(
                self.time < deadline,
                "the condition is false after timeout_s {timeout_s}"
            );
            self.run_for(Duration::from_millis(50));
        }
    }

    pub fn run_step(&mut self) {
        self.time += STEP_DURATION;
        let now = self.get_now();
        let is_due = |(arrival_time, ..): &mut (Duration, _, _, _)| *arrival_time <= now.monotonic;
        let due_packets: Vec<_> = self.packets.extract_if(.., is_due).collect();
        for (_, sender, receiver, packet) in due_packets {
            let (source, destination) =
                (&self.nodes[sender as usize], &self.nodes[receiver as usize]);
            if destination.process.is_some()
                && source.partition_index == destination.partition_index
                && !source.blocked_peers.contains(&receiver)
                && !destination.blocked_peers.contains(&sender)
            {
                self.nodes[receiver as usize].senders.insert(sender);
                let now = self.nodes[receiver as usize].apply_clock_offset(now);
                let draw = self.random.f64();
                let copy_count = usize::from(draw >= self.loss_fraction)
                    + usize::from(draw >= 1.0 - self.loss_fraction);
                for copy in std::iter::repeat_n(packet, copy_count) {
                    self.get_core(receiver)
                        .handle_packet(now, NodeId(sender), copy.into())
                        .unwrap();
                }
            }
        }
        self.run_hosts();
        for node in 0..self.nodes.len() {
            if self.time.as_millis() % 100 >= self.nodes[node].stall_ms {
                self.run_node(node as u32, self.nodes[node].apply_clock_offset(now));
            }
            self.collect_session_output(node as u32);
        }
    }

    fn run_node(&mut self, node: u32, now: Now) {
        let TestNode {
            process: Some(process),
            events,
            peer_delays,
            slow_paths,
            is_disk_stalled,
            sync_latency,
            runs_jobs,
            ..
        } = &mut self.nodes[node as usize]
        else {
            return;
        };
        if self.is_ticking {
            process.run_due_ticks(now, &self.tick_costs);
        }
        let core = &mut process.core;
        while *runs_jobs && let Some(job) = core.poll_background_job() {
            core.finish_background_job(now, job);
            process.has_input = true;
        }
        let is_syncing = process.batch.is_some() && !*is_disk_stalled && !sync_latency.is_zero();
        if !std::mem::take(&mut process.has_input)
            && !is_syncing
            && core
                .get_next_timeout()
                .is_none_or(|time| time > now.monotonic)
        {
            return;
        }
        core.process(now);
        if core.process_idle_work(|| now) {
            core.process(now);
        }
        if let Some(FatalError::UnsupportedFormat { .. }) = core.get_fatal_error() {
            self.nodes[node as usize].was_refused = true;
            return self.kill_node(node);
        }
        assert!(
            core.get_fatal_error().is_none(),
            "node {node}: {:?}",
            core.get_fatal_error()
        );
        while let Some((peer, packet)) = core.poll_transmit() {
            let peer_delay = peer_delays.get(&peer.0).copied().unwrap_or_default();
            let queue_delay = (slow_paths.get_mut(&peer.0)).map_or(Duration::ZERO, |path| {
                path.queue_packet(self.time, packet.len())
            });
            let delay =
                STEP_DURATION + queue_delay + peer_delay + (self.draw_delay)(&mut self.random);
            self.packets.extend(
                self.copy_delay
                    .map(|delay| (self.time + delay, node, peer.0, packet.clone())),
            );
            self.packets.push((self.time + delay, node, peer.0, packet));
        }
        self.responses
            .extend(std::iter::from_fn(|| core.poll_response()));
        while let Some(event) = core.poll_event() {
            events.push(event);
            match event.kind {
                HostEventKind::RegionAcquired { .. } | HostEventKind::TickRateChanged { .. } => {
                    process.next_tick_times.insert(event.region, event.time)
                }
                HostEventKind::RegionReleased => process.next_tick_times.remove(&event.region),
                HostEventKind::CommitResolved {
                    outcome: CommitOutcome::Committed,
                    ..
                } => self.commit_times.insert(event.region, event.time),
                _ => None,
            };
        }
        let start_sync = || Some((self.time + *sync_latency, core.take_write_batch(now)?));
        process.batch = process.batch.take().or_else(start_sync);
        let is_synced =
            |(end_time, _): &mut (Duration, _)| !*is_disk_stalled && *end_time <= self.time;
        if let Some((_, mut batch)) = process.batch.take_if(is_synced) {
            process.writer.write_batch(&mut batch).unwrap();
            core.handle_batch_synced(now, batch);
            process.has_input = true;
        }
    }
}

impl Process {
    fn run_due_ticks(&mut self, now: Now, tick_costs: &BTreeMap<RegionId, Duration>) {
        for (&region, tick_time) in self
            .next_tick_times
            .iter_mut()
            .filter(|(_, time)| **time <= now.monotonic)
        {
            let Ok(mut tick) = self.core.begin_tick(now, region) else {
                continue;
            };
            *tick_time = now.monotonic + tick.get_tick_rate().get_period();
            spread_ore(&mut tick);
            let cost = tick_costs.get(&region).copied().unwrap_or_default();
            self.core.commit_tick(now, tick.seal(cost)).unwrap();
            self.has_input = true;
        }
    }
}

/// Moves one unit from interior cell 5 to interior cell 6, and sends ore on every lane.
pub fn spread_ore(tick: &mut RegionTick) {
    // A salvage restarts a region without a replica empty.
    if tick.get_cell(ORE, 5) == 0 {
        return;
    }
    tick.apply_fluxes(
        ORE,
        &[Flux {
            from: 5,
            to: 6,
            amount: 1,
        }],
    )
    .unwrap();
    for link in tick.list_links() {
        let amounts =
            vec![u64::from(tick.get_region_id().0 % 7) + 1; tick.get_border_cells(link).len()];
        tick.send(link, ORE, &amounts, &mut amounts.clone())
            .unwrap();
    }
}
