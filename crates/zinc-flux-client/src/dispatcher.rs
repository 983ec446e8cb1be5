//! The task that passes commands and replies between the callers, the regions and the connections.
//!
//! Invariant: the work of a step depends on its submissions, replies and due retries, and not on the
//! number of pending commands.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::mpsc::{self, UnboundedReceiver};
use tokio::time::{Instant, sleep_until};
use zinc_flux_api::LeaderHint;

use crate::ClientError;
use crate::connection::ConnectionEvent;
use crate::pending::PendingCommand;
use crate::pool::{CommandId, Pool};
use crate::region::{Region, Retry, SharedResult};
use crate::routes::{NodeUrl, parse_node_url};
use crate::transport::Transport;

const BUSY_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Failures reload the route table at most this often.
const ROUTE_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// One step takes at most this many submissions, events and retries.
const MAX_STEP_LENGTH: usize = 4096;

pub(crate) fn create_region_error(region: u32, cause: impl ToString) -> ClientError {
    ClientError::Transport {
        url: format!("the leader of region {region}"),
        cause: cause.to_string(),
    }
}

pub(crate) fn create_queue_timeout_error(region: u32) -> ClientError {
    create_region_error(region, "retry_timeout passed while the command was queued")
}

pub(crate) struct Dispatcher {
    transport: Arc<Transport>,
    pool: Pool,
    regions: FxHashMap<u32, Region>,
    /// The regions that have had commands since the last check.
    busy_regions: FxHashSet<u32>,
    /// The regions whose window or target the current step may have changed.
    changed_regions: FxHashSet<u32>,
    /// By their time and a serial number.
    retries: BTreeMap<(Instant, u64), Retry>,
    retry_count: u64,
    now: Instant,
    check_time: Instant,
    route_refresh_time: Instant,
}

impl Dispatcher {
    /// Serves `submissions` until every sender is dropped.
    pub async fn run_dispatcher(
        transport: Arc<Transport>,
        mut submissions: UnboundedReceiver<PendingCommand>,
    ) {
        let (now, (event_sender, mut events)) = (Instant::now(), mpsc::unbounded_channel());
        let mut dispatcher = Self {
            pool: Pool::new(transport.clone(), event_sender),
            transport,
            regions: FxHashMap::default(),
            busy_regions: FxHashSet::default(),
            changed_regions: FxHashSet::default(),
            retries: BTreeMap::new(),
            retry_count: 0,
            now,
            check_time: now,
            route_refresh_time: now,
        };
        dispatcher.refresh_routes();
        let (mut new_submissions, mut new_events) = (Vec::new(), Vec::new());
        let mut timer = std::pin::pin!(sleep_until(now));
        loop {
            tokio::select! {
                _ = events.recv_many(&mut new_events, MAX_STEP_LENGTH) => {}
                count = submissions.recv_many(&mut new_submissions, MAX_STEP_LENGTH) => {
                    if count == 0 {
                        return;
                    }
                }
                () = &mut timer, if dispatcher.needs_timer() => {}
            }
            dispatcher.now = Instant::now();
            for (stream_id, event) in new_events.drain(..) {
                dispatcher.handle_event(stream_id, event);
            }
            dispatcher.queue_due_retries();
            // A reply that waits in `events` is no silence.
            if dispatcher.now >= dispatcher.check_time && events.is_empty() {
                dispatcher.check_regions();
            }
            dispatcher.advance_changed_regions();
            for command in new_submissions.drain(..) {
                dispatcher.submit_command(command);
            }
            dispatcher.pool.flush_streams();
            let wake_time = dispatcher.schedule_wake_up();
            if wake_time != timer.deadline() {
                timer.as_mut().reset(wake_time);
            }
        }
    }

    fn needs_timer(&self) -> bool {
        self.pool.has_streams() || !self.retries.is_empty() || !self.busy_regions.is_empty()
    }

    fn schedule_wake_up(&mut self) -> Instant {
        if !self.busy_regions.is_empty() {
            self.check_time = self.check_time.min(self.now + BUSY_CHECK_INTERVAL);
        }
        let first_retry = self.retries.first_key_value();
        first_retry.map_or(self.check_time, |(_, retry)| {
            retry.time.min(self.check_time)
        })
    }

    /// Without the table, routes are learned from replies.
    fn refresh_routes(&mut self) {
        if self.now >= self.route_refresh_time {
            self.route_refresh_time = self.now + ROUTE_REFRESH_INTERVAL;
            let transport = self.transport.clone();
            tokio::spawn(async move { transport.refresh_routes().await });
        }
    }

    fn submit_command(&mut self, command: PendingCommand) {
        let id = command.get_region();
        let region = self.regions.entry(id).or_insert_with(|| {
            let target = self.transport.routes.lock().select_node(Some(id));
            Region::new(id, target, self.transport.config.command_attempt_timeout)
        });
        if region.is_idle() {
            self.busy_regions.insert(id);
        }
        region.submit_command(self.now, &mut self.pool, command);
    }

    fn queue_due_retries(&mut self) {
        for _ in 0..MAX_STEP_LENGTH {
            let entry = self.retries.first_entry();
            let Some(entry) = entry.filter(|entry| entry.get().time <= self.now) else {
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
        let Some(url) = self.pool.get_url(stream_id).cloned() else {
            return;
        };
        if !matches!(event, ConnectionEvent::Closed(_)) {
            self.pool.record_reply(self.now, stream_id);
        }
        match event {
            ConnectionEvent::Alive => {}
            ConnectionEvent::Leader(hint) => self.follow_hint(&url, &hint),
            ConnectionEvent::Results(indexes, result) => {
                let result = result.map_err(Arc::new);
                for index in indexes {
                    if let Some(id) = self.pool.take_command_id(stream_id, index) {
                        self.finish_attempt(id, (stream_id, &url), &result);
                    }
                }
            }
            ConnectionEvent::Closed(error) => {
                let result = Err(Arc::new(error));
                for id in self.pool.remove_stream(self.now, stream_id) {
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
            if self.pool.is_suspected(self.now, &url) {
                url = sender_url.clone();
            }
            self.transport.routes.lock().set_leader(hint.region, &url);
            region.set_target(url);
        }
    }

    fn finish_attempt(&mut self, id: CommandId, stream: (u64, &NodeUrl), result: &SharedResult) {
        let region = get_region(&mut self.regions, id.region);
        if let Some(retry) = region.finish_attempt(self.now, id.serial_number, stream, result) {
            self.retry_count += 1;
            self.retries.insert((retry.time, self.retry_count), retry);
        }
        self.changed_regions.insert(id.region);
    }

    /// Silence counts only until the check was due, because a starved client has not read its replies.
    fn check_regions(&mut self) {
        let due_time = std::mem::replace(&mut self.check_time, self.now + IDLE_CHECK_INTERVAL);
        self.pool.check_streams(due_time);
        let mut busy_regions = std::mem::take(&mut self.busy_regions);
        busy_regions.retain(|&id| {
            get_region(&mut self.regions, id).check_silence(due_time);
            self.advance_region(id);
            let region = get_region(&mut self.regions, id);
            region.repeat_stragglers(self.now, &mut self.pool);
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
            region.change_target(self.now, &mut self.pool, &mut self.transport.routes.lock());
        }
        region.send_queued_commands(self.now, &mut self.pool);
        if has_target_failed {
            self.refresh_routes();
        }
    }
}

fn get_region(regions: &mut FxHashMap<u32, Region>, id: u32) -> &mut Region {
    regions.get_mut(&id).expect("a command creates its region")
}
