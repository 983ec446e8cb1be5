//! Sends one command until its outcome is final.

use std::time::Duration;

use anyhow::bail;
use tokio::time::sleep;
use zinc_flux_client::{Client, ClientError, api};
use zinc_flux_workload::history::ReplyOutcome;

/// A final reply: the result, the problem with status 409 or 410, or the error of a shed command.
pub type Reply = Result<api::CommandResult, ClientError>;

pub fn classify_reply(reply: &Reply) -> ReplyOutcome {
    match reply {
        Ok(_) => ReplyOutcome::Applied,
        Err(error) if error.get_status() == Some(409) => ReplyOutcome::Refused,
        Err(error) if error.is_shed() => ReplyOutcome::NotAdmitted,
        Err(_) => ReplyOutcome::Unknown,
    }
}

/// Returns `None` if the command with `key` must be sent again after this `reply`, and fails if the
/// cluster rejects it as invalid. `may_shed` becomes false once an attempt may have been executed.
#[inline]
pub fn find_final_reply(
    region: u32,
    key: api::CommandKey,
    reply: Reply,
    may_shed: &mut bool,
) -> anyhow::Result<Option<Reply>> {
    let error = match reply {
        Ok(result) => return Ok(Some(Ok(result))),
        Err(ClientError::OutcomeUnknown { cause, .. }) => *cause,
        Err(error) if *may_shed && error.is_shed() => return Ok(Some(Err(error))),
        Err(error) => error,
    };
    *may_shed = false;
    match error.get_status() {
        Some(409 | 410) => Ok(Some(Err(error))),
        // The key is ahead of a leader whose wall clock has stepped back.
        Some(400) => Ok(None),
        _ if error.is_shed() || error.is_retryable() => Ok(None),
        _ => bail!("command {key} in region {region}: {error}"),
    }
}

/// Repeats `command` until it has a final reply, also if it is shed.
pub async fn submit_command(
    client: &Client,
    command: &api::Command,
    retry_delay: Duration,
) -> anyhow::Result<Reply> {
    loop {
        let reply = client.execute_command(command).await;
        if let Some(reply) = find_final_reply(command.region, command.key, reply, &mut false)? {
            return Ok(reply);
        }
        sleep(retry_delay).await;
    }
}
