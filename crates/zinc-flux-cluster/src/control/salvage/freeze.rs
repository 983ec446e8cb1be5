//! Stops a node for a salvage, and spreads that to the nodes that it hears from.
//!
//! Invariant: the replicas of a frozen node take no message and lead no group, also after a restart. So
//! a group commits nothing further unless the nodes that are not frozen hold a quorum of it. To Raft,
//! a freeze that is aborted was a pause.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use zinc_flux_replication::{NodeId, encode_value};

use crate::context::Context;
use crate::control::Control;
use crate::control::view_cache::get_seed_nodes;
use crate::message::view_pages::MANIFEST_VALUE_KEY;
use crate::message::{ControlError, ControlRequest, Destination, Freeze};

const FREEZE_VALUE_KEY: u32 = MANIFEST_VALUE_KEY + 32;
/// The least time between two notices to one peer. It exceeds a round trip, so that the answer to a
/// notice causes no further one.
const NOTICE_INTERVAL: Duration = Duration::from_secs(2);
/// It allows retransmissions, which start the search for a detour around a dead relay.
const NOTICE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The time between notices to random members, which answer with an abort that this node has missed.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::control) struct FreezeState {
    record: Option<Freeze>,
    pub retained_blobs: super::blobs::RetainedBlobs,
    next_round_time: Duration,
    next_notice_times: FxHashMap<NodeId, Duration>,
}

impl FreezeState {
    pub fn new(context: &mut Context, node_values: &BTreeMap<u32, Bytes>) -> Self {
        // An unreadable record must not resume the node. Any abort replaces this one.
        let oldest_record = Freeze {
            is_final: false,
            ..Freeze::SUPERSEDED
        };
        let state = Self {
            record: (node_values.get(&FREEZE_VALUE_KEY))
                .map(|value| postcard::from_bytes(value).unwrap_or(oldest_record)),
            ..Self::default()
        };
        context.replication.set_frozen(state.get_active().is_some());
        state
    }

    pub fn get_record(&self) -> Option<Freeze> {
        self.record
    }

    /// Returns the record, if the node is frozen.
    #[inline]
    pub fn get_active(&self) -> Option<Freeze> {
        self.record.filter(|record| record.is_active())
    }

    /// Fails if the node is frozen.
    pub fn require_running(&self) -> Result<(), ControlError> {
        match self.get_active() {
            Some(record) => Err(ControlError::Unavailable(record.describe_state().into())),
            None => Ok(()),
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.get_active().map(|_| self.next_round_time)
    }

    /// Stores `record` if it is greater than the node's.
    pub fn merge_record(&mut self, context: &mut Context, record: Freeze) {
        if Some(record) <= self.record {
            return;
        }
        self.record = Some(record);
        self.next_notice_times.clear();
        (context.replication).set_node_value(FREEZE_VALUE_KEY, encode_value(&record));
        context.replication.set_frozen(record.is_active());
        match record.is_active() {
            true => tracing::warn!("{}", record.describe_state()),
            false => tracing::info!("the salvage was aborted; the node resumes"),
        }
    }

    /// Takes the record of `peer`, and answers an outdated one.
    pub fn handle_notice(&mut self, context: &mut Context, peer: NodeId, record: Freeze) {
        self.merge_record(context, record);
        if self.record > Some(record) {
            self.send_notice(context, peer);
        }
    }

    /// Sends the record to `peer`, unless that has happened recently.
    pub fn send_notice(&mut self, context: &mut Context, peer: NodeId) {
        let now = context.now.monotonic;
        let notice_time = self.next_notice_times.entry(peer).or_default();
        if let Some(record) = self.record
            && now >= *notice_time
            && peer != context.config.node_id
        {
            *notice_time = now + NOTICE_INTERVAL;
            let request = ControlRequest::MergeFreeze(record);
            context.send_control_request(Destination::Node(peer), request, NOTICE_TIMEOUT);
        }
    }
}

impl Control {
    /// Runs the timer of a frozen node.
    pub(in crate::control) fn spread_freeze(&mut self, context: &mut Context) {
        if context.now.monotonic < self.freeze.next_round_time {
            return;
        }
        self.freeze.next_round_time = context.now.monotonic + ROUND_INTERVAL;
        let mut nodes = self.get_node_ids();
        if nodes.is_empty() {
            nodes = get_seed_nodes(context);
        }
        if let Some(peer) = context.random.choice(nodes) {
            self.freeze.send_notice(context, peer);
        }
    }
}
