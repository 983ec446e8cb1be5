//! The idempotency keys of removed regions, which their heir retains for retries.
//!
//! Invariant: a frozen table never gains a key, and is dropped whole. While the heir has it, a key
//! that it lacks was never executed in the removed region.

use serde::{Deserialize, Deserializer, Serialize};

use super::RegionState;
use super::keys::KeyTable;
use crate::limits::{KEY_RETENTION_MS, MAX_KEY_TABLE_BYTES, MAX_RECENT_REMOVAL_COUNT};
use crate::{CommandError, CommandKey, CommandReply, RegionId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FrozenKeys {
    pub(super) region: RegionId,
    /// The reading of the heir's key clock when it inherited the table.
    inheritance_time_ms: Option<u64>,
    #[serde(deserialize_with = "deserialize_table")]
    table: KeyTable,
}

fn deserialize_table<'de, D: Deserializer<'de>>(deserializer: D) -> Result<KeyTable, D::Error> {
    let mut table = KeyTable::deserialize(deserializer)?;
    table
        .validate_and_recount()
        .map_err(serde::de::Error::custom)?;
    Ok(table)
}

impl RegionState {
    /// Returns the region's frozen tables, followed by its own keys.
    pub(super) fn freeze_keys(&self) -> Vec<FrozenKeys> {
        let mut table = self.keys.clone();
        table.convert_format_1();
        let own_keys = FrozenKeys {
            region: self.id,
            inheritance_time_ms: None,
            table,
        };
        (self.topology.frozen_keys.iter().cloned())
            .chain([own_keys])
            .collect()
    }

    pub(super) fn inherit_keys(&mut self, inherited_tables: Vec<FrozenKeys>) {
        let tables = &mut self.topology.frozen_keys;
        tables.extend(inherited_tables.into_iter().map(|keys| FrozenKeys {
            inheritance_time_ms: None,
            ..keys
        }));
        let mut byte_count: usize = tables.iter().map(|keys| keys.table.measure_bytes()).sum();
        while (tables.len() > MAX_RECENT_REMOVAL_COUNT
            || (byte_count > MAX_KEY_TABLE_BYTES && tables.len() > 1))
            && let Some(keys) = tables.pop_front()
        {
            byte_count -= keys.table.measure_bytes();
        }
    }

    /// Dates the new tables and drops the old ones, after the key clock has advanced.
    pub(super) fn expire_frozen_keys(&mut self) {
        let now_ms = self.keys.get_elapsed_ms();
        self.topology.frozen_keys.retain_mut(|keys| {
            now_ms.saturating_sub(*keys.inheritance_time_ms.get_or_insert(now_ms))
                < KEY_RETENTION_MS
        });
        self.drop_feeds_without_keys();
    }

    /// Returns the result of `key` in the removed `region`, or `None` without that region's keys.
    pub(crate) fn find_frozen_reply(
        &mut self,
        region: RegionId,
        key: CommandKey,
        fingerprint: u64,
    ) -> Option<Result<CommandReply, CommandError>> {
        let keys = (self.topology.frozen_keys.iter_mut()).rfind(|keys| keys.region == region)?;
        let error = CommandError::RegionRemoved {
            region,
            heir: self.id,
        };
        Some(
            keys.table
                .find_reply(key, fingerprint, &[], None)
                .and_then(|reply| reply.ok_or(error)),
        )
    }
}
