//! Generated entries and cuts, and readers that check them.

use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use zinc_flux_api::ArchivedWorld;
use zinc_flux_archive::cuts::{CutDescription, CutUpload, RegionIndex, Retention, StoredCut};
use zinc_flux_archive::history::{BatchBuilder, commit_batch, publish_batches};
use zinc_flux_archive::{CutRecord, Location, Manifest, Writer};
use zinc_flux_ledger::{AccountId, HistoryCause, HistoryEntry, QuantityId};

pub const ACCOUNT_COUNT: u64 = 5;
pub const HOUR: Duration = Duration::from_hours(1);
pub const NO_EXPIRY: Retention = Retention {
    max_age: Duration::MAX,
    full_age: Duration::MAX,
};

pub fn create_location() -> (Location, Arc<InMemory>) {
    let store = Arc::new(InMemory::new());
    (Location::from_store(store.clone()), store)
}

pub async fn claim_archive(
    location: &Location,
    id: &str,
    input_checksum: u64,
) -> Result<Arc<Writer>> {
    let world = ArchivedWorld {
        id: id.to_owned(),
        input_checksum,
        is_archived: true,
        ..ArchivedWorld::default()
    };
    let mut manifest = Manifest::load(location).await?.unwrap_or_default();
    manifest.admit_world(location, &world).await?;
    Ok(Writer::claim(location.clone(), manifest, HOUR)
        .await?
        .into())
}

/// Each entry credits one unit to the accounts in turn. 100 entries span a day.
pub fn generate_entry(sequence: u64) -> HistoryEntry<'static> {
    HistoryEntry {
        sequence,
        unix_time_ms: sequence * 864_000,
        account: AccountId(sequence % ACCOUNT_COUNT),
        cause: HistoryCause::Source,
        quantity: Some(QuantityId(0)),
        amount: 1,
        balance: sequence.div_ceil(ACCOUNT_COUNT),
        ..HistoryEntry::default()
    }
}

pub async fn archive_entries(writer: &Writer, entries: &[HistoryEntry<'_>]) -> Result<()> {
    let mut builder = BatchBuilder::new(&writer.get_manifest());
    builder.add_entries((0, 0), entries, &["gold".to_owned()])?;
    commit_batch(writer, builder.take_batch()).await?;
    publish_batches(writer).await
}

/// Returns a snapshot of eight parts, of which part `index` changes in every `2^index`-th version.
pub fn generate_snapshot(version: u64) -> Vec<u8> {
    let mut snapshot = vec![0; 8 << 15];
    for (part, index) in snapshot.chunks_mut(1 << 15).zip(0..) {
        fastrand::Rng::with_seed((version >> index) * 8 + index).fill(part);
    }
    snapshot
}

/// Archives [`generate_snapshot`] of `version`, at that many minutes after the epoch.
pub async fn archive_cut(
    writer: &Arc<Writer>,
    version: u64,
    history_sequence: u64,
    retention: Retention,
) -> Result<CutRecord> {
    let upload = CutUpload::begin(writer.clone()).await?;
    let (chunks, new_chunks) = upload.compress_new_chunks(&generate_snapshot(version))?;
    upload.add_chunks(new_chunks).await?;
    let cut = CutDescription {
        start_unix_time_ms: version * 60_000,
        unix_time_ms: version * 60_000,
        regions: vec![RegionIndex {
            id: 0,
            history_sequence,
            chunks,
        }],
        ..CutDescription::default()
    };
    upload.commit(cut, retention).await
}

pub async fn check_cut(location: &Location, cut: &CutRecord) -> Result<()> {
    let (mut file, mut contents) = (tempfile::tempfile()?, Vec::new());
    StoredCut::open(location, cut)
        .await?
        .download(&file, drop)
        .await?;
    file.read_to_end(&mut contents)?;
    assert!(
        contents == generate_snapshot(cut.unix_time_ms / 60_000),
        "cut {} differs",
        cut.number
    );
    Ok(())
}

pub async fn list_paths(store: &InMemory, directory: &str) -> Vec<object_store::path::Path> {
    let objects = store.list(Some(&directory.into()));
    objects
        .map_ok(|object| object.location)
        .try_collect()
        .await
        .unwrap()
}

/// Returns the sorted sequence numbers that a reader of `history/*/*.parquet` sees.
pub async fn read_published_sequences(store: &InMemory) -> Vec<u64> {
    let mut sequences = Vec::new();
    for path in list_paths(store, "history").await {
        let bytes = store.get(&path).await.unwrap().bytes().await.unwrap();
        for row in SerializedFileReader::new(bytes)
            .unwrap()
            .get_row_iter(None)
            .unwrap()
        {
            let row = row.unwrap();
            let index = row
                .get_column_iter()
                .position(|(name, _)| name == "sequence");
            sequences.push(row.get_ulong(index.unwrap()).unwrap());
        }
    }
    sequences.sort();
    sequences
}
