//! Nodes on a network in which a packet and a sync each take one millisecond.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zinc_flux_cluster::{
    CoreConfig, NodeCore, NodeId, Now, Request, RequestId, RequestResult, Tuning,
};
use zinc_flux_ledger::{RegionId, WorldId};
use zinc_flux_storage::DiskImage;

use crate::test_node::TestNode;

const STEP: Duration = Duration::from_millis(1);
const WAIT_TIMEOUT: Duration = Duration::from_secs(90);

/// Every optimization enabled.
pub const FAST_TUNING: Tuning = Tuning {
    field_checkpoint_interval_ms: 1000,
    delta_frames: true,
    lazy_follower_delay_ms: 50,
    fold_commands: true,
    rate_matching: true,
};

pub struct TestCluster {
    pub now: Now,
    /// The running nodes.
    pub nodes: BTreeMap<NodeId, TestNode>,
    /// The nodes whose packets are silently dropped, in both directions.
    pub isolated_nodes: BTreeSet<NodeId>,
    /// Whether the hosts tick their regions.
    pub is_ticking: bool,
    /// The share of packets that are dropped, and also the share that are duplicated.
    pub loss_fraction: f64,
    pub requires_region_ready: bool,
    seed_count: u32,
    random: fastrand::Rng,
    packets: Vec<(NodeId, NodeId, Vec<u8>)>,
    responses: BTreeMap<RequestId, RequestResult>,
}

impl TestCluster {
    /// Starts `node_count` nodes with empty disks.
    pub fn new(node_count: u32) -> Self {
        let mut cluster = Self {
            now: Now {
                monotonic: Duration::from_secs(1),
                unix: Duration::from_secs(1_800_000_000),
            },
            nodes: BTreeMap::new(),
            isolated_nodes: BTreeSet::new(),
            is_ticking: true,
            loss_fraction: 0.0,
            requires_region_ready: false,
            seed_count: if node_count == 1 { 0 } else { 3 },
            random: fastrand::Rng::with_seed(7),
            packets: Vec::new(),
            responses: BTreeMap::new(),
        };
        for node in (0..node_count).map(NodeId) {
            cluster.start_node(node, DiskImage::default());
        }
        cluster
    }

    pub fn start_node(&mut self, node: NodeId, image: DiskImage) {
        let config = CoreConfig {
            seed_peers: (0..self.seed_count)
                .map(|id| (NodeId(id), format!("node-{id}:1")))
                .collect(),
            peer_address: format!("node-{node}:1"),
            http_url: format!("http://node-{node}"),
            tuning: FAST_TUNING,
            requires_region_ready: self.requires_region_ready,
            ..CoreConfig::new(WorldId(1), node, self.random.u64(..))
        };
        self.nodes
            .insert(node, TestNode::start(config, image, self.now));
    }

    /// Ends `node` like SIGKILL, and returns its disk.
    pub fn kill_node(&mut self, node: NodeId) -> DiskImage {
        let image = self.nodes.remove(&node).unwrap().disk.capture_image();
        self.packets.retain(|&(from, ..)| from != node);
        for peer in self.nodes.values_mut() {
            peer.core.handle_peer_disconnected(self.now, node);
        }
        image
    }

    pub fn get_core(&mut self, node: NodeId) -> &mut NodeCore {
        &mut self.nodes.get_mut(&node).unwrap().core
    }

    pub fn run_step(&mut self) {
        self.now = Now {
            monotonic: self.now.monotonic + STEP,
            unix: self.now.unix + STEP,
        };
        for (from, to, packet) in std::mem::take(&mut self.packets) {
            if self.isolated_nodes.contains(&from) || self.isolated_nodes.contains(&to) {
                continue;
            }
            let draw = self.random.f64();
            let copy_count =
                u32::from(draw >= self.loss_fraction) + u32::from(draw >= 1.0 - self.loss_fraction);
            if let Some(receiver) = self.nodes.get_mut(&to) {
                for _ in 0..copy_count {
                    receiver
                        .core
                        .handle_packet(self.now, from, packet.clone().into())
                        .unwrap();
                }
            }
        }
        for (&id, node) in &mut self.nodes {
            node.run_step(self.now, self.is_ticking);
            while let Some((peer, packet)) = node.core.poll_transmit() {
                assert_ne!(peer, id, "a node sent a packet to itself");
                self.packets.push((id, peer, packet));
            }
            self.responses
                .extend(std::iter::from_fn(|| node.core.poll_response()));
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now.monotonic + duration;
        while self.now.monotonic < end {
            self.run_step();
        }
    }

    /// Runs until `find_value` returns a value.
    #[track_caller]
    pub fn wait_for<T>(&mut self, mut find_value: impl FnMut(&mut Self) -> Option<T>) -> T {
        let deadline = self.now.monotonic + WAIT_TIMEOUT;
        loop {
            if let Some(value) = find_value(self) {
                return value;
            }
            assert!(
                self.now.monotonic < deadline,
                "timeout after {WAIT_TIMEOUT:?}"
            );
            self.run_step();
        }
    }

    /// Runs until `condition` holds, and returns the elapsed virtual time.
    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) -> Duration {
        let start = self.now.monotonic;
        self.wait_for(|cluster| condition(cluster).then(|| cluster.now.monotonic - start))
    }

    pub fn submit_request(&mut self, node: NodeId, request: Request) -> RequestId {
        let now = self.now;
        self.get_core(node).submit_request(now, request)
    }

    pub fn take_response(&mut self, id: RequestId) -> Option<RequestResult> {
        self.responses.remove(&id)
    }

    /// Submits `request` to `node` and runs until its response arrives.
    #[track_caller]
    pub fn run_request(&mut self, node: NodeId, request: Request) -> RequestResult {
        let id = self.submit_request(node, request);
        self.wait_for(|cluster| cluster.take_response(id))
    }

    fn list_reachable_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes
            .keys()
            .copied()
            .filter(|node| !self.isolated_nodes.contains(node))
    }

    /// Returns the reachable node with the highest ID.
    pub fn get_gateway(&self) -> NodeId {
        self.list_reachable_nodes().max().unwrap()
    }

    /// Returns the reachable node whose host has acquired `region`.
    pub fn find_leader(&self, region: RegionId) -> Option<NodeId> {
        self.list_reachable_nodes()
            .find(|node| self.nodes[node].schedule.contains_key(&region))
    }

    #[track_caller]
    pub fn wait_for_leader(&mut self, region: RegionId) -> NodeId {
        self.wait_for(|cluster| cluster.find_leader(region))
    }
}
