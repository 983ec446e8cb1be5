//! The exchange between the hosts of one run.
//!
//! Invariant: hosts exchange only observations, times and the run's credentials. Each host derives
//! what it does from its own copy of the workload. Host 0, the coordinator, merges the
//! observations; every other host uploads its own and learns the run's progress in return.

mod clock_offset;
mod coordinator;
mod outage;
mod uploader;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zinc_flux::Tuning;
use zinc_flux_workload::{Observation, Plan};

use super::directory::ClusterIdentity;
use super::progress::Progress;
use crate::arguments::RunArguments;
pub use coordinator::Coordinator;
pub use outage::{OutageObserver, PROBE_TIMEOUT_US};
pub use uploader::Uploader;

/// A silent connection is replaced after this time, so that uploads resume soon after a partition.
const SOCKET_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
enum HostRequest {
    /// Opens each connection.
    Hello(Hello),
    GetProgress,
    /// Observations in the coordinator's run time. `sequence` counts from 1 in each session.
    Upload {
        sequence: u64,
        observations: Vec<Observation>,
        flushed_barrier_count: u64,
        are_players_done: bool,
        is_last: bool,
    },
    GetReport,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Hello {
    host_index: u32,
    /// Differs between the processes that one host runs after restarts.
    session_id: u64,
    settings_checksum: u32,
}

#[derive(Serialize, Deserialize)]
enum HostResponse {
    Identity(ClusterIdentity),
    Refused(String),
    Progress {
        progress: Progress,
        host_time_us: i64,
    },
    Received,
    /// The merged report as JSON, once it exists.
    Report(Option<String>),
}

/// Returns the time between two uploads of a host: the coordinator receives at most 200 per second.
pub fn get_upload_interval(host_count: u32) -> Duration {
    Duration::from_millis((5 * u64::from(host_count)).max(50))
}

/// Summarizes the settings on which all hosts must agree.
fn calculate_settings_checksum(plan: &Plan, tuning: Tuning, arguments: &RunArguments) -> u32 {
    let settings = (
        env!("CARGO_PKG_VERSION"),
        &plan.workload,
        tuning,
        &arguments.hosts,
        arguments.external_faults,
    );
    crc32fast::hash(format!("{settings:?}").as_bytes())
}
