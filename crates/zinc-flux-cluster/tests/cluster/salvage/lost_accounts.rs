//! The accounts that a lossy salvage names.

use std::collections::BTreeSet;
use std::time::Duration;

use zinc_flux_cluster::ShardId;
use zinc_flux_ledger::salvage::AdjustmentCause;
use zinc_flux_ledger::{AccountId, Operation, RegionId};

use crate::accounts::pay_account;
use crate::harness::TestCluster;
use crate::player::{PLAYER, mine_ore};
use crate::topology::carry_player;

#[test]
fn report_names_lost_accounts_without_forwarding_records() {
    let mut cluster = TestCluster::with_world(9, 9, 1.0);
    let (intact_regions, lost_regions): (Vec<_>, Vec<_>) =
        (0..9).map(RegionId).partition(|&region| {
            let node = cluster.wait_for_leader(region);
            let mut groups = cluster.get_core(node).get_replication().iter_groups();
            groups.any(|group| ShardId::from_group(group).is_some())
        });
    let (intact_region, lost_region) = (intact_regions[0], lost_regions[0]);
    let [created, closed, intact] = [1, 2, 3].map(AccountId);
    cluster.execute_operation(intact_region, mine_ore(5));
    cluster.execute_operation(intact_region, carry_player(lost_region));
    cluster.execute_operation(intact_region, pay_account(intact));
    cluster.execute_operation(lost_region, pay_account(created));
    let put = Operation::Put {
        account: Some(closed),
        key: "name".to_owned(),
        value: Default::default(),
        expected_version: None,
    };
    let delete = Operation::Delete {
        account: Some(closed),
        key: "name".to_owned(),
        expected_version: None,
    };
    for operation in [put, delete, Operation::CloseAccount { account: closed }] {
        cluster.execute_operation(lost_region, operation);
    }
    // The regions drop their forwarding records.
    cluster.run_for(Duration::from_secs(45));
    for node in cluster.list_voters(lost_region) {
        cluster.wipe_node(node);
    }

    let report = cluster.salvage_world(true).unwrap().report;
    let accounts = (report.adjustments.iter()).filter_map(|adjustment| match adjustment.cause {
        AdjustmentCause::LostRegisteredAccount { account, is_grant } => {
            Some((adjustment.region, account, is_grant))
        }
        _ => None,
    });
    let expected_accounts = [(lost_region, created, true), (lost_region, PLAYER, false)];
    assert_eq!(BTreeSet::from_iter(accounts), expected_accounts.into());
}
