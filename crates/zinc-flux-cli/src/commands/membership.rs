//! `node drain`, `activate`, `remove`, `check-restart` and `plan-restart`.

use std::num::NonZeroU32;

use anyhow::{Result, ensure};
use zinc_flux_api::{CheckResult, NodeState};

use crate::arguments::{Connection, NodeArguments};
use crate::connection::ProgressTimer;
use crate::failure::Failure;
use crate::output::{print_json, print_line, start_progress_bar};

pub async fn set_node_state(
    NodeArguments { node, connection }: &NodeArguments,
    state: NodeState,
) -> Result<()> {
    let client = connection.create_client()?;
    let mut progress = client.set_node_state(*node, state).await?;
    ensure!(
        progress.state != NodeState::Removed || state == NodeState::Removed,
        "node {node} is removed; `zinc-flux node activate {node}` admits it again"
    );
    let initial_replica_count = progress.replica_count;
    let bar = start_progress_bar("Moving replicas", Some(initial_replica_count as usize));
    let mut timer = ProgressTimer::new(connection.timeout);
    while progress.state != state || (state == NodeState::Draining && progress.replica_count > 0) {
        bar.set_position(
            initial_replica_count
                .saturating_sub(progress.replica_count)
                .into(),
        );
        timer
            .wait_for_next_poll(progress.replica_count as usize, "replicas on the node")
            .await?;
        progress = client.set_node_state(*node, state).await?;
    }
    drop(bar);
    print_line(match state {
        NodeState::Active => format!("Node {node} may hold replicas."),
        NodeState::Draining => format!("Node {node} holds no replica."),
        NodeState::Removed => format!(
            "Node {node} is removed, and its peers refuse it. Stop its process and delete its data."
        ),
    })
}

pub async fn check_restart(
    NodeArguments { node, connection }: &NodeArguments,
    permits_pause: bool,
    is_dry_run: bool,
) -> Result<()> {
    let client = connection.create_client()?;
    let CheckResult {
        mut blockers,
        mut pauses,
    } = match (is_dry_run, permits_pause) {
        (true, _) => client.preview_restart_check(*node).await?,
        (false, true) => client.get_restart_check(*node).await?,
        (false, false) => CheckResult {
            blockers: client.check_restart(*node).await?,
            pauses: Vec::new(),
        },
    };
    if !permits_pause {
        blockers.append(&mut pauses);
    }
    if blockers.is_empty() {
        return print_line(if pauses.is_empty() {
            format!("Node {node} is safe to restart.")
        } else {
            format!(
                "Node {node} is safe to restart, with a pause:\n  {}",
                pauses.join("\n  ")
            )
        });
    }
    Err(Failure::CheckFailed(format!(
        "node {node} is not safe to restart:\n  {}",
        blockers.join("\n  ")
    ))
    .into())
}

pub async fn print_restart_plan(
    connection: &Connection,
    max_batch_size: Option<NonZeroU32>,
    is_json: bool,
) -> Result<()> {
    let plan = connection
        .create_client()?
        .plan_restart(max_batch_size)
        .await?;
    if is_json {
        return print_json(&plan);
    }
    (plan.batches.iter()).try_for_each(|nodes| {
        print_line(Vec::from_iter(nodes.iter().map(u32::to_string)).join(" "))
    })
}
