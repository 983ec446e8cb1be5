//! An operator who declares stopped nodes truthfully, and a player who checks one balance.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use zinc_flux_cluster::control::{ControlRequest, ControlResponse};
use zinc_flux_cluster::{
    GroupId, NodeId, RegionRequest, RegionResponse, Request, RequestError, Response, ShardId,
};
use zinc_flux_ledger::AccountLookup;

use crate::harness::{ORE, TestCluster};
use crate::operator::start_world;
use crate::player::{PLAYER, REGION_0, expect_variant, mine_ore};

pub const REGION_GROUP: GroupId = GroupId(0);

/// Starts a world of one region, in which the player's balance is 1. Each group is on nodes 0 to 2.
pub fn start_funded_world(node_count: u32) -> TestCluster {
    let mut cluster = start_world(node_count, 1);
    cluster.execute_operation(REGION_0, mine_ore(1));
    cluster
}

/// Kills `nodes` in turn, each after the time that a demotion needs.
pub fn stop_in_turn(cluster: &mut TestCluster, nodes: &[u32]) {
    for &node in nodes {
        cluster.kill_process(node);
        cluster.run_for(Duration::from_secs(2));
    }
}

/// Kills `stopped_nodes` at once, and then starts `started_nodes`.
pub fn swap_nodes(cluster: &mut TestCluster, stopped_nodes: &[u32], started_nodes: &[u32]) {
    (stopped_nodes.iter()).for_each(|&node| cluster.kill_process(node));
    (started_nodes.iter()).for_each(|&node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(2));
}

pub fn build_recovery(cluster: &TestCluster, group: GroupId, accepts_loss: bool) -> ControlRequest {
    let running_nodes = cluster.list_reachable_nodes();
    let nodes = (0..cluster.nodes.len() as u32).map(NodeId);
    ControlRequest::RecoverGroup {
        group,
        is_dry_run: false,
        requires_quorum: !accepts_loss,
        stopped_nodes: Vec::from_iter(
            nodes
                .clone()
                .filter(|node| !running_nodes.contains(&node.0)),
        ),
        known_nodes: nodes.collect(),
    }
}

/// The `recovery_terms` of one copy of the cluster file.
#[derive(Default)]
pub struct RecoveryTerms(BTreeMap<GroupId, u64>);

impl RecoveryTerms {
    /// Recovers every group concurrently through `node`, and returns the region's result.
    pub fn recover_all(
        &mut self,
        cluster: &mut TestCluster,
        node: u32,
        accepts_loss: bool,
    ) -> Result<(), RequestError> {
        let shards = [0, 1].map(|shard| ShardId(shard).find_group().unwrap());
        let ids = [GroupId::DIRECTORY, shards[0], shards[1], REGION_GROUP].map(|group| {
            let mut request = build_recovery(cluster, group, accepts_loss);
            if let Some(&term) = self.0.get(&group) {
                request = ControlRequest::WithKnownTerm(term, request.into());
            }
            (
                group,
                cluster.submit_request(node, Request::Control(request)),
            )
        });
        let [.., result] = ids.map(|(group, id)| {
            let response = expect_variant!(cluster.wait_for_response(id)?, Response::Control);
            let report = expect_variant!(response, ControlResponse::Recovery);
            self.0.insert(group, report.term);
            Ok(())
        });
        result
    }
}

/// Like [`RecoveryTerms::recover_all`], for a caller that knows of no earlier recovery.
pub fn recover_all(
    cluster: &mut TestCluster,
    node: u32,
    accepts_loss: bool,
) -> Result<(), RequestError> {
    RecoveryTerms::default().recover_all(cluster, node, accepts_loss)
}

#[track_caller]
pub fn assert_needs_accepted_loss(result: Result<(), RequestError>) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains("--accept-data-loss"), "{message}");
}

/// Returns the player's balance, unless the read through `node` fails.
pub fn read_balance(cluster: &mut TestCluster, node: u32) -> Option<u64> {
    let request = Request::Region(REGION_0, RegionRequest::ReadAccount(PLAYER));
    let response = expect_variant!(
        cluster.execute_request(node, request).ok()?,
        Response::Region
    );
    let lookup = expect_variant!(response, RegionResponse::Account);
    Some(expect_variant!(lookup, AccountLookup::Present).balances[&ORE])
}

fn describe_replicas(cluster: &mut TestCluster) -> String {
    let mut lines = Vec::new();
    for node in cluster.list_reachable_nodes() {
        let replication = cluster.get_core(node).get_replication();
        for group in replication.iter_groups() {
            let status = replication.get_group_status(group);
            lines.push(format!("group {group} node {node}: {status:?}"));
        }
    }
    lines.sort();
    lines.join("\n")
}

/// Asserts that all running nodes form one fully replicated world with `expected_balance`.
#[track_caller]
pub fn assert_one_history(cluster: &mut TestCluster, expected_balance: u64) {
    let nodes = cluster.list_reachable_nodes();
    for &node in &nodes {
        let result = catch_unwind(AssertUnwindSafe(|| {
            cluster.wait_for_full_replication(node, 40)
        }));
        assert!(result.is_ok(), "{}", describe_replicas(cluster));
        assert_eq!(read_balance(cluster, node), Some(expected_balance));
    }
    cluster.wait_until(10, |cluster| {
        let status = cluster.get_status(nodes[0]);
        status.nodes.iter().filter(|node| node.is_live).count() == nodes.len()
    });
}
