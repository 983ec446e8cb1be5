//! Decides what an heir's report of a region's ID proves.
//!
//! Invariant: a region is deleted, or left out of a cut, only on evidence that an heir holds its
//! contents. The ID alone is none after a lossy recovery, or a restore of format 2, because an addition
//! can then take the ID of a region that an heir had inherited.

use zinc_flux_ledger::audit::CutAuditor;
use zinc_flux_ledger::{RegionId, RegionPhase, Removal};
use zinc_flux_replication::LogId;

use super::phases::INHERIT_STEP_INDEX;
use super::state::TopologyState;
use crate::control::observations::Observations;
use crate::message::{ClusterView, RegionStatus, TopologyChange, get_group_id};

/// Returns the latest removal of `region` of which a live member has a seal record.
fn find_recorded_removal(
    view: &ClusterView,
    observations: &Observations,
    region: RegionId,
) -> Option<Removal> {
    (view.iter_members())
        .filter_map(|(node, _)| {
            observations
                .get_live_report(node)?
                .seal_records
                .get(&region)
        })
        .max_by_key(|removal| removal.version)
        .copied()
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

    /// Returns whether the directory knows `region` from its log or from its leader.
    fn is_verified_id(&self, region: RegionId) -> bool {
        !self.is_unused_id(region) && !self.unverified_regions.contains(&region)
    }

    /// Returns whether two regions may have had the ID `region`.
    fn may_reuse_id(&self, view: &ClusterView, region: RegionId) -> bool {
        let is_format_2 = (view.world.as_ref()).is_some_and(|world| world.format_version <= 2);
        // After one recovery, only an addition that the directory lists can have taken an ID.
        is_format_2
            || LogId::count_lossy_recoveries(view.version.term) > 1
            || (self.recovery_count > 0 && self.is_verified_id(region))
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
        if self.may_reuse_id(view, region) {
            return self.has_removal_evidence(view, observations, region, heir);
        }
        !is_recovered || self.find_pending_removal(region).is_none()
    }

    /// Returns whether `heir` holds the contents of the latest region with the ID `region`. A region
    /// that took the ID again has only step versions above that of the earlier one's removal.
    fn has_removal_evidence(
        &self,
        view: &ClusterView,
        observations: &Observations,
        region: RegionId,
        (heir, heir_status): (RegionId, &RegionStatus),
    ) -> bool {
        let pending_removal = self.find_pending_removal(region);
        // A change that has lost no progress completes by itself.
        let is_being_changed = self.iter_pending_changes().any(|(version, change)| {
            let adds_region = matches!(change, TopologyChange::Add { regions, .. }
                if regions.iter().any(|new_region| new_region.id == region));
            (adds_region || pending_removal.is_some_and(|removal| removal.version == version))
                && !self.may_be_rewound(view, version)
        });
        if is_being_changed {
            return false;
        }
        // A finished check has recorded every region that has a replica.
        if self.is_unused_id(region) && !self.node_check.is_pending(view) {
            return true;
        }
        let is_heir_of = |first_heir| {
            view.removals.find_heir(first_heir).unwrap_or(first_heir) == heir
                || heir_status.inherited_regions.contains(first_heir)
        };
        let recorded_removal =
            find_recorded_removal(view, observations, region).filter(|removal| {
                is_heir_of(removal.heir) && has_reached_inheritance(heir_status, removal.version)
            });
        let precedes_removal =
            |version| recorded_removal.is_some_and(|removal| version <= removal.version);
        let has_discarded_step = heir_status.step_version > self.topology.version
            || pending_removal.is_some_and(|removal| {
                removal.heir == heir && has_reached_inheritance(heir_status, removal.version)
            });
        // Format 2 has recorded no seal, but has not used an ID twice without an earlier recovery.
        let has_unrecorded_removal = has_discarded_step
            && self.recovery_count == 0
            && LogId::count_lossy_recoveries(view.version.term) == 1;
        // A restore of format 2 has reset the count of recoveries, so the ID may have been used again.
        let may_precede_restore = heir_status.undated_inheritances.contains(region);
        let replica_version = (self.node_check).find_replica_version(view, observations, region);
        if let Some(report) = observations.get_group_report(get_group_id(region))
            && let Some(status) = &report.status
        {
            let version = status.step_version;
            let pending_removal = pending_removal.filter(|removal| removal.version == version);
            let first_heir = status.heir.or(pending_removal.map(|removal| removal.heir));
            return match status.phase {
                RegionPhase::Sealed => {
                    first_heir.is_none_or(is_heir_of)
                        && has_reached_inheritance(heir_status, version)
                }
                // Only a rewound addition stages a region that an heir has inherited.
                RegionPhase::Staged { .. } => {
                    self.iter_rewound_regions(view).any(|id| id == region)
                        && replica_version == Some(0)
                }
                // Only a lossy recovery of the region itself can have discarded its seal. A region
                // without a step was never added.
                _ => {
                    precedes_removal(version)
                        || (has_unrecorded_removal
                            && (version == 0 || !may_precede_restore)
                            && LogId::count_lossy_recoveries(report.term) > 0
                            && has_reached_inheritance(heir_status, version))
                }
            };
        }
        if replica_version.is_some_and(|version| version == 0 || precedes_removal(version)) {
            return true;
        }
        // The directory lists the region that a removal has sealed, if it lacks or still runs that removal.
        let listed_version =
            pending_removal.map_or(self.topology.version + 1, |removal| removal.version);
        if self.is_verified_id(region) && precedes_removal(listed_version) {
            return true;
        }
        // An outdated replica would serve again if it were left to `region recover`.
        has_unrecorded_removal && !may_precede_restore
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
            if may_be_reused && self.may_reuse_id(view, region) {
                auditor.mark_ambiguous(region);
            }
        }
    }
}
