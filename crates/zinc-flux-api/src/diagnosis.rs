//! The problems that a status implies, for the command line and the dashboard.
//!
//! Invariant: a group in the state `unknown` is never reported as faulty.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    AuditVerdict, ClusterStatus, GroupState, GroupStatus, NodeStatus, RegionStatus, ShardStatus,
};

/// How urgent a [`ClusterProblem`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// A part of the world may be unavailable or not conserved.
    Critical,
    /// The world runs, with less speed or redundancy.
    Warning,
}

/// One cause, with everything that it affects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterProblem {
    /// How urgent the problem is.
    pub severity: Severity,
    /// The cause and its remedy, for operators.
    pub message: String,
    /// The affected nodes.
    pub nodes: Vec<u32>,
    /// The affected regions.
    pub regions: Vec<u32>,
    /// The affected links, each as a region and its peer.
    pub links: Vec<[u32; 2]>,
}

impl ClusterProblem {
    /// Returns a problem that names no node, region or link.
    pub fn new(severity: Severity, message: impl Into<String>) -> Self {
        Self {
            severity,
            message: message.into(),
            nodes: Vec::new(),
            regions: Vec::new(),
            links: Vec::new(),
        }
    }
}

impl ClusterStatus {
    /// Derives [`problems`](Self::problems) from the other fields.
    pub fn list_problems(&self) -> Vec<ClusterProblem> {
        let mut problems = Vec::new();
        if !self.world.as_ref().is_some_and(|world| world.is_running) {
            let causes = self.directory.blocked_cause.iter();
            problems.extend(causes.map(|cause| ClusterProblem::new(Severity::Critical, cause)));
            return problems;
        }
        problems.extend(self.iter_audit_problems());
        problems.extend(self.iter_node_problems());
        problems.extend(self.iter_clock_problems());
        problems.extend(find_group_problem("directory", &self.directory));
        problems.extend(self.iter_region_problems());
        problems.extend(
            self.iter_link_problems()
                .chain(self.iter_delivery_problems()),
        );
        problems.extend(self.registry.iter().flat_map(list_shard_problems));
        problems.sort_by_key(|problem| problem.severity);
        problems
    }

    fn iter_audit_problems(&self) -> impl Iterator<Item = ClusterProblem> {
        self.last_audit.iter().filter_map(|audit| {
            let (severity, finding) = match audit.verdict {
                AuditVerdict::Balanced => return None,
                AuditVerdict::Incomplete => (Severity::Warning, "is incomplete".to_owned()),
                AuditVerdict::Violation => (
                    Severity::Critical,
                    format!(
                        "has violation_count {}: {}",
                        audit.violation_count,
                        audit.violations.first()?
                    ),
                ),
            };
            let message = format!("the audit at epoch {} {finding}", audit.epoch);
            Some(ClusterProblem::new(severity, message))
        })
    }

    fn iter_node_problems(&self) -> impl Iterator<Item = ClusterProblem> {
        let select_nodes = |severity, message: String, predicate: fn(&&NodeStatus) -> bool| {
            let nodes: Vec<_> = (self.nodes.iter().filter(predicate))
                .map(|node| node.id)
                .collect();
            (!nodes.is_empty()).then(|| ClusterProblem {
                nodes,
                ..ClusterProblem::new(severity, message)
            })
        };
        let mut silence = format!("no report reaches node {}", self.observer);
        let mut severity = Severity::Warning;
        if self.is_partial {
            silence += ", which is in a minority; they are down, or it is partitioned from them";
            severity = Severity::Critical;
        }
        [
            select_nodes(severity, silence, |node| !node.is_live),
            select_nodes(Severity::Warning, "not ready".to_owned(), |node| {
                node.is_live && !node.is_ready
            }),
        ]
        .into_iter()
        .flatten()
    }

    fn iter_clock_problems(&self) -> impl Iterator<Item = ClusterProblem> {
        let nodes = self.nodes.iter().filter(|node| node.clock_offset_ms != 0);
        nodes.map(|node| {
            let offset_s = node.clock_offset_ms.unsigned_abs() / 1000;
            let direction = if node.clock_offset_ms > 0 {
                "ahead of"
            } else {
                "behind"
            };
            let message = format!("the wall clock is {offset_s} s {direction} those of its peers");
            ClusterProblem {
                nodes: vec![node.id],
                ..ClusterProblem::new(Severity::Warning, message)
            }
        })
    }

    fn iter_region_problems(&self) -> impl Iterator<Item = ClusterProblem> {
        let mut regions_by_cause: BTreeMap<_, Vec<&RegionStatus>> = BTreeMap::new();
        for region in &self.regions {
            let group = &region.group;
            let is_degraded = group.leader.is_some() && group.is_under_replicated();
            let causes = [
                summarize_state(group.state).map(|text| (get_severity(group.state), text, true)),
                (region.is_overloaded).then_some((Severity::Warning, OVERLOAD_MESSAGE, false)),
                is_degraded.then_some((Severity::Warning, describe_degradation(group), false)),
            ];
            for cause in causes.into_iter().flatten() {
                regions_by_cause.entry(cause).or_default().push(region);
            }
        }
        let causes = regions_by_cause.into_iter();
        causes.map(|((severity, summary, has_own_cause), regions)| {
            let message = match regions[..] {
                [region] if has_own_cause => region.group.blocked_cause.as_deref(),
                _ => None,
            };
            ClusterProblem {
                regions: regions.iter().map(|region| region.id).collect(),
                ..ClusterProblem::new(severity, message.unwrap_or(summary))
            }
        })
    }

    fn iter_delivery_problems(&self) -> impl Iterator<Item = ClusterProblem> {
        let mut regions_by_cause: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for region in self
            .regions
            .iter()
            .filter(|region| region.group.leader.is_some())
        {
            let accounts = region.undeliverable_accounts.iter().map(|account| {
                format!("assets are held for account {account}, which is closed, unreachable or cannot take them; create it or free the balance or key")
            });
            let receivers = (region.blocked_receivers.iter()).map(|receiver| {
                format!("deliveries wait for region {receiver}, which is unreachable or full")
            });
            for cause in accounts.chain(receivers) {
                regions_by_cause.entry(cause).or_default().push(region.id);
            }
        }
        (regions_by_cause.into_iter()).map(|(cause, regions)| ClusterProblem {
            regions,
            ..ClusterProblem::new(Severity::Warning, cause)
        })
    }

    fn iter_link_problems(&self) -> impl Iterator<Item = ClusterProblem> {
        let mut links_by_cause: BTreeMap<_, Vec<_>> = BTreeMap::new();
        // Without a leader, only a halt is certain to persist.
        for region in &self.regions {
            for link in &region.degraded_links {
                let severity = match (link.is_halted, region.group.leader) {
                    (true, _) => Severity::Critical,
                    (false, Some(_)) => Severity::Warning,
                    (false, None) => continue,
                };
                let links = links_by_cause.entry((severity, &link.cause)).or_default();
                links.push([region.id, link.peer]);
            }
        }
        (links_by_cause.into_iter()).map(|((severity, cause), links)| ClusterProblem {
            links,
            ..ClusterProblem::new(severity, cause)
        })
    }
}

fn find_group_problem(name: &str, group: &GroupStatus) -> Option<ClusterProblem> {
    let (severity, cause) = match &group.blocked_cause {
        Some(cause) => (get_severity(group.state), cause.as_str()),
        None if group.is_under_replicated() => (Severity::Warning, describe_degradation(group)),
        None => return None,
    };
    Some(ClusterProblem::new(severity, format!("{name}: {cause}")))
}

fn list_shard_problems(shard: &ShardStatus) -> Vec<ClusterProblem> {
    let name = format!("registry shard {}", shard.id);
    let mut problems = Vec::from_iter(find_group_problem(&name, &shard.group));
    let mut add_problem = |severity, regions: &[u32], message: String| {
        problems.push(ClusterProblem {
            regions: regions.to_vec(),
            ..ClusterProblem::new(severity, message)
        })
    };
    if !shard.is_complete && !shard.silent_regions.is_empty() {
        let message = format!("{name} creates and finds no account until it has read them");
        add_problem(Severity::Critical, &shard.silent_regions, message);
    }
    if shard.is_full {
        let message = format!(
            "{name} has {} IDs and refuses new ones; `zinc-flux account rebuild-registry` frees unused claims",
            shard.entry_count
        );
        add_problem(Severity::Critical, &[], message);
    }
    for duplicate in &shard.duplicates {
        let account = duplicate.account;
        let message = format!(
            "each holds its own account {account}; `zinc-flux account merge {account}` joins them"
        );
        add_problem(Severity::Warning, &duplicate.regions, message);
    }
    let unlisted_count = (shard.duplicate_count).saturating_sub(shard.duplicates.len() as u64);
    if unlisted_count > 0 {
        let message = format!("{name} has {unlisted_count} further IDs that name several accounts");
        add_problem(Severity::Warning, &[], message);
    }
    problems
}

fn describe_degradation(group: &GroupStatus) -> &'static str {
    if group.demoted_replica.is_some() {
        "a replica is demoted until it catches up or is replaced; the other two can restart, but both must run"
    } else {
        "a replica is down or catching up"
    }
}

const OVERLOAD_MESSAGE: &str = "overloaded: ticks run below 90% of the nominal rate";

fn get_severity(state: GroupState) -> Severity {
    match state {
        GroupState::Serving | GroupState::Electing => Severity::Warning,
        _ => Severity::Critical,
    }
}

/// Returns a cause that holds for every region in `state`.
fn summarize_state(state: GroupState) -> Option<&'static str> {
    Some(match state {
        GroupState::Serving | GroupState::Creating => return None,
        GroupState::Paused => {
            "paused after repeated physics failures; `zinc-flux region resume ID` resumes each"
        }
        GroupState::Electing => "no leader has reported; an election may be in progress",
        GroupState::Blocked => {
            "no quorum; start the missing nodes, or if their data cannot return, run `zinc-flux region recover all --dry-run`"
        }
        GroupState::Unreachable => {
            "unreachable: a majority of the replicas is silent; start or reconnect their nodes, or if their data cannot return, run `zinc-flux region recover ID --dry-run`"
        }
        GroupState::Unknown => "the state is unknown, because too few nodes report",
    })
}
