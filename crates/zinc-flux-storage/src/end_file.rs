//! The file that states how far the log of a one-node world has been acknowledged.
//!
//! A log that has lost its last batches looks like one that never had them, and no other replica can
//! tell the difference. Invariant: a position is synced after its batch, and before that batch is
//! acknowledged. Writes alternate between two slots, so a torn one leaves the previous position.

use bytes::{Buf, BufMut};

use crate::error::{DATA_DIRECTORY, IoContext, read_stored_file};
use crate::file_system::{AlignedBuffer, MAX_SECTOR_BYTES};
use crate::{Corruption, FileSystem, IoError, WritableFile};

pub(crate) const END_FILE: &str = "zinc-flux.end";

/// The position in each slot that is intact.
#[derive(Clone, Copy, Default)]
pub(crate) struct EndSlots([Option<u64>; 2]);

impl EndSlots {
    /// Reads the slots, and checks that the log, which ends at `end_position`, reaches them.
    pub fn read_and_check(
        file_system: &dyn FileSystem,
        checksum_seed: u32,
        end_position: u64,
    ) -> Result<Result<Self, Corruption>, IoError> {
        Ok(
            read_stored_file(file_system, END_FILE)?.and_then(|contents| {
                let positions = [0, MAX_SECTOR_BYTES].map(|offset| {
                    let mut slot = contents.get(offset..)?;
                    let position = slot.try_get_u64_le().ok()?;
                    (slot.try_get_u32_le() == Ok(compute_checksum(position, checksum_seed)))
                        .then_some(position)
                });
                match positions[0].max(positions[1]) {
                    Some(acknowledged_position) if acknowledged_position > end_position => {
                        Err(Corruption::MissingEnd {
                            end_position,
                            acknowledged_position,
                        })
                    }
                    // The second slot is written only after the first is durable.
                    None if contents.len() > MAX_SECTOR_BYTES => Err(Corruption::EndFile),
                    _ => Ok(Self(positions)),
                }
            }),
        )
    }

    /// Returns the slot that a process writes first: a damaged one, or else the newer one, whose
    /// sync may have failed.
    fn select_first_slot(self) -> usize {
        match self.0 {
            [None, _] => 0,
            [_, None] => 1,
            [first, second] => usize::from(second >= first),
        }
    }
}

fn compute_checksum(position: u64, seed: u32) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(seed);
    hasher.update(&position.to_le_bytes());
    hasher.finalize()
}

pub(crate) struct EndFile {
    file: Box<dyn WritableFile>,
    checksum_seed: u32,
    sector_bytes: usize,
    next_slot: usize,
}

impl EndFile {
    /// Opens or creates the file, and writes `position`, up to which the log must be durable.
    pub fn open(
        file_system: &dyn FileSystem,
        slots: EndSlots,
        checksum_seed: u32,
        sector_bytes: usize,
        position: u64,
    ) -> Result<Self, IoError> {
        let mut end_file = Self {
            file: (file_system.open_file(END_FILE)).with_operation("open", END_FILE)?,
            checksum_seed,
            sector_bytes,
            next_slot: slots.select_first_slot(),
        };
        end_file.write_position(position)?;
        (file_system.sync_directory()).with_operation("sync", DATA_DIRECTORY)?;
        Ok(end_file)
    }

    /// Writes `position`, and returns once it is durable.
    pub fn write_position(&mut self, position: u64) -> Result<(), IoError> {
        let mut slot = position.to_le_bytes().to_vec();
        slot.put_u32_le(compute_checksum(position, self.checksum_seed));
        let sector = AlignedBuffer::from_contents(slot, self.sector_bytes);
        let offset = (self.next_slot * MAX_SECTOR_BYTES) as u64;
        (self.file.write_at(offset, sector.as_slice())).with_operation("write", END_FILE)?;
        self.next_slot ^= 1;
        self.file.sync().with_operation("sync", END_FILE)
    }
}
