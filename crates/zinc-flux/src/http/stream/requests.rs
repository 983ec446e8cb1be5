//! Turns batches into requests, and their results into replies.
//!
//! Invariant: in a large batch, no command waits for another one's account. Those that are likely to
//! need a lookup get requests of their own. The others skip lookups, and the few of them that need one
//! after all are submitted again.

use std::sync::Arc;

use zinc_flux_api::{LeaderHint, StreamReply};
use zinc_flux_cluster::control::ClusterView;
use zinc_flux_cluster::{
    GroupId, NodeCore, RegionRequest, RegionResponse, Request, RequestError, RequestResult,
    Response,
};
use zinc_flux_ledger::{Command, CommandBatch, CommandError, CommandReply, Operation, RegionId};

use super::batches::AddressedBatch;
use super::replies::{ReplyAddresses, ReplyQueue};
use crate::driver::ResponseCallback;
use crate::handle::FlushMode;
use crate::http::endpoints::commands::encode_reply;
use crate::http::problem::{ApiResult, expect_response};
use crate::http::registry::Registry;

/// A leader executes a batch in one step, and creating an account takes ten times as long as a move.
const MAX_SLOW_BATCH_LENGTH: usize = 144;
/// The acceptances of one slow batch share at most this many requests.
const MAX_ACCEPTANCE_BATCH_COUNT: usize = 16;
/// In a smaller batch, a lookup delays few other commands, and a second submission would cost a commit.
const MIN_LARGE_BATCH_LENGTH: usize = 16;

type CommandResults = Vec<Result<CommandReply, CommandError>>;

pub(super) fn create_requests(
    replies: &Arc<ReplyQueue>,
    core: &NodeCore,
    mut batches: Vec<AddressedBatch>,
) -> Vec<(Request, ResponseCallback)> {
    let (mut slow_batches, mut acceptance_batches) = (Vec::new(), Vec::new());
    for batch in &mut batches {
        let leader = core.get_leader_hint(GroupId(batch.region));
        batch.is_forwarded = leader != Some(replies.server.node.get_config().node_id);
        let indexes = core.list_slow_commands(RegionId(batch.region), &batch.commands);
        let is_large = batch.commands.len() >= indexes.len() + MIN_LARGE_BATCH_LENGTH;
        let (start, is_slow) = (slow_batches.len(), indexes.len() == batch.commands.len());
        split_off_slow_batches(batch, &indexes, &mut slow_batches);
        for slow_batch in (slow_batches[start..].iter_mut()).chain(is_slow.then_some(&mut *batch)) {
            acceptance_batches.extend(split_off_acceptances(slow_batch));
        }
        if is_large {
            batch.commands.skip_lookups();
        }
    }
    (batches
        .into_iter()
        .chain(slow_batches)
        .chain(acceptance_batches))
    .map(|batch| {
        create_request(
            replies.clone(),
            batch,
            core.get_cluster_view().clone(),
            None,
        )
    })
    .collect()
}

/// Moves the commands at the ascending `indexes` to `slow_batches`, but leaves `batch` at least one.
fn split_off_slow_batches(
    batch: &mut AddressedBatch,
    indexes: &[usize],
    slow_batches: &mut Vec<AddressedBatch>,
) {
    // Removing the last commands first leaves the indexes of the others valid.
    let (start, chunks) = (
        slow_batches.len(),
        indexes.chunks(MAX_SLOW_BATCH_LENGTH).rev(),
    );
    slow_batches.extend(chunks.filter_map(|chunk| batch.split_off_commands(chunk)));
    slow_batches[start..].reverse();
}

/// Moves the acceptances of the slow `batch` into small batches. Each may wait for its offer much longer
/// than the other commands do for the registry.
fn split_off_acceptances(batch: &mut AddressedBatch) -> Vec<AddressedBatch> {
    let is_acceptance = |command: &Command| {
        (command.operations.iter())
            .any(|operation| matches!(operation, Operation::AcceptOffer { .. }))
    };
    if !(batch.commands.get_general_commands().iter()).any(is_acceptance) {
        return Vec::new();
    }
    let commands = batch.commands.list_commands().enumerate();
    let indexes = Vec::from_iter(
        commands.filter_map(|(index, command)| is_acceptance(&command).then_some(index)),
    );
    let mut all_acceptances = batch.split_off_commands(&indexes);
    let acceptances = all_acceptances.as_mut().unwrap_or(batch);
    let positions = Vec::from_iter(0..indexes.len());
    let chunks = positions.chunks(indexes.len().div_ceil(MAX_ACCEPTANCE_BATCH_COUNT));
    let batches = Vec::from_iter(
        chunks
            .rev()
            .filter_map(|chunk| acceptances.split_off_commands(chunk)),
    );
    Vec::from_iter(all_acceptances.into_iter().chain(batches.into_iter().rev()))
}

fn take_command_results(result: RequestResult) -> ApiResult<CommandResults> {
    expect_response!(Response::Region(RegionResponse::Commands(results)) = result?);
    Ok(results)
}

/// Removes the commands that need a lookup from `results` and `addresses`, and submits them again.
fn resubmit_unresolved_commands(
    replies: &Arc<ReplyQueue>,
    (region, commands): (u32, Arc<CommandBatch>),
    addresses: &mut ReplyAddresses,
    results: &mut CommandResults,
) {
    let is_unresolved = |result: &_| matches!(result, Err(CommandError::AccountUnresolved { .. }));
    let positions =
        Vec::from_iter((0..results.len()).filter(|&position| is_unresolved(&results[position])));
    let Some(Err(error)) = positions.first().map(|&position| &results[position]) else {
        return;
    };
    let error = error.clone();
    results.retain(|result| !is_unresolved(result));
    let mut batch = AddressedBatch {
        region,
        commands: Arc::unwrap_or_clone(commands).split_off_commands(&positions),
        addresses: addresses.split_off_addresses(&positions),
        is_forwarded: false,
    };
    let mut batches = Vec::new();
    split_off_slow_batches(
        &mut batch,
        &Vec::from_iter(0..positions.len()),
        &mut batches,
    );
    (replies.server.node).build_and_enqueue_requests(FlushMode::Delegated, |core| {
        Vec::from_iter([batch].into_iter().chain(batches).map(|batch| {
            let view = core.get_cluster_view().clone();
            create_request(replies.clone(), batch, view, Some(error.clone()))
        }))
    });
}

/// `first_error` is present in the second submission of the commands.
fn create_request(
    replies: Arc<ReplyQueue>,
    batch: AddressedBatch,
    view: Arc<ClusterView>,
    first_error: Option<CommandError>,
) -> (Request, ResponseCallback) {
    let (mut addresses, commands) = (batch.addresses, Arc::new(batch.commands));
    // The callback's reference also frees the commands outside the node's lock.
    let request = RegionRequest::ExecuteBatch(commands.clone());
    let callback = move |result: RequestResult| {
        // `NotAdmitted` would claim that no copy of the first submission can run either.
        if let (Err(RequestError::NotAdmitted { .. }), Some(error)) = (&result, first_error) {
            let cause = format!("the node is overloaded, and a first attempt failed: {error}");
            return replies
                .send_common_result(&addresses, Err(CommandError::Unavailable { cause }.into()));
        }
        let hint = (batch.is_forwarded && result.is_ok()).then(|| StreamReply {
            leader: (replies.server.find_leader_url(&view, batch.region)).map(|url| LeaderHint {
                region: batch.region,
                url: url.into(),
            }),
            ..StreamReply::default()
        });
        let mut results = match take_command_results(result) {
            Ok(results) => results,
            Err(error) => return replies.send_common_result(&addresses, Err(error)),
        };
        if commands.skips_lookups() && results.len() == commands.len() {
            resubmit_unresolved_commands(
                &replies,
                (batch.region, commands),
                &mut addresses,
                &mut results,
            );
        }
        let repeats_result = |position: usize| match results.get(position - 1..=position) {
            Some([Ok(previous), Ok(reply)]) => {
                previous.tick == reply.tick && previous.outcome == reply.outcome
            }
            Some([previous_result, result]) => previous_result == result,
            _ => false,
        };
        replies.send_results(&addresses, hint.as_ref(), repeats_result, |position| {
            expect_response!(Some(result) = results.get(position));
            encode_reply(Registry(view.get_quantities()), result.clone()?)
        });
    };
    (
        Request::Region(RegionId(batch.region), request),
        Box::new(callback),
    )
}
