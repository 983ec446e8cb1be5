//! A byte stream from one process to another through shared memory, without system calls.
//!
//! Invariant: the reader can read every byte of a finished write, even if the writer is then killed.
//! The file holds two counters and a circular buffer. Only the writer accesses the buffer's free
//! part, only the reader its filled part, and each hands bytes over by raising its counter.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use memmap2::MmapRaw;

/// How often a writer checks whether a full buffer has room again.
const FULL_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The numbers of bytes transferred so far.
#[repr(C, align(64))]
struct Header {
    written_bytes: AtomicU64,
    read_bytes: AtomicU64,
}

struct Ring {
    mapping: MmapRaw,
    capacity: usize,
}

impl Ring {
    fn map_file(file: &File) -> io::Result<Self> {
        let mapping = MmapRaw::map_raw(file)?;
        match mapping.len().saturating_sub(size_of::<Header>()) {
            0 => Err(io::Error::other(format!(
                "a file of {} bytes is too short for a ring",
                mapping.len()
            ))),
            capacity => Ok(Self { mapping, capacity }),
        }
    }

    fn get_header(&self) -> &Header {
        // SAFETY: the mapping is page-aligned and longer than a header, which has only atomics.
        unsafe { &*self.mapping.as_ptr().cast() }
    }

    /// Returns the contiguous memory that holds the first of the stream's `positions`.
    fn get_chunk(&self, positions: Range<u64>) -> *mut [u8] {
        let offset = (positions.start % self.capacity as u64) as usize;
        let length = ((positions.end - positions.start) as usize).min(self.capacity - offset);
        let start = (self.mapping.as_mut_ptr()).wrapping_add(size_of::<Header>() + offset);
        std::ptr::slice_from_raw_parts_mut(start, length)
    }
}

/// The reading end.
pub struct RingReader(Ring);

impl RingReader {
    /// Creates a ring of `capacity` bytes, and the file for its only [`RingWriter`].
    pub fn create(capacity: usize) -> io::Result<(Self, File)> {
        let file = create_memory_file()?;
        file.set_len((size_of::<Header>() + capacity) as u64)?;
        Ok((Self(Ring::map_file(&file)?), file))
    }

    /// Appends the available bytes to `buffer`, without blocking.
    pub fn read_available(&mut self, buffer: &mut Vec<u8>) {
        let header = self.0.get_header();
        let mut position = header.read_bytes.load(Ordering::Relaxed);
        let end_position = header.written_bytes.load(Ordering::Acquire);
        while position < end_position {
            // SAFETY: the chunk is in the mapping, and the writer does not change unread bytes.
            let chunk = unsafe { &*self.0.get_chunk(position..end_position) };
            buffer.extend_from_slice(chunk);
            position += chunk.len() as u64;
        }
        header.read_bytes.store(position, Ordering::Release);
    }
}

/// The writing end.
pub struct RingWriter(Ring);

impl RingWriter {
    /// Maps the `file` that [`RingReader::create`] returned.
    pub fn open(file: &File) -> io::Result<Self> {
        Ring::map_file(file).map(Self)
    }

    /// Writes all of `bytes`, and blocks while the buffer is full.
    pub fn write_bytes(&mut self, mut bytes: &[u8]) {
        let header = self.0.get_header();
        let mut position = header.written_bytes.load(Ordering::Relaxed);
        while !bytes.is_empty() {
            let free_end = header.read_bytes.load(Ordering::Acquire) + self.0.capacity as u64;
            if position == free_end {
                std::thread::sleep(FULL_POLL_INTERVAL);
                continue;
            }
            let end_position = free_end.min(position + bytes.len() as u64);
            // SAFETY: the chunk is in the mapping, and the reader does not access free bytes.
            let chunk = unsafe { &mut *self.0.get_chunk(position..end_position) };
            chunk.copy_from_slice(&bytes[..chunk.len()]);
            bytes = &bytes[chunk.len()..];
            position += chunk.len() as u64;
            header.written_bytes.store(position, Ordering::Release);
        }
    }
}

#[cfg(target_os = "linux")]
fn create_memory_file() -> io::Result<File> {
    Ok(rustix::fs::memfd_create("zinc-flux-ring", rustix::fs::MemfdFlags::CLOEXEC)?.into())
}

#[cfg(not(target_os = "linux"))]
fn create_memory_file() -> io::Result<File> {
    tempfile::tempfile()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delivers_writes_larger_and_smaller_than_the_capacity_in_order() {
        let (mut reader, file) = RingReader::create(61).unwrap();
        let expected: Vec<u8> = (0..5000).map(|index| (index % 251) as u8).collect();
        let mut received = Vec::new();
        std::thread::scope(|scope| {
            let writing_thread = scope.spawn(|| {
                let mut writer = RingWriter::open(&file).unwrap();
                let (head, tail) = expected.split_at(1000);
                writer.write_bytes(head);
                tail.chunks(17).for_each(|chunk| writer.write_bytes(chunk));
            });
            while !writing_thread.is_finished() {
                reader.read_available(&mut received);
                std::thread::yield_now();
            }
        });
        drop(file);
        reader.read_available(&mut received);
        assert_eq!(received, expected);
    }

    #[test]
    fn rejects_file_without_a_buffer() {
        let file = create_memory_file().unwrap();
        file.set_len(size_of::<Header>() as u64).unwrap();
        let error = RingWriter::open(&file).err().unwrap();
        assert_eq!(
            error.to_string(),
            "a file of 64 bytes is too short for a ring"
        );
    }
}
