//! Cache prefetch hints.
//!
//! A node cycles through far more region state than its caches hold, so each tick finds its
//! counters in main memory. Requesting them together overlaps misses that would otherwise be serial.

pub(crate) const CACHE_LINE_BYTES: usize = 64;
/// The hardware prefetcher handles the remainder of a longer slice, if it is used at all.
const MAX_PREFETCH_BYTES: usize = 2 << 10;

/// Starts loading `item` into the cache. It has no observable effect.
#[inline(always)]
pub(crate) fn prefetch_item(item: &u64) {
    prefetch_line(std::ptr::from_ref(item).cast());
}

/// Starts loading the beginning of `items` into the cache. It has no observable effect.
#[inline(always)]
pub fn prefetch_slice<T>(items: &[T]) {
    let start = items.as_ptr().cast::<i8>();
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    let byte_count = misalignment + size_of_val(items).min(MAX_PREFETCH_BYTES);
    for offset in (0..byte_count).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_sub(misalignment).wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch never faults, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const i8) {}
