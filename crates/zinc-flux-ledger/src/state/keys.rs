//! The results of executed commands, by idempotency key.
//!
//! Invariant: every executed key is either in the table or at or below the watermark, so no key is
//! executed twice. Eviction depends only on the keys, so all replicas evict identically.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::limits::{KEY_RETENTION_MS, MAX_KEY_COUNT, MAX_OUTCOME_BYTES, MIN_KEY_COUNT};
use crate::{CommandError, CommandKey, CommandOutcome, CommandReply, OperationOutput};

#[derive(Clone, Copy, Debug)]
struct StoredResult {
    /// A hash of the operations, which detects a key that is reused with another body.
    fingerprint: u64,
    tick: u64,
}

/// Serializes results as fixed-size rows, which is several times faster than field by field.
mod result_rows {
    use std::collections::BTreeMap;

    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{CommandKey, StoredResult};

    pub fn serialize<S: Serializer>(
        results: &BTreeMap<CommandKey, StoredResult>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let rows = results.iter().map(|(key, result)| {
            [
                key.0,
                u128::from(result.tick) << 64 | u128::from(result.fingerprint),
            ]
            .map(u128::to_le_bytes)
        });
        serializer.serialize_bytes(rows.collect::<Vec<_>>().as_flattened().as_flattened())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<BTreeMap<CommandKey, StoredResult>, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        let (rows, _) = bytes.as_chunks::<16>().0.as_chunks::<2>();
        if size_of_val(rows) != bytes.len() {
            return Err(D::Error::invalid_length(bytes.len(), &"whole rows"));
        }
        let results = rows.iter().map(|row| {
            let [key, result] = row.map(u128::from_le_bytes);
            (
                CommandKey(key),
                StoredResult {
                    fingerprint: result as u64,
                    tick: (result >> 64) as u64,
                },
            )
        });
        Ok(results.collect())
    }
}

fn measure_outcome(outcome: &CommandOutcome) -> usize {
    let measure_output = |output: &OperationOutput| match output {
        OperationOutput::Read {
            entry: Some(entry), ..
        } => size_of_val(output) + entry.value.len(),
        _ => size_of_val(output),
    };
    size_of_val(outcome)
        + match outcome {
            CommandOutcome::Refused { .. } => 0,
            CommandOutcome::Applied { outputs } => outputs.iter().map(measure_output).sum(),
        }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct KeyTable {
    #[serde(with = "result_rows")]
    results: BTreeMap<CommandKey, StoredResult>,
    /// Refusals and outputs. Any other command was applied and has no output.
    outcomes: BTreeMap<CommandKey, CommandOutcome>,
    /// The greatest evicted key.
    watermark: Option<CommandKey>,
    #[serde(skip)]
    outcome_bytes: usize,
}

impl KeyTable {
    /// Returns the stored reply, or `None` if `key` may be executed.
    pub fn find_reply(
        &self,
        key: CommandKey,
        fingerprint: u64,
    ) -> Result<Option<CommandReply>, CommandError> {
        if let Some(watermark) = self.watermark.filter(|&watermark| key <= watermark) {
            return Err(CommandError::KeyExpired { key, watermark });
        }
        let Some(result) = self.results.get(&key) else {
            return Ok(None);
        };
        if result.fingerprint != fingerprint {
            return Err(CommandError::KeyReused { key });
        }
        let outcome = self.outcomes.get(&key).cloned();
        let outcome = outcome.unwrap_or(CommandOutcome::Applied {
            outputs: Vec::new(),
        });
        Ok(Some(CommandReply {
            outcome,
            tick: result.tick,
            is_duplicate: true,
        }))
    }

    /// Stores a result. Returns whether `key` was new.
    pub fn insert(
        &mut self,
        key: CommandKey,
        fingerprint: u64,
        tick: u64,
        outcome: &CommandOutcome,
    ) -> bool {
        let is_plain = matches!(outcome, CommandOutcome::Applied { outputs } if outputs.is_empty());
        if !is_plain {
            self.outcome_bytes += measure_outcome(outcome);
            self.outcomes.insert(key, outcome.clone());
        }
        let result = StoredResult { fingerprint, tick };
        self.results.insert(key, result).is_none() && self.watermark < Some(key)
    }

    /// Reverts an [`insert`](Self::insert).
    pub fn remove(&mut self, key: CommandKey) {
        self.results.remove(&key);
        self.remove_outcome(key);
    }

    fn remove_outcome(&mut self, key: CommandKey) {
        self.outcome_bytes -= self
            .outcomes
            .remove(&key)
            .as_ref()
            .map_or(0, measure_outcome);
    }

    /// Evicts the smallest keys until the table is within its limits. Runs at the end of a record.
    pub fn evict_keys(&mut self) {
        while self.is_over_limit()
            && let Some((key, _)) = self.results.pop_first()
        {
            self.remove_outcome(key);
            self.watermark = Some(key);
        }
    }

    fn is_over_limit(&self) -> bool {
        let get_span_ms = || {
            let mut times = self.results.keys().map(|key| key.get_unix_time_ms());
            Some(times.next_back()? - times.next()?)
        };
        self.results.len() > MAX_KEY_COUNT
            || self.outcome_bytes > MAX_OUTCOME_BYTES
            || (self.results.len() > MIN_KEY_COUNT && get_span_ms() > Some(KEY_RETENTION_MS))
    }

    /// Recomputes what a snapshot omits.
    pub fn recount_bytes(&mut self) {
        self.outcome_bytes = self.outcomes.values().map(measure_outcome).sum();
    }
}
