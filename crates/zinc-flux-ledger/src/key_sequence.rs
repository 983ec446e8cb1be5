//! Consecutive idempotency keys, which a region stores in a quarter of the space of random ones.
//!
//! Invariant: a series starts at a random multiple of its length, so two series either coincide or
//! share no key. They coincide with a probability of 2^-64 if they start in the same millisecond.

use crate::CommandKey;

const SERIES_LENGTH: u128 = 1 << 10;
/// A key is dated at most this long before its creation.
const MAX_SERIES_AGE_MS: u64 = 8;

/// A generator of idempotency keys. It suits the commands of one region best.
#[derive(Debug, Default)]
pub struct KeySequence {
    previous_key: Option<CommandKey>,
}

impl KeySequence {
    /// Returns a new key. It calls `draw_random_bits` to start a series, and uses their low 80 bits.
    #[inline]
    pub fn generate_key(
        &mut self,
        unix_time_ms: u64,
        draw_random_bits: impl FnOnce() -> u128,
    ) -> CommandKey {
        let next_key = (self.previous_key.map(|key| CommandKey(key.0 + 1))).filter(|key| {
            let age_ms = unix_time_ms.wrapping_sub(key.get_unix_time_ms());
            key.0 % SERIES_LENGTH != 0 && age_ms < MAX_SERIES_AGE_MS
        });
        *self.previous_key.insert(next_key.unwrap_or_else(|| {
            CommandKey::new(unix_time_ms, draw_random_bits() & !(SERIES_LENGTH - 1))
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_series_ends_at_its_length_its_age_and_a_backward_step_of_the_clock() {
        let (mut keys, mut random) = (KeySequence::default(), fastrand::Rng::with_seed(1));
        let mut generate_key = |time_ms| keys.generate_key(time_ms, || random.u128(..));
        let first_key = generate_key(100);
        for offset in 1..SERIES_LENGTH {
            assert_eq!(generate_key(107).0, first_key.0 + offset);
        }
        for time_ms in [107, 115, 114] {
            let key = generate_key(time_ms);
            assert_eq!(
                (key.get_unix_time_ms(), key.0 % SERIES_LENGTH),
                (time_ms, 0)
            );
        }
    }
}
