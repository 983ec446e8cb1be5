//! Where the cells of a removed region go.

use super::*;

const HEIR: RegionId = RegionId(2000);

/// Starts a world without physics, in which `DUNGEON` has `cells`, and `HEIR` has `heir_cells`.
fn start_world(cells: &[u64], heir_cells: &[u64]) -> TestCluster {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    cluster.is_ticking = false;
    let regions = [(DUNGEON, cells), (HEIR, heir_cells)].map(|(id, cells)| {
        let mut region = build_region(id);
        (region.cell_count, region.contents.columns[0]) = (cells.len() as u32, cells.to_vec());
        region
    });
    cluster.apply_change(build_addition(regions.into(), &[]));
    cluster
}

fn build_change(destination: CellDestination) -> TopologyChange {
    TopologyChange::RemoveRegion {
        region: DUNGEON,
        heir: HEIR,
        destination,
    }
}

fn build_map(cells: &[u32]) -> CellDestination {
    CellDestination::Map(cells.into())
}

fn read_heir_cells(cluster: &mut TestCluster) -> Vec<u64> {
    Vec::from_iter(cluster.get_leader_state(HEIR).get_cells(ORE).unwrap())
}

fn assert_refusal(cluster: &mut TestCluster, destination: CellDestination, expected_text: &str) {
    let request = cluster.build_change_request(build_change(destination));
    let error = cluster.expect_refusal(0, request);
    assert!(error.to_string().contains(expected_text), "{error}");
}

#[test]
fn cells_reach_their_destination() {
    for (cells, destination, expected_cells) in [
        ([1, 2, 4], CellDestination::Cell(1), [10, 27]),
        ([1, 2, 4], build_map(&[1, 0, 0]), [16, 21]),
        ([1, 2, 4], CellDestination::Modulo, [15, 22]),
        ([0, 0, 0], CellDestination::None, [10, 20]),
    ] {
        let mut cluster = start_world(&cells, &[10, 20]);
        cluster.apply_change(build_change(destination));
        assert_eq!(read_heir_cells(&mut cluster), expected_cells);
    }
}

#[test]
fn removal_without_a_valid_destination_is_refused_while_the_region_serves() {
    let mut cluster = start_world(&[1, 2, u64::MAX], &[10, 20]);
    for (destination, expected_text) in [
        (CellDestination::None, "--to-cell"),
        (CellDestination::Cell(2), "the heir has cell_count 2"),
        (CellDestination::Cell(1), "cell 1 of the heir cannot hold"),
        (build_map(&[0, 2, 0]), "the heir has cell_count 2"),
        (build_map(&[0, 1]), "has 2 entries"),
    ] {
        assert_refusal(&mut cluster, destination, expected_text);
        cluster.execute_operation(DUNGEON, build_source(ORE, 1));
    }
    assert!(cluster.get_topology().regions.contains_key(&DUNGEON));
}

#[test]
fn removal_whose_cells_have_filled_waits_for_a_repetition_with_a_destination() {
    let mut cluster = start_world(&[0, 0, 0], &[u64::MAX, 20]);
    // The check finds the cells empty. The command follows it, and precedes the stop.
    let id = cluster.begin_change(build_change(CellDestination::None));
    cluster.run_step();
    cluster.execute_operation(DUNGEON, build_source(ORE, 5));
    let work = cluster.wait_for_progress(id).pending_work.unwrap();
    assert!(work.contains("repeat the removal"), "{work}");
    assert_refusal(&mut cluster, CellDestination::None, "--to-cell");
    assert_refusal(&mut cluster, build_map(&[1]), "has 1 entries");

    let id = cluster.begin_change(build_change(CellDestination::Cell(0)));
    let work = cluster.wait_for_progress(id).pending_work.unwrap();
    assert!(work.contains("cell 0 of the heir cannot hold"), "{work}");
    assert_eq!(read_heir_cells(&mut cluster), [u64::MAX, 20]);

    cluster.apply_change(build_change(build_map(&[1, 0, 0])));
    assert_eq!(read_heir_cells(&mut cluster), [u64::MAX, 25]);
    let result = cluster.run_audit(0, false).result;
    assert_eq!(result.verdict, AuditVerdict::Balanced);
}

#[test]
fn retry_without_a_destination_finds_the_removal_of_an_earlier_release() {
    let mut cluster = start_world(&[1, 2, 4], &[10, 20]);
    let versions = [CellDestination::Modulo, CellDestination::None].map(|destination| {
        let change = Arc::new(build_change(destination));
        let request = ControlRequest::ChangeTopology { key: 9, change };
        let request = ControlRequest::WithChecksum(1, request.into());
        let id = cluster.submit_request(0, Request::Control(request));
        cluster.wait_for_progress(id).version
    });
    assert_eq!(versions[0], versions[1]);
}
