//! Nothing heals a removed region, so no request waits long for one that has lost its quorum.

use std::time::Duration;

use zinc_flux_cluster::{RegionRequest, Request, RequestError};
use zinc_flux_ledger::RegionId;

use crate::operator::start_world;
use crate::player::REGION_0;

#[test]
fn the_cut_of_a_removed_region_without_a_quorum_is_evicted() {
    let mut cluster = start_world(9, 9);
    cluster.run_for(Duration::from_secs(3));
    let region = RegionId(8);
    let nodes = cluster.get_core(0).get_cluster_view().regions[&region]
        .nodes
        .clone();
    let epoch = cluster.run_audit(0, true).result.epoch;
    let id = cluster.begin_change(crate::topology::build_removal(region, REGION_0));
    assert_eq!(cluster.wait_for_progress(id).pending_work, None);
    let request = Request::Region(region, RegionRequest::ReadCutSnapshot { epoch });
    cluster.execute_request(0, request.clone()).unwrap();

    (nodes[1..].iter()).for_each(|node| cluster.kill_process(node.0));
    cluster.run_for(Duration::from_secs(1));
    let start_time = cluster.time;
    let error = cluster.execute_request(0, request).unwrap_err();
    assert!(matches!(error, RequestError::CutEvicted { .. }), "{error}");
    assert!(cluster.time - start_time < Duration::from_secs(8));
}
