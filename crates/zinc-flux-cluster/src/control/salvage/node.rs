//! A node's side of a salvage.
//!
//! Invariant: it answers from the node's own memory and disk, so it needs no quorum and no peer.

use rustc_hash::FxHashMap;
use zinc_flux_blob::{Blob, BlobError, Snapshot};
use zinc_flux_ledger::salvage::RegionLog;
use zinc_flux_ledger::{RegionId, RegionPhase, RegionState};
use zinc_flux_replication::{GroupId, LogId, RejoinStatus};
use zinc_flux_storage::BlobStore;

use super::blobs::BlobTable;
use super::message::{
    NodeSurvey, OmittedData, REGISTRY_PAGE_LENGTH, ReplicaSurvey, RequestKind, ResponseKind,
};
use super::{DirectorySummary, Freeze, SalvageRequest, SalvageResponse};
use crate::legacy::has_unfinished_recovery;
use crate::message::{NodeDescriptor, ShardId};
use crate::registry::ShardLog;
use crate::{NodeCore, Now};

/// Encodes `state` without its unreadable blobs, and returns what that omits. It reads every blob.
fn encode_damaged_state(mut state: RegionState) -> Result<(Snapshot, OmittedData), BlobError> {
    let mut results = FxHashMap::default();
    let mut is_damaged =
        |blob: &Blob| *(results.entry(blob.get_id())).or_insert_with(|| blob.read().is_err());
    let accounts = state.discard_unreadable_states(&mut is_damaged);
    // No salvage keeps the feed's segments, so any remaining damage is in those of the history.
    state.drop_feed_overflow();
    let mut snapshot = state.encode_with_blobs()?;
    let includes_history = snapshot.blobs.iter().any(is_damaged);
    if includes_history {
        state.discard_segments();
        snapshot = state.encode_with_blobs()?;
    }
    Ok((
        snapshot,
        OmittedData {
            accounts,
            includes_history,
        },
    ))
}

/// Completes the `response` to `request` with what takes time to encode or to read.
fn complete_response(
    request: RequestKind,
    response: ResponseKind,
    state: Option<RegionState>,
    table: &BlobTable,
    store: &BlobStore,
) -> ResponseKind {
    match (request, response, state) {
        (
            RequestKind::ReadLog(group, _) | RequestKind::ReadDamagedLog(group, _),
            ResponseKind::Region(mut log, ..),
            Some(state),
        ) => {
            let result = match request {
                RequestKind::ReadDamagedLog(..) => encode_damaged_state(state),
                _ => (state.encode_with_blobs()).map(|snapshot| (snapshot, OmittedData::default())),
            };
            let Ok((snapshot, omitted_data)) = result else {
                return ResponseKind::DamagedRegion;
            };
            table.lock_table().insert(group, snapshot.blobs.clone());
            let manifest = snapshot.to_manifest();
            log.snapshot = manifest.data;
            ResponseKind::Region(log, manifest.references, omitted_data)
        }
        (RequestKind::ReadBlobs(group, start, end), refusal, _) => {
            let blobs = (table.lock_table().get(&group))
                .and_then(|blobs| Some(blobs.get(start as usize..end as usize)?.to_vec()));
            blobs.map_or(refusal, |blobs| {
                ResponseKind::Blobs(blobs.iter().map(|blob| blob.read().ok()).collect())
            })
        }
        (RequestKind::FindBlob(reference), ..) => ResponseKind::Blobs(vec![
            store.find_blob(reference).and_then(|blob| blob.read().ok()),
        ]),
        (_, response, _) => response,
    }
}

impl NodeCore {
    /// Executes `request`; call [`process`](Self::process) next. The result builds the response, which
    /// takes time in proportion to a region's cells and does not need the node.
    pub fn handle_salvage_request(
        &mut self,
        now: Now,
        request: SalvageRequest,
    ) -> impl FnOnce() -> SalvageResponse + Send + use<> {
        let mut state = None;
        let mut shard_log = None;
        let response = match request.0 {
            RequestKind::Survey(freeze) => {
                if let Some(freeze) = freeze {
                    self.merge_freeze(now, freeze);
                }
                // The replicas' states must include every delivered entry.
                self.process(now);
                ResponseKind::Survey(self.build_survey().into())
            }
            RequestKind::ReadView => {
                ResponseKind::Directory(DirectorySummary::from_view(self.get_cluster_view()).into())
            }
            RequestKind::ReadLog(group, min_log_id)
            | RequestKind::ReadDamagedLog(group, min_log_id) => {
                self.process(now);
                self.read_log(group, min_log_id, &mut state)
                    .unwrap_or_else(ResponseKind::Refusal)
            }
            RequestKind::ReadRegistry(group, first_account) => {
                let log = ShardId::from_group(group)
                    .and_then(|shard| self.shards.capture_log(&self.context, shard));
                shard_log = log.map(|log| (log, first_account));
                ResponseKind::Accounts(None)
            }
            RequestKind::FindBlob(_) => ResponseKind::Blobs(Vec::new()),
            RequestKind::ReadBlobs(group, ..) => ResponseKind::Refusal(format!(
                "the node no longer has those blobs of group {group}"
            )),
        };
        let table = (self.control.freeze.retained_blobs).renew_table(now.monotonic);
        let store = self.context.replication.get_blob_store().clone();
        move || {
            SalvageResponse(match shard_log {
                Some((log, first_account)) => ResponseKind::Accounts(Some(
                    ShardLog::list_accounts(log, first_account, REGISTRY_PAGE_LENGTH),
                )),
                None => complete_response(request.0, response, state, &table, &store),
            })
        }
    }

    pub(crate) fn release_idle_salvage_blobs(&mut self) {
        (self.control.freeze.retained_blobs).release_idle_table(self.context.now.monotonic);
    }

    /// Stores `freeze`, unless the node has a greater one.
    pub fn merge_freeze(&mut self, now: Now, freeze: Freeze) {
        self.context.set_time(now);
        (self.control.freeze).merge_record(&mut self.context, freeze);
    }

    /// Returns the record of the salvage that has stopped this node, if one has.
    pub fn get_freeze(&self) -> Option<Freeze> {
        self.control.freeze.get_active()
    }

    fn read_log(
        &self,
        group: GroupId,
        min_log_id: LogId,
        captured_state: &mut Option<RegionState>,
    ) -> Result<ResponseKind, String> {
        let replication = &self.context.replication;
        let describe_absence = || format!("the node has no replica of group {group}");
        let status = (replication.get_group_status(group)).ok_or_else(describe_absence)?;
        if status.last_log_id < min_log_id {
            return Err(format!(
                "its log of group {group} has lost entries during the salvage: it ends at {:?}, before {min_log_id:?}",
                status.last_log_id
            ));
        }
        if group == GroupId::DIRECTORY {
            let entries = replication.iter_undelivered_entries(group);
            let summary = (self.control.directory).build_summary(entries, status.last_log_id);
            let summary = summary.map_err(|error| format!("the directory's log: {error}"))?;
            return Ok(ResponseKind::Directory(summary.into()));
        }
        let state = (self.get_region_state(RegionId(group.0))).ok_or_else(describe_absence)?;
        *captured_state = Some(RegionState::clone(&state));
        let entries = replication.iter_undelivered_entries(group);
        Ok(ResponseKind::Region(
            RegionLog {
                snapshot: Default::default(),
                blobs: Vec::new(),
                records: entries.map(|(index, data)| (index, data.clone())).collect(),
            },
            Vec::new(),
            OmittedData::default(),
        ))
    }

    fn build_survey(&self) -> NodeSurvey {
        let (config, replication) = (&self.context.config, &self.context.replication);
        let groups = (replication.iter_groups()).filter(|&id| ShardId::from_group(id).is_none());
        let replicas = groups.filter_map(|group| {
            let status = replication.get_group_status(group)?;
            let state = self.regions.get_state(RegionId(group.0));
            let term = status.last_log_id.term;
            let survey = ReplicaSurvey {
                has_unfinished_recovery: match state {
                    Some(state) => has_unfinished_recovery(state, term),
                    None => self.control.directory.has_unfinished_recovery(term),
                },
                is_staged: state
                    .is_some_and(|state| matches!(state.get_phase(), RegionPhase::Staged { .. })),
                replica_id: status.replica,
                last_log_id: status.last_log_id,
                applied_index: status.applied_index,
                // A one-node world has no other disk to compare with.
                has_rejoined: status.rejoin == RejoinStatus::Finished
                    || config.seed_peers.is_empty(),
                quorums: status.quorums,
                voters: status.voter_replicas,
                halted_peers: Vec::from_iter(
                    state
                        .into_iter()
                        .flat_map(|state| state.list_halted_peers()),
                ),
            };
            Some((group, survey))
        });
        let shards = (replication.iter_groups())
            .filter(|&group| ShardId::from_group(group).is_some())
            .filter_map(|group| Some((group, replication.get_group_status(group)?.last_log_id)));
        let view = self.get_cluster_view();
        NodeSurvey {
            world_id: config.world_id,
            ancestor_ids: Vec::new(),
            node_id: config.node_id,
            descriptor: NodeDescriptor {
                peer_address: config.peer_address.clone(),
                http_url: config.http_url.clone(),
                machine: config.machine.clone(),
                rack: config.rack.clone(),
            },
            seeds: config.seed_peers.clone(),
            freeze: self.control.freeze.get_record(),
            is_synced: replication.is_synced(),
            view_version: view.world.as_ref().map(|_| view.version),
            replicas: replicas.collect(),
            shards: shards.collect(),
        }
    }
}
