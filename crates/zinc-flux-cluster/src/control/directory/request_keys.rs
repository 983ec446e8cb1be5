//! The results of administrative requests, by idempotency key.
//!
//! Invariant: every key with a final result is in the table or at most the watermark, so no copy of
//! its request takes effect afterwards. The watermark never passes the present.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::CommandKey;

use crate::message::ControlError;

/// Beyond this count, the key with the earliest date is evicted.
const MAX_KEY_COUNT: usize = 4096;
/// Below `MAX_KEY_COUNT`, so that an evicted key is never dated in the future.
const MAX_FUTURE_KEY_COUNT: usize = 1024;
/// A stored refusal is truncated to this length, because it may quote the request.
const MAX_MESSAGE_BYTES: usize = 1024;

/// Identifies a request and all its copies.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct RequestKey {
    pub value: CommandKey,
    /// Detects the key's use for a different request. `None` if the request could not be decoded.
    checksum: Option<u32>,
}

impl RequestKey {
    pub fn new(value: CommandKey, request: Option<&impl Serialize>) -> Self {
        let encode_request = |request| postcard::to_stdvec(request).expect("requests serialize");
        let checksum = request.map(|request| crc32fast::hash(&encode_request(request)));
        Self { value, checksum }
    }

    /// Uses `checksum`, if there is one, instead of that of the decoded request.
    pub fn with_checksum(self, checksum: Option<u32>) -> Self {
        let checksum = checksum.or(self.checksum);
        Self { checksum, ..self }
    }
}

type ChangeResult = Result<(), ControlError>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RequestKeys {
    /// The checksum and the result of each key.
    results: BTreeMap<CommandKey, (Option<u32>, ChangeResult)>,
    /// The greatest evicted key.
    watermark: Option<CommandKey>,
}

impl RequestKeys {
    /// Returns the answer to a request with `key`, or `None` if it may be executed.
    pub fn find_result(&self, RequestKey { value, checksum }: RequestKey) -> Option<ChangeResult> {
        let Some((stored_checksum, result)) = self.results.get(&value) else {
            return (Some(value) <= self.watermark).then_some(Err(ControlError::KeyExpired(value)));
        };
        Some(match (*stored_checksum, checksum) {
            (Some(stored_checksum), Some(checksum)) if stored_checksum != checksum => {
                Err(ControlError::Conflict(format!(
                    "key {value} was already used for a different change"
                )))
            }
            _ => result.clone(),
        })
    }

    /// Checks that the table can store `key` at `unix_time_ms`.
    pub fn check_capacity(&self, key: RequestKey, unix_time_ms: u64) -> ChangeResult {
        let is_future = |key: &&CommandKey| key.get_unix_time_ms() > unix_time_ms;
        if is_future(&&key.value)
            && self.results.keys().rev().take_while(is_future).count() >= MAX_FUTURE_KEY_COUNT
        {
            return Err(ControlError::Unavailable(format!(
                "key {} is dated {} ms ahead, and the limit of {MAX_FUTURE_KEY_COUNT} such keys is reached; correct the caller's clock",
                key.value,
                key.value.get_unix_time_ms() - unix_time_ms
            )));
        }
        Ok(())
    }

    /// Stores `result` unless it is transient, and returns it as a retry will get it.
    pub fn store_result(&mut self, key: RequestKey, mut result: ChangeResult) -> ChangeResult {
        use ControlError::*;
        match &mut result {
            Err(Unavailable(_) | KeyExpired(_) | KeyInFuture(_)) => return result,
            Err(
                Invalid(message) | NotFound(message) | Conflict(message) | UnknownQuantity(message),
            ) => *message = message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)].to_owned(),
            Ok(()) => {}
        }
        (self.results).insert(key.value, (key.checksum, result.clone()));
        if self.results.len() > MAX_KEY_COUNT {
            self.watermark = self.results.pop_first().map(|(key, _)| key);
        }
        result
    }

    pub fn evict_older_half(&mut self) {
        for _ in 0..self.results.len().div_ceil(2) {
            self.watermark = self.results.pop_first().map(|(key, _)| key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn future_keys_expire_no_current_key_and_no_key_is_executed_twice() {
        const LEAD_MS: u64 = 5000;
        let build_key = |time_ms, bits| RequestKey::new(CommandKey::new(time_ms, bits), Some(&()));
        let (mut table, mut stored_keys) = (RequestKeys::default(), Vec::new());
        for time_ms in 1..2 * LEAD_MS {
            let (key, future_key) = (build_key(time_ms, 0), build_key(time_ms + LEAD_MS, 1));
            assert_eq!(table.find_result(key), None);
            assert_eq!(table.check_capacity(key, time_ms), Ok(()));
            let has_capacity = table.check_capacity(future_key, time_ms).is_ok();
            for key in std::iter::once(key).chain(has_capacity.then_some(future_key)) {
                table.store_result(key, Ok(())).unwrap();
                stored_keys.push(key);
            }
        }
        assert_eq!(table.results.len(), MAX_KEY_COUNT);
        assert!((stored_keys.iter()).all(|&key| table.find_result(key).is_some()));
    }
}
