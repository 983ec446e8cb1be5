//! Random operations and crashes, compared with an in-memory model.

mod blobs;
mod recording_file_system;
mod segment_reuse;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use zinc_flux_storage::{
    GroupSnapshot, LogEntry, Recovered, RecoveredGroup, SimulatedFileSystem, StorageConfig, Wal,
    WalWriter, open,
};

const GROUP_COUNT: u32 = 4;

/// A group's uncompacted log. Checkpoints do not change it.
#[derive(Clone, Default)]
struct ModelGroup {
    metadata: Option<Bytes>,
    installed_index: Option<u64>,
    entries: Vec<LogEntry>,
    commit_index: u64,
}

impl ModelGroup {
    fn get_last_index(&self) -> u64 {
        self.installed_index.unwrap_or(0) + self.entries.len() as u64
    }

    fn get_entries_after(&self, index: u64) -> &[LogEntry] {
        &self.entries[self.entries.partition_point(|entry| entry.index <= index)..]
    }

    fn is_equivalent_to(&self, group: &RecoveredGroup) -> bool {
        let snapshot_index = group.snapshot.as_ref().map(|snapshot| snapshot.index);
        self.metadata == group.metadata
            && (self.installed_index..=Some(self.commit_index)).contains(&snapshot_index)
            && group.snapshot == snapshot_index.map(create_snapshot)
            && group.entries == self.get_entries_after(snapshot_index.unwrap_or(0))
            && group.commit_index <= self.commit_index
    }
}

#[derive(Clone, Default)]
struct Model {
    groups: [ModelGroup; GROUP_COUNT as usize],
    node_values: BTreeMap<u32, Bytes>,
}

impl Model {
    fn is_equivalent_to(&self, recovered: &Recovered) -> bool {
        let empty = RecoveredGroup::default();
        self.node_values == recovered.node_values
            && (0..).zip(&self.groups).all(|(key, group)| {
                group.is_equivalent_to(recovered.groups.get(&key).unwrap_or(&empty))
            })
    }
}

fn generate_bytes(rng: &mut Rng, max_length: usize) -> Bytes {
    let mut data = vec![0; rng.usize(..=max_length) >> rng.u8(..4)];
    rng.fill(&mut data);
    data.into()
}

fn create_snapshot(index: u64) -> GroupSnapshot {
    let rng = &mut Rng::with_seed(index);
    let max_length = if index.is_multiple_of(7) { 0 } else { 12_000 };
    GroupSnapshot {
        term: index,
        index,
        header: generate_bytes(rng, 20),
        state: generate_bytes(rng, max_length).into(),
    }
}

fn apply_random_operation(wal: &mut Wal, model: &mut Model, rng: &mut Rng) {
    let requested_key = wal.poll_checkpoint_request();
    // The skew leaves the last group idle for long enough to pin the log.
    let key =
        requested_key.unwrap_or_else(|| (rng.u32(..).leading_zeros() / 2).min(GROUP_COUNT - 1));
    let group = &mut model.groups[key as usize];
    match if requested_key.is_some() {
        0
    } else {
        rng.u8(..100)
    } {
        0..3 => {
            let index = group.commit_index;
            wal.begin_checkpoint(key, create_snapshot(index), group.get_entries_after(index));
        }
        3..5 => {
            let installed_index = rng.bool().then(|| rng.u64(..1000));
            match installed_index {
                Some(index) => wal.install_snapshot(key, create_snapshot(index)),
                None => wal.clear_log(key),
            }
            group.entries.clear();
            (group.installed_index, group.commit_index) =
                (installed_index, installed_index.unwrap_or(0));
        }
        5 if rng.bool() => {
            wal.remove_group(key);
            *group = ModelGroup::default();
        }
        5..10 => {
            let metadata = Bytes::from([&[1], &generate_bytes(rng, 40)[..]].concat());
            wal.set_metadata(key, group.metadata.insert(metadata).clone());
        }
        10 => {
            let value = generate_bytes(rng, 40);
            wal.set_node_value(key, value.clone());
            model.node_values.insert(key, value);
            model.node_values.retain(|_, value| !value.is_empty());
        }
        11..40 => {
            group.commit_index = rng.u64(group.commit_index..=group.get_last_index());
            wal.set_commit_index(key, group.commit_index);
        }
        _ => {
            let index = rng.u64(group.commit_index..=group.get_last_index()) + 1;
            let entry = LogEntry {
                term: rng.u64(..),
                index,
                kind: rng.u8(..),
                data: generate_bytes(rng, 6000),
            };
            wal.append_entry(key, entry.term, index, entry.kind, &entry.data);
            group.entries.retain(|existing| existing.index < index);
            group.entries.push(entry);
        }
    }
}

fn create_small_config() -> StorageConfig {
    StorageConfig {
        wal_max_bytes: 64 << 10,
        snapshot_size_multiple: 2,
        min_segment_bytes: 16 << 10,
        checkpoint_chunk_bytes: 1000,
        ..StorageConfig::new(1, 1)
    }
}

fn open_small_log(disk: &SimulatedFileSystem) -> (Wal, WalWriter, Recovered) {
    open(Arc::new(disk.clone()), create_small_config()).unwrap()
}

/// Writes until a sync fails. Returns the model before the first batch and after each batch.
fn write_until_crash(disk: &SimulatedFileSystem, mut model: Model, rng: &mut Rng) -> Vec<Model> {
    let (mut wal, mut writer, recovered) = open_small_log(disk);
    assert!(
        model.is_equivalent_to(&recovered),
        "recovered state was not durable"
    );
    let mut history = vec![model.clone()];
    disk.fail_syncs_after(Some(rng.u32(..80)));
    loop {
        for _ in 0..rng.u8(..4) {
            apply_random_operation(&mut wal, &mut model, rng);
        }
        let Some(mut batch) = wal.take_batch() else {
            continue;
        };
        history.push(model.clone());
        if writer.write_batch(&mut batch).is_err() {
            disk.fail_syncs_after(None);
            return history;
        }
        apply_random_operation(&mut wal, &mut model, rng);
        wal.handle_batch_synced(batch);
    }
}

#[test]
fn recovers_every_synced_batch_and_no_partial_batch() {
    let (mut damaged_sector_count, mut surviving_batch_count) = (0, 0);
    for seed in 0..150 {
        let rng = &mut Rng::with_seed(seed);
        let (disk, mut model) = (SimulatedFileSystem::new(), Model::default());
        for round in 0..12 {
            // A third of the logs move to a device with larger sectors.
            if seed % 3 == 0 && round == seed % 5 {
                disk.set_sector_bytes(16 << 10);
            }
            let history = write_until_crash(&disk, model, rng);
            if rng.bool() {
                damaged_sector_count += disk.lose_power(rng);
            }
            let (_, _, recovered) = open_small_log(&disk);
            assert_eq!(recovered.corruption, None, "seed {seed}");
            let candidates = &history[history.len() - 2..];
            let index = candidates
                .iter()
                .position(|candidate| candidate.is_equivalent_to(&recovered));
            let index = index.unwrap_or_else(|| {
                panic!("seed {seed}: state matches neither of the last two batches")
            });
            surviving_batch_count += index;
            model = candidates[index].clone();
            disk.lose_power(rng);
            assert!(
                disk.get_used_bytes() < 1 << 20,
                "seed {seed}: {} bytes",
                disk.get_used_bytes()
            );
        }
    }
    assert!(damaged_sector_count > 0 && surviving_batch_count > 0);
}

#[test]
fn corruption_leaves_each_group_absent_or_in_an_earlier_state() {
    let (mut corruption_count, mut recovered_group_count) = (0, 0);
    for seed in 0..600 {
        let rng = &mut Rng::with_seed(seed);
        let disk = SimulatedFileSystem::new();
        let history = write_until_crash(&disk, Model::default(), rng);
        disk.flip_bits(rng.usize(1..4), rng);
        let (_, _, mut recovered) = open_small_log(&disk);
        for (&key, group) in &recovered.groups {
            let is_earlier_state = history
                .iter()
                .any(|model| model.groups[key as usize].is_equivalent_to(group));
            assert!(
                is_earlier_state,
                "seed {seed}: group {key} is in a state that never existed"
            );
        }
        if recovered.corruption.take().is_some() {
            corruption_count += 1;
            recovered_group_count += recovered.groups.len();
        }
        assert_eq!(open_small_log(&disk).2, recovered, "seed {seed}");
    }
    assert!(
        corruption_count > 100 && recovered_group_count > 20,
        "{corruption_count}, {recovered_group_count}"
    );
}
