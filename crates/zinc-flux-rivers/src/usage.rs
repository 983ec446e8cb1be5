//! What one process uses during the measured interval.

use std::ops::Add;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use zinc_flux::IoMetrics;

/// Ticks per second, cores, disk MB/s, network MB/s and resident MiB.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Usage(pub [f64; 5]);

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] + other.0[index]))
    }
}

impl Usage {
    pub const NAMES: [&str; 5] = [
        "ticks_per_s",
        "cores",
        "disk_mb_per_s",
        "network_mb_per_s",
        "rss_mib",
    ];

    /// Sleeps for `duration`, and returns the rates of this process meanwhile.
    pub fn measure(
        duration: Duration,
        tick_count: &AtomicU64,
        get_io_metrics: impl Fn() -> IoMetrics,
    ) -> anyhow::Result<Self> {
        let read_counters = || {
            let (io, cpu_time) = (get_io_metrics(), clock_gettime(ClockId::ProcessCPUTime));
            [
                tick_count.load(Ordering::Relaxed) as f64,
                cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9,
                io.disk_byte_count as f64 / 1e6,
                io.sent_byte_count as f64 / 1e6,
            ]
        };
        let (start_time, start_counters) = (Instant::now(), read_counters());
        std::thread::sleep(duration);
        let (elapsed_s, counters) = (start_time.elapsed().as_secs_f64(), read_counters());
        let [ticks, cores, disk, network] =
            std::array::from_fn(|index| (counters[index] - start_counters[index]) / elapsed_s);
        Ok(Self([
            ticks,
            cores,
            disk,
            network,
            read_rss_kib()? / 1024.0,
        ]))
    }
}

fn read_rss_kib() -> anyhow::Result<f64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let value = status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    Ok(value
        .context("/proc/self/status has no VmRSS")?
        .trim()
        .parse()?)
}
