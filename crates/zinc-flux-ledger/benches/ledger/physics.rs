//! The cheapest physics of each kind, on a plain array and on a tick.

use zinc_flux_ledger::{Flux, OpenTick, QuantityId, WriteError};

/// How the physics changes the cells of each quantity in a tick.
#[derive(Clone, Copy, Debug)]
pub enum Physics {
    /// Limited fluxes that change this fraction of the cells, at random.
    Scatter(f64),
    /// A flux from each cell to the east and to the south.
    Fluxes,
    /// The same as limited fluxes.
    Limited,
    /// The same with one call per row.
    Rows,
    /// The same as one delta per cell.
    Deltas,
    /// A deferred source in each cell.
    Sunlight,
}

/// The writes that the physics has computed for one quantity.
#[derive(Default)]
pub struct Writes {
    fluxes: Vec<Flux>,
    deltas: Vec<i64>,
    amounts: Vec<u64>,
}

fn get_outflow(value: u64) -> u64 {
    value >> 14
}

impl Writes {
    /// Computes the writes for `values`, a square of `side` cells, and applies them there.
    pub fn run_on_array(
        &mut self,
        physics: Physics,
        side: usize,
        random_fluxes: &[Flux],
        values: &mut [u64],
    ) {
        self.fluxes.clear();
        match physics {
            Physics::Scatter(_) => self.fluxes.extend(random_fluxes),
            Physics::Fluxes | Physics::Limited | Physics::Rows => {
                let cells = (0..).zip(&values[..values.len() - side]);
                self.fluxes.extend(cells.flat_map(|(from, &value)| {
                    let amount = get_outflow(value);
                    [from + 1, from + side as u32].map(|to| Flux { from, to, amount })
                }));
            }
            Physics::Deltas => {
                let sources = &values[..values.len() - side];
                self.deltas.clear();
                (self.deltas).extend(sources.iter().map(|&value| -2 * get_outflow(value) as i64));
                self.deltas.resize(values.len(), 0);
                for offset in [1, side] {
                    for (delta, &value) in self.deltas[offset..].iter_mut().zip(sources) {
                        *delta += get_outflow(value) as i64;
                    }
                }
                for (value, &delta) in values.iter_mut().zip(&self.deltas) {
                    *value = value.wrapping_add_signed(delta);
                }
            }
            Physics::Sunlight => {
                self.amounts.clear();
                self.amounts
                    .extend(values.iter().map(|&value| get_outflow(value)));
                for (value, amount) in values.iter_mut().zip(&self.amounts) {
                    *value += amount;
                }
            }
        }
        for &Flux { from, to, amount } in &self.fluxes {
            values[from as usize] = values[from as usize].wrapping_sub(amount);
            values[to as usize] = values[to as usize].wrapping_add(amount);
        }
    }

    pub fn apply_to_tick(
        &mut self,
        physics: Physics,
        side: usize,
        tick: &mut OpenTick,
        quantity: QuantityId,
    ) -> Result<(), WriteError> {
        match physics {
            Physics::Scatter(_) | Physics::Limited => {
                tick.apply_limited_fluxes(quantity, &mut self.fluxes)
            }
            Physics::Fluxes => tick.apply_fluxes(quantity, &self.fluxes),
            Physics::Rows => {
                (self.fluxes.chunks(2 * side)).try_for_each(|row| tick.apply_fluxes(quantity, row))
            }
            Physics::Deltas => tick.apply_deltas(quantity, 0, &self.deltas),
            Physics::Sunlight => tick.apply_deferred_sources(quantity, "sun", 0, &self.amounts),
        }
    }
}
