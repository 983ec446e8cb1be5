//! A leader's records between their proposal and their commit.
//!
//! Invariant: a record enters the [`CommitQueue`] with the responses that depend on it, and leaves
//! it as a [`CommittedTick`], which alone releases its frames and responses. If the leadership ends
//! first, the origins retry elsewhere.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use zinc_flux_ledger::{DeferrableRecord, LinkExchange, RegionState};
use zinc_flux_prefetch::prefetch_struct;
use zinc_flux_replication::{GroupError, GroupId, Replication};

use super::writer_context::{DeferredResponses, OutgoingRecord, UncommittedRecords, Urgency};
use crate::request::ReplyTo;

struct ProposedRecord {
    index: u64,
    byte_count: usize,
    apply_cost: usize,
    changes_links: bool,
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
    records: VecDeque<ProposedRecord>,
    /// The number of leading records that have committed, and that the state must apply before their release.
    unapplied_count: usize,
    /// The local writer's link version, and whether the next record changes it.
    link_version: u64,
    has_link_change: bool,
    byte_count: usize,
    /// The origins of the responses whose record was not proposed.
    failed_origins: Vec<ReplyTo>,
}

impl CommitQueue {
    pub fn new(group: GroupId, term: u64) -> Self {
        Self {
            group,
            term,
            records: VecDeque::new(),
            unapplied_count: 0,
            link_version: 0,
            has_link_change: false,
            byte_count: 0,
            failed_origins: Vec::new(),
        }
    }

    pub fn count_records(&self) -> usize {
        self.records.len()
    }

    pub fn get_uncommitted_records(&self) -> UncommittedRecords {
        UncommittedRecords {
            record_count: self.records.len(),
            byte_count: self.byte_count,
        }
    }

    /// Returns the size of the oldest uncommitted record, and the cost of applying its writes.
    pub fn measure_next_record(&self) -> (usize, usize) {
        let record = self.records.get(self.unapplied_count);
        record.map_or((0, 0), |record| (record.byte_count, record.apply_cost))
    }

    /// Notes the link version that the region has after the next proposed record.
    pub fn set_link_version(&mut self, version: u64) {
        self.has_link_change |= std::mem::replace(&mut self.link_version, version) != version;
    }

    /// Returns whether the oldest uncommitted record may add or remove a link. The exchange must follow
    /// it alone, because the output of a tick has the links of its own time.
    pub fn is_link_change_next(&self) -> bool {
        (self.records.get(self.unapplied_count)).is_some_and(|record| record.changes_links)
    }

    /// Returns the log indexes of the first and the last record that wait for the state to apply them.
    pub fn get_unapplied_indexes(&self) -> Option<RangeInclusive<u64>> {
        let last_record = &self.records[self.unapplied_count.checked_sub(1)?];
        Some(self.records[0].index..=last_record.index)
    }

    /// Proposes `outgoing`, which must have a record, and returns its log index. If that fails, the
    /// speculative state has diverged from the log, so the replica steps down.
    pub fn propose_record(
        &mut self,
        replication: &mut Replication,
        outgoing: OutgoingRecord,
    ) -> Option<u64> {
        let record = outgoing.record.expect("an empty record is not proposed");
        let (group, byte_count) = (self.group, record.len());
        let result = match outgoing.urgency {
            Urgency::Immediate => replication.propose(group, record),
            Urgency::Staged => replication.stage_entry(group, record),
        };
        let id = match result {
            Ok(id) => id,
            Err(error) => {
                if !matches!(error, GroupError::NotLeader { .. }) {
                    tracing::error!(region = group.0, %error, "record was not proposed");
                }
                replication.step_down(group);
                (self.failed_origins).extend(outgoing.responses.into_iter().map(|entry| entry.0));
                return None;
            }
        };
        assert_eq!(id.term, self.term, "{group:?} proposed in another term");
        self.records.push_back(ProposedRecord {
            index: id.index,
            byte_count,
            apply_cost: outgoing.apply_cost,
            changes_links: std::mem::take(&mut self.has_link_change),
            deferrable: outgoing.deferrable,
            responses: outgoing.responses,
        });
        self.byte_count += byte_count;
        Some(id.index)
    }

    /// Takes the `responses` of a record that stayed empty, as after a duplicate command. They wait for
    /// the previous record, which may hold the original. They are returned if there is none.
    pub fn skip_empty_record(&mut self, mut responses: DeferredResponses) -> DeferredResponses {
        if let Some(previous_record) = self.records.back_mut() {
            previous_record.responses.append(&mut responses);
        }
        responses
    }

    /// Returns whether the oldest uncommitted record is deferrable, if it has log index `index`. Its
    /// frames can then leave before the committed state has applied it.
    pub fn is_deferrable(&self, index: u64) -> Option<bool> {
        let record =
            (self.records.get(self.unapplied_count)).filter(|record| record.index == index)?;
        Some(record.deferrable.is_some() && self.unapplied_count == 0)
    }

    /// Notes that the oldest uncommitted record has committed, and waits for the state to apply it.
    pub fn await_apply(&mut self) {
        self.records[self.unapplied_count].deferrable = None;
        self.unapplied_count += 1;
    }

    /// Removes the oldest record if it waits for the state, and that has reached `applied_index`.
    pub fn pop_applied(&mut self, applied_index: u64) -> Option<CommittedTick> {
        let index = *self.get_unapplied_indexes()?.start();
        (index <= applied_index).then(|| self.pop_committed(index))?
    }

    /// Removes the oldest record if it is the one that has committed at log index `index`.
    pub fn pop_committed(&mut self, index: u64) -> Option<CommittedTick> {
        let record = self.records.pop_front_if(|record| record.index == index)?;
        self.byte_count -= record.byte_count;
        self.unapplied_count = self.unapplied_count.saturating_sub(1);
        Some(CommittedTick(record))
    }

    pub fn prefetch_oldest_record(&self) {
        self.records.front().map(prefetch_struct);
    }

    pub fn into_origins(self) -> impl Iterator<Item = ReplyTo> {
        let responses = self.records.into_iter().flat_map(|record| record.responses);
        (responses.map(|(reply_to, _)| reply_to)).chain(self.failed_origins)
    }
}
