//! Proves that a node's disk works now.
//!
//! A report cannot: a disk counts as slow only after a second, and an idle one is not measured at all.

use std::collections::VecDeque;
use std::time::Duration;

use super::Control;
use super::operation::BroadcastResult;
use super::protocol::{Outcome, format_nodes, send_outcome};
use super::restart_reservation::PendingCheck;
use crate::context::Context;
use crate::message::peer::PeerResponse;
use crate::message::{ControlError, ControlResponse};
use crate::request::ReplyTo;

/// Covers the sync in flight and the requested one. With the reports, it fits a request's timeout.
pub(super) const SYNC_TIMEOUT: Duration = Duration::from_millis(3500);

struct SyncWaiter {
    reply_to: ReplyTo,
    batch: u64,
    deadline: Duration,
}

/// The `SyncDisk` requests that await their batch, oldest first.
#[derive(Default)]
pub(super) struct SyncWaiters(VecDeque<SyncWaiter>);

impl SyncWaiters {
    pub fn begin_sync(&mut self, context: &mut Context, reply_to: ReplyTo) -> Outcome {
        self.0.push_back(SyncWaiter {
            reply_to,
            batch: context.replication.request_sync(),
            deadline: context.now.monotonic + SYNC_TIMEOUT,
        });
        Ok(None)
    }

    /// Needs no timer, because a node wakes regularly while a sync is in flight.
    pub fn send_due_responses(&mut self, context: &mut Context) {
        while let Some(waiter) = self.0.front() {
            let outcome = if context.replication.is_batch_synced(waiter.batch) {
                Ok(Some(PeerResponse::DiskSynced.into()))
            } else if context.now.monotonic >= waiter.deadline {
                let message = format!("no sync has finished within {SYNC_TIMEOUT:?}");
                Err(ControlError::Unavailable(message))
            } else {
                return;
            };
            send_outcome(context, waiter.reply_to, outcome);
            self.0.pop_front();
        }
    }
}

impl Control {
    /// Fails the check if a node did not confirm its `SyncDisk` request, and otherwise continues it.
    pub(super) fn finish_disk_check(
        &mut self,
        context: &mut Context,
        mut pending: PendingCheck,
        broadcast: &BroadcastResult,
    ) -> Outcome {
        if broadcast.silent_nodes.is_empty() {
            return self.begin_reservation(context, pending);
        }
        pending.check.blockers.push(format!(
            "the disks of nodes {} did not finish a sync within {SYNC_TIMEOUT:?}",
            format_nodes(&broadcast.silent_nodes)
        ));
        Ok(Some(ControlResponse::RestartCheck(pending.check)))
    }
}
