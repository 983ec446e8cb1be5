//! Lane amounts in encoded form, as they travel from the sender's record to the receiver's.
//!
//! A *section* is a series of quantity indexes, each followed by one packed amount per cell pair.
//! Invariant: amounts and checksums are additive, so concatenated sections are again a section, and
//! neither end of a link needs a copy of the counters to build, verify or retain one.

use multiversion::multiversion;
use zinc_flux_prefetch::{CACHE_LINE_BYTES, prefetch_spare_capacity};

use crate::codec::{
    BLOCK_LENGTH, DecodeError, Update, encode_vector, mix_bits, read_quantity_vectors, write_index,
};
use crate::state::LaneShape;

/// Concatenated sections are merged above this size, which is about twice that of any merged one.
const MAX_RETAINED_BYTES_PER_LANE: usize = 20;
/// Below this size, concatenated sections are cheaper to log or transmit than to merge.
const MAX_UNMERGED_BYTES_PER_LANE: usize = 2;

/// What a valid section amounts to.
#[derive(Clone, Copy, Default)]
pub(crate) struct SectionSummary {
    /// One more than the greatest quantity index.
    pub quantity_count: usize,
    /// The weighted sum of the amounts, to which an absent quantity contributes zero.
    pub checksum: u64,
}

/// Weights are odd, so that any error in a single lane changes the checksum.
const PAIR_WEIGHTS: [u64; BLOCK_LENGTH] = {
    let (mut weights, mut pair) = ([0; BLOCK_LENGTH], 0);
    while pair < weights.len() {
        weights[pair] = mix_bits(!(pair as u64)) | 1;
        pair += 1;
    }
    weights
};

/// Returns the part of a block's sum that `amount` on cell pair `pair` contributes.
#[inline(always)]
pub(crate) fn weigh_amount(pair: usize, amount: u64) -> u64 {
    amount.wrapping_mul(PAIR_WEIGHTS[pair % BLOCK_LENGTH])
}

/// Returns the part of the checksum that a block contributes. `sum` is that of its weighted amounts.
#[inline(always)]
pub(crate) fn weigh_block(quantity: usize, block_index: usize, sum: u64) -> u64 {
    sum.wrapping_mul(mix_bits((quantity as u64) << 32 | block_index as u64) | 1)
}

/// Validates `section` and computes its checksum.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
pub(crate) fn summarize_section(
    section: &[u8],
    pair_count: usize,
) -> Result<SectionSummary, DecodeError> {
    let mut summary = SectionSummary::default();
    read_quantity_vectors(
        section,
        pair_count,
        #[inline(always)]
        |quantity, amounts| {
            summary.quantity_count = summary.quantity_count.max(quantity + 1);
            amounts.for_each_block(
                #[inline(always)]
                |pairs, block| {
                    let mut sum = 0u64;
                    block.for_each_value(|pair, amount| {
                        sum = sum.wrapping_add(weigh_amount(pair, amount));
                    });
                    let checksum = weigh_block(quantity, pairs.start / BLOCK_LENGTH, sum);
                    summary.checksum = summary.checksum.wrapping_add(checksum);
                },
            );
        },
    )?;
    Ok(summary)
}

/// Returns the checksum of a `section` that this process has encoded.
pub(super) fn compute_checksum(section: &[u8], pair_count: usize) -> u64 {
    let summary = summarize_section(section, pair_count);
    summary.expect("the section was encoded here").checksum
}

/// Appends the section for `lanes`, which are indexed by `quantity * pair_count + pair`.
pub(crate) fn encode_section(lanes: &[u64], pair_count: usize, section: &mut Vec<u8>) {
    for (quantity, amounts) in lanes.chunks(pair_count.max(1)).enumerate() {
        if amounts.iter().fold(0, |bits, amount| bits | amount) != 0 {
            write_index(quantity, section);
            encode_vector(amounts, section);
        }
    }
}

/// The sum of any number of valid sections, in bounded space.
#[derive(Default)]
pub(crate) struct LaneAmounts {
    section: Vec<u8>,
    is_concatenated: bool,
}

impl LaneAmounts {
    pub fn as_section(&self) -> &[u8] {
        &self.section
    }

    pub fn prefetch_end(&self) {
        prefetch_spare_capacity(&self.section, 2 * CACHE_LINE_BYTES);
    }

    pub fn clear(&mut self) {
        self.section.clear();
        self.is_concatenated = false;
    }

    #[inline]
    pub fn add_section(&mut self, section: &[u8], shape: LaneShape) {
        self.is_concatenated |= !self.section.is_empty() && !section.is_empty();
        self.section.extend_from_slice(section);
        self.merge_above(MAX_RETAINED_BYTES_PER_LANE, shape);
    }

    /// Shrinks the section before it is logged or transmitted.
    #[inline]
    pub fn compact_section(&mut self, shape: LaneShape) {
        self.merge_above(MAX_UNMERGED_BYTES_PER_LANE, shape);
    }

    #[inline]
    fn merge_above(&mut self, max_bytes_per_lane: usize, shape: LaneShape) {
        if self.is_concatenated && self.section.len() > max_bytes_per_lane * shape.count_lanes() {
            self.rewrite_lanes(shape, |_| ());
        }
    }

    /// Decodes the amounts, lets `rewrite` change them, and encodes them again.
    pub fn rewrite_lanes<T>(
        &mut self,
        shape: LaneShape,
        rewrite: impl FnOnce(&mut [u64]) -> T,
    ) -> T {
        let mut lanes = decode_section(&self.section, shape);
        let result = rewrite(&mut lanes);
        self.clear();
        encode_section(&lanes, shape.pair_count, &mut self.section);
        result
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn decode_section(section: &[u8], shape: LaneShape) -> Vec<u64> {
    let mut lanes = vec![0; shape.count_lanes()];
    read_quantity_vectors(
        section,
        shape.pair_count,
        #[inline(always)]
        |quantity, amounts| {
            amounts.update_targets(
                Update::AddToCounter,
                &mut lanes[quantity * shape.pair_count..],
            );
        },
    )
    .expect("every section was validated");
    lanes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accumulates_sections_exactly_in_bounded_space() {
        let mut random = fastrand::Rng::with_seed(1);
        for (pair_count, max_amount) in [(1, u64::MAX), (42, 50), (130, 1 << 50)] {
            let shape = LaneShape {
                quantity_count: 3,
                pair_count,
            };
            let (mut amounts, mut checksum) = (LaneAmounts::default(), 0u64);
            let mut expected_lanes = vec![0u64; shape.count_lanes()];
            for _ in 0..200 {
                let draw_amount = |_| random.u64(..max_amount) * u64::from(random.bool());
                let lanes: Vec<u64> = (0..shape.count_lanes()).map(draw_amount).collect();
                let mut section = Vec::new();
                encode_section(&lanes, pair_count, &mut section);
                amounts.add_section(&section, shape);
                checksum = checksum.wrapping_add(compute_checksum(&section, pair_count));
                for (expected, amount) in expected_lanes.iter_mut().zip(lanes) {
                    *expected = expected.wrapping_add(amount);
                }
                assert!(amounts.section.len() <= MAX_RETAINED_BYTES_PER_LANE * shape.count_lanes());
            }
            assert_eq!(compute_checksum(amounts.as_section(), pair_count), checksum);
            assert_eq!(decode_section(amounts.as_section(), shape), expected_lanes);
        }
    }
}
