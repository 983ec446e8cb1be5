//! The messages of a client: a region, a key, and operations up to the end of the body.

use zinc_flux_ledger::limits::MAX_OPERATION_COUNT;

use super::field::Field;
use super::{MessageError, write_message};
use crate::{Command, CommandKey, Operation};

/// Only the feed has notices, so no decoder accepts this tag.
const NOTICE_TAG: u8 = u8::MAX;

/// An operation is its tag and its fields in order.
macro_rules! define_operations {
    ($($tag:literal => $variant:ident { $($field:ident),* })*) => {
        impl Field for Operation {
            #[inline]
            fn write(&self, output: &mut Vec<u8>) {
                match self {
                    $(Self::$variant { $($field),* } => {
                        output.push($tag);
                        $($field.write(output);)*
                    })*
                    Self::Notice { .. } => output.push(NOTICE_TAG),
                }
            }

            #[inline]
            fn read(input: &mut &[u8]) -> Result<Self, MessageError> {
                match u8::read(input)? {
                    $($tag => Ok(Self::$variant { $($field: Field::read(input)?),* }),)*
                    NOTICE_TAG => Err(MessageError::new("a notice appears only in the feed")),
                    tag => Err(MessageError::new(format_args!("no operation has tag {tag}"))),
                }
            }
        }
    };
}

define_operations! {
    0 => Move { from, to, quantity, amount }
    1 => Source { to, quantity, amount, reason }
    2 => Sink { from, quantity, amount, reason }
    3 => Carry { account, to_region }
    4 => RequireAccount { account }
    5 => Get { account, key, expected_version }
    6 => Put { account, key, value, expected_version }
    7 => Delete { account, key, expected_version }
    8 => CloseAccount { account }
    9 => Transfer { account, to_account, amounts, entries }
    10 => Offer { account, offer, to_account, give, take, give_entries, take_entries, timeout_s }
    11 => AcceptOffer { account, from_account, offer, give, take, give_entries, take_entries }
    12 => CancelOffer { account, offer }
    13 => Memo { text }
}

/// Appends the message of `command`.
#[inline]
pub fn encode_command(command: &Command, output: &mut Vec<u8>) {
    write_message(output, |output| {
        command.region.write(output);
        command.key.write(output);
        (command.operations.iter()).for_each(|operation| operation.write(output));
    });
}

/// Returns the region of the command in `body`, without decoding the rest.
#[inline]
pub fn read_command_region(mut body: &[u8]) -> Result<u32, MessageError> {
    u32::read(&mut body)
}

/// Decodes the `body` of a command's message. The result takes over the memory of `operations`.
#[inline]
pub fn decode_command(
    mut body: &[u8],
    mut operations: Vec<Operation>,
) -> Result<Command, MessageError> {
    let (region, key) = (u32::read(&mut body)?, CommandKey::read(&mut body)?);
    operations.clear();
    while !body.is_empty() {
        if operations.len() == MAX_OPERATION_COUNT {
            return Err(MessageError::new(format_args!(
                "the operation count exceeds the limit of {MAX_OPERATION_COUNT}"
            )));
        }
        operations.push(Operation::read(&mut body)?);
    }
    Ok(Command {
        region,
        key,
        operations,
    })
}
