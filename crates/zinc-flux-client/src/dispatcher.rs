//! The task that sends each command to the leader of its region, and to other nodes if that is silent.
//!
//! Invariant: commands repeat only if their region is silent or has moved, so a slow region gets no
//! duplicates. An earlier attempt stays open, and the first result of any attempt counts.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::sync::mpsc::{self, UnboundedReceiver};
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::{Instant, sleep_until};
use zinc_flux_api::LeaderHint;

use crate::ClientError;
use crate::connection::{Attempt, AttemptResult, ConnectionEvent, EncodedCommand};
use crate::pool::{MIN_SILENCE, Pool};
use crate::routes::{NodeUrl, parse_node_url};
use crate::transport::Transport;

/// Further commands of a region wait in the client, so that they do not block a node's other regions.
const MAX_SENT_COUNT: usize = 1 << 15;
/// A region counts as silent after this multiple of its latest reply time.
const SILENCE_MULTIPLE: u32 = 3;
/// The permitted silence doubles after this many nodes have been tried in vain.
const FAILURES_PER_DOUBLING: u32 = 3;
/// Until a silent region answers, each further node gets only this many of its earlier commands, so
/// that a pause of a busy leader does not double its load.
const MAX_PROBE_COUNT: usize = 64;
const BUSY_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Failures reload the route table at most this often.
const ROUTE_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// One step takes at most this many submissions or events.
const MAX_STEP_LENGTH: usize = 4096;

/// A result, and whether the command was sent more than once.
pub(crate) type Outcome = (AttemptResult, bool);

pub(crate) struct Submission {
    pub command: Arc<EncodedCommand>,
    /// Until this time, the command may be sent to further nodes.
    pub repeat_deadline: Option<Instant>,
    pub sender: oneshot::Sender<Outcome>,
    pub _permit: Arc<OwnedSemaphorePermit>,
}

impl Submission {
    fn create_attempt(&self) -> Attempt {
        Attempt {
            command: self.command.clone(),
            deadline: self.repeat_deadline,
        }
    }

    fn send_outcome(self, outcome: Outcome) {
        drop(self._permit);
        // The caller may have dropped its future.
        let _ = self.sender.send(outcome);
    }
}

pub(crate) fn create_region_error(region: u32, cause: impl ToString) -> ClientError {
    ClientError::Transport {
        url: format!("the leader of region {region}"),
        cause: cause.to_string(),
    }
}

pub(crate) fn create_queue_timeout_error(region: u32) -> ClientError {
    create_region_error(region, "retry_timeout passed while the command was queued")
}

struct SentCommand {
    submission: Submission,
    /// The streams on which an attempt is open, each with the time at which it began.
    attempts: SmallVec<[(u64, Instant); 1]>,
    was_repeated: bool,
}

struct Region {
    target: NodeUrl,
    sent_count: usize,
    queue: VecDeque<Submission>,
    /// Since when the region has owed a result without giving one.
    silence_start: Option<Instant>,
    reply_duration: Duration,
    /// The number of changes of `target` since the last result.
    failure_count: u32,
    /// Whether some commands may have no attempt at `target`.
    has_stragglers: bool,
    /// The number of commands repeated since the last failure.
    probe_count: usize,
}

pub(crate) struct Dispatcher {
    transport: Arc<Transport>,
    pool: Pool,
    regions: FxHashMap<u32, Region>,
    commands: FxHashMap<u64, SentCommand>,
    last_id: u64,
    now: Instant,
    route_refresh_time: Instant,
}

impl Dispatcher {
    /// Serves `submissions` until every sender is dropped.
    pub async fn run_dispatcher(
        transport: Arc<Transport>,
        mut submissions: UnboundedReceiver<Submission>,
    ) {
        let (event_sender, mut events) = mpsc::unbounded_channel();
        let mut dispatcher = Self {
            pool: Pool::new(transport.clone(), event_sender),
            transport,
            regions: FxHashMap::default(),
            commands: FxHashMap::default(),
            last_id: 0,
            now: Instant::now(),
            route_refresh_time: Instant::now(),
        };
        dispatcher.refresh_routes();
        let (mut new_submissions, mut new_events) = (Vec::new(), Vec::new());
        let mut timer = std::pin::pin!(sleep_until(dispatcher.now));
        loop {
            tokio::select! {
                _ = events.recv_many(&mut new_events, MAX_STEP_LENGTH) => {}
                count = submissions.recv_many(&mut new_submissions, MAX_STEP_LENGTH) => {
                    if count == 0 {
                        return;
                    }
                }
                () = &mut timer, if dispatcher.pool.has_streams() => {}
            }
            dispatcher.now = Instant::now();
            for (stream_id, event) in new_events.drain(..) {
                dispatcher.handle_event(stream_id, event);
            }
            new_submissions
                .drain(..)
                .for_each(|submission| dispatcher.submit_command(submission));
            // A reply that waits in `events` is no silence.
            let is_check_due = dispatcher.now >= timer.deadline() && events.is_empty();
            if is_check_due {
                dispatcher.check_regions();
            }
            let check_time = dispatcher.now + dispatcher.get_check_interval();
            if is_check_due || check_time < timer.deadline() {
                timer.as_mut().reset(check_time);
            }
            dispatcher.pool.flush_streams();
        }
    }

    fn get_check_interval(&self) -> Duration {
        if self.commands.is_empty() {
            IDLE_CHECK_INTERVAL
        } else {
            BUSY_CHECK_INTERVAL
        }
    }

    /// Without the table, routes are learned from replies.
    fn refresh_routes(&mut self) {
        if self.now >= self.route_refresh_time {
            self.route_refresh_time = self.now + ROUTE_REFRESH_INTERVAL;
            let transport = self.transport.clone();
            tokio::spawn(async move { transport.refresh_routes().await });
        }
    }

    fn submit_command(&mut self, submission: Submission) {
        let region_id = submission.command.region;
        let region = self.regions.entry(region_id).or_insert_with(|| Region {
            target: self.transport.routes.lock().select_node(Some(region_id)),
            sent_count: 0,
            queue: VecDeque::new(),
            silence_start: None,
            reply_duration: Duration::ZERO,
            failure_count: 0,
            has_stragglers: false,
            probe_count: 0,
        });
        if region.sent_count >= MAX_SENT_COUNT {
            return region.queue.push_back(submission);
        }
        region.sent_count += 1;
        region.silence_start.get_or_insert(self.now);
        self.last_id += 1;
        let attempt = submission.create_attempt();
        let stream_id = (self.pool).send_command(self.now, &region.target, self.last_id, attempt);
        let command = SentCommand {
            submission,
            attempts: [(stream_id, self.now)].into(),
            was_repeated: false,
        };
        self.commands.insert(self.last_id, command);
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
                for index in indexes {
                    if let Some(id) = self.pool.take_command_id(stream_id, index) {
                        self.finish_attempt(id, stream_id, &url, &result);
                    }
                }
            }
            ConnectionEvent::Closed(error) => {
                let result = Err(error);
                for id in self.pool.remove_stream(self.now, stream_id) {
                    self.finish_attempt(id, stream_id, &url, &result);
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
            region.has_stragglers |= region.target != url;
            region.target = url;
        }
    }

    fn finish_attempt(&mut self, id: u64, stream_id: u64, url: &NodeUrl, result: &AttemptResult) {
        let Some(command) = self.commands.get_mut(&id) else {
            return;
        };
        let Some(index) = command
            .attempts
            .iter()
            .position(|attempt| attempt.0 == stream_id)
        else {
            return;
        };
        let (_, start_time) = command.attempts.swap_remove(index);
        let region_id = command.submission.command.region;
        let region = self
            .regions
            .get_mut(&region_id)
            .expect("every command has a region");
        let failure = (result.as_ref().err())
            .filter(|error| error.is_retryable() && error.get_status() != Some(429));
        let is_finished = failure.is_none() || command.attempts.is_empty();
        region.sent_count -= usize::from(is_finished);
        let next_submission = is_finished
            .then(|| region.take_queued_submission(self.now))
            .flatten();
        let max_silence = self.transport.config.command_attempt_timeout;
        match failure {
            None => {
                region.silence_start = (region.sent_count > 0).then_some(self.now);
                (region.reply_duration, region.failure_count) = (self.now - start_time, 0);
            }
            // An overloaded leader is still the best node. If it is cut off, the silence shows that.
            Some(ClientError::Problem(problem))
                if problem.code == "overloaded" && !region.is_silent(self.now, max_silence) => {}
            Some(_) if region.target == *url => self.change_target(region_id),
            Some(_) => {}
        }
        if is_finished
            && let Some(SentCommand {
                submission,
                was_repeated,
                ..
            }) = self.commands.remove(&id)
        {
            submission.send_outcome((result.clone(), was_repeated));
        }
        if let Some(submission) = next_submission {
            self.submit_command(submission);
        }
    }

    fn change_target(&mut self, region_id: u32) {
        let region = self
            .regions
            .get_mut(&region_id)
            .expect("the caller has found the region");
        let mut routes = self.transport.routes.lock();
        routes.record_failure(&region.target, Some(region_id));
        for _ in 0..FAILURES_PER_DOUBLING {
            region.target =
                routes.choose_alternative(region_id, &region.target, region.failure_count);
            region.failure_count += 1;
            if !self.pool.is_suspected(self.now, &region.target) {
                break;
            }
        }
        region.silence_start = (region.sent_count > 0).then_some(self.now);
        (region.has_stragglers, region.probe_count) = (true, 0);
        drop(routes);
        self.refresh_routes();
    }

    /// Moves each silent region to another node, and repeats its commands there.
    fn check_regions(&mut self) {
        self.pool.check_streams(self.now);
        let max_silence = self.transport.config.command_attempt_timeout;
        let silent_regions: Vec<u32> = (self.regions.iter())
            .filter(|(_, region)| region.sent_count > 0 && region.is_silent(self.now, max_silence))
            .map(|(&region_id, _)| region_id)
            .collect();
        for region_id in silent_regions {
            self.change_target(region_id);
        }
        let has_stragglers = (self.regions.values_mut()).fold(false, |found, region| {
            found | std::mem::take(&mut region.has_stragglers)
        });
        if has_stragglers {
            self.repeat_stragglers();
        }
    }

    /// Sends each command to the target of its region, unless its earlier node may still answer.
    fn repeat_stragglers(&mut self) {
        for (&id, command) in &mut self.commands {
            let encoded = &command.submission.command;
            let region =
                (self.regions.get_mut(&encoded.region)).expect("every command has a region");
            if command.submission.repeat_deadline <= Some(self.now)
                || command
                    .attempts
                    .iter()
                    .any(|attempt| self.pool.get_url(attempt.0) == Some(&region.target))
            {
                continue;
            }
            let is_recent = |attempt: &(u64, Instant)| self.now - attempt.1 < MIN_SILENCE;
            let must_wait = match region.failure_count {
                0 => command.attempts.iter().any(is_recent),
                _ => region.probe_count >= MAX_PROBE_COUNT,
            };
            if must_wait {
                region.has_stragglers = true;
            } else {
                let attempt = command.submission.create_attempt();
                let stream_id = (self.pool).send_command(self.now, &region.target, id, attempt);
                command.attempts.push((stream_id, self.now));
                command.was_repeated = true;
                region.probe_count += 1;
            }
        }
    }
}

impl Region {
    /// Skips abandoned submissions, and fails those whose deadline has passed.
    fn take_queued_submission(&mut self, now: Instant) -> Option<Submission> {
        while let Some(submission) = self.queue.pop_front() {
            if submission
                .repeat_deadline
                .is_some_and(|deadline| now >= deadline)
            {
                let error = create_queue_timeout_error(submission.command.region);
                submission.send_outcome((Err(error), false));
            } else if !submission.sender.is_closed() {
                return Some(submission);
            }
        }
        None
    }

    fn is_silent(&self, now: Instant, max_silence: Duration) -> bool {
        let factor = 1 << (self.failure_count / FAILURES_PER_DOUBLING).min(8);
        let silence = (self.reply_duration * SILENCE_MULTIPLE).max(MIN_SILENCE) * factor;
        (self.silence_start).is_some_and(|start| now - start >= silence.min(max_silence))
    }
}
