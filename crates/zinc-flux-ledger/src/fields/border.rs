//! The flow over a region's borders, as its lane counters state it.
//!
//! A transfer changes only its lane counter, which is contiguous in memory. The scattered border
//! cells of a logged field take the flow once per checkpoint.

use crate::Direction;
use crate::state::Link;

/// Returns the number of cell pairs of all `links`.
pub(super) fn count_pairs(links: &[Link]) -> usize {
    links.iter().map(Link::get_pair_count).sum()
}

/// Returns the cumulative `applied - sent` of `quantity`, modulo 2^128.
pub(super) fn sum_net_flow(links: &[Link], quantity: usize) -> u128 {
    links.iter().fold(0, |total, link| {
        total
            .wrapping_add(link.inbound.counters.get_lane_total(quantity))
            .wrapping_sub(link.outbound.counters.get_lane_total(quantity))
    })
}

/// Calls `visit(pair, cell, flow)` with the cumulative, wrapping `applied - sent` of each cell pair,
/// except on links that have never carried `quantity`. Pairs are numbered across all `links`.
pub(super) fn for_each_net_flow(
    links: &[Link],
    quantity: usize,
    mut visit: impl FnMut(usize, u32, u64),
) {
    let mut first_pair = 0;
    for link in links {
        let directions = [Direction::Inbound, Direction::Outbound];
        let has_lanes = |direction| {
            link.get_end(direction)
                .counters
                .get_lanes(quantity)
                .is_some()
        };
        if directions.into_iter().any(has_lanes) {
            let [applied, sent] = directions.map(|end| link.get_lanes_or_zeros(end, quantity));
            let flows =
                (applied.iter().zip(sent)).map(|(applied, &sent)| applied.wrapping_sub(sent));
            for (pair, (&cell, flow)) in link.local_cells.iter().zip(flows).enumerate() {
                visit(first_pair + pair, cell, flow);
            }
        }
        first_pair += link.get_pair_count();
    }
}
