//! The calls with which a driver serves an archiver.

use zinc_flux_ledger::{DecodeError, RegionId};

use super::NodeCore;
use crate::config::Now;
use crate::region::{HistoryScan, report_damaged_segment};

impl NodeCore {
    /// Visits the next slice of the regions that this node leads.
    pub fn advance_history_scan(&mut self, now: Now, scan: &mut HistoryScan) {
        self.context.set_time(now);
        let view = self.control.get_view();
        (self.regions).advance_history_scan(&mut self.context, &view.removals, scan);
    }

    /// Repairs the replica of `region`, whose retained history has given `error`.
    pub fn report_damaged_history(&mut self, now: Now, region: RegionId, error: &DecodeError) {
        self.context.set_time(now);
        report_damaged_segment(&mut self.context, region, error);
    }
}
