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

/// Fails if the cluster rejects `command` as invalid. With `may_shed`, it ends when the client
/// sheds the command, unless an earlier attempt may have been executed.
pub async fn submit_command(
    client: &Client,
    command: &api::Command,
    retry_delay: Duration,
    mut may_shed: bool,
) -> anyhow::Result<Reply> {
    loop {
        let error = match client.execute_command(command).await {
            Ok(result) => return Ok(Ok(result)),
            Err(ClientError::OutcomeUnknown { cause, .. }) => {
                may_shed = false;
                *cause
            }
            Err(error) if may_shed && error.is_shed() => return Ok(Err(error)),
            Err(error) => {
                may_shed = false;
                error
            }
        };
        match error.get_status() {
            Some(409 | 410) => return Ok(Err(error)),
            // The key is ahead of a leader whose wall clock has stepped back.
            Some(400) => {}
            _ if error.is_shed() || error.is_retryable() => {}
            _ => bail!(
                "command {} in region {}: {error}",
                command.key,
                command.region
            ),
        }
        sleep(retry_delay).await;
    }
}
