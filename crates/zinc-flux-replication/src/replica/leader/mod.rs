//! The state that a replica has only while it leads.
//!
//! Invariant: `LeadershipLost` follows each `LeadershipAcquired`, and precedes every entry that
//! another leader commits.

mod followers;
mod reads;
mod reconfiguration;
mod upload;

use std::time::Duration;

pub(super) use self::followers::Followers;
use self::reads::ReadQueue;
use self::reconfiguration::Reconfiguration;
use super::consensus::Consensus;
use crate::context::Context;
use crate::membership::Member;
use crate::message::Readiness;
use crate::{GroupEvent, GroupId};

/// Followers that still hear their leader elect no other before it steps down after this time.
const QUORUM_LOSS_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// No entry of the term is applied.
    Elected,
    /// `LeadershipAcquired` was delivered, and proposals succeed.
    Serving,
    /// Proposals fail, although `raft` still leads.
    Resigned,
}

#[derive(Debug)]
pub(super) struct Leadership {
    term: u64,
    phase: Phase,
    /// Since when the available voters are no quorum.
    quorum_lost_at: Option<Duration>,
    pub followers: Followers,
    pub reconfiguration: Reconfiguration,
    pub reads: ReadQueue,
}

impl Leadership {
    pub fn new(consensus: &Consensus) -> Self {
        let mut followers = Followers::default();
        followers.update_members(consensus);
        Self {
            term: consensus.raft.term,
            phase: Phase::Elected,
            quorum_lost_at: None,
            followers,
            reconfiguration: Reconfiguration::default(),
            reads: ReadQueue::default(),
        }
    }

    pub fn get_term(&self) -> u64 {
        self.term
    }

    pub fn is_serving(&self) -> bool {
        self.phase == Phase::Serving
    }

    /// Starts to serve once an entry of the term is applied.
    pub fn update_phase(&mut self, context: &mut Context, consensus: &Consensus) {
        if self.phase == Phase::Elected && consensus.raft.apply_to_current_term() {
            self.phase = Phase::Serving;
            let (group, term) = (consensus.group, self.term);
            (context.events).push_back(GroupEvent::LeadershipAcquired { group, term });
        }
    }

    pub fn resign(&mut self, context: &mut Context, group: GroupId) {
        if std::mem::replace(&mut self.phase, Phase::Resigned) == Phase::Serving {
            (context.events).push_back(GroupEvent::LeadershipLost { group });
        }
    }

    pub fn is_reconfiguring(&self, consensus: &Consensus) -> bool {
        (self.reconfiguration).is_pending(&consensus.membership, &self.followers)
    }

    /// Returns a successor if this leader is being removed, or if another voter is more ready or
    /// has a measurably faster disk.
    pub fn find_required_successor(
        &self,
        context: &Context,
        consensus: &Consensus,
        is_host_ready: bool,
    ) -> Option<Member> {
        let is_leaving = !consensus.membership.is_incoming_voter(consensus.get_id());
        if is_leaving
            && is_host_ready
            && (self.reconfiguration).awaits_planned_handover(context.now)
        {
            return None;
        }
        if !is_leaving && is_host_ready {
            let faster_voters = (consensus.membership.voters.iter()).filter(|voter| {
                context.is_stall_handover_due() && context.has_faster_disk(voter.node)
            });
            return faster_voters.copied().find(|voter| {
                self.followers
                    .is_replicating(context, consensus, voter, Readiness::ReadyToLead)
            });
        }
        let min_readiness = if is_leaving {
            Readiness::Following
        } else {
            Readiness::ReadyToLead
        };
        let find_successor =
            |node, readiness| (self.followers).find_successor(context, consensus, node, readiness);
        let preferred_node = self.reconfiguration.get_preferred_leader();
        find_successor(preferred_node, Readiness::ReadyToLead)
            .or_else(|| find_successor(None, Readiness::ReadyToLead))
            .or_else(|| find_successor(None, min_readiness))
    }

    /// Returns whether the available voters have been no quorum for `QUORUM_LOSS_TIMEOUT`.
    pub fn poll_quorum_loss(&mut self, context: &Context, consensus: &Consensus) -> bool {
        let is_available = |voter: &Member| self.followers.is_available(context, voter);
        if consensus.membership.has_quorum(is_available) {
            self.quorum_lost_at = None;
            return false;
        }
        // The loss began with the silence that revealed it.
        let lost_voters = consensus
            .membership
            .iter_voters()
            .filter(|voter| !is_available(voter));
        let silence = lost_voters
            .map(|voter| context.peers.get_silence(context.now, voter.node))
            .min();
        let start_time = context.now.saturating_sub(silence.unwrap_or_default());
        let timeout = QUORUM_LOSS_TIMEOUT.max(context.peers.get_group_allowance(consensus.group));
        context.now >= *self.quorum_lost_at.get_or_insert(start_time) + timeout
    }
}
