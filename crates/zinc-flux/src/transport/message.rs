//! The messages inside a peer connection's TLS stream.
//!
//! A message is a little-endian `u32` header and a payload. The header's highest bit marks a
//! [`Control`] message, and its other bits are the payload's length.
//!
//! Invariant: the decoder allocates in proportion to the bytes received, not the length declared.

use std::ops::RangeInclusive;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use zinc_flux_ledger::WorldId;
use zinc_flux_replication::{LogId, MAX_PACKET_BYTES, NodeId};

use super::error::ConnectionError;

/// The wire format versions that this build can read and write. Any change of a peer message
/// or of a replicated record needs a new version.
pub(super) const WIRE_VERSIONS: RangeInclusive<u32> = 5..=5;
pub(super) const HEADER_BYTES: usize = 4;

const MAX_CONTROL_BYTES: usize = 1024;
/// The limit of a host's first packet, which holds its token.
const MAX_OPENING_PACKET_BYTES: usize = 64 << 10;
const MAX_PREALLOCATED_BYTES: usize = 1 << 20;
/// Each growth copies the payload under the node's lock, so a message of 32 MiB needs only one.
const GROWTH_FACTOR: usize = 32;
const CONTROL_FLAG: u32 = 1 << 31;

/// The first message in each direction. Later versions may only append fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Hello {
    pub versions: RangeInclusive<u32>,
    pub world_id: WorldId,
    pub node_id: NodeId,
    /// Distinguishes processes that use the same `node_id`.
    pub boot_id: u64,
    /// Orders the connections of two processes. The node with the lower ID assigns it.
    pub generation: u64,
}

/// A message of the transport itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Control {
    Hello(Hello),
    /// Explains why the sender closes the connection.
    Refusal(String),
    Ping,
    Pong,
    /// Announces that the connection will close although its sender keeps running.
    Retire,
    /// Refuses a removed node. It carries the sender's access version.
    Removal(LogId),
    /// Refuses a node of a world that the sender's world succeeds.
    Succession,
    /// A remote host's first message, in place of a hello, with its wire versions.
    OpenSession(RangeInclusive<u32>),
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Message {
    Control(Control),
    Packet(Bytes),
}

/// An encoded message, of which `written_bytes` have been passed to TLS.
pub(super) struct OutboundMessage {
    header: [u8; HEADER_BYTES],
    pub payload: Vec<u8>,
    pub written_bytes: usize,
}

impl OutboundMessage {
    /// Wraps a packet of at most [`MAX_PACKET_BYTES`].
    pub fn from_packet(payload: Vec<u8>) -> Self {
        Self {
            header: (payload.len() as u32).to_le_bytes(),
            payload,
            written_bytes: 0,
        }
    }

    pub fn from_control(control: &Control) -> Self {
        let payload = postcard::to_stdvec(control).expect("a control message has a known length");
        Self {
            header: (payload.len() as u32 | CONTROL_FLAG).to_le_bytes(),
            payload,
            written_bytes: 0,
        }
    }

    /// Returns the unwritten parts of the header and the payload.
    pub fn get_remainder(&self) -> [&[u8]; 2] {
        let header_offset = self.written_bytes.min(HEADER_BYTES);
        [
            &self.header[header_offset..],
            &self.payload[self.written_bytes - header_offset..],
        ]
    }

    pub fn is_written(&self) -> bool {
        self.written_bytes == HEADER_BYTES + self.payload.len()
    }
}

/// Reassembles messages from a stream that is split at arbitrary offsets.
#[derive(Default)]
pub(super) struct MessageDecoder {
    header: BytesMut,
    payload: BytesMut,
    /// It rises when the sender has introduced itself.
    pub max_packet_bytes: usize,
}

impl MessageDecoder {
    /// Consumes `input` and appends the messages that it completes. `spare_buffer` passes the memory
    /// of one message to the next, which can use it if the earlier one has been dropped.
    pub fn decode(
        &mut self,
        mut input: &[u8],
        spare_buffer: &mut BytesMut,
        messages: &mut Vec<Message>,
    ) -> Result<(), ConnectionError> {
        while fill_buffer(&mut self.header, HEADER_BYTES, &mut input) {
            let header =
                u32::from_le_bytes(self.header[..].try_into().expect("the header is complete"));
            let is_control = header & CONTROL_FLAG != 0;
            let length = (header & !CONTROL_FLAG) as usize;
            let max_length = if is_control {
                MAX_CONTROL_BYTES
            } else {
                self.max_packet_bytes.max(MAX_CONTROL_BYTES)
            };
            if length > max_length {
                return Err(ConnectionError::OversizedMessage { length, max_length });
            }
            if self.payload.capacity() == 0 {
                let capacity = length.min(MAX_PREALLOCATED_BYTES);
                self.payload = if spare_buffer.try_reclaim(capacity) {
                    std::mem::take(spare_buffer)
                } else {
                    BytesMut::with_capacity(capacity)
                };
            }
            let received_bytes = self.payload.len();
            if received_bytes + input.len() > self.payload.capacity() {
                let capacity = length.min(received_bytes * GROWTH_FACTOR);
                self.payload.reserve(capacity - received_bytes);
            }
            if !fill_buffer(&mut self.payload, length, &mut input) {
                break;
            }
            self.header.clear();
            let mut buffer = std::mem::take(&mut self.payload);
            let payload = buffer.split();
            if length <= MAX_PREALLOCATED_BYTES {
                *spare_buffer = buffer;
            }
            messages.push(if is_control {
                let control = postcard::from_bytes(&payload)?;
                match control {
                    Control::Hello(_) => self.max_packet_bytes = MAX_PACKET_BYTES,
                    Control::OpenSession(_) => self.max_packet_bytes = MAX_OPENING_PACKET_BYTES,
                    _ => {}
                }
                Message::Control(control)
            } else {
                Message::Packet(payload.into())
            });
        }
        Ok(())
    }

    pub fn has_partial_message(&self) -> bool {
        !self.payload.is_empty()
    }
}

/// Moves bytes from `input` to `buffer`, and returns whether `buffer` has reached `length`.
fn fill_buffer(buffer: &mut BytesMut, length: usize, input: &mut &[u8]) -> bool {
    let (head, tail) = input.split_at(input.len().min(length - buffer.len()));
    buffer.extend_from_slice(head);
    *input = tail;
    buffer.len() == length
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn build_hello() -> Control {
        Control::Hello(Hello {
            versions: WIRE_VERSIONS,
            world_id: WorldId(1),
            node_id: NodeId(2),
            boot_id: 3,
            generation: 4,
        })
    }

    #[test]
    fn refuses_large_packet_before_hello() {
        let error = MessageDecoder::default()
            .decode(
                &2000u32.to_le_bytes(),
                &mut BytesMut::new(),
                &mut Vec::new(),
            )
            .unwrap_err();
        assert_eq!(
            error.to_string(),
            "message length 2000 exceeds max_length 1024"
        );
    }

    #[test]
    fn reuses_memory_only_after_its_packet_is_dropped() {
        let mut decoder = MessageDecoder {
            max_packet_bytes: MAX_PACKET_BYTES,
            ..MessageDecoder::default()
        };
        let mut spare_buffer = BytesMut::new();
        let mut decode_packet = |payload: Vec<u8>| {
            let input = OutboundMessage::from_packet(payload)
                .get_remainder()
                .concat();
            let mut messages = Vec::new();
            decoder
                .decode(&input, &mut spare_buffer, &mut messages)
                .unwrap();
            match messages.pop() {
                Some(Message::Packet(packet)) => packet,
                message => panic!("message is {message:?}"),
            }
        };
        let first_packet = decode_packet(vec![1; 5000]);
        let second_address = decode_packet(vec![2; 5000]).as_ptr();
        let third_packet = decode_packet(vec![3; 10]);
        assert_eq!(third_packet.as_ptr(), second_address);
        assert_eq!([first_packet, third_packet], [vec![1; 5000], vec![3; 10]]);
    }

    proptest! {
        #[test]
        fn reassembles_messages_from_any_chunks(packets in vec(vec(any::<u8>(), 0..2000), 0..5), chunk_bytes in 1..3000usize) {
            let mut stream = OutboundMessage::from_control(&build_hello()).get_remainder().concat();
            let mut expected = vec![Message::Control(build_hello())];
            for packet in packets {
                stream.extend(OutboundMessage::from_packet(packet.clone()).get_remainder().concat());
                expected.push(Message::Packet(packet.into()));
            }
            let (mut decoder, mut messages) = (MessageDecoder::default(), Vec::new());
            let mut spare_buffer = BytesMut::new();
            for chunk in stream.chunks(chunk_bytes) {
                decoder.decode(chunk, &mut spare_buffer, &mut messages).unwrap();
            }
            prop_assert_eq!(messages, expected);
        }

        #[test]
        fn bounds_allocation_for_arbitrary_input(input in vec(any::<u8>(), 0..64)) {
            let mut decoder = MessageDecoder { max_packet_bytes: MAX_PACKET_BYTES, ..MessageDecoder::default() };
            let _ = decoder.decode(&input, &mut BytesMut::new(), &mut Vec::new());
            prop_assert!(decoder.payload.capacity() <= MAX_PREALLOCATED_BYTES);
        }
    }
}
