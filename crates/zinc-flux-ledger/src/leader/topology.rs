//! Executes the steps of topology changes.
//!
//! Invariant: a step is logged at most once, never after a later one, and behind the marker of the
//! latest cut that began before it was sent. A cut that includes a step thus includes every step that it
//! depends on, in any region.

use serde::{Deserialize, Serialize};

use super::{LeaderLink, RegionLeader};
use crate::halo::HaloEncoder;
use crate::record::Event;
use crate::sign::Sign;
use crate::state::{TopologyEvent, raise_versions};
use crate::world::{CellDestination, DestinationError, RegionSet};
use crate::{
    Account, AccountId, ClaimStatus, Command, CommandError, CommandReply, CutMarker, FrozenFeeds,
    FrozenHistory, HistoryAction, HistoryReceipts, LinkDefinition, LinkInbox, MergePayload,
    QuantityDefinition, QuantityId, RecordError, Refusal, RegionId, RegionPhase, StepPosition,
};

/// What one region does in one phase of a topology change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TopologyStep {
    /// The step's position among all steps.
    pub position: StepPosition,
    /// The marker of the latest cut.
    pub marker: CutMarker,
    /// The world's quantities, each with its default escrow bound.
    pub registry: Vec<(QuantityDefinition, u64)>,
    /// The change to the region.
    pub action: StepAction,
}

/// The kinds of [`TopologyStep`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum StepAction {
    /// Activates the region if it is the staged one of `attempt`, and gives it closed `links` with
    /// the default escrow bounds.
    AddLinks {
        attempt: u32,
        links: Vec<LinkDefinition>,
    },
    /// Closes or opens the links to `peers`.
    SetClosed {
        peers: Vec<RegionId>,
        is_closed: bool,
    },
    /// Removes the links to these regions, which must be drained in both directions.
    RetireLinks(Vec<RegionId>),
    /// Creates those of `accounts` that the leader has claimed, as a source with `reason`.
    ImportAccounts {
        reason: String,
        accounts: Vec<(AccountId, Account)>,
    },
    /// Ends the region's ticks and commands.
    Stop,
    /// Makes the contents of the stopped region final, for `heir`.
    Seal { heir: RegionId },
    /// Takes over a sealed region, the regions that it has inherited, their feeds, receipts and history.
    Inherit(
        Box<MergePayload>,
        RegionSet,
        FrozenFeeds,
        HistoryReceipts,
        FrozenHistory,
        CellDestination,
    ),
    /// Makes the region ignore every step up to this position, unless it has inherited this region.
    ExcludeInheritance(RegionId),
}

/// Why a step cannot be executed now.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum StepError {
    #[error("this replica group is from an abandoned attempt to create the region")]
    AbandonedAttempt,
    #[error("the account registry has not answered for account {0}")]
    AccountUnresolved(AccountId),
    #[error("region {0} has not acknowledged its deliveries")]
    DeliveryPending(RegionId),
    #[error("it has yet to send {0} accounts to its heir")]
    AccountsRemain(usize),
    #[error("the account registry has yet to learn where {0} of its accounts have gone")]
    DeparturesRemain(usize),
    #[error(
        "the archive has yet to acknowledge {byte_count} bytes of its history, and an heir takes at most {max_bytes}; run the archiver, or end archiving with DELETE /v1/archive"
    )]
    HistoryPending { byte_count: u64, max_bytes: u64 },
    #[error("the heir's cells cannot hold the units of quantity {0}")]
    CellsFull(QuantityId),
    #[error(
        "cell {cell} of the heir cannot hold the units of quantity {quantity}; repeat the removal with another destination"
    )]
    CellFull { cell: u32, quantity: QuantityId },
    #[error(
        "cells of the removed region hold units of quantity {0}, and have no destination; repeat the removal with --to-cell, --cell-map or --modulo, or with `destination` in the API"
    )]
    DestinationRequired(QuantityId),
    #[error("{0}; repeat the removal with another destination")]
    InvalidDestination(#[from] DestinationError),
    #[error(
        "the heir is at topology version {version}, and has not inherited region {region}; repeat the removal"
    )]
    NotInherited { region: RegionId, version: u64 },
    #[error("the heir has excluded the attempts to inherit region {0} up to step {1}")]
    InheritanceExcluded(RegionId, u32),
    #[error("it has inherited region {0}")]
    AlreadyInherited(RegionId),
    #[error(
        "it still has a removed border with region {0}, so it has lost commits; run `zinc-flux salvage --dry-run`"
    )]
    StaleLink(RegionId),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    InvalidLinks(#[from] RecordError),
}

impl RegionLeader {
    /// Returns a number that increases when a link is added or removed, uncommitted changes included.
    pub fn get_link_version(&self) -> u64 {
        self.logged.topology.link_version
    }

    /// Returns the region's phase, including an uncommitted change.
    pub fn get_phase(&self) -> RegionPhase {
        self.logged.topology.phase
    }

    /// Appends `step` to the open record, unless the region has executed it or a later one. Returns
    /// the accounts that it did not import, because they exist. A repetition returns them again.
    pub fn execute_step(&mut self, step: TopologyStep) -> Result<Vec<AccountId>, StepError> {
        if let RegionPhase::Staged {
            attempt: own_attempt,
        } = self.get_phase()
            && !matches!(step.action, StepAction::AddLinks { attempt, .. } if attempt == own_attempt)
        {
            return Err(StepError::AbandonedAttempt);
        }
        if let StepAction::ExcludeInheritance(region) = step.action
            && self.logged.list_inherited_regions().contains(region)
        {
            return Err(StepError::AlreadyInherited(region));
        }
        let position = step.position;
        if position <= self.logged.topology.position {
            return self.answer_repeated_step(&step);
        }
        // A merge payload has neither the totals nor the parcels of a link.
        if let StepAction::Seal { .. } = step.action
            && let Some(peer) = self.logged.list_neighbors().next()
        {
            return Err(StepError::StaleLink(peer));
        }
        let mut skipped_accounts = Vec::from_iter(self.list_imported_accounts(&step));
        skipped_accounts.retain(|&id| self.get_claim_status(id) != ClaimStatus::Claimed);
        self.append_marker(step.marker);
        // A region or border that is being removed may be too large for the latest quantities.
        if self.check_quantity_count(step.registry.len()).is_ok() {
            self.append_registry(&step.registry);
        }
        let mut following_events = Vec::from_iter(
            (!skipped_accounts.is_empty())
                .then(|| TopologyEvent::SkipAccounts(skipped_accounts.clone())),
        );
        let event = match step.action {
            StepAction::AddLinks { mut links, .. } => {
                // The region may have added further quantities since the step was sent.
                let registry = self.logged.list_registry().into_iter().enumerate();
                let bounds = Vec::from_iter(registry.map(|(index, (_, own_bound))| {
                    (step.registry.get(index)).map_or(own_bound, |&(_, bound)| bound)
                }));
                for link in &mut links {
                    if self.logged.find_link(link.peer).is_some() {
                        return Err(StepError::StaleLink(link.peer));
                    }
                    link.bounds = bounds.clone();
                }
                let new_links = self.logged.build_links(position.version, &links)?;
                self.links.extend(new_links.iter().map(LeaderLink::new));
                TopologyEvent::AddLinks(links)
            }
            StepAction::RetireLinks(peers) => {
                let mut neighbors = self.logged.list_neighbors();
                self.links
                    .retain(|_| neighbors.next().is_some_and(|peer| !peers.contains(&peer)));
                TopologyEvent::RetireLinks(peers)
            }
            StepAction::SetClosed { peers, is_closed } => {
                TopologyEvent::SetClosed(peers, is_closed)
            }
            StepAction::ImportAccounts { reason, accounts } => {
                let mut accounts = self.select_claimed_accounts(accounts)?;
                let min_version = self.registry_facts.min_creation_version;
                // A closed account may have had the same ID and keys.
                let last_version = min_version.max(self.logged.accounts.state_version);
                for (_, account) in &mut accounts {
                    raise_versions(&mut account.state, last_version);
                }
                TopologyEvent::ImportAccounts {
                    reason,
                    accounts,
                    min_version,
                }
            }
            StepAction::Stop => {
                self.checkpoint_fields();
                TopologyEvent::SetPhase(RegionPhase::Stopped)
            }
            StepAction::Seal { heir } => {
                self.check_evacuated(heir)?;
                if let Some(stream) = self.logged.list_delivery_streams().next() {
                    return Err(StepError::DeliveryPending(stream.to_region));
                }
                TopologyEvent::Seal(heir)
            }
            StepAction::ExcludeInheritance(_) => TopologyEvent::SkipSteps,
            StepAction::Inherit(
                mut payload,
                mut regions,
                feeds,
                receipts,
                history,
                destination,
            ) => {
                self.credit_merge_payload_cells(&mut payload, &destination)?;
                self.logged.raise_inherited_versions(&mut payload);
                self.unrouted_accounts.extend(payload.list_addressees());
                regions.insert(payload.get_region());
                regions.insert_all(&self.logged.list_recent_inheritances());
                following_events.extend([
                    TopologyEvent::RecordInheritances(regions),
                    TopologyEvent::InheritFeeds(feeds),
                    TopologyEvent::InheritReceipts(receipts),
                ]);
                if let Some(limits) = history.limits {
                    if !self.logged.is_recording_history() {
                        self.append_history_action(HistoryAction::Record(limits));
                    }
                    following_events.push(TopologyEvent::InheritHistory(history));
                }
                TopologyEvent::Inherit(payload)
            }
        };
        let changes_links = matches!(
            event,
            TopologyEvent::AddLinks(_) | TopologyEvent::RetireLinks(_)
        );
        if changes_links {
            self.fields
                .detach_from_counters(&self.logged.links, &mut self.record);
        }
        let event = Event::Topology(position, event);
        self.write_event(&event);
        if let Event::Topology(_, event) = event {
            self.logged
                .apply_topology_event(position, event)
                .expect("the step was checked");
        }
        if changes_links {
            self.halo_encoders = HaloEncoder::for_links(&self.logged.links).collect();
        }
        for event in following_events {
            self.append_event(&Event::Topology(position, event));
        }
        Ok(skipped_accounts)
    }

    /// Answers `step`, which does not follow the latest one. The directory deletes a region once its
    /// heir confirms `Inherit`, so the position alone is no proof of that step.
    fn answer_repeated_step(&self, step: &TopologyStep) -> Result<Vec<AccountId>, StepError> {
        let topology = &self.logged.topology;
        match &step.action {
            StepAction::Inherit(payload, ..)
                if topology.last_inherited_region != Some(payload.get_region()) =>
            {
                let (region, version) = (payload.get_region(), topology.position.version);
                let step_index = topology.position.step_index;
                // No attempt can follow the last index.
                Err(
                    match step.position.version == version && step_index < u32::MAX {
                        true => StepError::InheritanceExcluded(region, step_index),
                        false => StepError::NotInherited { region, version },
                    },
                )
            }
            _ if step.position == topology.position => Ok(topology.skipped_accounts.clone()),
            _ => Ok(Vec::new()),
        }
    }

    /// Iterates over the accounts that `step` would create, which must be claimed first.
    pub fn list_imported_accounts<'a>(
        &self,
        step: &'a TopologyStep,
    ) -> impl Iterator<Item = AccountId> + use<'a> {
        let accounts = match &step.action {
            StepAction::ImportAccounts { accounts, .. }
                if step.position > self.logged.topology.position =>
            {
                &accounts[..]
            }
            _ => &[],
        };
        accounts.iter().map(|&(id, _)| id)
    }

    /// Like [`RegionState::list_link_sequences`](crate::RegionState::list_link_sequences), including the open record.
    pub fn list_link_sequences(&self) -> Vec<(RegionId, u64, u64, u64)> {
        self.logged.list_link_sequences()
    }

    fn select_claimed_accounts(
        &self,
        mut accounts: Vec<(AccountId, Account)>,
    ) -> Result<Vec<(AccountId, Account)>, StepError> {
        accounts.sort_by_key(|&(id, _)| id);
        accounts.dedup_by_key(|&mut (id, _)| id);
        for (id, account) in &accounts {
            if self.get_claim_status(*id) == ClaimStatus::Unresolved {
                return Err(StepError::AccountUnresolved(*id));
            }
            self.logged.build_merged_account(*id, account)?;
        }
        self.logged
            .accounts
            .check_arrival_limits(accounts.iter().map(|(_, account)| account), 0)?;
        accounts.retain(|&(id, _)| self.get_claim_status(id) == ClaimStatus::Claimed);
        Ok(accounts)
    }

    /// Assigns the cells of `payload` to their `destination`, and credits them if the whole payload fits.
    fn credit_merge_payload_cells(
        &mut self,
        payload: &mut MergePayload,
        destination: &CellDestination,
    ) -> Result<(), StepError> {
        for (quantity, cells) in (0..).map(QuantityId).zip(&mut payload.cells) {
            let field =
                (self.fields.get_field(quantity.0.into())).ok_or(StepError::CellsFull(quantity))?;
            let get_value = |cell| field.get_value(cell);
            *cells =
                destination.assign_cells(quantity, cells, self.logged.cell_count, get_value)?;
        }
        self.logged.check_merge_payload(payload)?;
        for (quantity, cells) in payload.cells.iter().enumerate() {
            for &(cell, amount) in cells {
                self.fields.write_cell(quantity, cell, Sign::Credit, amount);
            }
        }
        Ok(())
    }

    /// Credits what has arrived on closed links, without waiting for a tick.
    pub fn drain_closed_links(&mut self, inbox: &mut LinkInbox) {
        self.collect_input(inbox);
        self.apply_control_input();
        for link in 0..self.links.len() {
            if self.logged.links[link].is_closed {
                self.credit_link(link);
            }
        }
        // No tick reports these credits, so frames take them from the committed state.
        if self.get_open_record_bytes() > 0 {
            self.record.forbid_deferral();
        }
        inbox.set_link_conditions(self.list_link_conditions());
    }

    /// Answers `command`, which was sent to the removed `region`, without executing it. Returns
    /// `None` if this region does not retain that region's keys.
    pub fn replay_command(
        &mut self,
        region: RegionId,
        command: &Command,
    ) -> Option<Result<CommandReply, CommandError>> {
        let fingerprint = self.command_buffers.begin_command(command);
        self.logged
            .find_frozen_reply(region, command.key, fingerprint)
    }
}
