//! The file operations that the log and the blob store need, on one flat directory.
//!
//! Invariant: callers assume durability only after `sync` (contents) and `sync_directory` (names).

mod aligned_buffer;
mod real;
mod simulated;
mod zeros;

use std::io;

pub(crate) use aligned_buffer::AlignedBuffer;
pub use real::RealFileSystem;
pub use simulated::{DiskImage, SimulatedFileSystem};
pub(crate) use zeros::get_zeros;

/// The smallest alignment of a write's offset, length and memory address.
pub const SECTOR_BYTES: usize = 4096;
/// The largest sector size that a device may require.
pub(crate) const MAX_SECTOR_BYTES: usize = 64 << 10;

/// A node's data directory.
pub trait FileSystem: Send + Sync {
    /// Takes the exclusive lock until the guard is dropped; fails with `WouldBlock` if it is held.
    fn lock_directory(&self) -> io::Result<Box<dyn Send>>;
    /// Returns the names in the directory, sorted.
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Returns a file's contents.
    fn read_file(&self, name: &str) -> io::Result<Vec<u8>>;
    /// Opens a file for writing, creating it if necessary. Never truncates.
    fn open_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>>;
    /// Like [`open_file`](Self::open_file), for a file that is synced once, after many writes.
    fn open_bulk_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>> {
        self.open_file(name)
    }
    /// Opens a file that no longer changes. The default reads all of it into memory.
    fn open_reader(&self, name: &str) -> io::Result<Box<dyn ReadableFile>> {
        Ok(Box::new(self.read_file(name)?))
    }
    /// Renames a file, replacing `new_name`.
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    /// Removes a file.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes earlier creations, renames and removals durable.
    fn sync_directory(&self) -> io::Result<()>;
    /// Runs slow file operations off the commit path. A simulation runs `task` before returning.
    fn spawn_task(&self, task: Box<dyn FnOnce() + Send>) -> io::Result<()>;
}

/// An open file.
pub trait WritableFile: Send {
    /// Writes all of `data`. The offset, length and address are multiples of [`SECTOR_BYTES`].
    /// Fails with `InvalidInput` if the device requires a larger alignment.
    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()>;
    /// Makes the file's contents durable, including writes of earlier processes. After a failure,
    /// the affected writes may stay readable although no later sync makes them durable.
    fn sync(&mut self) -> io::Result<()>;
}

/// A file that is open for reads from any thread.
pub trait ReadableFile: Send + Sync {
    /// Returns the size of the file.
    fn get_size(&self) -> io::Result<u64>;
    /// Fills `buffer` from `offset`. Neither needs an alignment.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
}

impl ReadableFile for Vec<u8> {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        io::Read::read_exact(&mut self.get(offset as usize..).unwrap_or_default(), buffer)
    }
}

/// Returns the smallest write that `file` accepts. It overwrites one sector at or after
/// `end_offset`, behind which the file holds no live data.
pub(crate) fn measure_sector_bytes(
    file: &mut dyn WritableFile,
    end_offset: u64,
) -> io::Result<usize> {
    let mut sector_bytes = SECTOR_BYTES;
    loop {
        let offset = end_offset.next_multiple_of(sector_bytes as u64);
        match file.write_at(offset, &get_zeros()?[..sector_bytes]) {
            Err(error)
                if error.kind() == io::ErrorKind::InvalidInput
                    && sector_bytes < MAX_SECTOR_BYTES =>
            {
                sector_bytes *= 2;
            }
            result => return result.map(|()| sector_bytes),
        }
    }
}
