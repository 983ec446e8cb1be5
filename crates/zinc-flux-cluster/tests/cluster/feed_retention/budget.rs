//! The memory of a node's keys, results and feeds.

use std::time::Duration;

use zinc_flux_cluster::NodeId;
use zinc_flux_ledger::{Operation, RegionId};

use crate::operator::start_configured_world;

const BUDGET_BYTES: usize = 1 << 20;

#[test]
fn one_nodes_budget_shrinks_the_busy_regions_on_every_replica_and_spares_a_quiet_one() {
    let mut cluster = start_configured_world(3, 4, |config| {
        if config.node_id == NodeId(2) {
            config.tuning.retained_command_bytes = BUDGET_BYTES as u64;
        }
    });
    let put = Operation::Put {
        account: None,
        key: "map".to_owned(),
        value: vec![7; 10_000].into(),
        expected_version: None,
    };
    let first_command = cluster.build_command(1, put.clone());
    cluster.execute_command(RegionId(0), &first_command);
    for round in 0..150 {
        for region in 0..3 + u32::from(round < 10) {
            cluster.execute_operation(RegionId(region), put.clone());
        }
        cluster.run_for(Duration::from_millis(100));
    }
    cluster.run_for(Duration::from_secs(10));

    for node in 0..3 {
        let states = [0, 1, 2, 3].map(|id| {
            let state = cluster
                .get_core(node)
                .get_region_state(RegionId(id))
                .unwrap();
            (
                state.measure_retained_commands().iter().sum::<usize>(),
                state.get_retention_limit(),
            )
        });
        let total_bytes: usize = states.iter().map(|state| state.0).sum();
        assert!(
            (BUDGET_BYTES / 2..BUDGET_BYTES * 9 / 8).contains(&total_bytes),
            "{states:?}"
        );
        assert!(states[3].0 > 100_000 && states[3].1.is_none(), "{states:?}");
    }
    assert!(
        cluster
            .execute_command(RegionId(0), &first_command)
            .is_duplicate
    );
}
