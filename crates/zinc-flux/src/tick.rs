//! The host's guards for one tick and for a group of ticks.
//!
//! Invariant: every tick returns to its node, committed or rolled back, even if physics panics.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use zinc_flux_cluster::{CommitId, RegionTick, Request, RequestResult, TickError};
use zinc_flux_ledger::{OpenTick, RegionId};

use crate::NodeHandle;
use crate::handle::FlushMode;

/// An I/O thread replicates a batch of at least this many ticks. It also handles the replies, so the
/// replicas stay in one core's cache, which outweighs a wake-up (journal/io-cost.md).
const MIN_DELEGATED_TICK_COUNT: usize = 8;

/// One open tick of one region. It dereferences to [`OpenTick`], which reads and writes the cells.
///
/// It holds no lock, so ticks of different regions can run on different threads. Dropping it rolls
/// the tick back.
///
/// Physics can borrow the [`OpenTick`], but cannot move it into the guard of another region:
///
/// ```
/// fn swap_guards(first: &mut zinc_flux::Tick, second: &mut zinc_flux::Tick) {
///     let _: &mut zinc_flux::OpenTick = &mut **first;
///     std::mem::swap(first, second);
/// }
/// ```
///
/// ```compile_fail,E0277
/// fn swap_contents(first: &mut zinc_flux::Tick, second: &mut zinc_flux::Tick) {
///     std::mem::swap(&mut **first, &mut **second);
/// }
/// ```
pub struct Tick {
    node: NodeHandle,
    region: RegionId,
    start_time: Duration,
    /// The batch that flushes the commit, while it is open.
    batch: Weak<()>,
    /// `None` only after `commit` or `abort` has taken it.
    region_tick: Option<RegionTick>,
}

impl Tick {
    pub(crate) fn begin(
        node: &NodeHandle,
        region: RegionId,
        batch: Weak<()>,
    ) -> Result<Self, TickError> {
        let source = node.get_driver().get_request_source();
        let has_requests = source.is_some_and(|source| source.submit_requests());
        let (checkout, now) = node
            .apply_input(FlushMode::Deferred, |state, now| {
                (state.core.check_out_region(now, region), now)
            })
            .ok_or(TickError::NotLeader { region })?;
        if has_requests && checkout.is_err() {
            // No commit follows that would process them.
            node.get_driver().wake_io_thread();
        }
        let region_tick = Some(checkout?.begin_tick());
        Ok(Self {
            node: node.clone(),
            region,
            start_time: now.monotonic,
            batch,
            region_tick,
        })
    }

    /// Returns the Raft term of the leadership that the tick belongs to.
    pub fn get_term(&self) -> u64 {
        self.region_tick
            .as_ref()
            .expect("the tick is open")
            .get_term()
    }

    /// Proposes the tick's record and returns before it is durable.
    /// A [`CommitResolved`](crate::HostEventKind::CommitResolved) event reports the outcome.
    pub fn commit(mut self) -> Result<CommitId, TickError> {
        let cost = self
            .node
            .get_time()
            .monotonic
            .saturating_sub(self.start_time);
        let sealed_tick = self
            .region_tick
            .take()
            .expect("the tick is open")
            .seal(cost);
        let is_batched = || self.batch.strong_count() > 0;
        let driver = self.node.get_driver();
        let (mut state, now) = driver.lock_running_state().ok_or(TickError::NotLeader {
            region: self.region,
        })?;
        let result = state.core.stage_tick(now, sealed_tick);
        // Checked under the lock: a batch that is still open now flushes after this commit.
        if !is_batched() {
            state.core.flush_ticks();
            driver.process_host_input(state, now);
        }
        result
    }

    /// Rolls the tick back. Repeated panics pause the region.
    pub fn abort(mut self, has_panicked: bool) {
        self.return_to_node(has_panicked);
    }

    fn return_to_node(&mut self, has_panicked: bool) {
        if let Some(region_tick) = self.region_tick.take() {
            self.node.apply_input(FlushMode::Immediate, |state, now| {
                state.core.abort_tick(now, region_tick, has_panicked)
            });
        }
    }
}

impl Deref for Tick {
    type Target = OpenTick;

    fn deref(&self) -> &OpenTick {
        self.region_tick.as_ref().expect("the tick is open")
    }
}

impl DerefMut for Tick {
    fn deref_mut(&mut self) -> &mut OpenTick {
        self.region_tick.as_mut().expect("the tick is open")
    }
}

impl Drop for Tick {
    fn drop(&mut self) {
        self.return_to_node(std::thread::panicking());
    }
}

/// Ticks and requests that are replicated together, at the latest when the batch is dropped.
///
/// Use one batch per iteration of the host's loop. Several threads may share it.
pub struct Batch {
    node: NodeHandle,
    /// Its weak references tell ticks whether the batch is still open.
    open_marker: Option<Arc<()>>,
    tick_count: AtomicUsize,
}

impl Batch {
    pub(crate) fn new(node: NodeHandle) -> Self {
        Self {
            node,
            open_marker: Some(Arc::default()),
            tick_count: AtomicUsize::new(0),
        }
    }

    /// Like [`NodeHandle::begin_tick`]. A tick that outlives the batch is replicated by itself.
    pub fn begin_tick(&self, region: RegionId) -> Result<Tick, TickError> {
        self.tick_count.fetch_add(1, Ordering::Relaxed);
        Tick::begin(
            &self.node,
            region,
            self.open_marker
                .as_ref()
                .map_or_else(Weak::new, Arc::downgrade),
        )
    }

    /// Like [`NodeHandle::submit_request`].
    pub fn submit_request(
        &self,
        request: Request,
        callback: impl FnOnce(RequestResult) + Send + 'static,
    ) {
        self.node
            .enqueue_requests(FlushMode::Deferred, [(request, Box::new(callback) as _)]);
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        self.open_marker = None;
        let flush_mode = if *self.tick_count.get_mut() >= MIN_DELEGATED_TICK_COUNT {
            FlushMode::Delegated
        } else {
            FlushMode::Immediate
        };
        self.node
            .apply_input(flush_mode, |state, _| state.core.flush_ticks());
    }
}
