//! The results of executed commands, by idempotency key.
//!
//! Invariant: every executed key is either in the table or at or below the watermark, so no key is
//! executed twice. Eviction depends only on the keys, so all replicas evict identically.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::key_rows::{KeyRows, StoredResult};
use crate::limits::{KEY_RETENTION_MS, MAX_KEY_COUNT, MAX_OUTCOME_BYTES, MIN_KEY_COUNT};
use crate::{CommandError, CommandKey, CommandOutcome, CommandReply, OperationOutput};

// Part of the format. `size_of` varies with the compiler, and would make replicas evict differently.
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
pub(crate) struct KeyTable {
    /// A snapshot stores them after the columns.
    #[serde(skip)]
    pub(super) results: KeyRows,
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
        let Some(result) = self.results.get(key) else {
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
        self.results.insert(key, result) && self.watermark < Some(key)
    }

    /// Reverts an [`insert`](Self::insert).
    pub fn remove(&mut self, key: CommandKey) {
        self.results.remove(key);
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
            && let Some(key) = self.results.pop_first()
        {
            self.remove_outcome(key);
            self.watermark = Some(key);
        }
    }

    fn is_over_limit(&self) -> bool {
        let get_span_ms = || {
            let (first, last) = (self.results.get_first_key()?, self.results.get_last_key()?);
            Some(last.get_unix_time_ms() - first.get_unix_time_ms())
        };
        self.results.count_rows() > MAX_KEY_COUNT
            || self.outcome_bytes > MAX_OUTCOME_BYTES
            || (self.results.count_rows() > MIN_KEY_COUNT && get_span_ms() > Some(KEY_RETENTION_MS))
    }

    /// Recomputes what a snapshot omits.
    pub fn recount_bytes(&mut self) {
        self.outcome_bytes = self.outcomes.values().map(measure_outcome).sum();
    }
}
