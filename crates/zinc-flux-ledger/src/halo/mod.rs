//! Halos: read-only copies of a neighbor's border cells.
//!
//! Invariant: a halo includes everything that its reader has sent to those cells, applied or not.
//! Otherwise a fast region would push against a stale gradient until its slow neighbor ticks. The
//! publisher transmits its cells with its `applied` counters, and the reader adds `sent - applied`.
//! The reader cannot see what other links send to the same cell, so it assumes that their cell
//! pairs carry as much as its own. Each link then fills only its share of a difference, less what the
//! publisher reserves for links that still use an earlier halo.

mod shared_cells;

use std::collections::BTreeMap;

use shared_cells::SharedCells;

use crate::Direction;
use crate::codec::{
    DecodeError, PackedVector, Reader, Update, encode_vector, write_index, write_integer,
};
use crate::fields::FieldStore;
use crate::leader::LeaderLink;
use crate::limits::MAX_QUANTITY_COUNT;
use crate::state::Link;

/// Tells each side of a link which of its halos the other side uses.
#[derive(Clone, Copy, Default)]
struct HaloHeader {
    /// The publishing tick, or 0 if the halo has no shared cell and so needs no acknowledgement.
    tick: u64,
    /// The `tick` of the other side's halo that the publishing tick has read.
    acknowledged_tick: u64,
    /// The outbound sequence number after the publishing tick.
    sent_sequence: u64,
}

/// Encodes this region's border cells for the neighbor on one link.
pub(crate) struct HaloEncoder {
    /// Per cell pair, the packed ratio of other links' pairs at its cell to this link's, rounded up.
    encoded_shares: Vec<u8>,
    shared_cells: SharedCells,
    /// The header of the latest halo.
    header: HaloHeader,
    /// The quantities of the latest halo, which a tick that only acknowledges repeats.
    encoded_quantities: Vec<u8>,
}

impl HaloEncoder {
    /// Returns an encoder for each of `links`.
    pub fn for_links(links: &[Link]) -> impl Iterator<Item = Self> {
        fn count_pairs(links: &[Link]) -> BTreeMap<u32, u64> {
            let mut pair_counts = BTreeMap::default();
            for &cell in links.iter().flat_map(|link| &link.local_cells) {
                *pair_counts.entry(cell).or_default() += 1;
            }
            pair_counts
        }
        let total_counts = count_pairs(links);
        links
            .iter()
            .zip(SharedCells::for_links(links))
            .map(move |(link, shared_cells)| {
                let own_counts = count_pairs(std::slice::from_ref(link));
                let get_share = |cell| total_counts[cell].div_ceil(own_counts[cell]) - 1;
                let shares: Vec<u64> = link.local_cells.iter().map(get_share).collect();
                let mut encoded_shares = Vec::new();
                encode_vector(&shares, &mut encoded_shares);
                Self {
                    encoded_shares,
                    shared_cells,
                    header: HaloHeader::default(),
                    encoded_quantities: Vec::new(),
                }
            })
    }

    /// Notes that `tick` publishes `quantities` on all `links`. Writes the excesses of each quantity's
    /// shared cells to `excesses`.
    pub fn record_halos(
        encoders: &mut [Self],
        (links, leader_links): (&[Link], &[LeaderLink]),
        (quantities, excesses): (&[usize], &mut Vec<Vec<u128>>),
        fields: &FieldStore,
        tick: u64,
    ) {
        excesses.resize_with(quantities.len(), Vec::new);
        excesses.iter_mut().for_each(Vec::clear);
        for ((encoder, link), leader_link) in encoders.iter_mut().zip(links).zip(leader_links) {
            let (shared_cells, header) = (&mut encoder.shared_cells, leader_link.halo.header);
            // After a lossy recovery, the neighbor may acknowledge a tick of the discarded history.
            if header.sent_sequence <= link.inbound.counters.sequence
                && header.acknowledged_tick < tick
            {
                shared_cells.acknowledged_tick = header.acknowledged_tick;
            }
            for (&quantity, excesses) in quantities.iter().zip(&mut *excesses) {
                let field = fields
                    .get_field(quantity)
                    .expect("the tick checked the quantity");
                shared_cells.record_halo(link, (quantity, field), tick, excesses);
            }
        }
    }

    /// Appends the border cells of `quantities`, and the acknowledgement of the neighbor's halo in
    /// `view`, to `halo`. `excesses` are those of [`record_halos`](Self::record_halos).
    pub fn encode_halo(
        &mut self,
        (link, view): (&Link, &HaloView),
        (quantities, excesses): (&[usize], &[Vec<u128>]),
        fields: &FieldStore,
        tick: u64,
        halo: &mut Vec<u8>,
    ) {
        if quantities.is_empty() && view.header.tick == self.header.acknowledged_tick {
            return;
        }
        let (output, mut values) = (&mut self.encoded_quantities, Vec::new());
        if !quantities.is_empty() {
            self.header.tick = if self.shared_cells.is_empty() {
                0
            } else {
                tick
            };
            output.clear();
        }
        for (&quantity, excesses) in quantities.iter().zip(excesses) {
            let field = fields
                .get_field(quantity)
                .expect("the tick checked the quantity");
            values.clear();
            values.extend(link.local_cells.iter().map(|&cell| field.get_value(cell)));
            write_index(quantity, output);
            encode_vector(&values, output);
            encode_vector(
                link.get_lanes_or_zeros(Direction::Inbound, quantity),
                output,
            );
            values.fill(0);
            (self.shared_cells).write_reserves(quantity, excesses, &mut values);
            encode_vector(&values, output);
        }
        let header = &mut self.header;
        header.acknowledged_tick = view.header.tick;
        header.sent_sequence = link.outbound.counters.sequence;
        for value in [header.tick, header.acknowledged_tick, header.sent_sequence] {
            write_integer(value, halo);
        }
        halo.extend(&self.encoded_shares);
        halo.extend(&self.encoded_quantities);
    }
}

/// One quantity of an encoded halo. Each vector has one element per cell pair.
pub(crate) struct PackedHalo<'a> {
    quantity: usize,
    other_link_shares: PackedVector<'a>,
    cell_values: PackedVector<'a>,
    applied_counters: PackedVector<'a>,
    reserves: PackedVector<'a>,
}

fn read_header(reader: &mut Reader) -> Result<HaloHeader, DecodeError> {
    Ok(HaloHeader {
        tick: reader.read_integer()?,
        acknowledged_tick: reader.read_integer()?,
        sent_sequence: reader.read_integer()?,
    })
}

/// Calls `visit` for each quantity in an encoded halo.
#[inline]
pub(crate) fn read_halo<'a>(
    halo: &'a [u8],
    pair_count: usize,
    mut visit: impl FnMut(PackedHalo<'a>),
) -> Result<(), DecodeError> {
    if halo.is_empty() {
        return Ok(());
    }
    let mut reader = Reader::new(halo);
    read_header(&mut reader)?;
    let other_link_shares = PackedVector::read(&mut reader, pair_count)?;
    while !reader.is_empty() {
        visit(PackedHalo {
            quantity: reader.read_index("quantity", MAX_QUANTITY_COUNT)?,
            other_link_shares,
            cell_values: PackedVector::read(&mut reader, pair_count)?,
            applied_counters: PackedVector::read(&mut reader, pair_count)?,
            reserves: PackedVector::read(&mut reader, pair_count)?,
        });
    }
    Ok(())
}

/// One quantity of a neighbor's halo. Each vector has one element per cell pair.
#[derive(Clone, Default)]
pub(crate) struct HaloColumn {
    is_present: bool,
    pub published_values: Vec<u64>,
    /// The units sent on each lane that `published_values` does not include.
    pub later_sends: Vec<u64>,
    /// `published_values` plus the later sends on all lanes that lead to the same cell, scaled up
    /// where other links share that cell, plus the reserve for those links.
    pub values: Vec<u64>,
}

/// The halo of one neighbor, as the open tick sees it.
pub(crate) struct HaloView {
    /// `(pair, first_pair)` for each pair whose peer cell also belongs to an earlier pair.
    shared_pairs: Vec<(usize, usize)>,
    columns: Vec<HaloColumn>,
    header: HaloHeader,
}

impl HaloView {
    pub fn new(link: &Link) -> Self {
        let mut first_pairs = BTreeMap::new();
        let pairs = (link.peer_cells.iter().enumerate())
            .map(|(pair, cell)| (pair, *first_pairs.entry(cell).or_insert(pair)));
        let shared_pairs = pairs
            .filter(|(pair, first_pair)| pair != first_pair)
            .collect();
        Self {
            shared_pairs,
            columns: Vec::new(),
            header: HaloHeader::default(),
        }
    }

    pub fn get_column(&self, quantity: usize) -> Option<&HaloColumn> {
        self.columns
            .get(quantity)
            .filter(|column| column.is_present)
    }

    /// Recomputes the view from the neighbor's validated `halo` and this region's sends.
    pub fn refresh(&mut self, link: &Link, halo: &[u8]) {
        self.columns
            .iter_mut()
            .for_each(|column| column.is_present = false);
        // Only an empty halo has no header.
        self.header = read_header(&mut Reader::new(halo)).unwrap_or_default();
        read_halo(
            halo,
            link.get_pair_count(),
            |PackedHalo {
                 quantity,
                 other_link_shares,
                 cell_values,
                 applied_counters,
                 reserves,
             }| {
                // The neighbor may have registered a quantity earlier than this region.
                if quantity >= link.bounds.len() {
                    return;
                }
                (self.columns).resize_with(self.columns.len().max(quantity + 1), Default::default);
                let HaloColumn {
                    is_present,
                    published_values,
                    later_sends,
                    values,
                } = &mut self.columns[quantity];
                *is_present = true;
                cell_values.copy_to(published_values);
                link.get_lanes_or_zeros(Direction::Outbound, quantity)
                    .clone_into(later_sends);
                applied_counters.update_targets(Update::Subtract, later_sends);
                other_link_shares.copy_to(values);
                for (value, &units) in values.iter_mut().zip(&*later_sends) {
                    *value = value.saturating_add(1).saturating_mul(units);
                }
                for &(pair, first_pair) in &self.shared_pairs {
                    values[first_pair] = values[first_pair].saturating_add(values[pair]);
                }
                for (value, &published_value) in values.iter_mut().zip(&*published_values) {
                    *value = value.saturating_add(published_value);
                }
                reserves.for_each_block(|pairs, block| {
                    let values = &mut values[pairs];
                    block.for_each_value(|pair, reserve| {
                        values[pair] = values[pair].saturating_add(reserve)
                    });
                });
                for &(pair, first_pair) in &self.shared_pairs {
                    values[pair] = values[first_pair];
                }
            },
        )
        .expect("the halo was validated on receipt");
    }
}
