//! Compares a region's cells with the hashes of a mirror, and returns the blocks that differ.
//!
//! Invariant: a scan stores nothing, so any leader can answer the next one, and its cost does not
//! depend on the number of the mirror's readers. All its blocks are from one state.

use std::ops::Range;

use zinc_flux_ledger::cell_runs::{BLOCK_LENGTH, PackedBlock, RunWriter, hash_block};
use zinc_flux_ledger::{QuantityId, RegionLeader, RegionState};

use crate::message::{BlockRange, CellBlocks, MAX_LIVE_BLOCK_COUNT, RequestError, count_blocks};

/// The cells are copied in parts that stay in the cache.
const PART_BLOCK_COUNT: usize = 1024;

/// The result may leave the region only after the open record and all earlier ones have committed.
pub(crate) fn scan_live_cells(
    leader: &RegionLeader,
    writer_id: u32,
    ranges: Vec<BlockRange>,
    hashes: &[u8],
) -> Result<CellBlocks, RequestError> {
    let block_count = count_blocks(&ranges).max(ranges.len());
    if block_count > MAX_LIVE_BLOCK_COUNT {
        return Err(RequestError::Invalid(format!(
            "block count {block_count} exceeds the limit of {MAX_LIVE_BLOCK_COUNT}"
        )));
    }
    let cell_count = leader.get_cell_count();
    // A quantity that the region has not registered yet is zero.
    let runs = pack_changed_blocks(&ranges, cell_count, hashes, |quantity| {
        leader.find_live_column(quantity)
    });
    Ok(CellBlocks {
        tick: leader.get_tick(),
        origin: writer_id.into(),
        feed_sequence: 0,
        cell_count,
        ranges,
        runs: runs.into(),
    })
}

/// The region must have `quantities`.
pub(crate) fn scan_committed_cells(
    state: &RegionState,
    quantities: &[QuantityId],
    hashes: &[u8],
) -> CellBlocks {
    let cell_count = state.get_cell_count();
    let ranges = Vec::from_iter(quantities.iter().map(|&quantity| BlockRange {
        quantity,
        blocks: 0..cell_count.div_ceil(BLOCK_LENGTH as u32),
    }));
    let runs = pack_changed_blocks(&ranges, cell_count, hashes, |quantity| {
        // An overdrawn column shows its checkpoint, which may be older than the previous scan.
        let column = (state.get_column(quantity))
            .filter(|column| column.includes_logged_writes() || hashes.is_empty())?;
        Some(move |cells| {
            let mut values = Vec::new();
            column.append_range(cells, &mut values);
            values
        })
    });
    CellBlocks {
        tick: state.get_tick(),
        origin: state.get_applied_index(),
        feed_sequence: state.get_command_count(),
        cell_count,
        ranges,
        runs: runs.into(),
    }
}

/// A block without a hash is compared with zeros. A column that `find_column` lacks counts as unchanged.
fn pack_changed_blocks<Column: Fn(Range<usize>) -> Vec<u64>>(
    ranges: &[BlockRange],
    cell_count: u32,
    hashes: &[u8],
    find_column: impl Fn(QuantityId) -> Option<Column>,
) -> Vec<u8> {
    let (hashes, zero_hash) = (hashes.as_chunks().0, hash_block(&[0; BLOCK_LENGTH]));
    let (mut runs, mut packed, mut end_index) = (Vec::new(), PackedBlock::default(), 0);
    let mut writer = RunWriter::new(&mut runs);
    let get_first_cell = |block: usize| block.saturating_mul(BLOCK_LENGTH).min(cell_count as usize);
    for BlockRange { quantity, blocks } in ranges {
        let mut index = end_index;
        end_index += blocks.len();
        let Some(copy_cells) = find_column(*quantity) else {
            continue;
        };
        for start in (blocks.start as usize..blocks.end as usize).step_by(PART_BLOCK_COUNT) {
            let end = (start + PART_BLOCK_COUNT).min(blocks.end as usize);
            let mut values = copy_cells(get_first_cell(start)..get_first_cell(end));
            values.resize(values.len().next_multiple_of(BLOCK_LENGTH), 0);
            for block in values.as_chunks().0 {
                let hash = (hashes.get(index)).map_or(zero_hash, |hash| u64::from_le_bytes(*hash));
                if hash_block(block) != hash {
                    packed.pack_values(block, false);
                    writer.write_run(index * BLOCK_LENGTH, &packed, 0..BLOCK_LENGTH);
                }
                index += 1;
            }
        }
    }
    runs
}
