//! Converts floating-point fluxes to integer units.
//!
//! Invariant: for each element, the sum of the outputs differs from the sum of the scaled inputs
//! by less than one unit, apart from floating-point rounding, so a flux of 0.3 units still flows.

use multiversion::multiversion;

/// The magnitude below which every `f64` converts to an `i64`: 2^63.
const MAX_UNITS: f64 = 9_223_372_036_854_775_808.0;

/// Adding it to a whole number below 2^51 leaves that number in the low bits: 1.5 x 2^52.
const CONVERSION_OFFSET: f64 = (3u64 << 51) as f64;
/// Smaller magnitudes convert through [`CONVERSION_OFFSET`], which vectorizes.
const MAX_SMALL_UNITS: f64 = (1u64 << 50) as f64;

/// Why fluxes cannot be quantized. The call changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum QuantizeError {
    #[error("unit_scale {0} is not a positive, finite number")]
    InvalidScale(f64),
    #[error(
        "fluxes has {flux_count} elements and amounts has {amount_count}; expected {element_count}"
    )]
    LengthMismatch {
        flux_count: usize,
        amount_count: usize,
        element_count: usize,
    },
    #[error("fluxes[{index}] is {flux}; expected a finite value below 2^63 units")]
    OutOfRange { index: usize, flux: f64 },
    #[error("fluxes[{index}] is {flux}; expected a value of at least 0")]
    Negative { index: usize, flux: f64 },
}

/// Rounds an array of fluxes toward zero in each tick, and carries each remainder to the next.
///
/// Remainders are not conserved matter, so a new leader can start with a new quantizer.
///
/// ```
/// let mut quantizer = zinc_flux::Quantizer::new(1, 1.0)?;
/// let mut amounts = [0];
/// let mut total = 0;
/// for _ in 0..7 {
///     quantizer.quantize_unsigned(&[0.3], &mut amounts)?;
///     total += amounts[0];
/// }
/// assert_eq!(total, 2);
/// # Ok::<(), zinc_flux::QuantizeError>(())
/// ```
#[derive(Clone, Debug)]
pub struct Quantizer {
    unit_scale: f64,
    remainders: Vec<f64>,
}

impl Quantizer {
    /// Creates a quantizer for `element_count` fluxes, with `unit_scale` integer units per 1.0.
    pub fn new(element_count: usize, unit_scale: f64) -> Result<Self, QuantizeError> {
        if !(unit_scale.is_finite() && unit_scale > 0.0) {
            return Err(QuantizeError::InvalidScale(unit_scale));
        }
        Ok(Self {
            unit_scale,
            remainders: vec![0.0; element_count],
        })
    }

    /// Quantizes fluxes whose sign is their direction.
    pub fn quantize_signed(
        &mut self,
        fluxes: &[f64],
        amounts: &mut [i64],
    ) -> Result<(), QuantizeError> {
        self.quantize_fluxes(fluxes, amounts, |units| units)
    }

    /// Quantizes non-negative fluxes, such as the amounts of a send.
    pub fn quantize_unsigned(
        &mut self,
        fluxes: &[f64],
        amounts: &mut [u64],
    ) -> Result<(), QuantizeError> {
        if let Some(index) = find_flux(fluxes, |flux| flux < 0.0) {
            return Err(QuantizeError::Negative {
                index,
                flux: fluxes[index],
            });
        }
        self.quantize_fluxes(fluxes, amounts, i64::cast_unsigned)
    }

    fn quantize_fluxes<T>(
        &mut self,
        fluxes: &[f64],
        amounts: &mut [T],
        convert_units: impl Fn(i64) -> T,
    ) -> Result<(), QuantizeError> {
        let (flux_count, amount_count, element_count) =
            (fluxes.len(), amounts.len(), self.remainders.len());
        if flux_count != element_count || amount_count != element_count {
            return Err(QuantizeError::LengthMismatch {
                flux_count,
                amount_count,
                element_count,
            });
        }
        let (unit_scale, remainders) = (self.unit_scale, &mut self.remainders);
        let find_excess = |limit: f64| {
            find_flux(fluxes, |flux| {
                flux.is_nan() | ((flux * unit_scale).abs() >= limit)
            })
        };
        if find_excess(MAX_SMALL_UNITS).is_none() {
            round_fluxes(fluxes, unit_scale, remainders, amounts, |units| {
                let bits = (units + CONVERSION_OFFSET).to_bits();
                convert_units(bits.wrapping_sub(CONVERSION_OFFSET.to_bits()).cast_signed())
            });
        } else if let Some(index) = find_excess(MAX_UNITS) {
            let flux = fluxes[index];
            return Err(QuantizeError::OutOfRange { index, flux });
        } else {
            round_fluxes(fluxes, unit_scale, remainders, amounts, |units| {
                convert_units(units as i64)
            });
        }
        Ok(())
    }
}

/// Returns the index of the first flux that satisfies `predicate`.
#[multiversion(targets("x86_64+avx2"))]
fn find_flux<F: Fn(f64) -> bool>(fluxes: &[f64], predicate: F) -> Option<usize> {
    // Unlike the search, a count has no early exit and vectorizes.
    match fluxes.iter().filter(|&&flux| predicate(flux)).count() {
        0 => None,
        _ => fluxes.iter().position(|&flux| predicate(flux)),
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn round_fluxes<T, F: Fn(f64) -> T>(
    fluxes: &[f64],
    unit_scale: f64,
    remainders: &mut [f64],
    amounts: &mut [T],
    convert_units: F,
) {
    for ((flux, remainder), amount) in fluxes.iter().zip(remainders).zip(amounts) {
        let exact_units = flux * unit_scale + *remainder;
        *remainder = exact_units.fract();
        *amount = convert_units(exact_units.trunc());
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn invalid_flux_changes_no_remainder_or_amount() {
        let mut quantizer = Quantizer::new(2, 1.0).unwrap();
        for flux in [f64::NAN, f64::INFINITY, MAX_UNITS, -0.5] {
            let mut amounts = [7, 7];
            let error = quantizer
                .quantize_unsigned(&[0.75, flux], &mut amounts)
                .unwrap_err();
            assert!(error.to_string().starts_with("fluxes[1] is"), "{error}");
            assert_eq!(
                (amounts, &quantizer.remainders[..]),
                ([7, 7], &[0.0, 0.0][..])
            );
        }
        assert!(quantizer.quantize_signed(&[1.0], &mut [0, 0]).is_err());
        assert!(Quantizer::new(1, f64::NAN).is_err());
    }

    #[test]
    fn rounds_every_magnitude_toward_zero() {
        for flux in (0..62).flat_map(|power| [1.9, -1.9].map(|factor| factor * 2f64.powi(power))) {
            let mut amounts = [0];
            let mut quantizer = Quantizer::new(1, 1.0).unwrap();
            quantizer.quantize_signed(&[flux], &mut amounts).unwrap();
            assert_eq!(amounts, [flux as i64]);
        }
    }

    proptest! {
        #[test]
        fn total_stays_within_one_unit(fluxes in proptest::collection::vec(-5.0..5.0f64, 0..200), unit_scale in 0.01..1e6) {
            let mut quantizer = Quantizer::new(1, unit_scale).unwrap();
            let (mut expected_total, mut total, mut amounts) = (0.0, 0, [0]);
            for flux in fluxes {
                quantizer.quantize_signed(&[flux], &mut amounts).unwrap();
                expected_total += flux * unit_scale;
                total += amounts[0];
                prop_assert!((expected_total - total as f64).abs() < 1.000_1);
            }
        }
    }
}
