//! Removals whose region has a lossy recovery while its contents await the heir.

use super::*;

const HEIR_NODES: [u32; 3] = [6, 7, 8];
/// The first node misses the seal, and survives.
const REGION_NODES: [u32; 3] = [9, 10, 11];

/// Seals `DUNGEON` for `REGION_0` after `inject_fault`, and wipes the replicas that have the seal.
fn start_removal_and_lose_seal(inject_fault: impl FnOnce(&mut TestCluster)) -> TestCluster {
    let mut cluster = start_world_with_dungeon();
    inject_fault(&mut cluster);
    cluster.kill_process(REGION_NODES[0]);
    remove_and_lose_seal(&mut cluster);
    cluster
}

fn start_world_with_dungeon() -> TestCluster {
    let mut cluster = start_world_with_separate_directory();
    for node in HEIR_NODES.into_iter().chain(REGION_NODES) {
        assert_eq!(cluster.add_node(), node);
    }
    cluster.run_for(Duration::from_secs(2));
    cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
    cluster.complete_move(0, REGION_0, HEIR_NODES);
    cluster.complete_move(0, DUNGEON, REGION_NODES);
    cluster.run_for(Duration::from_secs(2));
    cluster
}

fn remove_and_lose_seal(cluster: &mut TestCluster) {
    let id = cluster.begin_change(build_removal(DUNGEON, REGION_0));
    cluster.wait_for_progress(id);
    cluster.wait_until(2, |cluster| {
        let state = cluster.get_core(REGION_NODES[1]).get_region_state(DUNGEON);
        state.is_some_and(|state| state.get_phase() == RegionPhase::Sealed)
    });
    for &node in &REGION_NODES[1..] {
        cluster.wipe_node(node);
    }
}

fn kill_heir(cluster: &mut TestCluster) {
    for node in HEIR_NODES {
        cluster.kill_process(node);
    }
}

fn start_heir(cluster: &mut TestCluster) {
    for node in HEIR_NODES {
        cluster.start_node(node);
    }
}

fn isolate_directory_leader(cluster: &mut TestCluster, duration: Duration) {
    let leader = cluster.get_status(3).directory.leader.unwrap().0 as usize;
    cluster.nodes[leader].partition_index = 1;
    cluster.run_for(duration);
    cluster.nodes[leader].partition_index = 0;
}

/// Starts the nodes of `DUNGEON`, and recovers it through its survivor, without `stopped_nodes`.
fn recover_dungeon(cluster: &mut TestCluster, stopped_nodes: impl IntoIterator<Item = u32>) {
    for node in REGION_NODES {
        cluster.start_node(node);
    }
    cluster.run_for(Duration::from_secs(3));
    let request = ControlRequest::RecoverGroup {
        group: GroupId(DUNGEON.0),
        is_dry_run: false,
        requires_quorum: false,
        stopped_nodes: stopped_nodes.into_iter().map(NodeId).collect(),
        known_nodes: Vec::new(),
    };
    cluster.execute_control(REGION_NODES[0], request).unwrap();
}

/// Sends `DUNGEON` a source, and returns the number of units that it has acknowledged.
fn submit_source(cluster: &mut TestCluster) -> u128 {
    let commands = vec![cluster.build_command(0, build_source(ORE, 77))];
    let request = Request::Region(DUNGEON, RegionRequest::ExecuteCommands(commands));
    match cluster.execute_request(REGION_NODES[0], request) {
        Ok(Response::Region(RegionResponse::Commands(results))) if results[0].is_ok() => 77,
        _ => 0,
    }
}

/// Asserts that the heir has the contents of `DUNGEON` and `acknowledged_units`, once.
fn assert_single_copy(cluster: &mut TestCluster, acknowledged_units: u128) {
    let result = cluster.run_audit(3, false).result;
    assert_eq!(
        (result.region_count, result.quantities[0].source_total),
        (2, REGION_TOTAL + acknowledged_units),
        "the heir has inherited an outdated payload"
    );
    assert_eq!(result.verdict, AuditVerdict::Balanced, "{result:?}");
}

/// Recovers `DUNGEON`, sends it a command after `command_delay`, and calls `resume_heir`. Checks that
/// the removal completes by itself, and loses no acknowledged command.
fn check_command_after_recovery(
    mut cluster: TestCluster,
    command_delay: Duration,
    resume_heir: impl FnOnce(&mut TestCluster),
) {
    recover_dungeon(&mut cluster, HEIR_NODES);
    cluster.run_for(command_delay);
    let acknowledged_units = submit_source(&mut cluster);
    resume_heir(&mut cluster);
    cluster.run_for(Duration::from_secs(40));
    assert_single_copy(&mut cluster, acknowledged_units);
}

#[test]
fn heir_inherits_no_contents_from_before_the_recovery_of_their_region() {
    for deposes_leader in [false, true] {
        let mut cluster = start_removal_and_lose_seal(kill_heir);
        if deposes_leader {
            isolate_directory_leader(&mut cluster, Duration::from_secs(35));
        }
        check_command_after_recovery(cluster, Duration::from_secs(3), start_heir);
    }
}

/// A deposed leader retransmits the payload until its lease expires.
#[test]
fn heir_inherits_no_outdated_payload_from_a_recently_deposed_leader() {
    let mut cluster = start_removal_and_lose_seal(kill_heir);
    isolate_directory_leader(&mut cluster, Duration::from_secs(5));
    check_command_after_recovery(cluster, Duration::ZERO, start_heir);
}

/// The heir has executed `Inherit` before the recovery, and commits it afterwards.
#[test]
fn heir_commits_no_outdated_payload_after_a_disk_stall() {
    let set_disk_stall = |cluster: &mut TestCluster, is_stalled| {
        for node in HEIR_NODES {
            cluster.nodes[node as usize].is_disk_stalled = is_stalled;
        }
    };
    let cluster = start_removal_and_lose_seal(|cluster| set_disk_stall(cluster, true));
    check_command_after_recovery(cluster, Duration::ZERO, |cluster| {
        set_disk_stall(cluster, false)
    });
}

/// The heir's nodes receive a copy before the recovery, and execute it afterwards.
#[test]
fn heir_inherits_no_outdated_payload_after_a_pause() {
    let set_stall = |cluster: &mut TestCluster, stall_ms| {
        for node in HEIR_NODES {
            cluster.nodes[node as usize].stall_ms = stall_ms;
        }
    };
    let cluster = start_removal_and_lose_seal(|cluster| set_stall(cluster, 100));
    check_command_after_recovery(cluster, Duration::ZERO, |cluster| set_stall(cluster, 0));
}

#[test]
fn region_is_sealed_again_without_the_directory() {
    let mut cluster = start_removal_and_lose_seal(kill_heir);
    // The other nodes have only their disks' records of the seal.
    (0..6).for_each(|node| cluster.kill_node(node));
    (3..6).for_each(|node| cluster.start_node(node));
    recover_dungeon(&mut cluster, DIRECTORY_NODES.into_iter().chain(HEIR_NODES));
    assert_eq!(submit_source(&mut cluster), 0);
    (0..3).for_each(|node| cluster.start_node(node));
    start_heir(&mut cluster);
    cluster.run_for(Duration::from_secs(40));
    assert_single_copy(&mut cluster, 0);
}

#[test]
fn region_without_a_removal_serves_without_the_directory() {
    let mut cluster = start_world_with_dungeon();
    (0..12).for_each(|node| cluster.kill_process(node));
    (REGION_NODES[1..].iter()).for_each(|&node| cluster.wipe_node(node));
    recover_dungeon(&mut cluster, 0..9);
    assert_eq!(submit_source(&mut cluster), 77);
}

#[test]
fn region_is_sealed_again_after_the_directory_has_discarded_its_removal() {
    let mut cluster = start_world_with_dungeon();
    cluster.recover_without_changes(DIRECTORY_NODES, |cluster| {
        cluster.kill_process(REGION_NODES[0]);
        cluster.apply_change(build_removal(DUNGEON, REGION_0));
        kill_heir(cluster);
        (REGION_NODES[1..].iter()).for_each(|&node| cluster.wipe_node(node));
    });
    cluster.run_for(Duration::from_secs(5));
    check_command_after_recovery(cluster, Duration::ZERO, start_heir);
}

/// The survivor has an open border, and lacks the player's departure.
/// An open bug of lossy recovery: the last lookup times out if its shard was stopped meanwhile.
#[test]
#[should_panic(expected = "Timeout")]
fn lookups_are_right_whichever_contents_the_heir_has_inherited() {
    for has_inherited in [false, true] {
        let mut cluster = start_world_with_dungeon();
        cluster.apply_change(build_addition(Vec::new(), &[[REGION_1, DUNGEON]]));
        cluster.execute_operation(DUNGEON, mine_ore(5));
        cluster.run_for(Duration::from_secs(1));
        cluster.kill_process(REGION_NODES[0]);
        cluster.execute_operation(DUNGEON, carry_player(REGION_1));
        cluster.run_for(Duration::from_secs(1));
        for node in HEIR_NODES {
            cluster.nodes[node as usize].is_disk_stalled = true;
        }
        remove_and_lose_seal(&mut cluster);
        if has_inherited {
            // The directory gets no confirmation, and reads the recovered region's contents.
            (0..3).for_each(|node| cluster.kill_process(node));
            for node in HEIR_NODES {
                cluster.nodes[node as usize].is_disk_stalled = false;
            }
            cluster.run_for(Duration::from_secs(5));
        } else {
            (0..3)
                .chain(HEIR_NODES)
                .for_each(|node| cluster.kill_node(node));
            for node in HEIR_NODES {
                cluster.nodes[node as usize].is_disk_stalled = false;
            }
            start_heir(&mut cluster);
        }
        let heir_state = cluster.get_leader_state(REGION_0);
        assert_eq!(
            heir_state.list_inherited_regions().contains(DUNGEON),
            has_inherited
        );
        recover_dungeon(&mut cluster, DIRECTORY_NODES);
        (0..3).for_each(|node| cluster.start_node(node));
        cluster.run_for(Duration::from_secs(40));
        cluster
            .execute_control(3, ControlRequest::ReconcileDeliveries)
            .unwrap();
        assert_eq!(cluster.take_backup().len(), 2);
        let heir_state = cluster.get_leader_state(REGION_0);
        assert_eq!(
            heir_state.get_accounts().contains_key(&PLAYER),
            !has_inherited
        );
        // A lossy recovery can duplicate an account, and a lookup then finds either copy.
        let (region, balance) = cluster.locate_player();
        assert!(
            balance == 5 && (region == REGION_1 || !has_inherited),
            "{region}"
        );
    }
}

/// The survivor lacks the player. Depending on the heir's downtime, the rebuild of the registry reads
/// the heir before or after the retransmitted payload arrives.
#[test]
fn lookup_finds_an_account_that_the_heir_inherits_after_a_rebuild() {
    for downtime_ms in [1000, 1300, 1600, 1900] {
        let mut cluster = start_world_with_dungeon();
        cluster.kill_process(REGION_NODES[0]);
        cluster.execute_operation(DUNGEON, mine_ore(5));
        kill_heir(&mut cluster);
        remove_and_lose_seal(&mut cluster);
        recover_dungeon(&mut cluster, HEIR_NODES);
        cluster.run_for(Duration::from_millis(downtime_ms));
        start_heir(&mut cluster);
        cluster.run_for(Duration::from_secs(10));
        let heir_state = cluster.get_leader_state(REGION_0);
        assert!(heir_state.get_accounts().contains_key(&PLAYER));
        assert_eq!(cluster.locate_player(), (REGION_0, 5), "{downtime_ms}");
    }
}

/// The directory is cut off during the recovery. Depending on that duration, the rebuild of the registry
/// and then the inheritance precede the region's next report.
#[test]
fn lookup_finds_an_account_that_the_heir_inherits_after_an_unreported_recovery() {
    let set_directory_partition = |cluster: &mut TestCluster, partition_index| {
        for node in DIRECTORY_NODES {
            cluster.nodes[node as usize].partition_index = partition_index;
        }
    };
    for partition_ms in [3750, 5150, 5500, 12850] {
        let mut cluster = start_world_with_dungeon();
        cluster.kill_process(REGION_NODES[0]);
        cluster.execute_operation(DUNGEON, mine_ore(5));
        kill_heir(&mut cluster);
        remove_and_lose_seal(&mut cluster);
        set_directory_partition(&mut cluster, 1);
        recover_dungeon(&mut cluster, DIRECTORY_NODES.into_iter().chain(HEIR_NODES));
        start_heir(&mut cluster);
        cluster.run_for(Duration::from_millis(partition_ms));
        let heir_state = cluster.get_leader_state(REGION_0);
        assert!(!heir_state.get_accounts().contains_key(&PLAYER));
        set_directory_partition(&mut cluster, 0);
        cluster.run_for(Duration::from_secs(15));
        let heir_state = cluster.get_leader_state(REGION_0);
        assert!(heir_state.get_accounts().contains_key(&PLAYER));
        assert_eq!(cluster.locate_player(), (REGION_0, 5), "{partition_ms}");
    }
}

#[test]
fn removal_completes_if_its_region_stops_after_the_read_of_its_payload() {
    let mut cluster = start_world_with_dungeon();
    cluster.kill_process(REGION_NODES[0]);
    cluster.execute_operation(DUNGEON, mine_ore(5));
    kill_heir(&mut cluster);
    remove_and_lose_seal(&mut cluster);
    start_heir(&mut cluster);
    cluster.run_for(Duration::from_secs(15));
    assert_eq!(cluster.locate_player(), (REGION_0, 5));
    assert_eq!(cluster.take_backup().len(), 2);
}

#[test]
fn lookup_needs_no_other_region_if_a_removed_region_stops_before_its_inheritance() {
    let mut cluster = start_world_with_dungeon();
    cluster.complete_move(0, REGION_1, REGION_NODES);
    cluster.execute_operation(DUNGEON, mine_ore(5));
    kill_heir(&mut cluster);
    let id = cluster.begin_change(build_removal(DUNGEON, REGION_0));
    cluster.wait_for_progress(id);
    cluster.run_for(Duration::from_secs(2));
    for node in REGION_NODES {
        cluster.kill_process(node);
    }
    start_heir(&mut cluster);
    cluster.run_for(Duration::from_secs(15));
    assert_eq!(cluster.locate_player(), (REGION_0, 5));
}

/// Like `lookup_finds_an_account_that_the_heir_inherits_after_a_rebuild`, but the region stops once
/// the rebuild has read it.
#[test]
fn lookup_finds_an_inherited_account_if_its_recovered_region_stops() {
    for downtime_ms in [1000, 1300, 1600, 1900] {
        let mut cluster = start_world_with_dungeon();
        cluster.kill_process(REGION_NODES[0]);
        cluster.execute_operation(DUNGEON, mine_ore(5));
        kill_heir(&mut cluster);
        remove_and_lose_seal(&mut cluster);
        recover_dungeon(&mut cluster, HEIR_NODES);
        cluster.run_for(Duration::from_millis(downtime_ms));
        for node in REGION_NODES {
            cluster.kill_process(node);
        }
        start_heir(&mut cluster);
        cluster.run_for(Duration::from_secs(15));
        assert_eq!(cluster.locate_player(), (REGION_0, 5), "{downtime_ms}");
    }
}

/// An open bug. The reachable nodes equal those of `region_without_a_removal_serves_without_the_directory`.
#[test]
#[should_panic(expected = "the sealed region has served")]
fn region_is_sealed_again_if_every_node_with_its_record_is_stopped() {
    let mut cluster = start_removal_and_lose_seal(kill_heir);
    (0..6).for_each(|node| cluster.kill_process(node));
    recover_dungeon(&mut cluster, 0..9);
    assert_eq!(
        submit_source(&mut cluster),
        0,
        "the sealed region has served"
    );
}
