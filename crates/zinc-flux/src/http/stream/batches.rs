//! Groups the commands of all streams by caller and region, so that they share requests, and spends
//! their credits.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use zinc_flux_api::limits::MAX_BATCH_GET_COUNT;
use zinc_flux_cluster::{RequestError, estimate_command_cost, estimate_flat_cost};
use zinc_flux_ledger::{Command, CommandBatch, CommandKey, FlatOperation};

use super::replies::{ReplyAddress, ReplyAddresses};
use crate::NodeHandle;

/// A batch is closed at this cost, because a leader executes it in one step.
const FULL_BATCH_COST: usize = 128 << 10;

const _: () = assert!(
    FULL_BATCH_COST / estimate_flat_cost(1, 1) < zinc_flux_cluster::MAX_BATCH_COMMAND_COUNT
);

/// Commands of one caller for one region, each with its address.
pub(super) struct AddressedBatch {
    pub region: u32,
    pub commands: CommandBatch,
    pub addresses: ReplyAddresses,
    pub is_forwarded: bool,
}

impl AddressedBatch {
    fn new(region: u32, caller: &str) -> Self {
        Self {
            region,
            commands: CommandBatch::new(caller.to_owned()),
            addresses: ReplyAddresses::default(),
            is_forwarded: false,
        }
    }

    /// Moves the commands at the ascending `positions` to a new batch, unless they are none or all.
    pub fn split_off_commands(&mut self, positions: &[usize]) -> Option<Self> {
        (1..self.commands.len())
            .contains(&positions.len())
            .then(|| Self {
                commands: self.commands.split_off_commands(positions),
                addresses: self.addresses.split_off_addresses(positions),
                ..*self
            })
    }
}

/// One caller's commands for one region.
pub(super) struct Flow {
    batch: AddressedBatch,
    full_batches: Vec<AddressedBatch>,
    batch_cost: usize,
    get_count: usize,
    /// The cost of the commands in all its batches, and the cost at which its credit is checked again.
    total_cost: usize,
    admitted_cost: usize,
    /// Once the credit is spent, it stays so until the batches are submitted.
    refusal: Option<RequestError>,
    /// Whether the node's view is known to have the region.
    pub is_listed: bool,
}

impl Flow {
    /// Checks that the caller has credit for another command.
    #[inline]
    pub fn check_credit(&mut self, node: &NodeHandle) -> Result<(), &RequestError> {
        if self.total_cost >= self.admitted_cost && self.refusal.is_none() {
            let caller = self.batch.commands.get_caller();
            match node.get_credit(self.batch.region, caller, self.total_cost) {
                Ok(credit) => self.admitted_cost = self.total_cost + credit,
                Err(error) => self.refusal = Some(error),
            }
        }
        self.refusal.as_ref().map_or(Ok(()), Err)
    }

    #[inline]
    pub fn push_operations(
        &mut self,
        key: CommandKey,
        operations: &[FlatOperation],
        address: ReplyAddress,
    ) {
        self.batch.commands.push_operations(key, operations);
        self.finish_command(estimate_flat_cost(1, operations.len()), address);
    }

    pub fn push_command(&mut self, command: Command, address: ReplyAddress) {
        let cost = estimate_command_cost(&command);
        self.batch.commands.push_command(command);
        self.finish_command(cost, address);
    }

    #[inline]
    fn finish_command(&mut self, cost: usize, address: ReplyAddress) {
        self.total_cost += cost;
        self.batch_cost += cost;
        self.get_count += address.get_count;
        self.batch.addresses.push_address(address);
        if self.batch_cost >= FULL_BATCH_COST || self.get_count >= MAX_BATCH_GET_COUNT {
            let batch = AddressedBatch {
                commands: self.batch.commands.create_similar(),
                addresses: ReplyAddresses::with_capacity(self.batch.commands.len()),
                ..self.batch
            };
            (self.full_batches).push(std::mem::replace(&mut self.batch, batch));
            (self.batch_cost, self.get_count) = (0, 0);
        }
    }
}

/// The flows of one caller, by region.
#[derive(Default)]
pub(super) struct CallerFlows(FxHashMap<u32, Flow>);

impl CallerFlows {
    #[inline]
    pub fn get_flow(&mut self, region: u32, caller: &str) -> &mut Flow {
        self.0.entry(region).or_insert_with(|| Flow {
            batch: AddressedBatch::new(region, caller),
            full_batches: Vec::new(),
            batch_cost: 0,
            get_count: 0,
            total_cost: 0,
            admitted_cost: 0,
            refusal: None,
            is_listed: false,
        })
    }
}

/// The batches that one submission passes to the node.
#[derive(Default)]
pub(super) struct BatchBuilder(BTreeMap<String, CallerFlows>);

impl BatchBuilder {
    pub fn get_caller_flows(&mut self, caller: &str) -> &mut CallerFlows {
        if !self.0.contains_key(caller) {
            self.0.insert(caller.to_owned(), CallerFlows::default());
        }
        self.0.get_mut(caller).expect("the caller was inserted")
    }

    pub fn into_batches(self) -> Vec<AddressedBatch> {
        (self.0.into_values().flat_map(|flows| flows.0.into_values()))
            .flat_map(|flow| flow.full_batches.into_iter().chain([flow.batch]))
            .filter(|batch| !batch.commands.is_empty())
            .collect()
    }
}
