//! Finds the machines whose ticks, timers or syncs are much later than those of the others.
//!
//! Invariant: the same node or region causes moves at exponentially growing intervals, so a delay
//! that follows a region, or a node that is slow only under load, cannot make placement oscillate.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_replication::{GroupId, NodeId};

use crate::control::observations::Observations;
use crate::control::placement::{HIGH_LOAD, RegionLoad};
use crate::delay_meter::{Delay, NodeDelays};
use crate::message::{ClusterView, MAX_FAST_TICK_PERIOD};
use crate::request::compute_backoff;

/// A slow node's delay exceeds this multiple of the median node's.
const MIN_DELAY_RATIO: u32 = 2;
/// The median is that of the nodes with fast regions, if two of them would be a clear minority.
const MIN_REFERENCE_NODE_COUNT: usize = 5;
/// At most one member in this many is slow. A more common delay is not a fault of the nodes.
const MEMBERS_PER_SLOW_NODE: usize = 3;
/// The same share of the nodes with replicas may be slow, or this many if that is more.
const MIN_SLOW_NODE_LIMIT: usize = 4;
/// The cores in commands above which a node may delay its own timers and syncs.
const HIGH_COMMAND_LOAD: f64 = 0.25;
/// In one round, a node may just be the first to report a common delay.
const MIN_ROUND_COUNT: u32 = 2;
/// The rounds for a node whose machine is not slow. Its own snapshots or compactions last for seconds.
const MIN_LONE_ROUND_COUNT: u32 = 7;
/// The time for which a slow node receives no region to lead, at first.
const MIN_NODE_PENALTY: Duration = Duration::from_secs(120);
/// A penalty also lasts this long after the node's latest delay.
const RECOVERY_TIME: Duration = Duration::from_secs(30);
/// The time for which a region that has left a slow node explains the delay of its next leader.
const MIN_REGION_PENALTY: Duration = Duration::from_secs(30);
/// The least time from the decision to move a region until its new leader can report its delay.
const MIN_MEASUREMENT_TIME: Duration = Duration::from_millis(2500);
/// The time for which a node's reports can still show a load that has left it.
const MAX_MEASUREMENT_TIME: Duration = Duration::from_secs(5);
/// The longest penalty, and the time after its end at which a penalty is forgotten.
const MAX_PENALTY: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Default)]
struct Penalty {
    start_time: Duration,
    end_time: Duration,
    count: u32,
}

impl Penalty {
    /// Does nothing while the penalty is active.
    fn begin(&mut self, now: Duration, min_duration: Duration) {
        if now >= self.end_time {
            (self.start_time, self.count) = (now, self.count + 1);
            self.end_time = now + compute_backoff(min_duration, MAX_PENALTY, self.count);
        }
    }
}

/// What a node holds, and what it reports of the delays that its own regions do not explain.
#[derive(Default)]
struct NodeSummary {
    delays: NodeDelays,
    has_fast_replica: bool,
    /// The followers of the fast regions that it leads.
    followers: BTreeSet<NodeId>,
    led_load: f64,
    command_load: f64,
}

#[derive(Default)]
pub(super) struct SlowNodes {
    node_penalties: BTreeMap<NodeId, Penalty>,
    region_penalties: FxHashMap<GroupId, Penalty>,
    /// The number of consecutive rounds in which each node has been an outlier.
    outlier_round_counts: BTreeMap<NodeId, u32>,
    /// When each node last led a high load, and when its replicas last ran many commands.
    high_load_times: BTreeMap<NodeId, Duration>,
    high_command_times: BTreeMap<NodeId, Duration>,
}

impl SlowNodes {
    /// Records that `group` leaves a slow node.
    pub fn record_move(&mut self, now: Duration, group: GroupId) {
        (self.region_penalties.entry(group).or_default()).begin(now, MIN_REGION_PENALTY);
    }

    /// Judges the latest reports, and returns the slow nodes. `region_loads` is in order of ID.
    /// If the delays are `is_excused`, no node becomes slow.
    pub fn update_verdicts(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
        region_loads: &[RegionLoad],
        is_excused: bool,
    ) -> Vec<NodeId> {
        let now = observations.now;
        (self.node_penalties).retain(|_, penalty| now < penalty.end_time + MAX_PENALTY);
        (self.region_penalties).retain(|_, penalty| now < penalty.end_time + MAX_PENALTY);
        let (summaries, min_period) = self.summarize_nodes(view, observations, region_loads);
        let mut outliers = self.find_outliers(now, &summaries, min_period);
        let fast_leaders = summaries
            .iter()
            .filter(|(_, summary)| !summary.followers.is_empty());
        let shortages = fast_leaders.filter_map(|(&node, _)| {
            let machine = view.members.get(&node)?.descriptor.machine.as_str();
            Some((
                machine,
                observations.get_live_report(node)?.delays.is_short_of_cpu?,
            ))
        });
        let is_excused = is_excused || is_shortage_common(shortages);
        outliers.retain(|&node| !is_excused || self.is_slow(now, node));
        let get_count = |node| self.outlier_round_counts.get(node).copied().unwrap_or(0);
        self.outlier_round_counts =
            (outliers.iter().map(|node| (*node, get_count(node) + 1))).collect();
        outliers.retain(|node| self.outlier_round_counts[node] >= MIN_ROUND_COUNT);
        let is_persistent = |node: &NodeId| self.outlier_round_counts[node] >= MIN_LONE_ROUND_COUNT;
        let persistent_outliers = outliers.iter().copied().filter(is_persistent).collect();
        let max_slow_count = (summaries.len() / MEMBERS_PER_SLOW_NODE)
            .max(MIN_SLOW_NODE_LIMIT)
            .min((view.iter_members().count() / MEMBERS_PER_SLOW_NODE).max(1));
        for nodes in group_by_machine(view, &summaries, &outliers, &persistent_outliers) {
            let slow_count = (summaries.keys().filter(|&&node| self.is_slow(now, node))).count();
            let is_known = nodes.iter().any(|&node| self.is_slow(now, node));
            if !is_known {
                if slow_count >= max_slow_count {
                    continue;
                }
                let machine = &view.members[&nodes[0]].descriptor.machine;
                let delays = (nodes.iter().find(|node| outliers.contains(node)))
                    .map(|node| summaries[node].delays);
                tracing::warn!(machine, ?nodes, ?delays, "moving regions off slow nodes");
            }
            for node in nodes {
                let penalty = self.node_penalties.entry(node).or_default();
                penalty.begin(now, MIN_NODE_PENALTY);
                penalty.end_time = penalty.end_time.max(now + RECOVERY_TIME);
            }
        }
        let nodes = self.node_penalties.keys().copied();
        nodes.filter(|&node| self.is_slow(now, node)).collect()
    }

    fn is_slow(&self, now: Duration, node: NodeId) -> bool {
        (self.node_penalties.get(&node)).is_some_and(|penalty| now < penalty.end_time)
    }

    /// Returns the nodes with replicas, and the shortest tick period of the world.
    fn summarize_nodes(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
        region_loads: &[RegionLoad],
    ) -> (BTreeMap<NodeId, NodeSummary>, Duration) {
        let now = observations.now;
        let (mut summaries, mut min_period) = (BTreeMap::new(), Duration::MAX);
        for ((&id, region), load) in view.regions.iter().zip(region_loads) {
            let group = GroupId(id.0);
            let (Some(leader), Some(status)) = (
                observations.get_leader(group),
                observations.get_region_status(group),
            ) else {
                continue;
            };
            min_period = min_period.min(status.tick_rate.get_period());
            let is_fast = status.tick_rate.get_period() <= MAX_FAST_TICK_PERIOD;
            // During a move, the leader may not be one of the intended nodes.
            let outgoing_leader = Some(leader).filter(|node| !region.nodes.contains(node));
            for node in region.nodes.iter().copied().chain(outgoing_leader) {
                let summary = summaries.entry(node).or_insert_with(|| NodeSummary {
                    delays: (observations.get_live_report(node))
                        .map_or_else(NodeDelays::default, |report| report.delays),
                    ..NodeSummary::default()
                });
                summary.has_fast_replica |= is_fast;
                summary.command_load += load.min_command_load;
                if node != leader {
                    continue;
                }
                summary.led_load += load.compute_burst_load();
                if !is_fast {
                    continue;
                }
                summary.followers.extend(&region.nodes);
                summary.followers.remove(&node);
                // The physics of a frame would move with the regions, and balancing covers it.
                if let Some(delay) = &mut summary.delays.tick {
                    delay.sustained = delay.sustained.saturating_sub(status.tick_cost);
                }
                if self.region_penalties.get(&group).is_some_and(|penalty| {
                    (penalty.start_time + MIN_MEASUREMENT_TIME..penalty.end_time).contains(&now)
                }) {
                    (summary.delays.tick, summary.delays.timer) = (None, None);
                }
            }
        }
        for times in [&mut self.high_load_times, &mut self.high_command_times] {
            times.retain(|_, time| now < *time + MAX_MEASUREMENT_TIME);
        }
        for (&node, summary) in &mut summaries {
            (self.high_load_times).extend((summary.led_load >= HIGH_LOAD).then_some((node, now)));
            (self.high_command_times)
                .extend((summary.command_load >= HIGH_COMMAND_LOAD).then_some((node, now)));
            if self.high_command_times.contains_key(&node) {
                summary.delays = NodeDelays::default();
            } else if self.high_load_times.contains_key(&node) {
                summary.delays.tick = None;
            }
        }
        (summaries, min_period)
    }

    /// Returns the nodes that are late themselves, and the leaders whose ticks are late although
    /// their followers are not, as behind a slow network interface.
    fn find_outliers(
        &self,
        now: Duration,
        summaries: &BTreeMap<NodeId, NodeSummary>,
        min_period: Duration,
    ) -> BTreeSet<NodeId> {
        if min_period > MAX_FAST_TICK_PERIOD {
            return BTreeSet::new();
        }
        let list_nodes = |peak_ratio, get_delay| {
            list_delayed_nodes(summaries, min_period / 2, peak_ratio, get_delay)
        };
        let mut outliers = BTreeSet::from_iter(list_nodes(1, |delays| delays.timer));
        outliers.extend(list_nodes(1, |delays| delays.sync));
        // A commit can meet a pause of its leader and then one of its followers.
        let mut leaders = list_nodes(2, |delays| delays.tick);
        leaders.retain(|leader| {
            let mut followers = summaries[leader].followers.iter();
            !followers.any(|node| {
                outliers.contains(node)
                    || self.is_slow(now, *node)
                    || self.high_load_times.contains_key(node)
            })
        });
        outliers.extend(leaders);
        outliers
    }
}

/// Returns whether most of the nodes, on several machines, lack CPU for their commands. The busiest are
/// then the latest, and moves would only add work. `shortages` has each node's machine and state.
fn is_shortage_common<'a>(shortages: impl Iterator<Item = (&'a str, bool)>) -> bool {
    let (short_nodes, other_nodes): (Vec<_>, Vec<_>) =
        shortages.partition(|&(_, is_short)| is_short);
    short_nodes.len() > other_nodes.len() && short_nodes.iter().any(|node| *node != short_nodes[0])
}

/// Returns the nodes whose sustained delay exceeds `min_delay`, a multiple of the median node's, and
/// `peak_ratio` times its peak. The peak covers pauses that all machines have, but in different seconds.
fn list_delayed_nodes(
    summaries: &BTreeMap<NodeId, NodeSummary>,
    min_delay: Duration,
    peak_ratio: u32,
    get_delay: fn(&NodeDelays) -> Option<Delay>,
) -> Vec<NodeId> {
    let delays = Vec::from_iter(
        (summaries.iter()).filter_map(|(&node, summary)| Some((node, get_delay(&summary.delays)?))),
    );
    let mut references = delays.clone();
    references.retain(|(node, _)| summaries[node].has_fast_replica);
    if references.len() < MIN_REFERENCE_NODE_COUNT {
        references.clone_from(&delays);
    }
    let find_median = |get_value: fn(&Delay) -> Duration| {
        let mut values = Vec::from_iter(references.iter().map(|(_, delay)| get_value(delay)));
        values.sort_unstable_by(|first, second| second.cmp(first));
        values.get(values.len() / 2).copied().unwrap_or_default()
    };
    let threshold = min_delay
        .max(find_median(|delay| delay.sustained) * MIN_DELAY_RATIO)
        .max(find_median(|delay| delay.peak) * peak_ratio);
    let outliers = (delays.into_iter()).filter(|(_, delay)| delay.sustained > threshold);
    outliers.map(|(node, _)| node).collect()
}

/// Returns the slow nodes of each machine with `outliers`: all its nodes, idle ones too, if most of
/// the measured ones are outliers, and otherwise its `persistent_outliers`.
fn group_by_machine(
    view: &ClusterView,
    summaries: &BTreeMap<NodeId, NodeSummary>,
    outliers: &BTreeSet<NodeId>,
    persistent_outliers: &BTreeSet<NodeId>,
) -> Vec<Vec<NodeId>> {
    let mut machines = BTreeMap::<_, Vec<_>>::new();
    for (node, member) in view.iter_members() {
        (machines.entry(&member.descriptor.machine).or_default()).push(node);
    }
    let is_measured = |node: &&NodeId| {
        let delays = summaries.get(node).map(|summary| summary.delays);
        delays.is_some_and(|delays| delays.tick.or(delays.timer).is_some())
            || outliers.contains(node)
    };
    let slow_nodes = machines.into_values().map(|mut nodes| {
        let outlier_count = nodes.iter().filter(|node| outliers.contains(node)).count();
        if 2 * outlier_count <= nodes.iter().filter(is_measured).count() {
            nodes.retain(|node| persistent_outliers.contains(node));
        }
        nodes
    });
    slow_nodes.filter(|nodes| !nodes.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shortage_of_one_machine_or_of_a_minority_is_not_common() {
        for (shortages, is_expected) in [
            (&[("a", true), ("b", true), ("c", false)][..], true),
            (&[("a", true), ("a", true), ("c", false)], false),
            (
                &[("a", true), ("b", true), ("c", false), ("d", false)],
                false,
            ),
            (&[], false),
        ] {
            assert_eq!(
                is_shortage_common(shortages.iter().copied()),
                is_expected,
                "{shortages:?}"
            );
        }
    }
}
