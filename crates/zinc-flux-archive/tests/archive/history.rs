//! The contents, order, gaps and lineage of the history.

use std::ops::RangeInclusive;

use futures_util::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::json;
use zinc_flux_archive::history::{
    ALL_TIERS, BatchBuilder, ChunkError, compact_runs, read_account_history,
};
use zinc_flux_archive::{LineageError, Location, Manifest, Writer};
use zinc_flux_ledger::{
    AccountId, CommandKey, Counterparty, HistoryCause, HistoryEntry, OfferId, QuantityId,
};

use crate::samples::*;

async fn archive_range(writer: &Writer, sequences: RangeInclusive<u64>) {
    archive_entries(writer, &Vec::from_iter(sequences.map(generate_entry)))
        .await
        .unwrap();
}

#[tokio::test]
async fn extreme_values_survive_a_compaction() {
    let (location, _) = create_location();
    let writer = claim_archive(&location, "first", 0).await.unwrap();
    let entry = HistoryEntry {
        sequence: 1,
        version: u64::MAX,
        unix_time_ms: 86_400_001,
        tick: 9,
        account: AccountId(u64::MAX),
        cause: HistoryCause::OfferPaid,
        quantity: Some(QuantityId(0)),
        amount: -i128::from(u64::MAX),
        balance: u64::MAX,
        counterparty: Counterparty::Account(AccountId(1 << 63)),
        offer: Some(OfferId(0)),
        reason: "quest",
        entry_key: "sword",
        key: Some(CommandKey(0xff << 120 | 1)),
        caller: "shop",
        memo: "a \"mémo\"\n",
    };
    let empty_entry = HistoryEntry {
        sequence: 2,
        account: entry.account,
        ..HistoryEntry::default()
    };
    archive_entries(&writer, &[entry, empty_entry])
        .await
        .unwrap();
    for sequence in 3..20 {
        archive_range(&writer, sequence..=sequence).await;
    }
    assert!(compact_runs(&writer, ALL_TIERS).await.unwrap());
    let entries = read_account_history(&location, u64::MAX, 0)
        .await
        .unwrap()
        .entries;
    let max = u64::MAX.to_string();
    let expected = json!([{
        "account": max, "time": "1970-01-01T00:00:00.000Z", "cause": "move", "quantity": null,
        "amount": "0", "balance": null, "counterparty_account": null, "counterparty_cell": null,
        "counterparty_region": null, "reason": null, "memo": null, "caller": null, "command_key": null,
        "offer": null, "entry_key": null, "world": 0, "region": 0, "sequence": 2, "version": 0,
        "tick": 0, "is_discarded": false,
    }, {
        "account": max, "time": "1970-01-02T00:00:00.001Z", "cause": "offer_paid", "quantity": "gold",
        "amount": format!("-{max}"), "balance": max, "counterparty_account": "9223372036854775808",
        "counterparty_cell": null, "counterparty_region": null, "reason": "quest", "memo": entry.memo,
        "caller": "shop", "command_key": "ff000000-0000-0000-0000-000000000001", "offer": "0",
        "entry_key": "sword", "world": 0, "region": 0, "sequence": 1, "version": u64::MAX, "tick": 9,
        "is_discarded": false,
    }]);
    assert_eq!(serde_json::to_value(&entries).unwrap(), expected);
    assert_eq!(
        read_account_history(&location, u64::MAX, 1)
            .await
            .unwrap()
            .entries,
        entries[1..]
    );
}

#[tokio::test]
async fn account_that_spans_row_groups_and_runs_is_read_in_order() {
    let (location, store) = create_location();
    let writer = claim_archive(&location, "first", 0).await.unwrap();
    for first_sequence in (1..400_000).step_by(10_000) {
        let entries = (first_sequence..first_sequence + 10_000).map(|sequence| HistoryEntry {
            unix_time_ms: 0,
            ..generate_entry(sequence)
        });
        archive_entries(&writer, &Vec::from_iter(entries))
            .await
            .unwrap();
        while compact_runs(&writer, ALL_TIERS).await.unwrap() {}
    }
    assert_eq!(list_paths(&store, "runs").await.len(), 7);
    for account in 0..ACCOUNT_COUNT {
        let entries = read_account_history(&location, account, 0)
            .await
            .unwrap()
            .entries;
        assert!(
            entries
                .iter()
                .map(|entry| entry.balance.unwrap().0)
                .eq(1..=80_000)
        );
    }
}

#[tokio::test]
async fn damaged_run_is_read_and_rebuilt_from_its_batches() {
    for (is_corrupt, loses_batch) in [(false, false), (true, false), (false, true)] {
        let (location, store) = create_location();
        let writer = claim_archive(&location, "first", 0).await.unwrap();
        // The twelfth batch spans two days, whose files the merge separates.
        let last_sequences = (1..=11).map(|index| 9 * index - 1).chain([120, 130]);
        let mut first_sequence = 1;
        for last_sequence in last_sequences {
            archive_range(&writer, first_sequence..=last_sequence).await;
            first_sequence = last_sequence + 1;
        }
        assert!(compact_runs(&writer, ALL_TIERS).await.unwrap());
        let path = writer
            .get_manifest()
            .runs
            .last()
            .unwrap()
            .path
            .as_str()
            .into();
        match is_corrupt {
            true => drop(store.put(&path, Default::default()).await.unwrap()),
            false => store.delete(&path).await.unwrap(),
        }
        let count_entries = async || {
            read_account_history(&location, 1, 0)
                .await
                .unwrap()
                .entries
                .len()
        };
        assert_eq!(count_entries().await, 26);

        if loses_batch {
            store
                .delete(&list_paths(&store, "history").await[0])
                .await
                .unwrap();
        }
        for sequence in 131..=150 {
            archive_range(&writer, sequence..=sequence).await;
        }
        while compact_runs(&writer, ALL_TIERS).await.unwrap() {}
        assert!(list_paths(&store, "runs").await.len() < 12);
        assert_eq!(writer.get_manifest().gaps.len(), usize::from(loses_batch));
        for path in list_paths(&store, "history").await {
            store.delete(&path).await.unwrap();
        }
        assert_eq!(count_entries().await, if loses_batch { 28 } else { 30 });
    }
}

#[tokio::test]
async fn corrupt_or_missing_run_without_its_batch_is_an_error() {
    let (location, store) = create_location();
    archive_range(&claim_archive(&location, "first", 0).await.unwrap(), 1..=50).await;
    store
        .delete(&list_paths(&store, "history").await[0])
        .await
        .unwrap();
    let path = &list_paths(&store, "runs").await[0];
    let mut bytes = Vec::from(store.get(path).await.unwrap().bytes().await.unwrap());
    bytes[50] ^= 1;
    store.put(path, bytes.into()).await.unwrap();
    let error = read_account_history(&location, 0, 0).await.unwrap_err();
    assert!(
        format!("{error:#}").contains("checksum does not match"),
        "{error:#}"
    );
    store.delete(path).await.unwrap();
    assert!(read_account_history(&location, 0, 0).await.is_err());
}

#[tokio::test]
async fn dropped_entries_are_a_gap_and_repeated_ones_are_skipped() {
    let (location, store) = create_location();
    let writer = claim_archive(&location, "first", 0).await.unwrap();
    for sequences in [1..=3, 2..=4, 8..=9] {
        archive_range(&writer, sequences).await;
    }
    assert_eq!(read_published_sequences(&store).await, [1, 2, 3, 4, 8, 9]);
    let manifest = writer.get_manifest().clone();
    let [gap] = &manifest.gaps[..] else {
        panic!("{:?}", manifest.gaps)
    };
    assert_eq!(gap.sequences, [(0, (5, 7))].into());
    assert_eq!(
        [gap.start_unix_time_ms, gap.end_unix_time_ms],
        [4, 8].map(|sequence| generate_entry(sequence).unix_time_ms)
    );
    let mut builder = BatchBuilder::new(&manifest);
    assert!(
        builder
            .add_entries((1, 20), &[generate_entry(21)], &[])
            .is_err()
    );
    builder
        .add_entries((1, 20), &[generate_entry(21)], &["gold".to_owned()])
        .unwrap();
    assert_eq!(
        (
            builder.get_sequence(1),
            builder.take_batch().iter_gaps().next()
        ),
        (21, None)
    );
}

#[tokio::test]
async fn entries_after_one_that_is_not_archived_yet_are_withheld_until_the_next_cut() {
    let (location, _) = create_location();
    let writer = claim_archive(&location, "first", 0).await.unwrap();
    let entries = [(1, 1), (2, 3), (3, 4)].map(|(sequence, balance)| HistoryEntry {
        account: AccountId(0),
        balance,
        ..generate_entry(sequence)
    });
    archive_entries(&writer, &entries).await.unwrap();
    let history = read_account_history(&location, 0, 0).await.unwrap();
    assert_eq!((history.entries.len(), history.withheld_count), (1, 2));
    archive_cut(&writer, 1000, 3, NO_EXPIRY).await.unwrap();
    let history = read_account_history(&location, 0, 0).await.unwrap();
    assert_eq!((history.entries.len(), history.withheld_count), (3, 0));
}

/// Returns the world, the amount and `is_discarded` of each entry of account 0.
async fn summarize_history(location: &Location) -> Vec<(usize, i128, bool)> {
    let entries = read_account_history(location, 0, 0).await.unwrap().entries;
    entries
        .iter()
        .map(|entry| (entry.world, entry.amount.0, entry.is_discarded))
        .collect()
}

#[tokio::test]
async fn restore_discards_the_later_entries_until_another_returns_to_them() {
    let (location, _) = create_location();
    let writer = claim_archive(&location, "first", 0).await.unwrap();
    archive_range(&writer, 1..=10).await;
    let early_cut = archive_cut(&writer, 0, 5, NO_EXPIRY).await.unwrap();
    let late_cut = archive_cut(&writer, 1, 12, NO_EXPIRY).await.unwrap();
    let find_refusal = async |id, checksum| {
        claim_archive(&location, id, checksum)
            .await
            .err()
            .unwrap()
            .downcast()
            .unwrap()
    };
    assert!(matches!(
        find_refusal("other", 7).await,
        LineageError::Foreign { .. }
    ));

    let writer = claim_archive(&location, "second", early_cut.checksum)
        .await
        .unwrap();
    assert!(matches!(
        find_refusal("first", 0).await,
        LineageError::Replaced { .. }
    ));
    let opening = HistoryEntry {
        sequence: 6,
        cause: HistoryCause::Opening,
        ..generate_entry(5)
    };
    archive_entries(&writer, &[opening]).await.unwrap();
    assert_eq!(writer.get_manifest().gaps, []);
    assert_eq!(
        summarize_history(&location).await,
        [(0, 1, false), (0, 1, true), (0, -2, false), (1, 1, false)]
    );

    let writer = claim_archive(&location, "third", late_cut.checksum)
        .await
        .unwrap();
    assert_eq!(
        writer.get_manifest().gaps[0].sequences,
        [(0, (11, 12))].into()
    );
    assert_eq!(
        summarize_history(&location).await,
        [
            (0, 1, false),
            (0, 1, false),
            (0, -2, false),
            (1, 1, true),
            (1, -1, false)
        ]
    );
}

#[tokio::test]
async fn restarted_recording_is_refused_within_one_world() {
    let (location, _) = create_location();
    let writer = claim_archive(&location, "first", 0).await.unwrap();
    archive_range(&writer, 1..=4).await;
    let manifest = Manifest::load_existing(&location).await.unwrap();
    let (mut builder, quantities) = (BatchBuilder::new(&manifest), ["gold".to_owned()]);
    let result = builder.add_entries((0, 4), &[generate_entry(5)], &quantities);
    assert_eq!(result, Err(ChunkError::RecordingRestarted(0)));
    assert_eq!(builder.get_sequence(0), 4);
}

#[tokio::test]
async fn location_that_has_lost_its_manifests_is_not_claimed() {
    let (location, store) = create_location();
    assert_eq!(
        Manifest::load_for_claim(&location).await.unwrap(),
        Manifest::default()
    );
    let writer = claim_archive(&location, "first", 0).await.unwrap();
    archive_range(&writer, 1..=4).await;
    let manifests = store
        .list(Some(&"manifests".into()))
        .try_collect::<Vec<_>>();
    for manifest in manifests.await.unwrap() {
        store.delete(&manifest.location).await.unwrap();
    }
    let error = Manifest::load_for_claim(&location).await.unwrap_err();
    assert!(error.to_string().contains("has no manifest"), "{error}");
}
