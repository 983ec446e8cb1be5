//! Application of a commit record.
//!
//! Invariant: the result depends only on the state and the record, so all replicas agree. The
//! leader builds its speculative state with the same functions.

use multiversion::multiversion;
use serde::{Deserialize, Serialize};
use zinc_flux_prefetch::prefetch_slice;

use super::{Link, RegionState};
use crate::codec::{DecodeError, Reader, check_field, for_each_section_vector};
use crate::fields::CellVector;
use crate::limits::MAX_ESCROW_BOUND;
use crate::record::{Entry, Event, ReasonWrite};
use crate::{
    AccountId, BorderState, CheckpointMode, CoverError, CutMarker, FAILOVER_REWIND_REASON, LinkId,
    NoticeKind, QuantityId, ReconcileError, Refusal, RegionId,
};

/// A record with fewer bytes per link writes too few counters to gain from prefetching them all.
const MIN_BUSY_LINK_BYTES: usize = 64;

/// An account that a parcel delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// The account.
    pub account: AccountId,
    /// The region that sent it.
    pub from_region: RegionId,
}

/// A summary of one applied record.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AppliedRecord {
    /// The number of the tick that the record holds, if any.
    pub tick: Option<u64>,
    /// The record's last cut marker, if any.
    pub marker: Option<CutMarker>,
    /// The accounts that arrived, in order.
    pub arrivals: Vec<Arrival>,
    /// The accounts that were closed, in order.
    pub closed_accounts: Vec<AccountId>,
    /// The account, the kind and the feed's sequence number of each notice about a transfer or an offer.
    pub notices: Vec<(AccountId, NoticeKind, u64)>,
    /// The borders whose state was set, in order.
    pub border_changes: Vec<(RegionId, BorderState)>,
    /// The removed region whose contents the record adds, if any.
    pub inherited_region: Option<RegionId>,
    /// The number of commands, refused ones included.
    pub command_count: usize,
    /// Whether the tick rate, a bound, the quantity registry or a link's halt state changed.
    pub has_configuration_change: bool,
    /// Whether the record grants or ends a [`Lease`](crate::Lease).
    pub has_lease_change: bool,
    /// The segments of history or of the feed that the record has completed. They are in memory until a
    /// blob store has written them.
    pub new_segments: Vec<zinc_flux_blob::Blob>,
}

/// Why a record cannot be applied. A correct leader never produces such a record.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum RecordError {
    #[error("malformed record: {0}")]
    Malformed(#[from] DecodeError),
    #[error("the record changes quantity {quantity} by {imbalance} units without a source or sink")]
    Unbalanced {
        quantity: QuantityId,
        imbalance: i128,
    },
    #[error("the cover of quantity {quantity} is invalid: {error}")]
    InvalidCover {
        quantity: QuantityId,
        error: CoverError,
    },
    #[error("the effects of a logged command create or destroy units without a source or sink")]
    UnbalancedEffects,
    #[error("the state refuses a logged write: {0}")]
    Refused(#[from] Refusal),
    #[error("the state refuses a logged reconciliation: {0}")]
    Reconciliation(#[from] ReconcileError),
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn apply_entries(
    state: &mut RegionState,
    mut reader: Reader,
    summary: &mut AppliedRecord,
) -> Result<(), RecordError> {
    while !reader.is_empty() {
        match Entry::read(&mut reader, state)? {
            Entry::Transfers {
                link,
                direction,
                step,
                section,
            } => {
                state.links[link].advance_sequence(direction, step);
                let link = &mut state.links[link];
                for_each_section_vector(
                    section,
                    link.get_pair_count(),
                    #[inline(always)]
                    |quantity, amounts| _ = link.add_amounts(direction, quantity, amounts),
                );
            }
            Entry::Lanes {
                link,
                direction,
                quantity,
                amounts,
            } => {
                state.links[link].add_amounts(direction, quantity, amounts);
            }
            Entry::Reason(write) => state.apply_reason(write),
            Entry::DeferredReason {
                sign,
                quantity,
                reason,
                total,
                is_rewindable,
            } => {
                match is_rewindable {
                    true => state.fields.add_to_pool(quantity, sign, total),
                    false => state.fields.write_total(quantity, sign, total),
                }
                state
                    .reasons
                    .add_total(reason, QuantityId(quantity as u16), sign, total);
            }
            Entry::Acknowledge { link, lag, escrow } => {
                state.links[link].apply_acknowledgement(lag, escrow)
            }
            Entry::Checkpoint {
                quantity,
                differences,
            } => (state.fields).apply_checkpoint(quantity, differences, &state.links)?,
            Entry::Cover { quantity, moves } => state.apply_cover(quantity, moves)?,
            Entry::PoolCancellation { quantity } => state.cancel_pool(quantity),
            Entry::Tick => {
                state.tick = state.tick.wrapping_add(1);
                summary.tick = Some(state.tick);
            }
            Entry::Command(command) => state.apply_commands(command, &mut reader, summary)?,
            Entry::Effects(effects) => {
                state.apply_effects(effects, &[], Default::default(), summary)?
            }
            Entry::Format1Command {
                fingerprint,
                feed_entry,
                bytes,
            } => {
                state.apply_format_1_command(fingerprint, &feed_entry, bytes)?;
                summary.command_count += 1;
            }
            Entry::Event(event) => state.apply_event(*event, reader.get_version(), summary)?,
        }
    }
    Ok(())
}

impl RegionState {
    /// Applies the committed record at log index `index` and checks that it balances. A write
    /// that overdraws a live cell is detected later, at the next field checkpoint or marker.
    ///
    /// After an error the state is partly changed, and the replica must not use it again.
    pub fn apply_record(
        &mut self,
        index: u64,
        record: &[u8],
    ) -> Result<AppliedRecord, RecordError> {
        let mut summary = AppliedRecord::default();
        let reader = Reader::open_versioned(record)?;
        let version = reader.get_version();
        self.format_version = self.format_version.max(version);
        if version > 1 {
            self.keys.convert_format_1();
        }
        apply_entries(self, reader, &mut summary)?;
        if version == 1 {
            self.fields.settle_fields(&self.links)?;
        }
        self.end_history_block(&mut summary);
        if let Some(overflow) = &mut self.feed.overflow {
            overflow.end_record(&mut summary.new_segments);
        }
        self.keys.end_format_1_record();
        self.accounts.get_table_mut().end_record();
        self.applied_index = index;
        self.advance_lease(summary.has_lease_change);
        Ok(summary)
    }

    /// Loads the link counters into the CPU cache, if records of `record_bytes` in total are likely
    /// to write most of them. It has no observable effect.
    pub fn prefetch_counters(&self, record_bytes: usize) {
        if record_bytes > self.links.len() * MIN_BUSY_LINK_BYTES {
            prefetch_slice(&self.links);
            self.links.iter().for_each(Link::prefetch_counters);
        }
    }

    /// Applies entries that the leader has just encoded to its speculative state.
    pub(crate) fn apply_own_entries(&mut self, entries: &[u8]) {
        if let Err(error) = self.apply_entry_bytes(entries) {
            panic!("region {} produced an invalid entry: {error}", self.id);
        }
    }

    /// Applies the encoded `entries` as a part of a record.
    pub(crate) fn apply_entry_bytes(&mut self, entries: &[u8]) -> Result<(), RecordError> {
        let reader = Reader::with_version(entries, self.format_version);
        apply_entries(self, reader, &mut AppliedRecord::default())
    }

    /// Cancels the rewindable sources and sinks that no checkpoint has assigned to cells, as a new
    /// leader would. Call it before using the cells of a state that no leader continues.
    pub fn cancel_rewindable_pools(&mut self) {
        for (quantity, ..) in self.fields.list_pool_cancellations() {
            self.cancel_pool(quantity);
        }
    }

    fn cancel_pool(&mut self, quantity: usize) {
        if let Some((sign, units)) = self.fields.cancel_pool(quantity) {
            let quantity = QuantityId(quantity as u16);
            (self.reasons).add_total(FAILOVER_REWIND_REASON, quantity, sign, units);
        }
    }

    fn apply_cover(&mut self, quantity: usize, moves: CellVector) -> Result<(), RecordError> {
        match self.quantities[quantity].checkpoint_mode {
            CheckpointMode::Covered => self.fields.apply_cover(quantity, moves, &self.links),
            CheckpointMode::Exact => Err(RecordError::InvalidCover {
                quantity: QuantityId(quantity as u16),
                error: CoverError::ExactMode,
            }),
        }
    }

    #[inline(always)]
    fn apply_reason(&mut self, write: ReasonWrite) {
        let ReasonWrite {
            sign,
            quantity,
            reason,
            first_cell,
            amounts,
        } = write;
        let total = self.fields.write_cells(quantity, first_cell, sign, amounts);
        self.reasons
            .add_total(reason, QuantityId(quantity as u16), sign, total);
    }

    fn apply_event(
        &mut self,
        event: Event,
        format_version: u8,
        summary: &mut AppliedRecord,
    ) -> Result<(), RecordError> {
        let link_count = self.links.len();
        let check_link = |link: LinkId| {
            let index = usize::from(link.0);
            check_field(index < link_count, "link", index).map(|()| index)
        };
        let check_bound = |bound| check_field(bound <= MAX_ESCROW_BOUND, "bound", bound as usize);
        summary.has_configuration_change |= !matches!(
            event,
            Event::Marker(_)
                | Event::Arrival { .. }
                | Event::Format1Arrival { .. }
                | Event::ReleaseDeliveries(..)
                | Event::SettleEpoch(_)
                | Event::SettleEpochAmong(..)
                | Event::Lease(_)
                | Event::History(_)
                | Event::HistoryTime(_)
                | Event::RetainFeed
                | Event::LimitRetention(_)
                | Event::KeyClock(_)
                | Event::TrackRecentKeys
                | Event::RetainUnorderedKeys
                | Event::RequestKey { .. }
                | Event::SkipNumbers(_)
                | Event::SkipNumbersFrom(..)
                | Event::SetTailStart(_)
                | Event::RenumberTail(_)
                | Event::DropDepartures(_)
                | Event::SetReportedRecoveryCount(_)
        );
        match event {
            Event::Marker(marker) => {
                self.take_cut(marker)?;
                summary.marker = Some(marker);
            }
            Event::Lease(holder) => {
                self.set_lease_holder(holder);
                summary.has_lease_change = true;
            }
            Event::History(action) => self.apply_history_action(action),
            Event::HistoryTime(unix_time_ms) => self.set_history_time(unix_time_ms),
            Event::RetainFeed => self.renew_feed_retention(),
            Event::LimitRetention(max_bytes) => self.lower_retention_limit(max_bytes),
            Event::TrackRecentKeys => self.keys.track_recent_keys(false),
            Event::RetainUnorderedKeys => self.keys.track_recent_keys(true),
            Event::KeyClock(clock) => {
                self.advance_feed_retention(clock.interval_ms);
                self.keys.advance_clock(clock, format_version);
                self.expire_frozen_keys();
                self.trim_feed();
            }
            Event::Topology(position, event) => {
                self.apply_committed_step(position, event, summary)?
            }
            Event::RequestKey { key, fingerprint } => {
                let outcome = crate::CommandOutcome::Applied {
                    outputs: Vec::new(),
                };
                self.keys
                    .apply_result(key, fingerprint, self.tick, &outcome);
            }
            Event::SkipNumbers(skip) => self.skip_numbers(skip),
            Event::SkipNumbersFrom(start, skip) => self.skip_numbers_from(start, skip),
            Event::SetTailStart(position) => self.set_tail_start(position),
            Event::RenumberTail(skip) => self.renumber_tail(skip),
            Event::DropDepartures(accounts) => {
                for account in accounts {
                    self.accounts.departures.remove(&account);
                }
            }
            Event::SetReportedRecoveryCount(count) => self.reported_recovery_count = count,
            Event::SetTickRate(tick_rate) => self.tick_rate = tick_rate,
            Event::SetWakeState(state) => self.set_wake_state(state),
            Event::SetTickRateOverridden(is_overridden) => {
                self.is_tick_rate_overridden = is_overridden
            }
            Event::SetBound {
                link,
                quantity,
                bound,
            } => {
                let quantity = usize::from(quantity.0);
                check_field(quantity < self.quantities.len(), "quantity", quantity)?;
                check_bound(bound)?;
                self.links[check_link(link)?].bounds[quantity] = bound;
            }
            Event::AddQuantity { definition, bound } => {
                self.check_quantity_count(self.quantities.len() + 1)?;
                check_bound(bound)?;
                self.quantities.push(definition);
                self.initial_totals.push(0);
                self.links
                    .iter_mut()
                    .for_each(|link| link.add_quantity(bound));
                (self.fields).push_field(self.cell_count as usize, Vec::new(), &self.links);
            }
            Event::SetCheckpointModes(revision, modes) => {
                self.checkpoint_mode_revision = Some(revision);
                for (quantity, mode) in modes {
                    let quantity = usize::from(quantity.0);
                    check_field(quantity < self.quantities.len(), "quantity", quantity)?;
                    self.quantities[quantity].checkpoint_mode = mode;
                }
            }
            Event::SetDefaultBound(quantity, bound) => {
                check_bound(bound)?;
                self.default_bounds.insert(quantity, bound);
            }
            Event::ReleaseDeliveries(stream, sequence, receiver) => {
                self.release_deliveries(stream, sequence, receiver)
            }
            Event::DeliverySurplus(quantity, surplus) => {
                self.log_delivery_surplus(quantity, surplus)?
            }
            Event::LostTotal(quantity, total) => self.log_lost_total(quantity, total)?,
            Event::SettleEpoch(epoch) => self.deliveries.settle_epoch(epoch, None),
            Event::SettleEpochAmong(epoch, region_count) => {
                self.deliveries.settle_epoch(epoch, Some(region_count))
            }
            Event::Format1Arrival { link, parcel } => {
                let parcel = parcel.into();
                self.apply_event(Event::Arrival { link, parcel }, format_version, summary)?;
            }
            Event::Arrival { link, parcel } => {
                let link = check_link(link)?;
                summary.arrivals.push(Arrival {
                    account: parcel.account_id,
                    from_region: self.links[link].peer,
                });
                let sender = (self.links[link].peer, parcel.state_version);
                self.record_carried_account((parcel.account_id, &parcel.account), sender);
                self.credit_parcel(link, parcel)?;
            }
            Event::Halt {
                link,
                direction,
                cause,
            } => {
                self.links[check_link(link)?]
                    .get_end_mut(direction)
                    .halt_cause = Some(cause);
            }
            Event::ReconcileOutbound { link, receiver } => {
                self.reconcile_outbound(check_link(link)?, &receiver)?;
            }
            Event::ReconcileInbound {
                link,
                parcel_totals,
            } => {
                self.reconcile_inbound(check_link(link)?, &parcel_totals);
            }
        }
        Ok(())
    }
}
