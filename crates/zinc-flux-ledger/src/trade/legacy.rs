//! Decodes the offers of format 3, in which an account also stored the IDs of its settled offers.

use std::ops::RangeInclusive;

use serde::Deserialize;

use super::{OfferMaps, Offers};

/// The first two variants equal the encoding of an `Option`, which the other formats write.
#[derive(Deserialize)]
#[expect(dead_code, reason = "the settled IDs are decoded and discarded")]
pub(super) enum StoredOffers {
    Empty,
    Unsettled(Box<OfferMaps>),
    WithSettledIds(Box<OfferMaps>, Vec<(u64, u64)>, EvictedIds),
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "the settled IDs are decoded and discarded")]
pub(super) enum EvictedIds {
    Empty,
    Maximum(u64),
    Ranges(Vec<RangeInclusive<u64>>),
}

impl From<StoredOffers> for Offers {
    fn from(stored: StoredOffers) -> Self {
        Self(match stored {
            StoredOffers::Empty => None,
            StoredOffers::Unsettled(maps) | StoredOffers::WithSettledIds(maps, ..) => {
                Some(maps).filter(|maps| **maps != OfferMaps::default())
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settled_ids_of_format_3_are_skipped() {
        // No offer, the ID 7 settled at time 5, the evicted range 2 to 4, and a following byte.
        let encoding = [2, 0, 0, 1, 7, 5, 2, 1, 2, 4, 99];
        let decoded = postcard::take_from_bytes(&encoding);
        assert_eq!(decoded, Ok((Offers::default(), &[99][..])));
    }
}
