use serde_json::{Value, json};

use super::*;
use crate::{Command, StreamReply};

const KEY: &str = "01a2f97c-3b10-7c4e-8d21-5f0e9a6b1c77";

fn build_command(operations: Value) -> Command {
    serde_json::from_value(json!({"region": 7, "key": KEY, "operations": operations})).unwrap()
}

fn build_command_with_every_operation() -> Command {
    let entries = json!([{"key": "sword"}, {"key": "épée", "expected_version": 3}]);
    let (amounts, cell) = (json!({"gold": "1", "ore": "2"}), json!({"cell": 4}));
    build_command(json!([
        {"type": "move", "from": cell, "to": {"account": "5"}, "quantity": "ore", "amount": u64::MAX.to_string()},
        {"type": "source", "to": cell, "quantity": "ore", "amount": "6", "reason": "quest"},
        {"type": "sink", "from": cell, "quantity": "ore", "amount": "7", "reason": "tax"},
        {"type": "carry", "account": "8", "to_region": 9},
        {"type": "require_account", "account": "10"},
        {"type": "get", "key": "map"},
        {"type": "put", "account": "11", "key": "name", "value": "AAEC", "expected_version": 0},
        {"type": "delete", "account": "12", "key": "name"},
        {"type": "close_account", "account": "13"},
        {"type": "transfer", "account": "14", "to_account": "15", "amounts": amounts, "entries": entries},
        {"type": "offer", "account": "16", "offer": "17", "to_account": "18", "give": amounts, "take_entries": entries},
        {"type": "accept_offer", "account": "19", "from_account": "20", "offer": "21", "give": amounts, "take": {},
         "give_entries": {"map": {"version": 3, "value": "AAEC"}}, "take_entries": entries},
        {"type": "cancel_offer", "account": "22", "offer": "23"},
        {"type": "memo", "text": "order 24"},
    ]))
}

fn list_replies() -> Vec<StreamReply> {
    let outputs = json!([{"operation_index": 1, "version": 2, "value": "AAEC"}, {"operation_index": 3, "version": 0}]);
    let problem = json!({"type": "", "title": "", "status": 409, "code": "test", "detail": ""});
    let replies = json!([
        {},
        {"indexes": [3, 4, 5, 9, 8], "applied": {"tick": 7, "outputs": outputs}},
        {"indexes": [0], "problem": problem},
        {"leader": {"region": 1, "url": "https://node.invalid"}},
    ]);
    serde_json::from_value(replies).unwrap()
}

fn encode_body<T>(encode_message: impl Fn(&T, &mut Vec<u8>), value: &T) -> Vec<u8> {
    let mut message = Vec::new();
    encode_message(value, &mut message);
    assert_eq!(find_body(&message[..message.len() - 1]), None);
    assert_eq!(find_body(&message), Some(&message[LENGTH_BYTES..]));
    message.split_off(LENGTH_BYTES)
}

#[test]
fn every_message_round_trips() {
    let command = build_command_with_every_operation();
    let body = encode_body(encode_command, &command);
    assert_eq!(read_command_region(&body), Ok(7));
    assert_eq!(decode_command(&body, Vec::new()), Ok(command));
    for reply in list_replies() {
        assert_eq!(decode_reply(&encode_body(encode_reply, &reply)), Ok(reply));
    }
}

#[test]
fn encodes_the_example_of_the_manual() {
    let operation = json!({"type": "move", "from": {"cell": 1}, "to": {"account": "42"}, "quantity": "ore", "amount": "5"});
    let mut messages = Vec::new();
    encode_command(&build_command(json!([operation])), &mut messages);
    let reply = json!({"indexes": [0, 1], "applied": {"tick": 9, "outputs": []}});
    encode_reply(&serde_json::from_value(reply).unwrap(), &mut messages);

    let manual = include_str!("../../../../docs/command-stream.md");
    let example = manual.split("```hex\n").nth(1).unwrap().split("```").next();
    let lines = example.unwrap().lines();
    let expected: String = (lines.flat_map(|line| line.split('#').next().unwrap().chars()))
        .filter(|character| *character != ' ')
        .collect();
    let actual = String::from_iter(messages.iter().map(|byte| format!("{byte:02x}")));
    assert_eq!(actual, expected);
}

#[test]
fn names_the_cause_of_a_malformed_command() {
    let header = encode_body(encode_command, &build_command(json!([])));
    let repeated_amount = [&[1, 0, 0, 0, b'x'][..], &[0; 8]].concat().repeat(2);
    let cases: [(&[u8], &str); 7] = [
        (&[4, 0], "ends within a field"),
        (&[14], "no operation has tag 14"),
        (&[0, 2], "location is 2"),
        (&[5, 2], "optional field is 2"),
        (&[5, 0, 1, 0, 0, 0, 0xff, 0], "invalid utf-8"),
        (&[4; 9 * 65], "operation count exceeds"),
        (
            &[&[9; 17][..], &[2, 0, 0, 0], &repeated_amount].concat(),
            "\"x\" is listed twice",
        ),
    ];
    for (operations, expected_text) in cases {
        let error = decode_command(&[&header, operations].concat(), Vec::new()).unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
    }
    let error = decode_command(&[0; 20], Vec::new()).unwrap_err();
    assert!(error.to_string().contains("expected version 7"), "{error}");
}
