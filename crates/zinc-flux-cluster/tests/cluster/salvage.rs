//! The salvage of a world, and the restore of its output. Durations are in virtual time.

mod lost_accounts;
mod prefixes;
pub mod schedules;

use std::collections::BTreeMap;
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use zinc_flux_cluster::control::salvage::{
    RiskCause, Salvage, SalvageError, SalvageNetwork, SalvageRequest, SalvageResponse,
    SalvagedWorld,
};
use zinc_flux_cluster::control::{ControlRequest, MemberState, TokenRecord};
use zinc_flux_cluster::{GroupId, NodeId, RegionRequest, Request, Response};
use zinc_flux_ledger::salvage::AdjustmentCause;
use zinc_flux_ledger::{Account, AccountId, CommandKey, RegionId};
use zinc_flux_storage::SimulatedFileSystem;

use crate::harness::{ORE, TestCluster};
use crate::operator::{CELL_COUNT, INITIAL_CELL_VALUE};
use crate::player::{PLAYER, REGION_0, REGION_1, expect_variant, mine_ore};
use crate::topology::{DUNGEON, build_addition, build_region, carry_player};

/// Runs a future that never waits.
pub fn run_to_completion<T>(future: impl Future<Output = T>) -> T {
    match pin!(future).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(output) => output,
        Poll::Pending => unreachable!("the network of a test answers at once"),
    }
}

/// Reaches the running nodes of partition 0.
impl SalvageNetwork for &mut TestCluster {
    async fn exchange_requests(
        &mut self,
        requests: Vec<(NodeId, SalvageRequest)>,
    ) -> Vec<Result<SalvageResponse, String>> {
        let responses = requests.into_iter().map(|(NodeId(node), request)| {
            self.run_step();
            if !self.list_reachable_nodes().contains(&node) {
                return Err("unreachable".to_owned());
            }
            let now = self.get_now();
            let response = self.get_core(node).handle_salvage_request(now, request)();
            Ok(SalvageResponse::decode(&response.encode()).unwrap())
        });
        responses.collect()
    }

    async fn sleep(&mut self, duration: Duration) {
        self.run_for(duration);
    }
}

impl TestCluster {
    fn begin_salvage(&mut self) -> Result<Salvage<&mut Self>, SalvageError> {
        let nodes = Vec::from_iter((0..self.nodes.len() as u32).map(NodeId));
        run_to_completion(Salvage::begin(self, &nodes))
    }

    /// Does what `zinc-flux salvage` does, on the reachable nodes.
    pub fn salvage_world(
        &mut self,
        accepts_data_loss: bool,
    ) -> Result<SalvagedWorld, SalvageError> {
        let salvage_id = self.time.as_millis() as u64;
        let mut salvage = self.begin_salvage()?;
        run_to_completion(salvage.run_to_end(salvage_id, accepts_data_loss))
    }

    /// Restores `world` on new nodes, and checks that it ticks and balances.
    #[track_caller]
    pub fn restore_salvage(world: &SalvagedWorld) -> Self {
        let mut cluster = Self::new(world.succession.node_count, |_| {});
        let request = world.build_restore_request();
        cluster.wait_until(20, |cluster| {
            cluster.execute_control(0, request.clone()).is_ok()
        });
        for (region, snapshot) in world.build_restore_snapshots() {
            cluster.create_region(region.0, &snapshot);
        }
        cluster.wait_until(10, |cluster| {
            cluster.commit_times.len() == world.states.len()
        });
        cluster.assert_balanced(0);
        cluster
    }

    fn find_account(&mut self, account: AccountId) -> Option<(RegionId, Account)> {
        let request = Request::LocateAccount {
            account,
            region_hint: None,
        };
        let response = self.wait_for(|cluster| cluster.execute_request(0, request.clone()).ok());
        expect_variant!(response, Response::AccountLocation)
            .map(|location| (location.region, location.account))
    }

    fn list_voters(&mut self, region: RegionId) -> Vec<u32> {
        let leader = self.wait_for_leader(region);
        let route = (self.get_core(leader).get_replication()).get_route(GroupId(region.0));
        route.unwrap().voters.iter().map(|node| node.0).collect()
    }

    fn is_frozen(&mut self, node: u32) -> bool {
        self.get_core(node).get_freeze().is_some()
    }

    #[track_caller]
    fn assert_no_commit(&mut self) {
        self.run_for(Duration::from_millis(100));
        let commit_times = self.commit_times.clone();
        self.run_for(Duration::from_secs(5));
        assert_eq!(self.commit_times, commit_times);
    }
}

fn list_risks(error: SalvageError) -> BTreeMap<GroupId, RiskCause> {
    let report = expect_variant!(error, SalvageError::DataLoss);
    (report
        .risks
        .into_iter()
        .map(|risk| (risk.group, risk.cause)))
    .collect()
}

#[test]
fn running_world_loses_nothing_and_keeps_tokens_and_keys() {
    for node_count in [1, 3, 6] {
        let mut cluster = TestCluster::with_world(node_count, 4, 60.0);
        let token = TokenRecord {
            name: "gateway".to_owned(),
            secret_hash: [7; 32],
            scopes: vec!["command".to_owned()],
        };
        (cluster.execute_control(0, ControlRequest::CreateToken(token.clone()))).unwrap();
        let revocation = ControlRequest::RevokeToken("later".to_owned());
        let revocation = ControlRequest::Keyed(CommandKey::new(1, 1), revocation.into());
        let revocation_result = cluster.execute_control(0, revocation.clone()).map(drop);
        let command = cluster.build_command(1, mine_ore(5));
        let reply = cluster.execute_command(REGION_0, &command);
        cluster.execute_operation(REGION_0, carry_player(REGION_1));

        let world = cluster.salvage_world(false).unwrap();
        assert!(!world.report.may_lose_data(), "{:?}", world.report);
        cluster.assert_no_commit();
        let mut successor = TestCluster::restore_salvage(&world);
        assert_eq!(
            successor.execute_command(REGION_0, &command).outcome,
            reply.outcome
        );
        let (region, account) = successor.find_account(PLAYER).unwrap();
        assert_eq!((region, account.get_balance(ORE)), (REGION_1, 5));
        assert_eq!(
            successor.get_core(0).get_cluster_view().tokens,
            std::slice::from_ref(&token)
        );

        let later_token = TokenRecord {
            name: "later".to_owned(),
            secret_hash: [8; 32],
            ..token
        };
        (successor.execute_control(0, ControlRequest::CreateToken(later_token))).unwrap();
        assert_eq!(
            successor.execute_control(0, revocation).map(drop),
            revocation_result
        );
        assert_eq!(successor.get_core(0).get_cluster_view().tokens.len(), 2);
    }
}

#[test]
fn survivor_of_two_voters_has_every_commit() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    cluster.kill_process(0);
    cluster.wait_until(30, |cluster| {
        let replication = cluster.get_core(2).get_replication();
        let mut groups = replication.iter_groups();
        groups.all(|group| replication.get_route(group).unwrap().voters.len() == 2)
    });
    cluster.execute_operation(REGION_0, mine_ore(5));
    cluster.wipe_node(1);
    let world = cluster.salvage_world(false).unwrap();
    assert_eq!(
        Vec::from_iter(world.report.unread_nodes.keys()),
        [&NodeId(0), &NodeId(1)]
    );
    let mut successor = TestCluster::restore_salvage(&world);
    assert_eq!(successor.read_player_balance(REGION_0), 5);

    // After a restart, nothing shows whether its disk is an old copy.
    cluster.kill_node(2);
    cluster.start_node(2);
    let risks = list_risks(cluster.salvage_world(false).unwrap_err());
    assert_eq!(
        risks[&GroupId(0)],
        RiskCause::UnconfirmedDisk(NodeId(2), vec![NodeId(1)])
    );
}

#[test]
fn possible_loss_is_refused_and_changes_nothing() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    (
        cluster.nodes[0].partition_index,
        cluster.nodes[1].partition_index,
    ) = (1, 1);
    let risks = list_risks(cluster.salvage_world(false).unwrap_err());
    let cause = RiskCause::MissingQuorum(vec![NodeId(0), NodeId(1)]);
    let groups = [GroupId(0), GroupId(1), GroupId::DIRECTORY];
    assert_eq!(risks, groups.map(|group| (group, cause.clone())).into());
    assert!(!cluster.is_frozen(2));
}

#[test]
fn undetectable_old_disks_are_refused_by_their_links_and_the_world_resumes() {
    let mut cluster = TestCluster::with_world(6, 6, 60.0);
    let voters = cluster.list_voters(REGION_0);
    let images = voters
        .iter()
        .map(|&node| cluster.nodes[node as usize].disk.capture_image());
    let images = Vec::from_iter(images);
    cluster.run_for(Duration::from_secs(1));
    cluster.is_ticking = false;
    for (&node, image) in voters.iter().zip(images) {
        cluster.nodes[node as usize].disk = SimulatedFileSystem::from_image(image);
        cluster.start_node(node);
    }
    let report = expect_variant!(
        cluster.salvage_world(false).unwrap_err(),
        SalvageError::DataLoss
    );
    assert!(!report.adjustments.is_empty(), "{report:?}");
    cluster.run_for(Duration::from_secs(1));
    assert!((0..6).all(|node| !cluster.is_frozen(node)));

    cluster.is_ticking = true;
    cluster.run_for(Duration::from_secs(2));
    let risks = list_risks(cluster.salvage_world(false).unwrap_err());
    assert!(
        risks
            .values()
            .any(|cause| matches!(cause, RiskCause::HaltedLink(_)))
    );
    let mut successor = TestCluster::restore_salvage(&cluster.salvage_world(true).unwrap());
    successor.run_for(Duration::from_secs(1));
    successor.assert_balanced(0);
}

#[test]
fn freeze_survives_restarts_and_reaches_nodes_that_return() {
    let mut cluster = TestCluster::with_world(5, 5, 60.0);
    cluster.kill_process(3);
    cluster.wipe_node(4);
    cluster.salvage_world(true).unwrap();
    for node in 0..5 {
        cluster.kill_node(node);
        cluster.start_node(node);
    }
    assert!((0..3).all(|node| cluster.is_frozen(node)));
    cluster.assert_no_commit();
    assert!(cluster.is_frozen(3) && cluster.is_frozen(4));
    let error = cluster.execute_region_request(REGION_0, RegionRequest::GetStatus);
    assert!(error.unwrap_err().to_string().contains("stays frozen"));
    let result = run_to_completion(cluster.begin_salvage().unwrap().abort_latest());
    assert!(
        matches!(result, Err(SalvageError::AlreadyFinal(_))),
        "{result:?}"
    );
    cluster.assert_no_commit();
}

#[test]
fn abort_resumes_the_world_and_the_nodes_that_missed_it() {
    for node_count in [1, 5] {
        let mut cluster = TestCluster::with_world(node_count, 5, 60.0);
        cluster.execute_operation(REGION_0, mine_ore(5));
        run_to_completion(cluster.begin_salvage().unwrap().freeze_world(1, false)).unwrap();
        cluster.assert_no_commit();
        let absent_nodes = (0..node_count).skip(3);
        absent_nodes
            .clone()
            .for_each(|node| cluster.kill_process(node));
        assert!(run_to_completion(cluster.begin_salvage().unwrap().abort_latest()).unwrap());
        absent_nodes.for_each(|node| cluster.start_node(node));
        cluster.wait_until(5, |cluster| {
            (0..node_count).all(|node| !cluster.is_frozen(node))
        });
        cluster.wait_for_ticks(20);
        cluster.assert_balanced(0);
        assert_eq!(cluster.read_player_balance(REGION_0), 5);
    }
}

enum SalvageStep {
    FirstRead,
    FirstFrozenRead,
    Finalization,
}

type Interference = Box<dyn FnOnce(&mut TestCluster)>;

/// Runs `action` once, just before the requests of `step`.
struct InterferingNetwork<'a> {
    cluster: &'a mut TestCluster,
    step: SalvageStep,
    action: Option<Interference>,
    has_read_logs: bool,
}

impl SalvageNetwork for InterferingNetwork<'_> {
    async fn exchange_requests(
        &mut self,
        requests: Vec<(NodeId, SalvageRequest)>,
    ) -> Vec<Result<SalvageResponse, String>> {
        let is_read = requests.iter().any(|(_, request)| request.is_bulk_read());
        let is_due = match self.step {
            SalvageStep::FirstRead => is_read,
            SalvageStep::FirstFrozenRead => is_read && self.cluster.is_frozen(0),
            SalvageStep::Finalization => !is_read && self.has_read_logs,
        };
        if let Some(action) = self.action.take_if(|_| is_due) {
            action(self.cluster);
        }
        self.has_read_logs |= is_read && self.cluster.is_frozen(0);
        self.cluster.exchange_requests(requests).await
    }

    async fn sleep(&mut self, duration: Duration) {
        self.cluster.run_for(duration);
    }
}

fn begin_interfered_salvage(
    cluster: &mut TestCluster,
    step: SalvageStep,
    action: impl FnOnce(&mut TestCluster) + 'static,
) -> Salvage<InterferingNetwork<'_>> {
    let network = InterferingNetwork {
        cluster,
        step,
        action: Some(Box::new(action)),
        has_read_logs: false,
    };
    run_to_completion(Salvage::begin(network, &[0, 1, 2].map(NodeId))).unwrap()
}

#[test]
fn output_is_withheld_if_the_world_has_resumed_meanwhile() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    let mut salvage =
        begin_interfered_salvage(&mut cluster, SalvageStep::Finalization, |cluster| {
            run_to_completion(cluster.begin_salvage().unwrap().abort_latest()).unwrap();
            cluster.wait_for_ticks(10);
        });
    let result = run_to_completion(salvage.run_to_end(1, false));
    assert!(
        matches!(result, Err(SalvageError::Interference(_))),
        "{result:?}"
    );
    TestCluster::restore_salvage(&cluster.salvage_world(false).unwrap());
}

#[test]
fn output_is_withheld_unless_every_read_node_confirms_the_final_freeze() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    let mut salvage =
        begin_interfered_salvage(&mut cluster, SalvageStep::Finalization, |cluster| {
            (0..2).for_each(|node| cluster.kill_process(node));
        });
    let result = run_to_completion(salvage.run_to_end(1, false));
    assert!(
        matches!(result, Err(SalvageError::UnconfirmedFreeze { .. })),
        "{result:?}"
    );
    (0..2).for_each(|node| cluster.start_node(node));
    TestCluster::restore_salvage(&cluster.salvage_world(true).unwrap());
}

#[test]
fn node_that_restarts_on_an_old_disk_after_the_freeze_costs_no_commit() {
    for node in 0..3 {
        let mut cluster = TestCluster::with_world(3, 2, 60.0);
        cluster.execute_operation(REGION_0, mine_ore(2));
        cluster.run_for(Duration::from_secs(1));
        let old_image = cluster.nodes[node as usize].disk.capture_image();
        cluster.execute_operation(REGION_0, mine_ore(3));
        cluster.run_for(Duration::from_secs(1));
        let roll_back_disk = move |cluster: &mut TestCluster| {
            cluster.kill_process(node);
            cluster.nodes[node as usize].disk = SimulatedFileSystem::from_image(old_image);
            cluster.start_node(node);
            cluster.run_for(Duration::from_secs(1));
        };
        let mut salvage =
            begin_interfered_salvage(&mut cluster, SalvageStep::FirstFrozenRead, roll_back_disk);
        let world = run_to_completion(salvage.run_to_end(1, true)).unwrap();
        let (_, account) = TestCluster::restore_salvage(&world)
            .find_account(PLAYER)
            .unwrap();
        assert_eq!(
            account.get_balance(ORE),
            5,
            "node {node}: {:?}",
            world.report
        );
        assert!(
            !world.report.may_lose_data(),
            "node {node}: {:?}",
            world.report
        );
    }
}

#[test]
fn preview_reads_the_nodes_of_a_region_that_was_removed_after_their_survey() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    let mut salvage = begin_interfered_salvage(&mut cluster, SalvageStep::FirstRead, |cluster| {
        cluster.begin_change(crate::topology::build_removal(REGION_1, REGION_0));
        cluster.wait_until(30, |cluster| {
            (0..3).all(|node| cluster.get_core(node).get_region_state(REGION_1).is_none())
        });
    });
    let report = run_to_completion(salvage.preview_world()).unwrap().report;
    assert_eq!(report.read_nodes, [0, 1, 2].map(NodeId));
    assert!(!report.may_lose_data(), "{report:?}");
}

#[test]
fn preview_changes_nothing_and_estimates_no_adjustment_of_a_whole_world() {
    let mut cluster = TestCluster::with_world(6, 12, 60.0);
    let world = run_to_completion(cluster.begin_salvage().unwrap().preview_world()).unwrap();
    assert!(!world.report.may_lose_data(), "{:?}", world.report);
    assert!((0..6).all(|node| !cluster.is_frozen(node)));
}

#[test]
fn lost_replica_set_restarts_empty_with_or_without_the_directory() {
    let mut loses_directory = [false; 2];
    for region in [REGION_0, RegionId(5)] {
        let mut cluster = TestCluster::with_world(6, 6, 60.0);
        cluster.run_audit(0, false);
        let voters = cluster.list_voters(region);
        let lost_regions = (0..6)
            .map(RegionId)
            .filter(|&id| cluster.list_voters(id) == voters);
        let lost_regions = Vec::from_iter(lost_regions);
        voters.iter().for_each(|&node| cluster.wipe_node(node));
        cluster.run_for(Duration::from_secs(1));

        let world = cluster.salvage_world(true).unwrap();
        let adjustments = world.report.adjustments.iter();
        let empty_regions = adjustments.filter(|entry| entry.cause == AdjustmentCause::EmptyRegion);
        assert_eq!(
            Vec::from_iter(empty_regions.map(|entry| entry.region)),
            lost_regions
        );
        let lacks_directory =
            (world.report.risks.iter()).any(|risk| risk.group == GroupId::DIRECTORY);
        loses_directory[usize::from(lacks_directory)] = true;
        assert!(
            world
                .succession
                .seeds
                .keys()
                .all(|node| !voters.contains(&node.0))
        );

        let result = TestCluster::restore_salvage(&world)
            .run_audit(0, false)
            .result;
        let region_count = if lacks_directory {
            6 - lost_regions.len()
        } else {
            6
        };
        let region_total = u128::from(CELL_COUNT) * u128::from(INITIAL_CELL_VALUE);
        assert_eq!(result.region_count, 6);
        assert_eq!(
            result.quantities[0].initial_total,
            region_count as u128 * region_total
        );
    }
    assert_eq!(loses_directory, [true; 2]);
}

#[test]
fn account_that_has_left_an_outdated_region_exists_once() {
    for destination in [REGION_1, RegionId(4)] {
        let mut cluster = TestCluster::with_world(6, 6, 60.0);
        let origin = REGION_0;
        let voters = cluster.list_voters(origin);
        let survivor = *voters.last().unwrap();
        cluster.execute_operation(origin, mine_ore(5));
        cluster.run_for(Duration::from_secs(1));
        let image = cluster.nodes[survivor as usize].disk.capture_image();
        cluster.execute_operation(origin, carry_player(destination));
        cluster.run_for(Duration::from_secs(1));
        let is_destination_lost = cluster.list_voters(destination) == voters;
        cluster.execute_operation(destination, mine_ore(2));
        voters.iter().for_each(|&node| cluster.wipe_node(node));
        cluster.nodes[survivor as usize].disk = SimulatedFileSystem::from_image(image);
        cluster.start_node(survivor);

        let world = cluster.salvage_world(true).unwrap();
        let (region, account) = TestCluster::restore_salvage(&world)
            .find_account(PLAYER)
            .unwrap();
        let expected = if is_destination_lost {
            (origin, 5)
        } else {
            (destination, 7)
        };
        assert_eq!((region, account.get_balance(ORE)), expected);
        let cause = AdjustmentCause::OutdatedAccount {
            account: PLAYER,
            holder: destination,
        };
        let adjustment = world
            .report
            .adjustments
            .iter()
            .find(|entry| entry.cause == cause);
        let expected_sinks = (!is_destination_lost).then(|| [(ORE, 5)].into());
        assert_eq!(adjustment.map(|entry| entry.sinks.clone()), expected_sinks);
        assert!(destination == REGION_1 || !is_destination_lost);
    }
}

#[test]
fn change_that_is_interrupted_at_any_moment_loses_nothing() {
    let mut dungeon = build_region(DUNGEON);
    dungeon
        .contents
        .accounts
        .entry(PLAYER)
        .or_default()
        .balances = [(ORE, 9)].into();
    let addition = build_addition(vec![dungeon], &[[REGION_0, DUNGEON]]);
    let removal = crate::topology::build_removal(REGION_1, REGION_0);
    for (change, changed_count) in [(addition, 4), (removal, 2)] {
        let mut outcomes = BTreeMap::new();
        let request = ControlRequest::ChangeTopology {
            key: 1,
            change: change.into(),
        };
        for delay_ms in (0..150).step_by(6) {
            let mut cluster = TestCluster::with_world(3, 3, 60.0);
            cluster.submit_request(0, Request::Control(request.clone()));
            cluster.run_for(Duration::from_millis(delay_ms));
            let world = cluster.salvage_world(false);
            let world = world.unwrap_or_else(|error| panic!("delay_ms {delay_ms}: {error:?}"));
            let is_complete = world.states.len() == changed_count;
            let has_player =
                (world.states.values()).any(|state| state.get_accounts().get(&PLAYER).is_some());
            assert_eq!(
                has_player,
                world.states.contains_key(&DUNGEON),
                "delay_ms {delay_ms}"
            );
            let is_listed = !world.report.interrupted_changes.is_empty();
            outcomes.insert((is_complete, is_listed), world);
        }
        assert!(outcomes.contains_key(&(true, false)) && outcomes.contains_key(&(false, true)));
        // A retry gets the outcome of its key, or executes if the directory had not accepted it.
        for ((_, is_listed), world) in &outcomes {
            let result = TestCluster::restore_salvage(world).execute_control(0, request.clone());
            match result {
                Ok(_) => assert!(!is_listed),
                Err(error) => assert!(
                    *is_listed && error.to_string().contains("a salvage has interrupted"),
                    "{error}"
                ),
            }
        }
    }
}

#[test]
fn removed_node_stays_removed() {
    let mut cluster = TestCluster::with_world(4, 2, 10.0);
    let request = ControlRequest::SetMemberState {
        node: NodeId(3),
        state: MemberState::Removed,
    };
    cluster.wait_until(60, |cluster| {
        _ = cluster.execute_control(0, request.clone());
        cluster.get_core(0).get_removed_nodes() == [NodeId(3)]
    });
    cluster.kill_process(3);
    let world = cluster.salvage_world(false).unwrap();
    assert_eq!(world.report.unread_nodes, BTreeMap::new());
    let mut successor = TestCluster::restore_salvage(&world);
    assert_eq!(successor.get_core(1).get_removed_nodes(), [NodeId(3)]);
}

#[test]
fn salvage_does_not_take_an_abandoned_attempt_for_the_whole_region() {
    let mut cluster = TestCluster::with_world(6, 1, 20.0);
    cluster.begin_change(build_addition(vec![build_region(DUNGEON)], &[]));
    let creator = cluster.wait_for(|cluster| {
        (0..6).find(|&node| cluster.get_core(node).get_region_state(DUNGEON).is_some())
    });
    cluster.nodes[creator as usize].partition_index = 1;
    cluster.wait_until(60, |cluster| cluster.commit_times.contains_key(&DUNGEON));

    // The only replica that the salvage reads is the only voter of the first attempt.
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.partition_index = u32::from(index != creator as usize);
    }
    let risks = list_risks(cluster.salvage_world(false).unwrap_err());
    assert_eq!(
        risks.get(&GroupId(DUNGEON.0)),
        Some(&RiskCause::StagedAttempt)
    );
}
