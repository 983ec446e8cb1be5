//! Lets a simulation run a host of a later release, one whose memory is faulty, and one without threads.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use zinc_flux_ledger::{AccountState, AccountTable, InputTags, RegionId};
use zinc_flux_replication::{NodeId, Outbox};

use super::{HostCore, StateQuery, StateReader};
use crate::NodeCore;
use crate::message::get_group_id;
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
        self.context.hello.max_format_version = version;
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

/// Answers at once, from the committed accounts that storage leaders have had. A simulation cannot let a
/// host block while the storage nodes run.
#[doc(hidden)]
#[derive(Default)]
pub struct SimulatedStateReader {
    /// The latest accounts of each region, with their log index.
    tables: Mutex<BTreeMap<RegionId, (u64, AccountTable)>>,
}

impl SimulatedStateReader {
    /// Call it before a host gets the packets of `core`.
    pub fn observe_node(&self, core: &NodeCore) {
        let mut tables = self.tables.lock().unwrap_or_else(PoisonError::into_inner);
        for region in core.get_region_ids() {
            if core.get_replication().is_leader(get_group_id(region))
                && let Some(state) = core.get_region_state(region)
                && tables
                    .get(&region)
                    .is_none_or(|(index, _)| *index <= state.get_applied_index())
            {
                let table = (state.get_applied_index(), state.get_accounts().clone());
                tables.insert(region, table);
            }
        }
    }
}

impl StateReader for SimulatedStateReader {
    fn read_states(&self, query: StateQuery) -> Result<Vec<AccountState>, String> {
        let tables = self.tables.lock().unwrap_or_else(PoisonError::into_inner);
        let (_, table) = tables
            .get(&query.region)
            .ok_or("no storage node has led the region")?;
        let states = query.accounts.iter().map(|&id| {
            (table.peek(id)).map_or(Ok(Default::default()), |account| account.state.load_copy())
        });
        (states.collect::<Result<_, _>>()).map_err(|error| error.to_string())
    }
}
