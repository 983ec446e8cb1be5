//! Estimates the offset between this host's clock and the coordinator's.
//!
//! Invariant: the estimate comes from the exchange with the lowest error bound, which is half its
//! round trip plus the drift that may have accumulated since.

const MAX_DRIFT_PPM: i64 = 100;

#[derive(Clone, Copy)]
struct Sample {
    offset_us: i64,
    error_us: i64,
    local_time_us: i64,
}

#[derive(Default)]
pub struct OffsetEstimator {
    best_sample: Option<Sample>,
}

impl OffsetEstimator {
    /// Adds an exchange in which the coordinator read `remote_us` between two local times.
    pub fn add_exchange(&mut self, send_us: i64, remote_us: i64, receive_us: i64) {
        let local_time_us = send_us.midpoint(receive_us);
        let sample = Sample {
            offset_us: remote_us - local_time_us,
            error_us: receive_us - local_time_us,
            local_time_us,
        };
        let calculate_error_us = |best: Sample| {
            best.error_us + (local_time_us - best.local_time_us) * MAX_DRIFT_PPM / 1_000_000
        };
        if self
            .best_sample
            .is_none_or(|best| sample.error_us <= calculate_error_us(best))
        {
            self.best_sample = Some(sample);
        }
    }

    /// Returns the coordinator's time minus this host's.
    pub fn get_offset_us(&self) -> i64 {
        self.best_sample.map_or(0, |sample| sample.offset_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefers_short_round_trip_until_drift_outweighs_it() {
        let mut estimator = OffsetEstimator::default();
        estimator.add_exchange(0, 5_100, 200);
        estimator.add_exchange(1_000_000, 1_006_900, 1_002_000);
        assert_eq!(estimator.get_offset_us(), 5_000);
        estimator.add_exchange(60_000_000, 60_008_000, 60_002_000);
        assert_eq!(estimator.get_offset_us(), 7_000);
    }
}
