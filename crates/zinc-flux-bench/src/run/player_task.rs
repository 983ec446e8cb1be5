//! Sends the commands of one part of the players through the client library.
//!
//! Invariant: a command's latency counts from its arrival, which never depends on a reply, and no
//! reply is recorded after the task returns.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::ensure;
use futures_util::FutureExt;
use tokio::task::yield_now;
use tokio::time::sleep;
use zinc_flux_client::{Client, Pipeline, api};
use zinc_flux_workload::history::{ReplyOutcome, to_microseconds};
use zinc_flux_workload::{Observation, PlayerCommand, Players};

use super::operations::convert_operation;
use super::progress::RunState;
use super::submission::{Reply, classify_reply, find_final_reply};
use crate::clock::RunClock;

/// A task that lags sends this many commands before it reads replies again.
const MAX_BURST_COMMAND_COUNT: usize = 1024;
const CHECKER_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// One request of the players, which lasts until its reply is final.
#[derive(Clone, Copy)]
struct Request {
    command: PlayerCommand,
    may_shed: bool,
}

pub struct PlayerTask {
    state: Arc<RunState>,
    clock: RunClock,
    players: Players,
    pipeline: Pipeline<Request>,
    retry_delay: Duration,
    /// The requests that the client has given up, by the time of their repetition.
    retries: VecDeque<(Duration, Request)>,
    observations: Vec<Observation>,
    /// Empty; each command reuses its memory.
    operations: Vec<api::Operation>,
}

impl PlayerTask {
    pub fn new(
        state: Arc<RunState>,
        clock: RunClock,
        players: Players,
        client: &Client,
        retry_delay: Duration,
    ) -> Self {
        Self {
            state,
            clock,
            players,
            pipeline: client.create_pipeline(),
            retry_delay,
            retries: VecDeque::new(),
            observations: Vec::new(),
            operations: Vec::new(),
        }
    }

    /// Runs until every command has a final reply or the drain times out.
    pub async fn run_players(mut self) -> anyhow::Result<()> {
        let mut replies = Vec::new();
        while !self.clock.has_reached(self.state.drain_deadline) {
            let now = self.clock.get_time();
            let next_arrival = self.send_due_commands(now)?;
            while let Some((_, request)) = self.retries.pop_front_if(|retry| retry.0 <= now) {
                if let Some(reply) = self.submit_request(request)? {
                    self.handle_reply(now, request, reply)?;
                }
            }
            self.state.record_observations(self.observations.drain(..));
            let next_retry = self.retries.front().map(|retry| retry.0);
            let wake_time = match next_arrival.into_iter().chain(next_retry).min() {
                None if self.pipeline.is_empty() => break,
                time => time.unwrap_or(self.state.drain_deadline),
            };
            if wake_time <= now {
                // The client's tasks may be waiting for this thread.
                yield_now().await;
                let outcomes = self.pipeline.receive_outcomes().now_or_never();
                replies.extend(outcomes.into_iter().flatten());
            } else {
                let has_requests = !self.pipeline.is_empty();
                tokio::select! {
                    biased;
                    outcomes = self.pipeline.receive_outcomes(), if has_requests => replies.extend(outcomes),
                    () = sleep(self.clock.get_delay(wake_time)) => {}
                }
            }
            let now = self.clock.get_time();
            for (request, reply) in replies.drain(..) {
                self.handle_reply(now, request, reply)?;
            }
        }
        self.state.record_observations(self.observations);
        let unsent_time = self.players.get_next_timeout();
        ensure!(
            unsent_time.is_none(),
            "the drain timed out before the commands after run time {:.1?} were sent",
            unsent_time.unwrap_or_default()
        );
        Ok(())
    }

    /// Returns the time of the next call.
    fn send_due_commands(&mut self, now: Duration) -> anyhow::Result<Option<Duration>> {
        let Some(first_arrival) = self.players.get_next_timeout() else {
            return Ok(None);
        };
        let delay_us = to_microseconds(now.saturating_sub(first_arrival));
        (self.state.max_generator_delay_us).fetch_max(delay_us, Ordering::Relaxed);
        if self.players.get_quiet_group().is_none()
            && self.state.is_checker_behind.load(Ordering::Relaxed)
        {
            return Ok(Some(now + CHECKER_POLL_INTERVAL));
        }
        for _ in 0..MAX_BURST_COMMAND_COUNT {
            let Some((command, is_new)) = self.players.poll_command(now) else {
                break;
            };
            let request = Request {
                command,
                may_shed: true,
            };
            let index = self.observations.len();
            if is_new {
                (self.observations).push(Observation::Command(command.observation));
            }
            if let Some(reply) = self.submit_request(request)? {
                self.handle_reply(now, request, reply)?;
                if let [Observation::Command(_), Observation::Reply(reply)] =
                    &self.observations[index..]
                    && reply.outcome == ReplyOutcome::Shed
                {
                    self.observations.truncate(index);
                    (self.observations).push(Observation::Shed(command.observation));
                }
            }
        }
        Ok(self.players.get_next_timeout())
    }

    /// Returns the reply if the client refuses the request at once.
    fn submit_request(&mut self, request: Request) -> anyhow::Result<Option<Reply>> {
        let mut command = api::Command {
            region: request.command.observation.region.0,
            key: request.command.observation.key,
            operations: std::mem::take(&mut self.operations),
        };
        for operation in request.command.list_operations() {
            (command.operations).push(convert_operation(&self.state.plan, &operation)?);
        }
        let result = self.pipeline.submit_command(&command, request);
        self.operations = command.operations;
        self.operations.clear();
        Ok(result.err().map(Err))
    }

    fn handle_reply(
        &mut self,
        now: Duration,
        mut request: Request,
        reply: Reply,
    ) -> anyhow::Result<()> {
        let (region, key) = (
            request.command.observation.region,
            request.command.observation.key,
        );
        match find_final_reply(region.0, key, reply, &mut request.may_shed)? {
            Some(reply) => {
                let observation = self.players.handle_reply(now, key, classify_reply(&reply));
                self.observations.push(observation);
            }
            None => self.retries.push_back((now + self.retry_delay, request)),
        }
        Ok(())
    }
}
