//! Measures the resource use of this process.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use zinc_flux::NodeHandle;
use zinc_flux_workload::GeneratorTimer;
use zinc_flux_workload::history::{LONG_LOCK_HOLD, ResourceSample, to_microseconds};

use crate::clock::{get_process_cpu_time, get_unix_time};

/// One tick in this many is timed, because reading the clock costs as much as a generator step.
const TIMED_TICK_INTERVAL: u32 = 16;

pub struct Sampler {
    node_index: u32,
    process_id: u64,
    has_breakdown: bool,
}

impl Sampler {
    pub fn new(node_index: u32, has_breakdown: bool) -> Self {
        Self {
            node_index,
            has_breakdown,
            process_id: to_microseconds(get_unix_time()),
        }
    }

    pub fn take_sample(
        &self,
        node: &NodeHandle,
        now: Duration,
        generator_time: Duration,
    ) -> ResourceSample {
        let cpu_us = to_microseconds(get_process_cpu_time());
        let metrics = node.get_io_metrics();
        let core_metrics = node.get_core_metrics();
        let data_directory = &node.get_config().data_dir;
        let lock_holds = node.get_lock_holds();
        ResourceSample {
            node: self.node_index,
            process_id: self.process_id,
            time_us: to_microseconds(now),
            cpu_us,
            generator_cpu_us: to_microseconds(generator_time),
            disk_bytes: metrics.disk_byte_count,
            sync_count: metrics.sync_count,
            network_bytes: metrics.sent_byte_count,
            message_count: metrics.sent_packet_count,
            stale_frame_count: core_metrics.stale_frame_count,
            failover_count: core_metrics.replication.failover_count,
            peak_rss_bytes: read_memory_bytes("VmHWM:").unwrap_or(0),
            rss_bytes: read_memory_bytes("VmRSS:").unwrap_or(0),
            data_directory_bytes: sum_file_sizes(data_directory, ""),
            quarantined_bytes: sum_file_sizes(data_directory, "corrupt-"),
            connection_count: metrics.connection_count,
            max_lock_hold_us: to_microseconds(node.take_max_lock_hold()),
            lock_hold_us: to_microseconds(lock_holds.get_sum()),
            sync_us: to_microseconds(metrics.sync_duration),
            system_cpu_us: self
                .has_breakdown
                .then(read_system_cpu_us)
                .flatten()
                .unwrap_or(0),
            cpu_wait_us: self
                .has_breakdown
                .then(read_cpu_wait_us)
                .flatten()
                .unwrap_or(0),
            lock_hold_count: lock_holds.count_samples(),
            long_lock_hold_count: (lock_holds.list_buckets())
                .filter_map(|(bound, count)| (bound > LONG_LOCK_HOLD).then_some(count))
                .sum(),
        }
    }
}

/// Estimates the time that one thread spends in the generator.
#[derive(Default)]
pub struct SampledTimer {
    pub total_time: Duration,
    is_tick_timed: bool,
}

impl SampledTimer {
    /// Decides whether to time the generator in the next tick.
    pub fn begin_tick(&mut self) {
        self.is_tick_timed = fastrand::u32(..TIMED_TICK_INTERVAL) == 0;
    }
}

impl GeneratorTimer for SampledTimer {
    fn measure_work<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let start_time = self.is_tick_timed.then(Instant::now);
        let result = work();
        if let Some(start_time) = start_time {
            self.total_time += start_time.elapsed() * TIMED_TICK_INTERVAL;
        }
        result
    }
}

/// Linux only. `getrusage` is unusable, because a child inherits its parent's peak.
fn read_memory_bytes(label: &str) -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix(label))?;
    Some(value.strip_suffix("kB")?.trim().parse::<u64>().ok()? * 1024)
}

/// Linux only.
fn read_system_cpu_us() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/stat").ok()?;
    // `stime` is the 13th field after the command name, which may contain spaces.
    let tick_count: u64 = status
        .rsplit_once(") ")?
        .1
        .split(' ')
        .nth(12)?
        .parse()
        .ok()?;
    Some(tick_count * 1_000_000 / rustix::param::clock_ticks_per_second())
}

/// Sums the time for which each live thread was runnable without a CPU. Linux only.
fn read_cpu_wait_us() -> Option<u64> {
    let times_ns = fs::read_dir("/proc/self/task").ok()?.filter_map(|thread| {
        let statistics = fs::read_to_string(thread.ok()?.path().join("schedstat")).ok()?;
        statistics.split(' ').nth(1)?.parse::<u64>().ok()
    });
    Some(times_ns.sum::<u64>() / 1000)
}

/// Skips files that the node deletes during the scan.
fn sum_file_sizes(directory: &Path, name_prefix: &str) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries
        .filter(|entry| entry.file_name().to_string_lossy().starts_with(name_prefix))
        .filter_map(|entry| Some(entry.metadata().ok()?.len()))
        .sum()
}
