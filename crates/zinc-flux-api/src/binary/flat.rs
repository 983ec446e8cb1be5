//! Decodes the commands that a node keeps flat, without an allocation.
//!
//! Invariant: it accepts only what [`decode_command`](super::decode_command) accepts, with the same result.

use zinc_flux_ledger::limits::MAX_OPERATION_COUNT;
use zinc_flux_ledger::{AccountId, CommandKey, FlatOperation, Location, QuantityId};

#[inline(always)]
fn read_array<const LENGTH: usize>(input: &mut &[u8]) -> Option<[u8; LENGTH]> {
    let array;
    (array, *input) = input.split_first_chunk()?;
    Some(*array)
}

#[inline(always)]
fn read_account(input: &mut &[u8]) -> Option<AccountId> {
    Some(AccountId(u64::from_le_bytes(read_array(input)?)))
}

#[inline(always)]
fn read_location(input: &mut &[u8]) -> Option<Location> {
    match read_array(input)? {
        [0] => Some(Location::Cell(u32::from_le_bytes(read_array(input)?))),
        [1] => read_account(input).map(Location::Account),
        _ => None,
    }
}

#[inline(always)]
fn read_amount(input: &mut &[u8]) -> Option<u64> {
    read_array(input).map(u64::from_le_bytes)
}

#[inline(always)]
fn read_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u32::from_le_bytes(read_array(input)?) as usize;
    input.split_off(..length)
}

/// Returns the region and the key of the command in `body`, and replaces `operations` with its own. It
/// returns `None` unless the command is valid, has only [`FlatOperation`]s, and
/// `find_quantity` knows the UTF-8 name of each quantity.
#[inline]
pub fn decode_flat_command<'a>(
    mut body: &'a [u8],
    find_quantity: impl Fn(&[u8]) -> Option<QuantityId>,
    operations: &mut Vec<FlatOperation<'a>>,
) -> Option<(u32, CommandKey)> {
    let input = &mut body;
    let (region, key_bytes) = (u32::from_le_bytes(read_array(input)?), read_array(input)?);
    operations.clear();
    while operations.len() < MAX_OPERATION_COUNT {
        operations.push(match read_array(input)? {
            [0] => FlatOperation::Move {
                from: read_location(input)?,
                to: read_location(input)?,
                quantity: find_quantity(read_bytes(input)?)?,
                amount: read_amount(input)?,
            },
            [1] => FlatOperation::Source {
                to: read_location(input)?,
                quantity: find_quantity(read_bytes(input)?)?,
                amount: read_amount(input)?,
                reason: str::from_utf8(read_bytes(input)?).ok()?,
            },
            [2] => FlatOperation::Sink {
                from: read_location(input)?,
                quantity: find_quantity(read_bytes(input)?)?,
                amount: read_amount(input)?,
                reason: str::from_utf8(read_bytes(input)?).ok()?,
            },
            [4] => FlatOperation::RequireAccount {
                account: read_account(input)?,
            },
            _ => return None,
        });
        if input.is_empty() {
            return Some((region, CommandKey::from_bytes(key_bytes).ok()?));
        }
    }
    None
}
