//! Snapshots with blobs, under a power loss after every file operation and under damage.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use zinc_flux_blob::{Blob, Snapshot};
use zinc_flux_storage::{
    BlobWriteError, Corruption, FileSystem, GroupSnapshot, OpenError, Recovered,
    SimulatedFileSystem, StorageConfig, Wal, WalWriter, open,
};

use crate::recording_file_system::{CrashPoint, RecordingFileSystem};
use crate::{create_small_config, generate_bytes};

const GROUP_COUNT: u32 = 3;
const BLOB_COUNT: u64 = 6;

fn create_config() -> StorageConfig {
    StorageConfig {
        max_pack_bytes: 20_000,
        min_garbage_bytes: 5000,
        ..create_small_config()
    }
}

/// Blob `number` changes at every `number + 1`th index, so packs mix short and long lifetimes.
fn generate_contents(group: u32, index: u64, number: u64) -> Bytes {
    let seed = (u64::from(group) << 40) + (number << 32) + index / (number * number + 1);
    generate_bytes(&mut Rng::with_seed(seed), 12_000)
}

fn create_snapshot(group: u32, index: u64) -> GroupSnapshot {
    let blobs = (0..BLOB_COUNT).map(|number| Blob::new(generate_contents(group, index, number)));
    GroupSnapshot {
        term: 1,
        index,
        header: Bytes::new(),
        state: Snapshot {
            data: vec![1; 1 + index as usize % 3 * 900].into(),
            blobs: blobs.collect(),
        },
    }
}

struct Node {
    wal: Wal,
    writer: WalWriter,
    last_indexes: BTreeMap<u32, u64>,
}

impl Node {
    fn open(file_system: impl FileSystem + 'static) -> (Self, Recovered) {
        let (wal, writer, recovered) = open(Arc::new(file_system), create_config()).unwrap();
        wal.get_blob_store().release_recovered_blobs();
        let last_indexes = recovered.groups.iter().filter_map(|(&group, state)| {
            Some((
                group,
                state.snapshot.as_ref()?.index + state.entries.len() as u64,
            ))
        });
        let node = Self {
            wal,
            writer,
            last_indexes: last_indexes.collect(),
        };
        (node, recovered)
    }

    /// Starts the next snapshot of `group`, as a checkpoint if `is_checkpoint` and it has one.
    fn write_snapshot(&mut self, group: u32, is_checkpoint: bool) {
        let index = self.last_indexes.entry(group).or_default();
        *index += 1;
        let snapshot = create_snapshot(group, *index);
        (self.wal.get_blob_store().write_blobs(&snapshot.state.blobs)).unwrap();
        assert!((snapshot.state.blobs.iter()).all(|blob| blob.get_resident().is_none()));
        if is_checkpoint && *index > 1 {
            self.wal.append_entry(group, 1, *index, 0, b"entry");
            self.wal.begin_checkpoint(group, snapshot, &[]);
        } else {
            self.wal.set_metadata(group, "metadata".into());
            self.wal.install_snapshot(group, snapshot);
        }
    }

    /// Collects garbage before and after the write, since neither may remove a blob that a crash needs.
    fn sync_batch(&mut self) {
        if let Some(mut batch) = self.wal.take_batch() {
            self.collect_garbage();
            self.writer.write_batch(&mut batch).unwrap();
            self.wal.handle_batch_synced(batch);
            self.collect_garbage();
        }
    }

    fn collect_garbage(&self) {
        while self.wal.get_blob_store().collect_garbage().unwrap() {}
    }

    fn write_random_snapshots(&mut self, snapshot_count: usize, rng: &mut Rng) {
        for _ in 0..snapshot_count {
            self.write_snapshot(rng.u32(..GROUP_COUNT), rng.u8(..4) > 0);
            if rng.u8(..4) > 0 {
                self.sync_batch();
            }
        }
    }
}

/// Checks each blob that can be read, and returns the number of the others.
fn count_unreadable_blobs(recovered: &Recovered, rng: &mut Rng) -> usize {
    let mut unreadable_count = 0;
    for (&group, state) in &recovered.groups {
        let Some(snapshot) = &state.snapshot else {
            continue;
        };
        assert_eq!(snapshot.state.blobs.len() as u64, BLOB_COUNT);
        for (number, blob) in (0..).zip(&snapshot.state.blobs) {
            let expected = generate_contents(group, snapshot.index, number);
            let start = rng.usize(..=expected.len());
            let range = start..rng.usize(start..=expected.len());
            if let Ok(part) = blob.read_range(range.clone()) {
                assert_eq!(part, expected.slice(range));
            }
            match blob.read() {
                Ok(contents) => assert_eq!(contents, expected),
                Err(_) => unreadable_count += 1,
            }
        }
    }
    unreadable_count
}

fn list_packs(disk: &SimulatedFileSystem) -> Vec<String> {
    let mut names = disk.list_files().unwrap();
    names.retain(|name| name.starts_with("blobs-"));
    names
}

#[test]
fn every_logged_snapshot_keeps_its_blobs_after_a_power_loss_at_any_operation() {
    let mut crash_count = 0;
    for seed in 0..8 {
        let rng = &mut Rng::with_seed(seed);
        let disk = SimulatedFileSystem::new();
        drop(Node::open(disk.clone()));
        let mut start_point = CrashPoint::from_disk(&disk);
        for _ in 0..3 {
            let file_system = RecordingFileSystem::new(&start_point, rng.fork());
            let (mut node, _) = Node::open(file_system.clone());
            node.write_random_snapshots(12, rng);
            file_system.cancel_task();
            let points = file_system.take_crash_points();
            for point in &points {
                let is_retained =
                    Vec::from_iter(point.unsynced_operations.iter().map(|_| rng.bool()));
                let disk = point.lose_power(&is_retained, rng).create_disk();
                let (_, recovered) = Node::open(disk.clone());
                assert_eq!(recovered.corruption, None, "seed {seed}");
                assert_eq!(recovered.groups_with_missing_blobs, [], "seed {seed}");
                assert_eq!(count_unreadable_blobs(&recovered, rng), 0, "seed {seed}");
                assert!(list_packs(&disk).iter().all(|name| name.ends_with(".pack")));
                crash_count += 1;
            }
            // The next round continues after a kill, with its unsynced operations.
            start_point = rng.choice(points).unwrap();
        }
    }
    assert!(crash_count > 1500, "crash_count {crash_count}");
}

#[test]
fn damage_discards_a_group_or_fails_a_read_and_never_changes_contents() {
    let (mut discarded_count, mut unreadable_count) = (0, 0);
    for seed in 0..300 {
        let rng = &mut Rng::with_seed(seed);
        let disk = SimulatedFileSystem::new();
        if seed % 5 == 0 {
            disk.set_sector_bytes(16 << 10);
        }
        Node::open(disk.clone()).0.write_random_snapshots(10, rng);
        let name = rng.choice(list_packs(&disk)).unwrap();
        match seed % 8 {
            0 => disk.remove_file(&name).unwrap(),
            1 => disk.fail_reads(&name),
            2 => disk.flip_bits(3, rng),
            _ => disk.flip_file_bit(&name, rng.usize(..)),
        }
        let (mut node, recovered) = Node::open(disk.clone());
        for group in &recovered.groups_with_missing_blobs {
            assert!((recovered.groups.get(group)).is_none_or(|state| state.snapshot.is_none()));
            discarded_count += 1;
        }
        let failure_count = count_unreadable_blobs(&recovered, rng);
        let damaged_groups = node.wal.list_damaged_groups();
        assert_eq!(damaged_groups.is_empty(), failure_count == 0, "seed {seed}");
        unreadable_count += failure_count;
        // Writing equal contents repairs every handle, also after a restart.
        for group in damaged_groups {
            let index = recovered.groups[&group].snapshot.as_ref().unwrap().index;
            let blobs = create_snapshot(group, index).state.blobs;
            assert!(node.wal.get_blob_store().write_blobs(&blobs).unwrap() > 0);
        }
        assert_eq!(count_unreadable_blobs(&recovered, rng), 0, "seed {seed}");
        assert_eq!(node.wal.list_damaged_groups(), []);
        node.sync_batch();
        drop(node);
        let (_, recovered) = Node::open(disk);
        assert_eq!(recovered.groups_with_missing_blobs, [], "seed {seed}");
        assert_eq!(count_unreadable_blobs(&recovered, rng), 0, "seed {seed}");
    }
    assert!(
        discarded_count > 50 && unreadable_count > 50,
        "{discarded_count}, {unreadable_count}"
    );
}

#[test]
fn a_one_node_world_refuses_a_missing_pack_and_changes_no_file() {
    let disk = SimulatedFileSystem::new();
    let (mut node, _) = Node::open(disk.clone());
    node.write_snapshot(0, false);
    node.sync_batch();
    drop(node);
    disk.remove_file(&list_packs(&disk)[0]).unwrap();
    let names = disk.list_files().unwrap();
    let config = StorageConfig {
        refuse_corruption: true,
        ..create_config()
    };
    assert!(matches!(
        open(Arc::new(disk.clone()), config),
        Err(OpenError::Corrupt(Corruption::MissingBlob { group: 0 }))
    ));
    assert_eq!(disk.list_files().unwrap(), names);
}

#[test]
fn a_failed_write_leaves_the_blobs_in_memory_and_no_file() {
    let disk = SimulatedFileSystem::new();
    let (node, _) = Node::open(disk.clone());
    let store = node.wal.get_blob_store().clone();
    let blobs = [Blob::new(vec![1; 9000].into())];
    let check_failure = || {
        assert!(matches!(
            store.write_blobs(&blobs),
            Err(BlobWriteError::Io(_))
        ));
        assert!(blobs[0].get_resident().is_some() && list_packs(&disk).is_empty());
        assert!(store.find_blob(blobs[0].get_reference()).is_none());
    };
    disk.set_full(true);
    check_failure();
    disk.set_full(false);
    disk.set_out_of_descriptors(true);
    check_failure();
    disk.set_out_of_descriptors(false);
    for sync_count in 0..2 {
        disk.fail_syncs_after(Some(sync_count));
        check_failure();
    }
    disk.fail_syncs_after(None);
    // Another process may own the directory once the log is closed.
    drop(node);
    check_failure();
}

#[test]
fn space_and_write_amplification_are_bounded() {
    let rng = &mut Rng::with_seed(1);
    let disk = SimulatedFileSystem::new();
    let config = StorageConfig {
        max_pack_bytes: 1 << 20,
        min_garbage_bytes: 1 << 20,
        ..create_config()
    };
    let (wal, _writer, _) = open(Arc::new(disk.clone()), config).unwrap();
    let store = wal.get_blob_store();
    let mut slots = vec![Blob::new(Bytes::new()); 2000];
    let mut new_bytes = 0;
    for round in 0..1500 {
        // Small packs alternate with large ones, and the lifetimes of their blobs differ.
        let blob_count = if round % 10 == 0 { 100 } else { 2 };
        let blobs = Vec::from_iter((0..blob_count).map(|_| Blob::new(generate_bytes(rng, 20_000))));
        new_bytes += store.write_blobs(&blobs).unwrap();
        assert_eq!(store.write_blobs(&blobs).unwrap(), 0);
        for blob in blobs {
            let index = rng.usize(..slots.len()) >> rng.u8(..4);
            slots[index] = blob;
        }
        while store.needs_collection() {
            store.collect_garbage().unwrap();
        }
        let statistics = store.get_statistics();
        let max_bytes = statistics.live_bytes * 3 / 2 + (1 << 20);
        assert!(statistics.stored_bytes <= max_bytes, "{statistics:?}");
        assert!(statistics.pack_count < 150, "{statistics:?}");
        assert_eq!(statistics.pack_count as usize, list_packs(&disk).len());
    }
    let written_bytes = store.get_statistics().written_bytes;
    assert!(
        written_bytes < 3 * new_bytes,
        "{written_bytes}, {new_bytes}"
    );
    for blob in slots {
        assert_eq!(Blob::new(blob.read().unwrap()), blob);
    }
    store.collect_garbage().unwrap();
    assert_eq!(list_packs(&disk), [""; 0]);
}

#[test]
fn a_pack_whose_index_is_damaged_is_rewritten_before_a_start_needs_it() {
    let disk = SimulatedFileSystem::new();
    let (mut node, _) = Node::open(disk.clone());
    let store = node.wal.get_blob_store().clone();
    // The index fills the first sector, so no blob shares its damage.
    let blobs =
        Vec::from_iter((0..300_u32).map(|number| Blob::new(number.to_le_bytes().to_vec().into())));
    store.write_blobs(&blobs).unwrap();
    let mut snapshot = create_snapshot(0, 1);
    snapshot.state.blobs = blobs;
    node.wal.install_snapshot(0, snapshot);
    node.sync_batch();
    disk.flip_file_bit(&list_packs(&disk)[0], 100);
    store.verify_next_packs();
    node.sync_batch();
    node.collect_garbage();
    drop(node);
    let (_, recovered) = Node::open(disk);
    assert_eq!(
        recovered.groups[&0]
            .snapshot
            .as_ref()
            .unwrap()
            .state
            .blobs
            .len(),
        300
    );
}
