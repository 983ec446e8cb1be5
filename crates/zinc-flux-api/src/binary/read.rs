//! The messages of a read stream. Its problems and leaders are those of a command stream.

use std::collections::BTreeMap;

use super::field::{Field, to_length};
use super::{MessageError, write_message};
use crate::{Account, AccountKey, Amounts, StateEntry};

/// The path at which a connection is upgraded to a read stream.
pub const READ_STREAM_PATH: &str = "/v1/reads/stream";
/// The value of the `Upgrade` header of a read stream.
pub const READ_PROTOCOL: &str = "zinc-flux-binary-reads";
/// A longer body ends its stream. No read with a valid key is nearly as large.
pub const MAX_READ_BYTES: usize = 4 << 10;

const ACCOUNT_TAG: u8 = 0;
const STATE_TAG: u8 = 1;
/// It follows the tags of a command stream's replies.
const VALUE_TAG: u8 = 3;

/// What a read selects in its region.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadTarget {
    /// The result is an [`Account`].
    Account(AccountKey),
    /// The result is the [`StateEntry`] with this key, of the account or else of the region.
    State(Option<AccountKey>, String),
}

/// Appends the message of a read.
#[inline]
pub fn encode_read(region: u32, target: &ReadTarget, output: &mut Vec<u8>) {
    write_message(output, |output| {
        region.write(output);
        match target {
            ReadTarget::Account(account) => {
                output.push(ACCOUNT_TAG);
                account.write(output);
            }
            ReadTarget::State(account, key) => {
                output.push(STATE_TAG);
                account.write(output);
                key.write(output);
            }
        }
    });
}

/// Decodes the `body` of a read's message to its region and its target.
#[inline]
pub fn decode_read(body: &[u8]) -> Result<(u32, ReadTarget), MessageError> {
    read_whole(body, |input| {
        let region = u32::read(input)?;
        let target = match u8::read(input)? {
            ACCOUNT_TAG => ReadTarget::Account(Field::read(input)?),
            STATE_TAG => ReadTarget::State(Field::read(input)?, Field::read(input)?),
            tag => return Err(MessageError::new(format_args!("no read has tag {tag}"))),
        };
        Ok((region, target))
    })
}

fn read_whole<T>(
    mut input: &[u8],
    read_fields: impl FnOnce(&mut &[u8]) -> Result<T, MessageError>,
) -> Result<T, MessageError> {
    let value = read_fields(&mut input)?;
    match input.len() {
        0 => Ok(value),
        count => Err(MessageError::new(format_args!(
            "{count} bytes follow its last field"
        ))),
    }
}

fn write_value_reply(index: u64, value: &impl Field, output: &mut Vec<u8>) {
    write_message(output, |output| {
        output.push(VALUE_TAG);
        index.write(output);
        value.write(output);
    });
}

/// Appends the reply to the account read with the number `index`.
pub fn encode_account_reply(index: u64, account: &Account, output: &mut Vec<u8>) {
    write_value_reply(index, account, output);
}

/// Appends the reply to the state read with the number `index`.
pub fn encode_entry_reply(index: u64, entry: &StateEntry, output: &mut Vec<u8>) {
    write_value_reply(index, entry, output);
}

/// Returns the number of the read and the encoded value, if `body` is a reply with a value.
#[inline]
pub fn split_value_reply(body: &[u8]) -> Option<(u64, &[u8])> {
    let (index, value) = body.strip_prefix(&[VALUE_TAG])?.split_first_chunk()?;
    Some((u64::from_le_bytes(*index), value))
}

/// Decodes the `value` of an account read. It ignores the fields that a later version appends.
pub fn decode_account(mut value: &[u8]) -> Result<Account, MessageError> {
    Field::read(&mut value)
}

/// Decodes the `value` of a state read. It ignores the fields that a later version appends.
pub fn decode_entry(mut value: &[u8]) -> Result<StateEntry, MessageError> {
    Field::read(&mut value)
}

impl Field for StateEntry {
    fn write(&self, output: &mut Vec<u8>) {
        self.version.write(output);
        self.value.write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, MessageError> {
        Ok(Self {
            version: Field::read(input)?,
            value: Field::read(input)?,
        })
    }
}

fn write_map(map: &BTreeMap<String, impl Field>, output: &mut Vec<u8>) {
    to_length(map.len()).write(output);
    for (key, value) in map {
        key.write(output);
        value.write(output);
    }
}

/// Few accounts have offers, so a list of them is JSON text, which is empty for an empty list.
fn write_offers(offers: &[impl serde::Serialize], output: &mut Vec<u8>) {
    match offers {
        [] => String::new(),
        _ => serde_json::to_string(offers).expect("API types serialize to JSON"),
    }
    .write(output);
}

fn read_offers<T: serde::de::DeserializeOwned>(input: &mut &[u8]) -> Result<Vec<T>, MessageError> {
    match String::read(input)?.as_str() {
        "" => Ok(Vec::new()),
        text => serde_json::from_str(text).map_err(MessageError::new),
    }
}

impl Field for Account {
    fn write(&self, output: &mut Vec<u8>) {
        self.region.write(output);
        self.in_transit_to.write(output);
        write_map(&self.balances, output);
        write_map(&self.state, output);
        write_offers(&self.offers, output);
        write_offers(&self.made_offers, output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, MessageError> {
        Ok(Self {
            region: Field::read(input)?,
            in_transit_to: Field::read(input)?,
            balances: Amounts::read(input)?.0,
            state: (0..u32::read(input)?)
                .map(|_| Ok((Field::read(input)?, Field::read(input)?)))
                .collect::<Result<_, MessageError>>()?,
            offers: read_offers(input)?,
            made_offers: read_offers(input)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::super::{LENGTH_BYTES, decode_reply};
    use super::*;

    #[test]
    fn every_message_round_trips() {
        for target in [
            ReadTarget::Account(1.into()),
            ReadTarget::State(None, "map".into()),
            ReadTarget::State(Some(2.into()), "épée".into()),
        ] {
            let mut message = Vec::new();
            encode_read(7, &target, &mut message);
            assert_eq!(decode_read(&message[LENGTH_BYTES..]), Ok((7, target)));
        }
        let account: Account = serde_json::from_value(json!({
            "region": 1, "in_transit_to": 2, "balances": {"gold": "3", "ore": "4"},
            "state": {"name": {"version": 5, "value": "AAEC"}},
            "made_offers": [{"offer": "6", "to_account": "7", "is_cancelling": true}],
        }))
        .unwrap();
        let mut message = Vec::new();
        encode_account_reply(8, &account, &mut message);
        let (index, value) = split_value_reply(&message[LENGTH_BYTES..]).unwrap();
        assert_eq!((index, decode_account(value)), (8, Ok(account)));
        assert_eq!(
            decode_reply(&message[LENGTH_BYTES..]),
            Ok(Default::default())
        );
    }

    #[test]
    fn encodes_the_example_of_the_manual() {
        let mut messages = Vec::new();
        let target = ReadTarget::State(Some(42.into()), "name".into());
        encode_read(7, &target, &mut messages);
        let entry = serde_json::from_value(json!({"version": 9, "value": "QWRh"})).unwrap();
        encode_entry_reply(0, &entry, &mut messages);

        let manual = include_str!("../../../../docs/command-stream.md");
        let example = manual.split("```hex\n").nth(2).unwrap().split("```").next();
        let lines = example.unwrap().lines();
        let expected: String = (lines.flat_map(|line| line.split('#').next().unwrap().chars()))
            .filter(|character| *character != ' ')
            .collect();
        let actual = String::from_iter(messages.iter().map(|byte| format!("{byte:02x}")));
        assert_eq!(actual, expected);
    }

    #[test]
    fn names_the_cause_of_a_malformed_read() {
        let cases: [(&[u8], &str); 3] = [
            (&[0; 12], "ends within a field"),
            (&[0; 15], "2 bytes follow"),
            (&[2; 13], "no read has tag 2"),
        ];
        for (body, expected_text) in cases {
            let error = decode_read(body).unwrap_err();
            assert!(error.to_string().contains(expected_text), "{error}");
        }
    }
}
