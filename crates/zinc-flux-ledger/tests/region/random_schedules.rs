//! Random interleavings of ticks, commands, commits, failovers, cuts and an unreliable network.
//!
//! The test tracks committed sends itself, and checks that each receiver has applied exactly a
//! prefix of them. After the faults stop, all escrow must drain.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use fastrand::Rng;
use zinc_flux_ledger::audit::AuditVerdict;
use zinc_flux_ledger::*;

use crate::harness::*;

const REGION_COUNT: usize = 3;

/// The ore that one tick sent, as `(receiver, sequence, amounts)`.
type Sends = Vec<(usize, u64, [u64; 4])>;

struct Schedule {
    seed: u64,
    random: Rng,
    /// Each tick whose number is a multiple of this executes a command, and so is not deferrable.
    command_interval_ticks: u64,
    defers_records: bool,
    world: World,
    network: Vec<Packet>,
    uncommitted_sends: [VecDeque<Sends>; REGION_COUNT],
    committed_sends: [Sends; REGION_COUNT],
    event_counts: BTreeMap<&'static str, usize>,
}

fn draw_command(random: &mut Rng) -> Command {
    // The operations derive from the key, so a repeated key is a retry.
    let number = random.u64(..200);
    let mut random = Rng::with_seed(number);
    let account = AccountId(random.u64(..4));
    let operations = (0..random.usize(1..4)).map(|_| {
        let (cell, inventory) = (Location::Cell(random.u32(..8)), Location::Account(account));
        let (quantity, amount, reason) = (
            QuantityId(random.u16(..4)),
            random.u64(..400),
            "crafting".to_owned(),
        );
        match random.u8(..8) {
            0 | 1 => Operation::Move {
                from: cell,
                to: inventory,
                quantity,
                amount,
            },
            2 => Operation::Move {
                from: inventory,
                to: cell,
                quantity,
                amount,
            },
            3 => Operation::Source {
                to: inventory,
                quantity,
                amount,
                reason,
            },
            4 => Operation::Sink {
                from: cell,
                quantity,
                amount,
                reason,
            },
            5 => Operation::Put {
                account: Some(account),
                key: reason,
                value: vec![1].into(),
                expected_version: None,
            },
            _ => Operation::Carry {
                account,
                to_region: RegionId(random.u32(..3)),
            },
        }
    });
    build_command(number, &operations.collect::<Vec<_>>())
}

fn run_physics(tick: &mut OpenTick, random: &mut Rng, command_interval_ticks: u64) -> Sends {
    let quantity = QuantityId(random.u16(..tick.get_quantities().len() as u16));
    let mut fluxes = [(); 4].map(|()| Flux {
        from: random.u32(..8),
        to: random.u32(..8),
        amount: random.u64(..900),
    });
    tick.apply_limited_fluxes(quantity, &mut fluxes).unwrap();
    tick.apply_sources(quantity, "rain", random.u32(..8), &[random.u64(..50)])
        .unwrap();
    tick.publish_halo(quantity).unwrap();
    let mut sends = Sends::new();
    for link in tick.list_links() {
        if random.u8(..20) == 0 {
            tick.set_link_bound(link, quantity, random.u64(..BOUND))
                .unwrap();
        }
        for quantity in [ORE, quantity] {
            let amounts = [(); 4].map(|()| random.u64(..600).saturating_sub(300));
            let mut accepted_amounts = [0; 4];
            tick.send(link, quantity, &amounts, &mut accepted_amounts)
                .unwrap();
            if quantity == ORE {
                let receiver = tick.get_link_peer(link).unwrap().0 as usize;
                sends.push((receiver, tick.get_outbound_sequence(link), accepted_amounts));
            }
        }
    }
    if tick.get_tick().is_multiple_of(command_interval_ticks) {
        tick.execute_command(&draw_command(random), UNIX_TIME_MS)
            .unwrap();
    }
    sends
}

impl Schedule {
    fn new(seed: u64) -> Self {
        let mut random = Rng::with_seed(seed);
        let config = LedgerConfig {
            field_checkpoint_interval: Duration::from_secs(random.u64(..2)),
            delta_frames: random.u8(..4) != 0,
            rate_matching: random.bool(),
            ..LedgerConfig::default()
        };
        Self {
            seed,
            random,
            command_interval_ticks: 1,
            defers_records: false,
            world: World::new(REGION_COUNT, config),
            network: Vec::new(),
            uncommitted_sends: Default::default(),
            committed_sends: Default::default(),
            event_counts: BTreeMap::new(),
        }
    }

    fn count_event(&mut self, event: &'static str, count: usize) {
        *self.event_counts.entry(event).or_default() += count;
    }

    fn run_step(&mut self) {
        self.world
            .advance_time(Duration::from_millis(self.random.u64(..20)));
        let index = self.random.usize(..REGION_COUNT);
        let (region, random) = (&mut self.world.regions[index], &mut self.random);
        let interval_ticks = self.command_interval_ticks;
        match random.u8(..100) {
            0..15 => self.uncommitted_sends[index]
                .push_back(region.run_tick(|tick| run_physics(tick, random, interval_ticks))),
            15..19 => drop(
                region.run_and_roll_back_tick(|tick| run_physics(tick, random, interval_ticks)),
            ),
            19..25 => drop(
                region
                    .get_leader()
                    .execute_command(&draw_command(random), UNIX_TIME_MS)
                    .unwrap(),
            ),
            25..30 => region.propose_record(),
            30..52 => self.commit_record(index),
            52..64 => self.transmit_frames(index),
            64 => {
                region.fail_over();
                self.uncommitted_sends[index].clear();
            }
            65 => region
                .get_leader()
                .set_tick_rate(TickRate::from_hz([1.0, 7.0, 60.0][random.usize(..3)]).unwrap()),
            66 => {
                let registry = [
                    &region.state.get_quantities()[..3],
                    &[QuantityDefinition::new("salt")],
                ]
                .concat();
                region
                    .get_leader()
                    .add_quantities(&attach_bound(&registry, BOUND))
                    .unwrap();
            }
            67 | 68 => self.advance_audit(index),
            _ => self.deliver_random_frame(),
        }
    }

    /// An exchange resets its prediction of the next tick when it notices a new rate. Polling at once,
    /// as a node does, makes that moment independent of how later records commit.
    fn run_step_and_announce_rates(&mut self) {
        let get_rate = |world: &World, index: usize| world.regions[index].state.get_tick_rate();
        let rates: [_; REGION_COUNT] = std::array::from_fn(|index| get_rate(&self.world, index));
        self.run_step();
        for (index, previous_rate) in rates.into_iter().enumerate() {
            if get_rate(&self.world, index) != previous_rate {
                self.transmit_frames(index);
            }
        }
    }

    fn commit_record(&mut self, index: usize) {
        let region = &mut self.world.regions[index];
        let previous_tick = region.exchange.get_committed_tick(&region.state);
        let is_deferred = self.defers_records && region.defer_record();
        let summary = (!is_deferred).then(|| region.commit_record()).flatten();
        if region.exchange.get_committed_tick(&region.state) > previous_tick {
            self.committed_sends[index].extend(self.uncommitted_sends[index].pop_front().unwrap());
        }
        let Some(summary) = summary else {
            return self.count_event("deferred record", is_deferred.into());
        };
        let ore = self.world.regions[index].get_ore();
        assert!(
            ore.iter().all(|&balance| balance < 1 << 32),
            "seed {}: a logged cell wrapped",
            self.seed
        );
        self.count_event("arrival", summary.arrivals.len());
        self.count_event(
            "throttled tick",
            self.world.regions[index].get_status().is_throttled.into(),
        );
    }

    fn transmit_frames(&mut self, index: usize) {
        let region = &mut self.world.regions[index];
        if region.exchange.needs_current_state(&region.state) {
            region.apply_backlog();
            self.count_event("full frame after a backlog", 1);
        }
        self.network.extend(self.world.poll_frames(index));
    }

    fn deliver_random_frame(&mut self) {
        if self.network.is_empty() {
            return;
        }
        let packet = self
            .network
            .swap_remove(self.random.usize(..self.network.len()));
        match self.random.u8(..10) {
            0 => return self.count_event("lost frame", 1),
            1 | 2 => self.network.push(packet.clone()),
            _ => {}
        }
        self.count_event("retransmission", packet.is_retransmission.into());
        self.world.deliver_frames(&[packet]);
    }

    /// Checks the latest cut, and starts the next at one region. Only frames propagate it.
    fn advance_audit(&mut self, index: usize) {
        match self.world.collect_audit().verdict {
            AuditVerdict::Balanced => self.count_event("balanced cut", 1),
            AuditVerdict::Violation => self.count_event("violation", 1),
            AuditVerdict::Incomplete => {}
        }
        let marker = self.world.create_marker(false);
        self.world.regions[index].get_leader().append_marker(marker);
    }

    /// Checks that `receiver` has applied exactly the committed sends up to its sequence number.
    fn check_applied_prefix(&mut self, receiver: usize) {
        self.world.regions[receiver].run_and_roll_back_tick(|tick| {
            for link in tick.list_links() {
                let sends =
                    self.committed_sends[tick.get_link_peer(link).unwrap().0 as usize].iter();
                let prefix = sends.filter(|&&(to, sequence, _)| {
                    to == receiver && sequence <= tick.get_inbound_sequence(link)
                });
                let expected_counters =
                    [0, 1, 2, 3].map(|pair| prefix.clone().map(|send| send.2[pair]).sum::<u64>());
                assert_eq!(
                    tick.get_applied_counters(link, ORE),
                    expected_counters,
                    "seed {}",
                    self.seed
                );
            }
        });
    }

    /// Checks that escrow drains, and that each leader's state equals the committed state.
    fn check_convergence(&mut self) {
        self.world.drain_escrow();
        let result = self.world.run_audit();
        assert_eq!(
            result.verdict,
            AuditVerdict::Balanced,
            "seed {}: {:?}",
            self.seed,
            result.violations
        );
        assert!(
            result
                .quantities
                .iter()
                .all(|balance| balance.escrow_total == 0),
            "seed {}",
            self.seed
        );
        for region in &mut self.world.regions {
            assert_eq!(
                region.exchange.get_next_timeout(),
                None,
                "seed {}",
                self.seed
            );
            region.get_leader().checkpoint_fields();
            region.commit_all();
            let (cells, accounts) = region.run_and_roll_back_tick(|tick| {
                (tick.get_cells(ORE).to_vec(), tick.get_accounts().clone())
            });
            assert_eq!(
                (region.get_ore(), region.state.get_accounts()),
                (cells, &accounts),
                "seed {}",
                self.seed
            );
        }
    }
}

/// Set `LEDGER_SEED_COUNT` for a longer run.
fn list_seeds() -> std::ops::Range<u64> {
    0..std::env::var("LEDGER_SEED_COUNT").map_or(200, |count| count.parse().unwrap())
}

#[test]
fn transfers_apply_exactly_once_under_faults() {
    let mut event_counts = BTreeMap::new();
    for seed in list_seeds() {
        let mut schedule = Schedule {
            event_counts,
            ..Schedule::new(seed)
        };
        for step in 0..1000 {
            schedule.run_step();
            if step % 10 == 0 {
                schedule.check_applied_prefix(step % REGION_COUNT);
            }
        }
        assert_eq!(schedule.event_counts.get("violation"), None, "seed {seed}");
        schedule.check_convergence();
        event_counts = schedule.event_counts;
    }
    check_coverage(
        &event_counts,
        &[
            "arrival",
            "balanced cut",
            "lost frame",
            "retransmission",
            "throttled tick",
        ],
    );
}

fn check_coverage(event_counts: &BTreeMap<&str, usize>, events: &[&str]) {
    for event in events {
        assert!(
            event_counts.get(event) > Some(&100),
            "too few of {event:?}: {event_counts:?}"
        );
    }
}

#[test]
fn deferring_records_changes_no_frame_and_no_state() {
    let mut event_counts = BTreeMap::new();
    for seed in list_seeds() {
        let [mut eager, mut deferred] = [false, true].map(|defers_records| Schedule {
            command_interval_ticks: 8,
            defers_records,
            ..Schedule::new(seed)
        });
        deferred.event_counts = event_counts;
        for step in 0..1000 {
            eager.run_step_and_announce_rates();
            deferred.run_step_and_announce_rates();
            assert_eq!(deferred.network, eager.network, "seed {seed}, step {step}");
        }
        for (region, expected) in deferred.world.regions.iter_mut().zip(&eager.world.regions) {
            region.apply_backlog();
            assert_eq!(region.state, expected.state, "seed {seed}");
        }
        (0..REGION_COUNT).for_each(|receiver| deferred.check_applied_prefix(receiver));
        assert_eq!(deferred.event_counts.get("violation"), None, "seed {seed}");
        deferred.check_convergence();
        event_counts = deferred.event_counts;
    }
    check_coverage(
        &event_counts,
        &["arrival", "deferred record", "full frame after a backlog"],
    );
}
