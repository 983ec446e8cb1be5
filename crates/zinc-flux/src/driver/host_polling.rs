//! Lets the tick thread of a busy node serve the network while it waits for its next frame.
//!
//! Ticks, commits and frames touch the same memory, which then stays in one core's cache
//! (journal/io-cost.md). The primary I/O thread is meanwhile *assigned* to the log: it only writes.
//! Invariant: a host thread never writes the log, and the standby thread receives the events
//! whenever no host thread polls.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use zinc_flux_cluster::Now;
use zinc_flux_storage::{WalWriter, WriteBatch};

use super::{Driver, DriverState, StateGuard, run_callbacks};
use crate::poller::Poller;

/// A thread counts as the tick thread for this long after a large batch, and the primary thread
/// stays assigned for this long after that thread began to wait.
const ASSIGNMENT_DURATION: Duration = Duration::from_millis(100);
/// A host whose waits are all shorter would leave most events to the standby thread.
const MIN_POLL_DURATION: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(super) struct HostPolling {
    /// The thread that began the latest large batch, and when that expires.
    tick_thread: Option<(ThreadId, Duration)>,
    assignment_deadline: Duration,
    /// The channel to the primary thread while it is assigned. Dropping it ends the assignment.
    write_sender: Option<Sender<(WalWriter, WriteBatch)>>,
    polling_thread: Option<ThreadId>,
}

impl HostPolling {
    /// Assigns the calling primary thread if a host asks for that, and returns its writes.
    pub fn poll_assignment(&mut self, now: Now) -> Option<Receiver<(WalWriter, WriteBatch)>> {
        (now.monotonic < self.assignment_deadline).then(|| {
            let (sender, receiver) = mpsc::channel();
            self.write_sender = Some(sender);
            receiver
        })
    }

    pub fn resume_primary_thread(&mut self) {
        self.write_sender = None;
    }

    /// Returns whether the calling thread is to poll during a wait of `timeout`.
    fn begin_wait(&mut self, now: Now, timeout: Duration) -> bool {
        let is_tick_thread = self.tick_thread.is_some_and(|(thread, deadline)| {
            thread == thread::current().id() && now.monotonic < deadline
        });
        if Poller::SUPPORTS_HOST_POLLING && is_tick_thread && timeout >= MIN_POLL_DURATION {
            self.assignment_deadline = now.monotonic + ASSIGNMENT_DURATION;
        }
        is_tick_thread && self.write_sender.is_some() && self.polling_thread.is_none()
    }
}

impl DriverState {
    /// Passes the pending batch to the primary thread if that is assigned, or ends its assignment.
    pub(super) fn delegate_write(&mut self, now: Now) {
        let polling = &mut self.host_polling;
        if now.monotonic >= polling.assignment_deadline && polling.polling_thread.is_none() {
            polling.resume_primary_thread();
        }
        if polling.write_sender.is_some()
            && let Some(write) = self.take_write()
            && let Some(sender) = &self.host_polling.write_sender
        {
            // The receiver is gone only after a failed write, which stops the node.
            drop(sender.send(write));
        }
    }
}

/// Returns the events to the standby thread, also after a panic.
struct PollingGuard<'a>(&'a Driver);

impl Drop for PollingGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.0.lock_state();
        state.host_polling.polling_thread = None;
        self.0.enable_standby_thread();
        if state.exit_result.is_some() {
            // This thread may have received the wake-up that ends the standby thread.
            self.0.wake_io_thread();
        }
    }
}

impl Driver {
    /// Replicates a large batch that `tick_thread` began. The thread that will handle the replies
    /// does so, because it then has the replicas in its cache.
    pub fn process_large_batch(&self, mut state: StateGuard<'_>, now: Now, tick_thread: ThreadId) {
        let polling = &mut state.host_polling;
        polling.tick_thread = Some((tick_thread, now.monotonic + ASSIGNMENT_DURATION));
        if polling.write_sender.is_some() && polling.polling_thread.is_none() {
            self.process_host_input(state, now);
        } else {
            self.delegate_host_input(state);
        }
    }

    /// Like `wait_until`, but the tick thread of a busy node runs the node meanwhile.
    pub fn poll_until<'a>(
        &'a self,
        mut state: StateGuard<'a>,
        timeout: Duration,
        is_satisfied: impl Fn(&DriverState) -> bool,
    ) -> StateGuard<'a> {
        let start_time = Instant::now();
        let get_remaining_time = |timeout: Duration| timeout.saturating_sub(start_time.elapsed());
        if !timeout.is_zero()
            && !is_satisfied(&state)
            && (state.host_polling).begin_wait(self.clock.get_time(), timeout)
        {
            state.host_polling.polling_thread = Some(thread::current().id());
            let guard = PollingGuard(self);
            let result = self.run_host_loop(state, |state| {
                let delay = get_remaining_time(timeout.min(ASSIGNMENT_DURATION));
                Some(delay).filter(|delay| !delay.is_zero() && !is_satisfied(state))
            });
            if let Err(error) = result {
                self.stop_node(&mut self.lock_state(), Err(error.into()));
            }
            drop(guard);
            state = self.lock_state();
        }
        self.wait_until(state, get_remaining_time(timeout), is_satisfied)
    }

    /// Handles events until the node stops, or `get_delay` returns no time to wait for more.
    fn run_host_loop(
        &self,
        state: StateGuard<'_>,
        get_delay: impl Fn(&DriverState) -> Option<Duration>,
    ) -> io::Result<()> {
        let mut socket_events = Vec::new();
        self.poller.suspend_standby()?;
        let mut delay = get_delay(&state);
        drop(state);
        while let Some(timeout) = delay {
            let has_input = self.poller.wait_on_host(timeout, &mut socket_events)?;
            let Some((mut state, now)) = self.lock_io_state() else {
                break;
            };
            let mut responses = Vec::new();
            if has_input {
                responses = self.process_events(&mut state, now, &mut socket_events)?;
            }
            delay = get_delay(&state).filter(|_| state.exit_result.is_none());
            drop(state);
            run_callbacks(responses);
        }
        Ok(())
    }

    /// Makes a polling host thread check its condition, unless it is the caller.
    pub(super) fn wake_polling_host(&self, state: &DriverState) {
        if (state.host_polling.polling_thread).is_some_and(|id| id != thread::current().id())
            && let Err(error) = self.poller.wake_host()
        {
            tracing::error!(%error, "cannot wake the polling host thread");
        }
    }
}
