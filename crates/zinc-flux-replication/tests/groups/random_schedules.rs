//! Random schedules that concentrate on rejoins during membership changes.
//!
//! `ZINC_FLUX_SEEDS=FIRST..END` selects other seeds than the default sample.

use std::ops::Range;
use std::time::Duration;

use zinc_flux_replication::{
    DemotionDelays, GroupError, NodeId, RejoinStatus, ReplicationConfig, ReplicationCounters,
};
use zinc_flux_storage::{DiskImage, SimulatedFileSystem};

use crate::cluster::Cluster;
use crate::operator::release_group;

const NODE_COUNT: u32 = 5;
const ACTION_COUNT: usize = 150;

struct Schedule {
    cluster: Cluster,
    /// Each node's disk at an earlier time; initially empty.
    old_disks: Vec<DiskImage>,
    /// The node whose disk fault is not yet repaired. The fault model permits one at a time.
    faulty_node: Option<NodeId>,
    handover_count: u64,
}

impl Schedule {
    fn start(seed: u64) -> Self {
        Self::new(Cluster::start(
            seed,
            NODE_COUNT,
            2,
            Duration::from_millis(seed % 2 * 100),
        ))
    }

    fn new(cluster: Cluster) -> Self {
        Self {
            cluster,
            old_disks: vec![DiskImage::default(); NODE_COUNT as usize],
            faulty_node: None,
            handover_count: 0,
        }
    }

    fn run_action(&mut self) {
        let cluster = &mut self.cluster;
        let mut random = cluster.random.fork();
        let node = NodeId(random.u32(..NODE_COUNT));
        let group = random.choice(cluster.groups.clone()).unwrap();
        let leader = cluster.find_leader(group).map(|(leader, _)| leader);
        match (random.u8(..20), leader) {
            (0, _) => cluster.stop_node(node, random.bool()),
            (1..=3, _) => self.restart_node(node, &mut random),
            (4..=6, _) => {
                self.old_disks[node.0 as usize] = cluster.get_machine(node).disk.capture_image()
            }
            (7, _) => cluster.get_machine(node).blocked_receivers = random.u32(..),
            (8, _) => cluster.get_machine(node).max_sync_ms = 2048 >> random.u8(..10),
            (9, _) => cluster.message_fault_probability = random.f64() * 0.4,
            (10..=14, Some(leader)) => {
                let nodes = random.choose_multiple((0..NODE_COUNT).map(NodeId), 3);
                cluster
                    .get_replication(leader)
                    .set_target_nodes(group, &nodes)
                    .unwrap();
            }
            (15, Some(leader)) => {
                let result = cluster
                    .get_replication(leader)
                    .hand_over_leadership(group, None);
                assert!(matches!(
                    result,
                    Ok(_) | Err(GroupError::NoSuccessor { .. })
                ));
            }
            (16, _) if random.u8(..3) == 0 => self.repair(),
            _ => self.clear_faults(node),
        }
        self.cluster.run_for(random.u64(..512) >> random.u8(..8));
    }

    /// Begins a handover, and restarts its group's voters within the next few milliseconds.
    fn interrupt_handover(&mut self) {
        let cluster = &mut self.cluster;
        let mut random = cluster.random.fork();
        let group = random.choice(cluster.groups.clone()).unwrap();
        let Some((leader, status)) = cluster.find_leader(group) else {
            return;
        };
        let result = cluster
            .get_replication(leader)
            .hand_over_leadership(group, None);
        self.handover_count += u64::from(result.is_ok());
        for _ in 0..random.u8(..3) {
            self.cluster.run_for(random.u64(..8));
            let node = *random.choice(&status.route.voters).unwrap();
            self.restart_node(node, &mut random);
        }
        self.cluster.run_for(random.u64(..256));
    }

    /// Stops a voter, and restarts its group's voters around its demotion or its promotion.
    fn interrupt_demotion(&mut self) {
        let mut random = self.cluster.random.fork();
        let group = random.choice(self.cluster.groups.clone()).unwrap();
        let Some((_, status)) = self.cluster.find_leader(group) else {
            return;
        };
        let voters = status.route.voters;
        let stopped_node = *random.choice(&voters).unwrap();
        self.cluster.stop_node(stopped_node, true);
        self.cluster
            .run_until(Duration::from_millis(300), |cluster| {
                (cluster.find_leader(group))
                    .is_some_and(|(_, status)| status.demoted_node.is_some())
            });
        if random.bool() {
            self.cluster.run_for(random.u64(..64));
            self.cluster.start_node(stopped_node);
        }
        for _ in 0..random.u8(1..=2) {
            self.cluster.run_for(random.u64(..32) >> random.u8(..4));
            self.restart_node(*random.choice(&voters).unwrap(), &mut random);
        }
    }

    /// Restarts `node`, sometimes on its old disk if no other disk is faulty.
    fn restart_node(&mut self, node: NodeId, random: &mut fastrand::Rng) {
        self.cluster.stop_node(node, random.bool());
        if self.faulty_node.is_none() && random.bool() {
            self.faulty_node = Some(node);
            self.cluster.get_machine(node).disk =
                SimulatedFileSystem::from_image(self.old_disks[node.0 as usize].clone());
        }
        self.cluster.start_node(node);
    }

    fn clear_faults(&mut self, node: NodeId) {
        self.cluster.start_node(node);
        let machine = self.cluster.get_machine(node);
        (machine.blocked_receivers, machine.max_sync_ms) = (0, 3);
        machine.max_job_ms = machine.max_job_ms.min(3);
    }

    /// Ends all faults and checks liveness. Only a lost replica may need an operator.
    fn repair(&mut self) {
        (0..NODE_COUNT).for_each(|node| self.clear_faults(NodeId(node)));
        let cluster = &mut self.cluster;
        cluster.message_fault_probability = 0.0;
        if let Some(faulty_node) = self.faulty_node.take()
            && !cluster.run_until(Duration::from_secs(8), Cluster::is_healthy)
        {
            let blocked = RejoinStatus::Waiting {
                nodes: vec![faulty_node],
            };
            for group in cluster.groups.clone() {
                let is_blocked = (cluster.iter_running())
                    .filter_map(|(_, replication)| replication.get_group_status(group))
                    .any(|status| status.rejoin == blocked);
                if is_blocked && cluster.find_leader(group).is_none() {
                    release_group(cluster, group, &[faulty_node]);
                }
            }
        }
        cluster.wait_until(Cluster::is_healthy);
        cluster.wait_for_commits(1);
        if cluster.checker.blob_count > 0 {
            // Damage that nothing has read would otherwise be a second fault later.
            cluster.wait_for_readable_blobs();
        }
    }
}

fn run_schedule(seed: u64) -> (u64, Vec<ReplicationCounters>) {
    let mut schedule = Schedule::start(seed);
    (0..ACTION_COUNT).for_each(|_| schedule.run_action());
    schedule.repair();
    let cluster = schedule.cluster;
    (
        cluster.checker.read_count,
        cluster
            .iter_running()
            .map(|(_, replication)| replication.get_counters())
            .collect(),
    )
}

pub fn list_seeds() -> Range<u64> {
    let seeds = std::env::var("ZINC_FLUX_SEEDS").unwrap_or_else(|_| "0..40".to_owned());
    let (first_seed, end_seed) = seeds
        .split_once("..")
        .expect("ZINC_FLUX_SEEDS is FIRST..END");
    first_seed.parse().unwrap()..end_seed.parse().unwrap()
}

#[test]
fn keeps_every_committed_entry_and_recovers() {
    let (mut read_count, mut counters, mut failed_seeds) = (0, Vec::new(), Vec::new());
    for seed in list_seeds() {
        match std::thread::Builder::new()
            .name(format!("seed {seed}"))
            .spawn(move || run_schedule(seed))
            .unwrap()
            .join()
        {
            Ok(result) => {
                read_count += result.0;
                counters.extend(result.1);
            }
            Err(_) => failed_seeds.push(seed),
        }
    }
    assert_eq!(failed_seeds, [] as [u64; 0]);
    assert!(read_count > 0);
    assert!(
        counters
            .iter()
            .any(|counters| counters.lagging_rejoin_count > 0)
    );
    assert!(
        counters
            .iter()
            .any(|counters| counters.fenced_message_count > 0)
    );
    assert!(
        counters
            .iter()
            .any(|counters| counters.installed_snapshot_count > 0)
    );
}

#[test]
fn keeps_every_committed_entry_and_blob_when_pack_files_are_damaged() {
    let (mut repair_count, mut received_bytes) = (0, 0);
    for seed in list_seeds() {
        println!("seed {seed}");
        let config = ReplicationConfig {
            max_whole_snapshot_bytes: 8000,
            ..ReplicationConfig::new(NodeId(0), 0)
        };
        let mut schedule = Schedule::new(Cluster::start_with_blobs(seed, NODE_COUNT, 2, config, 8));
        for _ in 0..ACTION_COUNT {
            schedule.run_action();
            let cluster = &mut schedule.cluster;
            let node = NodeId(cluster.random.u32(..NODE_COUNT));
            cluster.get_machine(node).max_job_ms = 1024 >> cluster.random.u8(2..12);
            if cluster.random.u8(..8) == 0 && *schedule.faulty_node.get_or_insert(node) == node {
                cluster.damage_pack(node);
                if cluster.random.bool() {
                    cluster.read_blobs(node);
                }
            }
            if schedule.faulty_node.is_some() && cluster.random.u8(..8) == 0 {
                schedule.repair();
                repair_count +=
                    (schedule.cluster).sum_counter(|counters| counters.repaired_replica_count);
            }
        }
        schedule.repair();
        received_bytes += (schedule.cluster).sum_counter(|counters| counters.received_blob_bytes);
    }
    assert!(repair_count > 0 && received_bytes > 0);
}

#[test]
fn keeps_every_committed_entry_when_voters_restart_during_handovers() {
    let (mut handover_count, mut failed_seeds) = (0, Vec::new());
    for seed in list_seeds() {
        let result = std::panic::catch_unwind(|| {
            let mut schedule = Schedule::start(seed);
            for _ in 0..ACTION_COUNT {
                schedule.run_action();
                schedule.interrupt_handover();
                if schedule.cluster.random.u8(..8) == 0 {
                    schedule.repair();
                }
            }
            schedule.repair();
            schedule.handover_count
        });
        match result {
            Ok(count) => handover_count += count,
            Err(_) => failed_seeds.push(seed),
        }
    }
    assert_eq!(failed_seeds, [] as [u64; 0]);
    let min_count = 10 * list_seeds().count() as u64;
    assert!(
        handover_count >= min_count,
        "handover_count {handover_count}"
    );
}

/// Without delays, almost every fault starts a demotion, which the next one interrupts.
#[test]
fn keeps_every_committed_entry_when_every_failure_demotes() {
    let delays = DemotionDelays {
        after_disconnection: Duration::ZERO,
        after_silence: Duration::ZERO,
    };
    let (mut demotion_count, mut restoration_count, mut failed_seeds) = (0, 0, Vec::new());
    for seed in list_seeds() {
        let result = std::panic::catch_unwind(|| {
            let cluster = Cluster::start_with_demotion(seed, NODE_COUNT, 2, Some(delays));
            let (mut schedule, mut counts) = (Schedule::new(cluster), (0, 0));
            for _ in 0..ACTION_COUNT / 5 {
                schedule.interrupt_demotion();
                (0..4).for_each(|_| schedule.run_action());
                if schedule.cluster.random.bool() {
                    schedule.repair();
                }
                counts.0 += (schedule.cluster).sum_counter(|counters| counters.demotion_count);
                counts.1 += (schedule.cluster).sum_counter(|counters| counters.restoration_count);
            }
            schedule.repair();
            counts
        });
        match result {
            Ok(counts) => {
                demotion_count += counts.0;
                restoration_count += counts.1;
            }
            Err(_) => failed_seeds.push(seed),
        }
    }
    assert_eq!(failed_seeds, [] as [u64; 0]);
    assert!(demotion_count > 0 && restoration_count > 0);
}

#[test]
fn replays_a_seed_exactly() {
    assert_eq!(run_schedule(7), run_schedule(7));
}

/// Only an outgoing voter holds a committed entry when a rolled-back leader rejoins.
#[test]
fn log_floor_includes_outgoing_voters_until_their_removal_commits() {
    let (read_count, _) = run_schedule(331);
    assert!(read_count > 0);
}
