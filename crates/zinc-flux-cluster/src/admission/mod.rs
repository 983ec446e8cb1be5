//! Limits the commands that wait in a node, and the time that they take from its other work.
//!
//! Invariant: a submitter gets `NotAdmitted` only for a request that this node has neither sent nor
//! dispatched, so no copy of it exists. When a leader's queue refuses a request, the origin keeps it
//! and sends it again. Nothing here depends on how commands are encoded. See `journal/overload.md`.

mod cpu_meter;
mod credits;
mod move_pacer;
mod slices;
mod tick_tolerance;
mod work_limit;

use std::time::Duration;

pub(crate) use cpu_meter::CpuMeter;
pub use credits::SharedCredits;
pub(crate) use credits::{CreditTable, Ticket};
pub(crate) use move_pacer::MovePacer;
pub(crate) use slices::{RequestStep, SliceScheduler};
use zinc_flux_ledger::{AssetSelection, Command, CommandBatch, FlatOperation, Operation};

/// The cost of a request, besides that of its commands.
pub(crate) const REQUEST_COST: usize = 1024;
/// The cost of one unit of a delivery's weight.
pub(crate) const PAYMENT_COST: usize = 256;
const COMMAND_COST: usize = 512;
const OPERATION_COST: usize = 256;
const FLAT_COMMAND_COST: usize = 128;
const FLAT_OPERATION_COST: usize = 128;
const ASSET_COST: usize = 192;
/// The CPU time of a unit of cost, of a request's wake-ups and sync, and of an operation's messages to
/// other regions. Most of the last two is spent on other nodes.
const COST_UNIT_WORK_NS: u64 = 2;
const REQUEST_WORK: Duration = Duration::from_micros(40);
const REMOTE_OPERATION_WORK: Duration = Duration::from_micros(80);

/// The sizes that admission uses, in units of [`estimate_command_cost`]. Simulations shrink them, so
/// that a few commands overload a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AdmissionConfig {
    /// The work on commands that one call of `process` begins.
    pub slice_cost: usize,
    /// The shortest time between two slices of a backlog.
    pub min_slice_interval: Duration,
    /// What a caller may have waiting for one region, however slowly that answers.
    pub min_credit: usize,
    /// What all callers together may have unanswered, and again queued at this node's leaders.
    pub max_total_cost: usize,
    /// The CPU time of commands that a node admits per second however late it is. Refusing more could not
    /// help, so the delay has another cause.
    pub min_work_per_s: Duration,
    /// How long a shortage of CPU counts as a burst, with the backlog that follows it.
    pub max_burst_duration: Duration,
}

impl Default for AdmissionConfig {
    fn default() -> Self {
        Self {
            slice_cost: 128 << 10,
            min_slice_interval: Duration::from_micros(50),
            min_credit: 8 << 20,
            max_total_cost: 64 << 20,
            min_work_per_s: Duration::from_millis(20),
            max_burst_duration: Duration::from_secs(12),
        }
    }
}

/// Returns the cost of commands that a [`CommandBatch`] keeps flat.
pub const fn estimate_flat_cost(command_count: usize, operation_count: usize) -> usize {
    command_count * FLAT_COMMAND_COST + operation_count * FLAT_OPERATION_COST
}

/// Returns the sum of the [costs](estimate_command_cost) of the commands in `batch`.
pub(crate) fn estimate_batch_cost(batch: &CommandBatch) -> usize {
    let (command_count, operation_count) = batch.count_flat_commands();
    let general_costs = batch
        .get_general_commands()
        .iter()
        .map(estimate_general_cost);
    estimate_flat_cost(command_count, operation_count) + general_costs.sum::<usize>()
}

/// Returns the CPU time that a request with the commands of `batch`, and with `cost`, takes in the cluster.
fn estimate_work(batch: &CommandBatch, cost: usize) -> Duration {
    let commands = batch.get_general_commands().iter();
    let remote_operations = commands
        .flat_map(|command| &command.operations)
        .filter(|operation| {
            matches!(
                operation,
                Operation::Carry { .. }
                    | Operation::Transfer { .. }
                    | Operation::Offer { .. }
                    | Operation::AcceptOffer { .. }
            )
        });
    REQUEST_WORK
        + REMOTE_OPERATION_WORK * remote_operations.count() as u32
        + Duration::from_nanos(cost as u64 * COST_UNIT_WORK_NS)
}

/// Returns the cost of `command`. A unit is about 2 ns of a leader's time, and at most a byte of memory.
pub fn estimate_command_cost(command: &Command) -> usize {
    let is_flat = |operation| FlatOperation::from_operation(operation).is_some();
    match command.operations.iter().all(is_flat) {
        true => estimate_flat_cost(1, command.operations.len()),
        false => estimate_general_cost(command),
    }
}

fn estimate_general_cost(command: &Command) -> usize {
    let estimate_assets =
        |assets: &AssetSelection| (assets.amounts.len() + assets.entries.len()) * ASSET_COST;
    let costs = command.operations.iter().map(|operation| match operation {
        Operation::Put { value, .. } => value.len(),
        Operation::Transfer { assets, .. } => estimate_assets(assets),
        Operation::Offer { terms, .. } => {
            estimate_assets(&terms.give) + estimate_assets(&terms.take)
        }
        Operation::AcceptOffer { terms, .. } => {
            let entries = terms.give.entries.iter();
            let sizes = entries.map(|(key, entry)| OPERATION_COST + key.len() + entry.value.len());
            sizes.sum::<usize>() + estimate_assets(&terms.take)
        }
        _ => 0,
    });
    COMMAND_COST + command.operations.len() * OPERATION_COST + costs.sum::<usize>()
}

const _: () = assert!(size_of::<Command>() <= COMMAND_COST);
const _: () = assert!(size_of::<Operation>() <= OPERATION_COST);
