//! Bounds the number of unanswered commands.
//!
//! Invariant: a client has at most twice `max_count` unanswered commands, and only regions with few
//! of them can exceed `max_count`. A stalled or overloaded region thus blocks no other.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// Beyond the limit, a region may still hold the limit divided by this.
const RESERVE_DIVISOR: u64 = 64;
const NO_REGION: u64 = u64::MAX;

#[derive(Default)]
struct Counts {
    total: u64,
    by_region: FxHashMap<u32, u64>,
}

pub(crate) struct Capacity {
    max_count: u64,
    counts: Mutex<Counts>,
    /// The region that was last refused, until a permit is released. It changes only under the
    /// lock, and lets refusals skip the lock, on which they would stall the dispatcher.
    refused_region: AtomicU64,
}

/// The capacity of one command, for all its attempts.
pub(crate) struct Permit {
    capacity: Arc<Capacity>,
    region: u32,
}

impl Capacity {
    pub fn new(max_count: u32) -> Arc<Self> {
        Arc::new(Self {
            max_count: max_count.into(),
            counts: Mutex::default(),
            refused_region: AtomicU64::new(NO_REGION),
        })
    }

    pub fn acquire_permit(self: &Arc<Self>, region: u32) -> Option<Permit> {
        if self.refused_region.load(Ordering::Relaxed) == u64::from(region) {
            return None;
        }
        let mut counts = self.counts.lock();
        if counts.total >= self.max_count {
            let region_count = counts.by_region.get(&region).copied().unwrap_or(0);
            if region_count >= self.max_count / RESERVE_DIVISOR
                || counts.total >= 2 * self.max_count
            {
                (self.refused_region).store(region.into(), Ordering::Relaxed);
                return None;
            }
        }
        counts.total += 1;
        *counts.by_region.entry(region).or_default() += 1;
        Some(Permit {
            capacity: self.clone(),
            region,
        })
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut counts = self.capacity.counts.lock();
        (self.capacity.refused_region).store(NO_REGION, Ordering::Relaxed);
        counts.total -= 1;
        if let Entry::Occupied(mut count) = counts.by_region.entry(self.region) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_region_leaves_a_bounded_reserve_for_the_others() {
        let capacity = Capacity::new(128);
        let acquire_all =
            |region| Vec::from_iter(std::iter::from_fn(|| capacity.acquire_permit(region)));
        let permits = acquire_all(0);
        assert_eq!(permits.len(), 128);
        let reserves = Vec::from_iter((1..100).map(acquire_all));
        assert_eq!(reserves[0].len(), 2);
        assert_eq!(reserves.iter().map(Vec::len).sum::<usize>(), 128);
        drop((permits, reserves));
        assert!(capacity.acquire_permit(99).is_some());
        assert_eq!(acquire_all(1).len(), 128);
    }
}
