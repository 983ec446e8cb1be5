//! The disk that a benchmark node sees.
//!
//! Invariant: a real write may be durable at once, so stalls and delays precede it. If the workload
//! has a `power_loss`, writes stay in process memory until they are synced and are lost with it.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};

use rustix::io::Errno;
use zinc_flux::storage::{FileSystem, ReadableFile, RealFileSystem, SECTOR_BYTES, WritableFile};
use zinc_flux_workload::Plan;
use zinc_flux_workload::file::FaultKind;

use super::environment::NodeConditions;
use super::restore_point::RestorePoint;

/// A real data directory with injected faults.
#[derive(Clone)]
pub struct FaultyDisk {
    file_system: RealFileSystem,
    data_directory: PathBuf,
    conditions: Arc<NodeConditions>,
    buffers_writes: bool,
    /// Every change holds the read lock, so that a new restore point captures one instant.
    restore_points: Arc<RwLock<Vec<RestorePoint>>>,
}

impl FaultyDisk {
    pub fn new(plan: &Plan, data_directory: &Path, conditions: Arc<NodeConditions>) -> Self {
        Self {
            file_system: RealFileSystem::new(data_directory),
            data_directory: data_directory.to_owned(),
            conditions,
            buffers_writes: plan
                .workload
                .faults
                .iter()
                .any(|fault| matches!(fault.kind, FaultKind::PowerLoss { .. })),
            restore_points: Arc::default(),
        }
    }

    /// Maintains exactly the restore points in `directories` from now on.
    pub fn set_restore_points(&self, directories: &[PathBuf]) -> io::Result<()> {
        let mut restore_points = self
            .restore_points
            .write()
            .unwrap_or_else(PoisonError::into_inner);
        let opened = directories
            .iter()
            .map(|directory| RestorePoint::open(directory, &self.data_directory));
        let previous = std::mem::replace(&mut *restore_points, opened.collect::<io::Result<_>>()?);
        drop(restore_points);
        let released = previous
            .into_iter()
            .filter(|restore_point| !directories.contains(&restore_point.directory));
        released
            .map(|restore_point| restore_point.directory)
            .try_for_each(fs::remove_dir_all)
    }

    fn lock_restore_points(&self) -> RwLockReadGuard<'_, Vec<RestorePoint>> {
        self.restore_points
            .read()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

impl FileSystem for FaultyDisk {
    fn lock_directory(&self) -> io::Result<Box<dyn Send>> {
        self.file_system.lock_directory()
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.file_system.list_files()
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        self.file_system.read_file(name)
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>> {
        let _guard = self.lock_restore_points();
        Ok(Box::new(FaultyFile {
            file: self.file_system.open_file(name)?,
            inode: fs::metadata(self.data_directory.join(name))?.ino(),
            disk: self.clone(),
            buffered_writes: Vec::new(),
            is_sync_delayed: false,
        }))
    }

    fn open_reader(&self, name: &str) -> io::Result<Box<dyn ReadableFile>> {
        self.file_system.open_reader(name)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let _guard = self.lock_restore_points();
        self.file_system.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let _guard = self.lock_restore_points();
        self.file_system.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        std::thread::sleep(self.conditions.wait_for_disk().added_sync_latency);
        self.file_system.sync_directory()
    }

    fn spawn_task(&self, task: Box<dyn FnOnce() + Send>) -> io::Result<()> {
        self.file_system.spawn_task(task)
    }
}

struct BufferedWrite {
    offset: u64,
    /// The data starts at `padding_bytes`, which is a sector-aligned address.
    buffer: Vec<u8>,
    padding_bytes: usize,
}

struct FaultyFile {
    file: Box<dyn WritableFile>,
    inode: u64,
    disk: FaultyDisk,
    buffered_writes: Vec<BufferedWrite>,
    /// Whether the added latency of the next sync has already passed.
    is_sync_delayed: bool,
}

impl FaultyFile {
    fn write_to_disk(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let restore_points = self.disk.lock_restore_points();
        for restore_point in restore_points.iter() {
            restore_point.save_range(self.inode, offset, data.len())?;
        }
        self.file.write_at(offset, data)
    }

    fn flush_buffered_writes(&mut self) -> io::Result<()> {
        (std::mem::take(&mut self.buffered_writes).iter()).try_for_each(|write| {
            self.write_to_disk(write.offset, &write.buffer[write.padding_bytes..])
        })
    }
}

impl WritableFile for FaultyFile {
    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let condition = self.disk.conditions.wait_for_disk();
        if condition.is_full {
            return Err(Errno::NOSPC.into());
        }
        if !std::mem::replace(&mut self.is_sync_delayed, true) {
            std::thread::sleep(condition.added_sync_latency);
        }
        if !self.disk.buffers_writes {
            return self.write_to_disk(offset, data);
        }
        let mut buffer = Vec::<u8>::with_capacity(SECTOR_BYTES + data.len());
        let padding_bytes = buffer.as_ptr().align_offset(SECTOR_BYTES);
        buffer.resize(padding_bytes, 0);
        buffer.extend_from_slice(data);
        self.buffered_writes.push(BufferedWrite {
            offset,
            buffer,
            padding_bytes,
        });
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.is_sync_delayed = false;
        self.flush_buffered_writes()?;
        self.file.sync()
    }
}

impl Drop for FaultyFile {
    fn drop(&mut self) {
        if let Err(error) = self.flush_buffered_writes() {
            tracing::error!(%error, inode = self.inode, "cannot flush the buffered writes of a closed file");
        }
    }
}
