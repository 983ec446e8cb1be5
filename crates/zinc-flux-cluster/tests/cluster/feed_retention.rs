//! Readers of a feed or a change stream that fall behind the commands in memory.

mod budget;

use std::time::Duration;

use zinc_flux_cluster::{ChangeCursor, ChangeSet, RegionRequest, RegionResponse};
use zinc_flux_ledger::Operation;

use crate::harness::TestCluster;
use crate::operator::start_world;
use crate::player::{REGION_0, expect_variant};

/// The time after which the Rust client's change stream leaves a silent node.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);

/// Executes 3 MiB of commands, which exceeds the feed.
pub fn execute_burst(cluster: &mut TestCluster) {
    let put = Operation::Put {
        account: None,
        key: "save".to_owned(),
        value: vec![0; 64 << 10].into(),
        expected_version: None,
    };
    for key_bits in 0..48 {
        let command = cluster.build_command(key_bits, put.clone());
        cluster.execute_command(REGION_0, &command);
    }
}

fn read_changes(cluster: &mut TestCluster, cursor: Option<ChangeCursor>) -> Box<ChangeSet> {
    let request = RegionRequest::ReadChanges {
        cursor,
        quantities: None,
    };
    let response = cluster.execute_region_request(REGION_0, request);
    expect_variant!(response.unwrap(), RegionResponse::Changes)
}

fn replace_leader(cluster: &mut TestCluster) {
    let leader = cluster.wait_for_leader(REGION_0);
    cluster.kill_node(leader);
    cluster.wait_for_leader(REGION_0);
}

/// Asserts that a reader gets the first command of `interrupt_reader` after `SILENCE_TIMEOUT`.
fn check_resumed_stream(interrupt_reader: impl FnOnce(&mut TestCluster)) {
    let mut cluster = start_world(3, 1);
    let cursor = read_changes(&mut cluster, None).cursor;
    let resumption_time = cluster.time + SILENCE_TIMEOUT;
    interrupt_reader(&mut cluster);
    assert!(cluster.time < resumption_time, "the burst ended too late");
    cluster.run_for(resumption_time - cluster.time);
    let entries = read_changes(&mut cluster, Some(cursor)).commands.entries;
    assert_eq!(
        entries[0].sequence,
        cursor.feed_sequence + 1,
        "the change stream has a gap"
    );
}

#[test]
fn change_stream_has_no_gap_after_a_silent_gateway() {
    check_resumed_stream(execute_burst);
}

#[test]
fn change_stream_has_no_gap_after_a_silent_leader() {
    check_resumed_stream(|cluster| {
        replace_leader(cluster);
        execute_burst(cluster);
    });
}

#[test]
fn change_stream_has_no_gap_after_a_failover_during_a_burst() {
    check_resumed_stream(|cluster| {
        execute_burst(cluster);
        replace_leader(cluster);
    });
}

#[test]
fn polled_feed_has_no_gap_after_a_burst() {
    let mut cluster = start_world(3, 1);
    let read_feed = |cluster: &mut TestCluster| {
        let request = RegionRequest::ReadFeed {
            after_sequence: 0,
            max_count: 1,
        };
        let response = cluster.execute_region_request(REGION_0, request);
        expect_variant!(response.unwrap(), RegionResponse::Feed).entries
    };
    assert!(read_feed(&mut cluster).is_empty());
    execute_burst(&mut cluster);
    assert_eq!(read_feed(&mut cluster)[0].sequence, 1, "the feed has a gap");
}
