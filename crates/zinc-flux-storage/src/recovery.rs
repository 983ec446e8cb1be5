//! Opens a data directory: locking, identity, scanning, replay and quarantine.
//!
//! Invariant: only one batch is ever in flight, so only the last batch can be torn. An unreadable
//! batch before a valid one is therefore corruption. Only the end file of a one-node world tells a
//! damaged last batch from a torn one. Without it, the damage has the same effect as an old disk.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use crate::batch::{BatchHeader, HEADER_BYTES, LogEnd};
use crate::end_file::{END_FILE, EndSlots};
use crate::error::{DATA_DIRECTORY, IoContext, read_stored_file};
use crate::identity::{self, FORMAT_VERSION, IDENTITY_FILE, TEMPORARY_IDENTITY_FILE};
use crate::replay::Replay;
use crate::wal::LiveRecords;
use crate::writer::{Segment, SegmentLayout, format_segment_name, parse_segment_name};
use crate::{
    BlobStore, Corruption, FileSystem, IoError, OpenError, Recovered, SECTOR_BYTES, StorageConfig,
    Wal, WalWriter,
};

const QUARANTINE_PREFIX: &str = "corrupt-";

/// Locks and recovers a data directory, or initializes an empty one.
///
/// Unless `config.refuse_corruption` is set, the segments of a corrupt log are renamed to
/// `corrupt-*`, replacing any earlier ones, and a new log starts from the state before the damage.
pub fn open(
    file_system: Arc<dyn FileSystem>,
    config: StorageConfig,
) -> Result<(Wal, WalWriter, Recovered), OpenError> {
    let directory_lock = match file_system.lock_directory() {
        Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => {
            return Err(OpenError::Locked);
        }
        result => result.with_operation("lock", DATA_DIRECTORY)?,
    };
    let directory_lock = Arc::new(Mutex::new(directory_lock));
    let names = file_system
        .list_files()
        .with_operation("list", DATA_DIRECTORY)?;
    let format_version = check_identity(&*file_system, &config, &names)?;
    let index = LogIndex::scan(
        &*file_system,
        &names,
        identity::compute_checksum_seed(&config),
    )?;
    let mut replay = Replay::default();
    let result = index.replay_batches(&*file_system, &mut replay)?;
    let end_slots = if names.iter().any(|name| name == END_FILE) {
        let last_batch = index.batches.values().next_back();
        let end_position = last_batch.map_or(0, |batch| batch.header.get_end().position);
        EndSlots::read_and_check(&*file_system, index.checksum_seed, end_position)?
    } else {
        Ok(EndSlots::default())
    };
    // An unreadable segment may hold the end of the log, so even a complete replay is truncated.
    let corruption = (index.read_error.clone())
        .or(result.as_ref().err().cloned())
        .or(end_slots.clone().err());
    let store_lock = Arc::downgrade(&directory_lock);
    let mut blob_store = BlobStore::open(file_system.clone(), &config, &names, store_lock)?;
    let directory_lock = Box::new(directory_lock);
    let (mut recovered, live) =
        replay.finish(corruption, |reference| blob_store.find_blob(reference));
    if let Some(&group) = recovered.groups_with_missing_blobs.first()
        && config.refuse_corruption
    {
        (recovered.corruption).get_or_insert(Corruption::MissingBlob { group });
    }
    if format_version.is_none() {
        recovered.corruption.get_or_insert(Corruption::Identity);
    }

    let active_version = format_version.unwrap_or_default().max(FORMAT_VERSION);
    let Some(corruption) = &recovered.corruption else {
        // From here on, earlier releases refuse the directory instead of misreading new records.
        if format_version != Some(active_version) {
            identity::write_identity(&*file_system, &config, active_version)?;
        }
        let layout = index.into_layout(result.unwrap_or_default(), end_slots.unwrap_or_default());
        let writer = WalWriter::new(
            file_system,
            config.clone(),
            active_version,
            layout,
            directory_lock,
        )?;
        blob_store.enable_writes(&names, writer.get_sector_bytes())?;
        let mut wal = Wal::new(config, live, &writer, blob_store);
        for &group in &recovered.groups_with_missing_blobs {
            wal.clear_log(group);
        }
        return Ok((wal, writer, recovered));
    };
    if config.refuse_corruption {
        return Err(OpenError::Corrupt(corruption.clone()));
    }
    quarantine_segments(&*file_system, &names)?;
    identity::write_identity(&*file_system, &config, active_version)?;
    let mut writer = WalWriter::new(
        file_system,
        config.clone(),
        active_version,
        SegmentLayout::default(),
        directory_lock,
    )?;
    blob_store.enable_writes(&names, writer.get_sector_bytes())?;
    let mut wal = Wal::new(config, LiveRecords::default(), &writer, blob_store);
    if let Some(mut batch) = wal.encode_initial_batch(&recovered) {
        writer.write_batch(&mut batch)?;
        wal.handle_batch_synced(batch);
    }
    Ok((wal, writer, recovered))
}

/// Verifies the identity, or creates it in an empty directory. Returns the format version,
/// or `None` if the identity is damaged.
fn check_identity(
    file_system: &dyn FileSystem,
    config: &StorageConfig,
    names: &[String],
) -> Result<Option<u8>, OpenError> {
    if names.iter().any(|name| name == IDENTITY_FILE) {
        return identity::verify_identity(file_system, config);
    }
    if names.iter().any(|name| parse_segment_name(name).is_some()) {
        return Ok(None);
    }
    let is_ignored = |name: &str| {
        name.starts_with('.') || ["lost+found", TEMPORARY_IDENTITY_FILE].contains(&name)
    };
    if let Some(name) = names.iter().find(|name| !is_ignored(name)) {
        return Err(OpenError::ForeignFile {
            file_name: name.clone(),
        });
    }
    identity::write_identity(file_system, config, FORMAT_VERSION)?;
    Ok(Some(FORMAT_VERSION))
}

fn quarantine_segments(file_system: &dyn FileSystem, names: &[String]) -> Result<(), IoError> {
    for name in names {
        // The positions of the new log start at 0.
        if name == END_FILE
            || name
                .strip_prefix(QUARANTINE_PREFIX)
                .and_then(parse_segment_name)
                .is_some()
        {
            file_system
                .remove_file(name)
                .with_operation("remove", name)?;
        }
    }
    for name in names
        .iter()
        .filter(|name| parse_segment_name(name).is_some())
    {
        file_system
            .rename_file(name, &format!("{QUARANTINE_PREFIX}{name}"))
            .with_operation("rename", name)?;
    }
    file_system
        .sync_directory()
        .with_operation("sync", DATA_DIRECTORY)
}

struct BatchLocation {
    header: BatchHeader,
    segment_number: u64,
    offset: usize,
}

/// Every valid batch on disk, dead ones included. One segment at a time is held in memory.
struct LogIndex {
    batches: BTreeMap<u64, BatchLocation>,
    segments: Vec<Segment>,
    checksum_seed: u32,
    /// The error of a segment that is missing from the index.
    read_error: Option<Corruption>,
}

impl LogIndex {
    fn scan(
        file_system: &dyn FileSystem,
        names: &[String],
        checksum_seed: u32,
    ) -> Result<Self, IoError> {
        let mut index = Self {
            batches: BTreeMap::new(),
            segments: Vec::new(),
            checksum_seed,
            read_error: None,
        };
        for number in names.iter().filter_map(|name| parse_segment_name(name)) {
            let contents = match read_stored_file(file_system, &format_segment_name(number))? {
                Ok(contents) => contents,
                Err(corruption) => {
                    index.read_error = Some(corruption);
                    continue;
                }
            };
            let (mut offset, mut end_position) = (0, 0);
            while offset < contents.len() {
                let Some((header, _)) = BatchHeader::decode(&contents[offset..], checksum_seed)
                else {
                    offset += SECTOR_BYTES;
                    continue;
                };
                // Of two copies of a batch, the later one is the durable one.
                index.batches.insert(
                    header.position,
                    BatchLocation {
                        header,
                        segment_number: number,
                        offset,
                    },
                );
                end_position = header.get_end().position.max(end_position);
                offset += header.get_padded_bytes();
            }
            index.segments.push(Segment {
                number,
                capacity_bytes: contents.len() as u64,
                end_position,
            });
        }
        Ok(index)
    }

    /// Replays the live batches up to the first damaged one, which it reports. If there is none,
    /// returns the bytes of the last batch.
    fn replay_batches(
        &self,
        file_system: &dyn FileSystem,
        replay: &mut Replay,
    ) -> Result<Result<Vec<u8>, Corruption>, IoError> {
        let Some((_, last)) = self.batches.last_key_value() else {
            return Ok(Ok(Vec::new()));
        };
        let end_position = last.header.get_end().position;
        let mut position = last.header.first_live_position;
        let mut previous_checksum = None;
        let (mut loaded_number, mut contents) = (None, Vec::new());
        while position < end_position {
            let missing_batch = Corruption::MissingBatch {
                position,
                end_position,
            };
            let Some(location) = self.batches.get(&position) else {
                return Ok(Err(missing_batch));
            };
            if loaded_number.replace(location.segment_number) != Some(location.segment_number) {
                let name = format_segment_name(location.segment_number);
                contents = match read_stored_file(file_system, &name)? {
                    Ok(contents) => contents,
                    Err(corruption) => return Ok(Err(corruption)),
                };
            }
            let batch = contents
                .get(location.offset..)
                .and_then(|input| BatchHeader::decode(input, self.checksum_seed))
                .filter(|(header, _)| {
                    previous_checksum.is_none_or(|checksum| checksum == header.previous_checksum)
                });
            let Some((header, payload)) = batch else {
                return Ok(Err(missing_batch));
            };
            if let Err(corruption) = replay.apply_batch(position, &payload) {
                return Ok(Err(corruption));
            }
            (position, previous_checksum) = (header.get_end().position, Some(header.checksum));
        }
        let last_batch = &contents[last.offset..][..HEADER_BYTES + last.header.payload_bytes];
        Ok(Ok(last_batch.to_vec()))
    }

    fn into_layout(mut self, last_batch: Vec<u8>, end_slots: EndSlots) -> SegmentLayout {
        self.segments.sort_by_key(|segment| segment.end_position);
        let (write_offset, end) =
            self.batches
                .last_key_value()
                .map_or((0, LogEnd::default()), |(_, last)| {
                    (
                        (last.offset + last.header.get_padded_bytes()) as u64,
                        last.header.get_end(),
                    )
                });
        SegmentLayout {
            used_segments: self.segments.into(),
            write_offset,
            end,
            last_batch,
            end_slots,
        }
    }
}
