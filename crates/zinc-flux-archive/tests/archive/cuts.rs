//! The size, retention and repair of cuts.

use std::time::Duration;

use futures_util::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use zinc_flux_archive::cuts::{Retention, delete_expired_cuts, run_pinned};

use crate::samples::*;

const SHORT_RETENTION: Retention = Retention {
    max_age: Duration::from_millis(1),
    full_age: Duration::MAX,
};

async fn count_cut_bytes(store: &InMemory) -> u64 {
    let objects = store.list(Some(&"cuts".into()));
    objects
        .try_fold(0, async |sum, object| Ok(sum + object.size))
        .await
        .unwrap()
}

#[tokio::test]
async fn later_cuts_store_only_their_changes_and_expired_ones_free_their_space() {
    let (location, store) = create_location();
    let writer = claim_archive(&location, "first", 0).await.unwrap();
    let first_cut = archive_cut(&writer, 0, 0, NO_EXPIRY).await.unwrap();
    let unchanged_cut = archive_cut(&writer, 0, 0, NO_EXPIRY).await.unwrap();
    let changed_cut = archive_cut(&writer, 1, 0, NO_EXPIRY).await.unwrap();
    assert!(first_cut.added_bytes > first_cut.size_bytes);
    assert!(unchanged_cut.added_bytes < first_cut.size_bytes / 100);
    assert!(changed_cut.added_bytes < first_cut.size_bytes / 3);
    for version in 2..200 {
        let cut = archive_cut(&writer, version, 0, SHORT_RETENTION)
            .await
            .unwrap();
        delete_expired_cuts(&writer).await.unwrap();
        check_cut(&location, &cut).await.unwrap();
        assert!(
            count_cut_bytes(&store).await < 4 * cut.size_bytes,
            "version {version}"
        );
    }
}

#[tokio::test]
async fn old_cuts_are_thinned_to_one_per_hour() {
    let (location, _) = create_location();
    let writer = claim_archive(&location, "first", 0).await.unwrap();
    let retention = Retention {
        max_age: 4 * HOUR,
        full_age: HOUR,
    };
    for minute in (0..=360).step_by(20) {
        archive_cut(&writer, minute, 0, retention).await.unwrap();
        delete_expired_cuts(&writer).await.unwrap();
    }
    let manifest = writer.get_manifest().clone();
    let minutes = Vec::from_iter(manifest.cuts.iter().map(|cut| cut.unix_time_ms / 60_000));
    assert_eq!(minutes, [120, 180, 240, 280, 300, 320, 340, 360]);
    for cut in &manifest.cuts {
        check_cut(&location, cut).await.unwrap();
    }
    assert_eq!(manifest.find_cut(180 * 60_000), Some(&manifest.cuts[1]));
    assert_eq!(manifest.find_cut(180 * 60_000 - 1), Some(&manifest.cuts[0]));
    assert_eq!(manifest.find_cut(0), None);
    // One cut with a wrong clock expires nothing that the next would have kept.
    archive_cut(&writer, 1_000_000, 0, retention).await.unwrap();
    assert_eq!(writer.get_manifest().cuts[0], manifest.cuts[0]);
}

#[tokio::test]
async fn cut_that_expires_during_a_restore_stays_readable() {
    let (location, _) = create_location();
    let writer = claim_archive(&location, "first", 0).await.unwrap();
    let cut = archive_cut(&writer, 0, 0, SHORT_RETENTION).await.unwrap();
    let restore = async {
        for version in [300, 600, 900] {
            archive_cut(&writer, version, 0, SHORT_RETENTION)
                .await
                .unwrap();
            delete_expired_cuts(&writer).await.unwrap();
        }
        assert!(writer.get_manifest().expired_cuts.contains(&cut));
        check_cut(&location, &cut).await
    };
    run_pinned(&location, restore).await.unwrap();
    delete_expired_cuts(&writer).await.unwrap();
    assert!(check_cut(&location, &cut).await.is_err());
}

#[tokio::test]
async fn damage_fails_its_cut_and_does_not_reach_the_next() {
    for (extension, is_deleted) in [
        ("pack", true),
        ("pack", false),
        ("index", true),
        ("index", false),
    ] {
        let (location, store) = create_location();
        let writer = claim_archive(&location, "first", 0).await.unwrap();
        let cut = archive_cut(&writer, 0, 0, NO_EXPIRY).await.unwrap();
        let paths = list_paths(&store, "cuts").await;
        let path = paths
            .iter()
            .find(|path| path.extension() == Some(extension))
            .unwrap();
        let mut bytes = Vec::from(store.get(path).await.unwrap().bytes().await.unwrap());
        bytes[100] ^= 1;
        store.put(path, bytes.into()).await.unwrap();
        if is_deleted {
            store.delete(path).await.unwrap();
        }
        assert!(check_cut(&location, &cut).await.is_err());
        let next_cut = archive_cut(&writer, 1, 0, NO_EXPIRY).await.unwrap();
        check_cut(&location, &next_cut).await.unwrap();
    }
}

#[tokio::test]
async fn shorter_retention_frees_space_without_a_new_cut() {
    let (location, store) = create_location();
    let writer = claim_archive(&location, "first", 0).await.unwrap();
    for version in (0..3000).step_by(300) {
        archive_cut(&writer, version, 0, NO_EXPIRY).await.unwrap();
    }
    let byte_count = count_cut_bytes(&store).await;
    SHORT_RETENTION.commit_expiry(&writer).await.unwrap();
    delete_expired_cuts(&writer).await.unwrap();
    assert!(count_cut_bytes(&store).await < byte_count / 4);
}
