//! The messages with which a node keeps a [`CellMirror`](crate::CellMirror) current.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zinc_flux_ledger::QuantityId;

/// One scan of live cells covers at most this many blocks, which takes about half a millisecond.
pub const MAX_LIVE_BLOCK_COUNT: usize = 4096;
/// The [cost](crate::estimate_command_cost) of scanning one block.
pub(super) const BLOCK_COST: usize = 128;

/// Consecutive blocks of one quantity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRange {
    /// The quantity.
    pub quantity: QuantityId,
    /// The indexes of the blocks.
    pub blocks: Range<u32>,
}

/// The blocks of a scan whose hashes differ from those of the request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellBlocks {
    /// The number of the tick that the values follow.
    pub tick: u64,
    /// For live values, a random number that identifies the writer. For committed ones, their log index.
    pub origin: u64,
    /// For committed values, the sequence number of the last command that they include.
    pub feed_sequence: u64,
    /// The number of the region's cells.
    pub cell_count: u32,
    /// The scanned blocks.
    pub ranges: Vec<BlockRange>,
    /// One run for each differing block. Its position counts the values of `ranges`.
    pub runs: Bytes,
}

/// Returns the number of blocks in `ranges`.
pub fn count_blocks(ranges: &[BlockRange]) -> usize {
    ranges.iter().map(|range| range.blocks.len()).sum()
}
