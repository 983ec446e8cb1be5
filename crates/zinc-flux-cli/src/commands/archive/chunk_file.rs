//! Local copies of chunks, so that the verification of a cut downloads no unchanged chunk again.

use std::collections::HashMap;
use std::sync::Mutex;

use anyhow::Result;
use bytes::Bytes;
use zinc_flux_blob::BlobReference;

use crate::blob_file::BlobFile;

/// A temporary file without a name.
pub struct ChunkFile {
    file: BlobFile,
    offsets: Mutex<HashMap<BlobReference, u64>>,
}

impl ChunkFile {
    pub fn create() -> Result<Self> {
        Ok(Self {
            file: BlobFile::create_temporary(&std::env::temp_dir())?,
            offsets: Mutex::default(),
        })
    }

    pub fn insert_chunk(&self, chunk: BlobReference, contents: &[u8]) -> Result<()> {
        let offset = self.file.append_bytes(contents)?;
        (self.offsets.lock().expect("no holder panics")).insert(chunk, offset);
        Ok(())
    }

    pub fn read_chunk(&self, chunk: BlobReference) -> Result<Option<Bytes>> {
        let offset = (self.offsets.lock().expect("no holder panics").get(&chunk)).copied();
        (offset.map(|offset| self.file.read_bytes(offset, chunk.size_bytes.into()))).transpose()
    }
}
