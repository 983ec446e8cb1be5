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
    fn restore_backup(&mut self) -> Self {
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
    region.contents.accounts.entry(PLAYER).or_default().state = build_entries();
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
