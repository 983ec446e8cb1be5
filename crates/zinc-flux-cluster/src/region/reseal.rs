//! Seals a region again after a lossy recovery has discarded its seal.
//!
//! Invariant: a region whose heir may hold its contents acknowledges nothing. The steps therefore
//! are in the first record of the recovered region's leader.

use zinc_flux_ledger::{CutMarker, RegionLeader, Removal, StepAction, StepPosition, TopologyStep};

/// Repeats the steps of `removal` that end the region, at their original positions. A region that
/// took the ID after that removal has a later position, and ignores them.
pub(super) fn reseal_region(leader: &mut RegionLeader, removal: Removal) {
    let Removal { version, heir } = removal;
    for (step_index, action) in [(2, StepAction::Stop), (3, StepAction::Reseal { heir })] {
        let step = TopologyStep {
            position: StepPosition {
                version,
                step_index,
            },
            marker: CutMarker::default(),
            registry: Vec::new(),
            action,
        };
        // Only a staged region fails, and that serves nothing.
        if let Err(error) = leader.execute_step(step) {
            tracing::warn!(region = %leader.get_id(), step_index, %error, "a repeated step of a removal failed");
        }
    }
}
