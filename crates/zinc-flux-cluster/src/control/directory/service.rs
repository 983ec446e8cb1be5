//! Translates operators' requests into directory commands, and the resulting state into responses.

use std::sync::Arc;

use zinc_flux_ledger::limits::MAX_ACCOUNT_COUNT;
use zinc_flux_ledger::world::{CellDestination, TopologyError, WorldTopology};
use zinc_flux_ledger::{
    CommandKey, HistoryContext, QuantityDefinition, QuantityId, RegionId, Removal,
};
use zinc_flux_replication::{GroupId, NodeId};

use super::leader::{DirectoryLeader, propose_command};
use super::request_keys::RequestKey;
use super::state::{DirectoryCommand, DirectoryState};
use super::topology::{
    CheckResult, TopologyCommand, is_usable, skip_discarded_versions, validate_contents,
};
use crate::clocks::GroupClock;
use crate::config::NodeRole;
use crate::context::Context;
use crate::control::observations::LIVENESS_TIMEOUT;
use crate::control::overview::build_status;
use crate::control::placement::{
    REPLICA_COUNT, Topology, choose_directory_nodes, form_replica_sets, place_new_world,
    place_on_storage_nodes,
};
use crate::control::protocol::{Outcome, format_nodes};
use crate::message::AnyControlRequest::{self, Peer, Public};
use crate::message::peer::{PeerRequest, PeerResponse};
use crate::message::{
    ClusterStatus, ClusterView, ControlError, ControlRequest, ControlResponse, CreationProgress,
    MemberState, Remedy, ReplicaNodes, RequestError, TopologyChange, WorldInput, is_region_group,
};
use crate::request::ReplyTo;

const UNFINISHED_RECOVERY_CAUSE: &str = "an earlier release has not finished a lossy recovery of the directory, so audits, backups, and changes of regions, borders and quantities are refused; run `zinc-flux salvage --dry-run`";

/// A request whose result the directory stores under a key.
pub(super) struct ChangeRequest {
    pub reply_to: ReplyTo,
    key: RequestKey,
    request: ControlRequest,
}

/// Returns the version of the topology change of `request`, if it is accepted and recent.
fn find_change_version(
    state: &DirectoryState,
    request: &ControlRequest,
) -> Result<Option<u64>, ControlError> {
    match request {
        ControlRequest::ChangeTopology { key, change }
        | ControlRequest::RefuseTopologyChange {
            key,
            change: Some(change),
            ..
        } => state.changes.find_version(*key, change),
        _ => Ok(None),
    }
}

impl DirectoryLeader {
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        state: &DirectoryState,
        reply_to: ReplyTo,
        request: AnyControlRequest,
    ) -> Outcome {
        self.observations.now = context.now.monotonic;
        let view = &state.view;
        let (checksum, request) = match request {
            Public(ControlRequest::WithChecksum(checksum, request)) => {
                (Some(checksum), Public(*request))
            }
            request => (None, request),
        };
        let build_change = |key: RequestKey, request| ChangeRequest {
            reply_to,
            key: key.with_checksum(checksum),
            request,
        };
        let command = match request {
            Peer(PeerRequest::SubmitReport(descriptor, report)) => {
                return self.handle_report(context, state, reply_to.node, *descriptor, *report);
            }
            Peer(PeerRequest::PlaceWorld(ref input)) if !state.check_plan(&input.plan)? => {
                self.plan_world(context, view, input)?
            }
            Public(ControlRequest::Keyed(key, request)) => {
                let key = RequestKey::new(key, Some(&request));
                return self.propose_change(context, state, build_change(key, *request), None);
            }
            Public(ref request @ ControlRequest::ChangeTopology { key, ref change }) => {
                let key = RequestKey::new(CommandKey(key), Some(change));
                return self.propose_change(
                    context,
                    state,
                    build_change(key, request.clone()),
                    None,
                );
            }
            Public(
                ref request @ ControlRequest::RefuseTopologyChange {
                    key, ref change, ..
                },
            ) => {
                let key = RequestKey::new(CommandKey(key), change.as_ref());
                return self.propose_change(
                    context,
                    state,
                    build_change(key, request.clone()),
                    None,
                );
            }
            Public(ControlRequest::AwaitTopologyChange(version)) => {
                self.require_finished_recovery()?;
                state.changes.check_version(version)?;
                self.topology.add_waiter(context, reply_to, version);
                return Ok(None);
            }
            Public(ControlRequest::Audit { retains_state }) => {
                self.require_finished_recovery()?;
                view.require_running()?;
                if retains_state {
                    self.audits
                        .enqueue_retaining_caller(context.now.monotonic, reply_to);
                } else {
                    self.audits.enqueue_caller(reply_to);
                }
                return Ok(None);
            }
            Public(ControlRequest::SetArchive(record)) => {
                view.require_running()?;
                DirectoryCommand::SetArchive(record)
            }
            Peer(PeerRequest::GetStatus) => return self.enqueue_status_caller(view, reply_to),
            _ => return self.build_response(state, &request).map(Some),
        };
        self.propose_for_request(context, reply_to, request, &command);
        Ok(None)
    }

    fn require_finished_recovery(&self) -> Result<(), ControlError> {
        match self.needs_salvage {
            true => Err(ControlError::Conflict(UNFINISHED_RECOVERY_CAUSE.to_owned())),
            false => Ok(()),
        }
    }

    /// Answers `change` from the result of its key, or else proposes its command or its refusal. A
    /// removal first gets a check, whose result is `removal_check`.
    pub fn propose_change(
        &mut self,
        context: &mut Context,
        state: &DirectoryState,
        change: ChangeRequest,
        removal_check: Option<CheckResult>,
    ) -> Outcome {
        let (reply_to, key, request) = (change.reply_to, change.key, &change.request);
        // A change that was accepted in format 2 has no result in `request_keys`.
        let accepted_result = find_change_version(state, request)?.map(|_| Ok(()));
        if let Some(result) = accepted_result.or_else(|| state.request_keys.find_result(key)) {
            return self.finish_request(context, state, reply_to, &Public(change.request), result);
        }
        let mut plan = self.plan_change(state, request);
        if let (
            Ok(_),
            None,
            ControlRequest::ChangeTopology {
                change: removal, ..
            },
        ) = (&plan, &removal_check, request)
            && let TopologyChange::RemoveRegion {
                region,
                heir,
                ref destination,
            } = **removal
        {
            let is_placed = |id| state.view.regions.contains_key(&id);
            match self.validate_removal(state, region, heir) {
                // The addition of either region may precede this removal in the log.
                Ok(None)
                    if !(is_placed(region) && is_placed(heir))
                        && *destination != CellDestination::None => {}
                Err(TopologyError::UnknownRegion(_)) => {}
                Ok(blocked_removal) => {
                    let destination = destination.clone();
                    self.removal_checks.begin_check(
                        context,
                        change,
                        [region, heir],
                        destination,
                        blocked_removal,
                    )?;
                    return Ok(None);
                }
                Err(error) => plan = Err(error.into()),
            }
        }
        let plan = match (plan, removal_check) {
            (Ok(_), Some(Err(error))) => Err(error),
            (
                Ok(DirectoryCommand::Topology(TopologyCommand::Accept { key, change })),
                Some(Ok(Some(position))),
            ) => Ok(DirectoryCommand::Topology(
                TopologyCommand::ReplaceRemoval {
                    position,
                    key,
                    change,
                },
            )),
            (plan, _) => plan,
        };
        let plan = match plan {
            Err(error @ ControlError::Unavailable(_)) => return Err(error),
            plan => plan.map(Box::new),
        };
        if let Ok(DirectoryCommand::Topology(_)) = plan.as_deref()
            && let Some(skip) = state
                .changes
                .plan_version_skip(&state.view, self.recovery_count)
            && propose_command(
                context,
                &DirectoryCommand::Topology(TopologyCommand::SkipVersions(skip)),
            )
            .is_none()
        {
            context.respond(reply_to, Err(RequestError::NotLeader));
            return Ok(None);
        }
        let unix_time_ms = GroupClock::new(GroupId::DIRECTORY).compute_median_ms(
            context.now,
            &context.peer_clocks,
            &context.replication,
        );
        let command = DirectoryCommand::Keyed {
            key,
            unix_time_ms,
            plan,
        };
        self.propose_for_request(context, reply_to, Public(change.request), &command);
        Ok(None)
    }

    /// Checks the IDs of a removal, and returns the blocked removal of `region` that it replaces.
    fn validate_removal(
        &self,
        state: &DirectoryState,
        region: RegionId,
        heir: RegionId,
    ) -> Result<Option<(Removal, u32)>, TopologyError> {
        let blocked_removal = (state.changes.find_sealing_removal(region))
            .filter(|(removal, _)| self.topology.is_blocked(removal.version));
        if blocked_removal.is_none() {
            state.changes.topology.get_region(region)?;
        }
        state.changes.topology.get_region(heir)?;
        if region == heir {
            return Err(TopologyError::OwnHeir(region));
        }
        Ok(blocked_removal)
    }

    fn plan_change(
        &self,
        state: &DirectoryState,
        request: &ControlRequest,
    ) -> Result<DirectoryCommand, ControlError> {
        let view = &state.view;
        match request.clone() {
            ControlRequest::ChangeTopology { key, change } => {
                self.require_finished_recovery()?;
                self.check_change(state, &change)?;
                Ok(DirectoryCommand::Topology(TopologyCommand::Accept {
                    key,
                    change,
                }))
            }
            ControlRequest::RefuseTopologyChange { error, .. } => {
                view.require_running().and(Err(error))
            }
            ControlRequest::SetMemberState {
                node,
                state: requested_state,
            } => self.plan_member_state(state, node, requested_state),
            ControlRequest::MoveRegion { region, .. } if !is_region_group(GroupId(region.0)) => {
                Err(TopologyError::UnknownRegion(region).into())
            }
            ControlRequest::MoveRegion { region, nodes } => {
                self.plan_move(view, GroupId(region.0), &nodes)
            }
            ControlRequest::AddQuantity {
                definition,
                escrow_bound,
            } => {
                self.require_finished_recovery()?;
                self.quantities
                    .plan_addition(state, definition, escrow_bound)
            }
            ControlRequest::SetCheckpointMode { quantity, mode } => {
                Ok(DirectoryCommand::SetCheckpointMode(quantity, mode))
            }
            ControlRequest::CreateToken(token) => Ok(DirectoryCommand::CreateToken(token)),
            ControlRequest::RevokeToken(name) => Ok(DirectoryCommand::RevokeToken(name)),
            _ => Err(ControlError::Invalid(
                "the request inside `Keyed` takes no key".to_owned(),
            )),
        }
    }

    /// Answers `request`, whose command was applied with `result`.
    pub fn finish_request(
        &mut self,
        context: &Context,
        state: &DirectoryState,
        reply_to: ReplyTo,
        request: &AnyControlRequest,
        result: Result<(), ControlError>,
    ) -> Outcome {
        result?;
        let Public(
            request @ (ControlRequest::ChangeTopology { key, .. }
            | ControlRequest::RefuseTopologyChange { key, .. }),
        ) = request
        else {
            return self.build_response(state, request).map(Some);
        };
        if let ControlRequest::RefuseTopologyChange { change: None, .. } = request {
            return Err(ControlError::Unavailable(format!(
                "a change with key {} was accepted, but this node cannot decode the request",
                CommandKey(*key)
            )));
        }
        self.require_finished_recovery()?;
        let version = find_change_version(state, request)?
            .ok_or(ControlError::KeyExpired(CommandKey(*key)))?;
        self.topology.add_waiter(context, reply_to, version);
        Ok(None)
    }

    /// Refuses while a member may merely not have found this leader yet. The caller then asks the
    /// members itself.
    fn enqueue_status_caller(&mut self, view: &ClusterView, reply_to: ReplyTo) -> Outcome {
        let observations = &self.observations;
        if observations.now < self.start_time + LIVENESS_TIMEOUT
            && observations.count_live_members(view) < view.iter_members().count()
        {
            let message = "the directory's new leader awaits the nodes' reports";
            return Err(ControlError::Unavailable(message.to_owned()));
        }
        self.status_callers.push(reply_to);
        Ok(None)
    }

    /// `observer` is this node.
    pub fn build_status(&self, state: &DirectoryState, observer: NodeId) -> ClusterStatus {
        let (view, observations) = (&state.view, &self.observations);
        let mut status = ClusterStatus {
            last_audit: state.audits.back().cloned(),
            archive: state.archive,
            topology_changes: self.topology.list_pending_changes(&state.changes),
            ..build_status(observations, view, &state.former_nodes, observer)
        };
        if let Some(assigner) = &self.host_assigner {
            assigner.complete_status(&mut status);
        }
        if self.needs_salvage {
            status.directory.remedy = Some(Remedy::Salvage);
            status.directory.blocked_cause = Some(UNFINISHED_RECOVERY_CAUSE.to_owned());
        }
        let shards = (view.iter_shards().zip(&mut status.shards))
            .map(|((id, _), shard)| (id.get_group(), &mut shard.group));
        let groups = (status.regions.iter_mut())
            .map(|region| (GroupId(region.id.0), &mut region.group))
            .chain(shards)
            .chain([(GroupId::DIRECTORY, &mut status.directory)]);
        for (group, overview) in groups {
            overview.blocked_cause = (overview.blocked_cause.take()).or_else(|| {
                (self.scheduler.directives.moves).describe_overdue_move(
                    observations.now,
                    group,
                    overview,
                )
            });
        }
        for region in &mut status.regions {
            let borders = state
                .changes
                .topology
                .regions
                .get(&region.id)
                .into_iter()
                .flat_map(|shape| &shape.borders);
            region.closed_neighbors.extend(
                borders
                    .filter(|(_, border)| border.is_closed)
                    .map(|(peer, _)| peer),
            );
        }
        status
    }

    /// Refuses invalid contents or destinations, and an heir that is known to be too small.
    fn check_change(
        &self,
        state: &DirectoryState,
        change: &TopologyChange,
    ) -> Result<(), ControlError> {
        let view = &state.view;
        view.require_running()?;
        if let TopologyChange::RemoveRegion {
            region,
            heir,
            ref destination,
        } = *change
        {
            let find_cell_count = |id| Some(state.changes.topology.regions.get(&id)?.cell_count);
            (find_cell_count(region)
                .map_or(Ok(()), |count| destination.check_removed_cells(count)))
            .and(find_cell_count(heir).map_or(Ok(()), |count| destination.check_heir_cells(count)))
            .map_err(|error| ControlError::Invalid(error.to_string()))?;
            let statuses = [region, heir]
                .into_iter()
                .filter_map(|id| self.observations.get_region_status(GroupId(id.0)));
            let account_count: usize = statuses.map(|status| status.account_count as usize).sum();
            if account_count > MAX_ACCOUNT_COUNT && region != heir {
                return Err(ControlError::Conflict(format!(
                    "region {heir} would hold {account_count} accounts, above the limit of {MAX_ACCOUNT_COUNT}"
                )));
            }
        }
        validate_contents(view, change).map_err(ControlError::Invalid)
    }

    /// Returns the response to a read, or to a request whose command has been applied.
    pub fn build_response(
        &self,
        state: &DirectoryState,
        request: &AnyControlRequest,
    ) -> Result<ControlResponse, ControlError> {
        let (view, observations) = (&state.view, &self.observations);
        let region_groups = view
            .iter_groups()
            .filter(|&(group, _)| is_region_group(group));
        Ok(match request {
            Public(ControlRequest::GetCreationProgress) | Peer(PeerRequest::PlaceWorld(_)) => {
                let is_running = view.is_running();
                let missing_groups = region_groups.filter(|&(group, nodes)| {
                    !is_running && !observations.is_placed_on(group, nodes)
                });
                let missing_regions = missing_groups.map(|(group, _)| RegionId(group.0)).collect();
                ControlResponse::Creation(CreationProgress {
                    is_running,
                    missing_regions,
                })
            }
            Public(ControlRequest::GetWorldDefinition) => {
                ControlResponse::WorldDefinition(Arc::new(state.build_definition()?))
            }
            Public(ControlRequest::GetOrigin) => {
                let plan = state
                    .plan
                    .as_ref()
                    .ok_or_else(|| ControlError::Unavailable("no world exists".into()))?;
                ControlResponse::Origin {
                    input_checksum: plan.input_checksum,
                    is_archived: state.archive.is_some(),
                    is_recording_stopped: state.is_recording_stopped,
                    salvages: state.salvages.clone(),
                }
            }
            Public(ControlRequest::ListAudits { max_count }) => {
                let first_index = state.audits.len().saturating_sub(*max_count as usize);
                ControlResponse::Audits(state.audits.range(first_index..).cloned().collect())
            }
            Public(ControlRequest::ListOutdatedNodes(version)) => {
                ControlResponse::Nodes(observations.list_outdated_nodes(view, *version).collect())
            }
            Public(ControlRequest::GetTopology) => {
                ControlResponse::Topology(state.changes.topology.clone())
            }
            Public(ControlRequest::GetCutRegions(epoch)) => self.audits.describe_cut(*epoch)?,
            Peer(PeerRequest::ReadView(base_version)) => {
                PeerResponse::View(view.version, view.encode_update(*base_version)).into()
            }
            Peer(PeerRequest::ListRegions) => {
                // The initial audit shows that every region exists.
                if state.iter_complete_audits().next().is_none() {
                    view.require_running()?;
                }
                let regions = view.iter_regions().map(|(id, _)| id).collect();
                let is_world_running = view.is_running();
                PeerResponse::Regions {
                    regions,
                    is_world_running,
                }
                .into()
            }
            Public(ControlRequest::SetMemberState { node, .. }) => ControlResponse::Member {
                state: view.get_member(*node)?.state,
                replica_count: self.count_replicas(state, *node),
            },
            Public(ControlRequest::MoveRegion { region, .. }) => {
                let nodes = view.get_group_nodes(GroupId(region.0))?;
                ControlResponse::Move {
                    nodes: nodes.to_vec(),
                    is_complete: observations.is_settled_on(GroupId(region.0), nodes),
                }
            }
            Public(
                ControlRequest::AddQuantity {
                    definition: QuantityDefinition { name, .. },
                    ..
                }
                | ControlRequest::SetCheckpointMode { quantity: name, .. },
            ) => {
                let id = view
                    .get_quantities()
                    .iter()
                    .take_while(|quantity| quantity.name != *name)
                    .count() as u16;
                let pending_groups = region_groups.filter(|&(group, _)| {
                    observations.get_region_status(group).is_none_or(|status| {
                        status.quantity_count <= id
                            || status.checkpoint_mode_revision
                                < Some(view.get_checkpoint_mode_revision())
                    })
                });
                ControlResponse::Quantity {
                    id: QuantityId(id),
                    pending_region_count: pending_groups.count() as u32,
                }
            }
            _ => ControlResponse::Done,
        })
    }

    /// Counts the groups that may have, or be creating, a replica on `node`. A group without a report may.
    fn count_replicas(&self, state: &DirectoryState, node: NodeId) -> u32 {
        let view = &state.view;
        let is_live = self.observations.get_live_report(node).is_some();
        let may_be_running = is_live || self.observations.now < self.start_time + LIVENESS_TIMEOUT;
        let groups = view.iter_groups().filter(|&(group, target_nodes)| {
            target_nodes.contains(&node)
                || (self.scheduler.directives.incoming_nodes).may_add_node(
                    &self.observations,
                    group,
                    node,
                    may_be_running,
                )
                || self
                    .observations
                    .get_group_report(group)
                    .is_none_or(|report| {
                        report.voter_nodes.contains(&node) || report.incoming_nodes.contains(&node)
                    })
        });
        (groups.count() + state.changes.count_staged_replicas(node)) as u32
    }

    fn plan_member_state(
        &self,
        state: &DirectoryState,
        node: NodeId,
        requested_state: MemberState,
    ) -> Result<DirectoryCommand, ControlError> {
        let view = &state.view;
        view.require_running()?;
        let next_state = match (view.get_member(node)?.state, requested_state) {
            (MemberState::Removed, MemberState::Draining | MemberState::Removed) => {
                MemberState::Removed
            }
            (_, MemberState::Removed) if self.count_replicas(state, node) > 0 => {
                MemberState::Draining
            }
            _ => requested_state,
        };
        Ok(DirectoryCommand::SetMemberState(node, next_state))
    }

    fn plan_move(
        &self,
        view: &ClusterView,
        group: GroupId,
        requested_nodes: &[NodeId],
    ) -> Result<DirectoryCommand, ControlError> {
        view.require_running()?;
        let current_nodes = view.get_group_nodes(group)?;
        let moves = &self.scheduler.directives.moves;
        if let Some(cause) = moves.describe_failure(self.observations.now, group, requested_nodes) {
            return Err(ControlError::Conflict(cause));
        }
        for &node in requested_nodes {
            if view.get_member(node)?.state != MemberState::Active {
                return Err(ControlError::Conflict(format!(
                    "node {node} is draining or removed"
                )));
            }
            if self.observations.get_live_report(node).is_none() {
                return Err(ControlError::Unavailable(format!(
                    "node {node} is unreachable"
                )));
            }
            if self.observations.has_hung_disk(node) {
                return Err(ControlError::Unavailable(format!(
                    "a sync of the disk of node {node} hangs"
                )));
            }
        }
        let topology = Topology::new(&view.members);
        let mut nodes = topology.extend_set(ReplicaNodes::new(), requested_nodes);
        if !requested_nodes.is_empty() {
            let usable_nodes =
                (view.members.keys()).filter(|&&node| is_usable(view, &self.observations, node));
            nodes = topology.extend_across_racks(nodes, current_nodes.iter().chain(usable_nodes));
        }
        let nodes = topology.extend_set(nodes, current_nodes);
        if !nodes.starts_with(requested_nodes) || nodes.len() < current_nodes.len() {
            return Err(ControlError::Invalid(format!(
                "nodes is {}; a region has {REPLICA_COUNT} replicas on distinct machines",
                format_nodes(requested_nodes)
            )));
        }
        let rack_count =
            (self.scheduler.healer).count_required_racks(view, &self.observations, &topology);
        if !requested_nodes.is_empty() && topology.count_racks(&nodes) < rack_count {
            return Err(ControlError::Conflict(format!(
                "nodes {} span fewer than {rack_count} racks, so the loss of one rack would stop the region",
                format_nodes(&nodes)
            )));
        }
        Ok(DirectoryCommand::SetPlacements {
            changes: vec![(group, nodes)],
            is_pinned: !requested_nodes.is_empty(),
        })
    }

    /// Places the regions, once the nodes have joined and the directory has all its replicas.
    fn plan_world(
        &self,
        context: &mut Context,
        view: &ClusterView,
        WorldInput {
            plan,
            topology: restored_topology,
            ..
        }: &WorldInput,
    ) -> Result<DirectoryCommand, ControlError> {
        let nodes: Vec<NodeId> = view.members.keys().copied().collect();
        let (joined_count, node_count) = (nodes.len(), plan.node_count as usize);
        if joined_count < node_count || !nodes.contains(&context.config.node_id) {
            return Err(ControlError::Unavailable(format!(
                "{joined_count} of {node_count} nodes have joined"
            )));
        }
        let topology = Topology::new(&view.members);
        let machine_count = topology.count_machines(nodes.iter().copied());
        let has_other_seeds = context
            .config
            .seed_peers
            .keys()
            .any(|&seed| seed != context.config.node_id);
        if (joined_count > 1 || has_other_seeds) && machine_count < REPLICA_COUNT {
            return Err(ControlError::Invalid(format!(
                "the {joined_count} joined nodes span {machine_count} machines; a world of several nodes needs {REPLICA_COUNT} distinct `machine` settings"
            )));
        }
        if restored_topology.is_some() && context.now.unix > HistoryContext::MAX_UNIX_TIME {
            return Err(ControlError::Conflict(format!(
                "the clock of node {} reads Unix time {} s, which is after the year 2112; a restore derives versions from it, so correct it and repeat the restore",
                context.config.node_id,
                context.now.unix.as_secs()
            )));
        }
        let sets = form_replica_sets(&topology, &nodes);
        let leaders = plan.initial_leaders.iter().enumerate();
        let placements = leaders.map(|(index, leader)| {
            sets.get(leader).cloned().ok_or_else(|| {
                ControlError::Invalid(format!(
                    "initial_leaders[{index}] is node {leader}, which has not joined"
                ))
            })
        });
        let mut placements = placements.collect::<Result<Vec<_>, _>>()?;
        if view.directory_nodes.is_empty() {
            let changes = vec![(
                GroupId::DIRECTORY,
                choose_directory_nodes(&topology, &sets, context.config.node_id),
            )];
            propose_command(
                context,
                &DirectoryCommand::SetPlacements {
                    changes,
                    is_pinned: false,
                },
            );
        }
        if joined_count > 1
            && !self
                .observations
                .is_placed_on(GroupId::DIRECTORY, &view.directory_nodes)
        {
            return Err(ControlError::Unavailable(
                "the directory is creating its replicas".to_owned(),
            ));
        }
        let world_topology = (restored_topology.clone())
            .unwrap_or_else(|| WorldTopology::from_definition(&plan.definition).into());
        if placements.len() != world_topology.regions.len() {
            let max_fast_count = context.config.tuning.max_fast_region_count;
            let (definition, topology) = (&plan.definition, &world_topology);
            placements = match context.config.role {
                NodeRole::Embedded => {
                    place_new_world(view, &sets, definition, topology, max_fast_count)
                }
                NodeRole::Storage => place_on_storage_nodes(&sets, definition, topology),
            };
        }
        Ok(DirectoryCommand::CreateWorld {
            plan: plan.clone(),
            placements,
            topology: (restored_topology.as_ref())
                .map(|topology| skip_discarded_versions(topology, context.now.unix).into()),
            format_version: self.choose_initial_format(view)?.into(),
        })
    }
}
