//! The durable state of one border.
//!
//! Invariant: there is no transfer queue. Any backlog is the difference between two vectors of
//! cumulative counters. Only parcels are queued, and that queue is bounded.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use zinc_flux_prefetch::{load_values, prefetch_slice};

use super::execution::measure_state;
use crate::codec::mix_bits;
use crate::limits::{MAX_PARCEL_BYTES, MAX_PARCEL_COUNT};
use crate::record::Sign;
use crate::{Account, AccountId, LinkDefinition, RegionId};

/// A tick is unlikely to write most cache lines of a longer vector of counters.
const MAX_LOADED_LANE_COUNT: usize = 1024;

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
    /// Hashes the account ID and the balances.
    pub fn compute_digest(&self) -> u64 {
        (self.account.balances.iter()).fold(
            mix_bits(self.account_id.0),
            |digest, (quantity, &balance)| {
                mix_bits(mix_bits(digest ^ u64::from(quantity.0)) ^ balance)
            },
        )
    }
}

/// The cumulative counters of one end of a link: `sent` at the sender, `applied` at the receiver.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkCounters {
    pub(crate) sequence: u64,
    /// Wrapping counters, indexed by `quantity * pair_count + pair`.
    pub(crate) lanes: Vec<u64>,
    pub(crate) lane_totals: Vec<u128>,
    pub(crate) parcel_totals: Vec<u128>,
    /// The wrapping sum of the parcels' digests, which reveals a missing or repeated parcel.
    pub(crate) parcel_digest: u64,
}

impl LinkCounters {
    /// Returns the sequence number of the latest send that the counters include.
    pub fn get_sequence(&self) -> u64 {
        self.sequence
    }

    /// Returns the cumulative units per quantity, parcels included.
    pub fn sum_totals(&self) -> Vec<u128> {
        let totals = self.lane_totals.iter().zip(&self.parcel_totals);
        totals
            .map(|(lanes, parcels)| lanes.wrapping_add(*parcels))
            .collect()
    }

    pub(crate) fn resize(&mut self, quantity_count: usize, pair_count: usize) {
        self.lanes.resize(quantity_count * pair_count, 0);
        self.lane_totals.resize(quantity_count, 0);
        self.parcel_totals.resize(quantity_count, 0);
    }

    pub(crate) fn has_shape(&self, quantity_count: usize, pair_count: usize) -> bool {
        self.lanes.len() == quantity_count * pair_count
            && self.lane_totals.len() == quantity_count
            && self.parcel_totals.len() == quantity_count
    }

    /// Counts `parcel`, or with `Sign::Debit` reverts that.
    pub(crate) fn count_parcel(&mut self, parcel: &Parcel, sign: Sign) {
        self.parcel_digest = sign.apply(self.parcel_digest, parcel.compute_digest()).0;
        for (quantity, &balance) in &parcel.account.balances {
            adjust_total(
                &mut self.parcel_totals[usize::from(quantity.0)],
                sign,
                balance.into(),
            );
        }
    }
}

/// The dimensions of a link's lanes.
#[derive(Clone, Copy)]
pub(crate) struct LaneShape {
    pub quantity_count: usize,
    pub pair_count: usize,
}

impl LaneShape {
    pub fn count_lanes(self) -> usize {
        self.quantity_count * self.pair_count
    }
}

/// Adjusts modulo 2^128, which keeps every balance equation exact.
#[inline]
pub(crate) fn adjust_total(total: &mut u128, sign: Sign, amount: u128) {
    *total = match sign {
        Sign::Credit => total.wrapping_add(amount),
        Sign::Debit => total.wrapping_sub(amount),
    };
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LinkEnd {
    pub counters: LinkCounters,
    pub halt_cause: Option<HaltCause>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Link {
    pub peer: RegionId,
    pub local_cells: Vec<u32>,
    pub peer_cells: Vec<u32>,
    pub outbound: LinkEnd,
    pub inbound: LinkEnd,
    /// Counts reconciliations. Volatile protocol state of an older generation is void.
    pub generation: u32,
    pub bounds: Vec<u64>,
    /// The bound at the latest accepted send of each quantity, which the audit checks.
    pub bounds_at_send: Vec<u64>,
    pub acknowledged_sequence: u64,
    /// The low 64 bits of the receiver's lane totals.
    pub acknowledged_totals: Vec<u64>,
    /// Unacknowledged parcels, in sequence order.
    pub parcels: VecDeque<Parcel>,
    #[serde(skip)]
    pub parcel_bytes: usize,
}

impl Link {
    pub fn new(definition: &LinkDefinition) -> Self {
        let mut end = LinkEnd::default();
        end.counters
            .resize(definition.bounds.len(), definition.local_cells.len());
        Self {
            peer: definition.peer,
            local_cells: definition.local_cells.clone(),
            peer_cells: definition.peer_cells.clone(),
            outbound: end.clone(),
            inbound: end,
            generation: 0,
            bounds: definition.bounds.clone(),
            bounds_at_send: definition.bounds.clone(),
            acknowledged_sequence: 0,
            acknowledged_totals: vec![0; definition.bounds.len()],
            parcels: VecDeque::new(),
            parcel_bytes: 0,
        }
    }

    #[inline]
    pub fn get_pair_count(&self) -> usize {
        self.local_cells.len()
    }

    #[inline]
    pub fn get_shape(&self) -> LaneShape {
        LaneShape {
            quantity_count: self.bounds.len(),
            pair_count: self.get_pair_count(),
        }
    }

    /// Returns the indexes of the lanes of `quantity`.
    #[inline]
    pub fn get_lane_range(&self, quantity: usize) -> Range<usize> {
        quantity * self.get_pair_count()..(quantity + 1) * self.get_pair_count()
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

    /// Returns the lanes of `quantity` at one end, and the local cell of each. Report what is added
    /// to them with [`add_lane_total`](Self::add_lane_total).
    #[inline(always)]
    pub fn get_lanes_mut(&mut self, direction: Direction, quantity: usize) -> (&mut [u64], &[u32]) {
        let lane_range = self.get_lane_range(quantity);
        let end = match direction {
            Direction::Outbound => &mut self.outbound,
            Direction::Inbound => &mut self.inbound,
        };
        (&mut end.counters.lanes[lane_range], &self.local_cells)
    }

    /// Notes that the lanes of `quantity` at one end have increased by `total`.
    #[inline(always)]
    pub fn add_lane_total(&mut self, direction: Direction, quantity: usize, total: u128) {
        if direction == Direction::Outbound {
            self.bounds_at_send[quantity] = self.bounds[quantity];
        }
        let counters = &mut self.get_end_mut(direction).counters;
        adjust_total(&mut counters.lane_totals[quantity], Sign::Credit, total);
    }

    /// Returns `sent - acknowledged` over the lanes of `quantity`, by the logged acknowledgement.
    pub fn get_escrow(&self, quantity: usize) -> u64 {
        let sent_total = self.outbound.counters.lane_totals[quantity] as u64;
        sent_total.wrapping_sub(self.acknowledged_totals[quantity])
    }

    /// Returns the units of `quantity` that the outbound lanes accept in addition to `escrow`.
    pub fn compute_capacity(&self, quantity: usize, escrow: u64) -> u64 {
        match self.outbound.halt_cause {
            Some(_) => 0,
            None => self.bounds[quantity].saturating_sub(escrow),
        }
    }

    /// Prefetches what a tick reads and writes.
    pub fn prefetch_counters(&self) {
        for limits in [
            &self.acknowledged_totals,
            &self.bounds,
            &self.bounds_at_send,
        ] {
            prefetch_slice(limits);
        }
        for counters in [&self.inbound.counters, &self.outbound.counters] {
            prefetch_slice(&counters.lane_totals);
            if counters.lanes.len() <= MAX_LOADED_LANE_COUNT {
                load_values(&counters.lanes);
            }
        }
    }

    pub fn add_quantity(&mut self, bound: u64) {
        self.bounds.push(bound);
        self.bounds_at_send.push(bound);
        self.acknowledged_totals.push(0);
        let (quantity_count, pair_count) = (self.bounds.len(), self.get_pair_count());
        self.outbound.counters.resize(quantity_count, pair_count);
        self.inbound.counters.resize(quantity_count, pair_count);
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
}

/// Returns the bytes that a parcel with `account` counts against [`MAX_PARCEL_BYTES`].
pub(crate) fn measure_parcel(account: &Account) -> usize {
    const HEADER_BYTES: usize = 32;
    const BALANCE_BYTES: usize = 12;
    HEADER_BYTES + account.balances.len() * BALANCE_BYTES + measure_state(&account.state)
}
