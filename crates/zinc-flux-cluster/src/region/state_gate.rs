//! Holds back the writes that need an account's state from the disk, until a job has loaded it. Other
//! requests pass them.
//!
//! Invariant: the gate only saves time. A write that finds a state on disk reads it itself.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use zinc_flux_ledger::{AccountId, AccountState, EvictedAccounts, PackedAccounts, RegionLeader};

use super::account_cache::{TableKind, advance_table};
use super::writer_context::WriterContext;
use crate::message::{AnyRegionRequest, RegionPeerRequest, RequestError};
use crate::request::ReplyTo;

/// Further requests that would wait are refused with `Overloaded`.
const MAX_PARKED_COST: usize = 32 << 20;

struct ParkedRequest {
    reply_to: ReplyTo,
    request: AnyRegionRequest,
    cost: usize,
    /// The states that were not loaded at its last review.
    states: Vec<AccountState>,
}

#[derive(Default)]
pub(crate) struct StateGate {
    /// In order of arrival. They leave in that order.
    parked_requests: VecDeque<ParkedRequest>,
    parked_cost: usize,
    /// What the leader has yet to adopt, and whether its sweep evicts accounts.
    packed_accounts: Option<(Arc<PackedAccounts>, bool)>,
    sweep_time: Option<Duration>,
    /// The accounts that leave next for the heir of a removed region, and the states that they wait for.
    evacuation: (Vec<AccountId>, Vec<AccountState>),
}

impl StateGate {
    pub fn set_packed_accounts(&mut self, accounts: Arc<PackedAccounts>, evicts_accounts: bool) {
        self.packed_accounts = Some((accounts, evicts_accounts));
    }

    /// Starts the loads that ticks have requested, and evicts the idle accounts of `leader`.
    pub fn advance(&mut self, context: &mut impl WriterContext, leader: &mut RegionLeader) {
        let (region, states) = (leader.get_id(), leader.take_requested_states());
        context
            .get_resources()
            .account_jobs
            .load_states(region, &states);
        let (mut pager, mut evicted) = (leader.get_account_pager(), EvictedAccounts::default());
        if let Some((accounts, evicts_accounts)) = self.packed_accounts.take() {
            pager.adopt_packed(&accounts, evicts_accounts, &mut evicted);
        }
        self.sweep_time = advance_table(
            context.get_resources(),
            (region, TableKind::Speculative),
            pager,
            evicted,
        );
    }

    /// Sends some accounts of a stopped region to its heir, if it has too many for one record. Only
    /// a writer on the node of the region's server holds a stopped region.
    pub fn advance_evacuation(
        &mut self,
        context: &mut impl WriterContext,
        leader: &mut RegionLeader,
    ) {
        let Some(state) = context.get_committed_state() else {
            return;
        };
        if self.evacuation.0.is_empty() {
            self.evacuation = leader.list_evacuated_accounts(state);
            (context.get_resources().account_jobs).load_states(leader.get_id(), &self.evacuation.1);
        }
        if self.evacuation.1.iter().all(AccountState::is_loaded) {
            leader.evacuate_accounts(&std::mem::take(&mut self.evacuation).0);
        }
    }

    /// Returns the next request that can run: a parked one, or else one from `pop_request`.
    pub fn poll_request<C: WriterContext>(
        &mut self,
        context: &mut C,
        leader: &mut RegionLeader,
        mut pop_request: impl FnMut(&mut C, &mut RegionLeader) -> Option<(ReplyTo, AnyRegionRequest)>,
    ) -> Option<(ReplyTo, AnyRegionRequest)> {
        if self.has_released_requests() {
            let parked = self.parked_requests.pop_front()?;
            self.parked_cost -= parked.cost;
            return Some((parked.reply_to, parked.request));
        }
        loop {
            let (reply_to, request) = pop_request(context, leader)?;
            let states = match &request {
                AnyRegionRequest::Peer(RegionPeerRequest::ExecuteCommands(commands)) => leader
                    .list_states_for_commands(
                        context.get_committed_state(),
                        commands.get_general_commands(),
                    ),
                AnyRegionRequest::Peer(RegionPeerRequest::Deliver(batch)) => {
                    leader.list_states_for_deliveries(batch)
                }
                _ => Vec::new(),
            };
            if states.is_empty() {
                return Some((reply_to, request));
            }
            if self.parked_cost >= MAX_PARKED_COST {
                context.refuse_write(reply_to, RequestError::Overloaded);
                continue;
            }
            context
                .get_resources()
                .account_jobs
                .load_states(leader.get_id(), &states);
            let state_bytes: usize = states.iter().map(AccountState::measure_bytes).sum();
            let cost = request.estimate_cost() + state_bytes;
            self.parked_cost += cost;
            self.parked_requests.push_back(ParkedRequest {
                reply_to,
                request,
                cost,
                states,
            });
        }
    }

    /// Returns whether the oldest parked request can run.
    pub fn has_released_requests(&mut self) -> bool {
        self.parked_requests.front_mut().is_some_and(|parked| {
            while parked.states.pop_if(|state| state.is_loaded()).is_some() {}
            parked.states.is_empty()
        })
    }

    /// Lets the parked requests run, although their states may be on disk.
    pub fn release_requests(&mut self) {
        (self.parked_requests.iter_mut()).for_each(|parked| parked.states.clear());
    }

    /// Removes the parked requests, and returns their origins.
    pub fn take_origins(&mut self) -> impl Iterator<Item = ReplyTo> + use<> {
        (self.parked_cost, self.evacuation) = Default::default();
        (std::mem::take(&mut self.parked_requests).into_iter()).map(|parked| parked.reply_to)
    }

    /// Returns when [`advance`](Self::advance) has work. The end of an open tick calls it anyway.
    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        self.sweep_time.filter(|&time| time > now)
    }
}
