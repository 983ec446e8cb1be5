//! Content-defined chunks, by which an archive transfers and stores only the changed parts of a snapshot's data.
//!
//! Invariant: a boundary depends only on the bytes of its chunk, so splitting on from the start of any
//! chunk gives the same later chunks.

use fastcdc::v2020::FastCDC;

use crate::{BlobId, BlobReference};

const AVERAGE_CHUNK_BYTES: usize = 16 << 10;

/// Splits `bytes` such that an insertion changes few chunks.
pub fn split_into_chunks(bytes: &[u8]) -> impl Iterator<Item = (BlobReference, &[u8])> {
    let size = AVERAGE_CHUNK_BYTES;
    FastCDC::new(bytes, size / 4, size, size * 4).map(|chunk| {
        let contents = &bytes[chunk.offset..][..chunk.length];
        let (id, size_bytes) = (BlobId::from_contents(contents), chunk.length as u32);
        (BlobReference { id, size_bytes }, contents)
    })
}
