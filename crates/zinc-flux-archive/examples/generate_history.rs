//! Archives generated history, to time `zinc-flux history` and queries on a large archive.
//!
//! `generate_history URL ENTRY_COUNT BATCH_COUNT ACCOUNT_COUNT` writes transfers between random accounts,
//! in batches that are 30 s apart.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use zinc_flux_api::ArchivedWorld;
use zinc_flux_archive::history::{
    ALL_TIERS, BatchBuilder, commit_batch, compact_runs, publish_batches,
    publish_discarded_sequences,
};
use zinc_flux_archive::{Location, Manifest, Writer, get_unix_time_ms};
use zinc_flux_ledger::{
    AccountId, CommandKey, Counterparty, HistoryCause, HistoryEntry, QuantityId,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH_INTERVAL: Duration = Duration::from_secs(30);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [url, entry_count, batch_count, account_count] =
        &Vec::from_iter(std::env::args().skip(1))[..]
    else {
        bail!("usage: generate_history URL ENTRY_COUNT BATCH_COUNT ACCOUNT_COUNT");
    };
    let (entry_count, batch_count, account_count): (u64, u64, u64) = (
        entry_count.parse()?,
        batch_count.parse()?,
        account_count.parse()?,
    );
    let location = Location::open(url)?;
    let mut manifest = Manifest::load(&location).await?.unwrap_or_default();
    manifest
        .admit_world(&location, &ArchivedWorld::default())
        .await?;
    let mut builder = BatchBuilder::new(&manifest);
    let writer = Writer::claim(location, manifest, BATCH_INTERVAL).await?;
    publish_discarded_sequences(&writer).await?;
    let (mut rng, start_time, quantities) = (
        fastrand::Rng::with_seed(1),
        Instant::now(),
        ["gold".to_owned()],
    );
    let (interval_ms, batch_size) = (BATCH_INTERVAL.as_millis() as u64, entry_count / batch_count);
    let start_time_ms = get_unix_time_ms() - batch_count * interval_ms;
    let mut balances = vec![1_000_000; account_count as usize];
    for batch_index in 0..batch_count {
        let (first_sequence, memos) = (
            builder.get_sequence(0) + 1,
            Vec::from_iter((0..1000).map(|_| format!("order {}", rng.u32(..)))),
        );
        let entries = Vec::from_iter((0..batch_size).map(|index| {
            let unix_time_ms =
                start_time_ms + batch_index * interval_ms + index * interval_ms / batch_size;
            let (account, amount) = (rng.u64(..account_count), rng.u64(1..1000));
            let balance = &mut balances[account as usize];
            let amount = amount.min(*balance);
            *balance -= amount;
            HistoryEntry {
                sequence: first_sequence + index,
                version: first_sequence + index,
                unix_time_ms,
                tick: unix_time_ms / 16,
                account: AccountId(account),
                cause: HistoryCause::TransferSent,
                quantity: Some(QuantityId(0)),
                amount: -i128::from(amount),
                balance: *balance,
                counterparty: Counterparty::Account(AccountId(rng.u64(..account_count))),
                key: Some(CommandKey::new(unix_time_ms, rng.u128(..))),
                caller: "gateway",
                memo: &memos[rng.usize(..memos.len())],
                ..HistoryEntry::default()
            }
        }));
        builder.add_entries((0, 0), &entries, &quantities)?;
        commit_batch(&writer, builder.take_batch()).await?;
        publish_batches(&writer).await?;
        while compact_runs(&writer, ALL_TIERS).await? {}
    }
    let run_count = writer.get_manifest().runs.len();
    println!("{run_count} runs after {:.1?}", start_time.elapsed());
    Ok(())
}
