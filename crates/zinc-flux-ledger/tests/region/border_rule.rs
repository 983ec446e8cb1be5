//! The 1/N border rule at a cell that several links share.

use std::time::Duration;

use fastrand::Rng;
use zinc_flux_ledger::*;

use crate::harness::*;

/// Region 0 receives. Its cell 0 borders cell 0 of region `i + 1` with `pair_counts[i]` cell pairs.
fn create_star_world(pair_counts: &[usize]) -> World {
    let define_link = |peer: usize, pair_count| LinkDefinition {
        peer: RegionId(peer as u32),
        local_cells: vec![0; pair_count],
        peer_cells: vec![0; pair_count],
        bounds: vec![limits::MAX_ESCROW_BOUND; 3],
    };
    let regions = (0..=pair_counts.len()).map(|id| {
        let mut definition = define_region(id, 0);
        definition.links = match id {
            0 => ((1..).zip(pair_counts))
                .map(|(peer, &count)| define_link(peer, count))
                .collect(),
            _ => vec![define_link(0, pair_counts[id - 1])],
        };
        let state = RegionState::new(&definition, RegionContents::default()).unwrap();
        Region::new(state, LedgerConfig::default())
    });
    let mut world = World::create_pair();
    world.regions = regions.collect();
    world.exchange_until_idle();
    world
}

/// Refills the border cell to `level`, and sends `1 / pair_count` of its difference to the halo.
fn run_sender(tick: &mut OpenTick, level: u64, pair_count: u64) {
    let refill = level - tick.get_cell(ORE, 0);
    tick.apply_sources(ORE, "refill", 0, &[refill]).unwrap();
    if let Some(halo) = tick.get_halo(LINK, ORE) {
        let amounts = Vec::from_iter(
            halo.iter()
                .map(|&value| level.saturating_sub(value) / pair_count),
        );
        tick.send(LINK, ORE, &amounts, &mut amounts.clone())
            .unwrap();
    }
}

/// Returns the value of the shared cell, which the tick then empties if `is_drained`.
fn run_receiver(tick: &mut OpenTick, is_drained: bool) -> u64 {
    let value = tick.get_cell(ORE, 0);
    (tick.apply_sinks(ORE, "drain", 0, &[value * u64::from(is_drained)])).unwrap();
    tick.publish_halo(ORE).unwrap();
    value
}

#[test]
fn shared_cell_reaches_its_senders_and_never_exceeds_them() {
    for seed in 0..300 {
        let random = &mut Rng::with_seed(seed);
        let pair_counts = Vec::from_iter((0..random.usize(2..5)).map(|_| random.usize(1..4)));
        let (mut world, pair_count) = (
            create_star_world(&pair_counts),
            pair_counts.iter().sum::<usize>() as u64,
        );
        let levels = [
            0,
            1_000_000,
            1_000_000,
            random.u64(..1_000_000),
            random.u64(..1_000_000),
        ];
        // Tick periods and frame delays are in steps.
        let [periods, max_delays] = [0; 2].map(|_| [0; 5].map(|_| 1 << random.u32(..6)));
        let mut packets = Vec::new();
        for step in 0..600 {
            world.advance_time(Duration::from_millis(17));
            for id in 0..world.regions.len() {
                let region = &mut world.regions[id];
                if seed % 2 == 0 && random.u32(..150) == 0 {
                    region.fail_over();
                }
                match (random.u32(..periods[id]), id) {
                    (0, 0) => {
                        let value =
                            region.run_tick(|tick| run_receiver(tick, random.u8(..20) == 0));
                        assert!(
                            value <= levels[1],
                            "seed {seed}, step {step}: value {value}"
                        );
                    }
                    (0, _) => region.run_tick(|tick| run_sender(tick, levels[id], pair_count)),
                    _ => {}
                }
                if random.u8(..4) > 0 {
                    region.commit_all();
                }
                for packet in world.poll_frames(id) {
                    for _ in 0..[0, 1, 1, 1, 1, 1, 1, 2][random.usize(..8)] {
                        packets.push((step + random.u32(..max_delays[id]), packet.clone()));
                    }
                }
            }
            let due_packets = packets.extract_if(.., |(due_step, _)| *due_step <= step);
            world.deliver_frames(&Vec::from_iter(due_packets.map(|(_, packet)| packet)));
        }
        let mut value = 0;
        for _ in 0..150 {
            world.advance_time(Duration::from_millis(100));
            value = world.regions[0].run_tick(|tick| run_receiver(tick, false));
            for (region, level) in world.regions.iter_mut().zip(levels).skip(1) {
                region.run_tick(|tick| run_sender(tick, level, pair_count));
            }
            world.exchange_until_idle();
        }
        assert!(
            (999_000..=levels[1]).contains(&value),
            "seed {seed}: final value {value}"
        );
    }
}
