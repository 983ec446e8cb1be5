//! Stops a region whose seal a lossy recovery has discarded.
//!
//! Invariant: a region whose heir may hold its contents acknowledges nothing.

use std::collections::BTreeMap;

use bytes::Bytes;
use zinc_flux_ledger::{
    CutMarker, RegionId, RegionLeader, Removal, StepAction, StepPosition, TopologyStep,
};

use crate::message::view_pages::MANIFEST_VALUE_KEY;

/// The key of the node value in which format 3 has stored the records.
const SEAL_VALUE_KEY: u32 = MANIFEST_VALUE_KEY + 16;
/// The index of a removal's `Stop`.
const STOP_STEP_INDEX: u32 = 2;

/// By region, the latest removal of format 3 that has sealed a region with that ID.
pub(crate) struct SealRecords(BTreeMap<RegionId, Removal>);

impl SealRecords {
    pub fn new(node_values: &BTreeMap<u32, Bytes>) -> Self {
        let value = node_values.get(&SEAL_VALUE_KEY);
        let records = value.and_then(|value| postcard::from_bytes(value).ok());
        Self(records.unwrap_or_default())
    }

    /// Repeats the `Stop` of the recorded removal, if any, in the first record of `leader`. A region that
    /// has executed that step, or took the ID after that removal, ignores it.
    pub fn stop_sealed_region(&self, leader: &mut RegionLeader) {
        let Some(&Removal { version, .. }) = self.0.get(&leader.get_id()) else {
            return;
        };
        let step = TopologyStep {
            position: StepPosition {
                version,
                step_index: STOP_STEP_INDEX,
            },
            marker: CutMarker::default(),
            registry: Vec::new(),
            action: StepAction::Stop,
        };
        // Only a staged region fails, and that serves nothing.
        drop(leader.execute_step(step));
    }
}
