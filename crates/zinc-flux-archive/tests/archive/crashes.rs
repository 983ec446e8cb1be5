//! Three archivers that take one archive from each other and crash at any request, beside readers.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};
use zinc_flux_archive::cuts::{Retention, delete_expired_cuts};
use zinc_flux_archive::history::{
    ALL_TIERS, compact_runs, delete_unused_runs, publish_batches, read_account_history,
};
use zinc_flux_archive::{Location, Manifest, Superseded, Writer};

use crate::faulty_store::FaultyStore;
use crate::samples::*;

const RETENTION: Retention = Retention {
    max_age: Duration::from_mins(3),
    full_age: Duration::MAX,
};

fn get_archived_sequence(manifest: &Manifest) -> u64 {
    manifest.worlds[0].sequences.get(&0).copied().unwrap_or(0)
}

/// Repeats `run_step` until the writer is superseded.
async fn repeat_step<T>(run_step: impl AsyncFn() -> Result<T>) -> Result<()> {
    loop {
        match run_step().await {
            Err(error) if error.is::<Superseded>() => return Err(error),
            _ => sleep(Duration::from_millis(100)).await,
        }
    }
}

/// `acknowledged_sequence` is the last entry that the region has dropped.
async fn run_archiver(location: &Location, acknowledged_sequence: &Cell<u64>) -> Result<()> {
    let writer: &Arc<Writer> = &claim_archive(location, "first", 0).await?;
    _ = delete_unused_runs(writer).await;
    let archive_batch = async || {
        let sequence = get_archived_sequence(&writer.get_manifest());
        let sequences = acknowledged_sequence.get() + 1..=sequence + 7;
        let result = archive_entries(writer, &Vec::from_iter(sequences.map(generate_entry))).await;
        acknowledged_sequence.update(|old| old.max(get_archived_sequence(&writer.get_manifest())));
        result
    };
    let archive_next_cut = async || {
        let version = writer
            .get_manifest()
            .cuts
            .last()
            .map_or(0, |cut| cut.number);
        archive_cut(writer, version, 0, RETENTION).await?;
        delete_expired_cuts(writer).await
    };
    tokio::try_join!(
        repeat_step(archive_batch),
        repeat_step(archive_next_cut),
        repeat_step(async || compact_runs(writer, ALL_TIERS).await),
    )
    .map(drop)
}

async fn check_archive(store: &FaultyStore) -> Option<Manifest> {
    // The copy does not change while it is checked.
    let contents = Arc::new(store.contents.fork());
    let location = Location::from_store(contents.clone());
    let manifest = Manifest::load(&location).await.unwrap()?;
    assert_eq!(manifest.gaps, []);
    let sequence = get_archived_sequence(&manifest);
    let published_sequences = read_published_sequences(&contents).await;
    assert!(published_sequences.is_sorted_by(|first, second| first < second));
    assert!(published_sequences.last() <= Some(&sequence));
    let entries = read_account_history(&location, 0, 0).await.unwrap().entries;
    let expected_sequences = (1..=sequence).filter(|sequence| sequence % ACCOUNT_COUNT == 0);
    assert!(
        entries
            .iter()
            .map(|entry| entry.sequence)
            .eq(expected_sequences)
    );
    for cut in &manifest.cuts {
        check_cut(&location, cut).await.unwrap();
    }
    Some(manifest)
}

#[tokio::test(start_paused = true)]
async fn each_entry_appears_once_and_each_listed_cut_restores() {
    let (mut superseded_count, mut cut_count, mut merged_run_count) = (0, 0, 0);
    let seed_count =
        std::env::var("ZINC_FLUX_FUZZ_FACTOR").map_or(1, |text| text.parse().unwrap()) * 12;
    for seed in 0..seed_count {
        println!("seed {seed}");
        let (store, acknowledged_sequence) = (FaultyStore::new(seed, 2), Cell::new(0));
        let location = Location::from_store(Arc::new(store.clone()));
        let run_process = async |index: u64| {
            let (mut rng, mut superseded_count) = (fastrand::Rng::with_seed(seed * 3 + index), 0);
            for _ in 0..8 {
                let lifetime = Duration::from_millis(1 << rng.u32(3..15));
                let result =
                    timeout(lifetime, run_archiver(&location, &acknowledged_sequence)).await;
                superseded_count +=
                    u64::from(matches!(result, Ok(Err(error)) if error.is::<Superseded>()));
                check_archive(&store).await;
                sleep(Duration::from_millis(rng.u64(..10_000))).await;
            }
            superseded_count
        };
        superseded_count += join_all((0..3).map(run_process)).await.iter().sum::<u64>();
        sleep(HOUR).await;
        let writer = claim_archive(&Location::from_store(store.contents.clone()), "first", 0)
            .await
            .unwrap();
        publish_batches(&writer).await.unwrap();
        delete_unused_runs(&writer).await.unwrap();
        let manifest = check_archive(&store).await.unwrap();
        let sequence = get_archived_sequence(&manifest);
        assert!(sequence >= acknowledged_sequence.get());
        assert_eq!(
            read_published_sequences(&store.contents).await,
            Vec::from_iter(1..=sequence)
        );
        assert_eq!(
            list_paths(&store.contents, "runs").await.len(),
            manifest.runs.len()
        );
        cut_count += manifest.cuts.last().map_or(0, |cut| cut.number);
        merged_run_count +=
            list_paths(&store.contents, "history").await.len() - manifest.runs.len();
    }
    assert!(
        superseded_count > 20 && cut_count > 50 && merged_run_count > 50,
        "superseded_count {superseded_count}, cut_count {cut_count}, merged_run_count {merged_run_count}"
    );
}

#[tokio::test]
async fn writer_whose_next_manifest_was_deleted_cannot_commit() {
    let (location, store) = create_location();
    let old_writer = claim_archive(&location, "first", 0).await.unwrap();
    let new_writer = claim_archive(&location, "first", 0).await.unwrap();
    for _ in 0..40 {
        new_writer.commit(|_| {}).await.unwrap();
    }
    assert!(list_paths(&store, "manifests").await.len() < 20);
    assert!(
        archive_entries(&old_writer, &[generate_entry(1)])
            .await
            .unwrap_err()
            .is::<Superseded>()
    );
    assert_eq!(
        Manifest::load_existing(&location).await.unwrap(),
        *new_writer.get_manifest()
    );
    assert_eq!(read_published_sequences(&store).await, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn store_without_conditional_writes_is_refused() {
    let mut store = FaultyStore::new(0, 0);
    store.ignores_conditions = true;
    let result = claim_archive(&Location::from_store(Arc::new(store)), "first", 0).await;
    assert!(
        result
            .err()
            .unwrap()
            .to_string()
            .contains("ignores conditional writes")
    );
}
