//! The packed encoding of one account.
//!
//! A row holds a header, the balances, the location of the state if there is one, and the offers if
//! there are any. The header is the balance count times two, plus one for a state.

use std::ops::Range;

use crate::codec::{DecodeError, Reader, check_field, write_integer, write_value};
use crate::limits::MAX_QUANTITY_COUNT;
use crate::{Balances, Offers, QuantityId};

/// Where the entries of an account are.
#[derive(Clone)]
pub(super) struct StateLocation {
    /// An index of [`PackedAccounts::state_blobs`](super::PackedAccounts).
    pub blob_index: usize,
    pub range: Range<usize>,
    /// The bytes that the entries count against limits.
    pub byte_count: usize,
}

/// What follows the balances of a row.
pub(super) struct RowTail<'a> {
    pub state: Option<StateLocation>,
    /// Empty for an account without offers.
    pub encoded_offers: &'a [u8],
}

impl RowTail<'_> {
    pub fn decode_offers(&self) -> Result<Offers, DecodeError> {
        if self.encoded_offers.is_empty() {
            return Ok(Offers::default());
        }
        let mut reader = Reader::new(self.encoded_offers);
        let offers = reader.read_value()?;
        reader.check_end().map(|()| offers)
    }
}

/// Returns the encoding that [`RowTail::decode_offers`] reads.
pub(super) fn encode_offers(offers: &Offers) -> Vec<u8> {
    let mut encoding = Vec::new();
    if *offers != Offers::default() {
        write_value(offers, &mut encoding);
    }
    encoding
}

pub(super) fn write_row(balances: &Balances, tail: &RowTail, output: &mut Vec<u8>) {
    let header = 2 * balances.len() + usize::from(tail.state.is_some());
    write_integer(header as u64, output);
    let mut next_quantity = 0;
    for (quantity, &balance) in balances {
        write_integer(u64::from(quantity.0) - next_quantity, output);
        write_integer(balance, output);
        next_quantity = u64::from(quantity.0) + 1;
    }
    if let Some(state) = &tail.state {
        let (start, length) = (state.range.start, state.range.len());
        for value in [state.blob_index, start, length, state.byte_count] {
            write_integer(value as u64, output);
        }
    }
    output.extend_from_slice(tail.encoded_offers);
}

/// Calls `visit_balance` with each balance of `row`, in ascending order of quantity.
#[inline(always)]
pub(super) fn read_row(
    row: &[u8],
    mut visit_balance: impl FnMut(QuantityId, u64),
) -> Result<RowTail<'_>, DecodeError> {
    let mut reader = Reader::new(row);
    let header = reader.read_integer()?;
    let mut next_quantity = 0;
    for _ in 0..header / 2 {
        let quantity = (reader.read_integer()? as usize).saturating_add(next_quantity);
        check_field(quantity < MAX_QUANTITY_COUNT, "quantity", quantity)?;
        visit_balance(QuantityId(quantity as u16), reader.read_integer()?);
        next_quantity = quantity + 1;
    }
    let mut read_size = || {
        let size = reader.read_integer()? as usize;
        check_field(size <= u32::MAX as usize, "state location", size).map(|()| size)
    };
    let state = match header % 2 {
        0 => None,
        _ => {
            let (blob_index, start) = (read_size()?, read_size()?);
            Some(StateLocation {
                blob_index,
                range: start..start + read_size()?,
                byte_count: read_size()?,
            })
        }
    };
    Ok(RowTail {
        state,
        encoded_offers: reader.get_remainder(),
    })
}

/// Like [`read_row`], for the row of a [`Page`](super::page::Page).
#[inline(always)]
pub(super) fn read_valid_row(
    row: &[u8],
    visit_balance: impl FnMut(QuantityId, u64),
) -> RowTail<'_> {
    read_row(row, visit_balance).expect("a page validates its rows")
}
