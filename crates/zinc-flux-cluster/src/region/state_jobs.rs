//! The work on a large region that is proportional to its cells, and so runs without the node's lock.
//!
//! Invariant: a job works on a clone of the state, which shares the columns until it writes them. The
//! replica's own state stays valid meanwhile, so a result may be discarded at any time. See
//! `journal/large-regions.md`.

use std::collections::VecDeque;

use bytes::Bytes;
use zinc_flux_ledger::{AppliedRecord, LedgerConfig, RegionId, RegionLeader, RegionState};

use super::backlog::apply_record;
use super::takeover::count_account_values;
use crate::config::CoreConfig;
use crate::error::FatalError;

/// The clone of the accounts may cost this many cell values, or a quarter of the region's.
const MAX_NEGLIGIBLE_VALUE_COUNT: usize = 1 << 15;

/// Returns whether a job shortens the time for which work on the cells of `state` holds the lock.
pub(super) fn is_job_worthwhile(config: &CoreConfig, state: &RegionState) -> bool {
    let value_count = state.count_stored_values();
    value_count >= config.min_state_job_value_count
        && count_account_values(state) <= MAX_NEGLIGIBLE_VALUE_COUNT.max(value_count / 4)
}

pub(super) enum StateTask {
    /// Applies these records, each with its log index.
    Apply(Vec<(u64, Bytes)>),
    /// Copies the cells for a new leader.
    CreateLeader(LedgerConfig),
    /// Frees the state.
    Drop,
}

pub(super) enum StateOutput {
    Applied(Box<RegionState>, Vec<AppliedRecord>),
    Leader(Box<RegionLeader>),
    Dropped,
}

pub(super) struct StateJob {
    pub region: RegionId,
    /// Unique within the process.
    pub id: u64,
    input: Option<(Box<RegionState>, StateTask)>,
    output: Result<StateOutput, FatalError>,
}

impl StateJob {
    /// Does the work, unless it is done.
    pub fn run(&mut self) {
        let Some((mut state, task)) = self.input.take() else {
            return;
        };
        self.output = match task {
            StateTask::Apply(records) => (records.iter())
                .map(|(index, record)| apply_record(&mut state, *index, record))
                .collect::<Result<_, _>>()
                .map(|summaries| StateOutput::Applied(state, summaries)),
            StateTask::CreateLeader(config) => Ok(StateOutput::Leader(
                RegionLeader::new(&state, config).into(),
            )),
            StateTask::Drop => Ok(StateOutput::Dropped),
        };
    }

    pub fn into_output(mut self) -> Result<StateOutput, FatalError> {
        self.run();
        self.output
    }
}

/// The jobs that the driver has not taken.
#[derive(Default)]
pub(super) struct StateJobs {
    queue: VecDeque<StateJob>,
    last_id: u64,
}

impl StateJobs {
    /// Returns the ID of the new job.
    pub fn start_job(&mut self, state: RegionState, task: StateTask) -> u64 {
        self.last_id += 1;
        self.queue.push_back(StateJob {
            region: state.get_id(),
            id: self.last_id,
            input: Some((state.into(), task)),
            output: Ok(StateOutput::Dropped),
        });
        self.last_id
    }

    pub fn poll_job(&mut self) -> Option<StateJob> {
        self.queue.pop_front()
    }
}
