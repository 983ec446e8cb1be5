//! Halted links, after all replicas of a region were rolled back.

use std::time::Duration;

use zinc_flux_cluster::{
    LogId, ReconciliationReport, RegionRequest, RegionResponse, Request, Response,
};
use zinc_flux_ledger::audit::AuditVerdict;
use zinc_flux_ledger::{Operation, RegionId};
use zinc_flux_replication::GroupId;
use zinc_flux_storage::SimulatedFileSystem;

use crate::accounts::start_cluster;
use crate::harness::TestCluster;
use crate::player::{PLAYER, REGION_0, expect_variant, mine_ore};

const INTACT_REGION: RegionId = RegionId(2);
const ROLLED_BACK_REGION: RegionId = RegionId(3);

fn reconcile_border(cluster: &mut TestCluster, is_dry_run: bool) -> ReconciliationReport {
    let request = RegionRequest::ReconcileLink {
        peer: ROLLED_BACK_REGION,
        is_dry_run,
    };
    expect_variant!(
        cluster
            .execute_region_request(INTACT_REGION, request)
            .unwrap(),
        RegionResponse::Reconciliation
    )
}

/// Rolls all replicas of `ROLLED_BACK_REGION` back, and waits until a link halts.
fn halt_border(cluster: &mut TestCluster) {
    let old_images =
        [3, 4, 5].map(|node| (node, cluster.nodes[node as usize].disk.capture_image()));
    cluster.run_for(Duration::from_secs(2));
    for (node, image) in old_images {
        cluster.kill_process(node);
        cluster.nodes[node as usize].disk = SimulatedFileSystem::from_image(image);
        cluster.start_node(node);
    }
    cluster.wait_until(10, |cluster| {
        cluster
            .read_status(ROLLED_BACK_REGION)
            .degraded_links
            .iter()
            .any(|link| link.is_halted)
    });
}

#[test]
fn logs_duplicated_units_and_resumes_the_border() {
    let mut cluster = TestCluster::with_world(6, 4, 60.0);
    assert_eq!(
        reconcile_border(&mut cluster, false),
        ReconciliationReport::default()
    );
    halt_border(&mut cluster);

    let plan = reconcile_border(&mut cluster, true);
    assert!(plan.was_halted && !plan.is_applied);
    assert_eq!(
        cluster.run_audit(0, false).result.verdict,
        AuditVerdict::Violation
    );

    let report = reconcile_border(&mut cluster, false);
    assert!(report.is_applied);
    assert_eq!(report.discrepancies, plan.discrepancies);
    cluster.run_for(Duration::from_secs(1));
    let audit = cluster.run_audit(0, false).result;
    assert_eq!(audit.verdict, AuditVerdict::Balanced, "{audit:?}");
    assert_eq!(report.discrepancies[0].from, ROLLED_BACK_REGION);
    assert_eq!(
        audit.quantities[0].source_total,
        report.discrepancies[0].source_total
    );
}

#[test]
fn paused_coordinator_does_not_undo_a_later_reconciliation() {
    let request = RegionRequest::ReconcileLink {
        peer: INTACT_REGION,
        is_dry_run: false,
    };
    let request = Request::Region(ROLLED_BACK_REGION, request);
    let carry_player = |to_region| Operation::Carry {
        account: PLAYER,
        to_region,
    };
    for pause_time_ms in 0..45 {
        let mut cluster = TestCluster::with_world(6, 4, 60.0);
        halt_border(&mut cluster);
        let coordinator = cluster.wait_for_leader(ROLLED_BACK_REGION);
        cluster.submit_request(coordinator, request.clone());
        cluster.run_for(Duration::from_millis(pause_time_ms));
        cluster.nodes[coordinator as usize].stall_ms = 100;
        cluster.run_for(Duration::from_secs(2));
        cluster.execute_request(0, request.clone()).unwrap();
        for (region, operation) in [
            (ROLLED_BACK_REGION, mine_ore(5)),
            (ROLLED_BACK_REGION, carry_player(INTACT_REGION)),
            (INTACT_REGION, carry_player(ROLLED_BACK_REGION)),
        ] {
            let commands = vec![cluster.build_command(0, operation)];
            let request = Request::Region(region, RegionRequest::ExecuteCommands(commands));
            cluster.execute_request(0, request).unwrap();
            cluster.run_for(Duration::from_millis(200));
        }
        cluster.nodes[coordinator as usize].stall_ms = 0;
        cluster.run_for(Duration::from_secs(1));
        let audit = cluster.run_audit(0, false).result;
        assert_eq!(
            audit.verdict,
            AuditVerdict::Balanced,
            "pause_time_ms {pause_time_ms}"
        );
        assert_eq!(cluster.read_player_balance(ROLLED_BACK_REGION), 5);
    }
}

fn build_conditional_request(revision: LogId) -> Request {
    let request = RegionRequest::ReconcileLink {
        peer: ROLLED_BACK_REGION,
        is_dry_run: false,
    };
    Request::Region(
        INTACT_REGION,
        RegionRequest::Conditional(revision, request.into()),
    )
}

fn reconcile_conditionally(cluster: &mut TestCluster, revision: LogId) -> RegionResponse {
    let response = cluster.execute_request(0, build_conditional_request(revision));
    expect_variant!(response.unwrap(), Response::Region)
}

fn read_revision(cluster: &mut TestCluster) -> LogId {
    expect_variant!(
        reconcile_conditionally(cluster, LogId::default()),
        RegionResponse::Revision
    )
}

#[test]
fn conditional_reconciliation_does_not_apply_to_a_later_halt() {
    let mut cluster = TestCluster::with_world(6, 4, 60.0);
    halt_border(&mut cluster);
    let revision = read_revision(&mut cluster);
    let response = reconcile_conditionally(&mut cluster, revision);
    assert!(expect_variant!(response, RegionResponse::Reconciliation).is_applied);
    cluster.run_for(Duration::from_secs(1));
    halt_border(&mut cluster);
    expect_variant!(
        reconcile_conditionally(&mut cluster, revision),
        RegionResponse::Revision
    );
    assert!(reconcile_border(&mut cluster, true).was_halted);
}

#[test]
fn paused_conditional_reconciliation_writes_nothing_after_a_later_one() {
    for pause_time_ms in 0..45 {
        let mut cluster = TestCluster::with_world(6, 4, 60.0);
        halt_border(&mut cluster);
        let revision = read_revision(&mut cluster);
        cluster.submit_request(1, build_conditional_request(revision));
        cluster.run_for(Duration::from_millis(pause_time_ms));
        cluster.nodes[1].stall_ms = 100;
        cluster.run_for(Duration::from_secs(2));
        let current_revision = read_revision(&mut cluster);
        reconcile_conditionally(&mut cluster, current_revision);
        let final_revision = read_revision(&mut cluster);
        cluster.nodes[1].stall_ms = 0;
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(
            read_revision(&mut cluster),
            final_revision,
            "pause_time_ms {pause_time_ms}"
        );
    }
}

#[test]
fn refuses_regions_without_a_common_border() {
    let mut cluster = TestCluster::with_world(3, 3, 1.0);
    let result = cluster.execute_region_request(
        REGION_0,
        RegionRequest::ReconcileLink {
            peer: RegionId(2),
            is_dry_run: false,
        },
    );
    assert_eq!(
        result.unwrap_err().to_string(),
        "region 2 is not a neighbor of region 0"
    );
}

#[test]
fn an_error_does_not_reveal_an_uncommitted_reconciliation() {
    let mut cluster = TestCluster::with_world(6, 4, 60.0);
    halt_border(&mut cluster);
    cluster.is_ticking = false;
    cluster.run_for(Duration::from_millis(200));
    (cluster.nodes.iter_mut()).for_each(|node| node.is_disk_stalled = true);
    let request = RegionRequest::ReconcileLink {
        peer: ROLLED_BACK_REGION,
        is_dry_run: false,
    };
    let request = Request::Region(INTACT_REGION, request);
    for id in [0, 1].map(|node| cluster.submit_request(node, request.clone())) {
        let message = cluster.wait_for_response(id).unwrap_err().to_string();
        assert!(!message.contains("another reconciliation"), "{message}");
    }
}

#[test]
fn a_lossy_recovery_of_either_end_outdates_the_revision() {
    let send_reconciliation = |cluster: &mut TestCluster, revision| {
        let request = RegionRequest::ReconcileLink {
            peer: RegionId(6),
            is_dry_run: false,
        };
        let request = RegionRequest::Conditional(revision, request.into());
        let response = cluster.execute_request(0, Request::Region(RegionId(5), request));
        expect_variant!(response.unwrap(), Response::Region)
    };
    for recovered_region in [5, 6] {
        let mut cluster = start_cluster();
        let response = send_reconciliation(&mut cluster, LogId::default());
        let revision = expect_variant!(response, RegionResponse::Revision);
        let groups = [GroupId(recovered_region)];
        cluster.lose_commits(recovered_region as usize, &groups, |_| ());
        cluster.run_for(Duration::from_secs(5));
        let response = send_reconciliation(&mut cluster, revision);
        let current_revision = expect_variant!(response, RegionResponse::Revision);
        let response = send_reconciliation(&mut cluster, current_revision);
        expect_variant!(response, RegionResponse::Reconciliation);
    }
}
