//! Sources and sinks: sunlight, thermal radiation, rain and evaporation.

use std::time::Duration;

use zinc_flux::{KernelError, OpenTick, QuantityId};

use crate::flux_buffer::FluxBuffer;
use crate::parameters::{HEAT, HEAT_UNITS_PER_KELVIN, WATER};
use crate::terrain::Position;

/// Sources and sinks are logged at once and touch every cell, so fast regions batch them.
const UPDATE_INTERVAL: Duration = Duration::from_secs(2);
const DAY_LENGTH_S: f64 = 240.0;
const EQUATOR_TEMPERATURE_K: f64 = 310.0;
const EQUATOR_HEATING_K_PER_S: f64 = 0.2;
const RAIN_UNITS_PER_S: f64 = 10.0;
const EVAPORATION_FRACTION_PER_S: f64 = 5e-5;

/// Returns the temperature at which radiation equals the daily mean insolation.
pub(crate) fn get_equilibrium_temperature_k(position: Position) -> f64 {
    EQUATOR_TEMPERATURE_K * position.get_mean_insolation().powf(0.25)
}

/// The climate of one region.
pub(crate) struct Climate {
    positions: Vec<Position>,
    pending_time: Duration,
    sunlight: FluxBuffer,
    radiation: FluxBuffer,
    rain: FluxBuffer,
    evaporation: FluxBuffer,
}

impl Climate {
    pub fn new(positions: Vec<Position>) -> Self {
        let [sunlight, radiation, rain, evaporation] =
            std::array::from_fn(|_| FluxBuffer::new(positions.len()));
        Self {
            positions,
            pending_time: Duration::ZERO,
            sunlight,
            radiation,
            rain,
            evaporation,
        }
    }

    pub fn advance_time(
        &mut self,
        tick: &mut OpenTick,
        time_step: Duration,
        unix_time: Duration,
    ) -> Result<(), KernelError> {
        self.pending_time += time_step;
        if self.pending_time < UPDATE_INTERVAL {
            return Ok(());
        }
        let elapsed_s = std::mem::take(&mut self.pending_time).as_secs_f64();
        let heating_units = EQUATOR_HEATING_K_PER_S * elapsed_s * HEAT_UNITS_PER_KELVIN;
        let day_fraction = (unix_time.as_secs_f64() / DAY_LENGTH_S).fract();

        let sunlight = self
            .positions
            .iter()
            .map(|position| heating_units * position.get_insolation(day_fraction));
        tick.apply_sources(
            HEAT,
            "sunlight",
            0,
            self.sunlight.quantize_values(sunlight)?,
        )?;
        let rain = self.positions.iter().map(|_| RAIN_UNITS_PER_S * elapsed_s);
        tick.apply_sources(WATER, "rain", 0, self.rain.quantize_values(rain)?)?;

        remove_from_cells(tick, HEAT, "radiation", &mut self.radiation, |heat| {
            heating_units * (heat / (EQUATOR_TEMPERATURE_K * HEAT_UNITS_PER_KELVIN)).powi(4)
        })?;
        remove_from_cells(tick, WATER, "evaporation", &mut self.evaporation, |water| {
            water * EVAPORATION_FRACTION_PER_S * elapsed_s
        })
    }
}

/// Sinks `compute_loss(value)` from each cell, but at most half of it, so that a long time step
/// cannot overdraw the cell.
fn remove_from_cells(
    tick: &mut OpenTick,
    quantity: QuantityId,
    reason: &str,
    buffer: &mut FluxBuffer,
    compute_loss: impl Fn(f64) -> f64,
) -> Result<(), KernelError> {
    let losses = tick
        .get_cells(quantity)
        .iter()
        .map(|&value| compute_loss(value as f64).min((value / 2) as f64));
    let amounts = buffer.quantize_values(losses)?;
    Ok(tick.apply_sinks(quantity, reason, 0, amounts)?)
}
