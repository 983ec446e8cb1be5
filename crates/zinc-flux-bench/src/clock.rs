//! The clock that all processes of one host share.

use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

fn read_clock(id: ClockId) -> Duration {
    clock_gettime(id)
        .try_into()
        .expect("the clock is not negative")
}

/// Returns the host's monotonic time in microseconds, which is comparable between processes.
pub fn get_host_time_us() -> i64 {
    read_clock(ClockId::Monotonic).as_micros() as i64
}

/// Returns the user plus system CPU time of this process.
pub fn get_process_cpu_time() -> Duration {
    read_clock(ClockId::ProcessCPUTime)
}

/// Returns the host's wall clock.
pub fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Measures run time: the time since the start of warm-up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RunClock {
    /// The host time of run time zero; negative on a host that booted later.
    pub origin_us: i64,
}

impl RunClock {
    /// Converts a host time; times before the origin become zero.
    pub fn to_run_time(self, host_time_us: i64) -> Duration {
        Duration::from_micros((host_time_us - self.origin_us).try_into().unwrap_or(0))
    }

    /// Returns the current run time.
    pub fn get_time(self) -> Duration {
        self.to_run_time(get_host_time_us())
    }

    /// Returns the time until `run_time`, or zero if it has passed.
    pub fn get_delay(self, run_time: Duration) -> Duration {
        let delay_us =
            self.origin_us + run_time.as_nanos().div_ceil(1000) as i64 - get_host_time_us();
        Duration::from_micros(delay_us.try_into().unwrap_or(0))
    }

    /// Returns whether `run_time` has been reached.
    pub fn has_reached(self, run_time: Duration) -> bool {
        self.get_delay(run_time).is_zero()
    }
}
