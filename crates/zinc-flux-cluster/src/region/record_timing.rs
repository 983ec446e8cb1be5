//! Decides when a leader proposes its open record between ticks.
//!
//! Invariant: a write waits only if the node has enough traffic to share a sync, so an idle region
//! answers at once at any tick rate.

use std::time::Duration;

use zinc_flux_ledger::{Command, Operation};

use super::writer_context::{Urgency, WriterResources};
use crate::command_traffic::{PacedContents, has_only_few_payments};
use crate::config::CoreConfig;
use crate::message::AnyRegionRequest;

/// No further write joins an open record of this size, so that replicas apply it in one short step. It
/// is worth a sync of its own, and waits for no tick.
pub(super) const FULL_RECORD_BYTES: usize = 48 << 10;
/// A write waits for the next tick only if that is expected within this time.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(20);
/// How long a write keeps waiting for a tick that is late.
const MAX_TICK_LATENESS: Duration = Duration::from_millis(3);

/// What a leader has added to its open record.
#[derive(Clone, Copy, Default)]
pub(crate) struct OpenWrites {
    first_command_time: Option<Duration>,
    /// Whether it has carries, or input from a neighbor such as a parcel or its acknowledgement.
    pub has_parcels: bool,
    /// The number of its small deliveries of only transfers.
    payment_delivery_count: u32,
    has_other_requests: bool,
}

/// What becomes of an open record.
pub(crate) enum RecordAction {
    WaitUntil(Duration),
    Append(Urgency),
}

fn has_carry(command: &Command) -> bool {
    (command.operations.iter()).any(|operation| matches!(operation, Operation::Carry { .. }))
}

impl OpenWrites {
    pub fn record_request(&mut self, now: Duration, request: &AnyRegionRequest) {
        if has_only_few_payments(request) {
            self.payment_delivery_count += 1;
            return;
        }
        let commands = request.get_commands();
        if !commands.is_empty() {
            self.first_command_time.get_or_insert(now);
        }
        let carries = commands
            .get_general_commands()
            .iter()
            .take_while(|command| has_carry(command));
        let has_only_carries = carries.count() == commands.len().max(1);
        self.has_parcels |= has_only_carries;
        self.has_other_requests |= !has_only_carries;
    }

    fn find_paced_contents(self) -> Option<PacedContents> {
        match (
            self.has_other_requests,
            self.has_parcels,
            self.payment_delivery_count,
        ) {
            (false, true, _) => Some(PacedContents::Parcels),
            (false, false, count @ 1..) => Some(PacedContents::Payments(count)),
            _ => None,
        }
    }

    /// Decides on a record of `record_bytes`, in a region whose next tick is at `tick_time`.
    ///
    /// If the node batches commands, the record waits for the midpoint of the frame or for an imminent tick.
    /// That of a region whose tick is distant is staged, and shares the sync and the packets of the next frame.
    pub fn select_action(
        self,
        resources: WriterResources,
        record_bytes: usize,
        tick_time: Option<Duration>,
    ) -> RecordAction {
        let (now, traffic) = (resources.now, resources.command_traffic);
        let may_wait = (1..FULL_RECORD_BYTES).contains(&record_bytes);
        let is_distant = tick_time.is_some_and(|time| time > now + MAX_BATCH_DELAY);
        let deadline = if !traffic.is_busy(now) {
            // A region that has not ticked yet may be slow.
            let is_slow = is_distant || tick_time.is_none();
            (self.find_paced_contents())
                .filter(|_| may_wait && is_slow && resources.config.tuning.fold_commands)
                .and_then(|contents| traffic.pace_record(now, contents))
        } else if is_distant && self.first_command_time.is_some() && traffic.is_frame_starting(now)
        {
            None
        } else {
            let midpoint_deadline = (self.first_command_time)
                .and_then(|time| traffic.find_midpoint_deadline(now, time));
            if midpoint_deadline.is_none() && is_distant {
                return RecordAction::Append(Urgency::Staged);
            }
            if let Some(time) = midpoint_deadline.filter(|_| may_wait) {
                traffic.request_wake(now, time);
            }
            let imminent_time = tick_time.filter(|&time| is_imminent(resources.config, now, time));
            midpoint_deadline.or(imminent_time.map(|time| time + MAX_TICK_LATENESS))
        };
        (deadline.filter(|&time| may_wait && time > now)).map_or(
            RecordAction::Append(Urgency::Immediate),
            RecordAction::WaitUntil,
        )
    }
}

pub(super) fn is_imminent(config: &CoreConfig, now: Duration, tick_time: Duration) -> bool {
    config.tuning.fold_commands
        && tick_time <= now + MAX_BATCH_DELAY
        && now < tick_time + MAX_TICK_LATENESS
}
