//! Moves running regions between hosts: into isolation, off hosts above their limits, and together.

use std::cmp::Reverse;

use super::{HostPlanner, get_count};

/// A host gives regions away above this multiple of its limit on their number.
const MAX_COUNT_RATIO: f64 = 1.1;
/// The share of its cores by which a host's load may exceed its limit, and that a move must gain.
const LOAD_MARGIN: f64 = 0.1;
/// Packing takes the fast regions of a host with at most this share of its limits.
const MAX_SPARSE_RATIO: f64 = 0.34;
/// A search visits every host, so a round ends after this many have failed.
const MAX_FAILED_SEARCH_COUNT: usize = 32;

/// A resource of which a host can have too much in use.
#[derive(Clone, Copy)]
enum Excess {
    Load,
    Count { is_fast: bool },
}

/// What remains of one round.
struct Budget {
    move_count: usize,
    failed_search_count: usize,
}

impl Budget {
    fn is_spent(&self) -> bool {
        self.move_count == 0 || self.failed_search_count == 0
    }
}

impl HostPlanner {
    /// Gives each isolated region that shares its host an idle one, as far as there are any.
    pub fn isolate_regions(&mut self) {
        for region in 0..self.regions.len() {
            let input = &self.regions[region];
            let is_shared = |host: usize| self.loads[host].regions.len() > 1;
            if input.is_isolated && input.primary.is_some_and(is_shared) {
                let Some(host) = self.find_host_with_room(region, |_| true) else {
                    return;
                };
                self.set_primary(region, host);
                // Its previous host has other regions to lose.
                self.set_standby(region, None);
            }
        }
    }

    /// Plans at most `max_count` moves, beginning at a host that depends on `round_number`. Returns their number.
    pub fn plan_moves(&mut self, max_count: usize, round_number: usize) -> usize {
        let mut budget = Budget {
            move_count: max_count,
            failed_search_count: MAX_FAILED_SEARCH_COUNT,
        };
        let mut hosts = self.eligible_hosts.clone();
        let first_index = (round_number * MAX_FAILED_SEARCH_COUNT) % hosts.len().max(1);
        hosts.rotate_left(first_index);
        let counts = [true, false].map(|is_fast| Excess::Count { is_fast });
        for excess in [Excess::Load].into_iter().chain(counts) {
            (hosts.iter()).for_each(|&host| self.relieve_host(host, excess, &mut budget));
        }
        if self.is_packing {
            (hosts.iter()).for_each(|&host| self.pack_regions(host, &mut budget));
        }
        max_count - budget.move_count
    }

    /// Returns whether `host` exceeds its limit, `with_margin` by enough to begin giving regions away.
    fn has_excess(&self, host: usize, excess: Excess, with_margin: bool) -> bool {
        let (load, core_count) = (&self.loads[host], self.hosts[host].core_count);
        let (used, limit, margin) = match excess {
            Excess::Load => (load.demand.load, self.limit.load, LOAD_MARGIN),
            Excess::Count { is_fast } => {
                let limit = get_count(self.limit, is_fast);
                (
                    get_count(load.demand, is_fast),
                    limit,
                    limit * (MAX_COUNT_RATIO - 1.0),
                )
            }
        };
        load.regions.len() > 1 && used > (limit + margin * f64::from(with_margin)) * core_count
    }

    fn relieve_host(&mut self, host: usize, excess: Excess, budget: &mut Budget) {
        if budget.is_spent() || !self.has_excess(host, excess, true) {
            return;
        }
        let get_load = |region: &usize| self.regions[*region].demand.load;
        let regions = self.loads[host].regions.iter().copied();
        let heaviest_region =
            regions.max_by(|first, second| get_load(first).total_cmp(&get_load(second)));
        let mean_load = self.loads[host].demand.load / self.loads[host].regions.len() as f64;
        let heaviest_load = heaviest_region.map_or(0.0, |region| get_load(&region));
        // Light regions move for their load only to leave a heavy one alone.
        let is_crowded = heaviest_load > self.limit.load * self.hosts[host].core_count;
        let is_available = |planner: &Self, region: usize| {
            let input = &planner.regions[region];
            let is_useful = match excess {
                Excess::Load => {
                    Some(region) != heaviest_region
                        && (is_crowded || input.demand.load >= mean_load / 2.0)
                }
                Excess::Count { is_fast } => {
                    let count = get_count(planner.loads[host].demand, is_fast);
                    planner.is_fast(region) == is_fast
                        && count > 1.5 * get_count(input.demand, is_fast)
                }
            };
            is_useful
                && input.is_movable
                && input.primary == Some(host)
                && planner.has_excess(host, excess, false)
        };
        let mut seeds = Vec::from_iter(self.loads[host].regions.iter().copied());
        seeds.sort_by_cached_key(|&region| {
            (
                Reverse(self.is_fast(region)),
                self.count_neighbors(region, host),
            )
        });
        for seed in seeds {
            if budget.is_spent() || !is_available(self, seed) {
                continue;
            }
            let target = self
                .find_host_with_room(seed, |_| true)
                .or_else(|| match excess {
                    Excess::Load => self.find_less_loaded_host(seed, host),
                    Excess::Count { .. } => None,
                });
            let Some(target) = target else {
                budget.failed_search_count -= 1;
                return;
            };
            budget.move_count -= self.fill_tile(target, seed, budget.move_count, is_available);
        }
    }

    /// Returns the least loaded host, if it would still be clearly less loaded with `region` than `source` is now.
    fn find_less_loaded_host(&self, region: usize, source: usize) -> Option<usize> {
        let compute_share = |host: usize, added_load: f64| {
            (self.loads[host].demand.load + added_load) / self.hosts[host].core_count
        };
        let targets = (self.iter_targets(region))
            .filter(|&host| !self.hosts[host].is_avoided && self.loads[host].isolated_count == 0)
            .map(|host| (host, compute_share(host, self.regions[region].demand.load)));
        let (host, share) = targets.min_by(|first, second| first.1.total_cmp(&second.1))?;
        (share + LOAD_MARGIN <= compute_share(source, 0.0)).then_some(host)
    }

    /// Moves the fast regions of a sparse `host` to hosts with at least as many, and the same storage
    /// leader. A failure scatters regions over their standbys, each of which then wakes in every frame.
    fn pack_regions(&mut self, host: usize, budget: &mut Budget) {
        let count_fast_regions =
            |planner: &Self, host: usize| planner.loads[host].demand.fast_region_count;
        let demand = self.loads[host].demand;
        let ratio = (demand.fast_region_count / self.limit.fast_region_count)
            .max(demand.load / self.limit.load);
        if ratio > MAX_SPARSE_RATIO * self.hosts[host].core_count {
            return;
        }
        for region in self.loads[host].regions.clone() {
            let input = &self.regions[region];
            if budget.is_spent() || !self.is_fast(region) || !input.is_movable || input.is_isolated
            {
                continue;
            }
            let target = self.find_host_with_room(region, |target| {
                count_fast_regions(self, target) * super::TOLERANCE
                    >= count_fast_regions(self, host)
                    && self.loads[target].storage_leader == input.storage_leader
                    && (self.hosts[host].is_outdated || !self.hosts[target].is_outdated)
            });
            match target {
                Some(target) => {
                    self.set_primary(region, target);
                    budget.move_count -= 1;
                }
                None => budget.failed_search_count -= 1,
            }
        }
    }
}
