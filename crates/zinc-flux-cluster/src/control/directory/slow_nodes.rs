//! Finds the nodes whose ticks commit much later than those of the others.
//!
//! Invariant: the same node or region causes moves at exponentially growing intervals, so a delay
//! that follows a region, or a node that is slow only under load, cannot make placement oscillate.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_replication::{GroupId, NodeId};

use crate::control::observations::Observations;
use crate::control::placement::Planner;
use crate::message::{ClusterView, MAX_FAST_TICK_PERIOD};
use crate::request::compute_backoff;

/// A slow node's delay exceeds this multiple of the median node's.
const MIN_DELAY_RATIO: u32 = 2;
/// The median is the highest of this many rounds, because nodes do not recover from a common delay
/// in the same second.
const MEDIAN_ROUND_COUNT: usize = 3;
/// At most one member in this many is slow. A more common delay is not a fault of the nodes.
const MEMBERS_PER_SLOW_NODE: usize = 4;
/// The same share of the nodes with fast regions may be slow, or this many if that is more.
const MIN_SLOW_NODE_LIMIT: usize = 4;
/// The time for which a slow node receives no region to lead, at first.
const MIN_NODE_PENALTY: Duration = Duration::from_secs(120);
/// The time before a region leaves a second slow node.
const MIN_REGION_PENALTY: Duration = Duration::from_secs(30);
/// The longest penalty, and the time after its end at which a penalty is forgotten.
const MAX_PENALTY: Duration = Duration::from_secs(3600);

/// The end time and the count of each key's penalties.
struct Penalties<Key> {
    min_duration: Duration,
    entries: BTreeMap<Key, (Duration, u32)>,
}

impl<Key: Copy + Ord> Penalties<Key> {
    fn new(min_duration: Duration) -> Self {
        Self {
            min_duration,
            entries: BTreeMap::new(),
        }
    }

    fn is_active(&self, now: Duration, key: Key) -> bool {
        (self.entries.get(&key)).is_some_and(|&(end_time, _)| now < end_time)
    }

    fn list_active_keys(&self, now: Duration) -> impl Iterator<Item = Key> {
        (self.entries.keys().copied()).filter(move |&key| self.is_active(now, key))
    }

    /// Does nothing while a penalty of `key` is active.
    fn begin_penalty(&mut self, now: Duration, key: Key) {
        self.entries
            .retain(|_, (end_time, _)| now < *end_time + MAX_PENALTY);
        let (end_time, count) = self.entries.entry(key).or_default();
        if now >= *end_time {
            *count += 1;
            *end_time = now + compute_backoff(self.min_duration, MAX_PENALTY, *count);
        }
    }
}

pub(super) struct SlowNodes {
    nodes: Penalties<NodeId>,
    regions: Penalties<GroupId>,
    /// The median delays of the latest rounds, newest first.
    median_delays: [Duration; MEDIAN_ROUND_COUNT],
    previous_outliers: Vec<NodeId>,
    /// No node becomes slow before this time, because the moves under way delay their targets.
    pub resume_time: Duration,
}

impl SlowNodes {
    pub fn new() -> Self {
        Self {
            nodes: Penalties::new(MIN_NODE_PENALTY),
            regions: Penalties::new(MIN_REGION_PENALTY),
            median_delays: Default::default(),
            previous_outliers: Vec::new(),
            resume_time: Duration::ZERO,
        }
    }

    /// Marks the slow nodes in `planner`, and plans at most `max_move_count` moves of the regions
    /// that they delay by over half of a tick period. A region stays if the median node would delay
    /// it by a whole period. Returns the number of moves.
    pub fn plan_moves(
        &mut self,
        view: &ClusterView,
        observations: &Observations,
        planner: &mut Planner,
        max_move_count: usize,
    ) -> usize {
        let now = observations.now;
        let delays: Vec<_> = (view.members.keys())
            .filter_map(|&node| Some((compute_delay(observations, node)?, node)))
            .collect();
        let max_node_count = (delays.len() / MEMBERS_PER_SLOW_NODE)
            .max(MIN_SLOW_NODE_LIMIT)
            .min((view.iter_members().count() / MEMBERS_PER_SLOW_NODE).max(1));
        let mut sources = Vec::new();
        let (median_delay, mut outliers) = self.update_outliers(delays);
        if now < self.resume_time {
            outliers.clear();
        }
        for (delay, node) in outliers {
            let is_delayed = |group: &GroupId| {
                let status = observations.get_region_status(*group);
                status.is_some_and(|status| {
                    (median_delay..=MAX_FAST_TICK_PERIOD.min(2 * delay))
                        .contains(&status.tick_rate.get_period())
                }) && planner.is_movable(*group)
                    && !self.regions.is_active(now, *group)
            };
            let groups = observations.get_led_groups(node).iter().copied();
            let groups: Vec<_> = groups.filter(is_delayed).collect();
            let is_admitted = self.nodes.is_active(now, node)
                || self.nodes.list_active_keys(now).count() < max_node_count;
            if !groups.is_empty() && is_admitted {
                self.nodes.begin_penalty(now, node);
                sources.push((node, delay, groups));
            }
        }
        (self.nodes.list_active_keys(now)).for_each(|node| planner.mark_slow(node));
        (self.regions.list_active_keys(now)).for_each(|group| planner.exempt_region(group));
        let mut move_count = 0;
        for (node, delay, mut groups) in sources {
            groups.truncate(max_move_count - move_count);
            let moved_groups = planner.plan_evacuation(node, &groups);
            if !moved_groups.is_empty() {
                let region_count = moved_groups.len();
                tracing::warn!(%node, ?delay, region_count, "moving fast regions off a slow node");
            }
            for group in moved_groups {
                self.regions.begin_penalty(now, group);
                move_count += 1;
            }
        }
        move_count
    }

    /// Returns the median delay, and the nodes whose delay is an outlier for the second round in a
    /// row, the slowest first. In one round, a node may just be the first to report a common delay.
    fn update_outliers(
        &mut self,
        mut delays: Vec<(Duration, NodeId)>,
    ) -> (Duration, Vec<(Duration, NodeId)>) {
        delays.sort_unstable_by(|first, second| second.cmp(first));
        self.median_delays.rotate_right(1);
        self.median_delays[0] = delays
            .get(delays.len() / 2)
            .map_or(Duration::ZERO, |&(delay, _)| delay);
        let median_delay = self.median_delays.into_iter().max().unwrap_or_default();
        delays.retain(|&(delay, _)| delay > median_delay * MIN_DELAY_RATIO);
        let outliers = delays.iter().map(|&(_, node)| node).collect();
        let previous_outliers = std::mem::replace(&mut self.previous_outliers, outliers);
        delays.retain(|(_, node)| previous_outliers.contains(node));
        (median_delay, delays)
    }
}

/// Returns the tick latency of `node` without the physics of one frame, which would move with the
/// regions and which the tick load covers.
fn compute_delay(observations: &Observations, node: NodeId) -> Option<Duration> {
    let latency = observations.get_live_report(node)?.delays.tick?.sustained;
    let statuses = (observations.get_led_groups(node).iter())
        .filter_map(|&group| observations.get_region_status(group));
    let costs = statuses
        .filter(|status| status.tick_rate.get_period() <= MAX_FAST_TICK_PERIOD)
        .map(|status| status.tick_cost);
    Some(costs.fold(latency, Duration::saturating_sub))
}
