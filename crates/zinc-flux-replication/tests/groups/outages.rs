//! Compares demotion policies by the outages that the same random faults cause.
//!
//! `ZINC_FLUX_SEEDS=FIRST..END` selects the schedules, and `--nocapture` shows the totals.

use std::time::Duration;

use fastrand::Rng;
use zinc_flux_replication::{DemotionDelays, GroupId, NodeId};
use zinc_flux_storage::{DiskImage, SimulatedFileSystem};

use crate::cluster::Cluster;
use crate::operator::{Remedy, apply_remedy, release_group};
use crate::random_schedules::list_seeds;

const GROUP: GroupId = GroupId(0);
const POLL_INTERVAL_MS: u64 = 10;
/// The time after which a leader begins to replace a silent voter: the directory's timeout and a report.
const REPLACEMENT_DELAY_MS: u64 = 3000;
/// A group that commits nothing for this long after the last fault needs an operator.
const OPERATOR_DELAY: Duration = Duration::from_secs(4);

type Policy = Option<DemotionDelays>;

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
    /// The schedules that need each [`Remedy`].
    remedy_counts: [u64; 3],
    /// Those among them in which no node restarts and one machine is lost.
    silence_count: u64,
    /// The time without a leader that commits, in the schedules that need no remedy in any policy.
    outage_ms: u64,
    demotion_count: u64,
}

impl Totals {
    fn count_remedies(&self) -> u64 {
        self.remedy_counts.iter().sum()
    }
}

struct Outcome {
    remedy: Option<Remedy>,
    outage_ms: u64,
    demotion_count: u64,
}

/// Returns a multiple of the poll interval whose logarithm is uniform between 0.1 and 8 s.
fn draw_duration_ms(random: &mut Rng) -> u64 {
    (100.0 * 80f64.powf(random.f64())) as u64 / POLL_INTERVAL_MS * POLL_INTERVAL_MS
}

/// Draws two to four faults of the first three nodes. One loses or damages a disk in half of the
/// schedules. Faults of different nodes may overlap. With `has_spares`, every fourth fault after the
/// loss of a machine loses a second one.
fn draw_faults(random: &mut Rng, has_spares: bool) -> Vec<Fault> {
    let fault_count = random.usize(2..=4);
    let disk_fault_index = random.usize(..2 * fault_count);
    let (mut faults, mut start_ms) = (Vec::<Fault>::new(), 0);
    for index in 0..fault_count {
        use FaultKind::*;
        let kinds = if index == disk_fault_index {
            &[OldDisk, EmptyDisk, MachineLoss, MachineLoss][..]
        } else if has_spares && list_nodes(&faults, &[MachineLoss]).len() == 1 {
            &[Isolation, Restart, Restart, MachineLoss][..]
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

fn list_nodes(faults: &[Fault], kinds: &[FaultKind]) -> Vec<NodeId> {
    let faults = faults.iter().filter(|fault| kinds.contains(&fault.kind));
    faults.map(|fault| fault.node).collect()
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

/// Replaces each of `target_nodes` that has been silent for too long, while a spare node remains.
fn replace_silent_nodes(
    faults: &[Fault],
    time_ms: u64,
    target_nodes: &mut [NodeId],
    spare_nodes: &mut Vec<NodeId>,
) {
    for fault in faults {
        if time_ms == fault.start_ms + REPLACEMENT_DELAY_MS
            && (fault.kind == FaultKind::MachineLoss || time_ms < fault.end_ms)
            && let Some(node) = target_nodes.iter_mut().find(|node| **node == fault.node)
        {
            *node = spare_nodes.pop().unwrap_or(*node);
        }
    }
}

fn run_schedule(seed: u64, faults: &[Fault], node_count: u32, policy: Policy) -> Outcome {
    let mut cluster = Cluster::start_with_demotion(seed, node_count, 1, policy);
    let old_disks: Vec<_> = (cluster.machines.iter())
        .map(|machine| machine.disk.capture_image())
        .collect();
    let mut target_nodes = [0, 1, 2].map(NodeId);
    let mut spare_nodes = (3..node_count).map(NodeId).collect();
    let end_ms = faults.iter().map(|fault| fault.end_ms).max().unwrap() + 1000;
    let (mut commit_index, mut commit_time_ms, mut outage_ms) = (0, 0, 0);
    for time_ms in (0..=end_ms).step_by(POLL_INTERVAL_MS as usize) {
        apply_faults(&mut cluster, faults, time_ms, &old_disks);
        replace_silent_nodes(faults, time_ms, &mut target_nodes, &mut spare_nodes);
        if let Some((leader, status)) = cluster.find_leader(GROUP)
            && target_nodes
                .iter()
                .any(|node| node.0 >= 3 && !status.route.voters.contains(node))
        {
            (cluster
                .get_replication(leader)
                .set_target_nodes(GROUP, &target_nodes))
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
    let lost_nodes = list_nodes(faults, &[FaultKind::MachineLoss]);
    let mut remedy = None;
    if !cluster.run_until(OPERATOR_DELAY, |cluster| {
        cluster.checker.get_commit_index(GROUP) > commit_index + 2
    }) {
        if lost_nodes.is_empty() {
            // Every node runs, so the control plane releases the group by itself.
            let nodes = list_nodes(faults, &[FaultKind::OldDisk, FaultKind::EmptyDisk]);
            assert!(
                !nodes.is_empty(),
                "the group is blocked with every disk intact"
            );
            release_group(&mut cluster, GROUP, &nodes);
        } else {
            remedy = Some(apply_remedy(&mut cluster, GROUP, &lost_nodes));
        }
        if remedy == Some(Remedy::Salvage) {
            assert_eq!(lost_nodes.len(), 2, "one lost machine needs a salvage");
        } else {
            cluster.wait_for_commits(3);
        }
    }
    Outcome {
        remedy,
        outage_ms,
        demotion_count: cluster.sum_counter(|counters| counters.demotion_count),
    }
}

/// Runs the same schedules under each of `policies`.
fn compare_policies<const N: usize>(node_count: u32, policies: [Policy; N]) -> [Totals; N] {
    let mut totals = policies.map(|_| Totals::default());
    for seed in list_seeds() {
        let faults = draw_faults(&mut Rng::with_seed(seed), node_count > 3);
        let outcomes = policies.map(|policy| {
            std::panic::catch_unwind(|| run_schedule(seed, &faults, node_count, policy))
                .unwrap_or_else(|_| panic!("seed {seed} failed with {policy:?}: {faults:?}"))
        });
        let is_comparable = outcomes.iter().all(|outcome| outcome.remedy.is_none());
        let has_only_silence =
            list_nodes(&faults, &[FaultKind::Isolation]).len() + 1 == faults.len();
        for (totals, outcome) in totals.iter_mut().zip(&outcomes) {
            if let Some(remedy) = outcome.remedy {
                totals.remedy_counts[remedy as usize] += 1;
                totals.silence_count += u64::from(has_only_silence);
            }
            totals.outage_ms += u64::from(is_comparable) * outcome.outage_ms;
            totals.demotion_count += outcome.demotion_count;
        }
    }
    for (policy, totals) in policies.iter().zip(&totals) {
        println!("{node_count} nodes, {policy:?}: {totals:?}");
    }
    totals
}

fn build_policy(disconnection_ms: u64, silence_ms: u64) -> Policy {
    Some(DemotionDelays {
        after_disconnection: Duration::from_millis(disconnection_ms),
        after_silence: Duration::from_millis(silence_ms),
    })
}

/// Returns the totals without demotion and with `delays`. It also runs the extreme delays, under
/// which every remedy must be lossless as well.
fn compare_with_no_demotion(node_count: u32, delays: DemotionDelays) -> [Totals; 2] {
    let policies = [
        None,
        Some(delays),
        build_policy(0, 0),
        build_policy(250, u64::MAX),
    ];
    let [without_demotion, with_demotion, ..] = compare_policies(node_count, policies);
    [without_demotion, with_demotion]
}

#[test]
fn demotion_needs_an_operator_less_often_without_a_spare_machine() {
    let [without_demotion, totals] = compare_with_no_demotion(3, DemotionDelays::WITHOUT_SPARE);
    assert!(totals.count_remedies() < without_demotion.count_remedies());
}

/// The counts are 42 and 48 in 600 schedules, so the default 40 cannot tell them apart.
#[test]
fn demotion_shortens_outages_and_needs_an_operator_no_more_often_with_one_spare_machine() {
    let [without_demotion, totals] = compare_with_no_demotion(4, DemotionDelays::WITH_SPARE);
    assert!(totals.count_remedies() <= without_demotion.count_remedies());
    assert!(totals.outage_ms < without_demotion.outage_ms);
}

#[test]
fn silence_and_one_lost_machine_need_no_operator_with_spare_machines() {
    let policies = [
        Some(DemotionDelays::WITH_SPARE),
        None,
        Some(DemotionDelays::WITHOUT_SPARE),
        build_policy(5000, 5000),
        build_policy(0, 5000),
    ];
    let [totals, without_demotion, ..] = compare_policies(6, policies);
    assert_eq!(totals.silence_count, 0);
    assert!(totals.count_remedies() <= without_demotion.count_remedies());
}

/// Until the second fault, no node can tell the two schedules apart, so no delay serves both.
#[test]
fn a_demotion_delay_tolerates_either_an_early_restart_or_an_early_loss() {
    use FaultKind::*;
    let build_fault = |kind, node, start_ms, end_ms| Fault {
        kind,
        node: NodeId(node),
        closes_connections: false,
        start_ms,
        end_ms,
    };
    for (first_node, second_node) in [(0, 1), (1, 0), (1, 2)] {
        let schedules = [(MachineLoss, Restart), (Isolation, MachineLoss)].map(|kinds| {
            [
                build_fault(kinds.0, first_node, 0, 2500),
                build_fault(kinds.1, second_node, 2000, 3000),
            ]
        });
        for (silence_ms, expected_remedies) in [
            (1500, [None, Some(Remedy::EmptyNode)]),
            (5000, [Some(Remedy::Release), None]),
        ] {
            let policy = build_policy(250, silence_ms);
            let remedies = schedules.map(|faults| run_schedule(1, &faults, 6, policy).remedy);
            assert_eq!(remedies, expected_remedies, "{policy:?}: {schedules:?}");
        }
    }
}
