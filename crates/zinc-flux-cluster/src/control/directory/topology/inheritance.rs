//! Decides what an heir's report of a region's ID proves.
//!
//! Invariant: a region is deleted, or left out of a cut, only on evidence that an heir holds its
//! contents. In a world of format 2 the ID alone is none: after a lossy recovery or a restore, an
//! addition could take the ID of a region that an heir had inherited.

use zinc_flux_ledger::audit::CutAuditor;

use super::state::TopologyState;
use crate::control::observations::Observations;
use crate::message::{ClusterView, get_group_id};

fn may_reuse_ids(view: &ClusterView) -> bool {
    (view.world.as_ref()).is_some_and(|world| world.format_version <= 2)
}

impl TopologyState {
    /// Tells `auditor` which heirs can hold the regions of the cut that begins now. A later step is
    /// behind its marker. With `needs_recovery`, any region's removal may have been discarded.
    pub fn restrict_inheritances(
        &self,
        view: &ClusterView,
        observations: &Observations,
        needs_recovery: bool,
        auditor: &mut CutAuditor,
    ) {
        let is_recovered = !needs_recovery && self.unverified_regions.is_empty();
        for (region, _) in view.iter_regions() {
            let may_be_reused = match self.find_sealing_removal(region) {
                _ if !is_recovered => true,
                Some((removal, _)) => {
                    auditor.expect_heir(region, removal.heir);
                    let status = observations.get_region_status(get_group_id(removal.heir));
                    status.is_none_or(|status| {
                        status.step_version < removal.version
                            && status.inherited_regions.contains(region)
                    })
                }
                None => {
                    auditor.require_regions([region].into_iter());
                    false
                }
            };
            if may_be_reused && may_reuse_ids(view) {
                auditor.mark_ambiguous(region);
            }
        }
    }
}
