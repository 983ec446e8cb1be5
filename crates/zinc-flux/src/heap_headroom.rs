//! Takes the page faults of a growing heap on a background thread.
//!
//! The first write to a huge page takes about 10 ms on a virtual machine whose memory is backed on
//! demand, and a handover could wait for several under the nodes' locks. See `journal/handover.md`.

use std::hint::black_box;
use std::time::Duration;
use std::{io, thread};

const PREFAULT_INTERVAL: Duration = Duration::from_secs(1);
/// A block of this size occupies one of the 512 KiB pages in which mimalloc stores cell columns.
const BLOCK_BYTES: usize = 500 << 10;
const BLOCK_COUNT: usize = 12;
/// One block in this many stays allocated, so that the allocator releases none of the huge pages.
const RETAINED_BLOCK_INTERVAL: usize = 3;

/// Starts a thread that keeps about 4 MiB of the heap free and resident until the process exits.
///
/// Call it once, and only with `mimalloc` as the global allocator. It adds about 7 MB to the
/// process, and shortens the slowest handovers where huge pages fault slowly.
pub fn spawn_heap_prefault_thread() -> io::Result<()> {
    let builder = thread::Builder::new().name("flux-prefault".to_owned());
    let prefault_forever = || {
        loop {
            let _retained_blocks = prefault_blocks();
            thread::sleep(PREFAULT_INTERVAL);
        }
    };
    builder.spawn(prefault_forever).map(drop)
}

/// Writes to the blocks that the allocator would use next, and frees all but those it returns.
fn prefault_blocks() -> Vec<Vec<u8>> {
    let allocate_block = |_| {
        let mut block = Vec::with_capacity(BLOCK_BYTES);
        // One write faults in a whole huge page. Small pages are fast enough to fault on demand.
        block.push(1);
        black_box(block)
    };
    let blocks: [_; BLOCK_COUNT] = std::array::from_fn(allocate_block);
    (blocks.into_iter().step_by(RETAINED_BLOCK_INTERVAL)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retains_at_most_2_mib_and_one_block_per_huge_page() {
        let blocks = prefault_blocks();
        let retained_bytes: usize = blocks.iter().map(Vec::capacity).sum();
        assert!(retained_bytes <= 2 << 20, "retained_bytes {retained_bytes}");
        assert!(blocks.len() >= (BLOCK_COUNT * BLOCK_BYTES).div_ceil(2 << 20));
    }
}
