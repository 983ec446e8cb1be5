//! Halos: read-only copies of a neighbor's border cells.
//!
//! Invariant: a halo includes everything that its reader has sent to those cells, applied or not.
//! Otherwise a fast region would push against a stale gradient until its slow neighbor ticks. The
//! publisher transmits its cells with its `applied` counters, and the reader adds `sent - applied`.
//! The reader cannot see what other links send to the same cell, so it assumes that their cell
//! pairs carry as much as its own. Each link then fills only its share of a difference.

use std::collections::BTreeMap;

use crate::Direction;
use crate::codec::{DecodeError, PackedVector, Reader, Update, encode_vector, write_index};
use crate::fields::FieldStore;
use crate::limits::MAX_QUANTITY_COUNT;
use crate::state::Link;

/// Encodes this region's border cells for the neighbor on one link.
pub(crate) struct HaloEncoder {
    /// Per cell pair, the packed ratio of other links' pairs at its cell to this link's, rounded up.
    encoded_shares: Vec<u8>,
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
        links.iter().map(move |link| {
            let own_counts = count_pairs(std::slice::from_ref(link));
            let get_share = |cell| total_counts[cell].div_ceil(own_counts[cell]) - 1;
            let shares: Vec<u64> = link.local_cells.iter().map(get_share).collect();
            let mut encoded_shares = Vec::new();
            encode_vector(&shares, &mut encoded_shares);
            Self { encoded_shares }
        })
    }

    /// Appends the border cells of `quantities` to `halo`.
    pub fn encode_halo(
        &self,
        link: &Link,
        quantities: &[usize],
        fields: &FieldStore,
        halo: &mut Vec<u8>,
    ) {
        if !quantities.is_empty() {
            halo.extend(&self.encoded_shares);
        }
        let mut values = Vec::new();
        for &quantity in quantities {
            let field = fields
                .get_field(quantity)
                .expect("the tick checked the quantity");
            values.clear();
            values.extend(link.local_cells.iter().map(|&cell| field.get_value(cell)));
            write_index(quantity, halo);
            encode_vector(&values, halo);
            encode_vector(link.get_lanes_or_zeros(Direction::Inbound, quantity), halo);
        }
    }
}

/// One quantity of an encoded halo. Each vector has one element per cell pair.
pub(crate) struct PackedHalo<'a> {
    quantity: usize,
    other_link_shares: PackedVector<'a>,
    cell_values: PackedVector<'a>,
    applied_counters: PackedVector<'a>,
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
    let other_link_shares = PackedVector::read(&mut reader, pair_count)?;
    while !reader.is_empty() {
        visit(PackedHalo {
            quantity: reader.read_index("quantity", MAX_QUANTITY_COUNT)?,
            other_link_shares,
            cell_values: PackedVector::read(&mut reader, pair_count)?,
            applied_counters: PackedVector::read(&mut reader, pair_count)?,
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
    /// where other links share that cell.
    pub values: Vec<u64>,
}

/// The halo of one neighbor, as the open tick sees it.
pub(crate) struct HaloView {
    /// `(pair, first_pair)` for each pair whose peer cell also belongs to an earlier pair.
    shared_pairs: Vec<(usize, usize)>,
    columns: Vec<HaloColumn>,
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
        read_halo(
            halo,
            link.get_pair_count(),
            |PackedHalo {
                 quantity,
                 other_link_shares,
                 cell_values,
                 applied_counters,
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
                for &(pair, first_pair) in &self.shared_pairs {
                    values[pair] = values[first_pair];
                }
            },
        )
        .expect("the halo was validated on receipt");
    }
}
