//! A snapshot with its blobs, and its encoding as one self-contained byte string.
//!
//! The *packed* form is a manifest followed by the contents of each blob. A manifest is the byte 0xFF,
//! a 32-bit blob count, the 64-bit size of the data, the blobs' references and the data. Integers are
//! little-endian. The packed form of a snapshot without blobs is its data.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};

use crate::{Blob, BlobError, BlobId, BlobReference};

const MANIFEST_TAG: u8 = 0xFF;

/// An encoded state.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    /// Refers to each blob by its index in `blobs`. To be packed, it must not start with 0xFF. It is
    /// empty only after [`move_data_to_blob`](Self::move_data_to_blob).
    pub data: Bytes,
    /// The parts that are stored and sent only if their receiver lacks them.
    pub blobs: Vec<Blob>,
}

/// A snapshot that only names its blobs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest {
    /// See [`Snapshot::data`].
    pub data: Bytes,
    /// See [`Snapshot::blobs`].
    pub references: Vec<BlobReference>,
}

/// Why bytes are not a manifest or a packed snapshot.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the fields")]
pub enum ManifestError {
    #[error("the snapshot's manifest is truncated or malformed")]
    Malformed,
    #[error(
        "the snapshot's blobs have {actual_bytes} bytes, but its manifest names {expected_bytes}"
    )]
    SizeMismatch {
        expected_bytes: u64,
        actual_bytes: u64,
    },
    #[error("the contents of blob {id} do not match its ID")]
    ChecksumMismatch { id: BlobId },
}

impl Manifest {
    /// The size of the fields that [`measure_encoding`](Self::measure_encoding) reads.
    pub const HEADER_BYTES: usize = 13;

    /// Returns the size of the manifest that starts with `prefix`, or `None` if none does.
    pub fn measure_encoding(mut prefix: &[u8]) -> Option<u64> {
        (prefix.try_get_u8() == Ok(MANIFEST_TAG)).then_some(())?;
        let blob_count = u64::from(prefix.try_get_u32_le().ok()?);
        let table_bytes = blob_count * BlobReference::ENCODED_BYTES as u64;
        (prefix.try_get_u64_le().ok()?).checked_add(table_bytes + Self::HEADER_BYTES as u64)
    }

    /// Returns the encoding, which has a header even without blobs.
    pub fn encode(&self) -> Vec<u8> {
        let table_bytes = self.references.len() * BlobReference::ENCODED_BYTES;
        let mut output = Vec::with_capacity(Self::HEADER_BYTES + table_bytes + self.data.len());
        output.put_u8(MANIFEST_TAG);
        output.put_u32_le(u32::try_from(self.references.len()).expect("blob count exceeds u32"));
        output.put_u64_le(self.data.len() as u64);
        (self.references.iter()).for_each(|reference| reference.encode(&mut output));
        output.extend_from_slice(&self.data);
        output
    }

    /// Consumes a manifest from the start of `input`.
    pub fn decode(input: &mut Bytes) -> Result<Self, ManifestError> {
        let size_bytes = Self::measure_encoding(input)
            .filter(|&size_bytes| size_bytes <= input.len() as u64)
            .ok_or(ManifestError::Malformed)?;
        let mut encoding = input.split_to(size_bytes as usize);
        let blob_count = (&encoding.split_to(Self::HEADER_BYTES)[1..]).get_u32_le() as usize;
        let table = encoding.split_to(blob_count * BlobReference::ENCODED_BYTES);
        Ok(Self {
            references: BlobReference::decode_list(&table).ok_or(ManifestError::Malformed)?,
            data: encoding,
        })
    }

    /// Returns the total size of the blobs.
    pub fn count_blob_bytes(&self) -> u64 {
        (self.references.iter())
            .map(|reference| u64::from(reference.size_bytes))
            .sum()
    }
}

impl From<Bytes> for Snapshot {
    fn from(data: Bytes) -> Self {
        Self {
            data,
            blobs: Vec::new(),
        }
    }
}

impl Snapshot {
    /// Returns the data and the blobs' references.
    pub fn to_manifest(&self) -> Manifest {
        Manifest {
            data: self.data.clone(),
            references: self.blobs.iter().map(Blob::get_reference).collect(),
        }
    }

    /// Returns the size of the data and the blobs.
    pub fn count_bytes(&self) -> usize {
        self.data.len() + self.blobs.iter().map(Blob::len).sum::<usize>()
    }

    /// Makes the data the last blob, so that it is stored and sent in parts like the others.
    pub fn move_data_to_blob(&mut self) {
        self.blobs.push(Blob::new(std::mem::take(&mut self.data)));
    }

    /// Returns the blob that holds the data, if one does.
    pub fn get_data_blob(&self) -> Option<&Blob> {
        self.blobs.last().filter(|_| self.data.is_empty())
    }

    /// Returns the size of the data, also if a blob holds it.
    pub fn count_data_bytes(&self) -> usize {
        self.get_data_blob().map_or(self.data.len(), Blob::len)
    }

    /// Reverses [`move_data_to_blob`](Self::move_data_to_blob), if it was called. It reads that blob.
    pub fn load_data(mut self) -> Result<Self, BlobError> {
        if let Some(blob) = self.get_data_blob() {
            self.data = blob.read()?;
            self.blobs.pop();
        }
        Ok(self)
    }

    /// Returns whether `packed` is the packed form of a snapshot with blobs.
    pub fn has_packed_blobs(packed: &[u8]) -> bool {
        packed.first() == Some(&MANIFEST_TAG)
    }

    /// Returns the packed form. It reads every blob.
    pub fn pack(&self) -> Result<Bytes, BlobError> {
        self.read_packed_range(0..usize::MAX)
    }

    /// Returns the bytes of the packed form that are within `range`, and reads only their blobs.
    pub fn read_packed_range(&self, range: Range<usize>) -> Result<Bytes, BlobError> {
        let clamp_range = |offset: usize, size_bytes: usize| {
            let clamp = |position: usize| position.saturating_sub(offset).min(size_bytes);
            clamp(range.start)..clamp(range.end.max(range.start))
        };
        if self.blobs.is_empty() {
            return Ok(self.data.slice(clamp_range(0, self.data.len())));
        }
        let table_bytes = self.blobs.len() * BlobReference::ENCODED_BYTES;
        let mut offset = Manifest::HEADER_BYTES + table_bytes + self.data.len();
        let packed_bytes = Manifest::HEADER_BYTES + table_bytes + self.count_bytes();
        let mut output = Vec::with_capacity(clamp_range(0, packed_bytes).len());
        if range.start < offset {
            output.extend_from_slice(&self.to_manifest().encode()[clamp_range(0, offset)]);
        }
        for blob in &self.blobs {
            let blob_range = clamp_range(offset, blob.len());
            if !blob_range.is_empty() {
                output.extend_from_slice(&blob.read_range(blob_range)?);
            }
            offset += blob.len();
        }
        Ok(output.into())
    }

    /// Decodes and verifies a packed snapshot. Its blobs share the memory of `packed`.
    pub fn unpack(mut packed: Bytes) -> Result<Self, ManifestError> {
        if !Self::has_packed_blobs(&packed) {
            return Ok(packed.into());
        }
        let manifest = Manifest::decode(&mut packed)?;
        if manifest.references.is_empty() {
            return Err(ManifestError::Malformed);
        }
        let (expected_bytes, actual_bytes) = (manifest.count_blob_bytes(), packed.len() as u64);
        if expected_bytes != actual_bytes {
            return Err(ManifestError::SizeMismatch {
                expected_bytes,
                actual_bytes,
            });
        }
        let blobs = manifest.references.iter().map(|&reference| {
            let blob = Blob::new(packed.split_to(reference.size_bytes as usize));
            (blob.get_reference() == reference)
                .then_some(blob)
                .ok_or(ManifestError::ChecksumMismatch { id: reference.id })
        });
        Ok(Self {
            blobs: blobs.collect::<Result<_, _>>()?,
            data: manifest.data,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_snapshot() -> Snapshot {
        let contents = ["first", "", "third blob", "first"];
        Snapshot {
            data: "data".into(),
            blobs: contents.map(|text| Blob::new(text.into())).into(),
        }
    }

    #[test]
    fn every_range_of_the_packed_form_is_a_slice_of_it() {
        for snapshot in [create_snapshot(), Bytes::from("data").into()] {
            let packed = snapshot.pack().unwrap();
            assert_eq!(Snapshot::unpack(packed.clone()).unwrap(), snapshot);
            for start in 0..packed.len() + 2 {
                for end in start..packed.len() + 2 {
                    let expected = packed.slice(start.min(packed.len())..end.min(packed.len()));
                    assert_eq!(snapshot.read_packed_range(start..end).unwrap(), expected);
                }
            }
        }
    }

    #[test]
    fn refuses_truncated_and_changed_blobs() {
        let packed = create_snapshot().pack().unwrap();
        for length in 1..packed.len() {
            assert!(Snapshot::unpack(packed.slice(..length)).is_err());
        }
        let mut changed = packed.to_vec();
        *changed.last_mut().unwrap() ^= 1;
        assert!(matches!(
            Snapshot::unpack(changed.into()),
            Err(ManifestError::ChecksumMismatch { .. })
        ));
    }
}
