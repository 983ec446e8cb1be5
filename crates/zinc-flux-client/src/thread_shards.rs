//! A value per group of threads, so that threads do not contend for one lock.

use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;

/// Further threads share the shards of earlier ones.
const SHARD_COUNT: usize = 32;

static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static SHARD_INDEX: usize = THREAD_COUNT.fetch_add(1, Ordering::Relaxed) % SHARD_COUNT;
}

/// It has its cache lines to itself.
#[derive(Default)]
#[repr(align(128))]
struct Shard<T>(Mutex<T>);

#[derive(Default)]
pub(crate) struct ThreadShards<T>(Box<[Shard<T>; SHARD_COUNT]>);

/// Returns the index of the calling thread's shard.
#[inline]
pub(crate) fn get_shard_index() -> usize {
    SHARD_INDEX.with(|index| *index)
}

impl<T> ThreadShards<T> {
    #[inline]
    pub fn get_shard(&self, index: usize) -> &Mutex<T> {
        &self.0[index].0
    }
}
