//! The thread-safe interface to a running node.
//!
//! Invariant: no method waits for the disk or the network unless its documentation says so. After
//! the node has stopped, ticks fail with `NotLeader` and requests with `Timeout`.

use std::sync::{Arc, OnceLock, PoisonError, RwLock, mpsc};
use std::time::Duration;

use zinc_flux_cluster::control::ClusterView;
use zinc_flux_cluster::{
    CoreMetrics, DurationHistogram, HostEvent, NodeCore, Now, RegionRequest, RegionResponse,
    Request, RequestError, RequestResult, Response, SharedCredits, TickError,
};
use zinc_flux_ledger::{AccountId, ClaimStatus, CommandKey, RegionId};

use crate::any_core::Core;
use crate::certificates::Credentials;
use crate::driver::{Driver, DriverState, ResponseCallback};
use crate::submission_queue::Submission;
use crate::{Batch, CertificateError, IoMetrics, NodeConfig, NodeFailure, Tick};

/// When the node acts on an input from the host.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FlushMode {
    Immediate,
    /// At once, but on an I/O thread.
    Delegated,
    /// At the latest when the enclosing [`Batch`] is dropped.
    Deferred,
}

/// A reference to a [`Node`](crate::Node) or a [`RemoteHost`](crate::RemoteHost). It is cheap to clone and
/// does not keep the node running.
#[derive(Clone)]
pub struct NodeHandle {
    shared: Arc<SharedNode>,
}

struct SharedNode {
    config: NodeConfig,
    /// Replaces `config` once a remote host has learned its world and clock rate.
    connected_config: OnceLock<NodeConfig>,
    driver: Driver,
    credits: SharedCredits,
    credentials: RwLock<Option<Credentials>>,
}

impl NodeHandle {
    pub(crate) fn new(
        config: NodeConfig,
        driver: Driver,
        credentials: Option<Credentials>,
    ) -> Self {
        let credits = driver.lock_state().core.get_credits().clone();
        Self {
            shared: Arc::new(SharedNode {
                config,
                connected_config: OnceLock::new(),
                driver,
                credits,
                credentials: RwLock::new(credentials),
            }),
        }
    }

    pub(crate) fn get_driver(&self) -> &Driver {
        &self.shared.driver
    }

    /// Runs `input` under the node's lock, or returns `None` if the node has stopped.
    pub(crate) fn apply_input<T>(
        &self,
        flush_mode: FlushMode,
        input: impl FnOnce(&mut DriverState, Now) -> T,
    ) -> Option<T> {
        let (mut state, now) = self.get_driver().lock_running_state()?;
        let output = input(&mut state, now);
        match flush_mode {
            FlushMode::Immediate => self.get_driver().process_host_input(state, now),
            FlushMode::Delegated => self.get_driver().delegate_host_input(state),
            FlushMode::Deferred => {}
        }
        Some(output)
    }

    /// Returns whether this is the handle of a [`RemoteHost`](crate::RemoteHost).
    pub fn is_remote_host(&self) -> bool {
        self.get_driver().lock_state().core.as_node().is_none()
    }

    /// Returns the configuration that the node started with. That of a remote host has the settings that
    /// both have in common, `node_id` 0 and an empty `data_dir`.
    pub fn get_config(&self) -> &NodeConfig {
        (self.shared.connected_config.get()).unwrap_or(&self.shared.config)
    }

    pub(crate) fn set_connected_config(&self, config: NodeConfig) {
        self.shared.connected_config.get_or_init(|| config);
    }

    /// Reads the node's clock, which also timestamps its events.
    pub fn get_time(&self) -> Now {
        self.get_driver().clock.get_time()
    }

    /// Returns a new idempotency key, dated by the node's clock.
    pub fn generate_command_key(&self) -> CommandKey {
        CommandKey::new(
            self.get_time().unix.as_millis() as u64,
            uuid::Uuid::new_v4().as_u128(),
        )
    }

    /// Appends the events since the previous call to `events`.
    ///
    /// While 262,144 events are pending, further commit outcomes, account arrivals and link events
    /// are dropped and counted in [`IoMetrics::dropped_event_count`]. Pending events that cancel
    /// each other, such as an acquisition and its release, may then be removed together.
    pub fn poll_events(&self, events: &mut Vec<HostEvent>) {
        self.get_driver().lock_state().events.drain_into(events);
    }

    /// Blocks until an event is pending, the node stops or `timeout` passes.
    /// Returns whether an event is pending.
    pub fn wait_for_events(&self, timeout: Duration) -> bool {
        let mut state = self.get_driver().lock_state();
        state.event_waiter_count += 1;
        state = self
            .get_driver()
            .wait_until(state, timeout, |state| !state.events.is_empty());
        state.event_waiter_count -= 1;
        !state.events.is_empty()
    }

    /// Like [`NodeHandle::wait_for_events`], but commit outcomes, account arrivals and link events
    /// do not end the wait. A tick loop can sleep in it without waking for each commit.
    pub fn wait_for_lifecycle_events(&self, timeout: Duration) -> bool {
        let driver = self.get_driver();
        let has_event = |state: &DriverState| state.events.has_lifecycle_event;
        has_event(&driver.wait_until(driver.lock_state(), timeout, has_event))
    }

    /// Applies the inbound transfers of `region` and opens its next tick.
    ///
    /// To tick several regions at once, use [`NodeHandle::begin_batch`], which is cheaper.
    pub fn begin_tick(&self, region: RegionId) -> Result<Tick, TickError> {
        Tick::begin(self, region, std::sync::Weak::new())
    }

    /// Begins a group of ticks and requests that share one sync and one write per peer.
    pub fn begin_batch(&self) -> Batch {
        Batch::new(self.clone())
    }

    /// Returns the seconds to add to the start time of all later frames, so that the node ticks
    /// together with its replica set and saves a sync per frame. Each shift is returned once.
    ///
    /// A host with its own loop may call it after each frame. The result is usually 0, may be
    /// negative, and is at most an eighth of a frame in 16 frames. Ignoring it only costs CPU.
    pub fn take_frame_shift_s(&self) -> f64 {
        let mut state = self.get_driver().lock_state();
        (state.core.as_node_mut()).map_or(0.0, NodeCore::take_frame_shift_s)
    }

    /// Declares whether the host could tick `region` now, for example with its terrain loaded.
    pub fn set_region_ready(&self, region: RegionId, is_ready: bool) {
        self.apply_input(FlushMode::Immediate, |state, now| {
            state.core.set_region_ready(now, region, is_ready)
        });
    }

    /// Hands the leadership of `region` to another replica, if this node has it.
    pub fn resign_region(&self, region: RegionId) {
        self.apply_input(FlushMode::Immediate, |state, now| {
            state.core.resign_region(now, region)
        });
    }

    /// Sends `request` to the node that serves it, and calls `callback` exactly once.
    ///
    /// The callback may run on any thread, and must not block. After the node has stopped, every
    /// request fails at once, so a callback that retries should check [`is_stopped`](Self::is_stopped).
    ///
    /// Commands fail with [`RequestError::NotAdmitted`] while their caller overloads their region. A
    /// request counts against the caller of its first command.
    pub fn submit_request(
        &self,
        request: Request,
        callback: impl FnOnce(RequestResult) + Send + 'static,
    ) {
        self.enqueue_requests(FlushMode::Immediate, [(request, Box::new(callback) as _)]);
    }

    pub(crate) fn enqueue_requests(
        &self,
        flush_mode: FlushMode,
        requests: impl IntoIterator<Item = (Request, ResponseCallback)>,
    ) {
        self.submit_built_requests(flush_mode, |_| requests);
    }

    /// Submits the requests that `build` returns, in the same hold of the lock.
    pub(crate) fn build_and_enqueue_requests<Requests>(
        &self,
        flush_mode: FlushMode,
        build: impl FnOnce(&NodeCore) -> Requests,
    ) where
        Requests: IntoIterator<Item = (Request, ResponseCallback)>,
    {
        self.submit_built_requests(flush_mode, |core| build(core.expect_node()));
    }

    fn submit_built_requests<Requests>(
        &self,
        flush_mode: FlushMode,
        build: impl FnOnce(&Core) -> Requests,
    ) where
        Requests: IntoIterator<Item = (Request, ResponseCallback)>,
    {
        let mut build = Some(build);
        self.apply_input(flush_mode, |state, now| {
            let requests = build.take().expect("an input runs once")(&state.core);
            state.submit_requests(now, requests);
            if flush_mode == FlushMode::Deferred
                && let Some(core) = state.core.as_node_mut()
            {
                core.dispatch_commands();
            }
        });
        if let Some(build) = build {
            let requests = build(&self.get_driver().lock_state().core).into_iter();
            let responses = requests.map(|(_, callback)| (callback, Err(RequestError::Timeout)));
            self.get_driver().run_callbacks(responses.collect());
        }
    }

    /// Leaves `submission` to an I/O thread. It waits for the lock only if earlier ones still do.
    pub(crate) fn delegate_submission(&self, submission: Submission) {
        match self.get_driver().submissions.push_submission(submission) {
            Ok(()) => self.get_driver().wake_io_thread(),
            Err(submission) => self.build_and_enqueue_requests(FlushMode::Delegated, submission),
        }
    }

    /// Returns the cost of the commands that `caller` may submit to `region` after `pending_cost`, or
    /// the error that they would get. It does not take the node's lock.
    pub(crate) fn get_credit(
        &self,
        region: u32,
        caller: &str,
        pending_cost: usize,
    ) -> Result<usize, RequestError> {
        let now = self.get_time().monotonic;
        (self.shared.credits).get_credit(now, RegionId(region), caller, pending_cost)
    }

    /// Counts commands that were refused after an error of `get_credit`.
    pub(crate) fn record_refusals(&self, command_count: usize) {
        self.shared.credits.record_refusals(command_count);
    }

    /// Submits `request` and awaits its result. It works with any executor.
    pub async fn send_request(&self, request: Request) -> RequestResult {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.submit_request(request, move |result| drop(sender.send(result)));
        receiver.await.unwrap_or(Err(RequestError::Timeout))
    }

    /// Submits `request` and blocks until its result.
    ///
    /// A region serves no command while its tick is open, so do not call this inside that tick.
    pub fn execute_request(&self, request: Request) -> RequestResult {
        let (sender, receiver) = mpsc::sync_channel(1);
        self.submit_request(request, move |result| drop(sender.send(result)));
        receiver.recv().unwrap_or(Err(RequestError::Timeout))
    }

    /// Reserves up to 1,024 `accounts` for the leader of `region`, so that commands inside its ticks
    /// can create them. It blocks like [`NodeHandle::execute_request`], and returns one status per ID.
    ///
    /// Commands outside ticks need no claim. Submit [`RegionRequest::ClaimAccounts`] not to block.
    pub fn claim_accounts(
        &self,
        region: RegionId,
        accounts: &[AccountId],
    ) -> Result<Vec<ClaimStatus>, RequestError> {
        let request = RegionRequest::ClaimAccounts(accounts.to_vec());
        match self.execute_request(Request::Region(region, request))? {
            Response::Region(RegionResponse::Claims(statuses)) => Ok(statuses),
            response => Err(RequestError::Invalid(format!(
                "unexpected response {response:?}"
            ))),
        }
    }

    /// Calls `inspect` under the node's lock. It must return quickly and must not call the node.
    ///
    /// # Panics
    ///
    /// On a remote host, which has no replicas to inspect.
    pub fn inspect_core<T>(&self, inspect: impl FnOnce(&NodeCore) -> T) -> T {
        let output = self.get_driver().lock_state().core.as_node().map(inspect);
        output.expect("inspect_core needs a node, but this is a remote host")
    }

    /// Returns the counters of the node's or the remote host's regions and requests.
    pub fn get_core_metrics(&self) -> CoreMetrics {
        self.get_driver().lock_state().core.get_metrics()
    }

    /// Returns this node's copy of the world settings, membership and placement. It may lag.
    pub fn get_cluster_view(&self) -> Arc<ClusterView> {
        self.get_driver()
            .lock_state()
            .core
            .get_cluster_view()
            .clone()
    }

    /// Returns the node's network and disk counters.
    pub fn get_io_metrics(&self) -> IoMetrics {
        self.get_driver().get_metrics()
    }

    /// Returns the durations for which threads have held the node's lock since its start.
    pub fn get_lock_holds(&self) -> DurationHistogram {
        self.get_driver().lock_state().get_holds()
    }

    /// Returns the longest hold of the node's lock that has ended since the previous call.
    pub fn take_max_lock_hold(&self) -> Duration {
        self.get_driver().lock_state().take_max_hold()
    }

    /// Reads the files of the `[tls]` table again, for future connections. The node also does this
    /// by itself, within 5 s of a change.
    /// On an error the node keeps its previous certificates.
    pub fn reload_certificates(&self) -> Result<(), CertificateError> {
        let Some(credentials) = Credentials::load_for_node(self.get_config())? else {
            return Ok(());
        };
        let mut stored_credentials = self
            .shared
            .credentials
            .write()
            .unwrap_or_else(PoisonError::into_inner);
        *stored_credentials = Some(credentials.clone());
        self.get_driver().network.set_credentials(credentials);
        Ok(())
    }

    /// Returns the TLS settings for the next HTTPS connection, if the node has certificates.
    pub fn get_https_config(&self) -> Option<Arc<rustls::ServerConfig>> {
        Some(self.get_credentials()?.https_server)
    }

    pub(crate) fn get_credentials(&self) -> Option<Credentials> {
        let credentials = self.shared.credentials.read();
        credentials.unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Begins to checkpoint the node's regions and hand them over. The node then stops.
    pub fn request_shutdown(&self) {
        self.apply_input(FlushMode::Deferred, |state, now| {
            state.core.begin_shutdown(now)
        });
        // The caller is typically a signal thread. Its empty allocator cache would cost page
        // faults while the regions are paused.
        self.get_driver().wake_io_thread();
    }

    /// Returns whether the node has stopped, on request or after a failure.
    pub fn is_stopped(&self) -> bool {
        self.get_driver().lock_state().exit_result.is_some()
    }

    /// Blocks until the node stops or `timeout` passes. Returns whether it has stopped.
    pub fn wait_until_stopped(&self, timeout: Duration) -> bool {
        let driver = self.get_driver();
        driver
            .wait_until(driver.lock_state(), timeout, |_| false)
            .exit_result
            .is_some()
    }

    /// Returns why the node stopped by itself, if it did.
    pub fn get_failure(&self) -> Option<NodeFailure> {
        self.get_driver().lock_state().exit_result.clone()?.err()
    }
}
