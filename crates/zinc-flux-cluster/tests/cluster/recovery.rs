//! Releasing groups after faults beyond the fault model.

use std::time::Duration;

use zinc_flux_cluster::control::{ControlError, ControlRequest, ControlResponse, RecoveryReport};
use zinc_flux_cluster::{GroupId, NodeId};
use zinc_flux_ledger::RegionId;

use crate::harness::TestCluster;
use crate::operator::start_world;

fn recover_group(
    cluster: &mut TestCluster,
    node: u32,
    group: GroupId,
    is_dry_run: bool,
) -> RecoveryReport {
    match cluster.execute_control(
        node,
        ControlRequest::RecoverGroup {
            group,
            is_dry_run,
            requires_quorum: false,
        },
    ) {
        Ok(ControlResponse::Recovery(report)) if report.is_applied != is_dry_run => report,
        other => panic!("expected a recovery report: {other:?}"),
    }
}

#[test]
fn refuses_to_recover_a_group_that_has_a_quorum() {
    let mut cluster = start_world(3, 1);
    cluster.kill_node(0);
    let request = ControlRequest::RecoverGroup {
        group: GroupId(0),
        is_dry_run: false,
        requires_quorum: false,
    };
    assert!(matches!(
        cluster.expect_refusal(1, request),
        ControlError::Conflict(_)
    ));
}

#[test]
fn releases_a_rejoin_that_waits_for_a_lost_node() {
    let mut cluster = start_world(3, 1);
    cluster.wipe_node(0);
    cluster.run_for(Duration::from_secs(2));
    cluster.kill_node(1);
    cluster.start_node(1);
    cluster.run_for(Duration::from_secs(2));
    let commit_time = cluster.commit_times[&RegionId(0)];
    let cause = cluster.get_status(2).regions[0]
        .group
        .blocked_cause
        .clone()
        .unwrap();
    assert!(
        cause.contains("nodes [0] are unreachable and nodes [1] wait to rejoin"),
        "{cause}"
    );

    assert_eq!(
        recover_group(&mut cluster, 2, GroupId(0), true).unreachable_nodes,
        [NodeId(0)]
    );
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.commit_times[&RegionId(0)], commit_time);

    recover_group(&mut cluster, 2, GroupId(0), false);
    cluster.wait_for_ticks(5);
    recover_group(&mut cluster, 2, GroupId::DIRECTORY, false);
    cluster.assert_balanced(2);
}

#[test]
fn restarts_regions_and_the_directory_from_one_replica() {
    let mut cluster = start_world(5, 1);
    cluster.assert_balanced(0);
    cluster.run_for(Duration::from_secs(2));
    cluster.wipe_node(0);
    cluster.wipe_node(1);

    let report = recover_group(&mut cluster, 4, GroupId(0), false);
    assert_eq!(
        (report.survivor, report.unreachable_nodes),
        (NodeId(2), vec![NodeId(0), NodeId(1)])
    );
    cluster.wait_for_ticks(5);
    recover_group(&mut cluster, 4, GroupId::DIRECTORY, false);
    cluster.wait_for_full_replication(4, 30);
    cluster.assert_balanced(4);
    assert_eq!(cluster.run_audit(3, false).result.epoch, 3);
}
