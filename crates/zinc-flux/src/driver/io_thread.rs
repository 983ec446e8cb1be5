//! The loop of the two I/O threads.
//!
//! Invariant: while the primary thread does not wait for events, the standby thread or a polling
//! host thread does.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::PoisonError;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use zinc_flux_cluster::{Now, RequestError};
use zinc_flux_storage::{WalWriter, WriteBatch};

use super::{Driver, DriverState, NodeFailure, Responses, StateGuard, run_callbacks};
use crate::poller::{SocketEvent, TIMER_TOKEN};

/// Which events an I/O thread receives.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IoRole {
    Primary,
    /// Those that arrive while the primary thread is assigned to the log, or after it has exited.
    Standby,
}

pub(super) struct CompletedWrite {
    writer: WalWriter,
    batch: WriteBatch,
    duration: Duration,
}

impl Driver {
    /// The body of an I/O thread. It returns when the node has stopped.
    pub fn run_io_thread(&self, role: IoRole) {
        let result = catch_unwind(AssertUnwindSafe(|| self.run_io_loop(role)));
        let mut state = self.lock_state();
        self.stop_node(&mut state, result.unwrap_or(Err(NodeFailure::Panic)));
        let callbacks = std::mem::take(&mut state.callbacks);
        drop(state);
        self.replace_completed_write(None);
        self.wake_standby_thread();
        run_callbacks(
            callbacks
                .into_values()
                .map(|callback| (callback, Err(RequestError::Timeout))),
        );
    }

    pub(super) fn enable_standby_thread(&self) {
        if let Err(error) = self.poller.enable_standby() {
            tracing::error!(%error, "cannot enable the standby I/O thread");
        }
    }

    fn wake_standby_thread(&self) {
        self.enable_standby_thread();
        self.wake_io_thread();
    }

    /// Locks the state for a thread that has collected events, unless the node has stopped.
    pub(super) fn lock_io_state(&self) -> Option<(StateGuard<'_>, Now)> {
        self.read_clock_if_running(self.stop_if_poisoned(self.state.lock_in_order()))
    }

    fn run_io_loop(&self, role: IoRole) -> Result<(), NodeFailure> {
        let mut socket_events = Vec::new();
        while let Some((mut state, now)) = self.lock_io_state() {
            let responses = self.process_events(&mut state, now, &mut socket_events)?;
            let write = state.take_write();
            let mut delegated_writes = None;
            if role == IoRole::Primary && write.is_none() && state.exit_result.is_none() {
                delegated_writes = state.host_polling.poll_assignment(now);
            }
            if delegated_writes.is_some() {
                // Under the lock, because a host thread may disable it from now on.
                self.poller.enable_standby()?;
            }
            drop(state);
            run_callbacks(responses);
            match (write, delegated_writes, role) {
                (_, Some(writes), _) => {
                    self.write_delegated_batches(writes)?;
                    self.poller.disable_standby(&mut socket_events)?;
                }
                (Some((writer, batch)), _, IoRole::Primary) => {
                    self.poller.enable_standby()?;
                    self.write_batch(writer, batch)?;
                    self.poller.disable_standby(&mut socket_events)?;
                }
                (Some((writer, batch)), _, IoRole::Standby) => self.write_batch(writer, batch)?,
                (None, _, IoRole::Primary) => self.poller.wait(&mut socket_events)?,
                (None, _, IoRole::Standby) => self.poller.wait_on_standby(&mut socket_events)?,
            }
        }
        Ok(())
    }

    /// Handles a completed write and `socket_events`, runs the node, and then any idle work.
    pub(super) fn process_events(
        &self,
        state: &mut DriverState,
        now: Now,
        socket_events: &mut Vec<SocketEvent>,
    ) -> io::Result<Responses> {
        if let Some(write) = self.replace_completed_write(None) {
            state.handle_completed_write(now, write);
        }
        state.handle_socket_events(now, socket_events);
        self.process_inputs(state, now)?;
        let responses = state.take_responses();
        let is_idle =
            state.writer.is_some() && state.pending_batch.is_none() && responses.is_empty();
        if is_idle && state.core.process_idle_work(|| self.clock.get_time()) {
            self.process_inputs(state, self.clock.get_time())?;
            return Ok(state.take_responses());
        }
        Ok(responses)
    }

    /// Leaves the results to the thread that receives the events.
    fn write_delegated_batches(
        &self,
        writes: Receiver<(WalWriter, WriteBatch)>,
    ) -> Result<(), NodeFailure> {
        for (writer, batch) in writes {
            self.write_batch(writer, batch)?;
            self.poller.wake()?;
        }
        Ok(())
    }

    /// Makes `batch` durable, for the next `process_events`.
    fn write_batch(&self, mut writer: WalWriter, mut batch: WriteBatch) -> Result<(), NodeFailure> {
        let start_time = Instant::now();
        writer
            .write_batch(&mut batch)
            .map_err(|error| NodeFailure::Storage(error.to_string()))?;
        self.replace_completed_write(Some(CompletedWrite {
            writer,
            batch,
            duration: start_time.elapsed(),
        }));
        Ok(())
    }

    fn replace_completed_write(&self, write: Option<CompletedWrite>) -> Option<CompletedWrite> {
        let slot = self.completed_write.lock();
        std::mem::replace(&mut slot.unwrap_or_else(PoisonError::into_inner), write)
    }
}

impl DriverState {
    fn handle_completed_write(&mut self, now: Now, write: CompletedWrite) {
        self.disk_metrics.disk_byte_count += write.batch.get_total_written_bytes();
        self.disk_metrics.sync_count += 1;
        self.disk_metrics.sync_duration += write.duration;
        self.writer = Some(write.writer);
        self.core.handle_batch_synced(now, write.batch);
    }

    fn handle_socket_events(&mut self, now: Now, socket_events: &mut Vec<SocketEvent>) {
        for event in socket_events.drain(..) {
            if event.token == TIMER_TOKEN {
                // An injected clock may not have reached the deadline yet.
                self.timer_deadline = Duration::ZERO;
            } else if let Some(transport) = &mut self.transport {
                transport.handle_socket_event(now.monotonic, event);
            }
        }
    }
}
