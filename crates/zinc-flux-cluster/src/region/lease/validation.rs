//! Validates a host's records: small ones at once, and large ones in a job without the node's lock.
//!
//! Invariant: the validator sees each record once. If the host must send a record again whose job has
//! started, that job's result applies to the copy. A job takes all waiting records, so it keeps up however
//! late it runs.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::{
    EvictedAccounts, ForwardedValues, InputTags, LedgerConfig, PackedAccounts, RecordValidator,
    RegionId, RegionState, TickReport, ValidatedRecord, ValidationError,
};

use crate::config::CoreConfig;
use crate::message::host::{Append, HolderMessage};
use crate::region::account_cache::{TableKind, advance_table};
use crate::region::state_jobs::is_job_worthwhile;
use crate::region::writer::build_ledger_config;
use crate::region::writer_context::WriterResources;

const LOCK_MESSAGE: &str = "nothing panics under the lock";

type ValidationResult = Result<ValidatedRecord, ValidationError>;
/// The checksum and the result of each record, in order.
type JobResults = VecDeque<(u32, ValidationResult)>;
/// Empty until the job has run.
type JobOutput = Arc<Mutex<Option<(Box<RecordValidator>, JobResults)>>>;

/// A validator, which sums all cells when it is created.
enum LazyValidator {
    Unbuilt(Box<RegionState>, LedgerConfig),
    Built(Box<RecordValidator>),
}

impl LazyValidator {
    fn build_validator(self) -> Box<RecordValidator> {
        match self {
            Self::Unbuilt(state, config) => RecordValidator::new(&state, config).into(),
            Self::Built(validator) => validator,
        }
    }
}

struct JobRecord {
    record: Bytes,
    checksum: u32,
    tags: InputTags,
    report: Option<TickReport>,
}

impl JobRecord {
    fn from_append(append: &mut Append) -> Self {
        Self {
            record: append.record.clone(),
            checksum: append.checksum,
            tags: append.tags,
            report: (append.tick.as_mut()).map(|tick| std::mem::take(&mut tick.report)),
        }
    }

    fn validate_record(
        self,
        validator: &mut RecordValidator,
        values: &ForwardedValues,
    ) -> ValidationResult {
        validator.validate_record(&self.record, &self.tags, self.report, values)
    }
}

struct JobInput {
    validator: LazyValidator,
    records: Vec<JobRecord>,
    values: ForwardedValues,
    output: JobOutput,
}

pub(in crate::region) struct ValidationJob {
    pub region: RegionId,
    input: Option<Box<JobInput>>,
}

impl ValidationJob {
    /// Does the work, unless it is done.
    pub fn run(&mut self) {
        if let Some(input) = self.input.take() {
            let mut validator = input.validator.build_validator();
            let results = (input.records.into_iter())
                .map(|record| {
                    (
                        record.checksum,
                        record.validate_record(&mut validator, &input.values),
                    )
                })
                .collect();
            *input.output.lock().expect(LOCK_MESSAGE) = Some((validator, results));
        }
    }
}

pub(super) struct Validation {
    region: RegionId,
    /// `None` while a job has it.
    validator: Option<LazyValidator>,
    running_job: Option<JobOutput>,
    /// The results of the last job that have not been taken.
    results: JobResults,
    /// The job that the driver has not been given yet.
    pub new_job: Option<ValidationJob>,
    /// What the validator has yet to adopt, and whether its sweep evicts accounts.
    pub packed_accounts: Option<(Arc<PackedAccounts>, bool)>,
}

impl Validation {
    /// `state` must include the whole log.
    pub fn new(config: &CoreConfig, state: &RegionState) -> Self {
        let ledger_config = build_ledger_config(config);
        let validator = match is_job_worthwhile(config, state) {
            true => LazyValidator::Unbuilt(state.clone().into(), ledger_config),
            false => LazyValidator::Built(RecordValidator::new(state, ledger_config).into()),
        };
        Self {
            region: state.get_id(),
            validator: Some(validator),
            running_job: None,
            results: VecDeque::new(),
            new_job: None,
            packed_accounts: None,
        }
    }

    /// Returns the validator, unless a job has it or will create it.
    fn get_validator_mut(&mut self) -> Option<&mut RecordValidator> {
        match &mut self.validator {
            Some(LazyValidator::Built(validator)) => Some(validator),
            _ => None,
        }
    }

    /// Evicts the validator's idle accounts, as a writer does. Returns when that needs another call.
    pub fn sweep_accounts(&mut self, resources: WriterResources) -> Option<Duration> {
        let Some(LazyValidator::Built(validator)) = &mut self.validator else {
            return None;
        };
        let (mut pager, mut evicted) = (validator.get_account_pager(), EvictedAccounts::default());
        if let Some((accounts, evicts_accounts)) = self.packed_accounts.take() {
            pager.adopt_packed(&accounts, evicts_accounts, &mut evicted);
        }
        advance_table(
            resources,
            (self.region, TableKind::Speculative),
            pager,
            evicted,
        )
    }

    /// Returns whether a job has the validator, after taking it back from one that has run.
    pub fn poll_job(&mut self) -> bool {
        let output =
            (self.running_job.as_ref()).and_then(|job| job.lock().expect(LOCK_MESSAGE).take());
        if let Some((validator, results)) = output {
            self.validator = Some(LazyValidator::Built(validator));
            (self.running_job, self.results) = (None, results);
        }
        self.running_job.is_some()
    }

    /// Makes `record` the next result again.
    pub fn postpone_record(&mut self, append: &Append, record: ValidatedRecord) {
        self.results.push_front((append.checksum, Ok(record)));
    }

    /// Returns the result for the next record, or starts a job for it and for the `later_messages` that continue
    /// it. The caller repeats the call once [`poll_job`](Self::poll_job) returns false.
    pub fn poll_result<'a>(
        &mut self,
        config: &CoreConfig,
        append: &mut Append,
        later_messages: impl Iterator<Item = &'a mut HolderMessage>,
        values: &ForwardedValues,
    ) -> Option<ValidationResult> {
        if let Some((checksum, result)) = self.results.pop_front() {
            let error = ValidationError::UnexpectedEntry("other contents than its first copy");
            return Some(if checksum == append.checksum {
                result
            } else {
                Err(error)
            });
        }
        let record = JobRecord::from_append(append);
        if append.record.len() < config.min_apply_job_bytes
            && let Some(validator) = self.get_validator_mut()
        {
            return Some(record.validate_record(validator, values));
        }
        let mut records = vec![record];
        for message in later_messages {
            if let HolderMessage::Append(later) = message
                && later.sequence == append.sequence + records.len() as u64
            {
                records.push(JobRecord::from_append(later));
            }
        }
        let input = JobInput {
            validator: self.validator.take().expect("no job is running"),
            records,
            values: values.clone(),
            output: self.running_job.insert(JobOutput::default()).clone(),
        };
        self.new_job = Some(ValidationJob {
            region: self.region,
            input: Some(input.into()),
        });
        None
    }
}
