//! The log of a one-node world opens with every acknowledged batch, or not at all.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use zinc_flux_storage::{
    Corruption, FileSystem, OpenError, RealFileSystem, Recovered, SECTOR_BYTES,
    SimulatedFileSystem, StorageConfig, Wal, WalWriter, WriteError, open,
};

const ENTRY_COUNT: usize = 6;

fn open_log(disk: impl FileSystem + 'static) -> Result<(Wal, WalWriter, Recovered), OpenError> {
    let config = StorageConfig {
        refuse_corruption: true,
        min_segment_bytes: 4 * SECTOR_BYTES as u64,
        ..StorageConfig::new(7, 0)
    };
    open(Arc::new(disk), config)
}

fn write_entry(wal: &mut Wal, writer: &mut WalWriter, index: usize) -> Result<(), WriteError> {
    wal.append_entry(0, 1, index as u64, 0, &[1; 4000]);
    let mut batch = wal.take_batch().unwrap();
    writer.write_batch(&mut batch)?;
    wal.handle_batch_synced(batch);
    Ok(())
}

fn write_log() -> (SimulatedFileSystem, Wal, WalWriter) {
    let disk = SimulatedFileSystem::new();
    let (mut wal, mut writer, _) = open_log(disk.clone()).unwrap();
    (1..=ENTRY_COUNT).for_each(|index| write_entry(&mut wal, &mut writer, index).unwrap());
    (disk, wal, writer)
}

fn read_directory(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(path)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .map(|path| (path.clone(), fs::read(path).unwrap()))
        .collect()
}

/// Opens a log after `damage` has changed the file `name`, or removed it by returning `false`.
/// Returns the number of entries.
fn open_damaged_log(name: &str, damage: fn(&mut Vec<u8>) -> bool) -> Result<usize, Corruption> {
    let (disk, directory) = (write_log().0, tempfile::tempdir().unwrap());
    for file_name in disk.list_files().unwrap() {
        let mut contents = disk.read_file(&file_name).unwrap();
        if file_name != name || damage(&mut contents) {
            fs::write(directory.path().join(file_name), contents).unwrap();
        }
    }
    let files = read_directory(directory.path());
    match open_log(RealFileSystem::new(directory.path())) {
        Ok((_, _, recovered)) => Ok(recovered.groups[&0].entries.len()),
        Err(OpenError::Corrupt(corruption)) => {
            assert!(
                read_directory(directory.path()) == files,
                "the refusal changed a file"
            );
            Err(corruption)
        }
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn refuses_a_log_that_lacks_its_last_acknowledged_batches() {
    type Damage = fn(&mut Vec<u8>) -> bool;
    let cases: [(Damage, usize); 3] = [
        (|_| false, 4),
        (
            |contents| {
                contents.truncate(SECTOR_BYTES);
                true
            },
            5,
        ),
        (
            |contents| {
                contents[SECTOR_BYTES + 100] ^= 1;
                true
            },
            5,
        ),
    ];
    for (damage, intact_count) in cases {
        let expected = Corruption::MissingEnd {
            end_position: (intact_count * SECTOR_BYTES) as u64,
            acknowledged_position: (ENTRY_COUNT * SECTOR_BYTES) as u64,
        };
        assert_eq!(
            open_damaged_log("segment-00000001.wal", damage),
            Err(expected)
        );
    }
}

#[test]
fn end_file_may_be_absent_or_have_one_damaged_slot() {
    let name = "zinc-flux.end";
    assert_eq!(open_damaged_log(name, |_| false), Ok(ENTRY_COUNT));
    assert_eq!(
        open_damaged_log(name, |contents| {
            contents[7] ^= 1;
            true
        }),
        Ok(ENTRY_COUNT)
    );
    assert_eq!(
        open_damaged_log(name, |contents| {
            contents.fill(0);
            true
        }),
        Err(Corruption::EndFile)
    );
}

#[test]
fn power_loss_at_any_sync_is_not_refused() {
    for seed in 0..200 {
        let (disk, mut wal, mut writer) = write_log();
        disk.fail_syncs_after(Some(seed % 8));
        let failed_index = (ENTRY_COUNT + 1..)
            .find(|&index| write_entry(&mut wal, &mut writer, index).is_err())
            .unwrap();
        drop(writer);
        // A restart precedes the power loss, and fails at one of its own syncs or succeeds.
        disk.fail_syncs_after(Some(seed / 8 % 5));
        drop(open_log(disk.clone()));
        disk.fail_syncs_after(None);
        disk.lose_power(&mut fastrand::Rng::with_seed(seed.into()));
        let (_, _, recovered) =
            open_log(disk).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert!(
            recovered.groups[&0].entries.len() >= failed_index - 1,
            "seed {seed}"
        );
    }
}
