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
    let mut acquisition_count = 0;
    let record_observation = |observation: Observation| {
        if let Observation::Region(region) = &observation {
            acquisition_count += usize::from(matches!(region.event, RegionEvent::Acquired { .. }));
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
