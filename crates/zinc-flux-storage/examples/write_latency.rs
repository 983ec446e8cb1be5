//! Measures batch latency and recovery time: `write_latency DIRECTORY BATCH_BYTES BATCH_COUNT`.

use std::error::Error;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Instant;

use zinc_flux_storage::{GroupSnapshot, RealFileSystem, StorageConfig, open};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [parent_directory, batch_bytes, batch_count] = arguments.as_slice() else {
        return Err("usage: write_latency DIRECTORY BATCH_BYTES BATCH_COUNT".into());
    };
    let directory = tempfile::tempdir_in(parent_directory)?;
    let open_log = || {
        open(
            Arc::new(RealFileSystem::new(directory.path())),
            StorageConfig::new(1, 0),
        )
    };
    let (mut wal, mut writer, _) = open_log()?;
    let data = vec![1; batch_bytes.parse()?];
    let mut latencies = Vec::new();
    for index in 1..=batch_count.parse::<NonZeroU64>()?.get() {
        let start_time = Instant::now();
        wal.append_entry(0, 1, index, 0, &data);
        if let Some(group) = wal.poll_checkpoint_request() {
            wal.begin_checkpoint(
                group,
                GroupSnapshot {
                    index,
                    ..GroupSnapshot::default()
                },
                &[],
            );
        }
        let mut batch = wal.take_batch().ok_or("the open batch is empty")?;
        writer.write_batch(&mut batch)?;
        wal.handle_batch_synced(batch);
        latencies.push(start_time.elapsed());
    }
    drop(writer);
    let start_time = Instant::now();
    open_log()?;
    let recovery_time = start_time.elapsed();
    latencies.sort();
    let [p50, p99, max] =
        [50, 99, 100].map(|percentile| latencies[(latencies.len() - 1) * percentile / 100]);
    println!("p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}, recovery {recovery_time:.2?}");
    Ok(())
}
