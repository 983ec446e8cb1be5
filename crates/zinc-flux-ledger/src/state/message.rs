//! What one account sends to another, wherever that is.

use serde::{Deserialize, Serialize};

use super::sizes::{MESSAGE_HEADER_BYTES, measure_assets, measure_selection};
use crate::{AccountId, AssetSelection, Assets, NoticeKind, OfferId, RegionId};

/// A transfer, an offer or an outcome of one, on its way to an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// The sender.
    pub from_account: AccountId,
    /// The addressee.
    pub to_account: AccountId,
    /// What the addressee's region does with it.
    pub kind: MessageKind,
    /// The units and entries that it holds.
    pub assets: Assets,
}

/// The purpose of a [`Message`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`Offer` and `Notice` document the fields")]
pub enum MessageKind {
    Transfer,
    /// A transfer on its way back. It waits until its addressee exists and can hold it.
    Return,
    Offer {
        offer: OfferId,
        nonce: u64,
        take: AssetSelection,
        expiry_unix_ms: u64,
        from_region: RegionId,
    },
    Cancellation {
        offer: OfferId,
        nonce: u64,
    },
    /// A cancellation found no offer. If it overtook the offer, the offering account repeats it.
    MissedCancellation {
        offer: OfferId,
        nonce: u64,
    },
    /// The price or the refund of an offer. It waits like a `Return`.
    Settlement {
        offer: OfferId,
        outcome: NoticeKind,
    },
    /// A `Transfer` from a region that records its history, with the memo of its command.
    TransferWithMemo(String),
}

impl Message {
    pub(crate) fn measure_bytes(&self) -> usize {
        let kind_bytes = match &self.kind {
            MessageKind::Offer { take, .. } => measure_selection(take),
            MessageKind::TransferWithMemo(memo) => memo.len(),
            _ => 0,
        };
        MESSAGE_HEADER_BYTES + measure_assets(&self.assets) + kind_bytes
    }

    /// Returns whether it holds assets only if its kind gives them to an account.
    pub(crate) fn has_valid_assets(&self) -> bool {
        let discards_assets = match self.kind {
            MessageKind::Cancellation { .. } | MessageKind::MissedCancellation { .. } => true,
            MessageKind::Settlement { outcome, .. } => outcome == NoticeKind::OfferLost,
            _ => false,
        };
        !discards_assets || self.assets == Assets::default()
    }

    /// Returns what the sender gets if the addressee cannot take this message, if anything.
    pub(crate) fn build_return(&self) -> Option<Self> {
        let kind = match self.kind {
            MessageKind::Transfer | MessageKind::TransferWithMemo(_) => MessageKind::Return,
            MessageKind::Offer { offer, .. } => MessageKind::Settlement {
                offer,
                outcome: NoticeKind::OfferReturned,
            },
            MessageKind::Cancellation { offer, nonce } => {
                MessageKind::MissedCancellation { offer, nonce }
            }
            MessageKind::Return
            | MessageKind::MissedCancellation { .. }
            | MessageKind::Settlement { .. } => return None,
        };
        Some(Self {
            from_account: self.to_account,
            to_account: self.from_account,
            kind,
            assets: self.assets.clone(),
        })
    }
}
