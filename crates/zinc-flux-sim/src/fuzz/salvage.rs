//! The fuzz target of a salvage's messages and of its reconciliation.

use zinc_flux_cluster::control::salvage::{SalvageRequest, SalvageResponse};
use zinc_flux_ledger::salvage::{RegionLog, SalvageInput, reconcile_logs};
use zinc_flux_ledger::{RegionId, RegionState};

use super::samples::LEDGER_SAMPLES;
use super::{apply_edits, select_sample};

/// The tag of a response with a region's log.
const REGION_RESPONSE_TAG: u8 = 2;

/// Decodes messages, and reconciles a damaged log with an intact one of any age. An accepted result
/// must be a valid part of a backup.
pub fn fuzz_salvage(input: &[u8]) {
    let ((state, record), input) = select_sample(&LEDGER_SAMPLES.records, input);
    let ((peer_state, _), edits) = select_sample(&LEDGER_SAMPLES.frames, input);
    let build_log = |state: &RegionState| RegionLog {
        snapshot: state.encode_snapshot().into(),
        blobs: Vec::new(),
        records: Vec::new(),
    };
    let mut log = build_log(state);
    (log.records).push((state.get_applied_index() + 1, record.clone().into()));
    let encoded_log = apply_edits(&zinc_flux_replication::encode_value(&log), edits);
    drop(SalvageRequest::decode(edits));
    drop(SalvageResponse::decode(edits));
    drop(SalvageResponse::decode(
        &[&[REGION_RESPONSE_TAG], &encoded_log[..], &[0]].concat(),
    ));

    let Ok(log) = postcard::from_bytes(&encoded_log) else {
        return;
    };
    let regions: [RegionId; 2] = [peer_state.get_id(), state.get_id()];
    let input = SalvageInput {
        logs: regions
            .into_iter()
            .zip([build_log(peer_state), log])
            .collect(),
        damaged_regions: regions.into(),
        ..SalvageInput::default()
    };
    for state in reconcile_logs(input)
        .iter()
        .flat_map(|cut| cut.states.values())
    {
        RegionState::decode_cut_snapshot(&state.encode_snapshot())
            .expect("a salvaged state is valid");
    }
}
