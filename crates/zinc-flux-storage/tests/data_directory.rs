//! Behavior of the log on a real directory, and on a simulated one where a fault is needed.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use zinc_flux_storage::{
    Corruption, FileSystem, GroupSnapshot, OpenError, RealFileSystem, Recovered, SECTOR_BYTES,
    SimulatedFileSystem, StorageConfig, Wal, WalWriter, WriteError, open,
};

const FIRST_SEGMENT: &str = "segment-00000000.wal";

fn create_config() -> StorageConfig {
    StorageConfig {
        wal_max_bytes: 256 << 10,
        min_segment_bytes: 64 << 10,
        ..StorageConfig::new(7, 3)
    }
}

fn open_directory(
    path: &Path,
    config: StorageConfig,
) -> Result<(Wal, WalWriter, Recovered), OpenError> {
    open(Arc::new(RealFileSystem::new(path)), config)
}

fn sync_batch(wal: &mut Wal, writer: &mut WalWriter) {
    let mut batch = wal.take_batch().unwrap();
    writer.write_batch(&mut batch).unwrap();
    wal.handle_batch_synced(batch);
}

fn create_snapshot(index: u64) -> GroupSnapshot {
    GroupSnapshot {
        term: 1,
        index,
        header: Bytes::new(),
        state: Bytes::from(vec![index as u8; 10_000]).into(),
    }
}

/// Returns a directory with three one-sector batches and one flipped bit.
fn create_damaged_directory(file_name: &str, offset: usize) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let (mut wal, mut writer, _) = open_directory(directory.path(), create_config()).unwrap();
    wal.set_metadata(0, Bytes::from_static(b"vote"));
    for index in 1..=3 {
        wal.append_entry(0, 1, index, 0, b"entry");
        sync_batch(&mut wal, &mut writer);
    }
    drop(writer);
    let path = directory.path().join(file_name);
    let mut contents = fs::read(&path).unwrap();
    contents[offset] ^= 1;
    fs::write(path, contents).unwrap();
    directory
}

#[test]
fn refuses_locked_and_foreign_directories() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("nested/node");
    let first = open_directory(&path, create_config()).unwrap();
    assert!(matches!(
        open_directory(&path, create_config()),
        Err(OpenError::Locked)
    ));
    drop(first);
    assert!(matches!(
        open_directory(&path, StorageConfig::new(8, 3)),
        Err(OpenError::ForeignWorld {
            expected: 8,
            actual: 7
        })
    ));
    assert!(matches!(
        open_directory(&path, StorageConfig::new(7, 4)),
        Err(OpenError::ForeignNode {
            expected: 4,
            actual: 3
        })
    ));
    assert!(matches!(
        open_directory(directory.path(), create_config()),
        Err(OpenError::ForeignFile { .. })
    ));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[test]
fn discards_a_torn_last_batch_even_when_corruption_is_refused() {
    let directory = create_damaged_directory(FIRST_SEGMENT, 2 * SECTOR_BYTES + 40);
    let config = StorageConfig {
        refuse_corruption: true,
        ..create_config()
    };
    let (_, _, recovered) = open_directory(directory.path(), config).unwrap();
    assert_eq!(recovered.groups[&0].entries.len(), 2);
}

#[test]
fn refuses_or_quarantines_corruption() {
    let missing_batch = Corruption::MissingBatch {
        position: 4096,
        end_position: 3 * 4096,
    };
    for (file_name, offset, expected, entry_count) in [
        (FIRST_SEGMENT, SECTOR_BYTES + 40, missing_batch, 1),
        ("zinc-flux.identity", 13, Corruption::Identity, 3),
    ] {
        let directory = create_damaged_directory(file_name, offset);
        let segment = fs::read(directory.path().join(FIRST_SEGMENT)).unwrap();
        let config = StorageConfig {
            refuse_corruption: true,
            ..create_config()
        };
        assert!(
            matches!(open_directory(directory.path(), config), Err(OpenError::Corrupt(actual)) if actual == expected)
        );

        let (wal, _, recovered) = open_directory(directory.path(), create_config()).unwrap();
        assert_eq!(recovered.corruption, Some(expected));
        assert_eq!(recovered.groups[&0].entries.len(), entry_count);
        assert_eq!(wal.get_open_batch_number(), 1);
        assert_eq!(
            fs::read(directory.path().join(format!("corrupt-{FIRST_SEGMENT}"))).unwrap(),
            segment
        );
    }
}

#[test]
fn recycles_segments_while_one_group_is_idle() {
    let directory = tempfile::tempdir().unwrap();
    let (mut wal, mut writer, _) = open_directory(directory.path(), create_config()).unwrap();
    wal.install_snapshot(1, create_snapshot(5));
    wal.set_node_value(9, Bytes::from_static(b"view"));
    for index in 1..=300 {
        wal.append_entry(0, 1, index, 0, &[1; 30_000]);
        while let Some(group) = wal.poll_checkpoint_request() {
            wal.begin_checkpoint(
                group,
                create_snapshot(if group == 0 { index } else { 5 }),
                &[],
            );
        }
        sync_batch(&mut wal, &mut writer);
        assert!(wal.get_statistics().live_bytes < 512 << 10);
    }
    drop(writer);
    let (_, _, recovered) = open_directory(directory.path(), create_config()).unwrap();
    let active = &recovered.groups[&0];
    assert_eq!(
        active.snapshot.as_ref().unwrap().index + active.entries.len() as u64,
        300
    );
    assert_eq!(recovered.groups[&1].snapshot, Some(create_snapshot(5)));
    assert_eq!(recovered.node_values[&9], "view");
}

#[test]
fn file_sizes_follow_the_size_limit_without_recreating_segments() {
    const SNAPSHOT_BYTES: usize = 256 << 10;
    let disk = SimulatedFileSystem::default();
    let config = StorageConfig {
        checkpoint_chunk_bytes: 16 << 10,
        ..create_config()
    };
    let (mut wal, mut writer, _) = open(Arc::new(disk.clone()), config).unwrap();
    let mut index = 0;
    for group_count in [4, 3, 1] {
        (group_count..4).for_each(|group| wal.clear_log(group));
        let mut preallocated_bytes = Vec::new();
        for _ in 0..6000 {
            index += 1;
            for group in 0..group_count {
                wal.append_entry(group, 1, index, 0, &[1; 4000]);
            }
            while let Some(group) = wal.poll_checkpoint_request() {
                let snapshot = GroupSnapshot {
                    state: Bytes::from(vec![2; SNAPSHOT_BYTES]).into(),
                    ..create_snapshot(index)
                };
                wal.begin_checkpoint(group, snapshot, &[]);
            }
            sync_batch(&mut wal, &mut writer);
            preallocated_bytes.push(wal.get_statistics().preallocated_bytes);
        }
        assert_eq!(preallocated_bytes[4000], preallocated_bytes[5999]);
        let names = disk.list_files().unwrap();
        let file_bytes: usize = (names.iter())
            .map(|name| disk.read_file(name).unwrap().len())
            .sum();
        let size_limit = 6 * group_count as usize * (SNAPSHOT_BYTES + SECTOR_BYTES);
        assert!(
            file_bytes < size_limit * 7 / 4,
            "group_count {group_count}: file_bytes {file_bytes}, size_limit {size_limit}"
        );
    }
}

#[test]
fn older_snapshot_never_replaces_a_newer_one() {
    let disk = Arc::new(SimulatedFileSystem::new());
    let config = StorageConfig {
        checkpoint_chunk_bytes: 100,
        ..create_config()
    };
    let (mut wal, mut writer, _) = open(disk.clone(), config).unwrap();
    wal.append_entry(0, 1, 1, 0, b"entry");
    wal.begin_checkpoint(0, create_snapshot(1), &[]);
    sync_batch(&mut wal, &mut writer);
    assert!(
        wal.has_pending_writes(),
        "the first checkpoint must still be in progress"
    );
    wal.install_snapshot(0, create_snapshot(9));
    wal.begin_checkpoint(0, create_snapshot(1), &[]);
    while wal.has_pending_writes() {
        sync_batch(&mut wal, &mut writer);
    }
    drop(writer);
    assert_eq!(
        open(disk, create_config()).unwrap().2.groups[&0].snapshot,
        Some(create_snapshot(9))
    );
}

#[test]
fn commit_index_causes_no_batch_and_one_batch_is_in_flight() {
    let (mut wal, mut writer, _) =
        open(Arc::new(SimulatedFileSystem::new()), create_config()).unwrap();
    wal.append_entry(0, 1, 1, 0, b"entry");
    sync_batch(&mut wal, &mut writer);
    wal.set_commit_index(0, 1);
    assert!(wal.take_batch().is_none());
    wal.append_entry(0, 1, 2, 0, b"entry");
    assert_eq!(wal.take_batch().unwrap().get_number(), 2);
    wal.append_entry(0, 1, 3, 0, b"entry");
    assert!(wal.take_batch().is_none());
}

#[test]
fn refuses_writes_after_a_failed_write() {
    let disk = Arc::new(SimulatedFileSystem::new());
    let (mut wal, mut writer, _) = open(disk.clone(), create_config()).unwrap();
    wal.append_entry(0, 1, 1, 0, b"entry");
    let mut batch = wal.take_batch().unwrap();
    disk.set_full(true);
    assert!(matches!(
        writer.write_batch(&mut batch),
        Err(WriteError::Io(_))
    ));
    disk.set_full(false);
    assert!(matches!(
        writer.write_batch(&mut batch),
        Err(WriteError::Poisoned)
    ));
}

#[test]
fn entry_that_contains_a_batch_is_not_recovered_as_one() {
    let read_segment = |directory: &Path| fs::read(directory.join(FIRST_SEGMENT)).unwrap();
    let source = tempfile::tempdir().unwrap();
    let (mut wal, mut writer, _) = open_directory(source.path(), create_config()).unwrap();
    for _ in 0..3 {
        wal.set_metadata(0, Bytes::from_static(b"embedded"));
        sync_batch(&mut wal, &mut writer);
    }
    // The length is odd, so one of the copies starts on a sector boundary.
    let data = read_segment(source.path())[2 * SECTOR_BYTES..][..101].repeat(2 * SECTOR_BYTES);

    let directory = tempfile::tempdir().unwrap();
    let open_log = || open_directory(directory.path(), create_config()).unwrap();
    let (mut wal, mut writer, _) = open_log();
    wal.install_snapshot(0, create_snapshot(1));
    wal.append_entry(0, 1, 2, 0, &data);
    sync_batch(&mut wal, &mut writer);
    drop(writer);
    let mut contents = read_segment(directory.path());
    assert!(open_log().2.groups[&0].entries[0].data == data);

    // A torn write and the reuse of a segment both leave a payload without its header.
    contents[..SECTOR_BYTES].fill(0);
    fs::write(directory.path().join(FIRST_SEGMENT), contents).unwrap();
    let (_, _, recovered) = open_log();
    assert_eq!((recovered.corruption, recovered.groups.len()), (None, 0));
}

#[test]
fn large_batches_extend_segments_that_are_not_zero_filled() {
    let disk = Arc::new(SimulatedFileSystem::new());
    let (mut wal, mut writer, _) = open(disk.clone(), create_config()).unwrap();
    for index in 1..=20 {
        wal.append_entry(0, 1, index, 0, &vec![1; 1 << 20]);
        sync_batch(&mut wal, &mut writer);
    }
    let statistics = wal.get_statistics();
    assert_eq!(statistics.preallocated_bytes, 0);
    drop(writer);
    assert_eq!(
        open(disk, create_config()).unwrap().2.groups[&0]
            .entries
            .len(),
        20
    );
}

#[test]
fn batch_that_is_recovered_after_a_failed_sync_survives_a_power_loss() {
    for seed in 0..20 {
        let disk = Arc::new(SimulatedFileSystem::new());
        let (mut wal, mut writer, _) = open(disk.clone(), create_config()).unwrap();
        wal.append_entry(0, 1, 1, 0, &[1; 10_000]);
        disk.fail_syncs_after(Some(0));
        assert!(writer.write_batch(&mut wal.take_batch().unwrap()).is_err());
        disk.fail_syncs_after(None);
        drop(writer);

        let (mut wal, mut writer, _) = open(disk.clone(), create_config()).unwrap();
        wal.append_entry(0, 1, 2, 0, b"acknowledged");
        sync_batch(&mut wal, &mut writer);
        drop(writer);
        disk.lose_power(&mut fastrand::Rng::with_seed(seed));
        let (_, _, recovered) = open(disk, create_config()).unwrap();
        assert_eq!(recovered.corruption, None, "seed {seed}");
        assert_eq!(recovered.groups[&0].entries.len(), 2, "seed {seed}");
    }
}

#[test]
fn refuses_or_quarantines_a_log_with_an_unreadable_file() {
    // Each segment holds one entry, and the last holds the end of the log.
    for (file_name, entry_count) in [
        ("zinc-flux.identity", Some(3)),
        (FIRST_SEGMENT, None),
        ("segment-00000001.wal", Some(1)),
        ("segment-00000002.wal", Some(2)),
    ] {
        let disk = Arc::new(SimulatedFileSystem::new());
        let (mut wal, mut writer, _) = open(disk.clone(), create_config()).unwrap();
        wal.set_metadata(0, Bytes::from_static(b"vote"));
        for index in 1..=3 {
            wal.append_entry(0, 1, index, 0, &[1; 40_000]);
            sync_batch(&mut wal, &mut writer);
        }
        drop(writer);
        disk.fail_reads(file_name);
        let config = StorageConfig {
            refuse_corruption: true,
            ..create_config()
        };
        assert!(matches!(
            open(disk.clone(), config),
            Err(OpenError::Corrupt(_))
        ));

        let (_, _, mut recovered) = open(disk.clone(), create_config()).unwrap();
        assert!(recovered.corruption.take().is_some(), "{file_name}");
        let group = recovered.groups.get(&0);
        assert_eq!(
            group.map(|group| group.entries.len()),
            entry_count,
            "{file_name}"
        );
        assert_eq!(
            open(disk, create_config()).unwrap().2,
            recovered,
            "{file_name}"
        );
    }
}

#[test]
fn missing_read_permission_quarantines_nothing() {
    let disk = Arc::new(SimulatedFileSystem::new());
    drop(open(disk.clone(), create_config()).unwrap());
    let names = disk.list_files().unwrap();
    disk.set_write_only();
    assert!(matches!(
        open(disk.clone(), create_config()),
        Err(OpenError::Io(_))
    ));
    assert_eq!(disk.list_files().unwrap(), names);
}

#[test]
fn size_limit_bounds_the_files_on_a_device_with_large_sectors() {
    for sector_bytes in [16 << 10, 64 << 10] {
        let disk = Arc::new(SimulatedFileSystem::new());
        disk.set_sector_bytes(sector_bytes);
        let (mut wal, mut writer, _) = open(disk.clone(), create_config()).unwrap();
        for value in 0..200 {
            wal.set_node_value(0, vec![value].into());
            sync_batch(&mut wal, &mut writer);
        }
        drop(writer);
        assert!(
            disk.get_used_bytes() < 1 << 20,
            "used_bytes {}",
            disk.get_used_bytes()
        );
        assert_eq!(
            open(disk, create_config()).unwrap().2.node_values[&0],
            [199][..]
        );
    }
}

#[test]
fn upgrades_version_1_and_refuses_a_later_version() {
    let directory = create_damaged_directory(FIRST_SEGMENT, 10 * SECTOR_BYTES);
    let path = directory.path().join("zinc-flux.identity");
    let current_identity = fs::read(&path).unwrap();
    let open_version = |version: u32| {
        let mut identity = current_identity.clone();
        identity[8..12].copy_from_slice(&version.to_le_bytes());
        let checksum = crc32fast::hash(&identity[..32]);
        identity[32..36].copy_from_slice(&checksum.to_le_bytes());
        fs::write(&path, identity).unwrap();
        open_directory(directory.path(), create_config())
    };
    assert!(matches!(
        open_version(5),
        Err(OpenError::UnsupportedVersion {
            expected: 4,
            actual: 5
        })
    ));
    let (_, _, recovered) = open_version(1).unwrap();
    assert_eq!(
        (recovered.corruption, recovered.groups[&0].entries.len()),
        (None, 3)
    );
    assert_eq!(fs::read(&path).unwrap(), current_identity);
}

#[test]
fn keeps_writing_while_the_process_has_no_descriptor() {
    let disk = Arc::new(SimulatedFileSystem::new());
    let (mut wal, mut writer, _) = open(disk.clone(), create_config()).unwrap();
    for index in 1..=40 {
        disk.set_out_of_descriptors(index % 20 < 5 && index != 40);
        wal.append_entry(0, 1, index, 0, &[1; 40_000]);
        sync_batch(&mut wal, &mut writer);
    }
    drop(writer);
    assert_eq!(
        open(disk, create_config()).unwrap().2.groups[&0]
            .entries
            .len(),
        40
    );
}

/// Appends entries that need several new segments, and returns the number that were synced.
fn append_until_failure(wal: &mut Wal, writer: &mut WalWriter) -> usize {
    let sync_entry = |&index: &u64| {
        wal.append_entry(0, 1, index, 0, &[1; 40_000]);
        let mut batch = wal.take_batch().unwrap();
        let result = writer.write_batch(&mut batch);
        result.map(|()| wal.handle_batch_synced(batch)).is_ok()
    };
    (1..=40).take_while(sync_entry).count()
}

fn count_entries(path: &Path) -> usize {
    let (_, _, recovered) = open_directory(path, create_config()).unwrap();
    recovered.groups[&0].entries.len()
}

/// A change of the working directory does the same to a relative path, but would affect other tests.
#[test]
fn keeps_writing_to_the_locked_directory_after_its_path_leads_elsewhere() {
    let root = tempfile::tempdir().unwrap();
    let [first, second, link] = ["first", "second", "link"].map(|name| root.path().join(name));
    for path in [&first, &second] {
        fs::create_dir(path).unwrap();
    }
    std::os::unix::fs::symlink(&first, &link).unwrap();
    let (mut wal, mut writer, _) = open_directory(&link, create_config()).unwrap();
    fs::remove_file(&link).unwrap();
    std::os::unix::fs::symlink(&second, &link).unwrap();

    assert_eq!(append_until_failure(&mut wal, &mut writer), 40);
    drop(writer);
    assert_eq!(fs::read_dir(&second).unwrap().count(), 0);
    assert_eq!(count_entries(&first), 40);
}

#[test]
fn writes_nothing_to_a_directory_that_has_replaced_the_locked_one() {
    let root = tempfile::tempdir().unwrap();
    let [path, moved_path] = ["node", "moved"].map(|name| root.path().join(name));
    let (mut wal, mut writer, _) = open_directory(&path, create_config()).unwrap();
    fs::rename(&path, &moved_path).unwrap();
    fs::create_dir(&path).unwrap();

    let synced_count = append_until_failure(&mut wal, &mut writer);
    drop(writer);
    assert_eq!(fs::read_dir(&path).unwrap().count(), 0);
    assert!(synced_count > 0 && count_entries(&moved_path) >= synced_count);
}

#[test]
fn keeps_writing_while_the_process_gets_no_thread() {
    let disk = Arc::new(SimulatedFileSystem::new());
    let (mut wal, mut writer, _) = open(disk.clone(), create_config()).unwrap();
    let initial_file_count = disk.list_files().unwrap().len();
    for index in 1..=40 {
        disk.set_out_of_threads(index <= 20);
        wal.append_entry(0, 1, index, 0, &[1; 40_000]);
        sync_batch(&mut wal, &mut writer);
        assert_eq!(
            disk.list_files().unwrap().len() > initial_file_count,
            index > 20
        );
    }
    drop(writer);
    let (_, _, recovered) = open(disk, create_config()).unwrap();
    assert_eq!(recovered.groups[&0].entries.len(), 40);
}
