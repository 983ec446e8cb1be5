//! Launches, slow machines and heavy regions, in virtual time and with default settings.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use zinc_flux_cluster::Tuning;
use zinc_flux_ledger::RegionId;
use zinc_flux_sim::simulate_workload;
use zinc_flux_workload::history::RegionEvent;
use zinc_flux_workload::{Observation, Plan, Report, ReportBuilder, Workload};

const LAUNCH: &str = include_str!("../../../workloads/launch.toml");
const SLOW_MACHINES: &str = include_str!("../../../workloads/slow_machines.toml");
const SLOW_DISKS: &str = include_str!("../../../workloads/slow_disks.toml");
const HEAVY_REGION: &str = include_str!("../../../workloads/heavy_region.toml");

/// The seconds of the load before the faults, and those from 10 s after their start.
const QUIET_SECONDS: Range<usize> = 2..10;
const RECOVERED_SECONDS: Range<usize> = 20..24;

struct Outcome {
    report: Report,
    /// The leaderships after each region's first.
    leader_change_count: usize,
    /// The run time of the latest leader change.
    last_change_s: f64,
    /// The first and the last leader of each region.
    leaders: BTreeMap<RegionId, [u32; 2]>,
    /// The ticks of each region in `RECOVERED_SECONDS`.
    tick_counts: BTreeMap<RegionId, usize>,
}

/// Runs a workload with smaller regions, fewer players and one hot cluster, on the same nodes.
fn simulate(text: &str, overrides: &[&str]) -> Outcome {
    let common_overrides = [
        "run.warmup_s=0",
        "run.duration_s=24",
        "world.cells_per_region=64",
        "world.cells_per_border=2",
        "players.player_count=500",
        "hot_clusters=[{tick_hz=60, player_fraction=1, waypoints=[{at_s=0, center=[7, 6], radius=4}]}]",
    ];
    let overrides = Vec::from_iter(
        common_overrides
            .iter()
            .chain(overrides)
            .map(|text| text.to_string()),
    );
    let plan = Arc::new(Plan::new(Workload::parse(text, &overrides).unwrap()).unwrap());
    let (mut builder, mut tick_counts) = (ReportBuilder::new(plan.clone()), BTreeMap::new());
    let (mut acquisition_count, mut last_change_s, mut leaders) = (0, 0.0, BTreeMap::new());
    let record_observation = |observation: Observation| {
        if let Observation::Region(region) = &observation
            && matches!(region.event, RegionEvent::Acquired { .. })
        {
            acquisition_count += 1;
            last_change_s = region.time_us as f64 / 1e6;
            leaders.entry(region.region).or_insert([region.node; 2])[1] = region.node;
        }
        if let Observation::Tick(tick) = &observation
            && RECOVERED_SECONDS.contains(&(tick.begin_us as usize / 1_000_000))
        {
            *tick_counts.entry(tick.region).or_default() += 1;
        }
        builder.record(observation)
    };
    // The tests run in parallel, and the simulator's own threads would only compete with them.
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .build()
        .unwrap();
    pool.install(|| simulate_workload(plan.clone(), Tuning::default(), record_observation));
    let report = builder.finish();
    assert_eq!(report.failures, [""; 0]);
    Outcome {
        report,
        leader_change_count: acquisition_count - plan.world.regions.len(),
        last_change_s,
        leaders,
        tick_counts,
    }
}

/// Checks that the faults raise the border p99, and that it is back within 1.5 times after 10 s.
fn check_recovery(report: &Report) {
    let series = Vec::from_iter(report.time_series.iter().map(|second| second.border_p99_ms));
    let find_max = |seconds: Range<usize>| series[seconds].iter().copied().fold(0.0, f64::max);
    let quiet_ms = find_max(QUIET_SECONDS);
    assert!(find_max(10..20) > 5.0 * quiet_ms, "{series:?}");
    assert!(find_max(RECOVERED_SECONDS) <= 1.5 * quiet_ms, "{series:?}");
}

#[test]
fn a_launch_moves_no_region() {
    assert_eq!(simulate(LAUNCH, &[]).leader_change_count, 0);
}

#[test]
fn pins_keep_two_busy_regions_on_one_node() {
    let overrides = [
        "run.duration_s=12",
        "players.player_count=200",
        "players.bursts=[{at_s=8, duration_s=3, rate_multiplier=3}]",
    ];
    let text = include_str!("../../../workloads/overload_3x_1_client.toml");
    let workload = Workload::parse(text, &overrides.map(String::from)).unwrap();
    let plan = Arc::new(Plan::new(workload).unwrap());
    let (mut builder, mut leaders) = (ReportBuilder::new(plan.clone()), BTreeMap::new());
    simulate_workload(plan.clone(), Tuning::default(), |observation| {
        if let Observation::Region(region) = &observation
            && matches!(region.event, RegionEvent::Acquired { .. })
        {
            leaders.insert(region.region, region.node);
        }
        builder.record(observation)
    });
    let pins = Vec::from_iter(plan.list_pins());
    assert_eq!(pins.len(), 2);
    for (region, leader) in pins {
        assert_eq!(leaders[&region], leader.0, "region {region}");
    }
    assert_eq!(builder.finish().quiet_groups[0].shared_leader_fraction, 1.0);
}

#[test]
fn latency_recovers_from_two_machines_with_half_of_their_cpu() {
    check_recovery(&simulate(SLOW_MACHINES, &[]).report);
}

#[test]
fn latency_recovers_from_two_such_machines_in_one_replica_set() {
    check_recovery(&simulate(SLOW_MACHINES, &["faults.1.machine_index=10"]).report);
}

#[test]
fn latency_recovers_from_two_slow_disks_in_one_replica_set() {
    check_recovery(&simulate(SLOW_DISKS, &[]).report);
}

fn check_common_fault_moves_nothing(keys: &str) {
    let faults = format!("faults=[{{at_s=5, duration_s=13, node_range=[0, 71], {keys}}}]");
    assert_eq!(simulate(SLOW_MACHINES, &[&faults]).leader_change_count, 0);
}

#[test]
fn cpu_steal_on_all_machines_moves_nothing() {
    for percent in [10, 50] {
        check_common_fault_moves_nothing(&format!("kind='cpu_steal', percent={percent}"));
    }
}

#[test]
fn long_pauses_on_all_machines_move_nothing() {
    check_common_fault_moves_nothing("kind='cpu_steal', percent=30, max_pause_ms=200");
}

#[test]
fn slow_disks_on_all_machines_move_nothing() {
    check_common_fault_moves_nothing("kind='disk_latency', added_sync_latency_ms=200");
}

#[test]
fn every_other_region_keeps_its_rate_beside_a_heavy_one() {
    let outcome = simulate(HEAVY_REGION, &[]);
    let quiet_counts = simulate(HEAVY_REGION, &["faults=[]"]).tick_counts;
    let is_slowed = |(region, count): &(&RegionId, &usize)| {
        outcome.tick_counts.get(region).unwrap_or(&0) + 2 < **count
    };
    let slowed_regions = Vec::from_iter(quiet_counts.iter().filter(is_slowed).map(|(id, _)| id.0));
    assert_eq!(slowed_regions, [6 * 30 + 7]);
    assert!(
        outcome.leader_change_count <= 2,
        "{}",
        outcome.leader_change_count
    );
}

#[test]
fn the_regions_of_a_slow_zone_leave_within_the_budget() {
    let faults = "faults=[{at_s=2, duration_s=10, rack_index=0, kind='disk_latency', added_sync_latency_ms=200}]";
    let outcome = simulate(
        SLOW_MACHINES,
        &[faults, "world.column_count=60", "run.duration_s=12"],
    );
    let is_slow = |node: u32| node < 24;
    let slow_count = (outcome.leaders.values())
        .filter(|nodes| is_slow(nodes[0]))
        .count();
    let moved_count = (outcome.leaders.values())
        .filter(|nodes| nodes[0] != nodes[1])
        .count();
    // The budget is 256 at the fault, and as many per minute until the drain has ended.
    let budget = 256 + (256.0 * (outcome.last_change_s - 2.0) / 60.0) as usize;
    assert!(
        budget < slow_count && (256..=budget).contains(&moved_count),
        "moved_count {moved_count}, budget {budget}, slow_count {slow_count}"
    );
}

#[test]
fn a_paused_machine_keeps_its_regions_only_after_false_alarms_in_several_zones() {
    let format_pause = |at_s, duration_s, machine| {
        format!(
            "{{at_s={at_s}, duration_s={duration_s}, machine_index={machine}, kind='process_pause'}}"
        )
    };
    for (idle_machines, expects_return) in [(&[7, 15, 23][..], true), (&[], false)] {
        let mut faults = Vec::from_iter(
            idle_machines
                .iter()
                .map(|&machine| format_pause(2, 3, machine)),
        );
        faults.push(format_pause(8, 4, 2));
        let outcome = simulate(SLOW_MACHINES, &[&format!("faults=[{}]", faults.join(","))]);
        let mut leaders = Vec::from_iter(outcome.leaders.into_values());
        leaders.retain(|nodes| (6..9).contains(&nodes[0]));
        assert!(!leaders.is_empty());
        assert!(
            leaders
                .iter()
                .all(|nodes| (nodes[0] == nodes[1]) == expects_return),
            "{leaders:?}"
        );
    }
}
