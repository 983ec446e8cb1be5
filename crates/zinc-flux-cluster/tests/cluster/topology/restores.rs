//! A changed or restored world is whole, and uses no number twice.

use zinc_flux_ledger::{ApplicationState, OperationOutput, StateEntry};

use super::*;

fn build_entries() -> ApplicationState {
    let entry = StateEntry {
        version: 1,
        value: "imported".into(),
    };
    [("owner".to_owned(), entry)].into()
}

impl TestCluster {
    pub(super) fn restore_backup(&mut self) -> Self {
        let (states, topology) = (self.take_backup(), self.get_topology());
        let topology = build_cut_topology(&states, &topology);
        restore_world(states, topology, 3, 2)
    }

    /// Returns the new version of the entry "owner", or `None` if it lacks `expected_version`.
    fn put_entry(
        &mut self,
        region: RegionId,
        account: Option<AccountId>,
        expected_version: Option<u64>,
    ) -> Option<u64> {
        let operation = Operation::Put {
            account,
            key: "owner".to_owned(),
            value: "written".into(),
            expected_version,
        };
        match self.execute_operation(region, operation).outcome {
            CommandOutcome::Applied { outputs } => match outputs[..] {
                [OperationOutput::Written { version, .. }] => Some(version),
                _ => panic!("unexpected outputs {outputs:?}"),
            },
            CommandOutcome::Refused {
                refusal: Refusal::VersionMismatch { version: 1.., .. },
                ..
            } => None,
            outcome => panic!("unexpected outcome {outcome:?}"),
        }
    }
}

#[test]
fn added_account_has_no_version_of_a_closed_one() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    let old_version = cluster.put_entry(REGION_0, Some(PLAYER), None);
    cluster.execute_operation(REGION_0, Operation::CloseAccount { account: PLAYER });
    let mut region = build_region(DUNGEON);
    region.contents.accounts.entry(PLAYER).or_default().state = build_entries().into();
    cluster.apply_change(build_addition(vec![region], &[]));
    assert_eq!(cluster.put_entry(DUNGEON, Some(PLAYER), old_version), None);
}

#[test]
fn region_added_again_after_a_restore_reuses_no_version_or_feed_position() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    let mut restored_cluster = cluster.restore_backup();
    let mut region = build_region(DUNGEON);
    region.contents.state = build_entries();
    let addition = build_addition(vec![region], &[]);
    cluster.apply_change(addition.clone());
    let old_version = cluster.put_entry(DUNGEON, None, Some(1)).unwrap();
    let old_position = cluster.read_status(DUNGEON).command_count;

    restored_cluster.apply_change(addition);
    assert_eq!(restored_cluster.put_entry(DUNGEON, None, Some(1)), None);
    assert!(restored_cluster.read_status(DUNGEON).command_count > old_position);
    assert!(restored_cluster.put_entry(DUNGEON, None, None).unwrap() > old_version);
}

#[test]
fn backup_has_all_of_an_addition_or_none_of_it() {
    const ACCOUNT_COUNT: usize = 3000;
    let mut region_counts = Vec::new();
    for delay_ms in (0..200).step_by(20) {
        let mut cluster = TestCluster::with_world(3, 2, 60.0);
        let mut region = build_region(DUNGEON);
        let ids = (0..ACCOUNT_COUNT as u64).map(AccountId);
        region.contents.accounts = ids.map(|id| (id, Account::default())).collect();
        cluster.begin_change(build_addition(vec![region], &[[REGION_0, DUNGEON]]));
        cluster.run_for(Duration::from_millis(delay_ms));
        let states = cluster.take_backup();
        region_counts.push(states.len());
        if let Some(state) = states.get(2) {
            let contents = (state.get_accounts().len(), state.list_neighbors().len());
            assert_eq!(contents, (ACCOUNT_COUNT, 1), "delay_ms {delay_ms}");
        }
    }
    region_counts.dedup();
    assert_eq!(region_counts, [2, 3]);
}

#[test]
fn blocked_addition_refuses_a_backup_and_delays_no_audit() {
    let mut cluster = start_market();
    (7..9).for_each(|node| cluster.kill_process(node));
    cluster.begin_change(build_addition(
        vec![build_region(DUNGEON)],
        &[[RegionId(8), DUNGEON]],
    ));
    cluster.run_for(Duration::from_secs(8));
    let request = ControlRequest::Audit {
        retains_state: true,
    };
    let (start_time, id) = (
        cluster.time,
        cluster.submit_request(0, Request::Control(request)),
    );
    cluster.run_audit(0, false);
    assert!(cluster.time - start_time < Duration::from_secs(10));
    let error = cluster.wait_for_response(id).unwrap_err().to_string();
    assert!(
        error.contains("topology change 1 has added only"),
        "{error}"
    );
}

#[test]
fn first_audit_of_a_restored_world_has_the_sources_of_the_backup() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    cluster.execute_operation(REGION_0, build_source(ORE, 1000));
    let mut cluster = cluster.restore_backup();
    cluster.execute_operation(REGION_0, build_source(ORE, 7));
    cluster.run_audit(0, false);
    let response = cluster.execute_control(0, ControlRequest::ListAudits { max_count: 10 });
    let audits = expect_variant!(response.unwrap(), ControlResponse::Audits);
    assert_eq!(audits[0].result.quantities[0].source_total, 1000);
}

#[test]
fn result_lists_every_skipped_account() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    let ids = Vec::from_iter((0..1500).map(AccountId));
    let skipped_accounts = [700, 701].map(|region| {
        let mut region = build_region(RegionId(region));
        region.contents.accounts = ids.iter().map(|&id| (id, Account::default())).collect();
        cluster
            .apply_change(build_addition(vec![region], &[]))
            .skipped_accounts
    });
    assert!(skipped_accounts == [Vec::new(), ids]);
}

#[test]
fn restored_world_reuses_no_version_and_calls_no_omitted_change_complete() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    let states = cluster.take_backup();
    let topology = build_cut_topology(&states, &cluster.get_topology());
    let omitted_version = cluster
        .apply_change(TopologyChange::CloseBorder(BORDER))
        .version;
    let mut cluster = restore_world(states, topology, 3, 2);
    assert!(cluster.apply_change(add_dungeon(DUNGEON)).version > omitted_version);
    let error = cluster.expect_refusal(0, ControlRequest::AwaitTopologyChange(omitted_version));
    assert!(error.to_string().contains("neither"), "{error}");
}

#[test]
fn restore_is_refused_until_a_clock_that_is_centuries_ahead_is_corrected() {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    let (states, topology) = (cluster.take_backup(), cluster.get_topology());
    let topology = build_cut_topology(&states, &topology);
    let mut cluster = TestCluster::new(1, |_| {});
    cluster.nodes[0].clock_offset_s = 300 * 365 * 86_400;
    let request = ControlRequest::BeginRestore(build_plan(1, 2, 60.0), topology.clone().into());
    cluster.wait_until(20, |cluster| {
        let error = cluster.expect_refusal(0, request.clone());
        error.to_string().contains("after the year 2112")
    });
    cluster.nodes[0].clock_offset_s = 0;
    cluster.restore_regions(states, topology, 2);
    assert!(cluster.get_topology().version < 1 << 53);
}
