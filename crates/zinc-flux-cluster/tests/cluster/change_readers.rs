//! The pace at which a leader builds large change sets.

use std::time::Duration;

use zinc_flux_cluster::{RegionRequest, Request, RequestError};
use zinc_flux_ledger::QuantityId;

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
            pair[1].1 - pair[0].1 > Duration::from_millis(100),
            "{results:?}"
        );
    }
}

#[test]
fn snapshots_beyond_the_rate_are_refused_before_their_requests_time_out() {
    let results = read_snapshots(vec![None; 20]);
    assert!(
        results[..16].iter().all(|(error, _)| error.is_none()),
        "{results:?}"
    );
    assert_eq!(results[19].0, Some(RequestError::Overloaded));
}
