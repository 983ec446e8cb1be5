//! Decides which regions of a cut an heir may hold.
//!
//! Invariant: a region is left out of a cut only if its pending removal's heir reports that it holds it.

use zinc_flux_ledger::audit::CutAuditor;

use super::legacy::may_reuse_region_ids;
use super::phases::INHERIT_STEP_INDEX;
use super::state::TopologyState;
use crate::control::observations::Observations;
use crate::message::{ClusterView, get_group_id};

impl TopologyState {
    /// Tells `auditor` which heirs can hold the regions of the cut that begins now. A later step is
    /// behind its marker.
    pub fn restrict_inheritances(
        &self,
        view: &ClusterView,
        observations: &Observations,
        auditor: &mut CutAuditor,
    ) {
        for (region, _) in view.iter_regions() {
            let Some((removal, _)) = self.find_sealing_removal(region) else {
                auditor.require_regions([region].into_iter());
                continue;
            };
            auditor.expect_heir(region, removal.heir);
            let status = observations.get_region_status(get_group_id(removal.heir));
            let may_hold_earlier_region = status.is_none_or(|status| {
                (status.step_version, status.step_index) < (removal.version, INHERIT_STEP_INDEX)
                    && status.inherited_regions.contains(region)
            });
            if may_hold_earlier_region && may_reuse_region_ids(view) {
                auditor.mark_ambiguous(region);
            }
        }
    }
}
