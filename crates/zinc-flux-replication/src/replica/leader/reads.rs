//! Linearizable reads, which share rounds of heartbeats that confirm the leadership.

use std::collections::VecDeque;

use bytes::Bytes;
use raft::eraftpb::{Message, MessageType};

use crate::context::Context;
use crate::message::build_entry;
use crate::replica::consensus::Consensus;
use crate::{GroupEvent, LogId};

#[derive(Debug, Default)]
pub(in crate::replica) struct ReadQueue {
    /// The tokens that will share the next round.
    new_tokens: Vec<u64>,
    /// The tokens of each started round, oldest first, like `raft`'s read states.
    rounds: VecDeque<Vec<u64>>,
    round_count: u64,
}

impl ReadQueue {
    pub fn add_read(&mut self, token: u64) {
        self.new_tokens.push(token);
    }

    /// Starts a round for the new reads, and delivers those that are confirmed and applied.
    pub fn advance(&mut self, context: &mut Context, consensus: &mut Consensus) {
        if !self.new_tokens.is_empty() {
            self.rounds.push_back(std::mem::take(&mut self.new_tokens));
            self.round_count += 1;
            let round = Bytes::copy_from_slice(&self.round_count.to_le_bytes());
            consensus.step_raft(Message {
                msg_type: MessageType::MsgReadIndex,
                entries: vec![build_entry(LogId::default(), false, round)].into(),
                ..Message::default()
            });
        }
        let (group, raft) = (consensus.group, &mut consensus.raft);
        let states = raft.read_states.iter();
        let ready_count = (states.take_while(|state| state.index <= raft.raft_log.applied)).count();
        raft.read_states.drain(..ready_count);
        for token in self.rounds.drain(..ready_count).flatten() {
            (context.events).push_back(GroupEvent::ReadReady { group, token });
        }
    }
}
