//! What reads, cuts and new leaders show after a tick has sent units of unlogged flow.

use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::{NodeId, RegionRequest, RegionResponse, Request, RequestId, Response};
use zinc_flux_ledger::{Flux, LinkId, RegionState};

use crate::harness::{ORE, TestCluster};
use crate::operator::{INITIAL_CELL_VALUE, build_sized_plan, build_snapshots};
use crate::player::{REGION_0, expect_variant, mine_ore};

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
