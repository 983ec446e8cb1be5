//! The activation of a later format in a data directory.

use std::sync::Arc;

use zinc_flux_storage::{
    FORMAT_VERSION, OpenError, Recovered, SimulatedFileSystem, StorageConfig, Wal, WalWriter, open,
};

const NEXT_VERSION: u8 = FORMAT_VERSION + 1;

fn open_disk(
    disk: &SimulatedFileSystem,
    max_format_version: u8,
) -> Result<(Wal, WalWriter, Recovered), OpenError> {
    let config = StorageConfig {
        max_format_version,
        ..StorageConfig::new(7, 3)
    };
    open(Arc::new(disk.clone()), config)
}

#[test]
fn no_power_loss_exposes_a_later_entry_to_an_earlier_release() {
    let (mut accepted_count, mut refused_count) = (0, 0);
    for seed in 0..200 {
        let disk = SimulatedFileSystem::new();
        let (mut wal, mut writer, _) = open_disk(&disk, NEXT_VERSION).unwrap();
        wal.append_entry(0, 1, 1, 0, &[FORMAT_VERSION]);
        let mut batch = wal.take_batch().unwrap();
        writer.write_batch(&mut batch).unwrap();
        wal.handle_batch_synced(batch);

        wal.raise_format_version(NEXT_VERSION);
        wal.append_entry(0, 1, 2, 0, &[NEXT_VERSION]);
        assert_eq!(wal.get_durable_format_version(), FORMAT_VERSION);
        disk.fail_syncs_after(Some(seed % 5));
        let is_synced = writer.write_batch(&mut wal.take_batch().unwrap()).is_ok();
        drop(writer);
        disk.fail_syncs_after(None);
        disk.lose_power(&mut fastrand::Rng::with_seed(seed as u64));

        match open_disk(&disk, FORMAT_VERSION) {
            Ok((_, _, recovered)) => {
                assert!(!is_synced, "seed {seed}");
                assert_eq!(recovered.groups[&0].entries.len(), 1, "seed {seed}");
                accepted_count += 1;
            }
            Err(error) => {
                assert!(
                    matches!(error, OpenError::UnsupportedVersion { .. }),
                    "{error}"
                );
                let (wal, ..) = open_disk(&disk, NEXT_VERSION).unwrap();
                assert_eq!(wal.get_format_version(), NEXT_VERSION);
                refused_count += 1;
            }
        }
    }
    assert!(accepted_count > 0 && refused_count > 0);
}

#[test]
fn an_activation_needs_no_free_descriptor() {
    let disk = SimulatedFileSystem::new();
    let (mut wal, mut writer, _) = open_disk(&disk, NEXT_VERSION).unwrap();
    disk.set_out_of_descriptors(true);
    wal.raise_format_version(NEXT_VERSION);
    wal.append_entry(0, 1, 1, 0, &[NEXT_VERSION]);
    writer.write_batch(&mut wal.take_batch().unwrap()).unwrap();
    drop(writer);
    disk.set_out_of_descriptors(false);
    disk.lose_power(&mut fastrand::Rng::with_seed(0));
    let (wal, ..) = open_disk(&disk, NEXT_VERSION).unwrap();
    assert_eq!(wal.get_format_version(), NEXT_VERSION);
}
