//! Finds the entries of one account.
//!
//! Invariant: the result holds the entries of exactly one manifest.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use zinc_flux_api::{Amount, Drift};

use super::Entry;
use super::repair::list_batches;
use super::run_reader::RunReader;
use crate::location::is_damage;
use crate::{Location, Manifest, Run};

const CONCURRENT_RUN_COUNT: usize = 32;
const CONCURRENT_ROW_GROUP_COUNT: usize = 2;
/// The cause of the entries that [`close_world`] adds.
const WORLD_ENDED_CAUSE: &str = "world_ended";

/// The result of [`read_account_history`].
#[derive(Debug)]
pub struct AccountHistory {
    /// The entries, in order.
    pub entries: Vec<Entry>,
    /// The number of later entries, which follow one that the archive does not have yet.
    pub withheld_count: usize,
    /// The manifest that lists them.
    pub manifest: Manifest,
}

/// Returns the entries of `account` from `min_unix_time_ms` on.
pub async fn read_account_history(
    location: &Location,
    account: u64,
    min_unix_time_ms: u64,
) -> Result<AccountHistory> {
    let mut entries_by_path = BTreeMap::new();
    let mut manifest = Manifest::load_existing(location).await?;
    loop {
        let paths = BTreeSet::from_iter(manifest.runs.iter().map(|run| &run.path));
        entries_by_path.retain(|path, _| paths.contains(path));
        let unread_runs = Vec::from_iter(manifest.runs.iter().filter(|run| {
            run.max_unix_time_ms >= min_unix_time_ms && !entries_by_path.contains_key(&run.path)
        }));
        let results = stream::iter(unread_runs)
            .map(async |run| (run.clone(), read_entries(location, run, account).await))
            .buffer_unordered(CONCURRENT_RUN_COUNT);
        let mut damaged_run = None;
        for (run, result) in results.collect::<Vec<_>>().await {
            match result {
                Err(error) if is_damage(&error) => damaged_run = Some((run, error)),
                entries => _ = entries_by_path.insert(run.path, entries?),
            }
        }
        let Some((run, error)) = damaged_run else {
            break;
        };
        manifest = Manifest::load_existing(location).await?;
        // A compaction may have replaced the run.
        if manifest.runs.iter().any(|other| other.path == run.path) {
            let entries = read_batches(location, &run, account).await?;
            entries_by_path.insert(run.path, entries.ok_or(error)?);
        }
    }
    let mut entries = Vec::from_iter(entries_by_path.into_values().flatten());
    entries
        .sort_unstable_by_key(|entry| (entry.world, entry.version, entry.sequence, entry.region));
    let withheld_count = entries
        .drain(count_complete_entries(&entries, &manifest)..)
        .len();
    let discarded_sequences = manifest.find_discarded_sequences();
    let mut history = Vec::new();
    for world_entries in entries.chunk_by_mut(|first, second| first.world == second.world) {
        for entry in world_entries.iter_mut() {
            let first_sequence = discarded_sequences.get(&(entry.world, entry.region));
            entry.is_discarded = first_sequence.is_some_and(|&first| entry.sequence >= first);
        }
        let closing_entries = match world_entries[0].world < manifest.get_current_world() {
            true => close_world(world_entries, min_unix_time_ms == 0),
            false => Vec::new(),
        };
        history.extend(
            world_entries
                .iter_mut()
                .map(std::mem::take)
                .chain(closing_entries),
        );
    }
    history.retain(|entry| entry.unix_time_ms >= min_unix_time_ms);
    Ok(AccountHistory {
        entries: history,
        withheld_count,
        manifest,
    })
}

/// Regions are read independently, so a batch can hold an account's arrival without its departure.
/// Returns the number of entries before the first such break in the balances since the last cut.
fn count_complete_entries(entries: &[Entry], manifest: &Manifest) -> usize {
    let gap_times = manifest.gaps.iter().map(|gap| gap.end_unix_time_ms);
    let last_gap_time_ms = gap_times.max().unwrap_or(0);
    let last_cut_time_ms = manifest.cuts.last().map_or(0, |cut| cut.start_unix_time_ms);
    let is_break = |entry: &Entry, previous: &Entry| {
        let [balance, previous_balance] =
            [entry, previous].map(|entry| entry.balance.map_or(0, |balance| i128::from(balance.0)));
        previous_balance + entry.amount.0 != balance
            && entry.unix_time_ms > last_cut_time_ms
            && previous.unix_time_ms > last_gap_time_ms
    };
    let mut previous_entries = BTreeMap::new();
    let index = entries.iter().position(|entry| {
        entry.world == manifest.get_current_world()
            && (previous_entries.insert(&entry.quantity, entry))
                .is_some_and(|previous| is_break(entry, previous))
    });
    index.unwrap_or(entries.len())
}

/// Reads the batches of `run` in its place. Returns `None` if they lack some of its entries.
async fn read_batches(location: &Location, run: &Run, account: u64) -> Result<Option<Vec<Entry>>> {
    let batches = list_batches(location, run).await?;
    if batches.iter().map(|batch| batch.entry_count).sum::<u64>() != run.entry_count {
        return Ok(None);
    }
    let entries = stream::iter(&batches).map(|batch| read_entries(location, batch, account));
    Ok(Some(
        entries
            .buffer_unordered(CONCURRENT_RUN_COUNT)
            .try_concat()
            .await?,
    ))
}

async fn read_entries(location: &Location, run: &Run, account: u64) -> Result<Vec<Entry>> {
    let reader = RunReader::open(location, run).await?;
    let indexes =
        (0..reader.count_row_groups()).filter(|&index| reader.may_hold_account(index, account));
    let mut blocks = stream::iter(indexes)
        .map(|index| reader.read_block(index, Some(account)))
        .buffered(CONCURRENT_ROW_GROUP_COUNT);
    let mut entries = Vec::new();
    while let Some(block) = blocks.try_next().await? {
        for row in &block.rows {
            entries.push(block.decode_entry(row)?);
        }
    }
    Ok(entries)
}

/// Returns entries that cancel an account's sums in a world that has a successor. The successor opens
/// with its own balances, so the amounts add up across worlds too.
fn close_world(entries: &[Entry], has_first_entry: bool) -> Vec<Entry> {
    let last_entry = entries.last().expect("a chunk is not empty");
    let mut sums = BTreeMap::new();
    for entry in entries {
        if let Some((quantity, balance)) = entry.quantity.as_ref().zip(entry.balance) {
            let earlier_sum = if has_first_entry {
                0
            } else {
                i128::from(balance.0) - entry.amount.0
            };
            *sums.entry(quantity).or_insert(earlier_sum) += entry.amount.0;
        }
    }
    let closing_entries = sums
        .into_iter()
        .filter(|&(_, sum)| sum != 0)
        .map(|(quantity, sum)| Entry {
            account: last_entry.account,
            unix_time_ms: last_entry.unix_time_ms,
            cause: WORLD_ENDED_CAUSE.to_owned(),
            quantity: Some(quantity.clone()),
            amount: Drift(-sum),
            balance: Some(Amount(0)),
            world: last_entry.world,
            region: last_entry.region,
            ..Entry::default()
        });
    closing_entries.collect()
}
