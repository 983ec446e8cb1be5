//! Fuzz targets for the wire, log and snapshot decoders.
//!
//! Invariant checked: no input makes a decoder panic. An input is a list of edits to a valid
//! sample, so that a fuzzer reaches the inner fields without a stored corpus.

mod archive;
mod cell_map;
mod history;
mod packets;
mod salvage;
mod samples;
mod sessions;
mod stream;
mod subscription;
mod validation;

use std::time::Duration;

use zinc_flux_blob::{Blob, Snapshot};
use zinc_flux_ledger::{LedgerConfig, LinkExchange, OpenTick, RegionId, RegionLeader, RegionState};
use zinc_flux_storage::{decode_batch_payload, decode_pack};

pub use archive::fuzz_archive;
pub use cell_map::fuzz_cell_map;
pub use history::fuzz_history;
pub use packets::{fuzz_message, fuzz_packet};
pub use salvage::fuzz_salvage;
use samples::{BLOB_SAMPLES, LEDGER_SAMPLES, LOG_SAMPLE};
pub use sessions::fuzz_session;
pub use stream::fuzz_stream;
pub use subscription::fuzz_subscription;
pub use validation::{RecordSample, fuzz_host_record, run_hosted_world};

/// Selects a sample with the first two bytes of `input`, and returns it with the remaining bytes.
fn select_sample<'a, T>(samples: &'a [T], input: &'a [u8]) -> (&'a T, &'a [u8]) {
    let (selector, edits) = input.split_first_chunk().unwrap_or((&[0; 2], &[]));
    (
        &samples[usize::from(u16::from_le_bytes(*selector)) % samples.len()],
        edits,
    )
}

/// Applies four-byte edits: an operation, a 16-bit offset and a value.
fn apply_edits(sample: &[u8], edits: &[u8]) -> Vec<u8> {
    let mut bytes = sample.to_vec();
    for &[operation, low, high, value] in edits.as_chunks().0 {
        let offset = usize::from(u16::from_le_bytes([low, high])) % (bytes.len() + 1);
        match operation % 8 {
            0 => bytes.truncate(offset),
            // Nine continuation bytes make a variable-length integer as large as possible.
            1 => drop(bytes.splice(
                offset..offset,
                std::iter::repeat_n(0xff, usize::from(value % 10)),
            )),
            2 if offset < bytes.len() => drop(bytes.remove(offset)),
            4.. if offset < bytes.len() => bytes[offset] = value,
            _ => bytes.insert(offset, value),
        }
    }
    bytes
}

/// Passes a frame to a region's leader. If it is accepted, the next tick must still balance.
pub fn fuzz_frame(input: &[u8]) {
    let ((state, frame), edits) = select_sample(&LEDGER_SAMPLES.frames, input);
    let mut exchange = LinkExchange::new(state, LedgerConfig::default(), 0);
    let sender = RegionId(1 - state.get_id().0);
    if exchange
        .handle_frame(Duration::ZERO, state, sender, &apply_edits(frame, edits))
        .is_ok()
    {
        let leader = Box::new(RegionLeader::new(state, LedgerConfig::default()));
        let (_, record) = OpenTick::begin(leader, &mut exchange, Duration::ZERO)
            .seal()
            .finish(&mut exchange);
        state
            .clone()
            .apply_record(state.get_applied_index() + 1, &record)
            .expect("a leader's record is valid");
    }
}

/// Applies a commit record. If it is accepted, the resulting state must survive a snapshot.
pub fn fuzz_record(input: &[u8]) {
    let ((state, record), edits) = select_sample(&LEDGER_SAMPLES.records, input);
    let mut state = state.clone();
    if state
        .apply_record(state.get_applied_index() + 1, &apply_edits(record, edits))
        .is_ok()
    {
        RegionState::decode_snapshot(&state.encode_snapshot())
            .expect("an applied record leaves a valid state");
    }
}

/// Decodes a snapshot. If it is accepted, encoding and decoding it again must change nothing.
pub fn fuzz_snapshot(input: &[u8]) {
    let ((state, _), edits) = select_sample(&LEDGER_SAMPLES.records, input);
    if let Ok(state) = RegionState::decode_snapshot(&apply_edits(&state.encode_snapshot(), edits)) {
        let snapshot = state.encode_snapshot();
        assert_eq!(
            RegionState::decode_snapshot(&snapshot).map(|state| state.encode_snapshot()),
            Ok(snapshot)
        );
    }
}

/// Decodes a snapshot with one edited blob of accounts, or with edited data. If it is accepted, its
/// accounts must be countable, and must survive another snapshot unless a state is malformed.
pub fn fuzz_account_pages(input: &[u8]) {
    let ((state, _), input) = select_sample(&LEDGER_SAMPLES.records, input);
    let mut state = state.clone();
    state.get_account_pager().set_packing_threshold(1);
    let mut snapshot = state.encode_with_blobs().expect("the blobs are in memory");
    let indexes = Vec::from_iter(0..=snapshot.blobs.len());
    let (&index, edits) = select_sample(&indexes, input);
    match snapshot.blobs.get_mut(index) {
        Some(blob) => {
            let contents = blob.read().expect("the blob is in memory");
            *blob = Blob::new(apply_edits(&contents, edits).into());
        }
        None => snapshot.data = apply_edits(&snapshot.data, edits).into(),
    }
    let Ok(state) = RegionState::decode_with_blobs(&snapshot) else {
        return;
    };
    let (accounts, totals) = (
        state.get_accounts(),
        state.build_cut_report().account_totals,
    );
    if (accounts.values()).all(|account| account.state.load().is_ok())
        && let Ok(snapshot) = state.encode_with_blobs()
    {
        let other = RegionState::decode_with_blobs(&snapshot).expect("its own snapshot is valid");
        assert_eq!(other.get_accounts(), accounts);
        assert_eq!(other.build_cut_report().account_totals, totals);
    }
}

/// Decodes a packed snapshot and a pack file. The former must survive packing, and no blob of the latter may be short.
pub fn fuzz_blobs(input: &[u8]) {
    let [packed, pack_file] = BLOB_SAMPLES
        .each_ref()
        .map(|sample| apply_edits(sample, input));
    if let Ok(snapshot) = Snapshot::unpack(packed.into()) {
        let repacked = snapshot.pack().expect("the blobs are in memory");
        assert_eq!(
            Snapshot::unpack(repacked).map(|other| other.blobs),
            Ok(snapshot.blobs)
        );
    }
    for (reference, contents) in decode_pack(pack_file) {
        assert_eq!(contents.len(), reference.size_bytes as usize);
    }
}

/// Replays the records of a write-ahead log batch. Every recovered log must be contiguous.
pub fn fuzz_log(input: &[u8]) {
    for group in decode_batch_payload(&apply_edits(&LOG_SAMPLE, input))
        .groups
        .into_values()
    {
        let snapshot_index = group.snapshot.map_or(0, |snapshot| snapshot.index);
        for (distance, entry) in (1..).zip(group.entries) {
            assert_eq!(entry.index, snapshot_index + distance);
        }
    }
}
