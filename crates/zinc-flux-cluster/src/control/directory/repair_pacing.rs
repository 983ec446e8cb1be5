//! Spreads the repairs after the loss of a rack over time.
//!
//! Every group then needs a copy, on the machines that have just taken over the lost rack's work. A third
//! replica in the two other racks does not let a group survive the loss of one more.
//! Invariant: a repair that is stuck delays the others by at most [`MAX_REPAIR_DURATION`].

use std::time::Duration;

use zinc_flux_replication::{GroupId, NodeId};

use crate::control::observations::Observations;
use crate::control::placement::{REPLICA_COUNT, Topology};
use crate::message::ClusterView;

/// The groups that may be moving per live machine, or the minimum.
const REPAIRS_PER_MACHINE: usize = 32;
const MIN_REPAIR_LIMIT: usize = 1024;
/// The limit is divided by this while the median node's ticks are late.
const LATE_DIVISOR: usize = 8;
/// A move that has taken longer no longer counts.
const MAX_REPAIR_DURATION: Duration = Duration::from_secs(10);

/// Returns how many further repairs may begin, or `None` unless only `rack_count` racks are alive of at least
/// three. `changes` has the time of each recent placement change.
pub(super) fn count_permitted_repairs(
    view: &ClusterView,
    observations: &Observations,
    topology: &Topology,
    rack_count: usize,
    changes: impl Iterator<Item = (GroupId, Duration)>,
) -> Option<usize> {
    let mut nodes: Vec<NodeId> = view.iter_members().map(|(node, _)| node).collect();
    if rack_count == REPLICA_COUNT || topology.count_racks(&nodes) < REPLICA_COUNT {
        return None;
    }
    nodes.retain(|&node| observations.get_live_report(node).is_some());
    let mut limit = MIN_REPAIR_LIMIT.max(REPAIRS_PER_MACHINE * topology.count_machines(nodes));
    if observations.is_median_node_late() {
        limit /= LATE_DIVISOR;
    }
    let moving_groups = changes.filter(|&(group, time)| {
        observations.now < time + MAX_REPAIR_DURATION
            && (view.find_group_nodes(group))
                .is_some_and(|nodes| !observations.is_placed_on(group, nodes))
    });
    Some(limit.saturating_sub(moving_groups.count()))
}
