//! Runs of flat commands, which a chunk stores as their record did until their entries are read.
//!
//! Invariant: a run expands to the entries that its commands would have had in records of their own.

use super::{ENTRY_OVERHEAD_BYTES, EncodedEntry};
use crate::CommandKey;
use crate::codec::write_value;
use crate::command_batch::{
    FlatCommand, Item, ItemReader, measure_varint, write_item, write_varint,
};
use crate::record::FlatRunHeader;

/// A part of a run ends once its items have this size.
const FULL_PART_BYTES: usize = 1 << 10;
/// The encoding of `CommandOutcome::Applied` without outputs.
const APPLIED_OUTCOME: [u8; 2] = [0; 2];

/// Consecutive commands of a run.
pub(super) struct RunPart<'a> {
    header: FlatRunHeader<'a>,
    first_command: FlatCommand<'a>,
    later_items: &'a [u8],
    pub entry_count: usize,
    /// What its entries count against the limits.
    pub measured_bytes: usize,
}

impl RunPart<'_> {
    pub fn get_last_sequence(&self) -> u64 {
        (self.header.previous_sequence).wrapping_add(self.entry_count as u64)
    }

    /// Returns an upper bound of the size that [`write_part`](Self::write_part) appends.
    pub fn estimate_bytes(&self) -> usize {
        size_of::<(FlatRunHeader, FlatCommand)>()
            + self.header.caller.len()
            + self.first_command.operations.len()
            + self.later_items.len()
    }

    pub fn write_part(&self, output: &mut Vec<u8>) {
        write_value(&self.header, output);
        write_item(None, Item::Flat(self.first_command), output);
        output.extend_from_slice(self.later_items);
    }
}

fn read_command<'a>(reader: &mut ItemReader<'a>) -> Option<FlatCommand<'a>> {
    match reader.next()? {
        Item::Flat(command) => Some(command),
        Item::General => unreachable!("a run has only flat commands"),
    }
}

/// Divides the run with `header` and the valid `items` into parts, each of which fits in a chunk.
#[inline]
pub(super) fn split_run<'a>(
    mut header: FlatRunHeader<'a>,
    items: &'a [u8],
) -> impl Iterator<Item = RunPart<'a>> {
    let shared_bytes = ENTRY_OVERHEAD_BYTES
        + [header.unix_time_ms, header.tick, header.caller.len() as u64]
            .map(measure_varint)
            .iter()
            .sum::<usize>()
        + size_of::<CommandKey>()
        + header.caller.len()
        + APPLIED_OUTCOME.len();
    let mut reader = ItemReader::new(items);
    std::iter::from_fn(move || {
        let (first_command, later_items) = (read_command(&mut reader)?, reader.get_remainder());
        let mut part = RunPart {
            header,
            first_command,
            later_items: &[],
            entry_count: 0,
            measured_bytes: 0,
        };
        let mut next_command = Some(first_command);
        while let Some(command) = next_command {
            part.entry_count += 1;
            part.measured_bytes +=
                shared_bytes + measure_varint(part.get_last_sequence()) + command.operations.len();
            part.later_items = &later_items[..later_items.len() - reader.get_remainder().len()];
            next_command = (part.later_items.len() < FULL_PART_BYTES)
                .then(|| read_command(&mut reader))
                .flatten();
        }
        header.previous_sequence = part.get_last_sequence();
        Some(part)
    })
}

/// Appends the entries of the part that [`RunPart::write_part`] has encoded as `bytes` to `chunk`.
pub(super) fn expand_part(bytes: &[u8], chunk: &mut Vec<u8>) {
    let (header, items): (FlatRunHeader, _) =
        postcard::take_from_bytes(bytes).expect("a part starts with its header");
    // These are the fields of a `FeedEntry` between its sequence number and its operations.
    let mut template = Vec::new();
    write_value(&(header.unix_time_ms, header.tick), &mut template);
    let key_offset = template.len();
    write_value(&(CommandKey::default(), header.caller), &mut template);
    let (mut reader, mut sequence, mut entry) =
        (ItemReader::new(items), header.previous_sequence, Vec::new());
    while let Some(command) = read_command(&mut reader) {
        sequence = sequence.wrapping_add(1);
        template[key_offset..][..size_of::<CommandKey>()]
            .copy_from_slice(&command.key.0.to_be_bytes());
        entry.clear();
        write_varint(sequence, &mut entry);
        entry.extend_from_slice(&template);
        entry.extend_from_slice(command.operations);
        entry.extend_from_slice(&APPLIED_OUTCOME);
        let has_source_or_sink =
            (command.list_operations()).any(|operation| operation.changes_totals());
        EncodedEntry {
            sequence,
            has_source_or_sink,
            bytes: &entry,
        }
        .write_to_chunk(chunk);
    }
}
