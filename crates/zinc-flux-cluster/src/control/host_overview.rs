//! Adds the remote hosts to the status of a world of storage nodes.

use std::collections::BTreeMap;

use crate::message::{ClusterStatus, HostDescriptor, HostOverview};

/// Lists `hosts`, each with whether it drains, and attributes the regions' ticks to them instead of the nodes.
pub(super) fn add_hosts<'a>(
    status: &mut ClusterStatus,
    hosts: impl Iterator<Item = (&'a HostDescriptor, bool)>,
) {
    let mut hosts = BTreeMap::from_iter(hosts.map(|(descriptor, is_draining)| {
        let host = HostOverview {
            descriptor: descriptor.clone(),
            is_draining,
            region_count: 0,
            tick_load: 0.0,
            is_overloaded: false,
        };
        (descriptor.id, host)
    }));
    for region in &mut status.regions {
        let holder = region.status.as_ref().and_then(|status| status.host);
        region.is_overloaded &= holder.is_some();
        if let Some(host) = holder.and_then(|id| hosts.get_mut(&id)) {
            host.region_count += 1;
            host.tick_load += region.tick_load;
            host.is_overloaded |= region.is_overloaded;
        }
    }
    for node in &mut status.nodes {
        (node.tick_load, node.is_overloaded) = (0.0, false);
    }
    let mut hosts = Vec::from_iter(hosts.into_values());
    hosts.sort_by(|first, second| first.descriptor.name.cmp(&second.descriptor.name));
    status.hosts = Some(hosts);
}
