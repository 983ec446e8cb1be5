//! Commands, their operations and their results.
//!
//! Invariant: a command takes effect whole or not at all, and at most once per key.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::limits::{
    MAX_ASSET_ENTRY_COUNT, MAX_COMMAND_STATE_BYTES, MAX_MEMO_BYTES, MAX_NAME_BYTES,
    MAX_OFFER_TIMEOUT_S, MAX_OPERATION_COUNT, MAX_QUANTITY_COUNT, MAX_STATE_KEY_BYTES,
    MAX_STATE_VALUE_BYTES,
};
use crate::{
    AcceptedTerms, Account, AccountId, AssetSelection, Assets, CommandKey, Notice, OfferId,
    OfferTerms, QuantityId, RegionId, StateEntry,
};

/// The `caller` of the feed entries that hold a notice.
pub const NOTICE_CALLER: &str = "zinc-flux";

/// A cell or an account of the region that executes the command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Location {
    /// The cell with this index.
    Cell(u32),
    /// The account with this ID. A credit creates it, unless it exists in another region.
    Account(AccountId),
}

impl std::fmt::Display for Location {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Cell(cell) => write!(formatter, "cell {cell}"),
            Self::Account(account) => write!(formatter, "account {account}"),
        }
    }
}

/// One step of a command.
///
/// In `Get`, `Put` and `Delete`, `account` selects an account's application state, and `None` the
/// region's. An `expected_version` of 0 requires that the entry is absent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum Operation {
    /// Moves `amount` units within the region.
    Move {
        from: Location,
        to: Location,
        quantity: QuantityId,
        amount: u64,
    },
    /// Creates `amount` units and logs them under `reason`.
    Source {
        to: Location,
        quantity: QuantityId,
        amount: u64,
        reason: String,
    },
    /// Destroys `amount` units and logs them under `reason`.
    Sink {
        from: Location,
        quantity: QuantityId,
        amount: u64,
        reason: String,
    },
    /// Sends `account`, with its application state, to `to_region`. The accounts that one
    /// command sends to one region arrive in one record.
    Carry {
        account: AccountId,
        to_region: RegionId,
    },
    /// Refuses the command unless the region holds `account`.
    RequireAccount { account: AccountId },
    /// Reads the entry `key`.
    Get {
        account: Option<AccountId>,
        key: String,
        expected_version: Option<u64>,
    },
    /// Writes the entry `key`, creating `account` if necessary.
    Put {
        account: Option<AccountId>,
        key: String,
        value: Bytes,
        expected_version: Option<u64>,
    },
    /// Removes the entry `key`, if it exists.
    Delete {
        account: Option<AccountId>,
        key: String,
        expected_version: Option<u64>,
    },
    /// Deletes `account` with its application state. It must have no balance and no unsettled offer.
    CloseAccount { account: AccountId },
    /// Sends `assets` to `to_account`, wherever that is. They return if it cannot take them.
    Transfer {
        account: AccountId,
        to_account: AccountId,
        assets: AssetSelection,
    },
    /// Takes `terms.give` from `account`, and holds it for `to_account` until the offer is settled.
    Offer {
        account: AccountId,
        offer: OfferId,
        to_account: AccountId,
        terms: Box<OfferTerms>,
    },
    /// An acceptance from before 0.4.0, in the feed or in a retry. A new command with it is refused.
    AcceptOfferWithoutTerms {
        account: AccountId,
        from_account: AccountId,
        offer: OfferId,
    },
    /// Requests the refund of an offer that `account` has made. An earlier acceptance wins.
    CancelOffer { account: AccountId, offer: OfferId },
    /// Appears only in the feed, as an entry's single operation. A command with it is invalid.
    Notice(Box<Notice>),
    /// Credits an offer that `account` has received, and sends its price to `from_account`. It is
    /// refused unless `terms` equal the offer's.
    AcceptOffer {
        account: AccountId,
        from_account: AccountId,
        offer: OfferId,
        terms: Box<AcceptedTerms>,
    },
    /// Text that the feed and the history keep with the command. It may only follow all other operations.
    Memo(String),
}

/// An atomic list of operations with an idempotency key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    /// Retries reuse the key. It is scoped to one region.
    pub key: CommandKey,
    /// Who issued the command, for the feed. A retry may name another caller.
    pub caller: String,
    /// The steps, executed in order.
    pub operations: Vec<Operation>,
}

/// Returns the memo among the `operations` of a valid command.
pub(crate) fn find_memo(operations: &[Operation]) -> Option<&str> {
    match operations.last()? {
        Operation::Memo(memo) => Some(memo),
        _ => None,
    }
}

impl Command {
    /// Returns the command with `memo`, which the feed and the history keep.
    #[must_use]
    pub fn with_memo(mut self, memo: impl Into<String>) -> Self {
        self.operations.push(Operation::Memo(memo.into()));
        self
    }

    /// Returns the command's memo, if it has one.
    pub fn get_memo(&self) -> Option<&str> {
        find_memo(&self.operations)
    }

    /// Returns whether the command, with `outcome`, applied a source or a sink.
    pub(crate) fn changes_totals(&self, outcome: &CommandOutcome) -> bool {
        matches!(outcome, CommandOutcome::Applied { .. })
            && (self.operations.iter()).any(|operation| {
                matches!(operation, Operation::Source { .. } | Operation::Sink { .. })
            })
    }

    /// Checks the size limits, which do not depend on a region's state.
    pub fn validate(&self) -> Result<(), CommandError> {
        check_size("caller length", self.caller.len(), 0, MAX_NAME_BYTES)?;
        check_size(
            "operation count",
            self.operations.len(),
            1,
            MAX_OPERATION_COUNT,
        )?;
        let mut value_bytes = 0;
        for (index, operation) in self.operations.iter().enumerate() {
            match operation {
                Operation::Source { reason, .. } | Operation::Sink { reason, .. } => {
                    check_size("reason length", reason.len(), 1, MAX_NAME_BYTES)?;
                }
                Operation::Get { key, .. }
                | Operation::Put { key, .. }
                | Operation::Delete { key, .. } => {
                    check_size("key length", key.len(), 1, MAX_STATE_KEY_BYTES)?;
                }
                Operation::Transfer {
                    account,
                    to_account,
                    assets,
                } => {
                    check_recipient(*account, *to_account)?;
                    check_size(
                        "the transfer's count of amounts and entries",
                        check_assets(assets)?,
                        1,
                        MAX_QUANTITY_COUNT + MAX_ASSET_ENTRY_COUNT,
                    )?;
                }
                Operation::Offer {
                    account,
                    to_account,
                    terms,
                    ..
                } => {
                    check_recipient(*account, *to_account)?;
                    check_assets(&terms.give)?;
                    check_assets(&terms.take)?;
                    check_size(
                        "timeout_s",
                        terms.timeout_s as usize,
                        1,
                        MAX_OFFER_TIMEOUT_S as usize,
                    )?;
                }
                Operation::AcceptOffer { terms, .. } => {
                    let Assets { amounts, entries } = &terms.give;
                    check_asset_sizes(amounts.len(), entries.keys())?;
                    check_assets(&terms.take)?;
                    value_bytes += (entries.values().map(|entry| entry.value.len())).sum::<usize>();
                }
                Operation::Memo(memo) => {
                    check_size("memo length", memo.len(), 1, MAX_MEMO_BYTES)?;
                    if index == 0 || index + 1 < self.operations.len() {
                        let cause = format!(
                            "the memo at index {index} must be the last of at least two operations"
                        );
                        return Err(CommandError::InvalidOperation { cause });
                    }
                }
                Operation::Notice(_) => {
                    let cause = "a notice appears only in the feed".to_owned();
                    return Err(CommandError::InvalidOperation { cause });
                }
                _ => {}
            }
            if let Operation::Put { value, .. } = operation {
                check_size("value length", value.len(), 0, MAX_STATE_VALUE_BYTES)?;
                value_bytes += value.len();
            }
        }
        check_size(
            "total value length",
            value_bytes,
            0,
            MAX_COMMAND_STATE_BYTES,
        )
    }
}

fn check_recipient(account: AccountId, to_account: AccountId) -> Result<(), CommandError> {
    if account != to_account {
        return Ok(());
    }
    let cause = format!("to_account {to_account} equals account");
    Err(CommandError::InvalidOperation { cause })
}

/// Returns the number of amounts and entries.
fn check_assets(assets: &AssetSelection) -> Result<usize, CommandError> {
    check_asset_sizes(assets.amounts.len(), assets.entries.keys())?;
    Ok(assets.amounts.len() + assets.entries.len())
}

fn check_asset_sizes<'a>(
    amount_count: usize,
    mut entry_keys: impl ExactSizeIterator<Item = &'a String>,
) -> Result<(), CommandError> {
    check_size("amount count", amount_count, 0, MAX_QUANTITY_COUNT)?;
    check_size("entry count", entry_keys.len(), 0, MAX_ASSET_ENTRY_COUNT)?;
    entry_keys.try_for_each(|key| check_size("key length", key.len(), 1, MAX_STATE_KEY_BYTES))
}

fn check_size(
    parameter: &str,
    size: usize,
    minimum: usize,
    maximum: usize,
) -> Result<(), CommandError> {
    if (minimum..=maximum).contains(&size) {
        return Ok(());
    }
    Err(CommandError::InvalidSize {
        parameter: parameter.to_owned(),
        size,
        minimum,
        maximum,
    })
}

/// What a `Get` or a `Put` returned. Other operations have no output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum OperationOutput {
    /// The `entry` that the `Get` at `operation_index` read, if it exists.
    Read {
        operation_index: u16,
        entry: Option<StateEntry>,
    },
    /// The `version` that the `Put` at `operation_index` wrote.
    Written { operation_index: u16, version: u64 },
}

/// The stored result of a command. A retry returns it again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum CommandOutcome {
    /// Every operation took effect.
    Applied { outputs: Vec<OperationOutput> },
    /// The operation at `operation_index` was refused, and the command had no effect.
    Refused {
        operation_index: u16,
        refusal: Refusal,
    },
}

/// The answer to a command that was executed, now or earlier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandReply {
    /// The result of the first execution.
    pub outcome: CommandOutcome,
    /// The region's tick number at the first execution.
    pub tick: u64,
    /// Whether the key was already known, so that nothing was executed.
    pub is_duplicate: bool,
}

/// Why the state of a region does not permit a write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum Refusal {
    #[error("{location}, quantity {quantity}: amount {amount} exceeds balance {balance}")]
    InsufficientBalance {
        location: Location,
        quantity: QuantityId,
        amount: u64,
        balance: u64,
    },
    #[error("{location}, quantity {quantity}: amount {amount} overflows balance {balance}")]
    BalanceOverflow {
        location: Location,
        quantity: QuantityId,
        amount: u64,
        balance: u64,
    },
    #[error("cell {cell} is not below cell_count {cell_count}")]
    UnknownCell { cell: u32, cell_count: u32 },
    #[error("quantity {quantity} is not registered in this region")]
    UnknownQuantity { quantity: QuantityId },
    #[error("account {account} is not in this region")]
    AccountNotFound { account: AccountId },
    #[error("account {account} is in region {to_region}, or on its way there")]
    AccountMoved {
        account: AccountId,
        to_region: RegionId,
    },
    #[error("to_region {to_region} is the region that already holds the account")]
    NotNeighbor { to_region: RegionId },
    #[error("the link to region {to_region} is at its bound of unacknowledged parcels")]
    ParcelEscrowFull { to_region: RegionId },
    #[error("the link to region {to_region} is halted until a salvage")]
    LinkHalted { to_region: RegionId },
    #[error("key {key:?} has version {version}, not expected_version {expected_version}")]
    VersionMismatch {
        key: String,
        version: u64,
        expected_version: u64,
    },
    #[error("{parameter} would be {size}, above the limit of {maximum}")]
    LimitExceeded {
        parameter: String,
        size: usize,
        maximum: usize,
    },
    #[error("to_region {to_region} does not exist or was removed")]
    UnknownRegion { to_region: RegionId },
    #[error("to_account {account} does not exist")]
    RecipientNotFound { account: AccountId },
    #[error("account {account} has no entry with key {key:?}")]
    EntryNotFound { account: AccountId, key: String },
    #[error("account {account} already has an entry with key {key:?}")]
    EntryExists { account: AccountId, key: String },
    #[error(
        "offer {offer} of account {from_account} is not open: it is unknown, settled, expired or still in transit"
    )]
    OfferNotFound {
        from_account: AccountId,
        offer: OfferId,
    },
    #[error("account {from_account} already has an unsettled offer with the ID {offer}")]
    OfferExists {
        from_account: AccountId,
        offer: OfferId,
    },
    #[error(
        "account {account} cannot close with balance_count {balance_count} and unsettled offer_count {offer_count}"
    )]
    AccountNotEmpty {
        account: AccountId,
        balance_count: usize,
        offer_count: usize,
    },
    #[error("the border with region {to_region} is closed")]
    BorderClosed { to_region: RegionId },
    #[error("offer {offer} of account {from_account} has other terms than the acceptance names")]
    OfferTermsMismatch {
        from_account: AccountId,
        offer: OfferId,
    },
    #[error("accept_offer requires give and take, with the complete terms of the offer")]
    OfferTermsMissing,
}

/// Why a command has no result. After `KeyExpired`, `KeyTableFull`, `AccountUnresolved` or
/// `Unavailable`, another attempt may have executed it, so a new key could apply it twice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum CommandError {
    #[error("{parameter} {size} is outside the range {minimum} to {maximum}")]
    InvalidSize {
        parameter: String,
        size: usize,
        minimum: usize,
        maximum: usize,
    },
    #[error("key {key} was already used with different operations")]
    KeyReused { key: CommandKey },
    #[error(
        "key {key} is in the expired range that ends at watermark {watermark}; its outcome is unknown"
    )]
    KeyExpired {
        key: CommandKey,
        watermark: CommandKey,
    },
    #[error("key {key} is dated {ahead_ms} ms ahead; max_clock_skew is {max_clock_skew_ms} ms")]
    KeyInFuture {
        key: CommandKey,
        ahead_ms: u64,
        max_clock_skew_ms: u64,
    },
    #[error("the results of recent commands fill their limit of {max_bytes} bytes; retry later")]
    KeyTableFull { max_bytes: usize },
    #[error(
        "the region lacks account {account}, and the account registry has not answered yet; retry with the same key"
    )]
    AccountUnresolved { account: AccountId },
    #[error("invalid operation: {cause}")]
    InvalidOperation { cause: String },
    #[error(
        "region {region} was removed and did not execute the command; region {heir} has its contents"
    )]
    RegionRemoved { region: RegionId, heir: RegionId },
    #[error("{cause}; the outcome is unknown, so retry with the same key")]
    Unavailable { cause: String },
}

/// One committed command in a region's feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedEntry {
    /// The position in the region's feed: consecutive, from 1, except for a [`SkippedRange`].
    pub sequence: u64,
    /// The leader's wall clock at execution.
    pub unix_time_ms: u64,
    /// The region's tick number at execution.
    pub tick: u64,
    /// The command.
    pub command: Command,
    /// Its result. Since format 3, it omits the outputs of `Get` operations.
    pub outcome: CommandOutcome,
}

/// A range of a region's feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPage {
    /// The entries, oldest first.
    pub entries: Vec<FeedEntry>,
    /// Every command from this sequence number on is retained. Of the earlier ones, only the most
    /// recent that applied a source or a sink remain, so a reader that asked for them missed entries.
    pub first_retained_sequence: u64,
    /// The sequence number of the newest committed command, or 0.
    pub last_sequence: u64,
    /// The skipped ranges that end at or after the requested position, in ascending order.
    pub skipped_ranges: Vec<SkippedRange>,
}

/// Sequence numbers that a feed skipped after a restore or a lossy recovery. A reader whose position
/// is in the range has seen commands that were discarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SkippedRange {
    /// The first skipped number. Every earlier command is part of the region's history.
    pub first_sequence: u64,
    /// The last skipped number.
    pub last_sequence: u64,
}

/// What a region knows about an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum AccountLookup {
    /// The region holds the account.
    Present(Account),
    /// `account` is in a parcel that `to_region` has not acknowledged; it may have arrived.
    InTransit {
        to_region: RegionId,
        account: Account,
    },
    /// The account is in `to_region`, or on its way there from another region.
    Moved { to_region: RegionId },
    /// The region does not know the account. In the response to a request, no region holds it.
    Unknown,
}

/// Whether a region may create an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum ClaimStatus {
    /// A command can create the account, until the region's leader changes or another region claims
    /// the ID.
    Claimed,
    /// The account exists in `region`, or is on its way there.
    Exists { region: RegionId },
    /// The account registry has not answered. Retry later.
    Unresolved,
}
