//! The source of zero-filling writes.
//!
//! Invariant: the mapping is never written, so the kernel backs it with its shared zero page. That
//! takes no memory, and as a huge page it reaches the device without being pinned in 4 KiB pieces.

use std::io;
use std::sync::OnceLock;

use memmap2::Mmap;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Returns one huge page of zeros, aligned to its size.
pub(crate) fn get_zeros() -> io::Result<&'static [u8; HUGE_PAGE_BYTES]> {
    static MAPPING: OnceLock<Mmap> = OnceLock::new();
    let mapping = match MAPPING.get() {
        Some(mapping) => mapping,
        None => {
            let mapping = map_zeros()?;
            MAPPING.get_or_init(|| mapping)
        }
    };
    let start = mapping.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
    Ok(mapping[start..]
        .first_chunk()
        .expect("the mapping contains an aligned huge page"))
}

fn map_zeros() -> io::Result<Mmap> {
    let mapping = memmap2::MmapMut::map_anon(2 * HUGE_PAGE_BYTES)?.make_read_only()?;
    // A kernel without transparent huge pages refuses, and uses small pages.
    #[cfg(target_os = "linux")]
    let _ = mapping.advise(memmap2::Advice::HugePage);
    Ok(mapping)
}
