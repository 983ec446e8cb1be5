//! The unit in which a region retains numbered entries on disk: a header, and opaque contents.

use crate::codec::{DecodeError, Reader};

/// The sequence numbers and the date of a [`Block`], or of consecutive ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct BlockHeader {
    pub first_sequence: u64,
    pub last_sequence: u64,
    pub unix_time_ms: u64,
}

pub(crate) struct Block<'a> {
    pub header: BlockHeader,
    pub contents: &'a [u8],
}

impl Block<'_> {
    pub fn write(&self, output: &mut Vec<u8>) {
        crate::codec::write_value(&(self.header, self.contents.len()), output);
        output.extend_from_slice(self.contents);
    }
}

/// Iterates over consecutive blocks. It ends after an error.
pub(crate) struct BlockReader<'a>(Reader<'a>);

impl<'a> BlockReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(Reader::new(bytes))
    }

    /// Returns the blocks that have not been read.
    pub fn get_remainder(&self) -> &'a [u8] {
        self.0.get_remainder()
    }
}

impl<'a> Iterator for BlockReader<'a> {
    type Item = Result<Block<'a>, DecodeError>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.0.is_empty() {
            return None;
        }
        let result = self.0.read_value();
        if result.is_err() {
            self.0 = Reader::new(&[]);
        }
        Some(result.map(|(header, contents)| Block { header, contents }))
    }
}
