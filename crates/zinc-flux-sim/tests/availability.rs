//! How long faults interrupt regions and commands, in virtual time and with default settings.

mod timeline;

use rayon::prelude::*;

use self::timeline::{FAULT_START_MS, HOT_REGION, format_fault, run_workload};

/// Injects `fault` at a different phase for each seed, and checks the regions that `nodes` led.
fn check_failover(
    fault: &str,
    nodes: [u32; 2],
    node_count: u32,
    max_hot_ms: u64,
    max_command_ms: u64,
) {
    (0..24).into_par_iter().for_each(|seed| {
        let start_ms = FAULT_START_MS + 37 * seed;
        let setting = format!("deployment.node_count={node_count}");
        let timeline = run_workload(seed, 7, &[format_fault(start_ms, fault)], &[&setting]);
        let failovers = timeline.measure_failovers(nodes, start_ms);
        let command_ms = timeline.get_max_command_ms();
        assert!(
            failovers[&HOT_REGION] <= max_hot_ms
                && failovers.values().all(|&duration_ms| duration_ms <= 500)
                && command_ms <= max_command_ms,
            "seed {seed}, node_count {node_count}: failovers {failovers:?}, command_ms {command_ms}"
        );
    });
}

#[test]
fn fast_region_resumes_within_150_ms_of_a_silent_machine_loss() {
    for node_count in [3, 5, 9] {
        check_failover(
            "kind='machine_loss', node_index=0",
            [0, 0],
            node_count,
            150,
            500,
        );
    }
}

#[test]
fn regions_resume_within_500_ms_of_a_one_way_partition() {
    for (sources, destinations) in [([0, 0], [1, 4]), ([1, 4], [0, 0])] {
        let fault = format!(
            "kind='one_way_partition', source_node_range={sources:?}, destination_node_range={destinations:?}, duration_s=2"
        );
        check_failover(&fault, [0, 0], 5, 500, 1000);
    }
}

#[test]
fn regions_with_a_quorum_resume_within_500_ms_of_a_partition() {
    check_failover(
        "kind='partition', isolated_node_range=[0, 0], duration_s=2",
        [0, 0],
        9,
        150,
        1000,
    );
}

#[test]
fn idle_regions_resume_within_500_ms() {
    let settings = [
        "hot_clusters=[{tick_hz=0.1, player_fraction=1, waypoints=[{at_s=0, center=[0, 0], radius=0}]}]",
        "ticks.default_hz=0.1",
        "players.commands_per_player_per_s=0.02",
    ];
    for fault in [
        "kind='machine_loss', node_index=0",
        "kind='one_way_partition', source_node_range=[1, 4], destination_node_range=[0, 0], duration_s=2",
    ] {
        (0..24).into_par_iter().for_each(|seed| {
            let start_ms = FAULT_START_MS + 37 * seed;
            let timeline = run_workload(seed, 7, &[format_fault(start_ms, fault)], &settings);
            let failovers = timeline.measure_failovers([0, 0], start_ms);
            assert!(
                *failovers.values().max().unwrap() <= 500,
                "seed {seed}, {fault}: {failovers:?}"
            );
        });
    }
}

#[test]
fn ten_minutes_of_noise_cause_no_failover() {
    // Each machine stops for 8 to 35 ms twice per second, and for up to 90 ms twice per minute.
    let mut rng = fastrand::Rng::with_seed(1);
    let mut faults = Vec::new();
    for node in 0..3 {
        let mut time_ms = FAULT_START_MS;
        while time_ms < 599_000 {
            let max_duration_ms = if rng.u8(..60) == 0 { 90 } else { 35 };
            let duration_ms = rng.u64(8..=max_duration_ms);
            let fields = format!(
                "kind='process_pause', node_index={node}, duration_s={}",
                duration_ms as f64 / 1e3
            );
            faults.push(format_fault(time_ms, &fields));
            time_ms += duration_ms + rng.u64(10..1000);
        }
    }
    let timeline = run_workload(
        1,
        600,
        &faults,
        &[
            "deployment.node_count=3",
            "players.commands_per_player_per_s=1",
        ],
    );
    assert_eq!(timeline.list_leader_changes(), []);
}

/// Takes 30% of the time of three nodes, in pauses of up to 200 ms.
fn format_cpu_steal(duration_s: u64) -> String {
    let fields = format!(
        "kind='cpu_steal', node_range=[0, 2], percent=30, max_pause_ms=200, duration_s={duration_s}"
    );
    format_fault(FAULT_START_MS, &fields)
}

#[test]
fn cpu_steal_causes_no_failover_after_its_first_second() {
    for tick_hz in [60, 1] {
        let hot_clusters = format!(
            "hot_clusters=[{{tick_hz={tick_hz}, player_fraction=1, waypoints=[{{at_s=0, center=[0, 0], radius=0}}]}}]"
        );
        let settings = [
            "deployment.node_count=3",
            "deployment.nodes_per_machine=1",
            "players.commands_per_player_per_s=1",
            &hot_clusters,
        ];
        (0..8).into_par_iter().for_each(|seed| {
            let timeline = run_workload(seed, 124, &[format_cpu_steal(120)], &settings);
            let mut changes = timeline.list_leader_changes();
            changes.retain(|&(_, time_ms, _)| time_ms >= FAULT_START_MS + 1000);
            // A region that the first pause has moved returns to its first leader once.
            for (&region, terms) in &timeline.leaders {
                let mut leaders = terms.values().rev();
                let is_early = |&&(time_ms, _): &&(u64, u32)| time_ms < FAULT_START_MS;
                let (last, first) = (*leaders.clone().next().unwrap(), leaders.find(is_early));
                if first.is_some_and(|&(_, node)| node == last.1) {
                    changes.retain(|&change| change != (region, last.0, last.1));
                }
            }
            assert_eq!(changes, [], "seed {seed}, tick_hz {tick_hz}");
        });
    }
}

#[test]
fn silent_loss_costs_600_ms_right_after_cpu_steal_and_150_ms_later() {
    let settings = [
        "deployment.node_count=3",
        "deployment.nodes_per_machine=1",
        "players.commands_per_player_per_s=1",
    ];
    for (loss_time_ms, max_failover_ms) in [(23_000, 600), (130_000, 150)] {
        (0..8).into_par_iter().for_each(|seed| {
            let start_ms = loss_time_ms + 37 * seed;
            let measure_failover = |node| {
                let fields = format!("kind='machine_loss', node_index={node}");
                let faults = [format_cpu_steal(20), format_fault(start_ms, &fields)];
                let timeline = run_workload(seed, start_ms / 1000 + 4, &faults, &settings);
                (timeline.measure_failovers([node; 2], start_ms)).remove(&HOT_REGION)
            };
            let failover_ms = (0..3).find_map(measure_failover).unwrap();
            assert!(
                failover_ms <= max_failover_ms,
                "seed {seed}, loss_time_ms {loss_time_ms}: failover_ms {failover_ms}"
            );
        });
    }
}

#[test]
fn neither_a_common_pause_nor_a_long_round_trip_causes_a_failover() {
    let pause = format_fault(
        FAULT_START_MS,
        "kind='process_pause', node_range=[0, 4], duration_s=2",
    );
    assert_eq!(run_workload(1, 7, &[pause], &[]).list_leader_changes(), []);
    assert_eq!(
        run_workload(1, 20, &[], &["deployment.round_trip_ms=300"]).list_leader_changes(),
        []
    );
}

#[test]
fn slow_disks_give_slow_commits_and_no_election() {
    for latency_ms in [1200, 5000] {
        (0..8).into_par_iter().for_each(|seed| {
            let fields = format!("kind='disk_latency', node_range=[0, 4], added_sync_latency_ms={latency_ms}, duration_s=40");
            let timeline = run_workload(seed, 55, &[format_fault(FAULT_START_MS + 37 * seed, &fields)], &["players.commands_per_player_per_s=1"]);
            let (gap_ms, command_ms) = (timeline.get_max_reply_gap_ms(), timeline.get_max_command_ms());
            assert_eq!(timeline.list_leader_changes(), [], "seed {seed}, latency_ms {latency_ms}");
            assert!(gap_ms <= 3 * latency_ms + 500 && command_ms <= 5 * latency_ms, "seed {seed}, latency_ms {latency_ms}: gap_ms {gap_ms}, command_ms {command_ms}");
        });
    }
}

#[test]
fn slow_disks_elect_a_leader_within_a_few_syncs() {
    for latency_ms in [1200, 5000] {
        (0..8).into_par_iter().for_each(|seed| {
            let fields = format!("kind='disk_latency', node_range=[0, 2], added_sync_latency_ms={latency_ms}, duration_s=60");
            let start_ms = 15_000 + 370 * seed;
            let faults = [format_fault(FAULT_START_MS, &fields), format_fault(start_ms, "kind='machine_loss', node_index=0")];
            let timeline = run_workload(seed, 64, &faults, &["deployment.node_count=3", "players.commands_per_player_per_s=1"]);
            let failovers = timeline.measure_failovers([0, 0], start_ms);
            assert!(*failovers.values().max().unwrap() <= 6 * latency_ms + 500, "seed {seed}, latency_ms {latency_ms}: {failovers:?}");
        });
    }
}

#[test]
fn leader_hands_over_only_to_the_faster_replica() {
    (0..8).into_par_iter().for_each(|seed| {
        let fields =
            "kind='disk_latency', node_range=[0, 1], added_sync_latency_ms=1200, duration_s=20";
        let timeline = run_workload(
            seed,
            23,
            &[format_fault(FAULT_START_MS + 37 * seed, fields)],
            &["deployment.node_count=3"],
        );
        let changes = timeline.list_leader_changes().into_iter();
        let nodes = Vec::from_iter(
            changes
                .filter(|&(region, time_ms, _)| region == HOT_REGION && time_ms < 23_000)
                .map(|(.., node)| node),
        );
        assert_eq!(nodes, [2], "seed {seed}");
    });
}

/// Isolates each of three nodes in turn for `period_ms`, and checks the longest time without a reply.
fn check_rotating_isolation(period_ms: u64, latency_ms: u64, max_gap_ms: u64) {
    (0..6).into_par_iter().for_each(|seed| {
        let isolate_node = |index: u64| {
            // Half of the seeds rotate in each direction.
            let node = index * (1 + seed % 2) % 3;
            let duration_s = period_ms as f64 / 1e3;
            let fields = format!("kind='partition', isolated_node_range=[{node}, {node}], duration_s={duration_s}");
            format_fault(FAULT_START_MS + 37 * seed + period_ms * index, &fields)
        };
        let fields = format!("kind='disk_latency', node_range=[0, 2], added_sync_latency_ms={latency_ms}, duration_s=34");
        let mut faults = vec![format_fault(1000, &fields)];
        faults.extend((0..30_000 / period_ms).map(isolate_node));
        let gap_ms = run_workload(seed, 36, &faults, &["deployment.node_count=3"]).get_max_reply_gap_ms();
        assert!(gap_ms <= max_gap_ms, "seed {seed}, period_ms {period_ms}, latency_ms {latency_ms}: gap_ms {gap_ms}");
    });
}

#[test]
fn rotating_isolation_with_slow_disks_leaves_no_gap_above_2_s() {
    check_rotating_isolation(700, 100, 2000);
}

#[test]
fn isolation_that_rotates_just_after_each_timeout_does_not_starve_elections() {
    for (period_ms, latency_ms) in [(700, 50), (1200, 100)] {
        check_rotating_isolation(period_ms, latency_ms, 4 * period_ms);
    }
}
