//! Diffusion, an east wind and rivers in a square region, for workloads and for `zinc-flux-rivers`.
//!
//! Invariant: no cell loses more than it holds, and rates are per tick.

use zinc_flux_ledger::Flux;

/// A region has one river for this many rows.
const ROWS_PER_RIVER: usize = 32;

/// Returns the cells of each river, from the west edge to the east edge. `width` is at least 2.
pub fn list_rivers(width: u32) -> Vec<Vec<u32>> {
    let build_river = |row: u32| {
        let amplitude = f64::from(row.min(width - 1 - row).min(12));
        let get_cell = |x: u32| {
            let phase = f64::from(x) / f64::from(width - 1) * 2.0 * std::f64::consts::TAU;
            row.saturating_add_signed((amplitude * phase.sin()).round() as i32) * width + x
        };
        (0..width).map(get_cell).collect()
    };
    (width.min(32) / 2..width)
        .step_by(ROWS_PER_RIVER)
        .map(build_river)
        .collect()
}

/// Returns the units that a river cell with `amount` passes on.
#[inline]
pub fn get_river_outflow(amount: u64) -> u64 {
    amount - amount / 4
}

/// Returns the units that the wind takes east from a cell with `amount`.
#[inline]
pub fn get_wind_outflow(amount: u64) -> u64 {
    amount >> 2
}

/// Replaces `fluxes` by the flow of `water` along `rivers`.
pub fn compute_river_fluxes(water: &[u64], rivers: &[Vec<u32>], fluxes: &mut Vec<Flux>) {
    fluxes.clear();
    fluxes.extend(
        rivers
            .iter()
            .flat_map(|river| river.windows(2))
            .map(|pair| Flux {
                from: pair[0],
                to: pair[1],
                amount: get_river_outflow(water[pair[0] as usize]),
            }),
    );
}

/// Levels an eighth of the difference across each face. `field` has the values and the width.
pub fn compute_diffusion(field: (&[u64], usize), deltas: &mut [i64]) {
    compute_deltas(
        field,
        |west, east| (west - east) / 8,
        |north, south| (north - south) / 8,
        deltas,
    );
}

/// Moves a quarter of each cell east, and spreads it north and south.
pub fn compute_wind(field: (&[u64], usize), deltas: &mut [i64]) {
    compute_deltas(
        field,
        |west, _| west >> 2,
        |north, south| (north - south) / 16,
        deltas,
    );
}

/// Sets each cell's delta from the flux across its interior faces, eastward and southward.
pub fn compute_deltas(
    (values, width): (&[u64], usize),
    get_east_flux: impl Fn(i64, i64) -> i64,
    get_south_flux: impl Fn(i64, i64) -> i64,
    deltas: &mut [i64],
) {
    let get_row = |row: usize| &values[row * width..][..width];
    let get_east_flux = |pair: &[u64]| get_east_flux(pair[0] as i64, pair[1] as i64);
    for (row, deltas) in deltas.chunks_exact_mut(width).enumerate() {
        // At an edge the row is its own neighbor, which gives no flux.
        let (north, center, south) = (
            get_row(row.saturating_sub(1)),
            get_row(row),
            get_row((row + 1).min(width - 1)),
        );
        for (((delta, &north), &center), &south) in
            deltas.iter_mut().zip(north).zip(center).zip(south)
        {
            *delta = get_south_flux(north as i64, center as i64)
                - get_south_flux(center as i64, south as i64);
        }
        deltas[0] -= get_east_flux(center);
        for (delta, triple) in deltas[1..].iter_mut().zip(center.windows(3)) {
            *delta += get_east_flux(triple) - get_east_flux(&triple[1..]);
        }
        deltas[width - 1] += get_east_flux(&center[width - 2..]);
    }
}
