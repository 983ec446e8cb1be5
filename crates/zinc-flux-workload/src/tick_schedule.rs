//! Tick rates and link activity over time.
//!
//! Invariant: whether a region is due in a frame depends only on the frame index, so hosts and the
//! report agree on the scheduled ticks, across leader changes too. Frames run at the highest tick
//! rate, and slower regions are staggered over them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use zinc_flux_ledger::world::GridLayout;
use zinc_flux_ledger::{RegionId, TickRate};

use crate::file::{HotCluster, Workload};
use crate::random::{Stream, create_rng};

/// Links per region in a hexagonal torus.
pub(crate) const LINK_COUNT: usize = 6;

/// An interval in which no hot cluster moves.
pub(crate) struct Stage {
    pub first_frame: u64,
    /// Indexed by region.
    pub tick_rates: Vec<TickRate>,
    /// The activity tier of each outbound link, indexed by region and link.
    pub link_tiers: Vec<[u8; LINK_COUNT]>,
    /// The regions of each hot cluster, by ascending distance from its center.
    pub cluster_regions: Vec<Vec<RegionId>>,
}

pub(crate) struct TickSchedule {
    pub frame_hz: f64,
    pub stages: Vec<Stage>,
    /// Each region's offset in frames.
    frame_offsets: Vec<u64>,
}

fn to_microhertz(rate_hz: f64) -> u128 {
    u128::from((rate_hz * 1e6).round() as u64)
}

impl TickSchedule {
    pub fn new(workload: &Workload, grid: &GridLayout) -> Self {
        let later_waypoints = workload
            .hot_clusters
            .iter()
            .flat_map(|cluster| &cluster.waypoints[1..]);
        let mut start_times: Vec<f64> = later_waypoints.map(|waypoint| waypoint.at_s).collect();
        start_times.push(-workload.run.warmup_s);
        start_times.sort_by(f64::total_cmp);
        start_times.dedup();
        let mut stages: Vec<Stage> = start_times
            .iter()
            .map(|&at_s| build_stage(workload, grid, at_s))
            .collect();
        let tick_rates = stages.iter().flat_map(|stage| &stage.tick_rates);
        let frame_hz = tick_rates.map(|rate| rate.get_hz()).fold(0.0, f64::max);
        for (stage, at_s) in stages.iter_mut().zip(start_times) {
            stage.first_frame = ((at_s + workload.run.warmup_s) * frame_hz).ceil() as u64;
        }
        let mut rng = create_rng(workload.run.seed, Stream::TickOffset, 0);
        let frame_offsets = stages[0]
            .tick_rates
            .iter()
            .map(|_| rng.u64(..1 << 24))
            .collect();
        Self {
            frame_hz,
            stages,
            frame_offsets,
        }
    }

    /// Returns the first frame that nominally starts at or after run time `time`.
    pub fn to_frame(&self, time: Duration) -> u64 {
        (time.as_secs_f64() * self.frame_hz).ceil() as u64
    }

    pub fn get_stage_index(&self, frame: u64) -> usize {
        self.stages
            .partition_point(|stage| stage.first_frame <= frame)
            - 1
    }

    pub fn get_stage(&self, frame: u64) -> &Stage {
        &self.stages[self.get_stage_index(frame)]
    }

    pub fn get_tick_rate(&self, region: RegionId, frame: u64) -> TickRate {
        self.get_stage(frame).tick_rates[region.0 as usize]
    }

    /// Returns the first frame at or after `first_frame` in which `region` ticks.
    pub fn find_due_frame(&self, region: RegionId, first_frame: u64) -> u64 {
        let stage_index = self.get_stage_index(first_frame);
        let tick_rate =
            to_microhertz(self.stages[stage_index].tick_rates[region.0 as usize].get_hz());
        let frame_rate = to_microhertz(self.frame_hz);
        if tick_rate == frame_rate {
            return first_frame;
        }
        let offset = self.frame_offsets[region.0 as usize];
        let elapsed_tick_count = u128::from(first_frame + offset) * tick_rate / frame_rate;
        let due_frame =
            ((elapsed_tick_count + 1) * frame_rate).div_ceil(tick_rate) as u64 - 1 - offset;
        match self.stages.get(stage_index + 1) {
            Some(next) if next.first_frame <= due_frame => {
                self.find_due_frame(region, next.first_frame)
            }
            _ => due_frame,
        }
    }

    /// Lists the frames in `frames` in which `region` ticks.
    pub fn list_due_frames(
        &self,
        region: RegionId,
        frames: Range<u64>,
    ) -> impl Iterator<Item = u64> {
        let first = self.find_due_frame(region, frames.start);
        std::iter::successors(Some(first), move |frame| {
            Some(self.find_due_frame(region, frame + 1))
        })
        .take_while(move |frame| *frame < frames.end)
    }
}

fn build_stage(workload: &Workload, grid: &GridLayout, at_s: f64) -> Stage {
    let to_rate = |tick_hz| TickRate::from_hz(tick_hz).expect("validation limits tick_hz");
    let ticks = &workload.ticks;
    let mut tick_rates = Vec::new();
    for row in 0..grid.row_count {
        let tick_hz = if ticks.slow_rows.contains(&row) {
            ticks.slow_hz
        } else {
            ticks.default_hz
        };
        tick_rates.extend((0..grid.column_count).map(|_| to_rate(tick_hz)));
    }
    let clusters = &workload.hot_clusters;
    let cluster_regions: Vec<_> = clusters
        .iter()
        .map(|cluster| list_cluster_regions(cluster, grid, at_s))
        .collect();
    for (cluster, regions) in clusters.iter().zip(&cluster_regions).rev() {
        for region in regions {
            tick_rates[region.0 as usize] = to_rate(cluster.tick_hz);
        }
    }
    Stage {
        first_frame: 0,
        link_tiers: assign_link_tiers(workload, &tick_rates),
        tick_rates,
        cluster_regions,
    }
}

fn list_cluster_regions(cluster: &HotCluster, grid: &GridLayout, at_s: f64) -> Vec<RegionId> {
    let reached = cluster
        .waypoints
        .iter()
        .rfind(|waypoint| waypoint.at_s <= at_s);
    let waypoint = reached.unwrap_or(&cluster.waypoints[0]);
    let center = grid.get_region_id(waypoint.center);
    let mut regions: Vec<_> = (0..grid.column_count * grid.row_count)
        .map(RegionId)
        .collect();
    regions.retain(|&region| grid.get_distance(center, region) <= waypoint.radius);
    regions.sort_by_cached_key(|&region| grid.get_distance(center, region));
    regions
}

fn assign_link_tiers(workload: &Workload, tick_rates: &[TickRate]) -> Vec<[u8; LINK_COUNT]> {
    let mut rng = create_rng(workload.run.seed, Stream::LinkOrder, 0);
    let mut links_by_rate = BTreeMap::<u64, Vec<_>>::new();
    for (region, rate) in tick_rates.iter().enumerate() {
        let links = links_by_rate.entry(rate.get_hz().to_bits()).or_default();
        links.extend((0..LINK_COUNT).map(|link| (rng.u64(..), region, link)));
    }
    let mut link_tiers = vec![[0; LINK_COUNT]; tick_rates.len()];
    for mut links in links_by_rate.into_values() {
        links.sort_unstable();
        let mut preceding_fraction = 0.0;
        for (tier_index, tier) in workload.border_activity.tiers.iter().enumerate() {
            let preceding_count = (preceding_fraction * links.len() as f64).round() as usize;
            for &(_, region, link) in links.iter().skip(preceding_count) {
                link_tiers[region][link] = tier_index as u8;
            }
            preceding_fraction += tier.link_fraction;
        }
    }
    link_tiers
}
