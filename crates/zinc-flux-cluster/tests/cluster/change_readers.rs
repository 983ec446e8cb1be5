//! The pace at which a leader builds large change sets.

use std::time::Duration;

use zinc_flux_cluster::{
    ChangeCursor, ChangeSet, RegionRequest, RegionResponse, Request, RequestError, RequestId,
    Response,
};
use zinc_flux_ledger::{Operation, QuantityId};

use crate::harness::TestCluster;
use crate::operator::{build_sized_plan, build_snapshots};
use crate::player::REGION_0;

/// Requests a snapshot of each selection at once, from a region with 2^20 values. Returns each
/// reader's error and response time, first for the readers that select no cells.
fn read_snapshots(
    selections: Vec<Option<Vec<QuantityId>>>,
) -> Vec<(Option<RequestError>, Duration)> {
    let mut cluster = TestCluster::new(3, |_| {});
    let plan = build_sized_plan(3, 1, 0.1, 1 << 20);
    cluster.create_world(&plan, &build_snapshots(&plan));
    let leader = cluster.wait_for_leader(REGION_0);
    let start_time = cluster.time;
    let mut request_ids = Vec::from_iter(selections.into_iter().map(|quantities| {
        let has_cells = quantities.is_none();
        let request = RegionRequest::ReadChanges {
            cursor: None,
            quantities,
        };
        (
            has_cells,
            cluster.submit_request(leader, Request::Region(REGION_0, request)),
        )
    }));
    request_ids.sort_by_key(|&(has_cells, _)| has_cells);
    (request_ids.into_iter())
        .map(|(_, id)| {
            (
                cluster.wait_for_response(id).err(),
                cluster.time - start_time,
            )
        })
        .collect()
}

#[test]
fn large_snapshots_are_paced_and_do_not_delay_a_reader_of_commands() {
    let results = read_snapshots(vec![None, None, None, None, Some(Vec::new())]);
    assert!(
        results.iter().all(|(error, _)| error.is_none()),
        "{results:?}"
    );
    assert!(results[0].1 < Duration::from_millis(100), "{results:?}");
    for pair in results[1..].windows(2) {
        assert!(
            pair[1].1 - pair[0].1 >= Duration::from_millis(30),
            "{results:?}"
        );
    }
    // Three snapshots take 187 ms at the rate, and a scan may be 30 ms ahead of it.
    assert!(
        results[4].1 - results[1].1 >= Duration::from_millis(157),
        "{results:?}"
    );
}

#[test]
fn readers_beyond_the_limit_are_refused_and_no_other_request_times_out() {
    let results = read_snapshots(vec![None; 70]);
    assert!(
        results[..64].iter().all(|(error, _)| error.is_none()),
        "{results:?}"
    );
    assert_eq!(results[69].0, Some(RequestError::Overloaded));
}

#[test]
fn each_reader_of_a_large_region_gets_a_line_per_second() {
    for (error, duration) in read_snapshots(vec![None; 8]) {
        assert!(
            error.is_none() && duration <= Duration::from_secs(1),
            "a reader got no line within a second: {error:?} after {duration:?}"
        );
    }
}

/// Executes 3 MiB of commands, `command_interval` apart, while 14 readers wait for their snapshots.
/// Returns the cursor of the last snapshot.
fn check_waiting_readers(
    cluster: &mut TestCluster,
    command_interval: Duration,
) -> Option<ChangeCursor> {
    let plan = build_sized_plan(3, 1, 0.1, 1 << 20);
    cluster.create_world(&plan, &build_snapshots(&plan));
    let leader = cluster.wait_for_leader(REGION_0);
    // The cursor of an earlier leadership.
    let request = RegionRequest::ReadChanges {
        cursor: Some(ChangeCursor {
            tracker_id: 0,
            log_index: 0,
            feed_sequence: 0,
        }),
        quantities: None,
    };
    let request_ids = Vec::from_iter(
        (0..14).map(|_| cluster.submit_request(leader, Request::Region(REGION_0, request.clone()))),
    );
    // The feed evicts the first of these before the rate permits the last snapshot.
    for key_bits in 0..48 {
        let put = Operation::Put {
            account: None,
            key: "chunk".to_owned(),
            value: vec![0; 64 << 10].into(),
            expected_version: None,
        };
        let command = cluster.build_command(key_bits, put);
        cluster.execute_command(REGION_0, &command);
        cluster.run_for(command_interval);
    }
    let mut cursor = None;
    for id in request_ids {
        let changes = wait_for_changes(cluster, id);
        assert!(changes.is_snapshot);
        let first_entry = changes.commands.entries.first();
        assert_eq!(first_entry.map_or(1, |entry| entry.sequence), 1);
        cursor = Some(changes.cursor);
    }
    cursor
}

fn wait_for_changes(cluster: &mut TestCluster, id: RequestId) -> Box<ChangeSet> {
    let Ok(Response::Region(RegionResponse::Changes(changes))) = cluster.wait_for_response(id)
    else {
        panic!("request {id:?} got no change set");
    };
    changes
}

fn read_changes(cluster: &mut TestCluster, cursor: Option<ChangeCursor>) -> Box<ChangeSet> {
    let leader = cluster.wait_for_leader(REGION_0);
    let request = RegionRequest::ReadChanges {
        cursor,
        quantities: None,
    };
    let id = cluster.submit_request(leader, Request::Region(REGION_0, request));
    wait_for_changes(cluster, id)
}

#[test]
fn readers_that_wait_for_snapshots_lose_no_command() {
    check_waiting_readers(&mut TestCluster::new(3, |_| {}), Duration::from_millis(40));
}

#[test]
fn readers_lose_no_command_that_the_feed_evicts_before_their_scan() {
    let mut cluster = TestCluster::new(3, |_| {});
    let mut cursor = check_waiting_readers(&mut cluster, Duration::ZERO);
    let leader = cluster.wait_for_leader(REGION_0);
    // The last reader also gets the commands that exceed the size limit of its first page.
    while let Some(previous) = cursor.filter(|cursor| cursor.feed_sequence < 48) {
        let request = RegionRequest::ReadChanges {
            cursor,
            quantities: None,
        };
        let id = cluster.submit_request(leader, Request::Region(REGION_0, request));
        let changes = wait_for_changes(&mut cluster, id);
        let sequence = changes.commands.entries[0].sequence;
        assert_eq!(sequence, previous.feed_sequence + 1);
        cursor = Some(changes.cursor);
    }
}

#[test]
fn reader_loses_no_command_of_a_burst_that_exceeds_the_feed() {
    check_burst_retention(false);
}

#[test]
fn region_drops_evicted_commands_although_it_has_a_reader() {
    check_burst_retention(true);
}

fn check_burst_retention(keeps_reader: bool) {
    const COMMAND_COUNT: u64 = 100;
    let mut cluster = TestCluster::new(3, |_| {});
    let plan = build_sized_plan(3, 1, 0.1, 64);
    cluster.create_world(&plan, &build_snapshots(&plan));
    let mut cursor = read_changes(&mut cluster, None).cursor;
    let put = Operation::Put {
        account: None,
        key: "save".to_owned(),
        value: vec![0; 64 << 10].into(),
        expected_version: None,
    };
    // One record evicts most of its own commands.
    let commands = (0..COMMAND_COUNT).map(|index| cluster.build_command(index.into(), put.clone()));
    let request = RegionRequest::ExecuteCommands(commands.collect());
    cluster.execute_region_request(REGION_0, request).unwrap();
    let (first_cursor, mut sequences) = (cursor, Vec::new());
    while cursor.feed_sequence < COMMAND_COUNT {
        let changes = read_changes(&mut cluster, Some(cursor));
        sequences.extend(changes.commands.entries.iter().map(|entry| entry.sequence));
        cursor = changes.cursor;
    }
    assert_eq!(sequences, Vec::from_iter(1..=COMMAND_COUNT));

    // The region drops the evicted commands once it has executed others for 90 s.
    for _ in 0..46 {
        cluster.run_for(Duration::from_secs(2));
        let command = cluster.build_command(0, put.clone());
        cluster.execute_command(REGION_0, &command);
        if keeps_reader {
            cursor = read_changes(&mut cluster, Some(cursor)).cursor;
        }
    }
    let page = read_changes(&mut cluster, Some(first_cursor)).commands;
    assert!(page.entries[0].sequence > 1);
    assert_eq!(page.entries[0].sequence, page.first_retained_sequence);
}

#[test]
fn reader_loses_no_command_of_a_burst_that_goes_to_the_disk() {
    let mut cluster = TestCluster::new(3, |_| {});
    let plan = build_sized_plan(3, 1, 0.1, 64);
    cluster.create_world(&plan, &build_snapshots(&plan));
    let cursor = read_changes(&mut cluster, None).cursor;
    let put = Operation::Put {
        account: None,
        key: "save".to_owned(),
        value: vec![0; 64 << 10].into(),
        expected_version: None,
    };
    for _ in 0..6 {
        let commands = (0..100).map(|key_bits| cluster.build_command(key_bits, put.clone()));
        let request = RegionRequest::ExecuteCommands(commands.collect());
        cluster.execute_region_request(REGION_0, request).unwrap();
    }
    let page = read_changes(&mut cluster, Some(cursor)).commands;
    assert_eq!(page.entries[0].sequence, 1, "the reader has a gap");
}
