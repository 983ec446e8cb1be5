//! Groups the commands of all streams by region, so that they share requests.

use std::collections::BTreeMap;

use zinc_flux_api::limits::{MAX_BATCH_COMMAND_COUNT, MAX_BATCH_GET_COUNT, MAX_BODY_BYTES};
use zinc_flux_ledger::Command;

use super::output::Window;
use super::replies::ReplyAddress;

/// Commands for one region, each with its address.
#[derive(Default)]
pub(super) struct CommandBatch {
    pub region: u32,
    pub commands: Vec<Command>,
    pub addresses: Vec<ReplyAddress>,
    pub is_forwarded: bool,
}

impl CommandBatch {
    /// Moves the commands at the ascending `positions` to a new batch, unless they are none or all.
    pub fn split_off_commands(&mut self, positions: &[usize]) -> Option<Self> {
        (1..self.commands.len())
            .contains(&positions.len())
            .then(|| Self {
                commands: extract_items(&mut self.commands, positions),
                addresses: extract_items(&mut self.addresses, positions),
                ..*self
            })
    }
}

fn extract_items<T>(items: &mut Vec<T>, positions: &[usize]) -> Vec<T> {
    let (mut all_positions, mut positions) = (0.., positions.iter().copied().peekable());
    let is_selected = |_: &mut T| {
        all_positions
            .next()
            .and_then(|position| positions.next_if_eq(&position))
            .is_some()
    };
    items.extract_if(.., is_selected).collect()
}

/// The batches of one read of the streams. One is closed when it reaches a limit of an HTTP batch.
#[derive(Default)]
pub(super) struct BatchBuilder {
    full_batches: Vec<CommandBatch>,
    open_batches: BTreeMap<u32, (CommandBatch, Window)>,
}

impl BatchBuilder {
    pub fn push_command(&mut self, region: u32, command: Command, address: ReplyAddress) {
        let (batch, size) = self.open_batches.entry(region).or_default();
        size.add_window(address.size);
        batch.region = region;
        batch.commands.push(command);
        batch.addresses.push(address);
        if size.command_count >= MAX_BATCH_COMMAND_COUNT
            || size.get_count >= MAX_BATCH_GET_COUNT
            || size.byte_count >= MAX_BODY_BYTES
        {
            (self.full_batches).extend(self.open_batches.remove(&region).map(|(batch, _)| batch));
        }
    }

    pub fn into_batches(mut self) -> Vec<CommandBatch> {
        (self.full_batches).extend(self.open_batches.into_values().map(|(batch, _)| batch));
        self.full_batches
    }
}
