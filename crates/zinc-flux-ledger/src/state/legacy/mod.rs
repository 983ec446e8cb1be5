//! Decodes and replays what only earlier formats have written.
//!
//! Invariant: no leader writes these records, and a released one replays unchanged.

mod delivery_reconciliation;
mod dense_link;
mod format_1_account;
mod link_reconciliation;

pub(crate) use delivery_reconciliation::LostTotal;
pub(super) use dense_link::DenseLink;
pub(crate) use format_1_account::Format1Parcel;
pub(super) use format_1_account::decode_accounts;
pub(crate) use link_reconciliation::ReceiverState;
pub use link_reconciliation::ReconcileError;
