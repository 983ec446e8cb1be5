use std::time::Duration;

use zinc_flux_workload::FaultAction::{self, *};
use zinc_flux_workload::{DiskDamage, FaultSchedule, StopMode};

use crate::build_plan;

const LEADER: u32 = 3;

/// Returns each action with its time in seconds after warm-up.
fn list_actions_with_records(faults: &str) -> Vec<(u64, FaultAction)> {
    let mut schedule = FaultSchedule::new(build_plan(&[
        &format!("faults=[{faults}]"),
        "run.warmup_s=0",
    ]));
    let mut actions = Vec::new();
    while let Some(time) = schedule.get_next_timeout() {
        while let Some(action) = schedule.poll_action(time, |_, _| LEADER) {
            actions.push((time.as_secs(), action));
        }
    }
    actions
}

fn list_actions(faults: &str) -> Vec<(u64, FaultAction)> {
    let mut actions = list_actions_with_records(faults);
    actions.retain(|(_, action)| !matches!(action, Record(_)));
    actions
}

#[test]
fn fault_is_recorded_after_the_kills_and_before_the_disk_damage() {
    let actions = list_actions_with_records(
        "{at_s=1, kind='disk_corruption', node_range=[0, 1], restart_after_s=1}",
    );
    let actions = Vec::from_iter(actions.into_iter().map(|(_, action)| action));
    assert!(
        matches!(
            actions[..5],
            [
                StopNode(0, _),
                StopNode(1, _),
                Record(_),
                DamageDisk(0, _),
                DamageDisk(1, _)
            ]
        ),
        "{actions:?}"
    );
}

#[test]
fn node_restarts_after_the_last_overlapping_fault() {
    let actions = list_actions(
        "{at_s=2, kind='power_loss', node_index=0, restart_after_s=1},
         {at_s=1, kind='process_kill', node_index=0, restart_after_s=3}",
    );
    assert_eq!(
        actions,
        [
            (1, StopNode(0, StopMode::Kill)),
            (2, StopNode(0, StopMode::PowerLoss)),
            (4, StartNode(0))
        ]
    );
}

#[test]
fn rolling_restart_does_not_start_a_lost_machine() {
    let mut actions = list_actions(
        "{at_s=0, kind='machine_loss', machine_of_region=[0, 0]},
         {at_s=1, kind='rolling_restart', node_range=[1, 4], interval_s=2, restart_after_s=1}",
    );
    actions.retain(|(_, action)| matches!(action, StartNode(_)));
    assert_eq!(actions, [(2, StartNode(1)), (8, StartNode(4))]);
}

#[test]
fn rollback_retains_every_candidate_disk_and_restores_the_leader() {
    let mut actions = list_actions(
        "{at_s=3, kind='disk_rollback', owner_of_region=[1, 1], age_s=2, restart_after_s=1}",
    );
    assert!((0..6).all(|node| actions.contains(&(1, CreateRestorePoint(node, 0)))));
    actions
        .retain(|(_, action)| !matches!(action, CreateRestorePoint(..) | DeleteRestorePoint(..)));
    let damage = DamageDisk(LEADER, DiskDamage::Rollback(0));
    assert_eq!(
        actions,
        [
            (3, StopNode(LEADER, StopMode::Kill)),
            (3, damage),
            (4, StartNode(LEADER))
        ]
    );
}

#[test]
fn ending_one_network_fault_leaves_the_others() {
    let actions = list_actions(
        "{at_s=0, kind='partition', isolated_node_range=[0, 1], duration_s=2},
         {at_s=1, kind='one_way_partition', source_node_range=[1, 1], destination_node_range=[2, 3], duration_s=3},
         {at_s=1, kind='network_degradation', node_index=5, duplicate_percent=200, duration_s=3}",
    );
    let [
        _,
        _,
        (1, SetConditions(overlapping)),
        (2, SetConditions(remaining)),
        ..,
    ] = actions.as_slice()
    else {
        panic!("unexpected actions {actions:?}");
    };
    let mut rng = fastrand::Rng::with_seed(1);
    let pairs = [(0, 1), (0, 2), (1, 2), (2, 1), (4, 5)];
    for (conditions, expected_counts) in
        [(overlapping, [1, 0, 0, 0, 3]), (remaining, [1, 1, 0, 1, 3])]
    {
        let copy_counts = pairs.map(|(source, destination)| {
            conditions
                .draw_delivery(source, destination, &mut rng)
                .copy_count
        });
        assert_eq!(copy_counts, expected_counts);
    }
}

#[test]
fn drain_timeout_starts_after_the_last_fault() {
    let plan =
        build_plan(&["faults=[{at_s=3, kind='process_pause', node_index=0, duration_s=10}]"]);
    assert_eq!(
        FaultSchedule::calculate_drain_deadline(&plan),
        Duration::from_secs(1 + 3 + 10 + 5)
    );
}

#[test]
fn cpu_steal_takes_its_share_of_each_machine_in_bounded_pauses() {
    for (keys, expected_share, max_pause_ms) in [
        ("percent=50", 0.5, 50),
        ("percent=30, max_pause_ms=200", 0.3, 200),
        ("percent=90, max_pause_ms=5", 0.9, 5),
    ] {
        let fault =
            format!("{{at_s=1, kind='cpu_steal', node_range=[0, 2], duration_s=600, {keys}}}");
        let pauses = Vec::from_iter(list_actions(&fault).into_iter().map(|action| match action {
            (1, StealCpu(_, pauses)) => Vec::from_iter(pauses),
            action => panic!("unexpected action {action:?}"),
        }));
        // Nodes 0 and 1 share a machine.
        assert!(pauses[0] == pauses[1] && pauses[0] != pauses[2]);
        let lengths = pauses[2].iter().map(|pause| pause.end - pause.start);
        let share = lengths.clone().sum::<Duration>().as_secs_f64() / 600.0;
        assert!((share - expected_share).abs() < 0.02, "{keys}: {share}");
        assert_eq!(lengths.max().unwrap().as_millis(), max_pause_ms - 1);
        assert!(pauses[2].is_sorted_by(|first, second| first.end < second.start));
        assert!(pauses[2][0].start >= Duration::from_secs(1));
        assert!(pauses[2].last().unwrap().end <= Duration::from_secs(601));
    }
}

#[test]
fn storage_nodes_follow_the_hosts_and_share_their_racks() {
    let plan = build_plan(&[
        "deployment={node_count=12, storage_node_count=6, nodes_per_machine=2, machines_per_rack=2, initial_placement='round_robin'}",
        "faults=[{at_s=1, kind='machine_loss', rack_index=1}, {at_s=1, kind='machine_loss', machine_index=5}, {at_s=1, kind='machine_loss', owner_of_region=[0, 0]}, {at_s=1, kind='machine_loss', node_index=17}]",
    ]);
    let targets = (plan.workload.faults.iter()).map(|fault| plan.list_target_nodes(fault, None));
    assert_eq!(
        Vec::from_iter(targets),
        [
            vec![4, 5, 6, 7, 13, 16],
            vec![10, 11, 17],
            Vec::from_iter(0..12),
            vec![17]
        ]
    );
    let deployment = &plan.workload.deployment;
    let node_ids = [11, 12, 17].map(|node| deployment.find_node_id(node).map(|id| id.0));
    assert_eq!(node_ids, [None, Some(0), Some(5)]);
    assert!(plan.list_requested_leaders().iter().all(|node| node.0 < 6));
}

#[test]
fn storage_nodes_of_one_host_span_three_machines() {
    let plan = build_plan(&["deployment.node_count=1", "deployment.storage_node_count=3"]);
    let machines = [1, 2, 3].map(|node| plan.workload.deployment.get_machine_index(node));
    assert_eq!(machines, [0, 1, 2]);
}
