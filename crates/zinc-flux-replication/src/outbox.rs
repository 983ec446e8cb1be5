//! Packs all messages for one peer into one packet, so that a burst costs one write.
//!
//! A packet is a sequence of `[channel: u8][length: u32, little-endian][payload]`. The last payload is
//! the sender's [`FormatVersions`] and the CRC-32 of all preceding bytes. Later releases must keep this
//! framing, which lets earlier ones recognize them. Concatenated packets form a valid packet.

use std::collections::VecDeque;
use std::io;

use bytes::Buf;
use rustc_hash::FxHashMap;
use zinc_flux_prefetch::prefetch_spare_capacity;

use crate::{FormatVersions, MessageError, NodeId};

/// The channel whose payloads belong to [`Replication::handle_message`](crate::Replication::handle_message).
pub const REPLICATION_CHANNEL: u8 = 0;
/// The size limit of a packet.
pub const MAX_PACKET_BYTES: usize = 1 << 30;
/// The size limit of an entry, an undivided snapshot or another payload.
pub const MAX_PAYLOAD_BYTES: usize = MAX_PACKET_BYTES - 2 * FULL_PACKET_BYTES;

/// A packet of at least this size takes no further message.
const FULL_PACKET_BYTES: usize = 1 << 20;
const INITIAL_PACKET_CAPACITY: usize = 1000;
/// The limits on the buffers that are kept for later packets.
const MAX_SPARE_BUFFER_COUNT: usize = 2;
const MAX_SPARE_BUFFER_BYTES: usize = FULL_PACKET_BYTES;
const HEADER_BYTES: usize = 5;
const CHECKSUM_CHANNEL: u8 = u8::MAX;
const CHECKSUM_BYTES: usize = 4;

/// Outbound packets, in the order of their first message.
#[derive(Debug, Default)]
pub struct Outbox {
    /// The versions that each packet states.
    pub(crate) versions: FormatVersions,
    packets: VecDeque<(NodeId, Vec<u8>)>,
    /// For each peer, the number of its open packet, counted from the first packet ever pushed.
    open_packets: FxHashMap<NodeId, usize>,
    popped_count: usize,
    /// Empty buffers, in order of increasing capacity.
    spare_buffers: Vec<Vec<u8>>,
}

impl Outbox {
    /// Adds a message for `peer`. `encode` appends the payload to the buffer that it is given.
    pub fn push(&mut self, peer: NodeId, channel: u8, encode: impl FnOnce(&mut Vec<u8>)) {
        let number = *self.open_packets.entry(peer).or_insert_with(|| {
            let buffer = (self.spare_buffers.pop())
                .unwrap_or_else(|| Vec::with_capacity(INITIAL_PACKET_CAPACITY));
            self.packets.push_back((peer, buffer));
            self.popped_count + self.packets.len() - 1
        });
        let packet = &mut self.packets[number - self.popped_count].1;
        packet.extend_from_slice(&[channel, 0, 0, 0, 0]);
        let start = packet.len();
        encode(packet);
        let length = u32::try_from(packet.len() - start).expect("a payload is below 4 GiB");
        packet[start - 4..start].copy_from_slice(&length.to_le_bytes());
        prefetch_spare_capacity(packet, length as usize);
        if packet.len() >= FULL_PACKET_BYTES {
            self.open_packets.remove(&peer);
        }
    }

    /// Makes a packet for `peer` due, which states this node's versions even if it has no message.
    pub fn push_versions(&mut self, peer: NodeId) {
        if !self.open_packets.contains_key(&peer) {
            self.packets.push_back((peer, Vec::new()));
        }
    }

    /// Offers the memory of a sent packet, so that a later one need not grow a new buffer.
    pub fn reuse_buffer(&mut self, mut buffer: Vec<u8>) {
        if buffer.capacity() > MAX_SPARE_BUFFER_BYTES {
            return;
        }
        buffer.clear();
        self.spare_buffers.push(buffer);
        self.spare_buffers.sort_unstable_by_key(Vec::capacity);
        if self.spare_buffers.len() > MAX_SPARE_BUFFER_COUNT {
            self.spare_buffers.remove(0);
        }
    }

    /// Removes the oldest packet.
    pub fn pop(&mut self) -> Option<(NodeId, Vec<u8>)> {
        let (peer, mut packet) = self.packets.pop_front()?;
        if self.open_packets.get(&peer) == Some(&self.popped_count) {
            self.open_packets.remove(&peer);
        }
        self.popped_count += 1;
        let FormatVersions { active, supported } = self.versions;
        packet.extend_from_slice(&[CHECKSUM_CHANNEL, 6, 0, 0, 0, active, supported]);
        let checksum = crc32fast::hash(&packet);
        packet.extend_from_slice(&checksum.to_le_bytes());
        Some((peer, packet))
    }

    /// Checks that `packet` is as an outbox built it. TLS does not cover either node's memory, and a
    /// follower that logs a damaged entry cannot apply it. Returns the sender's versions.
    pub fn verify_packet(packet: &[u8]) -> Result<FormatVersions, MessageError> {
        let (mut verified_bytes, mut offset, mut versions) = (0, 0, FormatVersions::default());
        for message in split_messages(packet) {
            let (channel, payload) = message?;
            let end_offset = offset + HEADER_BYTES + payload.len();
            if channel == CHECKSUM_CHANNEL {
                let Some((&[active, supported], checksum)) = payload.split_first_chunk() else {
                    break;
                };
                let covered_bytes = &packet[verified_bytes..end_offset - CHECKSUM_BYTES];
                if checksum != crc32fast::hash(covered_bytes).to_le_bytes() {
                    break;
                }
                versions.active = versions.active.max(active);
                versions.supported = versions.supported.max(supported);
                verified_bytes = end_offset;
            }
            offset = end_offset;
        }
        let packet_bytes = packet.len();
        (verified_bytes == packet_bytes && packet_bytes > 0)
            .then_some(versions)
            .ok_or(MessageError::ChecksumMismatch { packet_bytes })
    }
}

/// Appends to a packet. It leaves room behind a large part, which the checksum would otherwise copy again.
pub(crate) struct PacketWriter<'a>(pub &'a mut Vec<u8>);

impl io::Write for PacketWriter<'_> {
    #[inline]
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.write_all(data).map(|()| data.len())
    }

    #[inline]
    fn write_all(&mut self, data: &[u8]) -> io::Result<()> {
        if data.len() >= FULL_PACKET_BYTES {
            self.0.reserve(data.len() + FULL_PACKET_BYTES);
        }
        self.0.extend_from_slice(data);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Iterates over the `(channel, payload)` pairs of `packet`, ending at the first error.
pub fn split_packet(
    packet: &[u8],
) -> impl Iterator<Item = Result<(u8, &[u8]), MessageError>> + Clone {
    split_messages(packet).filter(|message| !matches!(message, Ok((CHECKSUM_CHANNEL, _))))
}

fn split_messages(
    mut packet: &[u8],
) -> impl Iterator<Item = Result<(u8, &[u8]), MessageError>> + Clone {
    std::iter::from_fn(move || {
        let remaining_bytes = packet.len();
        let channel = packet.try_get_u8().ok()?;
        match packet.try_get_u32_le() {
            Ok(length) if length as usize <= remaining_bytes - HEADER_BYTES => {
                Some(Ok((channel, packet.split_off(..length as usize)?)))
            }
            _ => {
                packet = &[];
                Some(Err(MessageError::TruncatedPacket { remaining_bytes }))
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pop_messages(outbox: &mut Outbox) -> (u32, Vec<(u8, usize)>) {
        let (peer, packet) = outbox.pop().unwrap();
        let messages = split_packet(&packet).map(Result::unwrap);
        (
            peer.0,
            messages
                .map(|(channel, payload)| (channel, payload.len()))
                .collect(),
        )
    }

    #[test]
    fn packs_messages_by_peer_and_closes_full_packets() {
        let mut outbox = Outbox::default();
        for (peer, channel, length) in [(1, 0, 3), (2, 1, 0), (1, 2, FULL_PACKET_BYTES), (1, 3, 4)]
        {
            outbox.push(NodeId(peer), channel, |buffer| {
                buffer.resize(buffer.len() + length, 7)
            });
        }
        assert_eq!(
            pop_messages(&mut outbox),
            (1, vec![(0, 3), (2, FULL_PACKET_BYTES)])
        );
        outbox.push(NodeId(1), 4, |buffer| buffer.push(1));
        assert_eq!(pop_messages(&mut outbox), (2, vec![(1, 0)]));
        assert_eq!(pop_messages(&mut outbox), (1, vec![(3, 4), (4, 1)]));
        assert!(outbox.pop().is_none());
    }

    #[test]
    fn reuses_the_largest_buffers_within_the_limits() {
        let mut outbox = Outbox::default();
        for length in [3000, 4000, MAX_SPARE_BUFFER_BYTES + 1, 2000] {
            outbox.reuse_buffer(vec![9; length]);
        }
        for peer in 0..3 {
            outbox.push(NodeId(peer), 1, |buffer| buffer.push(7));
        }
        for expected_capacity in [4000, 3000, INITIAL_PACKET_CAPACITY] {
            let (_, packet) = outbox.pop().unwrap();
            assert_eq!(packet[..6], [1, 1, 0, 0, 0, 7]);
            assert_eq!(packet.capacity(), expected_capacity);
        }
    }

    #[test]
    fn verifies_concatenated_packets_and_rejects_every_changed_bit() {
        let mut outbox = Outbox::default();
        outbox.push(NodeId(0), 1, |buffer| buffer.extend([7, 8, 9]));
        let packet = outbox.pop().unwrap().1.repeat(2);
        Outbox::verify_packet(&packet).unwrap();
        for bit in 0..8 * packet.len() {
            let mut damaged_packet = packet.clone();
            damaged_packet[bit / 8] ^= 1 << (bit % 8);
            assert!(Outbox::verify_packet(&damaged_packet).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn rejects_every_truncation() {
        let packet = [1, 2, 0, 0, 0, 8, 9];
        for length in 1..packet.len() {
            let results: Vec<_> = split_packet(&packet[..length]).collect();
            assert!(matches!(results[..], [Err(_)]), "length {length}");
        }
    }
}
