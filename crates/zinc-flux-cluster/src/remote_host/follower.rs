//! The copy of a region that a host keeps, so that it can take the lease without a pause.
//!
//! Invariant: the state is either here or in one job, and has applied the records in the order of the log.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use zinc_flux_ledger::{LedgerConfig, LinkInbox, RegionId, RegionLeader, RegionState};
use zinc_flux_replication::NodeId;

use super::paging::{evict_followed_accounts, needs_eviction};
use super::state_reads::RegionSource;
use crate::config::CoreConfig;

/// What a lease starts from.
pub(super) struct InitialState {
    pub leader: Box<RegionLeader>,
    pub inbox: LinkInbox,
    pub source: Arc<RegionSource>,
    pub cut_epoch: u64,
    pub pointer_version: u64,
}

enum Stage {
    /// The snapshot's parts so far, and its size.
    Receiving(Vec<u8>, u64),
    Decoded(Box<RegionState>),
    /// A job has the snapshot or the state.
    Lent,
    Granted(Box<InitialState>),
}

pub(super) struct Follower {
    /// The storage leader that sends the state.
    pub node: NodeId,
    pub follow_id: u64,
    pub term: u64,
    /// Whether the region is suspected of crashing its hosts.
    pub is_suspect: bool,
    /// Whether `Prepared` has been sent.
    pub is_prepared: bool,
    source: Arc<RegionSource>,
    stage: Stage,
    unapplied_records: Vec<(u64, Bytes)>,
}

/// Decodes a snapshot, applies records or creates a leader. Its time grows with the region.
pub(crate) struct FollowJob {
    pub(super) region: RegionId,
    /// The node and the ID of the `Follower`.
    origin: (NodeId, u64),
    /// `Lent` after a failure.
    stage: Stage,
    records: Vec<(u64, Bytes)>,
    /// The epoch of the lease for which it creates a leader, and that leader's settings.
    grant: Option<(u64, LedgerConfig)>,
    source: Arc<RegionSource>,
    packing_threshold_bytes: usize,
    /// Whether it evicts idle accounts after the records.
    evicts_accounts: bool,
    error: Option<String>,
}

impl FollowJob {
    /// Returns whether the job takes too long to run under the host's lock.
    pub(super) fn is_large(&self, config: &CoreConfig) -> bool {
        let record_bytes: usize = self.records.iter().map(|(_, record)| record.len()).sum();
        self.evicts_accounts
            || record_bytes >= config.min_snapshot_job_bytes
            || match &self.stage {
                Stage::Receiving(snapshot, _) => snapshot.len() >= config.min_snapshot_job_bytes,
                Stage::Decoded(state) => {
                    self.grant.is_some()
                        && state.count_stored_values() >= config.min_state_job_value_count
                }
                Stage::Lent | Stage::Granted(_) => false,
            }
    }

    /// Does the work, unless it is done.
    pub fn run(&mut self) {
        let stage = std::mem::replace(&mut self.stage, Stage::Lent);
        // A record that merges two accounts reads a state, which fails before the grant.
        let result = catch_unwind(AssertUnwindSafe(|| self.compute_stage(stage)));
        match result.unwrap_or_else(|_| Err("applying a record has panicked".to_owned())) {
            Ok(stage) => self.stage = stage,
            Err(error) => self.error = Some(error),
        }
    }

    fn compute_stage(&mut self, stage: Stage) -> Result<Stage, String> {
        let mut state = match stage {
            Stage::Receiving(snapshot, _) => {
                let result =
                    RegionState::decode_host_snapshot(snapshot.into(), self.source.clone());
                Box::new(result.map_err(|error| error.to_string())?)
            }
            Stage::Decoded(state) => state,
            Stage::Lent | Stage::Granted(_) => return Ok(stage),
        };
        state.set_omits_cut_snapshots(true);
        (state.get_account_pager()).set_packing_threshold(self.packing_threshold_bytes);
        for (index, record) in std::mem::take(&mut self.records) {
            (state.apply_record(index, &record))
                .map_err(|error| format!("record {index} cannot be applied: {error}"))?;
        }
        if std::mem::take(&mut self.evicts_accounts) {
            evict_followed_accounts(&mut state);
        }
        let Some((epoch, config)) = self.grant else {
            return Ok(Stage::Decoded(state));
        };
        let lease = state.get_lease();
        if state.get_id() != self.region
            || lease.is_none_or(|lease| (lease.epoch, lease.sequence) != (epoch, 0))
        {
            return Err(format!(
                "the state has the lease {lease:?}, but the grant has epoch {epoch}"
            ));
        }
        Ok(Stage::Granted(Box::new(InitialState {
            leader: RegionLeader::new(&state, config).into(),
            inbox: LinkInbox::new(&state),
            source: self.source.clone(),
            cut_epoch: state.get_epoch(),
            pointer_version: state.get_pointer_version(),
        })))
    }
}

impl Follower {
    pub fn new(
        source: RegionSource,
        (node, follow_id): (NodeId, u64),
        term: u64,
        byte_count: u64,
        is_suspect: bool,
    ) -> Self {
        Self {
            node,
            follow_id,
            term,
            is_suspect,
            is_prepared: false,
            source: source.into(),
            stage: Stage::Receiving(Vec::new(), byte_count),
            unapplied_records: Vec::new(),
        }
    }

    /// Returns the number of received bytes of the snapshot, unless that was complete.
    pub fn add_snapshot_part(&mut self, part: &[u8]) -> Option<u64> {
        let Stage::Receiving(snapshot, _) = &mut self.stage else {
            return None;
        };
        snapshot.extend_from_slice(part);
        Some(snapshot.len() as u64)
    }

    pub fn add_records(&mut self, records: Vec<(u64, Bytes)>) {
        self.unapplied_records.extend(records);
    }

    pub fn is_decoded(&self) -> bool {
        matches!(self.stage, Stage::Decoded(_))
    }

    /// Lends the state to a job, if it has work. With `grant`, the job creates the leader for that epoch.
    pub fn poll_job(
        &mut self,
        config: &CoreConfig,
        region: RegionId,
        grant: Option<(u64, LedgerConfig)>,
    ) -> Option<FollowJob> {
        let has_work = match &self.stage {
            Stage::Receiving(snapshot, byte_count) => snapshot.len() as u64 >= *byte_count,
            Stage::Decoded(_) => grant.is_some() || !self.unapplied_records.is_empty(),
            Stage::Lent | Stage::Granted(_) => false,
        };
        // An eviction would lengthen the pause of a grant.
        let evicts_accounts = grant.is_none()
            && matches!(&self.stage, Stage::Decoded(state) if needs_eviction(config, state));
        has_work.then(|| FollowJob {
            source: self.source.clone(),
            packing_threshold_bytes: config.min_packed_account_bytes,
            evicts_accounts,
            region,
            origin: (self.node, self.follow_id),
            stage: std::mem::replace(&mut self.stage, Stage::Lent),
            records: std::mem::take(&mut self.unapplied_records),
            grant,
            error: None,
        })
    }

    /// Takes the state back from `job`, unless that is of another follower. After an error there is no state.
    pub fn finish_job(&mut self, mut job: FollowJob) -> Result<(), String> {
        if job.origin == (self.node, self.follow_id) && matches!(self.stage, Stage::Lent) {
            job.run();
            self.stage = job.stage;
            return job.error.map_or(Ok(()), Err);
        }
        Ok(())
    }

    /// Removes the result of a job that had a grant.
    pub fn take_initial_state(&mut self) -> Option<Box<InitialState>> {
        match std::mem::replace(&mut self.stage, Stage::Lent) {
            Stage::Granted(state) => Some(state),
            stage => {
                self.stage = stage;
                None
            }
        }
    }
}
