//! Parses the lines of a stream.
//!
//! Invariant: [`parse_moves`] accepts only what [`parse_command`] and its decoder accept, with the
//! same result. It avoids the buffering that `serde` needs for an enum with an internal tag.

use serde::Deserialize;
use zinc_flux_api::{self as api, AccountKey, Amount};
use zinc_flux_ledger::limits::MAX_OPERATION_COUNT;
use zinc_flux_ledger::{AccountId, CommandKey, FlatOperation, QuantityId};

use crate::http::operations::decode_location;
use crate::http::problem::{ApiError, ApiResult};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CommandFields<'a> {
    region: u32,
    key: &'a str,
    operations: Vec<OperationFields<'a>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OperationFields<'a> {
    r#type: &'a str,
    #[serde(default, deserialize_with = "deserialize_some")]
    account: Option<AccountKey>,
    #[serde(default, deserialize_with = "deserialize_some")]
    from: Option<api::Location>,
    #[serde(default, deserialize_with = "deserialize_some")]
    to: Option<api::Location>,
    #[serde(default, borrow, deserialize_with = "deserialize_some")]
    quantity: Option<&'a str>,
    #[serde(default, deserialize_with = "deserialize_some")]
    amount: Option<Amount>,
}

/// Unlike `Option`'s own implementation, this refuses `null`.
fn deserialize_some<'de, T: Deserialize<'de>, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

/// Like [`decode_flat_command`](api::binary::decode_flat_command), for a `line` of JSON.
pub(super) fn parse_moves(
    line: &[u8],
    find_quantity: impl Fn(&[u8]) -> Option<QuantityId>,
    operations: &mut Vec<FlatOperation>,
) -> Option<(u32, CommandKey)> {
    let command: CommandFields = serde_json::from_str(str::from_utf8(line).ok()?).ok()?;
    operations.clear();
    for fields in command.operations {
        operations.push(
            match (
                fields.r#type,
                fields.account,
                fields.from,
                fields.to,
                fields.quantity,
                fields.amount,
            ) {
                ("move", None, Some(from), Some(to), Some(quantity), Some(amount)) => {
                    FlatOperation::Move {
                        from: decode_location(from),
                        to: decode_location(to),
                        quantity: find_quantity(quantity.as_bytes())?,
                        amount: amount.0,
                    }
                }
                ("require_account", Some(account), None, None, None, None) => {
                    FlatOperation::RequireAccount {
                        account: AccountId(account.0),
                    }
                }
                _ => return None,
            },
        );
    }
    let is_valid = (1..=MAX_OPERATION_COUNT).contains(&operations.len());
    is_valid.then_some((command.region, command.key.parse().ok()?))
}

/// Returns the region of a command in JSON, if that is its first field.
pub(in crate::http) fn read_leading_region(command: &[u8]) -> Option<u32> {
    let mut rest = command;
    for token in [&b"{"[..], b"\"region\"", b":"] {
        rest = rest.trim_ascii_start().strip_prefix(token)?;
    }
    let rest = rest.trim_ascii_start();
    let digit_count = rest.iter().position(|byte| !byte.is_ascii_digit())?;
    str::from_utf8(&rest[..digit_count]).ok()?.parse().ok()
}

pub(super) fn parse_command(line: &[u8]) -> ApiResult<api::Command> {
    let text = str::from_utf8(line).map_err(ApiError::from_invalid)?;
    serde_json::from_str(text).map_err(ApiError::from_invalid)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use zinc_flux_ledger::QuantityDefinition;

    use super::*;
    use crate::http::operations::decode_operation;
    use crate::http::registry::Registry;

    #[test]
    fn only_a_leading_region_is_read_without_parsing() {
        for (command, expected) in [
            (r#"{"region":12,"key":"#, Some(12)),
            (r#" { "region" : 0 }"#, Some(0)),
            (r#"{"region":4294967296,"#, None),
            (r#"{"region":-1,"#, None),
            (r#"{"region":12"#, None),
            (r#"{"amounts":{"region":5},"region":1}"#, None),
        ] {
            assert_eq!(
                read_leading_region(command.as_bytes()),
                expected,
                "{command}"
            );
        }
    }

    #[test]
    fn both_parsers_agree_on_every_changed_field() {
        let quantities = [QuantityDefinition::new("ore")];
        let registry = Registry(&quantities);
        let valid_operations = [
            json!({"type": "move", "from": {"cell": 1}, "to": {"account": "2"}, "quantity": "ore", "amount": "3"}),
            json!({"type": "require_account", "account": "4"}),
        ];
        let values = [
            json!(null),
            json!(5),
            json!("6"),
            json!("ore"),
            json!({"cell": 7}),
            json!({"move": null}),
        ];
        for valid_operation in valid_operations {
            for field in [
                "type", "account", "from", "to", "quantity", "amount", "reason",
            ] {
                for value in values.iter().cloned().map(Some).chain([None]) {
                    let mut fields = valid_operation.as_object().unwrap().clone();
                    fields.remove(field);
                    fields.extend(value.map(|value| (field.to_owned(), value)));
                    let key = CommandKey::new(1, 2).to_string();
                    let line =
                        json!({"region": 8, "key": key, "operations": [Value::Object(fields)]})
                            .to_string();
                    let expected = parse_command(line.as_bytes()).and_then(|command| {
                        Ok((
                            8,
                            command.key,
                            vec![decode_operation(registry, &command.operations[0])?],
                        ))
                    });
                    let find_quantity = |name: &[u8]| (name == b"ore").then_some(QuantityId(0));
                    let mut operations = Vec::new();
                    let actual = parse_moves(line.as_bytes(), find_quantity, &mut operations).map(
                        |(region, key)| {
                            (
                                region,
                                key,
                                operations.into_iter().map(Into::into).collect(),
                            )
                        },
                    );
                    assert_eq!(actual, expected.ok(), "{line}");
                }
            }
        }
    }
}
