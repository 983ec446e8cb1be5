//! A region's part in changes of the world's topology.
//!
//! Invariant: no event here changes the region's balance equation. A retired link's counters move
//! into [`RetiredTotals`], and imported units are a source.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::frozen_feeds::FrozenFeeds;
use super::frozen_keys::FrozenKeys;
use super::merge_payload::MergePayload;
use super::{
    AppliedRecord, Arrival, FrozenHistory, HistoryReceipts, Link, RecordError, RegionState,
};
use crate::audit::{RetiredTotals, TopologyCut, add_totals};
use crate::codec::check_field;
use crate::sign::Sign;
use crate::world::{BorderShape, RegionSet, RegionShape, WorldTopology};
use crate::{Account, AccountId, LinkDefinition, QuantityId, RegionId};

/// Whether a region ticks and serves requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RegionPhase {
    /// It does.
    #[default]
    Active,
    /// It is being added. Only the replica group of the last attempt to create it is activated.
    Staged {
        /// The number of the attempt.
        attempt: u32,
    },
    /// It is being removed. It starts nothing, and finishes its deliveries.
    Stopped,
    /// It is being removed. Its contents are final, and its heir may already hold them.
    Sealed,
}

/// The state of one end of a border.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BorderState {
    /// It accepts sends and carries.
    Open,
    /// It refuses both. A new border is closed until both of its regions have it.
    Closed,
    /// It no longer exists, and the region's later links have moved down by one ID.
    Removed,
}

/// Orders the steps of all changes. A region ignores a step that does not follow its latest one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StepPosition {
    /// The topology version that the change produces.
    pub version: u64,
    /// The index of the step within the change.
    pub step_index: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TopologyState {
    pub phase: RegionPhase,
    pub position: StepPosition,
    /// Counts the additions and removals of links.
    pub link_version: u64,
    pub retired_totals: RetiredTotals,
    pub last_inherited_region: Option<RegionId>,
    /// Oldest first.
    pub frozen_keys: VecDeque<FrozenKeys>,
    /// The accounts that the step at `position` did not import. Format 2 lacks them, so a snapshot
    /// stores them separately.
    #[serde(skip)]
    pub skipped_accounts: Vec<AccountId>,
    /// Every region whose contents this one has received, also through others. Stored separately too.
    #[serde(skip)]
    pub inherited_regions: RegionSet,
    /// The removal that sealed this region. It is only stored, separately too.
    #[serde(skip)]
    pub removal: Option<Removal>,
    /// Stored separately too.
    #[serde(skip)]
    pub frozen_feeds: FrozenFeeds,
}

/// The change that may give a sealed region to an heir.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// The topology version of the change.
    pub version: u64,
    /// The only region that the change lets inherit.
    pub heir: RegionId,
}

/// A region's references to other regions at a cut.
pub struct RegionOutline {
    region: RegionId,
    shape: RegionShape,
    /// The topology version of its latest step.
    step_version: u64,
    /// The addressees of its unacknowledged deliveries.
    pending_receivers: Vec<RegionId>,
    /// The regions in whose name it holds receipts.
    acknowledged_receivers: BTreeSet<RegionId>,
    /// The removed regions whose idempotency keys it retains.
    inherited_regions: Vec<RegionId>,
    /// All regions whose contents it has received.
    all_inherited_regions: RegionSet,
}

/// The logged form of a step.
#[derive(Serialize, Deserialize)]
pub(crate) enum TopologyEvent {
    /// Activates the region, and appends closed links.
    AddLinks(Vec<LinkDefinition>),
    SetClosed(Vec<RegionId>, bool),
    RetireLinks(Vec<RegionId>),
    ImportAccounts {
        reason: String,
        accounts: Vec<(AccountId, Account)>,
        min_version: u64,
    },
    SetPhase(RegionPhase),
    Inherit(Box<MergePayload>),
    /// Follows the `ImportAccounts` at the same position that omitted these accounts.
    SkipAccounts(Vec<AccountId>),
    /// Follows the `Inherit` at the same position.
    RecordInheritances(RegionSet),
    /// Seals the region for this heir.
    Seal(RegionId),
    /// Only raises the position.
    SkipSteps,
    /// Follows the `Inherit` at the same position.
    InheritFeeds(FrozenFeeds),
    /// Takes back the oldest unacknowledged parcel to this region, which lacks the link. Only format 3 has it.
    ReturnParcel(RegionId),
    /// Follows the `Inherit` at the same position.
    InheritReceipts(HistoryReceipts),
    /// Follows the `Inherit` at the same position.
    InheritHistory(FrozenHistory),
}

impl RegionState {
    /// Returns whether the region ticks and serves requests.
    pub fn get_phase(&self) -> RegionPhase {
        self.topology.phase
    }

    /// Returns each neighbor with the ID of their border, and the sequence numbers that the region has
    /// sent to it and applied from it.
    pub fn list_link_sequences(&self) -> Vec<(RegionId, u64, u64, u64)> {
        let links = self.links.iter();
        links
            .map(|link| {
                (
                    link.peer,
                    link.border_id,
                    link.outbound.counters.sequence,
                    link.inbound.counters.sequence,
                )
            })
            .collect()
    }

    /// Returns whether the region has executed the step at `position`, or a later one.
    pub fn has_executed_step(&self, position: StepPosition) -> bool {
        position <= self.topology.position
    }

    /// Returns the topology version of the latest step that the region has executed.
    pub fn get_step_version(&self) -> u64 {
        self.topology.position.version
    }

    /// Returns the index of that step within its change.
    pub fn get_step_index(&self) -> u32 {
        self.topology.position.step_index
    }

    /// Returns the regions whose contents this one has received, also through others. Of those in
    /// format 2, it knows the last one and those whose keys it retains.
    pub fn list_inherited_regions(&self) -> RegionSet {
        let mut regions = self.list_recent_inheritances();
        regions.insert_all(&self.topology.inherited_regions);
        regions
    }

    /// Returns the last region that this one has inherited, and those whose keys it retains.
    pub(crate) fn list_recent_inheritances(&self) -> RegionSet {
        let regions = self.topology.frozen_keys.iter().map(|keys| keys.region);
        regions.chain(self.topology.last_inherited_region).collect()
    }

    fn list_borders(&self) -> BTreeMap<RegionId, BorderShape> {
        let borders = self.links.iter().map(|link| {
            let (pair_count, is_closed) = (link.get_pair_count() as u32, link.is_closed);
            (
                link.peer,
                BorderShape {
                    pair_count,
                    is_closed,
                },
            )
        });
        borders.collect()
    }

    /// Returns what [`WorldTopology::from_cut`] needs to know about this region.
    pub fn get_outline(&self) -> RegionOutline {
        RegionOutline {
            region: self.id,
            shape: RegionShape {
                cell_count: self.cell_count,
                borders: self.list_borders(),
            },
            step_version: self.topology.position.version,
            pending_receivers: self
                .deliveries
                .list_streams()
                .map(|stream| stream.to_region)
                .collect(),
            acknowledged_receivers: self
                .deliveries
                .list_receipt_streams()
                .map(|stream| stream.to_region)
                .collect(),
            inherited_regions: (self.topology.frozen_keys.iter())
                .map(|keys| keys.region)
                .collect(),
            all_inherited_regions: self.list_inherited_regions(),
        }
    }

    /// Prepares a new region for a running world. Its initial totals become a source with `reason`.
    pub fn stage_for_addition(&mut self, reason: &str, attempt: u32) {
        self.topology.phase = RegionPhase::Staged { attempt };
        for quantity in 0..self.initial_totals.len() {
            let total = std::mem::take(&mut self.initial_totals[quantity]);
            self.reasons
                .add_total(reason, QuantityId(quantity as u16), Sign::Credit, total);
        }
    }

    /// Ends a change that was in progress at a backup's cut. `topology` is the result of
    /// [`WorldTopology::from_cut`].
    pub fn restore_topology(&mut self, topology: &WorldTopology) {
        let Some(RegionShape { borders, .. }) = topology.regions.get(&self.id) else {
            return;
        };
        (self.topology.phase, self.topology.removal) = (RegionPhase::Active, None);
        // A world of format 2 may have given an inherited ID to one of the restored regions.
        let is_restored = |region: &RegionId| topology.regions.contains_key(region);
        for region in self.list_inherited_regions().iter().filter(is_restored) {
            self.topology.inherited_regions.remove(region);
            (self.topology.frozen_keys).retain(|keys| keys.region != region);
        }
        (self.topology.last_inherited_region).take_if(|region| is_restored(region));
        self.drop_feeds_without_keys();
        let unpaired_peers = Vec::from_iter(
            self.list_neighbors()
                .filter(|peer| !borders.contains_key(peer)),
        );
        self.retire_links(&unpaired_peers);
        for link in &mut self.links {
            link.is_closed = borders[&link.peer].is_closed;
        }
    }

    /// Applies a committed `event`, and describes it in `summary`.
    pub(super) fn apply_committed_step(
        &mut self,
        position: StepPosition,
        event: TopologyEvent,
        summary: &mut AppliedRecord,
    ) -> Result<(), RecordError> {
        let (peers, state) = match &event {
            TopologyEvent::AddLinks(links) => (
                links.iter().map(|link| link.peer).collect(),
                BorderState::Closed,
            ),
            TopologyEvent::SetClosed(peers, true) => (peers.clone(), BorderState::Closed),
            TopologyEvent::SetClosed(peers, false) => (peers.clone(), BorderState::Open),
            TopologyEvent::RetireLinks(peers) => (peers.clone(), BorderState::Removed),
            _ => (Vec::new(), BorderState::Open),
        };
        summary
            .border_changes
            .extend(peers.into_iter().map(|peer| (peer, state)));
        if let TopologyEvent::Inherit(payload) = &event {
            self.credit_merge_payload_cells(payload)?;
            self.record_inheritance(payload);
            let from_region = payload.get_region();
            summary.inherited_region = Some(from_region);
            summary
                .arrivals
                .extend(payload.list_accounts().map(|account| Arrival {
                    account,
                    from_region,
                }));
        }
        if let TopologyEvent::InheritHistory(history) = &event {
            self.inherit_history(history, summary)?;
        }
        if let TopologyEvent::ReturnParcel(peer) = event
            && let Some(parcel) = self.find_oldest_parcel(peer)
        {
            summary.arrivals.push(Arrival {
                account: parcel.account_id,
                from_region: peer,
            });
        }
        self.apply_topology_event(position, event)
    }

    pub(super) fn build_topology_cut(&self) -> TopologyCut {
        let closed_links = self.links.iter().filter(|link| link.is_closed);
        TopologyCut {
            link_version: self.topology.link_version,
            closed_peers: closed_links.map(|link| link.peer).collect(),
            retired_totals: self.topology.retired_totals.clone(),
            is_sealed: self.topology.phase == RegionPhase::Sealed,
            last_inherited_region: self.topology.last_inherited_region,
        }
    }

    pub(crate) fn apply_topology_event(
        &mut self,
        position: StepPosition,
        event: TopologyEvent,
    ) -> Result<(), RecordError> {
        self.topology.position = position;
        self.topology.skipped_accounts = Vec::new();
        match event {
            TopologyEvent::AddLinks(definitions) => {
                let links = self.build_links(position.version, &definitions)?;
                self.topology.link_version += links.len() as u64;
                self.links.extend(links);
                self.topology.phase = RegionPhase::Active;
            }
            TopologyEvent::SetClosed(peers, is_closed) => {
                for link in self
                    .links
                    .iter_mut()
                    .filter(|link| peers.contains(&link.peer))
                {
                    link.is_closed = is_closed;
                }
            }
            TopologyEvent::RetireLinks(peers) => self.retire_links(&peers),
            TopologyEvent::ImportAccounts {
                reason,
                accounts,
                min_version,
            } => {
                for (id, account) in accounts {
                    check_field(
                        !self.accounts.holds_account(id),
                        "imported account",
                        id.0 as usize,
                    )?;
                    self.record_import((id, &account), (&reason, min_version));
                    let versions = account.state.values().map(|entry| entry.version);
                    self.credit_account(id, &account, versions.fold(min_version, u64::max))?;
                    for (quantity, balance) in account.balances {
                        self.reasons
                            .add_total(&reason, quantity, Sign::Credit, balance.into());
                    }
                }
            }
            TopologyEvent::SkipAccounts(accounts) => self.topology.skipped_accounts = accounts,
            TopologyEvent::RecordInheritances(regions) => {
                self.topology.inherited_regions.insert_all(&regions)
            }
            TopologyEvent::Seal(heir) => {
                let version = position.version;
                self.topology.phase = RegionPhase::Sealed;
                self.topology.removal = Some(Removal { version, heir });
            }
            TopologyEvent::SkipSteps | TopologyEvent::InheritHistory(_) => {}
            TopologyEvent::ReturnParcel(peer) => self.return_parcel(peer)?,
            TopologyEvent::InheritFeeds(feeds) => self.inherit_feeds(feeds),
            TopologyEvent::InheritReceipts(receipts) => {
                self.deliveries.inherit_history_receipts(receipts)
            }
            TopologyEvent::SetPhase(phase) => self.topology.phase = phase,
            TopologyEvent::Inherit(payload) => self.apply_merge_payload(*payload)?,
        }
        Ok(())
    }

    /// Returns the closed links of `definitions`, if the region can have them besides its own.
    pub(crate) fn build_links(
        &self,
        border_id: u64,
        definitions: &[LinkDefinition],
    ) -> Result<Vec<Link>, RecordError> {
        let links = Vec::from_iter(definitions.iter().map(|definition| Link {
            border_id,
            is_closed: true,
            ..Link::new(definition)
        }));
        self.check_links(self.links.iter().chain(&links))?;
        Ok(links)
    }

    /// Removes the links to `peers`, whose transfers must all have been applied at both ends.
    fn retire_links(&mut self, peers: &[RegionId]) {
        let retired_totals = &mut self.topology.retired_totals;
        for peer in peers {
            if let Some(index) = self.links.iter().position(|link| link.peer == *peer) {
                let link = self.fields.remove_link(&mut self.links, index);
                self.topology.link_version += 1;
                add_totals(
                    &mut retired_totals.sent,
                    &link.outbound.counters.sum_totals(),
                );
                add_totals(
                    &mut retired_totals.applied,
                    &link.inbound.counters.sum_totals(),
                );
            }
        }
    }
}

impl WorldTopology {
    /// Returns the topology of the regions of a cut. A border that only one end has is being added or
    /// retired, holds no escrow and is dropped. One that only one end has closed is closed.
    ///
    /// The result's version is at least `version` and that of every executed step, because a region
    /// ignores earlier steps. A lossy recovery of the directory can leave `version` below those.
    pub fn from_cut(
        version: u64,
        mut removed_regions: RegionSet,
        outlines: &[RegionOutline],
    ) -> Self {
        for outline in outlines {
            removed_regions.insert_all(&outline.all_inherited_regions);
        }
        let step_versions = outlines.iter().map(|outline| outline.step_version);
        let version = step_versions.fold(version, u64::max);
        let regions = outlines
            .iter()
            .map(|outline| (outline.region, outline.shape.clone()))
            .collect();
        let mut topology = Self {
            version,
            removed_regions,
            regions,
            ..Self::default()
        };
        for &RegionOutline {
            region,
            ref shape,
            ref pending_receivers,
            ..
        } in outlines
        {
            // A delivery to a region that was added after the cut returns to its sender.
            for &receiver in pending_receivers
                .iter()
                .filter(|id| !topology.regions.contains_key(id))
            {
                let heir = outlines
                    .iter()
                    .find(|outline| outline.acknowledged_receivers.contains(&receiver));
                topology.removed_regions.insert(receiver);
                topology
                    .restored_heirs
                    .insert(receiver, heir.map_or(region, |heir| heir.region));
            }
            topology.removed_regions.remove(region);
            for (&peer, &border) in &shape.borders {
                let other_end = topology
                    .regions
                    .get(&peer)
                    .and_then(|shape| shape.borders.get(&region));
                let border = other_end.map(|other_end| BorderShape {
                    is_closed: border.is_closed || other_end.is_closed,
                    ..border
                });
                topology.set_border([region, peer], border);
            }
        }
        for outline in outlines {
            let heirs = (outline.inherited_regions.iter())
                .filter(|region| !topology.regions.contains_key(region))
                .map(|&region| (region, outline.region));
            topology.restored_heirs.extend(heirs);
        }
        topology
    }
}
