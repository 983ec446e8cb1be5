//! The destination of each account that left a region and has not returned.
//!
//! No entry can be evicted, because a credit would then create a second copy of the account. The
//! table is therefore compact, and clones share its chunks until one of them writes.
//! Invariant: no chunk is empty, and accounts ascend within and across chunks.

use std::sync::Arc;

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{AccountId, RegionId};

/// An insertion or removal copies at most this many entries.
const MAX_CHUNK_LENGTH: usize = 512;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[repr(C, packed(4))]
struct Departure {
    account: AccountId,
    to_region: RegionId,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Departures {
    chunks: Vec<Arc<[Departure]>>,
    /// The number of entries in all chunks.
    pub(super) account_count: usize,
}

impl Departures {
    /// Returns the index of the chunk for `account`, and the result of a binary search in it.
    fn search_account(&self, account: AccountId) -> Option<(usize, Result<usize, usize>)> {
        let end_index = self
            .chunks
            .partition_point(|chunk| account >= { chunk[0].account });
        let chunk_index = end_index.saturating_sub(1);
        let chunk = self.chunks.get(chunk_index)?;
        Some((
            chunk_index,
            chunk.binary_search_by_key(&account, |entry| entry.account),
        ))
    }

    pub fn get(&self, account: AccountId) -> Option<RegionId> {
        let (chunk_index, entry_index) = self.search_account(account)?;
        Some(self.chunks[chunk_index][entry_index.ok()?].to_region)
    }

    pub fn insert(&mut self, account: AccountId, to_region: RegionId) {
        let entry = [Departure { account, to_region }];
        match self.search_account(account) {
            None => (self.chunks, self.account_count) = (vec![entry.into()], 1),
            Some((chunk_index, Ok(index))) => {
                self.replace_entries(chunk_index, index..index + 1, &entry)
            }
            Some((chunk_index, Err(index))) => {
                self.replace_entries(chunk_index, index..index, &entry)
            }
        }
    }

    pub fn remove(&mut self, account: AccountId) -> Option<RegionId> {
        let (chunk_index, entry_index) = self.search_account(account)?;
        let index = entry_index.ok()?;
        let to_region = self.chunks[chunk_index][index].to_region;
        self.replace_entries(chunk_index, index..index + 1, &[]);
        Some(to_region)
    }

    fn replace_entries(
        &mut self,
        chunk_index: usize,
        range: std::ops::Range<usize>,
        replacement: &[Departure],
    ) {
        self.account_count = self.account_count + replacement.len() - range.len();
        let chunk = &self.chunks[chunk_index];
        let entries = [&chunk[..range.start], replacement, &chunk[range.end..]].concat();
        let chunk_length = if entries.len() > MAX_CHUNK_LENGTH {
            entries.len().div_ceil(2)
        } else {
            MAX_CHUNK_LENGTH
        };
        self.chunks.splice(
            chunk_index..=chunk_index,
            entries.chunks(chunk_length).map(Arc::from),
        );
    }
}

impl Serialize for Departures {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.account_count))?;
        for entry in self.chunks.iter().flat_map(|chunk| chunk.iter()) {
            sequence.serialize_element(entry)?;
        }
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for Departures {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let entries = Vec::<Departure>::deserialize(deserializer)?;
        if !entries
            .iter()
            .map(|entry| entry.account)
            .is_sorted_by(|first, second| first < second)
        {
            return Err(serde::de::Error::custom(
                "departed accounts are not in ascending order",
            ));
        }
        Ok(Self {
            chunks: entries.chunks(MAX_CHUNK_LENGTH).map(Arc::from).collect(),
            account_count: entries.len(),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn matches_the_contents_and_encoding_of_a_btree() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut table, mut expected) = (Departures::default(), BTreeMap::new());
        for round in 0..40 {
            let (clone, previous_encoding) =
                (table.clone(), postcard::to_stdvec(&expected).unwrap());
            for _ in 0..3000 {
                let (account, to_region) = (
                    AccountId(random.u64(..3000) << 50),
                    RegionId(random.u32(..)),
                );
                assert_eq!(table.get(account), expected.get(&account).copied());
                // The table grows for 5 rounds, then shrinks to nothing.
                if round % 20 < 5 {
                    table.insert(account, to_region);
                    expected.insert(account, to_region);
                } else {
                    assert_eq!(table.remove(account), expected.remove(&account));
                }
            }
            assert_eq!(postcard::to_stdvec(&clone).unwrap(), previous_encoding);
            if round % 3 == 0 {
                table = postcard::from_bytes(&postcard::to_stdvec(&expected).unwrap()).unwrap();
            }
        }
    }

    #[test]
    fn refuses_unordered_entries() {
        let encoding = postcard::to_stdvec(&vec![(2u64, 0u32), (2, 1)]).unwrap();
        assert!(postcard::from_bytes::<Departures>(&encoding).is_err());
    }
}
