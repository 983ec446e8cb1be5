//! Reads one cut.
//!
//! Invariant: every byte that it writes has been checked against the hash in the manifest.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use zinc_flux_api::InheritedToken;
use zinc_flux_blob::BlobReference;

use super::CutIndex;
use crate::{CutRecord, Location, Manifest};

const CONCURRENT_PACK_COUNT: usize = 8;

/// A cut whose index has been read.
pub struct StoredCut {
    location: Location,
    index: CutIndex,
}

/// The parts of a downloaded cut, as ranges of its file.
pub struct CutLayout {
    /// The header of a backup.
    pub header: Range<u64>,
    /// The packed snapshots, by ascending region ID.
    pub snapshots: Vec<Range<u64>>,
}

impl StoredCut {
    /// Reads the index of `cut`.
    pub async fn open(location: &Location, cut: &CutRecord) -> Result<Self> {
        Ok(Self {
            index: CutIndex::load(location, cut).await?,
            location: location.clone(),
        })
    }

    /// Returns the cut's tokens that `manifest` still has, and those that have been revoked since.
    pub fn partition_tokens(
        &self,
        manifest: &Manifest,
    ) -> (Vec<InheritedToken>, Vec<InheritedToken>) {
        (self.index.tokens.iter().cloned()).partition(|token| {
            manifest.tokens.contains(token) || manifest.discarded_tokens.contains(token)
        })
    }

    /// Writes the cut to the empty `file`. `report_progress` gets the size of each chunk.
    pub async fn download(
        &self,
        file: &File,
        report_progress: impl Fn(u64) + Clone + Send + 'static,
    ) -> Result<CutLayout> {
        let mut offsets = FxHashMap::<BlobReference, Vec<u64>>::default();
        let mut end_offset = 0;
        let mut place_chunks = |chunks: &[BlobReference]| {
            let start_offset = end_offset;
            for &chunk in chunks {
                offsets.entry(chunk).or_default().push(end_offset);
                end_offset += u64::from(chunk.size_bytes);
            }
            start_offset..end_offset
        };
        let layout = CutLayout {
            header: place_chunks(&self.index.header),
            snapshots: (self.index.regions.iter())
                .map(|region| place_chunks(&region.chunks))
                .collect(),
        };
        let output = Arc::new((file.try_clone()?, offsets));
        let write_chunk = move |chunk: BlobReference, contents: &[u8]| {
            let (file, offsets) = &*output;
            for &offset in offsets.get(&chunk).into_iter().flatten() {
                file.write_all_at(contents, offset)?;
                report_progress(contents.len() as u64);
            }
            Ok(())
        };
        stream::iter(&self.index.packs)
            .map(|pack| pack.read_chunks(&self.location, write_chunk.clone()))
            .buffer_unordered(CONCURRENT_PACK_COUNT)
            .try_collect::<()>()
            .await?;
        Ok(layout)
    }
}
