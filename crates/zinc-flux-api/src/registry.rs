//! The account registry, as operators see it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountKey, GroupStatus};

/// The state of one shard of the account registry. Without a `leader`, its figures are outdated or
/// zero.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardStatus {
    /// The shard's ID.
    pub id: u32,
    /// The shard's replica group.
    #[serde(flatten)]
    pub group: GroupStatus,
    /// Whether the shard has read every region. Until then its IDs cannot be created or called absent.
    pub is_complete: bool,
    /// Some of the regions that have not answered the shard.
    pub silent_regions: Vec<u32>,
    /// The number of IDs, claimed but unused ones included.
    pub entry_count: u64,
    /// Whether the shard refuses new IDs.
    pub is_full: bool,
    /// The number of IDs that several regions hold.
    pub duplicate_count: u64,
    /// Some of those IDs.
    pub duplicates: Vec<DuplicateAccount>,
}

/// An ID that names several accounts, from data of format 1 or after a lossy recovery.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DuplicateAccount {
    /// The ID.
    pub account: AccountKey,
    /// Some of the regions that held it in the latest scan, at least two.
    pub regions: Vec<u32>,
}

/// Makes the account registry read every region again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ScanRequest {
    /// Whether the registry also discards its entries, which frees unused claims. It then creates
    /// and finds no account until every region has answered.
    pub rebuild: bool,
}
