//! The history of accounts, as regions record it and an archiver reads it.
//!
//! Invariant: while a region records, each change of an account yields exactly one [`HistoryEntry`],
//! and the amounts of an account's entries add up to what the region holds for it.

pub(crate) mod encoding;
mod verifier;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::verifier::{HistoryVerifier, HistoryViolation};
use crate::{AccountId, CommandKey, DecodeError, Location, OfferId, QuantityId, RegionId};

macro_rules! define_causes {
    ($($(#[$attribute:meta])* $variant:ident => $name:literal,)*) => {
        /// Why an account changed.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub enum HistoryCause {
            $($(#[$attribute])* $variant,)*
        }

        impl HistoryCause {
            /// Every cause.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// Returns the name in archives.
            pub fn get_name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

define_causes! {
    /// The account had this balance when its region began to record.
    Opening => "opening",
    /// A command created the account.
    Created => "created",
    /// A command closed the account.
    Closed => "closed",
    /// A move from or to the counterparty.
    #[default]
    Move => "move",
    /// A source with `reason`.
    Source => "source",
    /// A sink with `reason`.
    Sink => "sink",
    /// The account sent a transfer.
    TransferSent => "transfer_sent",
    /// The account received a transfer.
    TransferArrived => "transfer_arrived",
    /// The account got its transfer back.
    TransferReturned => "transfer_returned",
    /// The account gave up what it offers.
    OfferMade => "offer_made",
    /// The account received an offer, which changes no balance.
    OfferArrived => "offer_arrived",
    /// The account paid the price of an offer that it accepted.
    OfferPaid => "offer_paid",
    /// The account received the assets of an offer that it accepted.
    OfferCredited => "offer_credited",
    /// The account received the price of its own offer.
    OfferAccepted => "offer_accepted",
    /// An offer was cancelled. The offering account gets its refund.
    OfferCancelled => "offer_cancelled",
    /// An offer expired. The offering account gets its refund.
    OfferExpired => "offer_expired",
    /// The account got its offer back, because the recipient could not hold it.
    OfferReturned => "offer_returned",
    /// A salvage discarded the account's offer or its outcome.
    OfferLost => "offer_lost",
    /// The account left for the counterparty region with this balance.
    CarrySent => "carry_sent",
    /// The account arrived from the counterparty region with this balance.
    CarryArrived => "carry_arrived",
    /// The account was imported with a new region, as a source with `reason`.
    Imported => "imported",
}

/// The other side of a change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Counterparty {
    /// The change has no other side.
    #[default]
    None,
    /// An account, in any region.
    Account(AccountId),
    /// A cell of the entry's region.
    Cell(u32),
    /// The other region of a carry.
    Region(RegionId),
}

impl From<Location> for Counterparty {
    fn from(location: Location) -> Self {
        match location {
            Location::Cell(cell) => Self::Cell(cell),
            Location::Account(account) => Self::Account(account),
        }
    }
}

/// One change of one account. Text that does not apply is empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HistoryEntry<'a> {
    /// The position in the region's history: consecutive, from 1.
    pub sequence: u64,
    /// A Lamport clock. `(version, sequence)` orders the entries of one account across regions.
    pub version: u64,
    /// The leader's wall clock. It orders nothing.
    pub unix_time_ms: u64,
    /// The region's tick number.
    pub tick: u64,
    /// The account that changed.
    pub account: AccountId,
    /// Why it changed.
    pub cause: HistoryCause,
    /// The quantity whose balance changed, if one did.
    pub quantity: Option<QuantityId>,
    /// The credited units, negative for a debit.
    pub amount: i128,
    /// The resulting balance of `quantity` in this region, which is 0 after `CarrySent`.
    pub balance: u64,
    /// The other side.
    pub counterparty: Counterparty,
    /// The offer to which the change belongs.
    pub offer: Option<OfferId>,
    /// The reason of a source, a sink or an import.
    pub reason: &'a str,
    /// The key of the state entry that a transfer or an offer has moved.
    pub entry_key: &'a str,
    /// The key of the command in this region that made the change, if one did.
    pub key: Option<CommandKey>,
    /// The caller of that command.
    pub caller: &'a str,
    /// The memo of that command, or of the command that sent the transfer.
    pub memo: &'a str,
}

/// Consecutive entries of one region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryChunk {
    /// The region that recorded them. It may have been removed since.
    pub region: RegionId,
    /// The region's last sequence number before it began to record. After a restore, that is the
    /// position of the backup.
    pub start_sequence: u64,
    /// The sequence number of the first entry. The region has dropped any between the requested
    /// position and this.
    pub first_sequence: u64,
    /// The number of entries.
    pub entry_count: u64,
    /// Their encoding.
    pub bytes: Bytes,
}

impl HistoryChunk {
    /// Returns the sequence number of the last entry.
    pub fn get_last_sequence(&self) -> u64 {
        (self.first_sequence.wrapping_add(self.entry_count)).wrapping_sub(1)
    }

    /// Calls `visit` for each entry, in order. After an error it has seen only some of them.
    pub fn visit_entries<'a>(
        &'a self,
        visit: impl FnMut(&HistoryEntry<'a>),
    ) -> Result<(), DecodeError> {
        encoding::decode_chunk(self, visit)
    }
}

/// An archiver's request to one node, which answers for the regions that it leads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryRequest {
    /// By region, the last entry that the archiver has read. Other regions continue after their
    /// acknowledged entries.
    pub cursors: Vec<(RegionId, u64)>,
    /// By region, the last entry that is durable in the archive. The region drops those up to it.
    pub acknowledgements: Vec<(RegionId, u64)>,
    /// The node visits its regions in ascending order, from this one.
    pub start_region: RegionId,
    /// The node stops once the chunks have about this size, which it limits to
    /// [`MAX_HISTORY_BATCH_BYTES`](crate::limits::MAX_HISTORY_BATCH_BYTES). With 0 it only acknowledges.
    pub max_bytes: u32,
}

/// The answer to a [`HistoryRequest`]. It omits regions without new entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryBatch {
    /// At most one chunk per region.
    pub chunks: Vec<HistoryChunk>,
    /// The requested acknowledgements that are committed.
    pub acknowledged: Vec<(RegionId, u64)>,
    /// The `start_region` of the next request, if more entries are waiting.
    pub next_region: Option<RegionId>,
    /// The visited regions that have not recorded all their opening balances yet.
    pub opening_region_count: u32,
}

macro_rules! define_encoding {
    ($($message:ty),*) => {$(
        impl $message {
            /// Returns the body of the HTTP message.
            pub fn encode(&self) -> Vec<u8> {
                let mut body = vec![crate::FORMAT_VERSION];
                crate::codec::write_value(self, &mut body);
                body
            }

            /// Decodes the result of [`encode`](Self::encode).
            pub fn decode(body: &[u8]) -> Result<Self, DecodeError> {
                let mut reader = crate::codec::Reader::open_versioned(body)?;
                let message = reader.read_value()?;
                reader.check_end().map(|()| message)
            }
        }
    )*};
}

define_encoding!(HistoryRequest, HistoryBatch);
