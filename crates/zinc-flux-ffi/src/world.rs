//! Creates a grid world from a host process.

use std::ffi::c_char;
use std::hash::{Hash, Hasher};
use std::mem::MaybeUninit;
use std::time::Duration;

use zinc_flux::world::{CellLayout, DEFAULT_ESCROW_BOUND, GridLayout, Topology, WorldDefinition};
use zinc_flux::{
    CheckpointMode, CreateWorldError, QuantityDefinition, RegionContents, RegionDefinition,
    TickRate, WorldPlan,
};

use crate::arguments::{borrow_array, borrow_text, require_pointer};
use crate::node::{ZfNode, call_node};
use crate::status::{CallResult, Failure, ZfStatus};

/// Up to four neighbors, without wraparound.
pub const ZF_TOPOLOGY_GRID: u32 = 0;
/// Four neighbors, with wraparound.
pub const ZF_TOPOLOGY_SQUARE_TORUS: u32 = 1;
/// Six neighbors, with wraparound.
pub const ZF_TOPOLOGY_HEXAGONAL_TORUS: u32 = 2;

/// A failover rewinds the interior flow of a checkpoint group to one tick. It is the default.
pub const ZF_CHECKPOINT_MODE_EXACT: u32 = 0;
/// Rivers and wind log far less, and a failover rewinds each border cell to a time of its own.
pub const ZF_CHECKPOINT_MODE_COVERED: u32 = 1;

/// A conserved quantity of a new world.
#[repr(C)]
pub struct ZfQuantity {
    /// The unique name, such as "ore".
    pub name: *const c_char,
    /// The initial escrow bound of every link; 0 selects the default of 10^12.
    pub escrow_bound: u64,
    /// The value of every cell of region 0, then of region 1, and so on. NULL means all zero.
    pub initial_cells: *const u64,
}

/// A grid of equal, rectangular regions, numbered in row-major order.
#[repr(C)]
pub struct ZfWorld {
    /// A label for operators.
    pub name: *const c_char,
    /// The number of nodes that must have joined before regions are placed.
    pub node_count: u32,
    /// A `ZF_TOPOLOGY_` constant.
    pub topology: u32,
    /// Regions per row.
    pub column_count: u32,
    /// Rows of regions.
    pub row_count: u32,
    /// Cells per row of a region.
    pub region_width: u32,
    /// Rows of cells in a region.
    pub region_height: u32,
    /// The initial tick rate of every region.
    pub tick_hz: f64,
    /// The quantities. An index in this array is a quantity ID.
    pub quantities: *const ZfQuantity,
    /// The number of `quantities`.
    pub quantity_count: usize,
}

fn build_grid(world: &ZfWorld) -> CallResult<GridLayout> {
    let topology = match world.topology {
        ZF_TOPOLOGY_GRID => Topology::Grid,
        ZF_TOPOLOGY_SQUARE_TORUS => Topology::SquareTorus,
        ZF_TOPOLOGY_HEXAGONAL_TORUS => Topology::HexagonalTorus,
        value => {
            return Err(Failure::from_invalid(format!(
                "topology {value} is unknown"
            )));
        }
    };
    Ok(GridLayout {
        topology,
        column_count: world.column_count,
        row_count: world.row_count,
        cells: CellLayout::Rectangle {
            width: world.region_width,
            height: world.region_height,
        },
    })
}

/// Returns the plan, and the initial cells of each quantity, which are empty if they are all zero.
unsafe fn build_plan(world: &ZfWorld) -> CallResult<(WorldPlan, Vec<&[u64]>)> {
    // SAFETY: the crate's pointer contract.
    let (name, quantities) = unsafe {
        (
            borrow_text("name", world.name)?,
            borrow_array("quantities", world.quantities, world.quantity_count)?,
        )
    };
    let registry = (quantities.iter())
        // SAFETY: the crate's pointer contract.
        .map(|quantity| unsafe { borrow_text("quantity name", quantity.name) })
        .map(|name| name.map(QuantityDefinition::new))
        .collect::<CallResult<_>>()?;
    let tick_rate = TickRate::from_hz(world.tick_hz).map_err(Failure::from_invalid)?;
    let mut definition = WorldDefinition::generate(name, registry, &build_grid(world)?, tick_rate)
        .map_err(Failure::from_invalid)?;
    let cell_count = definition.regions.len() * definition.regions[0].cell_count as usize;
    let mut columns = Vec::new();
    for &ZfQuantity {
        escrow_bound,
        initial_cells,
        ..
    } in quantities
    {
        definition.escrow_bounds.push(match escrow_bound {
            0 => DEFAULT_ESCROW_BOUND,
            bound => bound,
        });
        let length = if initial_cells.is_null() {
            0
        } else {
            cell_count
        };
        // SAFETY: the crate's pointer contract.
        columns.push(unsafe { borrow_array("initial_cells", initial_cells, length) }?);
    }
    definition.validate().map_err(Failure::from_invalid)?;
    let mut hasher = crc32fast::Hasher::new();
    columns.hash(&mut hasher);
    let plan = WorldPlan {
        definition,
        node_count: world.node_count,
        initial_leaders: Vec::new(),
        input_checksum: hasher.finish(),
    };
    Ok((plan, columns))
}

/// Creates `world`, and blocks until it runs or `timeout_ms` passes. The same call resumes an
/// interrupted creation. Call it only on an operator's request: a host that calls it on every start
/// would replace a world whose disks are all missing.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_node_create_world(
    node: Option<&ZfNode>,
    world: Option<&ZfWorld>,
    timeout_ms: u32,
) -> ZfStatus {
    call_node(node, |node| {
        // SAFETY: the crate's pointer contract.
        let (plan, columns) = unsafe { build_plan(require_pointer("world", world)?) }?;
        let build_contents = |region: &RegionDefinition| {
            let columns = columns.iter().map(|column| {
                let mut regions = column.chunks(region.cell_count as usize);
                regions.nth(region.id.0 as usize).unwrap_or(&[]).to_vec()
            });
            RegionContents {
                columns: columns.collect(),
                ..RegionContents::default()
            }
        };
        let timeout = Duration::from_millis(timeout_ms.into());
        (node.create_world(plan, build_contents, timeout)).map_err(|error| match error {
            CreateWorldError::Refused(error) => error.into(),
            CreateWorldError::InvalidContents { .. } => Failure::from_invalid(error),
            CreateWorldError::Timeout { .. } => Failure::new(ZfStatus::Unavailable, error),
            CreateWorldError::Stopped => Failure::new(ZfStatus::Stopped, error),
        })
    })
}

/// Sets the checkpoint mode of the quantity called `quantity` in the running world, and blocks until
/// that is committed. `mode` is a `ZF_CHECKPOINT_MODE_` constant. `pending_region_count` receives the
/// number of regions that have yet to adopt it; repeat the call to follow that.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_node_set_checkpoint_mode(
    node: Option<&ZfNode>,
    quantity: *const c_char,
    mode: u32,
    pending_region_count: Option<&mut MaybeUninit<u32>>,
) -> ZfStatus {
    call_node(node, |node| {
        let output = require_pointer("pending_region_count", pending_region_count)?;
        // SAFETY: the crate's pointer contract.
        let quantity = unsafe { borrow_text("quantity", quantity) }?;
        let mode = match mode {
            ZF_CHECKPOINT_MODE_EXACT => CheckpointMode::Exact,
            ZF_CHECKPOINT_MODE_COVERED => CheckpointMode::Covered,
            _ => return Err(Failure::from_invalid(format!("mode {mode} is unknown"))),
        };
        output.write(node.set_checkpoint_mode(quantity, mode)?);
        Ok(())
    })
}
