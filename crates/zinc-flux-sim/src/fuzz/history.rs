//! Fuzzes the history's messages, the records of a recording region, and its snapshots.

use std::sync::LazyLock;
use std::time::Duration;

use zinc_flux_ledger::{
    AccountId, AssetSelection, Command, CommandKey, HistoryAction, HistoryBatch, HistoryRequest,
    Location, Operation, QuantityId, RegionLeader, RegionState, RetentionLimits,
};

use super::samples::LEDGER_SAMPLES;
use super::{apply_edits, select_sample};

const UNIX_TIME_MS: u64 = 1_700_000_000_000;

/// Records of a region that records its history, each with the state before it.
static SAMPLES: LazyLock<Vec<(RegionState, Vec<u8>)>> = LazyLock::new(build_samples);

fn build_samples() -> Vec<(RegionState, Vec<u8>)> {
    let mut state = LEDGER_SAMPLES.records[0].0.clone();
    let mut leader = RegionLeader::new(&state, Default::default());
    let ([account, to_account], quantity) = ([1, 2].map(AccountId), QuantityId(0));
    let build_move = |to| Operation::Move {
        from: Location::Cell(0),
        to: Location::Account(to),
        quantity,
        amount: 3,
    };
    let transfer = Operation::Transfer {
        account,
        to_account,
        assets: AssetSelection::from_amount(quantity, 1),
    };
    leader.add_claim(account, false);
    leader.add_claim(to_account, false);
    let build_sample = |index: u64| {
        leader.set_time(Duration::from_secs(index), UNIX_TIME_MS);
        leader.retain_feed();
        leader.append_history_action(HistoryAction::Record(RetentionLimits {
            segment_bytes: 300,
            ..RetentionLimits::HISTORY
        }));
        leader.append_history_action(HistoryAction::Acknowledge(state.get_id(), index));
        let operations = [
            vec![build_move(account), build_move(to_account)],
            vec![build_move(account)],
            vec![transfer.clone(), Operation::Memo("memo".to_owned())],
        ];
        let commands = (3 * index..)
            .zip(operations)
            .map(|(number, operations)| Command {
                key: CommandKey::new(UNIX_TIME_MS, number.into()),
                caller: "fuzz".to_owned(),
                operations,
            });
        leader.execute_batch(&commands.collect(), UNIX_TIME_MS, false);
        let record = leader
            .take_record()
            .expect("the leader has written")
            .to_vec();
        let previous_state = state.clone();
        (state.apply_record(index, &record)).expect("a leader's record is valid");
        (previous_state, record)
    };
    (1..=5).map(build_sample).skip(1).collect()
}

fn read_batch(state: &RegionState) -> Option<HistoryBatch> {
    let chunks = state
        .list_history_positions()
        .filter_map(|(region, sequence)| {
            Some(
                state
                    .select_history(region, sequence, usize::MAX)?
                    .read_chunk()
                    .ok(),
            )
        });
    Some(HistoryBatch {
        chunks: chunks.collect::<Option<_>>()?,
        ..HistoryBatch::default()
    })
}

/// Returns whether every chunk decodes. One that does must have the entries that it announces.
fn decode_entries(batch: &HistoryBatch) -> bool {
    batch.chunks.iter().all(|chunk| {
        let mut entry_count = 0;
        let result = chunk.visit_entries(|entry| {
            assert_eq!(
                entry.sequence,
                chunk.first_sequence.wrapping_add(entry_count)
            );
            entry_count += 1;
        });
        assert!(result.is_err() || entry_count == chunk.entry_count);
        result.is_ok()
    })
}

/// Decodes an edited batch and request, applies an edited record, and reads the history of an edited
/// snapshot. Whatever record is accepted, the history must still decode.
pub fn fuzz_history(input: &[u8]) {
    let ((state, record), edits) = select_sample(&SAMPLES, input);
    let batch = read_batch(state).expect("the sample is valid");
    assert!(!batch.chunks.is_empty(), "the sample has no history");
    if let Ok(batch) = HistoryBatch::decode(&apply_edits(&batch.encode(), edits)) {
        decode_entries(&batch);
    }
    let request = HistoryRequest {
        cursors: state.list_history_positions().collect(),
        ..HistoryRequest::default()
    };
    if let Ok(request) = HistoryRequest::decode(&apply_edits(&request.encode(), edits)) {
        assert_eq!(HistoryRequest::decode(&request.encode()), Ok(request));
    }

    let (index, mut next_state) = (state.get_applied_index() + 1, state.clone());
    if (next_state.apply_record(index, &apply_edits(record, edits))).is_ok() {
        assert!(read_batch(&next_state).is_some_and(|batch| decode_entries(&batch)));
    }

    // The history is at the end of a snapshot.
    let mut snapshot = state.encode_snapshot();
    let history = snapshot.split_off(snapshot.len().saturating_sub(batch.encode().len() + 100));
    snapshot.extend(apply_edits(&history, edits));
    if let Ok(mut state) = RegionState::decode_snapshot(&snapshot) {
        drop(state.select_feed(0, usize::MAX).read_page());
        state.measure_history_backlog();
        if state.apply_record(index, record).is_ok() {
            read_batch(&state).inspect(|batch| _ = decode_entries(batch));
        }
    }
}
