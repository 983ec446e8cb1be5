//! `status`.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use zinc_flux_api::{
    ClusterProblem, ClusterStatus, GroupState, NodeState, NodeStatus, RegionStatus, Severity,
    WakeLevel,
};
use zinc_flux_client::NodeReachability;

use super::audit::describe_audit;
use crate::arguments::ReportArguments;
use crate::output::{
    escape_control_characters, format_ids, format_list, print_json, print_line, print_table,
};

const MAX_LISTED_PROBLEM_COUNT: usize = 50;
const LISTED_REGION_COUNT: usize = 5;

/// What direct requests found out about the nodes that do not report.
type Probes = BTreeMap<u32, NodeReachability>;

pub async fn print_status(arguments: &ReportArguments) -> Result<()> {
    let client = arguments.connection.create_client()?;
    let status = client.get_status().await?;
    if arguments.json {
        return print_json(&status);
    }
    let probes = client.probe_silent_nodes(&status).await;
    print_overview(&status)?;
    print_nodes(&status, &probes)?;
    print_hosts(&status)?;
    print_busiest_regions(&status)?;
    let mut problems = list_probe_problems(&status, &probes);
    problems.extend(status.problems);
    print_problems("Problems", &problems)?;
    match &status.hints[..] {
        [] => Ok(()),
        hints => print_problems("Hints", hints),
    }
}

fn print_problems(title: &str, problems: &[ClusterProblem]) -> Result<()> {
    print_line(format!("\n{title}: {}", problems.len()))?;
    for problem in problems.iter().take(MAX_LISTED_PROBLEM_COUNT) {
        print_line(format!("  {}", describe_problem(problem)))?;
    }
    if problems.len() > MAX_LISTED_PROBLEM_COUNT {
        print_line("  --json lists the others.")?;
    }
    Ok(())
}

fn print_overview(status: &ClusterStatus) -> Result<()> {
    let Some(world) = &status.world else {
        // The problems say whether other nodes may hold one.
        return print_line("World: none on this node\n");
    };
    let creation_notice = if world.is_running {
        ""
    } else {
        "; its creation is incomplete"
    };
    let zone_line = match status.tolerates_zone_loss {
        Some(true) => "Zones:       the loss of any one rack is tolerated\n",
        Some(false) => "Zones:       the loss of a rack is NOT tolerated now\n",
        None => "",
    };
    let archive_line = status
        .archive
        .as_ref()
        .map(describe_archive)
        .unwrap_or_default();
    let wake_line = describe_wake_levels(&status.regions);
    let directory = &status.directory;
    print_line(format!(
        "World:       \"{}\", ID {}{creation_notice}\n\
         Quantities:  {}\n\
         Regions:     {} ({})\n\
         {wake_line}\
         Directory:   leader {}, replicas {}\n\
         Version:     release {}, format {}\n\
         {zone_line}\
         {archive_line}\
         Last audit:  {}\n",
        escape_control_characters(&world.name),
        world.id,
        format_list(world.quantities.iter().map(|quantity| &quantity.name)),
        world.region_count,
        summarize_rates(&status.regions),
        format_list(directory.leader),
        format_list(&directory.replicas),
        escape_control_characters(&format_list(status.list_releases())),
        format_list(status.get_active_format_version()),
        describe_last_audit(status)
    ))
}

/// Counts the regions at each rate, and those that do not achieve theirs.
fn summarize_rates(regions: &[RegionStatus]) -> String {
    let mut regions: Vec<_> = regions.iter().collect();
    regions.sort_by(|first, second| second.tick_hz.total_cmp(&first.tick_hz));
    let mut counts: Vec<(String, usize)> = Vec::new();
    for region in regions {
        let label = match region.group.state {
            _ if region.is_overloaded => format!("below {} Hz", region.tick_hz),
            _ if region.lacks_host => "without a host".to_owned(),
            GroupState::Serving => format!("at {} Hz", region.tick_hz),
            state => state.as_str().to_owned(),
        };
        match counts.iter_mut().rfind(|(other, _)| *other == label) {
            Some((_, count)) => *count += 1,
            None => counts.push((label, 1)),
        }
    }
    let parts = counts
        .iter()
        .map(|(label, count)| format!("{count} {label}"));
    parts.collect::<Vec<_>>().join(", ")
}

/// Counts the regions at each wake level, if any has wake rates.
fn describe_wake_levels(regions: &[RegionStatus]) -> String {
    let levels = Vec::from_iter(regions.iter().filter_map(|region| Some(region.wake?.level)));
    if levels.is_empty() {
        return String::new();
    }
    let counts = [
        WakeLevel::Occupied,
        WakeLevel::Neighboring,
        WakeLevel::Empty,
    ]
    .map(|level| {
        let count = levels.iter().filter(|&&other| other == level).count();
        format!("{count} {}", level.as_str())
    });
    format!("Wake levels: {}\n", counts.join(", "))
}

fn describe_archive(archive: &zinc_flux_api::ArchiveStatus) -> String {
    let recovery_point = match archive.recovery_point_unix_ms {
        Some(_) => "recovery point",
        None => "no recovery point; started",
    };
    format!(
        "Archive:     {recovery_point} {} s ago, {} gaps, {} bytes of history pending\n",
        archive.age_s, archive.gap_count, archive.retained_bytes
    )
}

fn describe_last_audit(status: &ClusterStatus) -> String {
    let Some(audit) = &status.last_audit else {
        let is_known = status.directory.state == GroupState::Serving;
        return if is_known { "-" } else { "unknown" }.to_owned();
    };
    let audit_time = UNIX_EPOCH + Duration::from_millis(audit.unix_time_ms);
    let age = SystemTime::now().duration_since(audit_time);
    let age_s = age.unwrap_or_default().as_secs();
    format!("{}, {age_s} s ago", describe_audit(audit))
}

fn print_nodes(status: &ClusterStatus, probes: &Probes) -> Result<()> {
    let rows = status.nodes.iter().map(|node| {
        let led_regions = status
            .regions
            .iter()
            .filter(|region| region.group.leader == Some(node.id));
        [
            node.id.to_string(),
            describe_node_state(node, probes).to_owned(),
            node.http_url.clone(),
            format_list(node.is_live.then(|| format_percent(node.tick_load))),
            format_list(node.is_live.then_some(node.replica_count)),
            format_ids(led_regions.map(|region| region.id)),
        ]
    });
    let header = [
        "NODE",
        "STATE",
        "URL",
        "TICK LOAD",
        "REPLICAS",
        "LEADS REGIONS",
    ];
    print_table(&header, rows)
}

fn print_hosts(status: &ClusterStatus) -> Result<()> {
    let Some(hosts) = &status.hosts else {
        return Ok(());
    };
    if hosts.is_empty() {
        return print_line("\nNo remote host is connected.");
    }
    let mut regions_by_host = BTreeMap::<_, Vec<_>>::new();
    for region in &status.regions {
        (regions_by_host.entry(region.host.as_ref()).or_default()).push(region.id);
    }
    let rows = hosts.iter().map(|host| {
        let state = match host {
            _ if host.is_draining => "draining",
            _ if host.is_overloaded => "overloaded",
            _ => "ready",
        };
        [
            host.name.clone(),
            state.to_owned(),
            host.build.clone(),
            format_list(&host.zone),
            format_percent(host.tick_load),
            format_ids(regions_by_host.remove(&Some(&host.id)).unwrap_or_default()),
        ]
    });
    print_line("")?;
    print_table(
        &[
            "HOST",
            "STATE",
            "BUILD",
            "ZONE",
            "TICK LOAD",
            "RUNS REGIONS",
        ],
        rows,
    )
}

fn describe_node_state(node: &NodeStatus, probes: &Probes) -> &'static str {
    match (probes.get(&node.id), node.state) {
        (Some(NodeReachability::Stopped), _) => "down",
        (Some(NodeReachability::Running), _) => "partitioned",
        (Some(NodeReachability::Silent), _) => "unreachable",
        (None, NodeState::Draining) => "draining",
        (None, NodeState::Removed) => "removed",
        (None, NodeState::Active) if !node.is_ready => "not ready",
        (None, NodeState::Active) if node.is_overloaded => "overloaded",
        (None, NodeState::Active) => "ready",
    }
}

/// Lists the overloaded regions with the highest load.
fn print_busiest_regions(status: &ClusterStatus) -> Result<()> {
    let mut regions: Vec<_> = (status.regions.iter())
        .filter(|region| region.is_overloaded)
        .collect();
    if regions.is_empty() {
        return Ok(());
    }
    regions.sort_by(|first, second| second.tick_load.total_cmp(&first.tick_load));
    let rows = regions.iter().take(LISTED_REGION_COUNT).map(|region| {
        [
            region.id.to_string(),
            format_list(region.group.leader),
            region.tick_hz.to_string(),
            format_achieved_rate(region),
            format_percent(region.tick_load),
        ]
    });
    print_line("")?;
    let header = [
        "OVERLOADED REGION",
        "LEADER",
        "HZ",
        "ACHIEVED HZ",
        "TICK LOAD",
    ];
    print_table(&header, rows)
}

/// Returns what this command knows and the observer cannot.
fn list_probe_problems(status: &ClusterStatus, probes: &Probes) -> Vec<ClusterProblem> {
    let list_nodes = |expected| -> Vec<u32> {
        let probes = probes.iter().filter(|&(_, &actual)| actual == expected);
        probes.map(|(&node, _)| node).collect()
    };
    let (running_nodes, stopped_nodes) = (
        list_nodes(NodeReachability::Running),
        list_nodes(NodeReachability::Stopped),
    );
    let (nodes, message) = if !running_nodes.is_empty() {
        let message =
            "running, but starting or partitioned; check the peer port and the node's log";
        (running_nodes, message)
    } else if status.is_partial && !probes.is_empty() && stopped_nodes.len() == probes.len() {
        let message = "stopped, so their groups have no quorum; unless they return, run `zinc-flux salvage --dry-run`";
        (stopped_nodes, message)
    } else {
        return Vec::new();
    };
    vec![ClusterProblem {
        nodes,
        ..ClusterProblem::new(Severity::Critical, message)
    }]
}

fn describe_problem(problem: &ClusterProblem) -> String {
    let links = (problem.links.iter()).map(|[region, peer]| format!("{region}->{peer}"));
    let subjects = [
        (
            "node",
            problem.nodes.len(),
            format_ids(problem.nodes.iter().copied()),
        ),
        (
            "region",
            problem.regions.len(),
            format_ids(problem.regions.iter().copied()),
        ),
        ("group", problem.groups.len(), format_list(&problem.groups)),
        ("link", problem.links.len(), format_list(links)),
    ];
    let subjects = subjects
        .into_iter()
        .filter_map(|(noun, count, list)| match count {
            0 => None,
            1 => Some(format!("{noun} {list}")),
            _ => Some(format!("{noun}s {list}")),
        });
    let message = escape_control_characters(&problem.message);
    match Vec::from_iter(subjects).join("; ").as_str() {
        "" => message,
        subjects => format!("{subjects}: {message}"),
    }
}

pub fn format_achieved_rate(region: &RegionStatus) -> String {
    format_list(region.achieved_tick_hz.map(|hz| match hz {
        _ if hz == region.tick_hz => hz.to_string(),
        1.0.. => format!("{hz:.1}"),
        _ => format!("{hz:.4}"),
    }))
}

pub fn format_percent(fraction: f64) -> String {
    format!("{:.1}%", fraction * 100.0)
}
