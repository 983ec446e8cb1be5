//! Limits the commands that one region has in flight, and thereby the retries of refused ones.
//!
//! Invariant: each refusal shrinks the window by one command, and while refusals recur, it takes
//! [`RESULTS_PER_INCREMENT`] results to regain it. That ratio is the retry budget. A refused command
//! keeps its slot during its retry delay, so a region that refuses everything gets
//! [`MIN_WINDOW_LENGTH`] attempts per delay, however many commands wait.

use std::time::Duration;

use tokio::time::Instant;

/// Further commands of a region wait in the client, so that they do not block a node's other regions.
const MAX_WINDOW_LENGTH: usize = 1 << 15;
const MIN_WINDOW_LENGTH: usize = 16;
const RESULTS_PER_INCREMENT: usize = 16;
/// After this time without a refusal, and two reply times, the window doubles per round trip.
const MIN_RECOVERY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Window {
    /// The length, times [`RESULTS_PER_INCREMENT`].
    scaled_length: usize,
    occupied_count: usize,
    refusal_time: Option<Instant>,
}

impl Window {
    pub fn new() -> Self {
        Self {
            scaled_length: MAX_WINDOW_LENGTH * RESULTS_PER_INCREMENT,
            occupied_count: 0,
            refusal_time: None,
        }
    }

    pub fn has_free_slot(&self) -> bool {
        self.occupied_count < self.scaled_length / RESULTS_PER_INCREMENT
    }

    pub fn acquire_slot(&mut self) {
        self.occupied_count += 1;
    }

    pub fn release_slot(&mut self) {
        self.occupied_count -= 1;
    }

    /// Records the refusal of a command that occupies a slot.
    pub fn record_refusal(&mut self, now: Instant) {
        let used_length = (self.scaled_length).min(self.occupied_count * RESULTS_PER_INCREMENT);
        self.scaled_length =
            (used_length - RESULTS_PER_INCREMENT).max(MIN_WINDOW_LENGTH * RESULTS_PER_INCREMENT);
        self.refusal_time = Some(now);
    }

    pub fn record_result(&mut self, now: Instant, reply_duration: Duration) {
        let Some(refusal_time) = self.refusal_time else {
            return;
        };
        let has_recovered = now >= refusal_time + MIN_RECOVERY_DELAY + 2 * reply_duration;
        self.scaled_length += match has_recovered {
            true => RESULTS_PER_INCREMENT,
            false => 1,
        };
        if self.scaled_length >= MAX_WINDOW_LENGTH * RESULTS_PER_INCREMENT {
            self.scaled_length = MAX_WINDOW_LENGTH * RESULTS_PER_INCREMENT;
            self.refusal_time = None;
        }
    }
}

/// Limits how often a client gives up on a silent region's node that still answers pings. That node
/// is either cut off from its peers, which is rare, or slow, and then other nodes only add load.
pub(crate) struct HedgeBudget {
    token_count: f64,
    refill_time: Instant,
}

impl HedgeBudget {
    /// Covers the regions that the loss of a zone makes silent at once.
    const CAPACITY: f64 = 256.0;
    const TOKENS_PER_S: f64 = 8.0;

    pub fn new(now: Instant) -> Self {
        Self {
            token_count: Self::CAPACITY,
            refill_time: now,
        }
    }

    pub fn take_token(&mut self, now: Instant) -> bool {
        let elapsed = now - std::mem::replace(&mut self.refill_time, now);
        self.token_count =
            Self::CAPACITY.min(self.token_count + elapsed.as_secs_f64() * Self::TOKENS_PER_S);
        let has_token = self.token_count >= 1.0;
        self.token_count -= f64::from(has_token);
        has_token
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(16);

    /// Fills the window, and lets a node execute up to `capacity` commands and refuse the others.
    /// Returns both counts.
    fn run_round(window: &mut Window, now: &mut Instant, capacity: usize) -> (usize, usize) {
        while window.has_free_slot() {
            window.acquire_slot();
        }
        let result_count = capacity.min(window.occupied_count);
        let refusal_count = window.occupied_count - result_count;
        (0..refusal_count).for_each(|_| window.record_refusal(*now));
        *now += ROUND_TRIP;
        (0..result_count).for_each(|_| window.record_result(*now, ROUND_TRIP));
        window.occupied_count = 0;
        (result_count, refusal_count)
    }

    #[test]
    fn an_overloaded_region_stays_saturated_within_the_retry_budget() {
        let (mut window, mut now) = (Window::new(), Instant::now());
        for capacity in [4_000, 100, 0] {
            run_round(&mut window, &mut now, capacity);
            for _ in 0..100 {
                let (result_count, refusal_count) = run_round(&mut window, &mut now, capacity);
                assert_eq!(result_count, capacity);
                let budget = MIN_WINDOW_LENGTH.max(capacity / RESULTS_PER_INCREMENT);
                assert!(refusal_count <= budget, "{refusal_count} of {capacity}");
            }
        }
    }

    #[test]
    fn hedges_are_limited_to_a_burst_and_then_to_a_rate() {
        let now = Instant::now();
        let mut budget = HedgeBudget::new(now);
        for (time_s, expected_count) in [(0, 256), (2, 16), (1000, 256)] {
            let time = now + Duration::from_secs(time_s);
            assert_eq!(
                (0..1000).filter(|_| budget.take_token(time)).count(),
                expected_count
            );
        }
    }

    #[test]
    fn the_window_reopens_within_twenty_round_trips() {
        let (mut window, mut now) = (Window::new(), Instant::now());
        run_round(&mut window, &mut now, 0);
        let rounds = (0..20).map(|_| run_round(&mut window, &mut now, usize::MAX));
        assert_eq!(rounds.last(), Some((MAX_WINDOW_LENGTH, 0)));
    }
}
