//! The fuzz target for the binary messages of command and read streams.

use zinc_flux_api::binary::{
    LENGTH_BYTES, ReadTarget, decode_account, decode_command, decode_entry, decode_flat_command,
    decode_read, decode_reply, encode_account_reply, encode_command, encode_entry_reply,
    encode_read, encode_reply, split_value_reply,
};
use zinc_flux_api::{
    Account, Command, CommandKey, CommandResult, Location, MadeOffer, Operation, OperationOutput,
    StateEntry, StateValue, StreamReply,
};
use zinc_flux_ledger::{self as ledger, AccountId, FlatOperation, QuantityId};

use super::{apply_edits, select_sample};

fn build_samples() -> [Vec<u8>; 5] {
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
    let mut command = Command {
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
    let mut samples = [const { Vec::new() }; 5];
    encode_command(&command, &mut samples[0]);
    encode_reply(&reply, &mut samples[1]);
    command.operations.truncate(1);
    (command.operations).push(Operation::RequireAccount { account });
    encode_command(&command, &mut samples[2]);
    encode_read(
        14,
        &ReadTarget::State(Some(account), "name".into()),
        &mut samples[3],
    );
    let entry = StateEntry {
        version: 15,
        value: StateValue(vec![16]),
    };
    let made_offer = MadeOffer {
        offer: 17.into(),
        to_account: account,
        is_cancelling: false,
    };
    let contents = Account {
        region: 18,
        in_transit_to: Some(19),
        balances: [("ore".into(), 20.into())].into(),
        state: [("name".into(), entry)].into(),
        offers: Vec::new(),
        made_offers: vec![made_offer],
    };
    encode_account_reply(21, &contents, &mut samples[4]);
    samples
}

/// Decodes a body as a read and as its reply. What is accepted must survive another encoding.
fn check_read_messages(body: &[u8]) {
    let mut message = Vec::new();
    if let Ok((region, target)) = decode_read(body) {
        encode_read(region, &target, &mut message);
        assert_eq!(&message[LENGTH_BYTES..], body);
    }
    let Some((index, value)) = split_value_reply(body) else {
        return;
    };
    if let Ok(entry) = decode_entry(value) {
        message.clear();
        encode_entry_reply(index, &entry, &mut message);
        assert!(body.starts_with(&message[LENGTH_BYTES..]));
    }
    if let Ok(account) = decode_account(value) {
        message.clear();
        encode_account_reply(index, &account, &mut message);
        let reply = split_value_reply(&message[LENGTH_BYTES..]);
        let decoded = reply.map(|(index, value)| (index, decode_account(value)));
        assert_eq!(decoded, Some((index, Ok(account))));
    }
}

fn find_quantity(name: &[u8]) -> Option<QuantityId> {
    (name == b"ore").then_some(QuantityId(3))
}

fn convert_to_flat(operation: &Operation) -> Option<FlatOperation<'_>> {
    let convert_location = |location| match location {
        Location::Cell(cell) => ledger::Location::Cell(cell),
        Location::Account(account) => ledger::Location::Account(AccountId(account.0)),
    };
    match *operation {
        Operation::Move {
            from,
            to,
            ref quantity,
            amount,
        } => Some(FlatOperation::Move {
            from: convert_location(from),
            to: convert_location(to),
            quantity: find_quantity(quantity.as_bytes())?,
            amount: amount.0,
        }),
        Operation::Source {
            to,
            ref quantity,
            amount,
            ref reason,
        } => Some(FlatOperation::Source {
            to: convert_location(to),
            quantity: find_quantity(quantity.as_bytes())?,
            amount: amount.0,
            reason,
        }),
        Operation::Sink {
            from,
            ref quantity,
            amount,
            ref reason,
        } => Some(FlatOperation::Sink {
            from: convert_location(from),
            quantity: find_quantity(quantity.as_bytes())?,
            amount: amount.0,
            reason,
        }),
        Operation::RequireAccount { account } => Some(FlatOperation::RequireAccount {
            account: AccountId(account.0),
        }),
        _ => None,
    }
}

/// Checks that the decoder of flat commands agrees with the general one.
fn compare_decoders(body: &[u8]) {
    let command = decode_command(body, Vec::new()).ok();
    let expected = command.as_ref().and_then(|command| {
        let operations: Vec<_> = command
            .operations
            .iter()
            .map(convert_to_flat)
            .collect::<Option<_>>()?;
        (!operations.is_empty()).then_some(((command.region, command.key), operations))
    });
    let mut operations = Vec::new();
    let header = decode_flat_command(body, find_quantity, &mut operations);
    assert_eq!(header.zip(Some(operations)), expected);
}

/// Decodes a body as a command and as a reply. What is accepted must survive another encoding.
pub fn fuzz_stream(input: &[u8]) {
    let samples = build_samples();
    let (message, edits) = select_sample(&samples, input);
    let body = apply_edits(&message[LENGTH_BYTES..], edits);
    compare_decoders(&body);
    check_read_messages(&body);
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
