//! The rejoin that follows every start from disk.
//!
//! An old disk has valid checksums, so a replica cannot know what it has forgotten. Invariant: it
//! processes no Raft message before it has read the durable state of all other voters, each read
//! starting after all of them fenced its older incarnations. It then adopts their highest term
//! without a free vote, and supports no candidate below their longest log (the log floor).
//!
//! An empty disk is the oldest one, so a voter that its node has lost can rejoin in the same way.
//!
//! A group's only voter has no other voter to read, and no answer of another node rules out that the
//! group has continued since its disk was written. It therefore finishes no rejoin as the only voter.
//! That of a new group awaits another creation, and one that a recovery of format 3 has left is stranded.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::consensus::Consensus;
use crate::context::Context;
use crate::membership::{Member, Membership, collect_nodes};
use crate::message::{GroupMessage, ReplicaReport};
use crate::{GroupError, GroupId, LogId, NodeId, Quorums, RejoinStatus, ReplicaId};

/// The default value is a finished rejoin.
#[derive(Debug, Default)]
pub(super) struct Rejoin {
    probe: Option<Box<Probe>>,
    log_floor: Option<LogId>,
    /// The nodes whose voters a release has declared lost. Their state is not read.
    lost_nodes: BTreeSet<NodeId>,
    /// The node in whose log that release found them. It may name voters that no other one does.
    newest_node: Option<NodeId>,
    /// For a replica that starts without a disk, the configuration that a disk would have held.
    initial_report: Option<Box<ReplicaReport>>,
}

#[derive(Debug, Default)]
struct Probe {
    round: u64,
    /// The nodes that had fenced this node when `round` started.
    fenced_nodes: BTreeSet<NodeId>,
    /// Nodes that contacted this replica, and may know a configuration newer than its own.
    query_targets: BTreeSet<NodeId>,
    /// Each node's latest reports, and the round that they answer.
    replies: BTreeMap<NodeId, (u64, Vec<ReplicaReport>)>,
    retry_at: Duration,
    attempt_count: u32,
}

/// The peers whose state a rejoin must read.
struct RequiredPeers {
    /// Every replica that may hold a vote of this one.
    voters: Vec<Member>,
    /// The voters whose logs, with this replica's forgotten one, hold every committed entry.
    floor_voters: Vec<Member>,
    /// The nodes of `voters`, the planned nodes of a group with a single voter, and a release's newest node.
    nodes: BTreeSet<NodeId>,
    /// Nodes that may know a newer configuration, even if no other voter does.
    queried_nodes: Vec<NodeId>,
    /// Whether the state of `nodes` suffices.
    is_sufficient: bool,
}

impl Rejoin {
    pub fn start() -> Self {
        Self {
            probe: Some(Box::default()),
            ..Self::default()
        }
    }

    /// Starts the rejoin of `replica`, a voter of `membership` whose state is lost.
    pub fn start_restoration(replica: ReplicaId, membership: &Membership) -> Self {
        let report = ReplicaReport::from_membership(replica, membership);
        Self {
            initial_report: Some(Box::new(report)),
            ..Self::start()
        }
    }

    /// Whether the replica votes even before it holds state. If it loses that vote, it is missing
    /// again, and its next rejoin reads the candidate's term.
    pub fn is_restoration(&self) -> bool {
        self.initial_report.is_some()
    }

    pub fn is_probing(&self) -> bool {
        self.probe.is_some() && self.log_floor.is_none()
    }

    pub fn is_finished(&self) -> bool {
        self.probe.is_none() && self.log_floor.is_none()
    }

    pub fn is_stranded(&self, context: &Context, consensus: &Consensus) -> bool {
        !self.is_finished()
            && is_only_voter(context, consensus)
            && consensus.find_latest_membership().has_unplanned_growth()
    }

    pub fn awaits_creation(&self, context: &Context, consensus: &Consensus) -> bool {
        !self.is_finished()
            && is_only_voter(context, consensus)
            && !consensus.find_latest_membership().has_unplanned_growth()
    }

    pub fn permits_candidate(&self, last_log_id: LogId) -> bool {
        !self.is_probing()
            && self
                .log_floor
                .is_none_or(|log_floor| last_log_id >= log_floor)
    }

    /// Reads the peers again, because the entry at the log floor may have been truncated since.
    pub fn refresh_log_floor(&mut self) {
        if self.log_floor.is_some() {
            self.probe.get_or_insert_default();
        }
    }

    pub fn add_query_target(&mut self, node: NodeId) {
        if let Some(probe) = &mut self.probe {
            probe.query_targets.insert(node);
        }
    }

    pub fn reset_backoff(&mut self) {
        if let Some(probe) = &mut self.probe {
            (probe.retry_at, probe.attempt_count) = (Duration::ZERO, 0);
        }
    }

    pub fn record_reports(&mut self, node: NodeId, round: u64, reports: Vec<ReplicaReport>) {
        if let Some(probe) = self.probe.as_mut().filter(|probe| probe.round == round) {
            probe.replies.insert(node, (round, reports));
        }
    }

    /// Stops waiting for `nodes`, unless their voters may have committed without any other.
    pub fn exclude_lost_nodes(
        &mut self,
        consensus: &Consensus,
        nodes: &[NodeId],
        newest_node: NodeId,
    ) -> Result<(), GroupError> {
        if self.is_finished() {
            return Ok(());
        }
        let report = self.find_newest_report(consensus, self.probe.as_deref());
        let quorums = Quorums::new(&report.committed_membership, &report.latest_membership);
        if quorums.can_commit_on(nodes) {
            let group = consensus.group;
            return Err(GroupError::LostQuorum { group });
        }
        self.lost_nodes = nodes.iter().copied().collect();
        self.newest_node = Some(newest_node);
        self.refresh_log_floor();
        self.reset_backoff();
        Ok(())
    }

    /// Returns the report of the longest known log, which holds every configuration that the
    /// reporters could have committed.
    fn find_newest_report(&self, consensus: &Consensus, probe: Option<&Probe>) -> ReplicaReport {
        let own_report = consensus.build_report();
        let replies = probe.into_iter().flat_map(|probe| probe.replies.values());
        // A recovery of format 3 that has not grown may have been abandoned, so its term orders nothing. It does
        // prove to the only voter of a new group that the group has grown.
        let own_membership = &own_report.latest_membership;
        let is_foreign = |report: &ReplicaReport| {
            let membership = if own_membership.has_single_voter() {
                own_membership
            } else {
                &report.latest_membership
            };
            membership.has_unplanned_growth()
                && !report.latest_membership.contains(own_report.replica)
                && !report.committed_membership.contains(own_report.replica)
        };
        let reports =
            (replies.flat_map(|(_, reports)| reports)).filter(|report| !is_foreign(report));
        let get_rank =
            |report: &&ReplicaReport| (report.last_log_id, report.committed_membership.id);
        (self.initial_report.as_deref().into_iter().chain(reports))
            .fold(&own_report, |newest, report| {
                std::cmp::max_by_key(newest, report, get_rank)
            })
            .clone()
    }

    fn find_required_peers(
        &self,
        context: &Context,
        consensus: &Consensus,
        probe: &Probe,
    ) -> RequiredPeers {
        let ReplicaReport {
            committed_membership: committed,
            latest_membership: latest,
            ..
        } = self.find_newest_report(consensus, Some(probe));
        let is_required = |node: &NodeId| !self.lost_nodes.contains(node);
        let removed_voters =
            (committed.iter_voters()).filter(|voter| !latest.is_voter(voter.replica));
        let mut voters: Vec<_> = (latest.iter_voters().chain(removed_voters).copied()).collect();
        voters.retain(|voter| voter.replica != consensus.get_id() && is_required(&voter.node));

        // Until a joint configuration is left, every commit reaches a majority of the outgoing
        // voters. The incoming ones may still be learners, which cannot campaign with the floor
        // that they would set.
        let mut floor_voters = voters.clone();
        if latest.outgoing_voters.len() > 1 {
            floor_voters.retain(|voter| latest.outgoing_voters.contains(voter));
        }
        // A disk from the time of a single voter names no other voter, only the planned nodes.
        let other_nodes = (latest.planned_nodes.iter().copied())
            .filter(|_| latest.has_single_voter())
            .chain(self.newest_node)
            .filter(|node| *node != context.config.node_id && is_required(node));
        let nodes = (voters.iter().map(|voter| voter.node).chain(other_nodes)).collect();
        let is_sufficient = !voters.is_empty() || !is_only_voter(context, consensus);
        let queried_nodes = if is_sufficient {
            let mut nodes = collect_nodes(&latest.learners);
            nodes.extend(
                latest
                    .find_demoted_node()
                    .filter(|node| !nodes.contains(node)),
            );
            nodes
        } else {
            context.peers.history.keys().copied().collect()
        };
        RequiredPeers {
            voters,
            floor_voters,
            nodes,
            queried_nodes,
            is_sufficient,
        }
    }

    pub fn get_status(&self, context: &Context, consensus: &Consensus) -> RejoinStatus {
        match &self.probe {
            Some(probe) if consensus.raft.leader_id == raft::INVALID_ID => {
                let required = self.find_required_peers(context, consensus, probe);
                let nodes = probe.list_missing_nodes(&required);
                RejoinStatus::Waiting { nodes }
            }
            _ if self.is_finished() => RejoinStatus::Finished,
            _ => RejoinStatus::CatchingUp,
        }
    }

    /// Takes the next step. When the replica starts to process Raft messages, it returns the
    /// voters that must be told.
    pub fn advance(&mut self, context: &mut Context, consensus: &mut Consensus) -> Vec<Member> {
        let mut voters = Vec::new();
        if let Some(mut probe) = self.probe.take() {
            let required = self.find_required_peers(context, consensus, &probe);
            if !required.is_sufficient || !probe.list_missing_nodes(&required).is_empty() {
                probe.send_requests(context, consensus.group, &required);
                self.probe = Some(probe);
            } else if self.finish_probe(context, consensus, &probe, &required) {
                voters = required.voters;
            }
        }
        if let Some(log_floor) = self.log_floor {
            let log = &consensus.raft.raft_log;
            let index = log.persisted;
            if (log.term(index)).is_ok_and(|term| LogId { term, index } >= log_floor) {
                *self = Self::default();
            }
        }
        voters
    }

    /// Sets the log floor. Returns whether it is the first, with which the term is adopted.
    fn finish_probe(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        probe: &Probe,
        required: &RequiredPeers,
    ) -> bool {
        let latest = (self.find_newest_report(consensus, Some(probe))).latest_membership;
        if latest.outgoing_voters.len() == 1 {
            // A single voter sends only committed entries. Learners cannot campaign until they know.
            for voter in &required.voters {
                let message = GroupMessage::CommittedMembership(latest.clone());
                context.send(voter.node, consensus.group, message);
            }
        }
        let reports = (required.floor_voters.iter()).filter_map(|voter| probe.find_report(voter));
        let log_floor = (reports.map(|report| report.last_log_id).max()).unwrap_or_default();
        if self.log_floor.replace(log_floor).is_some() {
            return false;
        }
        let reports = (required.voters.iter()).filter_map(|voter| probe.find_report(voter));
        let term = (reports.map(|report| report.term)).fold(consensus.raft.term, u64::max);
        assert_eq!(
            consensus.raft.leader_id,
            raft::INVALID_ID,
            "group {}: the replica follows a leader before its rejoin",
            consensus.group
        );
        consensus.raft.become_follower(term, raft::INVALID_ID);
        consensus.raft.vote = consensus.raft.id;
        context.counters.lagging_rejoin_count += u64::from(log_floor > consensus.get_last_log_id());
        true
    }
}

fn is_only_voter(context: &Context, consensus: &Consensus) -> bool {
    !context.config.is_one_node_world
        && consensus.membership.is_voter(consensus.get_id())
        && consensus.find_latest_membership().has_single_voter()
}

impl Probe {
    fn get_current_reports(&self, node: NodeId) -> Option<&[ReplicaReport]> {
        let (round, reports) = self.replies.get(&node)?;
        (*round == self.round && self.fenced_nodes.contains(&node)).then_some(reports)
    }

    fn find_report(&self, member: &Member) -> Option<&ReplicaReport> {
        self.get_current_reports(member.node)?
            .iter()
            .find(|report| report.replica == member.replica)
    }

    /// A node that has lost its replica stays missing: an unknown replica is never an empty log.
    fn list_missing_nodes(&self, required: &RequiredPeers) -> Vec<NodeId> {
        let is_missing = |node: &NodeId| {
            self.get_current_reports(*node).is_none()
                || required
                    .voters
                    .iter()
                    .any(|voter| voter.node == *node && self.find_report(voter).is_none())
        };
        required.nodes.iter().copied().filter(is_missing).collect()
    }

    fn send_requests(&mut self, context: &mut Context, group: GroupId, required: &RequiredPeers) {
        let fenced_nodes: BTreeSet<_> = (required.nodes.iter().copied())
            .filter(|&node| context.peers.get_session(node).is_some())
            .collect();
        let has_new_nodes = !required.nodes.is_subset(&self.query_targets);
        if !fenced_nodes.is_subset(&self.fenced_nodes) {
            // Until its fence, a peer could commit with an older incarnation's acknowledgement,
            // so the state that the others reported before then is out of date.
            (self.round, self.fenced_nodes) = (context.random.u64(1..), fenced_nodes);
        } else if context.get_timer_time() < self.retry_at && !has_new_nodes {
            return;
        }
        self.query_targets.extend(&required.nodes);
        for &node in &self.query_targets {
            context.send(node, group, GroupMessage::Probe { round: self.round });
        }
        for &node in &required.queried_nodes {
            let known_id = LogId::default();
            context.send(node, group, GroupMessage::MembershipQuery { known_id });
        }
        let delay = context.draw_backoff(self.attempt_count / 4);
        self.retry_at = context.set_timer(group, delay);
        self.attempt_count += 1;
    }
}
