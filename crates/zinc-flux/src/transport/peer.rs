//! What the transport keeps about a peer across its connections.
//!
//! Invariant: the packet queue is bounded, and no method blocks, name resolution included.

use std::collections::VecDeque;
use std::time::Duration;

use mio::Token;
use zinc_flux_cluster::has_group_traffic;
use zinc_flux_replication::MAX_PACKET_BYTES;

use super::error::ConnectionError;
use super::message::HEADER_BYTES;
use super::resolver::Resolver;

/// A queue that holds this many bytes drops further packets. The protocols retransmit.
pub(super) const MAX_QUEUED_BYTES: usize = 16 << 20;
const MAX_INSPECTED_PACKET_COUNT: usize = 64;
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(250);
/// The delay after a refusal, which only an operator can resolve.
const REFUSAL_RECONNECT_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Peer {
    /// The connection that carries packets.
    pub active_token: Option<Token>,
    /// The outbound connection that is not yet established.
    pub dial_token: Option<Token>,
    /// The latest attempt that has continued after its timeout, beside later ones. It may have closed.
    pub extended_dial_token: Option<Token>,
    /// The earliest time of the next connection attempt.
    pub next_dial_time: Duration,
    pub failed_dial_count: u32,
    /// Whether the latest connection attempt has timed out.
    pub has_dial_timed_out: bool,
    /// The length of `queue` when the latest connection attempt began.
    pub dial_packet_count: usize,
    /// Whether a failure to connect was logged since the last connection, and when the next may be.
    pub has_logged_failure: bool,
    pub next_warning_time: Duration,
    pub queue: PacketQueue,
    pub resolver: Resolver,
}

impl Peer {
    /// Discards the packets that `error` has outdated, and delays the next attempt with jitter.
    pub fn handle_dial_failure(
        &mut self,
        now: Duration,
        error: &ConnectionError,
        random: &mut fastrand::Rng,
    ) {
        let backoff = MIN_RECONNECT_DELAY * (1 << self.failed_dial_count.min(8));
        let (delay, discard_count) = match error {
            // The timeout was the backoff. Packets queued during it start the next attempt.
            ConnectionError::Timeout => (MIN_RECONNECT_DELAY, self.dial_packet_count),
            ConnectionError::Io(_) => (backoff.min(MAX_RECONNECT_DELAY), usize::MAX),
            _ => (REFUSAL_RECONNECT_DELAY, usize::MAX),
        };
        self.next_dial_time = now + delay.mul_f64(0.5 + random.f64() / 2.0);
        self.failed_dial_count = self.failed_dial_count.wrapping_add(1);
        self.has_dial_timed_out = matches!(error, ConnectionError::Timeout);
        self.resolver.skip_address();
        std::iter::from_fn(|| self.queue.pop())
            .take(discard_count)
            .for_each(drop);
    }
}

#[derive(Default)]
pub(super) struct PacketQueue {
    packets: VecDeque<Vec<u8>>,
    byte_count: usize,
}

impl PacketQueue {
    /// Appends `packet`, or returns `false` if the queue is full or the packet is oversized.
    pub fn push(&mut self, mut packet: Vec<u8>) -> bool {
        let has_capacity = self.byte_count < MAX_QUEUED_BYTES && packet.len() <= MAX_PACKET_BYTES;
        if has_capacity {
            // A small packet may have a large reused buffer, which would fill the queue early.
            if !self.packets.is_empty() {
                packet.shrink_to_fit();
            }
            self.byte_count += HEADER_BYTES + packet.capacity();
            self.packets.push_back(packet);
        }
        has_capacity
    }

    pub fn pop(&mut self) -> Option<Vec<u8>> {
        self.packets
            .pop_front()
            .inspect(|packet| self.byte_count -= HEADER_BYTES + packet.capacity())
    }

    /// Returns whether a commit or a border waits for one of the latest packets.
    pub fn is_urgent(&self) -> bool {
        (self.packets.iter().rev().take(MAX_INSPECTED_PACKET_COUNT))
            .any(|packet| has_group_traffic(packet))
    }

    pub fn len(&self) -> usize {
        self.packets.len()
    }

    pub fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_packets_in_large_buffers_do_not_fill_the_queue() {
        let mut queue = PacketQueue::default();
        assert!((0..100).all(|_| queue.push(Vec::with_capacity(MAX_QUEUED_BYTES / 16))));
    }

    #[test]
    fn timed_out_dial_keeps_later_packets_and_adds_no_backoff() {
        let mut peer = Peer {
            failed_dial_count: 9,
            dial_packet_count: 1,
            ..Peer::default()
        };
        assert!(peer.queue.push(vec![1]) && peer.queue.push(vec![2]));
        peer.handle_dial_failure(
            Duration::ZERO,
            &ConnectionError::Timeout,
            &mut fastrand::Rng::with_seed(1),
        );
        assert_eq!([peer.queue.pop(), peer.queue.pop()], [Some(vec![2]), None]);
        assert!(peer.next_dial_time <= MIN_RECONNECT_DELAY);
    }
}
