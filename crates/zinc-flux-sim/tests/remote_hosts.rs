//! How long faults interrupt regions on remote hosts, in virtual time and with default settings.

mod timeline;

use std::time::Duration;

use rayon::prelude::*;
use zinc_flux_sim::{Action, FaultPath, RecordDamage, Scenario};

use self::timeline::{FAULT_START_MS, HOT_REGION, Timeline, format_fault, run_workload};

const HOST_COUNT: u32 = 4;
const SEED_COUNT: u64 = 24;
/// The failures that compare a region with what its host or the register's client has observed.
const OBSERVATION_FAILURE_PREFIXES: [&str; 7] = [
    "link ",
    "lost_transfer_count",
    "duplicate_transfer_count",
    "reordered_transfer_count",
    "applied_before_durable_count",
    "region 0: a read returned",
    "region 0: the write of",
];

/// Calls `check` with the start and the result of a fault at a different phase for each seed. The hosts
/// have the indexes 0 to 3, and the storage nodes 4 to 6.
fn check_fault(fault: &str, duration_s: u64, check: impl Fn(u64, Timeline) + Sync) {
    let host_setting = format!("deployment.node_count={HOST_COUNT}");
    let settings = [&host_setting, "deployment.storage_node_count=3"];
    (0..SEED_COUNT).into_par_iter().for_each(|seed| {
        let start_ms = FAULT_START_MS + 37 * seed;
        let faults = [format_fault(start_ms, fault)];
        check(start_ms, run_workload(seed, duration_s, &faults, &settings));
    });
}

/// Checks that the hot region has a new host after `max_ms`, and that no storage group has had a failover.
fn check_takeover(fault: &str, max_ms: u64) {
    check_fault(fault, 7, |start_ms, timeline| {
        let mut terms = timeline.leaders[&HOT_REGION].values();
        let &(_, host) = terms.rfind(|&&(time_ms, _)| time_ms < start_ms).unwrap();
        let takeover_ms = timeline.measure_failovers([host; 2], start_ms)[&HOT_REGION];
        let command_ms = timeline.get_max_command_ms();
        assert!(
            takeover_ms <= max_ms && command_ms <= max_ms + 50,
            "start_ms {start_ms}: takeover_ms is {takeover_ms}, command_ms is {command_ms}"
        );
        assert_eq!(timeline.failover_count, 0);
    });
}

#[test]
fn region_of_a_killed_host_resumes_within_100_ms() {
    check_takeover(
        "kind='process_kill', owner_of_region=[0, 0], restart_after_s=2",
        100,
    );
}

#[test]
fn region_of_a_silent_host_resumes_within_300_ms() {
    check_takeover(
        "kind='power_loss', owner_of_region=[0, 0], restart_after_s=2",
        300,
    );
    check_takeover(
        "kind='process_pause', owner_of_region=[0, 0], duration_s=2",
        300,
    );
}

#[test]
fn commands_continue_while_every_host_is_down() {
    let fault = "kind='process_kill', node_range=[0, 3], restart_after_s=2";
    check_fault(fault, 8, |start_ms, timeline| {
        let command_ms = timeline.get_max_command_ms();
        assert!(
            command_ms <= 100,
            "start_ms {start_ms}: command_ms is {command_ms}"
        );
        for (region, terms) in timeline.leaders {
            let delay_ms = terms
                .values()
                .find_map(|&(time_ms, _)| time_ms.checked_sub(start_ms + 2000));
            assert!(
                delay_ms.is_some_and(|delay_ms| delay_ms <= 500),
                "start_ms {start_ms}: region {region} resumes after {delay_ms:?} ms"
            );
        }
    });
}

#[test]
fn replacing_every_host_discards_no_tick_and_pauses_under_50_ms() {
    let fault = "kind='rolling_restart', node_range=[0, 3], interval_s=1, restart_after_s=0.5";
    check_fault(fault, 9, |start_ms, timeline| {
        assert_eq!(timeline.uncommitted_tick_count, 0, "start_ms {start_ms}");
        let releases = timeline
            .releases
            .iter()
            .filter(|&&(_, time_ms)| time_ms >= start_ms);
        assert!(releases.clone().count() >= timeline.leaders.len());
        for &(region, release_ms) in releases {
            let mut terms = timeline.leaders[&region].values();
            let pause_ms = terms.find_map(|&(time_ms, _)| time_ms.checked_sub(release_ms));
            assert!(
                pause_ms.is_some_and(|pause_ms| pause_ms < 50),
                "start_ms {start_ms}: region {region} pauses for {pause_ms:?} ms at {release_ms}"
            );
        }
    });
}

#[test]
fn hosts_keep_their_regions_when_a_storage_node_fails() {
    for kind in ["process_kill", "power_loss"] {
        let fault = format!("kind='{kind}', node_index={HOST_COUNT}, restart_after_s=2");
        check_fault(&fault, 8, |start_ms, timeline| {
            assert!(timeline.failover_count > 0);
            assert_eq!(timeline.uncommitted_tick_count, 0, "{kind} at {start_ms}");
            let changes = timeline.list_leader_changes();
            let changes = Vec::from_iter(
                changes
                    .iter()
                    .filter(|change| (start_ms..start_ms + 3000).contains(&change.1)),
            );
            assert!(changes.is_empty(), "{kind} at {start_ms}: {changes:?}");
        });
    }
}

/// Storage may accept such a record, and its host's observations are then wrong. The audits are not.
#[test]
fn bit_errors_before_the_checksum_unbalance_no_audit_under_random_faults() {
    let run_seed = |index: u64| {
        let seed = 3 * index + 2;
        let mut scenario = Scenario::generate(seed);
        scenario.workload.players = None;
        scenario
            .actions
            .retain(|(_, action)| !matches!(action, Action::ContestAccounts));
        (scenario.has_traders, scenario.has_profiles, scenario.flood) = (false, false, None);
        let duration = Duration::from_secs_f64(scenario.workload.run.duration_s);
        for part in 0..4 {
            let action = Action::DamageRecord(HOT_REGION, RecordDamage::BeforeChecksum);
            scenario.actions.push((duration * part / 4, action));
        }
        let outcome = scenario.run().unwrap();
        for failure in &outcome.failures {
            let mut prefixes = OBSERVATION_FAILURE_PREFIXES.iter();
            assert!(
                prefixes.any(|prefix| failure.starts_with(prefix)),
                "seed {seed}: {failure}"
            );
        }
        [FaultPath::RecordDamaged, FaultPath::RecordRefused]
            .map(|path| outcome.coverage.get_count(path))
    };
    let counts: Vec<_> = (0..150).into_par_iter().map(run_seed).collect();
    let [damaged_count, refused_count] =
        [0, 1].map(|index| counts.iter().map(|count| count[index]).sum::<u64>());
    assert!(
        refused_count > 50 && damaged_count > refused_count + 50,
        "damaged_count is {damaged_count}, refused_count is {refused_count}"
    );
}
