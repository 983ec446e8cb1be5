//! Chooses the remote hosts of each region. Hosts and regions are indexes into the planner's inputs.
//!
//! Invariant: a host is filled only up to its limits, and gives regions away only well above them, so
//! no move undoes another. A region's standby differs from its primary.

mod moves;
mod standbys;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use smallvec::SmallVec;
use zinc_flux_replication::NodeId;

use super::demand::{Demand, MIN_LEADER_COUNT};

/// The share of a host's cores that is always filled, and the amount by which its share may exceed the mean.
const MIN_LOAD_LIMIT: f64 = 0.2;
const LOAD_HEADROOM: f64 = 0.05;
/// Covers the rounding of tick rates and of sums.
const TOLERANCE: f64 = 1.001;

/// What the planner knows about a host.
#[derive(Clone, Debug, Default)]
pub(in crate::control) struct HostInput {
    pub core_count: f64,
    pub zone_index: Option<usize>,
    /// False for a host that drains or has no session. It receives nothing.
    pub is_eligible: bool,
    /// Whether the host has recently failed a region, so that it receives one only as the last resort.
    pub is_avoided: bool,
    /// Whether the fleet has a newer build.
    pub is_outdated: bool,
}

/// What the planner knows about a region, and its hosts.
#[derive(Clone, Debug, Default)]
pub(in crate::control) struct RegionInput {
    pub primary: Option<usize>,
    pub standby: Option<usize>,
    pub demand: Demand,
    pub neighbors: SmallVec<[usize; 6]>,
    pub storage_leader: Option<NodeId>,
    /// Whether the region has crashed several hosts in a row, so that it should have one of its own.
    pub is_isolated: bool,
    /// Whether balancing may move the region now.
    pub is_movable: bool,
    pub needs_standby: bool,
}

/// The sums over the regions of one host.
#[derive(Clone, Default)]
struct HostLoad {
    regions: BTreeSet<usize>,
    demand: Demand,
    standby_count: usize,
    /// The isolated regions of which the host is the primary or the standby.
    isolated_count: usize,
    /// That of its latest fast region, or of its latest region if it has no fast one.
    storage_leader: Option<NodeId>,
}

pub(in crate::control) struct HostPlanner {
    hosts: Vec<HostInput>,
    loads: Vec<HostLoad>,
    pub regions: Vec<RegionInput>,
    eligible_hosts: Vec<usize>,
    /// What a host may receive per core.
    limit: Demand,
    /// Whether light regions share few hosts, which saves wake-ups and packets, and the others stay idle.
    is_packing: bool,
}

/// Returns the number of fast or of slow regions in `demand`.
fn get_count(demand: Demand, is_fast: bool) -> f64 {
    match is_fast {
        true => demand.fast_region_count,
        false => demand.slow_region_count,
    }
}

impl HostPlanner {
    /// With a `max_fast_region_count` of 0, or with few hosts, the regions are spread evenly.
    pub fn new(
        hosts: Vec<HostInput>,
        regions: Vec<RegionInput>,
        max_fast_region_count: u32,
    ) -> Self {
        let eligible_hosts =
            Vec::from_iter((0..hosts.len()).filter(|&host| hosts[host].is_eligible));
        let core_count: f64 = eligible_hosts
            .iter()
            .map(|&host| hosts[host].core_count)
            .sum();
        let total: Demand = regions.iter().map(|region| region.demand).sum();
        let is_packing = max_fast_region_count > 0 && eligible_hosts.len() > MIN_LEADER_COUNT;
        let packed_limit = match is_packing {
            true => Demand::for_node(max_fast_region_count, regions.len()),
            false => Demand::default(),
        };
        let mut planner = Self {
            limit: Demand {
                load: MIN_LOAD_LIMIT.max(total.load / core_count + LOAD_HEADROOM),
                ..packed_limit.combine(total, |limit, sum| limit.max(sum / core_count) * TOLERANCE)
            },
            loads: vec![HostLoad::default(); hosts.len()],
            hosts,
            regions,
            eligible_hosts,
            is_packing,
        };
        for region in 0..planner.regions.len() {
            let input = &mut planner.regions[region];
            let (primary, standby) = (input.primary.take(), input.standby.take());
            primary.inspect(|&host| planner.set_primary(region, host));
            planner.set_standby(region, standby.filter(|_| standby != primary));
        }
        planner
    }

    /// Gives each region without a primary one, in compact tiles that share a storage leader.
    pub fn place_primaries(&mut self) {
        let mut regions = Vec::from_iter(
            (0..self.regions.len()).filter(|&region| self.regions[region].primary.is_none()),
        );
        // The regions that fit the fewest hosts go first.
        regions.sort_by_key(|&region| {
            let input = &self.regions[region];
            let is_heavy = input.demand.load > self.limit.load / 2.0;
            Reverse((input.is_isolated, is_heavy, self.is_fast(region)))
        });
        for region in regions {
            if self.regions[region].primary.is_some() {
                continue;
            }
            if let Some(host) = self.find_host_with_room(region, |_| true) {
                self.fill_tile(host, region, usize::MAX, |planner, candidate| {
                    planner.regions[candidate].primary.is_none()
                });
            } else if let Some(host) = self.find_least_used_host(region) {
                self.set_primary(region, host);
            }
        }
    }

    fn is_fast(&self, region: usize) -> bool {
        self.regions[region].demand.is_fast()
    }

    /// Returns whether `region` would keep `host` within its limits.
    fn has_room(&self, host: usize, region: usize) -> bool {
        let (input, load) = (&self.regions[region], &self.loads[host]);
        if input.is_isolated {
            return load.regions.is_empty()
                && load.isolated_count == usize::from(input.standby == Some(host));
        }
        let (core_count, is_fast) = (self.hosts[host].core_count, self.is_fast(region));
        let (count, added_count) = (
            get_count(load.demand, is_fast),
            get_count(input.demand, is_fast),
        );
        let fits_count = count < added_count / 2.0
            || count + added_count <= get_count(self.limit, is_fast) * core_count;
        let fits_load = load.regions.is_empty()
            || load.demand.load + input.demand.load <= self.limit.load * core_count;
        fits_count && fits_load && load.isolated_count == 0
    }

    /// Returns the greatest ratio of a resource to its limit, if `host` also ran `region`.
    fn compute_usage(&self, host: usize, region: usize) -> f64 {
        let (demand, is_fast) = (
            self.loads[host].demand + self.regions[region].demand,
            self.is_fast(region),
        );
        let count_ratio = get_count(demand, is_fast) / get_count(self.limit, is_fast);
        count_ratio.max(demand.load / self.limit.load) / self.hosts[host].core_count
    }

    fn count_neighbors(&self, region: usize, host: usize) -> usize {
        let neighbors = self.regions[region].neighbors.iter();
        (neighbors.filter(|&&neighbor| self.regions[neighbor].primary == Some(host))).count()
    }

    /// Iterates over the eligible hosts other than the primary of `region`.
    fn iter_targets(&self, region: usize) -> impl Iterator<Item = usize> {
        let primary = self.regions[region].primary;
        (self.eligible_hosts.iter().copied()).filter(move |&host| Some(host) != primary)
    }

    /// Returns the best host that `is_permitted` and has room for `region`.
    fn find_host_with_room(
        &self,
        region: usize,
        is_permitted: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let candidates = self.iter_targets(region).filter(|&host| {
            !self.hosts[host].is_avoided && self.has_room(host, region) && is_permitted(host)
        });
        candidates.min_by_key(|&host| {
            let load = &self.loads[host];
            let is_idle = load.regions.is_empty();
            (
                self.hosts[host].is_outdated,
                !is_idle && load.storage_leader != self.regions[region].storage_leader,
                Reverse(self.count_neighbors(region, host)),
                is_idle == self.is_packing,
                load.regions.len(),
            )
        })
    }

    fn find_least_used_host(&self, region: usize) -> Option<usize> {
        self.iter_targets(region).min_by_key(|&host| {
            (
                self.hosts[host].is_avoided,
                self.loads[host].isolated_count > 0,
                // The bits of non-negative floats have the same order as their values.
                (self.compute_usage(host, region) as f32).to_bits(),
                Reverse(self.count_neighbors(region, host)),
            )
        })
    }

    /// Gives `host` the region `seed`, and then adjacent ones of its kind and storage leader that are
    /// `is_available`, the most enclosed first. Returns their number, which is at most `max_count`.
    fn fill_tile(
        &mut self,
        host: usize,
        seed: usize,
        max_count: usize,
        is_available: impl Fn(&Self, usize) -> bool,
    ) -> usize {
        let get_kind = |planner: &Self, region: usize| {
            (
                planner.is_fast(region),
                planner.regions[region].storage_leader,
            )
        };
        let (mut candidates, mut count) = (BinaryHeap::new(), 0);
        let mut next_region = Some(seed);
        while let Some(region) = next_region.filter(|_| count < max_count) {
            self.set_primary(region, host);
            count += 1;
            // Among equals the earliest candidate goes first, which keeps the tile round.
            candidates.extend((self.regions[region].neighbors.iter()).map(|&neighbor| {
                (
                    self.count_neighbors(neighbor, host),
                    Reverse(count),
                    Reverse(neighbor),
                )
            }));
            next_region = (std::iter::from_fn(|| candidates.pop()))
                .map(|(.., Reverse(candidate))| candidate)
                .find(|&candidate| {
                    self.regions[candidate].primary != Some(host)
                        && get_kind(self, candidate) == get_kind(self, seed)
                        && self.has_room(host, candidate)
                        && is_available(self, candidate)
                });
        }
        count
    }

    /// A previous primary becomes the standby, because it runs the region until `host` is ready.
    fn set_primary(&mut self, region: usize, host: usize) {
        let input = &mut self.regions[region];
        let (demand, isolated_count) = (input.demand, usize::from(input.is_isolated));
        let previous_host = input.primary.replace(host);
        let load = &mut self.loads[host];
        if demand.is_fast() || !load.demand.is_fast() {
            load.storage_leader = input.storage_leader;
        }
        load.regions.insert(region);
        (load.demand, load.isolated_count) =
            (load.demand + demand, load.isolated_count + isolated_count);
        if let Some(previous_host) = previous_host {
            input.is_movable = false;
            let load = &mut self.loads[previous_host];
            load.regions.remove(&region);
            (load.demand, load.isolated_count) =
                (load.demand - demand, load.isolated_count - isolated_count);
        }
        if previous_host.is_some() || self.regions[region].standby == Some(host) {
            self.set_standby(region, previous_host);
        }
    }

    fn set_standby(&mut self, region: usize, host: Option<usize>) {
        let input = &mut self.regions[region];
        let isolated_count = usize::from(input.is_isolated);
        if let Some(previous_host) = std::mem::replace(&mut input.standby, host) {
            self.loads[previous_host].standby_count -= 1;
            self.loads[previous_host].isolated_count -= isolated_count;
        }
        if let Some(host) = host {
            self.loads[host].standby_count += 1;
            self.loads[host].isolated_count += isolated_count;
        }
    }
}
