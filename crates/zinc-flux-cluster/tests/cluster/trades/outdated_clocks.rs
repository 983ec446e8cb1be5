//! Offers in a region whose leader has an outdated reading of a clock that has been corrected.

use std::time::Duration;

use super::{ACCEPT, BUYER, SELLER, build_offer, build_put, build_source};
use crate::harness::TestCluster;
use crate::player::REGION_0;

#[test]
fn outdated_reading_and_one_wrong_clock_shorten_no_offer() {
    for clock_offset_s in [7200, -7200] {
        let mut cluster = TestCluster::with_world(3, 1, 1.0);
        let sources = [SELLER, BUYER].map(|account| build_source(account, 100));
        for operation in sources.into_iter().chain([build_put(SELLER, "sword", 5)]) {
            assert_eq!(cluster.execute_batch(REGION_0, vec![operation]), [Ok(None)]);
        }
        cluster.nodes[2].clock_offset_s = clock_offset_s;
        cluster.run_for(Duration::from_secs(3));
        cluster.kill_process(2);
        cluster.run_for(Duration::from_secs(8));

        // A time that is ahead expires an earlier offer, and one that is behind backdates a new one.
        let leader = cluster.wait_for_leader(REGION_0) as usize;
        for (offset_s, operation) in [
            (clock_offset_s.min(0), build_offer(600)),
            (clock_offset_s.max(0), ACCEPT),
        ] {
            cluster.nodes[leader].clock_offset_s = offset_s;
            cluster.run_for(Duration::from_secs(3));
            let outcomes = cluster.execute_batch(REGION_0, vec![operation]);
            assert_eq!(outcomes, [Ok(None)], "clock_offset_s is {clock_offset_s}");
        }
    }
}
