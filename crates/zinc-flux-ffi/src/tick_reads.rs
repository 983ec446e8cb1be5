//! What physics can read during a tick.
//!
//! Invariant: a view borrows the tick's memory without a copy, until the next write of that tick.

use std::ffi::c_char;
use std::mem::MaybeUninit;

use zinc_flux::{LinkId, OpenTick, QuantityId, Refusal, RegionId, WriteError};

use crate::arguments::{borrow_array_mut, borrow_text};
use crate::status::{CallResult, Failure, ZfStatus};
use crate::tick::{ZfTick, read_tick};

/// The region of a tick. Its pointer is valid until the tick's next write or its end.
#[repr(C)]
pub struct ZfRegionView {
    /// The region's ID.
    pub region: u32,
    /// The number of cells.
    pub cell_count: u32,
    /// The number of this tick, from 1.
    pub tick: u64,
    /// The tick rate.
    pub tick_hz: f64,
    /// The number of quantities. Their IDs count from 0.
    pub quantity_count: u16,
    /// The number of borders. Their link IDs count from 0.
    pub link_count: u16,
    /// The world's opaque parameters for the host's physics.
    pub host_parameters: *const u8,
    /// The number of bytes in `host_parameters`.
    pub host_parameters_length: usize,
}

/// The units of one quantity in one cell.
#[repr(C)]
pub struct ZfCellValue {
    /// The cell's index.
    pub cell: u32,
    /// The units.
    pub value: u64,
}

/// One border. Its pointers are valid until the tick's next write or its end.
#[repr(C)]
pub struct ZfLinkView {
    /// The region on the other side.
    pub peer: u32,
    /// The number of cell pairs.
    pub pair_count: usize,
    /// This region's cell of each pair.
    pub local_cells: *const u32,
    /// The neighbor's cell of each pair.
    pub peer_cells: *const u32,
}

/// Values of one quantity. They are valid until the tick's next write or its end.
#[repr(C)]
pub struct ZfColumnView {
    /// One value per cell or per cell pair.
    pub values: *const u64,
    /// The number of values.
    pub length: usize,
}

impl From<&[u64]> for ZfColumnView {
    fn from(values: &[u64]) -> Self {
        Self {
            values: values.as_ptr(),
            length: values.len(),
        }
    }
}

/// The escrow of one quantity on an outbound link.
#[repr(C)]
pub struct ZfEscrow {
    /// The units that the neighbor has not acknowledged.
    pub units: u64,
    /// The units that `zf_tick_send` still accepts.
    pub capacity: u64,
    /// The escrow bound.
    pub bound: u64,
}

fn check_quantity(tick: &OpenTick, index: u16) -> CallResult<QuantityId> {
    let quantity = QuantityId(index);
    if usize::from(index) >= tick.get_quantities().len() {
        return Err(Failure::from_invalid(Refusal::UnknownQuantity { quantity }));
    }
    Ok(quantity)
}

fn check_link(tick: &OpenTick, index: u16) -> CallResult<(LinkId, RegionId)> {
    let (link, link_count) = (LinkId(index), tick.get_link_count());
    match tick.get_link_peer(link) {
        Some(peer) => Ok((link, peer)),
        None => Err(WriteError::UnknownLink { link, link_count }.into()),
    }
}

/// Describes the tick's region.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_get_region(
    tick: Option<&ZfTick>,
    view: Option<&mut MaybeUninit<ZfRegionView>>,
) -> ZfStatus {
    read_tick(tick, "view", view, |tick| {
        Ok(ZfRegionView {
            region: tick.get_region_id().0,
            cell_count: tick.get_cell_count(),
            tick: tick.get_tick(),
            tick_hz: tick.get_tick_rate().get_hz(),
            quantity_count: tick.get_quantities().len() as u16,
            link_count: tick.get_link_count() as u16,
            host_parameters: tick.get_host_parameters().as_ptr(),
            host_parameters_length: tick.get_host_parameters().len(),
        })
    })
}

/// Finds the ID of the quantity called `name`, or returns `ZF_STATUS_NOT_FOUND`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_tick_find_quantity(
    tick: Option<&ZfTick>,
    name: *const c_char,
    quantity: Option<&mut MaybeUninit<u16>>,
) -> ZfStatus {
    read_tick(tick, "quantity", quantity, |tick| {
        // SAFETY: the crate's pointer contract.
        let name = unsafe { borrow_text("name", name) }?;
        (tick.find_quantity(name).map(|quantity| quantity.0)).ok_or_else(|| {
            Failure::new(ZfStatus::NotFound, format!("no quantity has name {name:?}"))
        })
    })
}

/// Writes a number that changes whenever the region gains or loses a border. A host that caches
/// anything by link ID rebuilds it then.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_get_link_version(
    tick: Option<&ZfTick>,
    version: Option<&mut MaybeUninit<u64>>,
) -> ZfStatus {
    read_tick(tick, "version", version, |tick| Ok(tick.get_link_version()))
}

/// Writes whether the border `link` is closed, so that it accepts no sends or carries.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_is_link_closed(
    tick: Option<&ZfTick>,
    link: u16,
    is_closed: Option<&mut MaybeUninit<bool>>,
) -> ZfStatus {
    read_tick(tick, "is_closed", is_closed, |tick| {
        Ok(tick.is_link_closed(check_link(tick, link)?.0))
    })
}

/// Describes the border `link`.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_get_link(
    tick: Option<&ZfTick>,
    link: u16,
    view: Option<&mut MaybeUninit<ZfLinkView>>,
) -> ZfStatus {
    read_tick(tick, "view", view, |tick| {
        let (link, peer) = check_link(tick, link)?;
        let local_cells = tick.get_border_cells(link);
        Ok(ZfLinkView {
            peer: peer.0,
            pair_count: local_cells.len(),
            local_cells: local_cells.as_ptr(),
            peer_cells: tick.get_peer_cells(link).as_ptr(),
        })
    })
}

/// Borrows the value of every cell, with this tick's credits and writes.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_get_cells(
    tick: Option<&ZfTick>,
    quantity: u16,
    view: Option<&mut MaybeUninit<ZfColumnView>>,
) -> ZfStatus {
    read_tick(tick, "view", view, |tick| {
        Ok(tick.get_cells(check_quantity(tick, quantity)?).into())
    })
}

/// Reads the value of one cell. Unlike `zf_tick_get_cells`, it keeps a sparse quantity sparse.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_get_cell(
    tick: Option<&ZfTick>,
    quantity: u16,
    cell: u32,
    value: Option<&mut MaybeUninit<u64>>,
) -> ZfStatus {
    read_tick(tick, "value", value, |tick| {
        let cell_count = tick.get_cell_count();
        if cell >= cell_count {
            return Err(Failure::from_invalid(Refusal::UnknownCell {
                cell,
                cell_count,
            }));
        }
        Ok(tick.get_cell(check_quantity(tick, quantity)?, cell))
    })
}

/// Writes the first `capacity` non-zero cells to `cells`, in ascending order, and the number of all
/// non-zero cells to `cell_count`. It keeps a sparse quantity sparse.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_tick_list_nonzero_cells(
    tick: Option<&ZfTick>,
    quantity: u16,
    cells: *mut MaybeUninit<ZfCellValue>,
    capacity: usize,
    cell_count: Option<&mut MaybeUninit<usize>>,
) -> ZfStatus {
    read_tick(tick, "cell_count", cell_count, |tick| {
        let values = tick.list_nonzero_cells(check_quantity(tick, quantity)?);
        // SAFETY: the crate's pointer contract.
        let outputs = unsafe { borrow_array_mut("cells", cells, capacity) }?;
        for (output, &(cell, value)) in outputs.iter_mut().zip(&values) {
            output.write(ZfCellValue { cell, value });
        }
        Ok(values.len())
    })
}

/// Borrows the neighbor's value for each cell pair of `link`, including this region's later sends.
/// It returns `ZF_STATUS_NOT_FOUND` until the neighbor's `zf_tick_publish_halo` has arrived.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_get_halo(
    tick: Option<&ZfTick>,
    link: u16,
    quantity: u16,
    view: Option<&mut MaybeUninit<ZfColumnView>>,
) -> ZfStatus {
    read_tick(tick, "view", view, |tick| {
        let halo = tick.get_halo(check_link(tick, link)?.0, check_quantity(tick, quantity)?);
        halo.map(ZfColumnView::from).ok_or_else(|| {
            let message = format!("link {link} has no halo of quantity {quantity} yet");
            Failure::new(ZfStatus::NotFound, message)
        })
    })
}

/// Reads the escrow of `quantity` on the outbound `link`.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_get_escrow(
    tick: Option<&ZfTick>,
    link: u16,
    quantity: u16,
    escrow: Option<&mut MaybeUninit<ZfEscrow>>,
) -> ZfStatus {
    read_tick(tick, "escrow", escrow, |tick| {
        let (link, quantity) = (check_link(tick, link)?.0, check_quantity(tick, quantity)?);
        Ok(ZfEscrow {
            units: tick.get_escrow(link, quantity),
            capacity: tick.get_link_capacity(link, quantity),
            bound: tick.get_link_bound(link, quantity),
        })
    })
}
