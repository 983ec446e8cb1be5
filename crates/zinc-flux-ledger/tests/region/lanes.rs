//! What a link stores and transmits for quantities that it does not carry, and its logged escrow.

use zinc_flux_ledger::*;

use crate::harness::*;

/// Registers `quantity_count` quantities, and sends ore three times. Returns the sizes of the last
/// record and frames.
fn measure_send_bytes(quantity_count: usize) -> (usize, usize) {
    let mut world = World::create_pair();
    let mut registry = world.regions[0].state.get_quantities().to_vec();
    let define_quantity = |index| QuantityDefinition::new(format!("item{index}"));
    registry.extend((registry.len()..quantity_count).map(define_quantity));
    for region in &mut world.regions {
        region
            .get_leader()
            .add_quantities(&attach_bound(&registry, 50))
            .unwrap();
    }
    let mut sizes = (0, 0);
    for _ in 0..3 {
        world.exchange_until_idle();
        world.regions[0].run_tick(|tick| {
            for quantity in (1..quantity_count as u16).map(QuantityId) {
                tick.send(LINK, quantity, &[0; 4], &mut [0; 4]).unwrap();
                assert_eq!(tick.get_applied_counters(LINK, quantity), [0; 4]);
            }
            send_ore(tick, [7, 0, 0, 0])
        });
        let record_bytes = world.regions[0].uncommitted_records[0].len();
        let mut frames = world.exchange_until_idle();
        world.regions[1].run_tick(|_| ());
        frames.extend(world.exchange_until_idle());
        let frame_bytes = frames.iter().map(|frame| frame.bytes.len()).sum::<usize>();
        sizes = (record_bytes, frame_bytes);
    }
    assert_eq!(world.regions[1].get_ore()[0], INITIAL_BALANCE + 21);
    sizes
}

#[test]
fn quantities_that_never_cross_a_link_take_no_bytes() {
    assert_eq!(measure_send_bytes(1024), measure_send_bytes(4));
}

#[test]
fn new_leader_reports_no_escrow_above_the_bound() {
    let mut world = World::create_pair();
    let leader = world.regions[0].get_leader();
    leader.set_link_bound(LINK, ORE, 20).unwrap();
    for _ in 0..10 {
        assert_eq!(world.regions[0].commit_send([7, 0, 0, 0]), [7, 0, 0, 0]);
        world.exchange_until_idle();
        world.regions[1].run_tick(|_| ());
        world.exchange_until_idle();
    }
    world.regions[0].fail_over();
    assert_eq!(world.regions[0].get_status().escrow[0], 7);
    world.drain_escrow();
    assert_eq!(world.regions[0].get_status().escrow[0], 0);
}

#[test]
fn new_leader_clamps_the_escrow_of_a_log_without_acknowledgements() {
    let mut world = World::create_pair();
    let leader = world.regions[0].get_leader();
    leader.set_link_bound(LINK, ORE, 20).unwrap();
    for _ in 0..10 {
        world.regions[0].commit_all();
        world.regions[0].discard_acknowledgements();
        assert_eq!(world.regions[0].commit_send([7, 0, 0, 0]), [7, 0, 0, 0]);
        world.exchange_until_idle();
        world.regions[1].run_tick(|_| ());
        world.exchange_until_idle();
    }
    world.regions[0].fail_over();
    assert_eq!(world.regions[0].get_status().escrow[0], 20);
    world.drain_escrow();
    assert_eq!(world.regions[0].get_status().escrow[0], 0);
}

#[test]
fn interleaved_sends_on_two_links_arrive_and_roll_back() {
    let mut world = World::new(3, LedgerConfig::default());
    let send_interleaved = |tick: &mut OpenTick| {
        for quantity in [HEAT, ORE, HEAT] {
            for link in tick.list_links() {
                tick.send(link, quantity, &[3, 0, 0, 0], &mut [0; 4])
                    .unwrap();
            }
        }
    };
    world.regions[0].run_and_roll_back_tick(send_interleaved);
    world.regions[0].commit_tick(send_interleaved);
    world.drain_escrow();
    let get_gains = |region: &Region| {
        [ORE, WATER, HEAT].map(|quantity| {
            region.state.get_cells(quantity).unwrap()[0] as i64 - INITIAL_BALANCE as i64
        })
    };
    let gains = Vec::from_iter(world.regions.iter().map(get_gains));
    assert_eq!(gains, [[-6, 0, -12], [3, 0, 6], [3, 0, 6]]);
    world.assert_balanced();
}
