//! A link with a counter for every quantity, as format 1 and the steps of a reconciliation store it.

use serde::{Deserialize, Serialize};

use crate::RegionId;
use crate::codec::{DecodeError, check_field};
use crate::limits::MAX_QUANTITY_COUNT;
use crate::state::link::LinkEnd;
use crate::state::{Format1Parcel, HaltCause, LaneTable, Link, LinkCounters};

/// [`LinkCounters`] in dense form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DenseCounters {
    sequence: u64,
    /// Indexed by `quantity * pair_count + pair`.
    pub lanes: Vec<u64>,
    lane_totals: Vec<u128>,
    parcel_totals: Vec<u128>,
    parcel_digest: u64,
}

impl DenseCounters {
    /// Returns the sparse form, or `None` if the counters have another shape.
    pub fn to_sparse(&self, quantity_count: usize, pair_count: usize) -> Option<LinkCounters> {
        if quantity_count > MAX_QUANTITY_COUNT
            || self.lanes.len() != quantity_count * pair_count
            || [self.lane_totals.len(), self.parcel_totals.len()] != [quantity_count; 2]
        {
            return None;
        }
        let mut lanes = LaneTable::new(pair_count);
        for (quantity, values) in self.lanes.chunks(pair_count.max(1)).enumerate() {
            if self.lane_totals[quantity] != 0 || values.iter().any(|&value| value != 0) {
                let (row, new_values) = lanes.get_or_insert_row(quantity);
                row.total = self.lane_totals[quantity];
                new_values.copy_from_slice(values);
            }
        }
        Some(LinkCounters {
            sequence: self.sequence,
            lanes,
            parcel_totals: self.parcel_totals.clone(),
            parcel_digest: self.parcel_digest,
        })
    }
}

/// A [`Link`] in a snapshot of format 1.
#[derive(Deserialize)]
pub(super) struct DenseLink {
    peer: RegionId,
    local_cells: Vec<u32>,
    peer_cells: Vec<u32>,
    outbound: (DenseCounters, Option<HaltCause>),
    inbound: (DenseCounters, Option<HaltCause>),
    generation: u32,
    bounds: Vec<u64>,
    bounds_at_send: Vec<u64>,
    acknowledged_sequence: u64,
    /// The low 64 bits of the receiver's lane totals.
    acknowledged_totals: Vec<u64>,
    parcels: Vec<Format1Parcel>,
}

impl TryFrom<DenseLink> for Link {
    type Error = DecodeError;

    fn try_from(link: DenseLink) -> Result<Self, DecodeError> {
        let quantity_count = link.bounds.len();
        let convert_end = |(counters, halt_cause): (DenseCounters, _)| {
            let sparse_counters = counters.to_sparse(quantity_count, link.local_cells.len());
            let counters = sparse_counters.ok_or(DecodeError::InvalidValue {
                field: "lane count",
                value: counters.lanes.len() as u64,
            })?;
            Ok::<_, DecodeError>(LinkEnd {
                counters,
                halt_cause,
            })
        };
        let (mut outbound, inbound) = (convert_end(link.outbound)?, convert_end(link.inbound)?);
        for length in [link.acknowledged_totals.len(), link.bounds_at_send.len()] {
            check_field(length == quantity_count, "link quantity count", length)?;
        }
        for row in outbound.counters.lanes.get_rows_mut() {
            let escrow = (row.total as u64).wrapping_sub(link.acknowledged_totals[row.quantity]);
            row.escrow = escrow.min(link.bounds_at_send[row.quantity]);
        }
        Ok(Self {
            peer: link.peer,
            border_id: 0,
            is_closed: false,
            local_cells: link.local_cells,
            peer_cells: link.peer_cells,
            outbound,
            inbound,
            generation: link.generation,
            bounds: link.bounds,
            bounds_at_send: link.bounds_at_send,
            acknowledged_sequence: link.acknowledged_sequence,
            parcels: link.parcels.into_iter().map(Into::into).collect(),
            parcel_bytes: 0,
        })
    }
}
