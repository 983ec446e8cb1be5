//! Decodes and replays what only earlier formats have written.
//!
//! Invariant: no leader writes these records, and a released one replays unchanged.

mod delivery_reconciliation;
mod dense_link;
mod format_1_account;
mod format_1_command;
mod format_1_keys;
mod link_reconciliation;
mod snapshot_fields;

pub(crate) use delivery_reconciliation::LostTotal;
pub(crate) use format_1_account::Format1Parcel;
pub(super) use format_1_account::decode_accounts;
pub(super) use format_1_keys::Format1Keys;
pub(crate) use link_reconciliation::ReceiverState;
pub use link_reconciliation::ReconcileError;
pub(super) use snapshot_fields::{read_format_2_value, read_format_3_value, read_links};
