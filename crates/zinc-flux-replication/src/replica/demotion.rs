//! When a group of three voters makes a failed one a learner.
//!
//! A restarted replica rejoins through every other voter, so a dead voter would turn the next
//! restart into an outage. With two voters, each commit is on both and either rejoins through the
//! other. In exchange the third cannot stand in for one of them until it is promoted again, so a
//! voter is demoted only if it can commit with neither of the others. See `journal/demotion.md`.

use super::consensus::Consensus;
use super::leader::Followers;
use crate::NodeId;
use crate::context::Context;
use crate::membership::{FULL_VOTER_COUNT, Member};
use crate::message::{Readiness, ReplicaMessage};

/// A demotion that the leader's own observations justify.
pub(super) struct Demotion {
    failed_voter: Member,
    /// The remaining follower, if it must confirm that it cannot reach `failed_voter` either.
    confirming_voter: Option<Member>,
}

impl Demotion {
    /// Proposes the demotion if it needs no confirmation, or if `unreachable_node` confirms it.
    pub fn advance(
        self,
        context: &mut Context,
        consensus: &mut Consensus,
        unreachable_node: Option<NodeId>,
    ) {
        let node = self.failed_voter.node;
        match self.confirming_voter {
            Some(voter) if unreachable_node != Some(node) => {
                consensus.send_message(context, 0, voter, ReplicaMessage::UnreachableQuery { node })
            }
            _ => {
                context.counters.demotion_count += 1;
                consensus
                    .propose_membership(consensus.membership.enter_demotion(self.failed_voter));
            }
        }
    }
}

/// Returns the due demotion, if one follower can acknowledge no entry and the other replicates.
pub(super) fn find_demotion(
    context: &Context,
    consensus: &Consensus,
    followers: &Followers,
) -> Option<Demotion> {
    let membership = &consensus.membership;
    let max_probing_duration = context.config.demotion_delays?.after_silence;
    if membership.is_joint() || membership.voters.len() != FULL_VOTER_COUNT {
        return None;
    }
    let voters = membership.voters.iter();
    let mut voters = voters.filter(|voter| voter.replica != consensus.get_id());
    let (first, second) = (*voters.next()?, *voters.next()?);
    [(first, second), (second, first)]
        .into_iter()
        .find_map(|(failed_voter, remaining_voter)| {
            let is_unusable = followers.is_below(&failed_voter, Readiness::Probing)
                || (followers.get_probing_start_time(&failed_voter))
                    .is_some_and(|start_time| context.now >= start_time + max_probing_duration)
                || (followers.is_below(&failed_voter, Readiness::Following)
                    && context.has_hung_disk(failed_voter.node));
            let (group, node) = (consensus.group, failed_voter.node);
            let has_failed = context.has_peer_failed(node)
                && (context
                    .peers
                    .get_remaining_allowance(context.now, group, node))
                .is_zero();
            let is_due = (is_unusable || has_failed)
                && followers.is_replicating(
                    context,
                    consensus,
                    &remaining_voter,
                    Readiness::Following,
                );
            is_due.then_some(Demotion {
                failed_voter,
                confirming_voter: (!is_unusable).then_some(remaining_voter),
            })
        })
}
