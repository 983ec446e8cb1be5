//! The blocking back of the log: segment files, their preallocation and their reuse.
//!
//! Invariant: a segment is overwritten or removed only after a durable batch has declared all its
//! batches dead. Segments are ordered by their contents, not their names, so switching segments
//! needs no rename and no directory sync. While no free segment is ready, or the process has no
//! thread to create it or no descriptor to open it, the current one grows.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, TryRecvError};

use crate::batch::LogEnd;
use crate::end_file::{EndFile, EndSlots};
use crate::error::{DATA_DIRECTORY, IoContext, is_out_of_descriptors};
use crate::file_system::{AlignedBuffer, get_zeros, measure_sector_bytes};
use crate::identity::{compute_checksum_seed, open_temporary_identity, replace_identity};
use crate::{FileSystem, IoError, StorageConfig, WritableFile, WriteBatch, WriteError};

/// Size of one zero-filling write, small enough not to delay commits on the same device.
const ZERO_FILL_BYTES: u64 = 512 << 10;

/// While most bytes arrive in batches of this size, bandwidth matters more than the cost per write,
/// and new segments are not zero-filled (journal/storage.md).
const LARGE_BATCH_BYTES: u64 = 512 << 10;
/// The number of batches over which that share is smoothed.
const BATCH_SIZE_SMOOTHING: i64 = 128;

/// The number of new segments that hold a log at its peak size, if that is well above
/// `wal_max_bytes`. Smaller segments would waste too much space behind their last batch.
const SEGMENTS_PER_LOG: u64 = 24;

pub(crate) struct Segment {
    pub number: u64,
    pub capacity_bytes: u64,
    /// Log position after the segment's last batch.
    pub end_position: u64,
}

pub(crate) fn format_segment_name(number: u64) -> String {
    format!("segment-{number:08}.wal")
}

pub(crate) fn parse_segment_name(name: &str) -> Option<u64> {
    let number = name
        .strip_prefix("segment-")?
        .strip_suffix(".wal")?
        .parse()
        .ok()?;
    (format_segment_name(number) == name).then_some(number)
}

/// The segment files and the end of the log in them.
#[derive(Default)]
pub(crate) struct SegmentLayout {
    /// In log order. The last one is being written.
    pub used_segments: VecDeque<Segment>,
    /// Offset of the next batch in the last used segment.
    pub write_offset: u64,
    pub end: LogEnd,
    /// The last batch as recovery read it, until the writer has copied it.
    pub last_batch: Vec<u8>,
    /// The end file as recovery read it.
    pub end_slots: EndSlots,
}

/// The result of a background task: a new segment and its zero-filled bytes, or none after a removal.
type TaskResult = Result<Option<(Segment, u64)>, IoError>;

/// Writes batches durably. Holds the data directory's lock until it is dropped.
pub struct WalWriter {
    file_system: Arc<dyn FileSystem>,
    config: StorageConfig,
    /// The version in the identity file.
    pub(crate) format_version: u8,
    /// It is open while a later format is supported, because an activation cannot wait for a descriptor.
    next_identity: Option<Box<dyn WritableFile>>,
    checksum_seed: u32,
    sector_bytes: usize,
    layout: SegmentLayout,
    file: Box<dyn WritableFile>,
    file_name: String,
    /// Present if `config.refuse_corruption` is set.
    end_file: Option<EndFile>,
    free_segments: VecDeque<Segment>,
    next_segment_number: u64,

    /// Recent bytes in large batches minus those in other batches.
    large_batch_excess_bytes: i64,
    background_task: Option<Receiver<TaskResult>>,
    is_poisoned: bool,
    _directory_lock: Box<dyn Send>,
}

impl WalWriter {
    pub(crate) fn new(
        file_system: Arc<dyn FileSystem>,
        config: StorageConfig,
        format_version: u8,
        mut layout: SegmentLayout,
        directory_lock: Box<dyn Send>,
    ) -> Result<Self, IoError> {
        let last_segment = layout.used_segments.back();
        let file_name = format_segment_name(last_segment.map_or(0, |segment| segment.number));
        let mut file = file_system
            .open_file(&file_name)
            .with_operation("open", &file_name)?;
        let sector_bytes = measure_sector_bytes(&mut *file, layout.write_offset)
            .with_operation("write", &file_name)?;
        layout.write_offset = layout.write_offset.next_multiple_of(sector_bytes as u64);
        if let Some(segment) = layout.used_segments.back_mut() {
            // If the sync of the last batch failed, the page cache may hold its only copy and count
            // that as clean. A rewrite in place could tear a batch that was acknowledged.
            let copy =
                AlignedBuffer::from_contents(std::mem::take(&mut layout.last_batch), sector_bytes);
            file.write_at(layout.write_offset, copy.as_slice())
                .with_operation("write", &file_name)?;
            layout.write_offset += copy.as_slice().len() as u64;
            segment.capacity_bytes = segment.capacity_bytes.max(layout.write_offset);
            file.sync().with_operation("sync", &file_name)?;
            // A killed process may have left a new segment's name unsynced.
            file_system
                .sync_directory()
                .with_operation("sync", DATA_DIRECTORY)?;
        } else {
            let size = config
                .min_segment_bytes
                .next_multiple_of(sector_bytes as u64);
            let (segment, _) = create_segment(&*file_system, 0, size, true)?;
            layout.used_segments.push_back(segment);
        }
        let (checksum_seed, position) = (compute_checksum_seed(&config), layout.end.position);
        let open_end_file = || {
            EndFile::open(
                &*file_system,
                layout.end_slots,
                checksum_seed,
                sector_bytes,
                position,
            )
        };
        let end_file = config.refuse_corruption.then(open_end_file).transpose()?;
        let next_identity = (format_version < config.max_format_version)
            .then(|| open_temporary_identity(&*file_system))
            .transpose()?;
        let segments = &layout.used_segments;
        Ok(Self {
            next_segment_number: segments
                .iter()
                .map(|segment| segment.number + 1)
                .max()
                .unwrap_or(0),
            checksum_seed,
            sector_bytes,
            file_system,
            config,
            format_version,
            next_identity,
            layout,
            file,
            file_name,
            end_file,
            free_segments: VecDeque::new(),
            large_batch_excess_bytes: 0,
            background_task: None,
            is_poisoned: false,
            _directory_lock: directory_lock,
        })
    }

    /// Returns the alignment that the device requires.
    pub(crate) fn get_sector_bytes(&self) -> usize {
        self.sector_bytes
    }

    pub(crate) fn get_end_position(&self) -> u64 {
        self.layout.end.position
    }

    /// Writes `batch` and returns once it is durable. After an error, every later call fails.
    ///
    /// # Panics
    /// If `batch` does not follow the previous batch.
    pub fn write_batch(&mut self, batch: &mut WriteBatch) -> Result<(), WriteError> {
        if std::mem::replace(&mut self.is_poisoned, true) {
            return Err(WriteError::Poisoned);
        }
        assert_eq!(
            batch.header.position, self.layout.end.position,
            "batch {} is out of order",
            batch.number
        );
        if batch.format_version > self.format_version {
            let file_system = &*self.file_system;
            let file = (self.next_identity.take())
                .map_or_else(|| open_temporary_identity(file_system), Ok)?;
            replace_identity(file_system, file, &self.config, batch.format_version)?;
            self.format_version = batch.format_version;
        }
        batch.preallocated_bytes = self.poll_background_task()?;
        let byte_count = batch.get_byte_count() as u64;
        if self.layout.write_offset + byte_count > self.get_current_segment().capacity_bytes {
            self.switch_segment()?;
        }
        let data = batch.seal(
            self.layout.end.checksum,
            self.checksum_seed,
            self.sector_bytes,
        );
        self.file
            .write_at(self.layout.write_offset, data)
            .with_operation("write", &self.file_name)?;
        self.file.sync().with_operation("sync", &self.file_name)?;

        let (end, write_offset) = (
            batch.header.get_end(),
            self.layout.write_offset + byte_count,
        );
        if let Some(end_file) = &mut self.end_file {
            end_file.write_position(end.position)?;
        }
        (self.layout.end, self.layout.write_offset) = (end, write_offset);
        let segment = self.get_current_segment();
        segment.end_position = end.position;
        segment.capacity_bytes = segment.capacity_bytes.max(write_offset);
        self.record_batch_size(byte_count);
        self.release_segments(batch.header.first_live_position);
        let live_bytes = end.position - batch.header.first_live_position;
        self.resize_free_list(live_bytes, batch.peak_live_bytes);
        batch.is_durable = true;
        self.is_poisoned = false;
        Ok(())
    }

    fn record_batch_size(&mut self, byte_count: u64) {
        let sign = if byte_count >= LARGE_BATCH_BYTES {
            1
        } else {
            -1
        };
        self.large_batch_excess_bytes +=
            sign * byte_count as i64 - self.large_batch_excess_bytes / BATCH_SIZE_SMOOTHING;
    }

    fn get_current_segment(&mut self) -> &mut Segment {
        self.layout
            .used_segments
            .back_mut()
            .expect("used_segments is never empty")
    }

    fn switch_segment(&mut self) -> Result<(), IoError> {
        let Some(segment) = self.free_segments.front() else {
            return Ok(());
        };
        let file_name = format_segment_name(segment.number);
        self.file = match self.file_system.open_file(&file_name) {
            Err(error) if is_out_of_descriptors(&error) => return Ok(()),
            result => result.with_operation("open", &file_name)?,
        };
        (self.file_name, self.layout.write_offset) = (file_name, 0);
        (self.layout.used_segments).extend(self.free_segments.pop_front());
        Ok(())
    }

    /// Frees the segments before `first_live_position`, which never include the current one.
    fn release_segments(&mut self, first_live_position: u64) {
        let is_dead = |segment: &mut Segment| segment.end_position <= first_live_position;
        while let Some(segment) = self.layout.used_segments.pop_front_if(is_dead) {
            self.free_segments.push_back(segment);
        }
    }

    /// Starts creating a segment if none is free, or removing one that `peak_live_bytes` does not
    /// need. `live_bytes` is no guide to that: it drops whenever many groups checkpoint together.
    fn resize_free_list(&mut self, live_bytes: u64, peak_live_bytes: u64) {
        if self.background_task.is_some() {
            return;
        }
        let segment_bytes = (peak_live_bytes / SEGMENTS_PER_LOG)
            .max(self.config.wal_max_bytes / 4)
            .min(self.config.max_segment_bytes)
            .max(self.config.min_segment_bytes);
        if self.free_segments.is_empty() {
            let number = self.next_segment_number;
            let size = (live_bytes / 4)
                .clamp(self.config.min_segment_bytes, segment_bytes)
                .next_multiple_of(self.sector_bytes as u64);
            let is_zero_filled = self.large_batch_excess_bytes <= 0;
            self.start_background_task(move |file_system| {
                create_segment(file_system, number, size, is_zero_filled).map(Some)
            });
            return;
        }
        if self.free_segments.len() < 2 {
            return;
        }
        // The first and the last segment of the log are partly used, and one more must be free.
        let required_bytes = peak_live_bytes.saturating_add(3 * segment_bytes);
        let total_bytes: u64 = (self.layout.used_segments.iter())
            .chain(&self.free_segments)
            .map(|segment| segment.capacity_bytes)
            .sum();
        let is_surplus =
            |segment: &mut Segment| total_bytes - segment.capacity_bytes >= required_bytes;
        if let Some(segment) = self.free_segments.pop_back_if(is_surplus) {
            let name = format_segment_name(segment.number);
            let has_started = self.start_background_task(move |file_system| {
                file_system
                    .remove_file(&name)
                    .with_operation("remove", &name)
                    .map(|()| None)
            });
            if !has_started {
                self.free_segments.push_back(segment);
            }
        }
    }

    /// Returns whether the task has started. If the process gets no thread, the next batch retries.
    fn start_background_task(
        &mut self,
        task: impl FnOnce(&dyn FileSystem) -> TaskResult + Send + 'static,
    ) -> bool {
        let (sender, receiver) = mpsc::sync_channel(1);
        let file_system = Arc::clone(&self.file_system);
        let run_task = Box::new(move || drop(sender.send(task(&*file_system))));
        self.background_task = self
            .file_system
            .spawn_task(run_task)
            .ok()
            .map(|()| receiver);
        self.background_task.is_some()
    }

    /// Collects a finished background task and returns the number of bytes that it zero-filled.
    fn poll_background_task(&mut self) -> Result<u64, IoError> {
        let result = match self.background_task.as_ref().map(Receiver::try_recv) {
            None | Some(Err(TryRecvError::Empty)) => return Ok(0),
            Some(Err(TryRecvError::Disconnected)) => Ok(None),
            Some(Ok(result)) => result,
        };
        self.background_task = None;
        let (segment, preallocated_bytes) = match result {
            Ok(Some(created)) => created,
            Err(error) if !is_out_of_descriptors(&error.cause) => return Err(error),
            _ => return Ok(0),
        };
        self.next_segment_number += 1;
        self.free_segments.push_back(segment);
        Ok(preallocated_bytes)
    }
}

impl Drop for WalWriter {
    /// Waits for the background task, which must not write after the lock is released.
    fn drop(&mut self) {
        if let Some(receiver) = self.background_task.take() {
            drop(receiver.recv());
        }
    }
}

/// Creates a segment, and returns it with the number of bytes written. Writes to a zero-filled one
/// need no file system journal commit.
fn create_segment(
    file_system: &dyn FileSystem,
    number: u64,
    capacity_bytes: u64,
    is_zero_filled: bool,
) -> Result<(Segment, u64), IoError> {
    let filled_bytes = if is_zero_filled { capacity_bytes } else { 0 };
    let name = format_segment_name(number);
    let mut file = file_system
        .open_file(&name)
        .with_operation("create", &name)?;
    let zeros = get_zeros().with_operation("preallocate", &name)?;
    for offset in (0..filled_bytes).step_by(ZERO_FILL_BYTES as usize) {
        let length = ZERO_FILL_BYTES.min(filled_bytes - offset) as usize;
        file.write_at(offset, &zeros[..length])
            .with_operation("preallocate", &name)?;
    }
    file.sync().with_operation("sync", &name)?;
    file_system
        .sync_directory()
        .with_operation("sync", DATA_DIRECTORY)?;
    let segment = Segment {
        number,
        capacity_bytes,
        end_position: 0,
    };
    Ok((segment, filled_bytes))
}
