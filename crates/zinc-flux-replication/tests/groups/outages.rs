//! Compares demotion policies by the outages that the same random faults cause.
//!
//! `ZINC_FLUX_SEEDS=FIRST..END` selects the schedules, and `--nocapture` shows the totals.

use std::time::Duration;

use fastrand::Rng;
use zinc_flux_replication::{DemotionDelays, GroupId, NodeId, ReplicationConfig};
use zinc_flux_storage::{DiskImage, SimulatedFileSystem};

use crate::cluster::Cluster;
use crate::operator::recover_group;
use crate::random_schedules::list_seeds;

const GROUP: GroupId = GroupId(0);
const POLL_INTERVAL_MS: u64 = 10;
/// The time after which the directory replaces a silent node's replicas.
const REPLACEMENT_TIMEOUT_MS: u64 = 10_000;
/// A group that commits nothing for this long after the last fault needs an operator.
const OPERATOR_DELAY: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq)]
enum FaultKind {
    Isolation,
    Restart,
    OldDisk,
    EmptyDisk,
    MachineLoss,
}

#[derive(Clone, Copy, Debug)]
struct Fault {
    kind: FaultKind,
    node: NodeId,
    closes_connections: bool,
    start_ms: u64,
    end_ms: u64,
}

#[derive(Debug, Default)]
struct Totals {
    operator_count: u64,
    /// The schedules that need an operator, although they need none without demotion.
    regression_count: u64,
    /// The time without a leader that commits, in the schedules that need no operator in any policy.
    outage_ms: u64,
    demotion_count: u64,
}

struct Outcome {
    needs_operator: bool,
    outage_ms: u64,
    demotion_count: u64,
}

/// Returns a multiple of the poll interval whose logarithm is uniform between 0.1 and 8 s.
fn draw_duration_ms(random: &mut Rng) -> u64 {
    (100.0 * 80f64.powf(random.f64())) as u64 / POLL_INTERVAL_MS * POLL_INTERVAL_MS
}

/// Draws two to four faults of the first three nodes. One loses or damages a disk in half of the
/// schedules. Faults of different nodes may overlap.
fn draw_faults(random: &mut Rng) -> Vec<Fault> {
    let fault_count = random.usize(2..=4);
    let disk_fault_index = random.usize(..2 * fault_count);
    let (mut faults, mut start_ms) = (Vec::<Fault>::new(), 0);
    for index in 0..fault_count {
        use FaultKind::*;
        let kinds = if index == disk_fault_index {
            &[OldDisk, EmptyDisk, MachineLoss, MachineLoss][..]
        } else {
            &[Isolation, Restart, Restart]
        };
        start_ms += draw_duration_ms(random);
        let fault = Fault {
            kind: *random.choice(kinds).unwrap(),
            node: NodeId(random.u32(..3)),
            closes_connections: random.bool(),
            start_ms,
            end_ms: start_ms + draw_duration_ms(random),
        };
        let is_down = |other: &Fault| other.kind == MachineLoss || other.end_ms >= start_ms;
        if !(faults.iter()).any(|other| other.node == fault.node && is_down(other)) {
            faults.push(fault);
        }
    }
    faults
}

fn apply_faults(cluster: &mut Cluster, faults: &[Fault], time_ms: u64, old_disks: &[DiskImage]) {
    let mut isolated_nodes = 0;
    for fault in faults {
        if fault.kind == FaultKind::Isolation {
            let is_active = (fault.start_ms..fault.end_ms).contains(&time_ms);
            isolated_nodes |= u32::from(is_active) << fault.node.0;
        } else if time_ms == fault.start_ms {
            cluster.stop_node(fault.node, fault.closes_connections);
        } else if time_ms == fault.end_ms && fault.kind != FaultKind::MachineLoss {
            let disk = &mut cluster.get_machine(fault.node).disk;
            if fault.kind == FaultKind::OldDisk {
                *disk = SimulatedFileSystem::from_image(old_disks[fault.node.0 as usize].clone());
            } else if fault.kind == FaultKind::EmptyDisk {
                *disk = SimulatedFileSystem::new();
            }
            cluster.start_node(fault.node);
        }
    }
    cluster.isolate_nodes(isolated_nodes);
}

fn run_schedule(seed: u64, demotion_delays: Option<DemotionDelays>) -> Outcome {
    let faults = draw_faults(&mut Rng::with_seed(seed));
    // Every second schedule has a spare node, which replaces a lost one.
    let node_count = 3 + seed as u32 % 2;
    let mut cluster = Cluster::start_with_demotion(seed, node_count, 1, demotion_delays);
    let old_disks: Vec<_> = (cluster.machines.iter())
        .map(|machine| machine.disk.capture_image())
        .collect();
    let loss = (faults.iter()).find(|fault| fault.kind == FaultKind::MachineLoss);
    let intended_nodes: Vec<_> = (0..node_count)
        .map(NodeId)
        .filter(|&node| loss.is_none_or(|loss| loss.node != node))
        .take(3)
        .collect();
    let end_ms = faults.iter().map(|fault| fault.end_ms).max().unwrap() + 1000;
    let (mut commit_index, mut commit_time_ms, mut outage_ms) = (0, 0, 0);
    for time_ms in (0..=end_ms).step_by(POLL_INTERVAL_MS as usize) {
        apply_faults(&mut cluster, &faults, time_ms, &old_disks);
        if loss.is_some_and(|loss| time_ms >= loss.start_ms + REPLACEMENT_TIMEOUT_MS)
            && intended_nodes.len() == 3
            && let Some((leader, _)) = cluster.find_leader(GROUP)
        {
            (cluster
                .get_replication(leader)
                .set_target_nodes(GROUP, &intended_nodes))
            .unwrap();
        }
        cluster.run_for(POLL_INTERVAL_MS);
        let index = cluster.checker.get_commit_index(GROUP);
        if std::mem::replace(&mut commit_index, index) != index {
            commit_time_ms = time_ms;
        }
        // Proposals are 20 ms apart on average, so a shorter gap is no outage.
        outage_ms += u64::from(time_ms > commit_time_ms + 150) * POLL_INTERVAL_MS;
    }
    let needs_operator = !cluster.run_until(OPERATOR_DELAY, |cluster| {
        cluster.checker.get_commit_index(GROUP) > commit_index + 2
    });
    if needs_operator {
        let is_loss =
            |fault: &&Fault| !matches!(fault.kind, FaultKind::Isolation | FaultKind::Restart);
        let fault = faults.iter().find(is_loss);
        let fault =
            fault.unwrap_or_else(|| panic!("seed {seed} is blocked with every disk intact"));
        recover_group(&mut cluster, GROUP, fault.node, &intended_nodes);
        cluster.wait_for_commits(3);
    }
    Outcome {
        needs_operator,
        outage_ms,
        demotion_count: cluster.sum_counter(|counters| counters.demotion_count),
    }
}

#[test]
fn demotion_needs_an_operator_less_often_and_every_recovery_is_lossless() {
    let build_delays = |disconnection_ms, silence_ms| {
        Some(DemotionDelays {
            after_disconnection: Duration::from_millis(disconnection_ms),
            after_silence: Duration::from_millis(silence_ms),
        })
    };
    let policies = [
        None,
        ReplicationConfig::new(NodeId(0), 0).demotion_delays,
        build_delays(0, 0),
        build_delays(250, u64::MAX),
    ];
    let mut totals: [Totals; 4] = Default::default();
    for seed in list_seeds() {
        let outcomes = policies.map(|delays| {
            std::panic::catch_unwind(|| run_schedule(seed, delays))
                .unwrap_or_else(|_| panic!("seed {seed} failed with {delays:?}"))
        });
        let is_comparable = outcomes.iter().all(|outcome| !outcome.needs_operator);
        for (totals, outcome) in totals.iter_mut().zip(&outcomes) {
            totals.operator_count += u64::from(outcome.needs_operator);
            totals.regression_count +=
                u64::from(outcome.needs_operator && !outcomes[0].needs_operator);
            totals.outage_ms += u64::from(is_comparable) * outcome.outage_ms;
            totals.demotion_count += outcome.demotion_count;
        }
    }
    for (policy, totals) in policies.iter().zip(&totals) {
        println!("{policy:?}: {totals:?}");
    }
    assert!(totals[1].operator_count < totals[0].operator_count);
}
