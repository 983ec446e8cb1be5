//! Copies of an administrative request that arrive after its final answer.

use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::control::{
    ControlError, ControlRequest, ControlResponse, MemberState, TokenRecord, TopologyChange,
};
use zinc_flux_cluster::{
    GroupId, LogId, NodeId, RegionRequest, Request, RequestError, Response, ShardId,
};
use zinc_flux_ledger::{CommandKey, RegionId, TickRate};

use crate::harness::TestCluster;
use crate::player::{REGION_0, REGION_1, expect_variant};
use crate::release::operator::{release_group, swap_nodes};

fn create_key(cluster: &TestCluster) -> CommandKey {
    CommandKey::new(cluster.get_now().unix.as_millis() as u64, 1)
}

/// Executes `request` under a new key, and returns a copy.
#[track_caller]
fn execute_with_key(cluster: &mut TestCluster, request: Request) -> Request {
    let request = request.with_key(|| create_key(cluster));
    cluster.execute_request(0, request.clone()).unwrap();
    request
}

fn build_token_creation(secret_byte: u8) -> Request {
    Request::Control(ControlRequest::CreateToken(TokenRecord {
        name: "shop".into(),
        secret_hash: [secret_byte; 32],
        scopes: vec!["read".into()],
    }))
}

fn build_revocation() -> Request {
    Request::Control(ControlRequest::RevokeToken("shop".into()))
}

fn build_change(key: CommandKey, change: TopologyChange) -> ControlRequest {
    let (key, change) = (key.0, Arc::new(change));
    ControlRequest::ChangeTopology { key, change }
}

/// Returns the version of the change.
#[track_caller]
fn complete_change(cluster: &mut TestCluster, request: ControlRequest) -> u64 {
    let response = cluster.execute_control(0, request).unwrap();
    let progress = expect_variant!(response, ControlResponse::TopologyChange);
    assert_eq!(progress.pending_work, None);
    progress.version
}

fn count_tokens(cluster: &mut TestCluster) -> usize {
    cluster.run_for(Duration::from_secs(2));
    cluster.get_core(0).get_cluster_view().tokens.len()
}

/// Replaces each disk in turn, so that every replica starts from a snapshot.
fn replace_disks(cluster: &mut TestCluster) {
    for node in 0..3 {
        cluster.wipe_node(node);
        cluster.start_node(node);
        cluster.run_for(Duration::from_secs(5));
        cluster.wait_for_full_replication(0, 30);
    }
}

#[test]
fn late_copies_neither_restore_a_revoked_token_nor_revoke_a_new_one() {
    let mut cluster = TestCluster::with_world(3, 1, 1.0);
    let creation = execute_with_key(&mut cluster, build_token_creation(1));
    let revocation = execute_with_key(&mut cluster, build_revocation());
    replace_disks(&mut cluster);
    cluster.execute_request(2, creation).unwrap();
    assert_eq!(count_tokens(&mut cluster), 0);
    execute_with_key(&mut cluster, build_token_creation(2));
    cluster.execute_request(2, revocation).unwrap();
    assert_eq!(count_tokens(&mut cluster), 1);
}

#[test]
fn late_copies_neither_admit_a_removed_node_nor_pin_a_region() {
    let mut cluster = TestCluster::with_world(5, 1, 1.0);
    let (node, region) = (NodeId(4), REGION_0);
    let build_state = |state| Request::Control(ControlRequest::SetMemberState { node, state });
    let build_move = |nodes| Request::Control(ControlRequest::MoveRegion { region, nodes });
    let copies = [
        build_state(MemberState::Active),
        build_move(vec![NodeId(0)]),
    ]
    .map(|request| execute_with_key(&mut cluster, request));
    execute_with_key(&mut cluster, build_move(Vec::new()));
    cluster.wait_until(30, |cluster| {
        execute_with_key(cluster, build_state(MemberState::Removed));
        cluster.get_core(0).get_cluster_view().members[&node].state == MemberState::Removed
    });
    for copy in copies {
        cluster.execute_request(0, copy).unwrap();
    }
    let view = cluster.get_core(0).get_cluster_view();
    assert_eq!(view.members[&node].state, MemberState::Removed);
    assert!(!view.regions[&region].is_pinned);
}

#[test]
fn late_copy_does_not_revert_a_tick_rate() {
    let mut cluster = TestCluster::with_world(3, 1, 1.0);
    let tick_rates = [1.0, 0.1, 5.0].map(|tick_hz| TickRate::from_hz(tick_hz).unwrap());
    let copies = tick_rates.map(|tick_rate| {
        let request = Request::Region(REGION_0, RegionRequest::SetTickRate(tick_rate));
        execute_with_key(&mut cluster, request)
    });
    replace_disks(&mut cluster);
    for copy in copies {
        cluster.execute_request(2, copy).unwrap();
        assert_eq!(cluster.read_status(REGION_0).tick_rate, tick_rates[2]);
    }
}

#[test]
fn refused_topology_change_stays_refused_when_its_cause_ends() {
    let mut cluster = TestCluster::with_world(3, 2, 1.0);
    let regions = [REGION_0, REGION_1];
    let addition = TopologyChange::Add {
        regions: Vec::new(),
        borders: vec![zinc_flux_cluster::control::NewBorder {
            regions,
            cell_pairs: vec![[0, 0]],
        }],
        reason: "test".into(),
    };
    let addition = build_change(create_key(&cluster), addition);
    let refusal = cluster.expect_refusal(0, addition.clone());
    assert!(matches!(refusal, ControlError::Conflict(_)), "{refusal}");
    let removal = build_change(create_key(&cluster), TopologyChange::RemoveBorder(regions));
    complete_change(&mut cluster, removal);
    assert_eq!(cluster.expect_refusal(2, addition), refusal);
}

#[test]
fn first_of_an_acceptance_and_a_forwarding_nodes_refusal_answers_both() {
    let mut cluster = TestCluster::with_world(3, 2, 1.0);
    let change = TopologyChange::CloseBorder([REGION_0, REGION_1]);
    let error = ControlError::Conflict("account 1 already exists".into());
    let build_refusal = |key: CommandKey| ControlRequest::RefuseTopologyChange {
        key: key.0,
        change: Some(change.clone().into()),
        error: error.clone(),
    };
    let key = create_key(&cluster);
    for request in [build_refusal(key), build_change(key, change.clone())] {
        assert_eq!(cluster.expect_refusal(0, request), error);
    }
    let key = create_key(&cluster);
    let version = complete_change(&mut cluster, build_change(key, change.clone()));
    assert_eq!(complete_change(&mut cluster, build_refusal(key)), version);
}

#[test]
fn topology_change_is_not_repeated_after_its_result_is_evicted() {
    let mut cluster = TestCluster::with_world(1, 2, 1.0);
    let (key, regions) = (create_key(&cluster), [REGION_0, REGION_1]);
    let closure = build_change(key, TopologyChange::CloseBorder(regions));
    complete_change(&mut cluster, closure.clone());
    // The first count evicts the change's progress, and the second its key.
    for change_count in [1024, 3072] {
        for _ in 0..change_count {
            let opening = build_change(create_key(&cluster), TopologyChange::OpenBorder(regions));
            complete_change(&mut cluster, opening);
        }
        let refusal = cluster.expect_refusal(0, closure.clone());
        assert_eq!(refusal, ControlError::KeyExpired(key));
    }
}

#[test]
fn key_of_another_request_is_refused() {
    let mut cluster = TestCluster::with_world(1, 1, 1.0);
    let tick_rate = TickRate::from_hz(5.0).unwrap();
    let region_requests = [
        RegionRequest::ResumeTicks,
        RegionRequest::SetTickRate(tick_rate),
    ];
    for requests in [
        [build_token_creation(1), build_revocation()],
        region_requests.map(|request| Request::Region(REGION_0, request)),
    ] {
        let [first, second] = requests.map(|request| request.with_key(|| create_key(&cluster)));
        cluster.execute_request(0, first).unwrap();
        let error = cluster.execute_request(0, second).unwrap_err();
        assert!(
            matches!(error, RequestError::Control(ControlError::Conflict(_))),
            "{error}"
        );
    }
    assert_eq!(count_tokens(&mut cluster), 1);
    assert_ne!(cluster.read_status(REGION_0).tick_rate, tick_rate);
}

/// Returns `request` for the current revision, which it first reads with `request` itself.
fn bind_to_revision(cluster: &mut TestCluster, request: Request) -> Request {
    let request = request.with_key(|| create_key(cluster));
    let build_request = |revision| match request.clone() {
        Request::Control(request) => {
            Request::Control(ControlRequest::Conditional(revision, request.into()))
        }
        request => unreachable!("{request:?}"),
    };
    let response = cluster.execute_request(0, build_request(LogId::default()));
    build_request(find_revision(response.unwrap()).unwrap())
}

fn find_revision(response: Response) -> Option<LogId> {
    match response {
        Response::Control(ControlResponse::Revision(revision)) => Some(revision),
        _ => None,
    }
}

#[test]
fn conditional_recovery_does_not_apply_to_a_later_outage() {
    let mut cluster = TestCluster::with_world(3, 1, 20.0);
    let (group, is_dry_run) = (GroupId::DIRECTORY, false);
    let recovery = Request::Control(ControlRequest::ReleaseGroup { group, is_dry_run });
    swap_nodes(&mut cluster, &[1, 2], &[1]);
    let abandoned_request = bind_to_revision(&mut cluster, recovery);
    cluster.start_node(2);
    cluster.wait_for_full_replication(0, 30);
    swap_nodes(&mut cluster, &[1, 2], &[1]);
    assert!(find_revision(cluster.execute_request(0, abandoned_request).unwrap()).is_some());
}

#[test]
fn conditional_recovery_of_a_region_does_not_apply_to_a_later_outage() {
    let mut cluster = TestCluster::with_world(3, 1, 20.0);
    let group = GroupId(REGION_0.0);
    let block_region = |cluster: &mut TestCluster| {
        swap_nodes(cluster, &[1, 2], &[1]);
        release_group(cluster, 0, GroupId::DIRECTORY).unwrap();
        cluster.run_for(Duration::from_secs(2));
    };
    block_region(&mut cluster);
    let is_dry_run = false;
    let recovery = Request::Control(ControlRequest::ReleaseGroup { group, is_dry_run });
    let abandoned_request = bind_to_revision(&mut cluster, recovery.clone());
    cluster.start_node(2);
    cluster.wait_for_full_replication(0, 30);
    block_region(&mut cluster);
    assert!(find_revision(cluster.execute_request(0, abandoned_request).unwrap()).is_some());
    // The region is still blocked, so the request for its current revision releases it.
    let request = bind_to_revision(&mut cluster, recovery);
    let response = cluster.execute_request(0, request).unwrap();
    assert_eq!(find_revision(response), None);
    cluster.wait_for_leader(REGION_0);
}

#[test]
fn stored_result_of_a_revocation_follows_the_view() {
    let mut cluster = TestCluster::with_world(5, 2, 20.0);
    execute_with_key(&mut cluster, build_token_creation(1));
    cluster.run_for(Duration::from_secs(1));
    cluster.nodes[4].partition_index = 1;
    let revocation = execute_with_key(&mut cluster, build_revocation());
    cluster.run_for(Duration::from_millis(30));
    cluster.nodes[4].partition_index = 0;
    cluster.execute_request(4, revocation).unwrap();
    assert_eq!(cluster.get_core(4).get_cluster_view().tokens, []);
}

#[test]
fn new_directory_leader_lists_a_node_that_has_missed_a_revocation() {
    let mut cluster = TestCluster::with_world(5, 2, 20.0);
    execute_with_key(&mut cluster, build_token_creation(1));
    cluster.run_for(Duration::from_secs(1));
    cluster.nodes[4].partition_index = 1;
    execute_with_key(&mut cluster, build_revocation());
    let version = cluster.get_core(0).get_cluster_view().version;
    let leader = cluster.get_status(0).directory.leader.unwrap();
    cluster.kill_process(leader.0);
    let list_outdated_nodes = |cluster: &mut TestCluster| {
        let response = cluster.execute_control(3, ControlRequest::ListOutdatedNodes(version));
        expect_variant!(response.unwrap(), ControlResponse::Nodes)
    };
    assert!(list_outdated_nodes(&mut cluster).contains(&NodeId(4)));
    assert_eq!(cluster.get_core(4).get_cluster_view().tokens.len(), 1);
    // A node that stays silent delays no response for long.
    cluster.run_for(Duration::from_millis(2500));
    assert_eq!(list_outdated_nodes(&mut cluster), []);
}

#[test]
fn conflict_does_not_reveal_an_uncommitted_key() {
    let mut cluster = TestCluster::with_world(3, 1, 20.0);
    let (key, leader) = (create_key(&cluster), cluster.wait_for_leader(REGION_0));
    (cluster.nodes.iter_mut()).for_each(|node| node.is_disk_stalled = true);
    let ids = [5.0, 10.0].map(|hz| {
        let request = RegionRequest::SetTickRate(TickRate::from_hz(hz).unwrap());
        cluster.submit_request(leader, Request::Region(REGION_0, request).with_key(|| key))
    });
    cluster.run_for(Duration::from_millis(100));
    assert!(
        !cluster.responses.contains_key(&ids[1]),
        "the conflict precedes the commit"
    );
    (cluster.nodes.iter_mut()).for_each(|node| node.is_disk_stalled = false);
    let error = cluster.wait_for_response(ids[1]).unwrap_err();
    assert!(
        matches!(error, RequestError::Control(ControlError::Conflict(_))),
        "{error}"
    );
}

#[test]
fn tick_rate_with_a_future_key_is_refused() {
    let mut cluster = TestCluster::with_world(3, 1, 20.0);
    let key = CommandKey::new(create_key(&cluster).get_unix_time_ms() + 120_000, 1);
    let request = Request::Region(REGION_0, RegionRequest::ResumeTicks).with_key(|| key);
    let error = cluster.execute_request(0, request).unwrap_err();
    assert!(
        matches!(error, RequestError::Control(ControlError::KeyInFuture(_))),
        "{error}"
    );
}

#[test]
fn directory_and_shards_cannot_be_moved_as_regions() {
    let mut cluster = TestCluster::with_world(5, 1, 20.0);
    for group in [GroupId::DIRECTORY, ShardId(0).find_group().unwrap()] {
        let (region, nodes) = (RegionId(group.0), vec![NodeId(4)]);
        let error = cluster.expect_refusal(0, ControlRequest::MoveRegion { region, nodes });
        assert!(matches!(error, ControlError::NotFound(_)), "{error}");
    }
}
