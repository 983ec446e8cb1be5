//! `status`.

use anyhow::Result;
use zinc_flux_api::{ClusterStatus, GroupStatus, NodeState, NodeStatus};

use super::audit::describe_audit;
use crate::arguments::ReportArguments;
use crate::output::{format_list, print_json, print_line, print_table};

const MAX_LISTED_PROBLEM_COUNT: usize = 50;

pub async fn print_status(arguments: &ReportArguments) -> Result<()> {
    let status = arguments.connection.create_client()?.get_status().await?;
    if arguments.json {
        return print_json(&status);
    }
    print_overview(&status)?;
    let rows = status.nodes.iter().map(|node| {
        let led_regions = status
            .regions
            .iter()
            .filter(|region| region.group.leader == Some(node.id));
        [
            node.id.to_string(),
            describe_node_state(node).to_owned(),
            node.http_url.clone(),
            format!("{:.1}%", node.tick_load * 100.0),
            node.replica_count.to_string(),
            format_list(led_regions.map(|region| region.id)),
        ]
    });
    print_table(
        &[
            "NODE",
            "STATE",
            "URL",
            "TICK LOAD",
            "REPLICAS",
            "LEADS REGIONS",
        ],
        rows,
    )?;
    let problems = list_problems(&status);
    print_line(format!("\nProblems: {}", problems.len()))?;
    for problem in problems.iter().take(MAX_LISTED_PROBLEM_COUNT) {
        print_line(format!("  {problem}"))?;
    }
    if problems.len() > MAX_LISTED_PROBLEM_COUNT {
        print_line("  --json lists the others.")?;
    }
    Ok(())
}

fn print_overview(status: &ClusterStatus) -> Result<()> {
    let Some(world) = &status.world else {
        // The directory's `blocked_cause` says whether other nodes may hold one.
        return print_line("World: none on this node\n");
    };
    let mut rates: Vec<_> = status
        .regions
        .iter()
        .map(|region| region.tick_hz)
        .filter(|&hz| hz > 0.0)
        .collect();
    rates.sort_by(|first, second| second.total_cmp(first));
    let rate_counts: Vec<_> = rates
        .chunk_by(f64::eq)
        .map(|rates| format!("{} at {} Hz", rates.len(), rates[0]))
        .collect();
    let creation_notice = if world.is_running {
        ""
    } else {
        "; its creation is incomplete"
    };
    print_line(format!(
        "World:       {:?}, ID {}{creation_notice}",
        world.name, world.id
    ))?;
    print_line(format!(
        "Quantities:  {}",
        format_list(world.quantities.iter().map(|quantity| &quantity.name))
    ))?;
    print_line(format!(
        "Regions:     {} ({})",
        world.region_count,
        rate_counts.join(", ")
    ))?;
    let GroupStatus {
        leader, replicas, ..
    } = &status.directory;
    print_line(format!(
        "Directory:   leader {}, replicas {}",
        format_list(leader),
        format_list(replicas)
    ))?;
    print_line(format!(
        "Last audit:  {}\n",
        format_list(status.last_audit.iter().map(describe_audit))
    ))
}

fn describe_node_state(node: &NodeStatus) -> &'static str {
    match node.state {
        _ if !node.is_live => "down",
        NodeState::Draining => "draining",
        NodeState::Removed => "removed",
        NodeState::Active if node.is_ready => "ready",
        NodeState::Active => "not ready",
    }
}

/// Lists what needs an operator first, then what resolves by itself.
fn list_problems(status: &ClusterStatus) -> Vec<String> {
    let (mut blocking_problems, mut transient_problems) = (Vec::new(), Vec::new());
    let groups = status.regions.iter().map(|region| &region.group);
    let blocked_count = groups
        .filter(|group| group.leader.is_none() && group.healthy_replica_count < 2)
        .count();
    if blocked_count > 1 && status.world.as_ref().is_some_and(|world| world.is_running) {
        blocking_problems.push(format!(
            "{blocked_count} regions have no quorum; if a node's data cannot return, run `zinc-flux region recover all --dry-run`"
        ));
    }
    blocking_problems.extend(
        status
            .directory
            .blocked_cause
            .iter()
            .map(|cause| format!("directory: {cause}")),
    );
    let is_degraded = |group: &GroupStatus| {
        usize::from(group.healthy_replica_count) < group.target_replicas.len()
    };
    let degraded_regions: Vec<_> = status
        .regions
        .iter()
        .filter(|region| is_degraded(&region.group))
        .map(|region| region.id)
        .collect();
    if is_degraded(&status.directory) {
        transient_problems.push("directory: a replica is down or catching up".to_owned());
    }
    if !degraded_regions.is_empty() {
        transient_problems.push(format!(
            "regions {}: a replica is down or catching up",
            format_list(degraded_regions)
        ));
    }
    for region in &status.regions {
        blocking_problems.extend(
            region
                .group
                .blocked_cause
                .iter()
                .map(|cause| format!("region {}: {cause}", region.id)),
        );
        for link in &region.degraded_links {
            let problems = if link.is_halted {
                &mut blocking_problems
            } else {
                &mut transient_problems
            };
            problems.push(format!("link {}->{}: {}", region.id, link.peer, link.cause));
        }
    }
    [blocking_problems, transient_problems].concat()
}
