//! Begins and ends ticks.
//!
//! Invariant: a tick in which a write panicked, or that outlives its node, can only be rolled back.

use std::mem::MaybeUninit;
use std::sync::{Arc, Weak};

use zinc_flux::{Batch, NodeHandle, OpenTick, RegionId, Tick};

use crate::arguments::require_pointer;
use crate::event::ZfCommitId;
use crate::node::ZfNode;
use crate::status::{CallResult, Failure, ZfStatus, run_call};

/// Ticks that share one sync and one write per peer. Use one batch per frame. Any number of threads
/// may use it at once, except during `zf_batch_end`.
pub struct ZfBatch {
    batch: Batch,
    node: NodeHandle,
    node_marker: Weak<()>,
}

/// One open tick of one region. One thread at a time may use it, and it may move between threads.
/// It holds no lock, so different regions can tick in parallel.
pub struct ZfTick {
    tick: Tick,
    node: NodeHandle,
    node_marker: Weak<()>,
    has_panicked: bool,
}

impl ZfTick {
    fn check_node_exists(&self) -> CallResult {
        if self.node_marker.strong_count() == 0 {
            let message = "the node of this tick has shut down";
            return Err(Failure::new(ZfStatus::NotLeader, message));
        }
        Ok(())
    }

    fn check_intact(&self) -> CallResult {
        if self.has_panicked {
            let message = "an earlier write of this tick panicked";
            return Err(Failure::new(ZfStatus::Internal, message));
        }
        Ok(())
    }
}

/// Returns the marker for a reply that `tick` creates.
pub(crate) fn get_node_marker(tick: Option<&ZfTick>) -> Weak<()> {
    tick.map_or_else(Weak::new, |tick| tick.node_marker.clone())
}

pub(crate) fn call_tick(
    tick: Option<&ZfTick>,
    call: impl FnOnce(&OpenTick) -> CallResult,
) -> ZfStatus {
    run_call(|| {
        let tick = require_pointer("tick", tick)?;
        tick.check_node_exists()?;
        call(&tick.tick)
    })
}

/// Writes the result of `read` to `output`, which is called `parameter`.
pub(crate) fn read_tick<T>(
    tick: Option<&ZfTick>,
    parameter: &str,
    output: Option<&mut MaybeUninit<T>>,
    read: impl FnOnce(&OpenTick) -> CallResult<T>,
) -> ZfStatus {
    call_tick(tick, |tick| {
        require_pointer(parameter, output)?.write(read(tick)?);
        Ok(())
    })
}

pub(crate) fn write_tick(
    tick: Option<&mut ZfTick>,
    write: impl FnOnce(&mut OpenTick, &NodeHandle) -> CallResult,
) -> ZfStatus {
    run_call(|| {
        let tick = require_pointer("tick", tick)?;
        tick.check_node_exists()?;
        tick.check_intact()?;
        // The flag stays set if `write` unwinds.
        tick.has_panicked = true;
        let result = write(&mut tick.tick, &tick.node);
        tick.has_panicked = false;
        result
    })
}

/// Begins a batch. End it with `zf_batch_end`.
#[unsafe(no_mangle)]
pub extern "C" fn zf_node_begin_batch(
    node: Option<&ZfNode>,
    batch: Option<&mut MaybeUninit<Box<ZfBatch>>>,
) -> ZfStatus {
    run_call(|| {
        let ZfNode {
            node,
            lifetime_marker,
            ..
        } = require_pointer("node", node)?;
        require_pointer("batch", batch)?.write(Box::new(ZfBatch {
            batch: node.begin_batch(),
            node: node.get_handle(),
            node_marker: Arc::downgrade(lifetime_marker),
        }));
        Ok(())
    })
}

/// Replicates the batch's committed ticks and frees it. A tick that is still open stays valid, and
/// is replicated by itself. NULL is ignored.
#[unsafe(no_mangle)]
pub extern "C" fn zf_batch_end(batch: Option<Box<ZfBatch>>) -> ZfStatus {
    run_call(|| {
        drop(batch);
        Ok(())
    })
}

/// Credits the inbound transfers of `region` and opens its next tick. End the tick with
/// `zf_tick_commit` or `zf_tick_roll_back`.
#[unsafe(no_mangle)]
pub extern "C" fn zf_batch_begin_tick(
    batch: Option<&ZfBatch>,
    region: u32,
    tick: Option<&mut MaybeUninit<Box<ZfTick>>>,
) -> ZfStatus {
    run_call(|| {
        let ZfBatch {
            batch,
            node,
            node_marker,
        } = require_pointer("batch", batch)?;
        require_pointer("tick", tick)?.write(Box::new(ZfTick {
            tick: batch.begin_tick(RegionId(region))?,
            node: node.clone(),
            node_marker: node_marker.clone(),
            has_panicked: false,
        }));
        Ok(())
    })
}

/// Proposes the tick and frees it, whatever the status. It returns before the tick is durable; an
/// event with the same `commit_id` reports the outcome. `commit_id` may be NULL.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_commit(
    tick: Option<Box<ZfTick>>,
    commit_id: Option<&mut MaybeUninit<ZfCommitId>>,
) -> ZfStatus {
    run_call(|| {
        let tick = require_pointer("tick", tick)?;
        if let Err(failure) = tick.check_intact() {
            tick.tick.abort(true);
            return Err(failure);
        }
        let proposed_id = tick.tick.commit()?;
        if let Some(commit_id) = commit_id {
            commit_id.write(proposed_id.into());
        }
        Ok(())
    })
}

/// Reverts the tick and frees it. Set `has_failed` if the physics failed: repeated failures pause
/// the region. NULL is ignored.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_roll_back(tick: Option<Box<ZfTick>>, has_failed: bool) -> ZfStatus {
    run_call(|| {
        if let Some(tick) = tick {
            tick.tick.abort(has_failed || tick.has_panicked);
        }
        Ok(())
    })
}
