//! Keeps a node's sweeps from sending faster than its peers process their messages.
//!
//! Invariant: at most `WINDOW_SLICE_COUNT` full slices are unacknowledged by a reachable peer, apart
//! from one more per `ACKNOWLEDGEMENT_TIMEOUT`. Connections keep the order of messages, so an
//! acknowledgement means that the peer has handled the messages of the earlier slices.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::NodeId;
use crate::message::NodeMessage;
use crate::peers::Peers;

const WINDOW_SLICE_COUNT: u64 = 8;
/// A lost acknowledgement delays the next slice by this much.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct SliceWindow {
    slice_count: u64,
    last_slice_time: Duration,
    /// The latest slice that each peer with unacknowledged ones has handled.
    acknowledged_counts: BTreeMap<NodeId, u64>,
}

impl SliceWindow {
    /// Asks the reachable peers to acknowledge a slice that has used up a budget.
    pub fn end_full_slice(&mut self, now: Duration, peers: &mut Peers) {
        let nodes = (peers.iter_monitored_nodes()).filter(|&node| peers.is_reachable(node));
        let nodes = Vec::from_iter(nodes);
        (self.acknowledged_counts).retain(|node, _| nodes.contains(node));
        for node in nodes {
            (self.acknowledged_counts.entry(node)).or_insert(self.slice_count);
            peers.push_message(node, &NodeMessage::SliceEnd(self.slice_count + 1));
        }
        (self.slice_count, self.last_slice_time) = (self.slice_count + 1, now);
    }

    pub fn record_acknowledgement(&mut self, node: NodeId, slice_count: u64) {
        if slice_count == self.slice_count {
            self.acknowledged_counts.remove(&node);
        } else if slice_count < self.slice_count
            && let Some(count) = self.acknowledged_counts.get_mut(&node)
        {
            *count = slice_count.max(*count);
        }
    }

    /// Returns the earliest time of the next slice.
    pub fn get_opening_time(&self, peers: &Peers) -> Duration {
        let is_full = self.acknowledged_counts.iter().any(|(&node, count)| {
            self.slice_count - count >= WINDOW_SLICE_COUNT && peers.is_reachable(node)
        });
        match is_full {
            true => self.last_slice_time + ACKNOWLEDGEMENT_TIMEOUT,
            false => Duration::ZERO,
        }
    }
}
