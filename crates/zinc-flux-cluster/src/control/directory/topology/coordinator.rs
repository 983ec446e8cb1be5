//! Runs the rounds of the pending changes on the directory's leader, and answers their callers.
//!
//! Invariant: a change runs only after every earlier one with a common region is complete, and has
//! at most one round or one uncommitted command at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zinc_flux_ledger::world::RegionSet;
use zinc_flux_replication::LogId;

use super::phases::{PendingChange, Phase};
use super::round::{Round, RoundInput, StagingProgress};
use super::state::{TopologyCommand, TopologyState};
use crate::context::Context;
use crate::message::{ChangeProgress, ControlResponse, RequestId, RequestResult};
use crate::request::{ReplyTo, compute_backoff};

const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(5);
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// A caller gets the progress of an incomplete change after this time, which is below its timeout.
const MAX_WAIT: Duration = Duration::from_secs(3);
/// The time in which an attempt must replicate its region. It doubles with each attempt.
const MIN_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long new regions wait for the live nodes to learn of them. A node without that view would
/// answer that they do not exist.
const MAX_PROPAGATION_DELAY: Duration = Duration::from_secs(3);
/// How long callers wait for the live nodes to learn of a removal. A failed node stays live for longer.
const MAX_REMOVAL_PROPAGATION_DELAY: Duration = Duration::from_millis(500);
/// After this time, a round that still awaits a response counts as blocked.
const SLOW_ROUND_DURATION: Duration = Duration::from_secs(30);

/// The progress of one change since its latest command.
#[derive(Default)]
struct Run {
    start_time: Duration,
    view_version: LogId,
    round_count: u32,
    round_start_time: Duration,
    /// `None` during a round, and after a round has produced a command.
    next_round_time: Option<Duration>,
    round: Option<Round>,
    staging: StagingProgress,
    obstacle: Option<String>,
}

#[derive(Default)]
pub(in super::super) struct TopologyCoordinator {
    /// By version, the changes that no earlier one blocks.
    runs: BTreeMap<u64, Run>,
    /// Whether `runs` reflects the latest command.
    has_current_runs: bool,
    /// Each caller with its deadline and the version that it awaits.
    waiters: Vec<(ReplyTo, Duration, u64)>,
    /// The removed regions in the view after the latest command.
    removed_regions: RegionSet,
    /// The view with the latest removal, and until when callers wait for the nodes to report it.
    removal_propagation: Option<(LogId, Duration)>,
}

impl TopologyCoordinator {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        let round_times = self.runs.values().filter_map(|run| run.next_round_time);
        round_times
            .chain(self.waiters.first().map(|waiter| waiter.1))
            .chain(self.removal_propagation.map(|(_, deadline)| deadline))
            .min()
    }

    /// Answers `reply_to` once the change with `version` is complete and the latest removal has
    /// propagated, or after `MAX_WAIT`.
    pub fn add_waiter(&mut self, context: &Context, reply_to: ReplyTo, version: u64) {
        self.waiters
            .push((reply_to, context.now.monotonic + MAX_WAIT, version));
    }

    pub fn into_waiters(self) -> impl Iterator<Item = ReplyTo> {
        self.waiters.into_iter().map(|waiter| waiter.0)
    }

    /// Prepares the next round of the change that `command` advances.
    pub fn observe_command(&mut self, now: Duration, command: &TopologyCommand) {
        self.has_current_runs = false;
        if let TopologyCommand::SetAttempts { version, .. }
        | TopologyCommand::FinishPhase { version, .. } = command
            && let Some(run) = self.runs.get_mut(version)
        {
            *run = Run {
                staging: run.staging.take_replicated_regions(),
                ..Run::new(now)
            };
        } else if let TopologyCommand::SkipInheritanceAttempts(position, _) = command
            && let Some(run) = self.runs.get_mut(&position.version)
        {
            // The obstacle remains, so the removal can still be replaced.
            run.next_round_time = Some(now);
        }
    }

    /// Starts the rounds that are due, and returns the commands of those that have finished. While
    /// `is_cut_waiting`, no addition begins, because overlapping ones would delay that cut indefinitely.
    pub fn advance_changes(
        &mut self,
        context: &mut Context,
        state: &TopologyState,
        input: RoundInput,
        is_cut_waiting: bool,
    ) -> Vec<TopologyCommand> {
        let now = context.now.monotonic;
        if !std::mem::replace(&mut self.has_current_runs, true) {
            self.update_runs(now, state);
            if self.removed_regions != input.view.removals.regions {
                self.removed_regions = input.view.removals.regions.clone();
                self.removal_propagation =
                    Some((input.view.version, now + MAX_REMOVAL_PROPAGATION_DELAY));
            }
        }
        // A node with an earlier view would accept a carry to the removed region.
        self.removal_propagation
            .take_if(|&mut (view_version, deadline)| {
                let mut nodes = input
                    .observations
                    .list_outdated_nodes(input.view, view_version);
                deadline <= now || nodes.next().is_none()
            });
        let is_propagated = self.removal_propagation.is_none();
        let is_due = |&mut (_, deadline, version): &mut _| {
            deadline <= now || (is_propagated && !state.pending_changes.contains_key(&version))
        };
        for (reply_to, _, version) in Vec::from_iter(self.waiters.extract_if(.., is_due)) {
            let progress = match state.pending_changes.get(&version) {
                Some(pending) => Ok(self.get_progress(version, pending)),
                None => state.get_result(version).map_err(Into::into),
            };
            context.send_control_response(reply_to, progress.map(ControlResponse::TopologyChange));
        }
        let runs = self.runs.iter_mut();
        runs.filter_map(|(&version, run)| {
            let pending = &state.pending_changes[&version];
            if is_cut_waiting
                && pending.get_phase() == Some(Phase::Stage)
                && pending.attempts.is_empty()
                && run.next_round_time.is_some()
            {
                run.schedule_round(
                    now,
                    "it waits for the cut of a backup or an export".to_owned(),
                );
                return None;
            }
            run.advance(context, input, (version, pending))
        })
        .collect()
    }

    fn update_runs(&mut self, now: Duration, state: &TopologyState) {
        self.runs
            .retain(|version, _| state.pending_changes.contains_key(version));
        let mut busy_regions = BTreeSet::new();
        for (&version, pending) in &state.pending_changes {
            let regions = pending.collect_regions();
            if regions.is_disjoint(&busy_regions) {
                self.runs.entry(version).or_insert_with(|| Run::new(now));
            }
            busy_regions.extend(regions);
        }
    }

    fn find_version(&self, id: RequestId) -> Option<u64> {
        let awaits_response = |run: &Run| {
            run.round
                .as_ref()
                .is_some_and(|round| round.is_awaiting(id))
        };
        self.runs
            .iter()
            .find(|(_, run)| awaits_response(run))
            .map(|(&version, _)| version)
    }

    pub fn is_awaiting(&self, id: RequestId) -> bool {
        self.find_version(id).is_some()
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        state: &TopologyState,
        input: RoundInput,
        id: RequestId,
        result: RequestResult,
    ) {
        if let Some(version) = self.find_version(id)
            && let Some(pending) = state.pending_changes.get(&version)
            && let Some(run) = self.runs.get_mut(&version)
            && let Some(round) = &mut run.round
        {
            round.handle_response(context, input, pending, id, result);
        }
    }

    /// Returns whether a round of the current phase of the change with `version` has failed.
    pub fn is_blocked(&self, version: u64) -> bool {
        (self.runs.get(&version)).is_some_and(|run| run.obstacle.is_some())
    }

    fn get_progress(&self, version: u64, pending: &PendingChange) -> ChangeProgress {
        let cause = self
            .runs
            .get(&version)
            .map_or("it waits for an earlier change", |run| {
                run.obstacle.as_deref().unwrap_or("in progress")
            });
        ChangeProgress {
            version,
            pending_work: Some(format!("{}: {cause}", pending.change)),
            skipped_accounts: pending.skipped_accounts.clone(),
        }
    }

    pub fn list_pending_changes(&self, state: &TopologyState) -> Vec<ChangeProgress> {
        state
            .pending_changes
            .iter()
            .map(|(&version, pending)| self.get_progress(version, pending))
            .collect()
    }
}

impl Run {
    fn new(now: Duration) -> Self {
        Self {
            start_time: now,
            next_round_time: Some(now),
            ..Self::default()
        }
    }

    fn advance(
        &mut self,
        context: &mut Context,
        input: RoundInput,
        (version, pending): (u64, &PendingChange),
    ) -> Option<TopologyCommand> {
        let now = context.now.monotonic;
        if self.next_round_time.take_if(|time| *time <= now).is_some() {
            if self.round_count == 0 {
                self.view_version = input.view.version;
            }
            self.round_count += 1;
            self.round_start_time = now;
            if pending.get_phase() == Some(Phase::AddLinks)
                && now < self.start_time + MAX_PROPAGATION_DELAY
                && let Some(node) = input
                    .observations
                    .list_outdated_nodes(input.view, self.view_version)
                    // A recalled region does not tick, so it must not wait for a lost leader's report.
                    .find(|&node| input.observations.get_live_report(node).is_some())
            {
                self.schedule_round(now, format!("node {node} has not received the new regions"));
                return None;
            }
            let attempt_count = pending
                .attempts
                .values()
                .map(|attempt| attempt.number)
                .max();
            let timeout = compute_backoff(
                MIN_ATTEMPT_TIMEOUT,
                MAX_ATTEMPT_TIMEOUT,
                attempt_count.unwrap_or(0),
            );
            // A region crosses the path to its creator, and then those to the other replicas.
            let timeout = timeout + 2 * self.staging.transfer_duration;
            let renews_attempts =
                now >= self.start_time + timeout + 4 * context.get_commit_allowance();
            let staging = std::mem::take(&mut self.staging);
            self.round = Some(Round::begin(
                context,
                input,
                (version, pending),
                staging,
                renews_attempts,
            ));
        }
        if let Some(round) = &self.round {
            round.renew_lease(context);
        }
        if now >= self.round_start_time + SLOW_ROUND_DURATION
            && let Some(region) = self.round.as_ref().and_then(Round::find_awaited_region)
        {
            self.obstacle = Some(format!(
                "region {region} has not answered for {SLOW_ROUND_DURATION:?}; it is unreachable, or the contents are still in transit"
            ));
        }
        let round = (self.round).take_if(|round| round.find_awaited_region().is_none())?;
        (round.finish(pending, &mut self.staging))
            .map_err(|obstacle| self.schedule_round(now, obstacle))
            .ok()
    }

    fn schedule_round(&mut self, now: Duration, obstacle: String) {
        self.obstacle = Some(obstacle);
        self.next_round_time = Some(
            now + compute_backoff(
                MIN_ROUND_INTERVAL,
                MAX_ROUND_INTERVAL,
                self.round_count.div_ceil(2),
            ),
        );
    }
}
