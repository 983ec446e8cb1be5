//! Applies the backlogs of a busy node without its lock, on states that the replicas lend to a job.
//!
//! Invariant: any access to a [`ReplicaState`] recalls it from its job, which stops after the current
//! record. The state then includes a prefix of the backlog, as it does after any other step, so no
//! reader needs to know about jobs. See `journal/node-lock.md`.

use std::cell::OnceCell;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use zinc_flux_ledger::{AppliedRecord, RegionId, RegionPhase, RegionState};

use super::background_job::JobClass;
use super::backlog::apply_records_until;
use crate::error::FatalError;

/// The committed state of a replica, without its backlog.
pub(super) struct ReplicaState {
    region: RegionId,
    /// Empty while `loan` has the state.
    state: OnceCell<RegionState>,
    loan: Option<Arc<Loan>>,
}

/// A state that is shared between its replica and a job.
pub(super) struct Loan {
    region: RegionId,
    class: JobClass,
    /// What a leader's writes need of the state, as of the loan's start.
    phase: RegionPhase,
    pointer_version: u64,
    is_recalled: AtomicBool,
    contents: Mutex<LoanContents>,
}

struct LoanContents {
    /// `None` after the recall.
    state: Option<RegionState>,
    /// The records to apply, each with its log index. The job removes them all.
    records: Vec<(u64, Bytes)>,
    /// One summary per applied record.
    result: Result<Vec<AppliedRecord>, FatalError>,
}

impl Loan {
    fn lock_contents(&self) -> MutexGuard<'_, LoanContents> {
        self.contents.lock().expect("no apply job has panicked")
    }

    fn recall_contents(&self) -> MutexGuard<'_, LoanContents> {
        self.is_recalled.store(true, Ordering::Relaxed);
        self.lock_contents()
    }

    fn apply_records(&self) {
        let contents = &mut *self.lock_contents();
        let records = std::mem::take(&mut contents.records);
        if let Some(state) = contents.state.as_mut().filter(|_| !records.is_empty()) {
            let is_recalled = || self.is_recalled.load(Ordering::Relaxed);
            let mut summaries = Vec::with_capacity(records.len());
            let result = apply_records_until(state, &records, is_recalled, |_, applied| {
                summaries.push(applied)
            });
            contents.result = result.map(|()| summaries);
        }
    }

    pub fn get_region(&self) -> RegionId {
        self.region
    }
}

impl ReplicaState {
    pub fn new(state: RegionState) -> Self {
        Self {
            region: state.get_id(),
            state: state.into(),
            loan: None,
        }
    }

    /// Returns the region's ID without a recall.
    pub fn get_id(&self) -> RegionId {
        self.region
    }

    /// Returns whether a loan has begun and not ended, even if the state has been recalled.
    pub fn has_loan(&self) -> bool {
        self.loan.is_some()
    }

    /// Returns whether a [`JobClass::Commit`] job has the loan. Only rare work recalls the state from it.
    pub fn is_lent_for_commits(&self) -> bool {
        (self.loan.as_ref()).is_some_and(|loan| loan.class == JobClass::Commit)
    }

    /// Returns the loan while it has the state.
    fn get_holding_loan(&self) -> Option<&Loan> {
        self.loan.as_deref().filter(|_| self.state.get().is_none())
    }

    /// Returns the region's phase without a recall.
    pub fn get_phase(&self) -> RegionPhase {
        (self.get_holding_loan()).map_or_else(|| (**self).get_phase(), |loan| loan.phase)
    }

    /// Returns the pointer version without a recall. No carry with a greater one has left the node,
    /// because frames and deliveries are built from the state.
    pub fn get_pointer_version(&self) -> u64 {
        (self.get_holding_loan()).map_or_else(
            || (**self).get_pointer_version(),
            |loan| loan.pointer_version,
        )
    }

    pub fn is_current_loan(&self, loan: &Arc<Loan>) -> bool {
        (self.loan.as_ref()).is_some_and(|current_loan| Arc::ptr_eq(current_loan, loan))
    }

    /// Moves the state into a loan that applies `records`. The previous loan must have ended.
    pub fn begin_loan(&mut self, records: Vec<(u64, Bytes)>, class: JobClass) -> Arc<Loan> {
        assert!(self.loan.is_none(), "region {} has a loan", self.region);
        let (phase, pointer_version) = (self.get_phase(), self.get_pointer_version());
        let contents = LoanContents {
            state: self.state.take(),
            records,
            result: Ok(Vec::new()),
        };
        let loan = Loan {
            region: self.region,
            class,
            phase,
            pointer_version,
            is_recalled: AtomicBool::new(false),
            contents: Mutex::new(contents),
        };
        self.loan.insert(Arc::new(loan)).clone()
    }

    /// Recalls the state, and returns the summaries of the records that the job has applied.
    pub fn end_loan(&mut self) -> Option<Result<Vec<AppliedRecord>, FatalError>> {
        let loan = self.loan.take()?;
        let mut contents = loan.recall_contents();
        if let Some(state) = contents.state.take() {
            self.state = state.into();
        }
        Some(std::mem::replace(&mut contents.result, Ok(Vec::new())))
    }

    #[cold]
    fn recall_state(&self) -> RegionState {
        let loan = self.loan.as_ref().expect("a loan has the state");
        let mut contents = loan.recall_contents();
        if let Err(error) = contents.result.clone() {
            // The state is partly changed, so the node must stop before it uses any of it.
            drop(contents);
            panic!("{error}");
        }
        contents.state.take().expect("a loan has the state")
    }
}

impl Deref for ReplicaState {
    type Target = RegionState;

    #[inline]
    fn deref(&self) -> &RegionState {
        self.state.get_or_init(|| self.recall_state())
    }
}

impl DerefMut for ReplicaState {
    #[inline]
    fn deref_mut(&mut self) -> &mut RegionState {
        let _: &RegionState = self;
        self.state.get_mut().expect("the state has been recalled")
    }
}

/// The loans that one burst of commits has made due.
pub(super) struct ApplyJob {
    pub class: JobClass,
    pub loans: Vec<Arc<Loan>>,
}

impl ApplyJob {
    /// Does the work, unless it is done.
    pub fn run(&self) {
        self.loans.iter().for_each(|loan| loan.apply_records());
    }
}
