//! Replaces a lost or corrupt run by the batches under `history/` from which it was merged.
//!
//! Invariant: each batch's key is in the ranges of at most one run.

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::RUN_DIRECTORY;
use super::run_reader::RunReader;
use crate::location::is_damage;
use crate::{Gap, Location, Manifest, Run, Writer};

const CONCURRENT_BATCH_COUNT: usize = 8;

/// Returns the key of the batch at `history/date=DATE/NUMBER.parquet`. Keys sort in commit order.
pub(super) fn get_batch_key(path: &str) -> Option<String> {
    let (date, name) = path.strip_prefix("history/date=")?.split_once('/')?;
    Some(format!("{}/{date}", name.strip_suffix(".parquet")?))
}

/// Returns the fewest ranges that cover the batches of `inputs`, and none of the other runs of `manifest`.
pub(super) fn merge_batch_ranges(manifest: &Manifest, inputs: &[Run]) -> Vec<(String, String)> {
    let mut ranges = Vec::from_iter(manifest.runs.iter().flat_map(|run| {
        let is_input = inputs.contains(run);
        run.batch_ranges.iter().map(move |range| (range, is_input))
    }));
    ranges.sort_unstable();
    (ranges.chunk_by(|first, second| first.1 == second.1))
        .filter(|chunk| chunk[0].1)
        .map(|chunk| (chunk[0].0.0.clone(), chunk[chunk.len() - 1].0.1.clone()))
        .collect()
}

fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if is_damage(&error) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the batches of `run` whose metadata is intact, each as a run.
pub(super) async fn list_batches(location: &Location, run: &Run) -> Result<Vec<Run>> {
    let batches = (location.list_objects("history").await?.into_iter()).filter_map(|object| {
        let path = object.location.to_string();
        let key = get_batch_key(&path)?;
        let mut ranges = run.batch_ranges.iter();
        ranges
            .any(|(first, last)| (first..=last).contains(&&key))
            .then(|| Run {
                path,
                size_bytes: object.size,
                entry_count: 0,
                max_unix_time_ms: run.max_unix_time_ms,
                batch_ranges: vec![(key.clone(), key)],
                pending_copy: None,
            })
    });
    let count_entries = async |batch: Run| {
        let entry_count = ignore_damage(RunReader::read_entry_count(location, &batch).await)?;
        anyhow::Ok(entry_count.map(|entry_count| Run {
            entry_count,
            ..batch
        }))
    };
    let batches = stream::iter(batches).map(count_entries);
    let batches: Vec<_> = batches
        .buffered(CONCURRENT_BATCH_COUNT)
        .try_collect()
        .await?;
    Ok(batches.into_iter().flatten().collect())
}

async fn is_intact(location: &Location, run: &Run) -> Result<bool> {
    let read_run = async {
        let reader = RunReader::open(location, run).await?;
        for index in 0..reader.count_row_groups() {
            reader.read_block(index, None).await?;
        }
        Ok(())
    };
    Ok(ignore_damage(read_run.await)?.is_some())
}

/// Replaces each damaged one of `runs` by copies of its intact batches, and lists a gap if those lack
/// entries. Returns whether it has replaced any.
pub(super) async fn repair_runs(writer: &Writer, runs: &[Run]) -> Result<bool> {
    let (location, mut has_replaced_run) = (writer.get_location(), false);
    for run in runs {
        if is_intact(location, run).await? {
            continue;
        }
        let mut copies = Vec::new();
        for batch in list_batches(location, run).await? {
            if is_intact(location, &batch).await? {
                let path = writer.create_path(RUN_DIRECTORY, "parquet");
                location.copy_object(&batch.path, &path).await?;
                copies.push(Run { path, ..batch });
            }
        }
        let entry_count: u64 = copies.iter().map(|copy| copy.entry_count).sum();
        let lost_entry_count = run.entry_count.saturating_sub(entry_count);
        tracing::error!(
            run.path,
            lost_entry_count,
            "replacing a damaged run by its batches"
        );
        let replace_run = |manifest: &mut Manifest| {
            manifest.runs.retain(|other| other != run);
            manifest.runs.extend(copies);
            let gap = Gap {
                world: manifest.get_current_world(),
                sequences: Default::default(),
                start_unix_time_ms: 0,
                end_unix_time_ms: run.max_unix_time_ms,
            };
            manifest.gaps.extend((lost_entry_count > 0).then_some(gap));
        };
        writer.commit(replace_run).await?;
        location.delete_objects(vec![run.path.clone()]).await?;
        has_replaced_run = true;
    }
    Ok(has_replaced_run)
}
