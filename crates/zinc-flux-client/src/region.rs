//! The commands of one region: which are sent, which wait, and when they repeat.
//!
//! Invariant: an open command repeats only if its region is silent or has moved, so a slow region
//! gets no duplicates. The earlier attempt stays open, and the first final result counts. No call
//! visits more than [`MAX_SCAN_LENGTH`] commands that it neither sends nor ends.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tokio::time::Instant;
use zinc_flux_api::Problem;

use crate::completion::Answer;
use crate::error::ClientError;
use crate::pending::{FinishedCommand, PendingCommand};
use crate::pool::{MIN_SILENCE, Pool};
use crate::routes::{NodeUrl, Routes};
use crate::serial_map::SerialMap;
use crate::window::{HedgeBudget, Window};

/// A region counts as silent after this multiple of its latest reply time.
const SILENCE_MULTIPLE: u32 = 3;
/// The permitted silence doubles after this many nodes have been tried in vain.
const FAILURES_PER_DOUBLING: u32 = 3;
/// Until a silent region answers, each further node gets its earlier commands only up to this size,
/// so that a slow leader does not receive them all again.
const MAX_PROBE_BYTES: usize = 2 << 10;
const MAX_SCAN_LENGTH: usize = 4096;
/// The delay after a refusal that states none.
const DEFAULT_REFUSAL_DELAY: Duration = Duration::from_millis(25);
/// A region counts as overloaded for this time after a `not_admitted`.
const OVERLOAD_DURATION: Duration = Duration::from_secs(1);

/// The result of the attempts that one reply answers.
pub(crate) type SharedResult = Result<Answer, Arc<ClientError>>;

struct SentCommand {
    command: PendingCommand,
    /// The streams on which an attempt is open, each with the time at which it began.
    attempts: SmallVec<[(u64, Instant); 1]>,
}

/// A command that waits until `time` for its next attempt.
pub(crate) struct Retry {
    pub time: Instant,
    pub command: PendingCommand,
    has_slot: bool,
}

/// What the regions use and produce in one step of the dispatcher.
pub(crate) struct Step {
    pub now: Instant,
    pub pool: Pool,
    pub hedge_budget: HedgeBudget,
    pub finished_commands: Vec<FinishedCommand>,
}

pub(crate) struct Region {
    id: u32,
    target: NodeUrl,
    window: Window,
    /// The commands with an open attempt, by an ID that grows with their first one.
    sent_commands: SerialMap<SentCommand>,
    /// Commands that wait for a slot. Those that have had an attempt go first.
    retry_queue: VecDeque<PendingCommand>,
    new_queue: VecDeque<PendingCommand>,
    max_silence: Duration,
    /// Since when the region has owed a result without giving one.
    silence_start: Option<Instant>,
    reply_duration: Duration,
    /// The number of changes of `target` since the last result.
    failure_count: u32,
    /// Whether `target` has failed, and [`Region::change_target`] is due.
    has_target_failed: bool,
    /// The commands that may have no attempt at `target`.
    straggler_ids: Range<u64>,
    /// The size of the commands repeated since the last failure.
    probe_bytes: usize,
    /// The time of the latest result from a node other than `target`.
    indirect_result_time: Option<Instant>,
    not_admitted_time: Option<Instant>,
}

impl Region {
    pub fn new(id: u32, target: NodeUrl, max_silence: Duration) -> Self {
        Self {
            id,
            target,
            window: Window::new(),
            sent_commands: SerialMap::new(),
            retry_queue: VecDeque::new(),
            new_queue: VecDeque::new(),
            max_silence,
            silence_start: None,
            reply_duration: Duration::ZERO,
            failure_count: 0,
            has_target_failed: false,
            straggler_ids: 0..0,
            probe_bytes: 0,
            indirect_result_time: None,
            not_admitted_time: None,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.sent_commands.is_empty() && self.retry_queue.is_empty() && self.new_queue.is_empty()
    }

    /// Releases the memory that an earlier burst has needed.
    pub fn shrink_queues(&mut self) {
        self.sent_commands.shrink_to_fit();
        self.retry_queue.shrink_to_fit();
        self.new_queue.shrink_to_fit();
    }

    #[inline]
    pub fn submit_command(&mut self, step: &mut Step, command: PendingCommand) {
        if !self.retry_queue.is_empty() || !self.new_queue.is_empty() {
            self.send_queued_commands(step);
        }
        if self.window.has_free_slot() {
            self.send_command(step, command);
        } else {
            self.new_queue.push_back(command);
        }
    }

    pub fn queue_retry(&mut self, retry: Retry) {
        if retry.has_slot {
            self.window.release_slot();
        }
        self.retry_queue.push_back(retry.command);
    }

    /// Fills the window from the queues, and fails the expired commands at their heads.
    pub fn send_queued_commands(&mut self, step: &mut Step) {
        let now = step.now;
        let is_overloaded =
            (self.not_admitted_time).is_some_and(|time| now < time + OVERLOAD_DURATION);
        loop {
            for queue in [&mut self.retry_queue, &mut self.new_queue] {
                while let Some(command) =
                    queue.pop_front_if(|command| command.is_expired(now, is_overloaded))
                {
                    step.finished_commands.push(command.finish_with_failure());
                }
            }
            if !self.window.has_free_slot() {
                return;
            }
            match (self.retry_queue.pop_front()).or_else(|| self.new_queue.pop_front()) {
                Some(command) => self.send_command(step, command),
                None => return,
            }
        }
    }

    #[inline]
    fn send_command(&mut self, step: &mut Step, command: PendingCommand) {
        self.window.acquire_slot();
        self.silence_start.get_or_insert(step.now);
        let id = self.sent_commands.get_next_id();
        let stream_id = (step.pool).send_command(step.now, &self.target, id, &command);
        let attempts = [(stream_id, step.now)].into();
        self.sent_commands.push(SentCommand { command, attempts });
    }

    /// Handles the `result` that the node at `url` has given to command `id` on a stream. Returns the
    /// command if it needs another attempt.
    pub fn finish_attempt(
        &mut self,
        step: &mut Step,
        id: u64,
        (stream_id, url): (u64, &NodeUrl),
        result: &SharedResult,
    ) -> Option<Retry> {
        let now = step.now;
        let is_silent = result.is_err() && self.is_silent(now);
        let SentCommand { command, attempts } = self.sent_commands.get_mut(id)?;
        let index = attempts.iter().position(|attempt| attempt.0 == stream_id)?;
        let (_, start_time) = attempts.swap_remove(index);
        let error = match result {
            Err(error) if error.is_retryable() => error,
            _ => {
                let command = self.sent_commands.remove(id)?;
                step.finished_commands.push(finish_command(command, result));
                self.record_result(now, now - start_time, url);
                return None;
            }
        };
        command.record_error(error);
        let problem = error.as_problem();
        let is_refused = error.get_status() == Some(429);
        let is_overloaded = problem.is_some_and(|problem| problem.code == "overloaded");
        let is_unresolved = problem.is_some_and(|problem| problem.code == "account_unresolved");
        // A leader that is overloaded or waits for the registry is still the best node. If it is cut
        // off, the silence shows that.
        let is_from_leader =
            (is_overloaded || is_unresolved) && !(is_silent && step.hedge_budget.take_token(now));
        self.has_target_failed |= !is_refused && !is_from_leader && self.target == *url;
        let has_open_attempt = !attempts.is_empty();
        if has_open_attempt && !is_refused {
            return None;
        }
        let mut command = self.sent_commands.remove(id)?.command;
        if has_open_attempt {
            command.abandon_attempt();
        }
        if is_refused && self.sent_commands.is_empty() {
            self.silence_start = None;
        }
        // A region that cannot retain more read values still executes the other commands.
        let is_congested = is_refused || (is_overloaded && !command.has_gets());
        self.plan_retry(step, command, problem.filter(|_| is_congested))
    }

    fn record_result(&mut self, now: Instant, reply_duration: Duration, url: &NodeUrl) {
        self.window.release_slot();
        self.window.record_result(now, reply_duration);
        self.silence_start = (!self.sent_commands.is_empty()).then_some(now);
        (self.reply_duration, self.failure_count) = (reply_duration, 0);
        if !self.straggler_ids.is_empty() && self.target != *url {
            self.indirect_result_time = Some(now);
        }
    }

    /// `refusal` is the latest attempt's problem, if load has caused it.
    fn plan_retry(
        &mut self,
        step: &mut Step,
        mut command: PendingCommand,
        refusal: Option<&Problem>,
    ) -> Option<Retry> {
        let now = step.now;
        let delay = match refusal {
            None => command.advance_backoff(),
            Some(problem) => {
                self.window.record_refusal(now);
                if problem.code == Problem::NOT_ADMITTED {
                    self.not_admitted_time = Some(now);
                }
                (problem.retry_after_ms).map_or(DEFAULT_REFUSAL_DELAY, |delay_ms| {
                    Duration::from_millis(delay_ms.max(1).into())
                })
            }
        };
        let deadline = command.find_retry_deadline(now);
        let has_slot = refusal.is_some() && deadline.is_some();
        if !has_slot {
            self.window.release_slot();
        }
        let Some(deadline) = deadline else {
            if self.sent_commands.is_empty() {
                self.silence_start = None;
            }
            step.finished_commands.push(command.finish_with_failure());
            return None;
        };
        // A stated delay is a minimum.
        let min_factor = if refusal.is_some() { 1.0 } else { 0.5 };
        Some(Retry {
            time: deadline.min(now + delay.mul_f64(min_factor + fastrand::f64())),
            command,
            has_slot,
        })
    }

    fn is_silent(&self, now: Instant) -> bool {
        let factor = 1 << (self.failure_count / FAILURES_PER_DOUBLING).min(8);
        let silence = (self.reply_duration * SILENCE_MULTIPLE).max(MIN_SILENCE) * factor;
        (self.silence_start).is_some_and(|start| now - start >= silence.min(self.max_silence))
    }

    /// Fails the target if the region was silent until `time`. Beyond the budget, the node must be
    /// silent too, or the region for its longest timeout.
    pub fn check_silence(&mut self, step: &mut Step, time: Instant) {
        if !self.has_target_failed && !self.sent_commands.is_empty() && self.is_silent(time) {
            self.has_target_failed = step.pool.is_ping_overdue(time, &self.target)
                || (self.silence_start).is_some_and(|start| time - start >= self.max_silence)
                || step.hedge_budget.take_token(step.now);
        }
    }

    pub fn has_target_failed(&self) -> bool {
        self.has_target_failed
    }

    pub fn change_target(&mut self, now: Instant, pool: &mut Pool, routes: &mut Routes) {
        routes.record_failure(&self.target, Some(self.id));
        for _ in 0..FAILURES_PER_DOUBLING {
            let is_suspected = |url: &NodeUrl| pool.is_suspected(now, url);
            self.target =
                routes.choose_alternative(self.id, &self.target, self.failure_count, is_suspected);
            self.failure_count += 1;
            if !pool.is_suspected(now, &self.target) {
                break;
            }
        }
        self.silence_start = (!self.sent_commands.is_empty()).then_some(now);
        (self.straggler_ids, self.probe_bytes) = (0..self.sent_commands.get_next_id(), 0);
        self.has_target_failed = false;
    }

    pub fn set_target(&mut self, url: NodeUrl) {
        if self.target != url {
            (self.target, self.straggler_ids) = (url, 0..self.sent_commands.get_next_id());
            self.has_target_failed = false;
        }
    }

    /// Sends earlier commands to the target, unless their nodes may still answer.
    pub fn repeat_stragglers(&mut self, now: Instant, pool: &mut Pool) {
        let is_recent = |time: Instant| now - time < MIN_SILENCE;
        if self.straggler_ids.is_empty()
            || (self.failure_count == 0 && self.indirect_result_time.is_some_and(is_recent))
        {
            return;
        }
        let stragglers = self.sent_commands.range_mut(self.straggler_ids.clone());
        for (scan_length, (id, sent_command)) in stragglers.enumerate() {
            self.straggler_ids.start = id;
            if scan_length == MAX_SCAN_LENGTH {
                return;
            }
            let Some(SentCommand { command, attempts }) = sent_command else {
                continue;
            };
            let is_at_target =
                |attempt: &(u64, Instant)| pool.get_url(attempt.0) == Some(&self.target);
            if command.find_retry_deadline(now).is_none() || attempts.iter().any(is_at_target) {
                continue;
            }
            let must_wait = match self.failure_count {
                0 => attempts.iter().any(|attempt| is_recent(attempt.1)),
                _ => self.probe_bytes >= MAX_PROBE_BYTES,
            };
            if must_wait {
                return;
            }
            let stream_id = pool.send_command(now, &self.target, id, command);
            attempts.push((stream_id, now));
            self.probe_bytes += command.command.message.len();
        }
        self.straggler_ids = 0..0;
    }
}

/// Ends a command with a `result` that permits no retry.
#[inline]
fn finish_command(sent_command: SentCommand, result: &SharedResult) -> FinishedCommand {
    let SentCommand {
        mut command,
        attempts,
    } = sent_command;
    match result {
        Ok(result) => command.finish_with_outcome(Ok(result.clone())),
        Err(error) if error.as_problem().is_some_and(Problem::is_final_outcome) => {
            command.finish_with_outcome(Err(ClientError::clone(error)))
        }
        Err(error) => {
            command.record_error(error);
            if !attempts.is_empty() {
                command.abandon_attempt();
            }
            command.finish_with_failure()
        }
    }
}
