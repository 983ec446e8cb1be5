//! The identity of a blob.
//!
//! Invariant: the hash is cryptographic, because players choose parts of the contents, and a store
//! takes equal IDs for equal contents.

use std::fmt;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

/// The first 128 bits of the BLAKE3 hash of a blob's contents.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobId([u8; 16]);

impl BlobId {
    /// Hashes `contents`.
    pub fn from_contents(contents: &[u8]) -> Self {
        let hash = blake3::hash(contents);
        Self(*(hash.as_bytes().first_chunk()).expect("a hash has 32 bytes"))
    }
}

impl fmt::Display for BlobId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for BlobId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Names a blob in a file or a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobReference {
    /// The hash of the contents.
    pub id: BlobId,
    /// The size of the contents.
    pub size_bytes: u32,
}

impl BlobReference {
    /// The size of an encoded reference.
    pub const ENCODED_BYTES: usize = 20;

    /// Appends the ID and the little-endian size to `output`.
    pub fn encode(self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.id.0);
        output.put_u32_le(self.size_bytes);
    }

    /// Decodes consecutive references. Returns `None` if one is incomplete.
    pub fn decode_list(input: &[u8]) -> Option<Vec<Self>> {
        let decode_reference = |encoding: &[u8]| {
            let (id, mut size) = encoding.split_first_chunk()?;
            Some(Self {
                id: BlobId(*id),
                size_bytes: size.try_get_u32_le().ok()?,
            })
        };
        (input.chunks(Self::ENCODED_BYTES).map(decode_reference)).collect()
    }
}
