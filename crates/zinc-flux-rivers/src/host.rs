//! The physics on Zinc Flux: one node of the cluster.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use zinc_flux::CheckpointMode::{Covered, Exact};
use zinc_flux::cluster::control::{ControlRequest, ControlResponse};
use zinc_flux::{
    Flux, Kernel, LinkId, Node, NodeId, OpenTick, QuantityId, RegionContents, RegionDefinition,
    Request, Response, SchedulerOptions, Tick, TickContext, WorldPlan, run_scheduler,
};

use crate::physics::{Cells, Change, Physics, Result};
use crate::world::{NODE_COUNT, REGION_COUNT, Side, WorldOptions};

const CREATION_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Borders {
    /// The link of each [`Side`].
    links: [LinkId; 4],
    accepted_amounts: Vec<u64>,
}

impl Borders {
    pub fn new(options: WorldOptions, tick: &OpenTick) -> Self {
        let find_link = |side| tick.find_link(options.get_neighbor(tick.get_region_id(), side));
        Self {
            links: Side::ALL.map(|side| find_link(side).expect("a torus has all four borders")),
            accepted_amounts: vec![0; options.width as usize],
        }
    }
}

pub struct TickCells<'a> {
    pub tick: &'a mut OpenTick,
    pub borders: &'a mut Borders,
}

impl Cells for TickCells<'_> {
    fn get_cells(&self, quantity: QuantityId) -> &[u64] {
        self.tick.get_cells(quantity)
    }

    fn get_halo(&self, side: Side, quantity: QuantityId) -> Option<&[u64]> {
        self.tick
            .get_halo(self.borders.links[side as usize], quantity)
    }

    fn publish_halo(&mut self, quantity: QuantityId) -> Result {
        Ok(self.tick.publish_halo(quantity)?)
    }

    fn apply_deltas(&mut self, quantity: QuantityId, deltas: &[i64]) -> Result {
        Ok(self.tick.apply_deltas(quantity, 0, deltas)?)
    }

    fn apply_fluxes(&mut self, quantity: QuantityId, fluxes: &[Flux]) -> Result {
        Ok(self.tick.apply_fluxes(quantity, fluxes)?)
    }

    fn send(&mut self, side: Side, quantity: QuantityId, amounts: &[u64]) -> Result {
        let Borders {
            links,
            accepted_amounts,
        } = self.borders;
        self.tick
            .send(links[side as usize], quantity, amounts, accepted_amounts)?;
        Ok(())
    }

    fn change_cell(
        &mut self,
        change: Change,
        quantity: QuantityId,
        cell: u32,
        amount: u64,
    ) -> Result {
        Ok(match change {
            Change::Source => self.tick.apply_sources(quantity, "spring", cell, &[amount]),
            Change::Sink => self.tick.apply_sinks(quantity, "drain", cell, &[amount]),
        }?)
    }

    fn change_field(&mut self, change: Change, quantity: QuantityId, amounts: &[u64]) -> Result {
        let mode = self.tick.get_quantities()[usize::from(quantity.0)].checkpoint_mode;
        let tick = &mut *self.tick;
        Ok(match (change, mode) {
            (Change::Source, Exact) => {
                tick.apply_deferred_sources(quantity, "sunlight", 0, amounts)
            }
            (Change::Sink, Exact) => tick.apply_deferred_sinks(quantity, "radiation", 0, amounts),
            (Change::Source, Covered) => {
                tick.apply_rewindable_sources(quantity, "sunlight", 0, amounts)
            }
            (Change::Sink, Covered) => {
                tick.apply_rewindable_sinks(quantity, "radiation", 0, amounts)
            }
        }?)
    }
}

struct RiverKernel {
    options: WorldOptions,
    tick_count: Arc<AtomicU64>,
}

impl Kernel for RiverKernel {
    type State = (Physics, Borders);

    fn create_state(&self, tick: &Tick) -> Self::State {
        let physics = Physics::new(self.options, tick.get_region_id());
        (physics, Borders::new(self.options, tick))
    }

    fn run_tick(
        &self,
        (physics, borders): &mut Self::State,
        tick: &mut Tick,
        _: &TickContext,
    ) -> Result {
        physics.run_tick(&mut TickCells { tick, borders })?;
        self.tick_count.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }
}

/// Ticks the regions of `node` on a new thread, and counts the ticks in `tick_count`.
pub fn spawn_scheduler(node: &Node, options: WorldOptions, tick_count: Arc<AtomicU64>) {
    let (handle, kernel) = (
        node.get_handle(),
        Arc::new(RiverKernel {
            options,
            tick_count,
        }),
    );
    std::thread::spawn(move || run_scheduler(&handle, kernel, SchedulerOptions::default()));
}

pub fn create_world(node: &Node, options: WorldOptions) -> anyhow::Result<()> {
    let plan = WorldPlan {
        definition: options.define_world()?,
        node_count: NODE_COUNT,
        initial_leaders: (0..REGION_COUNT)
            .map(|region| NodeId(region % NODE_COUNT))
            .collect(),
        input_checksum: 0,
    };
    let build_contents = |region: &RegionDefinition| RegionContents {
        columns: options.build_columns(region.id),
        ..RegionContents::default()
    };
    Ok(node.create_world(plan, build_contents, CREATION_TIMEOUT)?)
}

/// Returns an error unless an audit of the running world balances.
pub fn check_audit(node: &Node) -> anyhow::Result<()> {
    match node.execute_request(Request::Control(ControlRequest::Audit {
        retains_state: false,
    }))? {
        Response::Control(ControlResponse::Audit(audit))
            if audit.result.verdict == zinc_flux::audit::AuditVerdict::Balanced =>
        {
            Ok(())
        }
        response => anyhow::bail!("the audit does not balance: {response:?}"),
    }
}
