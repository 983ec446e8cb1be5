//! The account registry, which keeps each ID unique and says where to look for its account.
//!
//! Invariant: regions hold the truth. A shard stores one pointer per ID, from which forwarding
//! records lead to the account, and it can rebuild all of them by reading the regions.
//!
//! | Module | Runs on | Job |
//! |---|---|---|
//! | `state`, `leader`, `shards` | A shard's replicas | Grants IDs and stores pointers |
//! | `scan`, `closed_duplicates` | A shard's leader | Rebuilds the shard and finds duplicate IDs |
//! | `search`, `locator` | Any node | Follows pointers, for a lookup or a claim |

mod closed_duplicates;
mod leader;
mod locator;
mod scan;
mod search;
mod shards;
mod state;
#[cfg(test)]
mod tests;

pub(crate) use locator::AccountLocator;
pub(crate) use shards::{ShardHost, encode_empty_shard};
