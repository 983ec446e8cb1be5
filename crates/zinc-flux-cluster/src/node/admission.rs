//! Connects the node's CPU meter to its work limit.

use zinc_flux_replication::NodeId;

use super::NodeCore;
use crate::message::{AnyRequest, RequestError};

impl NodeCore {
    /// Records that the node has run. A node without commands is not measured.
    pub(super) fn measure_cpu_delays(&mut self) {
        let (now, meter) = (self.context.now.monotonic, &mut self.context.cpu_meter);
        let backlog_age = self.context.slices.get_backlog_age();
        if let Some(mut reading) =
            meter.record_run(now, backlog_age, &self.context.metrics.queueing_delays)
        {
            // Commands also wait for slow disks.
            let allowance = self.context.get_commit_allowance();
            reading.queueing_delay = reading.queueing_delay.saturating_sub(allowance);
            (self.get_credits().lock_table().work_limit).update_limit(now, reading);
        }
        if self.context.cpu_meter.is_active(now) {
            let due_time = self.get_next_timeout();
            self.context.cpu_meter.set_due_time(now, due_time);
        }
    }

    /// Applies the work limit to the commands of another `origin`. The node's own have passed it.
    pub(super) fn admit_inbound_request(
        &mut self,
        origin: NodeId,
        request: &AnyRequest,
    ) -> Result<(), RequestError> {
        let AnyRequest::Region(region, request) = request else {
            return Ok(());
        };
        let (now, commands) = (self.context.now.monotonic, request.get_commands());
        if commands.is_empty() {
            return Ok(());
        }
        self.context.cpu_meter.record_commands(now);
        if origin == self.context.config.node_id {
            return Ok(());
        }
        let mut credits = self.get_credits().lock_table();
        credits.admit_forwarded_commands(now, *region, commands, request.estimate_cost())
    }
}
