//! Commands and their results.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa::openapi::{RefOr, Schema};

use crate::{
    AccountKey, Amount, Amounts, CommandKey, DEFAULT_OFFER_TIMEOUT_S, EntrySelector, NoticeKind,
    OfferKey, OfferedEntry, Problem,
};

/// A cell or an account of the region that executes the command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Location {
    /// The cell with this index.
    Cell(u32),
    /// The account with this key. A credit creates it.
    Account(AccountKey),
}

/// Bytes of application state, in padded standard Base64.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String, format = Byte)]
pub struct StateValue(pub Vec<u8>);

impl TryFrom<String> for StateValue {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let bytes = BASE64_STANDARD.decode(text);
        bytes
            .map(Self)
            .map_err(|error| format!("value is not padded standard Base64: {error}"))
    }
}

impl From<StateValue> for String {
    fn from(value: StateValue) -> Self {
        BASE64_STANDARD.encode(value.0)
    }
}

/// One step of a command.
///
/// `get`, `put` and `delete` use the application state of `account`, or the region's own without
/// it. An `expected_version` of 0 requires that the entry is absent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum Operation {
    /// Moves `amount` units within the region.
    Move {
        from: Location,
        to: Location,
        quantity: String,
        amount: Amount,
    },
    /// Creates `amount` units and logs them under `reason`.
    Source {
        to: Location,
        quantity: String,
        amount: Amount,
        reason: String,
    },
    /// Destroys `amount` units and logs them under `reason`.
    Sink {
        from: Location,
        quantity: String,
        amount: Amount,
        reason: String,
    },
    /// Sends `account`, with its application state, to `to_region`. The accounts that one
    /// command sends to one region arrive together.
    Carry { account: AccountKey, to_region: u32 },
    /// Refuses the command unless the region holds `account`.
    RequireAccount { account: AccountKey },
    /// Reads the entry `key`.
    Get {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        account: Option<AccountKey>,
        key: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        expected_version: Option<u64>,
    },
    /// Writes the entry `key`, creating `account` if necessary.
    Put {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        account: Option<AccountKey>,
        key: String,
        value: StateValue,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        expected_version: Option<u64>,
    },
    /// Removes the entry `key`, if it exists.
    Delete {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        account: Option<AccountKey>,
        key: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        expected_version: Option<u64>,
    },
    /// Deletes `account` with its application state. It must have no balance and no unsettled offer.
    CloseAccount { account: AccountKey },
    /// Sends `amounts` and `entries` to `to_account`, wherever that is. They return if it cannot take them.
    Transfer {
        account: AccountKey,
        to_account: AccountKey,
        #[serde(default)]
        amounts: Amounts,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        entries: Vec<EntrySelector>,
    },
    /// Takes `give` and `give_entries` from `account`, and offers them to `to_account` for `take`
    /// and `take_entries`. The offer expires after `timeout_s`, by default 600.
    Offer {
        account: AccountKey,
        offer: OfferKey,
        to_account: AccountKey,
        #[serde(default)]
        give: Amounts,
        #[serde(default)]
        take: Amounts,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        give_entries: Vec<EntrySelector>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        take_entries: Vec<EntrySelector>,
        #[serde(default = "get_default_timeout_s")]
        timeout_s: u32,
    },
    /// Credits an offer that `account` has received, and sends its price to `from_account`. It names
    /// the offer's complete terms, as a read of `account` lists them. Other terms refuse the command.
    AcceptOffer {
        account: AccountKey,
        from_account: AccountKey,
        offer: OfferKey,
        /// Required. Only feed entries from before 0.4.0 lack it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Amounts, required = true)]
        give: Option<Amounts>,
        /// Required. Only feed entries from before 0.4.0 lack it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Amounts, required = true)]
        take: Option<Amounts>,
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        #[serde(with = "serde_with::rust::maps_duplicate_key_is_error")]
        give_entries: BTreeMap<String, OfferedEntry>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        take_entries: Vec<EntrySelector>,
    },
    /// Requests the refund of an offer that `account` has made. An earlier acceptance wins.
    CancelOffer {
        account: AccountKey,
        offer: OfferKey,
    },
    /// Appears only in the feed: `event` happened to `account`, which was credited `amounts` and `entries`.
    Notice {
        /// `account_arrived`, `transfer_arrived`, `transfer_returned`, `offer_arrived`,
        /// `offer_accepted`, `offer_cancelled`, `offer_expired`, `offer_returned` or `offer_lost`.
        #[schema(value_type = String)]
        event: NoticeKind,
        account: AccountKey,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        counterparty: Option<AccountKey>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        offer: Option<OfferKey>,
        amounts: Amounts,
        entries: Vec<String>,
    },
    /// Another form of the command's `memo`. It may only follow all other operations.
    Memo { text: String },
}

fn get_default_timeout_s() -> u32 {
    DEFAULT_OFFER_TIMEOUT_S
}

/// The body of one command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CommandRequest {
    /// The steps, which take effect together or not at all.
    pub operations: Vec<Operation>,
    /// Text of 1 to 256 bytes that the feed and the history keep. It counts as one operation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memo: Option<String>,
}

impl CommandRequest {
    /// Returns the operations, followed by the memo.
    pub fn into_operations(mut self) -> Vec<Operation> {
        (self.operations).extend(self.memo.map(|text| Operation::Memo { text }));
        self.operations
    }
}

/// The result of a committed command. A retry returns the same document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CommandResult {
    /// The region's tick number at the execution.
    pub tick: u64,
    /// One element for each `get` and `put`.
    pub outputs: Vec<OperationOutput>,
}

/// What a `get` read or a `put` wrote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OperationOutput {
    /// The index of the operation.
    pub operation_index: u16,
    /// The entry's version, or 0 if it is absent.
    pub version: u64,
    /// The value that a `get` found.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub value: Option<StateValue>,
}

/// Independent commands. Those of one region are executed in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchRequest {
    /// At most 1,024 commands.
    pub commands: Vec<Command>,
}

/// A command with its region and idempotency key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "CommandDocument")]
pub struct Command {
    /// The region that executes the command.
    pub region: u32,
    /// A UUIDv7, which retries reuse.
    pub key: CommandKey,
    /// The steps, which take effect together or not at all. The last may be a [memo](Operation::Memo).
    pub operations: Vec<Operation>,
}

/// A command with its region and idempotency key.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct CommandDocument {
    /// The region that executes the command.
    region: u32,
    /// A UUIDv7, which retries reuse.
    #[schema(value_type = String, format = "uuid")]
    #[serde(deserialize_with = "deserialize_key")]
    key: CommandKey,
    /// The steps, which take effect together or not at all.
    operations: Vec<Operation>,
    /// Text of 1 to 256 bytes that the feed and the history keep. It counts as one operation.
    #[serde(default)]
    memo: Option<String>,
}

impl From<CommandDocument> for Command {
    fn from(document: CommandDocument) -> Self {
        let (operations, memo) = (document.operations, document.memo);
        Self {
            region: document.region,
            key: document.key,
            operations: CommandRequest { operations, memo }.into_operations(),
        }
    }
}

impl utoipa::PartialSchema for Command {
    fn schema() -> RefOr<Schema> {
        CommandDocument::schema()
    }
}

impl ToSchema for Command {
    fn schemas(schemas: &mut Vec<(String, RefOr<Schema>)>) {
        CommandDocument::schemas(schemas);
    }
}

impl Command {
    /// Returns the command with `memo`, which the feed and the history keep.
    #[must_use]
    pub fn with_memo(mut self, memo: impl Into<String>) -> Self {
        self.operations.push(Operation::Memo { text: memo.into() });
        self
    }

    /// Returns the command's share of [`MAX_BATCH_GET_COUNT`](crate::limits::MAX_BATCH_GET_COUNT).
    pub fn count_gets(&self) -> usize {
        let is_get = |operation: &&Operation| matches!(operation, Operation::Get { .. });
        self.operations.iter().filter(is_get).count()
    }
}

/// Unlike the `Deserialize` implementation of `CommandKey`, this checks the UUID version.
fn deserialize_key<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<CommandKey, D::Error> {
    String::deserialize(deserializer)?
        .parse()
        .map_err(serde::de::Error::custom)
}

/// The results of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BatchResponse {
    /// One element per command, in order.
    pub results: Vec<BatchResult>,
}

/// The document that one command of a batch would have received alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BatchResult {
    /// The command is committed.
    Applied(CommandResult),
    /// The command was refused, or its outcome is unknown.
    Problem(Box<Problem>),
}

/// The response header with the URL of the node that leads the region, as far as it is known.
pub const LEADER_HEADER: &str = "zinc-flux-leader";
