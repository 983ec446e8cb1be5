//! Hosts that evict accounts, and read their states from storage.

use std::time::Duration;

use zinc_flux_ledger::{AccountId, CommandOutcome, Operation, OperationOutput};

use crate::fleet::BOOTSTRAP_TOKEN;
use crate::harness::TestCluster;
use crate::player::REGION_0;

const ACCOUNT_COUNT: u64 = 240;

fn build_value(account: u64, round: u64) -> Vec<u8> {
    // All values have one size, so that the host cannot detect an outdated one itself.
    let mut value = vec![account as u8, round as u8];
    value.resize(60_000, 0);
    value
}

fn write_values(cluster: &mut TestCluster, round: u64) {
    for id in 0..ACCOUNT_COUNT {
        let operation = Operation::Put {
            account: Some(AccountId(id)),
            key: "profile".to_owned(),
            value: build_value(id, round).into(),
            expected_version: None,
        };
        cluster.execute_operation(REGION_0, operation);
    }
}

fn check_values(cluster: &mut TestCluster, round: u64) {
    for id in 0..ACCOUNT_COUNT {
        let operation = Operation::Get {
            account: Some(AccountId(id)),
            key: "profile".to_owned(),
            expected_version: None,
        };
        let outcome = cluster.execute_operation(REGION_0, operation).outcome;
        let CommandOutcome::Applied { outputs } = outcome else {
            panic!("account {id}: {outcome:?}");
        };
        let is_current = matches!(&outputs[..], [OperationOutput::Read { entry: Some(entry), .. }]
            if entry.value == build_value(id, round));
        assert!(is_current, "account {id} in round {round}");
    }
}

#[test]
fn holders_and_standbys_evict_accounts_and_lose_no_write() {
    let mut cluster = TestCluster::with_fleet(1, 1);
    cluster.fleet.account_cache_bytes = Some(256 << 10);
    (0..2).for_each(|_| _ = cluster.add_host(BOOTSTRAP_TOKEN, "build-1"));
    cluster.fleet.hosts[0].kill_process();
    cluster.run_for(Duration::from_secs(3));
    let holder = cluster.wait_for_holder(REGION_0);
    write_values(&mut cluster, 0);
    // The region's size is measured again, and its standby begins to follow it.
    cluster.run_for(Duration::from_secs(6));
    assert_eq!(cluster.find_holder(REGION_0), Some(holder));
    for round in 1..3 {
        write_values(&mut cluster, round);
        check_values(&mut cluster, round);
    }
    let metrics = cluster.fleet.hosts[holder].get_core().get_metrics();
    assert!(metrics.loaded_account_count > ACCOUNT_COUNT, "{metrics:?}");
    assert!(metrics.decoded_account_bytes < 1 << 20, "{metrics:?}");

    cluster.fleet.hosts[holder].kill_process();
    let successor = cluster.wait_for_holder(REGION_0);
    // The standby has applied writes of 14 MB.
    let metrics = cluster.fleet.hosts[successor].get_core().get_metrics();
    assert!(metrics.decoded_account_bytes < 10 << 20, "{metrics:?}");
    check_values(&mut cluster, 2);
    cluster.assert_balanced(1);
}
