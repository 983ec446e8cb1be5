//! The account registry, which keeps each ID unique and says where to look for its account.
//!
//! Invariant: regions hold the truth. A shard stores one pointer per ID, from which forwarding
//! records lead to the account, and it can rebuild all of them by reading the regions.
//!
//! | Module | Runs on | Job |
//! |---|---|---|
//! | `state`, `leader`, `shards` | A shard's replicas | Grants IDs and stores pointers |
//! | `table`, `packed_entries`, `jobs`, `shard_log` | A shard's replicas | Holds the entries and their snapshots |
//! | `scan`, `duplicates`, `closed_duplicates` | A shard's leader | Rebuilds the shard and finds duplicate IDs |
//! | `search`, `locator` | Any node | Follows pointers, for a lookup or a claim |

mod closed_duplicates;
mod duplicates;
mod jobs;
mod leader;
mod locator;
mod packed_entries;
mod scan;
mod search;
mod shard_log;
mod shards;
mod state;
mod table;
#[cfg(test)]
mod tests;

pub(crate) use jobs::{ShardJob, decode_shard};
pub(crate) use locator::AccountLocator;
pub(crate) use shard_log::ShardLog;
pub(crate) use shards::{ShardHost, encode_empty_shard};
