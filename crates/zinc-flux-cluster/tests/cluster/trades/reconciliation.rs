//! The revision that guards a reconciliation of deliveries.

use std::time::Duration;

use zinc_flux_cluster::control::{ControlError, ControlRequest, ControlResponse};
use zinc_flux_cluster::{LogId, NodeId, Request, RequestError};
use zinc_flux_replication::GroupId;

use super::{build_transfer, start_market};
use crate::harness::TestCluster;
use crate::player::expect_variant;

fn build_reconciliation(revision: LogId) -> ControlRequest {
    ControlRequest::Conditional(revision, ControlRequest::ReconcileDeliveries.into())
}

fn read_revision(cluster: &mut TestCluster, node: u32) -> LogId {
    let response = cluster.execute_control(node, build_reconciliation(LogId::default()));
    expect_variant!(response.unwrap(), ControlResponse::Revision)
}

/// Loses the replicas that have a transfer to region 8, and recovers `groups`.
fn lose_transfer(cluster: &mut TestCluster, groups: &[GroupId]) {
    cluster.lose_commits(8, groups, |cluster| {
        cluster.apply_command(0, [build_transfer(5, &[])]);
        cluster.run_for(Duration::from_secs(3));
    });
}

#[test]
fn a_reconciliation_that_overlaps_a_recovery_does_not_log_its_loss() {
    let mut cluster = start_market();
    lose_transfer(&mut cluster, &[6, 7].map(GroupId));
    // The next audit starts at once if none is running.
    cluster.run_audit(4, false);
    let request = build_reconciliation(read_revision(&mut cluster, 4));
    cluster.submit_request(4, Request::Control(request));
    let recovery = ControlRequest::RecoverGroup {
        group: GroupId(8),
        is_dry_run: false,
        requires_quorum: false,
        stopped_nodes: vec![NodeId(6), NodeId(7)],
        known_nodes: Vec::new(),
    };
    cluster.execute_control(8, recovery).unwrap();
    cluster.run_for(Duration::from_secs(10));
    let result = cluster.run_audit(4, false).result;
    assert_eq!(result.missing_regions, []);
    assert!(
        !result.list_delivery_surpluses().is_empty(),
        "the reconciliation logged a later loss"
    );
}

#[test]
fn a_lossy_recovery_of_a_region_outdates_the_revision() {
    let mut cluster = start_market();
    let revision = read_revision(&mut cluster, 4);
    lose_transfer(&mut cluster, &[6, 7, 8].map(GroupId));
    cluster.run_for(Duration::from_secs(10));
    let response = cluster.execute_control(4, build_reconciliation(revision));
    let current_revision = expect_variant!(response.unwrap(), ControlResponse::Revision);
    assert_eq!(current_revision.term, revision.term);

    cluster.run_for(Duration::from_secs(3));
    let response = cluster.execute_control(4, build_reconciliation(current_revision));
    let record = expect_variant!(response.unwrap(), ControlResponse::Audit);
    assert_eq!(record.result.list_delivery_surpluses().len(), 1);
}

#[test]
fn a_reconciliation_that_is_resent_to_the_next_leader_has_an_unknown_outcome() {
    let mut cluster = start_market();
    let leader = cluster.get_status(0).directory.leader.unwrap().0;
    let origin = (leader + 1) % 9;
    let revision = read_revision(&mut cluster, origin);
    let id = cluster.submit_request(origin, Request::Control(build_reconciliation(revision)));
    cluster.run_step();
    cluster.kill_node(leader);
    let result = cluster.wait_for_response(id);
    assert!(
        matches!(
            result,
            Err(RequestError::Control(ControlError::Unavailable(_)))
        ),
        "{result:?}"
    );
}
