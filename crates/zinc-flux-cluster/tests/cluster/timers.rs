//! A region's deadlines when the tick that was expected to precede them does not occur.

use std::time::Duration;

use zinc_flux_cluster::{RegionRequest, Request};

use crate::harness::TestCluster;
use crate::player::{REGION_0, mine_ore};

/// Starts two 60 Hz regions, so that each leader has a retransmission timer beyond its next tick.
fn start_linked_regions() -> TestCluster {
    TestCluster::with_world(3, 2, 60.0)
}

fn stop_ticks_after_commit(cluster: &mut TestCluster) {
    let commit_time = cluster.commit_times[&REGION_0];
    cluster.wait_for(|cluster| (cluster.commit_times[&REGION_0] > commit_time).then_some(()));
    cluster.is_ticking = false;
}

#[test]
fn earlier_deadline_replaces_the_timer() {
    let mut cluster = start_linked_regions();
    // Without an acknowledgement from region 1, the retransmission timer stays set.
    cluster.nodes[1].stall_ms = 100;
    cluster.run_for(Duration::from_millis(50));
    stop_ticks_after_commit(&mut cluster);
    let start_time = cluster.time;
    let commands = vec![cluster.build_command(0, mine_ore(1))];
    let request = Request::Region(REGION_0, RegionRequest::ExecuteCommands(commands));
    cluster.execute_request(0, request).unwrap();
    let latency = cluster.time - start_time;
    assert!(latency < Duration::from_millis(35), "latency {latency:?}");
}

#[test]
fn kept_timer_leads_to_the_later_retransmission() {
    let mut cluster = start_linked_regions();
    // A timer is kept for about ten ticks, so the ticks stop at each of its ages.
    for tick_count in 1..=15 {
        cluster.is_ticking = true;
        cluster.run_for(Duration::from_millis(500 + 17 * tick_count));
        stop_ticks_after_commit(&mut cluster);
        // Region 1 does not tick again, so it acknowledges nothing and region 0 keeps probing.
        cluster.run_for(Duration::from_millis(50));
        let frame_count = cluster.get_core(0).get_metrics().sent_frame_count;
        cluster.nodes[1].stall_ms = 100;
        cluster.run_for(Duration::from_millis(250));
        assert!(
            cluster.get_core(0).get_metrics().sent_frame_count > frame_count,
            "tick_count {tick_count}: no frame was retransmitted"
        );
        cluster.nodes[1].stall_ms = 0;
    }
}
