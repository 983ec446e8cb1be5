//! The durable state of one border.
//!
//! Invariant: there is no transfer queue. Any backlog is the difference between two vectors of
//! cumulative counters. Only parcels are queued, and that queue is bounded.

use std::collections::VecDeque;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use zinc_flux_prefetch::prefetch_slice;

use super::lanes::LaneTable;
use super::sizes::measure_parcel;
use crate::codec::{PackedVector, Update, mix_bits};
use crate::limits::{MAX_LANE_COUNT, MAX_PARCEL_BYTES, MAX_PARCEL_COUNT};
use crate::sign::{Sign, add_to_totals, adjust_total, get_or_extend};
use crate::{Account, AccountId, LinkDefinition, RegionId};

/// One of the two links of a border, as a region sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    /// The link on which this region sends.
    Outbound,
    /// The link on which this region receives.
    Inbound,
}

impl Direction {
    /// Returns the effect of a transfer on this region's cell.
    pub(crate) fn get_sign(self) -> Sign {
        match self {
            Self::Outbound => Sign::Debit,
            Self::Inbound => Sign::Credit,
        }
    }
}

/// Why a link is halted. Except for `Operator`, the fault model was exceeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum HaltCause {
    #[error("the receiver has applied more than the sender has sent")]
    AppliedExceedsSent,
    #[error("the sender's and the receiver's counters differ at one sequence number")]
    CounterMismatch,
    #[error("an operator halted the link to reconcile it")]
    Operator,
}

/// An account in transit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub sequence: u64,
    pub account_id: AccountId,
    pub account: Account,
    /// The sender's latest application state version. The receiver continues above it, so an
    /// account never sees a version twice, even for an entry that was deleted in between.
    pub state_version: u64,
}

impl Parcel {
    /// Hashes the account ID and the units.
    pub fn compute_digest(&self) -> u64 {
        self.account.list_units().fold(
            mix_bits(self.account_id.0),
            |digest, (quantity, balance)| {
                mix_bits(mix_bits(digest ^ u64::from(quantity.0)) ^ balance)
            },
        )
    }
}

/// The cumulative counters of one end of a link: `sent` at the sender, `applied` at the receiver.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkCounters {
    pub(crate) sequence: u64,
    pub(crate) lanes: LaneTable,
    /// Indexed by quantity. A missing element is zero.
    pub(crate) parcel_totals: Vec<u128>,
    /// The wrapping sum of the parcels' digests, which reveals a missing or repeated parcel.
    pub(crate) parcel_digest: u64,
}

impl LinkCounters {
    /// Returns the sequence number of the latest send that the counters include.
    pub fn get_sequence(&self) -> u64 {
        self.sequence
    }

    /// Returns the cumulative units per quantity, parcels included. A missing element is zero.
    pub fn sum_totals(&self) -> Vec<u128> {
        let mut totals = self.parcel_totals.clone();
        for row in self.lanes.get_rows() {
            adjust_total(
                get_or_extend(&mut totals, row.quantity),
                Sign::Credit,
                row.total,
            );
        }
        totals
    }

    /// Returns the counter of each cell pair, or `None` if `quantity` has never crossed the link.
    #[inline]
    pub(crate) fn get_lanes(&self, quantity: usize) -> Option<&[u64]> {
        self.lanes.get_lanes(quantity)
    }

    /// Returns the sum of all amounts of `quantity`, modulo 2^128.
    #[inline]
    pub(crate) fn get_lane_total(&self, quantity: usize) -> u128 {
        self.lanes.get_row(quantity).map_or(0, |row| row.total)
    }

    pub(crate) fn has_shape(&self, quantity_count: usize, pair_count: usize) -> bool {
        self.lanes.has_shape(quantity_count, pair_count)
            && self.parcel_totals.len() <= quantity_count
    }

    /// Counts `parcel`, or with `Sign::Debit` reverts that.
    pub(crate) fn count_parcel(&mut self, parcel: &Parcel, sign: Sign) {
        self.parcel_digest = sign.apply(self.parcel_digest, parcel.compute_digest()).0;
        add_to_totals(&mut self.parcel_totals, sign, parcel.account.list_units());
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LinkEnd {
    pub counters: LinkCounters,
    pub halt_cause: Option<HaltCause>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Link {
    pub peer: RegionId,
    /// The topology version that added the border. It fences the frames of an earlier border with `peer`.
    pub border_id: u64,
    pub is_closed: bool,
    pub local_cells: Vec<u32>,
    pub peer_cells: Vec<u32>,
    pub outbound: LinkEnd,
    pub inbound: LinkEnd,
    /// Counts the reconciliations of formats 1 to 3. It is only stored.
    pub generation: u32,
    pub bounds: Vec<u64>,
    /// The bound at the latest accepted send of each quantity, which the audit checks.
    pub bounds_at_send: Vec<u64>,
    pub acknowledged_sequence: u64,
    /// Unacknowledged parcels, in sequence order.
    pub parcels: VecDeque<Parcel>,
    #[serde(skip)]
    pub parcel_bytes: usize,
}

impl Link {
    pub fn new(definition: &LinkDefinition) -> Self {
        let mut end = LinkEnd::default();
        end.counters.lanes = LaneTable::new(definition.local_cells.len());
        Self {
            peer: definition.peer,
            border_id: 0,
            is_closed: false,
            local_cells: definition.local_cells.clone(),
            peer_cells: definition.peer_cells.clone(),
            outbound: end.clone(),
            inbound: end,
            generation: 0,
            bounds: definition.bounds.clone(),
            bounds_at_send: definition.bounds.clone(),
            acknowledged_sequence: 0,
            parcels: VecDeque::new(),
            parcel_bytes: 0,
        }
    }

    #[inline]
    pub fn get_pair_count(&self) -> usize {
        self.local_cells.len()
    }

    pub fn get_end(&self, direction: Direction) -> &LinkEnd {
        match direction {
            Direction::Outbound => &self.outbound,
            Direction::Inbound => &self.inbound,
        }
    }

    #[inline]
    pub fn get_end_mut(&mut self, direction: Direction) -> &mut LinkEnd {
        match direction {
            Direction::Outbound => &mut self.outbound,
            Direction::Inbound => &mut self.inbound,
        }
    }

    /// Returns the counter of each cell pair at one end.
    #[inline]
    pub fn get_lanes_or_zeros(&self, direction: Direction, quantity: usize) -> &[u64] {
        // Pages that are never written occupy no memory.
        static ZEROS: LazyLock<Vec<u64>> = LazyLock::new(|| vec![0; MAX_LANE_COUNT]);
        (self.get_end(direction).counters.get_lanes(quantity))
            .unwrap_or_else(|| &ZEROS[..self.get_pair_count()])
    }

    /// Adds logged `amounts` to the counters of one end. Returns their sum.
    #[inline(always)]
    pub fn add_amounts(
        &mut self,
        direction: Direction,
        quantity: usize,
        amounts: PackedVector,
    ) -> u128 {
        if direction == Direction::Inbound {
            return self.inbound.counters.lanes.add_amounts(quantity, amounts).1;
        }
        let (row, sum) = self.outbound.counters.lanes.add_amounts(quantity, amounts);
        // The leader logs few acknowledgements, but never sends beyond the bound.
        row.escrow = (sum + u128::from(row.escrow)).min(self.bounds[quantity].into()) as u64;
        self.bounds_at_send[quantity] = self.bounds[quantity];
        sum
    }

    /// Returns the unacknowledged units on the outbound lanes of `quantity`.
    #[inline]
    pub fn get_escrow(&self, quantity: usize) -> u64 {
        (self.outbound.counters.lanes.get_row(quantity)).map_or(0, |row| row.escrow)
    }

    /// Returns the escrow of each quantity.
    pub fn list_escrow(&self) -> Vec<u64> {
        let mut escrow = vec![0; self.bounds.len()];
        for row in self.outbound.counters.lanes.get_rows() {
            escrow[row.quantity] = row.escrow;
        }
        escrow
    }

    /// Returns the units of `quantity` that the outbound lanes still accept.
    #[inline]
    pub fn get_capacity(&self, quantity: usize) -> u64 {
        if self.is_closed || self.outbound.halt_cause.is_some() {
            return 0;
        }
        self.bounds[quantity].saturating_sub(self.get_escrow(quantity))
    }

    /// Prefetches what a tick reads and writes.
    pub fn prefetch_counters(&self) {
        let row_count = self.outbound.counters.lanes.get_rows().len();
        prefetch_slice(&self.bounds[..row_count]);
        prefetch_slice(&self.bounds_at_send[..row_count]);
        self.inbound.counters.lanes.prefetch_rows();
        self.outbound.counters.lanes.prefetch_rows();
    }

    pub fn add_quantity(&mut self, bound: u64) {
        self.bounds.push(bound);
        self.bounds_at_send.push(bound);
    }

    pub fn recount_parcel_bytes(&mut self) {
        let accounts = self.parcels.iter().map(|parcel| &parcel.account);
        self.parcel_bytes = accounts.map(measure_parcel).sum();
    }

    pub fn has_parcel_capacity(&self, account: &Account) -> bool {
        self.parcels.is_empty()
            || (self.parcels.len() < MAX_PARCEL_COUNT
                && self.parcel_bytes + measure_parcel(account) <= MAX_PARCEL_BYTES)
    }

    /// Sends `account` under the next sequence number.
    pub fn push_parcel(&mut self, account_id: AccountId, account: Account, state_version: u64) {
        let sent = &mut self.outbound.counters;
        sent.sequence = sent.sequence.wrapping_add(1);
        let parcel = Parcel {
            sequence: sent.sequence,
            account_id,
            account,
            state_version,
        };
        sent.count_parcel(&parcel, Sign::Credit);
        self.parcel_bytes += measure_parcel(&parcel.account);
        self.parcels.push_back(parcel);
    }

    /// Reverts the latest [`push_parcel`](Self::push_parcel).
    pub fn pop_parcel(&mut self) -> Parcel {
        let parcel = self
            .parcels
            .pop_back()
            .expect("an uncommitted parcel is never released");
        let sent = &mut self.outbound.counters;
        sent.sequence = sent.sequence.wrapping_sub(1);
        sent.count_parcel(&parcel, Sign::Debit);
        self.parcel_bytes -= measure_parcel(&parcel.account);
        parcel
    }

    /// Returns whether an acknowledgement of `sequence` would release a parcel.
    pub fn has_parcel_up_to(&self, sequence: u64) -> bool {
        (self.parcels.front()).is_some_and(|parcel| parcel.sequence <= sequence)
    }

    /// Records that the receiver has applied `sequence`, and releases the parcels up to it.
    pub fn acknowledge_sequence(&mut self, sequence: u64) {
        self.acknowledged_sequence = sequence;
        while let Some(parcel) = self
            .parcels
            .pop_front_if(|parcel| parcel.sequence <= sequence)
        {
            self.parcel_bytes -= measure_parcel(&parcel.account);
        }
    }

    pub fn advance_sequence(&mut self, direction: Direction, step: u64) {
        let counters = &mut self.get_end_mut(direction).counters;
        counters.sequence = counters.sequence.wrapping_add(step);
    }

    /// Applies a logged acknowledgement of all but the latest `lag` sends.
    pub fn apply_acknowledgement(&mut self, lag: u64, escrow: PackedVector) {
        let escrow = escrow.to_vec();
        for row in self.outbound.counters.lanes.get_rows_mut() {
            row.escrow = escrow.get(row.quantity).copied().unwrap_or(0);
        }
        self.acknowledge_sequence(self.outbound.counters.sequence.wrapping_sub(lag));
    }

    /// Subtracts a leader's uncommitted `amounts` from the counters of one end.
    pub fn revert_amounts(&mut self, direction: Direction, quantity: usize, amounts: PackedVector) {
        let (row, lanes) = (self.get_end_mut(direction).counters.lanes).get_or_insert_row(quantity);
        let sum = amounts.update_targets(Update::Subtract, lanes);
        adjust_total(&mut row.total, Sign::Debit, sum);
        if direction == Direction::Outbound {
            row.escrow -= sum as u64;
        }
    }
}

impl super::RegionState {
    /// Iterates over the neighbors on whose border this region has halted a link.
    pub fn list_halted_peers(&self) -> impl Iterator<Item = RegionId> {
        let links = self.links.iter();
        (links.filter(|link| {
            link.outbound
                .halt_cause
                .or(link.inbound.halt_cause)
                .is_some()
        }))
        .map(|link| link.peer)
    }
}
