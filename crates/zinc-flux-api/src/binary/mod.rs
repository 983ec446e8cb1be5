//! The binary encoding of the command stream, which `docs/command-stream.md` specifies.
//!
//! Invariant: a message decodes to the same [`Command`](crate::Command) or
//! [`StreamReply`](crate::StreamReply) as its JSON form. Decoding never panics, and allocates in
//! proportion to its input, apart from the bounded index ranges of a reply.

mod command;
mod field;
mod flat;
mod read;
mod reply;
mod subscription;
#[cfg(test)]
mod tests;

pub use command::{decode_command, encode_command, read_command_region};
pub use flat::decode_flat_command;
pub use read::{
    MAX_READ_BYTES, READ_PROTOCOL, READ_STREAM_PATH, ReadTarget, decode_account, decode_entry,
    decode_read, encode_account_reply, encode_entry_reply, encode_read, split_value_reply,
};
pub use reply::{decode_reply, encode_reply};
pub use subscription::{
    LiveRegion, SubscriptionDecoder, encode_region_problem, encode_region_values,
};

/// The value of the `Upgrade` header.
pub const PROTOCOL: &str = "zinc-flux-binary-commands";
/// Each message starts with the length of its body, in this many bytes.
pub const LENGTH_BYTES: usize = size_of::<u32>();
/// The message without a body: a ping, or its answer.
pub const PING: [u8; LENGTH_BYTES] = [0; LENGTH_BYTES];

/// Why the body of a message is malformed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the binary message is malformed: {0}")]
pub struct MessageError(Box<str>);

impl MessageError {
    #[cold]
    fn new(cause: impl ToString) -> Self {
        Self(cause.to_string().into())
    }
}

/// Returns the body length that the first message in `bytes` states, once its header has arrived.
#[inline]
pub fn read_body_length(bytes: &[u8]) -> Option<usize> {
    Some(u32::from_le_bytes(*bytes.first_chunk()?) as usize)
}

/// Returns the body of the first message in `bytes`, once it has arrived.
#[inline]
pub fn find_body(bytes: &[u8]) -> Option<&[u8]> {
    let length = read_body_length(bytes)?;
    bytes[LENGTH_BYTES..].get(..length)
}

/// Appends a message with the body that `write_body` appends.
#[inline]
fn write_message(output: &mut Vec<u8>, write_body: impl FnOnce(&mut Vec<u8>)) {
    let start = output.len();
    output.extend(PING);
    write_body(output);
    let length = field::to_length(output.len() - start - LENGTH_BYTES);
    output[start..][..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
}
