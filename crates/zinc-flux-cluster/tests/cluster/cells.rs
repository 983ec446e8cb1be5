//! What reads, cuts and new leaders show after a tick has sent units of unlogged flow.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_cluster::control::ControlRequest;
use zinc_flux_cluster::{NodeId, RegionRequest, RegionResponse, Request, RequestId, Response};
use zinc_flux_ledger::{
    Flux, LedgerConfig, LinkExchange, LinkId, OpenTick, RegionLeader, RegionState,
};

use crate::harness::{ORE, TestCluster};
use crate::operator::{INITIAL_CELL_VALUE, build_sized_plan, build_snapshots};
use crate::player::{REGION_0, REGION_1, expect_variant, mine_ore};

const CELL_COUNT: u32 = 1024;
const LINK: LinkId = LinkId(0);
const READ_ALL_CELLS: RegionRequest = RegionRequest::ReadCells {
    quantities: None,
    first_cell: 0,
    cell_count: None,
};

/// Starts a world that ticks and checkpoints only on request. Node 0 leads region 0.
fn start_idle_world() -> TestCluster {
    let mut cluster = TestCluster::new(3, |config| {
        config.tuning.field_checkpoint_interval_ms = 1_000_000_000;
    });
    let mut plan = build_sized_plan(3, 2, 60.0, CELL_COUNT);
    Arc::make_mut(&mut plan).initial_leaders = vec![NodeId(0), NodeId(1)];
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster.is_ticking = false;
    cluster.run_for(Duration::from_secs(2));
    cluster
}

/// Commits a tick in which a border cell sends all that it has and that every other cell gives it.
/// Returns the live values.
fn overdraw_border(cluster: &mut TestCluster) -> Vec<u64> {
    let now = cluster.get_now();
    let mut tick = cluster.get_core(0).begin_tick(now, REGION_0).unwrap();
    let to = tick.get_border_cells(LINK)[0];
    let mut fluxes = Vec::from_iter((0..CELL_COUNT).map(|from| Flux {
        from,
        to,
        amount: 1,
    }));
    tick.apply_limited_fluxes(ORE, &mut fluxes).unwrap();
    tick.send(LINK, ORE, &[u64::MAX, 0], &mut [0; 2]).unwrap();
    let values = tick.get_cells(ORE).to_vec();
    assert_eq!(values[to as usize], 0);
    cluster
        .get_core(0)
        .commit_tick(now, tick.seal(Duration::ZERO))
        .unwrap();
    cluster.run_for(Duration::from_millis(20));
    values
}

fn wait_for_cells(cluster: &mut TestCluster, id: RequestId) -> Vec<u64> {
    let response = expect_variant!(cluster.wait_for_response(id).unwrap(), Response::Region);
    expect_variant!(response, RegionResponse::Cells)
        .columns
        .remove(0)
        .1
}

fn read_cells(cluster: &mut TestCluster) -> Vec<u64> {
    let id = cluster.submit_request(2, Request::Region(REGION_0, READ_ALL_CELLS));
    wait_for_cells(cluster, id)
}

#[test]
fn read_shows_the_live_values_and_a_failover_keeps_them() {
    let mut cluster = start_idle_world();
    let mut expected = overdraw_border(&mut cluster);
    cluster.execute_operation(REGION_0, mine_ore(5));
    expected[9] -= 5;
    assert!(
        read_cells(&mut cluster) == expected,
        "the read missed a committed write"
    );
    cluster.kill_node(0);
    assert!(
        read_cells(&mut cluster) == expected,
        "the read showed unlogged values"
    );
}

#[test]
fn reads_show_the_live_values_without_a_record() {
    let mut cluster = start_idle_world();
    let get_log_index = |cluster: &mut TestCluster| {
        let request = RegionRequest::ReadChanges {
            cursor: None,
            quantities: None,
        };
        let response = cluster.execute_region_request(REGION_0, request).unwrap();
        expect_variant!(response, RegionResponse::Changes)
            .cursor
            .log_index
    };
    // The first reader of the change stream makes the region log that it retains its feed.
    get_log_index(&mut cluster);
    let expected = overdraw_border(&mut cluster);
    cluster.run_for(Duration::from_secs(1));
    let first_index = get_log_index(&mut cluster);
    let ids = [0, 1, 2].repeat(30).into_iter();
    let ids = Vec::from_iter(
        ids.map(|node| cluster.submit_request(node, Request::Region(REGION_0, READ_ALL_CELLS))),
    );
    for id in ids {
        assert!(wait_for_cells(&mut cluster, id) == expected);
    }
    assert_eq!(get_log_index(&mut cluster), first_index);
}

#[test]
fn change_stream_never_returns_to_an_older_checkpoint() {
    let mut cluster = start_idle_world();
    let mut cursor = None;
    let mut read_changes = |cluster: &mut TestCluster| {
        let request = RegionRequest::ReadChanges {
            cursor,
            quantities: None,
        };
        let response = cluster.execute_region_request(REGION_0, request).unwrap();
        let mut changes = expect_variant!(response, RegionResponse::Changes);
        cursor = Some(changes.cursor);
        changes.cells.pop().map_or(Vec::new(), |(_, cells)| cells)
    };
    cluster.execute_operation(REGION_0, mine_ore(5));
    assert_eq!(read_changes(&mut cluster)[9], (9, INITIAL_CELL_VALUE - 5));
    let expected = overdraw_border(&mut cluster);
    assert!(read_changes(&mut cluster) == Vec::from_iter((0..).zip(expected)));
}

#[test]
fn change_stream_shows_commands_while_rewindable_sources_have_no_cell() {
    let mut cluster = start_idle_world();
    let (now, core) = (cluster.get_now(), cluster.get_core(0));
    let mut tick = core.begin_tick(now, REGION_0).unwrap();
    (tick.apply_rewindable_sources(ORE, "rain", 100, &[1; 4])).unwrap();
    core.commit_tick(now, tick.seal(Duration::ZERO)).unwrap();
    let mut cursor = None;
    for mined_total in [5, 10] {
        cluster.execute_operation(REGION_0, mine_ore(5));
        let request = RegionRequest::ReadChanges {
            cursor,
            quantities: None,
        };
        let response = cluster.execute_region_request(REGION_0, request).unwrap();
        let changes = expect_variant!(response, RegionResponse::Changes);
        cursor = Some(changes.cursor);
        // Cells 0 and 1 are on the border, which had flow before the world became idle.
        let changed_cells = (changes.cells.iter().flat_map(|(_, cells)| cells.clone()))
            .filter(|&(cell, value)| cell > 1 && value != INITIAL_CELL_VALUE);
        let expected_cell = (9, INITIAL_CELL_VALUE - mined_total);
        assert_eq!(Vec::from_iter(changed_cells), [expected_cell]);
    }
    assert_eq!(read_cells(&mut cluster)[100], INITIAL_CELL_VALUE + 1);
}

#[test]
fn export_shows_the_live_values() {
    let mut cluster = start_idle_world();
    let expected = overdraw_border(&mut cluster);
    let epoch = cluster.run_audit(1, true).result.epoch;
    let response =
        cluster.execute_region_request(REGION_0, RegionRequest::ReadCutSnapshot { epoch });
    let snapshot = expect_variant!(response.unwrap(), RegionResponse::Snapshot);
    let state = RegionState::decode_snapshot(&snapshot).unwrap();
    assert!(
        state.get_cut_contents().cells == [expected],
        "the cut is not the live state"
    );
}

#[test]
fn new_leaders_start_from_the_live_values() {
    let mut cluster = start_idle_world();
    let expected = overdraw_border(&mut cluster);
    cluster.kill_node(0);
    assert!(
        read_cells(&mut cluster) == expected,
        "the failover changed a cell"
    );
    cluster.start_node(0);
    cluster.run_for(Duration::from_secs(5));
    let leader = cluster.wait_for_leader(REGION_0);
    cluster.kill_node(leader);
    let response = cluster
        .execute_region_request(REGION_0, READ_ALL_CELLS)
        .unwrap();
    assert!(expect_variant!(response, RegionResponse::Cells).columns[0].1 == expected);
    cluster.is_ticking = true;
    cluster.assert_balanced(cluster.get_gateway());
}

/// Returns `snapshot` after a tick that adds one deferred unit to each cell. The tick lacks the
/// checkpoint that ends its record, as format 2 permits.
fn add_unplaced_units(snapshot: &[u8]) -> Bytes {
    let (state, config) = (
        RegionState::decode_snapshot(snapshot).unwrap(),
        LedgerConfig::default(),
    );
    let mut exchange = LinkExchange::new(&state, config, 1);
    let leader = Box::new(RegionLeader::new(&state, config));
    let mut tick = OpenTick::begin(leader, &mut exchange, Duration::ZERO);
    (tick.apply_deferred_sources(ORE, "rain", 0, &[1; CELL_COUNT as usize])).unwrap();
    let (_, record) = tick.seal().finish(&mut exchange);
    let apply_prefix = |length| {
        let mut state = state.clone();
        state.apply_record(0, &record[..length]).ok()?;
        (!state.get_column(ORE).unwrap().is_current()).then_some(state)
    };
    let state = (1..record.len()).rev().find_map(apply_prefix).unwrap();
    state.encode_snapshot().into()
}

fn check_repair_of_format_2(node_count: u32) {
    let mut cluster = TestCluster::new(node_count, |_| ());
    let plan = build_sized_plan(node_count, 2, 60.0, CELL_COUNT);
    let snapshots = build_snapshots(&plan);
    cluster.is_ticking = false;
    cluster.begin_world(&plan);
    cluster.create_region(0, &add_unplaced_units(&snapshots[0]));
    // A single node confirms a read without its disk, and thus before the repair commits.
    for node in &mut cluster.nodes {
        node.sync_latency = Duration::from_millis(100);
    }
    let creation = ControlRequest::CreateRegion {
        region: REGION_1,
        snapshot: snapshots[1].clone(),
    };
    cluster.submit_request(0, Request::Control(creation));
    let ids = Vec::from_iter((0..400).map(|_| {
        cluster.run_for(Duration::from_millis(5));
        cluster.submit_request(0, Request::Region(REGION_0, READ_ALL_CELLS))
    }));
    let expected = vec![INITIAL_CELL_VALUE + 1; CELL_COUNT as usize];
    for id in ids {
        assert!(
            wait_for_cells(&mut cluster, id) == expected,
            "the read lacks the deferred units"
        );
    }
    let leader = cluster.wait_for_leader(REGION_0);
    cluster.kill_process(leader);
    cluster.start_node(leader);
    let gateway = cluster.get_gateway();
    let id = cluster.submit_request(gateway, Request::Region(REGION_0, READ_ALL_CELLS));
    assert!(
        wait_for_cells(&mut cluster, id) == expected,
        "the failover changed a cell"
    );
    cluster.is_ticking = true;
    cluster.assert_balanced(gateway);
}

#[test]
fn read_waits_for_the_repair_of_format_2_which_a_failover_keeps() {
    [1, 3].into_iter().for_each(check_repair_of_format_2);
}
