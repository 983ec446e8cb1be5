//! Lossy recoveries of a region that discard numbers which it has used.

use super::*;

#[test]
fn recovered_region_delivers_after_losing_a_version_ahead_of_the_clock() {
    let mut cluster = start_world(6, 2);
    cluster.complete_move(0, REGION_0, DIRECTORY_NODES);
    cluster.complete_move(0, REGION_1, REGION_1_NODES);
    cluster.apply_change(TopologyChange::RemoveBorder(BORDER));
    let (mut region, visitor) = (build_region(DUNGEON), AccountId(77));
    let entry = zinc_flux_ledger::StateEntry {
        version: 1 << 52,
        value: Default::default(),
    };
    let mut account = Account::default();
    account.state.insert("name".into(), entry);
    region.contents.accounts.insert(visitor, account);
    cluster.execute_operation(REGION_1, mine_ore(5));
    cluster.apply_change(build_addition(vec![region], &[]));
    cluster.complete_move(0, DUNGEON, DIRECTORY_NODES);
    cluster.recover_without_changes(REGION_1_NODES, |cluster| {
        for (from_region, to_region) in [(DUNGEON, REGION_1), (REGION_1, REGION_0)] {
            let account = visitor;
            cluster.execute_operation(from_region, Operation::Carry { account, to_region });
            cluster.run_for(Duration::from_millis(200));
        }
    });
    let reply = cluster.execute_operation(REGION_1, carry_player(REGION_0));
    assert!(matches!(reply.outcome, CommandOutcome::Applied { .. }));
    cluster.run_for(Duration::from_secs(10));
    assert!(
        (cluster.get_leader_state(REGION_0).get_accounts()).contains_key(&PLAYER),
        "the carry after the recovery does not arrive"
    );
}

#[test]
fn recovery_from_an_isolated_leader_lists_every_discarded_position() {
    let mut cluster = start_world(6, 2);
    cluster.complete_move(0, REGION_1, REGION_1_NODES);
    cluster.wait_until(10, |cluster| cluster.find_leader(REGION_1) == Some(3));
    cluster.nodes[3].partition_index = 1;
    let commands = vec![cluster.build_command(1, build_source(ORE, 1))];
    let request = Request::Region(REGION_1, RegionRequest::ExecuteCommands(commands));
    cluster.submit_request(3, request);
    let mut position = 0;
    cluster.recover_without_changes(REGION_1_NODES, |cluster| {
        cluster.nodes[3].partition_index = 0;
        cluster.execute_operation(REGION_1, build_source(ORE, 2));
        position = cluster.get_leader_state(REGION_1).get_command_count();
    });
    cluster.execute_operation(REGION_1, build_source(ORE, 3));
    let page = cluster.get_leader_state(REGION_1).read_feed(position, 1);
    assert!(
        page.skipped_ranges[0].first_sequence <= position,
        "skipped_ranges omits the discarded position"
    );
}

#[test]
fn recovery_lists_every_discarded_position_although_its_survivor_restarts() {
    let mut cluster = start_world(6, 2);
    cluster.complete_move(0, REGION_1, REGION_1_NODES);
    cluster.wait_until(10, |cluster| cluster.find_leader(REGION_1) == Some(3));
    cluster.nodes[3].partition_index = 1;
    let commands = vec![cluster.build_command(1, build_source(ORE, 1))];
    let request = Request::Region(REGION_1, RegionRequest::ExecuteCommands(commands));
    cluster.submit_request(3, request);
    cluster.run_for(Duration::from_secs(2));
    cluster.execute_operation(REGION_1, build_source(ORE, 2));
    let position = cluster.get_leader_state(REGION_1).get_command_count();
    // Without another node, the region gets no second voter and therefore no leader.
    for node in [0, 1, 2, 4, 5] {
        cluster.kill_process(node);
    }
    cluster.nodes[3].partition_index = 0;
    let recover_region = |cluster: &mut TestCluster, stopped_nodes: &[u32]| {
        let request = ControlRequest::RecoverGroup {
            group: GroupId(1),
            is_dry_run: false,
            requires_quorum: false,
            stopped_nodes: stopped_nodes.iter().copied().map(NodeId).collect(),
            known_nodes: (0..6).map(NodeId).collect(),
        };
        cluster.run_for(Duration::from_secs(3));
        cluster.execute_control(3, request).unwrap();
        cluster.run_for(Duration::from_secs(1));
    };
    recover_region(&mut cluster, &[0, 1, 2, 4, 5]);
    cluster.kill_process(3);
    for node in 0..4 {
        cluster.start_node(node);
    }
    recover_region(&mut cluster, &[4, 5]);
    cluster.wait_for_leader(REGION_1);
    cluster.execute_operation(REGION_1, build_source(ORE, 3));
    let page = cluster.get_leader_state(REGION_1).read_feed(position, 1);
    assert!(
        page.skipped_ranges[0].first_sequence <= position,
        "skipped_ranges omits the discarded position"
    );
}

#[test]
fn uncommitted_carry_of_a_survivor_arrives_after_a_discarded_one() {
    let mut cluster = start_world(6, 2);
    cluster.complete_move(0, REGION_0, DIRECTORY_NODES);
    cluster.complete_move(0, REGION_1, REGION_1_NODES);
    cluster.apply_change(TopologyChange::RemoveBorder(BORDER));
    let (account, to_region) = (AccountId(77), REGION_0);
    let source = Operation::Source {
        to: zinc_flux_ledger::Location::Account(account),
        quantity: ORE,
        amount: 1,
        reason: "reward".to_owned(),
    };
    cluster.execute_operation(REGION_1, source);
    cluster.execute_operation(REGION_1, mine_ore(5));
    cluster.wait_until(10, |cluster| cluster.find_leader(REGION_1) == Some(3));
    cluster.nodes[3].partition_index = 1;
    let commands = vec![cluster.build_command(1, carry_player(REGION_0))];
    let request = Request::Region(REGION_1, RegionRequest::ExecuteCommands(commands));
    cluster.submit_request(3, request);
    cluster.recover_without_changes(REGION_1_NODES, |cluster| {
        cluster.nodes[3].partition_index = 0;
        cluster.execute_operation(REGION_1, Operation::Carry { account, to_region });
        cluster.run_for(Duration::from_secs(3));
        // These settle the epoch of both carries.
        (0..2).for_each(|_| cluster.assert_balanced(0));
        let receiver = cluster.get_leader_state(REGION_0);
        assert!(receiver.get_accounts().contains_key(&account));
        assert_eq!(receiver.count_delivery_receipts(), 0);
    });
    cluster.run_for(Duration::from_secs(10));
    assert!(
        (cluster.get_leader_state(REGION_0).get_accounts()).contains_key(&PLAYER),
        "the carry of the tail does not arrive"
    );
}
