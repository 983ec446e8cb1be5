//! The key table of format 1, which a state keeps until it applies a record of a later format.
//!
//! Invariant: records of format 1 evict exactly as they did when they were written, so replicas that
//! replay from different snapshots convert equal tables.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, Reader, check_field};
use crate::{CommandKey, CommandOutcome, OperationOutput};

const MAX_KEY_COUNT: usize = 1 << 18;
const MIN_KEY_COUNT: usize = 4096;
const MAX_OUTCOME_BYTES: usize = 16 << 20;
const MAX_DATE_SPAN_MS: u64 = 600_000;
const OUTCOME_OVERHEAD_BYTES: usize = 56;
const OUTPUT_OVERHEAD_BYTES: usize = 48;

fn measure_outcome(outcome: &CommandOutcome) -> usize {
    let measure_output = |output: &OperationOutput| match output {
        OperationOutput::Read {
            entry: Some(entry), ..
        } => OUTPUT_OVERHEAD_BYTES + entry.value.len(),
        _ => OUTPUT_OVERHEAD_BYTES,
    };
    OUTCOME_OVERHEAD_BYTES
        + match outcome {
            CommandOutcome::Refused { .. } => 0,
            CommandOutcome::Applied { outputs } => outputs.iter().map(measure_output).sum(),
        }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::state) struct Format1Keys {
    /// Refusals and outputs. Any other command was applied and has no output.
    pub outcomes: BTreeMap<CommandKey, CommandOutcome>,
    /// The greatest evicted key.
    pub watermark: Option<CommandKey>,
    /// The fingerprint and the tick of each key.
    pub results: BTreeMap<CommandKey, (u64, u64)>,
    /// The size of the outcomes, once it has been computed.
    #[serde(skip)]
    outcome_bytes: Option<usize>,
}

impl Format1Keys {
    pub fn read_header(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            outcomes: reader.read_value()?,
            watermark: reader.read_value()?,
            ..Self::default()
        })
    }

    /// Reads the rows, which end a snapshot: the two halves of the key, the fingerprint and the tick.
    pub fn read_rows(&mut self, reader: &mut Reader) -> Result<(), DecodeError> {
        let bytes: &[u8] = reader.read_value()?;
        let rows: &[[[u8; 8]; 4]] = bytes.as_chunks().0.as_chunks().0;
        let is_whole = size_of_val(rows) == bytes.len();
        check_field(is_whole, "key table length", bytes.len())?;
        let results = rows.iter().map(|row| {
            let [high, low, fingerprint, tick] = row.map(u64::from_le_bytes);
            let key = CommandKey(u128::from(high) << 64 | u128::from(low));
            (key, (fingerprint, tick))
        });
        self.results = results.collect();
        Ok(())
    }

    pub fn insert(&mut self, key: CommandKey, result: (u64, u64), outcome: &CommandOutcome) {
        if !matches!(outcome, CommandOutcome::Applied { outputs } if outputs.is_empty()) {
            self.outcomes.insert(key, outcome.clone());
            self.outcome_bytes = (self.outcome_bytes).map(|bytes| bytes + measure_outcome(outcome));
        }
        self.results.insert(key, result);
    }

    /// Evicts the smallest keys until the table is within its limits.
    pub fn evict_keys(&mut self) {
        let outcomes = &mut self.outcomes;
        let outcome_bytes = (self.outcome_bytes)
            .get_or_insert_with(|| outcomes.values().map(measure_outcome).sum());
        while let Some((&first_key, _)) = self.results.first_key_value()
            && let Some((&last_key, _)) = self.results.last_key_value()
            && (self.results.len() > MAX_KEY_COUNT
                || *outcome_bytes > MAX_OUTCOME_BYTES
                || (self.results.len() > MIN_KEY_COUNT
                    && last_key.get_unix_time_ms() - first_key.get_unix_time_ms()
                        > MAX_DATE_SPAN_MS))
        {
            self.results.pop_first();
            *outcome_bytes -= (outcomes.remove(&first_key).as_ref()).map_or(0, measure_outcome);
            self.watermark = Some(first_key);
        }
    }
}
