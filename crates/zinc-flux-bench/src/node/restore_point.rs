//! Earlier states of a data directory, for `disk_rollback`.
//!
//! Invariant: a restore point holds a hard link to each file, the file's length, and an undo log of
//! the ranges overwritten since. A range is logged before it is overwritten, so the state can be
//! restored after a kill at any instant, and creating the restore point copies no data.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use serde::{Deserialize, Serialize};

use crate::framing::{drain_messages, write_message};

const FILES_DIRECTORY: &str = "files";
const UNDO_LOG_FILE: &str = "undo-log";
/// Written last: the restore point exists once this file does.
const LENGTHS_FILE: &str = "lengths.json";

#[derive(Serialize, Deserialize)]
struct UndoRecord {
    inode: u64,
    offset: u64,
    data: bytes::Bytes,
}

/// An open restore point.
pub struct RestorePoint {
    pub directory: PathBuf,
    /// Each linked file and its original length, by inode number.
    files: BTreeMap<u64, (File, u64)>,
    undo_log: Mutex<File>,
}

fn read_lengths(directory: &Path) -> io::Result<BTreeMap<PathBuf, u64>> {
    Ok(serde_json::from_slice(&fs::read(
        directory.join(LENGTHS_FILE),
    )?)?)
}

/// Deletes `directory` with its contents, if it exists.
pub fn remove_directory(directory: &Path) -> io::Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

fn link_files(directory: &Path, data_directory: &Path) -> io::Result<BTreeMap<PathBuf, u64>> {
    remove_directory(directory)?;
    fs::create_dir_all(directory.join(FILES_DIRECTORY))?;
    fs::create_dir_all(data_directory)?;
    let mut lengths = BTreeMap::new();
    for entry in fs::read_dir(data_directory)? {
        let entry = entry?;
        fs::hard_link(
            entry.path(),
            directory.join(FILES_DIRECTORY).join(entry.file_name()),
        )?;
        lengths.insert(entry.file_name().into(), entry.metadata()?.len());
    }
    fs::write(directory.join(LENGTHS_FILE), serde_json::to_vec(&lengths)?)?;
    Ok(lengths)
}

impl RestorePoint {
    /// Returns whether `directory` holds a complete restore point.
    pub fn exists(directory: &Path) -> bool {
        read_lengths(directory).is_ok()
    }

    /// Opens the restore point in `directory`, or creates it from `data_directory`, which must not
    /// change during the call.
    pub fn open(directory: &Path, data_directory: &Path) -> io::Result<Self> {
        let mut files = BTreeMap::new();
        for (name, length) in
            read_lengths(directory).or_else(|_| link_files(directory, data_directory))?
        {
            let file = File::options()
                .read(true)
                .write(true)
                .open(directory.join(FILES_DIRECTORY).join(name))?;
            // Each direct write invalidates cached pages, so read-ahead would only add latency.
            #[cfg(target_os = "linux")]
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random)?;
            files.insert(file.metadata()?.ino(), (file, length));
        }
        let undo_log = File::options()
            .append(true)
            .create(true)
            .open(directory.join(UNDO_LOG_FILE))?;
        let restore_point = Self {
            directory: directory.to_owned(),
            files,
            undo_log: Mutex::new(undo_log),
        };
        restore_point.recover_undo_log()?;
        Ok(restore_point)
    }

    /// Logs the current contents of a range that is about to be overwritten.
    pub fn save_range(&self, inode: u64, offset: u64, byte_count: usize) -> io::Result<()> {
        let Some((file, length)) = self
            .files
            .get(&inode)
            .filter(|(_, length)| offset < *length)
        else {
            return Ok(());
        };
        let mut data = vec![0; byte_count.min((length - offset) as usize)];
        file.read_exact_at(&mut data, offset)?;
        let undo_log = self.undo_log.lock().unwrap_or_else(PoisonError::into_inner);
        write_message(
            &*undo_log,
            &UndoRecord {
                inode,
                offset,
                data: data.into(),
            },
        )
    }

    /// Reads the undo log, and removes the partial record that a kill may have left at its end.
    fn recover_undo_log(&self) -> io::Result<Vec<UndoRecord>> {
        let mut buffer = fs::read(self.directory.join(UNDO_LOG_FILE))?;
        let (file_length, mut records) = (buffer.len(), Vec::new());
        drain_messages(&mut buffer, |record| records.push(record))?;
        let undo_log = self.undo_log.lock().unwrap_or_else(PoisonError::into_inner);
        undo_log.set_len((file_length - buffer.len()) as u64)?;
        Ok(records)
    }

    /// Replaces `data_directory`, whose node is stopped, with the retained state.
    ///
    /// The files are copied, because other restore points may link to the same inodes.
    pub fn restore_directory(&self, data_directory: &Path) -> io::Result<()> {
        let records = self.recover_undo_log()?;
        remove_directory(data_directory)?;
        fs::create_dir(data_directory)?;
        for (name, length) in read_lengths(&self.directory)? {
            let (source, destination) = (
                self.directory.join(FILES_DIRECTORY).join(&name),
                data_directory.join(&name),
            );
            fs::copy(&source, &destination)?;
            let (inode, file) = (
                fs::metadata(source)?.ino(),
                File::options().write(true).open(destination)?,
            );
            for record in records.iter().rev().filter(|record| record.inode == inode) {
                file.write_all_at(&record.data, record.offset)?;
            }
            file.set_len(length)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restores_overwritten_extended_renamed_and_deleted_files() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        let (data_directory, directory) = (root.path().join("data"), root.path().join("restore"));
        fs::create_dir(&data_directory)?;
        fs::write(data_directory.join("first"), "abcdef")?;
        fs::write(data_directory.join("second"), "xyz")?;
        let restore_point = RestorePoint::open(&directory, &data_directory)?;

        let file = File::options()
            .write(true)
            .open(data_directory.join("first"))?;
        for (offset, data) in [(1, "12"), (2, "3456789"), (8, "0")] {
            restore_point.save_range(file.metadata()?.ino(), offset, data.len())?;
            file.write_all_at(data.as_bytes(), offset)?;
        }
        fs::rename(data_directory.join("first"), data_directory.join("third"))?;
        fs::remove_file(data_directory.join("second"))?;

        RestorePoint::open(&directory, &data_directory)?.restore_directory(&data_directory)?;
        assert_eq!(fs::read_to_string(data_directory.join("first"))?, "abcdef");
        assert_eq!(fs::read_to_string(data_directory.join("second"))?, "xyz");
        assert_eq!(fs::read_dir(&data_directory)?.count(), 2);
        Ok(())
    }
}
