//! The steps of a salvage: check, freeze, read, reconcile and finalize, or abort.
//!
//! Invariant: a result is final only if the logs from which it was built are unchanged once the freeze
//! can no longer be aborted. It then holds every commit of the nodes that were read.

mod registry;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zinc_flux_blob::{Blob, BlobReference};
use zinc_flux_ledger::salvage::{Adjustment, AdjustmentCause, ReconcileLogsError, RegionLog};
use zinc_flux_ledger::{RegionId, WorldId};
use zinc_flux_replication::{GroupId, LogId, NodeId};

use super::message::{NodeSurvey, OmittedData, RequestKind, ResponseKind};
use super::plan::{ChosenLog, ChosenLogs, ReplicaDamage, RiskCause, choose_logs, list_risks};
use super::world::build_world;
use super::{
    DirectorySummary, Freeze, SalvageReport, SalvageRequest, SalvageResponse, SalvagedWorld,
};
use crate::message::MemberState;

const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A node whose disk has not stored the freeze after this many polls is not read.
const MAX_SYNC_POLL_COUNT: u32 = 200;
/// The size of the blobs that one request reads, unless a single one is larger.
const BLOB_REQUEST_BYTES: usize = 4 << 20;
const CONCURRENT_BLOB_REQUEST_COUNT: usize = 16;

/// How a salvage reaches the nodes, each of them directly.
#[expect(async_fn_in_trait, reason = "a salvage runs on its caller's task")]
pub trait SalvageNetwork {
    /// Passes each request to [`handle_salvage_request`](crate::NodeCore::handle_salvage_request) of
    /// its node. Returns each response, or the cause of its absence, in the order of `requests`.
    async fn exchange_requests(
        &mut self,
        requests: Vec<(NodeId, SalvageRequest)>,
    ) -> Vec<Result<SalvageResponse, String>>;

    /// Returns after `duration`.
    async fn sleep(&mut self, duration: Duration);

    /// Announces a member that the caller has not listed, with the URL that it advertises.
    fn add_member(&mut self, _node: NodeId, _http_url: &str) {}

    /// Receives each blob that was read. It may move the contents out of memory.
    fn store_blob(&mut self, _blob: &Blob) -> Result<(), String> {
        Ok(())
    }
}

/// Why a salvage has no result.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum SalvageError {
    #[error("no node could be read; node {node}: {cause}")]
    NoNode { node: NodeId, cause: String },
    #[error("cannot store the regions' contents: {0}")]
    Storage(String),
    #[error("none of the nodes that answered has a world whose creation is complete")]
    NoWorld,
    #[error("the nodes belong to the unrelated worlds {0} and {1}; list those of one")]
    SeveralWorlds(WorldId, WorldId),
    #[error(
        "nodes {} and {} hold different histories of {group} in term {term}; stop the node whose history is to be discarded",
        nodes[0], nodes[1]
    )]
    AmbiguousLogs {
        group: String,
        nodes: [NodeId; 2],
        term: u64,
    },
    #[error("commits may be missing")]
    DataLoss(Box<SalvageReport>),
    #[error(transparent)]
    Irreconcilable(#[from] ReconcileLogsError),
    #[error("another salvage or an abort has interfered at node {0}")]
    Interference(NodeId),
    #[error(
        "node {0} shows that a salvage has written its output or was about to, so the world stays frozen"
    )]
    AlreadyFinal(NodeId),
    #[error("node {node} has not confirmed that the freeze is final: {cause}")]
    UnconfirmedFreeze { node: NodeId, cause: String },
}

/// One salvage of a world. After an error of [`freeze_world`](Self::freeze_world), or instead of
/// [`finalize`](Self::finalize), call [`abort`](Self::abort).
pub struct Salvage<N> {
    network: N,
    /// The latest survey of each node that is still read.
    surveys: BTreeMap<NodeId, NodeSurvey>,
    unread_nodes: BTreeMap<NodeId, String>,
    /// The record that this salvage has sent.
    freeze: Option<Freeze>,
    /// The logs from which the result was built.
    chosen_logs: ChosenLogs,
    /// Each has a damaged blob that no other node holds.
    damaged_replicas: BTreeMap<(NodeId, GroupId), ReplicaDamage>,
}

impl<N: SalvageNetwork> Salvage<N> {
    /// Surveys `nodes`, and every other member that they know. It changes nothing.
    pub async fn begin(network: N, nodes: &[NodeId]) -> Result<Self, SalvageError> {
        let mut salvage = Self {
            network,
            surveys: BTreeMap::new(),
            unread_nodes: BTreeMap::new(),
            freeze: None,
            chosen_logs: ChosenLogs::new(),
            damaged_replicas: BTreeMap::new(),
        };
        let mut new_nodes = nodes.to_vec();
        while !new_nodes.is_empty() {
            salvage.survey_nodes(new_nodes, None).await;
            salvage.select_world()?;
            let (_, directory) = salvage.read_directory().await?;
            new_nodes = Vec::new();
            for (&node, member) in &directory.members {
                if member.state == MemberState::Removed {
                    salvage.unread_nodes.remove(&node);
                } else if !salvage.surveys.contains_key(&node)
                    && !salvage.unread_nodes.contains_key(&node)
                {
                    salvage
                        .network
                        .add_member(node, &member.descriptor.http_url);
                    new_nodes.push(node);
                }
            }
        }
        Ok(salvage)
    }

    /// Returns what a salvage would produce, without changing anything. While nodes run, their logs are
    /// read at different times, so the adjustments are estimates and the states are no valid cut.
    pub async fn preview_world(&mut self) -> Result<SalvagedWorld, SalvageError> {
        let mut world = self.read_world(true).await?;
        if self.is_frozen() {
            return Ok(world);
        }
        let report = &mut world.report;
        let is_damaged = |id: RegionId| {
            (self.chosen_logs.get(&GroupId(id.0))).is_none_or(|log| log.risk.is_some())
        };
        let has_damaged_region = report
            .risks
            .iter()
            .any(|risk| risk.group != GroupId::DIRECTORY);
        report
            .adjustments
            .retain(|adjustment| match adjustment.cause {
                AdjustmentCause::Link { peer, was_halted } => {
                    was_halted || is_damaged(peer) || is_damaged(adjustment.region)
                }
                AdjustmentCause::UnpairedBorder { peer }
                | AdjustmentCause::LostAccount { receiver: peer, .. } => {
                    is_damaged(peer) || is_damaged(adjustment.region)
                }
                AdjustmentCause::OutdatedAccount { .. } => is_damaged(adjustment.region),
                AdjustmentCause::LostAccountState { .. } | AdjustmentCause::LostHistory => true,
                _ => has_damaged_region,
            });
        Ok(world)
    }

    /// Returns whether every node that is read is frozen.
    pub fn is_frozen(&self) -> bool {
        (self.surveys.values()).all(|survey| survey.freeze.is_some_and(Freeze::is_active))
    }

    /// Checks that the salvage can succeed, freezes the nodes and returns the world that they hold.
    /// `salvage_id` must be random.
    pub async fn freeze_world(
        &mut self,
        salvage_id: u64,
        accepts_data_loss: bool,
    ) -> Result<SalvagedWorld, SalvageError> {
        self.check_risks(accepts_data_loss).await?;
        let latest = self
            .surveys
            .values()
            .filter_map(|survey| survey.freeze)
            .max();
        let freeze = latest.filter(|freeze| freeze.is_final).unwrap_or(Freeze {
            is_final: false,
            generation: latest.map_or(1, |freeze| freeze.generation.saturating_add(1)),
            salvage_id,
            is_aborted: false,
        });
        self.freeze = Some(freeze);
        self.store_freeze(freeze).await?;
        let world = self.read_world(accepts_data_loss).await?;
        if world.report.may_lose_data() && !accepts_data_loss {
            return Err(SalvageError::DataLoss(world.report.into()));
        }
        Ok(world)
    }

    /// Makes the freeze permanent. Call it when the output is written, and before it is published.
    ///
    /// # Panics
    ///
    /// Panics unless [`freeze_world`](Self::freeze_world) has frozen the nodes.
    pub async fn finalize(&mut self) -> Result<(), SalvageError> {
        let mut freeze = self.freeze.expect("the nodes are frozen");
        freeze.is_final = true;
        self.freeze = Some(freeze);
        let read_nodes = Vec::from_iter(self.surveys.keys().copied());
        self.store_freeze(freeze).await?;
        // An abort could resume such a node, although the report counts it as read.
        for node in read_nodes {
            if let Some(cause) = self.unread_nodes.get(&node).cloned() {
                return Err(SalvageError::UnconfirmedFreeze { node, cause });
            }
        }
        for (&node, survey) in &self.surveys {
            let has_later_entry = survey.replicas.iter().any(|(group, replica)| {
                !self.damaged_replicas.contains_key(&(node, *group))
                    && (self.chosen_logs.get(group))
                        .is_none_or(|log| replica.last_log_id > log.last_log_id)
            });
            if has_later_entry {
                return Err(SalvageError::Interference(node));
            }
        }
        Ok(())
    }

    /// Freezes the world and finalizes that, or aborts after an error. It suits a caller that keeps the
    /// result in memory.
    pub async fn run_to_end(
        &mut self,
        salvage_id: u64,
        accepts_data_loss: bool,
    ) -> Result<SalvagedWorld, SalvageError> {
        let result = self.freeze_world(salvage_id, accepts_data_loss).await;
        if result.is_ok() {
            self.finalize().await?;
        } else {
            // The first error is the cause. A world that stays frozen shows that in its status.
            _ = self.abort().await;
        }
        result
    }

    /// Resumes the nodes that this salvage has frozen. Returns whether it had frozen any.
    pub async fn abort(&mut self) -> Result<bool, SalvageError> {
        self.abort_freeze(self.freeze).await
    }

    /// Resumes the nodes that any salvage has frozen. Returns whether there was one.
    pub async fn abort_latest(&mut self) -> Result<bool, SalvageError> {
        let records = Vec::from_iter(self.surveys.values().filter_map(|survey| survey.freeze));
        // The latest record may be an abort that a frozen node has missed.
        let has_frozen_node = records.iter().any(|freeze| freeze.is_active());
        let latest = records.into_iter().max().filter(|_| has_frozen_node);
        self.abort_freeze(latest).await
    }

    async fn abort_freeze(&mut self, freeze: Option<Freeze>) -> Result<bool, SalvageError> {
        let Some(mut freeze) = freeze else {
            return Ok(false);
        };
        if !freeze.is_final {
            // The other nodes learn of it from these.
            freeze.is_aborted = true;
            self.merge_freeze(freeze).await?;
        }
        self.require_node()?;
        let is_final = |survey: &&NodeSurvey| survey.freeze.is_some_and(|freeze| freeze.is_final);
        match self.surveys.values().find(is_final) {
            Some(survey) => Err(SalvageError::AlreadyFinal(survey.node_id)),
            None => Ok(true),
        }
    }

    fn mark_unread(&mut self, node: NodeId, cause: String) {
        self.surveys.remove(&node);
        self.unread_nodes.insert(node, cause);
    }

    fn record_damage(&mut self, node: NodeId, group: GroupId) {
        (self.damaged_replicas.entry((node, group)))
            .and_modify(|damage| *damage = ReplicaDamage::Total)
            .or_insert(ReplicaDamage::Partial);
    }

    fn require_node(&self) -> Result<(), SalvageError> {
        match self.unread_nodes.first_key_value() {
            _ if !self.surveys.is_empty() => Ok(()),
            Some((&node, cause)) => Err(SalvageError::NoNode {
                node,
                cause: cause.clone(),
            }),
            None => Err(SalvageError::NoWorld),
        }
    }

    /// Returns the response to each of `requests`, or `None` after marking its node as unread.
    async fn exchange_requests<T>(
        &mut self,
        requests: Vec<(NodeId, RequestKind)>,
        convert: impl Fn(ResponseKind) -> Option<T>,
    ) -> Vec<Option<T>> {
        let messages = requests
            .iter()
            .map(|&(node, kind)| (node, SalvageRequest(kind)));
        let responses = self.network.exchange_requests(messages.collect()).await;
        let results = responses.into_iter().map(|response| {
            convert(response?.0).ok_or_else(|| "it answered another request".to_owned())
        });
        let results = requests.iter().zip(results);
        (results
            .map(|(&(node, _), result)| result.map_err(|cause| self.mark_unread(node, cause)).ok()))
        .collect()
    }

    /// Like `exchange_requests`, for reads. A running node may have deleted a replica since its survey.
    /// It then stays read, and all surveys are renewed.
    async fn read_contents<T>(
        &mut self,
        requests: Vec<(NodeId, RequestKind)>,
        convert: impl Fn(ResponseKind) -> Option<T>,
    ) -> Vec<Option<T>> {
        let convert = |response| match response {
            ResponseKind::Refusal(cause) => Some(Err(cause)),
            response => convert(response).map(Ok),
        };
        let results = self.exchange_requests(requests.clone(), convert).await;
        // After the freeze, `finalize` needs the surveys that preceded every read.
        if self.freeze.is_none() && results.iter().flatten().any(Result::is_err) {
            (self.survey_nodes(self.surveys.keys().copied().collect(), None)).await;
        }
        let results = requests.into_iter().zip(results);
        let contents = results.map(|((node, request), result)| {
            let handle_refusal = |cause| {
                let is_deleted = matches!(request, RequestKind::ReadLog(group, _) | RequestKind::ReadDamagedLog(group, _) if
                    (self.surveys.get(&node)).is_some_and(|survey| !survey.replicas.contains_key(&group)));
                if !is_deleted {
                    self.mark_unread(node, cause);
                }
            };
            result?.map_err(handle_refusal).ok()
        });
        contents.collect()
    }

    async fn survey_nodes(&mut self, nodes: Vec<NodeId>, freeze: Option<Freeze>) {
        let requests = nodes
            .iter()
            .map(|&node| (node, RequestKind::Survey(freeze)));
        let convert = |response| match response {
            ResponseKind::Survey(survey) => Some(*survey),
            _ => None,
        };
        let surveys = self.exchange_requests(requests.collect(), convert).await;
        for (node, survey) in nodes.into_iter().zip(surveys) {
            let Some(survey) = survey else { continue };
            let world_id = self.surveys.get(&node).map(|previous| previous.world_id);
            if survey.node_id != node {
                self.mark_unread(node, format!("node {} answered at its URL", survey.node_id));
            } else if world_id.is_some_and(|id| id != survey.world_id) {
                self.mark_unread(
                    node,
                    format!("it has restarted in world {}", survey.world_id),
                );
            } else {
                self.surveys.insert(node, survey);
            }
        }
    }

    /// Keeps the nodes of the latest world. Those of its ancestors may still run.
    fn select_world(&mut self) -> Result<(), SalvageError> {
        self.require_node()?;
        let surveys = (self.surveys.values())
            .filter(|survey| survey.view_version.is_some() || !survey.replicas.is_empty());
        let ancestor_ids = BTreeSet::from_iter(surveys.clone().flat_map(|node| &node.ancestor_ids));
        let mut ids =
            (surveys.map(|survey| survey.world_id)).filter(|id| !ancestor_ids.contains(id));
        let world_id = ids.next().ok_or(SalvageError::NoWorld)?;
        if let Some(other_id) = ids.find(|&id| id != world_id) {
            return Err(SalvageError::SeveralWorlds(world_id, other_id));
        }
        let surveys = self
            .surveys
            .extract_if(.., |_, survey| survey.world_id != world_id);
        self.unread_nodes.extend(
            surveys
                .map(|(node, survey)| (node, format!("it belongs to world {}", survey.world_id))),
        );
        Ok(())
    }

    /// Returns once each node that is still read has `freeze` on its disk.
    async fn store_freeze(&mut self, freeze: Freeze) -> Result<(), SalvageError> {
        self.merge_freeze(freeze).await?;
        let has_other_record = |survey: &&NodeSurvey| {
            (survey.freeze)
                .is_none_or(|other| other != freeze && !(other.is_final && freeze.is_final))
        };
        if let Some(survey) = self.surveys.values().find(has_other_record) {
            return Err(SalvageError::Interference(survey.node_id));
        }
        Ok(())
    }

    /// Returns once each node that is still read has `freeze` or a greater record on its disk.
    async fn merge_freeze(&mut self, freeze: Freeze) -> Result<(), SalvageError> {
        let mut nodes = Vec::from_iter(self.surveys.keys().copied());
        for _ in 0..MAX_SYNC_POLL_COUNT {
            self.survey_nodes(nodes.clone(), Some(freeze)).await;
            nodes.retain(|node| {
                self.surveys
                    .get(node)
                    .is_some_and(|survey| !survey.is_synced)
            });
            if nodes.is_empty() {
                break;
            }
            self.network.sleep(SYNC_POLL_INTERVAL).await;
        }
        for node in nodes {
            self.mark_unread(node, "its disk has not stored the freeze".to_owned());
        }
        self.require_node()
    }

    fn build_report(&self) -> SalvageReport {
        SalvageReport {
            read_nodes: self.surveys.keys().copied().collect(),
            unread_nodes: self.unread_nodes.clone(),
            ..SalvageReport::default()
        }
    }

    /// Returns the entry that a read of `log` must reach. Before the freeze, a new leader may truncate it.
    fn get_min_log_id(&self, log: &ChosenLog) -> LogId {
        self.freeze.map_or_else(LogId::default, |_| log.last_log_id)
    }

    /// Returns the chosen logs, and the directory's most recent contents on any node.
    async fn read_directory(&mut self) -> Result<(ChosenLogs, DirectorySummary), SalvageError> {
        // Each repetition follows the loss of a node or the deletion of a replica.
        loop {
            self.require_node()?;
            let mut logs = choose_logs(
                &self.surveys,
                &self.damaged_replicas,
                !self.unread_nodes.is_empty(),
            )?;
            let views =
                (self.surveys.iter()).filter_map(|(&id, node)| Some((node.view_version?, id)));
            let view = views.max();
            // While nodes run, a view can be ahead because it was surveyed later.
            if let Some((log, (version, node))) = logs.get_mut(&GroupId::DIRECTORY).zip(view)
                && version > log.last_log_id
                && self.is_frozen()
            {
                log.risk.get_or_insert(RiskCause::DivergentLog(node));
            }
            let log = logs.get(&GroupId::DIRECTORY);
            let view = view.filter(|_| log.is_none_or(|log| log.risk.is_some()));
            let requests = (log
                .map(|log| {
                    (
                        log.node,
                        RequestKind::ReadLog(GroupId::DIRECTORY, self.get_min_log_id(log)),
                    )
                })
                .into_iter())
            .chain(view.map(|(_, node)| (node, RequestKind::ReadView)));
            let convert = |response| match response {
                ResponseKind::Directory(summary) => Some(*summary),
                _ => None,
            };
            let summaries = self.read_contents(requests.collect(), convert).await;
            let Some(summaries) = summaries.into_iter().collect::<Option<Vec<_>>>() else {
                continue;
            };
            let directory =
                summaries
                    .into_iter()
                    .reduce(|log, view| match view.version > log.version {
                        true => log.update_from_view(view),
                        false => log,
                    });
            let is_running = |directory: &DirectorySummary| {
                (directory.world.as_ref()).is_some_and(|world| world.is_running)
            };
            return Ok((
                logs,
                directory.filter(is_running).ok_or(SalvageError::NoWorld)?,
            ));
        }
    }

    /// Like `read_directory`, but fails if the surveys show that a commit may be missing.
    async fn check_risks(
        &mut self,
        accepts_data_loss: bool,
    ) -> Result<(ChosenLogs, DirectorySummary), SalvageError> {
        let (logs, directory) = self.read_directory().await?;
        let risks = list_risks(&logs, &directory);
        if !risks.is_empty() && !accepts_data_loss {
            let report = SalvageReport {
                risks,
                ..self.build_report()
            };
            return Err(SalvageError::DataLoss(report.into()));
        }
        Ok((logs, directory))
    }

    /// Reads the blobs that the last `ReadLog` of `group` named. Returns `None` after marking `node` as unread,
    /// or its replica as damaged.
    async fn read_blobs(
        &mut self,
        node: NodeId,
        group: GroupId,
        references: &[BlobReference],
    ) -> Result<Option<Vec<Blob>>, SalvageError> {
        let (mut requests, mut start, mut size_bytes) = (Vec::new(), 0, 0);
        for (end, reference) in (1..).zip(references) {
            size_bytes += reference.size_bytes as usize;
            if size_bytes >= BLOB_REQUEST_BYTES || end as usize == references.len() {
                requests.push((node, RequestKind::ReadBlobs(group, start, end)));
                (start, size_bytes) = (end, 0);
            }
        }
        let mut blobs = Vec::new();
        for requests in requests.chunks(CONCURRENT_BLOB_REQUEST_COUNT) {
            if !self.surveys.contains_key(&node) {
                return Ok(None);
            }
            let convert = |response| match response {
                ResponseKind::Blobs(contents) => Some(contents),
                _ => None,
            };
            for contents in self.read_contents(requests.to_vec(), convert).await {
                let Some(contents) = contents else {
                    return Ok(None);
                };
                for contents in contents {
                    let blob = match (contents, references.get(blobs.len())) {
                        (None, Some(&reference)) => self.find_blob(reference).await,
                        (contents, _) => contents.map(Blob::new),
                    };
                    let Some(blob) = blob else {
                        self.record_damage(node, group);
                        return Ok(None);
                    };
                    (self.network.store_blob(&blob)).map_err(SalvageError::Storage)?;
                    blobs.push(blob);
                }
            }
        }
        if !blobs
            .iter()
            .map(Blob::get_reference)
            .eq(references.iter().copied())
        {
            self.mark_unread(
                node,
                format!("another salvage is reading its group {group}"),
            );
            return Ok(None);
        }
        Ok(Some(blobs))
    }

    /// Returns an intact copy of a blob from any node.
    async fn find_blob(&mut self, reference: BlobReference) -> Option<Blob> {
        let requests = (self.surveys.keys()).map(|&node| (node, RequestKind::FindBlob(reference)));
        let convert = |response| match response {
            ResponseKind::Blobs(contents) => Some(contents),
            _ => None,
        };
        let responses = self.exchange_requests(requests.collect(), convert).await;
        (responses
            .into_iter()
            .flatten()
            .flatten()
            .flatten()
            .map(Blob::new))
        .find(|blob| blob.get_reference() == reference)
    }

    async fn read_world(&mut self, accepts_data_loss: bool) -> Result<SalvagedWorld, SalvageError> {
        let mut logs = BTreeMap::<RegionId, (NodeId, RegionLog, OmittedData)>::new();
        // Each repetition follows the loss of a node or the deletion of a replica.
        loop {
            let (chosen_logs, directory) = self.check_risks(accepts_data_loss).await?;
            logs.retain(|region, (node, ..)| {
                self.surveys.contains_key(node) && chosen_logs.contains_key(&GroupId(region.0))
            });
            let groups = Vec::from_iter(chosen_logs.iter().filter(|&(&group, _)| {
                group != GroupId::DIRECTORY && !logs.contains_key(&RegionId(group.0))
            }));
            let requests = groups.iter().map(|&(&id, log)| {
                match self.damaged_replicas.contains_key(&(log.node, id)) {
                    true => (
                        log.node,
                        RequestKind::ReadDamagedLog(id, self.get_min_log_id(log)),
                    ),
                    false => (log.node, RequestKind::ReadLog(id, self.get_min_log_id(log))),
                }
            });
            let convert = |response| match response {
                ResponseKind::Region(log, references, omitted_data) => {
                    Some(Some((log, references, omitted_data)))
                }
                ResponseKind::DamagedRegion => Some(None),
                _ => None,
            };
            let responses = self.read_contents(requests.collect(), convert).await;
            let (mut is_complete, node_count) = (true, self.surveys.len());
            for ((&group, chosen_log), response) in groups.into_iter().zip(responses) {
                if let Some(None) = response {
                    self.record_damage(chosen_log.node, group);
                }
                if let Some(Some((log, references, omitted_data))) = response
                    && let Some(blobs) =
                        self.read_blobs(chosen_log.node, group, &references).await?
                {
                    let log = RegionLog { blobs, ..log };
                    logs.insert(RegionId(group.0), (chosen_log.node, log, omitted_data));
                } else {
                    is_complete = false;
                }
            }
            let mut registered_accounts = Vec::new();
            if is_complete && !list_risks(&chosen_logs, &directory).is_empty() {
                registered_accounts = self.read_registry().await;
            }
            // The search for a blob or an account may have lost a node, which changes the risks.
            if is_complete && self.surveys.len() == node_count {
                let losses =
                    Vec::from_iter(logs.iter().flat_map(|(&region, (_, _, omitted_data))| {
                        omitted_data.list_causes().map(move |cause| Adjustment {
                            region,
                            cause,
                            sources: BTreeMap::new(),
                            sinks: BTreeMap::new(),
                        })
                    }));
                let logs = logs
                    .into_iter()
                    .map(|(id, (_, log, _))| (id, log))
                    .collect();
                self.chosen_logs = chosen_logs;
                let report = self.build_report();
                let mut world = build_world(
                    &self.surveys,
                    &self.chosen_logs,
                    directory,
                    (logs, registered_accounts),
                    report,
                )?;
                world.report.adjustments.extend(losses);
                return Ok(world);
            }
        }
    }
}
