//! The results of executed commands, by idempotency key.
//!
//! Invariant: every executed key is either in the table or at or below the watermark, so no key is
//! executed twice. Eviction depends only on the keys, so all replicas evict identically.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::limits::{KEY_RETENTION_MS, MAX_KEY_COUNT, MAX_OUTCOME_BYTES, MIN_KEY_COUNT};
use crate::{CommandError, CommandKey, CommandOutcome, CommandReply, OperationOutput};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StoredResult {
    /// A hash of the operations, which detects a key that is reused with another body.
    #[serde(with = "postcard::fixint::le")]
    fingerprint: u64,
    tick: u64,
    /// `None` is the common case: applied, without outputs.
    outcome: Option<Box<CommandOutcome>>,
}

impl StoredResult {
    fn measure_outcome(&self) -> usize {
        let measure_output = |output: &OperationOutput| match output {
            OperationOutput::Read {
                entry: Some(entry), ..
            } => size_of_val(output) + entry.value.len(),
            _ => size_of_val(output),
        };
        match self.outcome.as_deref() {
            None => 0,
            Some(CommandOutcome::Refused { .. }) => size_of::<CommandOutcome>(),
            Some(CommandOutcome::Applied { outputs }) => outputs.iter().map(measure_output).sum(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyTable {
    results: BTreeMap<CommandKey, StoredResult>,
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
        let outcome = result.outcome.as_deref().cloned();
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
        let outcome = (!is_plain).then(|| Box::new(outcome.clone()));
        let result = StoredResult {
            fingerprint,
            tick,
            outcome,
        };
        self.outcome_bytes += result.measure_outcome();
        self.results.insert(key, result).is_none() && self.watermark < Some(key)
    }

    /// Reverts an [`insert`](Self::insert).
    pub fn remove(&mut self, key: CommandKey) {
        self.outcome_bytes -= self
            .results
            .remove(&key)
            .map_or(0, |result| result.measure_outcome());
    }

    /// Evicts the smallest keys until the table is within its limits. Runs at the end of a record.
    pub fn evict_keys(&mut self) {
        while self.is_over_limit()
            && let Some((key, result)) = self.results.pop_first()
        {
            self.outcome_bytes -= result.measure_outcome();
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
        self.outcome_bytes = self
            .results
            .values()
            .map(StoredResult::measure_outcome)
            .sum();
    }
}
