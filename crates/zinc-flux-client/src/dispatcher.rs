//! The task that passes commands and replies between the callers, the regions and the connections.
//!
//! A client has one for its commands, and one for its reads.
//!
//! Invariant: the work of a step depends on its submissions, replies and due retries, and not on the
//! number of pending commands.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use zinc_flux_api::LeaderHint;

use crate::completion::Answer;
use crate::connection::{ConnectionEvent, StreamKind};
use crate::pending::PendingCommand;
use crate::pool::{CommandId, Pool};
use crate::region::{Region, Retry, SharedResult, Step};
use crate::routes::{NodeUrl, parse_node_url};
use crate::submissions::SubmissionReceiver;
use crate::transport::Transport;
use crate::window::HedgeBudget;

const BUSY_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Failures reload the route table at most this often.
const ROUTE_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// One step takes at most this many events and retries.
const MAX_STEP_LENGTH: usize = 4096;
/// A longer `retry_timeout` could overflow an `Instant`.
const MAX_RETRY_TIMEOUT: Duration = Duration::from_hours(24 * 365);

pub(crate) struct Dispatcher {
    transport: Arc<Transport>,
    step: Step,
    regions: FxHashMap<u32, Region>,
    /// The regions that have had commands since the last check.
    busy_regions: FxHashSet<u32>,
    /// The regions whose window or target the current step may have changed.
    changed_regions: FxHashSet<u32>,
    /// By their time and a serial number.
    retries: BTreeMap<(Instant, u64), Retry>,
    retry_count: u64,
    check_time: Instant,
    route_refresh_time: Instant,
}

impl Dispatcher {
    /// Serves `submissions` until its sender is dropped.
    pub async fn run_dispatcher(
        kind: StreamKind,
        transport: Arc<Transport>,
        submissions: SubmissionReceiver,
    ) {
        let (now, (event_sender, mut events)) = (Instant::now(), mpsc::unbounded_channel());
        let mut dispatcher = Self {
            step: Step {
                now,
                pool: Pool::new(kind, transport.clone(), event_sender),
                hedge_budget: HedgeBudget::new(now),
                finished_commands: Vec::new(),
            },
            transport,
            regions: FxHashMap::default(),
            busy_regions: FxHashSet::default(),
            changed_regions: FxHashSet::default(),
            retries: BTreeMap::new(),
            retry_count: 0,
            check_time: now,
            route_refresh_time: now,
        };
        dispatcher.refresh_routes();
        let (mut new_submissions, mut new_events) = (Vec::new(), Vec::new());
        let mut timer = std::pin::pin!(sleep_until(now));
        loop {
            tokio::select! {
                _ = events.recv_many(&mut new_events, MAX_STEP_LENGTH) => {}
                is_open = poll_fn(|context| submissions.poll_commands(context, &mut new_submissions)) => {
                    if !is_open {
                        return;
                    }
                }
                () = &mut timer, if dispatcher.needs_timer() => {}
            }
            dispatcher.step.now = Instant::now();
            for (stream_id, event) in new_events.drain(..) {
                dispatcher.handle_event(stream_id, event);
            }
            dispatcher.queue_due_retries();
            // A reply that waits in `events` is no silence.
            if dispatcher.step.now >= dispatcher.check_time && events.is_empty() {
                dispatcher.check_regions();
            }
            dispatcher.advance_changed_regions();
            dispatcher.submit_commands(&mut new_submissions);
            dispatcher.step.pool.flush_streams();
            submissions.finish_commands(&mut dispatcher.step.finished_commands);
            let wake_time = dispatcher.schedule_wake_up();
            if wake_time != timer.deadline() {
                timer.as_mut().reset(wake_time);
            }
            if submissions.has_commands() {
                // The tasks that this step has woken may be waiting for this thread.
                tokio::task::yield_now().await;
            }
        }
    }

    fn needs_timer(&self) -> bool {
        self.step.pool.has_streams() || !self.retries.is_empty() || !self.busy_regions.is_empty()
    }

    fn schedule_wake_up(&mut self) -> Instant {
        if !self.busy_regions.is_empty() {
            self.check_time = self.check_time.min(self.step.now + BUSY_CHECK_INTERVAL);
        }
        let first_retry = self.retries.first_key_value();
        first_retry.map_or(self.check_time, |(_, retry)| {
            retry.time.min(self.check_time)
        })
    }

    /// Without the table, routes are learned from replies.
    fn refresh_routes(&mut self) {
        if self.step.now >= self.route_refresh_time {
            self.route_refresh_time = self.step.now + ROUTE_REFRESH_INTERVAL;
            let transport = self.transport.clone();
            tokio::spawn(async move { transport.refresh_routes().await });
        }
    }

    fn submit_commands(&mut self, commands: &mut Vec<PendingCommand>) {
        let config = &self.transport.config;
        let retry_deadline = self.step.now + config.retry_timeout.min(MAX_RETRY_TIMEOUT);
        for mut command in commands.drain(..) {
            let id = command.get_region();
            let region = self.regions.entry(id).or_insert_with(|| {
                let target = self.transport.routes.lock().select_node(Some(id));
                Region::new(id, target, config.command_attempt_timeout)
            });
            if region.is_idle() {
                self.busy_regions.insert(id);
            }
            command.start_timeouts(self.step.now, retry_deadline);
            region.submit_command(&mut self.step, command);
        }
    }

    fn queue_due_retries(&mut self) {
        for _ in 0..MAX_STEP_LENGTH {
            let entry = self.retries.first_entry();
            let Some(entry) = entry.filter(|entry| entry.get().time <= self.step.now) else {
                return;
            };
            let retry = entry.remove();
            let id = retry.command.get_region();
            get_region(&mut self.regions, id).queue_retry(retry);
            self.busy_regions.insert(id);
            self.changed_regions.insert(id);
        }
    }

    fn handle_event(&mut self, stream_id: u64, event: ConnectionEvent) {
        let Some(url) = self.step.pool.get_url(stream_id).cloned() else {
            return;
        };
        if !matches!(event, ConnectionEvent::Closed(_)) {
            self.step.pool.record_reply(self.step.now, stream_id);
        }
        match event {
            ConnectionEvent::Alive => {}
            ConnectionEvent::Leader(hint) => self.follow_hint(&url, &hint),
            ConnectionEvent::Results(indexes, result) => {
                let result = result.map_err(Arc::new);
                for index in indexes {
                    if let Some(id) =
                        self.step
                            .pool
                            .take_command_id(self.step.now, stream_id, index)
                    {
                        self.finish_attempt(id, (stream_id, &url), &result);
                    }
                }
            }
            ConnectionEvent::Values(values) => {
                for (index, value) in values {
                    if let Some(id) =
                        self.step
                            .pool
                            .take_command_id(self.step.now, stream_id, index)
                    {
                        self.finish_attempt(id, (stream_id, &url), &Ok(Answer::Value(value)));
                    }
                }
            }
            ConnectionEvent::Closed(error) => {
                let result = Err(Arc::new(error));
                for id in self.step.pool.remove_stream(self.step.now, stream_id) {
                    self.finish_attempt(id, (stream_id, &url), &result);
                }
            }
        }
    }

    /// The node at `sender_url` has just reached the leader, so it serves if the client cannot.
    fn follow_hint(&mut self, sender_url: &NodeUrl, hint: &LeaderHint) {
        if self.transport.config.routes_to_leaders
            && let Some(region) = self.regions.get_mut(&hint.region)
            && let Ok(mut url) = parse_node_url(&hint.url)
        {
            if self.step.pool.is_suspected(self.step.now, &url) {
                url = sender_url.clone();
            }
            self.transport.routes.lock().set_leader(hint.region, &url);
            region.set_target(url);
        }
    }

    fn finish_attempt(&mut self, id: CommandId, stream: (u64, &NodeUrl), result: &SharedResult) {
        let region = get_region(&mut self.regions, id.region);
        if let Some(retry) = region.finish_attempt(&mut self.step, id.serial_number, stream, result)
        {
            self.retry_count += 1;
            self.retries.insert((retry.time, self.retry_count), retry);
        }
        self.changed_regions.insert(id.region);
    }

    /// Silence counts only until the check was due, because a starved client has not read its replies.
    fn check_regions(&mut self) {
        let due_time = std::mem::replace(&mut self.check_time, self.step.now + IDLE_CHECK_INTERVAL);
        self.step.pool.check_streams(due_time);
        let mut busy_regions = std::mem::take(&mut self.busy_regions);
        busy_regions.retain(|&id| {
            get_region(&mut self.regions, id).check_silence(&mut self.step, due_time);
            self.advance_region(id);
            let region = get_region(&mut self.regions, id);
            region.repeat_stragglers(self.step.now, &mut self.step.pool);
            if region.is_idle() {
                region.shrink_queues();
            }
            !region.is_idle()
        });
        self.busy_regions = busy_regions;
    }

    fn advance_changed_regions(&mut self) {
        let mut changed_regions = std::mem::take(&mut self.changed_regions);
        for id in changed_regions.drain() {
            self.advance_region(id);
        }
        self.changed_regions = changed_regions;
    }

    /// Moves a region away from a failed node, and sends what its window permits.
    fn advance_region(&mut self, id: u32) {
        let region = get_region(&mut self.regions, id);
        let has_target_failed = region.has_target_failed();
        if has_target_failed {
            region.change_target(
                self.step.now,
                &mut self.step.pool,
                &mut self.transport.routes.lock(),
            );
        }
        region.send_queued_commands(&mut self.step);
        if has_target_failed {
            self.refresh_routes();
        }
    }
}

fn get_region(regions: &mut FxHashMap<u32, Region>, id: u32) -> &mut Region {
    regions.get_mut(&id).expect("a command creates its region")
}
