//! Encoding of the records inside a batch: a tag byte, a 32-bit key, then little-endian fields.
//!
//! Invariant: decoding borrows from its input and neither panics nor allocates.

use bytes::{Buf, BufMut};
use zinc_flux_blob::BlobReference;

const ENTRY: u8 = 1;
const COMMIT_INDEX: u8 = 2;
const METADATA: u8 = 3;
const NODE_VALUE: u8 = 4;
const CLEAR_LOG: u8 = 5;
const SNAPSHOT_START: u8 = 6;
const SNAPSHOT_CHUNK: u8 = 7;
const SNAPSHOT_BLOBS: u8 = 8;

/// One change to the group or node value that its key names.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Record<'a> {
    Entry {
        term: u64,
        index: u64,
        kind: u8,
        data: &'a [u8],
    },
    CommitIndex(u64),
    Metadata(&'a [u8]),
    NodeValue(&'a [u8]),
    ClearLog,
    /// Takes effect once chunks with a total of `data_bytes` have followed, at least one.
    SnapshotStart {
        term: u64,
        index: u64,
        data_bytes: u64,
        header: &'a [u8],
    },
    SnapshotChunk(&'a [u8]),
    /// The encoded references of the snapshot that has just started, if it has blobs.
    SnapshotBlobs(&'a [u8]),
}

impl<'a> Record<'a> {
    pub fn encode(self, key: u32, output: &mut Vec<u8>) {
        output.put_u8(match self {
            Self::Entry { .. } => ENTRY,
            Self::CommitIndex(_) => COMMIT_INDEX,
            Self::Metadata(_) => METADATA,
            Self::NodeValue(_) => NODE_VALUE,
            Self::ClearLog => CLEAR_LOG,
            Self::SnapshotStart { .. } => SNAPSHOT_START,
            Self::SnapshotChunk(_) => SNAPSHOT_CHUNK,
            Self::SnapshotBlobs(_) => SNAPSHOT_BLOBS,
        });
        output.put_u32_le(key);
        match self {
            Self::Entry {
                term,
                index,
                kind,
                data,
            } => {
                output.put_u64_le(term);
                output.put_u64_le(index);
                output.put_u8(kind);
                encode_bytes(data, output);
            }
            Self::CommitIndex(index) => output.put_u64_le(index),
            Self::Metadata(data)
            | Self::NodeValue(data)
            | Self::SnapshotChunk(data)
            | Self::SnapshotBlobs(data) => encode_bytes(data, output),
            Self::ClearLog => {}
            Self::SnapshotStart {
                term,
                index,
                data_bytes,
                header,
            } => {
                output.put_u64_le(term);
                output.put_u64_le(index);
                output.put_u64_le(data_bytes);
                encode_bytes(header, output);
            }
        }
    }

    /// Consumes one record and its key from `input`. Returns `None` if it is malformed.
    pub fn decode(input: &mut &'a [u8]) -> Option<(u32, Self)> {
        let tag = input.try_get_u8().ok()?;
        let key = input.try_get_u32_le().ok()?;
        let record = match tag {
            ENTRY => Self::Entry {
                term: input.try_get_u64_le().ok()?,
                index: decode_index(input).filter(|&index| index > 0)?,
                kind: input.try_get_u8().ok()?,
                data: decode_bytes(input)?,
            },
            COMMIT_INDEX => Self::CommitIndex(decode_index(input)?),
            METADATA => Self::Metadata(decode_bytes(input)?),
            NODE_VALUE => Self::NodeValue(decode_bytes(input)?),
            CLEAR_LOG => Self::ClearLog,
            SNAPSHOT_START => Self::SnapshotStart {
                term: input.try_get_u64_le().ok()?,
                index: decode_index(input)?,
                data_bytes: input.try_get_u64_le().ok()?,
                header: decode_bytes(input)?,
            },
            SNAPSHOT_CHUNK => Self::SnapshotChunk(decode_bytes(input)?),
            SNAPSHOT_BLOBS => Self::SnapshotBlobs(
                decode_bytes(input)
                    .filter(|table| table.len().is_multiple_of(BlobReference::ENCODED_BYTES))?,
            ),
            _ => return None,
        };
        Some((key, record))
    }
}

const LARGE_DATA_BYTES: usize = 1 << 20;

fn encode_bytes(data: &[u8], output: &mut Vec<u8>) {
    output.put_u32_le(u32::try_from(data.len()).expect("record length exceeds u32::MAX"));
    if data.len() >= LARGE_DATA_BYTES {
        // Without room for the next records, the first of them would copy `data` again.
        output.reserve(data.len() + LARGE_DATA_BYTES);
    }
    output.extend_from_slice(data);
}

fn decode_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = input.try_get_u32_le().ok()? as usize;
    input.split_off(..length)
}

/// Decodes a log index that has a successor.
fn decode_index(input: &mut &[u8]) -> Option<u64> {
    input
        .try_get_u64_le()
        .ok()
        .filter(|&index| index < u64::MAX)
}
