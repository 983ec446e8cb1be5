//! Lets two nodes confirm the roles of all the groups that one leads for the other, with one message.
//!
//! The last message about a role may be lost, and an idle group sends no other. Invariant: each digest
//! is the XOR of the hashes of its roles, so the follower's and the leader's differ only if a role does.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::message::{ROLE_BUCKET_COUNT, RoleDigest};
use crate::replica::Roles;
use crate::{GroupId, NodeId};

/// A set of buckets, with one bit for each.
pub(super) type BucketMask = u32;

pub(super) fn get_bucket(group: GroupId) -> usize {
    group.0 as usize % ROLE_BUCKET_COUNT
}

/// By peer, the digests that are not zero.
#[derive(Debug, Default, PartialEq)]
pub(super) struct RoleDigests {
    /// Of this node's followers whose leader is on the peer.
    followed: FxHashMap<NodeId, RoleDigest>,
    /// Of the peer's followers whose leader is on this node.
    led: FxHashMap<NodeId, RoleDigest>,
}

impl RoleDigests {
    /// Adds `roles` if they are absent, and otherwise removes them.
    pub fn toggle_roles(&mut self, group: GroupId, roles: &Roles) {
        let digests = match roles.is_leader {
            true => &mut self.led,
            false => &mut self.followed,
        };
        for follower in &roles.followers {
            let readiness = follower.readiness as u8;
            let role = (group, roles.term, roles.membership_id, readiness);
            // The random replica ID keeps the same change in two groups from cancelling out.
            let hash = FxBuildHasher.hash_one((follower.replica, role));
            let digest = digests.entry(follower.peer).or_default();
            digest[get_bucket(group)] ^= hash;
            if *digest == RoleDigest::default() {
                digests.remove(&follower.peer);
            }
        }
    }

    /// Returns the digest for each node that leads a group of this one, in order of node ID.
    pub fn list_followed_digests(&self) -> Vec<(NodeId, RoleDigest)> {
        let mut digests = Vec::from_iter(self.followed.iter().map(|(&node, &value)| (node, value)));
        digests.sort_unstable_by_key(|&(node, _)| node);
        digests
    }

    /// Returns the buckets in which `digest`, from `follower`, differs from this node's.
    pub fn find_mismatches(&self, follower: NodeId, digest: &RoleDigest) -> BucketMask {
        let expected = self.led.get(&follower).copied().unwrap_or_default();
        (0..ROLE_BUCKET_COUNT)
            .filter(|&bucket| digest[bucket] != expected[bucket])
            .fold(0, |mask, bucket| mask | 1 << bucket)
    }
}
