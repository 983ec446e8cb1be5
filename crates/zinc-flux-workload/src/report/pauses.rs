//! Intervals in which a region could not commit.
//!
//! Invariant: a committed tick and an acquired leadership each prove that the region can commit.
//! A pause ends at such a proof, and starts at the first evidence against it since the previous
//! one: a scheduled tick, the old leader's release, or a fault on the old leader.

use std::ops::Range;
use std::time::Duration;

use zinc_flux_ledger::RegionId;

use crate::check::timeline::Tick;
use crate::file::FaultKind;
use crate::history::{
    FaultObservation, MAX_INJECTION_DELAY_US, RegionEvent, RegionObservation, to_microseconds,
};
use crate::plan::{NodeTiming, Plan};

/// Hosts stop their nodes up to this long before the last event of the run.
const MAX_STOP_SKEW_US: u64 = 2_000_000;

#[derive(Clone, Copy)]
pub(super) struct Pause {
    pub start_us: u64,
    pub end_us: u64,
    /// The previous leader, if the pause ends with a leader change.
    pub replaced_leader: Option<u32>,
    /// Whether the region ticks at the workload's highest rate.
    pub is_fast: bool,
    /// The leader change that precedes it, if the pause ends with the new leader's first committed tick.
    pub takeover: Option<Takeover>,
}

/// The start of a pause that a leader change has ended.
#[derive(Clone, Copy)]
pub(super) struct Takeover {
    pub start_us: u64,
    pub replaced_leader: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum LeaderEvent {
    Acquired {
        node: u32,
        term: u64,
    },
    Released {
        node: u32,
    },
    Committed {
        frame: u64,
        term: u64,
        scheduled_us: u64,
    },
    RunEnd,
}

/// Finds the pauses of one region; the commit latency of an ordinary tick is a short pause.
pub(super) struct PauseFinder {
    region: RegionId,
    /// What has not been processed, with its time.
    leader_events: Vec<(u64, LeaderEvent)>,
    /// The term, time and node of every acquisition, ascending.
    acquisitions: Vec<(u64, u64, u32)>,
    leader: u32,
    timing: NodeTiming,
    proof_us: u64,
    /// `None` until the leader has committed a tick.
    next_frame: Option<u64>,
    acquisition_us: u64,
    release_us: u64,
    /// The first leader change since the latest committed tick.
    takeover: Option<Takeover>,
}

fn can_disable_leader(plan: &Plan, fault: &FaultObservation) -> bool {
    !matches!(
        (plan.workload.faults.get(fault.fault_index)).map(|fault| fault.kind),
        Some(
            FaultKind::DiskLatency { .. }
                | FaultKind::CpuSteal { .. }
                | FaultKind::SlowPhysics { .. }
                | FaultKind::NetworkDegradation(_)
                | FaultKind::RollingRestart { .. }
                | FaultKind::WallClockStep { .. }
        )
    )
}

impl PauseFinder {
    pub fn new(plan: &Plan, region: RegionId) -> Self {
        let leader = plan.get_initial_leader(region);
        Self {
            region,
            leader_events: Vec::new(),
            acquisitions: Vec::new(),
            leader,
            timing: plan.get_node_timing(leader),
            proof_us: 0,
            next_frame: Some(0),
            acquisition_us: 0,
            release_us: u64::MAX,
            takeover: None,
        }
    }

    pub fn count_records(&self) -> usize {
        self.leader_events.len()
    }

    pub fn record_event(&mut self, observation: &RegionObservation) {
        let (time_us, node) = (observation.time_us, observation.node);
        match observation.event {
            RegionEvent::Acquired { term, .. } => {
                self.leader_events
                    .push((time_us, LeaderEvent::Acquired { node, term }));
                self.acquisitions.push((term, time_us, node));
                self.acquisitions.sort();
            }
            // Events before the run all have time zero, which loses their order.
            RegionEvent::Released if time_us > 0 => self
                .leader_events
                .push((time_us, LeaderEvent::Released { node })),
            _ => {}
        }
    }

    /// Adds a tick that took effect.
    pub fn add_tick(&mut self, tick: &Tick<'_>) {
        // A host that is killed between two frames has not polled the outcome of its last tick.
        // Any other unresolved tick proves nothing: a later leader may have committed it.
        let presumed_commit = (tick.is_unpolled).then_some((true, tick.observation.begin_us));
        if let Some((true, time_us)) = tick.resolution.or(presumed_commit) {
            let (frame, term) = (tick.observation.frame, tick.observation.term);
            let scheduled_us = tick.observation.scheduled_us;
            self.leader_events.push((
                time_us,
                LeaderEvent::Committed {
                    frame,
                    term,
                    scheduled_us,
                },
            ));
        }
    }

    /// Lists the nodes that led the region during `interval_us`, as far as that is known.
    pub fn list_leaders(&self, interval_us: &Range<u64>) -> impl Iterator<Item = u32> {
        let count_before =
            |end_us| (self.acquisitions).partition_point(|&(_, time_us, _)| time_us < end_us);
        let acquisitions = self.acquisitions[..count_before(interval_us.end)].iter();
        (acquisitions.skip(count_before(interval_us.start).saturating_sub(1)))
            .map(|&(_, _, node)| node)
    }

    /// A deposed leader may learn of a commit, or resume after a failed handover, long after its
    /// successor started.
    fn is_deposed(&self, term: u64, time_us: u64) -> bool {
        let acquisitions = self.acquisitions.iter().rev();
        (acquisitions.take_while(|&&(later_term, ..)| later_term > term))
            .any(|&(_, start_us, _)| start_us <= time_us)
    }

    /// Returns the pauses that ended before `horizon_us`, and with `run_end_us` the last one too.
    pub fn take_pauses<'a>(
        &mut self,
        plan: &Plan,
        faults: impl Iterator<Item = &'a FaultObservation> + Clone,
        horizon_us: u64,
        run_end_us: Option<u64>,
    ) -> Vec<Pause> {
        self.leader_events.sort();
        let count = (self.leader_events).partition_point(|&(time_us, _)| time_us < horizon_us);
        let run_end = run_end_us.map(|time_us| (time_us, LeaderEvent::RunEnd));
        let leader_events: Vec<_> = self.leader_events.drain(..count).chain(run_end).collect();
        let pauses = (leader_events.into_iter()).filter_map(|(time_us, leader_event)| {
            self.end_pause(plan, faults.clone(), time_us, leader_event)
        });
        let is_shutdown = |pause: &Pause| {
            run_end_us.is_some_and(|run_end_us| pause.end_us >= run_end_us)
                && pause.start_us >= to_microseconds(plan.get_load_end())
                && pause.start_us + MAX_STOP_SKEW_US >= pause.end_us
        };
        pauses.filter(|pause| !is_shutdown(pause)).collect()
    }

    fn end_pause<'a>(
        &mut self,
        plan: &Plan,
        faults: impl Iterator<Item = &'a FaultObservation>,
        end_us: u64,
        leader_event: LeaderEvent,
    ) -> Option<Pause> {
        let previous_leader = self.leader;
        // A node shifts its frames to those of its replica set, which only its ticks show.
        if let LeaderEvent::Committed {
            frame,
            term,
            scheduled_us,
        } = leader_event
            && !self.is_deposed(term, end_us)
        {
            let expected_us = to_microseconds(self.timing.get_frame_time(frame));
            self.timing
                .shift_frames((scheduled_us as f64 - expected_us as f64) / 1e6);
        }
        let first_frame = self
            .timing
            .find_next_frame(Duration::from_micros(self.acquisition_us));
        let due_frame = plan
            .schedule
            .find_due_frame(self.region, self.next_frame.unwrap_or(first_frame));
        let mut start_us =
            to_microseconds(self.timing.get_frame_time(due_frame)).min(self.release_us);
        match leader_event {
            LeaderEvent::Committed { term, .. } | LeaderEvent::Acquired { term, .. }
                if self.is_deposed(term, end_us) =>
            {
                return None;
            }
            LeaderEvent::Released { node } => {
                if node == self.leader {
                    self.release_us = self.release_us.min(end_us);
                }
                return None;
            }
            LeaderEvent::Committed { .. } if self.release_us < end_us => return None,
            LeaderEvent::Committed { frame, .. } => self.next_frame = Some(frame + 1),
            LeaderEvent::Acquired { node, .. } => {
                let leader_failures = faults.filter(|fault| {
                    can_disable_leader(plan, fault)
                        && fault.nodes.contains(&self.leader)
                        && self.proof_us <= fault.start_us + MAX_INJECTION_DELAY_US
                });
                start_us =
                    leader_failures.fold(start_us, |time_us, fault| time_us.min(fault.start_us));
                (self.leader, self.release_us) = (node, u64::MAX);
                self.timing = plan.get_node_timing(node);
                (self.next_frame, self.acquisition_us) = (None, end_us);
            }
            LeaderEvent::RunEnd => {}
        }
        start_us = start_us.max(self.proof_us);
        self.proof_us = self.proof_us.max(end_us);
        let takeover = match leader_event {
            LeaderEvent::Acquired { .. } if start_us < end_us => {
                self.takeover.get_or_insert(Takeover {
                    start_us,
                    replaced_leader: previous_leader,
                });
                None
            }
            LeaderEvent::Committed { .. } => self.takeover.take(),
            _ => None,
        };
        (start_us < end_us).then(|| Pause {
            start_us,
            end_us,
            takeover,
            replaced_leader: matches!(leader_event, LeaderEvent::Acquired { .. })
                .then_some(previous_leader),
            is_fast: plan.schedule.find_due_frame(self.region, due_frame + 1) == due_frame + 1,
        })
    }
}
