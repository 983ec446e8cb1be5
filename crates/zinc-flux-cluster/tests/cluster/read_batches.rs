//! Batches of reads.

use zinc_flux_cluster::{
    MAX_BATCH_READ_COUNT, Read, ReadResult, RegionRequest, RegionResponse, Request, RequestError,
};
use zinc_flux_ledger::{AccountId, Operation};

use crate::harness::TestCluster;
use crate::player::{PLAYER, REGION_0, expect_variant, mine_ore};

fn read_batch(cluster: &mut TestCluster, reads: Vec<Read>) -> Vec<ReadResult> {
    let response = cluster.execute_region_request(REGION_0, RegionRequest::ReadBatch(reads));
    expect_variant!(response.unwrap(), RegionResponse::Reads)
}

#[test]
fn isolated_leader_does_not_answer_a_batch() {
    let mut cluster = TestCluster::with_world(3, 1, 0.1);
    cluster.nodes[0].partition_index = 1;
    let request = RegionRequest::ReadBatch(vec![Read::State(None, "map".into())]);
    let result = cluster.execute_request(0, Request::Region(REGION_0, request));
    assert_eq!(result.unwrap_err(), RequestError::Timeout);
}

#[test]
fn answers_the_first_reads_of_a_long_or_large_batch() {
    let mut cluster = TestCluster::with_world(3, 1, 0.1);
    cluster.execute_operation(REGION_0, mine_ore(5));
    let put = Operation::Put {
        account: Some(PLAYER),
        key: "map".into(),
        value: vec![7; 64 << 10].into(),
        expected_version: None,
    };
    cluster.execute_operation(REGION_0, put);

    let absent_account = Read::Account(AccountId(u64::MAX));
    let results = read_batch(&mut cluster, vec![absent_account; 10_000]);
    assert_eq!(
        results,
        vec![ReadResult::AccountAbsent; MAX_BATCH_READ_COUNT]
    );
    for large_read in [
        Read::Account(PLAYER),
        Read::State(Some(PLAYER), "map".into()),
    ] {
        let results = read_batch(&mut cluster, vec![large_read; 100]);
        assert_eq!(results.len(), 3);
    }
}
