//! Removes unused packs, and compacts those that are mostly garbage or small.
//!
//! Invariant: a compaction of garbage frees at least half as many bytes as it writes, and the files
//! then hold at most 1.5 times the live bytes plus `min_garbage_bytes`.

use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, PoisonError};

use super::BlobStore;
use super::pack::format_pack_name;
use super::stored_blob::StoredBlob;
use crate::IoError;
use crate::error::IoContext;

/// A pack is small below this fraction of `max_pack_bytes`.
const SMALL_PACK_DIVISOR: u64 = 32;
/// Beyond this many small packs, the smallest half of them are merged.
const MAX_SMALL_PACK_COUNT: usize = 64;

struct Candidate {
    number: u64,
    live_bytes: u64,
    total_bytes: u64,
    has_damaged_index: bool,
}

impl BlobStore {
    /// Returns whether [`collect_garbage`](Self::collect_garbage) may find work. It takes no lock.
    pub fn needs_collection(&self) -> bool {
        (self.shared.signals.needs_collection).load(Ordering::Acquire)
    }

    /// Removes the unused packs, and writes at most about one pack to compact others. Returns whether it
    /// did the latter, after which more may be due.
    pub fn collect_garbage(&self) -> Result<bool, IoError> {
        let _guard = (self.shared.collection_lock.lock()).unwrap_or_else(PoisonError::into_inner);
        let _directory_lock = self.retain_directory_lock()?;
        let needs_collection = &self.shared.signals.needs_collection;
        needs_collection.store(false, Ordering::Release);
        let result = self
            .remove_unused_packs()
            .and_then(|()| self.compact_packs());
        if result.is_err() {
            needs_collection.store(true, Ordering::Release);
        }
        result
    }

    /// A removal needs no sync: a pack that returns holds only garbage and duplicates.
    fn remove_unused_packs(&self) -> Result<(), IoError> {
        let numbers = Vec::from_iter(
            (self.lock_index().packs.values())
                .filter(|entry| entry.pack.get_live_bytes() == 0)
                .map(|entry| entry.pack.number),
        );
        for number in numbers {
            let name = format_pack_name(number);
            match self.shared.file_system.remove_file(&name) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result.with_operation("remove", &name)?,
            }
            let mut index = self.lock_index();
            let entry = (index.packs.remove(&number)).expect("only a collection removes packs");
            index.open_file_count -= usize::from(entry.pack.has_open_file());
            for (reference, _) in &entry.blobs {
                if (index.blobs.get(reference)).is_some_and(|blob| blob.strong_count() == 0) {
                    index.blobs.remove(reference);
                }
            }
            // Closing the last descriptor of a removed file frees its blocks, which takes time.
            drop(index);
            drop(entry);
        }
        Ok(())
    }

    fn compact_packs(&self) -> Result<bool, IoError> {
        let blobs = self.select_blobs();
        if blobs.is_empty() {
            return Ok(false);
        }
        let references = Vec::from_iter(blobs.iter().map(|blob| blob.reference));
        self.write_pack(&references, |index, range| {
            blobs[index].read_stored_range(range)
        })?;
        drop(blobs);
        self.remove_unused_packs()?;
        Ok(true)
    }

    /// Returns the live blobs of the packs that the next compaction empties.
    fn select_blobs(&self) -> Vec<Arc<StoredBlob>> {
        let mut candidates =
            Vec::from_iter(self.lock_index().packs.values().map(|entry| Candidate {
                number: entry.pack.number,
                live_bytes: entry.pack.get_live_bytes(),
                total_bytes: entry.pack.total_bytes,
                has_damaged_index: entry.has_damaged_index,
            }));
        let (max_pack_bytes, min_garbage_bytes) =
            (self.shared.max_pack_bytes, self.shared.min_garbage_bytes);
        let live_bytes: u64 = candidates.iter().map(|pack| pack.live_bytes).sum();
        let total_bytes: u64 = candidates.iter().map(|pack| pack.total_bytes).sum();
        let damaged_packs = candidates.iter().filter(|pack| pack.has_damaged_index);
        let blobs = self.list_live_blobs(damaged_packs, 1);
        if !blobs.is_empty() {
            return blobs;
        }
        let min_pack_count = if total_bytes > live_bytes + live_bytes / 2 + min_garbage_bytes {
            candidates.retain(|pack| 3 * pack.live_bytes < 2 * pack.total_bytes);
            candidates.sort_by_key(|pack| (pack.live_bytes << 16) / pack.total_bytes);
            1
        } else {
            candidates.retain(|pack| pack.live_bytes < max_pack_bytes / SMALL_PACK_DIVISOR);
            if candidates.len() <= MAX_SMALL_PACK_COUNT {
                return Vec::new();
            }
            candidates.sort_by_key(|pack| pack.live_bytes);
            candidates.truncate(candidates.len() / 2);
            2
        };
        self.list_live_blobs(candidates.iter(), min_pack_count)
    }

    /// Returns the blobs of the first `candidates` that fill a pack, unless those are fewer than `min_pack_count`.
    fn list_live_blobs<'a>(
        &self,
        candidates: impl Iterator<Item = &'a Candidate>,
        min_pack_count: usize,
    ) -> Vec<Arc<StoredBlob>> {
        let (mut selected_packs, mut selected_bytes) = (Vec::new(), 0);
        for candidate in candidates {
            if selected_bytes >= self.shared.max_pack_bytes {
                break;
            }
            let entries = self.lock_index().packs[&candidate.number].blobs.clone();
            let blobs: Vec<_> = (entries.iter().filter_map(|(_, blob)| blob.upgrade()))
                .filter(|blob| blob.get_pack_number() == candidate.number && !blob.is_damaged())
                .collect();
            // A damaged blob stays in its pack until its repair.
            if !blobs.is_empty() {
                selected_bytes += candidate.live_bytes;
                selected_packs.push(blobs);
            }
        }
        if selected_packs.len() < min_pack_count {
            return Vec::new();
        }
        selected_packs.concat()
    }
}
