//! Connects the sans-IO node to sockets, the disk, the clock and the host.
//!
//! Invariant: the thread that has an input runs the node and writes the sockets itself, because waking
//! another thread costs more than most inputs do. Only the core runs under the node's lock: sockets, TLS,
//! disk writes, physics, jobs and callbacks do not. Either of two I/O threads writes the log while the
//! other serves the network, so a stalled disk never silences the node. Between writes only one runs.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::mem::ManuallyDrop;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak, mpsc};
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_cluster::control::{AccessStatus, ClusterView};
use zinc_flux_cluster::{FatalError, Now, Request, RequestError, RequestId, RequestResult};
use zinc_flux_storage::{WalWriter, WriteBatch};

use crate::Clock;
use crate::any_core::{Core, SessionRoutes};
use crate::event_queue::EventQueue;
use crate::job_queues::{JobQueues, JobWorker};
use crate::network::Network;
use crate::node_lock::{NodeGuard, NodeLock};
use crate::submission_queue::SubmissionQueue;
use crate::transport::TransportEvent;

type Responses = Vec<(ResponseCallback, RequestResult)>;
/// Responses, and the source to flush after their callbacks.
type QueuedResponses = (Responses, Option<Arc<dyn RequestSource>>);

thread_local! {
    /// Present while the thread runs callbacks. It has no destructor, so that those of the host can use it.
    static QUEUED_RESPONSES: RefCell<ManuallyDrop<Option<VecDeque<QueuedResponses>>>> =
        const { RefCell::new(ManuallyDrop::new(None)) };
}

/// A longer chain of callbacks continues on a thread of its own.
const MAX_CHAIN_LENGTH: usize = 1024;

/// An older `Publication` may have missed a timeout.
const MAX_PUBLICATION_AGE: Duration = Duration::from_millis(5);

pub(crate) type ResponseCallback = Box<dyn FnOnce(RequestResult) + Send>;
type StateGuard<'a> = NodeGuard<'a, DriverState>;

/// Connections that the node serves when it is awake anyway. It calls them without its lock.
pub(crate) trait RequestSource: Send + Sync {
    /// Called before a tick. Returns whether it has submitted requests, which await processing.
    fn submit_requests(&self) -> bool;
    /// Called after a group of response callbacks.
    fn flush_responses(&self);
}

/// Which events an I/O thread receives.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IoRole {
    Primary,
    /// Those that arrive while the primary thread writes the log, or after it has exited.
    Standby,
}

/// Why a node stopped by itself. It acknowledged nothing that is not durable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum NodeFailure {
    #[error("a write to the data directory failed: {0}")]
    Storage(String),
    #[error("polling the sockets failed: {0}")]
    Poll(String),
    #[error(transparent)]
    Fatal(#[from] FatalError),
    #[error("the node panicked")]
    Panic,
}

impl From<io::Error> for NodeFailure {
    fn from(error: io::Error) -> Self {
        Self::Poll(error.to_string())
    }
}

/// A node's I/O since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IoMetrics {
    /// Bytes written to peer sockets, TLS overhead included.
    pub sent_byte_count: u64,
    /// Packets written to peer connections.
    pub sent_packet_count: u64,
    /// Bytes read from peer sockets.
    pub received_byte_count: u64,
    /// Packets received from peers.
    pub received_packet_count: u64,
    /// Packets dropped because a peer's queue was full.
    pub dropped_packet_count: u64,
    /// Peer connections that are open now.
    pub connection_count: u64,
    /// Peer connections that either side refused, for example for a certificate or a world ID.
    pub refused_connection_count: u64,
    /// Bytes written to log segments.
    pub disk_byte_count: u64,
    /// Synced log batches.
    pub sync_count: u64,
    /// The total time spent in synced writes.
    pub sync_duration: Duration,
    /// Informational host events dropped because the host did not poll.
    pub dropped_event_count: u64,
}

/// What a node knew when it last ran. Threads read it instead of waiting for a busy node's lock.
#[derive(Clone)]
pub(crate) struct Publication {
    time: Duration,
    pub view: Arc<ClusterView>,
    pub access_status: AccessStatus,
    pub has_command_backlog: bool,
}

impl Publication {
    fn new(core: &Core, time: Duration) -> Self {
        Self {
            time,
            view: core.get_cluster_view().clone(),
            access_status: (core.as_node()).map_or(AccessStatus::Unconfirmed, |core| {
                core.get_access_status(time)
            }),
            has_command_backlog: core.has_command_backlog(),
        }
    }
}

pub(crate) struct Driver {
    pub clock: Arc<dyn Clock>,
    pub request_source: OnceLock<Weak<dyn RequestSource>>,
    pub submissions: SubmissionQueue,
    publication: Mutex<Option<Publication>>,
    pub network: Network,
    /// The I/O threads acquire it in order. It notifies of a stop, a lifecycle event, or any event while
    /// `event_waiter_count` is positive.
    state: NodeLock<DriverState>,
}

pub(crate) struct DriverState {
    pub core: Core,
    session_routes: SessionRoutes,
    /// Empty between runs of the core. It keeps its capacity.
    input_buffer: VecDeque<TransportEvent>,
    pub callbacks: FxHashMap<RequestId, ResponseCallback>,
    pub events: EventQueue,
    pub event_waiter_count: usize,
    /// Set once, when the node stops. The core gets no input afterwards.
    pub exit_result: Option<Result<(), NodeFailure>>,
    /// `None` on a remote host, during a write, and after the node has stopped.
    writer: Option<WalWriter>,
    pending_batch: Option<WriteBatch>,
    /// `None` after the node has stopped, which ends the job threads.
    job_queues: Option<JobQueues>,
    disk_metrics: IoMetrics,
}

impl Driver {
    pub fn new(
        core: Core,
        network: Network,
        writer: Option<WalWriter>,
        job_queues: JobQueues,
    ) -> Self {
        let state = DriverState {
            core,
            session_routes: SessionRoutes::default(),
            input_buffer: VecDeque::new(),
            callbacks: FxHashMap::default(),
            events: EventQueue::default(),
            event_waiter_count: 0,
            exit_result: None,
            writer,
            pending_batch: None,
            job_queues: Some(job_queues),
            disk_metrics: IoMetrics::default(),
        };
        Self {
            clock: network.clock.clone(),
            network,
            request_source: OnceLock::new(),
            submissions: SubmissionQueue::default(),
            publication: Mutex::default(),
            state: NodeLock::new(state),
        }
    }

    pub fn get_request_source(&self) -> Option<Arc<dyn RequestSource>> {
        self.request_source.get()?.upgrade()
    }

    /// Returns the latest publication, if it is recent.
    pub fn get_publication(&self) -> Option<Publication> {
        let publication = (self
            .publication
            .lock()
            .unwrap_or_else(PoisonError::into_inner))
        .clone()?;
        (self.clock.get_time().monotonic < publication.time + MAX_PUBLICATION_AGE)
            .then_some(publication)
    }

    /// Returns the current view and access status. It takes the lock only if the node is idle.
    pub fn get_access(&self) -> Publication {
        self.get_publication().unwrap_or_else(|| {
            let state = self.lock_state();
            Publication::new(&state.core, self.clock.get_time().monotonic)
        })
    }

    /// Runs each callback. A callback's panic is the host's defect and does not stop the node.
    ///
    /// A callback may submit a request that completes at once. The callback of that request runs after
    /// the first has returned, so that a chain of them does not grow the stack. A long chain moves to
    /// a new thread, because its end may depend on the work of this one.
    pub fn run_callbacks(&self, responses: Responses) {
        if responses.is_empty() {
            return;
        }
        let mut queue = VecDeque::from([(responses, self.get_request_source())]);
        QUEUED_RESPONSES.with_borrow_mut(|outer_queue| {
            if let Some(outer_queue) = &mut **outer_queue {
                outer_queue.append(&mut queue);
            }
        });
        while !queue.is_empty() {
            queue = run_queued_callbacks(queue, MAX_CHAIN_LENGTH);
            if !queue.is_empty() {
                queue = spawn_callback_thread(queue);
            }
        }
    }

    pub fn get_metrics(&self) -> IoMetrics {
        let network_metrics = self.network.get_metrics();
        let state = self.lock_state();
        IoMetrics {
            disk_byte_count: state.disk_metrics.disk_byte_count,
            sync_count: state.disk_metrics.sync_count,
            sync_duration: state.disk_metrics.sync_duration,
            dropped_event_count: state.events.dropped_event_count,
            ..network_metrics
        }
    }

    pub fn lock_state(&self) -> StateGuard<'_> {
        self.stop_if_poisoned(self.state.lock())
    }

    /// Locks the state and reads the clock, unless the node has stopped.
    ///
    /// The clock is read under the lock, so that the core's time never decreases.
    pub fn lock_running_state(&self) -> Option<(StateGuard<'_>, Now)> {
        self.read_clock_if_running(self.lock_state())
    }

    fn read_clock_if_running<'a>(
        &self,
        mut state: StateGuard<'a>,
    ) -> Option<(StateGuard<'a>, Now)> {
        let busy_time = state.get_total_hold();
        if let Some(core) = state.core.as_node_mut() {
            core.set_busy_time(busy_time);
        }
        state
            .exit_result
            .is_none()
            .then(|| (state, self.clock.get_time()))
    }

    /// A panic under the lock means that an invariant is broken, so the node must not continue.
    fn stop_if_poisoned<'a>(&self, mut state: StateGuard<'a>) -> StateGuard<'a> {
        if self.state.is_poisoned() {
            self.stop_node(&mut state, Err(NodeFailure::Panic));
        }
        state
    }

    /// Closes the sockets and the log. The I/O threads then fail the pending requests and exit.
    pub fn stop_node(&self, state: &mut DriverState, result: Result<(), NodeFailure>) {
        if state.exit_result.is_some() {
            return;
        }
        if let Err(error) = &result {
            tracing::error!(%error, "the node stopped");
        }
        (state.exit_result, state.writer) = (Some(result), None);
        self.network.close_sockets();
        state.job_queues = None;
        self.state.notify_waiters();
        self.wake_io_thread();
    }

    pub fn wake_io_thread(&self) {
        if let Err(error) = self.network.poller.wake() {
            tracing::error!(%error, "cannot wake an I/O thread");
        }
    }

    /// Blocks until `is_satisfied` holds, the node stops or `timeout` passes in real time.
    pub fn wait_until<'a>(
        &'a self,
        state: StateGuard<'a>,
        timeout: Duration,
        is_satisfied: impl Fn(&DriverState) -> bool,
    ) -> StateGuard<'a> {
        self.stop_if_poisoned(self.state.wait_while(state, timeout, |state| {
            state.exit_result.is_none() && !is_satisfied(state)
        }))
    }

    /// Runs the node on a host thread, and leaves any disk write to an I/O thread. An I/O thread that
    /// already waits for the lock runs the node instead.
    pub fn process_host_input(&self, mut state: StateGuard<'_>, now: Now) {
        if self.state.has_ordered_waiter() {
            return;
        }
        let had_batch = state.pending_batch.is_some();
        let mut result = (self.network.read_sockets(&mut Vec::new()))
            .and_then(|()| self.process_inputs(&mut state, now));
        let requires_wake = !had_batch && state.pending_batch.is_some();
        let responses = state.take_responses();
        drop(state);
        result = result.and_then(|()| self.network.write_sockets());
        if requires_wake {
            result = result.and(self.network.poller.wake());
        }
        if let Err(error) = result {
            self.stop_node(&mut self.lock_state(), Err(error.into()));
        }
        self.run_callbacks(responses);
    }

    /// Like `process_host_input`, but always leaves the processing to an I/O thread.
    pub fn delegate_host_input(&self, state: StateGuard<'_>) {
        let has_waiter = self.state.has_ordered_waiter();
        drop(state);
        if !has_waiter && let Err(error) = self.network.poller.wake() {
            self.stop_node(&mut self.lock_state(), Err(error.into()));
        }
    }

    /// Runs the core, and collects its packets, its batch and its events. The caller must then unlock the
    /// node and write the sockets.
    fn process_inputs(&self, state: &mut DriverState, now: Now) -> io::Result<()> {
        if let Some(job_queues) = &state.job_queues {
            job_queues.finish_jobs(&mut state.core, now);
        }
        if let Some((submission, has_more)) = self.submissions.pop_submission() {
            if has_more {
                self.network.poller.wake()?;
            }
            let requests = submission(state.core.expect_node());
            state.submit_requests(now, requests);
        }
        (self.network).deliver_inputs(
            &mut state.core,
            &mut state.session_routes,
            now,
            &mut state.input_buffer,
        );
        state.core.process(now);
        self.network
            .collect_outputs(&mut state.core, &mut state.session_routes, now);
        *self
            .publication
            .lock()
            .unwrap_or_else(PoisonError::into_inner) =
            Some(Publication::new(&state.core, now.monotonic));
        if state.pending_batch.is_none()
            && let Some(core) = state.core.as_node_mut()
        {
            state.pending_batch = core.take_write_batch(now);
        }
        if let Some(job_queues) = &state.job_queues {
            job_queues.start_jobs(&mut state.core);
        }
        let had_lifecycle_event = state.events.has_lifecycle_event;
        // The core dates events at the start of `process`, which can take milliseconds.
        let mut end_time = None;
        while let Some(mut event) = state.core.poll_event() {
            event.time = *end_time.get_or_insert_with(|| self.clock.get_time().monotonic);
            state.events.push(event);
        }
        let has_awaited_event = state.event_waiter_count > 0 && !state.events.is_empty();
        if has_awaited_event || state.events.has_lifecycle_event != had_lifecycle_event {
            self.state.notify_waiters();
        }
        let exit_result = match state.core.get_fatal_error() {
            Some(error) => Err(error.clone().into()),
            None if state.core.is_shutdown_complete() => Ok(()),
            None => return Ok(()),
        };
        let result = self.network.write_sockets();
        self.stop_node(state, exit_result);
        result
    }

    /// The body of an I/O thread. It returns when the node has stopped.
    pub fn run_io_thread(&self, role: IoRole) {
        let result = catch_unwind(AssertUnwindSafe(|| self.run_io_loop(role)));
        let mut state = self.lock_state();
        self.stop_node(&mut state, result.unwrap_or(Err(NodeFailure::Panic)));
        let mut callbacks = Vec::from_iter(std::mem::take(&mut state.callbacks).into_values());
        for submission in self.submissions.close_queue() {
            callbacks.extend(
                submission(state.core.expect_node())
                    .into_iter()
                    .map(|(_, callback)| callback),
            );
        }
        drop(state);
        if let Err(error) = self.network.poller.enable_standby() {
            tracing::error!(%error, "cannot enable the standby I/O thread");
        }
        self.wake_io_thread();
        self.run_callbacks(
            callbacks
                .into_iter()
                .map(|callback| (callback, Err(RequestError::Timeout)))
                .collect(),
        );
    }

    /// The body of a job thread. It returns when the node has stopped.
    pub fn run_job_thread(&self, worker: &JobWorker) {
        let result = catch_unwind(AssertUnwindSafe(|| {
            worker.run_jobs(|| self.wake_io_thread())
        }));
        if result.is_err() {
            self.stop_node(&mut self.lock_state(), Err(NodeFailure::Panic));
        }
    }

    fn lock_io_state(&self) -> Option<(StateGuard<'_>, Now)> {
        self.read_clock_if_running(self.stop_if_poisoned(self.state.lock_in_order()))
    }

    fn run_io_loop(&self, role: IoRole) -> Result<(), NodeFailure> {
        let mut socket_events = Vec::new();
        let mut completed_write = None;
        loop {
            self.network.read_sockets(&mut socket_events)?;
            let Some((mut state, now)) = self.lock_io_state() else {
                return Ok(());
            };
            if let Some((writer, batch, duration)) = completed_write.take() {
                state.handle_batch_synced(now, writer, batch, duration);
            }
            self.process_inputs(&mut state, now)?;
            let mut responses = state.take_responses();
            if state.is_log_idle() && responses.is_empty() {
                // Idle work must not delay packets.
                if self.network.has_packets() {
                    drop(state);
                    self.network.write_sockets()?;
                    // Host threads would leave their input to a thread that waits in order.
                    state = self.lock_state();
                }
                if state.is_log_idle()
                    && (state.core.as_node_mut())
                        .is_some_and(|core| core.process_idle_work(|| self.clock.get_time()))
                {
                    self.process_inputs(&mut state, self.clock.get_time())?;
                    responses = state.take_responses();
                }
            }
            let write = state
                .pending_batch
                .take()
                .and_then(|batch| Some((state.writer.take()?, batch)));

            let has_backlog = state.core.has_command_backlog();
            drop(state);
            let result = self.network.write_sockets();
            self.run_callbacks(responses);
            result?;
            if has_backlog && write.is_none() {
                self.state.yield_to_waiters();
            }
            match (write, role) {
                (Some((writer, batch)), IoRole::Primary) => {
                    self.network.poller.enable_standby()?;
                    completed_write = Some(write_batch(writer, batch)?);
                    self.network.poller.disable_standby(&mut socket_events)?;
                }
                (Some((writer, batch)), IoRole::Standby) => {
                    completed_write = Some(write_batch(writer, batch)?)
                }
                (None, IoRole::Primary) => self.network.poller.wait(&mut socket_events)?,
                (None, IoRole::Standby) => {
                    self.network.poller.wait_on_standby(&mut socket_events)?
                }
            }
        }
    }
}

/// Runs at most `max_count` groups of callbacks, including those that they queue, and returns the rest.
fn run_queued_callbacks(
    queue: VecDeque<QueuedResponses>,
    max_count: usize,
) -> VecDeque<QueuedResponses> {
    QUEUED_RESPONSES.with_borrow_mut(|slot| **slot = Some(queue));
    let pop_responses = || QUEUED_RESPONSES.with_borrow_mut(|queue| queue.as_mut()?.pop_front());
    for (responses, source) in std::iter::from_fn(pop_responses).take(max_count) {
        for (callback, result) in responses {
            if catch_unwind(AssertUnwindSafe(|| callback(result))).is_err() {
                tracing::error!("a response callback panicked");
            }
        }
        if let Some(source) = source {
            source.flush_responses();
        }
    }
    QUEUED_RESPONSES.with_borrow_mut(|queue| queue.take().unwrap_or_default())
}

/// Passes `queue` to a new thread, or returns it if none can start.
fn spawn_callback_thread(queue: VecDeque<QueuedResponses>) -> VecDeque<QueuedResponses> {
    let (sender, receiver) = mpsc::channel();
    let run_thread = move || (receiver.recv()).map(|queue| run_queued_callbacks(queue, usize::MAX));
    let builder = std::thread::Builder::new().name("flux-callbacks".into());
    if let Err(error) = builder.spawn(run_thread) {
        tracing::error!(%error, "cannot start a thread for callbacks");
    }
    (sender.send(queue).err()).map_or_else(VecDeque::new, |error| error.0)
}

/// Makes `batch` durable, and returns the arguments with the time that this took.
fn write_batch(
    mut writer: WalWriter,
    mut batch: WriteBatch,
) -> Result<(WalWriter, WriteBatch, Duration), NodeFailure> {
    let start_time = std::time::Instant::now();
    writer
        .write_batch(&mut batch)
        .map_err(|error| NodeFailure::Storage(error.to_string()))?;
    Ok((writer, batch, start_time.elapsed()))
}

impl DriverState {
    pub fn submit_requests(
        &mut self,
        now: Now,
        requests: impl IntoIterator<Item = (Request, ResponseCallback)>,
    ) {
        for (request, callback) in requests {
            let request_id = self.core.submit_request(now, request);
            self.callbacks.insert(request_id, callback);
        }
    }

    /// Returns whether the node runs, and has no log write in flight or waiting.
    fn is_log_idle(&self) -> bool {
        self.writer.is_some() && self.pending_batch.is_none()
    }

    fn handle_batch_synced(
        &mut self,
        now: Now,
        writer: WalWriter,
        batch: WriteBatch,
        duration: Duration,
    ) {
        self.disk_metrics.disk_byte_count += batch.get_total_written_bytes();
        self.disk_metrics.sync_count += 1;
        self.disk_metrics.sync_duration += duration;
        self.writer = Some(writer);
        let core = self.core.as_node_mut().expect("only a node has a log");
        core.handle_batch_synced(now, batch);
    }

    fn take_responses(&mut self) -> Vec<(ResponseCallback, RequestResult)> {
        std::iter::from_fn(|| self.core.poll_response())
            .filter_map(|(request_id, result)| Some((self.callbacks.remove(&request_id)?, result)))
            .collect()
    }
}
