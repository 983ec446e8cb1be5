//! Cache prefetch hints, and storage that keeps related data together.
//!
//! A node cycles through far more region state than its caches hold, so each tick finds its
//! counters in main memory. Requesting them together overlaps misses that would otherwise be serial.

mod arena;

pub use arena::RecordArena;

/// The size of a cache line.
pub const CACHE_LINE_BYTES: usize = 64;
/// The hardware prefetcher handles the remainder of a longer slice, if it is used at all.
const MAX_PREFETCH_BYTES: usize = 4 << 10;
const MAX_LOADED_BYTES: usize = 256 << 10;

/// Starts loading `item` into the cache. It has no observable effect.
#[inline(always)]
pub fn prefetch_item(item: &u64) {
    prefetch_line(std::ptr::from_ref(item).addr());
}

/// Loads all of `values` into the cache. Sequential loads engage the hardware prefetcher, which
/// costs less per cache line than hints do.
#[inline]
pub fn load_values(values: &[u64]) {
    let (lines, _) = values.as_chunks::<{ CACHE_LINE_BYTES / size_of::<u64>() }>();
    std::hint::black_box(lines.iter().fold(0, |bits, line| bits | line[0]));
}

/// Loads the part of `bytes` that [`prefetch_slice`] leaves out, up to a size that stays cached.
#[inline]
pub fn load_remainder(bytes: &[u8]) {
    let remainder = bytes.iter().take(MAX_LOADED_BYTES).skip(MAX_PREFETCH_BYTES);
    let lines = remainder.step_by(CACHE_LINE_BYTES);
    std::hint::black_box(lines.fold(0, |bits, byte| bits | byte));
}

/// Starts loading the fields of `value`, but not what they point to. It has no observable effect.
#[inline(always)]
pub fn prefetch_struct<T>(value: &T) {
    prefetch_slice(std::slice::from_ref(value));
}

/// Like [`prefetch_struct`], for a small `value`. It has no branch, whose misprediction would keep the
/// misses of a loop from overlapping.
#[inline(always)]
pub fn prefetch_small_struct<T>(value: &T) {
    let start = std::ptr::from_ref(value).addr();
    for line_index in 0..size_of::<T>().div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(start + line_index * CACHE_LINE_BYTES);
    }
    if align_of::<T>() < CACHE_LINE_BYTES {
        prefetch_line(start + size_of::<T>().saturating_sub(1));
    }
}

/// Starts loading the memory of the next `count` items that `items` will hold without growing.
#[inline(always)]
pub fn prefetch_spare_capacity<T>(items: &Vec<T>, count: usize) {
    let count = count.min(items.capacity() - items.len());
    prefetch_bytes(items.as_ptr_range().end.addr(), count * size_of::<T>());
}

/// Starts loading the beginning of `items` into the cache. It has no observable effect.
#[inline(always)]
pub fn prefetch_slice<T>(items: &[T]) {
    prefetch_bytes(items.as_ptr().addr(), size_of_val(items));
}

/// Starts loading `byte_count` bytes at the address `start`, which need not be valid.
#[inline(always)]
pub fn prefetch_bytes(start: usize, byte_count: usize) {
    let byte_count = byte_count.min(MAX_PREFETCH_BYTES);
    // An empty vector has an unmapped address, whose page table walk is never cached.
    let misalignment = start % CACHE_LINE_BYTES * usize::from(byte_count > 0);
    (start - misalignment..start + byte_count)
        .step_by(CACHE_LINE_BYTES)
        .for_each(prefetch_line);
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn prefetch_line(address: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch never faults, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address)) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: usize) {}
