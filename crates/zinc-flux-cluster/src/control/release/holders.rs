//! The nodes that must answer before a release, because they may hold a later set of voters.
//!
//! A survivor's old disk can hide that the group has moved. Invariant: each node that has ever held
//! a voter of a group is in its placement or among its [`FormerNodes`]. The current placement alone
//! is not enough, because it can return to the survivors while the group stays elsewhere.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use zinc_flux_replication::{GroupId, NodeId};

use crate::message::{ClusterView, ReplicaNodes};

/// The first format whose directory records the former nodes from the world's creation on.
const FIRST_RECORDING_FORMAT: u32 = 4;

/// By group, the members that a committed placement has named and a later one has not.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::control) struct FormerNodes(BTreeMap<GroupId, ReplicaNodes>);

/// No committed state can describe a directory without a quorum.
fn is_recorded(view: &ClusterView, group: GroupId) -> bool {
    let format_version = view.world.as_ref().map(|world| world.format_version);
    group != GroupId::DIRECTORY && format_version >= Some(FIRST_RECORDING_FORMAT)
}

impl FormerNodes {
    /// Records the nodes of `view` that `group` leaves for `new_nodes`.
    pub fn record_change(&mut self, view: &ClusterView, group: GroupId, new_nodes: &[NodeId]) {
        let nodes = (view.find_group_nodes(group)).filter(|_| is_recorded(view, group));
        for &node in nodes.into_iter().flatten() {
            if !new_nodes.contains(&node) {
                let former_nodes = self.0.entry(group).or_default();
                if !former_nodes.contains(&node) {
                    former_nodes.push(node);
                }
            }
        }
    }

    /// Forgets the groups that `view` lacks.
    pub fn drop_deleted_groups(&mut self, view: &ClusterView) {
        (self.0).retain(|&group, _| view.find_group_nodes(group).is_some());
    }

    /// Returns the members that may hold a voter of `group`.
    pub fn list_holders(&self, view: &ClusterView, group: GroupId) -> BTreeSet<NodeId> {
        let members = view.iter_members().map(|(node, _)| node);
        if !is_recorded(view, group) {
            return members.collect();
        }
        let sets = [self.0.get(&group), view.find_group_nodes(group)];
        (members.filter(|node| sets.iter().flatten().any(|nodes| nodes.contains(node)))).collect()
    }
}

/// Returns the racks of which `is_live` selects no member.
pub(in crate::control) fn list_silent_racks(
    view: &ClusterView,
    is_live: impl Fn(NodeId) -> bool,
) -> BTreeSet<String> {
    let mut live_states = BTreeMap::<&String, bool>::new();
    for (node, member) in view.iter_members() {
        if let Some(rack) = &member.descriptor.rack {
            *live_states.entry(rack).or_default() |= is_live(node);
        }
    }
    let silent_racks = live_states.into_iter().filter(|&(_, is_live)| !is_live);
    silent_racks.map(|(rack, _)| rack.clone()).collect()
}

/// Returns the `silent_holders` that prevent a release without `lost_nodes`.
///
/// An operator who releases a group from a silent voter declares its machine lost, or its rack if all
/// of that is silent. A later voter there would be a second faulty disk beside the old one.
pub(in crate::control) fn list_unverified_nodes(
    view: &ClusterView,
    silent_holders: &BTreeSet<NodeId>,
    lost_nodes: &[NodeId],
    silent_racks: &BTreeSet<String>,
) -> Vec<NodeId> {
    let find_descriptor = |node| view.members.get(node).map(|member| &member.descriptor);
    let silent_voters = (lost_nodes.iter()).filter(|node| silent_holders.contains(node));
    let lost_descriptors = Vec::from_iter(silent_voters.filter_map(find_descriptor));
    let is_lost = |node| {
        find_descriptor(node).is_some_and(|descriptor| {
            let silent_rack =
                (descriptor.rack.as_ref()).filter(|rack| silent_racks.contains(*rack));
            lost_descriptors.iter().any(|lost| {
                lost.machine == descriptor.machine
                    || (silent_rack.is_some() && lost.rack.as_ref() == silent_rack)
            })
        })
    };
    (silent_holders.iter().filter(|node| !is_lost(node)).copied()).collect()
}
