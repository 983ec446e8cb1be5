use std::collections::BTreeSet;
use std::time::Duration;

use super::*;

const FAST_PERIOD: Duration = Duration::from_nanos(16_666_667);
const SLOW_PERIOD: Duration = Duration::from_secs(1);

/// A square torus of regions. Its hosts take three zones in turn.
struct Fleet {
    hosts: Vec<HostInput>,
    regions: Vec<RegionInput>,
}

impl Fleet {
    /// The first `fast_count` regions tick at 60 Hz.
    fn new(host_count: usize, side_length: usize, fast_count: usize) -> Self {
        let region_count = side_length * side_length;
        let regions = (0..region_count).map(|index| {
            let (row_start, column) = (index - index % side_length, index % side_length);
            let columns =
                [1, side_length - 1].map(|offset| row_start + (column + offset) % side_length);
            let rows = [side_length, region_count - side_length]
                .map(|offset| (index + offset) % region_count);
            let period = if index < fast_count {
                FAST_PERIOD
            } else {
                SLOW_PERIOD
            };
            RegionInput {
                demand: Demand::for_region(period, Duration::ZERO, 0.001, 0),
                neighbors: columns.into_iter().chain(rows).collect(),
                storage_leader: Some(NodeId(u32::from(column < side_length / 2))),
                needs_standby: true,
                ..RegionInput::default()
            }
        });
        let mut fleet = Self {
            hosts: Vec::new(),
            regions: regions.collect(),
        };
        fleet.add_hosts(host_count);
        fleet.run_until_stable();
        fleet
    }

    fn add_hosts(&mut self, count: usize) {
        let indexes = self.hosts.len()..self.hosts.len() + count;
        self.hosts.extend(indexes.map(|index| HostInput {
            core_count: 1.0,
            zone_index: Some(index % 3),
            is_eligible: true,
            ..HostInput::default()
        }));
    }

    /// Gives the regions of `host` to their standbys.
    fn remove_host(&mut self, host: usize) {
        self.hosts[host].is_eligible = false;
        for region in &mut self.regions {
            region.standby.take_if(|standby| *standby == host);
            if region.primary == Some(host) {
                region.primary = region.standby.take();
            }
        }
    }

    /// Runs rounds without any cooldown until one changes nothing, and returns the number of moves.
    fn run_until_stable(&mut self) -> usize {
        let mut total_count = 0;
        for round_number in 0..50 {
            (self.regions.iter_mut()).for_each(|region| region.is_movable = true);
            let mut planner = HostPlanner::new(self.hosts.clone(), self.regions.clone(), 12);
            planner.place_primaries();
            planner.isolate_regions();
            let move_count = planner.plan_moves(1000, round_number);
            let replacement_count = planner.place_standbys(1000);
            self.regions = planner.regions;
            total_count += move_count;
            if move_count + replacement_count == 0 {
                return total_count;
            }
        }
        panic!("the assignment oscillates: total_count is {total_count}");
    }

    fn list_regions(&self, host: usize) -> Vec<&RegionInput> {
        (self.regions.iter())
            .filter(|region| region.primary == Some(host))
            .collect()
    }

    fn count_regions(&self) -> Vec<usize> {
        let mut counts = vec![0; self.hosts.len()];
        (self.regions.iter()).for_each(|region| counts[region.primary.unwrap()] += 1);
        counts
    }

    fn count_fast_hosts(&self) -> usize {
        let regions = self.regions.iter().filter(|region| region.demand.is_fast());
        BTreeSet::from_iter(regions.map(|region| region.primary)).len()
    }
}

#[test]
fn few_hosts_get_equal_shares() {
    let mut counts = Fleet::new(4, 3, 9).count_regions();
    counts.sort_unstable();
    assert_eq!(counts, [2, 2, 2, 3]);
    let fleet = Fleet::new(4, 20, 40);
    assert_eq!(fleet.count_regions(), [100; 4]);
    assert_eq!(fleet.count_fast_hosts(), 4);
}

#[test]
fn added_host_gets_its_share_by_its_cores() {
    let mut fleet = Fleet::new(2, 10, 100);
    fleet.add_hosts(1);
    fleet.hosts[2].core_count = 2.0;
    assert_eq!(fleet.run_until_stable(), 50);
    assert_eq!(fleet.count_regions(), [25, 25, 50]);
}

#[test]
fn large_fleet_packs_adjacent_regions_of_one_storage_leader() {
    let fleet = Fleet::new(200, 24, 120);
    assert_eq!(fleet.count_fast_hosts(), 10);
    for host in 0..200 {
        let leaders = fleet
            .list_regions(host)
            .into_iter()
            .map(|region| region.storage_leader);
        assert!(BTreeSet::from_iter(leaders).len() <= 1, "host {host}");
    }
    let inner_link_count: usize = (fleet.regions.iter())
        .map(|region| {
            (region.neighbors.iter())
                .filter(|&&other| fleet.regions[other].primary == region.primary)
                .count()
        })
        .sum();
    assert!(
        inner_link_count > 24 * 24 * 4 * 6 / 10,
        "inner_link_count is {inner_link_count}"
    );
}

#[test]
fn standbys_of_one_host_are_on_distinct_hosts_of_other_zones() {
    let fleet = Fleet::new(200, 24, 120);
    for host in 0..200 {
        let standbys = Vec::from_iter(
            fleet
                .list_regions(host)
                .iter()
                .map(|region| region.standby.unwrap()),
        );
        assert!(standbys.iter().all(|standby| standby % 3 != host % 3));
        assert_eq!(BTreeSet::from_iter(&standbys).len(), standbys.len());
    }
}

#[test]
fn scattered_regions_are_packed_again() {
    let mut fleet = Fleet::new(200, 24, 120);
    fleet.remove_host(fleet.regions[0].primary.unwrap());
    assert!(fleet.count_fast_hosts() > 18);
    fleet.run_until_stable();
    assert!(
        fleet.count_fast_hosts() <= 11,
        "{}",
        fleet.count_fast_hosts()
    );
}

#[test]
fn heavy_physics_spreads_and_noise_moves_nothing() {
    let mut fleet = Fleet::new(200, 24, 120);
    (fleet.regions[..120].iter_mut()).for_each(|region| region.demand.load = 0.09);
    fleet.run_until_stable();
    for host in 0..200 {
        let load: f64 = fleet
            .list_regions(host)
            .iter()
            .map(|region| region.demand.load)
            .sum();
        assert!(load <= 0.3, "host {host} has the load {load}");
    }
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..10 {
        (fleet.regions[..120].iter_mut())
            .for_each(|region| region.demand.load = 0.08 + 0.01 * rng.f64());
        assert_eq!(fleet.run_until_stable(), 0);
    }
}

#[test]
fn heavy_regions_get_hosts_of_their_own() {
    let mut fleet = Fleet::new(4, 4, 16);
    let host = fleet.regions[0].primary;
    let regions = Vec::from_iter(
        (0..16)
            .filter(|&region| fleet.regions[region].primary == host)
            .take(2),
    );
    regions
        .iter()
        .for_each(|&region| fleet.regions[region].demand.load = 0.7);
    fleet.run_until_stable();
    let counts = fleet.count_regions();
    assert!(
        regions
            .iter()
            .all(|&region| counts[fleet.regions[region].primary.unwrap()] == 1),
        "{counts:?}"
    );
}

#[test]
fn region_that_crashes_its_hosts_shares_neither_of_them() {
    let mut fleet = Fleet::new(40, 8, 64);
    fleet.regions[5].is_isolated = true;
    fleet.run_until_stable();
    let (counts, region) = (fleet.count_regions(), &fleet.regions[5]);
    assert_eq!(
        [region.primary, region.standby].map(|host| counts[host.unwrap()]),
        [1, 0]
    );
}

#[test]
fn unassigned_regions_go_to_the_newest_build_while_it_has_room() {
    let mut fleet = Fleet::new(40, 8, 64);
    (fleet.hosts.iter_mut()).for_each(|host| host.is_outdated = true);
    fleet.add_hosts(2);
    (fleet.regions.iter_mut()).for_each(|region| (region.primary, region.standby) = (None, None));
    fleet.run_until_stable();
    assert_eq!(fleet.count_regions()[40..], [4, 4]);
}

#[test]
fn thousand_hosts_get_twenty_thousand_regions() {
    let fleet = Fleet::new(1000, 142, 4000);
    assert!(
        fleet
            .count_regions()
            .into_iter()
            .all(|count| count <= 12 + 28)
    );
    assert!(
        (fleet.regions.iter())
            .all(|region| region.standby.is_some() && region.standby != region.primary)
    );
}
