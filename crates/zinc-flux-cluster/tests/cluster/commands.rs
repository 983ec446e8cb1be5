//! Commands: forwarding, exactly-once execution, latency and limits.

use std::time::Duration;

use zinc_flux_cluster::{
    HostEventKind, MAX_BATCH_COMMAND_COUNT, RegionRequest, Request, RequestError,
};
use zinc_flux_ledger::{Operation, RegionId, TickRate};

use crate::harness::TestCluster;
use crate::player::{PLAYER, REGION_0, REGION_1, mine_ore};

#[test]
fn one_node_world_keeps_commands_across_restart() {
    let mut cluster = TestCluster::with_world(1, 3, 60.0);
    let command = cluster.build_command(0, mine_ore(5));
    assert!(!cluster.execute_command(REGION_0, &command).is_duplicate);
    cluster.kill_process(0);
    cluster.start_node(0);
    assert!(cluster.execute_command(REGION_0, &command).is_duplicate);
    assert_eq!(cluster.read_player_balance(REGION_0), 5);
    cluster.assert_balanced(cluster.get_gateway());
}

#[test]
fn forwarded_commands_take_effect_once_on_lossy_network() {
    let mut cluster = TestCluster::with_world(6, 6, 60.0);
    cluster.loss_fraction = 0.15;
    for _ in 0..50 {
        cluster.execute_operation(REGION_0, mine_ore(1));
    }
    cluster.loss_fraction = 0.0;
    assert_eq!(cluster.read_player_balance(REGION_0), 50);
    cluster.assert_balanced(cluster.get_gateway());
}

#[test]
fn command_takes_effect_once_whenever_its_leader_is_killed() {
    for step_count in 0..7 {
        let mut cluster = TestCluster::with_world(3, 1, 0.1);
        let commands = vec![cluster.build_command(0, mine_ore(5))];
        let id = cluster.submit_request(
            2,
            Request::Region(REGION_0, RegionRequest::ExecuteCommands(commands)),
        );
        cluster.run_for(Duration::from_millis(step_count));
        cluster.kill_process(0);
        cluster.wait_for_response(id).unwrap();
        assert_eq!(
            cluster.read_player_balance(REGION_0),
            5,
            "step_count {step_count}"
        );
    }
}

#[test]
fn duplicate_of_uncommitted_command_is_not_acknowledged() {
    let mut cluster = TestCluster::with_world(3, 1, 0.1);
    cluster.nodes[0].partition_index = 1;
    let request = Request::Region(
        REGION_0,
        RegionRequest::ExecuteCommands(vec![cluster.build_command(0, mine_ore(5))]),
    );
    cluster.submit_request(0, request.clone());
    cluster.run_for(Duration::from_millis(5));
    assert_eq!(
        cluster.execute_request(0, request).unwrap_err(),
        RequestError::Timeout
    );
}

#[test]
fn carry_does_not_wait_for_slow_ticks() {
    let mut cluster = TestCluster::with_world(3, 2, 0.1);
    let start = cluster.time;
    cluster.execute_operation(REGION_0, mine_ore(5));
    cluster.execute_operation(
        REGION_0,
        Operation::Carry {
            account: PLAYER,
            to_region: REGION_1,
        },
    );
    let arrival = HostEventKind::AccountArrived {
        account: PLAYER,
        from_region: REGION_0,
    };
    cluster.wait_for(|cluster| {
        cluster.nodes[1]
            .events
            .iter()
            .position(|event| event.kind == arrival)
    });
    assert!(cluster.time - start < Duration::from_millis(30));
    assert_eq!(cluster.read_player_balance(REGION_1), 5);
}

#[test]
fn only_overlapping_commands_share_the_records_of_fast_ticks() {
    let mut cluster = TestCluster::with_world(3, 1, 60.0);
    let count_records_without_tick = |cluster: &mut TestCluster| {
        let state = cluster.get_core(0).get_region_state(REGION_0).unwrap();
        state.get_applied_index() - state.get_tick()
    };
    let get_tick = |cluster: &mut TestCluster| {
        cluster
            .get_core(0)
            .get_region_state(REGION_0)
            .unwrap()
            .get_tick()
    };
    let initial_count = count_records_without_tick(&mut cluster) + 10;
    for _ in 0..10 {
        cluster.execute_operation(REGION_0, mine_ore(1));
    }
    assert_eq!(count_records_without_tick(&mut cluster), initial_count);

    let commands = (1..5).map(|bits| cluster.build_command(bits, mine_ore(1)));
    let request = RegionRequest::ExecuteCommands(commands.collect());
    cluster.execute_region_request(REGION_0, request).unwrap();
    // The command of a frame's second half joins the tick. That of its first half waits for the midpoint.
    for (delay_ms, added_count, latencies_ms) in [(11, 0, 5..9), (2, 1, 5..9)] {
        let tick = get_tick(&mut cluster);
        while get_tick(&mut cluster) == tick {
            cluster.run_for(Duration::from_micros(100));
        }
        cluster.run_for(Duration::from_millis(delay_ms));
        let (start, previous_count) = (cluster.time, count_records_without_tick(&mut cluster));
        cluster.execute_operation(REGION_0, mine_ore(1));
        let latency_ms = (cluster.time - start).as_millis();
        assert!(
            latencies_ms.contains(&latency_ms),
            "{latency_ms} ms after {delay_ms} ms"
        );
        assert_eq!(
            count_records_without_tick(&mut cluster),
            previous_count + added_count
        );
    }

    let initial_count = count_records_without_tick(&mut cluster);
    cluster.is_ticking = false;
    let start = cluster.time;
    cluster.execute_operation(REGION_0, mine_ore(1));
    assert!(cluster.time - start < Duration::from_millis(35));
    assert_eq!(count_records_without_tick(&mut cluster), initial_count + 1);
}

#[test]
fn commands_to_a_slow_region_never_make_the_node_batch() {
    let mut cluster = TestCluster::with_world(3, 1, 1.0);
    let (leader, end_time) = (
        cluster.wait_for_leader(REGION_0),
        cluster.time + Duration::from_secs(2),
    );
    while cluster.time < end_time {
        let commands = (1..5).map(|bits| cluster.build_command(bits, mine_ore(1)));
        let request = RegionRequest::ExecuteCommands(commands.collect());
        cluster.execute_region_request(REGION_0, request).unwrap();
        assert!(!cluster.get_core(leader).is_batching_commands());
    }
}

#[test]
fn no_command_of_a_busy_node_waits_for_more_than_half_a_frame() {
    let mut cluster = TestCluster::with_world(3, 1, 60.0);
    let mut latencies_ms = Vec::new();
    for delay_ms in 0..34 {
        cluster.run_for(Duration::from_millis(delay_ms));
        let commands = (0..4).map(|bits| cluster.build_command(bits, mine_ore(1)));
        let (request, start) = (
            RegionRequest::ExecuteCommands(commands.collect()),
            cluster.time,
        );
        cluster.execute_region_request(REGION_0, request).unwrap();
        latencies_ms.push((cluster.time - start).as_millis());
    }
    // A commit takes 6 ms through the gateway. The first command also creates the account.
    assert!(
        latencies_ms[1..]
            .iter()
            .all(|&latency_ms| latency_ms <= 6 + 9),
        "{latencies_ms:?}"
    );
}

#[test]
fn full_queue_refuses_commands_without_executing_them() {
    let mut cluster = TestCluster::with_world(3, 1, 0.1);
    let submit_batch = |batch_index: usize| {
        let key_bits = (0..MAX_BATCH_COMMAND_COUNT)
            .map(|index| (batch_index * MAX_BATCH_COMMAND_COUNT + index) as u128);
        let commands = key_bits
            .map(|bits| cluster.build_command(bits, mine_ore(1)))
            .collect();
        cluster.submit_request(
            0,
            Request::Region(REGION_0, RegionRequest::ExecuteCommands(commands)),
        )
    };
    let ids: Vec<_> = (0..50).map(submit_batch).collect();
    let errors: Vec<_> = ids
        .iter()
        .filter_map(|&id| cluster.wait_for_response(id).err())
        .collect();
    assert!(
        !errors.is_empty()
            && errors
                .iter()
                .all(|error| matches!(error, RequestError::NotAdmitted { .. }))
    );
    let accepted_count = (ids.len() - errors.len()) * MAX_BATCH_COMMAND_COUNT;
    assert_eq!(cluster.read_player_balance(REGION_0), accepted_count as u64);
}

#[test]
fn refuses_oversized_batch_and_unknown_region() {
    let mut cluster = TestCluster::with_world(3, 1, 1.0);
    let commands = vec![cluster.build_command(0, mine_ore(1)); MAX_BATCH_COMMAND_COUNT + 1];
    let error = cluster
        .execute_region_request(REGION_0, RegionRequest::ExecuteCommands(commands))
        .unwrap_err();
    assert_eq!(
        error.to_string(),
        "command count 1025 exceeds the limit of 1024"
    );
    for region in [REGION_1, RegionId(u32::MAX)] {
        let error = cluster
            .execute_region_request(region, RegionRequest::GetStatus)
            .unwrap_err();
        assert_eq!(error, RequestError::UnknownRegion(region));
    }
}

#[test]
fn rate_change_reaches_the_host_and_survives_failover() {
    let mut cluster = TestCluster::with_world(3, 1, 0.1);
    let tick_rate = TickRate::from_hz(50.0).unwrap();
    cluster
        .execute_region_request(REGION_0, RegionRequest::SetTickRate(tick_rate))
        .unwrap();
    cluster.run_for(Duration::from_secs(1));
    cluster.kill_process(0);
    let status = cluster.read_status(REGION_0);
    assert_eq!(status.tick_rate, tick_rate);
    assert!(status.tick >= 50, "{status:?}");
}

#[test]
fn retries_for_an_unreachable_region_do_not_accumulate() {
    let mut cluster = TestCluster::with_world(6, 6, 1.0);
    cluster.nodes[..3]
        .iter_mut()
        .for_each(|node| node.partition_index = 1);
    let commands = (0..100).map(|bits| cluster.build_command(bits, mine_ore(1)));
    let request = Request::Region(REGION_0, RegionRequest::ExecuteCommands(commands.collect()));
    let first_id = cluster.submit_request(5, request.clone());
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(
        cluster.execute_request(5, request.clone()).unwrap_err(),
        RequestError::Overloaded
    );
    cluster
        .nodes
        .iter_mut()
        .for_each(|node| node.partition_index = 0);
    cluster.wait_for_response(first_id).unwrap();
    cluster.execute_request(5, request).unwrap();
    assert_eq!(cluster.read_player_balance(REGION_0), 100);
}

#[test]
fn concurrent_requests_create_one_account_without_revoking_each_other() {
    let mut cluster = TestCluster::with_world(3, 1, 0.1);
    let start = cluster.time;
    let submit_command = |key_bits| {
        let commands = vec![cluster.build_command(key_bits, mine_ore(1))];
        cluster.submit_request(
            0,
            Request::Region(REGION_0, RegionRequest::ExecuteCommands(commands)),
        )
    };
    for id in Vec::from_iter((0..20).map(submit_command)) {
        cluster.wait_for_response(id).unwrap();
    }
    assert!(cluster.time - start < Duration::from_millis(45));
    assert_eq!(cluster.read_player_balance(REGION_0), 20);
}
