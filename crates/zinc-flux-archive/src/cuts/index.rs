//! The object that lists the chunks of one cut, and where they are stored.
//!
//! Invariant: every chunk of a decoded index has an extent within one of its packs.

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zinc_flux_api::InheritedToken;
use zinc_flux_blob::{BlobId, BlobReference};

use crate::{CutRecord, Location};

/// The contents of one cut.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CutIndex {
    /// The chunks of the header of a backup.
    pub header: Vec<BlobReference>,
    /// The tokens at the cut.
    pub tokens: Vec<InheritedToken>,
    /// The regions, by ascending ID.
    pub regions: Vec<RegionIndex>,
    /// The regions that were removed before the cut.
    pub removed_regions: Vec<u32>,
    /// Where the chunks are.
    pub packs: Vec<Pack>,
}

/// One region of a cut.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RegionIndex {
    /// The region's ID.
    pub id: u32,
    /// The sequence number of its last history entry.
    pub history_sequence: u64,
    /// The consecutive parts of its packed snapshot.
    pub chunks: Vec<BlobReference>,
}

/// An object of compressed chunks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pack {
    /// Its path.
    pub path: String,
    /// Its size, with the chunks that only other cuts use.
    pub size_bytes: u64,
    /// The chunks that the cut uses, by ascending offset.
    pub extents: Vec<Extent>,
}

/// The position of a chunk in a pack.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent {
    /// The hash and the size of the uncompressed chunk.
    pub chunk: BlobReference,
    /// Its first byte in the pack.
    pub offset: u64,
    /// Its compressed size.
    pub stored_bytes: u32,
}

impl Extent {
    /// Returns the bytes of the pack that hold the chunk.
    pub fn get_range(&self) -> std::ops::Range<u64> {
        self.offset..self.offset + u64::from(self.stored_bytes)
    }

    /// Decompresses and verifies the bytes of the extent.
    pub fn decode_chunk(&self, stored: &[u8]) -> Result<Bytes> {
        let BlobReference { id, size_bytes } = self.chunk;
        let contents = zstd::bulk::decompress(stored, size_bytes as usize).ok();
        let is_valid = |contents: &Vec<u8>| {
            contents.len() == size_bytes as usize && BlobId::from_contents(contents) == id
        };
        (contents.filter(is_valid).map(Bytes::from))
            .with_context(|| format!("chunk {id} at offset {} is corrupt", self.offset))
    }
}

pub(crate) fn compute_checksum(bytes: &[u8]) -> u64 {
    let mut encoding = Vec::new();
    let (id, size_bytes) = (BlobId::from_contents(bytes), 0);
    BlobReference { id, size_bytes }.encode(&mut encoding);
    (&encoding[..]).get_u64()
}

impl CutIndex {
    /// Reads the index of `cut`, and checks it against its checksum.
    pub async fn load(location: &Location, cut: &CutRecord) -> Result<Self> {
        let bytes = location.read_object(&cut.path).await?;
        ensure!(
            compute_checksum(&bytes) == cut.checksum,
            "{} does not match its checksum",
            cut.path
        );
        Self::decode(&bytes).with_context(|| format!("{} is invalid", cut.path))
    }

    /// Decodes and validates the `postcard` encoding of an index.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let index: Self = postcard::from_bytes(bytes)?;
        for Pack {
            path,
            size_bytes,
            extents,
        } in &index.packs
        {
            ensure!(path.starts_with("cuts/"), "path {path:?} is outside cuts/");
            let mut offset = 0;
            for extent in extents {
                let end_offset = extent.offset.checked_add(extent.stored_bytes.into());
                offset = (end_offset.filter(|end| offset <= extent.offset && end <= size_bytes))
                    .with_context(|| format!("offset {} of {path} is invalid", extent.offset))?;
            }
        }
        let extents = index.map_extents();
        for chunk in index.iter_chunks() {
            ensure!(
                extents.contains_key(chunk),
                "chunk {} has no pack",
                chunk.id
            );
        }
        Ok(index)
    }

    /// Iterates over the chunks of the header, and then those of each region.
    pub fn iter_chunks(&self) -> impl Iterator<Item = &BlobReference> {
        (self.header.iter()).chain(self.regions.iter().flat_map(|region| &region.chunks))
    }

    /// Returns the pack's index and the extent of each chunk.
    pub fn map_extents(&self) -> FxHashMap<BlobReference, (usize, Extent)> {
        let extents = self.packs.iter().enumerate().flat_map(|(index, pack)| {
            (pack.extents.iter()).map(move |&extent| (extent.chunk, (index, extent)))
        });
        extents.collect()
    }
}

impl Pack {
    /// Reads the pack, and passes each verified chunk to `visit` on a blocking thread.
    pub async fn read_chunks(
        &self,
        location: &Location,
        visit: impl Fn(BlobReference, &[u8]) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let (Some(first), Some(last)) = (self.extents.first(), self.extents.last()) else {
            return Ok(());
        };
        let (start_offset, extents) = (first.offset, self.extents.clone());
        let range = start_offset..last.get_range().end;
        let bytes = location.read_range(&self.path, range).await?;
        let visit_chunks = move || {
            extents.iter().try_for_each(|extent| {
                let stored = &bytes[(extent.offset - start_offset) as usize..];
                let contents = extent.decode_chunk(&stored[..extent.stored_bytes as usize])?;
                visit(extent.chunk, &contents)
            })
        };
        (tokio::task::spawn_blocking(visit_chunks).await?).with_context(|| self.path.clone())
    }
}
