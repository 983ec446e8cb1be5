//! Whether the world survives the loss of a zone, which is a `rack`.

use std::collections::{BTreeMap, BTreeSet};

use crate::{ClusterProblem, ClusterStatus, GroupStatus, Severity};

const ZONE_COUNT: usize = 3;

/// The rack of each node, or else its machine.
struct Zones<'a>(BTreeMap<u32, (bool, &'a str)>);

impl Zones<'_> {
    fn count_zones<'n>(&self, nodes: impl IntoIterator<Item = &'n u32>) -> usize {
        BTreeSet::from_iter(nodes.into_iter().filter_map(|node| self.0.get(node))).len()
    }

    /// Returns whether two of the present or of the intended replicas of `group` share a zone.
    fn lacks_zone(&self, group: &GroupStatus) -> bool {
        [&group.replicas, &group.target_replicas]
            .into_iter()
            .any(|nodes| self.count_zones(nodes) < ZONE_COUNT)
    }
}

impl ClusterStatus {
    fn map_zones(&self) -> Option<Zones<'_>> {
        let zones = self.nodes.iter().map(|node| {
            let name = node.rack.as_ref().unwrap_or(&node.machine);
            (node.id, (node.rack.is_some(), name.as_str()))
        });
        (self.nodes.iter().any(|node| node.rack.is_some())).then(|| Zones(zones.collect()))
    }

    /// Counts the groups that lack a leader, or a healthy replica in each of three zones. Returns
    /// `None` if no node has a rack.
    pub fn count_zone_exposed_groups(&self) -> Option<usize> {
        let (zones, mut group_count) = (self.map_zones()?, 0);
        self.visit_groups(|group, _, _| {
            group_count += usize::from(
                group.leader.is_none()
                    || usize::from(group.healthy_replica_count) < ZONE_COUNT
                    || zones.lacks_zone(group),
            );
        });
        Some(group_count)
    }

    /// Lists the groups with two replicas in one zone, if the members span three.
    pub(super) fn find_zone_problem(&self) -> Option<ClusterProblem> {
        let zones =
            (self.map_zones()).filter(|zones| zones.count_zones(zones.0.keys()) >= ZONE_COUNT)?;
        let message = "two replicas share a rack, whose loss would need a salvage; they spread out once a third rack has a working, active node";
        let mut problem = ClusterProblem::new(Severity::Warning, message);
        self.visit_groups(|group, _, add_subject| {
            if group.replicas.len() >= ZONE_COUNT && zones.lacks_zone(group) {
                add_subject(&mut problem);
            }
        });
        (!problem.regions.is_empty() || !problem.groups.is_empty()).then_some(problem)
    }
}
