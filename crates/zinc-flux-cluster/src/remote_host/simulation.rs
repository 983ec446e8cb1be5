//! Lets a simulation run a host of a later release, and one whose memory is faulty.

use zinc_flux_ledger::InputTags;
use zinc_flux_replication::{NodeId, Outbox};

use super::HostCore;
use crate::message::host::{
    HolderMessage, HostMessage, decode_session_packet, push_session_message,
};

/// A record on its way to a storage node.
#[doc(hidden)]
pub struct EditedRecord {
    pub bytes: Vec<u8>,
    /// Whether the checksum is computed from the edited `bytes`.
    pub has_checksum: bool,
    /// Whether it keeps the tags of its input.
    pub has_tags: bool,
}

#[doc(hidden)]
impl HostCore {
    /// Sets the latest format that later sessions declare.
    pub fn set_max_format_version(&mut self, version: u8) {
        self.max_format_version = version;
    }

    /// Calls `edit` for the first record in `packet`, which a host has produced. Returns whether there is one.
    pub fn edit_first_record(packet: &mut Vec<u8>, edit: impl FnOnce(&mut EditedRecord)) -> bool {
        let mut messages: Vec<HostMessage> =
            decode_session_packet(packet).expect("the packet is intact");
        let Some(append) = messages.iter_mut().find_map(|message| match message {
            HostMessage::Lease {
                message: HolderMessage::Append(append),
                ..
            } => Some(append),
            _ => None,
        }) else {
            return false;
        };
        let mut record = EditedRecord {
            bytes: append.record.to_vec(),
            has_checksum: true,
            has_tags: true,
        };
        edit(&mut record);
        if record.has_checksum {
            append.checksum = crc32fast::hash(&record.bytes);
        }
        if !record.has_tags {
            append.tags = InputTags::default();
        }
        append.record = record.bytes.into();
        let mut outbox = Outbox::default();
        for message in &messages {
            push_session_message(&mut outbox, NodeId(0), message);
        }
        *packet = Vec::from_iter(std::iter::from_fn(|| outbox.pop()).flat_map(|(_, part)| part));
        true
    }
}
