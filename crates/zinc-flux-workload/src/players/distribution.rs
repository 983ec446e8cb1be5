//! Where the players are.
//!
//! Invariant: a player's assigned region depends only on the workload, the account and the time,
//! so every host and the report derive the same one.

use std::time::Duration;

use zinc_flux_ledger::{AccountId, RegionId};

use crate::file::PlayerSettings;
use crate::plan::Plan;
use crate::random::{Stream, create_rng};

/// The accounts of quiet group `index` begin at `(index + 1) << QUIET_GROUP_SHIFT`.
const QUIET_GROUP_SHIFT: u32 = 40;

pub(super) fn get_quiet_account(group_index: usize, player_index: u32) -> AccountId {
    AccountId(((group_index as u64 + 1) << QUIET_GROUP_SHIFT) + u64::from(player_index))
}

/// Returns the index of the quiet group that the player of `account` belongs to.
pub(crate) fn find_quiet_group(account: AccountId) -> Option<usize> {
    ((account.0 >> QUIET_GROUP_SHIFT) as usize).checked_sub(1)
}

/// A player's fixed position in the distribution over regions.
#[derive(Clone, Copy, Default)]
pub(super) struct Position {
    /// The hot cluster that the player follows.
    cluster_index: Option<usize>,
    quantile: f64,
}

impl Position {
    pub fn draw(plan: &Plan, account: AccountId) -> Self {
        let mut rng = create_rng(plan.workload.run.seed, Stream::PlayerRegion, account.0);
        let mut remaining_fraction = rng.f64();
        let cluster_index = plan.workload.hot_clusters.iter().position(|cluster| {
            remaining_fraction -= cluster.player_fraction;
            remaining_fraction < 0.0
        });
        Self {
            cluster_index,
            quantile: rng.f64(),
        }
    }
}

/// Cumulative Zipf weights by distance rank.
#[derive(Clone)]
pub(super) struct Distribution(Vec<f64>);

impl Distribution {
    pub fn new(plan: &Plan, settings: &PlayerSettings) -> Self {
        let weight_sums = (1..=plan.world.regions.len()).scan(0.0, |sum, rank| {
            *sum += (rank as f64).powf(-settings.region_zipf_exponent);
            Some(*sum)
        });
        Self(weight_sums.collect())
    }

    /// Returns the region that is assigned to `position` at run time `time`.
    pub fn find_region(&self, plan: &Plan, position: Position, time: Duration) -> RegionId {
        let stage = plan.schedule.get_stage(plan.schedule.to_frame(time));
        self.select_region(&stage.cluster_regions, position)
    }

    fn select_region(&self, clusters: &[Vec<RegionId>], position: Position) -> RegionId {
        if let Some(cluster_index) = position.cluster_index {
            let regions = &clusters[cluster_index];
            let weight = position.quantile * self.0[regions.len() - 1];
            return regions[self.0.partition_point(|&sum| sum < weight)];
        }
        let select_index = |count: usize| (position.quantile * count as f64) as usize;
        let index = select_index(clusters.iter().map(Vec::len).sum());
        let world_region = RegionId(select_index(self.0.len()) as u32);
        (clusters.iter().flatten().nth(index).copied()).unwrap_or(world_region)
    }
}

impl Plan {
    /// Returns the region to which the most players are assigned during the load, and which thus
    /// gets the most commands.
    pub fn find_crowded_region(&self) -> Option<RegionId> {
        let settings = self.workload.players.as_ref()?;
        let distribution = Distribution::new(self, settings);
        let [start_frame, end_frame] =
            [self.to_run_time(0.0), self.get_load_end()].map(|time| self.schedule.to_frame(time));
        let mut player_frame_counts = vec![0; self.world.regions.len()];
        let mut stage_end_frame = end_frame;
        for stage in self.schedule.stages.iter().rev() {
            let first_frame = stage.first_frame.clamp(start_frame, stage_end_frame);
            for index in 0..settings.player_count {
                let position = Position::draw(self, AccountId(index.into()));
                let region = distribution.select_region(&stage.cluster_regions, position);
                player_frame_counts[region.0 as usize] += stage_end_frame - first_frame;
            }
            stage_end_frame = first_frame;
        }
        (self.list_regions()).max_by_key(|region| player_frame_counts[region.0 as usize])
    }
}
