//! Decides what an heir's report of a region's ID proves.
//!
//! Invariant: a region is deleted, or left out of a cut, only on evidence that an heir holds its
//! contents. In a world of format 2 the ID alone is none: after a lossy recovery or a restore, an
//! addition could take the ID of a region that an heir had inherited.

use zinc_flux_ledger::audit::CutAuditor;
use zinc_flux_ledger::{RegionId, RegionPhase, Removal};
use zinc_flux_replication::LogId;

use super::phases::INHERIT_STEP_INDEX;
use super::state::TopologyState;
use crate::control::observations::Observations;
use crate::message::{ClusterView, RegionStatus, TopologyChange, get_group_id};

fn may_reuse_ids(view: &ClusterView) -> bool {
    (view.world.as_ref()).is_some_and(|world| world.format_version <= 2)
}

/// Returns whether a region with `status` can have inherited in the removal with `version`. As a
/// neighbor, it also executes the earlier steps of that removal.
fn has_reached_inheritance(status: &RegionStatus, version: u64) -> bool {
    (status.step_version, status.step_index) >= (version, INHERIT_STEP_INDEX)
}

impl TopologyState {
    fn find_pending_removal(&self, region: RegionId) -> Option<Removal> {
        (self.iter_pending_changes()).find_map(|(version, change)| match *change {
            TopologyChange::RemoveRegion { region: id, heir } if id == region => {
                Some(Removal { version, heir })
            }
            _ => None,
        })
    }

    /// Returns whether the directory may record `region` as removed, because `heir` reports its ID.
    /// Until `is_recovered`, the directory accepts no change, so any pending one may be complete.
    pub(super) fn is_inherited(
        &self,
        view: &ClusterView,
        observations: &Observations,
        is_recovered: bool,
        region: RegionId,
        heir: (RegionId, &RegionStatus),
    ) -> bool {
        if may_reuse_ids(view) {
            return self.is_inherited_in_format_2(view, observations, region, heir);
        }
        // The recovered directory may not have known a node of the heir when it accepted a change.
        let status = observations.get_region_status(get_group_id(region));
        let has_later_change =
            self.recovery_count == LogId::count_lossy_recoveries(view.version.term);
        // A further recovery has not discarded the inheritance, unless it has discarded a step of the heir.
        let is_earlier_inheritance =
            self.recovery_count > 0 && heir.1.step_version <= self.topology.version;
        let may_be_added_again = (has_later_change || is_earlier_inheritance)
            && self.topology.regions.contains_key(&region)
            && !self.unverified_regions.contains(&region)
            && status.is_none_or(|status| status.phase != RegionPhase::Sealed);
        let is_pending = is_recovered && self.find_pending_removal(region).is_some();
        !(may_be_added_again || is_pending)
            || self.iter_rewound_regions(view).any(|id| id == region)
    }

    fn is_inherited_in_format_2(
        &self,
        view: &ClusterView,
        observations: &Observations,
        region: RegionId,
        (heir, heir_status): (RegionId, &RegionStatus),
    ) -> bool {
        let is_being_added = self.iter_pending_changes().any(|(version, change)| {
            matches!(change, TopologyChange::Add { regions, .. }
                if regions.iter().any(|new_region| new_region.id == region))
                && !self.may_be_rewound(view, version)
        });
        if is_being_added {
            return false;
        }
        // Only format 3 can have added such a region, and that reuses no ID.
        let is_later_addition = self.node_check.has_finished_once() && self.is_unused_id(region);
        // Format 2 cannot have added an ID again after format 3 has removed it.
        let is_later_removal = heir_status.last_format_3_inheritance == Some(region)
            && (self.is_unused_id(region) || self.unverified_regions.contains(&region));
        if is_later_addition
            || is_later_removal
            || self.node_check.is_absent(view, observations, region)
        {
            return true;
        }
        let removal = self.find_pending_removal(region);
        // A removal that has lost no progress completes by itself.
        if removal.is_some_and(|removal| !self.may_be_rewound(view, removal.version)) {
            return false;
        }
        let has_discarded_step = heir_status.step_version > self.topology.version
            || removal.is_some_and(|removal| {
                removal.heir == heir && has_reached_inheritance(heir_status, removal.version)
            });
        let report = observations.get_group_report(get_group_id(region));
        let Some((term, status)) =
            report.and_then(|report| Some((report.term, report.status.as_ref()?)))
        else {
            // Without an earlier recovery, the ID has not been used twice. An outdated replica
            // would serve again if it were left to `region recover`.
            return has_discarded_step
                && self.recovery_count == 0
                && LogId::count_lossy_recoveries(view.version.term) == 1;
        };
        let is_removed_into_heir = if status.phase == RegionPhase::Sealed {
            let removal = removal.filter(|removal| removal.version == status.step_version);
            (status.heir.or(removal.map(|removal| removal.heir))).is_none_or(|first_heir| {
                view.removals.find_heir(first_heir).unwrap_or(first_heir) == heir
                    || heir_status.inherited_regions.contains(first_heir)
            })
        } else {
            // Only a lossy recovery of the region itself can have discarded its seal.
            has_discarded_step && LogId::count_lossy_recoveries(term) > 0
        };
        is_removed_into_heir && has_reached_inheritance(heir_status, status.step_version)
    }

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
                        !has_reached_inheritance(status, removal.version)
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
