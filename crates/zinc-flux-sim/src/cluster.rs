//! All nodes of a simulation, and the advance of virtual time.
//!
//! Invariant: time advances in windows no longer than the minimum network latency. No node can
//! affect another within a window, so nodes run it independently, and their outputs are merged in
//! node order. The result is the same on any number of threads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rayon::prelude::*;
use zinc_flux_cluster::SimulatedStateReader;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupId, NodeId};
use zinc_flux_storage::SimulatedFileSystem;
use zinc_flux_workload::Observation;
use zinc_flux_workload::history::{RegionEvent, RegionObservation};

use crate::node::{Environment, Input, MIN_NETWORK_LATENCY, Node, NodeContext, Segment};
use crate::zone_checker::ZoneChecker;
use crate::{Coverage, FaultPath};

/// With fewer active nodes in a window, waking other threads costs more than it saves.
const MIN_PARALLEL_NODE_COUNT: usize = 16;

/// Busy nodes have adjacent IDs, so larger tasks would leave most threads idle.
const MAX_NODES_PER_TASK: usize = 2;

/// Takes a packet's sender, receiver and contents.
pub(crate) type PacketEditor = Box<dyn FnMut(NodeId, NodeId, &Bytes) -> Option<Bytes> + Send>;
type SessionEditor = Box<dyn FnMut(&mut Bytes) + Send>;

pub(crate) struct Cluster {
    pub environment: Environment,
    /// The true time since the start of the simulation.
    pub time: Duration,
    pub rng: Rng,
    /// Observations that the executor has not yet passed on.
    pub observations: Vec<Observation>,
    pub coverage: Coverage,
    /// If set, may precede each packet with a damaged copy.
    pub packet_editor: Option<PacketEditor>,
    /// If set, changes each packet from a remote host.
    pub session_editor: Option<SessionEditor>,
    /// By process index: the remote hosts, the members, and then the processes with a duplicated identity.
    nodes: Vec<Node>,
    /// Indexed like `nodes`.
    next_event_times: Vec<Duration>,
    /// The index in [`get_nodes`](Self::get_nodes) of the second process that has a node's identity.
    pub duplicates: BTreeMap<NodeId, usize>,
    /// The process that acquired each region in each term.
    leaders: BTreeMap<(RegionId, u64), u32>,
    zone_checker: ZoneChecker,
    state_reader: Arc<SimulatedStateReader>,
}

impl Cluster {
    pub fn new(environment: Environment) -> Self {
        Self {
            time: Duration::ZERO,
            rng: Rng::with_seed(environment.plan.workload.run.seed).fork(),
            environment,
            observations: Vec::new(),
            coverage: Coverage::default(),
            packet_editor: None,
            session_editor: None,
            nodes: Vec::new(),
            next_event_times: Vec::new(),
            duplicates: BTreeMap::new(),
            leaders: BTreeMap::new(),
            zone_checker: ZoneChecker::default(),
            state_reader: Arc::default(),
        }
    }

    /// Adds a stopped remote host or node, which the workload names by `process_index`.
    pub fn add_process(&mut self, process_index: u32, disk: SimulatedFileSystem) {
        self.nodes.push(Node::new(
            NodeContext::new(
                process_index,
                &self.environment.plan,
                self.rng.fork(),
                self.state_reader.clone(),
            ),
            disk,
        ));
        self.next_event_times.push(Duration::MAX);
    }

    fn count_remote_hosts(&self) -> usize {
        self.environment.get_deployment().list_members().start as usize
    }

    /// Returns the nodes by ID, followed by the processes with a duplicated identity.
    pub fn get_nodes(&self) -> &[Node] {
        &self.nodes[self.count_remote_hosts()..]
    }

    /// Returns the remote hosts, followed by [`get_nodes`](Self::get_nodes).
    pub fn get_processes(&self) -> &[Node] {
        &self.nodes
    }

    pub fn get_remote_hosts(&self) -> &[Node] {
        &self.nodes[..self.count_remote_hosts()]
    }

    /// Returns the node that most recently acquired `region`, or its storage leader with the highest term.
    pub fn find_leader(&self, region: RegionId) -> NodeId {
        if self.count_remote_hosts() == 0 {
            return NodeId(self.find_host(region));
        }
        let routes = (self.get_nodes().iter()).filter_map(|node| {
            node.get_core()?
                .get_replication()
                .get_route(GroupId(region.0))
        });
        let leader = routes
            .filter_map(|route| Some((route.term, route.leader?)))
            .max();
        leader.map_or(NodeId(0), |(_, node)| node)
    }

    /// Returns the index of the process that most recently acquired `region`.
    pub fn find_host(&self, region: RegionId) -> u32 {
        let latest = self
            .leaders
            .range((region, 0)..=(region, u64::MAX))
            .next_back();
        latest.map_or_else(
            || self.environment.plan.get_initial_leader(region),
            |(_, &node)| node,
        )
    }

    /// Changes one element of [`get_nodes`](Self::get_nodes) at the current time.
    pub fn update_node(&mut self, index: usize, update: impl FnOnce(&mut Node, &Environment)) {
        self.update_process(self.count_remote_hosts() + index, update);
    }

    /// Changes one element of [`get_processes`](Self::get_processes) at the current time.
    pub fn update_process(&mut self, index: usize, update: impl FnOnce(&mut Node, &Environment)) {
        self.nodes[index].context.time = self.time;
        update(&mut self.nodes[index], &self.environment);
        self.next_event_times[index] = self.nodes[index].get_next_event_time(&self.environment);
        self.merge_outputs(index);
    }

    /// Changes every node and remote host at the current time.
    pub fn update_processes(&mut self, mut update: impl FnMut(&mut Node, &Environment)) {
        (0..self.nodes.len()).for_each(|index| self.update_process(index, &mut update));
    }

    /// Changes the environment and reschedules the nodes, whose timeouts depend on it.
    pub fn update_environment(&mut self, update: impl FnOnce(&mut Environment)) {
        update(&mut self.environment);
        self.update_processes(|_, _| {});
    }

    /// Queues `input` for the process with the index `destination`. A second process with its identity gets
    /// half of that, and no session.
    pub fn deliver_input(&mut self, arrival: Duration, destination: u32, mut input: Input) {
        let mut index = destination as usize;
        let destination = self.nodes[index].context.id;
        if let Some(duplicate) = self.duplicates.get(&destination)
            && !matches!(input, Input::Segment(..))
            && self.rng.bool()
        {
            index = self.count_remote_hosts() + duplicate;
        }
        if let (Some(edit_packet), Input::Packet(peer, packet)) = (&mut self.packet_editor, &input)
            && let Some(copy) = edit_packet(*peer, destination, packet)
        {
            self.nodes[index].push_input(arrival, Input::DamagedPacket(*peer, copy));
        }
        if index >= self.count_remote_hosts()
            && let Some(edit_packet) = &mut self.session_editor
            && let Input::Segment(_, Segment::Open(packet) | Segment::Packet(packet)) = &mut input
        {
            edit_packet(packet);
        }
        self.nodes[index].push_input(arrival, input);
        self.next_event_times[index] = self.next_event_times[index].min(arrival);
    }

    /// Runs the next window, or advances to `limit` if no node has an event before it.
    pub fn advance_time(&mut self, limit: Duration) {
        let start = self
            .next_event_times
            .iter()
            .copied()
            .fold(limit, Duration::min)
            .max(self.time);
        assert!(start < Duration::MAX, "the simulation has no pending event");
        if start >= limit {
            self.time = start;
            return;
        }
        self.time = start + MIN_NETWORK_LATENCY;
        let (environment, end) = (&self.environment, self.time);
        let (indexes, active_nodes): (Vec<_>, Vec<_>) =
            (self.nodes.iter_mut().zip(&mut self.next_event_times))
                .enumerate()
                .filter(|(_, (_, time))| **time < end)
                .unzip();
        let run_node = |(node, next_event_time): (&mut Node, &mut Duration)| {
            *next_event_time = node.run_until(environment, end)
        };
        if active_nodes.len() < MIN_PARALLEL_NODE_COUNT {
            active_nodes.into_iter().for_each(run_node);
        } else {
            active_nodes
                .into_par_iter()
                .with_max_len(MAX_NODES_PER_TASK)
                .for_each(run_node);
        }
        indexes
            .into_iter()
            .for_each(|index| self.merge_outputs(index));
    }

    fn merge_outputs(&mut self, index: usize) {
        let mut outputs = std::mem::take(&mut self.nodes[index].context.outputs);
        let is_segment = |message: &(_, _, Input)| matches!(message.2, Input::Segment(..));
        if let Some(core) = self.nodes[index].get_core()
            && outputs.messages.iter().any(is_segment)
        {
            self.state_reader.observe_node(core);
        }
        for (arrival, destination, input) in outputs.messages.drain(..) {
            self.deliver_input(arrival, destination, input);
        }
        for (sender, result) in outputs.replies.drain(..) {
            drop(sender.send(result));
        }
        for observation in outputs.observations.drain(..) {
            self.check_single_leader(&observation);
            self.observations.push(observation);
        }
        self.nodes[index].context.outputs = outputs;
        if index >= self.count_remote_hosts() {
            let violations = (self.zone_checker).check_node(&self.environment, &self.nodes[index]);
            (self.observations).extend(violations.into_iter().map(Observation::Error));
        }
    }

    fn check_single_leader(&mut self, observation: &Observation) {
        if let &Observation::Region(RegionObservation {
            region,
            node,
            event: RegionEvent::Acquired { term, .. },
            ..
        }) = observation
        {
            let has_changed = self.find_host(region) != node;
            self.coverage
                .add_count(FaultPath::LeaderChanged, has_changed.into());
            let first_leader = *self.leaders.entry((region, term)).or_insert(node);
            if first_leader != node {
                let message = format!(
                    "region {region}: nodes {first_leader} and {node} both led term {term}"
                );
                self.observations.push(Observation::Error(message));
            }
        }
    }
}
