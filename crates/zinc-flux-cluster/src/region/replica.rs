//! One replica of one region.
//!
//! Invariant: speculative state exists only inside a [`Leadership`], which is created from the
//! committed state and dropped with its term.

use std::collections::VecDeque;
use std::time::Duration;

use zinc_flux_ledger::RegionState;
use zinc_flux_replication::LogId;

use super::NodeCondition;
use super::backlog::Backlog;
use super::cut_pacing::SnapshotPacer;
use super::failure::FailureHistory;
use super::frames::FrameRouter;
use super::leadership::Leadership;
use super::takeover::TakeoverBudget;
use crate::context::Context;
use crate::event::{CommitId, CommitOutcome, HostEventKind};
use crate::message::get_group_id;

/// A tick is expected to commit within this time after it is due.
const COMMIT_DELAY_MARGIN: Duration = Duration::from_millis(50);

pub(super) struct Replica {
    pub state: RegionState,
    pub backlog: Backlog,
    /// The term in which Raft lets this replica propose. `leadership` follows once it may act.
    pub elected_term: Option<u64>,
    pub leadership: Option<Box<Leadership>>,
    /// The host's ticks that have no outcome yet, oldest first.
    pub unresolved_commits: VecDeque<CommitId>,
    /// Since when a tick has continuously been open or without an outcome.
    pub unresolved_since: Duration,
    /// How late the tick at `unresolved_since` began, if the region is fast.
    pub tick_lateness: Option<Duration>,
    pub failures: FailureHistory,
    pub is_host_ready: bool,
    /// The readiness that elections currently assume.
    is_electable: bool,
    pub is_dirty: bool,
    /// This replica's entry in the node's timers.
    pub timer: Option<Duration>,
}

impl Replica {
    pub fn new(context: &Context, state: RegionState, failures: FailureHistory) -> Self {
        let is_host_ready = !context.config.requires_region_ready;
        Self {
            state,
            backlog: Backlog::default(),
            elected_term: None,
            leadership: None,
            unresolved_commits: VecDeque::new(),
            unresolved_since: Duration::ZERO,
            tick_lateness: None,
            failures,
            is_host_ready,
            is_electable: is_host_ready,
            is_dirty: false,
            timer: None,
        }
    }

    /// Reports the outcome of the host's ticks up to the committed record `id`.
    pub fn resolve_commits(&mut self, context: &mut Context, id: LogId) {
        while let Some(commit_id) = (self.unresolved_commits)
            .pop_front_if(|commit| (commit.term, commit.index) <= (id.term, id.index))
        {
            let is_committed = commit_id.term == id.term;
            let outcome = if is_committed {
                CommitOutcome::Committed
            } else {
                CommitOutcome::Discarded
            };
            context.emit_event(
                commit_id.region,
                HostEventKind::CommitResolved { commit_id, outcome },
            );
        }
    }

    /// Prepares for the loss of the log, after which the outcome of a tick cannot be learned.
    pub fn discard_history(&mut self, context: &mut Context) {
        self.end_leadership(context);
        self.resolve_all_commits(context, CommitOutcome::Unknown);
    }

    fn resolve_all_commits(&mut self, context: &mut Context, outcome: CommitOutcome) {
        for commit_id in self.unresolved_commits.drain(..) {
            context.emit_event(
                commit_id.region,
                HostEventKind::CommitResolved { commit_id, outcome },
            );
        }
    }

    pub fn end_leadership(&mut self, context: &mut Context) {
        self.elected_term = None;
        self.release_from_host(context);
        if let Some(leadership) = self.leadership.take() {
            leadership.redirect_requests(context);
        }
    }

    /// Does everything that is due, and returns the time at which more will be.
    pub fn advance(
        &mut self,
        context: &mut Context,
        condition: NodeCondition,
        router: &mut FrameRouter,
        takeover_budget: &mut TakeoverBudget,
        snapshot_pacer: &mut SnapshotPacer,
    ) -> Option<Duration> {
        if self.leadership.is_none() && condition.is_world_running && self.elected_term.is_some() {
            if let Err(retry_time) =
                takeover_budget.charge_region(context.now.monotonic, &self.state)
            {
                return Some(retry_time);
            }
            self.begin_leadership(context, condition);
        }
        self.update_host(context, condition);
        self.update_electability(context, condition);
        let leadership = self.leadership.as_mut()?;
        leadership.has_advanced_in_tick = leadership.leader.is_none();
        leadership.advance_handover(context);
        let marker_gate = &mut leadership.marker_gate;
        marker_gate.observe_marker(leadership.exchange.get_received_marker());
        marker_gate.request_admission(context.now.monotonic, &self.state, snapshot_pacer);
        leadership.advance_writes(context, &self.state);
        if let Some(tracker) = &mut leadership.change_tracker
            && !tracker.serve_readers(context, &self.state)
        {
            leadership.change_tracker = None;
        }
        router.transmit_frames(context, leadership, &self.state);
        self.update_host(context, condition);
        self.leadership
            .as_ref()?
            .get_next_timeout(context.now.monotonic)
    }

    /// Returns whether the current timer can stand in for a later one at `time`, because the next
    /// tick's commit is expected to advance the replica before either. An early timer is harmless.
    pub fn can_keep_timer(&self, time: Option<Duration>) -> bool {
        let tick_time = (self.leadership.as_ref()).and_then(|leadership| leadership.next_tick_time);
        (self.timer.zip(tick_time)).is_some_and(|(timer, tick_time)| {
            tick_time + COMMIT_DELAY_MARGIN < timer && time.is_none_or(|time| timer <= time)
        })
    }

    fn begin_leadership(&mut self, context: &mut Context, condition: NodeCondition) {
        let Some(term) = self.elected_term else {
            return;
        };
        if !context.is_replicated(get_group_id(self.state.get_id())) {
            return;
        }
        // The whole log is applied, so a tick that has not been seen is not in it.
        self.resolve_all_commits(context, CommitOutcome::Discarded);
        let mut leadership = Box::new(Leadership::new(context, &self.state, term));
        self.failures
            .inherit_failures(context, &self.state, &mut leadership);
        if condition.is_shutting_down {
            leadership.request_handover(None);
        }
        self.leadership = Some(leadership);
    }

    /// Tells the host whether it must tick the region, and at which rate.
    fn update_host(&mut self, context: &mut Context, condition: NodeCondition) {
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        leadership
            .pause_deadline
            .take_if(|deadline| *deadline <= context.now.monotonic);
        let Some(leader) = &leadership.leader else {
            return;
        };
        let may_tick = self.is_host_ready
            && !condition.is_shutting_down
            && leadership.handover.is_none()
            && leadership.pause_deadline.is_none();
        if !may_tick {
            return self.release_from_host(context);
        }
        let (region, term) = (leadership.region, leadership.term);
        let (tick, tick_rate) = (leader.get_tick(), leader.get_tick_rate());
        match leadership.host_tick_rate.replace(tick_rate) {
            None => {
                self.failures.record_attempt(context, &self.state, tick + 1);
                context.emit_event(
                    region,
                    HostEventKind::RegionAcquired {
                        term,
                        tick,
                        tick_rate,
                    },
                );
            }
            Some(previous_rate) if previous_rate != tick_rate => {
                context.emit_event(region, HostEventKind::TickRateChanged { tick_rate });
            }
            Some(_) => {}
        }
    }

    fn release_from_host(&mut self, context: &mut Context) {
        if let Some(leadership) = &mut self.leadership
            && leadership.host_tick_rate.take().is_some()
        {
            leadership.next_tick_time = None;
            if leadership.leader.is_some() {
                self.failures.retract_attempt(context, &self.state);
            }
            context.emit_event(leadership.region, HostEventKind::RegionReleased);
        }
    }

    /// Steers elections away from a host that cannot tick. Replication moves the leadership of an
    /// unelectable replica at once, so a planned handover first gets to log the deferred flow.
    fn update_electability(&mut self, context: &mut Context, condition: NodeCondition) {
        let has_open_tick = self
            .leadership
            .as_ref()
            .is_some_and(|leadership| leadership.leader.is_none());
        let is_available = self.is_host_ready && !condition.is_shutting_down;
        let is_electable = !condition.has_hung_tick && (is_available || has_open_tick);
        if std::mem::replace(&mut self.is_electable, is_electable) != is_electable {
            context
                .replication
                .set_host_ready(get_group_id(self.state.get_id()), is_electable);
        }
    }
}
