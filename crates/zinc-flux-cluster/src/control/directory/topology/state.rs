//! The replicated state of topology changes.
//!
//! Invariant: `topology` includes every accepted change, so a later one is validated against their
//! result. The view, and with it each cut, has a region from its staging until its inheritance.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::world::{RegionSet, TopologyError, WorldTopology};
use zinc_flux_ledger::{AccountId, CommandKey, RegionId, Removal, StepPosition};
use zinc_flux_replication::{LogId, NodeId};

use super::legacy::{DiscardedChanges, RECOVERY_VERSION_INCREMENT, RecoveryProgress};
use super::phases::{Attempt, ChangeKey, PendingChange, Phase};
use crate::legacy::count_lossy_recoveries;
use crate::message::view_pages::PageKey;
use crate::message::{ChangeProgress, ClusterView, ControlError, TopologyChange};

/// Further changes are refused until some are complete.
const MAX_PENDING_CHANGE_COUNT: usize = 64;
/// The number of complete changes whose keys are retained.
const MAX_COMPLETE_CHANGE_COUNT: usize = 1024;
/// The length at which an entry of format 2 truncates the skipped accounts.
const FORMAT_2_SKIPPED_ACCOUNT_COUNT: usize = 64;

#[derive(Serialize, Deserialize)]
pub(in super::super) enum TopologyCommand {
    Accept {
        key: u128,
        change: Arc<TopologyChange>,
    },
    SetAttempts {
        version: u64,
        attempts: Vec<(RegionId, Attempt)>,
    },
    Format2FinishPhase(u64, u32, Vec<AccountId>),
    /// Lets the nodes delete the replicas of these removed regions.
    DeleteRegions(Vec<RegionId>),
    /// Forgets the heirs of these removed regions.
    DropHeirs(RegionSet),
    FinishPhase {
        version: u64,
        phase_index: u32,
        skipped_accounts: Vec<AccountId>,
    },
    /// Raises the topology's version to at least this one.
    SkipVersions(u64),
    /// Only logs of format 3 contain it.
    Recover(DiscardedChanges),
    /// Like `ReplaceRemoval` without `check_replacement_order`. Only early logs of format 3 contain it.
    UncheckedReplaceRemoval {
        position: StepPosition,
        key: u128,
        change: Arc<TopologyChange>,
    },
    /// Like `SkipInheritanceAttempts` with the position's own index. Only early logs of format 3 contain it.
    RenewInheritance(StepPosition),
    /// Only logs of format 3 contain it.
    BeginNodeCheck(NodeId),
    /// Only logs of format 3 contain it.
    FinishNodeCheck(u64),
    /// Only logs of format 3 contain it.
    DropStagedRegion(RegionId),
    /// Moves the inheritance at this position behind the step index up to which its heir has excluded
    /// it, unless a replacement was accepted first.
    SkipInheritanceAttempts(StepPosition, u32),
    /// Accepts a removal instead of the one whose heir has excluded the inheritance at `position`.
    ReplaceRemoval {
        position: StepPosition,
        key: u128,
        change: Arc<TopologyChange>,
    },
}

#[derive(Default, Serialize, Deserialize)]
pub(in super::super) struct TopologyState {
    pub topology: Arc<WorldTopology>,
    /// By version.
    pub(super) pending_changes: BTreeMap<u64, PendingChange>,
    /// Each with its key, in order of completion. For a replaced one, `pending_work` is the error.
    complete_changes: VecDeque<(ChangeKey, ChangeProgress)>,
    /// The number of lossy recoveries before the latest accepted change.
    pub(super) recovery_count: u64,
    #[serde(skip)]
    pub recovery: RecoveryProgress,
}

impl TopologyState {
    /// Returns the version of the recent change with `key`, which must equal `change`.
    pub fn find_version(
        &self,
        key: u128,
        change: &TopologyChange,
    ) -> Result<Option<u64>, ControlError> {
        let pending_keys =
            (self.pending_changes.iter()).map(|(&version, change)| (change.key, version));
        let complete_keys =
            (self.complete_changes.iter()).map(|(key, progress)| (*key, progress.version));
        let mut keys = pending_keys.chain(complete_keys.rev());
        match keys.find(|(stored_key, _)| stored_key.value == key) {
            Some((stored_key, version)) if !stored_key.is_for_change(change) => {
                Err(ControlError::Conflict(format!(
                    "key {} was already used for a different change, with version {version}",
                    CommandKey(key)
                )))
            }
            entry => Ok(entry.map(|(_, version)| version)),
        }
    }

    /// Returns the version of an incomplete addition whose regions or borders a new cut would include.
    pub fn find_partial_addition(&self) -> Option<u64> {
        self.pending_changes.iter().find_map(|(&version, pending)| {
            let is_addition = matches!(*pending.change, TopologyChange::Add { .. });
            (is_addition && pending.get_phase() != Some(Phase::Stage)).then_some(version)
        })
    }

    /// Counts the new regions that are staged on `node`, and so are in no view yet.
    pub fn count_staged_replicas(&self, node: NodeId) -> usize {
        (self.pending_changes.iter())
            .filter(|(_, pending)| pending.get_phase() == Some(Phase::Stage))
            .flat_map(|(_, pending)| pending.attempts.values())
            .filter(|attempt| attempt.nodes.contains(&node))
            .count()
    }

    /// Iterates over the incomplete changes, each with its version, in their order.
    pub fn iter_pending_changes(&self) -> impl Iterator<Item = (u64, &TopologyChange)> {
        (self.pending_changes.iter()).map(|(&version, pending)| (version, &*pending.change))
    }

    /// Returns the pending removal of `region`, if it has sealed that, and the step index of its `Inherit`.
    pub fn find_sealing_removal(&self, region: RegionId) -> Option<(Removal, u32)> {
        self.pending_changes.iter().find_map(|(&version, pending)| {
            match (pending.get_phase(), &*pending.change) {
                (
                    Some(Phase::Inherit),
                    &TopologyChange::RemoveRegion {
                        region: id, heir, ..
                    },
                ) if id == region => Some((Removal { version, heir }, pending.phase_index)),
                _ => None,
            }
        })
    }

    /// Returns the result of each recent change, as if a salvage had interrupted the pending ones.
    pub fn list_final_results(&self) -> VecDeque<(ChangeKey, ChangeProgress)> {
        let interrupted_changes = self.pending_changes.iter().map(|(&version, pending)| {
            let progress = ChangeProgress {
                version,
                pending_work: Some(format!(
                    "a salvage has interrupted topology change {version}; request it again with a new key"
                )),
                skipped_accounts: pending.skipped_accounts.clone(),
            };
            (pending.key, progress)
        });
        (self
            .complete_changes
            .iter()
            .cloned()
            .chain(interrupted_changes))
        .collect()
    }

    pub fn set_complete_changes(&mut self, changes: VecDeque<(ChangeKey, ChangeProgress)>) {
        self.complete_changes = changes;
        let excess_count = self
            .complete_changes
            .len()
            .saturating_sub(MAX_COMPLETE_CHANGE_COUNT);
        self.complete_changes.drain(..excess_count);
    }

    /// Returns the result of the change with `version`, which must not be pending.
    pub(super) fn get_result(&self, version: u64) -> Result<ChangeProgress, ControlError> {
        let mut results = self.complete_changes.iter().map(|(_, progress)| progress);
        let progress = results.rfind(|progress| progress.version == version).ok_or_else(|| {
            ControlError::NotFound(format!(
                "version {version} is neither that of a pending topology change nor among the latest {MAX_COMPLETE_CHANGE_COUNT}"
            ))
        })?;
        match &progress.pending_work {
            Some(error) => Err(ControlError::Conflict(error.clone())),
            None => Ok(progress.clone()),
        }
    }

    /// Fails if the change with `version` is unknown or replaced.
    pub fn check_version(&self, version: u64) -> Result<(), ControlError> {
        if self.pending_changes.contains_key(&version) {
            return Ok(());
        }
        self.get_result(version).map(drop)
    }

    pub fn apply_command(
        &mut self,
        view: &mut ClusterView,
        log_id: LogId,
        command: TopologyCommand,
    ) -> Result<(), ControlError> {
        match command {
            TopologyCommand::Accept { key, change } => {
                if self.find_version(key, &change)?.is_none() {
                    self.accept_change(view, log_id, key, change)?;
                }
            }
            TopologyCommand::SetAttempts { version, attempts } => {
                if let Some(pending) = self.pending_changes.get_mut(&version)
                    && pending.get_phase() == Some(Phase::Stage)
                {
                    pending.attempts.extend(attempts);
                }
            }
            TopologyCommand::Format2FinishPhase(version, phase_index, skipped_accounts) => self
                .apply_phase_result(
                    view,
                    log_id,
                    (version, phase_index),
                    skipped_accounts,
                    FORMAT_2_SKIPPED_ACCOUNT_COUNT,
                ),
            TopologyCommand::FinishPhase {
                version,
                phase_index,
                skipped_accounts,
            } => self.apply_phase_result(
                view,
                log_id,
                (version, phase_index),
                skipped_accounts,
                usize::MAX,
            ),
            TopologyCommand::SkipVersions(min_version) => {
                let topology = Arc::make_mut(&mut self.topology);
                topology.version = topology.version.max(min_version);
            }
            TopologyCommand::ReplaceRemoval {
                position,
                key,
                change,
            } => {
                self.check_replacement_order(position.version, &change)?;
                self.replace_removal(view, log_id, position, key, change)?
            }
            TopologyCommand::UncheckedReplaceRemoval {
                position,
                key,
                change,
            } => self.replace_removal(view, log_id, position, key, change)?,
            TopologyCommand::RenewInheritance(position) => {
                self.skip_inheritance_attempts(position, position.step_index)
            }
            TopologyCommand::SkipInheritanceAttempts(position, last_step_index) => {
                self.skip_inheritance_attempts(position, last_step_index)
            }
            TopologyCommand::Recover(changes) => self.recover_changes(view, log_id, changes),
            TopologyCommand::BeginNodeCheck(_) => self.recovery.node_check.begin(log_id),
            TopologyCommand::FinishNodeCheck(count) => self.recovery.node_check.finish(count),
            TopologyCommand::DropStagedRegion(region) => {
                self.drop_staged_region(view, log_id, region)
            }
            TopologyCommand::DropHeirs(regions) => {
                view.removals.drop_heirs(&regions);
                view.mark_changed(PageKey::Removals, log_id);
            }
            TopologyCommand::DeleteRegions(regions) => {
                view.removals
                    .retained_regions
                    .retain(|region| !regions.contains(region));
                view.removals
                    .first_terms
                    .retain(|region, _| !regions.contains(region));
                view.drop_deleted_regions();
                view.mark_changed(PageKey::Removals, log_id);
            }
        }
        Ok(())
    }

    fn skip_inheritance_attempts(&mut self, position: StepPosition, last_step_index: u32) {
        if let Some(pending) = self.pending_changes.get_mut(&position.version)
            && pending.phase_index == position.step_index
        {
            pending.phase_index = last_step_index.saturating_add(1);
        }
    }

    fn accept_change(
        &mut self,
        view: &ClusterView,
        log_id: LogId,
        key: u128,
        change: Arc<TopologyChange>,
    ) -> Result<(), ControlError> {
        view.require_running()?;
        if self.pending_changes.len() >= MAX_PENDING_CHANGE_COUNT {
            return Err(ControlError::Unavailable(format!(
                "the limit of {MAX_PENDING_CHANGE_COUNT} incomplete topology changes is reached"
            )));
        }
        let mut topology = WorldTopology::clone(&self.topology);
        let borders = apply_change(&mut topology, &change, view.get_quantities().len())?;
        self.topology = Arc::new(topology);
        self.enqueue_change(log_id, PendingChange::new(key, change, borders));
        Ok(())
    }

    /// Gives the next version to `pending`, which `topology` already includes.
    pub(super) fn enqueue_change(&mut self, log_id: LogId, pending: PendingChange) {
        let recovery_count = count_lossy_recoveries(log_id.term);
        let has_recovered =
            std::mem::replace(&mut self.recovery_count, recovery_count) != recovery_count;
        let topology = Arc::make_mut(&mut self.topology);
        topology.version += if has_recovered {
            RECOVERY_VERSION_INCREMENT
        } else {
            1
        };
        self.pending_changes.insert(topology.version, pending);
    }

    /// Refuses a `replacement` of the pending removal with `replaced_version` that would run after a
    /// change which may wait for the sealed region. Neither of the two would complete.
    fn check_replacement_order(
        &self,
        replaced_version: u64,
        replacement: &TopologyChange,
    ) -> Result<(), ControlError> {
        let TopologyChange::RemoveRegion { region, heir, .. } = *replacement else {
            return Ok(());
        };
        if !self.pending_changes.contains_key(&replaced_version) {
            return Ok(());
        }
        let mut awaited_regions = BTreeSet::from([heir]);
        for (&version, pending) in self.pending_changes.iter().rev() {
            let regions = pending.collect_regions();
            if version == replaced_version || regions.is_disjoint(&awaited_regions) {
                continue;
            }
            if pending.may_await_other_regions() {
                return Err(ControlError::Conflict(format!(
                    "heir {heir} waits for topology change {version}, which may wait for region {region}; choose another heir, such as a new region without borders"
                )));
            }
            awaited_regions.extend(regions);
        }
        Ok(())
    }

    fn replace_removal(
        &mut self,
        view: &ClusterView,
        log_id: LogId,
        position: StepPosition,
        key: u128,
        change: Arc<TopologyChange>,
    ) -> Result<(), ControlError> {
        let version = position.version;
        let (TopologyChange::RemoveRegion { heir, .. }, Entry::Occupied(entry)) =
            (&*change, self.pending_changes.entry(version))
        else {
            return self.accept_change(view, log_id, key, change);
        };
        self.topology.get_region(*heir)?;
        if entry.get().phase_index != position.step_index {
            return Err(ControlError::Unavailable(format!(
                "topology change {version} has begun another attempt since its heir released the region"
            )));
        }
        let replaced = entry.remove();
        let mut pending = PendingChange::new(key, change, Vec::new());
        while pending.get_phase() != Some(Phase::Seal) {
            pending.phase_index += 1;
        }
        self.enqueue_change(log_id, pending);
        let error = format!(
            "topology change {} has replaced change {version}",
            self.topology.version
        );
        self.record_result(version, replaced, Some(error));
        Ok(())
    }

    fn apply_phase_result(
        &mut self,
        view: &mut ClusterView,
        log_id: LogId,
        (version, phase_index): (u64, u32),
        skipped_accounts: Vec<AccountId>,
        max_skipped_count: usize,
    ) {
        if let Some(pending) = self.pending_changes.get_mut(&version)
            && pending.phase_index == phase_index
        {
            pending.skipped_accounts.extend(skipped_accounts);
            pending.skipped_accounts.truncate(max_skipped_count);
            self.finish_phase(view, log_id, version);
        }
    }

    fn finish_phase(&mut self, view: &mut ClusterView, log_id: LogId, version: u64) {
        let mut pending = self
            .pending_changes
            .remove(&version)
            .expect("the change is pending");
        match (pending.get_phase(), &*pending.change) {
            (Some(Phase::Stage), _) => {
                // A lossy recovery of format 3 could rewind the addition of a region that was removed since.
                (pending.attempts).retain(|&region, _| !view.removals.regions.contains(region));
                for (&region, attempt) in &pending.attempts {
                    view.regions.get_or_default(region).nodes = attempt.nodes.clone();
                    if attempt.number > 1 {
                        view.removals
                            .first_terms
                            .insert(region, attempt.get_first_term());
                        view.mark_changed(PageKey::Removals, log_id);
                    }
                    view.mark_changed(PageKey::for_region(region), log_id);
                }
                update_neighbors(view, log_id, &pending.borders, true);
            }
            (Some(Phase::RetireLinks), _) => {
                update_neighbors(view, log_id, &pending.borders, false)
            }
            (Some(Phase::Inherit), &TopologyChange::RemoveRegion { region, heir, .. }) => {
                // The topology also counts the regions whose removal is only accepted.
                let mut removed_regions = self.topology.removed_regions.clone();
                for other in self.pending_changes.values() {
                    if let Some(region) = other.get_removed_region() {
                        removed_regions.remove(region);
                    }
                }
                view.removals.regions = removed_regions;
                view.removals.retained_regions.insert(region);
                view.removals.record_heir(region, heir);
                view.mark_changed(PageKey::Removals, log_id);
                return self.record_result(version, pending, None);
            }
            _ => {}
        }
        pending.phase_index += 1;
        if pending.get_phase().is_some() {
            self.pending_changes.insert(version, pending);
            return;
        }
        self.record_result(version, pending, None);
    }

    pub(super) fn record_result(
        &mut self,
        version: u64,
        pending: PendingChange,
        error: Option<String>,
    ) {
        if self.complete_changes.len() == MAX_COMPLETE_CHANGE_COUNT {
            self.complete_changes.pop_front();
        }
        let progress = ChangeProgress {
            version,
            pending_work: error,
            skipped_accounts: pending.skipped_accounts,
        };
        self.complete_changes.push_back((pending.key, progress));
    }
}

/// Returns the restored `topology` at a version above those that followed its backup, also in earlier
/// restores. The time in microseconds grows faster than any world's version, and stays below 2^53.
pub(in super::super) fn skip_discarded_versions(
    topology: &WorldTopology,
    unix_time: Duration,
) -> WorldTopology {
    let min_version = topology.version.saturating_add(RECOVERY_VERSION_INCREMENT);
    WorldTopology {
        version: min_version.max(unix_time.as_micros() as u64),
        ..topology.clone()
    }
}

/// Applies `change` to `topology`, and returns the borders that it affects.
fn apply_change(
    topology: &mut WorldTopology,
    change: &TopologyChange,
    quantity_count: usize,
) -> Result<Vec<[RegionId; 2]>, TopologyError> {
    match *change {
        TopologyChange::Add {
            ref regions,
            ref borders,
            ..
        } => {
            for region in regions {
                topology.add_region(region.id, region.cell_count, quantity_count)?;
            }
            for border in borders {
                topology.add_border(border.regions, &border.cell_pairs, quantity_count)?;
            }
            Ok(borders.iter().map(|border| border.regions).collect())
        }
        TopologyChange::RemoveRegion { region, heir, .. } => {
            let neighbors = topology.remove_region(region, heir)?;
            Ok(neighbors
                .into_iter()
                .map(|neighbor| [region, neighbor])
                .collect())
        }
        TopologyChange::CloseBorder(regions) => topology
            .set_border_closed(regions, true)
            .map(|()| vec![regions]),
        TopologyChange::OpenBorder(regions) => topology
            .set_border_closed(regions, false)
            .map(|()| vec![regions]),
        TopologyChange::RemoveBorder(regions) => {
            topology.remove_border(regions).map(|()| vec![regions])
        }
    }
}

pub(super) fn update_neighbors(
    view: &mut ClusterView,
    log_id: LogId,
    borders: &[[RegionId; 2]],
    is_added: bool,
) {
    for (region, peer) in borders
        .iter()
        .flat_map(|&[first, second]| [(first, second), (second, first)])
    {
        if let Some(placement) = view.regions.get_mut(&region) {
            placement.neighbors.retain(|neighbor| *neighbor != peer);
            placement.neighbors.extend(is_added.then_some(peer));
            placement.neighbors.sort_unstable();
            view.mark_changed(PageKey::for_region(region), log_id);
        }
    }
}
