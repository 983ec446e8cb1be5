//! Nodes, disks and a network in virtual time.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use zinc_flux_replication::{
    DemotionDelays, GroupId, GroupStatus, NodeId, Replication, ReplicationConfig,
    ReplicationCounters, split_packet,
};
use zinc_flux_storage::SimulatedFileSystem;

use crate::node::{Checker, Process, encode_integer};

const STEP: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Machine {
    pub process: Option<Process>,
    pub disk: SimulatedFileSystem,
    pub max_sync_ms: u32,
    pub max_job_ms: u32,
    /// A bit mask of the machines that this one cannot send to.
    pub blocked_receivers: u32,
    /// The rate at which each other machine's messages arrive, if it is limited.
    pub inbound_bytes_per_ms: Option<usize>,
    /// The time by which its inbound messages are delayed.
    pub inbound_delay: Duration,
    /// By sender, when the last queued message will have arrived at that rate.
    inbound_end_times: BTreeMap<NodeId, Duration>,
}

pub struct Cluster {
    pub now: Duration,
    pub random: Rng,
    pub machines: Vec<Machine>,
    pub groups: Vec<GroupId>,
    pub checker: Checker,
    /// The probability with which a message is lost, and with which it is duplicated or delayed.
    pub message_fault_probability: f64,
    /// The probability of a proposal per group and millisecond.
    pub proposal_probability: f64,
    pub max_sent_message_bytes: usize,
    /// The settings of every node, apart from its ID and seed.
    pub config: ReplicationConfig,
    messages: BTreeMap<Duration, Vec<(NodeId, NodeId, Bytes)>>,
}

impl Cluster {
    /// Starts the nodes and waits until each group has voters on the first three.
    pub fn start(
        seed: u64,
        node_count: u32,
        group_count: u32,
        lazy_follower_delay: Duration,
    ) -> Self {
        let mut cluster = Self::start_creation(seed, node_count, group_count, lazy_follower_delay);
        cluster.wait_until(Self::is_healthy);
        cluster
    }

    /// Like `start`, with `blob_count` blobs in each snapshot.
    pub fn start_with_blobs(
        seed: u64,
        node_count: u32,
        group_count: u32,
        config: ReplicationConfig,
        blob_count: u64,
    ) -> Self {
        let mut cluster = Self::create_groups(seed, node_count, group_count, config);
        cluster.checker.blob_count = blob_count;
        cluster.wait_until(Self::is_healthy);
        cluster
    }

    /// Like `start`, with lazy followers for odd seeds.
    pub fn start_with_demotion(
        seed: u64,
        node_count: u32,
        group_count: u32,
        demotion_delays: Option<DemotionDelays>,
    ) -> Self {
        let config = ReplicationConfig {
            lazy_follower_delay: Duration::from_millis(seed % 2 * 100),
            demotion_delays,
            ..ReplicationConfig::new(NodeId(0), 0)
        };
        let mut cluster = Self::create_groups(seed, node_count, group_count, config);
        cluster.wait_until(Self::is_healthy);
        cluster
    }

    pub fn start_creation(
        seed: u64,
        node_count: u32,
        group_count: u32,
        lazy_follower_delay: Duration,
    ) -> Self {
        let config = ReplicationConfig {
            lazy_follower_delay,
            ..ReplicationConfig::new(NodeId(0), 0)
        };
        Self::create_groups(seed, node_count, group_count, config)
    }

    fn create_groups(
        seed: u64,
        node_count: u32,
        group_count: u32,
        config: ReplicationConfig,
    ) -> Self {
        let mut cluster = Self {
            now: Duration::ZERO,
            random: Rng::with_seed(seed),
            machines: (0..node_count).map(|_| Machine::default()).collect(),
            groups: (0..group_count).map(GroupId).collect(),
            checker: Checker::default(),
            message_fault_probability: 0.0,
            proposal_probability: 0.05,
            max_sent_message_bytes: 0,
            config,
            messages: BTreeMap::new(),
        };
        (0..node_count).for_each(|node| cluster.start_node(NodeId(node)));
        let nodes: Vec<_> = (0..node_count.min(3)).map(NodeId).collect();
        for group in cluster.groups.clone() {
            cluster
                .get_replication(NodeId(0))
                .create_group(group, vec![0; 16].into(), &nodes)
                .unwrap();
        }
        cluster
    }

    pub fn get_machine(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[node.0 as usize]
    }

    pub fn get_replication(&mut self, node: NodeId) -> &mut Replication {
        &mut self.get_machine(node).process.as_mut().unwrap().replication
    }

    pub fn iter_running(&self) -> impl Iterator<Item = (NodeId, &Replication)> {
        (0..).zip(&self.machines).filter_map(|(node, machine)| {
            Some((NodeId(node), &machine.process.as_ref()?.replication))
        })
    }

    pub fn start_node(&mut self, node: NodeId) {
        let config = ReplicationConfig {
            node_id: node,
            seed: self.random.u64(..),
            is_one_node_world: self.machines.len() == 1,
            ..self.config.clone()
        };
        let machine = &mut self.machines[node.0 as usize];
        machine
            .process
            .get_or_insert_with(|| Process::start(config, &machine.disk, self.now));
    }

    /// Stops a node. Its batch in flight may or may not reach the disk.
    pub fn stop_node(&mut self, node: NodeId, closes_connections: bool) {
        let Some(mut process) = self.get_machine(node).process.take() else {
            return;
        };
        if let Some((_, batch)) = process.sync.as_mut().filter(|_| self.random.bool()) {
            process.writer.write_batch(batch).unwrap();
        }
        for peer in self
            .machines
            .iter_mut()
            .filter_map(|machine| machine.process.as_mut())
            .filter(|_| closes_connections)
        {
            peer.replication.handle_peer_disconnected(self.now, node);
        }
        if closes_connections {
            self.messages
                .values_mut()
                .for_each(|messages| messages.retain(|(sender, ..)| *sender != node));
        }
    }

    /// Cuts the nodes in the bit mask `isolated_nodes` off from all others, and connects the rest.
    pub fn isolate_nodes(&mut self, isolated_nodes: u32) {
        for (index, machine) in self.machines.iter_mut().enumerate() {
            let is_isolated = isolated_nodes & (1 << index) != 0;
            machine.blocked_receivers = if is_isolated {
                u32::MAX
            } else {
                isolated_nodes
            };
        }
    }

    /// Sums one counter over the running nodes.
    pub fn sum_counter(&self, get_count: impl Fn(ReplicationCounters) -> u64) -> u64 {
        (self.iter_running())
            .map(|(_, replication)| get_count(replication.get_counters()))
            .sum()
    }

    pub fn find_leader(&self, group: GroupId) -> Option<(NodeId, GroupStatus)> {
        let leaders = self
            .iter_running()
            .filter(|(_, replication)| replication.is_leader(group));
        leaders
            .filter_map(|(node, replication)| Some((node, replication.get_group_status(group)?)))
            .max_by_key(|(_, status)| status.route.term)
    }

    /// Whether every group has a leader whose voters all run, follow it and are caught up, and no
    /// other replica exists.
    pub fn is_healthy(&self) -> bool {
        self.groups.iter().all(|&group| {
            self.find_leader(group).is_some_and(|(_, leader)| {
                let replicas = self.iter_running().filter_map(|(node, replication)| {
                    Some((node, replication.get_group_status(group)?))
                });
                let replicas: Vec<_> = replicas.collect();
                !leader.is_reconfiguring
                    && leader.demoted_node.is_none()
                    && leader.healthy_voters == leader.route.voters
                    && replicas
                        .iter()
                        .map(|(node, _)| node)
                        .eq(&leader.route.voters)
                    && replicas.iter().all(|(_, status)| {
                        status.route == leader.route && status.rejoin == leader.rejoin
                    })
            })
        })
    }

    /// Runs until `predicate` holds or `timeout` passes, and returns whether it holds.
    pub fn run_until(&mut self, timeout: Duration, predicate: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.now + timeout;
        while !predicate(self) && self.now < deadline {
            self.run_step();
        }
        predicate(self)
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        self.run_until(Duration::from_millis(duration_ms), |_| false);
    }

    /// Returns the virtual time that passed until `predicate` held.
    #[track_caller]
    pub fn wait_until(&mut self, predicate: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        if !self.run_until(Duration::from_secs(30), predicate) {
            let describe = |(node, replication): (NodeId, &Replication)| {
                self.groups
                    .iter()
                    .map(|&group| {
                        format!(
                            "group {group} node {node}: {:?}\n",
                            replication.get_group_status(group)
                        )
                    })
                    .collect::<String>()
            };
            panic!(
                "timeout:\n{}",
                self.iter_running().map(describe).collect::<String>()
            );
        }
        self.now - start
    }

    /// Returns the virtual time until every group has committed `entry_count` further entries.
    #[track_caller]
    pub fn wait_for_commits(&mut self, entry_count: u64) -> Duration {
        let targets: Vec<_> = self
            .groups
            .iter()
            .map(|&group| (group, self.checker.get_commit_index(group) + entry_count))
            .collect();
        self.wait_until(|cluster| {
            targets
                .iter()
                .all(|&(group, index)| cluster.checker.get_commit_index(group) >= index)
        })
    }

    fn run_step(&mut self) {
        self.now += STEP;
        for (sender, receiver, payload) in self.messages.remove(&self.now).unwrap_or_default() {
            if let Some(process) = &mut self.machines[receiver.0 as usize].process {
                process
                    .replication
                    .handle_message(self.now, sender, &payload)
                    .unwrap();
            }
        }
        for index in 0..self.machines.len() {
            if let Some(mut process) = self.machines[index].process.take() {
                self.run_process(NodeId(index as u32), &mut process);
                self.machines[index].process = Some(process);
            }
        }
    }

    fn run_process(&mut self, node: NodeId, process: &mut Process) {
        for (&sender, &end_time) in &self.machines[node.0 as usize].inbound_end_times {
            if self.now < end_time {
                process.replication.handle_partial_packet(self.now, sender);
            }
        }
        if let Some((_, mut batch)) = process.sync.take_if(|(end, _)| *end <= self.now) {
            process.writer.write_batch(&mut batch).unwrap();
            process.replication.handle_batch_synced(self.now, batch);
        }
        for &group in &self.groups {
            if process.replication.is_leader(group) && self.random.f64() < self.proposal_probability
            {
                process
                    .replication
                    .propose(group, encode_integer(self.random.u64(..)))
                    .unwrap();
                if self.random.u8(..32) == 0 {
                    process
                        .replication
                        .request_read_index(group, self.checker.get_commit_index(group))
                        .unwrap();
                }
            }
        }
        for (_, job) in process
            .jobs
            .extract_if(.., |(end_time, _)| *end_time <= self.now)
        {
            process.replication.finish_store_job(self.now, job);
        }
        if process.replication.get_next_timeout() <= self.now {
            process.run(self.now, &mut self.checker);
        }
        while let Some(job) = process.replication.poll_store_job() {
            let max_job_ms = self.get_machine(node).max_job_ms;
            (process.jobs).push((self.now + STEP * self.random.u32(..=max_job_ms), job));
        }
        if let Some(batch) = process.replication.take_write_batch(self.now) {
            let max_sync_ms = self.get_machine(node).max_sync_ms;
            process.sync = Some((
                self.now + STEP * self.random.u32(max_sync_ms / 2..=max_sync_ms),
                batch,
            ));
        }
        while let Some((receiver, packet)) = process.replication.poll_transmit() {
            if self.get_machine(node).blocked_receivers & (1 << receiver.0) == 0 {
                split_packet(&packet).for_each(|message| {
                    self.send_message(node, receiver, message.unwrap().1.to_vec().into())
                });
            }
        }
    }

    fn send_message(&mut self, sender: NodeId, receiver: NodeId, payload: Bytes) {
        self.max_sent_message_bytes = self.max_sent_message_bytes.max(payload.len());
        let (mut end_time, machine) = (self.now, &mut self.machines[receiver.0 as usize]);
        if let Some(bytes_per_ms) = machine.inbound_bytes_per_ms {
            let queue_end_time = machine.inbound_end_times.entry(sender).or_default();
            end_time = end_time.max(*queue_end_time) + STEP * (payload.len() / bytes_per_ms) as u32;
            *queue_end_time = end_time;
        }
        end_time += machine.inbound_delay;
        let is_faulty = self.random.f64() < self.message_fault_probability;
        for _ in 0..if is_faulty { self.random.u8(..3) } else { 1 } {
            let delay_ms = if is_faulty {
                self.random.u32(..2048) >> self.random.u8(..10)
            } else {
                0
            };
            self.messages
                .entry(end_time + STEP * (1 + delay_ms))
                .or_default()
                .push((sender, receiver, payload.clone()));
        }
    }
}
