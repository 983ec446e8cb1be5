//! Physics that panics, hangs or crashes its process.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use zinc_flux_cluster::{RegionRequest, RegionTick, TickError};
use zinc_flux_ledger::audit::AuditVerdict;
use zinc_flux_ledger::{AccountId, CommandOutcome, Location, Operation, RegionId};

use crate::failover::assert_nothing_rewound;
use crate::harness::{ORE, TestCluster, spread_ore};
use crate::player::{REGION_0, REGION_1, mine_ore};

fn begin_tick_on_leader(
    cluster: &mut TestCluster,
    previous_leader: Option<u32>,
) -> (u32, RegionTick) {
    let leader = cluster.wait_for(|cluster| {
        cluster
            .find_leader(REGION_0)
            .filter(|&leader| Some(leader) != previous_leader)
    });
    let now = cluster.get_now();
    let mut tick = cluster.get_core(leader).begin_tick(now, REGION_0).unwrap();
    spread_ore(&mut tick);
    (leader, tick)
}

#[test]
fn repeated_panics_pause_ticks_but_not_commands() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    cluster.is_ticking = false;
    for _ in 0..3 {
        assert!(!cluster.read_status(REGION_0).is_paused);
        let ((leader, tick), now) = (begin_tick_on_leader(&mut cluster, None), cluster.get_now());
        cluster.get_core(leader).abort_tick(now, tick, true);
    }
    cluster.is_ticking = true;
    cluster.execute_operation(REGION_0, mine_ore(5));
    assert_eq!(
        cluster.run_audit(0, false).result.verdict,
        AuditVerdict::Balanced
    );
    let (status, now) = (cluster.read_status(REGION_0), cluster.get_now());
    assert!(status.is_paused);
    assert_eq!(
        cluster.get_core(0).begin_tick(now, REGION_0).err(),
        Some(TickError::Paused { region: REGION_0 })
    );

    cluster
        .execute_region_request(REGION_0, RegionRequest::ResumeTicks)
        .unwrap();
    cluster.run_for(Duration::from_millis(50));
    assert!(cluster.read_status(REGION_0).tick > status.tick);
}

#[test]
fn occasional_panics_do_not_pause_a_region() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    for _ in 0..10 {
        let ((leader, tick), now) = (begin_tick_on_leader(&mut cluster, None), cluster.get_now());
        cluster.get_core(leader).abort_tick(now, tick, true);
        cluster.run_for(Duration::from_millis(50));
        assert!(!cluster.read_status(REGION_0).is_paused);
    }
}

#[test]
fn panic_inside_a_write_ends_the_leadership() {
    for (node_count, is_committed) in [(1, false), (1, true), (3, false), (3, true)] {
        let mut cluster = TestCluster::with_world(node_count, 2, 60.0);
        cluster.is_ticking = false;
        let (leader, mut tick) = begin_tick_on_leader(&mut cluster, None);
        let (term, number, now) = (tick.get_term(), tick.get_tick(), cluster.get_now());
        let write = AssertUnwindSafe(|| tick.run_write(|_| panic!("injected panic")));
        assert!(catch_unwind::<_, ()>(write).is_err());
        spread_ore(&mut tick);
        let core = cluster.get_core(leader);
        if is_committed {
            let result = core.commit_tick(now, tick.seal(Duration::ZERO));
            assert_eq!(result, Err(TickError::NotLeader { region: REGION_0 }));
        } else {
            core.abort_tick(now, tick, true);
        }
        cluster.run_for(Duration::from_secs(1));
        let (_, tick) = begin_tick_on_leader(&mut cluster, None);
        assert!(tick.get_term() > term, "the leader of term {term} remains");
        assert_eq!(tick.get_tick(), number);
    }
}

#[test]
fn shutdown_during_a_slow_tick_rewinds_nothing() {
    let mut cluster = TestCluster::with_world(3, 1, 60.0);
    cluster.run_for(Duration::from_millis(100));
    cluster.is_ticking = false;
    let ((leader, tick), now) = (begin_tick_on_leader(&mut cluster, None), cluster.get_now());
    cluster.get_core(leader).begin_shutdown(now);
    cluster.run_for(Duration::from_secs(3));
    assert!(!cluster.get_core(leader).is_shutdown_complete());
    let now = cluster.get_now();
    (cluster
        .get_core(leader)
        .commit_tick(now, tick.seal(Duration::ZERO)))
    .unwrap();
    cluster.wait_for(|cluster| {
        cluster
            .get_core(leader)
            .is_shutdown_complete()
            .then_some(())
    });
    cluster.kill_process(leader);
    let successor = cluster.wait_for_leader(REGION_0);
    assert_nothing_rewound(&mut cluster, successor);
}

#[test]
fn hung_tick_rewinds_no_other_region_of_its_node() {
    for has_open_tick in [false, true] {
        let mut cluster = TestCluster::with_world(3, 9, 60.0);
        cluster.run_for(Duration::from_millis(100));
        cluster.is_ticking = false;
        let (leader, now) = (cluster.wait_for_leader(REGION_0), cluster.get_now());
        let begin_tick = |id| cluster.get_core(leader).begin_tick(now, RegionId(id)).ok();
        let _hung_tick = (1..9).find_map(begin_tick).unwrap();
        cluster.is_ticking = true;
        cluster.run_for(Duration::from_millis(4900));
        cluster.is_ticking = false;
        if has_open_tick {
            let (_, tick) = begin_tick_on_leader(&mut cluster, None);
            cluster.run_for(Duration::from_millis(500));
            let now = cluster.get_now();
            (cluster
                .get_core(leader)
                .commit_tick(now, tick.seal(Duration::ZERO)))
            .unwrap();
        }
        let (successor, _) = begin_tick_on_leader(&mut cluster, Some(leader));
        assert_nothing_rewound(&mut cluster, successor);
    }
}

#[test]
fn second_hang_pauses_the_region_before_it_reaches_the_third_host() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    cluster.is_ticking = false;
    let (first_leader, first_tick) = begin_tick_on_leader(&mut cluster, None);
    let (_, _second_tick) = begin_tick_on_leader(&mut cluster, Some(first_leader));
    cluster.run_for(Duration::from_secs(30));
    assert!(cluster.read_status(REGION_0).is_paused);
    assert_eq!(cluster.find_leader(REGION_0), None);
    cluster.execute_operation(REGION_0, mine_ore(5));

    let now = cluster.get_now();
    let result = cluster
        .get_core(first_leader)
        .commit_tick(now, first_tick.seal(Duration::ZERO));
    assert_eq!(result, Err(TickError::NotLeader { region: REGION_0 }));
    assert_eq!(
        cluster.run_audit(0, false).result.verdict,
        AuditVerdict::Balanced
    );
}

#[test]
fn slow_ticks_commit_if_no_other_host_is_ready() {
    let mut cluster = TestCluster::with_world(3, 1, 0.1);
    cluster.is_ticking = false;
    let leader = cluster.wait_for_leader(REGION_0);
    for node in (0..3).filter(|&node| node != leader) {
        let now = cluster.get_now();
        (cluster.get_core(node)).set_region_ready(now, REGION_0, false);
    }
    cluster.run_for(Duration::from_secs(1));
    let mut run_tick = |duration_s| {
        let (node, tick) = begin_tick_on_leader(&mut cluster, None);
        cluster.run_for(Duration::from_secs(duration_s));
        let now = cluster.get_now();
        let result = (cluster.get_core(node)).commit_tick(now, tick.seal(Duration::ZERO));
        cluster.run_for(Duration::from_secs(1));
        result.is_ok()
    };
    // The first one cannot be told from a hang.
    assert_eq!([6, 7, 6, 9].map(&mut run_tick), [false, true, true, true]);

    let _hung_tick = begin_tick_on_leader(&mut cluster, None);
    cluster.run_for(Duration::from_secs(19));
    cluster.execute_operation(REGION_0, mine_ore(5));
}

#[test]
fn a_hang_after_slow_ticks_counts_toward_the_pause() {
    let mut cluster = TestCluster::with_world(3, 1, 0.1);
    cluster.is_ticking = false;
    let leader = cluster.wait_for_leader(REGION_0);
    let set_followers_ready = |cluster: &mut TestCluster, is_ready| {
        for node in (0..3).filter(|&node| node != leader) {
            let now = cluster.get_now();
            (cluster.get_core(node)).set_region_ready(now, REGION_0, is_ready);
        }
        cluster.run_for(Duration::from_secs(1));
    };
    set_followers_ready(&mut cluster, false);
    for is_committed in [false, true] {
        let (_, tick) = begin_tick_on_leader(&mut cluster, None);
        cluster.run_for(Duration::from_secs(6));
        let now = cluster.get_now();
        let result = (cluster.get_core(leader)).commit_tick(now, tick.seal(Duration::ZERO));
        assert_eq!(result.is_ok(), is_committed);
        cluster.run_for(Duration::from_secs(1));
    }
    let _first_tick = begin_tick_on_leader(&mut cluster, None);
    cluster.run_for(Duration::from_secs(13));
    set_followers_ready(&mut cluster, true);
    assert!(!cluster.read_status(REGION_0).is_paused);

    let _second_tick = begin_tick_on_leader(&mut cluster, Some(leader));
    cluster.run_for(Duration::from_secs(30));
    assert!(cluster.read_status(REGION_0).is_paused);
}

#[test]
fn crashes_before_the_first_tick_pause_the_region_for_a_while() {
    let mut cluster = TestCluster::with_world(3, 1, 60.0);
    cluster.is_ticking = false;
    for _ in 0..3 {
        assert!(!cluster.read_status(REGION_0).is_paused);
        let leader = cluster.wait_for_leader(REGION_0);
        cluster.execute_operation(REGION_0, mine_ore(5));
        cluster.kill_process(leader);
        cluster.start_node(leader);
        cluster.run_for(Duration::from_millis(500));
    }
    assert!(cluster.read_status(REGION_0).is_paused);
    cluster.execute_operation(REGION_0, mine_ore(5));
    assert_eq!(cluster.read_player_balance(REGION_0), 20);
    assert_eq!(
        cluster.run_audit(0, false).result.verdict,
        AuditVerdict::Balanced
    );
    cluster.wait_for_leader(REGION_0);
}

/// Kills and restarts the leader once it has ticked for `duration`.
fn crash_after_ticks(cluster: &mut TestCluster, duration: Duration) {
    let leader = cluster.wait_for_leader(REGION_0);
    let start_time = cluster.time;
    cluster.wait_for(|cluster| (cluster.commit_times[&REGION_0] > start_time).then_some(()));
    cluster.run_for(duration);
    cluster.kill_process(leader);
    cluster.start_node(leader);
}

#[test]
fn crashes_after_committed_ticks_pause_the_region_until_a_host_survives() {
    for node_count in [1, 3] {
        let mut cluster = TestCluster::with_world(node_count, 1, 60.0);
        cluster.run_for(Duration::from_secs(3));
        for _ in 0..4 {
            crash_after_ticks(&mut cluster, Duration::from_millis(300));
        }
        for pause_s in [2, 2, 4] {
            cluster.run_for(Duration::from_millis(1000 * pause_s - 500));
            assert!(
                cluster.read_status(REGION_0).is_paused,
                "node_count {node_count}, pause_s {pause_s}"
            );
            cluster.execute_operation(REGION_0, mine_ore(5));
            crash_after_ticks(&mut cluster, Duration::from_millis(300));
        }
        for _ in 0..5 {
            crash_after_ticks(&mut cluster, Duration::from_secs(3));
            assert!(!cluster.read_status(REGION_0).is_paused);
        }
    }
}

/// An open bug: a crash after the probation of 2 s counts as a machine failure.
#[test]
#[should_panic(expected = "20 consecutive crashes have not paused the region")]
fn crashes_after_the_probation_pause_the_region() {
    const CRASH_COUNT: usize = 20;
    let mut cluster = TestCluster::with_world(3, 1, 60.0);
    let is_paused = (0..CRASH_COUNT).any(|_| {
        crash_after_ticks(&mut cluster, Duration::from_millis(2500));
        cluster.read_status(REGION_0).is_paused
    });
    assert!(
        is_paused,
        "{CRASH_COUNT} consecutive crashes have not paused the region"
    );
}

#[test]
fn fast_region_that_does_not_tick_releases_its_parcels() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    cluster.is_ticking = false;
    for account in (0..1100).map(AccountId) {
        let creation = Operation::Move {
            from: Location::Cell(9),
            to: Location::Account(account),
            quantity: ORE,
            amount: 1,
        };
        for operation in [
            creation,
            Operation::Carry {
                account,
                to_region: REGION_1,
            },
        ] {
            let outcome = cluster.execute_operation(REGION_0, operation).outcome;
            assert!(
                matches!(outcome, CommandOutcome::Applied { .. }),
                "account {account}: {outcome:?}"
            );
        }
    }
}

#[test]
fn commands_and_audits_continue_after_every_replica_has_hung() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    cluster.is_ticking = false;
    let (first_leader, _first_tick) = begin_tick_on_leader(&mut cluster, None);
    let (_, _second_tick) = begin_tick_on_leader(&mut cluster, Some(first_leader));
    cluster.run_for(Duration::from_secs(10));
    cluster
        .execute_region_request(REGION_0, RegionRequest::ResumeTicks)
        .unwrap();
    let (_, _third_tick) = begin_tick_on_leader(&mut cluster, None);
    cluster.run_for(Duration::from_secs(10));
    cluster.execute_operation(REGION_0, mine_ore(5));
    assert_eq!(
        cluster.run_audit(0, false).result.verdict,
        AuditVerdict::Balanced
    );
}

#[test]
fn commands_continue_if_the_last_successor_fails_as_a_tick_times_out() {
    // One of these delays makes the failure's detection coincide with the tick's timeout.
    for delay in (0..450).step_by(5).map(Duration::from_millis) {
        let mut cluster = TestCluster::with_world(3, 1, 60.0);
        cluster.is_ticking = false;
        let (first_leader, _first_tick) = begin_tick_on_leader(&mut cluster, None);
        cluster.run_for(Duration::from_secs(6) + delay);
        let (second_leader, _second_tick) = begin_tick_on_leader(&mut cluster, Some(first_leader));
        cluster.run_for(Duration::from_secs(5) - delay);
        cluster.kill_node(3 - first_leader - second_leader);
        cluster.run_for(Duration::from_secs(3));
        cluster.execute_operation(REGION_0, mine_ore(5));
    }
}
