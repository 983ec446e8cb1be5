//! What hosts, clients and the driver observed during a run.
//!
//! Invariant: the observations of one process are recorded in their order; between processes, only
//! an [`Observation::Barrier`] orders them. Times are microseconds of run time.

mod cut;
mod observation;
mod probe;

use std::time::Duration;

pub use cut::{CutLink, CutObservation, ExportError};
pub use observation::*;
pub use probe::{AccountSighting, FIRST_PROBE_ACCOUNT, ProbeObservation};

/// A fault takes effect up to this long after its recorded start, so a commit may follow that start.
pub const MAX_INJECTION_DELAY_US: u64 = 50_000;

/// Converts a run time to the unit of observations.
pub fn to_microseconds(time: Duration) -> u64 {
    time.as_micros() as u64
}
