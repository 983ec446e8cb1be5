//! Lets a node's ticks and those of the leader that it follows share one sync per frame.
//!
//! Each node announces the end of its frame to its eager follower. If that coincides with the
//! follower's own frame, the earlier write waits for the later one. The follower also measures the
//! offset between the two, by which its host can shift its loop. See `journal/frame-phase.md`.
//!
//! Invariant: the phase affects only cost. A write waits only while the recent frames coincided, and
//! at most for `max_delay` plus one transit.

use std::f64::consts::TAU;
use std::time::Duration;

/// Flushes that are further apart are not consecutive frames.
const MAX_FRAME_PERIOD: Duration = Duration::from_millis(60);
/// Each frame contributes this fraction, inverted, to the smoothed period.
const PERIOD_SMOOTHING_DIVISOR: u32 = 8;

/// A shared frame adds one to the score, and a lone one subtracts `MISS_PENALTY`.
const MAX_SCORE: u32 = 8;
const MIN_MERGING_SCORE: u32 = 2;
const MISS_PENALTY: u32 = 2;

/// The frames over which one shift is measured.
const SAMPLE_COUNT: u32 = 16;
/// The frames between two measurements of the transit time.
const PROBE_FRAME_COUNT: u32 = 64;
/// A shorter mean of the samples' unit vectors means that the loops have no common phase.
const MIN_COHERENCE: f64 = 0.7;
/// The bounds on one shift, as fractions of the period.
const MIN_SHIFT_FRACTION: f64 = 1.0 / 200.0;
const MAX_SHIFT_FRACTION: f64 = 1.0 / 8.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FrameSource {
    Host,
    Leader,
}

#[derive(Debug, Default)]
pub(crate) struct FramePhase {
    max_delay: Duration,
    /// The time that the leader's packets take, up to `max_delay`.
    transit_time: Duration,
    /// The latest frame that has no counterpart, and until when one would count.
    unmatched_frame: Option<(FrameSource, Duration)>,
    /// Whether that frame follows an expired one of the other source, and so is probably late.
    is_late: bool,
    score: u32,
    last_flush_time: Duration,
    /// Zero unless the host runs frames.
    period: Duration,
    /// The sum of the offsets of the leader's frames, as unit vectors on the circle of one period.
    offset_sum: (f64, f64),
    sample_count: u32,
    needs_probe: bool,
    shift_s: f64,
}

impl FramePhase {
    pub fn new(max_delay: Duration) -> Self {
        Self {
            max_delay,
            ..Self::default()
        }
    }

    /// Records that the host has flushed its ticks.
    pub fn record_host_frame(&mut self, now: Duration) {
        let interval = now - std::mem::replace(&mut self.last_flush_time, now);
        self.period = match self.period {
            _ if interval > MAX_FRAME_PERIOD => Duration::ZERO,
            Duration::ZERO => interval,
            period => {
                period - period / PERIOD_SMOOTHING_DIVISOR + interval / PERIOD_SMOOTHING_DIVISOR
            }
        };
        self.match_frame(now, FrameSource::Host);
    }

    /// Records that a leader's frame has arrived after `transit_time`. Only a leader that
    /// `is_reference` determines the shift, so that the nodes of a ring do not chase each other.
    pub fn record_leader_frame(
        &mut self,
        now: Duration,
        transit_time: Duration,
        is_reference: bool,
    ) {
        self.transit_time = transit_time.min(self.max_delay);
        self.match_frame(now, FrameSource::Leader);
        let elapsed = now - self.last_flush_time;
        if is_reference && !self.max_delay.is_zero() && elapsed < 2 * self.period {
            self.add_offset(elapsed.as_secs_f64() - self.transit_time.as_secs_f64());
        }
    }

    fn match_frame(&mut self, now: Duration, source: FrameSource) {
        self.is_late = self
            .unmatched_frame
            .is_some_and(|(other, _)| other != source);
        match self.unmatched_frame.take() {
            Some((other, deadline)) if other != source && now < deadline => {
                self.score = MAX_SCORE.min(self.score + 1);
                return;
            }
            Some(_) => self.score = self.score.saturating_sub(MISS_PENALTY),
            None => {}
        }
        self.unmatched_frame = Some((source, now + self.max_delay + self.transit_time));
    }

    fn add_offset(&mut self, offset_s: f64) {
        let period_s = self.period.as_secs_f64();
        let (sine, cosine) = (offset_s / period_s * TAU).sin_cos();
        self.offset_sum = (self.offset_sum.0 + sine, self.offset_sum.1 + cosine);
        self.sample_count = (self.sample_count + 1) % PROBE_FRAME_COUNT;
        self.needs_probe = self.sample_count == 1;
        if self.sample_count.is_multiple_of(SAMPLE_COUNT) {
            let (sine, cosine) = std::mem::take(&mut self.offset_sum);
            let fraction =
                (sine.atan2(cosine) / TAU).clamp(-MAX_SHIFT_FRACTION, MAX_SHIFT_FRACTION);
            let is_significant = sine.hypot(cosine) >= MIN_COHERENCE * f64::from(SAMPLE_COUNT)
                && fraction.abs() >= MIN_SHIFT_FRACTION;
            self.shift_s = if is_significant {
                fraction * period_s
            } else {
                0.0
            };
        }
    }

    /// Returns until when writes wait for the other half of the frame, if they do at `now`.
    pub fn get_merge_deadline(&self, now: Duration) -> Option<Duration> {
        let (_, deadline) = self.unmatched_frame?;
        (self.score >= MIN_MERGING_SCORE && !self.is_late && now < deadline).then_some(deadline)
    }

    /// Returns until when the host's next frame is expected, if it runs frames at `now`.
    pub fn get_frame_deadline(&self, now: Duration) -> Option<Duration> {
        let deadline = self.last_flush_time + self.period + self.period / 2;
        (now < deadline && !self.max_delay.is_zero()).then_some(deadline)
    }

    /// Returns whether to measure the round trip now. The failure detector never probes a busy peer.
    pub fn poll_probe(&mut self) -> bool {
        std::mem::take(&mut self.needs_probe)
    }

    /// Removes the seconds by which the host should postpone its frames. They may be negative.
    pub fn take_shift_s(&mut self) -> f64 {
        std::mem::take(&mut self.shift_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_DELAY: Duration = Duration::from_millis(2);
    const PERIOD_S: f64 = 1.0 / 60.0;

    #[derive(Clone, Copy)]
    struct Scenario {
        leader_offset_s: f64,
        leader_period_s: f64,
        transit_s: f64,
        is_shifting: bool,
    }

    const ALIGNED: Scenario = Scenario {
        leader_offset_s: 0.0,
        leader_period_s: PERIOD_S,
        transit_s: 0.0,
        is_shifting: false,
    };

    /// Runs 20 s. Returns the writes that waited in the last 10 s, and the total shift in microseconds.
    fn run_scenario(scenario: Scenario) -> (u32, i64) {
        let mut phase = FramePhase::new(MAX_DELAY);
        let (mut host_s, mut wait_count, mut total_shift_s) = (1.008, 0, 0.0);
        let mut leader_s = host_s + scenario.leader_offset_s + scenario.transit_s;
        while f64::min(host_s, leader_s) < 21.0 {
            let now = Duration::from_secs_f64(f64::min(host_s, leader_s));
            if host_s < leader_s {
                phase.record_host_frame(now);
                let shift_s = phase.take_shift_s() * f64::from(scenario.is_shifting);
                host_s += PERIOD_S + shift_s;
                total_shift_s += shift_s;
            } else {
                phase.record_leader_frame(now, Duration::from_secs_f64(scenario.transit_s), true);
                leader_s += scenario.leader_period_s;
            }
            if let Some(deadline) = phase.get_merge_deadline(now) {
                assert!(deadline <= now + 2 * MAX_DELAY);
                wait_count += u32::from(now.as_secs() >= 11);
            }
        }
        (wait_count, (total_shift_s * 1e6).round() as i64)
    }

    #[test]
    fn earlier_write_of_each_shared_frame_waits() {
        for leader_offset_s in [-0.001, 0.001] {
            assert_eq!(
                run_scenario(Scenario {
                    leader_offset_s,
                    ..ALIGNED
                }),
                (600, 0)
            );
        }
    }

    #[test]
    fn late_half_of_a_frame_does_not_wait() {
        let (mut phase, mut now) = (FramePhase::new(MAX_DELAY), Duration::ZERO);
        for frame in 0..20 {
            now += Duration::from_secs_f64(PERIOD_S);
            phase.record_host_frame(now);
            if frame < 19 {
                phase.record_leader_frame(now, Duration::ZERO, false);
            }
        }
        assert_eq!(phase.get_merge_deadline(now), Some(now + MAX_DELAY));
        now += 3 * MAX_DELAY;
        phase.record_leader_frame(now, Duration::ZERO, false);
        assert_eq!(phase.get_merge_deadline(now), None);
    }

    #[test]
    fn no_write_waits_for_a_leader_with_another_phase_or_rate() {
        assert_eq!(
            run_scenario(Scenario {
                leader_offset_s: 0.005,
                ..ALIGNED
            }),
            (0, 0)
        );
        for leader_period_s in [1.0 / 50.0, 1.0 / 30.0, 1.0] {
            let scenario = Scenario {
                leader_period_s,
                is_shifting: true,
                ..ALIGNED
            };
            assert_eq!(run_scenario(scenario), (0, 0));
        }
    }

    #[test]
    fn shifts_remove_the_offset_but_not_the_transit() {
        for offset_us in [-7000, -3000, 500, 6000] {
            let leader_offset_s = offset_us as f64 / 1e6;
            let scenario = Scenario {
                leader_offset_s,
                transit_s: 0.0015,
                is_shifting: true,
                ..ALIGNED
            };
            let (wait_count, shift_us) = run_scenario(scenario);
            assert_eq!(wait_count, 600, "offset_us {offset_us}");
            assert!(
                shift_us.abs_diff(offset_us) < 100,
                "shift_us {shift_us} for {offset_us}"
            );
        }
    }

    #[test]
    fn shifts_follow_a_drifting_leader_from_the_opposite_phase() {
        let scenario = Scenario {
            leader_offset_s: PERIOD_S / 2.0,
            leader_period_s: PERIOD_S * 1.0005,
            is_shifting: true,
            ..ALIGNED
        };
        assert!(run_scenario(scenario).0 >= 599);
    }
}
