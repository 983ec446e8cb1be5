//! Decides when each region ticks.
//!
//! Invariant: ticks are due on a fixed grid, so lateness does not accumulate, and missed ticks are
//! skipped, not run in a burst. Slow regions are due at the start of a 60 Hz frame, where they
//! share a wake-up and a sync with faster ones, and are spread over the frames of their period.
//! While some regions' ticks are short, long ones leave a thread to them.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use zinc_flux_ledger::{RegionId, TickRate};

use super::TickContext;

const FRAME_HZ: f64 = 60.0;
/// The number of slow regions that share a frame before another frame is used.
const REGIONS_PER_PHASE: usize = 4;
/// A region with a long period uses only every second to fourth frame, which leaves it this many phases.
/// A node with many such regions then wakes and syncs less often.
const MIN_PHASE_COUNT: f64 = 120.0;
const MAX_PHASE_FRAME_COUNT: f64 = 4.0;
/// Its multiples modulo 1 are evenly spread for any count.
const INVERSE_GOLDEN_RATIO: f64 = 0.618_033_988_749_895;
/// A tick is long if the region's previous one took this long, or if it is the first.
const MIN_LONG_TICK_DURATION: Duration = Duration::from_millis(16);

/// It exceeds the shifts by which frames can be postponed before the clock has advanced as much.
const INITIAL_OFFSET_US: i64 = 60_000_000;

/// Its own times are those of the clock plus `offset_us`, so that a shift visits no region.
pub(super) struct Timetable {
    offset_us: i64,
    /// The time of frame 0 in seconds.
    origin_s: f64,
    clock_rate: f64,
    regions: FxHashMap<RegionId, RegionTiming>,
    /// The number of regions with each tick period.
    period_counts: FxHashMap<Duration, usize>,
    /// The regions that are not ticking now, by due time.
    queue: BTreeSet<(Duration, RegionId)>,
    /// The regions whose next tick is expected to be short.
    short_regions: FxHashSet<RegionId>,
    /// The regions whose long tick is running.
    running_long_regions: Vec<RegionId>,
    max_long_tick_count: usize,
}

struct RegionTiming {
    tick_rate: TickRate,
    /// The region is due at `origin_s + n * period_s` for each integer n.
    origin_s: f64,
    period_s: f64,
    due_time: Duration,
    last_tick_time: Option<Duration>,
    skipped_tick_count: u64,
}

impl Timetable {
    pub fn new(origin_s: f64, clock_rate: f64, thread_count: usize) -> Self {
        Self {
            offset_us: INITIAL_OFFSET_US,
            origin_s: origin_s + INITIAL_OFFSET_US as f64 / 1e6,
            clock_rate,
            regions: FxHashMap::default(),
            period_counts: FxHashMap::default(),
            queue: BTreeSet::new(),
            short_regions: FxHashSet::default(),
            running_long_regions: Vec::new(),
            max_long_tick_count: thread_count.max(2) - 1,
        }
    }

    /// Schedules `region` at `tick_rate`. A new region first ticks in the next frame. So does one that
    /// has become faster, unless the new period since its last tick ends later.
    pub fn set_tick_rate(&mut self, now: Duration, region: RegionId, tick_rate: TickRate) {
        let (now, previous) = (shift_time(now, self.offset_us), self.remove_timing(region));
        let is_ticking = previous
            .as_ref()
            .is_some_and(|timing| !self.queue.remove(&(timing.due_time, region)));
        let period_s = (tick_rate.get_hz() * self.clock_rate).recip();
        let count = (self.period_counts.entry(tick_rate.get_period())).or_default();
        let same_rate_count = std::mem::replace(count, *count + 1);
        let phase = ((same_rate_count / REGIONS_PER_PHASE) as f64 * INVERSE_GOLDEN_RATIO).fract();
        let frame_count = (period_s * FRAME_HZ / MIN_PHASE_COUNT).floor();
        let phase_hz = FRAME_HZ / frame_count.clamp(1.0, MAX_PHASE_FRAME_COUNT);
        let origin_s = self.origin_s + (phase * period_s * phase_hz).floor() / phase_hz;
        let mut due_time = compute_next_grid_time(now, origin_s, period_s);
        let last_tick_time = previous.as_ref().and_then(|timing| timing.last_tick_time);
        if previous.is_none_or(|timing| timing.tick_rate < tick_rate) {
            let period_end =
                last_tick_time.map_or(now, |time| time + Duration::from_secs_f64(period_s));
            due_time = due_time.min(self.compute_next_frame_time(now.max(period_end)));
        }
        self.regions.insert(
            region,
            RegionTiming {
                tick_rate,
                origin_s,
                period_s,
                due_time,
                last_tick_time,
                skipped_tick_count: 0,
            },
        );
        if !is_ticking {
            self.queue.insert((due_time, region));
        }
    }

    /// Postpones the grid by `shift_s`, which may be negative.
    pub fn shift_frames(&mut self, shift_s: f64) {
        // Due times are whole microseconds, and must not drift off the grid.
        self.offset_us -= (shift_s * 1e6).round() as i64;
    }

    fn remove_timing(&mut self, region: RegionId) -> Option<RegionTiming> {
        let timing = self.regions.remove(&region)?;
        let period = timing.tick_rate.get_period();
        let count = (self.period_counts.remove(&period)).expect("each region is counted");
        self.period_counts
            .extend((count > 1).then_some((period, count - 1)));
        Some(timing)
    }

    pub fn remove_region(&mut self, region: RegionId) {
        self.short_regions.remove(&region);
        if let Some(timing) = self.remove_timing(region) {
            self.queue.remove(&(timing.due_time, region));
        }
    }

    pub fn get_next_due_time(&self) -> Option<Duration> {
        (self.find_next_tick()).map(|(due_time, _)| shift_time(due_time, -self.offset_us))
    }

    /// Returns the earliest tick that may begin.
    fn find_next_tick(&self) -> Option<(Duration, RegionId)> {
        let permits_long_tick = self.short_regions.is_empty()
            || self.running_long_regions.len() < self.max_long_tick_count;
        (self.queue.iter().copied()).find(|&(_, region)| permits_long_tick || !self.is_long(region))
    }

    pub fn is_long(&self, region: RegionId) -> bool {
        !self.short_regions.contains(&region)
    }

    /// Stops counting the tick of `region` as running, because it has returned or hangs.
    pub fn release_thread(&mut self, region: RegionId) {
        self.running_long_regions.retain(|&other| other != region);
    }

    /// Records that a tick of `region` took `duration` of real time.
    pub fn record_duration(&mut self, region: RegionId, duration: Duration) {
        match duration < MIN_LONG_TICK_DURATION {
            true => self.short_regions.insert(region),
            false => self.short_regions.remove(&region),
        };
    }

    /// Takes the earliest due tick. Its region is not due again before `finish_tick`.
    pub fn take_due_tick(&mut self, start_time: Duration) -> Option<TickContext> {
        let now = shift_time(start_time, self.offset_us);
        let (due_time, region) = self.find_next_tick().filter(|&(time, _)| time <= now)?;
        self.queue.remove(&(due_time, region));
        if self.is_long(region) {
            self.running_long_regions.push(region);
        }
        let timing = self.regions.get_mut(&region)?;
        let late_tick_count = ((now - due_time).as_secs_f64() / timing.period_s).floor();
        let scheduled_time =
            now.min(due_time + Duration::from_secs_f64(late_tick_count * timing.period_s));
        timing.last_tick_time = Some(scheduled_time);
        timing.due_time = compute_next_grid_time(scheduled_time, timing.origin_s, timing.period_s);
        Some(TickContext {
            region,
            scheduled_time: shift_time(scheduled_time, -self.offset_us),
            start_time,
            period: timing.tick_rate.get_period(),
            skipped_tick_count: std::mem::take(&mut timing.skipped_tick_count)
                + late_tick_count as u64,
        })
    }

    /// Queues the next tick. A tick that could not begin is tried again in the next frame.
    pub fn finish_tick(&mut self, context: &TickContext, has_begun: bool) {
        let retry_time =
            self.compute_next_frame_time(shift_time(context.start_time, self.offset_us));
        let Some(timing) = self.regions.get_mut(&context.region) else {
            return;
        };
        if !has_begun {
            timing.skipped_tick_count =
                context.skipped_tick_count + u64::from(timing.due_time <= retry_time);
            timing.due_time = timing.due_time.min(retry_time);
        }
        self.queue.insert((timing.due_time, context.region));
    }

    fn compute_next_frame_time(&self, now: Duration) -> Duration {
        compute_next_grid_time(now, self.origin_s, FRAME_HZ.recip())
    }
}

fn shift_time(time: Duration, offset_us: i64) -> Duration {
    let offset = Duration::from_micros(offset_us.unsigned_abs());
    match offset_us >= 0 {
        true => time.saturating_add(offset),
        false => time.saturating_sub(offset),
    }
}

/// Returns the first grid point after `time`, in whole microseconds so that grids coincide.
fn compute_next_grid_time(time: Duration, origin_s: f64, period_s: f64) -> Duration {
    let index = ((time.as_secs_f64() + 2e-6 - origin_s) / period_s).ceil();
    Duration::from_micros(((origin_s + index * period_s) * 1e6).round() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_timetable(clock_rate: f64, rates_hz: &[f64]) -> Timetable {
        let mut timetable = Timetable::new(-0.25, clock_rate, 2);
        for (region, &tick_hz) in (0..).map(RegionId).zip(rates_hz) {
            timetable.set_tick_rate(Duration::ZERO, region, TickRate::from_hz(tick_hz).unwrap());
        }
        timetable
    }

    /// Runs every tick on time until `end_s`.
    fn collect_ticks(timetable: &mut Timetable, end_s: u64) -> Vec<TickContext> {
        std::iter::from_fn(|| {
            let due_time = timetable.get_next_due_time()?;
            let context = timetable.take_due_tick(due_time.min(Duration::from_secs(end_s)))?;
            timetable.finish_tick(&context, true);
            Some(context)
        })
        .collect()
    }

    #[test]
    fn keeps_each_rate_without_drift() {
        let mut timetable = build_timetable(2.0, &[60.0, 7.3, 0.1]);
        collect_ticks(&mut timetable, 1);
        let ticks = collect_ticks(&mut timetable, 101);
        let count_ticks = |index| {
            ticks
                .iter()
                .filter(|tick| tick.region == RegionId(index))
                .count()
        };
        assert_eq!([0, 1, 2].map(count_ticks), [12_000, 1_460, 20]);
    }

    #[test]
    fn spreads_slow_regions_over_frames_of_fast_region() {
        let mut timetable = build_timetable(1.0, &[[60.0].as_slice(), &[1.0; 120]].concat());
        collect_ticks(&mut timetable, 1);
        let ticks = collect_ticks(&mut timetable, 2);
        let frames = ticks.chunk_by(|left, right| left.scheduled_time == right.scheduled_time);
        assert_eq!((ticks.len(), frames.clone().count()), (180, 60));
        assert_eq!(frames.map(<[_]>::len).max(), Some(1 + REGIONS_PER_PHASE));
    }

    #[test]
    fn many_regions_with_a_long_period_share_every_fourth_frame() {
        let mut timetable = build_timetable(1.0, &[0.1; 6000]);
        collect_ticks(&mut timetable, 10);
        let ticks = collect_ticks(&mut timetable, 20);
        let frames = ticks.chunk_by(|left, right| left.scheduled_time == right.scheduled_time);
        assert_eq!((ticks.len(), frames.clone().count()), (6000, 150));
        assert!(frames.map(<[_]>::len).max() <= Some(48));
    }

    #[test]
    fn shifts_move_every_tick_and_repeat_none() {
        for shift_s in [-0.001_234_4, 0.001_234_4] {
            let mut timetable = build_timetable(1.0, &[60.0, 1.0]);
            collect_ticks(&mut timetable, 1);
            let mut expected_ticks = collect_ticks(&mut build_timetable(1.0, &[60.0, 1.0]), 3);
            expected_ticks.retain(|tick| tick.scheduled_time > Duration::from_secs(1));
            (0..10).for_each(|_| timetable.shift_frames(shift_s));
            let ticks = collect_ticks(&mut timetable, 4);
            for (tick, expected) in ticks[..expected_ticks.len()].iter().zip(expected_ticks) {
                let delay_s =
                    tick.scheduled_time.as_secs_f64() - expected.scheduled_time.as_secs_f64();
                assert_eq!(tick.region, expected.region);
                assert!((delay_s - 10.0 * shift_s).abs() < 1e-5, "delay_s {delay_s}");
            }
        }
    }

    #[test]
    fn skips_and_counts_missed_ticks() {
        let mut timetable = build_timetable(1.0, &[60.0]);
        let now = Duration::from_millis(1_001);
        let context = timetable.take_due_tick(now).unwrap();
        assert_eq!(context.skipped_tick_count, 59);
        timetable.finish_tick(&context, false);
        assert_eq!(timetable.take_due_tick(now), None);
        assert_eq!(
            timetable
                .take_due_tick(Duration::from_millis(1_017))
                .unwrap()
                .skipped_tick_count,
            60
        );
    }

    #[test]
    fn long_ticks_leave_a_thread_only_while_a_region_has_short_ones() {
        let mut timetable = build_timetable(1.0, &[1.0, 1.0, 1.0, 60.0]);
        timetable.record_duration(RegionId(3), Duration::from_millis(1));
        let now = Duration::from_millis(17);
        let take_region = |timetable: &mut Timetable| Some(timetable.take_due_tick(now)?.region.0);
        let regions = [(); 3].map(|()| take_region(&mut timetable));
        assert_eq!(regions, [Some(0), Some(3), None]);
        assert_eq!(timetable.get_next_due_time(), None);
        timetable.release_thread(RegionId(0));
        let regions = [(); 2].map(|()| take_region(&mut timetable));
        assert_eq!(regions, [Some(1), None]);
        timetable.record_duration(RegionId(3), MIN_LONG_TICK_DURATION);
        assert_eq!(take_region(&mut timetable), Some(2));
    }

    #[test]
    fn faster_region_ticks_in_the_next_frame_after_one_new_period() {
        for (delay_ms, expected_range_ms) in [(1210, 1210..1227), (300, 500..518)] {
            let mut timetable = build_timetable(1.0, &[0.1]);
            let start_time = timetable.get_next_due_time().unwrap();
            let context = timetable.take_due_tick(start_time).unwrap();
            timetable.finish_tick(&context, true);
            let now = start_time + Duration::from_millis(delay_ms);
            timetable.set_tick_rate(now, RegionId(0), TickRate::from_hz(2.0).unwrap());
            let due_ms = (timetable.get_next_due_time().unwrap() - start_time).as_millis();
            assert!(expected_range_ms.contains(&due_ms), "{due_ms}");
        }
    }

    #[test]
    fn rate_change_during_tick_takes_effect_after_it() {
        let mut timetable = build_timetable(1.0, &[0.1]);
        let now = Duration::from_secs(1);
        let context = timetable.take_due_tick(now).unwrap();
        timetable.set_tick_rate(now, RegionId(0), TickRate::from_hz(60.0).unwrap());
        assert_eq!(timetable.get_next_due_time(), None);
        timetable.finish_tick(&context, true);
        assert_eq!(collect_ticks(&mut timetable, 2).len(), 60);
    }
}
