//! Replicas that lend their state to a job which applies their backlog.

use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::{
    BackgroundJob, CoreConfig, JobClass, NodeId, RegionRequest, RegionResponse, Request, RequestId,
    Response,
};
use zinc_flux_ledger::{AccountLookup, Direction, LinkId, Operation, RegionId};

use crate::harness::{ORE, TestCluster};
use crate::operator::{build_plan, build_snapshots, start_configured_world};
use crate::player::{PLAYER, REGION_0, REGION_1, expect_variant, mine_ore};
use crate::topology::build_removal;

/// Starts two regions that node 0 leads, in which every deferred record needs a job.
fn start_cluster() -> TestCluster {
    start_configured_cluster(|config| config.min_apply_job_bytes = 1)
}

fn start_configured_cluster(configure_node: fn(&mut CoreConfig)) -> TestCluster {
    let mut cluster = TestCluster::new(3, configure_node);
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
        assert_eq!(job.get_class(), JobClass::Apply, "node {node}");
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

/// Starts two regions that node 0 leads, in which every command needs a commit job. The player has 1 unit.
fn start_commit_cluster<const JOB_TIMEOUT_MS: u64>() -> TestCluster {
    let mut cluster = start_configured_cluster(|config| {
        config.min_commit_job_cost = 1;
        config.commit_job_timeout = Duration::from_millis(JOB_TIMEOUT_MS);
    });
    set_runs_jobs(&mut cluster, true);
    cluster.execute_operation(REGION_0, mine_ore(1));
    cluster.run_for(Duration::from_millis(100));
    set_runs_jobs(&mut cluster, false);
    cluster
}

fn set_runs_jobs(cluster: &mut TestCluster, runs_jobs: bool) {
    (cluster.nodes.iter_mut()).for_each(|node| node.runs_jobs = runs_jobs);
}

/// Submits `request` for region 0 to node 1, and runs until it would be answered without a job.
fn submit_request(cluster: &mut TestCluster, request: RegionRequest) -> RequestId {
    let id = cluster.submit_request(1, Request::Region(REGION_0, request));
    cluster.run_for(Duration::from_millis(50));
    id
}

fn submit_operation(cluster: &mut TestCluster, operation: Operation) -> RequestId {
    let command = cluster.build_command(7, operation);
    submit_request(cluster, RegionRequest::ExecuteCommands(vec![command]))
}

fn take_commit_job(cluster: &mut TestCluster) -> BackgroundJob {
    cluster.wait_for(|cluster| {
        let job = cluster.get_core(0).poll_background_job()?;
        if job.get_class() == JobClass::Commit {
            return Some(job);
        }
        finish_job(cluster, 0, job);
        None
    })
}

#[test]
fn reply_and_read_wait_for_the_commit_job_of_their_record_and_for_no_later_one() {
    let mut cluster = start_commit_cluster::<60_000>();
    let first_id = submit_operation(&mut cluster, mine_ore(2));
    let first_job = take_commit_job(&mut cluster);
    let read_id = submit_request(&mut cluster, RegionRequest::ReadAccount(PLAYER));
    let second_id = submit_operation(&mut cluster, mine_ore(4));
    assert!(cluster.responses.is_empty());
    finish_job(&mut cluster, 0, first_job);
    cluster.wait_for_response(first_id).unwrap();
    cluster.run_for(Duration::from_millis(50));
    assert!(!cluster.responses.contains_key(&second_id));
    set_runs_jobs(&mut cluster, true);
    cluster.wait_for_response(second_id).unwrap();
    let response = expect_variant!(
        cluster.wait_for_response(read_id).unwrap(),
        Response::Region
    );
    let lookup = expect_variant!(response, RegionResponse::Account);
    let balance = expect_variant!(lookup, AccountLookup::Present).balances[&ORE];
    assert!([3, 7].contains(&balance), "balance {balance}");
    cluster.assert_balanced(0);
}

#[test]
fn leader_applies_the_records_of_a_commit_job_after_its_timeout() {
    for (mut cluster, is_answered) in [
        (start_commit_cluster::<100>(), true),
        (start_commit_cluster::<200>(), false),
    ] {
        let id = submit_operation(&mut cluster, mine_ore(2));
        let late_job = take_commit_job(&mut cluster);
        cluster.run_for(Duration::from_millis(100));
        assert_eq!(cluster.responses.contains_key(&id), is_answered);
        finish_job(&mut cluster, 0, late_job);
        set_runs_jobs(&mut cluster, true);
        cluster.wait_for_response(id).unwrap();
        assert_eq!(cluster.read_player_balance(REGION_0), 3);
        cluster.assert_balanced(0);
    }
}

#[test]
fn parcel_leaves_after_its_commit_job() {
    let mut cluster = start_commit_cluster::<60_000>();
    let carry = Operation::Carry {
        account: PLAYER,
        to_region: REGION_1,
    };
    let id = submit_operation(&mut cluster, carry);
    let job = take_commit_job(&mut cluster);
    cluster.run_for(Duration::from_millis(100));
    let state = cluster.get_core(0).get_region_state(REGION_1).unwrap();
    assert!(state.get_accounts().is_empty());
    finish_job(&mut cluster, 0, job);
    set_runs_jobs(&mut cluster, true);
    cluster.wait_for_response(id).unwrap();
    cluster.run_for(Duration::from_millis(100));
    assert_eq!(cluster.read_player_balance(REGION_1), 1);
    cluster.assert_balanced(0);
}

#[test]
fn requests_that_wait_for_a_commit_job_survive_a_failover() {
    let mut cluster = start_commit_cluster::<60_000>();
    let command_id = submit_operation(&mut cluster, mine_ore(2));
    let _job = take_commit_job(&mut cluster);
    let read_id = submit_request(&mut cluster, RegionRequest::ReadAccount(PLAYER));
    cluster.kill_process(0);
    set_runs_jobs(&mut cluster, true);
    cluster.wait_for_response(command_id).unwrap();
    cluster.wait_for_response(read_id).unwrap();
    assert_eq!(cluster.read_player_balance(REGION_0), 3);
    cluster.assert_balanced(1);
}

/// Region 1 loses its first link, so the index of the other changes.
#[test]
fn ticks_that_wait_for_a_commit_job_keep_their_links_when_one_is_removed() {
    let mut cluster = TestCluster::new(3, |config| config.min_commit_job_cost = 0);
    set_runs_jobs(&mut cluster, true);
    let plan = build_plan(3, 3, 60.0);
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster.run_for(Duration::from_secs(2));
    set_runs_jobs(&mut cluster, false);
    let id = cluster.begin_change(build_removal(REGION_0, RegionId(2)));
    for round in 0..100 {
        let mut jobs = Vec::new();
        // A command keeps the region's later ticks from being deferred.
        for key_bits in 0..10 {
            let command = cluster.build_command(round * 10 + key_bits, mine_ore(1));
            cluster.submit_request(
                1,
                Request::Region(REGION_1, RegionRequest::ExecuteCommands(vec![command])),
            );
            cluster.run_for(Duration::from_millis(5));
            for node in (0..3).filter(|_| key_bits == 4) {
                let core = cluster.get_core(node);
                jobs.extend(std::iter::from_fn(|| {
                    Some((node, core.poll_background_job()?))
                }));
            }
        }
        for (node, job) in jobs {
            finish_job(&mut cluster, node, job);
            let now = cluster.get_now();
            cluster.get_core(node).process(now);
        }
    }
    set_runs_jobs(&mut cluster, true);
    assert_eq!(cluster.wait_for_progress(id).pending_work, None);
    cluster.run_for(Duration::from_secs(1));
    // Each tick of region 1 sends 2 units on each of 2 lanes.
    let state = cluster.get_core(0).get_region_state(RegionId(2)).unwrap();
    let applied = state.get_link_counters(LinkId(0), Direction::Inbound);
    assert_eq!(
        applied.sum_totals()[0],
        4 * u128::from(applied.get_sequence())
    );
    cluster.commit_times.remove(&REGION_0);
    cluster.assert_balanced(0);
}

/// Some reads find postponed commits, of which the last goes to a commit job. One node has no other copy.
#[test]
fn cut_snapshot_is_served_while_commits_are_postponed() {
    let mut cluster = start_configured_world(1, 1, |config| {
        config.admission.slice_cost = 4 << 10;
        config.min_commit_job_cost = 16 << 10;
    });
    set_runs_jobs(&mut cluster, true);
    cluster.execute_operation(REGION_0, mine_ore(1));
    let epoch = cluster.run_audit(0, true).result.epoch;
    let (mut random, mut read_ids) = (fastrand::Rng::with_seed(1), Vec::new());
    for step in 0..1000 {
        cluster.nodes[0].is_disk_stalled = step % 20 < 12;
        if random.u8(..3) == 0 {
            let commands = (0..1 << random.u32(..8))
                .map(|key_bits| cluster.build_command(key_bits, mine_ore(1)));
            let request = RegionRequest::ExecuteCommands(commands.collect());
            cluster.submit_request(0, Request::Region(REGION_0, request));
        }
        if random.bool() {
            let request = RegionRequest::ReadCutSnapshot { epoch };
            read_ids.push(cluster.submit_request(0, Request::Region(REGION_0, request)));
        }
        cluster.run_step();
    }
    for id in read_ids {
        cluster.wait_for_response(id).unwrap();
    }
}
