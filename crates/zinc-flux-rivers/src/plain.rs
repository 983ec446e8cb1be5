//! The physics on plain arrays in one process: no log, replica, check or rollback.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use zinc_flux::{Flux, QuantityId, RegionId};

use crate::physics::{Cells, Change, Physics, Result};
use crate::world::{NODE_COUNT, REGION_COUNT, Side, TICK_HZ_BY_ROW, WorldOptions, get_tick_hz};

/// What the neighbors have passed to one region since its last tick.
#[derive(Default)]
struct Inbox {
    /// The quantity, cell and amount of each transfer.
    credits: Vec<(QuantityId, usize, u64)>,
    halos: [Vec<u64>; 4],
}

struct Arrays {
    options: WorldOptions,
    region: RegionId,
    columns: Vec<Vec<u64>>,
    halos: [Vec<u64>; 4],
    inboxes: Arc<[Mutex<Inbox>]>,
}

impl Arrays {
    fn get_column_mut(&mut self, quantity: QuantityId) -> &mut [u64] {
        &mut self.columns[usize::from(quantity.0)]
    }

    fn drain_inbox(&mut self) {
        let mut inbox = self.inboxes[self.region.0 as usize]
            .lock()
            .expect("no thread panics");
        for (quantity, cell, amount) in inbox.credits.drain(..) {
            self.columns[usize::from(quantity.0)][cell] += amount;
        }
        for (halo, new_halo) in self.halos.iter_mut().zip(&mut inbox.halos) {
            if !new_halo.is_empty() {
                halo.clear();
                halo.append(new_halo);
            }
        }
    }
}

fn apply_change(change: Change, values: &mut [u64], amounts: &[u64]) {
    let pairs = values.iter_mut().zip(amounts);
    match change {
        Change::Source => pairs.for_each(|(value, amount)| *value += amount),
        Change::Sink => pairs.for_each(|(value, amount)| *value -= amount),
    }
}

impl Cells for Arrays {
    fn get_cells(&self, quantity: QuantityId) -> &[u64] {
        &self.columns[usize::from(quantity.0)]
    }

    /// Only heat has a halo.
    fn get_halo(&self, side: Side, _: QuantityId) -> Option<&[u64]> {
        Some(&self.halos[side as usize][..]).filter(|halo| !halo.is_empty())
    }

    fn publish_halo(&mut self, quantity: QuantityId) -> Result {
        for side in Side::ALL {
            let neighbor = self.options.get_neighbor(self.region, side);
            let mut inbox = self.inboxes[neighbor.0 as usize]
                .lock()
                .expect("no thread panics");
            let halo = &mut inbox.halos[side.get_opposite() as usize];
            halo.clear();
            halo.extend(
                self.options
                    .list_border_cells(side)
                    .map(|cell| self.get_cells(quantity)[cell]),
            );
        }
        Ok(())
    }

    fn apply_deltas(&mut self, quantity: QuantityId, deltas: &[i64]) -> Result {
        for (value, &delta) in self.get_column_mut(quantity).iter_mut().zip(deltas) {
            *value = value.wrapping_add_signed(delta);
        }
        Ok(())
    }

    fn apply_fluxes(&mut self, quantity: QuantityId, fluxes: &[Flux]) -> Result {
        let column = self.get_column_mut(quantity);
        for flux in fluxes {
            column[flux.from as usize] -= flux.amount;
            column[flux.to as usize] += flux.amount;
        }
        Ok(())
    }

    fn send(&mut self, side: Side, quantity: QuantityId, amounts: &[u64]) -> Result {
        let neighbor = self.options.get_neighbor(self.region, side);
        let mut inbox = self.inboxes[neighbor.0 as usize]
            .lock()
            .expect("no thread panics");
        let pairs = self
            .options
            .list_border_cells(side)
            .zip(self.options.list_border_cells(side.get_opposite()));
        for ((cell, peer_cell), &amount) in pairs.zip(amounts).filter(|&(_, &amount)| amount > 0) {
            self.columns[usize::from(quantity.0)][cell] -= amount;
            inbox.credits.push((quantity, peer_cell, amount));
        }
        if quantity == crate::world::HEAT {
            apply_change(Change::Source, &mut self.halos[side as usize], amounts);
        }
        Ok(())
    }

    fn change_cell(
        &mut self,
        change: Change,
        quantity: QuantityId,
        cell: u32,
        amount: u64,
    ) -> Result {
        apply_change(
            change,
            &mut self.get_column_mut(quantity)[cell as usize..],
            &[amount],
        );
        Ok(())
    }

    fn change_field(&mut self, change: Change, quantity: QuantityId, amounts: &[u64]) -> Result {
        apply_change(change, self.get_column_mut(quantity), amounts);
        Ok(())
    }
}

/// Ticks the world on one thread per node of the cluster, and counts the ticks in `tick_count`.
pub fn spawn_threads(options: WorldOptions, tick_count: &Arc<AtomicU64>) {
    let inboxes: Arc<[_]> = (0..REGION_COUNT).map(|_| Mutex::default()).collect();
    for node in 0..NODE_COUNT {
        let regions = (node..REGION_COUNT)
            .step_by(NODE_COUNT as usize)
            .map(RegionId)
            .map(|region| {
                let arrays = Arrays {
                    options,
                    region,
                    columns: options.build_columns(region),
                    halos: Default::default(),
                    inboxes: Arc::clone(&inboxes),
                };
                (Physics::new(options, region), arrays)
            });
        let (regions, tick_count) = (regions.collect(), Arc::clone(tick_count));
        std::thread::spawn(move || run_frames(regions, &tick_count));
    }
}

fn run_frames(mut regions: Vec<(Physics, Arrays)>, tick_count: &AtomicU64) {
    let (start_time, frame_hz) = (Instant::now(), TICK_HZ_BY_ROW[0]);
    for frame in 0_u64.. {
        let due_time = Duration::from_secs_f64(frame as f64 / frame_hz);
        std::thread::sleep(due_time.saturating_sub(start_time.elapsed()));
        for (physics, arrays) in &mut regions {
            if frame.is_multiple_of((frame_hz / get_tick_hz(arrays.region)).round() as u64) {
                arrays.drain_inbox();
                physics
                    .run_tick(arrays)
                    .expect("plain arrays refuse nothing");
                tick_count.fetch_add(1, Ordering::Relaxed);
            }
        }
    }
}
