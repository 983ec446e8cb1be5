//! Collects the entries that regions deliver, and commits them in batches.
//!
//! Invariant: one commit adds a batch's runs and advances the regions' sequence numbers past them, so
//! after any crash the archiver reads on exactly behind the last archived entry.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use tokio::task::spawn_blocking;
use zinc_flux_ledger::HistoryEntry;

use super::block::Block;
use super::repair::get_batch_key;
use super::run_writer::{RunWriter, is_row_group_full};
use crate::lineage::list_entry_worlds;
use crate::location::is_not_found;
use crate::{Gap, Manifest, Run, Superseded, WorldRecord, Writer, format_time, retry_until_done};

/// The size of a batch in memory, which about 700,000 entries reach.
const MAX_BATCH_BYTES: usize = 128 << 20;
const DAY_MS: u64 = 86_400_000;
/// Losses whose periods are at most this far apart are one gap.
const GAP_MERGE_DISTANCE_MS: u64 = 60_000;

/// Why a region's entries were not added to a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChunkError {
    /// An entry names a quantity that the registry lacks.
    #[error("quantity {0} is not in the registry")]
    UnknownQuantity(u16),
    /// The region has new opening balances, which would count twice within one world.
    #[error(
        "region {0} has stopped recording since its last archived entry; stop every archiver and run `zinc-flux archive stop`, after which a new run records a gap and continues"
    )]
    RecordingRestarted(u32),
}

/// Entries that are not committed yet.
#[derive(Default)]
pub struct Batch {
    block: Block,
    /// By world and region, the last sequence number of each that has advanced.
    sequences: BTreeMap<(usize, u32), u64>,
    /// By world and region, the start sequence number of each whose first entries these are.
    start_sequences: BTreeMap<(usize, u32), u64>,
    /// By world.
    gaps: BTreeMap<usize, Gap>,
}

impl Batch {
    /// Iterates over the entries that regions dropped before those of the batch.
    pub fn iter_gaps(&self) -> impl Iterator<Item = &Gap> {
        self.gaps.values()
    }
}

/// Turns chunks, which may overlap, into consecutive batches.
pub struct BatchBuilder {
    /// Those of the manifest, with the start sequence numbers of every batch.
    worlds: Vec<WorldRecord>,
    /// The last entry of each region in the archive or in any batch.
    sequences: BTreeMap<u32, u64>,
    /// The time of that entry, if this builder has seen it.
    entry_times_ms: BTreeMap<u32, u64>,
    batch: Batch,
}

impl BatchBuilder {
    /// Continues after the entries of `manifest`.
    pub fn new(manifest: &Manifest) -> Self {
        Self {
            worlds: manifest.worlds.clone(),
            sequences: manifest.worlds[manifest.get_current_world()]
                .sequences
                .clone(),
            entry_times_ms: BTreeMap::new(),
            batch: Batch::default(),
        }
    }

    /// Returns the sequence number of the last entry of `region` that was added, or 0.
    pub fn get_sequence(&self, region: u32) -> u64 {
        self.sequences.get(&region).copied().unwrap_or(0)
    }

    /// Returns whether the batch should be taken before further chunks are added.
    pub fn is_full(&self) -> bool {
        self.batch.block.count_bytes() >= MAX_BATCH_BYTES
    }

    /// Returns the entries since the last call.
    pub fn take_batch(&mut self) -> Batch {
        std::mem::take(&mut self.batch)
    }

    /// Adds the new ones of `entries`, which are consecutive and from one world. `region` began to record
    /// after `start_sequence`, and `quantities` are the names by ID.
    pub fn add_entries(
        &mut self,
        (region, start_sequence): (u32, u64),
        entries: &[HistoryEntry],
        quantities: &[String],
    ) -> Result<(), ChunkError> {
        let old_sequence = self.get_sequence(region).max(start_sequence);
        let entries = &entries[entries.partition_point(|entry| entry.sequence <= old_sequence)..];
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else {
            return Ok(());
        };
        let worlds = Vec::from_iter(list_entry_worlds(&self.worlds, region, first.sequence));
        let world = worlds[worlds.len() - 1];
        let record = &mut self.worlds[world];
        if (record.start_sequences.get(&region)).is_some_and(|&known| known < start_sequence) {
            return Err(ChunkError::RecordingRestarted(region));
        }
        let mut ids = entries.iter().flat_map(|entry| entry.quantity);
        if let Some(id) = ids.find(|id| usize::from(id.0) >= quantities.len()) {
            return Err(ChunkError::UnknownQuantity(id.0));
        }
        for entry in entries {
            let quantity = entry
                .quantity
                .map_or("", |id| &quantities[usize::from(id.0)]);
            self.batch.block.push_entry(world, region, entry, quantity);
        }
        let previous_time_ms = self.entry_times_ms.insert(region, last.unix_time_ms);
        if first.sequence > old_sequence + 1 {
            let gap = Gap {
                world,
                sequences: [(region, (old_sequence + 1, first.sequence - 1))].into(),
                start_unix_time_ms: previous_time_ms
                    .unwrap_or(record.last_entry_unix_time_ms)
                    .min(first.unix_time_ms),
                end_unix_time_ms: first.unix_time_ms,
            };
            match self.batch.gaps.get_mut(&world) {
                Some(earlier_gap) => merge_gaps(earlier_gap, gap),
                None => _ = self.batch.gaps.insert(world, gap),
            }
        }
        if record
            .start_sequences
            .insert(region, start_sequence)
            .is_none()
        {
            (self.batch.start_sequences).insert((world, region), start_sequence);
        }
        self.sequences.insert(region, last.sequence);
        let keys = worlds.into_iter().map(|world| (world, region));
        (self.batch.sequences).extend(keys.map(|key| (key, last.sequence)));
        Ok(())
    }
}

fn merge_gaps(gap: &mut Gap, later_gap: Gap) {
    gap.start_unix_time_ms = gap.start_unix_time_ms.min(later_gap.start_unix_time_ms);
    gap.end_unix_time_ms = gap.end_unix_time_ms.max(later_gap.end_unix_time_ms);
    for (region, range) in later_gap.sequences {
        gap.sequences.entry(region).or_insert(range).1 = range.1;
    }
}

/// Stores and commits `batch`. It waits for as long as the store fails. Call [`publish_batches`] next.
pub async fn commit_batch(writer: &Writer, batch: Batch) -> Result<(), Superseded> {
    if batch.sequences.is_empty() {
        return Ok(());
    }
    let block = Arc::new(batch.block);
    let sorted_block = block.clone();
    let order = spawn_blocking(move || sort_rows(&sorted_block)).await;
    let (order, mut runs) = (order.expect("sorting does not panic"), Vec::new());
    for positions in order.chunk_by(|first, second| first.day == second.day) {
        let write_run = || write_sorted_run(writer, &block, positions);
        runs.push(retry_until_done("store a batch of history", write_run).await);
    }
    let add_batch = |manifest: &mut Manifest| {
        for ((world, region), sequence) in batch.sequences {
            manifest.worlds[world].sequences.insert(region, sequence);
        }
        for ((world, region), sequence) in batch.start_sequences {
            (manifest.worlds[world].start_sequences).insert(region, sequence);
        }
        let world = manifest.worlds.last_mut().expect("a manifest has a world");
        for mut run in runs {
            world.last_entry_unix_time_ms = run.max_unix_time_ms;
            let date = &format_time(run.max_unix_time_ms)[..10];
            let number = manifest.number + 1;
            let path = format!("history/date={date}/{number:012}.parquet");
            (run.batch_ranges).extend(get_batch_key(&path).map(|key| (key.clone(), key)));
            run.pending_copy = Some(path);
            manifest.runs.push(run);
        }
        for gap in batch.gaps.into_values() {
            let is_adjacent = |last_gap: &&mut Gap| {
                let max_time_ms = (last_gap.end_unix_time_ms).saturating_add(GAP_MERGE_DISTANCE_MS);
                last_gap.world == gap.world && gap.start_unix_time_ms <= max_time_ms
            };
            // A gap without sequence numbers would seem to end with these.
            match (manifest.gaps.last_mut().filter(is_adjacent))
                .filter(|gap| !gap.sequences.is_empty())
            {
                Some(last_gap) => merge_gaps(last_gap, gap),
                None => manifest.gaps.push(gap),
            }
        }
    };
    writer.commit(add_batch).await
}

#[derive(Clone, Copy)]
struct Position {
    account: u64,
    day: u32,
    index: u32,
}

fn sort_rows(block: &Block) -> Vec<Position> {
    let positions = block.rows.iter().zip(0..).map(|(row, index)| Position {
        account: row.get_account(),
        day: (row.get_unix_time_ms() / DAY_MS) as u32,
        index,
    });
    let mut positions = Vec::from_iter(positions);
    let get_key = |position: &Position| (position.day, position.account);
    positions.sort_unstable_by_key(get_key);
    for positions in positions.chunk_by_mut(|first, second| get_key(first) == get_key(second)) {
        positions
            .sort_unstable_by_key(|position| block.rows[position.index as usize].get_sort_key());
    }
    positions
}

async fn write_sorted_run(writer: &Writer, block: &Block, positions: &[Position]) -> Result<Run> {
    let write_blocks = async |output: &mut RunWriter| {
        let mut row_group = Block::default();
        for position in positions {
            row_group.copy_row(block, position.index as usize);
            if is_row_group_full(&row_group) {
                output.write_block(row_group.take_rows()).await?;
            }
        }
        output.write_block(row_group).await
    };
    RunWriter::write_run(writer, write_blocks).await
}

/// Copies the committed batches to `history/`, unless they are there. Repeating a copy changes nothing.
pub async fn publish_batches(writer: &Writer) -> Result<()> {
    let pending_runs = {
        let manifest = writer.get_manifest();
        Vec::from_iter(
            manifest
                .runs
                .iter()
                .filter(|run| run.pending_copy.is_some())
                .cloned(),
        )
    };
    if pending_runs.is_empty() {
        return Ok(());
    }
    let location = writer.get_location();
    for run in &pending_runs {
        let copy_path = run.pending_copy.as_deref().unwrap_or_default();
        match location.get_size(copy_path).await {
            Err(error) if is_not_found(&error) => {
                location.copy_object(&run.path, copy_path).await?
            }
            result => _ = result?,
        }
    }
    let mark_runs = |manifest: &mut Manifest| {
        let runs = manifest
            .runs
            .iter_mut()
            .filter(|run| pending_runs.contains(run));
        runs.for_each(|run| run.pending_copy = None);
    };
    Ok(writer.commit(mark_runs).await?)
}
