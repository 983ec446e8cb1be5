//! The blobs of all of a node's replicas, in immutable pack files.
//!
//! Invariant: a blob is durable before a handle refers to its file, and stays so while a handle exists.
//! The store has no record of its own: a start reads each pack's index, and keeps what the log's
//! snapshots name. The log therefore remains the only commit point.

mod collection;
mod pack;
mod stored_blob;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use zinc_flux_blob::{Blob, BlobError, BlobReference};

use self::pack::{
    Pack, PackIndex, PackWriter, format_pack_name, is_temporary_name, measure_entry,
    parse_pack_name,
};
use self::stored_blob::{StoreSignals, StoredBlob};
use crate::error::{DATA_DIRECTORY, IoContext, is_process_error};
use crate::{FileSystem, IoError, ReadableFile, StorageConfig};

/// Further packs are opened for each read, so that the store's descriptors are bounded.
const MAX_OPEN_FILE_COUNT: usize = 128;
/// A larger blob is copied in parts of this size.
const COPY_BYTES: usize = 1 << 20;

/// The lock of a data directory, which the log's writer owns.
pub(crate) type DirectoryLock = Mutex<Box<dyn Send>>;

/// Why blobs were not written. Those that were in memory still are.
#[derive(Debug, thiserror::Error)]
pub enum BlobWriteError {
    /// A blob's only copy is unreadable.
    #[error(transparent)]
    Read(#[from] BlobError),
    /// A file system operation failed.
    #[error(transparent)]
    Io(#[from] IoError),
}

/// The size of a store, and its counters since it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlobStatistics {
    /// Pack files.
    pub pack_count: u64,
    /// Bytes of the blobs that are in use.
    pub live_bytes: u64,
    /// Bytes of all blobs in the files.
    pub stored_bytes: u64,
    /// Bytes written to files, including the copies of compactions.
    pub written_bytes: u64,
    /// Bytes of blobs that were read from files.
    pub read_bytes: u64,
    /// Blobs that a read has found damaged.
    pub damaged_blob_count: u64,
}

struct PackEntry {
    pack: Arc<Pack>,
    /// Includes blobs that have been dropped or have moved to another pack.
    blobs: Vec<(BlobReference, Weak<StoredBlob>)>,
    /// Whether the next start would not find the blobs, so that a compaction must move them.
    has_damaged_index: bool,
}

#[derive(Default)]
struct StoreIndex {
    blobs: FxHashMap<BlobReference, Weak<StoredBlob>>,
    packs: BTreeMap<u64, PackEntry>,
    next_pack_number: u64,
    /// The lowest number of a pack that the current round of verifications has not read.
    unverified_pack_number: u64,
    open_file_count: usize,
    written_bytes: u64,
    /// The blobs that were in the files at the start.
    recovered_blobs: Vec<Arc<StoredBlob>>,
}

struct SharedStore {
    file_system: Arc<dyn FileSystem>,
    directory_lock: Weak<DirectoryLock>,
    max_pack_bytes: u64,
    min_garbage_bytes: u64,
    /// No file operation runs under it, because a node takes it under its own lock.
    index: Mutex<StoreIndex>,
    signals: Arc<StoreSignals>,
    /// Held for a whole collection.
    collection_lock: Mutex<()>,
}

/// A handle to a node's blob store. Methods that return a `Result` wait for the disk.
#[derive(Clone)]
pub struct BlobStore {
    shared: Arc<SharedStore>,
    device_sector_bytes: usize,
}

impl BlobStore {
    /// Reads the index of each pack in `names`, and changes no file. An unreadable pack counts as empty.
    pub(crate) fn open(
        file_system: Arc<dyn FileSystem>,
        config: &StorageConfig,
        names: &[String],
        directory_lock: Weak<DirectoryLock>,
    ) -> Result<Self, IoError> {
        let store = Self {
            shared: Arc::new(SharedStore {
                file_system,
                directory_lock,
                max_pack_bytes: config.max_pack_bytes,
                min_garbage_bytes: config.min_garbage_bytes,
                index: Mutex::default(),
                signals: Arc::default(),
                collection_lock: Mutex::default(),
            }),
            device_sector_bytes: crate::file_system::MAX_SECTOR_BYTES,
        };
        let mut numbers = Vec::from_iter(names.iter().filter_map(|name| parse_pack_name(name)));
        numbers.sort_unstable();
        // A later copy of a blob replaces an earlier one, which may be damaged.
        for number in numbers {
            let name = format_pack_name(number);
            let file = store.shared.file_system.open_reader(&name);
            let (index, file) = match file.and_then(|file| Ok((PackIndex::read(&*file)?, file))) {
                Ok((index, file)) => (index, Some(file)),
                Err(error) if is_process_error(&error) => {
                    return Err(error).with_operation("read", &name);
                }
                Err(_) => (PackIndex::default(), None),
            };
            let blobs = store.add_pack(number, &index, file);
            let mut index = store.lock_index();
            index.recovered_blobs.extend(blobs);
            index.next_pack_number = number + 1;
        }
        Ok(store)
    }

    /// Prepares the first write: removes unfinished packs, and syncs the names of the others, which a
    /// killed process may not have done.
    pub(crate) fn enable_writes(
        &mut self,
        names: &[String],
        device_sector_bytes: usize,
    ) -> Result<(), IoError> {
        self.device_sector_bytes = device_sector_bytes;
        let file_system = &self.shared.file_system;
        let mut needs_sync = !self.lock_index().packs.is_empty();
        for name in names.iter().filter(|name| is_temporary_name(name)) {
            (file_system.remove_file(name)).with_operation("remove", name)?;
            needs_sync = true;
        }
        if needs_sync {
            (file_system.sync_directory()).with_operation("sync", DATA_DIRECTORY)?;
        }
        Ok(())
    }

    fn lock_index(&self) -> MutexGuard<'_, StoreIndex> {
        (self.shared.index.lock()).unwrap_or_else(PoisonError::into_inner)
    }

    /// Keeps the directory locked during a change, or fails if the node has stopped.
    fn retain_directory_lock(&self) -> Result<Arc<DirectoryLock>, IoError> {
        (self.shared.directory_lock.upgrade())
            .ok_or_else(|| io::Error::other("the log is closed"))
            .with_operation("write", DATA_DIRECTORY)
    }

    /// Makes a durable pack the location of each of its blobs, and returns them.
    fn add_pack(
        &self,
        number: u64,
        pack_index: &PackIndex,
        file: Option<Box<dyn ReadableFile>>,
    ) -> Vec<Arc<StoredBlob>> {
        let file = file.filter(|_| self.reserve_descriptor());
        let file_system = self.shared.file_system.clone();
        let pack = Arc::new(Pack::new(file_system, number, pack_index, file));
        let add_blob = |&(reference, offset): &(BlobReference, u64)| {
            let mut index = self.lock_index();
            let slot = index.blobs.entry(reference).or_default();
            if let Some(blob) = slot.upgrade() {
                drop(index);
                blob.set_location(pack.clone(), offset);
                return blob;
            }
            let signals = self.shared.signals.clone();
            let blob = Arc::new(StoredBlob::new(reference, pack.clone(), offset, signals));
            *slot = Arc::downgrade(&blob);
            blob
        };
        let blobs = Vec::from_iter(pack_index.entries.iter().map(add_blob));
        let entry = PackEntry {
            has_damaged_index: false,
            pack,
            blobs: Vec::from_iter(
                (blobs.iter()).map(|blob| (blob.reference, Arc::downgrade(blob))),
            ),
        };
        self.lock_index().packs.insert(number, entry);
        (self.shared.signals.needs_collection).store(true, Ordering::Release);
        blobs
    }

    fn reserve_descriptor(&self) -> bool {
        let mut index = self.lock_index();
        let is_available = index.open_file_count < MAX_OPEN_FILE_COUNT;
        index.open_file_count += usize::from(is_available);
        is_available
    }

    /// Writes one pack. `read_range` returns a part of the contents of the reference at an index.
    fn write_pack<E: From<IoError>>(
        &self,
        references: &[BlobReference],
        mut read_range: impl FnMut(usize, Range<usize>) -> Result<Bytes, E>,
    ) -> Result<Vec<Arc<StoredBlob>>, E> {
        let _directory_lock = self.retain_directory_lock()?;
        let number = {
            let mut index = self.lock_index();
            index.next_pack_number += 1;
            index.next_pack_number - 1
        };
        let file_system = &*self.shared.file_system;
        let mut writer =
            PackWriter::create(file_system, number, self.device_sector_bytes, references)?;
        for (index, &reference) in references.iter().enumerate() {
            for range in split_blob(reference) {
                writer.append_bytes(&read_range(index, range)?)?;
            }
        }
        let (pack_index, file_bytes) = writer.finish()?;
        self.lock_index().written_bytes += file_bytes;
        let file = file_system.open_reader(&format_pack_name(number)).ok();
        Ok(self.add_pack(number, &pack_index, file))
    }

    fn find_stored_blob(&self, reference: BlobReference) -> Option<Arc<StoredBlob>> {
        self.lock_index().blobs.get(&reference)?.upgrade()
    }

    /// Returns a handle to a durable blob, unless the store lacks it or knows it to be damaged.
    pub fn find_blob(&self, reference: BlobReference) -> Option<Blob> {
        let stored = (self.find_stored_blob(reference)).filter(|stored| !stored.is_damaged())?;
        Some(Blob::from_source(reference, stored))
    }

    /// Returns whether a read has found the stored copy of `blob` damaged, and no write has replaced it.
    pub fn is_damaged(&self, blob: &Blob) -> bool {
        (self.find_stored_blob(blob.get_reference())).is_some_and(|stored| stored.is_damaged())
    }

    /// Makes `blobs` durable and frees their memory. It writes only those that the store lacks or has
    /// found damaged, and returns their size. A damaged one that is not in memory stays damaged.
    pub fn write_blobs(&self, blobs: &[Blob]) -> Result<u64, BlobWriteError> {
        let (mut missing_blobs, mut duplicates) = (Vec::new(), Vec::new());
        let mut missing_references = FxHashSet::default();
        for blob in blobs {
            match self.find_stored_blob(blob.get_reference()) {
                Some(stored) if !stored.is_damaged() || blob.get_resident().is_none() => {
                    blob.set_source(stored)
                }
                _ if missing_references.insert(blob.get_reference()) => missing_blobs.push(blob),
                _ => duplicates.push(blob),
            }
        }
        let mut remaining_blobs = &missing_blobs[..];
        while !remaining_blobs.is_empty() {
            let references = remaining_blobs.iter().map(|blob| blob.get_reference());
            let references = self.take_pack_prefix(references);
            let (pack_blobs, remainder) = remaining_blobs.split_at(references.len());
            let stored_blobs = self.write_pack(&references, |index, range| {
                Ok::<_, BlobWriteError>(pack_blobs[index].read_range(range)?)
            })?;
            (pack_blobs.iter().zip(stored_blobs))
                .for_each(|(blob, stored)| blob.set_source(stored));
            remaining_blobs = remainder;
        }
        for blob in duplicates {
            let stored = self.find_stored_blob(blob.get_reference());
            blob.set_source(stored.expect("an equal blob of the caller keeps it alive"));
        }
        Ok(missing_blobs.iter().map(|blob| blob.len() as u64).sum())
    }

    /// Returns the first `references` that fill one pack.
    fn take_pack_prefix(
        &self,
        references: impl Iterator<Item = BlobReference>,
    ) -> Vec<BlobReference> {
        let mut total_bytes = 0;
        let references = references.take_while(|&reference| {
            let has_room = total_bytes < self.shared.max_pack_bytes.max(1);
            total_bytes += measure_entry(reference);
            has_room
        });
        references.collect()
    }

    /// Reads the next packs in turn, about `max_pack_bytes` of them, so that any damage becomes known.
    pub fn verify_next_packs(&self) {
        let mut index = self.lock_index();
        let (first_number, mut total_bytes) = (index.unverified_pack_number, 0);
        let entries = (index.packs.range(first_number..)).chain(index.packs.range(..first_number));
        let entries = entries.take_while(|(_, entry)| {
            let has_room = total_bytes < self.shared.max_pack_bytes;
            total_bytes += entry.pack.total_bytes;
            has_room
        });
        let numbers = Vec::from_iter(entries.map(|(&number, _)| number));
        index.unverified_pack_number = numbers.last().map_or(0, |number| number + 1);
        drop(index);
        (numbers.into_iter()).for_each(|number| self.verify_pack(number));
    }

    /// Reads the index and the live blobs of one pack.
    fn verify_pack(&self, number: u64) {
        let blobs = (self.lock_index().packs.get(&number))
            .map_or_else(Vec::new, |entry| entry.blobs.clone());
        let file = self
            .shared
            .file_system
            .open_reader(&format_pack_name(number));
        if (file.and_then(|file| PackIndex::read(&*file)))
            .is_err_and(|error| !is_process_error(&error))
            && let Some(entry) = self.lock_index().packs.get_mut(&number)
        {
            entry.has_damaged_index = true;
            (self.shared.signals.needs_collection).store(true, Ordering::Release);
        }
        for blob in blobs.iter().filter_map(|(_, blob)| blob.upgrade()) {
            // A failed read marks the blob.
            let _ = split_blob(blob.reference)
                .try_for_each(|range| blob.read_stored_range(range).map(drop));
        }
    }

    /// Gives up the blobs that were in the files at the start and have no other handle. Until then, a
    /// replica that lost its snapshot or was receiving one need not fetch them again.
    pub fn release_recovered_blobs(&self) {
        let blobs = std::mem::take(&mut self.lock_index().recovered_blobs);
        drop(blobs);
    }

    /// Returns the number of blobs that reads have found damaged. It takes no lock.
    pub fn get_damaged_blob_count(&self) -> u64 {
        (self.shared.signals.damaged_blob_count).load(Ordering::Acquire)
    }

    /// Returns the size and the counters.
    pub fn get_statistics(&self) -> BlobStatistics {
        let index = self.lock_index();
        let packs = || index.packs.values().map(|entry| &entry.pack);
        BlobStatistics {
            pack_count: index.packs.len() as u64,
            live_bytes: packs().map(|pack| pack.get_live_bytes()).sum(),
            stored_bytes: packs().map(|pack| pack.total_bytes).sum(),
            written_bytes: index.written_bytes,
            read_bytes: self.shared.signals.read_bytes.load(Ordering::Relaxed),
            damaged_blob_count: self.get_damaged_blob_count(),
        }
    }
}

/// Iterates over the ranges in which a blob is copied.
fn split_blob(reference: BlobReference) -> impl Iterator<Item = Range<usize>> {
    let size_bytes = reference.size_bytes as usize;
    ((0..size_bytes).step_by(COPY_BYTES))
        .map(move |start| start..size_bytes.min(start + COPY_BYTES))
}

/// Returns the blobs of the pack file `contents` that pass their checksums, so that fuzzers reach its decoder.
pub fn decode_pack(contents: Vec<u8>) -> Vec<(BlobReference, Bytes)> {
    let index = PackIndex::read(&contents).unwrap_or_default();
    let blobs = (index.entries.iter().enumerate()).filter_map(|(entry_index, &(reference, _))| {
        Some((reference, index.read_blob(&contents, entry_index).ok()?))
    });
    blobs.collect()
}
