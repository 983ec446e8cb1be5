//! Validates a host's records: small ones at once, and large ones in a job without the node's lock.
//!
//! Invariant: the validator sees each record once. If the host must send a record again whose job has
//! started, that job's result applies to the copy.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::{
    EvictedAccounts, ForwardedValues, InputTags, LedgerConfig, PackedAccounts, RecordValidator,
    RegionId, RegionState, TickReport, ValidatedRecord, ValidationError,
};

use crate::config::CoreConfig;
use crate::message::host::Append;
use crate::region::account_cache::{TableKind, advance_table};
use crate::region::state_jobs::is_job_worthwhile;
use crate::region::writer::build_ledger_config;
use crate::region::writer_context::WriterResources;

const LOCK_MESSAGE: &str = "nothing panics under the lock";

type ValidationResult = Result<ValidatedRecord, ValidationError>;
/// Empty until the job has run.
type JobOutput = Arc<Mutex<Option<(Box<RecordValidator>, ValidationResult)>>>;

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

struct JobInput {
    validator: LazyValidator,
    record: Bytes,
    tags: InputTags,
    report: Option<TickReport>,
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
            let result =
                validator.validate_record(&input.record, &input.tags, input.report, &input.values);
            *input.output.lock().expect(LOCK_MESSAGE) = Some((validator, result));
        }
    }
}

pub(super) struct Validation {
    region: RegionId,
    /// `None` while a job has it.
    validator: Option<LazyValidator>,
    /// The checksum of the record of that job, and its result.
    running_job: Option<(u32, JobOutput)>,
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

    pub fn is_running(&self) -> bool {
        (self.running_job.as_ref()).is_some_and(|job| job.1.lock().expect(LOCK_MESSAGE).is_none())
    }

    /// Returns the result for the next record, or `None` until a job has it. The caller then repeats the call.
    pub fn poll_result(
        &mut self,
        config: &CoreConfig,
        append: &mut Append,
        values: &ForwardedValues,
    ) -> Option<ValidationResult> {
        if let Some((checksum, output)) = &self.running_job {
            let (validator, result) = output.lock().expect(LOCK_MESSAGE).take()?;
            let is_same_record = *checksum == append.checksum;
            (self.validator, self.running_job) = (Some(LazyValidator::Built(validator)), None);
            return Some(match is_same_record {
                true => result,
                false => Err(ValidationError::UnexpectedEntry(
                    "other contents than its first copy",
                )),
            });
        }
        let report = append
            .tick
            .as_mut()
            .map(|tick| std::mem::take(&mut tick.report));
        if append.record.len() < config.min_apply_job_bytes
            && let Some(validator) = self.get_validator_mut()
        {
            return Some(validator.validate_record(&append.record, &append.tags, report, values));
        }
        let output = JobOutput::default();
        let input = JobInput {
            validator: self.validator.take().expect("no job is running"),
            record: append.record.clone(),
            tags: append.tags,
            report,
            values: values.clone(),
            output: output.clone(),
        };
        self.running_job = Some((append.checksum, output));
        self.new_job = Some(ValidationJob {
            region: self.region,
            input: Some(input.into()),
        });
        None
    }
}
