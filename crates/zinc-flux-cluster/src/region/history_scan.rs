//! Answers an archiver's request from the committed states of the regions that a node leads.
//!
//! Invariant: the node keeps nothing per archiver, and committed entries never change. A read therefore
//! needs no quorum, and a deposed leader's answer is only short.

use std::collections::BTreeMap;

use zinc_flux_ledger::limits::MAX_HISTORY_BATCH_BYTES;
use zinc_flux_ledger::{
    DecodeError, HistoryAction, HistoryBatch, HistoryRequest, HistorySelection, RegionId,
    RegionPhase, RegionState,
};

use super::retention::{RetentionKind, send_retention_request};
use crate::context::Context;
use crate::message::{RegionRequest, Removals};

/// One slice sends this many writes at most, so that they do not crowd out commands.
const MAX_SLICE_WRITE_COUNT: usize = 256;

/// One [`HistoryRequest`] in progress. Pass it to [`NodeCore::advance_history_scan`](crate::NodeCore::advance_history_scan)
/// until it is complete, and then call [`read_batch`](Self::read_batch).
pub struct HistoryScan {
    cursors: BTreeMap<RegionId, u64>,
    acknowledgements: BTreeMap<RegionId, u64>,
    start_region: RegionId,
    remaining_bytes: usize,
    /// The regions to visit, last first. It is `None` before the first slice.
    remaining_regions: Option<Vec<RegionId>>,
    /// By heir, the removed regions among `acknowledgements`.
    removed_regions: BTreeMap<RegionId, Vec<RegionId>>,
    /// Each with the region that holds it.
    selections: Vec<(RegionId, HistorySelection)>,
    /// The first region that `remaining_bytes` has not sufficed for.
    skipped_region: Option<RegionId>,
    has_more: bool,
    batch: HistoryBatch,
    write_count: usize,
}

impl HistoryScan {
    /// Prepares `request`. It needs no lock.
    pub fn new(request: HistoryRequest) -> Self {
        Self {
            cursors: request.cursors.into_iter().collect(),
            acknowledgements: request.acknowledgements.into_iter().collect(),
            start_region: request.start_region,
            remaining_bytes: MAX_HISTORY_BATCH_BYTES.min(request.max_bytes as usize),
            remaining_regions: None,
            removed_regions: BTreeMap::new(),
            selections: Vec::new(),
            skipped_region: None,
            has_more: false,
            batch: HistoryBatch::default(),
            write_count: 0,
        }
    }

    /// Returns whether every region has been visited.
    pub fn is_complete(&self) -> bool {
        (self.remaining_regions.as_ref()).is_some_and(Vec::is_empty)
    }

    /// Returns whether the latest slice has sent writes, which should commit before the next one.
    pub fn has_sent_writes(&self) -> bool {
        self.write_count > 0
    }

    /// Visits the next of the regions that `list_leaders` returns.
    pub(super) fn advance<'a>(
        &mut self,
        context: &mut Context,
        removals: &Removals,
        list_leaders: impl FnOnce() -> Vec<RegionId>,
        get_state: impl Fn(RegionId) -> Option<&'a RegionState>,
    ) {
        let mut regions = (self.remaining_regions.take())
            .unwrap_or_else(|| self.order_regions(list_leaders(), removals));
        self.write_count = 0;
        for _ in 0..context.config.max_slice_group_count {
            let Some(region) = regions.pop_if(|_| self.write_count < MAX_SLICE_WRITE_COUNT) else {
                break;
            };
            if let Some(state) = get_state(region) {
                self.select_entries(state);
                self.update_region(context, state);
            }
        }
        self.remaining_regions = Some(regions);
    }

    fn order_regions(&mut self, mut regions: Vec<RegionId>, removals: &Removals) -> Vec<RegionId> {
        // A removed region may still have replicas, but only its heir takes acknowledgements.
        regions.retain(|&region| !removals.regions.contains(region));
        regions.sort_unstable_by_key(|region| !region.0.wrapping_sub(self.start_region.0));
        for &region in self.acknowledgements.keys() {
            if removals.regions.contains(region)
                && let Some(heir) = removals.find_heir(region)
            {
                self.removed_regions.entry(heir).or_default().push(region);
            }
        }
        regions
    }

    fn select_entries(&mut self, state: &RegionState) {
        for (region, acknowledged_sequence) in state.list_history_positions() {
            let cursor = (self.cursors.get(&region).copied()).unwrap_or(acknowledged_sequence);
            if self.remaining_bytes == 0 && self.skipped_region.is_some() {
                return;
            }
            let Some(selection) = state.select_history(region, cursor, self.remaining_bytes) else {
                continue;
            };
            if self.remaining_bytes == 0 {
                self.skipped_region = Some(state.get_id());
                return;
            }
            self.remaining_bytes = (self.remaining_bytes).saturating_sub(selection.measure_bytes());
            self.has_more |= selection.has_more();
            self.selections.push((state.get_id(), selection));
        }
    }

    /// Reports the committed acknowledgements, and sends the others and what the recording needs.
    fn update_region(&mut self, context: &mut Context, state: &RegionState) {
        let (own_region, mut actions) = (state.get_id(), Vec::new());
        let mut unretained_regions = self.removed_regions.remove(&own_region).unwrap_or_default();
        for (region, acknowledged_sequence) in state.list_history_positions() {
            unretained_regions.retain(|&other_region| other_region != region);
            match self.acknowledgements.get(&region) {
                Some(&sequence) if sequence > acknowledged_sequence => {
                    actions.push(HistoryAction::Acknowledge(region, sequence))
                }
                Some(&sequence) => self.batch.acknowledged.push((region, sequence)),
                None => {}
            }
        }
        let acknowledgements = &self.acknowledgements;
        (self.batch.acknowledged).extend(
            (unretained_regions.into_iter()).map(|region| (region, acknowledgements[&region])),
        );
        if matches!(
            state.get_phase(),
            RegionPhase::Active | RegionPhase::Stopped
        ) && (!state.is_recording_history() || state.is_opening_history())
        {
            self.batch.opening_region_count += 1;
            // The region records no faster than the archiver reads.
            if self.remaining_bytes > 0 || !state.is_recording_history() {
                actions.push(HistoryAction::Record(context.config.history_limits));
            }
        }
        if !actions.is_empty() {
            let request = RegionRequest::UpdateHistory(actions).into();
            let key = (own_region, RetentionKind::History);
            self.write_count += usize::from(send_retention_request(context, key, request));
        }
    }

    /// Returns the answer, and the regions that it omits because their entries are unreadable. Pass those
    /// to [`NodeCore::report_damaged_history`](crate::NodeCore::report_damaged_history). It may wait for the disk.
    pub fn read_batch(mut self) -> (HistoryBatch, Vec<(RegionId, DecodeError)>) {
        let mut failures = Vec::new();
        for (region, selection) in &self.selections {
            match selection.read_chunk() {
                Ok(chunk) => self.batch.chunks.push(chunk),
                Err(error) => failures.push((*region, error)),
            }
        }
        let has_more = self.has_more || self.batch.opening_region_count > 0;
        self.batch.next_region = self
            .skipped_region
            .or(has_more.then_some(self.start_region));
        (self.batch, failures)
    }
}
