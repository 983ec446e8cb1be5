//! Bulk writes of a tick, on the host's buffers.
//!
//! Invariant: a rejected write changes nothing, and the tick stays usable.

use std::ffi::c_char;
use std::mem::{MaybeUninit, offset_of};

use zinc_flux::{Flux, LinkId, OpenTick, QuantityId, TickRate, WriteError};

use crate::arguments::{
    borrow_array, borrow_array_mut, borrow_array_pair, borrow_text, check_disjoint,
};
use crate::status::{CallResult, Failure, ZfStatus};
use crate::tick::{ZfTick, write_tick};

/// A move between two cells of a region.
#[repr(C)]
pub struct ZfFlux {
    /// The cell to debit.
    pub from: u32,
    /// The cell to credit.
    pub to: u32,
    /// The units to move.
    pub amount: u64,
}

const _: () = assert!(
    size_of::<ZfFlux>() == size_of::<Flux>()
        && offset_of!(ZfFlux, from) == offset_of!(Flux, from)
        && offset_of!(ZfFlux, to) == offset_of!(Flux, to)
        && offset_of!(ZfFlux, amount) == offset_of!(Flux, amount)
);

/// What one `zf_tick_send` accepted.
#[repr(C)]
pub struct ZfSendSummary {
    /// The sum of the accepted amounts.
    pub accepted_total: u64,
    /// The number of non-zero accepted amounts.
    pub transfer_count: u32,
    /// Whether the escrow bound reduced the amounts.
    pub is_throttled: bool,
}

/// Rejects a view of the cells as the input of a write that changes those cells.
fn check_not_cells<T>(
    tick: &OpenTick,
    quantity: u16,
    parameter: &str,
    pointer: *const T,
    length: usize,
) -> CallResult {
    let cells = tick
        .find_dense_cells(QuantityId(quantity))
        .unwrap_or_default();
    check_disjoint(
        [parameter, "the cells that it changes"],
        pointer,
        length,
        cells,
    )
}

/// Applies `fluxes` in order. If one would overdraw or overflow a cell, none takes effect.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_tick_apply_fluxes(
    tick: Option<&mut ZfTick>,
    quantity: u16,
    fluxes: *const ZfFlux,
    flux_count: usize,
) -> ZfStatus {
    write_tick(tick, |tick, _| {
        check_not_cells(tick, quantity, "fluxes", fluxes, flux_count)?;
        // SAFETY: the crate's pointer contract, and the layout assertion above.
        let fluxes = unsafe { borrow_array("fluxes", fluxes.cast(), flux_count) }?;
        Ok(tick.apply_fluxes(QuantityId(quantity), fluxes)?)
    })
}

/// Like `zf_tick_apply_fluxes`, but first lowers each amount, in place, to the balance that its
/// source cell has at that point.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_tick_apply_limited_fluxes(
    tick: Option<&mut ZfTick>,
    quantity: u16,
    fluxes: *mut ZfFlux,
    flux_count: usize,
) -> ZfStatus {
    write_tick(tick, |tick, _| {
        check_not_cells(tick, quantity, "fluxes", fluxes, flux_count)?;
        // SAFETY: the crate's pointer contract, and the layout assertion above.
        let fluxes = unsafe { borrow_array_mut("fluxes", fluxes.cast(), flux_count) }?;
        Ok(tick.apply_limited_fluxes(QuantityId(quantity), fluxes)?)
    })
}

/// Adds `deltas`, which must sum to zero, to the cells from `first_cell` on. For a stencil that
/// changes most cells, this is several times faster than a list of fluxes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_tick_apply_deltas(
    tick: Option<&mut ZfTick>,
    quantity: u16,
    first_cell: u32,
    deltas: *const i64,
    delta_count: usize,
) -> ZfStatus {
    write_tick(tick, |tick, _| {
        check_not_cells(tick, quantity, "deltas", deltas, delta_count)?;
        // SAFETY: the crate's pointer contract.
        let deltas = unsafe { borrow_array("deltas", deltas, delta_count) }?;
        Ok(tick.apply_deltas(QuantityId(quantity), first_cell, deltas)?)
    })
}

/// Sends `amounts`, one per cell pair of `link`, and writes what left to `accepted_amounts`.
/// What exceeds a cell's balance or the link's capacity is not sent. `summary` may be NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_tick_send(
    tick: Option<&mut ZfTick>,
    link: u16,
    quantity: u16,
    amounts: *const u64,
    accepted_amounts: *mut u64,
    pair_count: usize,
    summary: Option<&mut MaybeUninit<ZfSendSummary>>,
) -> ZfStatus {
    write_tick(tick, |tick, _| {
        let parameters = ["amounts", "accepted_amounts"];
        for (parameter, pointer) in parameters.into_iter().zip([amounts, accepted_amounts]) {
            check_not_cells(tick, quantity, parameter, pointer, pair_count)?;
        }
        // SAFETY: the crate's pointer contract.
        let (amounts, accepted_amounts) =
            unsafe { borrow_array_pair(parameters, amounts, accepted_amounts, pair_count) }?;
        let result = tick.send(
            LinkId(link),
            QuantityId(quantity),
            amounts,
            accepted_amounts,
        )?;
        if let Some(summary) = summary {
            summary.write(ZfSendSummary {
                accepted_total: result.accepted_total,
                transfer_count: result.transfer_count,
                is_throttled: result.refused_total > 0,
            });
        }
        Ok(())
    })
}

type ReasonWrite = fn(&mut OpenTick, QuantityId, &str, u32, &[u64]) -> Result<(), WriteError>;

unsafe fn write_with_reason(
    write: ReasonWrite,
    tick: Option<&mut ZfTick>,
    quantity: u16,
    reason: *const c_char,
    first_cell: u32,
    (amounts, amount_count): (*const u64, usize),
) -> ZfStatus {
    write_tick(tick, |tick, _| {
        check_not_cells(tick, quantity, "amounts", amounts, amount_count)?;
        // SAFETY: the crate's pointer contract.
        let (reason, amounts) = unsafe {
            (
                borrow_text("reason", reason)?,
                borrow_array("amounts", amounts, amount_count)?,
            )
        };
        Ok(write(
            tick,
            QuantityId(quantity),
            reason,
            first_cell,
            amounts,
        )?)
    })
}

/// Creates `amounts` in the cells from `first_cell` on, and logs their sum under `reason`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_tick_apply_sources(
    tick: Option<&mut ZfTick>,
    quantity: u16,
    reason: *const c_char,
    first_cell: u32,
    amounts: *const u64,
    amount_count: usize,
) -> ZfStatus {
    let (write, amounts) = (OpenTick::apply_sources, (amounts, amount_count));
    // SAFETY: the crate's pointer contract.
    unsafe { write_with_reason(write, tick, quantity, reason, first_cell, amounts) }
}

/// Destroys `amounts` in the cells from `first_cell` on, and logs their sum under `reason`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_tick_apply_sinks(
    tick: Option<&mut ZfTick>,
    quantity: u16,
    reason: *const c_char,
    first_cell: u32,
    amounts: *const u64,
    amount_count: usize,
) -> ZfStatus {
    let (write, amounts) = (OpenTick::apply_sinks, (amounts, amount_count));
    // SAFETY: the crate's pointer contract.
    unsafe { write_with_reason(write, tick, quantity, reason, first_cell, amounts) }
}

/// Like `zf_tick_apply_sources`, for a field such as sunlight. The sum is logged with this tick,
/// and the cells with the next checkpoint.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_tick_apply_deferred_sources(
    tick: Option<&mut ZfTick>,
    quantity: u16,
    reason: *const c_char,
    first_cell: u32,
    amounts: *const u64,
    amount_count: usize,
) -> ZfStatus {
    let (write, amounts) = (OpenTick::apply_deferred_sources, (amounts, amount_count));
    // SAFETY: the crate's pointer contract.
    unsafe { write_with_reason(write, tick, quantity, reason, first_cell, amounts) }
}

/// Like `zf_tick_apply_sinks`, for a field such as radiation. The sum is logged with this tick,
/// and the cells with the next checkpoint.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_tick_apply_deferred_sinks(
    tick: Option<&mut ZfTick>,
    quantity: u16,
    reason: *const c_char,
    first_cell: u32,
    amounts: *const u64,
    amount_count: usize,
) -> ZfStatus {
    let (write, amounts) = (OpenTick::apply_deferred_sinks, (amounts, amount_count));
    // SAFETY: the crate's pointer contract.
    unsafe { write_with_reason(write, tick, quantity, reason, first_cell, amounts) }
}

/// Like `zf_tick_apply_deferred_sources`, but causes no checkpoint, and a failover rewinds it. Use it
/// only for sources without a counterpart, such as sunlight, and never for a conversion.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_tick_apply_rewindable_sources(
    tick: Option<&mut ZfTick>,
    quantity: u16,
    reason: *const c_char,
    first_cell: u32,
    amounts: *const u64,
    amount_count: usize,
) -> ZfStatus {
    let (write, amounts) = (OpenTick::apply_rewindable_sources, (amounts, amount_count));
    // SAFETY: the crate's pointer contract.
    unsafe { write_with_reason(write, tick, quantity, reason, first_cell, amounts) }
}

/// Like `zf_tick_apply_deferred_sinks`, but causes no checkpoint, and a failover rewinds it. Use it
/// only for sinks without a counterpart, such as radiation, and never for a conversion.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_tick_apply_rewindable_sinks(
    tick: Option<&mut ZfTick>,
    quantity: u16,
    reason: *const c_char,
    first_cell: u32,
    amounts: *const u64,
    amount_count: usize,
) -> ZfStatus {
    let (write, amounts) = (OpenTick::apply_rewindable_sinks, (amounts, amount_count));
    // SAFETY: the crate's pointer contract.
    unsafe { write_with_reason(write, tick, quantity, reason, first_cell, amounts) }
}

/// Sends the border cells of `quantity`, as they are at the end of this tick, to every neighbor.
/// Call it in every tick.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_publish_halo(tick: Option<&mut ZfTick>, quantity: u16) -> ZfStatus {
    write_tick(tick, |tick, _| Ok(tick.publish_halo(QuantityId(quantity))?))
}

/// Changes the region's tick rate, from the next tick on. With wake rates, it is the empty rate.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_set_rate(tick: Option<&mut ZfTick>, tick_hz: f64) -> ZfStatus {
    write_tick(tick, |tick, _| {
        tick.set_tick_rate(TickRate::from_hz(tick_hz).map_err(Failure::from_invalid)?);
        Ok(())
    })
}

/// Changes the escrow bound of an outbound link. Lowering it throttles, and discards nothing.
#[unsafe(no_mangle)]
pub extern "C" fn zf_tick_set_link_bound(
    tick: Option<&mut ZfTick>,
    link: u16,
    quantity: u16,
    bound: u64,
) -> ZfStatus {
    write_tick(tick, |tick, _| {
        Ok(tick.set_link_bound(LinkId(link), QuantityId(quantity), bound)?)
    })
}
