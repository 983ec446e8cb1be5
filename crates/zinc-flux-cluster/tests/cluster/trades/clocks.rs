//! Offers in a region that knows two clocks, of which one is wrong.

use std::time::Duration;

use super::{ACCEPT, BUYER, SELLER, build_carry, build_offer, start_market};
use crate::harness::TestCluster;

/// Restarts nodes 0 and 1 while node 2 is down, so that each knows only the clocks of both.
fn restart_without_third_clock(cluster: &mut TestCluster, clock_offset_s: i64) {
    cluster.kill_process(2);
    cluster.run_for(Duration::from_secs(1));
    cluster.nodes[0].clock_offset_s = clock_offset_s;
    for node in [1, 0] {
        cluster.kill_process(node);
        cluster.start_node(node);
        cluster.run_for(Duration::from_secs(2));
    }
}

#[test]
fn one_of_two_clocks_that_is_ahead_expires_no_offer() {
    let mut cluster = start_market();
    cluster.apply_command(8, [build_carry(BUYER, 0)]);
    cluster.apply_command(0, [build_offer(3600)]);
    restart_without_third_clock(&mut cluster, 7200);
    cluster.apply_command(0, [ACCEPT]);
    cluster.wait_for_holdings([129, 71], BUYER);
}

#[test]
fn one_of_two_clocks_that_is_behind_shortens_no_new_offer() {
    let mut cluster = start_market();
    restart_without_third_clock(&mut cluster, -7200);
    cluster.apply_command(0, [build_offer(5)]);
    cluster.run_for(Duration::from_secs(4));
    assert_eq!(cluster.read_account(BUYER).offers.count_offers(), 1);
    cluster.wait_for_holdings([100, 100], SELLER);
}
