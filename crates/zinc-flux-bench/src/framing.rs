//! Length-prefixed binary messages, for the output of nodes and connections between hosts.
//!
//! Invariant: a partial message is never decoded, and a reader allocates only for received bytes.

use std::io::{self, Read, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;

const PREFIX_BYTES: usize = size_of::<u32>();
const MAX_MESSAGE_BYTES: u32 = 256 << 20;

/// Appends `message` to `buffer`.
pub fn encode_message(message: &impl Serialize, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.extend([0; PREFIX_BYTES]);
    postcard::to_io(message, &mut *buffer).expect("the message has a postcard encoding");
    let length = (buffer.len() - start - PREFIX_BYTES) as u32;
    buffer[start..][..PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// Removes the complete messages from `buffer` and passes them to `handle_message`.
pub fn drain_messages<T: DeserializeOwned>(
    buffer: &mut Vec<u8>,
    mut handle_message: impl FnMut(T),
) -> io::Result<()> {
    let mut remainder = buffer.as_slice();
    while let Some((prefix, body)) = remainder.split_first_chunk()
        && let Some((message, rest)) = body.split_at_checked(u32::from_le_bytes(*prefix) as usize)
    {
        handle_message(postcard::from_bytes(message).map_err(io::Error::other)?);
        remainder = rest;
    }
    buffer.drain(..buffer.len() - remainder.len());
    Ok(())
}

/// Writes one message with one call.
pub fn write_message(mut writer: impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut buffer = Vec::new();
    encode_message(message, &mut buffer);
    writer.write_all(&buffer)
}

/// Blocks until one message has arrived.
pub fn read_message<T: DeserializeOwned>(mut reader: impl Read) -> io::Result<T> {
    let mut prefix = [0; PREFIX_BYTES];
    reader.read_exact(&mut prefix)?;
    let length = u32::from_le_bytes(prefix);
    if length > MAX_MESSAGE_BYTES {
        return Err(io::Error::other(format!(
            "message length {length} exceeds {MAX_MESSAGE_BYTES}"
        )));
    }
    let mut message = Vec::new();
    reader.take(length.into()).read_to_end(&mut message)?;
    postcard::from_bytes(&message).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_messages_that_arrive_byte_by_byte() {
        let expected = ["first", "", "third"].map(String::from);
        let mut encoded = Vec::new();
        expected
            .iter()
            .for_each(|message| encode_message(message, &mut encoded));
        let (mut buffer, mut decoded) = (Vec::new(), Vec::<String>::new());
        for byte in encoded {
            buffer.push(byte);
            drain_messages(&mut buffer, |message| decoded.push(message)).unwrap();
        }
        assert_eq!(decoded, expected);
        assert!(buffer.is_empty());
    }

    #[test]
    fn rejects_oversized_message() {
        let error = read_message::<String>([0xff; 8].as_slice()).unwrap_err();
        assert!(error.to_string().contains("exceeds"), "{error}");
    }
}
