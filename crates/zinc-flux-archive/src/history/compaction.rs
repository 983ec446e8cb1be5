//! Merges runs of similar size, so that the number of small runs stays logarithmic.
//!
//! Invariant: one commit replaces the inputs by the output, and only then are they deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;

use super::RUN_DIRECTORY;
use super::block::{Block, SortKey};
use super::repair::{merge_batch_ranges, repair_runs};
use super::run_reader::RunReader;
use super::run_writer::{RunWriter, is_row_group_full};
use crate::location::is_damage;
use crate::{Manifest, Run, Writer};

const MERGED_RUN_COUNT: usize = 12;
/// All runs below this size are in the lowest tier. Each further tier is `MERGED_RUN_COUNT` times as large.
const MIN_TIER_ENTRY_COUNT: u64 = 1 << 15;
/// The tiers that are merged. Runs beyond them, of 57 million entries or more, are final.
pub const ALL_TIERS: Range<u32> = 0..4;
/// The tiers whose merges take seconds.
pub const SMALL_TIERS: Range<u32> = 0..3;
/// The tiers whose merges take minutes, and so run beside the others.
pub const LARGE_TIERS: Range<u32> = SMALL_TIERS.end..ALL_TIERS.end;

fn choose_runs(manifest: &Manifest, tier_range: Range<u32>) -> Option<Vec<Run>> {
    let mut tiers = BTreeMap::<u32, Vec<&Run>>::new();
    for run in manifest
        .runs
        .iter()
        .filter(|run| run.pending_copy.is_none())
    {
        let level = (run.entry_count / MIN_TIER_ENTRY_COUNT).checked_ilog(MERGED_RUN_COUNT as u64);
        tiers
            .entry(level.map_or(0, |level| level + 1))
            .or_default()
            .push(run);
    }
    let runs = (tiers.range(tier_range)).find_map(|(_, runs)| runs.get(..MERGED_RUN_COUNT))?;
    Some(runs.iter().copied().cloned().collect())
}

/// Merges the smallest runs of `tiers` that are due, or repairs them, and returns whether any were. Concurrent calls need disjoint `tiers`.
pub async fn compact_runs(writer: &Writer, tiers: Range<u32>) -> Result<bool> {
    let Some(inputs) = choose_runs(&writer.get_manifest(), tiers) else {
        return Ok(false);
    };
    let output = RunWriter::write_run(writer, async |output| {
        merge_runs(writer, &inputs, output).await
    })
    .await;
    let mut output = match output {
        Err(error) if is_damage(&error) && repair_runs(writer, &inputs).await? => return Ok(true),
        output => output?,
    };
    let expected_count: u64 = inputs.iter().map(|run| run.entry_count).sum();
    assert_eq!(
        output.entry_count, expected_count,
        "a merge changed entry_count"
    );
    let replace_runs = |manifest: &mut Manifest| {
        output.batch_ranges = merge_batch_ranges(manifest, &inputs);
        manifest.runs.retain(|run| !inputs.contains(run));
        manifest.runs.push(output);
    };
    writer.commit(replace_runs).await?;
    let paths = inputs.into_iter().map(|run| run.path).collect();
    writer.get_location().delete_objects(paths).await?;
    Ok(true)
}

/// Deletes the runs that earlier writers have not committed, or have not deleted after a merge.
pub async fn delete_unused_runs(writer: &Writer) -> Result<()> {
    let paths = BTreeSet::from_iter(
        writer
            .get_manifest()
            .runs
            .iter()
            .map(|run| run.path.clone()),
    );
    let is_garbage = |path: &str, term| term < writer.get_term() && !paths.contains(path);
    (writer
        .get_location()
        .delete_garbage(RUN_DIRECTORY, is_garbage))
    .await
}

struct Cursor {
    reader: RunReader,
    next_row_group: usize,
    block: Block,
    row_index: usize,
}

impl Cursor {
    /// Returns the key of the current row, after it has loaded that row's group if necessary.
    async fn load_key(&mut self) -> Result<Option<SortKey>> {
        while self.row_index == self.block.rows.len() {
            if self.next_row_group == self.reader.count_row_groups() {
                return Ok(None);
            }
            self.block = self.reader.read_block(self.next_row_group, None).await?;
            (self.next_row_group, self.row_index) = (self.next_row_group + 1, 0);
        }
        Ok(Some(self.block.rows[self.row_index].get_sort_key()))
    }
}

async fn merge_runs(writer: &Writer, inputs: &[Run], output: &mut RunWriter) -> Result<()> {
    let open_cursor = async |run| {
        let mut cursor = Cursor {
            reader: RunReader::open(writer.get_location(), run).await?,
            next_row_group: 0,
            block: Block::default(),
            row_index: 0,
        };
        anyhow::Ok(cursor.load_key().await?.map(|key| (key, Box::new(cursor))))
    };
    let cursors = try_join_all(inputs.iter().map(open_cursor)).await?;
    let mut cursors = Vec::from_iter(cursors.into_iter().flatten());
    let (mut row_group, mut last_key) = (Block::default(), None);
    while let Some(index) = (0..cursors.len()).min_by_key(|&index| &cursors[index].0) {
        let (key, cursor) = &mut cursors[index];
        ensure!(
            last_key < Some(*key),
            "entry {key:?} is repeated or out of order"
        );
        last_key = Some(*key);
        row_group.copy_row(&cursor.block, cursor.row_index);
        cursor.row_index += 1;
        match cursor.load_key().await? {
            Some(next_key) => *key = next_key,
            None => drop(cursors.swap_remove(index)),
        }
        if is_row_group_full(&row_group) {
            output.write_block(row_group.take_rows()).await?;
        }
    }
    output.write_block(row_group).await
}
