//! An operator who acts on `status` alone, and a player who checks one balance.

use std::time::Duration;

use zinc_flux_cluster::control::salvage::SalvageError;
use zinc_flux_cluster::control::{ControlRequest, ControlResponse, RecoveryReport, Remedy};
use zinc_flux_cluster::{
    GroupId, RegionRequest, RegionResponse, Request, RequestError, Response, ShardId,
};
use zinc_flux_ledger::AccountLookup;
use zinc_flux_storage::{DiskImage, SimulatedFileSystem};

use crate::harness::{ORE, TestCluster};
use crate::operator::start_world;
use crate::player::{PLAYER, REGION_0, expect_variant, mine_ore};

pub const REGION_GROUP: GroupId = GroupId(0);
/// It exceeds the time until an automatic release.
pub const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);

/// How a world continues after its faults.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    /// Under its world ID, with every acknowledged deposit.
    Whole,
    /// After a salvage that reports no risk, with every acknowledged deposit.
    Salvaged,
    /// The salvage names the region as at risk, and needs `--accept-data-loss`.
    NamedLoss,
}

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

/// Kills `stopped_nodes` at once, starts `started_nodes`, and runs for 2 s.
pub fn swap_nodes(cluster: &mut TestCluster, stopped_nodes: &[u32], started_nodes: &[u32]) {
    (stopped_nodes.iter()).for_each(|&node| cluster.kill_process(node));
    (started_nodes.iter()).for_each(|&node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(2));
}

pub fn roll_back_node(cluster: &mut TestCluster, node: u32, image: DiskImage) {
    cluster.kill_process(node);
    cluster.nodes[node as usize].disk = SimulatedFileSystem::from_image(image);
}

pub fn release_group(
    cluster: &mut TestCluster,
    node: u32,
    group: GroupId,
) -> Result<RecoveryReport, RequestError> {
    let is_dry_run = false;
    let response =
        cluster.execute_control(node, ControlRequest::ReleaseGroup { group, is_dry_run });
    Ok(expect_variant!(response?, ControlResponse::Recovery))
}

/// Does what `region recover all` does through `node`, and returns the region's result.
pub fn release_all(cluster: &mut TestCluster, node: u32) -> Result<RecoveryReport, RequestError> {
    let shards = [0, 1].map(|shard| ShardId(shard).find_group().unwrap());
    let groups = [GroupId::DIRECTORY, shards[0], shards[1], REGION_GROUP];
    let [.., result] = groups.map(|group| release_group(cluster, node, group));
    result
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

/// The player's deposits. Each amount is a distinct bit, so a balance names the applied ones.
pub struct Deposits {
    acknowledged_bits: u64,
    next_amount: u64,
}

impl Deposits {
    /// Begins with the deposit of [`start_funded_world`].
    pub fn new() -> Self {
        Self {
            acknowledged_bits: 1,
            next_amount: 2,
        }
    }

    /// Sends a deposit through `node`, and returns whether it was acknowledged.
    pub fn send_deposit(&mut self, cluster: &mut TestCluster, node: u32) -> bool {
        let amount = self.next_amount;
        self.next_amount *= 2;
        let commands = vec![cluster.build_command(0, mine_ore(amount))];
        let request = Request::Region(REGION_0, RegionRequest::ExecuteCommands(commands));
        let is_acknowledged = matches!(
            cluster.execute_request(node, request),
            Ok(Response::Region(RegionResponse::Commands(results))) if results[0].is_ok()
        );
        if is_acknowledged {
            self.acknowledged_bits |= amount;
            if let Some(balance) = read_balance(cluster, node) {
                self.check_balance(balance);
            }
        }
        is_acknowledged
    }

    /// Asserts that `balance` reflects all that was acknowledged or read before it.
    #[track_caller]
    pub fn check_balance(&mut self, balance: u64) {
        assert_eq!(balance & self.acknowledged_bits, self.acknowledged_bits);
        self.acknowledged_bits = balance;
    }
}

/// Starts each stopped node on its present disk.
pub fn start_stopped_nodes(cluster: &mut TestCluster) {
    let running_nodes = cluster.list_reachable_nodes();
    let nodes = Vec::from_iter(
        (0..cluster.nodes.len() as u32).filter(|node| !running_nodes.contains(node)),
    );
    swap_nodes(cluster, &[], &nodes);
}

/// Returns the most drastic remedy that `status` names on `node`.
pub fn find_remedy(cluster: &mut TestCluster, node: u32) -> Option<Remedy> {
    let status = cluster.get_status(node);
    let groups = (status.regions.iter().map(|region| &region.group))
        .chain(status.shards.iter().map(|shard| &shard.group))
        .chain([&status.directory]);
    groups.filter_map(|group| group.remedy).max()
}

/// Starts every node, applies the remedy that `status` then names, and checks the player's balance.
pub fn finish_schedule(cluster: &mut TestCluster, deposits: &mut Deposits) -> Ending {
    start_stopped_nodes(cluster);
    cluster.run_for(2 * RELEASE_TIMEOUT);
    match find_remedy(cluster, 0) {
        None => {
            for node in cluster.list_reachable_nodes() {
                cluster.wait_for_full_replication(node, 40);
                deposits.check_balance(read_balance(cluster, node).unwrap());
            }
            Ending::Whole
        }
        Some(Remedy::Salvage) => salvage_funded_world(cluster, deposits),
        Some(_) => panic!("every node runs, but {:#?}", cluster.get_status(0)),
    }
}

fn salvage_funded_world(cluster: &mut TestCluster, deposits: &mut Deposits) -> Ending {
    let (world, is_region_at_risk) = match cluster.salvage_world(false) {
        Err(SalvageError::DataLoss(report)) => {
            let is_at_risk = report.risks.iter().any(|risk| risk.group == REGION_GROUP);
            (cluster.salvage_world(true).unwrap(), is_at_risk)
        }
        result => (result.unwrap(), false),
    };
    let mut successor = TestCluster::restore_salvage(&world);
    if is_region_at_risk {
        return Ending::NamedLoss;
    }
    deposits.check_balance(read_balance(&mut successor, 0).unwrap());
    Ending::Salvaged
}
