//! A growable buffer for direct I/O.
//!
//! Invariant: after `pad_to_sectors`, the contents start and end on sector boundaries in memory.

#[derive(Debug, Default)]
pub(crate) struct AlignedBuffer {
    storage: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    pub fn from_contents(contents: Vec<u8>, sector_bytes: usize) -> Self {
        let mut buffer = Self {
            storage: contents,
            start: 0,
        };
        buffer.pad_to_sectors(sector_bytes);
        buffer
    }

    /// Returns the vector to append to. Its existing bytes must not be changed.
    pub fn get_appender(&mut self) -> &mut Vec<u8> {
        &mut self.storage
    }

    pub fn as_slice(&self) -> &[u8] {
        &self.storage[self.start..]
    }

    pub fn as_mut_slice(&mut self) -> &mut [u8] {
        &mut self.storage[self.start..]
    }

    pub fn capacity(&self) -> usize {
        self.storage.capacity()
    }

    pub fn clear(&mut self) {
        self.storage.truncate(self.start);
    }

    /// Appends zeros up to a sector boundary. Moves the contents only after a reallocation.
    pub fn pad_to_sectors(&mut self, sector_bytes: usize) {
        let length = self.as_slice().len();
        self.storage.reserve(2 * sector_bytes);
        let start = self.storage.as_ptr().addr().wrapping_neg() % sector_bytes;
        if start != self.start {
            self.storage.resize(start.max(self.start) + length, 0);
            self.storage
                .copy_within(self.start..self.start + length, start);
            self.storage.truncate(start + length);
            self.start = start;
        }
        self.storage
            .resize(start + length.next_multiple_of(sector_bytes), 0);
    }
}
