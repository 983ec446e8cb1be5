//! Repairs a follower account by account, if its leader's snapshot has not done so.
//!
//! Replicas write idle accounts into different blobs, so a leader with a damaged blob of its own can
//! send no snapshot. It can still read the few accounts that the follower cannot. The repaired follower
//! then takes over, and sends its snapshot to the others. See `journal/damaged-blobs.md`.
//!
//! Invariant: a repair changes no entry of an account.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::{AccountDamage, AccountTable, DamagedState, RegionId, RegionState};
use zinc_flux_storage::BlobStore;

use crate::context::Context;
use crate::message::{
    AnyRegionRequest, AnyRequest, Destination, Read, ReadResult, RegionRequest, RegionResponse,
    RequestId, RequestResult, Response, get_group_id, is_region_group,
};
use crate::request::Requester;

/// The time that a repair by a snapshot has before this one begins.
const START_DELAY: Duration = Duration::from_secs(3);
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// The interval after a round that has found no damaged account, and so has written a checkpoint.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(5);
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// The memory of the states of one round, which the node replaces under its lock.
const MAX_ROUND_STATE_BYTES: usize = 1 << 20;
/// For how long a state from the leader waits until the follower has applied the records that it reflects.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

/// The job that finds the damaged accounts of a region.
pub(super) struct DamageScan {
    pub region: RegionId,
    /// `None` once the job has run.
    input: Option<(AccountTable, BlobStore)>,
    damage: AccountDamage,
}

impl DamageScan {
    pub fn run(&mut self) {
        if let Some((table, store)) = self.input.take() {
            self.damage = table.scan_damage(|blob| store.is_damaged(blob), MAX_ROUND_STATE_BYTES);
        }
    }
}

/// Works on one region at a time. It sets no timer, because every node runs often enough.
#[derive(Default)]
pub(crate) struct StateRepair {
    /// The region of the latest round.
    region: Option<RegionId>,
    has_scan: bool,
    requests: BTreeMap<RequestId, DamagedState>,
    /// The states from the leader that the follower has not taken yet.
    received_states: Vec<DamagedState>,
    catch_up_deadline: Duration,
    next_round_time: Duration,
}

impl StateRepair {
    /// Returns the region to pass to [`begin_round`](Self::begin_round), if a round is due.
    pub(super) fn poll_region(&mut self, context: &Context) -> Option<RegionId> {
        let now = context.now.monotonic;
        if self.has_scan || !self.requests.is_empty() || now < self.next_round_time {
            return None;
        }
        self.next_round_time = now + ROUND_INTERVAL;
        if !self.received_states.is_empty() && now < self.catch_up_deadline {
            return self.region;
        }
        self.received_states.clear();
        let groups = (context.replication.iter_damaged_groups()).filter(|&(group, time)| {
            is_region_group(group)
                && now >= time + START_DELAY
                && !context.replication.is_leader(group)
        });
        let regions = groups.map(|(group, _)| RegionId(group.0));
        // The regions take turns.
        self.region = regions.min_by_key(|&region| (Some(region) <= self.region, region));
        self.region
    }

    /// Passes the received states to `state`, and returns the next scan once it has taken them all.
    pub(super) fn begin_round(
        &mut self,
        context: &Context,
        state: &mut RegionState,
    ) -> Option<DamageScan> {
        (self.received_states).retain(|damaged| !state.repair_account_state(damaged));
        self.has_scan = self.received_states.is_empty();
        let store = context.replication.get_blob_store();
        self.has_scan.then(|| DamageScan {
            region: state.get_id(),
            input: Some((state.get_accounts().clone(), store.clone())),
            damage: AccountDamage::default(),
        })
    }

    /// Repairs what `scan` could read, and asks the leader for the rest. `state` is `None` if the replica has left.
    pub(super) fn finish_scan(
        &mut self,
        context: &mut Context,
        scan: DamageScan,
        state: Option<&mut RegionState>,
    ) {
        self.has_scan = false;
        let (now, group) = (context.now.monotonic, get_group_id(scan.region));
        let Some(state) = state.filter(|_| !context.replication.is_leader(group)) else {
            return;
        };
        state.rewrite_account_pages(&scan.damage.page_accounts);
        if scan.damage.states.is_empty() {
            self.next_round_time = now + VERIFICATION_INTERVAL;
            return context.replication.verify_repair(group);
        }
        self.catch_up_deadline = now + CATCH_UP_TIMEOUT;
        for damaged in scan.damage.states {
            if damaged.entries.is_some() {
                state.repair_account_state(&damaged);
                continue;
            }
            // In a batch, an account that the leader cannot read either would fail the others.
            let request = RegionRequest::ReadBatch(vec![Read::Account(damaged.account)]);
            let id = context.send_request_as(
                Requester::StateRepair,
                Destination::Leader(group),
                AnyRequest::Region(scan.region, AnyRegionRequest::Public(request)),
                READ_TIMEOUT,
            );
            self.requests.insert(id, damaged);
        }
    }

    pub fn handle_response(&mut self, id: RequestId, result: RequestResult) {
        if let Some(mut damaged) = self.requests.remove(&id)
            && let Ok(Response::Region(RegionResponse::Reads(mut results))) = result
            && let Some(ReadResult::Account(account)) = results.pop()
        {
            damaged.entries = account.state.load().ok().cloned();
            self.received_states.push(damaged);
        }
    }
}
