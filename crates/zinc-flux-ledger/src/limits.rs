//! Size limits. Input beyond a limit is refused before anything changes.

/// Quantities in a world.
pub const MAX_QUANTITY_COUNT: usize = 1024;
/// Cells in a region.
pub const MAX_CELL_COUNT: usize = 1 << 22;
/// Cells times quantities in a region. Absent and sparse columns take no memory for their zeros.
pub const MAX_REGION_VALUE_COUNT: usize = 1 << 26;
/// Borders of a region.
pub const MAX_LINK_COUNT: usize = 1024;
/// Cell pairs times quantities on a link.
pub const MAX_LANE_COUNT: usize = 1 << 20;
/// The escrow bound per link and quantity. It keeps wrapping counter differences unambiguous.
pub const MAX_ESCROW_BOUND: u64 = (1 << 63) - 1;
/// The slowest tick rate.
pub const MIN_TICK_HZ: f64 = 0.0001;
/// The fastest tick rate.
pub const MAX_TICK_HZ: f64 = 10_000.0;

/// Bytes in a quantity name, a reason or a caller name.
pub const MAX_NAME_BYTES: usize = 64;
/// Distinct source and sink reasons in a region.
pub const MAX_REASON_COUNT: usize = 1024;
/// Operations in a command.
pub const MAX_OPERATION_COUNT: usize = 64;
/// Bytes in the memo of a command.
pub const MAX_MEMO_BYTES: usize = 256;
/// Accounts in a region.
pub const MAX_ACCOUNT_COUNT: usize = 1 << 24;
/// Unused claims of account IDs that a region's leader is certain to retain.
pub const MAX_CLAIM_COUNT: usize = 1 << 17;
/// Non-zero balances in a region's accounts.
pub const MAX_BALANCE_COUNT: usize = 1 << 28;
/// An heir, or a region that a change adds accounts to, may reach this multiple of its limits on accounts,
/// balances and state bytes. A carried account always arrives.
pub const ARRIVAL_LIMIT_MULTIPLE: usize = 2;

/// The version of an application state entry in a new region. Later writes cannot exhaust the rest.
pub const MAX_INITIAL_STATE_VERSION: u64 = 1 << 53;
/// Bytes in the key of an application state entry.
pub const MAX_STATE_KEY_BYTES: usize = 128;
/// Bytes in the value of an application state entry.
pub const MAX_STATE_VALUE_BYTES: usize = 64 << 10;
/// Bytes of application state values that one command writes and reads.
pub const MAX_COMMAND_STATE_BYTES: usize = 256 << 10;
/// Bytes that an entry counts against the next two limits, besides its key and value.
pub const STATE_ENTRY_OVERHEAD_BYTES: usize = 64;
/// Bytes of application state in an account. Merging a parcel may exceed it.
pub const MAX_ACCOUNT_STATE_BYTES: usize = 256 << 10;
/// Bytes of application state in a region, accounts included.
pub const MAX_REGION_STATE_BYTES: usize = 8 << 30;
/// The part of those that always stays in memory: the region's own entries, and its accounts' offers.
pub const MAX_RESIDENT_STATE_BYTES: usize = 64 << 20;

/// Unacknowledged parcels on a link.
pub const MAX_PARCEL_COUNT: usize = 1024;
/// Unacknowledged deliveries from one region to another.
pub const MAX_DELIVERY_COUNT: usize = 1 << 14;
/// Bytes of unacknowledged parcels on a link, of deliveries to one region, and of the accounts that
/// one command carries. A single larger account travels alone.
pub const MAX_PARCEL_BYTES: usize = 32 << 20;
/// Bytes of all unacknowledged parcels and deliveries, from which a region refuses further ones.
pub const MAX_OUTBOUND_BYTES: usize = 256 << 20;
/// Bytes of held messages, from which a region refuses transfers and offers to other regions.
pub const MAX_HELD_MESSAGE_BYTES: usize = 32 << 20;
/// Entries of application state in one transfer, or in one side of an offer.
pub const MAX_ASSET_ENTRY_COUNT: usize = 64;
/// Unsettled offers that an account has made, and also those that it has received.
pub const MAX_OFFER_COUNT: usize = 1024;
/// Bytes of the offers that an account has received.
pub const MAX_ACCOUNT_OFFER_BYTES: usize = 512 << 10;
/// The longest `timeout_s` of an offer, which is 30 days.
pub const MAX_OFFER_TIMEOUT_S: u32 = 30 * 24 * 3600;

/// Bytes of the feeds of removed regions that their heir retains.
pub const MAX_FROZEN_FEED_BYTES: usize = 64 << 20;

/// Bytes of unacknowledged history that a removed region gives to its heir. The removal waits while it
/// has more, and is refused at its start above half of this.
pub const MAX_INHERITED_HISTORY_BYTES: u64 = 64 << 20;

/// A region retains each idempotency key for at least this long after its command.
pub const MIN_KEY_RETENTION_MS: u64 = 10_000;
/// A region retains a key for this long, unless it exceeds one of the next two limits.
pub const KEY_RETENTION_MS: u64 = 600_000;
/// Idempotency keys that a region retains beyond [`MIN_KEY_RETENTION_MS`].
pub const MAX_KEY_COUNT: usize = 1 << 18;
/// Bytes of keys and their results that a region retains beyond [`MIN_KEY_RETENTION_MS`].
pub const MAX_OUTCOME_BYTES: usize = 16 << 20;
/// Idempotency keys that a region retains regardless of their age.
pub const MIN_KEY_COUNT: usize = 4096;
/// Bytes of retained keys and results, without read values, from which a region refuses new keys.
/// A command without a refusal or an output takes 17 bytes, or 4 if its key follows the previous one.
pub const MAX_KEY_TABLE_BYTES: usize = 128 << 20;
/// Bytes of retained values of `Get` operations, from which a region refuses further ones of the callers
/// that have read most. It refuses all at twice this size.
pub const MAX_READ_RESULT_BYTES: usize = 64 << 20;
/// Bytes of distinct read values that a region retains for its last [`MIN_KEY_COUNT`] keys, besides those.
pub const MAX_RECENT_READ_BYTES: usize = 64 << 20;

/// Removed regions whose heir answers retries of their commands.
pub const MAX_RECENT_REMOVAL_COUNT: usize = 1024;

/// Bytes of the most recent commands in a region's feed.
pub const MAX_FEED_BYTES: usize = 2 << 20;
/// Bytes of older commands in a region's feed, which are those that applied a source or a sink.
pub const MAX_FEED_ARCHIVE_BYTES: usize = 4 << 20;
/// Bytes of earlier commands that a region retains on disk while its feed has readers.
pub const MAX_FEED_OVERFLOW_BYTES: usize = 256 << 20;
/// How long it retains each of them, and how long a reader counts after its latest read.
pub const FEED_READER_RETENTION_MS: u64 = 60_000;
/// Bytes after which a feed page ends.
pub const MAX_FEED_PAGE_BYTES: usize = 1 << 20;
/// Bytes after which a batch of history ends.
pub const MAX_HISTORY_BATCH_BYTES: usize = 8 << 20;
/// Recent cuts that a replica retains.
pub const MAX_CUT_COUNT: usize = 4;
/// Cuts with a snapshot that a replica retains, however many later cuts it takes.
pub const MAX_CUT_SNAPSHOT_COUNT: usize = 4;
/// Bytes that the sends, sources, sinks, bounds and commands of one record log. Once they exceed it,
/// the record accepts no further one. Credits and field checkpoints do not count.
pub const MAX_RECORD_WRITE_BYTES: usize = 32 << 20;
/// The size of a remote host's record, with its credits and a checkpoint of every cell.
pub const MAX_HOST_RECORD_BYTES: usize = 768 << 20;
/// Bytes in a frame.
pub const MAX_FRAME_BYTES: usize = 128 << 20;

/// The sums that the initial contents of a region may reach.
#[derive(Clone, Copy, Debug)]
pub struct ContentLimits {
    /// Accounts in the region.
    pub account_count: usize,
    /// Balances in its accounts.
    pub balance_count: usize,
    /// Bytes of application state in one account.
    pub account_state_bytes: usize,
    /// Bytes of application state in the region, accounts included.
    pub region_state_bytes: usize,
    /// Bytes of the region's own application state.
    pub own_state_bytes: usize,
}

impl ContentLimits {
    /// The limits of commands, for contents that no world has held.
    pub const NEW: Self = Self {
        account_count: MAX_ACCOUNT_COUNT,
        balance_count: MAX_BALANCE_COUNT,
        account_state_bytes: MAX_ACCOUNT_STATE_BYTES,
        region_state_bytes: MAX_REGION_STATE_BYTES,
        own_state_bytes: MAX_RESIDENT_STATE_BYTES,
    };

    /// The limits of an export. Arrivals exceed those of commands, merges let an account grow without
    /// a limit, and an export adds the parcels in transit.
    pub const EXPORTED: Self = {
        let multiple = 4 * ARRIVAL_LIMIT_MULTIPLE;
        Self {
            account_count: multiple * MAX_ACCOUNT_COUNT,
            balance_count: multiple * MAX_BALANCE_COUNT,
            account_state_bytes: multiple * MAX_RESIDENT_STATE_BYTES,
            region_state_bytes: multiple * MAX_REGION_STATE_BYTES,
            own_state_bytes: multiple * MAX_RESIDENT_STATE_BYTES,
        }
    };
}
