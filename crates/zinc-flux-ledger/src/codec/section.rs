//! Sections: the lane amounts of one link, in the one form that records and frames share.
//!
//! A section is a series of quantity indexes, each followed by one packed amount per cell pair.
//! Invariant: amounts are additive, so concatenated sections are again a section.

use super::{DecodeError, PackedVector, Reader, check_field, encode_vector, write_index};
use crate::limits::MAX_QUANTITY_COUNT;

/// Is added to each quantity index. The tags of a record's entries are smaller, so a section in a
/// record needs no length: it ends at the next tag.
const QUANTITY_OFFSET: usize = 32;

/// Starts the amounts of `quantity`. Their packed vector follows.
#[inline]
pub(crate) fn write_section_quantity(quantity: usize, section: &mut Vec<u8>) {
    write_index(quantity + QUANTITY_OFFSET, section);
}

pub(crate) fn write_section_vector(quantity: usize, amounts: &[u64], section: &mut Vec<u8>) {
    write_section_quantity(quantity, section);
    encode_vector(amounts, section);
}

/// Calls `visit(quantity, amounts)` for each vector of the section at `reader`, and returns the
/// section. Every quantity must be below `quantity_count`.
#[inline(always)]
pub(crate) fn read_section<'a>(
    reader: &mut Reader<'a>,
    quantity_count: usize,
    pair_count: usize,
    mut visit: impl FnMut(usize, PackedVector<'a>),
) -> Result<&'a [u8], DecodeError> {
    let start = reader.bytes;
    while (reader.bytes.first()).is_some_and(|&byte| usize::from(byte) >= QUANTITY_OFFSET) {
        let quantity = (reader.read_index("quantity", usize::MAX)?).wrapping_sub(QUANTITY_OFFSET);
        check_field(quantity < quantity_count, "quantity", quantity)?;
        visit(quantity, PackedVector::read(reader, pair_count)?);
    }
    Ok(&start[..start.len() - reader.bytes.len()])
}

/// Like [`read_section`], for a `section` that has been validated or was encoded here.
#[inline(always)]
pub(crate) fn for_each_section_vector<'a>(
    section: &'a [u8],
    pair_count: usize,
    visit: impl FnMut(usize, PackedVector<'a>),
) {
    let reader = &mut Reader::new(section);
    read_section(reader, MAX_QUANTITY_COUNT, pair_count, visit).expect("the section is valid");
}
