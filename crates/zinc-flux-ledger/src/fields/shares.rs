//! Exact proportional division of integer units.

use crate::codec::mix_bits;

/// Divides `units` exactly among weights that sum to `total_weight`, by carrying the remainder from
/// one to the next. While `units` is at most `total_weight`, no share exceeds its weight.
pub(crate) struct ProportionalShares {
    units: u128,
    total_weight: u128,
    remainder: u128,
}

impl ProportionalShares {
    /// `units` is below 2^63, and `total_weight` is positive. The first remainder varies with `seed`,
    /// so that rounding favors no index over time.
    pub fn new(units: u64, total_weight: u128, seed: u64) -> Self {
        let random_bits = u128::from(mix_bits(seed)) << 64 | u128::from(mix_bits(!seed));
        Self {
            units: units.into(),
            total_weight,
            remainder: random_bits % total_weight,
        }
    }

    pub fn take_share(&mut self, weight: u64) -> u64 {
        let scaled = self.remainder + u128::from(weight) * self.units;
        self.remainder = scaled % self.total_weight;
        (scaled / self.total_weight) as u64
    }
}
