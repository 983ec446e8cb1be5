//! Finds the replica that a recovery keeps, and the nodes that may hold commits which it lacks.
//!
//! An earlier recovery needs only one replica and any second node, so the other replicas need not
//! know of it. Invariant: `unverified_nodes` is empty only if a voter has run since it read all
//! other voters and no silent node can have been restarted since, or if the nodes that are silent,
//! emptied or have lost their voter are on one machine. An old disk can hide a recovery from both
//! conditions, so neither suffices if the caller knows of one that the survivor's log lacks.

use std::collections::BTreeSet;

use zinc_flux_replication::{LogId, NodeId};

use crate::control::operation::BroadcastResult;
use crate::control::placement::Topology;
use crate::control::replica::holds_voter;
use crate::message::ClusterView;
use crate::message::peer::ReplicaSummary;

#[derive(Clone, Copy)]
pub(super) struct ReachableReplica<'a> {
    pub node: NodeId,
    pub boot_id: u64,
    pub replica: &'a ReplicaSummary,
}

impl ReachableReplica<'_> {
    /// Whether this is `voter` or its learner, also from before a repeated recovery on that node.
    fn is_learner_of(&self, voter: &Self) -> bool {
        self.replica.voter_replicas == voter.replica.voter_replicas
            || (self.replica.quorums.find_first_voter() == Some(voter.node)
                && self.replica.last_log_id <= voter.replica.last_log_id)
    }
}

/// The reachable replicas of a group, by the configuration of one of them.
pub(super) struct Survey<'a> {
    pub survivor: ReachableReplica<'a>,
    pub voters: Vec<ReachableReplica<'a>>,
    /// The nodes of the `voters` that have finished their rejoin.
    pub active_nodes: Vec<NodeId>,
    /// The nodes of the other voters, in order of ID.
    pub lost_nodes: Vec<NodeId>,
    /// The nodes on which a history that `survivor` does not know may have committed.
    pub unverified_nodes: BTreeSet<NodeId>,
}

/// No group has two replicas on one machine. A node that `view` lacks counts as a further machine.
fn count_machines(view: &ClusterView, nodes: &BTreeSet<NodeId>) -> usize {
    let (members, other_nodes): (Vec<NodeId>, Vec<_>) = nodes
        .iter()
        .partition(|node| view.members.contains_key(node));
    Topology::new(&view.members).count_machines(members) + other_nodes.len()
}

impl<'a> Survey<'a> {
    /// Returns `None` if no node has answered with a replica. `known_term` is that of the caller's
    /// latest recovery of the group, or 0.
    pub fn new(
        view: &ClusterView,
        broadcast: &'a BroadcastResult,
        known_term: u64,
    ) -> Option<Self> {
        let replicas = Vec::from_iter(broadcast.iter_probes().filter_map(|(node, probe)| {
            Some(ReachableReplica {
                node,
                boot_id: probe.boot_id,
                replica: probe.replica.as_ref()?,
            })
        }));
        let stranded_voters = replicas.iter().filter(|other| other.replica.is_stranded);
        // A learner of a stranded voter holds nothing that the voter lacks.
        let other_replicas = replicas
            .iter()
            .filter(|other| (stranded_voters.clone()).all(|voter| !other.is_learner_of(voter)));
        let stranded = Self::from_longest_log(stranded_voters.clone(), &replicas);
        let other = Self::from_longest_log(other_replicas, &replicas);

        let mut nodes = BTreeSet::from_iter(broadcast.silent_nodes.iter().copied());
        nodes.extend(other.iter().flat_map(|other| &other.lost_nodes));
        // A lossless recovery may have restarted a lost voter, with an emptied member as its partner.
        if (other.as_ref())
            .is_none_or(|other| !other.has_quorum() || other.may_have_missed_restart())
        {
            nodes.extend(broadcast.iter_probes().filter_map(|(node, probe)| {
                (probe.has_empty_disk
                    && probe.replica.is_none()
                    && view.members.contains_key(&node))
                .then_some(node)
            }));
        }
        nodes.retain(|&node| stranded_voters.clone().all(|voter| voter.node != node));
        if count_machines(view, &nodes) < 2 {
            nodes.clear();
        }
        let mut survey = match (stranded, other) {
            (Some(stranded), Some(other)) if other.precedes_recovery_of(&stranded) => {
                if other.count_lossy_recoveries() == stranded.count_lossy_recoveries() {
                    stranded
                } else if other.has_lost_quorum() {
                    // The replicas that a lossy recovery gave up can run without a new term, so
                    // either history may have commits that the other lacks.
                    nodes.extend(other.voters.iter().map(|voter| voter.node));
                    nodes.insert(other.survivor.node);
                    stranded
                } else {
                    nodes.insert(stranded.survivor.node);
                    other
                }
            }
            (stranded, other) => other.or(stranded)?,
        };
        if survey.survivor.replica.is_stranded && survey.count_lossy_recoveries() > 0 {
            // Each other only voter may have continued the history that a lossy recovery gave up.
            let voter_nodes = stranded_voters.map(|voter| voter.node);
            nodes.extend(voter_nodes.filter(|&node| node != survey.survivor.node));
        }
        let may_hide_restart =
            survey.may_have_missed_restart() && !broadcast.silent_nodes.is_empty();
        if survey.active_nodes.is_empty() || may_hide_restart {
            survey.unverified_nodes = nodes;
        }
        if (survey.survivor.replica.last_log_id).precedes_recovery(known_term) {
            let nodes = broadcast.silent_nodes.iter().chain(&survey.lost_nodes);
            survey.unverified_nodes.extend(nodes);
        }
        Some(survey)
    }

    fn from_longest_log<'b>(
        candidates: impl Iterator<Item = &'b ReachableReplica<'a>>,
        replicas: &'b [ReachableReplica<'a>],
    ) -> Option<Self> {
        let survivor = *candidates.max_by_key(|candidate| candidate.replica.last_log_id)?;
        let mut voters = replicas.to_vec();
        voters.retain(|other| {
            holds_voter(
                &survivor.replica.voter_replicas,
                other.node,
                other.replica.id,
            )
        });
        let mut lost_nodes = BTreeSet::from_iter(survivor.replica.quorums.iter_nodes());
        lost_nodes.retain(|&node| voters.iter().all(|voter| voter.node != node));
        let active_voters = voters.iter().filter(|voter| voter.replica.can_vote);
        Some(Self {
            survivor,
            active_nodes: active_voters.map(|voter| voter.node).collect(),
            voters,
            lost_nodes: Vec::from_iter(lost_nodes),
            unverified_nodes: BTreeSet::new(),
        })
    }

    /// Whether the reachable voters could elect a leader if their rejoins omitted the lost ones.
    pub fn has_quorum(&self) -> bool {
        let replica = self.survivor.replica;
        !replica.is_stranded
            && !replica.awaits_creation
            && replica.quorums.can_commit_without(&self.lost_nodes)
    }

    /// Whether a recovery may have restarted a lost voter while a reachable one kept its replica. That
    /// one's term shows it. A recovery of 0.2.0 left no such trace, but needed a joint configuration.
    pub fn may_have_missed_restart(&self) -> bool {
        !self.lost_nodes.is_empty()
            && self.voters.iter().any(|ReachableReplica { replica, .. }| {
                replica.last_log_id.precedes_recovery(replica.term) || replica.quorums.is_joint()
            })
    }

    /// Whether the lost voters may have committed without the reachable ones.
    pub fn has_lost_quorum(&self) -> bool {
        (self.survivor.replica.quorums).can_commit_on(&self.lost_nodes)
    }

    /// Returns a voter whose log holds every commit. Each lost node must rejoin through it, so its
    /// restart ends the previous history. That of a learner would let the voters continue unaware.
    pub fn find_required_voter(&self) -> Option<ReachableReplica<'a>> {
        let get_log_id = |voter: &ReachableReplica| voter.replica.last_log_id;
        let voter = (self.voters.iter().copied())
            .filter(|voter| voter.replica.quorums.has_voter(voter.node))
            .max_by_key(get_log_id)?;
        let mut unread_nodes = Vec::from_iter(voter.replica.quorums.iter_nodes());
        unread_nodes.retain(|&node| {
            !(self.voters.iter())
                .any(|other| other.node == node && get_log_id(other) <= get_log_id(&voter))
        });
        let may_lack_commits =
            self.has_lost_quorum() || voter.replica.quorums.can_commit_on(&unread_nodes);
        (!may_lack_commits).then_some(voter)
    }

    fn get_term(&self) -> u64 {
        self.survivor.replica.last_log_id.term
    }

    fn count_lossy_recoveries(&self) -> u64 {
        LogId::count_lossy_recoveries(self.get_term())
    }

    /// Whether this log has seen fewer recoveries than that of `stranded`.
    fn precedes_recovery_of(&self, stranded: &Self) -> bool {
        (self.survivor.replica.last_log_id).precedes_recovery(stranded.get_term())
    }
}
