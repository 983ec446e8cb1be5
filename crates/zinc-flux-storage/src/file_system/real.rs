//! The operating system's file system.
//!
//! Invariant: `sync` returns only after the data is on stable storage. On Linux a segment is opened
//! with `O_DIRECT | O_DSYNC`, so that one system call both writes and syncs. Where direct I/O is
//! unsupported, writes are buffered and `sync` flushes them. While the directory is locked, no
//! operation reaches another one, whatever becomes of its path.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{self, Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::{process, thread};

use super::{FileSystem, ReadableFile, WritableFile};

/// A data directory on disk.
#[derive(Clone, Debug)]
pub struct RealFileSystem {
    directory: PathBuf,
    /// The canonical path of the latest lock, and the descriptor that holds it.
    lock: Arc<Mutex<(PathBuf, Weak<File>)>>,
}

impl RealFileSystem {
    /// Refers to `directory`, which is created with mode 0700 when it is first locked.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            lock: Arc::default(),
        }
    }

    /// Returns the path of the locked directory, which depends on neither the working directory nor a
    /// symbolic link. It fails if another directory has taken that path.
    fn resolve_directory(&self) -> io::Result<PathBuf> {
        let (path, lock) = (self.lock.lock().unwrap_or_else(PoisonError::into_inner)).clone();
        let Some(lock) = lock.upgrade() else {
            return Ok(self.directory.clone());
        };
        let (current, locked) = (fs::metadata(&path)?, lock.metadata()?);
        if (current.dev(), current.ino()) != (locked.dev(), locked.ino()) {
            let message = format!("{} was replaced while it was locked", path.display());
            return Err(io::Error::other(message));
        }
        Ok(path)
    }

    #[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
    fn open_direct_file(
        &self,
        name: &str,
        syncs_on_write: bool,
    ) -> io::Result<Box<dyn WritableFile>> {
        let path = self.resolve_directory()?.join(name);
        let mut options = OpenOptions::new();
        options.write(true).create(true).truncate(false).mode(0o600);
        #[cfg(target_os = "linux")]
        match options
            .clone()
            .custom_flags(libc::O_DIRECT | if syncs_on_write { libc::O_DSYNC } else { 0 })
            .open(&path)
        {
            Err(error) if error.raw_os_error() == Some(libc::EINVAL) => {}
            result => return Ok(Box::new(RealFile::new(result?, syncs_on_write))),
        }
        Ok(Box::new(RealFile::new(options.open(&path)?, false)))
    }
}

/// Unlocks its directory when it is dropped. Closing the descriptor would not, while a child process
/// has a copy of it.
struct DirectoryLock {
    directory: Arc<File>,
    /// A forked process must not release the lock of its parent.
    process_id: u32,
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        if self.process_id == process::id() {
            // After a failure, closing the last copy releases the lock.
            let _ = self.directory.unlock();
        }
    }
}

/// Creates `directory` and its missing ancestors, and syncs the parent of each.
fn create_directory(directory: &Path) -> io::Result<()> {
    let Some(parent) = directory.parent().filter(|_| !directory.exists()) else {
        return Ok(());
    };
    create_directory(parent)?;
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)?;
    File::open(parent)?.sync_all()
}

impl FileSystem for RealFileSystem {
    fn lock_directory(&self) -> io::Result<Box<dyn Send>> {
        create_directory(&path::absolute(&self.directory)?)?;
        let path = self.directory.canonicalize()?;
        let directory = Arc::new(File::open(&path)?);
        directory.try_lock()?;
        *self.lock.lock().unwrap_or_else(PoisonError::into_inner) =
            (path, Arc::downgrade(&directory));
        Ok(Box::new(DirectoryLock {
            directory,
            process_id: process::id(),
        }))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(self.resolve_directory()?)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        fs::read(self.resolve_directory()?.join(name))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>> {
        self.open_direct_file(name, true)
    }

    fn open_bulk_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>> {
        self.open_direct_file(name, false)
    }

    fn open_reader(&self, name: &str) -> io::Result<Box<dyn ReadableFile>> {
        Ok(Box::new(File::open(self.resolve_directory()?.join(name))?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let directory = self.resolve_directory()?;
        fs::rename(directory.join(old_name), directory.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.resolve_directory()?.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        let path = self.resolve_directory()?;
        let lock = (self.lock.lock().unwrap_or_else(PoisonError::into_inner).1).upgrade();
        // The process may have no descriptor besides that of the lock.
        match lock {
            Some(directory) => directory.sync_all(),
            None => File::open(path)?.sync_all(),
        }
    }

    fn spawn_task(&self, task: Box<dyn FnOnce() + Send>) -> io::Result<()> {
        thread::Builder::new()
            .name("wal-segments".to_owned())
            .spawn(task)
            .map(drop)
    }
}

impl ReadableFile for File {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }
}

struct RealFile {
    file: File,
    syncs_on_write: bool,
    needs_sync: bool,
}

impl RealFile {
    fn new(file: File, syncs_on_write: bool) -> Self {
        // A killed process may have left unsynced data in the file.
        Self {
            file,
            syncs_on_write,
            needs_sync: true,
        }
    }
}

impl WritableFile for RealFile {
    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.needs_sync |= !self.syncs_on_write;
        self.file.write_all_at(data, offset)
    }

    fn sync(&mut self) -> io::Result<()> {
        if self.needs_sync {
            self.file.sync_data()?;
            self.needs_sync = false;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn releases_the_lock_although_a_child_process_has_its_descriptor() {
        let directory = tempfile::tempdir().unwrap();
        let file_system = RealFileSystem::new(directory.path());
        let lock = file_system.lock_directory().unwrap();
        let descriptor = file_system.lock.lock().unwrap().1.upgrade();
        // Like a fork, this shares the open file description.
        let _inherited_descriptor = descriptor.unwrap().try_clone().unwrap();
        let lock_again = || RealFileSystem::new(directory.path()).lock_directory();
        assert!(lock_again().is_err());
        drop(lock);
        lock_again().unwrap();
    }
}
