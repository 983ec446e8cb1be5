//! One immutable file of blobs.
//!
//! A pack is a byte stream in sectors, each of which ends with its CRC-32. The stream holds a header,
//! the blobs' references and their contents.
//!
//! Invariant: a pack gets its name only after its sync, so no pack is torn. Each checksum depends on
//! the sector's index and on the references, so a read never returns bytes of another position or pack.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::{Buf, BufMut, Bytes};
use zinc_flux_blob::BlobReference;

use crate::error::{DATA_DIRECTORY, IoContext};
use crate::file_system::AlignedBuffer;
use crate::{FileSystem, IoError, ReadableFile, SECTOR_BYTES, WritableFile};

const MAGIC: &[u8; 4] = b"ZFP1";
/// The magic, the checksum of the references and their count.
const HEADER_BYTES: usize = 12;
const PAYLOAD_BYTES: usize = SECTOR_BYTES - size_of::<u32>();
/// The size of one write, which a sync of the log may have to wait for.
const WRITE_BYTES: usize = 512 << 10;
const NAME_PREFIX: &str = "blobs-";
const NAME_SUFFIX: &str = ".pack";
const TEMPORARY_SUFFIX: &str = ".tmp";

pub(super) fn format_pack_name(number: u64) -> String {
    format!("{NAME_PREFIX}{number:08}{NAME_SUFFIX}")
}

pub(super) fn parse_pack_name(name: &str) -> Option<u64> {
    let digits = name.strip_prefix(NAME_PREFIX)?.strip_suffix(NAME_SUFFIX)?;
    (digits.parse().ok()).filter(|&number| number < u64::MAX && format_pack_name(number) == name)
}

pub(super) fn is_temporary_name(name: &str) -> bool {
    (name.strip_suffix(TEMPORARY_SUFFIX)).is_some_and(|name| parse_pack_name(name).is_some())
}

fn compute_checksum(seed: u32, sector_index: u64, payload: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(seed);
    hasher.update(&sector_index.to_le_bytes());
    hasher.update(payload);
    hasher.finalize().to_le_bytes()
}

fn build_damage_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Reads and verifies `length` bytes at `offset` of the stream.
fn read_stream(
    file: &dyn ReadableFile,
    seed: u32,
    offset: u64,
    length: usize,
) -> io::Result<Bytes> {
    let first_index = offset / PAYLOAD_BYTES as u64;
    let skipped_bytes = (offset % PAYLOAD_BYTES as u64) as usize;
    let sector_count = (skipped_bytes + length).div_ceil(PAYLOAD_BYTES);
    let mut buffer = vec![0; sector_count * SECTOR_BYTES];
    file.read_at(first_index * SECTOR_BYTES as u64, &mut buffer)?;
    let mut payload_bytes = 0;
    for (index, sector_index) in (0..sector_count).zip(first_index..) {
        let start = index * SECTOR_BYTES;
        let (payload, checksum) = buffer[start..][..SECTOR_BYTES].split_at(PAYLOAD_BYTES);
        if checksum != compute_checksum(seed, sector_index, payload) {
            let message = format!("sector {sector_index} fails its checksum");
            return Err(build_damage_error(message));
        }
        let first_byte = start + if index == 0 { skipped_bytes } else { 0 };
        buffer.copy_within(first_byte..start + PAYLOAD_BYTES, payload_bytes);
        payload_bytes += start + PAYLOAD_BYTES - first_byte;
    }
    buffer.truncate(length);
    // A caller may keep a small result for long, which must not pin its sectors.
    if length < buffer.capacity() / 2 {
        return Ok(Bytes::copy_from_slice(&buffer));
    }
    Ok(buffer.into())
}

/// The blobs of a pack, each with its offset in the stream.
#[derive(Default)]
pub(super) struct PackIndex {
    seed: u32,
    pub entries: Vec<(BlobReference, u64)>,
}

impl PackIndex {
    fn new(seed: u32, references: &[BlobReference]) -> Self {
        let mut offset = (HEADER_BYTES + references.len() * BlobReference::ENCODED_BYTES) as u64;
        let entries = references.iter().map(|&reference| {
            let start = offset;
            offset += u64::from(reference.size_bytes);
            (reference, start)
        });
        Self {
            seed,
            entries: entries.collect(),
        }
    }

    /// Reads the index of `file`, without the blobs that a truncation has cut off.
    pub fn read(file: &dyn ReadableFile) -> io::Result<Self> {
        let stream_bytes = file.get_size()? / SECTOR_BYTES as u64 * PAYLOAD_BYTES as u64;
        let mut header = [0; HEADER_BYTES];
        file.read_at(0, &mut header)?;
        let describe_damage = || build_damage_error("the header is malformed".to_owned());
        let mut fields = header.strip_prefix(MAGIC).ok_or_else(describe_damage)?;
        let (seed, blob_count) = (fields.get_u32_le(), fields.get_u32_le() as usize);
        let index_bytes = HEADER_BYTES + blob_count * BlobReference::ENCODED_BYTES;
        if index_bytes as u64 > stream_bytes {
            return Err(describe_damage());
        }
        let table = read_stream(file, seed, 0, index_bytes)?.split_off(HEADER_BYTES);
        let references = BlobReference::decode_list(&table).ok_or_else(describe_damage)?;
        let mut index = Self::new(seed, &references);
        (index.entries)
            .retain(|(reference, offset)| offset + u64::from(reference.size_bytes) <= stream_bytes);
        Ok(index)
    }

    pub fn read_blob(&self, file: &dyn ReadableFile, entry_index: usize) -> io::Result<Bytes> {
        let (reference, offset) = self.entries[entry_index];
        read_stream(file, self.seed, offset, reference.size_bytes as usize)
    }
}

/// A complete pack.
pub(super) struct Pack {
    pub number: u64,
    seed: u32,
    file_system: Arc<dyn FileSystem>,
    /// Without it, each read opens the file.
    file: Option<Box<dyn ReadableFile>>,
    /// The space that the blobs would occupy if all were live.
    pub total_bytes: u64,
    live_bytes: AtomicU64,
}

/// Returns the space of a blob in a pack. It is never zero.
pub(super) fn measure_entry(reference: BlobReference) -> u64 {
    u64::from(reference.size_bytes) + BlobReference::ENCODED_BYTES as u64
}

impl Pack {
    /// Returns a pack without live blobs.
    pub fn new(
        file_system: Arc<dyn FileSystem>,
        number: u64,
        index: &PackIndex,
        file: Option<Box<dyn ReadableFile>>,
    ) -> Self {
        let sizes = index.entries.iter().map(|entry| measure_entry(entry.0));
        Self {
            number,
            seed: index.seed,
            file_system,
            file,
            total_bytes: sizes.sum(),
            live_bytes: AtomicU64::new(0),
        }
    }

    pub fn has_open_file(&self) -> bool {
        self.file.is_some()
    }

    pub fn get_live_bytes(&self) -> u64 {
        self.live_bytes.load(Ordering::Acquire)
    }

    pub fn retain_blob(&self, reference: BlobReference) {
        (self.live_bytes).fetch_add(measure_entry(reference), Ordering::AcqRel);
    }

    pub fn release_blob(&self, reference: BlobReference) {
        (self.live_bytes).fetch_sub(measure_entry(reference), Ordering::AcqRel);
    }

    /// Reads `range` of the blob at `offset`.
    pub fn read_range(&self, offset: u64, range: Range<usize>) -> Result<Bytes, IoError> {
        let (offset, length) = (offset + range.start as u64, range.len());
        let result = match &self.file {
            Some(file) => read_stream(&**file, self.seed, offset, length),
            None => (self.file_system.open_reader(&format_pack_name(self.number)))
                .and_then(|file| read_stream(&*file, self.seed, offset, length)),
        };
        result.or_else(|error| Err(error).with_operation("read", &format_pack_name(self.number)))
    }
}

/// Writes one pack. Dropping it before [`finish`](Self::finish) removes the file.
pub(super) struct PackWriter<'a> {
    file_system: &'a dyn FileSystem,
    number: u64,
    temporary_name: String,
    file: Box<dyn WritableFile>,
    index: Option<PackIndex>,
    seed: u32,
    device_sector_bytes: usize,
    buffer: AlignedBuffer,
    written_bytes: u64,
}

impl<'a> PackWriter<'a> {
    /// Starts a pack, to which the caller must append the contents of `references` in order.
    pub fn create(
        file_system: &'a dyn FileSystem,
        number: u64,
        device_sector_bytes: usize,
        references: &[BlobReference],
    ) -> Result<Self, IoError> {
        let mut table = Vec::new();
        (references.iter()).for_each(|reference| reference.encode(&mut table));
        let seed = crc32fast::hash(&table);
        let mut header = MAGIC.to_vec();
        header.put_u32_le(seed);
        header.put_u32_le(references.len() as u32);
        let temporary_name = format_pack_name(number) + TEMPORARY_SUFFIX;
        let file = (file_system.open_bulk_file(&temporary_name))
            .with_operation("create", &temporary_name)?;
        let mut writer = Self {
            file_system,
            number,
            temporary_name,
            file,
            index: Some(PackIndex::new(seed, references)),
            seed,
            device_sector_bytes,
            buffer: AlignedBuffer::default(),
            written_bytes: 0,
        };
        writer.append_bytes(&header)?;
        writer.append_bytes(&table)?;
        Ok(writer)
    }

    pub fn append_bytes(&mut self, mut data: &[u8]) -> Result<(), IoError> {
        while !data.is_empty() {
            let free_bytes = PAYLOAD_BYTES - self.buffer.as_slice().len() % SECTOR_BYTES;
            let (part, remainder) = data.split_at(free_bytes.min(data.len()));
            self.buffer.get_appender().extend_from_slice(part);
            data = remainder;
            if part.len() < free_bytes {
                break;
            }
            let contents = self.buffer.as_slice();
            let start = contents.len() - PAYLOAD_BYTES;
            let sector_index = (self.written_bytes + start as u64) / SECTOR_BYTES as u64;
            let checksum = compute_checksum(self.seed, sector_index, &contents[start..]);
            self.buffer.get_appender().extend_from_slice(&checksum);
            if start + SECTOR_BYTES >= WRITE_BYTES {
                self.write_buffer()?;
            }
        }
        Ok(())
    }

    fn write_buffer(&mut self) -> Result<(), IoError> {
        self.buffer.pad_to_sectors(self.device_sector_bytes);
        let contents = self.buffer.as_slice();
        (self.file.write_at(self.written_bytes, contents))
            .with_operation("write", &self.temporary_name)?;
        self.written_bytes += contents.len() as u64;
        self.buffer.clear();
        Ok(())
    }

    /// Makes the pack durable under its name. Returns its index and the size of its file.
    pub fn finish(mut self) -> Result<(PackIndex, u64), IoError> {
        let used_bytes = self.buffer.as_slice().len() % SECTOR_BYTES;
        if used_bytes > 0 {
            self.append_bytes(&[0; PAYLOAD_BYTES][used_bytes..])?;
        }
        if !self.buffer.as_slice().is_empty() {
            self.write_buffer()?;
        }
        let (file_system, name) = (self.file_system, format_pack_name(self.number));
        (self.file.sync()).with_operation("sync", &self.temporary_name)?;
        (file_system.rename_file(&self.temporary_name, &name))
            .with_operation("rename", &self.temporary_name)?;
        self.temporary_name = name;
        (file_system.sync_directory()).with_operation("sync", DATA_DIRECTORY)?;
        let index = self.index.take().expect("only `finish` takes the index");
        Ok((index, self.written_bytes))
    }
}

impl Drop for PackWriter<'_> {
    fn drop(&mut self) {
        if self.index.is_some() {
            // After a failure, the next start removes the file.
            let _ = self.file_system.remove_file(&self.temporary_name);
        }
    }
}
