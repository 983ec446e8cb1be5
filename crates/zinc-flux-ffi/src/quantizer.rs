//! Converts floating-point fluxes to integer units.

use std::mem::MaybeUninit;

use zinc_flux::Quantizer;

use crate::arguments::{borrow_array_pair, require_pointer};
use crate::status::{Failure, ZfStatus, run_call};

/// The largest `element_count` of a quantizer.
pub const ZF_MAX_QUANTIZER_ELEMENT_COUNT: usize = 1 << 28;

/// Rounds an array of fluxes toward zero and carries each remainder to the next call, so that 0.3
/// units per tick still flows. One thread at a time may use it.
pub struct ZfQuantizer(Quantizer);

/// Creates a quantizer for `element_count` fluxes, with `unit_scale` integer units per 1.0.
#[unsafe(no_mangle)]
pub extern "C" fn zf_quantizer_create(
    element_count: usize,
    unit_scale: f64,
    quantizer: Option<&mut MaybeUninit<Box<ZfQuantizer>>>,
) -> ZfStatus {
    run_call(|| {
        let output = require_pointer("quantizer", quantizer)?;
        if element_count > ZF_MAX_QUANTIZER_ELEMENT_COUNT {
            return Err(Failure::from_invalid(format!(
                "element_count {element_count} exceeds {ZF_MAX_QUANTIZER_ELEMENT_COUNT}"
            )));
        }
        let quantizer = Quantizer::new(element_count, unit_scale).map_err(Failure::from_invalid)?;
        output.write(Box::new(ZfQuantizer(quantizer)));
        Ok(())
    })
}

/// Quantizes `fluxes`, whose sign is their direction, into `amounts`. If one is NaN or out of
/// range, the call changes nothing.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_quantizer_quantize_signed(
    quantizer: Option<&mut ZfQuantizer>,
    fluxes: *const f64,
    amounts: *mut i64,
    element_count: usize,
) -> ZfStatus {
    run_call(|| {
        let ZfQuantizer(quantizer) = require_pointer("quantizer", quantizer)?;
        // SAFETY: the crate's pointer contract.
        let (fluxes, amounts) =
            unsafe { borrow_array_pair(["fluxes", "amounts"], fluxes, amounts, element_count) }?;
        (quantizer.quantize_signed(fluxes, amounts)).map_err(Failure::from_invalid)
    })
}

/// Like `zf_quantizer_quantize_signed`, for non-negative fluxes such as the amounts of a send.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_quantizer_quantize_unsigned(
    quantizer: Option<&mut ZfQuantizer>,
    fluxes: *const f64,
    amounts: *mut u64,
    element_count: usize,
) -> ZfStatus {
    run_call(|| {
        let ZfQuantizer(quantizer) = require_pointer("quantizer", quantizer)?;
        // SAFETY: the crate's pointer contract.
        let (fluxes, amounts) =
            unsafe { borrow_array_pair(["fluxes", "amounts"], fluxes, amounts, element_count) }?;
        (quantizer.quantize_unsigned(fluxes, amounts)).map_err(Failure::from_invalid)
    })
}

/// Frees `quantizer`. NULL is ignored.
#[unsafe(no_mangle)]
pub extern "C" fn zf_quantizer_free(quantizer: Option<Box<ZfQuantizer>>) {
    drop(quantizer);
}
