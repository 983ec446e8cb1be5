//! Derives the status that operators see from the nodes' reports.
//!
//! Invariant: silence is never taken for failure. A group is `Blocked` only if its silent replicas
//! are no quorum, and an observer in a minority, whose view may be outdated, reports no fault.

use rustc_hash::FxHashMap;
use zinc_flux_ledger::{RegionId, RegionPhase};
use zinc_flux_replication::{GroupId, NodeId};

use super::observations::Observations;
use super::protocol::format_nodes;
use super::release::{FormerNodes, choose_remedy};
use crate::message::{
    ClusterStatus, ClusterView, GroupOverview, GroupState, NodeOverview, RegionOverview,
    RegionPlacement, Remedy, ReplicaNodes, ShardId, ShardOverview, ShardPlacement,
};

/// A region that achieves a smaller share of its nominal tick rate is overloaded.
const MIN_ACHIEVED_RATE_FRACTION: f64 = 0.9;

struct StatusBuilder<'a> {
    observations: &'a Observations,
    view: &'a ClusterView,
    former_nodes: &'a FormerNodes,
    observer: NodeId,
    live_count: usize,
    member_count: usize,
}

/// The sums over the regions that one node leads.
#[derive(Clone, Copy, Default)]
struct LeaderLoad {
    region_count: u32,
    tick_load: f64,
    is_overloaded: bool,
}

/// Returns the status without an audit. `observer` is the node that received `observations`.
pub(super) fn build_status(
    observations: &Observations,
    view: &ClusterView,
    former_nodes: &FormerNodes,
    observer: NodeId,
) -> ClusterStatus {
    let builder = StatusBuilder {
        observations,
        view,
        former_nodes,
        observer,
        live_count: observations.count_live_members(view),
        member_count: view.iter_members().count(),
    };
    let regions: Vec<_> = view
        .iter_regions()
        .map(|(id, placement)| builder.build_region(id, placement))
        .collect();
    ClusterStatus {
        world: view.world.clone(),
        directory: builder.build_group(GroupId::DIRECTORY, &view.directory_nodes),
        nodes: builder.build_nodes(&regions),
        regions,
        shards: (view.iter_shards())
            .map(|(shard, placement)| builder.build_shard(shard, placement))
            .collect(),
        last_audit: None,
        topology_changes: Vec::new(),
        archive: None,
        hosts: None,
        observer,
        is_partial: builder.is_partial(),
    }
}

impl StatusBuilder<'_> {
    fn is_partial(&self) -> bool {
        self.member_count > 0 && 2 * self.live_count <= self.member_count
    }

    fn build_nodes(&self, regions: &[RegionOverview]) -> Vec<NodeOverview> {
        let mut loads: FxHashMap<NodeId, LeaderLoad> = FxHashMap::default();
        for region in regions {
            if let Some(leader) = region.group.leader {
                let load = loads.entry(leader).or_default();
                load.region_count += 1;
                load.tick_load += region.tick_load;
                load.is_overloaded |= region.is_overloaded;
            }
        }
        let nodes = self.view.iter_members().map(|(id, member)| {
            let report = self.observations.get_live_report(id);
            let load = loads.get(&id).copied().unwrap_or_default();
            NodeOverview {
                id,
                member: member.clone(),
                is_live: report.is_some(),
                is_crash_looping: self.observations.is_crash_looping(id),
                is_ready: report.is_some_and(|report| report.is_ready),
                has_minority_role: self.observations.has_minority_role(id),
                clock_offset_ms: report.map_or(0, |report| report.clock_offset_ms),
                start_error: report.and_then(|report| report.start_error.clone()),
                damaged_regions: report
                    .map_or_else(Vec::new, |report| report.damaged_regions.clone()),
                certificate_expiry: report.and_then(|report| report.certificate_expiry),
                version: report.map(|report| report.version.clone()),
                leader_count: load.region_count,
                replica_count: report.map_or(0, |report| report.replica_count),
                tick_load: load.tick_load,
                is_overloaded: load.is_overloaded,
            }
        });
        nodes.collect()
    }

    fn build_region(&self, id: RegionId, placement: &RegionPlacement) -> RegionOverview {
        let group_id = GroupId(id.0);
        let group = self.build_group(group_id, &placement.nodes);
        let status = self.observations.get_region_status(group_id);
        let achieved_tick_hz = (group.leader)
            .and(self.observations.get_group_report(group_id))
            .and_then(|report| report.achieved_tick_hz);
        let is_behind = achieved_tick_hz.zip(status).is_some_and(|(hz, status)| {
            status.phase == RegionPhase::Active
                && hz < MIN_ACHIEVED_RATE_FRACTION * status.tick_rate.get_hz()
        });
        RegionOverview {
            id,
            neighbors: placement.neighbors.clone(),
            closed_neighbors: Vec::new(),
            standby_host: None,
            achieved_tick_hz,
            is_overloaded: is_behind && group.state == GroupState::Serving,
            tick_load: self.observations.get_tick_load(group_id),
            status: status.cloned(),
            group,
        }
    }

    fn build_shard(&self, shard: ShardId, placement: &ShardPlacement) -> ShardOverview {
        let report = self.observations.get_group_report(shard.get_group());
        ShardOverview {
            group: self.build_group(shard.get_group(), &placement.nodes),
            status: report.and_then(|report| report.shard_status.as_deref().cloned()),
        }
    }

    fn build_group(&self, group: GroupId, target_nodes: &ReplicaNodes) -> GroupOverview {
        let observations = self.observations;
        let voter_nodes = observations.get_voter_nodes(group, target_nodes);
        let demoted_node =
            (observations.find_demotion(group, voter_nodes)).map(|demotion| demotion.node);
        let (lagging_nodes, silent_nodes): (Vec<_>, Vec<_>) = (voter_nodes.iter().copied())
            .filter(|&node| !observations.can_vote(group, node) || Some(node) == demoted_node)
            .partition(|&node| observations.get_live_report(node).is_some());
        let voting_count = voter_nodes.len() - lagging_nodes.len() - silent_nodes.len();
        let healthy_count = (voter_nodes.iter())
            .filter(|&&node| observations.is_healthy(group, node) && Some(node) != demoted_node)
            .count();
        let is_majority = |count: usize| 2 * count > voter_nodes.len();
        // The leader may reach voters that the observer does not.
        let report = observations.get_group_report(group);
        let reaches_all_voters = report.is_some_and(|report| report.reaches_all_voters)
            && !(voter_nodes.iter()).any(|&node| observations.has_hung_disk(node));
        let leader = (observations.get_leader(group))
            .filter(|_| is_majority(voting_count) || reaches_all_voters);
        let status = observations.get_region_status(group);
        let advice = (leader.is_none() && self.view.is_running() && !self.is_partial())
            .then(|| choose_remedy(observations, self.view, self.former_nodes, group))
            .flatten();
        let state = match leader {
            _ if !self.view.is_running() => GroupState::Creating,
            Some(_) if status.is_some_and(|status| status.is_paused) => GroupState::Paused,
            Some(_) => GroupState::Serving,
            None if self.is_partial() => GroupState::Unknown,
            None if is_majority(silent_nodes.len()) => GroupState::Unreachable,
            None if is_majority(voting_count) && advice.is_none() => GroupState::Electing,
            None => GroupState::Blocked,
        };
        let advice = matches!(state, GroupState::Blocked | GroupState::Unreachable).then(|| {
            advice.unwrap_or((
                Remedy::Wait,
                "wait, or start or reconnect the silent nodes".to_owned(),
            ))
        });
        let mut blocked_cause = self.describe_state(group, state, &silent_nodes, &lagging_nodes);
        if let (Some(cause), Some((_, text))) = (&mut blocked_cause, &advice) {
            if let Some(node) = demoted_node {
                *cause += &format!("; node {node} is demoted, so the group needs both other nodes");
            }
            *cause += &format!("; {text}");
        }
        GroupOverview {
            state,
            leader,
            demoted_node,
            replica_nodes: voter_nodes.clone(),
            target_nodes: target_nodes.clone(),
            healthy_replica_count: healthy_count as u8,
            blocked_cause,
            remedy: advice.map(|(remedy, _)| remedy),
        }
    }

    fn describe_state(
        &self,
        group: GroupId,
        state: GroupState,
        silent_nodes: &[NodeId],
        lagging_nodes: &[NodeId],
    ) -> Option<String> {
        Some(match state {
            GroupState::Serving => return None,
            GroupState::Creating if self.view.world.is_some() => {
                "the creation is incomplete; `zinc-flux init` or `restore` continues it. If that makes no progress after a machine was lost, run `zinc-flux region recover all` first".to_owned()
            }
            GroupState::Creating => self.view.require_running().err()?.to_string(),
            GroupState::Paused => format!(
                "paused after repeated physics failures; `zinc-flux region resume {group}` resumes it"
            ),
            GroupState::Electing => {
                "no leader has reported; an election may be in progress".to_owned()
            }
            GroupState::Unknown => format!(
                "the state is unknown, because node {} reaches only {} of {} nodes",
                self.observer, self.live_count, self.member_count
            ),
            GroupState::Unreachable => {
 format!("unreachable: nodes {} are silent", format_nodes(silent_nodes))
}
            GroupState::Blocked => {
                let (hung_nodes, lagging_nodes): (Vec<_>, Vec<_>) = (lagging_nodes.iter())
                    .partition(|&&node| self.observations.has_hung_disk(node));
                let causes = [
                    (silent_nodes, "are unreachable"),
                    (&hung_nodes, "have a hung disk"),
                    (&lagging_nodes, "wait to rejoin"),
                ];
                let causes: Vec<_> = (causes.iter())
                    .filter(|(nodes, _)| !nodes.is_empty())
                    .map(|(nodes, state)| format!("nodes {} {state}", format_nodes(*nodes)))
                    .collect();
                match causes.is_empty() {
                    true => "no quorum while its voters change".to_owned(),
                    false => format!("no quorum: {}", causes.join(" and ")),
                }
            }
        })
    }
}
