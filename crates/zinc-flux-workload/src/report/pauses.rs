//! Intervals in which a region could not commit.
//!
//! Invariant: a committed tick and an acquired leadership each prove that the region can commit.
//! A pause ends at such a proof, and starts at the first evidence against it since the previous
//! one: a scheduled tick, the old leader's release, or a fault on the old leader.

use zinc_flux_ledger::RegionId;

use crate::check::timeline::Timelines;
use crate::file::FaultKind;
use crate::history::{MAX_INJECTION_DELAY_US, RegionEvent, to_microseconds};

/// Hosts stop their nodes up to this long before the last event of the run.
const MAX_STOP_SKEW_US: u64 = 2_000_000;

pub(super) struct Pause {
    pub start_us: u64,
    pub end_us: u64,
    /// The leader when the pause started.
    pub node: u32,
    pub has_leader_change: bool,
}

#[derive(Clone, Copy)]
enum Evidence {
    Acquired { node: u32, term: u64 },
    Released { node: u32 },
    Committed { frame: u64, term: u64 },
}

fn list_evidence(timelines: &Timelines<'_>, region: RegionId) -> Vec<(u64, Evidence)> {
    let mut evidence = Vec::new();
    let mut acquisitions = Vec::new();
    for observation in &timelines.history.get_region(region).events {
        let (time_us, node) = (observation.time_us, observation.node);
        match observation.event {
            RegionEvent::Acquired { term, .. } => {
                evidence.push((time_us, Evidence::Acquired { node, term }));
                acquisitions.push((term, time_us));
            }
            RegionEvent::Released => evidence.push((time_us, Evidence::Released { node })),
            _ => {}
        }
    }
    for tick in &timelines.get_timeline(region).effective_ticks {
        // A host that is killed between two frames has not polled the outcome of its last tick.
        // Any other unresolved tick proves nothing: a later leader may have committed it.
        let presumed_commit = tick
            .is_unpolled
            .then_some((true, tick.observation.begin_us));
        if let Some((true, time_us)) = tick.resolution.or(presumed_commit) {
            evidence.push((
                time_us,
                Evidence::Committed {
                    frame: tick.observation.frame,
                    term: tick.observation.term,
                },
            ));
        }
    }
    // A deposed leader may learn of a commit, or resume after a failed handover, long after
    // its successor started.
    evidence.retain(|&(time_us, evidence)| match evidence {
        Evidence::Committed { term, .. } | Evidence::Acquired { term, .. } => !acquisitions
            .iter()
            .any(|&(later_term, start_us)| later_term > term && start_us <= time_us),
        _ => true,
    });
    evidence.sort_by_key(|&(time_us, _)| time_us);
    evidence
}

/// Returns the start times of the faults that can have disabled `leader` since `proof_us`.
fn list_leader_failures(
    timelines: &Timelines<'_>,
    leader: u32,
    proof_us: u64,
) -> impl Iterator<Item = u64> {
    let faults = timelines.history.faults.values().filter(move |fault| {
        let kind = timelines
            .plan
            .workload
            .faults
            .get(fault.fault_index)
            .map(|fault| fault.kind);
        let keeps_committing = matches!(
            kind,
            Some(
                FaultKind::DiskLatency { .. }
                    | FaultKind::NetworkDegradation(_)
                    | FaultKind::RollingRestart { .. }
                    | FaultKind::WallClockStep { .. }
            )
        );
        !keeps_committing
            && fault.nodes.contains(&leader)
            && proof_us <= fault.start_us + MAX_INJECTION_DELAY_US
    });
    faults.map(|fault| fault.start_us)
}

/// Lists the pauses of `region`; the commit latency of an ordinary tick is a short pause.
pub(super) fn list_pauses(
    timelines: &Timelines<'_>,
    region: RegionId,
    run_end_us: u64,
) -> Vec<Pause> {
    let plan = timelines.plan;
    let mut pauses = Vec::new();
    let mut leader = plan.get_initial_leader(region);
    let mut timing = plan.get_node_timing(leader);
    let (mut proof_us, mut next_frame, mut release_us) = (0, 0, u64::MAX);
    let run_end = (run_end_us, Evidence::Committed { frame: 0, term: 0 });
    for (end_us, evidence) in list_evidence(timelines, region)
        .into_iter()
        .chain([run_end])
    {
        let due_us = to_microseconds(
            timing.get_frame_time(plan.schedule.find_due_frame(region, next_frame)),
        );
        let mut pause = Pause {
            start_us: due_us.min(release_us),
            end_us,
            node: leader,
            has_leader_change: false,
        };
        match evidence {
            Evidence::Released { node } => {
                if node == leader {
                    release_us = release_us.min(end_us);
                }
                continue;
            }
            Evidence::Committed { .. } if release_us < end_us && end_us < run_end_us => continue,
            Evidence::Committed { frame, .. } => next_frame = frame + 1,
            Evidence::Acquired { node, .. } => {
                pause.start_us = list_leader_failures(timelines, leader, proof_us)
                    .fold(pause.start_us, u64::min);
                pause.has_leader_change = true;
                (leader, timing, release_us) = (node, plan.get_node_timing(node), u64::MAX);
                next_frame = timing.find_next_frame(std::time::Duration::from_micros(end_us));
            }
        }
        pause.start_us = pause.start_us.max(proof_us);
        proof_us = end_us;
        let is_shutdown = end_us >= run_end_us
            && pause.start_us >= to_microseconds(plan.get_load_end())
            && pause.start_us + MAX_STOP_SKEW_US >= end_us;
        if pause.start_us < end_us && !is_shutdown {
            pauses.push(pause);
        }
    }
    pauses
}
