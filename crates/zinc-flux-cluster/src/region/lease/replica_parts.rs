//! What the leasing of a region borrows from its replica.

use std::collections::VecDeque;

use bytes::Bytes;

use super::event_history::EventHistory;
use super::validation::ValidationJob;
use crate::region::apply_jobs::ReplicaState;
use crate::region::failure::FailureHistory;
use crate::region::snapshot_jobs::SnapshotJobs;

pub(in crate::region) struct ReplicaParts<'a> {
    pub state: &'a ReplicaState,
    /// The committed records that `state` may lack.
    pub backlog: &'a [(u64, Bytes)],
    pub events: &'a EventHistory,
    pub failures: &'a mut FailureHistory,
    pub snapshot_jobs: &'a mut SnapshotJobs,
    pub validation_jobs: &'a mut VecDeque<ValidationJob>,
}
