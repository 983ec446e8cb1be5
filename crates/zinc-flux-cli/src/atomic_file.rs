//! Output files.
//!
//! Invariant: a file appears complete, synced and by default with mode 0600, or its path is left unchanged.

use std::fs::{File, Metadata};
use std::io::{BufWriter, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tempfile::NamedTempFile;

use crate::temporary_file::create_temporary_file;

/// The most that is written without a sync. One sync of gigabytes would stall the log of a node on the same disk.
const MAX_UNSYNCED_BYTES: usize = 4 << 20;

/// A file that replaces its destination on [`AtomicFile::commit_file`]. Dropping it discards it.
pub struct AtomicFile {
    writer: BufWriter<NamedTempFile>,
    directory: PathBuf,
    path: PathBuf,
    unsynced_bytes: usize,
}

impl AtomicFile {
    pub fn create(path: &Path) -> Result<Self> {
        ensure!(
            path.is_file() || !path.exists(),
            "{} is not a regular file",
            path.display()
        );
        // A symbolic link keeps pointing at the new contents.
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let directory = path.with_file_name("");
        let file = create_temporary_file(&directory).with_context(|| format_write_error(&path))?;
        Ok(Self {
            writer: BufWriter::new(file),
            directory,
            path,
            unsynced_bytes: 0,
        })
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        for part in bytes.chunks(MAX_UNSYNCED_BYTES) {
            (self.writer.write_all(part)).with_context(|| format_write_error(&self.path))?;
            self.unsynced_bytes += part.len();
            if self.unsynced_bytes >= MAX_UNSYNCED_BYTES {
                self.sync_file()?;
            }
        }
        Ok(())
    }

    pub fn write_json(&mut self, value: &impl Serialize) -> Result<()> {
        self.write_bytes(&serde_json::to_vec_pretty(value)?)?;
        self.write_bytes(b"\n")
    }

    /// Sets the mode of `metadata`, and its group and owner as far as this process may assign them.
    pub fn copy_permissions(&self, metadata: &Metadata) -> Result<()> {
        let file = self.writer.get_ref().as_file();
        _ = fchown(file, None, Some(metadata.gid()));
        _ = fchown(file, Some(metadata.uid()), None);
        (file.set_permissions(metadata.permissions()))
            .with_context(|| format_write_error(&self.path))
    }

    /// Makes the contents durable, so that only the renaming in `commit_file` can still fail.
    pub fn sync_file(&mut self) -> Result<()> {
        self.unsynced_bytes = 0;
        (self
            .writer
            .flush()
            .and_then(|()| self.writer.get_ref().as_file().sync_all()))
        .with_context(|| format_write_error(&self.path))
    }

    pub fn commit_file(self) -> Result<()> {
        let persist_file = || {
            let file = self.writer.into_inner()?;
            file.as_file().sync_all()?;
            file.persist(&self.path)?;
            File::open(&self.directory)?.sync_all()
        };
        persist_file().with_context(|| format_write_error(&self.path))
    }
}

pub fn write_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    let mut file = AtomicFile::create(path)?;
    file.write_json(value)?;
    file.commit_file()
}

fn format_write_error(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
