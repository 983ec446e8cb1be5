//! Seeded random streams and distributions.
//!
//! Invariant: every stream depends only on the workload's seed, a purpose and an index, so all
//! processes of a run derive the same plan without exchanging it.

use fastrand::Rng;

/// The purpose of a random stream.
#[derive(Clone, Copy)]
pub(crate) enum Stream {
    LinkOrder = 1,
    TickOffset,
    NodeTiming,
    AmountPool,
    Tick,
    Players,
    InitialCells,
    PlayerRegion,
    SourcePool,
    StealPauses,
    AccountState,
}

/// The SplitMix64 finalizer.
pub(crate) fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

pub(crate) fn create_rng(seed: u64, stream: Stream, index: u64) -> Rng {
    Rng::with_seed(mix_bits(mix_bits(mix_bits(seed) ^ stream as u64) ^ index))
}

/// Returns the amount at `quantile` (0 to 1) of the log-uniform distribution on an inclusive range.
pub(crate) fn get_log_uniform_amount([minimum, maximum]: [u64; 2], quantile: f64) -> u64 {
    let ratio = (maximum as f64 + 1.0) / minimum as f64;
    ((minimum as f64 * ratio.powf(quantile)) as u64).clamp(minimum, maximum)
}

/// Returns `count` amounts at evenly spaced quantiles of the log-uniform distribution.
pub(crate) fn list_log_uniform_amounts(range: [u64; 2], count: usize) -> impl Iterator<Item = u64> {
    (0..count).map(move |index| get_log_uniform_amount(range, (index as f64 + 0.5) / count as f64))
}

/// Rounds `value` up with a probability equal to its fractional part, which preserves the mean.
pub(crate) fn round_randomly(value: f64, rng: &mut Rng) -> usize {
    (value + rng.f64()) as usize
}
