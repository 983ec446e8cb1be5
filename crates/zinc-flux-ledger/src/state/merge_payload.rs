//! What a removed region gives to its heir.
//!
//! Invariant: the heir takes both sides of the removed region's balance equation, so no total of
//! the world changes. It takes all of a merge payload or none of it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::deliveries::Deliveries;
use super::frozen_keys::FrozenKeys;
use super::message::Message;
use super::sizes::measure_state;
use super::{RegionState, raise_versions};
use crate::audit::{ReasonTotal, RetiredTotals, add_totals};
use crate::sign::Sign;
use crate::{
    AccountId, AccountPointer, AccountTable, ApplicationState, QuantityId, Refusal, RegionId,
};

/// The contents and the cumulative totals of a sealed region.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergePayload {
    region: RegionId,
    /// By quantity, the non-zero cells. In a record, they are cells of the heir.
    pub(crate) cells: Vec<Vec<(u32, u64)>>,
    accounts: AccountTable,
    departures: BTreeMap<AccountId, AccountPointer>,
    application_state: ApplicationState,
    /// Above every state version of the region.
    state_version: u64,
    pointer_version: u64,
    initial_totals: Vec<u128>,
    reason_totals: Vec<ReasonTotal>,
    retired_totals: RetiredTotals,
    keys: Vec<FrozenKeys>,
    deliveries: Deliveries,
    held_messages: Vec<Message>,
}

impl MergePayload {
    /// Returns the removed region.
    pub fn get_region(&self) -> RegionId {
        self.region
    }

    /// Iterates over the accounts that the heir receives.
    pub fn list_accounts(&self) -> impl Iterator<Item = AccountId> {
        self.accounts.keys().copied()
    }

    /// Iterates over the addressees of the held messages.
    pub(crate) fn list_addressees(&self) -> impl Iterator<Item = AccountId> {
        self.held_messages.iter().map(|message| message.to_account)
    }

    /// Iterates over the pointers that the account registry needs once `heir` has the merge payload.
    pub fn list_pointers(
        &self,
        heir: RegionId,
    ) -> impl Iterator<Item = (AccountId, AccountPointer)> {
        let pointer = AccountPointer {
            region: heir,
            version: self.pointer_version,
        };
        (self.list_accounts().map(move |account| (account, pointer))).chain(
            self.departures
                .iter()
                .map(|(&account, &pointer)| (account, pointer)),
        )
    }
}

impl RegionState {
    /// Returns the merge payload of this region, which must be sealed.
    pub fn build_merge_payload(&self) -> MergePayload {
        let columns = (0..).map_while(|quantity| self.get_cells(QuantityId(quantity)));
        let list_nonzero_cells =
            |values: Vec<u64>| (0..).zip(values).filter(|&(_, value)| value != 0).collect();
        let report = self.begin_cut_report();
        MergePayload {
            region: self.id,
            cells: columns.map(list_nonzero_cells).collect(),
            accounts: self.accounts.get_table().clone(),
            departures: self.accounts.departures.clone(),
            application_state: self.accounts.get_application_state().clone(),
            state_version: self.accounts.state_version.saturating_add(1),
            pointer_version: self.get_pointer_version().saturating_add(1),
            initial_totals: report.initial_totals,
            reason_totals: report.reason_totals,
            retired_totals: report.topology.retired_totals,
            keys: self.freeze_keys(),
            deliveries: self.deliveries.clone(),
            held_messages: self
                .held_messages
                .get_messages()
                .values()
                .cloned()
                .collect(),
        }
    }

    /// Gives new versions to the entries of `payload` whose keys this region may have used: those of
    /// the removed region itself, and those of accounts that both regions hold.
    pub(crate) fn raise_inherited_versions(&self, payload: &mut MergePayload) {
        let last_version = self.accounts.state_version;
        raise_versions(&mut payload.application_state, last_version);
        let mut duplicate_ids = Vec::from_iter(payload.list_accounts());
        duplicate_ids.retain(|&id| self.accounts.holds_account(id));
        for id in duplicate_ids {
            payload.accounts.update(id, |contents| {
                raise_versions(&mut contents.account.state, last_version);
            });
        }
        payload.state_version = payload.state_version.max(last_version.saturating_add(1));
    }

    /// Checks that the region can hold everything in `merge payload`, apart from the units in its cells.
    pub(crate) fn check_merge_payload(&self, payload: &MergePayload) -> Result<(), Refusal> {
        let column_count = payload.cells.len().max(payload.initial_totals.len());
        let mut quantities = (payload.reason_totals.iter().map(|total| total.quantity))
            .chain((0..column_count).map(|index| QuantityId(index as u16)));
        if let Some(quantity) = quantities.find(|id| usize::from(id.0) >= self.quantities.len()) {
            return Err(Refusal::UnknownQuantity { quantity });
        }
        let cell_count = self.cell_count;
        if let Some(&(cell, _)) = payload
            .cells
            .iter()
            .flatten()
            .find(|(cell, _)| *cell >= cell_count)
        {
            return Err(Refusal::UnknownCell { cell, cell_count });
        }
        for (&id, account) in &payload.accounts {
            self.build_merged_account(id, account)?;
        }
        self.check_quantities(
            payload
                .held_messages
                .iter()
                .flat_map(|message| message.assets.list_units()),
        )?;
        self.accounts.check_arrival_limits(
            payload.accounts.values(),
            measure_state(&payload.application_state),
        )
    }

    /// Credits the cells of `merge payload`. A leader holds its cells elsewhere.
    pub(super) fn credit_merge_payload_cells(
        &mut self,
        payload: &MergePayload,
    ) -> Result<(), Refusal> {
        self.check_merge_payload(payload)?;
        for (quantity, cells) in payload.cells.iter().enumerate() {
            for &(cell, amount) in cells {
                let mode = self.quantities[quantity].checkpoint_mode;
                self.fields
                    .write_cell((quantity, mode), cell, Sign::Credit, amount);
            }
        }
        Ok(())
    }

    pub(super) fn record_inheritance(&mut self, payload: &MergePayload) {
        for (&id, account) in &payload.accounts {
            self.record_carried_account((id, account), (payload.region, payload.state_version));
        }
    }

    /// Takes everything in `merge payload` except its cells.
    pub(super) fn apply_merge_payload(&mut self, payload: MergePayload) -> Result<(), Refusal> {
        for (&id, account) in &payload.accounts {
            self.credit_account(id, account, payload.state_version)?;
        }
        self.deliveries.inherit_receipts(payload.deliveries);
        for message in payload.held_messages {
            self.held_messages.push(message);
        }
        self.accounts
            .inherit_state(&payload.application_state, payload.state_version);
        add_totals(&mut self.initial_totals, &payload.initial_totals);
        self.reasons.inherit_totals(&payload.reason_totals);
        let topology = &mut self.topology;
        add_totals(
            &mut topology.retired_totals.sent,
            &payload.retired_totals.sent,
        );
        add_totals(
            &mut topology.retired_totals.applied,
            &payload.retired_totals.applied,
        );
        topology.last_inherited_region = Some(payload.region);
        self.inherit_keys(payload.keys);
        Ok(())
    }
}
