//! Stops a zone at one step of a move, and times the cluster's response.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zinc_flux_cluster::control::ControlRequest;
use zinc_flux_replication::{GroupId, GroupStatus, NodeId};

use super::{ZONE_COUNT, ZoneLoss, ZoneLossMeasurement};
use crate::cluster::Cluster;
use crate::node::{MIN_NETWORK_LATENCY, Node};
use crate::simulation::Simulation;

/// The limit for the third replicas after the loss, and for the third zone after its return.
const MAX_HEALING_TIME: Duration = Duration::from_secs(60);
/// A move that takes no step for this long has ended.
const STEP_TIMEOUT: Duration = Duration::from_millis(1200);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

fn get_zone(cluster: &Cluster, node: NodeId) -> Option<u32> {
    (cluster.environment.plan.workload.deployment).get_rack_index(node.0)
}

fn iter_replicas(cluster: &Cluster, group: GroupId) -> impl Iterator<Item = GroupStatus> {
    (cluster.get_nodes().iter().filter_map(Node::get_core))
        .filter_map(move |core| core.get_replication().get_group_status(group))
}

/// Returns the status of the serving leader of `group`, if a quorum of its voters runs.
fn find_leader_status(cluster: &Cluster, group: GroupId) -> Option<GroupStatus> {
    let is_running = |node: &&NodeId| cluster.get_nodes()[node.0 as usize].process.is_some();
    (cluster.get_nodes().iter().filter_map(Node::get_core))
        .filter(|core| core.get_replication().is_leader(group))
        .filter_map(|core| core.get_replication().get_group_status(group))
        .find(|status| {
            (status.voter_sets.iter())
                .all(|set| 2 * set.iter().filter(is_running).count() > set.len())
        })
}

/// Returns the directory, the shards and the workload's regions. Added regions come and go.
fn list_groups(cluster: &Cluster) -> Vec<GroupId> {
    let mut cores = cluster.get_nodes().iter().filter_map(Node::get_core);
    let shard_count = cores
        .next()
        .map_or(0, |core| core.get_cluster_view().shards.len());
    let shards =
        (0..shard_count as u32).filter_map(|id| zinc_flux_cluster::ShardId(id).find_group());
    let regions = cluster.environment.plan.list_regions();
    (regions.map(|region| GroupId(region.0)).chain(shards))
        .chain([GroupId::DIRECTORY])
        .collect()
}

impl ZoneLoss {
    pub(crate) async fn perform(&self, simulation: &Simulation) {
        let mut measurement = ZoneLossMeasurement {
            has_move_ended: !self.await_step(simulation).await,
            ..ZoneLossMeasurement::default()
        };
        let zone_nodes = {
            let cluster = &mut *simulation.get_cluster();
            measurement.hit_joint_configuration = (list_groups(cluster).into_iter())
                .any(|group| iter_replicas(cluster, group).any(|status| status.quorums.is_joint()));
            let nodes = 0..cluster.get_nodes().len();
            let nodes = Vec::from_iter(
                nodes.filter(|&index| get_zone(cluster, NodeId(index as u32)) == Some(self.zone)),
            );
            tracing::info!(time = ?cluster.time, ?nodes, "the zone is lost");
            for &index in &nodes {
                cluster.update_node(index, |node, environment| {
                    node.stop_process(environment, self.stop_mode)
                });
            }
            nodes
        };
        measurement.replication_time = self
            .await_healing(simulation, ZONE_COUNT - 1, &mut measurement.max_outage)
            .await;
        if self.returns {
            for index in zone_nodes {
                (simulation.get_cluster()).update_node(index, Node::start_process);
            }
            measurement.spread_time = self
                .await_healing(simulation, ZONE_COUNT, &mut measurement.max_outage)
                .await;
        }
        *self.measurement.lock().expect("no task has panicked") = measurement;
    }

    /// Requests the move, and returns whether it took `step_count` steps.
    async fn await_step(&self, simulation: &Simulation) -> bool {
        let (operator, (region, nodes)) = (simulation.clone(), self.region_move.clone());
        simulation.spawn_task(async move {
            // The loss may make the request fail.
            drop(
                (operator.submit_control_request(ControlRequest::MoveRegion { region, nodes }))
                    .await,
            );
        });
        let list_states = || {
            let cluster = simulation.get_cluster();
            let states = iter_replicas(&cluster, GroupId(region.0)).map(|status| {
                let joint_count = u8::from(status.quorums.is_joint());
                (
                    status.replica,
                    status.route.term,
                    status.route.membership_id,
                    joint_count,
                )
            });
            BTreeSet::from_iter(states)
        };
        let (mut states, mut step_count) = (list_states(), 0);
        let mut step_time = simulation.get_run_time();
        while step_count < self.step_count as usize {
            simulation.sleep(MIN_NETWORK_LATENCY).await;
            let previous_states = std::mem::replace(&mut states, list_states());
            if states != previous_states {
                step_count += states.difference(&previous_states).count().max(1);
                step_time = simulation.get_run_time();
            } else if simulation.get_run_time() > step_time + STEP_TIMEOUT {
                return false;
            }
        }
        true
    }

    /// Returns the time until every group has three healthy, running voters in `zone_count` zones.
    async fn await_healing(
        &self,
        simulation: &Simulation,
        zone_count: u32,
        max_outage: &mut Duration,
    ) -> Duration {
        let start_time = simulation.get_run_time();
        let groups = list_groups(&simulation.get_cluster());
        let mut serving_times =
            BTreeMap::from_iter(groups.iter().map(|&group| (group, start_time)));
        loop {
            simulation.sleep(POLL_INTERVAL).await;
            let (now, mut unhealed_group) = (simulation.get_run_time(), None);
            for &group in &groups {
                let cluster = simulation.get_cluster();
                let Some(status) = find_leader_status(&cluster, group) else {
                    unhealed_group = Some(group);
                    continue;
                };
                let running_voters = (status.healthy_voters.iter().copied())
                    .filter(|node| cluster.get_nodes()[node.0 as usize].process.is_some());
                let zones = Vec::from_iter(running_voters.map(|node| get_zone(&cluster, node)));
                if status.voter_sets.len() > 1
                    || zones.len() < 3
                    || BTreeSet::from_iter(zones).len() < zone_count as usize
                {
                    unhealed_group = Some(group);
                }
                drop(cluster);
                let outage = now - serving_times.insert(group, now).unwrap_or(now);
                *max_outage = outage.max(*max_outage);
                if outage > self.max_outage {
                    let time = simulation.get_cluster().time;
                    simulation.record_error(format!(
                        "group {group} did not serve for {outage:?}, until {time:?}"
                    ));
                }
            }
            let Some(group) = unhealed_group else {
                return now - start_time;
            };
            if now > start_time + MAX_HEALING_TIME {
                let statuses = Vec::from_iter(iter_replicas(&simulation.get_cluster(), group));
                simulation.record_error(format!(
                "group {group} lacks three replicas in {zone_count} zones after {MAX_HEALING_TIME:?}: {statuses:?}"
            ));
                return now - start_time;
            }
        }
    }
}
