use zinc_flux_workload::Workload;
use zinc_flux_workload::file::FramePhase;

use crate::{SMALL_WORKLOAD, parse_workload};

#[test]
fn errors_name_the_key_and_value() {
    for (assignment, expected) in [
        ("run.speed=1", "unknown field `speed`"),
        ("extra.key=1", "unknown field `extra`"),
        ("expected.lost_transfers=0", "expected.lost_transfers = 0"),
        ("deployment.node_count=2", "deployment.node_count = 2"),
        (
            "deployment.nodes_per_machine=0",
            "deployment.nodes_per_machine = 0",
        ),
        (
            "deployment.round_trip_ms=-1",
            "deployment.round_trip_ms = -1",
        ),
        ("run.duration_s=nan", "run.duration_s = NaN"),
        (
            "world.region_count=13",
            "world.region_count = 13: must be 12",
        ),
        ("ticks.slow_rows=[3]", "ticks.slow_rows = 3"),
        (
            "quantities.0.transfer_amount_range=[9, 1]",
            "quantities.0.transfer_amount_range = [9, 1]",
        ),
        ("quantities.1.name=x", "array of length 1"),
        ("hot_clusters.0.waypoints=[]", "hot_clusters.0.waypoints"),
        (
            "border_activity.tiers.0.link_fraction=0.25",
            "0.75: must be 1",
        ),
        (
            "players.launch_duration_s=6",
            "players.launch_duration_s = 6",
        ),
        (
            "players.quiet_groups=[{name='a', region=[4, 0], player_count=1, commands_per_player_per_s=1}]",
            "players.quiet_groups.0.region = [4, 0]",
        ),
        ("run.seed", "expected KEY=VALUE"),
        ("faults=[{at_s=1, kind='machine_loss'}]", "faults.0.target"),
        (
            "faults=[{at_s=1, kind='machine_loss', node_index=6}]",
            "faults.0.node_index = 6",
        ),
        (
            "faults=[{at_s=1, kind='machine_loss', rack_index=0}]",
            "machines_per_rack",
        ),
        (
            "faults=[{at_s=1, kind='machine_loss', node_index=0, machine_index=0}]",
            "one target",
        ),
        (
            "faults=[{at_s=1, kind='machine_loss', node_index=0, duration_s=1}]",
            "unknown field `duration_s`",
        ),
        (
            "faults=[{at_s=1, kind='disk_wipe', node_index=0}]",
            "missing field `restart_after_s`",
        ),
        (
            "faults=[{at_s=1, kind='flood', node_index=0}]",
            "unknown variant `flood`",
        ),
    ] {
        let message = parse_workload(&[assignment])
            .expect_err(assignment)
            .to_string();
        assert!(message.contains(expected), "{assignment}: {message}");
    }
}

#[test]
fn overrides_reach_tables_arrays_and_absent_tables() {
    let overrides = [
        "ticks.phase=random",
        "hot_clusters.0.waypoints.0.radius=0",
        "expected.lost_transfer_count=2",
    ];
    let workload = parse_workload(&overrides).unwrap();
    assert_eq!(workload.ticks.phase, FramePhase::Random);
    assert_eq!(workload.hot_clusters[0].waypoints[0].radius, 0);
    assert_eq!(workload.expected.correctness["lost_transfer_count"], 2);
}

#[test]
fn reads_byte_order_mark_and_crlf() {
    let text = format!("\u{feff}{}", SMALL_WORKLOAD.replace('\n', "\r\n"));
    assert_eq!(
        Workload::parse(&text, &[]).unwrap(),
        parse_workload(&[]).unwrap()
    );
}

#[test]
fn serialized_workload_parses_to_itself() {
    let workload = parse_workload(&[
        "expected={lost_transfer_count=0, fault_free_window_s=[0, 1]}",
        "faults=[{at_s=1, kind='machine_loss', machine_of_region=[1, 1]},
                 {at_s=2, kind='network_degradation', loss_percent=5, duration_s=1}]",
    ])
    .unwrap();
    assert_eq!(
        Workload::parse(&toml::to_string(&workload).unwrap(), &[]).unwrap(),
        workload
    );
}

#[test]
fn accepts_every_workload_of_the_project() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");
    for entry in std::fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        let result = Workload::parse(&std::fs::read_to_string(&path).unwrap(), &[]);
        assert!(result.is_ok(), "{path:?}: {result:?}");
    }
}
