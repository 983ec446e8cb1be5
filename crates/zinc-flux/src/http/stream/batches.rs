//! Groups the commands of all streams by caller and region, so that they share requests, and spends
//! their credits.

use std::collections::BTreeMap;

use zinc_flux_api::limits::MAX_BATCH_GET_COUNT;
use zinc_flux_cluster::{RequestError, estimate_command_cost};
use zinc_flux_ledger::Command;

use super::replies::ReplyAddress;
use crate::NodeHandle;

/// A batch is closed at this cost, because a leader executes it in one step.
const FULL_BATCH_COST: usize = 64 << 10;

/// Commands of one caller for one region, each with its address.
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

/// One caller's commands for one region.
#[derive(Default)]
struct Flow {
    batch: CommandBatch,
    batch_cost: usize,
    get_count: usize,
    /// The cost of the commands in all its batches, and the cost at which its credit is checked again.
    total_cost: usize,
    admitted_cost: usize,
    /// Once the credit is spent, it stays so until the batches are submitted.
    refusal: Option<RequestError>,
}

/// The batches of one caller.
#[derive(Default)]
pub(super) struct CallerBatches {
    full_batches: Vec<CommandBatch>,
    flows: BTreeMap<u32, Flow>,
}

impl CallerBatches {
    /// Checks that `caller` has credit for another command to `region`.
    pub fn check_credit(
        &mut self,
        node: &NodeHandle,
        caller: &str,
        region: u32,
    ) -> Result<(), &RequestError> {
        let flow = self.flows.entry(region).or_default();
        if flow.total_cost >= flow.admitted_cost && flow.refusal.is_none() {
            match node.get_credit(region, caller, flow.total_cost) {
                Ok(credit) => flow.admitted_cost = flow.total_cost + credit,
                Err(error) => flow.refusal = Some(error),
            }
        }
        flow.refusal.as_ref().map_or(Ok(()), Err)
    }

    pub fn push_command(&mut self, region: u32, command: Command, address: ReplyAddress) {
        let (flow, cost) = (
            self.flows.entry(region).or_default(),
            estimate_command_cost(&command),
        );
        flow.total_cost += cost;
        flow.batch_cost += cost;
        flow.get_count += address.size.get_count;
        flow.batch.region = region;
        flow.batch.commands.push(command);
        flow.batch.addresses.push(address);
        if flow.batch_cost >= FULL_BATCH_COST || flow.get_count >= MAX_BATCH_GET_COUNT {
            self.full_batches.push(std::mem::take(&mut flow.batch));
            (flow.batch_cost, flow.get_count) = (0, 0);
        }
    }
}

/// The batches that one submission passes to the node.
#[derive(Default)]
pub(super) struct BatchBuilder(BTreeMap<String, CallerBatches>);

impl BatchBuilder {
    pub fn get_caller_batches(&mut self, caller: &str) -> &mut CallerBatches {
        if !self.0.contains_key(caller) {
            self.0.insert(caller.to_owned(), CallerBatches::default());
        }
        self.0.get_mut(caller).expect("the caller was inserted")
    }

    pub fn into_batches(self) -> Vec<CommandBatch> {
        let batches = self.0.into_values().flat_map(|batches| {
            let open_batches = batches.flows.into_values().map(|flow| flow.batch);
            batches.full_batches.into_iter().chain(open_batches)
        });
        (batches.filter(|batch| !batch.commands.is_empty())).collect()
    }
}
