//! The packets that a session has yet to write.
//!
//! Invariant: packets leave in order, also under a [`PacketFilter`]. As in TCP, a packet that the filter
//! drops is sent again, and delays those behind it.

use std::collections::VecDeque;
use std::time::Duration;

use zinc_flux_replication::{MAX_PACKET_BYTES, NodeId};

use crate::PacketFilter;

/// A queue that holds this many bytes closes its session.
pub(super) const MAX_QUEUED_BYTES: usize = 256 << 20;
pub(super) const RETRANSMISSION_DELAY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct SessionQueue {
    /// Each packet, after the time from which it may be written.
    packets: VecDeque<(Duration, Vec<u8>)>,
    byte_count: usize,
    /// The number of packets at the end of `packets` that have not passed a filter.
    unfiltered_count: usize,
    /// When the first of them is filtered again.
    retransmission_time: Duration,
}

impl SessionQueue {
    /// Appends `packet`, or returns `false` if the queue is full or the packet is oversized.
    pub fn push(&mut self, mut packet: Vec<u8>) -> bool {
        let has_capacity = self.byte_count < MAX_QUEUED_BYTES && packet.len() <= MAX_PACKET_BYTES;
        if has_capacity {
            // A small packet may have a large reused buffer, which would fill the queue early.
            if !self.packets.is_empty() {
                packet.shrink_to_fit();
            }
            self.byte_count += packet.capacity();
            self.packets.push_back((Duration::ZERO, packet));
            self.unfiltered_count += 1;
        }
        has_capacity
    }

    /// Passes the new packets through `filter`, and returns when the queue must be served next.
    pub fn delay_packets(
        &mut self,
        now: Duration,
        peer_id: NodeId,
        filter: &mut dyn PacketFilter,
    ) -> Option<Duration> {
        let start_index = self.packets.len() - self.unfiltered_count;
        for (due_time, packet) in self.packets.range_mut(start_index..) {
            *due_time = Duration::MAX;
            if now < self.retransmission_time {
                continue;
            }
            let mut delays = Vec::new();
            self.byte_count -= packet.capacity();
            filter.filter_packet(peer_id, packet, &mut delays);
            self.byte_count += packet.capacity();
            match delays.into_iter().min() {
                Some(delay) => {
                    *due_time = now + delay;
                    self.unfiltered_count -= 1;
                }
                None => self.retransmission_time = now + RETRANSMISSION_DELAY,
            }
        }
        let mut due_times = self.packets.iter().map(|&(due_time, _)| due_time);
        let due_time = due_times.find(|&due_time| due_time > now)?;
        Some(match self.unfiltered_count {
            0 => due_time,
            _ => due_time.min(self.retransmission_time),
        })
    }

    pub fn pop(&mut self, now: Duration) -> Option<Vec<u8>> {
        self.packets.front().filter(|(time, _)| *time <= now)?;
        let (_, packet) = self.packets.pop_front()?;
        self.byte_count -= packet.capacity();
        self.unfiltered_count = self.unfiltered_count.min(self.packets.len());
        Some(packet)
    }

    pub fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }
}
