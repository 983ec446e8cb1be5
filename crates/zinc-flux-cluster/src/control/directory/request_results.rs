//! The results of administrative requests, as a salvaged world passes them to its successor.
//!
//! Invariant: the successor executes no key that the surviving log of the directory has stored. It
//! answers with the original result, or with 410 if that did not fit.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use zinc_flux_replication::encode_value;

use super::DirectoryState;
use super::request_keys::RequestKeys;
use super::topology::ChangeKey;
use crate::message::ChangeProgress;

/// It holds every result unless many are long refusals, and leaves room in a restore's request.
const MAX_ENCODED_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::control) struct RequestResults {
    keys: RequestKeys,
    /// Oldest first. For one that has failed, `pending_work` is the error.
    changes: VecDeque<(ChangeKey, ChangeProgress)>,
}

impl RequestResults {
    /// Marks the changes with `versions` as successful, and encodes the most recent results.
    pub fn encode(mut self, versions: &[u64]) -> Vec<u8> {
        for (_, progress) in &mut self.changes {
            progress
                .pending_work
                .take_if(|_| versions.contains(&progress.version));
        }
        loop {
            let bytes = encode_value(&self);
            if bytes.len() <= MAX_ENCODED_BYTES {
                return bytes.into();
            }
            self.keys.evict_older_half();
            self.changes.drain(..self.changes.len().div_ceil(2));
        }
    }
}

impl DirectoryState {
    /// Each pending topology change counts as interrupted.
    pub(super) fn collect_results(&self) -> RequestResults {
        RequestResults {
            keys: self.request_keys.clone(),
            changes: self.changes.list_final_results(),
        }
    }

    pub(super) fn inherit_results(&mut self, results: RequestResults) {
        if self.plan.is_none() {
            self.request_keys = results.keys;
            self.changes.set_complete_changes(results.changes);
        }
    }
}

#[cfg(test)]
mod tests {
    use zinc_flux_ledger::CommandKey;

    use super::super::request_keys::RequestKey;
    use super::*;
    use crate::message::ControlError;

    #[test]
    fn keys_beyond_the_size_limit_expire() {
        let build_key = |time_ms| RequestKey::new(CommandKey::new(time_ms, 0), Some(&()));
        let (mut results, refusal) = (
            RequestResults::default(),
            ControlError::Invalid("x".repeat(1000)),
        );
        for time_ms in 1..=1000 {
            _ = results
                .keys
                .store_result(build_key(time_ms), Err(refusal.clone()));
        }
        let bytes = results.encode(&[]);
        assert!(bytes.len() <= MAX_ENCODED_BYTES);
        let keys = postcard::from_bytes::<RequestResults>(&bytes).unwrap().keys;
        assert_eq!(keys.find_result(build_key(1000)), Some(Err(refusal)));
        assert!(matches!(
            keys.find_result(build_key(1)),
            Some(Err(ControlError::KeyExpired(_)))
        ));
    }
}
