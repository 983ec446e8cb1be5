//! The directory's replicated state machine.
//!
//! Invariant: a command is validated when it is applied, against the same state on every replica,
//! and a refused command changes nothing but the result of its key.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zinc_flux_ledger::audit::AuditResult;
use zinc_flux_ledger::limits::MAX_NAME_BYTES;
use zinc_flux_ledger::salvage::SalvageRecord;
use zinc_flux_ledger::world::{WorldDefinition, WorldError, WorldTopology};
use zinc_flux_ledger::{CheckpointMode, QuantityDefinition, QuantityId, RegionId};
use zinc_flux_replication::{GroupId, LogId, NodeId, encode_value};

use super::request_keys::{RequestKey, RequestKeys};
use super::topology::{TopologyCommand, TopologyState};
use crate::control::placement::{REPLICA_COUNT, Topology};
use crate::control::release::FormerNodes;
use crate::legacy::count_lossy_recoveries;
use crate::message::view_pages::PageKey;
use crate::message::{
    ArchiveRecord, AuditRecord, ClusterView, ControlError, Member, MemberState, NodeDescriptor,
    RegionPlacement, ReplicaNodes, ShardId, ShardPlacement, TokenRecord, WorldPlan, WorldSummary,
};

const MAX_TOKEN_COUNT: usize = 1024;
/// The number of latest audits that are all retained.
const RECENT_AUDIT_COUNT: usize = 64;
/// The number of older audits, at most one per hour, that are retained.
const HOURLY_AUDIT_COUNT: usize = 72;
const MILLISECONDS_PER_HOUR: u64 = 3_600_000;

#[derive(Default, Serialize, Deserialize)]
pub(in crate::control) struct DirectoryState {
    pub(super) view: ClusterView,
    /// What the world was created from.
    pub(super) plan: Option<Arc<WorldPlan>>,
    /// The latest allocated audit epoch.
    pub(super) epoch: u64,
    /// Retained audits, oldest first.
    pub(super) audits: VecDeque<AuditRecord>,
    #[serde(skip)]
    pub(super) changes: TopologyState,
    #[serde(skip)]
    pub(super) request_keys: RequestKeys,
    /// By quantity, the units with which the world started, plus the duplicates that an operator accepted.
    #[serde(skip)]
    pub(super) initial_totals: Option<Vec<u128>>,
    #[serde(skip)]
    pub(super) former_nodes: FormerNodes,
    /// The format that the world's creation or the latest finalized upgrade has activated, or 0.
    #[serde(skip)]
    pub(super) format_version: u8,
    #[serde(skip)]
    pub(super) archive: Option<ArchiveRecord>,
    /// Whether the recording was stopped, and no archiver has reported since.
    #[serde(skip)]
    pub(super) is_recording_stopped: bool,
    /// The salvages that have led to this world and that no archive has recorded, oldest first.
    #[serde(skip)]
    pub(super) salvages: Arc<Vec<SalvageRecord>>,
}

/// One entry of the directory's log.
#[derive(Serialize, Deserialize)]
pub(super) enum DirectoryCommand {
    /// Changes nothing. Only logs of formats 1 and 2 contain it.
    ConfirmLeadership,
    /// Raises the view's version above that of any view from an earlier term.
    BeginTerm,
    RegisterNode(NodeId, NodeDescriptor),
    SetMemberState(NodeId, MemberState),
    /// Creates a world of format 2. Logs of format 1 contain it too.
    Format2CreateWorld(Arc<WorldPlan>, Vec<ReplicaNodes>),
    StartWorld,
    /// Like `SetPlacements`, but records no sources of moves.
    Format2SetPlacements {
        changes: Vec<(GroupId, ReplicaNodes)>,
        is_pinned: bool,
    },
    /// Also validates the regions and borders with which the world was created.
    Format2AddQuantity(QuantityDefinition, u64),
    /// Like `CreateToken`, but accepts the secret of another token.
    Format2CreateToken(TokenRecord),
    RevokeToken(String),
    /// Allocates an epoch above both the latest one and `observed_epoch`, which is higher after a
    /// restore.
    AllocateEpoch {
        observed_epoch: u64,
    },
    RecordAudit(AuditRecord),
    /// Places the shards of the account registry, unless it has some.
    PlaceShards(Vec<ReplicaNodes>),
    ConfirmShard(ShardId),
    Format2RestoreWorld(Arc<WorldPlan>, Vec<ReplicaNodes>, Arc<WorldTopology>),
    Topology(TopologyCommand),
    /// Applies `plan` and stores its result, unless `key` has one.
    Keyed {
        key: RequestKey,
        /// The median of the replicas' clocks.
        unix_time_ms: u64,
        /// The command for the request, or the leader's refusal.
        plan: Result<Box<DirectoryCommand>, ControlError>,
    },
    AddQuantity(QuantityDefinition, u64),
    /// Appends those quantities of a region's registry that a lossy recovery has discarded. Only logs of format 3 contain it.
    RecoverQuantities(Vec<(QuantityDefinition, u64)>),
    /// Records that no region has a quantity that the directory lacks. Only logs of format 3 contain it.
    ConfirmQuantities,
    /// Sets the world's initial totals, unless it has some.
    SetInitialTotals(Vec<u128>),
    /// Abandons the attempt to create a shard, unless it is confirmed, and begins one on `nodes`.
    MoveUncreatedShard {
        shard: ShardId,
        nodes: ReplicaNodes,
        first_term: u64,
    },
    SetPlacements {
        changes: Vec<(GroupId, ReplicaNodes)>,
        is_pinned: bool,
    },
    /// Forgets the sources of each group that still has the given placement, or none.
    FinishMoves(Vec<(GroupId, Option<ReplicaNodes>)>),
    CreateWorld {
        plan: Arc<WorldPlan>,
        placements: Vec<ReplicaNodes>,
        /// Present if it differs from the plan's.
        topology: Option<Arc<WorldTopology>>,
        /// The latest format that all members support.
        format_version: u32,
    },
    CreateToken(TokenRecord),
    /// Holds quantities, each with its baseline and its duplicated units. Adds those units to each of
    /// the world's initial totals that still equals the baseline. Only logs of format 3 contain it.
    RaiseInitialTotals(Vec<(QuantityId, u128, u128)>),
    /// Sets the tokens of a salvaged world, unless the world's creation has begun.
    InheritTokens(Vec<TokenRecord>),
    /// Adds the draining and removed members of a salvaged world, once its creation has begun.
    InheritMembers(std::collections::BTreeMap<NodeId, Member>),
    SetCheckpointMode(String, CheckpointMode),
    /// Sets the results of a salvaged world's requests, unless the world's creation has begun.
    InheritResults(super::RequestResults),
    /// Activates the format `version`, unless a member is not among the `nodes` that support it.
    ActivateFormat {
        version: u8,
        nodes: std::collections::BTreeSet<NodeId>,
    },
    SetArchive(Option<ArchiveRecord>),
    /// Sets the salvages that have led to the world, unless its creation has begun.
    InheritSalvages(Vec<SalvageRecord>),
}

impl DirectoryCommand {
    /// Returns the command inside a `Keyed` one, and otherwise `self`.
    pub(super) fn strip_key(&self) -> &Self {
        match self {
            Self::Keyed {
                plan: Ok(command), ..
            } => command,
            _ => self,
        }
    }
}

impl DirectoryState {
    pub(in crate::control) fn encode_snapshot(&self) -> Bytes {
        let view = &self.view;
        encode_value(&(
            self,
            &view.shards,
            &view.regions,
            &view.removals,
            &self.changes,
            // The fields of format 3.
            (
                &self.request_keys,
                &self.initial_totals,
                self.changes.recovery.quantity_recovery_count,
                &view.move_sources,
                &self.changes.recovery.unverified_regions,
            ),
            &self.changes.recovery.node_check,
            // The fields of format 4.
            (&self.former_nodes, self.format_version, self.archive),
            (self.is_recording_stopped, &self.salvages),
        ))
    }

    /// Decodes a snapshot. One of format 1 ends before the shards, and one of format 2 after `changes`.
    /// An early one of format 3 lacks `node_check`.
    pub(super) fn decode_snapshot(snapshot: &[u8]) -> postcard::Result<Self> {
        let (mut state, remainder) = postcard::take_from_bytes::<Self>(snapshot)?;
        let view = &mut state.view;
        if !remainder.is_empty() {
            let (format_2_fields, remainder) = postcard::take_from_bytes(remainder)?;
            (view.shards, view.regions, view.removals, state.changes) = format_2_fields;
            if !remainder.is_empty() {
                let (format_3_fields, remainder) = postcard::take_from_bytes(remainder)?;
                (
                    state.request_keys,
                    state.initial_totals,
                    state.changes.recovery.quantity_recovery_count,
                    view.move_sources,
                    state.changes.recovery.unverified_regions,
                ) = format_3_fields;
                if !remainder.is_empty() {
                    let (node_check, remainder) = postcard::take_from_bytes(remainder)?;
                    state.changes.recovery.node_check = node_check;
                    if !remainder.is_empty() {
                        (
                            (state.former_nodes, state.format_version, state.archive),
                            (state.is_recording_stopped, state.salvages),
                        ) = postcard::from_bytes(remainder)?;
                    }
                }
            }
        } else if let Some(plan) = &state.plan {
            view.regions = (0..)
                .map(RegionId)
                .zip(std::mem::take(&mut view.format_1_regions))
                .collect();
            state.changes.topology = WorldTopology::from_definition(&plan.definition).into();
        }
        Ok(state)
    }

    /// Applies the log entry `version`.
    pub(super) fn apply_command(
        &mut self,
        version: LogId,
        command: DirectoryCommand,
    ) -> Result<(), ControlError> {
        match command {
            DirectoryCommand::Keyed {
                key,
                unix_time_ms,
                plan,
            } => {
                if let Some(result) = self.request_keys.find_result(key) {
                    return result;
                }
                self.request_keys.check_capacity(key, unix_time_ms)?;
                let result = plan.and_then(|command| self.apply_command(version, *command));
                self.request_keys.store_result(key, result)?
            }
            DirectoryCommand::ConfirmLeadership => {}
            DirectoryCommand::SetArchive(record) => {
                self.is_recording_stopped = record.is_none();
                // An archiver reports only after it has committed the world's lineage.
                if record.is_some() {
                    self.salvages = Arc::default();
                }
                self.archive = record.map(|record| record.merge(self.archive))
            }
            DirectoryCommand::ActivateFormat { version, nodes } => {
                self.activate_format(version, &nodes)?
            }
            DirectoryCommand::InheritTokens(tokens) => self.inherit_tokens(version, tokens),
            DirectoryCommand::InheritResults(results) => self.inherit_results(results),
            DirectoryCommand::InheritSalvages(salvages) => self.inherit_salvages(salvages),
            DirectoryCommand::InheritMembers(members) => self.inherit_members(version, members),
            DirectoryCommand::BeginTerm => self.view.mark_changed(PageKey::Header, version),
            DirectoryCommand::RegisterNode(node, descriptor) => {
                self.check_registration(node)?;
                let state = self
                    .view
                    .members
                    .get(&node)
                    .map_or(MemberState::Active, |member| member.state);
                self.set_member(version, node, Member { descriptor, state });
            }
            DirectoryCommand::SetMemberState(node, state) => {
                self.set_member_state(version, node, state)?
            }
            DirectoryCommand::Format2CreateWorld(plan, placements) => {
                self.create_world(version, plan, placements, None, 2)?
            }
            DirectoryCommand::Format2RestoreWorld(plan, placements, topology) => {
                self.create_world(version, plan, placements, Some(topology), 2)?
            }
            DirectoryCommand::CreateWorld {
                plan,
                placements,
                topology,
                format_version,
            } => self.create_world(version, plan, placements, topology, format_version)?,
            DirectoryCommand::Topology(command) => {
                self.changes
                    .apply_command(&mut self.view, version, command)?;
                self.former_nodes.drop_deleted_groups(&self.view)
            }
            DirectoryCommand::StartWorld => {
                self.update_world(version, |world| world.is_running = true)
            }
            DirectoryCommand::FinishMoves(moves) => self.view.finish_moves(version, &moves),
            DirectoryCommand::SetPlacements { changes, is_pinned } => {
                self.view.record_move_sources(version, &changes);
                self.set_placements(version, changes, is_pinned)
            }
            DirectoryCommand::Format2SetPlacements { changes, is_pinned } => {
                self.set_placements(version, changes, is_pinned)
            }
            DirectoryCommand::AddQuantity(quantity, escrow_bound) => self.add_quantity(
                version,
                quantity,
                escrow_bound,
                WorldDefinition::validate_quantities,
            )?,
            DirectoryCommand::Format2AddQuantity(quantity, escrow_bound) => {
                self.add_quantity(version, quantity, escrow_bound, WorldDefinition::validate)?
            }
            DirectoryCommand::RecoverQuantities(registry) => self.update_world(version, |world| {
                for (quantity, escrow_bound) in registry.into_iter().skip(world.quantities.len()) {
                    world.quantities.push(quantity);
                    world.escrow_bounds.push(escrow_bound);
                }
            }),
            DirectoryCommand::ConfirmQuantities => {
                self.changes.recovery.quantity_recovery_count = count_lossy_recoveries(version.term)
            }
            DirectoryCommand::SetCheckpointMode(quantity, mode) => {
                self.set_checkpoint_mode(version, &quantity, mode)?
            }
            DirectoryCommand::SetInitialTotals(totals) => {
                self.initial_totals.get_or_insert(totals);
            }
            DirectoryCommand::RaiseInitialTotals(totals) => self.raise_initial_totals(totals),
            DirectoryCommand::Format2CreateToken(token) => self.create_token(version, token)?,
            DirectoryCommand::CreateToken(token) => {
                self.require_unused_secret(&token)?;
                self.create_token(version, token)?
            }
            DirectoryCommand::RevokeToken(name) => {
                self.view.tokens.retain(|token| token.name != name);
                self.view.mark_changed(PageKey::Tokens, version);
            }
            DirectoryCommand::AllocateEpoch { observed_epoch } => {
                self.epoch = self.epoch.max(observed_epoch) + 1
            }
            DirectoryCommand::RecordAudit(record) => self.record_audit(record),
            DirectoryCommand::PlaceShards(placements) => self.place_shards(version, placements),
            DirectoryCommand::MoveUncreatedShard {
                shard,
                nodes,
                first_term,
            } => {
                let placement = self.view.shards.get(shard.0 as usize);
                if placement.is_some_and(|placement| !placement.is_created) {
                    self.update_shard(version, shard, |shard| shard.nodes = nodes);
                    let first_terms = &mut self.view.removals.first_terms;
                    first_terms.insert(RegionId(shard.get_group().0), first_term);
                    self.view.mark_changed(PageKey::Removals, version);
                }
            }
            DirectoryCommand::ConfirmShard(shard) => {
                self.update_shard(version, shard, |shard| shard.is_created = true)
            }
        }
        Ok(())
    }

    /// Iterates over the retained audits to which every region reported, oldest first.
    pub(super) fn iter_complete_audits(&self) -> impl DoubleEndedIterator<Item = &AuditResult> {
        let results = self.audits.iter().map(|record| &record.result);
        results.filter(|result| result.missing_regions.is_empty())
    }

    /// Returns `initial_totals`, or until they are set those of the oldest complete audit.
    pub(super) fn find_initial_totals(&self) -> Option<Vec<u128>> {
        self.initial_totals.clone().or_else(|| {
            let balances = self.iter_complete_audits().next()?.quantities.iter();
            Some(balances.map(|balance| balance.initial_total).collect())
        })
    }

    fn raise_initial_totals(&mut self, duplicated_totals: Vec<(QuantityId, u128, u128)>) {
        let Some(mut totals) = self.find_initial_totals() else {
            return;
        };
        for (quantity, baseline_total, duplicated_total) in duplicated_totals {
            let index = usize::from(quantity.0);
            totals.resize(totals.len().max(index + 1), 0);
            if totals[index] == baseline_total {
                totals[index] += duplicated_total;
            }
        }
        self.initial_totals = Some(totals);
    }

    /// Returns the world definition with every quantity added so far.
    pub(super) fn build_definition(&self) -> Result<WorldDefinition, ControlError> {
        let (Some(plan), Some(world)) = (&self.plan, &self.view.world) else {
            return Err(ControlError::Unavailable(
                "no world exists; `zinc-flux init` creates it".into(),
            ));
        };
        Ok(WorldDefinition {
            quantities: world.quantities.clone(),
            escrow_bounds: world.escrow_bounds.clone(),
            ..plan.definition.clone()
        })
    }

    pub(super) fn check_registration(&self, node: NodeId) -> Result<(), ControlError> {
        if self.view.directory_nodes.len() == 1
            && self.plan.is_some()
            && !self.view.members.contains_key(&node)
        {
            return Err(ControlError::Conflict(format!(
                "node {node} cannot join a one-node world; restore a backup on three or more nodes"
            )));
        }
        Ok(())
    }

    /// Returns whether the world of `plan` exists, and fails if another one does.
    pub(super) fn check_plan(&self, plan: &WorldPlan) -> Result<bool, ControlError> {
        let Some(existing) = &self.plan else {
            return Ok(false);
        };
        if existing.definition == plan.definition && existing.input_checksum == plan.input_checksum
        {
            return Ok(true);
        }
        Err(ControlError::Conflict(format!(
            "the cluster already holds world {:?}, created from another input",
            existing.definition.name
        )))
    }

    pub(super) fn set_member(&mut self, version: LogId, node: NodeId, member: Member) {
        if self.view.members.get(&node) != Some(&member) {
            self.view.members.insert(node, member);
            self.view.mark_changed(PageKey::for_member(node), version);
        }
    }

    pub(super) fn set_member_state(
        &mut self,
        version: LogId,
        node: NodeId,
        state: MemberState,
    ) -> Result<(), ControlError> {
        let member = self.view.get_member(node)?.clone();
        if state != MemberState::Active && member.state == MemberState::Active {
            let others = self
                .view
                .iter_members()
                .filter(|&(other, member)| other != node && member.state == MemberState::Active);
            let machine_count =
                Topology::new(&self.view.members).count_machines(others.map(|(other, _)| other));
            if machine_count < REPLICA_COUNT {
                return Err(ControlError::Conflict(format!(
                    "without node {node}, the active nodes span {machine_count} machines; replicas need {REPLICA_COUNT}, so add a node first"
                )));
            }
        }
        self.set_member(version, node, Member { state, ..member });
        Ok(())
    }

    fn create_world(
        &mut self,
        version: LogId,
        plan: Arc<WorldPlan>,
        placements: Vec<ReplicaNodes>,
        topology: Option<Arc<WorldTopology>>,
        format_version: u32,
    ) -> Result<(), ControlError> {
        if self.check_plan(&plan)? {
            return Ok(());
        }
        let definition = &plan.definition;
        self.format_version = format_version as u8;
        self.view.world = Some(WorldSummary {
            name: definition.name.clone(),
            is_running: false,
            format_version,
            quantities: definition.quantities.clone(),
            escrow_bounds: definition.get_escrow_bounds(),
            grid: definition.grid,
            host_parameters: definition.host_parameters.clone(),
        });
        self.view.mark_changed(PageKey::World, version);
        self.view.mark_changed(PageKey::Tokens, version);
        self.changes.topology =
            topology.unwrap_or_else(|| WorldTopology::from_definition(definition).into());
        for ((&id, shape), nodes) in self.changes.topology.regions.iter().zip(placements) {
            self.view.regions.insert(
                id,
                RegionPlacement {
                    nodes,
                    is_pinned: false,
                    neighbors: shape.borders.keys().copied().collect(),
                },
            );
            self.view.mark_changed(PageKey::for_region(id), version);
        }
        self.view.removals.regions = self.changes.topology.removed_regions.clone();
        for (&region, &heir) in &self.changes.topology.restored_heirs {
            self.view.removals.record_heir(region, heir);
        }
        if self.view.removals != Default::default() {
            self.view.mark_changed(PageKey::Removals, version);
        }
        self.plan = Some(plan);
        Ok(())
    }

    fn place_shards(&mut self, version: LogId, placements: Vec<ReplicaNodes>) {
        if self.view.shards.is_empty() {
            let is_created = false;
            let shards = placements
                .into_iter()
                .map(|nodes| ShardPlacement { nodes, is_created });
            self.view.shards = shards.collect();
            self.view.mark_changed(PageKey::Shards, version);
        }
    }

    fn update_shard(
        &mut self,
        version: LogId,
        shard: ShardId,
        update: impl FnOnce(&mut ShardPlacement),
    ) {
        if let Some(placement) = self.view.shards.get_mut(shard.0 as usize) {
            update(placement);
            self.view.mark_changed(PageKey::Shards, version);
        }
    }

    fn update_world(&mut self, version: LogId, update: impl FnOnce(&mut WorldSummary)) {
        if let Some(world) = &mut self.view.world {
            update(world);
            self.view.mark_changed(PageKey::World, version);
        }
    }

    fn set_placements(
        &mut self,
        version: LogId,
        changes: Vec<(GroupId, ReplicaNodes)>,
        is_pinned: bool,
    ) {
        for (group, nodes) in changes {
            self.former_nodes.record_change(&self.view, group, &nodes);
            if group == GroupId::DIRECTORY {
                self.view.directory_nodes = nodes;
                self.view.mark_changed(PageKey::Header, version);
            } else if let Some(shard) = ShardId::from_group(group) {
                self.update_shard(version, shard, |shard| shard.nodes = nodes);
            } else if let Some(region) = self.view.regions.get_mut(&RegionId(group.0))
                && (&region.nodes, region.is_pinned) != (&nodes, is_pinned)
            {
                (region.nodes, region.is_pinned) = (nodes, is_pinned);
                self.view
                    .mark_changed(PageKey::for_region(RegionId(group.0)), version);
            }
        }
    }

    fn add_quantity(
        &mut self,
        version: LogId,
        quantity: QuantityDefinition,
        escrow_bound: u64,
        validate_definition: fn(&WorldDefinition) -> Result<(), WorldError>,
    ) -> Result<(), ControlError> {
        let mut definition = self.build_definition()?;
        if let Some(id) = definition.find_quantity(&quantity.name) {
            let index = usize::from(id.0);
            if definition.quantities[index] == quantity
                && definition.escrow_bounds[index] == escrow_bound
            {
                return Ok(());
            }
            return Err(ControlError::Conflict(format!(
                "quantity {:?} exists with another definition",
                quantity.name
            )));
        }
        definition.quantities.push(quantity);
        definition.escrow_bounds.push(escrow_bound);
        validate_definition(&definition)
            .map_err(|error| ControlError::Invalid(error.to_string()))?;
        self.changes
            .topology
            .validate(definition.quantities.len())?;
        self.update_world(version, |world| {
            (world.quantities, world.escrow_bounds) =
                (definition.quantities, definition.escrow_bounds);
        });
        Ok(())
    }

    fn set_checkpoint_mode(
        &mut self,
        version: LogId,
        name: &str,
        mode: CheckpointMode,
    ) -> Result<(), ControlError> {
        self.view.require_running()?;
        let quantities = self.view.get_quantities();
        let index = (quantities.iter().position(|quantity| quantity.name == name))
            .ok_or_else(|| ControlError::Invalid(format!("quantity {name:?} is not registered")))?;
        if quantities[index].checkpoint_mode != mode {
            self.update_world(version, |world| {
                world.quantities[index].checkpoint_mode = mode
            });
            self.view.mark_changed(PageKey::CheckpointModes, version);
        }
        Ok(())
    }

    fn require_unused_secret(&self, token: &TokenRecord) -> Result<(), ControlError> {
        match (self.view.tokens.iter())
            .find(|other| other.secret_hash == token.secret_hash && other.name != token.name)
        {
            Some(TokenRecord { name, .. }) => Err(ControlError::Conflict(format!(
                "token {name:?} has this secret"
            ))),
            None => Ok(()),
        }
    }

    fn create_token(&mut self, version: LogId, token: TokenRecord) -> Result<(), ControlError> {
        let (tokens, name) = (&mut self.view.tokens, &token.name);
        if tokens.contains(&token) {
            return Ok(());
        }
        if name.is_empty() || name.len() > MAX_NAME_BYTES || name.contains(char::is_control) {
            return Err(ControlError::Invalid(format!(
                "token name {name:?} must have 1 to {MAX_NAME_BYTES} bytes and no control characters"
            )));
        }
        if tokens.iter().any(|existing| existing.name == *name) {
            return Err(ControlError::Conflict(format!("token {name:?} exists")));
        }
        if tokens.len() >= MAX_TOKEN_COUNT {
            return Err(ControlError::Conflict(format!(
                "the limit of {MAX_TOKEN_COUNT} tokens is reached"
            )));
        }
        tokens.push(token);
        self.view.mark_changed(PageKey::Tokens, version);
        Ok(())
    }

    fn record_audit(&mut self, record: AuditRecord) {
        let audits = &mut self.audits;
        audits.push_back(record);
        // Of two older records from one hour, the first stays unless only the second has a violation.
        if let Some(index) = audits.len().checked_sub(RECENT_AUDIT_COUNT + 2) {
            let (first, second) = (&audits[index], &audits[index + 1]);
            if first.unix_time_ms / MILLISECONDS_PER_HOUR
                == second.unix_time_ms / MILLISECONDS_PER_HOUR
            {
                let keeps_first =
                    first.result.violation_count > 0 || second.result.violation_count == 0;
                audits.remove(index + usize::from(keeps_first));
            }
        }
        if audits.len() > RECENT_AUDIT_COUNT + HOURLY_AUDIT_COUNT {
            audits.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_or_outdated_raise_of_initial_totals_changes_nothing() {
        let mut state = DirectoryState {
            initial_totals: Some(vec![20, 7]),
            ..DirectoryState::default()
        };
        for (baseline_total, expected_total) in [(20, 24), (20, 24), (24, 28), (20, 28)] {
            let totals = vec![(QuantityId(0), baseline_total, 4)];
            let command = DirectoryCommand::RaiseInitialTotals(totals);
            state.apply_command(LogId::default(), command).unwrap();
            state = DirectoryState::decode_snapshot(&state.encode_snapshot()).unwrap();
            assert_eq!(state.find_initial_totals(), Some(vec![expected_total, 7]));
        }
    }
}
