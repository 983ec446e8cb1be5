//! Regions and borders that change while the world runs. Durations are in virtual time.

mod destinations;
mod drains;
mod feeds;
mod heirs;
mod late_carries;
pub mod placements;
mod quantities;
mod restored_workload;
mod restores;
mod slow_additions;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_cluster::control::{
    ChangeProgress, ControlRequest, ControlResponse, NewBorder, NewRegion, TopologyChange,
};
use zinc_flux_cluster::{
    GroupId, HostEventKind, RegionRequest, RegionResponse, Request, RequestError, RequestId,
    Response,
};
use zinc_flux_ledger::audit::{AuditVerdict, audit_cut};
use zinc_flux_ledger::world::{CellDestination, WorldTopology};
use zinc_flux_ledger::{
    Account, AccountId, BorderState, CommandError, CommandOutcome, Operation, QuantityDefinition,
    Refusal, RegionContents, RegionId, RegionPhase, RegionState, TickRate,
};

use crate::harness::{ORE, TestCluster};
use crate::operator::{CELL_COUNT, INITIAL_CELL_VALUE, build_plan};
use crate::player::{PLAYER, REGION_0, REGION_1, expect_variant, mine_ore};
use crate::trades::{BUYER, CANCEL, SELLER, build_acceptance, build_offer, start_market};

pub const DUNGEON: RegionId = RegionId(1000);
pub const REGION_TOTAL: u128 = CELL_COUNT as u128 * INITIAL_CELL_VALUE as u128;
const BORDER: [RegionId; 2] = [REGION_0, REGION_1];

pub fn build_region(id: RegionId) -> NewRegion {
    let columns = vec![vec![INITIAL_CELL_VALUE; CELL_COUNT as usize]];
    NewRegion {
        id,
        cell_count: CELL_COUNT,
        tick_rate: TickRate::from_hz(60.0).unwrap(),
        wake_rates: None,
        contents: RegionContents {
            columns,
            ..Default::default()
        },
    }
}

pub fn build_addition(regions: Vec<NewRegion>, borders: &[[RegionId; 2]]) -> TopologyChange {
    let borders = borders.iter().map(|&regions| NewBorder {
        regions,
        cell_pairs: vec![[0, 1], [2, 3]],
    });
    TopologyChange::Add {
        regions,
        borders: borders.collect(),
        reason: "dungeon".into(),
    }
}

fn add_dungeon(id: RegionId) -> TopologyChange {
    build_addition(vec![build_region(id)], &[[REGION_0, id]])
}

pub fn build_removal(region: RegionId, heir: RegionId) -> TopologyChange {
    TopologyChange::RemoveRegion {
        region,
        heir,
        destination: CellDestination::Modulo,
    }
}

fn build_source(quantity: zinc_flux_ledger::QuantityId, amount: u64) -> Operation {
    Operation::Source {
        to: zinc_flux_ledger::Location::Cell(0),
        quantity,
        amount,
        reason: "reward".to_owned(),
    }
}

pub fn build_quantity_request(name: &str) -> ControlRequest {
    ControlRequest::AddQuantity {
        definition: QuantityDefinition::new(name),
        escrow_bound: 77,
    }
}

pub fn carry_player(to_region: RegionId) -> Operation {
    Operation::Carry {
        account: PLAYER,
        to_region,
    }
}

impl TestCluster {
    fn build_change_request(&self, change: TopologyChange) -> ControlRequest {
        ControlRequest::ChangeTopology {
            key: self.time.as_nanos(),
            change: Arc::new(change),
        }
    }

    pub fn begin_change(&mut self, change: TopologyChange) -> RequestId {
        let id = self.submit_request(
            self.get_gateway(),
            Request::Control(self.build_change_request(change)),
        );
        self.run_step();
        id
    }

    pub fn wait_for_progress(&mut self, id: RequestId) -> ChangeProgress {
        let response = expect_variant!(self.wait_for_response(id).unwrap(), Response::Control);
        expect_variant!(response, ControlResponse::TopologyChange)
    }

    /// Asserts that `change` is complete within 1 s.
    #[track_caller]
    pub fn apply_change(&mut self, change: TopologyChange) -> ChangeProgress {
        let (start_time, id) = (self.time, self.begin_change(change));
        let progress = self.wait_for_progress(id);
        assert!(
            self.time - start_time < Duration::from_secs(1),
            "{progress:?}"
        );
        progress
    }

    #[track_caller]
    pub fn wait_for_version(&mut self, version: u64) {
        self.wait_until(30, |cluster| {
            let response = cluster.execute_control(cluster.get_gateway(), ControlRequest::AwaitTopologyChange(version));
            matches!(response, Ok(ControlResponse::TopologyChange(progress)) if progress.pending_work.is_none())
        });
    }

    pub fn get_topology(&mut self) -> Arc<WorldTopology> {
        let response = self.execute_control(self.get_gateway(), ControlRequest::GetTopology);
        expect_variant!(response.unwrap(), ControlResponse::Topology)
    }

    /// Returns the states of a balanced cut.
    #[track_caller]
    pub fn take_backup(&mut self) -> Vec<RegionState> {
        let gateway = self.get_gateway();
        let result = self.run_audit(gateway, true).result;
        assert_eq!(result.verdict, AuditVerdict::Balanced, "{result:?}");
        let Ok(ControlResponse::CutRegions { regions, .. }) =
            self.execute_control(gateway, ControlRequest::GetCutRegions(result.epoch))
        else {
            panic!("the cut is unknown");
        };
        let states = regions.iter().map(|region| {
            let response = self.execute_region_request(
                region,
                RegionRequest::ReadCutSnapshot {
                    epoch: result.epoch,
                },
            );
            RegionState::decode_snapshot(&expect_variant!(
                response.unwrap(),
                RegionResponse::Snapshot
            ))
            .unwrap()
        });
        states.collect()
    }

    fn locate_player(&mut self) -> (RegionId, u64) {
        let request = Request::LocateAccount {
            account: PLAYER,
            region_hint: None,
        };
        let response = self.execute_request(self.get_gateway(), request).unwrap();
        let location = expect_variant!(response, Response::AccountLocation).unwrap();
        (location.region, location.account.get_balance(ORE))
    }

    pub fn get_leader_state(&mut self, region: RegionId) -> RegionState {
        let leader = self.wait_for_leader(region);
        self.get_core(leader)
            .get_region_state(region)
            .unwrap()
            .into_owned()
    }
}

fn build_cut_topology(states: &[RegionState], topology: &WorldTopology) -> WorldTopology {
    let outlines = Vec::from_iter(states.iter().map(RegionState::get_outline));
    WorldTopology::from_cut(
        topology.version,
        topology.removed_regions.clone(),
        &outlines,
    )
}

/// Starts a new cluster from `states`, which come from a world of `initial_region_count` regions.
fn restore_world(
    states: Vec<RegionState>,
    topology: WorldTopology,
    node_count: u32,
    initial_region_count: u32,
) -> TestCluster {
    let mut cluster = TestCluster::new(node_count, |_| {});
    cluster.restore_regions(states, topology, initial_region_count);
    cluster
}

impl TestCluster {
    /// Like [`restore_world`], in this cluster, which must have no world.
    fn restore_regions(
        &mut self,
        mut states: Vec<RegionState>,
        topology: WorldTopology,
        initial_region_count: u32,
    ) {
        let topology = Arc::new(topology);
        let request = ControlRequest::BeginRestore(
            build_plan(self.nodes.len() as u32, initial_region_count, 60.0),
            topology.clone(),
        );
        self.wait_until(20, |cluster| {
            cluster.execute_control(0, request.clone()).is_ok()
        });
        for state in &mut states {
            state.reset_for_restore();
            state.restore_topology(&topology);
            self.create_region(state.get_id().0, &Bytes::from(state.encode_snapshot()));
        }
        self.wait_until(10, |cluster| cluster.commit_times.len() == states.len());
    }
}

#[test]
fn added_region_is_a_source_and_starts_at_the_latest_epoch() {
    for node_count in [1, 3] {
        let mut cluster = TestCluster::with_world(node_count, 2, 60.0);
        let epoch = cluster.run_audit(0, false).result.epoch;
        cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
        assert_eq!(cluster.get_leader_state(DUNGEON).get_epoch(), epoch);
        let result = cluster.run_audit(0, false).result;
        let (ore, reason) = (&result.quantities[0], &result.reason_totals[0]);
        assert_eq!(
            (result.verdict, result.region_count),
            (AuditVerdict::Balanced, 3)
        );
        assert_eq!(
            (ore.initial_total, &reason.reason[..], reason.source_total),
            (2 * REGION_TOTAL, "dungeon", REGION_TOTAL)
        );
    }
}

#[test]
fn neighbor_and_heir_miss_no_tick_and_get_events() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    cluster.nodes[0].events.clear();
    cluster.apply_change(add_dungeon(DUNGEON));
    cluster.run_for(Duration::from_millis(100));
    cluster.apply_change(build_removal(DUNGEON, REGION_0));
    let (mut commit_times, mut events) = (Vec::new(), Vec::new());
    for event in cluster.nodes[0]
        .events
        .iter()
        .filter(|event| event.region == REGION_0)
    {
        match event.kind {
            HostEventKind::CommitResolved { .. } => commit_times.push(event.time),
            kind => events.push(kind),
        }
    }
    commit_times.push(cluster.time);
    assert!(
        commit_times
            .windows(2)
            .all(|pair| pair[1] - pair[0] < Duration::from_millis(25)),
        "{commit_times:?}"
    );
    let states = [
        BorderState::Closed,
        BorderState::Open,
        BorderState::Closed,
        BorderState::Removed,
    ];
    let mut expected_events = states
        .map(|state| HostEventKind::BorderChanged {
            peer: DUNGEON,
            state,
        })
        .to_vec();
    expected_events.push(HostEventKind::RegionInherited {
        from_region: DUNGEON,
    });
    assert_eq!(events, expected_events);
}

#[test]
fn closed_border_refuses_sends_and_players_and_drains() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    cluster.execute_operation(REGION_0, mine_ore(5));
    cluster.apply_change(TopologyChange::CloseBorder(BORDER));
    let refusal = Refusal::BorderClosed {
        to_region: REGION_1,
    };
    assert_eq!(
        cluster
            .execute_operation(REGION_0, carry_player(REGION_1))
            .outcome,
        CommandOutcome::Refused {
            operation_index: 0,
            refusal
        }
    );
    cluster.run_for(Duration::from_millis(100));
    assert_eq!(
        cluster.run_audit(0, false).result.quantities[0].escrow_total,
        0
    );
    assert_eq!(
        cluster.get_status(0).regions[1].closed_neighbors,
        [REGION_0]
    );
    assert_eq!(cluster.read_status(REGION_0).degraded_links.len(), 0);
    cluster.apply_change(TopologyChange::OpenBorder(BORDER));
    cluster.execute_operation(REGION_0, carry_player(REGION_1));
    cluster.wait_until(1, |cluster| cluster.locate_player() == (REGION_1, 5));
}

#[test]
fn slow_regions_drain_without_a_tick() {
    let mut cluster = TestCluster::with_world(3, 3, 0.1);
    cluster.apply_change(add_dungeon(DUNGEON));
    cluster.run_for(Duration::from_secs(1));
    assert_ne!(
        cluster.run_audit(0, false).result.quantities[0].escrow_total,
        0
    );
    cluster.apply_change(build_removal(REGION_1, DUNGEON));
    cluster.apply_change(TopologyChange::RemoveBorder([REGION_0, DUNGEON]));
    let result = cluster.run_audit(0, false).result;
    assert_eq!(
        (result.verdict, result.quantities[0].cell_total),
        (AuditVerdict::Balanced, 4 * REGION_TOTAL)
    );
}

#[test]
fn delayed_frames_and_steps_do_not_affect_a_later_border() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    cluster.copy_delay = Some(Duration::from_secs(2));
    cluster.execute_operation(REGION_0, mine_ore(5));
    cluster.execute_operation(REGION_0, carry_player(REGION_1));
    cluster.apply_change(TopologyChange::RemoveBorder(BORDER));
    for _ in 0..2 {
        cluster.apply_change(build_addition(Vec::new(), &[BORDER]));
        cluster.run_for(Duration::from_millis(200));
        cluster.apply_change(TopologyChange::RemoveBorder(BORDER));
    }
    cluster.apply_change(build_addition(Vec::new(), &[BORDER]));
    cluster.run_for(Duration::from_secs(3));
    cluster.assert_balanced(0);
    cluster.execute_operation(REGION_1, carry_player(REGION_0));
    cluster.wait_until(1, |cluster| cluster.locate_player() == (REGION_0, 5));
}

#[test]
fn heir_answers_retries_and_executes_no_new_key() {
    let mut cluster = TestCluster::with_world(3, 3, 60.0);
    let (region, heir) = (REGION_0, RegionId(2));
    let command = cluster.build_command(1, mine_ore(5));
    let reply = cluster.execute_command(region, &command);
    cluster.apply_change(build_removal(region, REGION_1));
    cluster.apply_change(build_removal(REGION_1, heir));
    let request = RegionRequest::ExecuteCommands(vec![
        command.clone(),
        cluster.build_command(2, mine_ore(7)),
    ]);
    let results = expect_variant!(
        cluster.execute_region_request(region, request).unwrap(),
        RegionResponse::Commands
    );
    let duplicate_reply = zinc_flux_ledger::CommandReply {
        is_duplicate: true,
        ..reply
    };
    assert_eq!(
        results,
        [
            Ok(duplicate_reply),
            Err(CommandError::RegionRemoved { region, heir })
        ]
    );
    assert_eq!(cluster.locate_player(), (heir, 5));
    assert!(!cluster.execute_command(heir, &command).is_duplicate);
    let error = cluster
        .execute_region_request(region, RegionRequest::GetStatus)
        .unwrap_err();
    assert_eq!(
        error,
        RequestError::RegionRemoved {
            region,
            heir: Some(heir)
        }
    );
}

#[test]
fn player_on_the_way_to_a_removed_region_reaches_its_heir() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    cluster.execute_operation(REGION_1, mine_ore(5));
    for delay_ms in (0..120).step_by(4) {
        let region = RegionId(DUNGEON.0 + delay_ms);
        cluster.apply_change(add_dungeon(region));
        let id = cluster.begin_change(build_removal(region, REGION_0));
        cluster.run_for(Duration::from_millis(delay_ms.into()));
        let outcome = cluster
            .execute_operation(REGION_1, carry_player(region))
            .outcome;
        cluster.wait_for_progress(id);
        if matches!(outcome, CommandOutcome::Applied { .. }) {
            cluster.wait_until(1, |cluster| cluster.locate_player() == (REGION_0, 5));
            cluster.execute_operation(REGION_0, carry_player(REGION_1));
        }
        cluster.wait_until(1, |cluster| cluster.locate_player() == (REGION_1, 5));
    }
}

#[test]
fn backup_at_any_point_of_a_change_restores_a_balanced_world() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    let mut restored_cases = Vec::new();
    for delay_ms in 0..260 {
        let region = RegionId(DUNGEON.0 + delay_ms);
        let (_, id) = (
            cluster.begin_change(add_dungeon(region)),
            cluster.begin_change(build_removal(region, REGION_1)),
        );
        cluster.run_for(Duration::from_millis(delay_ms.into()));
        let (states, topology) = (cluster.take_backup(), cluster.get_topology());
        let reports = Vec::from_iter(states.iter().map(|state| Some(state.build_cut_report())));
        assert_eq!(
            audit_cut(0, &reports, &[]).violations,
            [],
            "delay_ms {delay_ms}"
        );
        let case = Vec::from_iter(
            states
                .iter()
                .map(|state| (state.get_phase(), state.list_neighbors().len())),
        );
        if !restored_cases.contains(&case) {
            restored_cases.push(case);
            let topology = build_cut_topology(&states, &topology);
            let mut restored_cluster = restore_world(states, topology, 3, 2);
            restored_cluster.apply_change(add_dungeon(RegionId(region.0 + 1)));
            restored_cluster.assert_balanced(0);
        }
        assert_eq!(cluster.wait_for_progress(id).pending_work, None);
    }
    for phase in [RegionPhase::Stopped, RegionPhase::Sealed] {
        assert!(
            restored_cases.iter().any(|case| case.contains(&(phase, 0))),
            "{restored_cases:?}"
        );
    }
}

#[test]
fn offer_from_a_removed_region_settles_after_its_heir_is_forgotten() {
    for (region, operation, balances, sword_owner) in [
        (RegionId(8), build_acceptance(), [129, 71], BUYER),
        (REGION_1, CANCEL, [100, 100], SELLER),
    ] {
        let mut cluster = start_market();
        cluster.execute_operation(REGION_0, build_offer(600));
        cluster.apply_change(build_removal(REGION_0, REGION_1));
        let (states, topology) = (cluster.take_backup(), cluster.get_topology());
        let mut topology = build_cut_topology(&states, &topology);
        topology.restored_heirs.clear();
        let mut cluster = restore_world(states, topology, 9, 9);
        cluster.execute_operation(region, operation);
        cluster.wait_for_holdings(balances, sword_owner);
    }
}

#[test]
fn restored_heir_answers_retries() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    let command = cluster.build_command(1, mine_ore(5));
    cluster.execute_command(REGION_0, &command);
    cluster.apply_change(build_removal(REGION_0, REGION_1));
    let (states, topology) = (cluster.take_backup(), cluster.get_topology());
    let topology = build_cut_topology(&states, &topology);
    let mut cluster = restore_world(states, topology, 3, 2);
    assert!(cluster.execute_command(REGION_0, &command).is_duplicate);
    assert_eq!(cluster.locate_player(), (REGION_1, 5));
}

#[test]
fn key_repeats_its_change_and_refuses_a_different_one() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    let [closing, removal] = [TopologyChange::CloseBorder, TopologyChange::RemoveBorder]
        .map(|build_change| cluster.build_change_request(build_change(BORDER)));
    for _ in 0..2 {
        let response = cluster.execute_control(0, closing.clone()).unwrap();
        assert_eq!(
            expect_variant!(response, ControlResponse::TopologyChange).version,
            1
        );
    }
    let error = cluster.expect_refusal(0, removal).to_string();
    assert!(
        error.contains("a different change, with version 1"),
        "{error}"
    );
    assert_eq!(cluster.get_topology().version, 1);
}

#[test]
fn region_whose_removal_waits_is_not_overloaded() {
    let mut cluster = start_market();
    cluster.execute_operation(REGION_0, mine_ore(5));
    (7..9).for_each(|node| cluster.kill_process(node));
    cluster.execute_operation(REGION_0, carry_player(RegionId(8)));
    cluster.begin_change(build_removal(REGION_0, REGION_1));
    // At 1 Hz, this includes a whole measurement window.
    cluster.run_for(Duration::from_secs(15));
    let region = &cluster.get_status(0).regions[0];
    assert_eq!(region.achieved_tick_hz, Some(0.0));
    assert!(!region.is_overloaded);
}

#[test]
fn changes_resume_after_a_restart_of_every_node() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    for (index, delay_ms) in (1..).zip((10..260).step_by(7)) {
        let region = RegionId(DUNGEON.0 + index);
        cluster.begin_change(add_dungeon(region));
        cluster.begin_change(build_removal(region, REGION_1));
        cluster.run_for(Duration::from_millis(delay_ms));
        (0..3).for_each(|node| cluster.kill_node(node));
        (0..3).for_each(|node| cluster.start_node(node));
        cluster.wait_for_version(2 * u64::from(index));
        let result = cluster.run_audit(0, false).result;
        assert_eq!(
            (result.verdict, result.region_count),
            (AuditVerdict::Balanced, 2),
            "delay_ms {delay_ms}"
        );
        assert_eq!(
            result.quantities[0].source_total,
            u128::from(index) * REGION_TOTAL
        );
    }
}

#[test]
fn addition_survives_the_loss_of_any_node() {
    for (node, delay_ms) in
        (0..3).flat_map(|node| (8..60).step_by(6).map(move |delay_ms| (node, delay_ms)))
    {
        let mut cluster = TestCluster::with_world(3, 2, 60.0);
        cluster.begin_change(add_dungeon(DUNGEON));
        cluster.run_for(Duration::from_millis(delay_ms));
        cluster.kill_node(node);
        cluster.wait_for_version(1);
        cluster.execute_operation(DUNGEON, mine_ore(5));
        cluster.start_node(node);
        cluster.wait_for_full_replication(node, 20);
        assert_eq!(cluster.locate_player(), (DUNGEON, 5));
        cluster.assert_balanced(node);
    }
}

#[test]
fn invalid_change_names_its_cause_and_changes_nothing() {
    let mut cluster = TestCluster::with_world(3, 3, 60.0);
    cluster.apply_change(build_removal(RegionId(2), REGION_1));
    let topology = cluster.get_topology();
    let small_region = NewRegion {
        cell_count: 3,
        contents: Default::default(),
        ..build_region(DUNGEON)
    };
    for (change, expected_text) in [
        (add_dungeon(REGION_1), "region 1 already exists"),
        (add_dungeon(RegionId(2)), "never reused; 3 is unused"),
        (
            add_dungeon(RegionId(u32::MAX)),
            "region ID 4294967295 is outside",
        ),
        (
            build_addition(vec![small_region], &[[REGION_0, DUNGEON]]),
            "names cell 3, but region 1000 has cell_count 3",
        ),
        (
            build_addition(
                vec![NewRegion {
                    cell_count: 5,
                    ..build_region(DUNGEON)
                }],
                &[],
            ),
            "16 values, but cell_count is 5",
        ),
        (
            build_addition(vec![build_region(DUNGEON)], &[[RegionId(7), DUNGEON]]),
            "region 7 does not exist",
        ),
        (
            build_addition(vec![build_region(DUNGEON)], &[BORDER]),
            "already share a border",
        ),
        (build_addition(Vec::new(), &[]), "no region and no border"),
        (build_removal(REGION_0, REGION_0), "its own heir"),
        (build_removal(REGION_0, RegionId(2)), "region 2 was removed"),
        (
            TopologyChange::CloseBorder([REGION_0, REGION_0]),
            "share no border",
        ),
    ] {
        let error = cluster
            .expect_refusal(0, cluster.build_change_request(change))
            .to_string();
        assert!(error.contains(expected_text), "{error}");
    }
    assert_eq!(cluster.get_topology(), topology);
}

#[test]
fn import_never_duplicates_an_account() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    cluster.execute_operation(REGION_0, mine_ore(5));
    let mut region = build_region(DUNGEON);
    let account = Account {
        balances: [(ORE, 1)].into(),
        ..Account::default()
    };
    region.contents.accounts = (0..2500)
        .map(|id| (AccountId(id), account.clone()))
        .collect();
    assert_eq!(
        cluster
            .apply_change(build_addition(vec![region], &[]))
            .skipped_accounts,
        [PLAYER]
    );
    assert_eq!(cluster.locate_player(), (REGION_0, 5));
    let result = cluster.run_audit(0, false).result;
    assert_eq!(
        (result.verdict, result.quantities[0].account_total),
        (AuditVerdict::Balanced, 2499 + 5)
    );
}

#[test]
fn full_cells_of_the_heir_spill_and_new_quantities_follow() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    let definition = QuantityDefinition::new("gold");
    cluster
        .execute_control(
            0,
            ControlRequest::AddQuantity {
                definition,
                escrow_bound: 1,
            },
        )
        .unwrap();
    let mut region = NewRegion {
        cell_count: 2 * CELL_COUNT,
        ..build_region(DUNGEON)
    };
    region.contents.columns = vec![vec![INITIAL_CELL_VALUE; 32], vec![0; 32]];
    (
        region.contents.columns[1][3],
        region.contents.columns[1][19],
    ) = (u64::MAX, 7);
    cluster.apply_change(build_addition(vec![region], &[]));
    cluster.apply_change(build_removal(DUNGEON, REGION_1));
    let cells = cluster.take_backup()[1]
        .get_cells(zinc_flux_ledger::QuantityId(1))
        .unwrap();
    assert_eq!(cells[..4], [7, 0, 0, u64::MAX]);
}

#[test]
fn removed_regions_leave_no_replicas_and_no_growing_state() {
    let mut cluster = TestCluster::with_world(3, 2, 1.0);
    let mut next_id = DUNGEON.0;
    let sizes = [1100, 600].map(|cycle_count| {
        for _ in 0..cycle_count {
            cluster.apply_change(add_dungeon(RegionId(next_id)));
            if next_id == DUNGEON.0 {
                cluster.execute_operation(DUNGEON, mine_ore(5));
            }
            cluster.apply_change(build_removal(RegionId(next_id), REGION_0));
            next_id += 1;
        }
        cluster.run_audit(0, false);
        cluster.run_for(Duration::from_secs(2));
        let snapshot_bytes = cluster.get_leader_state(REGION_0).encode_snapshot().len();
        cluster.kill_node(2);
        let stored = cluster.read_disk(2);
        cluster.start_node(2);
        cluster.wait_for_full_replication(0, 10);
        assert!(
            cluster
                .get_core(2)
                .get_leader_hint(GroupId(next_id - 1))
                .is_none()
        );
        [
            stored.groups.len(),
            stored.node_values.len(),
            stored.node_values.values().map(Bytes::len).sum(),
            snapshot_bytes,
        ]
    });
    assert!(
        (0..4).all(|index| sizes[1][index] <= sizes[0][index] * 102 / 100),
        "{sizes:?}"
    );
    // The view no longer names the heir of the player's first region.
    assert_eq!(cluster.locate_player(), (REGION_0, 5));
}
