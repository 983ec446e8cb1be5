//! Replicas that lend their state to a job which applies their backlog.

use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::{BackgroundJob, NodeId};

use crate::harness::{ORE, TestCluster};
use crate::operator::{build_plan, build_snapshots};
use crate::player::{PLAYER, REGION_0, mine_ore};

/// Starts two regions that node 0 leads, in which every deferred record needs a job.
fn start_cluster() -> TestCluster {
    let mut cluster = TestCluster::new(3, |config| config.min_apply_job_bytes = 1);
    (cluster.nodes.iter_mut()).for_each(|node| node.runs_jobs = true);
    let mut plan = build_plan(3, 2, 60.0);
    Arc::make_mut(&mut plan).initial_leaders = vec![NodeId(0); 2];
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster.run_for(Duration::from_secs(2));
    (cluster.nodes.iter_mut()).for_each(|node| node.runs_jobs = false);
    cluster
}

/// Returns the next job of each node, after a command that the followers have not applied.
fn take_jobs(cluster: &mut TestCluster) -> [BackgroundJob; 3] {
    cluster.execute_operation(REGION_0, mine_ore(1));
    cluster.run_for(Duration::from_millis(300));
    [0, 1, 2].map(|node| {
        let job = cluster.wait_for(|cluster| cluster.get_core(node).poll_background_job());
        assert_eq!(
            job.get_class(),
            zinc_flux_cluster::JobClass::Apply,
            "node {node}"
        );
        job
    })
}

fn finish_job(cluster: &mut TestCluster, node: u32, job: BackgroundJob) {
    let now = cluster.get_now();
    cluster.get_core(node).finish_background_job(now, job);
}

fn get_balance(cluster: &mut TestCluster, node: u32) -> u64 {
    let state = cluster.get_core(node).get_region_state(REGION_0).unwrap();
    state.get_accounts()[&PLAYER].balances[&ORE]
}

#[test]
fn each_record_is_applied_once_whenever_the_state_is_recalled() {
    for runs_before_recall in [false, true] {
        let mut cluster = start_cluster();
        for (node, mut job) in (0..).zip(take_jobs(&mut cluster)) {
            if runs_before_recall {
                job.run();
            }
            assert_eq!(get_balance(&mut cluster, node), 1);
            finish_job(&mut cluster, node, job);
            assert_eq!(get_balance(&mut cluster, node), 1);
        }
        cluster.run_for(Duration::from_secs(7));
        cluster.assert_balanced(0);
    }
}

#[test]
fn takeover_and_commands_do_not_wait_for_a_job() {
    let mut cluster = start_cluster();
    let [_, mut finished_job, waiting_job] = take_jobs(&mut cluster);
    finished_job.run();
    cluster.kill_process(0);
    cluster.execute_operation(REGION_0, mine_ore(2));
    assert_eq!(cluster.read_player_balance(REGION_0), 3);
    finish_job(&mut cluster, 1, finished_job);
    finish_job(&mut cluster, 2, waiting_job);
    cluster.run_for(Duration::from_millis(300));
    assert_eq!([1, 2].map(|node| get_balance(&mut cluster, node)), [3, 3]);
    cluster.assert_balanced(1);
}

#[test]
fn jobs_on_another_thread_race_with_the_node() {
    let mut cluster = start_cluster();
    for round in 1..=20 {
        let mut jobs = take_jobs(&mut cluster);
        std::thread::scope(|scope| {
            scope.spawn(|| jobs.iter_mut().for_each(BackgroundJob::run));
            let balances = [0, 1, 2].map(|node| get_balance(&mut cluster, node));
            assert_eq!(balances, [round; 3]);
        });
        for (node, job) in (0..).zip(jobs) {
            finish_job(&mut cluster, node, job);
        }
    }
    cluster.assert_balanced(0);
}
