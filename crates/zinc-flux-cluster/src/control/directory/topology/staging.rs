//! Builds and places the regions that are added to a running world.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use zinc_flux_ledger::limits::{MAX_CELL_COUNT, MAX_NAME_BYTES};
use zinc_flux_ledger::world::CellDestination;
use zinc_flux_ledger::{HistoryContext, RegionContents, RegionDefinition, RegionState};
use zinc_flux_replication::NodeId;

use crate::context::Context;
use crate::control::observations::Observations;
use crate::control::placement::{REPLICA_COUNT, Topology};
use crate::legacy::count_lossy_recoveries;
use crate::message::{
    ClusterView, MAX_TOPOLOGY_CHANGE_BYTES, MemberState, NewRegion, ReplicaNodes, TopologyChange,
    get_group_id,
};

/// Returns the state of `region` without its accounts, which need claims, and without links.
pub(super) fn build_state(view: &ClusterView, region: &NewRegion) -> Result<RegionState, String> {
    let definition = RegionDefinition {
        id: region.id,
        cell_count: region.cell_count,
        tick_rate: region.tick_rate,
        quantities: view.get_quantities().to_vec(),
        links: Vec::new(),
        host_parameters: (view.world.as_ref())
            .map(|world| world.host_parameters.clone())
            .unwrap_or_default(),
    };
    let contents = RegionContents {
        columns: region.contents.columns.clone(),
        accounts: BTreeMap::new(),
        state: region.contents.state.clone(),
    };
    let mut state = RegionState::new(&definition, contents)
        .map_err(|error| format!("region {}: {error}", region.id))?;
    if let Some(rates) = region.wake_rates {
        state.import_wake_rates(rates);
    }
    Ok(state)
}

/// Makes the new region `state` skip its numbers if a restore or a lossy recovery may have discarded
/// an addition with the same ID. Each region of a restored world reports the restore.
pub(super) fn continue_history(
    context: &mut Context,
    view: &ClusterView,
    observations: &Observations,
    state: &mut RegionState,
) -> Result<(), String> {
    let mut statuses = (view.iter_regions())
        .filter_map(|(region, _)| observations.get_region_status(get_group_id(region)))
        .peekable();
    statuses.peek().ok_or("no other region has reported yet")?;
    if count_lossy_recoveries(view.version.term) > 0
        || statuses.any(|status| status.has_discarded_history)
    {
        state.skip_discarded_numbers(HistoryContext {
            recovery_count: 0,
            is_unreplicated: context.config.seed_peers.is_empty(),
            unix_time: context.now.unix,
            random_bits: context.random.u64(..),
        });
    }
    Ok(())
}

/// Checks what does not depend on the topology: the size, the reason and the regions' contents.
pub(in super::super) fn validate_contents(
    view: &ClusterView,
    change: &TopologyChange,
) -> Result<(), String> {
    if let TopologyChange::RemoveRegion {
        destination: CellDestination::Map(cells),
        ..
    } = change
        && cells.len() > MAX_CELL_COUNT
    {
        return Err(format!(
            "the cell map has {} entries, above the limit of {MAX_CELL_COUNT}",
            cells.len()
        ));
    }
    let TopologyChange::Add {
        regions,
        borders,
        reason,
    } = change
    else {
        return Ok(());
    };
    if regions.is_empty() && borders.is_empty() {
        return Err("the addition has no region and no border".to_owned());
    }
    if !(1..=MAX_NAME_BYTES).contains(&reason.len()) {
        return Err(format!(
            "reason has {} bytes; expected 1 to {MAX_NAME_BYTES}",
            reason.len()
        ));
    }
    let byte_count = postcard::experimental::serialized_size(change).unwrap_or(usize::MAX);
    if byte_count > MAX_TOPOLOGY_CHANGE_BYTES {
        return Err(format!(
            "the addition has {byte_count} bytes, above the limit of {MAX_TOPOLOGY_CHANGE_BYTES}; divide it"
        ));
    }
    let mut account_regions = BTreeMap::new();
    for region in regions {
        let (id, quantity_count) = (region.id, view.get_quantities().len());
        (region.contents.validate(region.cell_count, quantity_count))
            .map_err(|cause| format!("region {id}: {cause}"))?;
        for account in region.contents.accounts.keys() {
            if let Some(other_id) = account_regions.insert(account, id) {
                return Err(format!(
                    "account {account} is in regions {other_id} and {id}"
                ));
            }
        }
    }
    Ok(())
}

pub(in super::super) fn is_usable(
    view: &ClusterView,
    observations: &Observations,
    node: NodeId,
) -> bool {
    view.members[&node].state == MemberState::Active && observations.can_store_replicas(node)
}

/// Returns the nodes of a new region, or `None` if no quorum is usable. It takes those of an existing
/// region, or else of the directory, so it spans failure domains as those do and adds no connection.
/// `other_leaders` are the leaders of other new regions.
pub(super) fn choose_nodes(
    view: &ClusterView,
    observations: &Observations,
    other_leaders: impl Iterator<Item = NodeId>,
) -> Option<ReplicaNodes> {
    let sets = view.regions.values().map(|region| &region.nodes);
    let mut leader_counts = BTreeMap::<NodeId, usize>::new();
    for leader in sets.clone().map(|nodes| nodes[0]).chain(other_leaders) {
        *leader_counts.entry(leader).or_default() += 1;
    }
    let topology = Topology::new(&view.members);
    let rank_set = |nodes: &ReplicaNodes| {
        let mut nodes = nodes.clone();
        let is_unusable = |node: &NodeId| !is_usable(view, observations, *node);
        nodes.sort_by_key(is_unusable);
        nodes.truncate(REPLICA_COUNT);
        let unusable_count = nodes.iter().copied().filter(is_unusable).count();
        let rack_count = Reverse(topology.count_racks(&nodes));
        (2 * unusable_count < nodes.len()).then(|| {
            (
                rack_count,
                unusable_count,
                leader_counts.get(&nodes[0]),
                nodes,
            )
        })
    };
    let best_set = sets.filter_map(rank_set).min();
    Some(best_set.or_else(|| rank_set(&view.directory_nodes))?.3)
}
