//! What a simulated process reads and writes outside itself: clocks, network and observers.
//!
//! Invariant: every message between nodes takes at least [`MIN_NETWORK_LATENCY`].

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use zinc_flux_cluster::{Now, Request, RequestResult, SimulatedStateReader};
use zinc_flux_replication::{LogId, NodeId};
use zinc_flux_storage::{FORMAT_VERSION, MAX_FORMAT_VERSION};
use zinc_flux_workload::file::Deployment;
use zinc_flux_workload::{Conditions, NodeTiming, Observation, Plan, TickGenerator};

use super::RecordDamage;
use super::streams::{Segment, StreamId};
use crate::{Coverage, FaultPath, SimulationOptions};

pub(crate) const MIN_NETWORK_LATENCY: Duration = Duration::from_micros(250);
/// The format of the release to which an operator upgrades. If this build has no later format, it is
/// one that changes no record and no message.
pub(crate) const NEXT_FORMAT_VERSION: u8 = match MAX_FORMAT_VERSION {
    FORMAT_VERSION => FORMAT_VERSION + 1,
    version => version,
};
/// The true Unix time at which a simulation starts.
pub(crate) const UNIX_ORIGIN: Duration = Duration::from_secs(1_800_000_000);

/// State that all nodes read and that changes only between time windows.
pub(crate) struct Environment {
    pub plan: Arc<Plan>,
    pub options: SimulationOptions,
    pub generator: TickGenerator,
    pub conditions: Conditions,
    /// Nodes that have had two processes at once, either of which may stop itself.
    pub duplicated_nodes: Vec<NodeId>,
    /// While it is 0, the earlier release must be able to run.
    pub unrefused_finalization_count: u32,
    /// The start of warm-up, once the world exists.
    pub load_start: Option<Duration>,
}

impl Environment {
    pub fn get_deployment(&self) -> &Deployment {
        &self.plan.workload.deployment
    }

    pub fn to_run_time(&self, time: Duration) -> Duration {
        self.load_start
            .map_or(Duration::ZERO, |start| time.saturating_sub(start))
    }
}

/// Dropping the sender fails the request, as a closed connection does.
pub(crate) type ReplySender = oneshot::Sender<RequestResult>;

pub(crate) enum Input {
    Packet(NodeId, Bytes),
    /// A packet that the node may reject.
    DamagedPacket(NodeId, Bytes),
    Disconnected(NodeId),
    /// A peer with this access version refuses the node as removed.
    RemovalNotice(LogId),
    Request(Box<Request>, ReplySender),
    /// From the other end of a connection between a remote host and a storage node.
    Segment(StreamId, Segment),
    /// A remote host loses its connections.
    SessionReset,
    RecordDamage(RecordDamage),
}

/// What a node produced in one time window.
#[derive(Default)]
pub(crate) struct Outputs {
    /// Arrival time, process index of the destination, and message.
    pub messages: Vec<(Duration, u32, Input)>,
    /// Replies are sent after the window, so that tasks wake in a deterministic order.
    pub replies: Vec<(ReplySender, RequestResult)>,
    pub observations: Vec<Observation>,
}

/// The state of a node that outlives its processes.
pub(crate) struct NodeContext {
    /// The index by which the workload names the process.
    pub index: u32,
    /// Unused by a remote host.
    pub id: NodeId,
    /// The true time since the start of the simulation.
    pub time: Duration,
    pub rng: Rng,
    pub outputs: Outputs,
    pub coverage: Coverage,
    /// All nodes share it. It changes only between time windows.
    pub state_reader: Arc<SimulatedStateReader>,
    /// The latest format of the installed release.
    pub max_format_version: u8,
    /// Covers the time and contents of every sent packet.
    pub trace_hasher: crc32fast::Hasher,
    timing: NodeTiming,
    /// The latest arrival at each connected process, which keeps a healthy connection in order.
    connections: FxHashMap<u32, Duration>,
}

impl NodeContext {
    pub fn new(index: u32, plan: &Plan, rng: Rng, state_reader: Arc<SimulatedStateReader>) -> Self {
        Self {
            index,
            id: (plan.workload.deployment.find_node_id(index)).unwrap_or(NodeId(u32::MAX)),
            time: Duration::ZERO,
            rng,
            state_reader,
            outputs: Outputs::default(),
            coverage: Coverage::default(),
            max_format_version: MAX_FORMAT_VERSION,
            trace_hasher: crc32fast::Hasher::new(),
            timing: plan.get_node_timing(index),
            connections: FxHashMap::default(),
        }
    }

    pub fn is_remote_host(&self, environment: &Environment) -> bool {
        environment
            .get_deployment()
            .find_node_id(self.index)
            .is_none()
    }

    /// Installs the next release, as an operator would after the earlier one was refused on `path`.
    pub fn handle_refused_release(&mut self, environment: &Environment, path: FaultPath) {
        if environment.unrefused_finalization_count == 0 {
            self.record_error("the earlier release was refused without a finalization");
        }
        self.coverage.mark_path(path);
        self.max_format_version = NEXT_FORMAT_VERSION;
    }

    pub fn read_clocks(&self, environment: &Environment) -> Now {
        let monotonic = Duration::from_nanos(
            (self.time.as_nanos() as u64 as f64 * (1.0 + self.timing.clock_drift)) as u64,
        );
        let offset_ms =
            self.timing.clock_offset_ms + environment.conditions.get_wall_clock_step_ms(self.index);
        let unix_us = ((UNIX_ORIGIN + monotonic).as_micros() as u64)
            .saturating_add_signed((offset_ms * 1e3) as i64);
        Now {
            monotonic,
            unix: Duration::from_micros(unix_us),
        }
    }

    /// Returns a future true time at which the node's clock has passed `monotonic`.
    pub fn to_true_time(&self, monotonic: Duration) -> Duration {
        let time = Duration::from_nanos(
            (monotonic.as_secs_f64() * 1e9 / (1.0 + self.timing.clock_drift)) as u64,
        );
        time.max(self.time) + Duration::from_micros(1)
    }

    pub fn record_observation(&mut self, observation: Observation) {
        self.outputs.observations.push(observation);
    }

    pub fn record_error(&mut self, message: impl std::fmt::Display) {
        self.record_observation(Observation::Error(format!(
            "node {} at {:?}: {message}",
            self.index, self.time
        )));
    }

    pub fn trace_packet(&mut self, packet: &[u8]) {
        self.trace_hasher
            .update(&self.time.as_nanos().to_le_bytes());
        self.trace_hasher.update(packet);
    }

    pub fn send_packet(&mut self, environment: &Environment, peer: NodeId, mut packet: Vec<u8>) {
        let peer = environment.get_deployment().get_process_index(peer);
        environment
            .conditions
            .repeat_frames(self.index, peer, &mut packet);
        let packet = Bytes::from(packet);
        self.trace_packet(&packet);
        let delivery = environment
            .conditions
            .draw_delivery(self.index, peer, &mut self.rng);
        self.coverage
            .add_count(FaultPath::PacketDropped, (delivery.copy_count == 0).into());
        self.coverage.add_count(
            FaultPath::PacketDuplicated,
            (delivery.copy_count > 1).into(),
        );
        let mut arrival = self.draw_arrival(environment, peer);
        for _ in 0..delivery.copy_count {
            arrival += delivery.delay;
            self.outputs
                .messages
                .push((arrival, peer, Input::Packet(self.id, packet.clone())));
        }
    }

    /// Tells `peer` that its connection is closed or refused, unless a partition hides that.
    pub fn reset_connection(&mut self, environment: &Environment, peer: NodeId) {
        self.send_notice(environment, peer, Input::Disconnected(self.id));
    }

    /// Sends `peer` an event of its transport, unless a partition hides that.
    pub fn send_notice(&mut self, environment: &Environment, peer: NodeId, notice: Input) {
        let peer = environment.get_deployment().get_process_index(peer);
        if !environment.conditions.is_partitioned(self.index, peer) {
            let arrival = self.draw_arrival(environment, peer);
            self.outputs.messages.push((arrival, peer, notice));
        }
    }

    /// Resets the connection `id` at `min_arrival` or later, unless a partition hides that.
    pub fn reset_stream(
        &mut self,
        environment: &Environment,
        (peer, number): StreamId,
        min_arrival: Duration,
    ) {
        if !environment.conditions.is_partitioned(self.index, peer) {
            let arrival = self.draw_arrival(environment, peer).max(min_arrival);
            let input = Input::Segment((self.index, number), Segment::Close);
            self.outputs.messages.push((arrival, peer, input));
        }
    }

    /// Lists the members that this one has sent anything to.
    pub fn list_peers(&self, environment: &Environment) -> Vec<NodeId> {
        let indexes = self.connections.keys();
        Vec::from_iter(
            indexes.filter_map(|&index| environment.get_deployment().find_node_id(index)),
        )
    }

    /// Counts the peers that received a packet within `window`.
    pub fn count_active_peers(&self, window: Duration) -> usize {
        self.connections
            .values()
            .filter(|&&arrival| arrival + window > self.time)
            .count()
    }

    pub fn draw_arrival(&mut self, environment: &Environment, peer: u32) -> Duration {
        let deployment = environment.get_deployment();
        let is_remote =
            deployment.get_machine_index(self.index) != deployment.get_machine_index(peer);
        let round_trip_ms = deployment
            .round_trip_ms
            .filter(|_| is_remote)
            .unwrap_or(0.0);
        let latency =
            Duration::from_micros((round_trip_ms * 500.0) as u64).max(MIN_NETWORK_LATENCY);
        let arrival = self.connections.entry(peer).or_default();
        *arrival = (self.time + latency + Duration::from_micros(self.rng.u64(..100))).max(*arrival);
        *arrival
    }
}
