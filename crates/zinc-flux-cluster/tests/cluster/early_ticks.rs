//! Ticks whose commit ID is known before they are staged.

use std::time::Duration;

use zinc_flux_cluster::{CommitId, CommitOutcome, HostEventKind, SealedRegionTick};

use crate::harness::TestCluster;
use crate::player::{REGION_0, mine_ore};

/// Stops the hosts' own ticks, and returns a sealed tick of region 0 on node 0, with its ID.
fn seal_early_tick(cluster: &mut TestCluster) -> (SealedRegionTick, CommitId) {
    cluster.is_ticking = false;
    let now = cluster.get_now();
    let checkout = cluster.get_core(0).check_out_region_early(now, REGION_0);
    let tick = checkout.unwrap().begin_tick().seal(Duration::ZERO);
    let commit_id = tick.get_early_commit_id().unwrap();
    (tick, commit_id)
}

fn list_outcomes(cluster: &TestCluster, expected_id: CommitId) -> Vec<CommitOutcome> {
    let events = cluster.nodes[0].events.iter();
    Vec::from_iter(events.filter_map(|event| match event.kind {
        HostEventKind::CommitResolved { commit_id, outcome } if commit_id == expected_id => {
            Some(outcome)
        }
        _ => None,
    }))
}

#[test]
fn early_id_is_the_log_index_and_commits_once() {
    let mut cluster = TestCluster::with_world(3, 1, 60.0);
    cluster.execute_operation(REGION_0, mine_ore(1));
    let (tick, commit_id) = seal_early_tick(&mut cluster);
    cluster.run_for(Duration::from_millis(50));
    assert_eq!(list_outcomes(&cluster, commit_id), []);
    let now = cluster.get_now();
    assert_eq!(cluster.get_core(0).commit_tick(now, tick), Ok(commit_id));
    cluster.run_for(Duration::from_millis(200));
    assert_eq!(
        list_outcomes(&cluster, commit_id),
        [CommitOutcome::Committed]
    );
    let state = cluster.get_core(0).get_region_state(REGION_0).unwrap();
    assert_eq!(state.get_applied_index(), commit_id.index);
}

#[test]
fn early_tick_of_a_deposed_leader_is_discarded_once() {
    let mut cluster = TestCluster::with_world(3, 1, 60.0);
    let (tick, commit_id) = seal_early_tick(&mut cluster);
    cluster.nodes[0].partition_index = 1;
    cluster.run_for(Duration::from_secs(1));
    cluster.nodes[0].partition_index = 0;
    cluster.is_ticking = true;
    cluster.run_for(Duration::from_secs(1));
    let now = cluster.get_now();
    cluster.get_core(0).commit_tick(now, tick).unwrap_err();
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(
        list_outcomes(&cluster, commit_id),
        [CommitOutcome::Discarded]
    );
    cluster.assert_balanced(0);
}
