//! The fuzz target for the binary messages of command streams.

use zinc_flux_api::binary::{
    LENGTH_BYTES, decode_command, decode_reply, encode_command, encode_reply,
};
use zinc_flux_api::{
    Command, CommandKey, CommandResult, Location, Operation, OperationOutput, StateValue,
    StreamReply,
};

use super::{apply_edits, select_sample};

fn build_samples() -> [Vec<u8>; 2] {
    let (account, value) = (1.into(), StateValue(vec![2; 3]));
    let operations = vec![
        Operation::Move {
            from: Location::Cell(4),
            to: Location::Account(account),
            quantity: "ore".into(),
            amount: 5.into(),
        },
        Operation::Put {
            account: Some(account),
            key: "name".into(),
            value: value.clone(),
            expected_version: None,
        },
        Operation::Transfer {
            account,
            to_account: 6.into(),
            amounts: [("gold", 7), ("ore", 8)].into(),
            entries: vec!["sword".into()],
        },
    ];
    let command = Command {
        region: 9,
        key: CommandKey::new(10, 11),
        operations,
    };
    let outputs = vec![OperationOutput {
        operation_index: 1,
        version: 12,
        value: Some(value),
    }];
    let reply = StreamReply {
        indexes: vec![0, 1, 5],
        applied: Some(CommandResult { tick: 13, outputs }),
        ..StreamReply::default()
    };
    let mut samples = [Vec::new(), Vec::new()];
    encode_command(&command, &mut samples[0]);
    encode_reply(&reply, &mut samples[1]);
    samples
}

/// Decodes a body as a command and as a reply. What is accepted must survive another encoding.
pub fn fuzz_stream(input: &[u8]) {
    let samples = build_samples();
    let (message, edits) = select_sample(&samples, input);
    let body = apply_edits(&message[LENGTH_BYTES..], edits);
    if let Ok(command) = decode_command(&body, Vec::new()) {
        let mut message = Vec::new();
        encode_command(&command, &mut message);
        assert_eq!(
            decode_command(&message[LENGTH_BYTES..], Vec::new()),
            Ok(command)
        );
    }
    if let Ok(reply) = decode_reply(&body) {
        let mut message = Vec::new();
        encode_reply(&reply, &mut message);
        assert_eq!(decode_reply(&message[LENGTH_BYTES..]), Ok(reply));
    }
}
