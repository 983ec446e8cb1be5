//! The messages that a region holds until their account can take them or its region is known.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::message::Message;
use crate::AccountId;

/// The addressee of a held message, and a number that increases in order of arrival.
pub(crate) type MessageKey = (AccountId, u64);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HeldMessages {
    messages: BTreeMap<MessageKey, Message>,
    pub last_number: u64,
    #[serde(skip)]
    byte_count: usize,
}

impl HeldMessages {
    pub fn get_messages(&self) -> &BTreeMap<MessageKey, Message> {
        &self.messages
    }

    /// Iterates over the keys of the messages to `account`, oldest first.
    pub fn list_keys(&self, account: AccountId) -> impl DoubleEndedIterator<Item = MessageKey> {
        (self.messages.range((account, 0)..=(account, u64::MAX))).map(|(&key, _)| key)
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
