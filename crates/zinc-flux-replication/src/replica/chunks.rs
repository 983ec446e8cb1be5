//! Transfers a snapshot that exceeds a packet, as chunks of its encoded Raft message.
//!
//! Invariant: one chunk is in flight at a time, so the transport's queue does not overflow. A lost
//! chunk is a lost snapshot, which the leader sends again.

use std::time::Duration;

use bytes::Bytes;

use super::consensus::Consensus;
use crate::context::Context;
use crate::membership::Member;
use crate::message::{ChunkPosition, ReplicaMessage, encode_value};

const MAX_CHUNK_BYTES: usize = 4 << 20;
/// The time without progress after which a receiver frees an incomplete snapshot.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct ChunkSender {
    next_position: ChunkPosition,
    remaining_data: Bytes,
}

impl ChunkSender {
    pub fn new(context: &mut Context, message: &ReplicaMessage) -> Self {
        Self {
            next_position: ChunkPosition {
                transfer_id: context.random.u64(..),
                index: 0,
            },
            remaining_data: encode_value(message),
        }
    }

    pub fn get_next_position(&self) -> ChunkPosition {
        self.next_position
    }

    /// Returns the sender again, unless the chunk was the last.
    pub fn send_chunk(
        mut self: Box<Self>,
        context: &mut Context,
        consensus: &Consensus,
        receiver: Member,
    ) -> Option<Box<Self>> {
        let max_bytes = MAX_CHUNK_BYTES.min(context.config.max_whole_snapshot_bytes);
        let data = (self.remaining_data).split_to(max_bytes.min(self.remaining_data.len()));
        let is_last = self.remaining_data.is_empty();
        let message = ReplicaMessage::SnapshotChunk {
            position: self.next_position,
            is_last,
            data,
        };
        consensus.send_message(context, 0, receiver, message);
        self.next_position.index += 1;
        (!is_last).then_some(self)
    }
}

struct PartialMessage {
    sender: Member,
    next_position: ChunkPosition,
    chunk_time: Duration,
    data: Vec<u8>,
}

#[derive(Default)]
pub(super) struct ChunkReceiver {
    message: Option<Box<PartialMessage>>,
}

impl ChunkReceiver {
    /// Appends `data` if it starts or continues a message, and then returns the next position.
    pub fn append_chunk(
        &mut self,
        now: Duration,
        sender: Member,
        position: ChunkPosition,
        data: &[u8],
    ) -> Option<ChunkPosition> {
        if position.index == 0 {
            (self.message)
                .take_if(|message| message.next_position.transfer_id != position.transfer_id);
            self.message.get_or_insert_with(|| {
                Box::new(PartialMessage {
                    sender,
                    next_position: position,
                    chunk_time: now,
                    data: Vec::new(),
                })
            });
        }
        let message =
            (self.message.as_mut()).filter(|message| message.next_position == position)?;
        message.data.extend_from_slice(data);
        message.next_position.index += 1;
        message.chunk_time = now;
        Some(message.next_position)
    }

    pub fn has_partial_message(&self) -> bool {
        self.message.is_some()
    }

    pub fn take_data(&mut self) -> Vec<u8> {
        (self.message.take()).map_or_else(Vec::new, |message| message.data)
    }

    pub fn drop_stalled_message(&mut self, context: &Context) {
        let start_time = context.now.saturating_sub(RECEIVE_TIMEOUT);
        self.message.take_if(|message| {
            message.chunk_time < start_time
                && !(context.peers).has_slow_packet_since(message.sender.node, start_time)
        });
    }
}
