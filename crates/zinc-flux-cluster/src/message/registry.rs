//! The messages of the account registry, and the state of its shards as operators see it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{
    AccountId, AccountPointer, CutMarker, KnownAccount, MissingAccount, ParcelId, RegionId,
    RegionState, mix_bits,
};
use zinc_flux_replication::{GroupId, LogId};

use super::RequestId;

/// The most shards of a registry. Their groups have the IDs below the directory's.
const MAX_SHARD_COUNT: u32 = 64;
/// The most accounts in a frequent request or log entry. A node handles each in one step.
pub(crate) const MAX_STEP_ACCOUNT_COUNT: usize = 512;
/// The most accounts in any other request, and in one page of a region's accounts.
pub(crate) const MAX_BATCH_ACCOUNT_COUNT: usize = 2048;
/// How long a search for an account, and each of its requests to a shard, may take.
pub(crate) const SEARCH_TIMEOUT: Duration = Duration::from_secs(3);
/// The timeout of a [`LocatorRequest`], whose last request may begin just before its deadline.
pub(crate) const LOCATOR_TIMEOUT: Duration = Duration::from_secs(7);

/// One shard of the account registry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u32);

impl ShardId {
    /// Returns the number of shards for a world that is created on `node_count` nodes. Both the
    /// shards that a node contacts and the nodes per shard grow with its square root.
    pub(crate) fn count_shards(node_count: u32) -> u32 {
        ((node_count.saturating_sub(1) / 4).isqrt() + 1).min(MAX_SHARD_COUNT)
    }

    /// Returns the shard that holds the entry of `account`.
    pub fn for_account(account: AccountId, shard_count: u32) -> Self {
        Self((mix_bits(account.0) % u64::from(shard_count.max(1))) as u32)
    }

    /// Returns the shard that `group` replicates, if it replicates one.
    pub fn from_group(group: GroupId) -> Option<Self> {
        let index = (GroupId::DIRECTORY.0 - 1).checked_sub(group.0)?;
        (index < MAX_SHARD_COUNT).then_some(Self(index))
    }

    /// Returns the Raft group of the shard, unless no registry has that many shards.
    pub fn find_group(self) -> Option<GroupId> {
        (self.0 < MAX_SHARD_COUNT).then(|| self.get_group())
    }

    pub(crate) fn get_group(self) -> GroupId {
        GroupId(GroupId::DIRECTORY.0 - 1 - self.0 % MAX_SHARD_COUNT)
    }
}

impl std::fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

/// What a shard's leader reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    /// Whether the shard has read every region since its last reset. Until then it grants no ID, and
    /// calls none absent.
    pub is_complete: bool,
    /// Some of the regions that have not answered the current scan.
    pub silent_regions: Vec<RegionId>,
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DuplicateAccount {
    /// The ID.
    pub account: AccountId,
    /// Some of the regions that held it in the latest scan, at least two.
    pub regions: Vec<RegionId>,
}

/// What a shard stores for one ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegistryEntry {
    pub(crate) pointer: AccountPointer,
    /// The log entry that granted the ID to `pointer.region`. It is present until a region reports
    /// the account, and only that region knows whether it was used.
    pub(crate) grant: Option<LogId>,
}

/// Asks for the right to create `account` in `region`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub account: AccountId,
    pub region: RegionId,
    /// The grant that its holder has revoked without using it.
    pub revoked_grant: Option<LogId>,
}

/// A request to a shard's leader. Each returns [`RegistryResponse::Answers`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ShardRequest {
    /// A linearizable read, with one answer per account.
    Find(Vec<AccountId>),
    /// Like `Find`, but entries may be outdated, which spares the leader's confirmation.
    Peek(Vec<AccountId>),
    /// One answer per claim.
    Claim(Vec<Claim>),
    /// Stores each pointer, unless the entry has a later one. One answer per closure. The marker is
    /// at least the one that each closure's region had logged before it.
    Report(Vec<(AccountId, AccountPointer)>, CutMarker),
    /// Discards all entries and reads the regions again. With an account and its entry, it does so
    /// only if that entry is still current, and removes only the entry if a closure explains it.
    Reset(Option<(AccountId, RegistryEntry)>),
    /// Like `Reset`, for a dangling entry whose account may exist.
    Rebuild(AccountId, RegistryEntry),
    /// Reads the regions again to update the duplicates, and keeps answering meanwhile.
    Rescan,
}

/// A shard's answer for one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardAnswer {
    Absent,
    Entry(RegistryEntry),
    /// With the version above which the account's path must start, and the marker to log before it.
    Granted(LogId, u64, CutMarker),
    Full,
    /// The answer of a rebuilding shard to `Peek`: where the account has been, if it knows that.
    Hint(Option<AccountPointer>),
}

/// A grant, or the point before which all grants of a shard are void.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub(crate) shard: ShardId,
    pub(crate) id: LogId,
}

/// Asks a region for one step of a search. Returns `RegionResponse::Trace`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct TraceRequest {
    pub account: AccountId,
    /// The version of the pointer that led here.
    pub version: u64,
    pub parcel: Option<ParcelId>,
    /// A grant that the region must not use after it has answered.
    pub revoked_grant: Option<Grant>,
    /// See [`Claimant::is_urgent`].
    pub is_urgent: bool,
    pub includes_contents: bool,
    /// Whether a deposed leader may report the account as present, because only messages follow the answer.
    pub accepts_outdated_presence: bool,
}

/// Asks a region for a page of one shard's accounts. Returns `RegionResponse::KnownAccounts`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ListRequest {
    /// The shard's latest reset. The region must not use an earlier grant after it has answered.
    pub reset: Grant,
    pub shard_count: u32,
    pub first_account: AccountId,
    /// Whether the world's start waits for this scan, so that no region can have changed.
    pub is_initial: bool,
}

impl ListRequest {
    pub fn includes_account(&self, account: AccountId) -> bool {
        ShardId::for_account(account, self.shard_count) == self.reset.shard
    }

    pub fn read_page(&self, state: &RegionState) -> Vec<KnownAccount> {
        let is_included = |account| self.includes_account(account);
        state.list_known_accounts(self.first_account, MAX_BATCH_ACCOUNT_COUNT, is_included)
    }
}

/// The region that asks for a resolution.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Claimant {
    pub region: RegionId,
    /// Whether it would use a grant soon. It then revokes a claim that is reserved for a distant tick.
    pub is_urgent: bool,
}

/// A request that the origin's own node coordinates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LocatorRequest {
    /// Returns `Response::AccountLocation`.
    Locate(AccountId, Option<RegionId>),
    /// Returns `RegionResponse::Account`.
    ReadAccount(RegionId, AccountId),
    /// Claims or finds accounts that the region lacks. Returns [`RegistryResponse::Resolutions`].
    Resolve(Claimant, Vec<(AccountId, MissingAccount)>),
    /// Sends the request to every shard. Returns `Response::RegistryScanStarted`.
    Broadcast(ShardRequest),
    /// Removes the results that this node's unfinished `Resolve` with the given ID has so far. Returns
    /// [`RegistryResponse::Resolutions`].
    TakeResolutions(RequestId),
}

/// What became of one account of [`LocatorRequest::Resolve`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resolution {
    /// With the version above which the account's path must start, and the marker to log before it.
    Granted(Grant, u64, CutMarker),
    Absent,
    /// The region holds the account, or is the destination of its parcel.
    Exists(RegionId),
    Unavailable,
    /// The committed state of the asking region holds the account. If the leader lacks it, then a
    /// later closure or carry has made this result outdated.
    Resident,
}

/// The result of a request between nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RegistryResponse {
    Answers(Vec<ShardAnswer>),
    Resolutions(Vec<Resolution>),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shard_count_grows_with_the_square_root_of_node_count() {
        let shard_counts = [1, 4, 5, 200, 1000, u32::MAX].map(ShardId::count_shards);
        assert_eq!(shard_counts, [1, 1, 2, 8, 16, MAX_SHARD_COUNT]);
    }

    #[test]
    fn only_shard_groups_map_to_shards() {
        let groups = [GroupId(0), GroupId::DIRECTORY, ShardId(3).get_group()];
        assert_eq!(
            groups.map(ShardId::from_group),
            [None, None, Some(ShardId(3))]
        );
    }
}
