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

/// Returns the cumulative `applied - sent` of each cell pair, without some trailing zeros.
pub(super) fn list_net_flows(links: &[Link], quantity: usize) -> Vec<u64> {
    let mut flows = Vec::new();
    for_each_net_flow(links, quantity, |pair, _, flow| {
        flows.resize(pair, 0);
        flows.push(flow);
    });
    flows
}

/// The distinct border cells of a region. A cell can belong to several pairs.
#[derive(Clone, Debug, Default)]
pub(super) struct BorderCells {
    /// In ascending order.
    cells: Vec<u32>,
    /// The index in `cells` of each cell pair.
    indexes: Vec<u32>,
}

impl BorderCells {
    /// Includes the links that were appended since the previous call. After the removal of a link,
    /// start from the default value.
    pub fn update_cells(&mut self, links: &[Link]) -> &Self {
        if self.indexes.len() != count_pairs(links) {
            let pair_cells = links.iter().flat_map(|link| &link.local_cells);
            self.cells = pair_cells.clone().copied().collect();
            self.cells.sort_unstable();
            self.cells.dedup();
            let find_index = |cell| self.cells.partition_point(|other| other < cell) as u32;
            self.indexes = pair_cells.map(find_index).collect();
        }
        self
    }

    pub fn get_cells(&self) -> &[u32] {
        &self.cells
    }

    pub fn find_index(&self, cell: u32) -> Option<usize> {
        self.cells.binary_search(&cell).ok()
    }

    /// Returns the wrapping net flow into each cell since its pairs had `settled_flows`, of which
    /// missing elements are zero.
    pub fn sum_flows(&self, links: &[Link], quantity: usize, settled_flows: &[u64]) -> Vec<u64> {
        let mut sums = vec![0u64; self.cells.len()];
        for_each_net_flow(links, quantity, |pair, _, flow| {
            let sum = &mut sums[self.indexes[pair] as usize];
            let settled_flow = settled_flows.get(pair).copied().unwrap_or(0);
            *sum = sum.wrapping_add(flow.wrapping_sub(settled_flow));
        });
        sums
    }
}
