//! The problems that a status implies, for the command line and the dashboard.
//!
//! Invariant: a group in the state `unknown` is never reported as faulty.

mod hints;
mod zones;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    AuditVerdict, ClusterStatus, DegradedLink, GroupState, GroupStatus, NodeStatus, Remedy,
    ShardStatus,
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
    /// The other affected replica groups: `directory` and `registry-SHARD`.
    pub groups: Vec<String>,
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
            groups: Vec::new(),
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
        problems.extend(self.iter_start_problems());
        problems.extend(self.find_role_problem());
        problems.extend(self.iter_damage_problems());
        problems.extend(self.iter_clock_problems());
        problems.extend(self.iter_group_problems());
        problems.extend(self.find_host_problem());
        problems.extend(self.iter_serving_problems());
        problems.extend(self.find_zone_problem());
        problems.extend(self.iter_command_problems());
        problems.extend(
            self.iter_link_problems()
                .chain(self.iter_delivery_problems()),
        );
        if self.registry.is_empty() {
            let message =
                "the account registry has no shards, so accounts cannot be created or looked up";
            problems.push(ClusterProblem::new(Severity::Critical, message));
        }
        problems.extend(self.registry.iter().flat_map(list_shard_problems));
        problems.extend(self.topology_changes.iter().filter_map(|change| {
            let message = format!(
                "topology change {} is incomplete: {}",
                change.version,
                change.pending_work.as_ref()?
            );
            Some(ClusterProblem::new(Severity::Warning, message))
        }));
        problems.extend(
            self.archive
                .iter()
                .flat_map(crate::ArchiveStatus::list_problems),
        );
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
            select_nodes(
                Severity::Warning,
                "crash loop: replicas move away until a minute passes without a crash; read the node's log".to_owned(),
                |node| node.is_crash_looping,
            ),
            // A node in a minority is unready because of the silence above.
            select_nodes(Severity::Warning, "not ready".to_owned(), |node| {
                node.is_live && !node.is_ready
            })
            .filter(|_| !self.is_partial),
            select_nodes(
                Severity::Critical,
                EXPIRED_MESSAGE.to_owned(),
                has_certificate_expired,
            ),
            select_nodes(Severity::Warning, self.describe_next_expiry(), |node| {
                node.is_certificate_expiring && !has_certificate_expired(node)
            }),
        ]
        .into_iter()
        .flatten()
    }

    fn describe_next_expiry(&self) -> String {
        let nodes = self
            .nodes
            .iter()
            .filter(|node| node.is_certificate_expiring);
        let remaining_times =
            nodes.filter_map(|node| u64::try_from(node.certificate_remaining_s?).ok());
        let hour_count = remaining_times.min().unwrap_or(0) / 3600 + 1;
        format!(
            "certificates expire soon, the first within {hour_count} h; replace the files of [tls]"
        )
    }

    fn find_role_problem(&self) -> Option<ClusterProblem> {
        let nodes = self.nodes.iter().filter(|node| node.has_minority_role);
        let nodes = Vec::from_iter(nodes.map(|node| node.id));
        let message = "`role` differs from that of most nodes; set the same one in every node.toml, and restart";
        (!nodes.is_empty()).then(|| ClusterProblem {
            nodes,
            ..ClusterProblem::new(Severity::Warning, message.to_owned())
        })
    }

    fn iter_start_problems(&self) -> impl Iterator<Item = ClusterProblem> {
        self.nodes.iter().filter_map(|node| {
            let message = format!("a restart would fail: {}", node.start_error.as_ref()?);
            Some(ClusterProblem {
                nodes: vec![node.id],
                ..ClusterProblem::new(Severity::Warning, message)
            })
        })
    }

    fn iter_damage_problems(&self) -> impl Iterator<Item = ClusterProblem> {
        let mut damaged_nodes = BTreeMap::<u32, BTreeSet<u32>>::new();
        for node in &self.nodes {
            for &region in &node.damaged_regions {
                damaged_nodes.entry(region).or_default().insert(node.id);
            }
        }
        let mut problems = BTreeMap::new();
        for region in &self.regions {
            let Some(nodes) = damaged_nodes.get(&region.id) else {
                continue;
            };
            let is_intact = |id: &u32| {
                !nodes.contains(id)
                    && (self.nodes.iter()).any(|node| node.id == *id && node.is_live)
            };
            let (severity, message) = match region.group.replicas.iter().any(is_intact) {
                true => (
                    Severity::Warning,
                    "a blob is damaged, and the replica is being repaired from its peers; replace the disk if that recurs",
                ),
                false => (
                    Severity::Critical,
                    "every running replica has a damaged blob, so some accounts may be unreadable; if that lasts, restore a backup, or run `zinc-flux salvage`, which names the accounts that it cannot read",
                ),
            };
            let problem = (problems.entry(severity))
                .or_insert_with(|| ClusterProblem::new(severity, message));
            problem.regions.push(region.id);
            problem.nodes.extend(nodes);
        }
        problems.into_values().map(|mut problem| {
            problem.nodes.sort_unstable();
            problem.nodes.dedup();
            problem
        })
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

    fn iter_group_problems(&self) -> impl Iterator<Item = ClusterProblem> {
        let mut problems = BTreeMap::new();
        let add_group = |group: &GroupStatus,
                         is_overloaded: bool,
                         add_subject: &dyn Fn(&mut ClusterProblem)| {
            let is_degraded = group.leader.is_some() && group.is_under_replicated();
            let own_cause = group.blocked_cause.as_deref();
            let causes = [
                summarize_state(group).map(|text| (get_severity(group.state), text, own_cause)),
                is_overloaded.then_some((Severity::Warning, OVERLOAD_MESSAGE, None)),
                is_degraded.then_some((Severity::Warning, describe_degradation(group), None)),
            ];
            for (severity, summary, own_cause) in causes.into_iter().flatten() {
                let problem = (problems.entry((severity, summary)))
                    .and_modify(|problem: &mut ClusterProblem| {
                        summary.clone_into(&mut problem.message)
                    })
                    .or_insert_with(|| ClusterProblem::new(severity, own_cause.unwrap_or(summary)));
                add_subject(problem);
            }
        };
        self.visit_groups(add_group);
        problems.into_values().map(|mut problem| {
            let first_region = problem.regions.first().map(u32::to_string);
            if let Some(subject) = first_region.as_ref().or(problem.groups.first()) {
                problem.message = problem.message.replace("{group}", subject);
            }
            problem
        })
    }

    fn find_host_problem(&self) -> Option<ClusterProblem> {
        let message = match self.hosts.as_ref()?.iter().any(|host| !host.is_draining) {
            true => {
                "no host runs the physics yet; the assigned hosts may be loading, or cannot reach the storage leader"
            }
            false => {
                "no host runs the physics; commands continue, and ticks resume when a host connects"
            }
        };
        let regions = self.regions.iter().filter(|region| region.lacks_host);
        let regions = Vec::from_iter(regions.map(|region| region.id));
        (!regions.is_empty()).then(|| ClusterProblem {
            regions,
            ..ClusterProblem::new(Severity::Critical, message)
        })
    }

    /// Lists what groups wait for although they serve.
    fn iter_serving_problems(&self) -> impl Iterator<Item = ClusterProblem> {
        let mut problems = BTreeMap::new();
        self.visit_groups(|group, _, add_subject| {
            if let (GroupState::Serving, Some(cause)) = (group.state, &group.blocked_cause) {
                let build_problem = || ClusterProblem::new(Severity::Warning, cause);
                add_subject(problems.entry(cause.clone()).or_insert_with(build_problem));
            }
        });
        problems.into_values()
    }

    /// Calls `visit` with each group, whether it is overloaded, and a function that adds it to a problem.
    fn visit_groups(
        &self,
        mut visit: impl FnMut(&GroupStatus, bool, &dyn Fn(&mut ClusterProblem)),
    ) {
        visit(&self.directory, false, &|problem| {
            problem.groups.push("directory".to_owned())
        });
        for shard in &self.registry {
            visit(&shard.group, false, &|problem| {
                problem.groups.push(format!("registry-{}", shard.id))
            });
        }
        for region in &self.regions {
            visit(&region.group, region.is_overloaded, &|problem| {
                problem.regions.push(region.id)
            });
        }
    }

    /// Lists the regions that commands overload, with one problem for those with the same heaviest callers.
    fn iter_command_problems(&self) -> impl Iterator<Item = ClusterProblem> {
        let mut regions_by_callers: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for region in &self.regions {
            if let Some(overload) = &region.command_overload {
                let callers = overload.heaviest_callers.iter();
                let names = Vec::from_iter(callers.map(|load| format!("{:?}", load.caller)));
                regions_by_callers.entry(names).or_default().push(region.id);
            }
        }
        regions_by_callers.into_iter().map(|(names, regions)| {
            let message = format!(
                "commands arrive faster than they are executed, and are delayed or refused; the heaviest callers are {}",
                names.join(", ")
            );
            ClusterProblem { regions, ..ClusterProblem::new(Severity::Warning, message) }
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
        let mut throttled_quantities = BTreeSet::new();
        // Without a leader, only a halt is certain to persist.
        for region in &self.regions {
            for link in &region.degraded_links {
                let severity = match (link.is_halted, region.group.leader) {
                    (true, _) => Severity::Critical,
                    (false, Some(_)) => Severity::Warning,
                    (false, None) => continue,
                };
                let is_throttling =
                    link.cause == DegradedLink::describe_throttling(&link.throttled_quantities);
                if is_throttling {
                    throttled_quantities.extend(link.throttled_quantities.iter().cloned());
                }
                let own_cause = (!is_throttling).then_some(&link.cause);
                let links = links_by_cause.entry((severity, own_cause)).or_default();
                links.push([region.id, link.peer]);
            }
        }
        let throttling = DegradedLink::describe_throttling(&Vec::from_iter(throttled_quantities));
        (links_by_cause.into_iter()).map(move |((severity, own_cause), links)| ClusterProblem {
            links,
            ..ClusterProblem::new(severity, own_cause.unwrap_or(&throttling))
        })
    }
}

impl DegradedLink {
    /// Returns the `cause` of a link whose `quantities` are at their escrow bounds.
    pub fn describe_throttling(quantities: &[String]) -> String {
        format!(
            "outflow of {} is at the escrow bound",
            quantities.join(", ")
        )
    }
}

fn list_shard_problems(shard: &ShardStatus) -> Vec<ClusterProblem> {
    let name = format!("registry shard {}", shard.id);
    let mut problems = Vec::new();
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

fn has_certificate_expired(node: &&NodeStatus) -> bool {
    node.certificate_remaining_s.is_some_and(i64::is_negative)
}

const EXPIRED_MESSAGE: &str =
    "the certificate has expired, so new connections fail; replace the files of [tls]";
const OVERLOAD_MESSAGE: &str = "overloaded: ticks run below 90% of the nominal rate";

fn get_severity(state: GroupState) -> Severity {
    match state {
        GroupState::Serving | GroupState::Electing => Severity::Warning,
        _ => Severity::Critical,
    }
}

/// Returns a cause that holds for every group with the state and remedy of `group`. `{group}` stands for one of them.
fn summarize_state(group: &GroupStatus) -> Option<&'static str> {
    Some(match group.state {
        GroupState::Serving | GroupState::Creating => return None,
        GroupState::Paused => {
            "paused after repeated physics failures; resume each, as with `zinc-flux region resume {group}`"
        }
        GroupState::Electing => "no leader has reported; an election may be in progress",
        GroupState::Blocked | GroupState::Unreachable => match group.remedy {
            Some(Remedy::Wait) | None => {
                "no quorum; wait, and start or reconnect the silent nodes, with an empty data directory if a disk is lost"
            }
            Some(Remedy::Recover) => {
                "no quorum, because a voter waits to rejoin; unless the silent nodes return, run `zinc-flux region recover all`"
            }
            Some(Remedy::Salvage) => {
                "the reachable replicas may lack commits; unless the other disks return, run `zinc-flux salvage --dry-run`"
            }
        },
        GroupState::Unknown => "the state is unknown, because too few nodes report",
    })
}
