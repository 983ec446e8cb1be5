//! Moves a shard of the account registry that lost a node before its group existed.
//!
//! Invariant: a new attempt starts above the terms of the earlier ones, and every node whose view
//! lets a shard serve has deleted its replicas of those. An abandoned group therefore serves nothing.

use super::shards::{find_new_shard, place_shards};
use super::state::DirectoryCommand;
use super::topology::is_usable;
use crate::control::creation::SUPERSEDING_TERM_INCREMENT;
use crate::control::observations::Observations;
use crate::message::{ClusterView, ShardId};

/// Exceeds the terms of one attempt, whose group is created again if its first voter loses its disk.
const TERM_COUNT_PER_ATTEMPT: u64 = 16 * SUPERSEDING_TERM_INCREMENT;

/// Returns the command that confirms a shard whose latest attempt has created its group.
pub(super) fn plan_confirmation(
    view: &ClusterView,
    observations: &Observations,
) -> Option<DirectoryCommand> {
    let shard = find_new_shard(view, observations)?;
    let report = observations.get_group_report(shard.get_group())?;
    (report.term >= view.removals.get_first_term(shard.get_group()))
        .then_some(DirectoryCommand::ConfirmShard(shard))
}

/// Returns the command that begins another attempt for a shard with a node that is not usable.
pub(super) fn plan_attempt(
    view: &ClusterView,
    observations: &Observations,
) -> Option<DirectoryCommand> {
    let (ShardId(index), _) = view.iter_shards().find(|(_, placement)| {
        !placement.is_created
            && !(placement.nodes.iter()).all(|&node| is_usable(view, observations, node))
    })?;
    let mut placements = place_shards(view, observations, view.shards.len() as u32)?;
    let shard = ShardId(index);
    Some(DirectoryCommand::MoveUncreatedShard {
        shard,
        nodes: placements.swap_remove(index as usize),
        first_term: view.removals.get_first_term(shard.get_group()) + TERM_COUNT_PER_ATTEMPT,
    })
}
