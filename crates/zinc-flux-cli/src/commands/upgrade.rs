//! `upgrade status` and `upgrade finalize`.

use std::time::Duration;

use anyhow::Result;
use zinc_flux_api::UpgradeStatus;
use zinc_flux_client::{Client, ClientError};

use crate::arguments::{Connected, UpgradeCommand};
use crate::connection::ProgressTimer;
use crate::failure::{Failure, is_transient};
use crate::output::{format_ids, format_list, print_json, print_line, print_table};

pub async fn run_upgrade_command(
    Connected {
        command,
        connection,
    }: Connected<UpgradeCommand>,
) -> Result<()> {
    let client = connection.create_client()?;
    match command {
        UpgradeCommand::Status { json } => match (client.get_upgrade_status().await?, json) {
            (status, true) => print_json(&status),
            (status, false) => print_upgrade_status(&status),
        },
        UpgradeCommand::Finalize { json } => {
            match (finalize_upgrade(&client, connection.timeout).await?, json) {
                (status, true) => print_json(&status),
                (status, false) => print_line(describe_state(&status)),
            }
        }
    }
}

/// Returns once the data directory of every node that answers states the active format.
async fn finalize_upgrade(client: &Client, timeout: Duration) -> Result<UpgradeStatus> {
    let mut status = client.finalize_upgrade().await.map_err(classify_error)?;
    let mut timer = ProgressTimer::new(timeout);
    loop {
        let versions = status.nodes.iter().filter_map(|node| node.version.as_ref());
        let pending_count = (versions
            .filter(|version| version.format_version < status.active_format_version))
        .count();
        if pending_count == 0 {
            return Ok(status);
        }
        (timer.wait_for_next_poll(
            pending_count,
            "nodes that have not stored the activated format",
        ))
        .await?;
        status = client.get_upgrade_status().await?;
    }
}

fn classify_error(error: ClientError) -> anyhow::Error {
    match error.as_problem() {
        Some(problem) if problem.code == "conflict" => {
            Failure::CheckFailed(format!("the upgrade was not finalized: {}", problem.detail)).into()
        }
        _ if is_transient(&error) => Failure::Incomplete(format!(
            "the finalization may still take effect; roll no node back until a repetition succeeds or is refused: {error}"
        ))
        .into(),
        _ => error.into(),
    }
}

fn print_upgrade_status(status: &UpgradeStatus) -> Result<()> {
    let rows = status.nodes.iter().map(|node| {
        let version = node.version.as_ref();
        [
            node.id.to_string(),
            version
                .map_or("no answer", |version| &version.release)
                .to_owned(),
            format_list(version.map(|version| version.format_version)),
            format_list(version.map(|version| version.max_format_version)),
        ]
    });
    print_table(&["NODE", "RELEASE", "FORMAT", "SUPPORTS UP TO"], rows)?;
    print_line(format!("\n{}", describe_state(status)))
}

fn describe_state(status: &UpgradeStatus) -> String {
    let (active_version, target_version) =
        (status.active_format_version, status.target_format_version);
    let silent_nodes = status.nodes.iter().filter(|node| node.version.is_none());
    let silent_nodes = Vec::from_iter(silent_nodes.map(|node| node.id));
    let next_step = if !status.blockers.is_empty() {
        format!(
            "Format version {target_version} cannot be activated yet:\n  {}",
            status.blockers.join("\n  ")
        )
    } else if target_version > active_version {
        format!(
            "`zinc-flux upgrade finalize` activates format version {target_version}; until then the earlier release can return."
        )
    } else if silent_nodes.is_empty() {
        "No node supports a later one.".to_owned()
    } else {
        format!(
            "Nodes {} do not answer, and need a release that supports it. No other node supports a later one.",
            format_ids(silent_nodes)
        )
    };
    format!("Format version {active_version} is active. {next_step}")
}
