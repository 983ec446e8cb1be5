//! Lane amounts in encoded form, as they travel from the sender's record to the receiver's.
//!
//! Invariant: amounts and checksums are additive, so neither end of a link needs a copy of the
//! counters to build, verify or retain a section.

use multiversion::multiversion;
use zinc_flux_prefetch::{CACHE_LINE_BYTES, prefetch_spare_capacity};

use crate::codec::{
    BLOCK_LENGTH, DecodeError, PackedVector, Reader, for_each_section_vector, mix_bits,
    read_section,
};
use crate::limits::MAX_QUANTITY_COUNT;
use crate::state::LaneTable;

/// Concatenated sections are merged once they have grown by this factor.
const MAX_GROWTH_FACTOR: usize = 8;
/// Up to this size, concatenated sections are cheaper to log or transmit than to merge.
const MAX_UNMERGED_BYTES: usize = 512;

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

/// Returns the part of the checksum that the `amounts` of `quantity` contribute.
#[inline(always)]
pub(crate) fn weigh_vector(quantity: usize, amounts: PackedVector) -> u64 {
    let mut checksum = 0u64;
    amounts.for_each_block(
        #[inline(always)]
        |pairs, block| {
            let mut sum = 0u64;
            block.for_each_value(|pair, amount| {
                sum = sum.wrapping_add(weigh_amount(pair, amount));
            });
            checksum =
                checksum.wrapping_add(weigh_block(quantity, pairs.start / BLOCK_LENGTH, sum));
        },
    );
    checksum
}

/// Validates `section` and computes its checksum.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
pub(crate) fn summarize_section(
    section: &[u8],
    pair_count: usize,
) -> Result<SectionSummary, DecodeError> {
    let mut summary = SectionSummary::default();
    let mut reader = Reader::new(section);
    read_section(
        &mut reader,
        MAX_QUANTITY_COUNT,
        pair_count,
        #[inline(always)]
        |quantity, amounts| {
            summary.quantity_count = summary.quantity_count.max(quantity + 1);
            summary.checksum = summary
                .checksum
                .wrapping_add(weigh_vector(quantity, amounts));
        },
    )?;
    reader.check_end()?;
    Ok(summary)
}

/// Returns the checksum of all counters in `lanes`.
pub(crate) fn compute_checksum(lanes: &LaneTable, pair_count: usize) -> u64 {
    let mut section = Vec::new();
    lanes.encode_section(&mut section);
    let summary = summarize_section(&section, pair_count);
    summary.expect("the section was encoded here").checksum
}

/// The sum of any number of valid sections, in bounded space.
#[derive(Default)]
pub(crate) struct LaneAmounts {
    pair_count: usize,
    section: Vec<u8>,
    /// The size of the first section, or of the result of the latest merge.
    merged_bytes: usize,
}

impl LaneAmounts {
    pub fn new(pair_count: usize) -> Self {
        Self {
            pair_count,
            ..Self::default()
        }
    }

    pub fn as_section(&self) -> &[u8] {
        &self.section
    }

    pub fn prefetch_end(&self) {
        prefetch_spare_capacity(&self.section, 2 * CACHE_LINE_BYTES);
    }

    pub fn clear(&mut self) {
        self.section.clear();
    }

    #[inline]
    pub fn add_section(&mut self, section: &[u8]) {
        if self.section.is_empty() {
            self.merged_bytes = section.len();
        }
        self.section.extend_from_slice(section);
        self.merge_above(MAX_GROWTH_FACTOR * self.merged_bytes.max(MAX_UNMERGED_BYTES));
    }

    /// Shrinks the section before it is logged or transmitted.
    #[inline]
    pub fn compact_section(&mut self) {
        self.merge_above(self.merged_bytes.max(MAX_UNMERGED_BYTES));
    }

    #[inline]
    fn merge_above(&mut self, max_bytes: usize) {
        if self.section.len() > max_bytes {
            let lanes = self.decode_lanes();
            self.section.clear();
            lanes.encode_section(&mut self.section);
            self.merged_bytes = self.section.len();
        }
    }

    /// Returns the sum of the amounts on each lane.
    pub fn decode_lanes(&self) -> LaneTable {
        decode_section(&self.section, self.pair_count)
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn decode_section(section: &[u8], pair_count: usize) -> LaneTable {
    let mut lanes = LaneTable::new(pair_count);
    for_each_section_vector(
        section,
        pair_count,
        #[inline(always)]
        |quantity, amounts| _ = lanes.add_amounts(quantity, amounts),
    );
    lanes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::write_section_vector;

    #[test]
    fn accumulates_sections_exactly_in_bounded_space() {
        const QUANTITIES: [usize; 3] = [0, 100, MAX_QUANTITY_COUNT - 1];
        let mut random = fastrand::Rng::with_seed(1);
        for (pair_count, max_amount) in [(1, u64::MAX), (42, 50), (130, 1 << 50)] {
            let (mut amounts, mut checksum) = (LaneAmounts::new(pair_count), 0u64);
            let mut expected_lanes = QUANTITIES.map(|_| vec![0u64; pair_count]);
            let max_merged_bytes = MAX_UNMERGED_BYTES.max(QUANTITIES.len() * pair_count * 9);
            for _ in 0..2000 {
                let index = random.usize(..QUANTITIES.len());
                let draw_amount = |_| random.u64(..max_amount) * u64::from(random.bool());
                let lanes: Vec<u64> = (0..pair_count).map(draw_amount).collect();
                let mut section = Vec::new();
                write_section_vector(QUANTITIES[index], &lanes, &mut section);
                amounts.add_section(&section);
                let summary = summarize_section(&section, pair_count).unwrap();
                checksum = checksum.wrapping_add(summary.checksum);
                for (expected, amount) in expected_lanes[index].iter_mut().zip(lanes) {
                    *expected = expected.wrapping_add(amount);
                }
                assert!(amounts.section.len() <= MAX_GROWTH_FACTOR * max_merged_bytes);
            }
            let lanes = amounts.decode_lanes();
            assert_eq!(compute_checksum(&lanes, pair_count), checksum);
            assert_eq!(lanes.get_rows().len(), QUANTITIES.len());
            for (quantity, expected) in QUANTITIES.into_iter().zip(&expected_lanes) {
                assert_eq!(lanes.get_lanes(quantity), Some(expected.as_slice()));
            }
        }
    }
}
