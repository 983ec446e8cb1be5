//! The mutex of a node. It measures its holds, and some threads acquire it in order.
//!
//! [`Mutex`] is not fair: a thread that unlocks it and locks it again usually overtakes one that
//! sleeps. An I/O thread with a series of long steps would so keep the other from passing packets
//! and finished syncs to the node, until its peers suspect it.

use std::ops::{Deref, DerefMut};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError, TryLockError};
use std::time::{Duration, Instant};

use zinc_flux_cluster::DurationHistogram;

pub(crate) struct NodeLock<T> {
    contents: Mutex<Contents<T>>,
    /// Held by the thread that waits in `lock_in_order`.
    turnstile: Mutex<()>,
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
        }
    }

    /// May overtake any waiting thread.
    pub fn lock(&self) -> NodeGuard<'_, T> {
        NodeGuard::new(self.contents.lock().unwrap_or_else(PoisonError::into_inner))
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
    /// `None` only during `wait_while`.
    contents: Option<MutexGuard<'a, Contents<T>>>,
    start_time: Instant,
}

impl<'a, T> NodeGuard<'a, T> {
    fn new(contents: MutexGuard<'a, Contents<T>>) -> Self {
        Self {
            contents: Some(contents),
            start_time: Instant::now(),
        }
    }

    fn get_contents(&self) -> &Contents<T> {
        self.contents.as_ref().expect("the lock is held")
    }

    fn get_contents_mut(&mut self) -> &mut Contents<T> {
        self.contents.as_mut().expect("the lock is held")
    }

    /// Records the hold, and returns the guard that still has the mutex.
    fn end_hold(&mut self) -> Option<MutexGuard<'a, Contents<T>>> {
        let (mut contents, duration) = (self.contents.take()?, self.start_time.elapsed());
        contents.holds.record_samples(duration, 1);
        contents.max_hold = contents.max_hold.max(duration);
        Some(contents)
    }

    /// Like [`Condvar::wait_timeout_while`]. The wait is no part of a hold.
    pub fn wait_while(
        mut self,
        condition: &Condvar,
        timeout: Duration,
        mut is_waiting: impl FnMut(&T) -> bool,
    ) -> Self {
        let contents = self.end_hold().expect("the lock is held");
        let result =
            condition.wait_timeout_while(contents, timeout, |contents| is_waiting(&contents.value));
        Self::new(result.unwrap_or_else(PoisonError::into_inner).0)
    }

    /// Returns the durations of all earlier holds.
    pub fn get_holds(&self) -> DurationHistogram {
        self.get_contents().holds
    }

    /// Returns the longest hold that has ended since the previous call.
    pub fn take_max_hold(&mut self) -> Duration {
        std::mem::take(&mut self.get_contents_mut().max_hold)
    }
}

impl<T> Deref for NodeGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.get_contents().value
    }
}

impl<T> DerefMut for NodeGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.get_contents_mut().value
    }
}

impl<T> Drop for NodeGuard<'_, T> {
    fn drop(&mut self) {
        self.end_hold();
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
