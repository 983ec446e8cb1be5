//! Schedules with faults beyond the fault model, as data. Durations are in virtual time.
//!
//! Invariant: each ends in a whole world, in a loss that the salvage's report names, or in a refusal.
//! No write takes effect twice. A schedule runs once to its end, and once for each `Repair` with a
//! salvage at that step.

mod driver;
mod histories;
mod model;
mod regions;
mod successors;
mod topology;

use std::ops::Range;

use zinc_flux_ledger::RegionId;

pub use self::driver::{Outcome, restore_world_or_salvage};

/// A region that a schedule adds.
const ADDED: RegionId = RegionId(1000);
/// A second one.
const HEIR: RegionId = RegionId(1001);

#[derive(Clone, Copy, Debug)]
enum Step {
    /// Kills these nodes at once.
    Kill(&'static [u32]),
    /// Kills each of these nodes after the time that a demotion or a replacement needs.
    KillInTurn(&'static [u32]),
    /// Starts or restarts these nodes.
    Start(&'static [u32]),
    /// Stops these nodes and empties their disks.
    Wipe(&'static [u32]),
    SaveDisks(&'static [u32]),
    /// Stops these nodes and returns their disks to the latest `SaveDisks`.
    RollBack(&'static [u32]),
    /// Cuts these nodes off from the others and from the operator, and joins all others.
    Isolate(&'static [u32]),
    /// Stalls the disks of these nodes, and resumes all others.
    StallDisks(&'static [u32]),
    /// Sets the wall clocks of these nodes ahead by this many seconds.
    SetClocks(&'static [u32], i64),
    AddNodes(u32),
    WaitMs(u64),
    /// Waits for the schedule's variable delay.
    Delay,
    Move(RegionId, [u32; 3]),
    /// Pays a source to this account, in the region that should hold it.
    Deposit(RegionId, u64),
    /// Carries this account from the first region to the second.
    Carry(u64, RegionId, RegionId),
    /// Transfers 1 unit from the first account, which is in this region, to the second.
    Transfer(RegionId, u64, u64),
    /// Like `Transfer`, as an offer.
    Offer(RegionId, u64, u64),
    /// Sends the step's request to this node, and does not wait for the response.
    Submit(u32, &'static Step),
    /// Adds this region, with a border to each of the listed ones.
    AddRegion(RegionId, &'static [RegionId]),
    /// Removes the first region into the second.
    RemoveRegion(RegionId, RegionId),
    AddBorder([RegionId; 2]),
    CloseBorder([RegionId; 2]),
    RemoveBorder([RegionId; 2]),
    AddQuantity,
    Audit,
    /// The operator releases every blocked group, or salvages the world.
    Repair,
    Repeat(u32, &'static [Step]),
    Steps(&'static [Step]),
}

struct Schedule {
    name: &'static str,
    /// Nodes 0 to 2 hold the directory.
    node_count: u32,
    /// The nodes of each initial region, from region 0. The regions form a row.
    regions: &'static [[u32; 3]],
    /// The schedule runs with each of these values for its `Delay`.
    delays_ms: Range<u64>,
    steps: &'static [Step],
    /// An outcome that one of the runs must have, which shows that the fault took effect. No other
    /// schedule may end in `Refused`.
    required_outcome: Outcome,
}
