//! The phases of each kind of change, and the steps that regions execute in them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::world::CellDestination;
use zinc_flux_ledger::{AccountId, LinkDefinition, RegionId, StepAction};
use zinc_flux_replication::LogId;

use crate::legacy::count_lossy_recoveries;
use crate::message::{MAX_BATCH_COMMAND_COUNT, ReplicaNodes, TopologyChange};

/// The terms that separate two attempts to create a region.
const TERM_COUNT_PER_ATTEMPT: u64 = 1 << 10;
/// The attempts that a lossy recovery of the directory may have discarded: over 10 minutes of failures.
const ATTEMPT_COUNT_PER_RECOVERY: u32 = 64;

/// The index of a removal's first attempt of `Inherit`.
pub(super) const INHERIT_STEP_INDEX: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// Replicates the new regions, which are in no view and no cut yet.
    Stage,
    /// Activates the new regions, and gives both ends of each new border a closed link.
    AddLinks,
    Open,
    /// Creates one batch of the new accounts, by its index.
    ImportAccounts(usize),
    Close,
    /// Like `Close`, until both ends have applied everything that the other has sent.
    Drain,
    RetireLinks,
    Stop,
    Seal,
    /// Copies the sealed region to its heir, and tells the account registry.
    Inherit,
}

/// One attempt to create the replica group of a new region.
#[derive(Clone, Serialize, Deserialize)]
pub(in super::super) struct Attempt {
    pub number: u32,
    /// The process on the first of `nodes` that creates the group.
    pub boot_id: u64,
    pub nodes: ReplicaNodes,
}

impl Attempt {
    /// Returns the lowest number of an attempt that begins at `view_version`. A discarded addition of
    /// the same ID may have left staged replicas with other contents, which must yield to it.
    pub fn get_first_number(view_version: LogId) -> u32 {
        count_lossy_recoveries(view_version.term) as u32 * ATTEMPT_COUNT_PER_RECOVERY + 1
    }

    pub fn get_first_term(&self) -> u64 {
        u64::from(self.number) * TERM_COUNT_PER_ATTEMPT
    }
}

/// The idempotency key of a change, with a checksum that detects its use for a different change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in super::super) struct ChangeKey {
    pub value: u128,
    checksum: u32,
}

impl ChangeKey {
    pub fn new(value: u128, change: &TopologyChange) -> Self {
        let encoded_change = postcard::to_stdvec(change).expect("a change is serializable");
        Self {
            value,
            checksum: crc32fast::hash(&encoded_change),
        }
    }

    /// Returns whether this key was stored for `change`. Before format 4, a removal without a
    /// destination was stored as one with `Modulo`.
    pub fn is_for_change(self, change: &TopologyChange) -> bool {
        self == Self::new(self.value, change)
            || matches!(*change, TopologyChange::RemoveRegion { region, heir, destination: CellDestination::None }
                if self.is_for_change(&TopologyChange::RemoveRegion { region, heir, destination: CellDestination::Modulo }))
    }
}

/// A change that has been accepted and is not complete.
#[derive(Serialize, Deserialize)]
pub(super) struct PendingChange {
    pub key: ChangeKey,
    pub change: Arc<TopologyChange>,
    /// The borders that it changes.
    pub borders: Vec<[RegionId; 2]>,
    pub phase_index: u32,
    pub attempts: BTreeMap<RegionId, Attempt>,
    pub skipped_accounts: Vec<AccountId>,
}

impl PendingChange {
    pub fn new(key: u128, change: Arc<TopologyChange>, borders: Vec<[RegionId; 2]>) -> Self {
        Self {
            key: ChangeKey::new(key, &change),
            change,
            borders,
            phase_index: 0,
            attempts: BTreeMap::new(),
            skipped_accounts: Vec::new(),
        }
    }

    /// Returns the region that the change removes.
    pub fn get_removed_region(&self) -> Option<RegionId> {
        match *self.change {
            TopologyChange::RemoveRegion { region, .. } => Some(region),
            _ => None,
        }
    }

    /// Returns the current phase, or `None` after the last.
    pub fn get_phase(&self) -> Option<Phase> {
        use Phase::*;
        let phases: &[Phase] = match *self.change {
            TopologyChange::Add { .. } => &[Stage, AddLinks, Open],
            TopologyChange::RemoveRegion { .. } => &[Drain, RetireLinks, Stop, Seal, Inherit],
            TopologyChange::CloseBorder(_) => &[Close],
            TopologyChange::OpenBorder(_) => &[Open],
            TopologyChange::RemoveBorder(_) => &[Drain, RetireLinks],
        };
        let index = self.phase_index as usize;
        if self.get_removed_region().is_some() {
            // Each further index is another attempt of `Inherit`.
            return phases.get(index).or(phases.last()).copied();
        }
        phases.get(index).copied().or_else(|| {
            let batch_index = index - phases.len();
            self.find_account_batch(batch_index)
                .map(|_| ImportAccounts(batch_index))
        })
    }

    /// Returns the index of the new region and of its first account in the batch at `batch_index`.
    fn find_account_batch(&self, batch_index: usize) -> Option<(usize, usize)> {
        let TopologyChange::Add { regions, .. } = &*self.change else {
            return None;
        };
        let mut batches = regions.iter().enumerate().flat_map(|(index, region)| {
            (0..region.contents.accounts.len())
                .step_by(MAX_BATCH_COMMAND_COUNT)
                .map(move |start| (index, start))
        });
        batches.nth(batch_index)
    }

    /// Returns the regions that execute a step. Changes that share one run in their order.
    pub fn collect_regions(&self) -> BTreeSet<RegionId> {
        let mut region_ids = BTreeSet::from_iter(self.borders.iter().flatten().copied());
        match &*self.change {
            TopologyChange::Add { regions, .. } => {
                region_ids.extend(regions.iter().map(|region| region.id))
            }
            &TopologyChange::RemoveRegion { region, heir, .. } => region_ids.extend([region, heir]),
            _ => {}
        }
        region_ids
    }

    /// Returns whether the change may also wait for a region that executes none of its steps. A removal
    /// waits for the receivers of its deliveries, and a new account for the previous holder of its ID.
    pub fn may_await_other_regions(&self) -> bool {
        self.get_removed_region().is_some() || self.find_account_batch(0).is_some()
    }

    /// Returns the steps that start a round of `phase`.
    pub fn list_steps(&self, phase: Phase) -> Vec<(RegionId, StepAction)> {
        match (phase, &*self.change) {
            (Phase::AddLinks, TopologyChange::Add { borders, .. }) => {
                let mut links =
                    BTreeMap::from_iter(self.attempts.keys().map(|&region| (region, Vec::new())));
                for (border, side) in borders.iter().flat_map(|border| [(border, 0), (border, 1)]) {
                    let list_cells =
                        |side: usize| border.cell_pairs.iter().map(|pair| pair[side]).collect();
                    links
                        .entry(border.regions[side])
                        .or_default()
                        .push(LinkDefinition {
                            peer: border.regions[1 - side],
                            local_cells: list_cells(side),
                            peer_cells: list_cells(1 - side),
                            bounds: Vec::new(),
                        });
                }
                let steps = links.into_iter().map(|(region, links)| {
                    let attempt = self
                        .attempts
                        .get(&region)
                        .map_or(0, |attempt| attempt.number);
                    (region, StepAction::AddLinks { attempt, links })
                });
                steps.collect()
            }
            (
                Phase::ImportAccounts(batch_index),
                TopologyChange::Add {
                    regions, reason, ..
                },
            ) => Vec::from_iter(self.find_account_batch(batch_index).map(|(index, start)| {
                let accounts = regions[index]
                    .contents
                    .accounts
                    .iter()
                    .skip(start)
                    .take(MAX_BATCH_COMMAND_COUNT);
                let accounts = accounts
                    .map(|(&id, account)| (id, account.clone()))
                    .collect();
                (
                    regions[index].id,
                    StepAction::ImportAccounts {
                        reason: reason.clone(),
                        accounts,
                    },
                )
            })),
            (Phase::Stop, &TopologyChange::RemoveRegion { region, .. }) => {
                vec![(region, StepAction::Stop)]
            }
            (Phase::Seal, &TopologyChange::RemoveRegion { region, heir, .. }) => {
                vec![(region, StepAction::Seal { heir })]
            }
            (Phase::RetireLinks, _) => self.list_border_steps(StepAction::RetireLinks),
            (Phase::Open | Phase::Close | Phase::Drain, _) => {
                self.list_border_steps(|peers| StepAction::SetClosed {
                    peers,
                    is_closed: phase != Phase::Open,
                })
            }
            _ => Vec::new(),
        }
    }

    /// Returns one step for each region at the changed borders, built from its neighbors there.
    fn list_border_steps(
        &self,
        build_action: impl Fn(Vec<RegionId>) -> StepAction,
    ) -> Vec<(RegionId, StepAction)> {
        let mut peers = BTreeMap::<RegionId, Vec<RegionId>>::new();
        for &[first, second] in &self.borders {
            peers.entry(first).or_default().push(second);
            peers.entry(second).or_default().push(first);
        }
        peers
            .into_iter()
            .map(|(region, peers)| (region, build_action(peers)))
            .collect()
    }
}
