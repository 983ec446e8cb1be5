//! A map from command keys, for millions of insertions and removals per second.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};

use zinc_flux_ledger::CommandKey;

use crate::random::mix_bits;

pub(crate) type KeyMap<Value> = HashMap<CommandKey, Value, BuildHasherDefault<KeyHasher>>;

/// This many consecutive keys share their neighborhood in the table, and thus their cache misses.
const BLOCK_LENGTH: u64 = 16;
/// The table compares the highest seven bits of a hash before it compares keys.
const TAG_SHIFT: u32 = 57;

#[derive(Default)]
pub(crate) struct KeyHasher(u64);

impl Hasher for KeyHasher {
    fn write(&mut self, _bytes: &[u8]) {
        unreachable!("a key is hashed as one `u128`");
    }

    #[inline]
    fn write_u128(&mut self, key: u128) {
        let offset = key as u64 % BLOCK_LENGTH;
        let block_hash = mix_bits((key as u64 - offset) ^ (key >> 64) as u64);
        self.0 = block_hash.wrapping_add(offset) ^ offset << TAG_SHIFT;
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.0
    }
}
