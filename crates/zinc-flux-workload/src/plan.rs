//! Everything that follows from a workload: the world, placement, clocks and bounds.
//!
//! Invariant: a plan is a pure function of its workload, so every process derives the same one.

use std::time::Duration;

use zinc_flux_ledger::limits::MAX_ESCROW_BOUND;
use zinc_flux_ledger::world::{CellLayout, GridLayout, Topology, WorldDefinition};
use zinc_flux_ledger::{
    QuantityDefinition, QuantityId, RegionContents, RegionDefinition, RegionId,
};
use zinc_flux_replication::NodeId;

use crate::file::{
    Fault, FaultKind, FaultTarget, FramePhase, InitialPlacement, QuantityGroup, Workload,
    WorkloadError,
};
use crate::random::{Stream, create_rng, list_log_uniform_amounts};
use crate::tick_schedule::{LINK_COUNT, TickSchedule};

/// A storage leader keeps the input of a slower region until shortly before its tick.
const MAX_FAST_TICK_PERIOD: Duration = Duration::from_millis(100);

/// The clock errors and frame phase of one node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NodeTiming {
    /// The node's clocks advance `1 + clock_drift` seconds per true second.
    pub clock_drift: f64,
    /// The error of the node's wall clock at the start of the run.
    pub clock_offset_ms: f64,
    first_frame_s: f64,
    frame_period_s: f64,
}

impl NodeTiming {
    /// Returns the run time at which the node starts `frame`.
    pub fn get_frame_time(&self, frame: u64) -> Duration {
        Duration::from_secs_f64((self.first_frame_s + frame as f64 * self.frame_period_s).max(0.0))
    }

    /// Postpones every frame by `shift_s`, which may be negative.
    pub fn shift_frames(&mut self, shift_s: f64) {
        self.first_frame_s += shift_s;
    }

    /// Returns the first frame that starts at or after run time `time`.
    pub fn find_next_frame(&self, time: Duration) -> u64 {
        ((time.as_secs_f64() - self.first_frame_s) / self.frame_period_s).ceil() as u64
    }
}

/// A validated workload and the values derived from it.
pub struct Plan {
    /// The workload.
    pub workload: Workload,
    /// The world to create.
    pub world: WorldDefinition,
    pub(crate) grid: GridLayout,
    /// Indexed by region and link.
    pub(crate) neighbors: Vec<[RegionId; LINK_COUNT]>,
    pub(crate) schedule: TickSchedule,
    /// The quantities that ticks and players move: those that some cell may hold initially.
    pub(crate) active_quantities: Vec<QuantityId>,
    /// Indexed by quantity group.
    mean_amounts: Vec<f64>,
}

impl Plan {
    /// Validates `workload` and derives its plan.
    pub fn new(workload: Workload) -> Result<Self, WorkloadError> {
        workload.validate()?;
        let grid = GridLayout {
            topology: Topology::HexagonalTorus,
            column_count: workload.world.column_count,
            row_count: workload.world.row_count,
            cells: CellLayout::Uniform {
                cell_count: workload.world.cells_per_region,
                cells_per_border: workload.world.cells_per_border,
            },
        };
        let schedule = TickSchedule::new(&workload, &grid);
        let tick_rates = &schedule.get_stage(0).tick_rates;
        let mut world = WorldDefinition::generate(
            &workload.name,
            define_quantities(&workload),
            &grid,
            tick_rates[0],
        )?;
        for (region, &tick_rate) in world.regions.iter_mut().zip(tick_rates) {
            region.tick_rate = tick_rate;
        }
        let is_active = |quantity: &QuantityDefinition| {
            workload.quantities[usize::from(quantity.checkpoint_group)].is_active()
        };
        Ok(Self {
            active_quantities: ((0..).map(QuantityId).zip(&world.quantities))
                .filter_map(|(id, quantity)| is_active(quantity).then_some(id))
                .collect(),
            neighbors: (world.get_neighbor_lists().iter())
                .map(|list| {
                    list[..]
                        .try_into()
                        .expect("a torus region has six neighbors")
                })
                .collect(),
            mean_amounts: workload
                .quantities
                .iter()
                .map(calculate_mean_amount)
                .collect(),
            workload,
            world,
            grid,
            schedule,
        })
    }

    /// Returns the IDs of all regions.
    pub fn list_regions(&self) -> impl Iterator<Item = RegionId> + use<> {
        (0..self.world.regions.len() as u32).map(RegionId)
    }

    /// Converts seconds after the end of warm-up to a run time.
    pub fn to_run_time(&self, at_s: f64) -> Duration {
        Duration::from_secs_f64(self.workload.run.warmup_s + at_s)
    }

    /// Returns the run time at which transfers and new commands stop.
    pub fn get_load_end(&self) -> Duration {
        self.to_run_time(self.workload.run.duration_s)
    }

    /// Returns the run time by which the load has ended on all `nodes`. A negative `clock_drift`
    /// delays it past [`get_load_end`](Self::get_load_end), and zero escrow is final only after it.
    /// One more frame covers the nodes that have shifted their phase.
    pub fn get_latest_load_end(&self, nodes: impl Iterator<Item = u32>) -> Duration {
        let drain_frame = self.schedule.to_frame(self.get_load_end());
        nodes
            .map(|node| self.get_node_timing(node).get_frame_time(drain_frame + 1))
            .fold(self.get_load_end(), Ord::max)
    }

    /// Returns the `initial_leaders` of the world's creation. With blocks it is empty, so the
    /// directory chooses, as it does for `zinc-flux init`.
    pub fn list_requested_leaders(&self) -> Vec<NodeId> {
        match self.workload.deployment.initial_placement {
            InitialPlacement::RowMajorBlocks => Vec::new(),
            InitialPlacement::RoundRobin => (self.list_regions())
                .map(|region| NodeId(region.0 % self.workload.deployment.get_member_count()))
                .collect(),
        }
    }

    /// Lists each region of `deployment.pins` with its leader. With storage nodes, `node_index` selects
    /// one of them, modulo their number.
    pub fn list_pins(&self) -> impl Iterator<Item = (RegionId, NodeId)> {
        let member_count = self.workload.deployment.get_member_count();
        (self.workload.deployment.pins.iter()).map(move |pin| {
            (
                self.grid.get_region_id(pin.region),
                NodeId(pin.node_index % member_count),
            )
        })
    }

    /// Returns the index of the first leader of `region`, unless the directory packs the world.
    pub fn get_initial_leader(&self, region: RegionId) -> u32 {
        let node_count = self.workload.deployment.node_count;
        match self.workload.deployment.initial_placement {
            InitialPlacement::RoundRobin => region.0 % node_count,
            InitialPlacement::RowMajorBlocks => {
                (u64::from(region.0) * u64::from(node_count) / self.world.regions.len() as u64)
                    as u32
            }
        }
    }

    /// Returns which of `host_count` hosts runs `node`. Hosts get consecutive machines; with more
    /// hosts than machines, the first hosts get none.
    pub fn get_host_index(&self, node: u32, host_count: u32) -> u32 {
        let deployment = &self.workload.deployment;
        let spare_count = self.count_spare_hosts(host_count);
        let machine_number = u64::from(deployment.get_machine_index(node)) + 1;
        let index = (machine_number * u64::from(host_count - spare_count) - 1)
            / u64::from(deployment.get_machine_count());
        spare_count + index as u32
    }

    fn count_spare_hosts(&self, host_count: u32) -> u32 {
        host_count.saturating_sub(self.workload.deployment.get_machine_count())
    }

    /// Returns the host that runs the players who start in `region`: a host without nodes other
    /// than host 0, or else the first leader's host, as a game server's gateway.
    pub(crate) fn get_player_host_index(&self, region: RegionId, host_count: u32) -> u32 {
        match self.count_spare_hosts(host_count) {
            0 | 1 => self.get_host_index(self.get_initial_leader(region), host_count),
            spare_count => 1 + region.0 % (spare_count - 1),
        }
    }

    /// Returns the clock errors and the frame phase of `node`.
    pub fn get_node_timing(&self, node: u32) -> NodeTiming {
        let ticks = &self.workload.ticks;
        let mut rng = create_rng(self.workload.run.seed, Stream::NodeTiming, node.into());
        let clock_drift = (2.0 * rng.f64() - 1.0) * ticks.clock_drift_ppm / 1e6;
        let frame_period_s = 1.0 / (self.schedule.frame_hz * (1.0 + clock_drift));
        NodeTiming {
            clock_drift,
            clock_offset_ms: (2.0 * rng.f64() - 1.0) * ticks.clock_offset_ms,
            first_frame_s: match ticks.phase {
                FramePhase::Aligned => 0.0,
                FramePhase::Random => rng.f64() * frame_period_s,
            },
            frame_period_s,
        }
    }

    /// Returns the region whose leader determines the target of `fault`, if there is one.
    pub fn get_target_region(&self, fault: &Fault) -> Option<RegionId> {
        match fault.target? {
            FaultTarget::OwnerOfRegion(coordinates) | FaultTarget::MachineOfRegion(coordinates) => {
                Some(self.grid.get_region_id(coordinates))
            }
            _ => None,
        }
    }

    /// Returns the time that `slow_physics` faults add to a tick of `region` at run time `time`.
    pub fn get_added_tick_cost(&self, region: RegionId, time: Duration) -> Duration {
        let costs = self
            .iter_region_faults(region, time)
            .map(|kind| match kind {
                FaultKind::SlowPhysics {
                    added_tick_cost_ms, ..
                } => Duration::from_secs_f64(added_tick_cost_ms / 1e3),
                _ => Duration::ZERO,
            });
        costs.sum()
    }

    /// Returns the tick period of `region` at run time `time`.
    pub fn get_tick_period(&self, region: RegionId, time: Duration) -> Duration {
        (self
            .schedule
            .get_tick_rate(region, self.schedule.to_frame(time)))
        .get_period()
    }

    /// Returns whether a transfer has reached `region` at run time `time` once its storage leader holds it.
    /// It has reached a fast region only when its remote host does.
    pub fn counts_arrival_at_storage(&self, region: RegionId, time: Duration) -> bool {
        self.get_tick_period(region, time) > MAX_FAST_TICK_PERIOD
    }

    /// Returns whether a tick of `region` at run time `time` ends its process.
    pub fn has_crashing_physics(&self, region: RegionId, time: Duration) -> bool {
        (self.iter_region_faults(region, time))
            .any(|kind| matches!(kind, FaultKind::CrashingPhysics { .. }))
    }

    /// Iterates over the faults that name `region` and are in progress at run time `time`.
    fn iter_region_faults(
        &self,
        region: RegionId,
        time: Duration,
    ) -> impl Iterator<Item = FaultKind> {
        let faults = self.workload.faults.iter().filter(move |fault| {
            let end_s = fault.at_s + fault.kind.get_duration_s();
            self.get_target_region(fault) == Some(region)
                && (self.to_run_time(fault.at_s)..self.to_run_time(end_s)).contains(&time)
        });
        faults.map(|fault| fault.kind)
    }

    /// Lists the target nodes of `fault` in ascending order. While the `leader` of a target region
    /// is unknown, every node is a candidate.
    pub fn list_target_nodes(&self, fault: &Fault, leader: Option<u32>) -> Vec<u32> {
        let deployment = &self.workload.deployment;
        let target = match fault.kind {
            FaultKind::Partition {
                isolated_node_range: range,
                ..
            }
            | FaultKind::OneWayPartition {
                source_node_range: range,
                ..
            } => Some(FaultTarget::NodeRange(range)),
            _ => fault.target,
        };
        let is_target = |&node: &u32| match target {
            None => true,
            Some(FaultTarget::NodeIndex(index)) => node == index,
            Some(FaultTarget::NodeRange([first, last])) => (first..=last).contains(&node),
            Some(FaultTarget::MachineIndex(index)) => deployment.get_machine_index(node) == index,
            Some(FaultTarget::RackIndex(index)) => deployment.get_rack_index(node) == Some(index),
            Some(FaultTarget::OwnerOfRegion(_)) => {
                leader.map_or(node < deployment.node_count, |leader| leader == node)
            }
            Some(FaultTarget::MachineOfRegion(_)) => leader.is_none_or(|leader| {
                deployment.get_machine_index(leader) == deployment.get_machine_index(node)
            }),
        };
        (0..deployment.get_process_count())
            .filter(is_target)
            .collect()
    }

    /// Returns the definition of `region`, with the workload's escrow bounds.
    ///
    /// # Panics
    ///
    /// Panics if `region` is not in the world.
    pub fn build_region_definition(&self, region: RegionId) -> RegionDefinition {
        let mut definition = self
            .world
            .get_region_definition(region)
            .expect("region is in the world");
        for (link_index, link) in definition.links.iter_mut().enumerate() {
            link.bounds = self.list_bounds(region, link_index, 0).collect();
        }
        definition
    }

    /// Returns the initial cells and the offline accounts of `region`.
    pub fn build_region_contents(&self, region: RegionId) -> RegionContents {
        RegionContents {
            columns: self.build_initial_columns(region),
            accounts: self.build_offline_accounts(region),
            ..RegionContents::default()
        }
    }

    pub(crate) fn build_initial_columns(&self, region: RegionId) -> Vec<Vec<u64>> {
        let mut rng = create_rng(
            self.workload.run.seed,
            Stream::InitialCells,
            region.0.into(),
        );
        let columns = (0..self.world.quantities.len()).map(|quantity_index| {
            let cell_count = self.workload.world.cells_per_region as usize;
            match self.get_quantity_group(quantity_index).initial_cell_range {
                [0, 0] => vec![0; cell_count],
                [minimum, maximum] => (0..cell_count)
                    .map(|_| rng.u64(minimum..=maximum))
                    .collect(),
            }
        });
        columns.collect()
    }

    /// Returns the expected transfer rate at the end of warm-up.
    pub fn calculate_nominal_transfers_per_s(&self) -> f64 {
        let stage = self
            .schedule
            .get_stage(self.schedule.to_frame(self.to_run_time(0.0)));
        let link_rates =
            stage
                .link_tiers
                .iter()
                .zip(&stage.tick_rates)
                .flat_map(|(tiers, rate)| {
                    tiers.map(|tier| self.get_mean_active_lane_count(tier) * rate.get_hz())
                });
        link_rates.sum::<f64>() * self.active_quantities.len() as f64
    }

    /// Returns the receiver and the expected transfer count of each link of `region` in `frame`.
    pub fn list_link_loads(
        &self,
        region: RegionId,
        frame: u64,
    ) -> impl Iterator<Item = (RegionId, f64)> {
        let tiers = self.schedule.get_stage(frame).link_tiers[region.0 as usize];
        let quantity_count = self.active_quantities.len() as f64;
        let transfer_counts =
            tiers.map(|tier| self.get_mean_active_lane_count(tier) * quantity_count);
        self.neighbors[region.0 as usize]
            .iter()
            .copied()
            .zip(transfer_counts)
    }

    pub(crate) fn get_group_index(&self, quantity_index: usize) -> usize {
        self.world.quantities[quantity_index]
            .checkpoint_group
            .into()
    }

    pub(crate) fn get_quantity_group(&self, quantity_index: usize) -> &QuantityGroup {
        &self.workload.quantities[self.get_group_index(quantity_index)]
    }

    /// Returns the escrow bound of each quantity on one outbound link in `frame`.
    pub(crate) fn list_bounds(
        &self,
        region: RegionId,
        link_index: usize,
        frame: u64,
    ) -> impl Iterator<Item = u64> {
        let tier = self.schedule.get_stage(frame).link_tiers[region.0 as usize][link_index];
        let tick_count =
            self.workload.escrow.bound_s * self.schedule.get_tick_rate(region, frame).get_hz();
        let transfer_count = tick_count * self.get_mean_active_lane_count(tier);
        (0..self.world.quantities.len()).map(move |quantity_index| {
            let outflow = transfer_count * self.mean_amounts[self.get_group_index(quantity_index)];
            let [_, maximum_amount] = self
                .get_quantity_group(quantity_index)
                .transfer_amount_range;
            (outflow as u64).clamp(maximum_amount, MAX_ESCROW_BOUND)
        })
    }

    fn get_mean_active_lane_count(&self, tier: u8) -> f64 {
        let active_fraction =
            self.workload.border_activity.tiers[usize::from(tier)].active_fraction;
        active_fraction * f64::from(self.workload.world.cells_per_border)
    }
}

fn define_quantities(workload: &Workload) -> Vec<QuantityDefinition> {
    let mut quantities = Vec::new();
    for (checkpoint_group, group) in (0..).zip(&workload.quantities) {
        for index in 0..group.quantity_count {
            let name = match group.quantity_count {
                1 => group.name.clone(),
                _ => format!("{}_{index}", group.name),
            };
            quantities.push(QuantityDefinition {
                checkpoint_group,
                checkpoint_mode: group.checkpoint_mode,
                ..QuantityDefinition::new(name)
            });
        }
    }
    quantities
}

fn calculate_mean_amount(group: &QuantityGroup) -> f64 {
    const SAMPLE_COUNT: usize = 1024;
    let amounts = list_log_uniform_amounts(group.transfer_amount_range, SAMPLE_COUNT);
    amounts.map(|amount| amount as f64).sum::<f64>() / SAMPLE_COUNT as f64
}
