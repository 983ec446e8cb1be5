//! A round that replicates the new regions of an addition.
//!
//! Invariant: an attempt to create a region is bound to one process, and starts above the terms of
//! the earlier attempts. Their replicas therefore yield to it, and are never activated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zinc_flux_ledger::RegionId;
use zinc_flux_replication::NodeId;

use super::super::phases::{Attempt, PendingChange};
use super::super::staging::{build_state, choose_nodes, continue_history, is_usable};
use super::super::state::TopologyCommand;
use super::requests::{RoundRequests, STEP_TIMEOUT};
use super::{RoundInput, UNEXPECTED_RESPONSE_CAUSE};
use crate::context::Context;
use crate::message::peer::{PeerRequest, ReplicaProbe};
use crate::message::{Destination, ReplicaNodes, StagedRegion, TopologyChange, get_group_id};
use crate::request::estimate_slow_transfer_duration;

/// The number of regions of one change that are replicated at a time.
const MAX_STAGED_REGION_COUNT: usize = 8;

/// What each round passes to the next.
#[derive(Default)]
pub(in super::super) struct StagingProgress {
    /// The new regions whose latest attempt is replicated.
    replicated_regions: BTreeSet<RegionId>,
    /// The time that one copy of the largest staged region may need on a slow path.
    pub transfer_duration: Duration,
}

impl StagingProgress {
    /// Returns the progress that remains when other regions get new attempts.
    pub fn take_replicated_regions(&mut self) -> Self {
        Self {
            replicated_regions: std::mem::take(&mut self.replicated_regions),
            transfer_duration: Duration::ZERO,
        }
    }
}

pub(super) struct StagingRound {
    progress: StagingProgress,
    /// The nodes of the regions that need a new attempt.
    new_nodes: BTreeMap<RegionId, ReplicaNodes>,
    attempts: Vec<(RegionId, Attempt)>,
}

impl StagingRound {
    pub fn new(progress: StagingProgress) -> Self {
        Self {
            progress,
            new_nodes: BTreeMap::new(),
            attempts: Vec::new(),
        }
    }

    pub fn probe_creators(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        requests: &mut RoundRequests,
        pending: &PendingChange,
        renews_attempts: bool,
    ) {
        let RoundInput {
            view, observations, ..
        } = input;
        let TopologyChange::Add { regions, .. } = &*pending.change else {
            return;
        };
        let regions = regions.iter().map(|region| region.id);
        for region in regions.filter(|region| !self.progress.replicated_regions.contains(region)) {
            if requests.pending_regions.len() == MAX_STAGED_REGION_COUNT {
                requests.obstacle =
                    Some(format!("region {region} awaits the replication of others"));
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
                requests.obstacle = Some(format!(
                    "too few nodes are reachable to replicate region {region}"
                ));
                return;
            };
            let request = PeerRequest::ProbeReplica(get_group_id(region));
            let id =
                context.send_control_request(Destination::Node(creator), request, STEP_TIMEOUT);
            requests.pending_regions.insert(id, region);
        }
    }

    pub fn handle_probe(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        requests: &mut RoundRequests,
        pending: &PendingChange,
        region: RegionId,
        probe: ReplicaProbe,
    ) -> Result<(), String> {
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
            return Err(UNEXPECTED_RESPONSE_CAUSE.to_owned());
        };
        let term = attempt.get_first_term();
        if let Some(replica) = probe.replica.filter(|replica| replica.term >= term) {
            if !replica.is_reconfiguring && replica.voter_nodes.len() >= attempt.nodes.len().min(2)
            {
                self.progress.replicated_regions.insert(region);
                return Ok(());
            }
        } else if let Some(new_region) = regions.iter().find(|new_region| new_region.id == region) {
            let mut state = build_state(input.view, new_region)?;
            state.stage_for_addition(reason, attempt.number);
            state.restart_history(input.is_archived.then_some(context.config.history_limits));
            continue_history(context, input.view, input.observations, &mut state)?;
            let snapshot = state.encode_snapshot();
            let transfer_duration = estimate_slow_transfer_duration(snapshot.len(), 1);
            self.progress.transfer_duration =
                self.progress.transfer_duration.max(transfer_duration);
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
            requests.pending_regions.insert(id, region);
        }
        Err("its replicas are being created".to_owned())
    }

    pub fn finish(
        self,
        requests: RoundRequests,
        progress: &mut StagingProgress,
    ) -> Result<TopologyCommand, String> {
        *progress = self.progress;
        if self.attempts.is_empty() {
            return requests.finish_phase(Vec::new());
        }
        Ok(TopologyCommand::SetAttempts {
            version: requests.position.version,
            attempts: self.attempts,
        })
    }
}
