//! Creates the first replica of the directory, of each region and of each registry shard.
//!
//! Invariant: a group is created only on an operator's request, or a shard on the directory's, and only after every node that could
//! hold an earlier group of that ID has answered that it holds none. An empty disk alone therefore
//! never starts a second copy of a region or of a world. A group whose first voter was lost or
//! restarted before it had grown has served nothing, and is superseded.

use std::time::Duration;

use zinc_flux_blob::Snapshot;
use zinc_flux_ledger::world::MAX_REGION_ID;
use zinc_flux_ledger::{RegionId, RegionState};
use zinc_flux_replication::{GroupId, LoadedSnapshot, NodeId, encode_value};

use super::Control;
use super::directory::DirectoryState;
use super::operation::{BroadcastPurpose, BroadcastResult, Continuation};
use super::placement::REPLICA_COUNT;
use super::protocol::{DIRECTORY_LEADER, Outcome, format_nodes};
use super::region_upload::{UploadJob, UploadOutput, UploadPart};
use super::replica::{log_refusal, proves_existence};
use super::view_cache::get_seed_nodes;
use crate::context::Context;
use crate::message::peer::{Directive, PeerRequest, ShardPlan};
use crate::message::{
    ClusterView, ControlError, ControlRequest, ControlResponse, Destination, StagedRegion,
    WorldInput,
};
use crate::registry::encode_empty_shard;
use crate::request::ReplyTo;
use crate::state_decoder::DecodedRegion;

/// A new attempt to create a group skips this many terms, which exceeds the earlier one's elections.
pub(super) const SUPERSEDING_TERM_INCREMENT: u64 = 1 << 10;
const STEP_TIMEOUT: Duration = Duration::from_secs(4);

impl Control {
    pub(super) fn begin_world(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        input: WorldInput,
    ) -> Outcome {
        // The clients of the salvaged world accept whatever these nodes serve.
        if context.config.is_successor
            && input.access.is_none()
            && !self.agent.get_view().is_running()
        {
            let message = "the nodes have the `successor` setting of a salvage; run `zinc-flux restore` with its output";
            return Err(ControlError::Conflict(message.to_owned()));
        }
        validate_plan(&input, context.config.seed_peers.len()).map_err(ControlError::Invalid)?;
        if let Some(topology) = &input.topology {
            topology.validate(input.plan.definition.quantities.len())?;
        }
        if self.agent.has_world(context) {
            self.place_world(context, reply_to, input);
        } else {
            let (seeds, request) = (
                get_seed_nodes(context),
                PeerRequest::ProbeReplica(GroupId::DIRECTORY),
            );
            self.operations.start_broadcast(
                context,
                &seeds,
                &request,
                STEP_TIMEOUT,
                BroadcastPurpose::CreateDirectory(reply_to, input),
            );
        }
        Ok(None)
    }

    /// Asks the lowest seed to create the directory, so that concurrent requests create only one.
    pub(super) fn finish_seed_broadcast(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        input: WorldInput,
        broadcast: &BroadcastResult,
    ) -> Outcome {
        let has_world = broadcast.iter_probes().any(|(_, probe)| probe.has_world);
        let Some(term) = find_creation_term(broadcast).filter(|_| !has_world) else {
            self.place_world(context, reply_to, input);
            return Ok(None);
        };
        let Some((seed, probe)) = broadcast
            .iter_probes()
            .next()
            .filter(|_| broadcast.silent_nodes.is_empty())
        else {
            return Err(build_unreachable_error(broadcast));
        };
        if !(broadcast.iter_probes()).any(|(_, probe)| probe.may_create_world) {
            let message = "every seed has lost its data since the salvage, so the successor may already have run. If it has, start its other nodes and salvage it. Otherwise restore the file on nodes with a new world ID";
            return Err(ControlError::Conflict(message.to_owned()));
        }
        let request = PeerRequest::CreateDirectory {
            boot_id: probe.boot_id,
            term,
        };
        self.operations.start_request(
            context,
            Destination::Node(seed),
            request,
            STEP_TIMEOUT,
            Continuation::PlaceWorld(reply_to, input),
        );
        Ok(None)
    }

    pub(super) fn create_directory(
        &mut self,
        context: &mut Context,
        boot_id: u64,
        term: u64,
    ) -> Outcome {
        self.require_boot_id(context, &[boot_id])?;
        if !self.agent.has_world(context) {
            // The first entry names the other seeds. Otherwise a disk that is rolled back to the
            // time when the directory had one voter would restart as a second directory.
            let mut nodes = get_seed_nodes(context);
            nodes.truncate(REPLICA_COUNT);
            let snapshot = encode_value(&DirectoryState::default());
            create_group(context, GroupId::DIRECTORY, term, snapshot, &nodes)?;
        }
        Ok(Some(ControlResponse::Done))
    }

    pub(super) fn place_world(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        input: WorldInput,
    ) {
        self.operations.start_request(
            context,
            DIRECTORY_LEADER,
            PeerRequest::PlaceWorld(input),
            STEP_TIMEOUT,
            Continuation::Respond(reply_to),
        );
    }

    /// Forwards `part` to the region's first leader, which probes the region's other nodes.
    pub(super) fn begin_region(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        region: RegionId,
        part: UploadPart,
    ) -> Outcome {
        let (view, node, group) = (
            self.agent.get_view(),
            context.config.node_id,
            GroupId(region.0),
        );
        if view.world.is_none() || !self.agent.has_reached_directory {
            return Err(ControlError::Unavailable(format!(
                "node {node} has not received the placement yet"
            )));
        }
        let nodes = view.get_group_nodes(group)?;
        if view.is_running() || proves_existence(context, group) {
            return Ok(Some(ControlResponse::Done));
        }
        if nodes[0] != node {
            let request = match part {
                UploadPart::Snapshot(snapshot) => ControlRequest::CreateRegion { region, snapshot },
                UploadPart::Blobs(blobs) => ControlRequest::UploadRegionBlobs { region, blobs },
            };
            let timeout = request.get_timeout();
            self.operations.start_request(
                context,
                Destination::Node(nodes[0]),
                request,
                timeout,
                Continuation::Respond(reply_to),
            );
        } else if let UploadPart::Snapshot(snapshot) = &part
            && snapshot.len() <= context.config.max_whole_snapshot_bytes
            && !Snapshot::has_packed_blobs(snapshot)
        {
            validate_snapshot(view, region, &RegionState::decode_snapshot(snapshot))?;
            return self.probe_region(context, reply_to, region, snapshot.clone().into());
        } else {
            self.uploads.start_job(context, reply_to, region, part);
        }
        Ok(None)
    }

    pub(crate) fn poll_upload_job(&mut self) -> Option<UploadJob> {
        self.uploads.jobs.pop_front()
    }

    pub(crate) fn finish_upload_job(&mut self, context: &mut Context, job: UploadJob) {
        let (reply_to, region) = (job.reply_to, job.region);
        let outcome = job.into_output().and_then(|output| match output {
            UploadOutput::StoredBlobs(blobs) => {
                self.uploads.blobs.entry(region).or_default().extend(blobs);
                Ok(Some(ControlResponse::Done))
            }
            UploadOutput::MissingBlobs(indexes) => Ok(Some(ControlResponse::MissingBlobs(indexes))),
            UploadOutput::Loaded(_) if self.agent.get_view().is_running() => {
                Ok(Some(ControlResponse::Done))
            }
            UploadOutput::Loaded(snapshot) => {
                let view = self.agent.get_view();
                // The world may have been placed anew during the job.
                if view.get_group_nodes(GroupId(region.0))?[0] != context.config.node_id {
                    return Err(ControlError::Unavailable(format!(
                        "region {region} has moved"
                    )));
                }
                let state = snapshot
                    .get_decoded_state()
                    .and_then(|state| state.downcast_ref());
                validate_snapshot(view, region, state.expect("a region's snapshot is decoded"))?;
                self.probe_region(context, reply_to, region, snapshot)
            }
        });
        super::protocol::send_outcome(context, reply_to, outcome);
    }

    fn probe_region(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        region: RegionId,
        snapshot: LoadedSnapshot,
    ) -> Outcome {
        let group = GroupId(region.0);
        let nodes = self.agent.get_view().get_group_nodes(group)?;
        let purpose = BroadcastPurpose::CreateRegion(reply_to, region, snapshot.into());
        let request = PeerRequest::ProbeReplica(group);
        (self.operations).start_broadcast(context, nodes, &request, STEP_TIMEOUT, purpose);
        Ok(None)
    }

    pub(super) fn finish_region_broadcast(
        &mut self,
        context: &mut Context,
        region: RegionId,
        snapshot: LoadedSnapshot,
        broadcast: &BroadcastResult,
    ) -> Outcome {
        let (view, group) = (self.agent.get_view(), GroupId(region.0));
        if !view.is_running()
            && !proves_existence(context, group)
            && let Some(term) = find_creation_term(broadcast)
        {
            if !broadcast.silent_nodes.is_empty() {
                return Err(build_unreachable_error(broadcast));
            }
            create_group(context, group, term, snapshot, view.get_group_nodes(group)?)?;
        }
        self.uploads.blobs.remove(&region);
        Ok(Some(ControlResponse::Done))
    }

    /// Creates the group of a region that is added to a running world. A delayed request does nothing.
    pub(super) fn stage_region(&self, context: &mut Context, mut staged: StagedRegion) -> Outcome {
        self.require_boot_id(context, &[staged.boot_id])?;
        // The group starts without a failed node, as if that had been demoted. The directory adds it later.
        if let Some(index) = staged
            .nodes
            .iter()
            .rposition(|&node| context.replication.has_peer_failed(node))
            && staged.nodes.len() == REPLICA_COUNT
        {
            staged.nodes.remove(index);
        }
        let (view, region) = (self.agent.get_view(), staged.region);
        if region.0 <= MAX_REGION_ID
            && (view.version <= staged.view_version || !view.regions.contains_key(&region))
            && !view.removals.regions.contains(region)
        {
            log_refusal(context.replication.supersede_group(
                GroupId(region.0),
                staged.term,
                staged.snapshot,
                &staged.nodes,
            ));
        }
        Ok(Some(ControlResponse::Done))
    }

    /// Probes the nodes of each shard that `directives` tell this node to create. The directory
    /// repeats them until the shard exists.
    pub(super) fn begin_shards(&mut self, context: &mut Context, directives: &[Directive]) {
        for directive in directives {
            if let Directive::CreateShard(plan) = directive
                && !plan.nodes.is_empty()
                && !proves_existence(context, plan.shard.get_group())
            {
                let request = PeerRequest::ProbeReplica(plan.shard.get_group());
                let purpose = BroadcastPurpose::CreateShard(plan.clone());
                (self.operations).start_broadcast(
                    context,
                    &plan.nodes,
                    &request,
                    STEP_TIMEOUT,
                    purpose,
                );
            }
        }
    }

    pub(super) fn finish_shard_broadcast(
        &self,
        context: &mut Context,
        plan: &ShardPlan,
        broadcast: &BroadcastResult,
    ) {
        let view = self.agent.get_view();
        let placement = view.shards.get(plan.shard.0 as usize);
        if broadcast.silent_nodes.is_empty()
            && !proves_existence(context, plan.shard.get_group())
            && placement
                .is_some_and(|placement| !placement.is_created && placement.nodes == plan.nodes)
            && let Some(term) = find_creation_term(broadcast)
        {
            let snapshot = encode_empty_shard(plan.shard_count);
            log_refusal((context.replication).supersede_group(
                plan.shard.get_group(),
                term.max(view.removals.get_first_term(plan.shard.get_group())),
                snapshot,
                &plan.nodes,
            ));
        }
    }

    pub(super) fn require_boot_id(
        &self,
        context: &Context,
        boot_ids: &[u64],
    ) -> Result<(), ControlError> {
        if boot_ids.contains(&self.agent.boot_id) {
            return Ok(());
        }
        Err(ControlError::Unavailable(format!(
            "node {} restarted during the request",
            context.config.node_id
        )))
    }
}

/// Returns the first term of a new group, unless the probes show that the group exists.
///
/// A second replica holds the entry that ends a group's growth before that commits, so one faulty
/// disk cannot hide it.
fn find_creation_term(broadcast: &BroadcastResult) -> Option<u64> {
    let is_vacant = |voter| {
        (broadcast.iter_probes()).any(|(node, probe)| {
            node == voter && (probe.replica.as_ref()).is_none_or(|replica| replica.awaits_creation)
        })
    };
    broadcast.iter_probes().try_fold(0, |term, (_, probe)| {
        let is_superseded = match &probe.replica {
            None => !probe.has_left_group,
            Some(replica) => replica.quorums.find_first_voter().is_some_and(is_vacant),
        };
        let used_term =
            (probe.replica.as_ref().map(|replica| replica.term)).max(probe.membership_term);
        let min_term = used_term.map_or(0, |term| term + SUPERSEDING_TERM_INCREMENT);
        is_superseded.then_some(term.max(min_term))
    })
}

fn create_group(
    context: &mut Context,
    group: GroupId,
    term: u64,
    snapshot: impl Into<LoadedSnapshot>,
    nodes: &[NodeId],
) -> Result<(), ControlError> {
    let result = context
        .replication
        .supersede_group(group, term, snapshot, nodes);
    result.map_err(|error| ControlError::Conflict(error.to_string()))
}

pub(super) fn build_unreachable_error(broadcast: &BroadcastResult) -> ControlError {
    ControlError::Unavailable(format!(
        "nodes {} are unreachable",
        format_nodes(&broadcast.silent_nodes)
    ))
}

fn validate_plan(input: &WorldInput, seed_count: usize) -> Result<(), String> {
    let plan = &input.plan;
    let result = match input.topology {
        Some(_) => plan.definition.validate_for_restore(),
        None => plan.definition.validate(),
    };
    result.map_err(|error| error.to_string())?;
    if matches!(plan.node_count, 0 | 2) {
        return Err(format!(
            "node_count is {}; a world needs 1 node or at least 3",
            plan.node_count
        ));
    }
    if plan.node_count > 1 && seed_count < REPLICA_COUNT {
        return Err(format!(
            "seed_peers has {seed_count} entries; a world of several nodes needs {REPLICA_COUNT}"
        ));
    }
    let (leader_count, region_count) = (plan.initial_leaders.len(), plan.definition.regions.len());
    if leader_count != 0 && leader_count != region_count {
        return Err(format!(
            "initial_leaders has {leader_count} elements; region_count is {region_count}"
        ));
    }
    Ok(())
}

fn validate_snapshot(
    view: &ClusterView,
    region: RegionId,
    decoded: &DecodedRegion,
) -> Result<(), ControlError> {
    let result = (decoded
        .as_ref()
        .map_err(|error| format!("is malformed: {error}")))
    .and_then(|state| validate_state(view, region, state));
    result
        .map_err(|cause| ControlError::Invalid(format!("the snapshot for region {region} {cause}")))
}

fn validate_state(view: &ClusterView, region: RegionId, state: &RegionState) -> Result<(), String> {
    let definition = state.get_definition();
    if definition.id != region {
        return Err(format!("holds region {}", definition.id));
    }
    if state.get_applied_index() != 0 || state.get_epoch() != 0 {
        return Err("belongs to another world's log; call `reset_for_restore` first".to_owned());
    }
    let mut quantities = definition.quantities;
    // A backup may have been taken while a mode was changing. The region then gets the world's modes.
    if state.get_checkpoint_mode_revision().is_none() {
        for (quantity, expected) in quantities.iter_mut().zip(view.get_quantities()) {
            quantity.checkpoint_mode = expected.checkpoint_mode;
        }
    }
    if !view.get_quantities().starts_with(&quantities) {
        return Err("has other quantities than the world definition".to_owned());
    }
    let mut peers: Vec<_> = definition.links.iter().map(|link| link.peer).collect();
    peers.sort_unstable();
    if peers[..] != view.regions[&region].neighbors[..] {
        return Err("has other borders than the world definition".to_owned());
    }
    Ok(())
}
