//! Decides whether one peer's process is reachable.
//!
//! Every packet is a heartbeat. A peer that is quiet for longer than its traffic suggests is probed,
//! and is unreachable if no probe is answered in time. A node with 60 Hz regions thus needs no
//! heartbeat of its own, and an idle pair of nodes exchanges one probe and one reply per period.
//!
//! Invariant: only time in which this process ran and had a probe outstanding counts against a peer,
//! so a pause of this process or of its whole machine suspects nobody. See `journal/detection.md`.

use std::time::Duration;

/// The bounds on the silence before the first probe, which is otherwise twice the mean packet gap.
const MIN_QUIET_PERIOD: Duration = Duration::from_millis(40);
const MAX_QUIET_PERIOD: Duration = Duration::from_millis(300);
/// The peer with the lower ID probes earlier by this much, so that idle probes do not cross. If it
/// is awake anyway, it probes earlier still, by up to `MAX_PROBE_ADVANCE`.
const INITIATOR_LEAD: Duration = Duration::from_millis(20);
const MAX_PROBE_ADVANCE: Duration = Duration::from_millis(60);
/// The time constant of the mean packet gap.
const GAP_SMOOTHING: Duration = Duration::from_millis(300);

/// The bounds on the time to answer a probe, which is otherwise almost twice the quiet period.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(75);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_millis(135);
/// A probe that another node's suspicion causes gets at least this long.
const MIN_SHARED_PROBE_TIMEOUT: Duration = Duration::from_millis(50);
const PROBE_INTERVAL: Duration = Duration::from_millis(25);
const UNREACHABLE_PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// An answer that is late by at most this much is noise, which lengthens later timeouts. A later one
/// ends an outage.
const MAX_NOISE_DELAY: Duration = Duration::from_millis(300);
/// Where failovers are slow, longer outages are noise too. If they recur, they would otherwise
/// interrupt each election that they cause.
const MAX_NOISE_TIMEOUT_MULTIPLE: u32 = 4;
const MAX_NOISE_OUTAGE: Duration = Duration::from_secs(4);
const NOISE_HALF_LIFE: Duration = Duration::from_secs(30);
const ROUND_TRIP_SAMPLE_COUNT: usize = 4;
const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);

/// What the detector needs its caller to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DetectorAction {
    SendProbe,
    /// Send a probe, and ask the other peers to probe too, for at least this long.
    ShareSuspicion(Duration),
    ReportUnreachable,
}

/// The unanswered probes since the last packet.
#[derive(Debug)]
struct Probe {
    start_time: Duration,
    /// When the next probe or the timeout is due, and how much of the timeout remains then.
    next_time: Duration,
    remaining_timeout: Duration,
    is_shared: bool,
    /// The longest delay of an answer that counts as noise.
    max_noise_delay: Duration,
}

#[derive(Debug)]
pub(crate) struct FailureDetector {
    is_initiator: bool,
    is_alive: bool,
    last_received_at: Duration,
    /// The length of the packet gap that contains a random recent instant. Bursts do not lower it.
    mean_gap: Duration,
    probe: Option<Probe>,
    /// The latest samples, of which the smallest counts.
    round_trips: [Option<Duration>; ROUND_TRIP_SAMPLE_COUNT],
    /// When the latest of them arrived.
    sample_time: Duration,
    /// The longest recent delay of an answer, and when it was measured.
    noise: (Duration, Duration),
}

impl FailureDetector {
    /// Exactly one end of a pair `is_initiator`.
    pub fn new(is_initiator: bool) -> Self {
        Self {
            is_initiator,
            is_alive: false,
            last_received_at: Duration::ZERO,
            mean_gap: MAX_QUIET_PERIOD,
            probe: None,
            round_trips: Default::default(),
            sample_time: Duration::ZERO,
            noise: Default::default(),
        }
    }

    pub fn is_alive(&self) -> bool {
        self.is_alive
    }

    pub fn get_silence(&self, now: Duration) -> Duration {
        now.saturating_sub(self.last_received_at)
    }

    /// Forgets the silence of a peer that was not monitored.
    pub fn reset_silence(&mut self, now: Duration) {
        (self.last_received_at, self.mean_gap, self.probe) = (now, MAX_QUIET_PERIOD, None);
    }

    /// Records a packet, and returns whether the peer was unreachable.
    pub fn record_packet(&mut self, now: Duration) -> bool {
        if let Some(probe) = self.probe.take() {
            let delay = now.saturating_sub(probe.start_time);
            if delay <= probe.max_noise_delay && delay > self.get_noise(now) {
                self.noise = (delay, now);
            }
        }
        if now > self.last_received_at {
            // An outage says nothing about the peer's traffic.
            if self.is_alive {
                let gap = (now - self.last_received_at).min(GAP_SMOOTHING).as_micros() as u64;
                let (mean, smoothing) = (
                    self.mean_gap.as_micros() as u64,
                    GAP_SMOOTHING.as_micros() as u64,
                );
                self.mean_gap =
                    Duration::from_micros((mean * (smoothing - gap) + gap * gap) / smoothing);
            }
            self.last_received_at = now;
        }
        !std::mem::replace(&mut self.is_alive, true)
    }

    /// Records the answer to the probe of `probe_time`. Returns whether it was so late that another
    /// probe should follow at once, because a busy peer is otherwise probed only while it stalls.
    pub fn record_answer(&mut self, now: Duration, probe_time: Duration) -> bool {
        let round_trip = now.saturating_sub(probe_time).min(MAX_ROUND_TRIP);
        // After an outage, TCP delivers all its probes together. They count as one sample.
        if probe_time.as_micros() < self.sample_time.as_micros() {
            self.round_trips[0] = self.round_trips[0].min(Some(round_trip));
            return false;
        }
        let is_outlier = round_trip > PROBE_INTERVAL.max(2 * self.get_round_trip());
        self.round_trips.rotate_right(1);
        (self.round_trips[0], self.sample_time) = (Some(round_trip), now);
        is_outlier
    }

    /// Records evidence that the process is gone, and returns whether the peer was alive.
    pub fn mark_unreachable(&mut self, now: Duration) -> bool {
        let was_alive = std::mem::take(&mut self.is_alive);
        if was_alive {
            self.probe = Some(Probe {
                start_time: now,
                next_time: now + UNREACHABLE_PROBE_INTERVAL,
                remaining_timeout: Duration::ZERO,
                is_shared: true,
                // The time until a restart is no noise.
                max_noise_delay: Duration::ZERO,
            });
        }
        was_alive
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trips
            .into_iter()
            .flatten()
            .min()
            .unwrap_or_default()
    }

    fn get_noise(&self, now: Duration) -> Duration {
        let (delay, time) = self.noise;
        delay.mul_f64((-now.saturating_sub(time).div_duration_f64(NOISE_HALF_LIFE)).exp2())
    }

    fn get_quiet_period(&self) -> Duration {
        let lead = INITIATOR_LEAD * u32::from(self.is_initiator);
        (2 * self.mean_gap).clamp(MIN_QUIET_PERIOD, MAX_QUIET_PERIOD - lead)
    }

    fn get_probe_interval(&self) -> Duration {
        PROBE_INTERVAL.max(self.get_round_trip() * 3 / 2)
    }

    /// Returns when `poll_action` must run next.
    pub fn get_next_timeout(&self) -> Duration {
        (self.probe.as_ref()).map_or_else(
            || self.last_received_at + self.get_quiet_period(),
            |probe| probe.next_time,
        )
    }

    /// Returns the next due action. The peer has at least `min_timeout` to answer a probe.
    pub fn poll_action(&mut self, now: Duration, min_timeout: Duration) -> Option<DetectorAction> {
        let is_idle_initiator =
            self.is_initiator && self.probe.is_none() && 2 * self.mean_gap >= MAX_QUIET_PERIOD;
        if now + MAX_PROBE_ADVANCE * u32::from(is_idle_initiator) < self.get_next_timeout() {
            return None;
        }
        let interval = self.get_probe_interval();
        let Some(probe) = &mut self.probe else {
            self.probe = Some(self.create_probe(now, None, min_timeout));
            return Some(DetectorAction::SendProbe);
        };
        if !self.is_alive {
            probe.next_time = now + UNREACHABLE_PROBE_INTERVAL;
            return Some(DetectorAction::SendProbe);
        }
        if now > probe.next_time + PROBE_INTERVAL {
            // This process was paused, and the peer may have been too.
            probe.remaining_timeout = probe.remaining_timeout.max(MIN_SHARED_PROBE_TIMEOUT);
        } else if probe.remaining_timeout.is_zero() {
            (self.is_alive, probe.next_time) = (false, now + UNREACHABLE_PROBE_INTERVAL);
            return Some(DetectorAction::ReportUnreachable);
        }
        let timeout = probe.remaining_timeout;
        probe.schedule_next(now, interval);
        Some(if std::mem::replace(&mut probe.is_shared, true) {
            DetectorAction::SendProbe
        } else {
            DetectorAction::ShareSuspicion(timeout)
        })
    }

    /// Starts to probe a quiet peer at once, because something waits for it or because another node
    /// has probed it in vain and gives up after `shared_timeout`. Returns whether a probe is due.
    pub fn expedite_probe(
        &mut self,
        now: Duration,
        shared_timeout: Option<Duration>,
        min_timeout: Duration,
    ) -> bool {
        if !self.is_alive || self.get_silence(now) < MIN_QUIET_PERIOD {
            return false;
        }
        let previous_probe = self.probe.take();
        let probe = self.create_probe(now, shared_timeout, min_timeout);
        let (is_due, start_time) = match &previous_probe {
            Some(previous) => (
                probe.get_deadline() < previous.get_deadline(),
                previous.start_time,
            ),
            None => (true, now),
        };
        self.probe = if is_due {
            Some(Probe {
                start_time,
                ..probe
            })
        } else {
            previous_probe
        };
        is_due
    }

    fn create_probe(
        &mut self,
        now: Duration,
        shared_timeout: Option<Duration>,
        min_timeout: Duration,
    ) -> Probe {
        let max_noise_delay =
            (min_timeout * MAX_NOISE_TIMEOUT_MULTIPLE).clamp(MAX_NOISE_DELAY, MAX_NOISE_OUTAGE);
        if self.noise.0 > MAX_NOISE_DELAY && max_noise_delay == MAX_NOISE_DELAY {
            // That outage counted as noise only while failovers were slow.
            self.noise = Default::default();
        }
        let base_timeout = match shared_timeout {
            Some(timeout) => timeout.clamp(MIN_SHARED_PROBE_TIMEOUT, MAX_PROBE_TIMEOUT),
            None => (2 * self.get_quiet_period() - (2 * MIN_QUIET_PERIOD - MIN_PROBE_TIMEOUT))
                .min(MAX_PROBE_TIMEOUT),
        };
        let timeout = (base_timeout.max(3 * self.get_round_trip()))
            .max(self.get_noise(now) * 3 / 2)
            .max(min_timeout);
        let mut probe = Probe {
            start_time: now,
            next_time: now,
            remaining_timeout: timeout,
            is_shared: shared_timeout.is_some(),
            max_noise_delay,
        };
        probe.schedule_next(now, self.get_probe_interval());
        probe
    }
}

impl Probe {
    fn get_deadline(&self) -> Duration {
        self.next_time + self.remaining_timeout
    }

    fn schedule_next(&mut self, now: Duration, interval: Duration) {
        let delay = interval.min(self.remaining_timeout);
        (self.next_time, self.remaining_timeout) = (now + delay, self.remaining_timeout - delay);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Answers `probe_times_ms` at `now_ms`, and each further probe after `round_trip_ms`.
    fn answer_probes(
        detector: &mut FailureDetector,
        probe_times_ms: &[u32],
        mut now_ms: u32,
        round_trip_ms: u32,
    ) {
        let mut needs_probe = false;
        for &time_ms in probe_times_ms {
            needs_probe |= detector.record_answer(now_ms * MILLISECOND, time_ms * MILLISECOND);
        }
        while needs_probe {
            needs_probe = detector
                .record_answer((now_ms + round_trip_ms) * MILLISECOND, now_ms * MILLISECOND);
            now_ms += round_trip_ms;
        }
    }

    #[test]
    fn probes_that_outages_delay_do_not_lengthen_the_round_trip() {
        let mut detector = FailureDetector::new(true);
        for start_ms in (0..100_000).step_by(10_000) {
            let probe_times_ms = [0, 25, 50, 150, 250, 350].map(|offset_ms| start_ms + offset_ms);
            answer_probes(&mut detector, &probe_times_ms, start_ms + 4000, 3);
            assert_eq!(detector.get_round_trip(), 3 * MILLISECOND);
        }
    }

    #[test]
    fn long_stall_lengthens_timeouts_only_while_failovers_are_slow() {
        let mut detector = FailureDetector::new(true);
        let allowance = 960 * MILLISECOND;
        detector.record_packet(Duration::ZERO);
        detector.poll_action(300 * MILLISECOND, allowance);
        let now = 1300 * MILLISECOND;
        detector.record_packet(now);
        let timeouts = [allowance, Duration::ZERO]
            .map(|min_timeout| detector.create_probe(now, None, min_timeout).get_deadline() - now);
        assert_eq!(timeouts, [1500 * MILLISECOND, MAX_PROBE_TIMEOUT]);
    }

    #[test]
    fn round_trip_follows_a_slower_network() {
        let mut detector = FailureDetector::new(true);
        answer_probes(&mut detector, &[0], 3, 3);
        answer_probes(&mut detector, &[1000], 1300, 300);
        assert_eq!(detector.get_round_trip(), 300 * MILLISECOND);
    }
}
