//! Which voters can commit, for the decisions of a release and of a salvage.

use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::membership::Membership;

/// The quorums of a replica's committed configuration and of the last one in its log. Other
/// replicas may have committed the latter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quorums {
    voter_sets: [Vec<Vec<NodeId>>; 2],
}

impl Quorums {
    pub(crate) fn new(committed: &Membership, latest: &Membership) -> Self {
        Self {
            voter_sets: [committed, latest].map(Membership::list_voter_sets),
        }
    }

    /// Whether the voters on `nodes` may have committed an entry without any other.
    pub fn can_commit_on(&self, nodes: &[NodeId]) -> bool {
        (self.voter_sets.iter()).any(|sets| has_majorities(sets, |node| nodes.contains(node)))
    }

    /// Whether the other voters are a quorum, whichever configuration is in effect.
    pub fn can_commit_without(&self, nodes: &[NodeId]) -> bool {
        (self.voter_sets.iter()).all(|sets| has_majorities(sets, |node| !nodes.contains(node)))
    }

    /// Whether the voters on `nodes` can elect a leader in the committed configuration.
    pub fn can_elect_on(&self, nodes: &[NodeId]) -> bool {
        has_majorities(&self.voter_sets[0], |node| nodes.contains(node))
    }

    /// Whether either configuration is a joint one.
    pub fn is_joint(&self) -> bool {
        self.voter_sets.iter().any(|sets| sets.len() > 1)
    }

    /// Whether the committed configuration is a joint one that follows two voters.
    pub fn has_two_outgoing_voters(&self) -> bool {
        self.voter_sets[0].get(1).is_some_and(|set| set.len() == 2)
    }

    /// Returns the node of the only voter from which the group is still growing, if any.
    pub fn find_first_voter(&self) -> Option<NodeId> {
        let oldest_set = self.voter_sets[1].last()?;
        (oldest_set.len() == 1).then(|| oldest_set[0])
    }

    /// Iterates over the nodes of all voters, with repetitions.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.voter_sets.iter().flatten().flatten().copied()
    }
}

fn has_majorities(sets: &[Vec<NodeId>], is_counted: impl Fn(&NodeId) -> bool) -> bool {
    (sets.iter()).all(|set| 2 * set.iter().filter(|node| is_counted(node)).count() > set.len())
}
