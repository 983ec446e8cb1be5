//! Holds the packets that a [`PacketFilter`] delays.
//!
//! Invariant: packets with equal delays keep their order.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_replication::NodeId;

use crate::PacketFilter;

/// Further packets are dropped while this many bytes are delayed.
const MAX_DELAYED_BYTES: usize = 256 << 20;

pub(super) struct DelayQueue {
    pub filter: Box<dyn PacketFilter>,
    /// Keyed by due time and sequence number.
    packets: BTreeMap<(Duration, u64), (NodeId, Vec<u8>)>,
    byte_count: usize,
    next_sequence: u64,
    delays: Vec<Duration>,
}

impl DelayQueue {
    pub fn new(filter: Box<dyn PacketFilter>) -> Self {
        Self {
            filter,
            packets: BTreeMap::new(),
            byte_count: 0,
            next_sequence: 0,
            delays: Vec::new(),
        }
    }

    pub fn push(&mut self, now: Duration, peer_id: NodeId, mut packet: Vec<u8>) {
        if self.byte_count >= MAX_DELAYED_BYTES {
            return;
        }
        self.filter
            .filter_packet(peer_id, &mut packet, &mut self.delays);
        let copies = std::iter::repeat_n(packet, self.delays.len());
        for (delay, copy) in self.delays.drain(..).zip(copies) {
            self.byte_count += copy.len();
            self.packets
                .insert((now + delay, self.next_sequence), (peer_id, copy));
            self.next_sequence += 1;
        }
    }

    pub fn pop_due(&mut self, now: Duration) -> Option<(NodeId, Vec<u8>)> {
        let (peer_id, packet) = self
            .packets
            .first_entry()
            .filter(|entry| entry.key().0 <= now)?
            .remove();
        self.byte_count -= packet.len();
        Some((peer_id, packet))
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.packets
            .first_key_value()
            .map(|(&(due_time, _), _)| due_time)
    }
}
