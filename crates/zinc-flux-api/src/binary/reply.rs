//! The messages of a node: a tag, the ranges of the commands that it answers, and their result.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::field::{Field, to_length};
use super::{MessageError, write_message};
use crate::{CommandResult, StreamReply};

const APPLIED_TAG: u8 = 0;
const PROBLEM_TAG: u8 = 1;
const LEADER_TAG: u8 = 2;
/// No node reads this many commands of a stream without answering one.
const MAX_INDEX_COUNT: usize = 1 << 20;

/// Appends the message of `reply`.
pub fn encode_reply(reply: &StreamReply, output: &mut Vec<u8>) {
    write_message(output, |output| {
        if let Some(result) = &reply.applied {
            write_header(APPLIED_TAG, &reply.indexes, output);
            result.tick.write(output);
            result.outputs.write(output);
        } else if let Some(problem) = &reply.problem {
            write_header(PROBLEM_TAG, &reply.indexes, output);
            write_json(problem, output);
        } else if let Some(hint) = &reply.leader {
            write_header(LEADER_TAG, &[], output);
            write_json(hint, output);
        }
    });
}

fn write_header(tag: u8, indexes: &[u64], output: &mut Vec<u8>) {
    let ranges = indexes.chunk_by(|left, right| left.checked_add(1) == Some(*right));
    output.push(tag);
    to_length(ranges.clone().count()).write(output);
    for range in ranges {
        range[0].write(output);
        to_length(range.len()).write(output);
    }
}

fn write_json(value: &impl Serialize, output: &mut Vec<u8>) {
    serde_json::to_writer(output, value).expect("API types serialize to JSON");
}

/// Decodes the `body` of a node's message. One with an unknown tag has no field, like a ping's answer.
pub fn decode_reply(mut body: &[u8]) -> Result<StreamReply, MessageError> {
    let (input, mut reply) = (&mut body, StreamReply::default());
    let Ok(tag @ (APPLIED_TAG | PROBLEM_TAG | LEADER_TAG)) = u8::read(input) else {
        return Ok(reply);
    };
    for _ in 0..u32::read(input)? {
        let (first_index, count) = (u64::read(input)?, u32::read(input)?);
        if reply.indexes.len() + count as usize > MAX_INDEX_COUNT {
            return Err(MessageError::new(format_args!(
                "it answers more than {MAX_INDEX_COUNT} commands"
            )));
        }
        (reply.indexes).extend(first_index..first_index.saturating_add(count.into()));
    }
    match tag {
        APPLIED_TAG => {
            let (tick, outputs) = (Field::read(input)?, Field::read(input)?);
            reply.applied = Some(CommandResult { tick, outputs });
        }
        PROBLEM_TAG => reply.problem = Some(read_json(input)?),
        _ => reply.leader = Some(read_json(input)?),
    }
    Ok(reply)
}

fn read_json<T: DeserializeOwned>(input: &[u8]) -> Result<T, MessageError> {
    serde_json::from_slice(input).map_err(MessageError::new)
}
