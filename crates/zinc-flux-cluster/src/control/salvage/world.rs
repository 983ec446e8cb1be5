//! Builds the salvaged world from what the nodes have returned. It is a pure function of that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use zinc_flux_ledger::salvage::{
    Adjustment, RegionLog, RegisteredAccount, SalvageInput, SalvageRecord, SalvagedCut,
    reconcile_logs,
};
use zinc_flux_ledger::world::{RegionParameters, WorldDefinition, WorldTopology};
use zinc_flux_ledger::{RegionId, RegionState, TickRate, WorldId};
use zinc_flux_replication::{GroupId, NodeId};

use super::message::NodeSurvey;
use super::plan::{ChosenLogs, list_risks};
use super::{DirectorySummary, GroupRisk, SalvageError};
use crate::control::placement::REPLICA_COUNT;
use crate::message::{
    ControlRequest, InheritedAccess, Member, MemberState, WorldPlan, WorldSummary,
};

/// The rate of a region without a replica, if no other region's is known either.
const FALLBACK_TICK_HZ: f64 = 1.0;

/// What a salvage has read and changed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SalvageReport {
    /// The nodes whose replicas were read.
    pub read_nodes: Vec<NodeId>,
    /// Every other member or listed node, with the cause.
    pub unread_nodes: BTreeMap<NodeId, String>,
    /// The groups that may have lost commits. If there is none and no adjustment, nothing is lost.
    pub risks: Vec<GroupRisk>,
    /// What the missing commits have duplicated or lost.
    pub adjustments: Vec<Adjustment>,
    /// The quantities' names, by ID.
    pub quantity_names: Vec<String>,
    /// The version and the description of each topology change that must be requested again.
    pub interrupted_changes: Vec<(u64, String)>,
}

impl SalvageReport {
    /// Returns whether the result may lack a commit.
    pub fn may_lose_data(&self) -> bool {
        !self.risks.is_empty() || !self.adjustments.is_empty()
    }
}

/// What the nodes need to continue as the successor of a salvaged world.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Succession {
    /// The salvaged world's ID, after those of the worlds that it succeeds.
    pub ancestor_ids: Vec<WorldId>,
    /// The world's seeds if all of them were read, and otherwise other nodes.
    pub seeds: BTreeMap<NodeId, String>,
    /// The number of nodes that a restore waits for.
    pub node_count: u32,
    /// The tokens, the members that are not active, the results of administrative requests, and the lineage.
    pub access: InheritedAccess,
}

/// The contents of a salvage's backup.
#[derive(Debug)]
pub struct SalvagedWorld {
    /// The world's definition, with every quantity.
    pub definition: WorldDefinition,
    /// The regions and borders.
    pub topology: WorldTopology,
    /// A balanced cut.
    pub states: BTreeMap<RegionId, RegionState>,
    /// What carries over besides the regions.
    pub succession: Succession,
    /// What was read and changed.
    pub report: SalvageReport,
}

impl SalvagedWorld {
    /// Returns the request that begins the world's restore, without the detour of a backup file.
    pub fn build_restore_request(&self) -> ControlRequest {
        let plan = WorldPlan {
            definition: self.definition.clone(),
            node_count: self.succession.node_count,
            initial_leaders: Vec::new(),
            input_checksum: 0,
        };
        let access = Arc::new(self.succession.access.clone());
        ControlRequest::BeginSuccessor(plan.into(), self.topology.clone().into(), access)
    }

    /// Returns the snapshot for `CreateRegion` of each region, by way of a backup's encoding.
    ///
    /// # Panics
    ///
    /// Panics if a state is no valid part of a backup.
    pub fn build_restore_snapshots(&self) -> BTreeMap<RegionId, Bytes> {
        let snapshots = self.states.iter().map(|(&region, state)| {
            let state = RegionState::decode_cut_snapshot(&state.encode_snapshot());
            let mut state = state.expect("a salvaged state is that of a cut");
            state.reset_for_restore();
            state.restore_topology(&self.topology);
            (region, state.encode_snapshot().into())
        });
        snapshots.collect()
    }
}

/// `report` has the nodes. `logs` has the contents of each region of `chosen_logs`.
pub(super) fn build_world(
    surveys: &BTreeMap<NodeId, NodeSurvey>,
    chosen_logs: &ChosenLogs,
    mut directory: DirectorySummary,
    (logs, registered_accounts): (BTreeMap<RegionId, RegionLog>, Vec<RegisteredAccount>),
    mut report: SalvageReport,
) -> Result<SalvagedWorld, SalvageError> {
    let world = directory.world.as_ref().ok_or(SalvageError::NoWorld)?;
    let mut definition =
        (directory.definition.clone()).unwrap_or_else(|| generate_grid(world, &logs));
    let is_damaged =
        |id: &RegionId| (chosen_logs.get(&GroupId(id.0))).is_none_or(|log| log.risk.is_some());
    let regions = directory.regions.iter().chain(logs.keys()).copied();
    let input = SalvageInput {
        damaged_regions: regions.filter(is_damaged).collect(),
        listed_regions: (directory.regions.iter())
            .map(|&region| (region, find_parameters(&directory, &definition, region)))
            .collect(),
        removed_regions: directory.removed_regions.clone(),
        heirs: directory.heirs.clone(),
        registry: (world.quantities.iter().cloned())
            .zip(world.escrow_bounds.iter().copied())
            .collect(),
        initial_totals: directory.initial_totals.clone(),
        topology_version: directory.topology.version,
        additions: directory.additions.clone(),
        logs,
        registered_accounts,
    };
    let cut = reconcile_logs(input)?;
    if definition.regions.is_empty() {
        derive_initial_regions(&mut definition, &cut);
    }
    (definition.quantities, definition.escrow_bounds) = cut.registry.iter().cloned().unzip();
    (definition.name, definition.grid) = (world.name.clone(), world.grid);
    definition.host_parameters = world.host_parameters.clone();

    // The cut may have undone the removal of a region, which the directory no longer lists.
    directory.regions.extend(cut.states.keys());
    report.risks = list_risks(chosen_logs, &directory);
    // An outdated directory still lists the regions that an heir has received since.
    report.risks.retain(|risk| {
        let region = RegionId(risk.group.0);
        !cut.topology.removed_regions.contains(region)
            || (cut.adjustments.iter()).any(|adjustment| adjustment.region == region)
    });
    let may_lack_commits = !cut.adjustments.is_empty()
        || (report.risks.iter()).any(|risk| risk.group != GroupId::DIRECTORY);
    let world_id = surveys.values().next().expect("a node was read").world_id;
    let record = SalvageRecord::new(&cut, world_id, directory.input_checksum, may_lack_commits);
    directory.salvages.push(record);
    report.adjustments = cut.adjustments;
    report.quantity_names = (definition
        .quantities
        .iter()
        .map(|quantity| quantity.name.clone()))
    .collect();
    let mut completed_versions = cut.completed_additions;
    let removals = directory.pending_removals.iter();
    completed_versions.extend(
        removals
            .filter(|(_, region)| !cut.states.contains_key(region))
            .map(|(version, _)| version),
    );
    report.interrupted_changes = directory.pending_changes.clone();
    (report.interrupted_changes).retain(|(version, _)| !completed_versions.contains(version));
    Ok(SalvagedWorld {
        definition,
        topology: cut.topology,
        states: cut.states,
        succession: plan_succession(surveys, directory, &completed_versions),
        report,
    })
}

/// Returns the regions and borders of the world's grid, or none if it has no grid.
fn generate_grid(world: &WorldSummary, logs: &BTreeMap<RegionId, RegionLog>) -> WorldDefinition {
    let state = (logs.values()).find_map(|log| log.decode_state().ok());
    let fallback_rate = TickRate::from_hz(FALLBACK_TICK_HZ).expect("the rate is valid");
    let tick_rate = state.map_or(fallback_rate, |state| state.get_tick_rate());
    // The initial borders need no room for later quantities.
    let quantities = world.quantities.iter().take(1).cloned().collect();
    let definition = (world.grid.as_ref())
        .and_then(|grid| WorldDefinition::generate(&world.name, quantities, grid, tick_rate).ok());
    definition.unwrap_or_default()
}

/// Gives `definition` the regions with consecutive IDs from 0, or one region, and their borders.
fn derive_initial_regions(definition: &mut WorldDefinition, cut: &SalvagedCut) {
    let states = Vec::from_iter((0..).map_while(|id| cut.states.get(&RegionId(id))));
    let first_state = cut.states.values().take(usize::from(states.is_empty()));
    let parameters = (states.iter().copied().chain(first_state)).map(|state| RegionParameters {
        cell_count: state.get_cell_count(),
        tick_rate: state.get_tick_rate(),
    });
    definition.regions = parameters.collect();
    for state in &states {
        let links = state.get_definition().links.into_iter();
        for link in links.filter(|link| link.peer < state.get_id()) {
            let pairs = link.peer_cells.into_iter().zip(link.local_cells);
            definition.add_border([link.peer, state.get_id()], pairs.map(Into::into).collect());
        }
    }
}

fn find_parameters(
    directory: &DirectorySummary,
    definition: &WorldDefinition,
    region: RegionId,
) -> Option<(u32, TickRate)> {
    let initial = definition.regions.get(region.0 as usize);
    let cell_count = (directory
        .topology
        .regions
        .get(&region)
        .map(|shape| shape.cell_count))
    .or(initial.map(|parameters| parameters.cell_count))?;
    Some((
        cell_count,
        initial.or(definition.regions.first())?.tick_rate,
    ))
}

fn plan_succession(
    surveys: &BTreeMap<NodeId, NodeSurvey>,
    directory: DirectorySummary,
    completed_versions: &[u64],
) -> Succession {
    let mut members = directory.members;
    let get_state = |node| members.get(node).map(|member| member.state);
    let nodes = (surveys.iter()).filter(|(node, _)| get_state(node) != Some(MemberState::Removed));
    let nodes = Vec::from_iter(nodes.map(|(_, survey)| survey));
    let first = surveys.values().next().expect("a node was read");
    let min_node_count = if first.seeds.is_empty() {
        1
    } else {
        REPLICA_COUNT
    };
    let seeds = choose_seeds(&nodes, &first.seeds)
        .unwrap_or_else(|| include_read_seed(&nodes, first.seeds.clone(), &members));
    members.retain(|_, member| member.state != MemberState::Active);
    Succession {
        ancestor_ids: [&first.ancestor_ids[..], &[first.world_id]].concat(),
        seeds,
        node_count: nodes.len().max(min_node_count) as u32,
        access: InheritedAccess {
            tokens: directory.tokens,
            request_results: directory.request_results.encode(completed_versions),
            members,
            salvages: directory.salvages,
        },
    }
}

/// The creation of a world needs every seed. Replaces `seeds` if one of them is not among `nodes`, or
/// returns `None` if those span too few machines. It prefers distinct racks, and then present seeds.
fn choose_seeds(
    nodes: &[&NodeSurvey],
    seeds: &BTreeMap<NodeId, String>,
) -> Option<BTreeMap<NodeId, String>> {
    let is_seed = |node: &NodeSurvey| seeds.contains_key(&node.node_id);
    if nodes.iter().filter(|node| is_seed(node)).count() == seeds.len() {
        return Some(seeds.clone());
    }
    let (mut machines, mut racks, mut new_seeds) =
        (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
    while new_seeds.len() < REPLICA_COUNT {
        let candidates = (nodes.iter()).filter(|node| !machines.contains(&node.descriptor.machine));
        let node = candidates
            .min_by_key(|node| (racks.contains(&node.descriptor.rack), !is_seed(node)))?;
        machines.insert(&node.descriptor.machine);
        racks.insert(&node.descriptor.rack);
        new_seeds.insert(node.node_id, node.descriptor.peer_address.clone());
    }
    Some(new_seeds)
}

/// The creation of a successor also needs a seed that has been read. Unless `seeds` has one, the first
/// of `nodes` replaces the seed on its machine, or else the last.
fn include_read_seed(
    nodes: &[&NodeSurvey],
    mut seeds: BTreeMap<NodeId, String>,
    members: &BTreeMap<NodeId, Member>,
) -> BTreeMap<NodeId, String> {
    if let Some(node) = nodes.first()
        && nodes.iter().all(|node| !seeds.contains_key(&node.node_id))
    {
        let shares_machine = |id: &NodeId| {
            (members.get(id)).is_some_and(|seed| seed.descriptor.machine == node.descriptor.machine)
        };
        let replaced_seed = seeds.keys().copied().max_by_key(shares_machine);
        seeds.retain(|&id, _| Some(id) != replaced_seed);
        seeds.insert(node.node_id, node.descriptor.peer_address.clone());
    }
    seeds
}
