//! The mutex of a node. It measures its holds, and some threads acquire it in order.
//!
//! [`Mutex`] is not fair: a thread that unlocks it and locks it again usually overtakes one that
//! sleeps. An I/O thread with a series of long steps would so keep the other from passing packets
//! and finished syncs to the node, until its peers suspect it. A thread that works through a backlog
//! would keep out the ticks.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError, TryLockError};
use std::time::{Duration, Instant};

use zinc_flux_cluster::DurationHistogram;

/// A waiter that takes longer to wake has no CPU, and is not waited for.
const MAX_YIELD_DURATION: Duration = Duration::from_micros(150);

pub(crate) struct NodeLock<T> {
    contents: Mutex<Contents<T>>,
    /// Held by the thread that waits in `lock_in_order`.
    turnstile: Mutex<()>,
    /// How many waits for `contents` have begun, and how many have ended.
    begun_wait_count: AtomicU64,
    ended_wait_count: AtomicU64,
    /// The condition has a mutex of its own, so that a thread which it wakes counts as a waiter.
    condition: (Mutex<()>, Condvar),
}

struct Contents<T> {
    value: T,
    holds: DurationHistogram,
    max_hold: Duration,
}

impl<T> NodeLock<T> {
    pub fn new(value: T) -> Self {
        Self {
            contents: Mutex::new(Contents {
                value,
                holds: DurationHistogram::default(),
                max_hold: Duration::ZERO,
            }),
            turnstile: Mutex::new(()),
            begun_wait_count: AtomicU64::new(0),
            ended_wait_count: AtomicU64::new(0),
            condition: Default::default(),
        }
    }

    /// May overtake any waiting thread.
    pub fn lock(&self) -> NodeGuard<'_, T> {
        if let Ok(contents) = self.contents.try_lock() {
            return NodeGuard::new(contents);
        }
        self.begun_wait_count.fetch_add(1, Ordering::Relaxed);
        let contents = self.contents.lock().unwrap_or_else(PoisonError::into_inner);
        self.ended_wait_count.fetch_add(1, Ordering::Relaxed);
        NodeGuard::new(contents)
    }

    /// Returns once as many threads have acquired the lock as wait for it now. Call it without the lock.
    pub fn yield_to_waiters(&self) {
        let (wait_count, start_time) = (
            self.begun_wait_count.load(Ordering::Relaxed),
            Instant::now(),
        );
        while self.ended_wait_count.load(Ordering::Relaxed) < wait_count
            && start_time.elapsed() < MAX_YIELD_DURATION
        {
            // On a busy machine, `yield_now` would give the CPU away for milliseconds.
            std::hint::spin_loop();
        }
    }

    /// Like [`Condvar::wait_timeout_while`], with [`notify_waiters`](Self::notify_waiters).
    pub fn wait_while<'a>(
        &'a self,
        mut guard: NodeGuard<'a, T>,
        timeout: Duration,
        is_waiting: impl Fn(&T) -> bool,
    ) -> NodeGuard<'a, T> {
        let start_time = Instant::now();
        while is_waiting(&guard) && start_time.elapsed() < timeout {
            let condition_guard = self
                .condition
                .0
                .lock()
                .unwrap_or_else(PoisonError::into_inner);
            drop(guard);
            drop((self.condition.1).wait_timeout(
                condition_guard,
                timeout.saturating_sub(start_time.elapsed()),
            ));
            guard = self.lock();
        }
        guard
    }

    /// Makes each [`wait_while`](Self::wait_while) check its condition again. Call it with the lock.
    pub fn notify_waiters(&self) {
        drop(self.condition.0.lock());
        self.condition.1.notify_all();
    }

    /// Never overtakes the thread that [`has_ordered_waiter`](Self::has_ordered_waiter) reports.
    pub fn lock_in_order(&self) -> NodeGuard<'_, T> {
        let _turn = self.turnstile.lock();
        self.lock()
    }

    /// Returns whether a thread waits in [`lock_in_order`](Self::lock_in_order).
    pub fn has_ordered_waiter(&self) -> bool {
        matches!(self.turnstile.try_lock(), Err(TryLockError::WouldBlock))
    }

    /// Returns whether a thread has panicked while it held the lock.
    pub fn is_poisoned(&self) -> bool {
        self.contents.is_poisoned()
    }
}

pub(crate) struct NodeGuard<'a, T> {
    contents: MutexGuard<'a, Contents<T>>,
    start_time: Instant,
}

impl<'a, T> NodeGuard<'a, T> {
    fn new(contents: MutexGuard<'a, Contents<T>>) -> Self {
        let start_time = Instant::now();
        Self {
            contents,
            start_time,
        }
    }

    /// Returns the durations of all earlier holds.
    pub fn get_holds(&self) -> DurationHistogram {
        self.contents.holds
    }

    /// Returns the sum of all earlier holds.
    pub fn get_total_hold(&self) -> Duration {
        self.contents.holds.get_sum()
    }

    /// Returns the longest hold that has ended since the previous call.
    pub fn take_max_hold(&mut self) -> Duration {
        std::mem::take(&mut self.contents.max_hold)
    }
}

impl<T> Deref for NodeGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.contents.value
    }
}

impl<T> DerefMut for NodeGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.contents.value
    }
}

impl<T> Drop for NodeGuard<'_, T> {
    fn drop(&mut self) {
        let duration = self.start_time.elapsed();
        self.contents.holds.record_samples(duration, 1);
        self.contents.max_hold = self.contents.max_hold.max(duration);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relocking_thread_does_not_overtake_a_waiter() {
        let mutex = NodeLock::new(0);
        for round in 1..=100 {
            let guard = mutex.lock_in_order();
            assert!(!mutex.has_ordered_waiter());
            std::thread::scope(|scope| {
                scope.spawn(|| *mutex.lock_in_order() = round);
                while !mutex.has_ordered_waiter() {
                    std::thread::yield_now();
                }
                drop(guard);
                assert_eq!(*mutex.lock_in_order(), round);
            });
        }
    }

    #[test]
    fn longest_hold_is_reported_once() {
        let (mutex, duration) = (NodeLock::new(()), Duration::from_millis(3));
        let guard = mutex.lock();
        std::thread::sleep(duration);
        drop(guard);
        let mut guard = mutex.lock();
        assert_eq!(guard.get_holds().count_samples(), 1);
        assert!(guard.take_max_hold() >= duration);
        assert_eq!(guard.take_max_hold(), Duration::ZERO);
    }
}
