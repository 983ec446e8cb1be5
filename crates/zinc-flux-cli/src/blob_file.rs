//! Keeps the blobs of snapshots in a file, so that a world need not fit in memory.
//!
//! Invariant: a read of a whole blob verifies its hash.

use std::fs::File;
use std::io::{self, BufRead, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use zinc_flux_blob::{Blob, BlobId, BlobReference, BlobSource, Manifest, ManifestError, Snapshot};

const PART_BYTES: u64 = 1 << 20;

/// A file that only grows. Clones share it.
#[derive(Clone, Debug)]
pub struct BlobFile {
    file: Arc<File>,
    size_bytes: Arc<AtomicU64>,
}

struct FileBlob {
    file: BlobFile,
    offset: u64,
    reference: BlobReference,
}

impl BlobSource for FileBlob {
    fn read_range(&self, range: Range<usize>) -> Result<Bytes, String> {
        let contents = (self
            .file
            .read_bytes(self.offset + range.start as u64, range.len() as u64))
        .map_err(|error| format!("{error:#}"))?;
        let BlobReference { id, size_bytes } = self.reference;
        if range.len() == size_bytes as usize && BlobId::from_contents(&contents) != id {
            return Err(ManifestError::ChecksumMismatch { id }.to_string());
        }
        Ok(contents)
    }
}

impl BlobFile {
    /// Opens an existing file for reads.
    pub fn open(path: &Path) -> Result<Self> {
        let mut file = File::open(path)?;
        if file.metadata()?.is_file() {
            return Self::from_file(file);
        }
        // A pipe can be read only once.
        let mut copy = tempfile::tempfile().context("cannot create a temporary file")?;
        io::copy(&mut file, &mut copy)?;
        Self::from_file(copy)
    }

    /// Creates a file without a name in `directory`, or else in that for temporary files.
    pub fn create_temporary(directory: &Path) -> Result<Self> {
        let file = tempfile::tempfile_in(directory).or_else(|_| tempfile::tempfile());
        Self::from_file(file.context("cannot create a temporary file")?)
    }

    pub fn from_file(file: File) -> Result<Self> {
        Ok(Self {
            size_bytes: Arc::new(file.metadata()?.len().into()),
            file: file.into(),
        })
    }

    pub fn get_size(&self) -> u64 {
        self.size_bytes.load(Ordering::Relaxed)
    }

    /// Returns the offset of `bytes`.
    pub fn append_bytes(&self, bytes: &[u8]) -> Result<u64> {
        let offset = (self.size_bytes).fetch_add(bytes.len() as u64, Ordering::Relaxed);
        (self.file.write_all_at(bytes, offset)).context("cannot write a temporary file")?;
        Ok(offset)
    }

    pub fn read_bytes(&self, offset: u64, length: u64) -> Result<Bytes> {
        ensure!(
            offset.saturating_add(length) <= self.get_size(),
            "length {length} at offset {offset} exceeds the file"
        );
        let mut buffer = vec![0; length as usize];
        self.file.read_exact_at(&mut buffer, offset)?;
        Ok(buffer.into())
    }

    /// Iterates over `range` in parts of bounded size.
    pub fn iter_parts(&self, range: Range<u64>) -> impl Iterator<Item = Result<Bytes>> {
        (range.clone().step_by(PART_BYTES as usize))
            .map(move |offset| self.read_bytes(offset, PART_BYTES.min(range.end - offset)))
    }

    pub fn create_reader(&self) -> FileReader {
        FileReader {
            file: self.clone(),
            offset: 0,
            buffer: Bytes::new(),
        }
    }

    /// Moves the contents of `blob` from memory to the file.
    pub fn append_blob(&self, blob: &Blob) -> Result<()> {
        let offset = self.append_bytes(&blob.read()?)?;
        blob.set_source(self.create_source(offset, blob.get_reference()));
        Ok(())
    }

    fn create_source(&self, offset: u64, reference: BlobReference) -> Arc<FileBlob> {
        Arc::new(FileBlob {
            file: self.clone(),
            offset,
            reference,
        })
    }

    /// Reads the data of the packed snapshot in `range`. Its blobs stay in the file.
    pub fn read_snapshot(&self, range: Range<u64>) -> Result<Snapshot> {
        let length = range.end - range.start;
        let header = self.read_bytes(range.start, length.min(Manifest::HEADER_BYTES as u64))?;
        if !Snapshot::has_packed_blobs(&header) {
            return Ok(self.read_bytes(range.start, length)?.into());
        }
        let manifest_bytes = (Manifest::measure_encoding(&header))
            .filter(|&manifest_bytes| manifest_bytes <= length)
            .ok_or(ManifestError::Malformed)?;
        let manifest = Manifest::decode(&mut self.read_bytes(range.start, manifest_bytes)?)?;
        let (expected_bytes, actual_bytes) = (manifest.count_blob_bytes(), length - manifest_bytes);
        ensure!(
            expected_bytes == actual_bytes,
            ManifestError::SizeMismatch {
                expected_bytes,
                actual_bytes
            }
        );
        let mut end_offset = range.start + manifest_bytes;
        let blobs = manifest.references.iter().map(|&reference| {
            let source = self.create_source(end_offset, reference);
            end_offset += u64::from(reference.size_bytes);
            Blob::from_source(reference, source)
        });
        Ok(Snapshot {
            blobs: blobs.collect(),
            data: manifest.data,
        })
    }
}

/// Reads a file in order. Each clone has its own position.
#[derive(Clone)]
pub struct FileReader {
    file: BlobFile,
    /// The position that follows `buffer`.
    offset: u64,
    buffer: Bytes,
}

impl BufRead for FileReader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.buffer.is_empty() {
            let length = PART_BYTES.min(self.file.get_size() - self.offset);
            self.buffer = (self.file.read_bytes(self.offset, length)).map_err(io::Error::other)?;
            self.offset += length;
        }
        Ok(&self.buffer)
    }

    fn consume(&mut self, byte_count: usize) {
        self.buffer.advance(byte_count);
    }
}

impl Read for FileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.fill_buf()?.read(buffer)?;
        self.consume(byte_count);
        Ok(byte_count)
    }
}

/// Returns the directory of the file at `path`.
pub fn get_directory(path: &Path) -> Result<std::path::PathBuf> {
    Ok(std::path::absolute(path)?.with_file_name(""))
}
