//! A handle to immutable bytes, which are in memory or in a file.
//!
//! Invariant: a read returns the bytes that the blob was created from, or an error.

use std::fmt;
use std::ops::Range;
use std::sync::{Arc, PoisonError, RwLock};

use bytes::Bytes;

use crate::{BlobId, BlobReference};

/// The largest blob. A receiver holds a whole blob in memory, so 64 to 512 KiB work best.
pub const MAX_BLOB_BYTES: usize = u32::MAX as usize;

/// A blob whose contents cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot read blob {id}: {cause}")]
pub struct BlobError {
    /// The blob.
    pub id: BlobId,
    /// The failure of its file.
    pub cause: String,
}

/// The stored contents of one blob.
pub trait BlobSource: Send + Sync {
    /// Reads and verifies `range`, which is within the contents. The error is a [`BlobError::cause`].
    fn read_range(&self, range: Range<usize>) -> Result<Bytes, String>;
}

#[derive(Clone)]
enum Contents {
    Resident(Bytes),
    Stored(Arc<dyn BlobSource>),
}

struct SharedBlob {
    reference: BlobReference,
    contents: RwLock<Contents>,
}

/// Immutable bytes. Clones share them, and blobs with equal contents are equal.
#[derive(Clone)]
pub struct Blob(Arc<SharedBlob>);

impl Blob {
    /// Hashes `contents`, which stay in memory until a store has written them.
    ///
    /// # Panics
    /// If `contents` exceeds [`MAX_BLOB_BYTES`].
    pub fn new(contents: Bytes) -> Self {
        let size_bytes = contents.len();
        assert!(
            size_bytes <= MAX_BLOB_BYTES,
            "size_bytes {size_bytes} exceeds MAX_BLOB_BYTES {MAX_BLOB_BYTES}"
        );
        let reference = BlobReference {
            id: BlobId::from_contents(&contents),
            size_bytes: size_bytes as u32,
        };
        Self::from_contents(reference, Contents::Resident(contents))
    }

    /// Returns a handle to the blob that `source` holds.
    pub fn from_source(reference: BlobReference, source: Arc<dyn BlobSource>) -> Self {
        Self::from_contents(reference, Contents::Stored(source))
    }

    fn from_contents(reference: BlobReference, contents: Contents) -> Self {
        Self(Arc::new(SharedBlob {
            reference,
            contents: RwLock::new(contents),
        }))
    }

    /// Makes every clone read from `source`, which holds the same contents, and frees their memory.
    pub fn set_source(&self, source: Arc<dyn BlobSource>) {
        let mut contents = (self.0.contents.write()).unwrap_or_else(PoisonError::into_inner);
        let previous_contents = std::mem::replace(&mut *contents, Contents::Stored(source));
        drop(contents);
        drop(previous_contents);
    }

    fn get_contents(&self) -> Contents {
        (self.0.contents.read())
            .unwrap_or_else(PoisonError::into_inner)
            .clone()
    }

    /// Returns the hash of the contents.
    pub fn get_id(&self) -> BlobId {
        self.0.reference.id
    }

    /// Returns the ID and the size.
    pub fn get_reference(&self) -> BlobReference {
        self.0.reference
    }

    /// Returns the size of the contents.
    pub fn len(&self) -> usize {
        self.0.reference.size_bytes as usize
    }

    /// Returns whether the contents are empty.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns whether another clone of this handle exists.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// Returns the contents if they are in memory. It never waits for a disk.
    pub fn get_resident(&self) -> Option<Bytes> {
        match self.get_contents() {
            Contents::Resident(contents) => Some(contents),
            Contents::Stored(_) => None,
        }
    }

    /// Returns the contents. It may wait for a disk, so it must not run under a node's lock.
    pub fn read(&self) -> Result<Bytes, BlobError> {
        self.read_range(0..self.len())
    }

    /// Like [`read`](Self::read), for a part of the contents. A `range` outside them is an error.
    pub fn read_range(&self, range: Range<usize>) -> Result<Bytes, BlobError> {
        let result = match self.get_contents() {
            _ if range.start > range.end || range.end > self.len() => Err(format!(
                "range {range:?} is outside size_bytes {}",
                self.len()
            )),
            Contents::Resident(contents) => Ok(contents.slice(range)),
            Contents::Stored(source) => source.read_range(range),
        };
        result.map_err(|cause| BlobError {
            id: self.get_id(),
            cause,
        })
    }
}

impl PartialEq for Blob {
    fn eq(&self, other: &Self) -> bool {
        self.get_reference() == other.get_reference()
    }
}

impl Eq for Blob {}

impl fmt::Debug for Blob {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Blob({}, {} bytes)", self.get_id(), self.len())
    }
}
