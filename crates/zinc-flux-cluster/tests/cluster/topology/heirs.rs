//! Removals whose contents do not fit their heir.

use zinc_flux_cluster::control::ControlError;

use super::*;
use crate::harness::SlowPath;

const SMALL_HEIR: RegionId = RegionId(2000);

/// Starts a world in which the cells of `DUNGEON` and `SMALL_HEIR` together exceed the capacity of
/// one region by `excess_units`.
fn start_world_with_small_heir(excess_units: u64) -> TestCluster {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    add_small_heir(&mut cluster, excess_units);
    cluster
}

fn add_small_heir(cluster: &mut TestCluster, excess_units: u64) {
    let mut regions =
        [(DUNGEON, u64::MAX / 2 + 1), (SMALL_HEIR, u64::MAX / 2)].map(|(id, units)| {
            let mut region = build_region(id);
            region.contents.columns[0].fill(units);
            region
        });
    regions[0].contents.columns[0][0] += excess_units;
    cluster.apply_change(build_addition(regions.into(), &[]));
}

/// Begins a removal that fits its heir when it is accepted, and no longer when the region is sealed.
fn begin_blocked_removal(cluster: &mut TestCluster) -> u64 {
    let id = cluster.begin_change(build_removal(DUNGEON, SMALL_HEIR));
    while !cluster.get_topology().removed_regions.contains(DUNGEON) {}
    cluster.execute_operation(SMALL_HEIR, build_source(ORE, 1));
    let progress = cluster.wait_for_progress(id);
    assert!(progress.pending_work.unwrap().contains("cannot hold"));
    progress.version
}

#[test]
fn removal_that_does_not_fit_its_heir_is_refused() {
    let mut cluster = start_world_with_small_heir(1);
    let request = cluster.build_change_request(build_removal(DUNGEON, SMALL_HEIR));
    let error = cluster.expect_refusal(0, request);
    assert!(
        matches!(&error, ControlError::Conflict(message) if message.contains("does not fit")),
        "{error}"
    );
    assert_eq!(
        cluster.get_leader_state(DUNGEON).get_phase(),
        RegionPhase::Active
    );
}

#[test]
fn blocked_removal_takes_another_heir_and_excludes_the_first() {
    let mut cluster = start_world_with_small_heir(0);
    let version = begin_blocked_removal(&mut cluster);
    let progress = cluster.apply_change(build_removal(DUNGEON, REGION_0));
    assert_eq!(progress.pending_work, None);
    let error = cluster.expect_refusal(0, ControlRequest::AwaitTopologyChange(version));
    assert!(error.to_string().contains("has replaced"), "{error}");
    assert_eq!(
        cluster.get_leader_state(SMALL_HEIR).get_step_version(),
        version
    );
    let result = cluster.run_audit(0, false).result;
    assert_eq!(result.verdict, AuditVerdict::Balanced);
    let ore = &result.quantities[0];
    assert_eq!(
        ore.cell_total + ore.escrow_total,
        2 * REGION_TOTAL + u128::from(CELL_COUNT) * u128::from(u64::MAX) + 1
    );
}

#[test]
fn replacement_is_refused_behind_a_removal_that_waits_for_its_region() {
    let (sender, sender_heir, other_heir) = (RegionId(3000), RegionId(3001), RegionId(3002));
    // The heir of the waiting removal, its neighbor, and a region in a change behind it.
    for heir in [sender_heir, REGION_0, REGION_1] {
        let mut cluster = start_world_with_small_heir(0);
        let regions = [sender, sender_heir].map(build_region);
        cluster.apply_change(build_addition(regions.into(), &[[sender, REGION_0]]));
        begin_blocked_removal(&mut cluster);
        cluster.execute_operation(sender, mine_ore(5));
        cluster.execute_operation(sender, carry_player(DUNGEON));
        let versions = [
            build_removal(sender, sender_heir),
            TopologyChange::CloseBorder(BORDER),
        ]
        .map(|change| {
            let id = cluster.begin_change(change);
            cluster.wait_for_progress(id).version
        });

        let request = cluster.build_change_request(build_removal(DUNGEON, heir));
        let error = cluster.expect_refusal(0, request);
        let expected_text = format!(
            "topology change {}, which may wait for region {DUNGEON}; choose another heir, such as a new region without borders",
            versions[0]
        );
        assert!(
            matches!(&error, ControlError::Conflict(message) if message.contains(&expected_text)),
            "{error}"
        );
        cluster.run_for(Duration::from_secs(1));
        cluster.apply_change(build_addition(vec![build_region(other_heir)], &[]));
        cluster.apply_change(build_removal(DUNGEON, other_heir));
        cluster.wait_for_version(versions[1]);
        cluster.wait_until(1, |cluster| cluster.locate_player() == (other_heir, 5));
    }
}

/// Returns a blocked removal whose heir has released the region for a replacement that was refused.
fn refuse_replacement(cluster: &mut TestCluster) -> u64 {
    let version = begin_blocked_removal(cluster);
    refuse_replacement_of(cluster, version);
    version
}

fn refuse_replacement_of(cluster: &mut TestCluster, version: u64) {
    // The replacement's heir is removed while the first heir releases the region.
    let removal_id = cluster.begin_change(build_removal(REGION_0, REGION_1));
    let replacement_id = cluster.begin_change(build_removal(DUNGEON, REGION_0));
    cluster.wait_for_response(replacement_id).unwrap_err();
    assert_eq!(cluster.wait_for_progress(removal_id).pending_work, None);
    assert_eq!(
        cluster.get_leader_state(SMALL_HEIR).get_step_version(),
        version
    );
}

fn free_capacity(cluster: &mut TestCluster) {
    // The physics of the harness would overflow the heir's full cells.
    cluster.is_ticking = false;
    let sink = Operation::Sink {
        from: zinc_flux_ledger::Location::Cell(0),
        quantity: ORE,
        amount: 1,
        reason: "decay".to_owned(),
    };
    cluster.execute_operation(SMALL_HEIR, sink);
}

fn assert_single_inheritance(cluster: &mut TestCluster, heir: RegionId) {
    for region in [REGION_1, SMALL_HEIR] {
        let inherited_regions = cluster.get_leader_state(region).list_inherited_regions();
        assert_eq!(inherited_regions.contains(DUNGEON), region == heir);
    }
    let result = cluster.run_audit(0, false).result;
    assert_eq!(result.verdict, AuditVerdict::Balanced);
}

#[test]
fn removal_completes_after_its_replacement_is_refused() {
    let mut cluster = start_world_with_small_heir(0);
    let version = refuse_replacement(&mut cluster);
    free_capacity(&mut cluster);
    cluster.wait_for_version(version);
    assert_single_inheritance(&mut cluster, SMALL_HEIR);
}

#[test]
fn renewed_removal_can_be_replaced() {
    let mut cluster = start_world_with_small_heir(0);
    refuse_replacement(&mut cluster);
    cluster.run_for(Duration::from_secs(1));
    cluster.apply_change(build_removal(DUNGEON, REGION_1));
    free_capacity(&mut cluster);
    cluster.run_for(Duration::from_secs(1));
    assert_single_inheritance(&mut cluster, REGION_1);
}

#[test]
fn replacement_races_with_the_first_heir() {
    for step_count in (0..240).step_by(8) {
        let mut cluster = start_world_with_small_heir(0);
        let version = refuse_replacement(&mut cluster);
        free_capacity(&mut cluster);
        (0..step_count).for_each(|_| cluster.run_step());
        let id = cluster.begin_change(build_removal(DUNGEON, REGION_1));
        let heir = match cluster.wait_for_response(id) {
            Ok(_) => REGION_1,
            Err(_) => {
                cluster.wait_for_version(version);
                SMALL_HEIR
            }
        };
        assert_single_inheritance(&mut cluster, heir);
    }
}

const PAYLOAD_BYTES: usize = 1_200_000;

/// Begins to remove region 8, with a payload of `PAYLOAD_BYTES`, into region 4. Each byte takes
/// `byte_duration` on `paths`, which are pairs of a sender and a receiver.
fn begin_slow_removal(paths: &[(usize, u32)], byte_duration: Duration) -> (TestCluster, u64) {
    let (region, heir) = (RegionId(8), RegionId(4));
    let mut cluster = start_market();
    // The payload has each value in the state and in the feed.
    for index in 0..PAYLOAD_BYTES / 120_000 {
        let put = Operation::Put {
            account: None,
            key: index.to_string(),
            value: vec![7; 60_000].into(),
            expected_version: None,
        };
        cluster.execute_operation(region, put);
    }
    // The lazy follower receives the puts before the paths count bytes.
    cluster.run_for(Duration::from_secs(2));
    for &(sender, receiver) in paths {
        let path = SlowPath {
            byte_duration,
            ..SlowPath::default()
        };
        cluster.nodes[sender].slow_paths.insert(receiver, path);
    }
    let id = cluster.begin_change(build_removal(region, heir));
    let version = cluster.wait_for_progress(id).version;
    (cluster, version)
}

#[test]
fn added_region_crosses_the_slow_path_to_its_creator_once() {
    const REGION_BYTES: usize = 4_000_000;
    // The new region takes the nodes of region 0, which have no replica of the directory.
    let mut cluster = TestCluster::with_world(6, 1, 20.0);
    let view = cluster.get_core(0).get_cluster_view().clone();
    let (senders, nodes): (Vec<_>, Vec<_>) =
        (view.members.keys().copied()).partition(|node| view.directory_nodes.contains(node));
    let paths = Vec::from_iter(
        (senders.iter()).flat_map(|sender| nodes.iter().map(|node| (sender.0 as usize, node.0))),
    );
    let region = REGION_0;
    (cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes })).unwrap();
    cluster.run_for(Duration::from_secs(10));
    for &(sender, receiver) in &paths {
        let path = SlowPath {
            byte_duration: Duration::from_nanos(800),
            ..SlowPath::default()
        };
        cluster.nodes[sender].slow_paths.insert(receiver, path);
    }
    let (mut region, mut random) = (build_region(DUNGEON), fastrand::Rng::with_seed(1));
    region.cell_count = REGION_BYTES as u32 / 8;
    region.contents.columns[0] = Vec::from_iter((0..region.cell_count).map(|_| random.u64(..)));
    let id = cluster.begin_change(build_addition(vec![region], &[]));
    let version = cluster.wait_for_progress(id).version;
    cluster.wait_for_version(version);
    let sent_byte_count: usize = (paths.iter())
        .map(|(sender, receiver)| cluster.nodes[*sender].slow_paths[receiver].sent_byte_count)
        .sum();
    assert_eq!(sent_byte_count / REGION_BYTES, 1, "{sent_byte_count}");
}

#[test]
fn merge_payload_crosses_each_slow_path_once() {
    // The payload takes 1 s from node 8 to the directory's leader, and 1 s from there to node 4,
    // also through a relay.
    let directory_paths = (0..3).flat_map(|sender| (3..9).map(move |receiver| (sender, receiver)));
    let paths = Vec::from_iter((0..8).map(|receiver| (8, receiver)).chain(directory_paths));
    let (mut cluster, version) = begin_slow_removal(&paths, Duration::from_nanos(800));
    cluster.wait_for_version(version);
    let sent_byte_count: usize = (paths.iter())
        .map(|(sender, receiver)| cluster.nodes[*sender].slow_paths[receiver].sent_byte_count)
        .sum();
    assert_eq!(sent_byte_count / PAYLOAD_BYTES, 2, "{sent_byte_count}");
}

/// An open bug. A copy is repeated once it would have crossed a path of 1 MB/s.
#[test]
#[should_panic(expected = "the path carries further copies")]
fn merge_payload_crosses_a_path_of_100_kilobytes_per_second_once() {
    let paths = Vec::from_iter((0..8).map(|receiver| (8, receiver)));
    let (mut cluster, _) = begin_slow_removal(&paths, Duration::from_micros(10));
    cluster.run_for(Duration::from_secs(60));
    let slow_paths = cluster.nodes[8].slow_paths.values();
    let sent_byte_count: usize = slow_paths.map(|path| path.sent_byte_count).sum();
    assert!(
        sent_byte_count < 2 * PAYLOAD_BYTES,
        "the path carries further copies: sent_byte_count is {sent_byte_count}"
    );
}

#[test]
fn removal_completes_if_its_payload_takes_36_seconds() {
    let paths = (6..9).flat_map(|sender| (0..6).map(move |receiver| (sender, receiver)));
    check_slow_removal(&Vec::from_iter(paths));
}

#[test]
fn removal_completes_if_its_payload_takes_36_seconds_to_the_heir() {
    let senders = (0..3).chain(6..9);
    let paths = senders.flat_map(|sender| (3..6).map(move |receiver| (sender, receiver)));
    check_slow_removal(&Vec::from_iter(paths));
}

/// Virtual time omits the work of a step, so this counts the accounts that one step of the harness applies.
#[test]
fn heir_applies_the_accounts_of_a_large_region_in_parts() {
    const ACCOUNT_COUNT: usize = 20_000;
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    let mut region = build_region(DUNGEON);
    let ids = (0..ACCOUNT_COUNT as u64).map(AccountId);
    region.contents.accounts = ids.map(|id| (id, Account::default())).collect();
    cluster.begin_change(build_addition(vec![region], &[]));
    cluster.wait_for_version(1);
    cluster.begin_change(build_removal(DUNGEON, REGION_0));
    let account_count = cluster.wait_for(|cluster| {
        Some(cluster.get_leader_state(REGION_0).get_accounts().len()).filter(|&count| count > 0)
    });
    assert!(
        account_count < ACCOUNT_COUNT,
        "one step applies every inherited account"
    );
}

fn check_slow_removal(paths: &[(usize, u32)]) {
    let (mut cluster, _) = begin_slow_removal(paths, Duration::from_micros(30));
    cluster.run_for(Duration::from_secs(120));
    let response = cluster.execute_request(
        4,
        Request::Region(RegionId(4), RegionRequest::ReadState("0".to_owned())),
    );
    let response = expect_variant!(response.unwrap(), Response::Region);
    assert!(
        expect_variant!(response, RegionResponse::State).is_some(),
        "the heir lacks the removed region's state"
    );
}
