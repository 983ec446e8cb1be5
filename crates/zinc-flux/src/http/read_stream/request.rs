//! Executes one request of a read stream, and encodes its replies.

use zinc_flux_api::binary::{self, ReadTarget};
use zinc_flux_api::{AccountKey, StreamReply};
use zinc_flux_cluster::{Read, ReadResult, RegionRequest, RegionResponse};
use zinc_flux_ledger::AccountId;

use super::queues::{IndexedRead, QueueId, estimate_read_bytes};
use crate::http::accounts::{
    create_absent_entry_error, encode_account, encode_entry, read_account, read_account_entry,
};
use crate::http::problem::{ApiError, ApiResult, expect_response};
use crate::http::session::Session;

pub(super) struct RequestOutcome {
    pub id: QueueId,
    /// The messages for the reads that are answered.
    pub replies: Vec<u8>,
    /// The sum of their [`estimate_read_bytes`].
    pub answered_bytes: usize,
    pub unanswered_reads: Vec<IndexedRead>,
    /// The reads whose account the region lacks.
    pub lookups: Vec<IndexedRead>,
    /// Why the region has answered none.
    pub error: Option<ApiError>,
}

pub(super) fn push_problem(indexes: Vec<u64>, error: ApiError, output: &mut Vec<u8>) {
    let reply = StreamReply {
        indexes,
        problem: Some(error.0),
        ..StreamReply::default()
    };
    binary::encode_reply(&reply, output);
}

pub(super) async fn execute_request(
    mut session: Session,
    id: QueueId,
    reads: Vec<IndexedRead>,
) -> RequestOutcome {
    let mut outcome = RequestOutcome {
        id,
        replies: Vec::new(),
        answered_bytes: 0,
        unanswered_reads: Vec::new(),
        lookups: Vec::new(),
        error: None,
    };
    let results = match id.is_lookup {
        true => Ok(Vec::new()),
        false => read_batch(&session, id.region, &reads).await,
    };
    let mut results = (results.map_err(|error| outcome.error = Some(error)))
        .unwrap_or_default()
        .into_iter();
    for (index, target) in reads {
        let output = &mut outcome.replies;
        let result = match (results.next(), &target) {
            (None, _) if id.is_lookup => {
                look_up_target(&mut session, id.region, index, &target, output).await
            }
            (None, _) => {
                outcome.unanswered_reads.push((index, target));
                continue;
            }
            (Some(ReadResult::Account(account)), _) => {
                (encode_account(&mut session, id.region, None, &account).await)
                    .map(|account| binary::encode_account_reply(index, &account, output))
            }
            (Some(ReadResult::State(entry)), ReadTarget::State(account, key)) => entry
                .map(|entry| binary::encode_entry_reply(index, &encode_entry(entry), output))
                .ok_or_else(|| create_absent_entry_error(id.region, *account, key)),
            (Some(_), _) => {
                outcome.lookups.push((index, target));
                continue;
            }
        };
        if let Err(error) = result {
            push_problem(vec![index], error, output);
        }
        outcome.answered_bytes += estimate_read_bytes(&target);
    }
    outcome
}

/// Returns the results of the first of `reads`.
async fn read_batch(
    session: &Session,
    region: u32,
    reads: &[IndexedRead],
) -> ApiResult<Vec<ReadResult>> {
    let get_id = |account: AccountKey| AccountId(account.0);
    let reads = reads.iter().map(|(_, target)| match target {
        ReadTarget::Account(account) => Read::Account(get_id(*account)),
        ReadTarget::State(account, key) => Read::State(account.map(get_id), key.clone()),
    });
    let request = RegionRequest::ReadBatch(reads.collect());
    expect_response!(RegionResponse::Reads(results) = session.call_region(region, request).await?);
    Ok(results)
}

/// Reads as plain HTTP does, whose 404 names the region of the account.
async fn look_up_target(
    session: &mut Session,
    region: u32,
    index: u64,
    target: &ReadTarget,
    output: &mut Vec<u8>,
) -> ApiResult<()> {
    match *target {
        ReadTarget::Account(account) => {
            let account = read_account(session, region, account).await?;
            let account = encode_account(session, region, None, &account).await?;
            binary::encode_account_reply(index, &account, output);
        }
        ReadTarget::State(account, ref key) => {
            let account = account.ok_or_else(|| create_absent_entry_error(region, None, key))?;
            let entry = read_account_entry(session, region, account, key).await?;
            binary::encode_entry_reply(index, &entry, output);
        }
    }
    Ok(())
}
