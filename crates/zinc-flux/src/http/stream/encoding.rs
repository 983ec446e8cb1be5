//! The two encodings of a stream: binary messages, and JSON Lines.

use zinc_flux_api::{COMMAND_STREAM_PROTOCOL, StreamReply, binary};

use super::parser::read_leading_region;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::http) enum StreamEncoding {
    Binary,
    JsonLines,
}

impl StreamEncoding {
    /// In order of preference.
    pub const ALL: [Self; 2] = [Self::Binary, Self::JsonLines];

    /// Returns the value of the `Upgrade` header.
    pub fn get_protocol(self) -> &'static str {
        match self {
            Self::Binary => binary::PROTOCOL,
            Self::JsonLines => COMMAND_STREAM_PROTOCOL,
        }
    }

    /// Returns whether `bytes` start with a whole message. Their first `old_byte_count` hold none.
    pub(super) fn has_message(self, bytes: &[u8], old_byte_count: usize) -> bool {
        match self {
            Self::Binary => binary::find_body(bytes).is_some(),
            Self::JsonLines => bytes[old_byte_count..].contains(&b'\n'),
        }
    }

    /// Removes the first message from `bytes` if it is whole, and returns its body. A ping's is empty.
    #[inline]
    pub(super) fn take_message<'a>(self, bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
        match self {
            Self::Binary => {
                let body = binary::find_body(bytes)?;
                *bytes = &bytes[binary::LENGTH_BYTES + body.len()..];
                Some(body)
            }
            Self::JsonLines => {
                let (line, rest) = bytes.split_at(memchr::memchr(b'\n', bytes)?);
                *bytes = &rest[1..];
                Some(if line.trim_ascii().is_empty() {
                    &[]
                } else {
                    line
                })
            }
        }
    }

    /// Returns the region of a command without decoding the rest of its `body`, if that is possible.
    #[inline]
    pub(super) fn read_region(self, body: &[u8]) -> Option<u32> {
        match self {
            Self::Binary => binary::read_command_region(body).ok(),
            Self::JsonLines => read_leading_region(body),
        }
    }

    pub(super) fn write_reply(self, reply: &StreamReply, output: &mut Vec<u8>) {
        match self {
            Self::Binary => binary::encode_reply(reply, output),
            Self::JsonLines => {
                serde_json::to_writer(&mut *output, reply).expect("API types serialize to JSON");
                output.push(b'\n');
            }
        }
    }
}
