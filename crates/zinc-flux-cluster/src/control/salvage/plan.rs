//! Chooses each group's log, and decides whether it may lack a commit.
//!
//! Invariant: a group has no risk only if every quorum of its voters includes a replica that was read,
//! even if any one replica that has not rejoined has an old disk. It is a pure function of the surveys.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupId, LogId, NodeId};

use super::message::{NodeSurvey, ReplicaSurvey};
use super::{DirectorySummary, SalvageError};
use crate::control::protocol::{describe_group, format_nodes};

/// A group whose surviving logs may lack a commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupRisk {
    /// The directory, or a region.
    pub group: GroupId,
    /// Why.
    pub cause: RiskCause,
}

/// The kinds of [`GroupRisk`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RiskCause {
    /// No node that was read has a replica.
    NoReplica,
    /// The voters on these nodes are a quorum, and were not read or have lost their replica.
    MissingQuorum(Vec<NodeId>),
    /// The replica on the first node has not confirmed since its start that its disk is current. With
    /// the missing voters on the others, it is a quorum.
    UnconfirmedDisk(NodeId, Vec<NodeId>),
    /// The replica on this node or its cached view has commits that the log with the highest term lacks.
    DivergentLog(NodeId),
    /// The region's link with this one is halted, so one of the two has lost commits.
    HaltedLink(RegionId),
    /// An earlier release has restarted the group without a quorum, and has not finished that.
    UnfinishedRecovery,
    /// The log is that of an attempt to add the region. A later attempt has other voters.
    StagedAttempt,
}

impl fmt::Display for RiskCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&match self {
            Self::NoReplica => "no replica was read".to_owned(),
            Self::MissingQuorum(nodes) => {
                format!("the missing voters on nodes {} are a quorum", format_nodes(nodes))
            }
            Self::UnconfirmedDisk(node, nodes) => format!(
                "node {node} has restarted, and cannot rule out an old disk without the voters on nodes {}",
                format_nodes(nodes)
            ),
            Self::DivergentLog(node) => format!("node {node} knows of commits that the most recent log lacks"),
            Self::HaltedLink(peer) => format!("its link with region {peer} is halted"),
            Self::UnfinishedRecovery => "an earlier release has not finished its lossy recovery".to_owned(),
            Self::StagedAttempt => "it was being added, and a later attempt may have served on unread nodes".to_owned(),
        })
    }
}

impl fmt::Display for GroupRisk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", describe_group(self.group), self.cause)
    }
}

/// The log that a salvage takes for one group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct ChosenLog {
    pub node: NodeId,
    pub last_log_id: LogId,
    /// Why it may lack a commit, apart from a halted link.
    pub risk: Option<RiskCause>,
    pub halted_peers: Vec<RegionId>,
}

/// What the blobs that no node can read have done to a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ReplicaDamage {
    /// It can be read without the entries of some accounts.
    Partial,
    /// That has failed too, so it counts as lost.
    Total,
}

pub(super) type ChosenLogs = BTreeMap<GroupId, ChosenLog>;

/// One of `damaged_replicas` is chosen only if it has a longer log than the others, which may lack a commit.
pub(super) fn choose_logs(
    surveys: &BTreeMap<NodeId, NodeSurvey>,
    damaged_replicas: &BTreeMap<(NodeId, GroupId), ReplicaDamage>,
    has_unread_node: bool,
) -> Result<ChosenLogs, SalvageError> {
    let mut groups = BTreeMap::<GroupId, Vec<(NodeId, &ReplicaSurvey)>>::new();
    for (&node, survey) in surveys {
        for (&group, replica) in &survey.replicas {
            if damaged_replicas.get(&(node, group)) != Some(&ReplicaDamage::Total) {
                groups.entry(group).or_default().push((node, replica));
            }
        }
    }
    let logs = groups.into_iter().map(|(group, replicas)| {
        let is_intact = |node| !damaged_replicas.contains_key(&(node, group));
        let mut intact_replicas = replicas.clone();
        intact_replicas.retain(|&(node, _)| is_intact(node));
        if (1..replicas.len()).contains(&intact_replicas.len()) {
            let log = choose_log(group, &intact_replicas, is_intact, has_unread_node)?;
            if log.risk.is_none() {
                return Ok((group, log));
            }
        }
        Ok((
            group,
            choose_log(group, &replicas, is_intact, has_unread_node)?,
        ))
    });
    logs.collect()
}

fn choose_log(
    group: GroupId,
    replicas: &[(NodeId, &ReplicaSurvey)],
    is_intact: impl Fn(NodeId) -> bool,
    has_unread_node: bool,
) -> Result<ChosenLog, SalvageError> {
    let get_rank = |(node, replica): &&(_, &ReplicaSurvey)| {
        (replica.last_log_id, is_intact(*node), replica.applied_index)
    };
    let &(node, best) = (replicas.iter().max_by_key(get_rank)).expect("a group has a replica");
    // Format 3 could restart a group twice, with equal terms. The two histories share no voter.
    let is_rival = |other: &ReplicaSurvey| {
        other.last_log_id.term == best.last_log_id.term
            && other
                .voters
                .iter()
                .all(|voter| !best.voters.contains(voter))
            && other.last_log_id.index >= best.applied_index
    };
    if let Some(&(other_node, _)) = replicas.iter().find(|(_, other)| is_rival(other)) {
        return Err(SalvageError::AmbiguousLogs {
            group: describe_group(group),
            nodes: [node, other_node],
            term: best.last_log_id.term,
        });
    }
    // Only the last attempt is activated, so one active replica shows that it was read.
    let may_be_abandoned = has_unread_node && replicas.iter().all(|(_, other)| other.is_staged);
    Ok(ChosenLog {
        node,
        last_log_id: best.last_log_id,
        risk: find_risk(best, replicas).or(may_be_abandoned.then_some(RiskCause::StagedAttempt)),
        halted_peers: best.halted_peers.clone(),
    })
}

fn find_risk(best: &ReplicaSurvey, replicas: &[(NodeId, &ReplicaSurvey)]) -> Option<RiskCause> {
    if best.has_unfinished_recovery {
        return Some(RiskCause::UnfinishedRecovery);
    }
    let is_ahead = |replica: &ReplicaSurvey| replica.applied_index > best.last_log_id.index;
    if let Some(&(node, _)) = replicas.iter().find(|(_, replica)| is_ahead(replica)) {
        return Some(RiskCause::DivergentLog(node));
    }
    let find_replica = |&(node, id): &(NodeId, _)| {
        (replicas.iter()).find(|(other, replica)| (*other, replica.replica_id) == (node, id))
    };
    let missing_voters = (best.voters.iter()).filter(|voter| find_replica(voter).is_none());
    let missing_nodes = BTreeSet::from_iter(missing_voters.map(|&(node, _)| node));
    let missing_nodes = Vec::from_iter(missing_nodes);
    if best.quorums.can_commit_on(&missing_nodes) {
        return Some(RiskCause::MissingQuorum(missing_nodes));
    }
    let mut read_voters = best.voters.iter().filter_map(find_replica);
    let &(node, _) = read_voters.find(|&&(node, replica)| {
        !replica.has_rejoined
            && (best.quorums).can_commit_on(&[&missing_nodes[..], &[node]].concat())
    })?;
    Some(RiskCause::UnconfirmedDisk(node, missing_nodes))
}

/// Returns whether the directory's chosen log has all of its commits.
fn is_directory_complete(logs: &ChosenLogs) -> bool {
    (logs.get(&GroupId::DIRECTORY)).is_some_and(|log| log.risk.is_none())
}

/// Lists the risks of the directory, and of each region that may belong to the world.
pub(super) fn list_risks(logs: &ChosenLogs, directory: &DirectorySummary) -> Vec<GroupRisk> {
    let mut groups = BTreeSet::from_iter(directory.regions.iter().map(|id| GroupId(id.0)));
    groups.insert(GroupId::DIRECTORY);
    if !is_directory_complete(logs) {
        let is_removed = |group: &GroupId| directory.removed_regions.contains(RegionId(group.0));
        groups.extend(logs.keys().filter(|group| !is_removed(group)));
    }
    let risks = groups.into_iter().filter_map(|group| {
        let Some(log) = logs.get(&group) else {
            let cause = RiskCause::NoReplica;
            return Some(GroupRisk { group, cause });
        };
        let halt = log.halted_peers.first().copied().map(RiskCause::HaltedLink);
        let cause = log.risk.clone().or(halt)?;
        Some(GroupRisk { group, cause })
    });
    risks.collect()
}
