//! A leader's records between their proposal and their commit.
//!
//! Invariant: a record enters the [`CommitQueue`] with the responses that depend on it, and leaves
//! it as a [`CommittedTick`], which alone releases its frames and responses. If the leadership ends
//! first, the origins retry elsewhere.

use std::collections::VecDeque;

use bytes::Bytes;
use zinc_flux_ledger::{DeferrableRecord, LinkExchange, RegionState};
use zinc_flux_prefetch::prefetch_struct;
use zinc_flux_replication::{GroupError, GroupId, LogId, Replication};

use crate::message::{AnyRegionRequest, RegionResponse, RequestError};
use crate::request::ReplyTo;

/// [`Replication::propose`] or [`Replication::stage_entry`].
pub(super) type ProposeFunction = fn(&mut Replication, GroupId, Bytes) -> Result<LogId, GroupError>;

/// What is sent once a record commits.
pub(super) enum DeferredResponse {
    Ready(RegionResponse),
    /// An error, which may depend on uncommitted records like any other response.
    Failed(RequestError),
    /// The result of this read of the committed state.
    Read(AnyRegionRequest),
}

pub(super) type DeferredResponses = Vec<(ReplyTo, DeferredResponse)>;

struct ProposedRecord {
    index: u64,
    byte_count: usize,
    apply_cost: usize,
    deferrable: Option<DeferrableRecord>,
    responses: DeferredResponses,
}

/// A record that a quorum has synced: a tick, the writes between two ticks, or both.
pub(super) struct CommittedTick(ProposedRecord);

impl CommittedTick {
    /// Releases the frames, and returns the responses. `state` must include the record unless it
    /// [is deferrable](CommitQueue::is_deferrable).
    pub fn release(self, exchange: &mut LinkExchange, state: &RegionState) -> DeferredResponses {
        match self.0.deferrable {
            Some(record) => exchange.commit_deferred_record(state, self.0.index, record),
            None => exchange.follow_committed_state(state),
        }
        self.0.responses
    }
}

pub(super) struct CommitQueue {
    group: GroupId,
    term: u64,
    /// The responses that wait for the open record.
    open_responses: DeferredResponses,
    /// The cost of applying the writes in the open record.
    open_apply_cost: usize,
    records: VecDeque<ProposedRecord>,
    byte_count: usize,
}

impl CommitQueue {
    pub fn new(group: GroupId, term: u64) -> Self {
        Self {
            group,
            term,
            open_responses: Vec::new(),
            open_apply_cost: 0,
            records: VecDeque::new(),
            byte_count: 0,
        }
    }

    pub fn count_records(&self) -> usize {
        self.records.len()
    }

    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    pub fn add_apply_cost(&mut self, cost: usize) {
        self.open_apply_cost += cost;
    }

    /// Returns the cost of applying the writes in the oldest record.
    pub fn get_next_apply_cost(&self) -> usize {
        self.records.front().map_or(0, |record| record.apply_cost)
    }

    /// Attaches `response` to the next proposed record.
    pub fn defer_response(&mut self, reply_to: ReplyTo, response: DeferredResponse) {
        self.open_responses.push((reply_to, response));
    }

    /// Proposes `record`. If that fails, the speculative state has diverged from the log, so the
    /// replica steps down.
    pub fn propose_record(
        &mut self,
        replication: &mut Replication,
        propose: ProposeFunction,
        record: Bytes,
        deferrable: Option<DeferrableRecord>,
    ) -> Option<LogId> {
        let (group, byte_count) = (self.group, record.len());
        let id = match propose(replication, group, record) {
            Ok(id) => id,
            Err(error) => {
                if !matches!(error, GroupError::NotLeader { .. }) {
                    tracing::error!(region = group.0, %error, "record was not proposed");
                }
                replication.step_down(group);
                return None;
            }
        };
        assert_eq!(id.term, self.term, "{group:?} proposed in another term");
        self.records.push_back(ProposedRecord {
            index: id.index,
            byte_count,
            apply_cost: std::mem::take(&mut self.open_apply_cost),
            deferrable,
            responses: std::mem::take(&mut self.open_responses),
        });
        self.byte_count += byte_count;
        Some(id)
    }

    /// Ends an open record that stayed empty, as after a duplicate command. Its responses wait for
    /// the previous record, which may hold the original. They are returned if there is none.
    pub fn skip_empty_record(&mut self) -> DeferredResponses {
        self.open_apply_cost = 0;
        if let Some(previous_record) = self.records.back_mut() {
            previous_record.responses.append(&mut self.open_responses);
        }
        std::mem::take(&mut self.open_responses)
    }

    /// Returns whether the oldest record is deferrable, if it has log index `index`. Its frames can
    /// then leave before the committed state has applied it.
    pub fn is_deferrable(&self, index: u64) -> Option<bool> {
        let record = self
            .records
            .front()
            .filter(|record| record.index == index)?;
        Some(record.deferrable.is_some())
    }

    /// Removes the oldest record if it is the one that has committed at log index `index`.
    pub fn pop_committed(&mut self, index: u64) -> Option<CommittedTick> {
        let record = self.records.pop_front_if(|record| record.index == index)?;
        self.byte_count -= record.byte_count;
        Some(CommittedTick(record))
    }

    pub fn prefetch_oldest_record(&self) {
        self.records.front().map(prefetch_struct);
    }

    pub fn into_origins(self) -> impl Iterator<Item = ReplyTo> {
        let responses = self.records.into_iter().flat_map(|record| record.responses);
        (responses.chain(self.open_responses)).map(|(reply_to, _)| reply_to)
    }
}
