//! A mutex that some threads acquire in order.
//!
//! [`Mutex`] is not fair: a thread that unlocks it and locks it again usually overtakes one that
//! sleeps. An I/O thread with a series of long steps would so keep the other from passing packets
//! and finished syncs to the node, until its peers suspect it.

use std::sync::{LockResult, Mutex, MutexGuard, TryLockError};

pub(crate) struct TurnstileMutex<T> {
    value: Mutex<T>,
    /// Held by the thread that waits in `lock_in_order`.
    turnstile: Mutex<()>,
}

impl<T> TurnstileMutex<T> {
    pub fn new(value: T) -> Self {
        Self {
            value: Mutex::new(value),
            turnstile: Mutex::new(()),
        }
    }

    /// May overtake any waiting thread.
    pub fn lock(&self) -> LockResult<MutexGuard<'_, T>> {
        self.value.lock()
    }

    /// Never overtakes the thread that [`has_ordered_waiter`](Self::has_ordered_waiter) reports.
    pub fn lock_in_order(&self) -> LockResult<MutexGuard<'_, T>> {
        let _turn = self.turnstile.lock();
        self.value.lock()
    }

    /// Returns whether a thread waits in [`lock_in_order`](Self::lock_in_order).
    pub fn has_ordered_waiter(&self) -> bool {
        matches!(self.turnstile.try_lock(), Err(TryLockError::WouldBlock))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relocking_thread_does_not_overtake_a_waiter() {
        let mutex = TurnstileMutex::new(0);
        for round in 1..=100 {
            let guard = mutex.lock_in_order().unwrap();
            assert!(!mutex.has_ordered_waiter());
            std::thread::scope(|scope| {
                scope.spawn(|| *mutex.lock_in_order().unwrap() = round);
                while !mutex.has_ordered_waiter() {
                    std::thread::yield_now();
                }
                drop(guard);
                assert_eq!(*mutex.lock_in_order().unwrap(), round);
            });
        }
    }
}
