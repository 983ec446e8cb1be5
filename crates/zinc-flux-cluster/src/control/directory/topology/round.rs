//! One attempt to finish the current phase of a change.
//!
//! Invariant: an attempt to create a region is bound to one process, and starts above the terms of
//! the earlier attempts. Their replicas therefore yield to it, and are never activated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zinc_flux_ledger::{
    AccountId, AccountPointer, CutMarker, RegionId, RegionPhase, StepAction, StepPosition,
    TopologyStep,
};
use zinc_flux_replication::{LogId, NodeId};

use super::phases::{Attempt, PendingChange, Phase};
use super::staging::{build_state, choose_nodes, complete_nodes, continue_history, is_usable};
use super::state::TopologyCommand;
use crate::context::Context;
use crate::control::observations::Observations;
use crate::message::peer::{PeerRequest, PeerResponse, ReplicaProbe};
use crate::message::{
    AnyRequest, ClusterView, ControlResponse, Destination, LocatorRequest, MAX_BATCH_ACCOUNT_COUNT,
    NewRegion, RegionPeerRequest, RegionResponse, ReplicaNodes, RequestId, RequestResult, Response,
    ShardId, ShardRequest, StagedRegion, TopologyChange, get_group_id,
};
use crate::request::estimate_slow_transfer_duration;

const STEP_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout of a request that carries a whole region. It is retransmitted meanwhile, and a new
/// round would discard a response that is still in transit.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3600);
/// How long a node retransmits `Inherit` after its round has last renewed that, as when it is deposed.
const INHERITANCE_LEASE_DURATION: Duration = Duration::from_secs(30);
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);
/// A group has lost its quorum if it has no leader for this long while every node answers.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// The number of regions of one change that are replicated at a time.
const MAX_STAGED_REGION_COUNT: usize = 8;

/// The directory's state, as a round needs it.
#[derive(Clone, Copy)]
pub(in super::super) struct RoundInput<'a> {
    pub view: &'a ClusterView,
    pub observations: &'a Observations,
    /// The marker of the latest cut.
    pub marker: CutMarker,
    /// Whether the directory has not heard from every region since a lossy recovery.
    pub needs_recovery: bool,
}

#[derive(Default)]
pub(super) struct Round {
    position: StepPosition,
    pub pending_requests: BTreeMap<RequestId, RegionId>,
    /// The first reason why the phase is not finished.
    obstacle: Option<String>,
    /// The new regions whose latest attempt is replicated.
    pub replicated_regions: BTreeSet<RegionId>,
    /// The nodes of the regions that need a new attempt.
    new_nodes: BTreeMap<RegionId, ReplicaNodes>,
    attempts: Vec<(RegionId, Attempt)>,
    /// By region and neighbor, the sequence numbers that the region has sent and applied.
    sequences: BTreeMap<[RegionId; 2], LinkSequences>,
    /// What the account registry is told once the heir has the accounts.
    pointers: Vec<(AccountId, AccountPointer)>,
    /// The request that rebuilds the registry instead, because the heir may hold the accounts from
    /// before the region's lossy recovery.
    registry_reset: Option<ShardRequest>,
    /// The latest reset of each shard that was complete before the request for the payload.
    payload_reset_ids: BTreeMap<ShardId, LogId>,
    /// The lossy recoveries that the removed region had reported before the request for its payload.
    payload_recovery_count: Option<u64>,
    /// The request for its lossy recoveries, which follows the heir's confirmation.
    recovery_count_request: Option<RequestId>,
    skipped_accounts: Vec<AccountId>,
    /// The request that takes the payload to the heir.
    inheritance_request: Option<RequestId>,
    /// The last step index at which the heir ignores `Inherit`, if that needs a later one.
    excluded_step_index: Option<u32>,
    /// Whether a discarded replacement of the removal may have given the region to another heir.
    may_be_replaced: bool,
    /// Whether the change precedes a lossy recovery.
    may_be_rewound: bool,
    /// Whether `Drain` has looked for borders with one end.
    has_checked_ends: bool,
    /// Whether a region has refused a new link, because a lossy recovery has left it an earlier one.
    pub has_stale_link: bool,
    /// Whether the round removes such links, at the position that precedes the addition's first step.
    pub removes_stale_links: bool,
    search: Option<ReplicaSearch>,
    /// Set while consecutive searches find a group without a leader.
    pub election_deadline: Option<Duration>,
    /// The time that one copy of the largest region which this round has staged may need on a slow path.
    pub transfer_duration: Duration,
}

/// One end of a border, as its region reports it after a step.
struct LinkSequences {
    border_id: u64,
    sent: u64,
    applied: u64,
}

/// The probes of all members for the groups of an addition that may be rewound.
struct ReplicaSearch {
    /// By region, the highest term of a replica whose group has grown, and so may have served.
    terms: BTreeMap<RegionId, Option<u64>>,
    /// That of the previous round.
    election_deadline: Option<Duration>,
    renews_attempts: bool,
}

impl Round {
    /// Sends the first requests of the current phase of `pending`, the change with `version`. With
    /// `renews_attempts`, each region that is not replicated yet gets a new attempt.
    pub fn send_requests(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        (version, pending): (u64, &PendingChange),
        renews_attempts: bool,
        may_be_rewound: bool,
    ) {
        self.position = StepPosition {
            version,
            step_index: if self.removes_stale_links {
                0
            } else {
                pending.phase_index
            },
        };
        self.may_be_rewound = may_be_rewound;
        // Only a lossy recovery rewinds a change to before the removal of one of its regions. That
        // removal began after the change was complete.
        let is_removed = |region| input.view.removals.regions.contains(region);
        match (pending.get_phase(), &*pending.change) {
            (Some(Phase::Stage), TopologyChange::Add { regions, .. }) => {
                let has_served = |region: &NewRegion| {
                    is_removed(region.id)
                        || (input
                            .observations
                            .get_region_status(get_group_id(region.id)))
                        .is_some_and(|status| !matches!(status.phase, RegionPhase::Staged { .. }))
                };
                if regions.iter().any(has_served) {
                    let regions = regions.iter().map(|region| region.id);
                    self.adopt_attempts(
                        input,
                        pending,
                        regions.filter(|&region| !is_removed(region)),
                    );
                } else if input.needs_recovery {
                    self.obstacle = Some(
                        "the directory's lossy recovery may have discarded its progress".to_owned(),
                    );
                } else if may_be_rewound {
                    self.begin_search(context, input, regions, renews_attempts);
                } else {
                    let regions = regions.iter().map(|region| region.id);
                    self.probe_creators(context, input, pending, regions, renews_attempts);
                }
            }
            (Some(Phase::Inherit), &TopologyChange::RemoveRegion { region, .. }) => {
                self.payload_recovery_count = count_reported_recoveries(input, region);
                self.payload_reset_ids = list_complete_resets(input);
                self.send_to_region(
                    context,
                    region,
                    RegionPeerRequest::ReadMergePayload,
                    TRANSFER_TIMEOUT,
                );
            }
            (Some(phase), _) => {
                for (region, action) in pending.list_steps(phase) {
                    if !is_removed(region) {
                        self.send_step(context, input, region, action);
                    }
                }
            }
            (None, _) => {}
        }
    }

    /// Keeps `Inherit` retransmitted, unless a lossy recovery has discarded the seal of the removed
    /// region. That region serves again, so the payload is outdated.
    pub fn renew_lease(&self, context: &mut Context, input: RoundInput, pending: &PendingChange) {
        let (Some(id), Some(region)) = (self.inheritance_request, pending.get_removed_region())
        else {
            return;
        };
        let report = input.observations.get_group_report(get_group_id(region));
        let is_outdated = report.is_some_and(|report| {
            LogId::count_lossy_recoveries(report.term) > 0
                && (report.status.as_ref())
                    .is_some_and(|status| status.phase != RegionPhase::Sealed)
        });
        context.set_request_lease(id, INHERITANCE_LEASE_DURATION * u32::from(!is_outdated));
    }

    fn send_step(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        region: RegionId,
        action: StepAction,
    ) -> RequestId {
        let timeout = match action {
            StepAction::Inherit(..) | StepAction::ImportAccounts { .. } => TRANSFER_TIMEOUT,
            _ => STEP_TIMEOUT,
        };
        let action = match action {
            StepAction::RetireLinks(peers) if self.removes_stale_links => {
                StepAction::RetireStaleLinks(peers)
            }
            action => action,
        };
        let step = TopologyStep {
            position: self.position,
            marker: input.marker,
            registry: input.view.list_registry(),
            action,
        };
        self.send_to_region(
            context,
            region,
            RegionPeerRequest::ExecuteStep(Box::new(step)),
            timeout,
        )
    }

    fn send_to_region(
        &mut self,
        context: &mut Context,
        region: RegionId,
        request: RegionPeerRequest,
        timeout: Duration,
    ) -> RequestId {
        let destination = Destination::Leader(get_group_id(region));
        let id = context.send_request(
            destination,
            AnyRequest::Region(region, request.into()),
            timeout,
        );
        self.pending_requests.insert(id, region);
        id
    }

    fn begin_search(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        regions: &[NewRegion],
        renews_attempts: bool,
    ) {
        let election_deadline = self.election_deadline.take();
        let members = Vec::from_iter(input.view.iter_members().map(|(node, _)| node));
        // A node with a discarded view does not report its replicas.
        let is_silent = |node: &&NodeId| {
            (input.observations.get_live_report(**node))
                .is_none_or(|report| report.view_version.term != input.view.version.term)
        };
        if let Some(node) = members.iter().find(is_silent) {
            self.obstacle = Some(format!(
                "node {node} may hold a region whose staging the directory's lossy recovery has discarded; start or remove that node"
            ));
            return;
        }
        let terms = BTreeMap::from_iter(
            (regions.iter().map(|region| region.id))
                .filter(|region| !self.replicated_regions.contains(region))
                .take(MAX_STAGED_REGION_COUNT)
                .map(|region| (region, None)),
        );
        for &region in terms.keys() {
            for &node in &members {
                let request = PeerRequest::ProbeReplica(get_group_id(region));
                let id =
                    context.send_control_request(Destination::Node(node), request, STEP_TIMEOUT);
                self.pending_requests.insert(id, region);
            }
        }
        self.search = Some(ReplicaSearch {
            terms,
            election_deadline,
            renews_attempts,
        });
    }

    /// Once every member has answered, keeps the groups that exist, and creates only the others.
    fn finish_search(&mut self, context: &mut Context, input: RoundInput, pending: &PendingChange) {
        let is_complete = self.pending_requests.is_empty() && self.obstacle.is_none();
        let (Some(search), TopologyChange::Add { regions, .. }) =
            (self.search.take_if(|_| is_complete), &*pending.change)
        else {
            return;
        };
        let mut absent_regions = Vec::new();
        for (&region, &term) in &search.terms {
            let report = input.observations.get_group_report(get_group_id(region));
            let served_node = find_served_replica(input, region);
            match term {
                None if served_node.is_none() => absent_regions.push(region),
                Some(term) if report.is_some_and(|report| report.term >= term) => {
                    self.adopt_attempts(input, pending, [region].into_iter())
                }
                _ => {
                    let now = context.now.monotonic;
                    let deadline = search.election_deadline.unwrap_or(now + ELECTION_TIMEOUT);
                    self.election_deadline = Some(deadline);
                    if now < deadline {
                        self.obstacle =
                            Some(format!("region {region} has replicas, but no leader"));
                    } else if let Some(node) = served_node {
                        // Only a region of the view can be recovered.
                        self.adopt_group(input, pending, region, None, &[node]);
                    } else {
                        absent_regions.push(region);
                    }
                }
            }
        }
        let regions = regions.iter().map(|region| region.id);
        if let Some(region) = regions
            .filter(|region| !search.terms.contains_key(region))
            .find(|region| !self.replicated_regions.contains(region))
        {
            self.obstacle
                .get_or_insert(format!("region {region} awaits the replication of others"));
        }
        self.probe_creators(
            context,
            input,
            pending,
            absent_regions.into_iter(),
            search.renews_attempts,
        );
    }

    /// Keeps the groups of `regions`, whose staging a lossy recovery has discarded. A new attempt
    /// would replace a region that has served.
    fn adopt_attempts(
        &mut self,
        input: RoundInput,
        pending: &PendingChange,
        regions: impl Iterator<Item = RegionId>,
    ) {
        for region in regions {
            let report = input.observations.get_group_report(get_group_id(region));
            let Some((report, status)) =
                report.and_then(|report| Some((report, report.status.as_ref()?)))
            else {
                self.obstacle = Some(format!(
                    "region {region} has not reported since the directory's lossy recovery"
                ));
                continue;
            };
            let number = match status.phase {
                RegionPhase::Staged { attempt } => Some(attempt),
                _ => None,
            };
            self.adopt_group(input, pending, region, number, &report.voter_nodes);
        }
    }

    /// Keeps the group of `region`. `number` is its attempt, unless it has been activated.
    fn adopt_group(
        &mut self,
        input: RoundInput,
        pending: &PendingChange,
        region: RegionId,
        number: Option<u32>,
        voter_nodes: &[NodeId],
    ) {
        let logged_number = pending.attempts.get(&region).map(|attempt| attempt.number);
        let number = number.or(logged_number).unwrap_or(1);
        if logged_number == Some(number) {
            self.replicated_regions.insert(region);
        } else {
            let nodes = complete_nodes(input.view, voter_nodes);
            self.attempts.push((
                region,
                Attempt {
                    number,
                    boot_id: 0,
                    nodes,
                },
            ));
        }
    }

    fn probe_creators(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        pending: &PendingChange,
        regions: impl Iterator<Item = RegionId>,
        renews_attempts: bool,
    ) {
        let RoundInput {
            view, observations, ..
        } = input;
        for region in regions.filter(|region| !self.replicated_regions.contains(region)) {
            if self.pending_requests.len() == MAX_STAGED_REGION_COUNT {
                self.obstacle = Some(format!("region {region} awaits the replication of others"));
                return;
            }
            let creator = pending
                .attempts
                .get(&region)
                .map(|attempt| attempt.nodes[0]);
            let creator = creator
                .filter(|&node| !renews_attempts && is_usable(view, observations, node))
                .or_else(|| {
                    let other_sets = pending
                        .attempts
                        .values()
                        .map(|attempt| &attempt.nodes)
                        .chain(self.new_nodes.values());
                    let nodes = choose_nodes(view, observations, other_sets.map(|nodes| nodes[0]))?;
                    Some(self.new_nodes.entry(region).or_insert(nodes)[0])
                });
            let Some(creator) = creator else {
                self.obstacle = Some(format!(
                    "too few nodes are reachable to replicate region {region}"
                ));
                return;
            };
            let request = PeerRequest::ProbeReplica(get_group_id(region));
            let id =
                context.send_control_request(Destination::Node(creator), request, STEP_TIMEOUT);
            self.pending_requests.insert(id, region);
        }
    }

    fn handle_probe(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        pending: &PendingChange,
        region: RegionId,
        probe: ReplicaProbe,
    ) -> Result<(), String> {
        if let Some(search) = &mut self.search {
            // Replicas from before the logged attempt were abandoned.
            let first_term = pending
                .attempts
                .get(&region)
                .map_or(0, Attempt::get_first_term);
            let replica = (probe.replica)
                .filter(|replica| replica.voter_nodes.len() > 1 && replica.term >= first_term);
            let term = search.terms.entry(region).or_default();
            *term = replica.map(|replica| replica.term).max(*term);
            return Ok(());
        }
        let latest_attempt = pending.attempts.get(&region);
        let restarted_attempt = latest_attempt.filter(|attempt| attempt.boot_id != probe.boot_id);
        if let Some(nodes) = self
            .new_nodes
            .remove(&region)
            .or(restarted_attempt.map(|attempt| attempt.nodes.clone()))
        {
            let first_number = Attempt::get_first_number(input.view.version);
            let number =
                latest_attempt.map_or(first_number, |attempt| first_number.max(attempt.number + 1));
            self.attempts.push((
                region,
                Attempt {
                    number,
                    boot_id: probe.boot_id,
                    nodes,
                },
            ));
            return Ok(());
        }
        let (
            Some(attempt),
            TopologyChange::Add {
                regions, reason, ..
            },
        ) = (latest_attempt, &*pending.change)
        else {
            return Err("the response belongs to another request".to_owned());
        };
        let term = attempt.get_first_term();
        if let Some(replica) = probe.replica.filter(|replica| replica.term >= term) {
            if !replica.is_reconfiguring && replica.voter_nodes.len() >= attempt.nodes.len().min(2)
            {
                self.replicated_regions.insert(region);
                return Ok(());
            }
        } else if let Some(new_region) = regions.iter().find(|new_region| new_region.id == region) {
            let mut state = build_state(input.view, new_region)?;
            state.stage_for_addition(reason, attempt.number);
            continue_history(context, input.view, input.observations, &mut state)?;
            let snapshot = state.encode_snapshot();
            let transfer_duration = estimate_slow_transfer_duration(snapshot.len(), 1);
            self.transfer_duration = self.transfer_duration.max(transfer_duration);
            // The creator may not monitor a failed node, and its group would wait for it.
            let mut nodes = attempt.nodes.to_vec();
            let is_unusable = |&node: &NodeId| !is_usable(input.view, input.observations, node);
            if let Some(index) = nodes
                .iter()
                .rposition(is_unusable)
                .filter(|&index| index > 0)
            {
                nodes.remove(index);
            }
            let request = PeerRequest::StageRegion(StagedRegion {
                region,
                boot_id: attempt.boot_id,
                view_version: input.view.version,
                term,
                nodes,
                snapshot: snapshot.into(),
            });
            let id = context.send_control_request(
                Destination::Node(attempt.nodes[0]),
                request,
                STEP_TIMEOUT + transfer_duration,
            );
            self.pending_requests.insert(id, region);
        }
        Err("its replicas are being created".to_owned())
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        pending: &PendingChange,
        id: RequestId,
        result: RequestResult,
    ) {
        let Some(region) = self.pending_requests.remove(&id) else {
            return;
        };
        let result = match result {
            result if self.recovery_count_request == Some(id) => {
                self.registry_reset = match result {
                    Ok(Response::Region(RegionResponse::Occupancy(_, _, recovery_count))) => {
                        (recovery_count > self.payload_recovery_count.unwrap_or(0))
                            .then_some(ShardRequest::Reset(None))
                    }
                    // The region may have been recovered, but only a rebuild can have missed its
                    // accounts. A needless one would wait for every other region that is down.
                    _ => Some(ShardRequest::ResetIfChanged(self.payload_reset_ids.clone())),
                };
                self.report_pointers(context, input, region)
            }
            Ok(Response::Control(ControlResponse::Peer(PeerResponse::Probe(probe)))) => {
                self.handle_probe(context, input, pending, region, *probe)
            }
            Ok(Response::Region(response)) => {
                self.handle_region_response(context, input, pending, region, response)
            }
            result => result.map(drop).map_err(|error| error.to_string()),
        };
        if let Err(cause) = result {
            self.obstacle
                .get_or_insert(format!("region {region}: {cause}"));
        }
        self.finish_search(context, input, pending);
        self.return_stranded_parcels(context, input, pending);
    }

    /// Once every region has closed its links, returns the parcels on those whose other end is absent,
    /// or belongs to another border. Only a lossy recovery of one of the two regions leaves any that the
    /// other has not applied.
    fn return_stranded_parcels(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        pending: &PendingChange,
    ) {
        if pending.get_phase() != Some(Phase::Drain)
            || !self.pending_requests.is_empty()
            || self.obstacle.is_some()
            || std::mem::replace(&mut self.has_checked_ends, true)
        {
            return;
        }
        let links = (pending.borders.iter()).flat_map(|&[from, to]| [[from, to], [to, from]]);
        for [from, to] in links {
            let Some(end) = self.sequences.get(&[from, to]) else {
                continue;
            };
            if let Some(other_end) = self.sequences.get(&[to, from]) {
                if other_end.border_id != end.border_id {
                    self.send_step(context, input, from, StepAction::ReturnParcels(to));
                }
                continue;
            }
            let regions = [from, to].into_iter();
            let recovery_count: Option<u64> = regions
                .filter(|&region| !input.view.removals.regions.contains(region))
                .map(|region| count_reported_recoveries(input, region))
                .sum();
            match recovery_count {
                None => self.obstacle = Some(format!("region {from} or {to} has not reported")),
                Some(0) => {}
                Some(_) => {
                    self.send_step(context, input, from, StepAction::ReturnParcels(to));
                }
            }
        }
    }

    fn handle_region_response(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        pending: &PendingChange,
        region: RegionId,
        response: RegionResponse,
    ) -> Result<(), String> {
        match (response, &*pending.change) {
            (
                RegionResponse::MergePayload(payload, regions, feeds, receipts, is_recovered),
                &TopologyChange::RemoveRegion { heir, .. },
            ) => {
                self.registry_reset = is_recovered.then_some(ShardRequest::Reset(None));
                self.pointers = payload.list_pointers(heir).collect();
                let action = StepAction::Inherit(payload, regions, feeds, receipts);
                self.inheritance_request = Some(self.send_step(context, input, heir, action));
                self.renew_lease(context, input, pending);
            }
            (
                RegionResponse::InheritanceExcluded(step_index),
                &TopologyChange::RemoveRegion { region, .. },
            ) => {
                self.excluded_step_index = Some(step_index);
                self.may_be_replaced = self.may_be_rewound;
                if self.may_be_replaced {
                    let request = RegionPeerRequest::ReadOccupancy;
                    self.send_to_region(context, region, request, STEP_TIMEOUT);
                }
                return Err("it has released the region for another heir".to_owned());
            }
            // A replacement seals the region again before its heir inherits.
            (RegionResponse::Occupancy(_, removal, _), _) => {
                self.may_be_replaced =
                    removal.is_some_and(|removal| removal.version != self.position.version);
                if self.may_be_replaced {
                    self.obstacle = Some(format!(
                        "the directory's lossy recovery has discarded another heir of region {region}; repeat the removal"
                    ));
                }
            }
            (RegionResponse::StaleLink(peer), _) => {
                self.has_stale_link = true;
                return Err(format!(
                    "its earlier border with region {peer} is being removed"
                ));
            }
            (RegionResponse::SkippedAccounts(accounts), _) => self.skipped_accounts = accounts,
            (RegionResponse::LinkSequences(sequences), _) => {
                for (peer, border_id, sent, applied) in sequences {
                    let end = LinkSequences {
                        border_id,
                        sent,
                        applied,
                    };
                    self.sequences.insert([region, peer], end);
                }
                // If the region was recovered after its payload was read, a rebuild of the registry may
                // have found the payload's accounts in neither region.
                if let (Some(_), Some(removed_region)) =
                    (self.inheritance_request, pending.get_removed_region())
                    && self.registry_reset.is_none()
                {
                    let request = RegionPeerRequest::ReadOccupancy;
                    self.recovery_count_request =
                        Some(self.send_to_region(context, removed_region, request, STEP_TIMEOUT));
                }
                self.report_pointers(context, input, region)?;
            }
            _ => return Err("the response belongs to another request".to_owned()),
        }
        Ok(())
    }

    fn report_pointers(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        heir: RegionId,
    ) -> Result<(), String> {
        if let Some(reset) = self.registry_reset.take() {
            self.pointers.clear();
            let request = AnyRequest::Locator(LocatorRequest::Broadcast(reset));
            let id = context.send_request(Destination::Local, request, REPORT_TIMEOUT);
            self.pending_requests.insert(id, heir);
        }
        let mut shard_pointers = BTreeMap::<ShardId, Vec<_>>::new();
        for (account, pointer) in self.pointers.drain(..) {
            let shard = (input.view)
                .find_shard(account)
                .ok_or("the account registry is being created")?;
            shard_pointers
                .entry(shard)
                .or_default()
                .push((account, pointer));
        }
        for (shard, pointers) in shard_pointers {
            for batch in pointers.chunks(MAX_BATCH_ACCOUNT_COUNT) {
                let request =
                    AnyRequest::Shard(shard, ShardRequest::Report(batch.to_vec(), input.marker));
                let id = context.send_request(
                    Destination::Leader(shard.get_group()),
                    request,
                    REPORT_TIMEOUT,
                );
                self.pending_requests.insert(id, heir);
            }
        }
        Ok(())
    }

    /// After the last response, returns what the directory commits, or why the round must be repeated.
    pub fn finish(self, pending: &PendingChange) -> Result<TopologyCommand, String> {
        let StepPosition {
            version,
            step_index: phase_index,
        } = self.position;
        if !self.attempts.is_empty() {
            return Ok(TopologyCommand::SetAttempts {
                version,
                attempts: self.attempts,
            });
        }
        if let Some(step_index) = self.excluded_step_index.filter(|_| !self.may_be_replaced) {
            return Ok(TopologyCommand::SkipInheritanceAttempts(
                self.position,
                step_index,
            ));
        }
        if let Some(obstacle) = self.obstacle {
            return Err(obstacle);
        }
        let links = pending
            .borders
            .iter()
            .flat_map(|&[first, second]| [(first, second), (second, first)]);
        for (from, to) in links.filter(|_| pending.get_phase() == Some(Phase::Drain)) {
            if let (Some(sender), Some(receiver)) = (
                self.sequences.get(&[from, to]),
                self.sequences.get(&[to, from]),
            ) && sender.border_id == receiver.border_id
                && sender.sent != receiver.applied
            {
                let (sent, applied) = (sender.sent, receiver.applied);
                return Err(format!(
                    "link {from}->{to} is not drained: sent_sequence is {sent}, and applied_sequence is {applied}"
                ));
            }
        }
        Ok(TopologyCommand::FinishPhase {
            version,
            phase_index,
            skipped_accounts: self.skipped_accounts,
        })
    }
}

/// Returns the number of lossy recoveries of `region`, or `None` if it has not reported.
fn count_reported_recoveries(input: RoundInput, region: RegionId) -> Option<u64> {
    let report = input.observations.get_group_report(get_group_id(region))?;
    Some(LogId::count_lossy_recoveries(report.term))
}

/// Returns the latest reset of each shard that has reported the end of its rebuild.
fn list_complete_resets(input: RoundInput) -> BTreeMap<ShardId, LogId> {
    let resets = input.view.iter_shards().filter_map(|(shard, _)| {
        let report = input.observations.get_group_report(shard.get_group())?;
        let status = report.shard_status.as_ref()?;
        Some((shard, status.reset_id.filter(|_| status.is_complete)?))
    });
    resets.collect()
}

/// Returns a node whose replica of `region` holds its activation.
fn find_served_replica(input: RoundInput, region: RegionId) -> Option<NodeId> {
    let mut nodes = input.view.iter_members().map(|(node, _)| node);
    nodes.find(|&node| {
        (input.observations.get_live_report(node))
            .is_some_and(|report| report.changed_regions.contains(region))
    })
}
