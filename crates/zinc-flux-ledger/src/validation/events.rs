//! Validates the events of a record.
//!
//! Invariant: a host logs only the events of a tick or a write. Storage recalls the lease for all others.

use super::{RecordCheck, ValidationError, check_entry, check_value};
use crate::codec::check_field;
use crate::input_tags::{compute_halt_tag, compute_receipt_tag};
use crate::record::Event;
use crate::{CheckpointMode, CutMarker, QuantityId};

impl RecordCheck<'_> {
    /// Checks what replicas check at `marker`, without retaining a cut.
    pub(super) fn apply_marker(&mut self, marker: CutMarker) -> Result<(), ValidationError> {
        let state = &mut *self.state;
        check_entry(!self.has_tick, "a marker inside a tick")?;
        let is_advancing = marker.epoch > state.marker.epoch;
        check_field(is_advancing, "epoch", marker.epoch as usize)?;
        check_value(self.values.0.markers.contains(&marker), "a marker")?;
        self.field_totals.check_marker(state)?;
        if marker.retains_state {
            // Decoding the cut's snapshot does the same.
            state.fields.clone().settle_fields(&state.links)?;
        }
        state.marker = marker;
        Ok(())
    }

    /// Checks `event` before it is applied.
    pub(super) fn check_event(&mut self, event: &Event) -> Result<(), ValidationError> {
        self.is_deferrable = false;
        let (state, values) = (&*self.state, &*self.values.0);
        let quantity_count = state.quantities.len();
        match *event {
            Event::Arrival { link, ref parcel } => self.check_arrival(link, parcel)?,
            Event::ReleaseDeliveries(stream, sequence, receiver) => {
                self.add_tag(compute_receipt_tag(stream, sequence, receiver));
            }
            Event::Halt {
                link,
                direction,
                cause,
            } => {
                let link = state.links.get(usize::from(link.0));
                let link = link.ok_or(ValidationError::UnexpectedEntry("a halt of no link"))?;
                self.add_tag(compute_halt_tag(link, direction, cause));
            }
            Event::SettleEpochAmong(epoch, _) => {
                check_value(epoch <= values.settled_epoch, "a settled epoch")?;
                check_entry(state.deliveries.needs_settlement(epoch), "a settlement")?;
            }
            Event::AddQuantity {
                ref definition,
                bound,
            } => {
                let mut entries = values.list_quantities(quantity_count);
                let is_forwarded = entries.any(|entry| (&entry.0, entry.1) == (definition, bound));
                check_value(is_forwarded, "a quantity")?;
                self.field_totals.add_quantity();
            }
            Event::SetDefaultBound(quantity, bound) => {
                let index = usize::from(quantity.0);
                check_field(index + 1 == quantity_count, "quantity", index)?;
                let is_forwarded = values.list_quantities(index).any(|entry| entry.1 == bound);
                check_value(is_forwarded, "a default bound")?;
            }
            Event::SetCheckpointModes(revision, ref changes) => {
                check_value(self.has_modes(revision, changes), "checkpoint modes")?;
            }
            Event::SetTickRate(_)
            | Event::SetTickRateOverridden(_)
            | Event::SetWakeState(_)
            | Event::SetBound { .. }
            | Event::KeyClock(_)
            | Event::History(_)
            | Event::HistoryTime(_)
            | Event::RetainFeed
            | Event::LimitRetention(_)
            | Event::RetainUnorderedKeys
            | Event::RequestKey { .. }
            | Event::DropDepartures(_) => {}
            Event::Marker(_)
            | Event::Lease(_)
            | Event::Topology(..)
            | Event::SkipNumbers(_)
            | Event::SkipNumbersFrom(..)
            | Event::SetTailStart(_)
            | Event::RenumberTail(_)
            | Event::SetReportedRecoveryCount(_)
            | Event::TrackRecentKeys
            | Event::SettleEpoch(_)
            | Event::Format1Arrival { .. }
            | Event::ReconcileOutbound { .. }
            | Event::ReconcileInbound { .. }
            | Event::DeliverySurplus(..)
            | Event::LostTotal(..) => {
                check_entry(false, "an event of storage or of an earlier format")?
            }
        }
        Ok(())
    }

    /// Returns whether `changes` lead to modes that were forwarded under `revision`.
    fn has_modes(&self, revision: u64, changes: &[(QuantityId, CheckpointMode)]) -> bool {
        (self.values.0.modes.iter()).any(|(forwarded_revision, modes)| {
            let expected_changes = (0..).map(QuantityId).zip(modes.iter().copied());
            let expected_changes = (expected_changes.zip(&self.state.quantities))
                .filter(|((_, mode), definition)| *mode != definition.checkpoint_mode)
                .map(|(change, _)| change);
            *forwarded_revision == revision && expected_changes.eq(changes.iter().copied())
        })
    }
}
