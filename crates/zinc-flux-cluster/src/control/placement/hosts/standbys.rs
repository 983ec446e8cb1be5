//! Chooses the host that takes a region over if its primary fails.
//!
//! The standbys of one host's regions are on different hosts of other zones. Its failure then overloads
//! nobody, and separates a region that has caused it from the others.

use super::HostPlanner;

/// A region's standby is the best of this many hosts, which are taken in turn.
const CANDIDATE_COUNT: usize = 16;

/// Why a host is a bad standby for a region, worst reason first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Penalty {
    is_avoided: bool,
    /// Whether an isolated region could crash the host while it runs another.
    breaks_isolation: bool,
    shares_zone: bool,
    /// The other regions of the same primary that the host stands by for.
    sibling_count: usize,
}

impl HostPlanner {
    /// Gives a standby to each region that needs one, and replaces at most `max_replacement_count` by
    /// clearly better ones. Returns the number of those.
    pub fn place_standbys(&mut self, max_replacement_count: usize) -> usize {
        let mut sibling_counts = vec![0; self.hosts.len()];
        let (mut cursor, mut replacement_count) = (0, 0);
        for primary in 0..self.hosts.len() {
            let regions = Vec::from_iter(self.loads[primary].regions.iter().copied());
            let list_standbys = |planner: &Self| {
                Vec::from_iter(
                    regions
                        .iter()
                        .filter_map(|&region| planner.regions[region].standby),
                )
            };
            (list_standbys(self).into_iter()).for_each(|host| sibling_counts[host] += 1);
            for &region in &regions {
                let input = &self.regions[region];
                let previous_host = input.standby;
                let may_replace = input.is_movable && replacement_count < max_replacement_count;
                if !input.needs_standby || (previous_host.is_some() && !may_replace) {
                    continue;
                }
                self.set_standby(region, None);
                previous_host.inspect(|&host| sibling_counts[host] -= 1);
                let host = self.choose_standby(region, previous_host, &sibling_counts, &mut cursor);
                replacement_count += usize::from(previous_host.is_some() && host != previous_host);
                host.inspect(|&host| sibling_counts[host] += 1);
                self.set_standby(region, host);
            }
            (list_standbys(self).into_iter()).for_each(|host| sibling_counts[host] = 0);
        }
        replacement_count
    }

    /// Keeps `previous_host` unless a candidate is clearly better, because a new standby loads terrain.
    fn choose_standby(
        &self,
        region: usize,
        previous_host: Option<usize>,
        sibling_counts: &[usize],
        cursor: &mut usize,
    ) -> Option<usize> {
        let input = &self.regions[region];
        let primary_zone = input.primary.and_then(|host| self.hosts[host].zone_index);
        let compute_penalty = |host: usize| Penalty {
            is_avoided: self.hosts[host].is_avoided,
            breaks_isolation: self.loads[host].isolated_count > 0
                || (input.is_isolated && !self.loads[host].regions.is_empty()),
            shares_zone: primary_zone.is_some() && self.hosts[host].zone_index == primary_zone,
            sibling_count: sibling_counts[host],
        };
        let penalty_to_beat = previous_host.map(compute_penalty).map(|penalty| Penalty {
            sibling_count: penalty.sibling_count.div_ceil(2),
            ..penalty
        });
        if penalty_to_beat == Some(Penalty::default()) {
            return previous_host;
        }
        let host_count = self.eligible_hosts.len();
        let candidate_count = match input.is_isolated {
            true => host_count,
            false => host_count.min(CANDIDATE_COUNT),
        };
        let indexes = *cursor..*cursor + candidate_count;
        *cursor = indexes.end;
        let candidates = (indexes.map(|index| self.eligible_hosts[index % host_count]))
            .filter(|&host| Some(host) != input.primary);
        let best_host = candidates.min_by_key(|&host| {
            let region_count = self.loads[host].regions.len() + self.loads[host].standby_count;
            let share = region_count as f64 / self.hosts[host].core_count;
            (
                compute_penalty(host),
                self.hosts[host].is_outdated,
                share.to_bits(),
            )
        });
        let is_better =
            |&host: &usize| penalty_to_beat.is_none_or(|penalty| compute_penalty(host) < penalty);
        best_host.filter(is_better).or(previous_host)
    }
}
