//! The messages that a region holds until their account can take them or its region is known.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::message::Message;
use crate::{AccountId, RegionId};

/// The addressee of a held message, and a number that increases in order of arrival.
pub(crate) type MessageKey = (AccountId, u64);

/// A resumable pass over the held messages of one account.
#[derive(Clone, Copy, Debug)]
pub struct MessageScan {
    /// The first and last number of the messages that an interrupted pass has yet to examine. A pass
    /// excludes the messages that are held after its start, such as a cancellation that it repeats.
    pub cursor: Option<(u64, u64)>,
    /// How many more messages may be examined before the pass is interrupted.
    pub remaining_count: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HeldMessages {
    messages: BTreeMap<MessageKey, Message>,
    pub last_number: u64,
    #[serde(skip)]
    byte_count: usize,
    /// Whether a merge of accounts has added messages that the leader has yet to route.
    #[serde(skip)]
    pub has_unrouted_refunds: bool,
    /// In a leader, the region in which the addressee of a new settlement made its offer.
    #[serde(skip)]
    pub region_hints: BTreeMap<AccountId, RegionId>,
}

impl HeldMessages {
    pub fn get_messages(&self) -> &BTreeMap<MessageKey, Message> {
        &self.messages
    }

    /// Iterates over the keys of the messages to `account` from `first_number` on, oldest first.
    pub fn list_keys(
        &self,
        account: AccountId,
        first_number: u64,
    ) -> impl DoubleEndedIterator<Item = MessageKey> {
        (self
            .messages
            .range((account, first_number)..=(account, u64::MAX)))
        .map(|(&key, _)| key)
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn recount_bytes(&mut self) {
        self.byte_count = self.messages.values().map(Message::measure_bytes).sum();
    }

    pub fn push(&mut self, message: Message) -> MessageKey {
        self.last_number = self.last_number.wrapping_add(1);
        let key = (message.to_account, self.last_number);
        self.insert(key, message);
        key
    }

    /// Reverts the latest [`push`](Self::push), which returned `key`.
    pub fn revert_push(&mut self, key: MessageKey) {
        self.remove(key);
        self.last_number = self.last_number.wrapping_sub(1);
    }

    pub fn insert(&mut self, key: MessageKey, message: Message) {
        self.byte_count += message.measure_bytes();
        self.messages.insert(key, message);
    }

    pub fn remove(&mut self, key: MessageKey) -> Option<Message> {
        (self.messages.remove(&key)).inspect(|message| self.byte_count -= message.measure_bytes())
    }
}
