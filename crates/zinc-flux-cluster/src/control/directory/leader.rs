//! The volatile state and the periodic work of the directory's leader.
//!
//! Invariant: a new leader rebuilds all of it from one round of node reports.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zinc_flux_ledger::CutMarker;
use zinc_flux_replication::{GroupId, LogId, NodeId, encode_value};

use super::audit::AuditCoordinator;
use super::host_assigner::HostAssigner;
use super::quantities::QuantityCoordinator;
use super::round_pacer::RoundPacer;
use super::scheduler::Scheduler;
use super::service::ChangeRequest;
use super::shard_attempts::{plan_attempt, plan_confirmation};
use super::shards::{place_shards, plan_shard_creation};
use super::state::{DirectoryCommand, DirectoryState};
use super::topology::{
    RemovalChecks, RemovedFeeds, RoundInput, TopologyCommand, TopologyCoordinator,
};
use crate::config::NodeRole;
use crate::context::Context;
use crate::control::observations::{LIVENESS_TIMEOUT, Observations};
use crate::control::protocol::{Outcome, send_outcome};
use crate::legacy::count_lossy_recoveries;
use crate::message::peer::{Directive, NodeReport, PeerRequest, PeerResponse};
use crate::message::view_pages::ViewUpdate;
use crate::message::{
    AnyControlRequest, ClusterView, ControlRequest, NodeDescriptor, ReplicaNodes, RequestError,
    RequestId, RequestResult, ShardId, is_region_group,
};
use crate::request::ReplyTo;

/// The time between two checks of a new world, per 1,000 regions. Every report prompts one, and each visits every group.
const CREATION_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// Exceeds the number of audits between two lossy recoveries.
const EPOCH_COUNT_PER_RECOVERY: u64 = 1_000_000_000;
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// Silent members are told where the directory is once in this many rounds.
const ROUND_COUNT_PER_ANNOUNCEMENT: u64 = 5;
/// Views are pushed in batches, which bounds the buffers for a large view.
const PUSH_BATCH_LENGTH: usize = 16;
const PUSH_INTERVAL: Duration = Duration::from_millis(10);
/// The time that a pushed view gets to arrive before a node without a view is sent another.
const PUSH_RETRY_DELAY: Duration = Duration::from_secs(2);

pub(super) struct DirectoryLeader {
    pub observations: Observations,
    pub audits: AuditCoordinator,
    pub scheduler: Scheduler,
    /// Present on a storage node.
    pub host_assigner: Option<HostAssigner>,
    pub topology: TopologyCoordinator,
    pub quantities: QuantityCoordinator,
    pub removal_checks: RemovalChecks<ChangeRequest>,
    /// The number of lossy recoveries before this leader's term.
    pub recovery_count: u64,
    /// Whether the latest of them is unfinished. The leader then takes no cut and advances no change.
    pub needs_salvage: bool,
    pub start_time: Duration,
    /// The requests that are answered when the entry with this ID is applied.
    waiters: BTreeMap<LogId, (ReplyTo, AnyControlRequest)>,
    next_round_time: Duration,
    round_pacer: RoundPacer,
    pub is_round_due: bool,
    /// The callers that share the next status.
    pub status_callers: Vec<ReplyTo>,
    round_count: u64,
    push_queue: BTreeSet<NodeId>,
    push_times: BTreeMap<NodeId, Duration>,
    next_push_time: Duration,
    is_starting_world: bool,
    next_creation_check_time: Duration,
    is_changing_registry: bool,
    is_deleting_regions: bool,
    removed_feeds: RemovedFeeds,
}

impl DirectoryLeader {
    pub fn new(context: &mut Context, state: &DirectoryState, term: u64) -> Self {
        let needs_salvage = state.changes.has_unfinished_recovery(term);
        propose_command(context, &DirectoryCommand::BeginTerm);
        let now = context.now.monotonic;
        let is_storage = context.config.role == NodeRole::Storage;
        // The limits of packing are those of a game server, so they apply to the hosts instead.
        let max_fast_region_count =
            context.config.tuning.max_fast_region_count * u32::from(!is_storage);
        Self {
            host_assigner: is_storage.then(|| HostAssigner::new(context, term)),
            observations: Observations::for_leader(now),
            audits: AuditCoordinator::new(context, !needs_salvage),
            scheduler: Scheduler::new(now, max_fast_region_count),
            quantities: QuantityCoordinator::default(),
            removal_checks: RemovalChecks::default(),
            recovery_count: count_lossy_recoveries(term),
            needs_salvage,
            start_time: now,
            waiters: BTreeMap::new(),
            next_round_time: now + ROUND_INTERVAL,
            round_pacer: RoundPacer::default(),
            is_round_due: false,
            status_callers: Vec::new(),
            round_count: 0,
            push_queue: BTreeSet::new(),
            push_times: BTreeMap::new(),
            next_push_time: now,
            is_starting_world: false,
            next_creation_check_time: Duration::ZERO,
            is_changing_registry: false,
            is_deleting_regions: false,
            removed_feeds: RemovedFeeds::default(),
            topology: TopologyCoordinator::default(),
        }
    }

    /// Makes the origin of every unanswered request retry at the next leader.
    pub fn redirect_waiters(self, context: &mut Context) {
        let waiters = self.waiters.into_values().map(|(reply_to, _)| reply_to);
        for reply_to in waiters
            .chain(self.status_callers)
            .chain(self.audits.into_callers())
            .chain(self.topology.into_waiters())
            .chain(
                self.removal_checks
                    .into_callers()
                    .map(|change| change.reply_to),
            )
        {
            context.respond(reply_to, Err(RequestError::NotLeader));
        }
    }

    /// Returns whether a task that visits every region is due.
    pub fn has_due_task(&self) -> bool {
        self.is_round_due
            || !self.status_callers.is_empty()
            || self.audits.has_all_reports()
            || (self.host_assigner.as_ref())
                .is_some_and(|assigner| assigner.is_due(self.observations.now))
    }

    pub fn get_next_timeout(&self) -> Duration {
        let push_time = (!self.push_queue.is_empty()).then_some(self.next_push_time);
        push_time
            .into_iter()
            .chain(self.audits.get_next_timeout())
            .chain(self.topology.get_next_timeout())
            .chain(
                self.host_assigner
                    .as_ref()
                    .and_then(HostAssigner::get_next_timeout),
            )
            .fold(self.next_round_time, Duration::min)
    }

    pub fn process(&mut self, context: &mut Context, view: &ClusterView) {
        let now = context.now.monotonic;
        self.observations.now = now;
        if self.audits.poll_start(context, view) {
            let command = DirectoryCommand::AllocateEpoch {
                observed_epoch: self.find_used_epoch(view),
            };
            if propose_command(context, &command).is_none() {
                self.audits.cancel_audit(context);
            }
        }
        self.audits.send_due_requests(context);
        if now >= self.next_round_time {
            self.next_round_time = now + ROUND_INTERVAL;
            self.is_round_due = self.round_pacer.poll_round(view, &mut self.observations)
                || !is_large_world(context, view);
            if !self.is_round_due {
                (self.scheduler.healer).begin_round(view, &self.observations);
            }
            self.announce_leadership(view);
        }
        if let Some(assigner) = &mut self.host_assigner {
            assigner.observe_sessions(context);
            if self.is_round_due {
                assigner.request_balancing();
            }
        }
        if !self.push_queue.is_empty() && now >= self.next_push_time {
            self.next_push_time = now + PUSH_INTERVAL;
            for _ in 0..PUSH_BATCH_LENGTH {
                let Some(node) = self.push_queue.pop_first() else {
                    break;
                };
                self.push_view(context, view, node);
            }
        }
    }

    /// Returns an epoch at or above each one that a lossy recovery may have discarded. For a repeated
    /// epoch, a region would report the cut that it has retained.
    fn find_used_epoch(&self, view: &ClusterView) -> u64 {
        let observations = &self.observations;
        let has_leader =
            |(group, _)| !is_region_group(group) || observations.get_leader(group).is_some();
        if self.recovery_count == 0 || view.iter_groups().all(has_leader) {
            observations.max_epoch
        } else {
            (observations.max_epoch).max(self.recovery_count * EPOCH_COUNT_PER_RECOVERY)
        }
    }

    /// Advances the changes of the topology, and deletes the removed regions that no cut needs.
    pub fn advance_topology(&mut self, context: &mut Context, state: &DirectoryState) {
        if self.needs_salvage {
            return;
        }
        let now = context.now.monotonic;
        self.observations.now = now;
        self.audits.release_postponed_callers(context, state);
        let input = build_round_input(state, &self.observations, &self.audits);
        let mut commands = self.topology.advance_changes(
            context,
            &state.changes,
            input,
            self.audits.awaits_additions(),
        );
        let mut unused_regions =
            (self.removed_feeds).list_unused_regions(now, &state.view.removals, &self.observations);
        unused_regions.retain(|&region| !self.audits.needs_region(now, region));
        if !unused_regions.is_empty() && !std::mem::replace(&mut self.is_deleting_regions, true) {
            commands.push(TopologyCommand::DeleteRegions(unused_regions));
        }
        commands.extend(
            self.audits
                .obsolete_heirs
                .take()
                .map(TopologyCommand::DropHeirs),
        );
        for command in commands {
            // The change waits for the command, so only the next leader could resume it.
            if propose_command(context, &DirectoryCommand::Topology(command)).is_none() {
                context.replication.step_down(GroupId::DIRECTORY);
            }
        }
    }

    pub fn handle_topology_response(
        &mut self,
        context: &mut Context,
        state: &DirectoryState,
        id: RequestId,
        result: RequestResult,
    ) {
        let input = build_round_input(state, &self.observations, &self.audits);
        if self.topology.is_awaiting(id) {
            self.topology
                .handle_response(context, &state.changes, input, id, result);
        } else if let Some((change, result)) = self
            .removal_checks
            .handle_response(context, input, id, result)
        {
            let reply_to = change.reply_to;
            let outcome = self.propose_change(context, state, change, Some(result));
            send_outcome(context, reply_to, outcome);
        }
    }

    /// Runs a placement round, and returns the commands to propose.
    pub fn run_round(&mut self, view: &ClusterView) -> Vec<DirectoryCommand> {
        let mut commands = Vec::new();
        let changes = self.scheduler.plan_changes(view, &self.observations);
        // A plan made before an operator's move is applied would overwrite that move.
        let is_move_pending = self.waiters.values().any(|(_, request)| {
            matches!(
                request,
                AnyControlRequest::Public(ControlRequest::MoveRegion { .. })
            )
        });
        if !changes.is_empty() && !is_move_pending {
            commands.push(DirectoryCommand::SetPlacements {
                changes,
                is_pinned: false,
            });
        }
        let moves = self.observations.list_finished_moves(view);
        if !moves.is_empty() {
            commands.push(DirectoryCommand::FinishMoves(moves));
        }
        self.audits.watch_for_faults(view, &self.observations);
        self.observations.drop_deleted_groups(view);
        commands
    }

    fn announce_leadership(&mut self, view: &ClusterView) {
        self.round_count += 1;
        if self
            .round_count
            .is_multiple_of(ROUND_COUNT_PER_ANNOUNCEMENT)
            && view.world.is_some()
        {
            let members = view.iter_members().map(|(node, _)| node);
            self.push_queue
                .extend(members.filter(|&node| self.observations.get_live_report(node).is_none()));
        }
    }

    /// Sends `node` the pages that it lacks, or only the version if its own is unknown.
    fn push_view(&mut self, context: &mut Context, view: &ClusterView, node: NodeId) {
        let update = match self.observations.get_live_report(node) {
            Some(report) => view.encode_update(report.view_version),
            None => ViewUpdate {
                base_version: view.version,
                pages: Vec::new(),
            },
        };
        if !update.pages.is_empty() {
            self.push_times.insert(node, context.now.monotonic);
        }
        context.send_notification(node, PeerRequest::PushView(update));
    }

    /// Returns the update for the response to a report. A whole view goes through the push queue
    /// instead, so that many joining nodes and their retransmissions cannot overload the leader.
    fn plan_update(&mut self, view: &ClusterView, node: NodeId, base_version: LogId) -> ViewUpdate {
        if base_version != LogId::default() {
            self.push_queue.remove(&node);
            return view.encode_update(base_version);
        }
        let push_time = self.push_times.get(&node);
        if view.world.is_some()
            && push_time.is_none_or(|&time| self.observations.now >= time + PUSH_RETRY_DELAY)
        {
            self.push_queue.insert(node);
        }
        ViewUpdate::default()
    }

    pub fn handle_report(
        &mut self,
        context: &mut Context,
        state: &DirectoryState,
        node: NodeId,
        descriptor: NodeDescriptor,
        mut report: NodeReport,
    ) -> Outcome {
        let view = &state.view;
        if view
            .members
            .get(&node)
            .is_none_or(|member| member.descriptor != descriptor)
            // The node may lack the format, which its next report shows.
            && !self.is_finalizing_upgrade()
            && report.version.max_format_version >= state.format_version
        {
            state.check_registration(node)?;
            propose_command(context, &DirectoryCommand::RegisterNode(node, descriptor));
        }
        if view.world.is_some()
            && !view.members.contains_key(&node)
            && (report.groups.iter()).any(|(_, entry)| entry.leadership.is_some())
        {
            // A lossy recovery has discarded its registration, and placement knows only members.
            report.position.base_number = u64::MAX;
        }
        let update = self.plan_update(view, node, report.view_version);
        let clock_range_ms = (report.replica_count == 0 && node != context.config.node_id)
            .then(|| context.peer_clocks.find_recent_range_ms(context.now));
        let needs_departures = report.needs_departures;
        let ends_pass = report.position.ends_pass;
        if let Some(assigner) = &mut self.host_assigner {
            assigner.observe_report(&report);
        }
        let is_accepted = self.observations.record_report(node, report);
        if !(is_accepted && ends_pass) {
            let directives = (clock_range_ms.map(Directive::RecordClockRange).into_iter())
                .chain((!is_accepted).then_some(Directive::RestartReports));
            return Ok(Some(
                PeerResponse::Directives(update, directives.collect()).into(),
            ));
        }
        self.advance_registry(context, state);
        self.advance_creation(context, state);
        let max_count = 2 * context.config.max_slice_group_count;
        let directives =
            (self.scheduler).plan_directives(view, &mut self.observations, node, max_count);
        let mut replacements = self.observations.list_pending_replacements(view, node);
        // A new leader may lack the reports that name the node.
        let confirms_departures = needs_departures
            && (self.observations.now >= self.start_time + LIVENESS_TIMEOUT
                || self.observations.count_live_members(view) == view.iter_members().count());
        if confirms_departures {
            replacements |= &self.observations.list_possible_departures(view, node);
        }
        let replacements = Some(replacements).filter(|groups| !groups.is_empty());
        let directives = directives
            .into_iter()
            .chain(confirms_departures.then_some(Directive::ConfirmDepartures))
            .chain(clock_range_ms.map(Directive::RecordClockRange))
            .chain(plan_shard_creation(view, node))
            .chain(replacements.map(Directive::AwaitReplacements));
        Ok(Some(
            PeerResponse::Directives(update, directives.collect()).into(),
        ))
    }

    /// Audits a new world once its regions are placed, and then starts it once all its groups are and
    /// the registry has read them.
    fn advance_creation(&mut self, context: &mut Context, state: &DirectoryState) {
        let view = &state.view;
        if view.world.is_none() || view.is_running() || self.is_starting_world {
            return;
        }
        let now = context.now.monotonic;
        if now < self.next_creation_check_time {
            return;
        }
        let thousand_count = (view.regions.len() / 1000) as u32;
        self.next_creation_check_time = now + CREATION_CHECK_INTERVAL * thousand_count;
        let is_placed =
            |(group, nodes): (_, &ReplicaNodes)| self.observations.is_placed_on(group, nodes);
        if state.iter_complete_audits().next().is_none() {
            let mut region_groups = view
                .iter_groups()
                .filter(|&(group, _)| is_region_group(group));
            if region_groups.all(is_placed) {
                self.audits
                    .begin_initial_audit(context, state, &self.observations);
            }
        } else if view.count_created_shards().is_some()
            && (view.iter_shards()).all(|(shard, _)| self.observations.is_shard_complete(shard))
            && view.iter_groups().all(is_placed)
        {
            self.is_starting_world =
                propose_command(context, &DirectoryCommand::StartWorld).is_some();
        }
    }

    /// Places the registry's shards, in a new world or one of format 1, and records their creation.
    fn advance_registry(&mut self, context: &mut Context, state: &DirectoryState) {
        let (view, Some(plan)) = (&state.view, &state.plan) else {
            return;
        };
        if self.is_changing_registry {
            return;
        }
        let observations = &self.observations;
        let command = if !view.shards.is_empty() {
            let may_move = observations.now >= self.start_time + LIVENESS_TIMEOUT;
            plan_confirmation(view, observations)
                .or_else(|| may_move.then(|| plan_attempt(view, observations))?)
        } else if observations.now >= self.start_time + LIVENESS_TIMEOUT
            || observations.count_live_members(view) == view.iter_members().count()
        {
            let shard_count = ShardId::count_shards(plan.node_count);
            place_shards(view, observations, shard_count).map(DirectoryCommand::PlaceShards)
        } else {
            None
        };
        self.is_changing_registry =
            command.is_some_and(|command| propose_command(context, &command).is_some());
    }

    pub fn is_finalizing_upgrade(&self) -> bool {
        (self.waiters.values()).any(|(_, request)| {
            matches!(
                request,
                AnyControlRequest::Public(ControlRequest::FinalizeUpgrade)
            )
        })
    }

    /// Proposes `command`, and answers `request` when it is applied.
    pub fn propose_for_request(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        request: AnyControlRequest,
        command: &DirectoryCommand,
    ) {
        if let Some(log_id) = propose_command(context, command) {
            self.waiters.insert(log_id, (reply_to, request));
        } else {
            context.respond(reply_to, Err(RequestError::NotLeader));
        }
    }

    /// Applies a committed command, and does what the leader must do because of it.
    pub fn apply_command(
        &mut self,
        context: &mut Context,
        state: &mut DirectoryState,
        log_id: LogId,
        command: DirectoryCommand,
    ) {
        self.observations.now = context.now.monotonic;
        let (mut notifies_all, mut starts_audit) = (false, false);
        match command.strip_key() {
            DirectoryCommand::SetPlacements { changes, .. } => {
                for &(group, _) in changes {
                    self.scheduler
                        .handle_placement_change(context.now.monotonic, group);
                    self.observations.mark_unsettled(group);
                    self.push_queue.extend(self.observations.get_leader(group));
                }
            }
            DirectoryCommand::PlaceShards(_)
            | DirectoryCommand::ConfirmShard(_)
            | DirectoryCommand::MoveUncreatedShard { .. } => {
                (self.is_changing_registry, notifies_all) = (false, true);
            }
            DirectoryCommand::Topology(command) => {
                self.topology
                    .observe_command(context.now.monotonic, command);
                self.is_deleting_regions &= !matches!(command, TopologyCommand::DeleteRegions(_));
                notifies_all = true;
            }
            DirectoryCommand::AllocateEpoch { .. } => starts_audit = true,
            DirectoryCommand::RecordAudit(_) => self.audits.answer_callers(context),
            DirectoryCommand::RegisterNode(..) | DirectoryCommand::SetMemberState(..) => {}
            _ => notifies_all = true,
        }
        let records_audit = matches!(command, DirectoryCommand::RecordAudit(_));
        let previous_topology = state.changes.topology.clone();
        // The record may evict the audit that defined the totals until now.
        if records_audit
            && state.initial_totals.is_none()
            && let Some(totals) = state.find_initial_totals()
        {
            propose_command(context, &DirectoryCommand::SetInitialTotals(totals));
        }
        let result = state.apply_command(log_id, command);
        self.quantities
            .observe_topology(&previous_topology, &state.changes);
        if records_audit {
            self.advance_creation(context, state);
        }
        self.advance_registry(context, state);
        let view = &state.view;
        let has_changed_view = view.version == log_id;
        if starts_audit {
            self.audits
                .begin_collection(context, state, &self.observations);
        }
        if notifies_all && has_changed_view {
            self.push_queue
                .extend(view.iter_members().map(|(node, _)| node));
        }
        if let Some((reply_to, request)) = self.waiters.remove(&log_id) {
            if has_changed_view {
                // The view precedes the response, so that the caller's next request sees its change.
                self.push_queue.remove(&reply_to.node);
                self.push_view(context, view, reply_to.node);
            }
            let outcome = self.finish_request(context, state, reply_to, &request, result);
            send_outcome(context, reply_to, outcome);
        }
    }
}

/// Returns whether a visit of every region takes longer than the node's lock should be held.
pub(super) fn is_large_world(context: &Context, view: &ClusterView) -> bool {
    view.regions.len() > 2 * context.config.max_slice_group_count
}

fn build_round_input<'a>(
    state: &'a DirectoryState,
    observations: &'a Observations,
    audits: &AuditCoordinator,
) -> RoundInput<'a> {
    RoundInput {
        view: &state.view,
        observations,
        is_archived: state.archive.is_some(),
        marker: CutMarker {
            epoch: state.epoch,
            retains_state: audits.is_retaining_state(),
        },
    }
}

/// Returns `None` if this node has lost, or is transferring, the leadership.
pub(super) fn propose_command(context: &mut Context, command: &DirectoryCommand) -> Option<LogId> {
    context
        .replication
        .propose(GroupId::DIRECTORY, encode_value(command))
        .ok()
}
