//! Stores one cut.
//!
//! Invariant: a cut is committed only after all its packs and its index are durable.

use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};
use zinc_flux_api::InheritedToken;
use zinc_flux_blob::{BlobReference, split_into_chunks};

use super::index::{CutIndex, Extent, Pack, compute_checksum};
use super::{RegionIndex, Retention, get_cut_directory};
use crate::location::{StoreError, is_not_found};
use crate::{CutRecord, Location, Writer};

const PACK_BYTES: usize = 8 << 20;
const COMPRESSION_LEVEL: i32 = 1;
/// The cost of a request for a pack, as a size.
const PACK_OVERHEAD_BYTES: u64 = 16 << 10;
const CONCURRENT_CHECK_COUNT: usize = 16;

/// A compressed part of a snapshot.
pub struct Chunk {
    reference: BlobReference,
    stored: Vec<u8>,
}

impl Chunk {
    /// Compresses `contents`, whose hash and size are `reference`.
    pub fn compress(reference: BlobReference, contents: &[u8]) -> Result<Self> {
        let stored = zstd::bulk::compress(contents, COMPRESSION_LEVEL)?;
        Ok(Self { reference, stored })
    }
}

/// What a cut holds besides its chunks.
#[derive(Default)]
pub struct CutDescription {
    /// See [`CutRecord`].
    pub start_unix_time_ms: u64,
    /// See [`CutRecord`].
    pub unix_time_ms: u64,
    /// The header of a backup.
    pub header: Vec<u8>,
    /// The tokens at that time.
    pub tokens: Vec<InheritedToken>,
    /// The regions, by ascending ID.
    pub regions: Vec<RegionIndex>,
    /// The regions that were removed before it.
    pub removed_regions: Vec<u32>,
}

#[derive(Default)]
struct NewPacks {
    chunks: FxHashSet<BlobReference>,
    /// The contents and the extents of the pack that is being filled.
    open_pack: (Vec<u8>, Vec<Extent>),
    stored_packs: Vec<Pack>,
}

/// A cut in progress. A writer has at most one. After an error, drop it.
pub struct CutUpload {
    writer: Arc<Writer>,
    number: u64,
    /// The packs of the previous cut that this one may use.
    base: CutIndex,
    base_extents: FxHashMap<BlobReference, (usize, Extent)>,
    new_packs: Mutex<NewPacks>,
}

impl CutUpload {
    /// Deletes what earlier attempts have left, and checks the packs of the previous cut.
    pub async fn begin(writer: Arc<Writer>) -> Result<Self> {
        let (number, previous_cut) = {
            let manifest = writer.get_manifest();
            (
                manifest.get_next_cut_number(),
                manifest.cuts.last().cloned(),
            )
        };
        let (location, directory) = (writer.get_location(), get_cut_directory(number));
        (location.delete_garbage(&directory, |_, term| term <= writer.get_term())).await?;
        let mut base = CutIndex::default();
        if let Some(cut) = previous_cut {
            let index = accept_damage(CutIndex::load(location, &cut).await)?;
            let packs = drop_sparse_packs(index.unwrap_or_default().packs);
            base.packs = drop_damaged_packs(location, packs).await?;
        }
        Ok(Self {
            writer,
            number,
            base_extents: base.map_extents(),
            base,
            new_packs: Mutex::default(),
        })
    }

    /// Returns whether the previous cut provides `chunk`, so that it need not be added.
    pub fn has_chunk(&self, chunk: BlobReference) -> bool {
        self.base_extents.contains_key(&chunk)
    }

    /// Reads a chunk that the previous cut provides.
    pub async fn read_chunk(&self, chunk: BlobReference) -> Result<Bytes> {
        let (index, extent) = (self.base_extents.get(&chunk))
            .with_context(|| format!("chunk {} is not stored", chunk.id))?;
        let (location, path) = (self.writer.get_location(), &self.base.packs[*index].path);
        extent.decode_chunk(&location.read_range(path, extent.get_range()).await?)
    }

    /// Splits `bytes` into chunks. Returns all their references, and the chunks that must be added.
    pub fn compress_new_chunks(&self, bytes: &[u8]) -> Result<(Vec<BlobReference>, Vec<Chunk>)> {
        let (mut references, mut chunks) = (Vec::new(), Vec::new());
        for (reference, contents) in split_into_chunks(bytes) {
            references.push(reference);
            if !self.has_chunk(reference) {
                chunks.push(Chunk::compress(reference, contents)?);
            }
        }
        Ok((references, chunks))
    }

    /// Appends `chunks` to the open pack, and stores each pack that they fill.
    pub async fn add_chunks(&self, chunks: Vec<Chunk>) -> Result<()> {
        for Chunk { reference, stored } in chunks {
            let full_pack = {
                let mut packs = self.lock_packs();
                if !packs.chunks.insert(reference) {
                    continue;
                }
                let (contents, extents) = &mut packs.open_pack;
                extents.push(Extent {
                    chunk: reference,
                    offset: contents.len() as u64,
                    stored_bytes: stored.len().try_into()?,
                });
                contents.extend_from_slice(&stored);
                (contents.len() >= PACK_BYTES).then(|| std::mem::take(&mut packs.open_pack))
            };
            if let Some(pack) = full_pack {
                self.store_pack(pack).await?;
            }
        }
        Ok(())
    }

    fn lock_packs(&self) -> std::sync::MutexGuard<'_, NewPacks> {
        self.new_packs.lock().expect("no holder panics")
    }

    async fn store_pack(&self, (contents, extents): (Vec<u8>, Vec<Extent>)) -> Result<()> {
        let pack = Pack {
            path: (self.writer).create_path(&get_cut_directory(self.number), "pack"),
            size_bytes: contents.len() as u64,
            extents,
        };
        let location = self.writer.get_location();
        location.write_object(&pack.path, contents.into()).await?;
        self.lock_packs().stored_packs.push(pack);
        Ok(())
    }

    /// Stores the rest of the cut, and commits it together with the expiry of old ones.
    pub async fn commit(&self, cut: CutDescription, retention: Retention) -> Result<CutRecord> {
        let (header, chunks) = self.compress_new_chunks(&cut.header)?;
        self.add_chunks(chunks).await?;
        let last_pack = std::mem::take(&mut self.lock_packs().open_pack);
        if !last_pack.1.is_empty() {
            self.store_pack(last_pack).await?;
        }
        let new_packs = std::mem::take(&mut self.lock_packs().stored_packs);
        let pack_bytes: u64 = new_packs.iter().map(|pack| pack.size_bytes).sum();
        let mut index = CutIndex {
            header,
            tokens: cut.tokens,
            regions: cut.regions,
            removed_regions: cut.removed_regions,
            packs: [self.base.packs.clone(), new_packs].concat(),
        };
        let mut unplaced_chunks = FxHashSet::from_iter(index.iter_chunks().copied());
        index.packs.retain_mut(|pack| {
            (pack.extents).retain(|extent| unplaced_chunks.remove(&extent.chunk));
            !pack.extents.is_empty()
        });
        let contents = postcard::to_stdvec(&index)?;
        CutIndex::decode(&contents)?;
        let record = CutRecord {
            number: self.number,
            world: self.writer.get_manifest().get_current_world(),
            start_unix_time_ms: cut.start_unix_time_ms,
            unix_time_ms: cut.unix_time_ms,
            path: (self.writer).create_path(&get_cut_directory(self.number), "index"),
            checksum: compute_checksum(&contents),
            size_bytes: (index.iter_chunks().map(|chunk| u64::from(chunk.size_bytes))).sum(),
            added_bytes: pack_bytes + contents.len() as u64,
        };
        let location = self.writer.get_location();
        location.write_object(&record.path, contents.into()).await?;
        let commit = self.writer.commit(|manifest| {
            assert_eq!(manifest.get_next_cut_number(), record.number);
            manifest.cuts.push(record.clone());
            retention.expire_cuts(manifest);
        });
        commit.await?;
        Ok(record)
    }
}

/// Gives up the packs with the least use until the rest are at most twice as large as their chunks.
fn drop_sparse_packs(mut packs: Vec<Pack>) -> Vec<Pack> {
    let count_used_bytes = |pack: &Pack| -> u64 {
        (pack
            .extents
            .iter()
            .map(|extent| u64::from(extent.stored_bytes)))
        .sum()
    };
    let get_cost = |pack: &Pack| pack.size_bytes + PACK_OVERHEAD_BYTES;
    let mut budget = 2 * (packs.iter().map(count_used_bytes).sum::<u64>() + PACK_OVERHEAD_BYTES);
    packs.sort_by_cached_key(|pack| get_cost(pack) * 1024 / count_used_bytes(pack).max(1));
    packs.retain(|pack| (budget.checked_sub(get_cost(pack)).map(|rest| budget = rest)).is_some());
    packs
}

/// Checks the size of every pack and the contents of a random one, so that damage does not pass from cut to cut.
async fn drop_damaged_packs(location: &Location, packs: Vec<Pack>) -> Result<Vec<Pack>> {
    let sampled_index = fastrand::choice(0..packs.len());
    let check_pack = async |(index, pack): (usize, Pack)| {
        let check = async {
            let size_bytes = location.get_size(&pack.path).await?;
            let path = &pack.path;
            anyhow::ensure!(
                size_bytes == pack.size_bytes,
                "{path} has {size_bytes} bytes"
            );
            if sampled_index == Some(index) {
                pack.read_chunks(location, |_, _| Ok(())).await?;
            }
            Ok(())
        };
        anyhow::Ok(accept_damage(check.await)?.map(|()| pack))
    };
    let checks = stream::iter(packs.into_iter().enumerate()).map(check_pack);
    let packs: Vec<_> = (checks.buffered(CONCURRENT_CHECK_COUNT).try_collect()).await?;
    Ok(packs.into_iter().flatten().collect())
}

/// Returns `None` for a missing or corrupt object, and passes a failure of the store on.
pub(super) fn accept_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if is_not_found(&error) || !error.is::<StoreError>() => {
            tracing::error!("an archived cut is damaged: {error:#}");
            Ok(None)
        }
        result => result.map(Some),
    }
}
