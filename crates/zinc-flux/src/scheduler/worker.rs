//! The threads that run a kernel.
//!
//! Invariant: ticks run without the pool's lock. One idle worker waits for the next due time and
//! passes that job on when it begins a tick. The others stay parked, so unused threads cost nothing.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use zinc_flux_cluster::{HostEvent, HostEventKind};
use zinc_flux_ledger::RegionId;

use super::timetable::Timetable;
use super::{Kernel, SchedulerOptions, TickContext};
use crate::{Batch, NodeHandle};

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A kernel's state, after the term and the link version for which it was built. A tick can belong
/// to a term whose events have not been polled yet.
type KernelState<K> = ((u64, u64), <K as Kernel>::State);
type PoolGuard<'a, K> = MutexGuard<'a, PoolState<KernelState<K>>>;

pub(super) struct WorkerPool<K: Kernel> {
    node: NodeHandle,
    kernel: Arc<K>,
    options: SchedulerOptions,
    state: Mutex<PoolState<KernelState<K>>>,
    /// Parks the idle workers other than the timer waiter.
    work_available: Condvar,
}

struct PoolState<S> {
    timetable: Timetable,
    leaderships: FxHashMap<RegionId, Leadership<S>>,
    running_ticks: Vec<TickContext>,
    events: Vec<HostEvent>,
    acquisition_count: u64,
    worker_count: usize,
    parked_worker_count: usize,
    /// When the worker that waits for the next due time will wake, if there is one.
    timer_deadline: Option<Duration>,
}

struct Leadership<S> {
    /// Distinguishes acquisitions of one region.
    serial_number: u64,
    kernel_state: Option<S>,
}

impl<K: Kernel> WorkerPool<K> {
    pub fn new(node: NodeHandle, kernel: Arc<K>, options: SchedulerOptions) -> Self {
        let now = node.get_time();
        let second_start_s = now.monotonic.as_secs_f64() - f64::from(now.unix.subsec_nanos()) / 1e9;
        let origin_s = options
            .frame_origin
            .map_or(second_start_s, |origin| origin.as_secs_f64());
        let state = PoolState {
            timetable: Timetable::new(origin_s, node.get_config().clock_rate, options.thread_count),
            leaderships: FxHashMap::default(),
            running_ticks: Vec::new(),
            events: Vec::new(),
            acquisition_count: 0,
            worker_count: 0,
            parked_worker_count: 0,
            timer_deadline: None,
        };
        Self {
            node,
            kernel,
            options,
            state: Mutex::new(state),
            work_available: Condvar::new(),
        }
    }

    fn lock_state(&self) -> PoolGuard<'_, K> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn count_responsive_workers(&self, state: &PoolState<KernelState<K>>) -> usize {
        let hung_ticks = (state.running_ticks.iter()).filter(|tick| self.is_hung(tick));
        state.worker_count - hung_ticks.count()
    }

    fn is_hung(&self, tick: &TickContext) -> bool {
        let timeout = Duration::from_millis(self.node.get_config().open_tick_timeout_ms);
        self.node.get_time().monotonic > tick.start_time + timeout
    }

    /// Starts threads until `thread_count` of them are not hung.
    pub fn spawn_missing_workers(self: &Arc<Self>) {
        let mut state = self.lock_state();
        let PoolState {
            timetable,
            running_ticks,
            ..
        } = &mut *state;
        for tick in running_ticks.iter().filter(|tick| self.is_hung(tick)) {
            timetable.release_thread(tick.region);
        }
        for _ in self.count_responsive_workers(&state)..self.options.thread_count.max(1) {
            let pool = self.clone();
            match std::thread::Builder::new()
                .name("flux-tick".into())
                .spawn(move || pool.run_worker())
            {
                Ok(_) => state.worker_count += 1,
                Err(error) => tracing::error!(%error, "cannot start a tick thread"),
            }
        }
    }

    /// Waits, after the node has stopped, until every worker has exited or is hung.
    pub fn wait_for_workers(&self) {
        while self.count_responsive_workers(&self.lock_state()) > 0 {
            self.work_available.notify_all();
            std::thread::sleep(EXIT_POLL_INTERVAL);
        }
        self.dispatch_events(&mut self.lock_state());
    }

    fn run_worker(&self) {
        loop {
            self.run_batch();
            let mut state = self.lock_state();
            let is_surplus =
                self.count_responsive_workers(&state) > self.options.thread_count.max(1);
            if is_surplus || self.node.is_stopped() {
                state.worker_count -= 1;
                return self.work_available.notify_one();
            }
            self.wait_for_work(state);
        }
    }

    fn wait_for_work(&self, mut state: PoolGuard<'_, K>) {
        let now = self.node.get_time().monotonic;
        let due_time = state.timetable.get_next_due_time().unwrap_or(Duration::MAX);
        if due_time <= now {
            return;
        }
        if state
            .timer_deadline
            .is_some_and(|deadline| deadline <= due_time)
        {
            state.parked_worker_count += 1;
            self.work_available
                .wait(state)
                .unwrap_or_else(PoisonError::into_inner)
                .parked_worker_count -= 1;
            return;
        }
        let delay = self.options.max_event_delay.min(due_time - now);
        state.timer_deadline = Some(now + delay);
        drop(state);
        let clock = &self.node.get_driver().clock;
        let timeout =
            Duration::try_from_secs_f64(delay.as_secs_f64() / clock.get_rate()).unwrap_or(delay);
        self.node.wait_for_lifecycle_events(timeout);
        self.lock_state()
            .timer_deadline
            .take_if(|deadline| *deadline == now + delay);
    }

    fn dispatch_events(&self, state: &mut PoolState<KernelState<K>>) {
        self.node.poll_events(&mut state.events);
        let now = self.node.get_time().monotonic;
        for event in state.events.drain(..) {
            let region = event.region;
            match event.kind {
                HostEventKind::RegionAcquired { tick_rate, .. } => {
                    state.acquisition_count += 1;
                    let serial_number = state.acquisition_count;
                    state.leaderships.insert(
                        region,
                        Leadership {
                            serial_number,
                            kernel_state: None,
                        },
                    );
                    state.timetable.remove_region(region);
                    state.timetable.set_tick_rate(now, region, tick_rate);
                }
                HostEventKind::TickRateChanged { tick_rate }
                    if state.leaderships.contains_key(&region) =>
                {
                    state.timetable.set_tick_rate(now, region, tick_rate);
                }
                HostEventKind::RegionReleased => {
                    state.leaderships.remove(&region);
                    state.timetable.remove_region(region);
                }
                _ => {}
            }
            if catch_unwind(AssertUnwindSafe(|| self.kernel.handle_event(&event))).is_err() {
                tracing::error!(?event, "the kernel panicked in handle_event");
            }
        }
    }

    /// Runs due ticks until none is left or `max_batch_duration` has passed.
    fn run_batch(&self) {
        // Declared first so that it flushes after the pool's lock is released.
        let mut batch = None;
        let mut state = self.lock_state();
        self.dispatch_events(&mut state);
        let shift_s = self.node.take_frame_shift_s();
        if shift_s != 0.0 && self.options.frame_origin.is_none() {
            state.timetable.shift_frames(shift_s);
        }
        let mut now = self.node.get_time().monotonic;
        let end_time = now.saturating_add(self.options.max_batch_duration);
        while now <= end_time
            && let Some(context) = state.timetable.take_due_tick(now)
        {
            let leadership = state
                .leaderships
                .get_mut(&context.region)
                .expect("a due region is acquired");
            let (serial_number, mut kernel_state) =
                (leadership.serial_number, leadership.kernel_state.take());
            state.running_ticks.push(context);
            if state.parked_worker_count > 0 && state.timer_deadline.is_none() {
                self.work_available.notify_one();
            }
            // The ticks in the batch would otherwise be replicated only after this one.
            let needs_flush = kernel_state.is_some() && state.timetable.is_long(context.region);
            drop(state);
            batch.take_if(|_| needs_flush);
            let start_time = Instant::now();
            let has_begun = self.run_tick(
                batch.get_or_insert_with(|| self.node.begin_batch()),
                &mut kernel_state,
                &context,
            );
            let duration = start_time.elapsed();
            state = self.lock_state();
            state.running_ticks.retain(|tick| *tick != context);
            state.timetable.release_thread(context.region);
            let leadership = state.leaderships.get_mut(&context.region);
            if let Some(leadership) =
                leadership.filter(|leadership| leadership.serial_number == serial_number)
            {
                leadership.kernel_state = kernel_state;
                state.timetable.finish_tick(&context, has_begun);
                if has_begun {
                    state.timetable.record_duration(context.region, duration);
                }
            }
            now = self.node.get_time().monotonic;
        }
    }

    /// Returns whether the tick could begin. A failed tick leaves `kernel_state` empty.
    fn run_tick(
        &self,
        batch: &Batch,
        kernel_state: &mut Option<KernelState<K>>,
        context: &TickContext,
    ) -> bool {
        let region = context.region.0;
        let Ok(tick) = batch.begin_tick(context.region) else {
            return false;
        };
        let result = catch_unwind(AssertUnwindSafe(|| {
            // The closure owns the tick, so that a panic drops it and the node counts the failure.
            let mut tick = tick;
            let tick_version = (tick.get_term(), tick.get_link_version());
            let mut state = match kernel_state.take() {
                Some((version, state)) if version == tick_version => state,
                _ => self.kernel.create_state(&tick),
            };
            self.kernel
                .run_tick(&mut state, &mut tick, context)
                .map(|()| {
                    self.kernel.handle_commit(&mut state, tick.commit());
                    (tick_version, state)
                })
        }));
        match result {
            Ok(Ok(state)) => *kernel_state = Some(state),
            Ok(Err(error)) => {
                tracing::warn!(region, %error, "the kernel failed; the tick was rolled back")
            }
            Err(_) => tracing::error!(region, "the kernel panicked"),
        }
        true
    }
}
