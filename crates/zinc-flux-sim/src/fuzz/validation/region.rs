//! One region whose leader runs on a remote host, with the ledger's part of its storage leader.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::*;

use super::paging::{CommittedAccounts, evict_accounts, pack_accounts};
use super::script::{ACCOUNT_COUNT, REGION_COUNT, UNIX_TIME_MS};

/// What a host sends for one record.
#[derive(Clone)]
pub struct Append {
    pub record: Bytes,
    pub tags: InputTags,
    pub report: Option<TickReport>,
}

pub(super) struct HostedRegion {
    pub state: RegionState,
    pub exchange: LinkExchange,
    pub values: ForwardedValues,
    validator: RecordValidator,
    /// The accepted records that have not committed.
    uncommitted: VecDeque<(Append, Option<DeferrableRecord>)>,
    /// The committed, deferred records that `state` lacks.
    backlog: Vec<Bytes>,
    /// `None` during a tick.
    pub leader: Option<Box<RegionLeader>>,
    pub inbox: LinkInbox,
    config: LedgerConfig,
    /// `None` if the host holds every state, so that a corrupt one cannot fail to load any.
    committed_accounts: Option<Arc<CommittedAccounts>>,
    /// The host's latest packed pages, and the number of uncommitted records that they reflect.
    host_pages: Option<(Arc<PackedAccounts>, usize)>,
}

impl HostedRegion {
    /// Grants a new lease on the committed `state`.
    pub fn new(
        mut state: RegionState,
        config: LedgerConfig,
        reads_states: bool,
        now: Duration,
    ) -> Self {
        let (index, holder) = (
            state.get_applied_index() + 1,
            HostId(now.as_millis() as u64),
        );
        let grant = state.encode_lease_record(Some(holder));
        state.apply_record(index, &grant).expect("a grant is valid");
        state.get_account_pager().set_packing_threshold(64);
        let committed_accounts =
            reads_states.then(|| Arc::new(CommittedAccounts(state.get_accounts().clone().into())));
        let host_state = match committed_accounts.clone() {
            Some(source) => {
                let snapshot = state.capture_host_snapshot();
                let packed = snapshot
                    .encode_with_blobs()
                    .and_then(|snapshot| snapshot.pack());
                RegionState::decode_host_snapshot(packed.expect("the blobs are in memory"), source)
            }
            None => RegionState::decode_snapshot(&state.encode_snapshot()),
        };
        let host_state = host_state.expect("accepted records leave a valid snapshot");
        let (epoch, sequence) = (index, 0);
        assert_eq!(
            host_state.get_lease(),
            Some(Lease {
                holder,
                epoch,
                sequence
            })
        );
        let mut leader = Box::new(RegionLeader::new(&host_state, config));
        leader.continue_history(HistoryContext {
            recovery_count: 0,
            is_unreplicated: false,
            unix_time: Duration::from_millis(UNIX_TIME_MS) + now,
            random_bits: index,
        });
        let regions = Arc::new((0..REGION_COUNT as u32).map(RegionId).collect());
        leader.set_world_regions(&regions);
        (0..ACCOUNT_COUNT).for_each(|id| leader.add_claim(AccountId(id), false));
        let values = ForwardedValues::default();
        Self {
            exchange: LinkExchange::new(&state, config, index),
            validator: RecordValidator::new(&state, config),
            inbox: LinkInbox::new(&host_state),
            leader: Some(leader),
            uncommitted: VecDeque::new(),
            backlog: Vec::new(),
            values,
            state,
            config,
            committed_accounts,
            host_pages: None,
        }
    }

    pub fn get_leader(&mut self) -> &mut RegionLeader {
        self.leader.as_mut().expect("no tick is open")
    }

    /// Commits the accepted records, and gives the region to another host.
    pub fn replace_host(&mut self, now: Duration) {
        self.commit_records();
        *self = Self::new(
            self.state.clone(),
            self.config,
            self.committed_accounts.is_some(),
            now,
        );
    }

    /// Elects a storage leader that lacks the uncommitted records, and lets the host resend them.
    pub fn replace_storage_leader(&mut self, now: Duration) {
        self.apply_backlog();
        self.exchange = LinkExchange::new(&self.state, self.config, self.state.get_tick());
        self.validator = RecordValidator::new(&self.state, self.config);
        for (append, _) in std::mem::take(&mut self.uncommitted) {
            (self.accept_record(append, now)).expect("a resent record is valid");
        }
        self.exchange.restart_input(&self.state);
    }

    /// Sends the received input to the host. Returns whether the host lacked its base.
    pub fn forward_input(&mut self, is_lost: bool) -> bool {
        let Some(input) = self.exchange.drain_input(&mut self.values) else {
            return false;
        };
        let bytes = postcard::to_stdvec(&input).expect("input is serializable");
        let input = postcard::from_bytes(&bytes).expect("the bytes were encoded here");
        let result = if is_lost {
            Ok(())
        } else {
            self.inbox.merge_input(input)
        };
        assert!(
            !matches!(result, Err(InputError::Malformed(_))),
            "{result:?}"
        );
        if result.is_err() {
            self.exchange.restart_input(&self.state);
        }
        result.is_err()
    }

    /// Validates `append` and stages it. The result holds a copy of the tick's output.
    pub fn accept_record(
        &mut self,
        append: Append,
        now: Duration,
    ) -> Result<ValidatedRecord, ValidationError> {
        let report = append.report.clone();
        let result =
            (self.validator).validate_record(&append.record, &append.tags, report, &self.values)?;
        if let Some(output) = result.tick_output.clone() {
            self.exchange.push_tick_output(now, output);
        }
        self.uncommitted
            .push_back((append, result.deferrable_record));
        Ok(result)
    }

    /// Returns the state with every accepted record.
    pub fn build_accepted_state(&self) -> RegionState {
        let mut state = self.state.clone();
        let uncommitted = self.uncommitted.iter().map(|(append, _)| &append.record);
        for record in self.backlog.iter().chain(uncommitted) {
            apply_record(&mut state, record);
        }
        state
    }

    /// Commits the oldest accepted record, if there is one.
    pub fn commit_record(&mut self) {
        let Some((append, deferrable_record)) = self.uncommitted.pop_front() else {
            return;
        };
        self.backlog.push(append.record);
        if let Some((_, record_count)) = &mut self.host_pages {
            *record_count = record_count.saturating_sub(1);
        }
        let index = self.state.get_applied_index() + self.backlog.len() as u64;
        match deferrable_record {
            Some(record) => (self.exchange).commit_deferred_record(&self.state, index, record),
            None => self.apply_backlog(),
        }
    }

    pub fn commit_records(&mut self) {
        while !self.uncommitted.is_empty() {
            self.commit_record();
        }
        self.apply_backlog();
    }

    pub fn apply_backlog(&mut self) {
        for record in self.backlog.drain(..) {
            apply_record(&mut self.state, &record);
        }
        if let Some(accounts) = &self.committed_accounts {
            *accounts.0.lock().expect("no holder of the lock panics") =
                self.state.get_accounts().clone();
        }
    }

    /// Evicts the accounts of the committed state and of the validator.
    pub fn evict_stored_accounts(&mut self) {
        let accounts = pack_accounts(self.state.get_account_pager());
        evict_accounts(self.state.get_account_pager(), &accounts);
        evict_accounts(self.validator.get_account_pager(), &accounts);
    }

    /// Packs the host's accounts, and evicts them once their records have committed. Returns their number.
    pub fn evict_host_accounts(&mut self) -> usize {
        if self.committed_accounts.is_none() {
            return 0;
        }
        let leader = self.leader.as_mut().expect("no tick is open");
        let record_count = self.uncommitted.len();
        (self.host_pages)
            .get_or_insert_with(|| (pack_accounts(leader.get_account_pager()), record_count));
        let pages = self
            .host_pages
            .take_if(|(_, record_count)| *record_count == 0);
        pages.map_or(0, |(accounts, _)| {
            evict_accounts(leader.get_account_pager(), &accounts)
        })
    }
}

fn apply_record(state: &mut RegionState, record: &[u8]) {
    (state.apply_record(state.get_applied_index() + 1, record))
        .expect("a follower applies every accepted record");
}
