//! A copy of some of a region's cells, from which any number of readers get their changes.
//!
//! Invariant: a mirror is immutable, and shares its unchanged blocks with its predecessor. A reader's
//! whole state is the version that it has last seen, so a slow one gets coalesced changes and holds no
//! memory. Each change is packed once, however many readers copy it.

pub(crate) mod scans;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, LazyLock, OnceLock};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use zinc_flux_ledger::QuantityId;
use zinc_flux_ledger::cell_runs::{
    BLOCK_LENGTH, BlockValues, MalformedRun, PackedBlock, RunReader, RunWriter, hash_block,
};

use crate::message::{BlockRange, CellBlocks, count_blocks};

/// Unchanged values of up to this size are cheaper than the header of a further run.
const MAX_GAP_BYTES: usize = 5;

static ZERO_BLOCK: LazyLock<Block> = LazyLock::new(|| Block {
    values: [0; BLOCK_LENGTH],
    cell_versions: [0; BLOCK_LENGTH],
    hash: hash_block(&[0; BLOCK_LENGTH]),
    version: 0,
    previous_version: 0,
    changed_cells: 0,
    packed_changes: PackedBlock::default(),
    packed_values: OnceLock::new(),
});

struct Block {
    values: BlockValues,
    /// The version in which each cell has last changed.
    cell_versions: [u64; BLOCK_LENGTH],
    hash: u64,
    /// The versions of the last two changes of any cell.
    version: u64,
    previous_version: u64,
    /// One bit for each cell of the last change.
    changed_cells: u64,
    packed_changes: PackedBlock,
    packed_values: OnceLock<PackedBlock>,
}

impl Block {
    fn build_successor(&self, values: BlockValues, version: u64) -> Self {
        let changes = std::array::from_fn(|cell| values[cell].wrapping_sub(self.values[cell]));
        let (mut cell_versions, mut changed_cells) = (self.cell_versions, 0);
        for cell in (0..BLOCK_LENGTH).filter(|&cell| changes[cell] != 0) {
            cell_versions[cell] = version;
            changed_cells |= 1 << cell;
        }
        let mut packed_changes = PackedBlock::default();
        packed_changes.pack_values(&changes, true);
        Self {
            values,
            cell_versions,
            hash: hash_block(&values),
            version,
            previous_version: self.version,
            changed_cells,
            packed_changes,
            packed_values: OnceLock::new(),
        }
    }

    /// Writes what a reader with `base_version` lacks of `part`, whose first cell has `position`.
    fn write_runs(
        &self,
        writer: &mut RunWriter,
        position: usize,
        part: Range<usize>,
        base_version: Option<u64>,
    ) {
        if base_version >= Some(self.version) {
            return;
        }
        if base_version < Some(self.previous_version) {
            let packed_values = self.packed_values.get_or_init(|| {
                let mut packed_values = PackedBlock::default();
                packed_values.pack_values(&self.values, false);
                packed_values
            });
            return writer.write_run(position, packed_values, part);
        }
        let max_gap = (MAX_GAP_BYTES / self.packed_changes.get_width().max(1)) as u32;
        let mut bits = (self.changed_cells >> part.start) & (u64::MAX >> (64 - part.len()));
        while bits != 0 {
            let start = bits.trailing_zeros();
            let mut end = start;
            while bits != 0 && bits.trailing_zeros() - end <= max_gap {
                end = bits.trailing_zeros() + (bits >> bits.trailing_zeros()).trailing_ones();
                bits &= u64::MAX.unbounded_shl(end);
            }
            let run = part.start + start as usize..part.start + end as usize;
            writer.write_run(position + start as usize, &self.packed_changes, run);
        }
    }
}

/// The blocks of one scan.
#[derive(Default)]
pub struct CellMirror {
    /// The scan, without its runs.
    scan: CellBlocks,
    /// The version of the latest change.
    version: u64,
    /// The blocks that have been non-zero.
    blocks: FxHashMap<(QuantityId, u32), Arc<Block>>,
    /// The version in which each quantity was first scanned.
    first_versions: BTreeMap<QuantityId, u64>,
}

fn list_keys(ranges: &[BlockRange]) -> impl Iterator<Item = (QuantityId, u32)> {
    (ranges.iter()).flat_map(|range| range.blocks.clone().map(|block| (range.quantity, block)))
}

impl CellMirror {
    /// Returns the tick, the origin, the cell count and the ranges of the latest scan.
    pub fn get_scan(&self) -> &CellBlocks {
        &self.scan
    }

    /// Returns the version of the latest change.
    pub fn get_version(&self) -> u64 {
        self.version
    }

    fn get_block(&self, key: (QuantityId, u32)) -> &Block {
        self.blocks.get(&key).map_or(&ZERO_BLOCK, |block| block)
    }

    /// Returns the `hashes` of a request that scans `ranges`.
    pub fn list_hashes(&self, ranges: &[BlockRange]) -> Bytes {
        let hashes = list_keys(ranges).flat_map(|key| self.get_block(key).hash.to_le_bytes());
        Vec::from_iter(hashes).into()
    }

    /// Returns the mirror after `scan`, which has compared this one's hashes. Its changes get `version`,
    /// which must exceed all earlier ones.
    pub fn apply_scan(&self, mut scan: CellBlocks, version: u64) -> Result<Self, MalformedRun> {
        let runs = std::mem::take(&mut scan.runs);
        let mut reader = RunReader::new(&runs, count_blocks(&scan.ranges) * BLOCK_LENGTH);
        let mut next_run = reader.read_run()?;
        let mut blocks = FxHashMap::with_capacity_and_hasher(self.blocks.len(), Default::default());
        for (index, key) in list_keys(&scan.ranges).enumerate() {
            if let Some(run) = next_run.take_if(|run| run.positions.start == index * BLOCK_LENGTH) {
                let mut values = [0; BLOCK_LENGTH];
                run.apply_to(&mut values);
                let block = self.get_block(key).build_successor(values, version);
                blocks.insert(key, Arc::new(block));
                next_run = reader.read_run()?;
            } else if let Some(block) = self.blocks.get(&key) {
                blocks.insert(key, block.clone());
            }
        }
        if next_run.is_some() {
            return Err(MalformedRun);
        }
        let first_versions = BTreeMap::from_iter(scan.ranges.iter().map(|range| {
            let first_version = self.first_versions.get(&range.quantity);
            (range.quantity, *first_version.unwrap_or(&version))
        }));
        let has_changed = !runs.is_empty() || first_versions != self.first_versions;
        Ok(Self {
            scan,
            version: if has_changed { version } else { self.version },
            blocks,
            first_versions,
        })
    }

    /// Appends the runs that bring a reader of the `ranges` of `quantities` from `base_version` to this
    /// one. Every mirror since that version must have had these cells. `None` writes every value.
    pub fn write_runs(
        &self,
        quantities: &[QuantityId],
        ranges: &[Range<usize>],
        base_version: Option<u64>,
        output: &mut Vec<u8>,
    ) {
        if base_version >= Some(self.version) {
            return;
        }
        let (mut writer, mut position) = (RunWriter::new(output), 0);
        for &quantity in quantities {
            for mut cells in ranges.iter().cloned() {
                while !cells.is_empty() {
                    let start = cells.start % BLOCK_LENGTH;
                    let length = cells.len().min(BLOCK_LENGTH - start);
                    let block = self.get_block((quantity, (cells.start / BLOCK_LENGTH) as u32));
                    block.write_runs(&mut writer, position, start..start + length, base_version);
                    cells.start += length;
                    position += length;
                }
            }
        }
    }

    /// Iterates over the blocks of `range` that have changed after `base_version`, each with its index
    /// and the version after which a cell counts as changed.
    fn iter_changed_blocks(
        &self,
        range: &BlockRange,
        base_version: Option<u64>,
    ) -> impl Iterator<Item = (u32, &Block, Option<u64>)> {
        let base_version =
            base_version.filter(|&base| base >= self.first_versions[&range.quantity]);
        let has_changed = base_version < Some(self.version);
        (range.blocks.clone().take_while(move |_| has_changed))
            .map(move |index| (index, self.get_block((range.quantity, index)), base_version))
            .filter(|(_, block, base_version)| Some(block.version) > *base_version)
    }

    /// Returns an upper bound on the number of cells in [`list_changed_cells`](Self::list_changed_cells).
    pub fn estimate_change_count(&self, base_version: Option<u64>) -> usize {
        let ranges = self.scan.ranges.iter();
        let blocks = ranges.flat_map(|range| self.iter_changed_blocks(range, base_version));
        blocks.count() * BLOCK_LENGTH
    }

    /// Returns, for each range with changes after `base_version`, the index and value of each changed
    /// cell. `None` lists every cell.
    pub fn list_changed_cells(
        &self,
        base_version: Option<u64>,
    ) -> Vec<(QuantityId, Vec<(u32, u64)>)> {
        let columns = self.scan.ranges.iter().map(|range| {
            let mut cells = Vec::new();
            for (index, block, base_version) in self.iter_changed_blocks(range, base_version) {
                let indexes = index * BLOCK_LENGTH as u32..self.scan.cell_count;
                let changes = (indexes.zip(block.values).zip(block.cell_versions))
                    .filter(|&(_, version)| Some(version) > base_version);
                cells.extend(changes.map(|(cell, _)| cell));
            }
            (range.quantity, cells)
        });
        columns.filter(|(_, cells)| !cells.is_empty()).collect()
    }
}
