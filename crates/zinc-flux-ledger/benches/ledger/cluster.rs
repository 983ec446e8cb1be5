//! Three replicas of a hexagonal torus in one thread, without I/O, timed by phase.

use std::time::{Duration, Instant};

use bytes::Bytes;
use fastrand::Rng;
use zinc_flux_ledger::*;

use crate::physics::{Physics, Writes};

const FRAME_PERIOD: Duration = Duration::from_nanos(1_000_000_000 / 60);
/// Opposite directions are three apart.
const DIRECTIONS: [(i32, i32); 6] = [(1, 0), (0, 1), (-1, 1), (-1, 0), (0, -1), (1, -1)];
/// Random inputs are slices of a pool, so that generating them is not measured.
const POOL_LENGTH: usize = 1 << 13;

/// The size and activity of a world.
#[derive(Clone, Copy)]
pub struct Shape {
    /// Regions per row and per column.
    pub torus_side: i32,
    /// Cells per row and per column of a region.
    pub region_side: u32,
    pub pair_count: u32,
    pub quantity_count: usize,
    /// The largest amount of each quantity, repeated cyclically.
    pub max_amounts: &'static [u64],
    /// The probability of a transfer on a lane, for each link, repeated cyclically.
    pub active_fractions: &'static [f64],
    pub physics: Physics,
    pub config: LedgerConfig,
    /// Whether the leaders run as on remote hosts, so that their input is forwarded and their records validated.
    pub is_hosted: bool,
}

/// Sums over all measured ticks.
#[derive(Default)]
pub struct Totals {
    /// Indexed like [`PHASE_NAMES`].
    pub durations: [Duration; PHASE_NAMES.len()],
    pub tick_count: usize,
    pub transfer_count: usize,
    pub record_bytes: usize,
    pub frame_bytes: usize,
}

/// The last is the physics and its writes on a plain array, which the total omits.
pub const PHASE_NAMES: [&str; 10] = [
    "credit", "interior", "send", "seal", "apply x3", "transmit", "receive", "forward", "validate",
    "plain",
];

#[derive(Clone, Copy)]
enum Phase {
    Credit,
    Interior,
    Send,
    Seal,
    Apply,
    Transmit,
    Receive,
    Forward,
    Validate,
    Plain,
}

pub struct Region {
    pub replicas: [RegionState; 3],
    pub leader: Option<Box<RegionLeader>>,
    pub exchange: LinkExchange,
    plain_columns: Vec<Vec<u64>>,
    lease: Option<Box<HostLease>>,
}

/// What a remote host and its storage leader add to a region.
struct HostLease {
    inbox: LinkInbox,
    validator: RecordValidator,
    values: ForwardedValues,
    /// What the host sends with its latest record.
    attachment: (InputTags, Option<TickReport>),
}

pub struct Cluster {
    pub regions: Vec<Region>,
    pub totals: Totals,
    /// The latest round's frames as `(from, to, end offset in frame_bytes)`.
    pub frames: Vec<(RegionId, RegionId, usize)>,
    pub frame_bytes: Vec<u8>,
    shape: Shape,
    random: Rng,
    now: Duration,
    phase_start: Instant,
    writes: Writes,
    /// One pool per element of `max_amounts`.
    flux_pools: Vec<Vec<Flux>>,
    /// One pool per element of `max_amounts`, for each distinct active fraction.
    amount_pools: Vec<(f64, Vec<Vec<u64>>)>,
}

impl Shape {
    fn count_fluxes(&self) -> usize {
        match self.physics {
            Physics::Scatter(fraction) => {
                (f64::from(self.region_side.pow(2)) * fraction / 2.0) as usize
            }
            _ => 0,
        }
    }

    /// Returns one sixth of the region's perimeter.
    fn list_border_cells(&self, direction: usize) -> Vec<u32> {
        let (side, last) = (self.region_side, self.region_side - 1);
        let positions = (0..self.pair_count).map(|pair| direction as u32 * self.pair_count + pair);
        let cells = positions.map(|position| {
            let offset = position % last;
            [
                offset,
                offset * side + last,
                last * side + last - offset,
                (last - offset) * side,
            ][(position / last) as usize % 4]
        });
        cells.collect()
    }

    fn create_region(&self, id: i32, random: &mut Rng) -> Region {
        let side = self.torus_side;
        let links = DIRECTIONS
            .iter()
            .enumerate()
            .map(|(direction, (columns, rows))| LinkDefinition {
                peer: RegionId(
                    ((id / side + rows).rem_euclid(side) * side + (id + columns).rem_euclid(side))
                        as u32,
                ),
                local_cells: self.list_border_cells(direction),
                peer_cells: self.list_border_cells((direction + 3) % 6),
                bounds: vec![limits::MAX_ESCROW_BOUND; self.quantity_count],
            });
        let quantities = (0..self.quantity_count).map(|index| QuantityDefinition {
            checkpoint_group: index as u16 % 3,
            ..QuantityDefinition::new(format!("quantity_{index}"))
        });
        let definition = RegionDefinition {
            id: RegionId(id as u32),
            cell_count: self.region_side.pow(2),
            tick_rate: TickRate::from_hz(60.0).unwrap(),
            quantities: quantities.collect(),
            links: links.collect(),
            host_parameters: Default::default(),
        };
        let columns = self
            .max_amounts
            .iter()
            .cycle()
            .take(self.quantity_count)
            .map(|max_amount| {
                (0..definition.cell_count)
                    .map(|_| random.u64(max_amount * 4000..max_amount * 8000))
                    .collect()
            });
        let contents = RegionContents {
            columns: columns.collect(),
            ..RegionContents::default()
        };
        let plain_columns = contents.columns.clone();
        let state = RegionState::new(&definition, contents).unwrap();
        let lease = self.is_hosted.then(|| HostLease {
            inbox: LinkInbox::new(&state),
            validator: RecordValidator::new(&state, self.config),
            values: ForwardedValues::default(),
            attachment: Default::default(),
        });
        Region {
            lease: lease.map(Box::new),
            plain_columns,
            leader: Some(Box::new(RegionLeader::new(&state, self.config))),
            exchange: LinkExchange::new(&state, self.config, 1),
            replicas: [state.clone(), state.clone(), state],
        }
    }

    /// Builds one pool for each maximum amount from `build_item(random, log-uniform amount)`.
    fn build_pools<T>(
        &self,
        length: usize,
        random: &mut Rng,
        build_item: impl Fn(&mut Rng, u64) -> T,
    ) -> Vec<Vec<T>> {
        let mut draw_item = |max_amount: u64| {
            let amount = (max_amount as f64).powf(random.f64()) as u64;
            build_item(random, amount)
        };
        self.max_amounts
            .iter()
            .map(|&max_amount| (0..length).map(|_| draw_item(max_amount)).collect())
            .collect()
    }
}

fn draw_slice<'a, T>(
    pools: &'a [Vec<T>],
    quantity: QuantityId,
    length: usize,
    random: &mut Rng,
) -> &'a [T] {
    let pool = &pools[usize::from(quantity.0) % pools.len()];
    &pool[random.usize(..=pool.len() - length)..][..length]
}

impl Cluster {
    pub fn new(shape: Shape) -> Self {
        let mut random = Rng::with_seed(7);
        let cell_count = shape.region_side.pow(2);
        let mut active_fractions = shape.active_fractions.to_vec();
        active_fractions.sort_by(f64::total_cmp);
        active_fractions.dedup();
        let amount_pools = active_fractions.into_iter().map(|fraction| {
            let build_amount =
                |random: &mut Rng, amount| if random.f64() < fraction { amount } else { 0 };
            (
                fraction,
                shape.build_pools(POOL_LENGTH, &mut random, build_amount),
            )
        });
        Self {
            amount_pools: amount_pools.collect(),
            flux_pools: shape.build_pools(
                POOL_LENGTH + shape.count_fluxes(),
                &mut random,
                |random, amount| Flux {
                    from: random.u32(..cell_count),
                    to: random.u32(..cell_count),
                    amount,
                },
            ),
            regions: (0..shape.torus_side.pow(2))
                .map(|id| shape.create_region(id, &mut random))
                .collect(),
            totals: Totals::default(),
            frames: Vec::new(),
            writes: Writes::default(),
            frame_bytes: Vec::new(),
            shape,
            random,
            now: Duration::ZERO,
            phase_start: Instant::now(),
        }
    }

    /// Ticks every region once. Each stage visits all regions, so that caches are as cold as in a node.
    pub fn run_round(&mut self) {
        self.now += FRAME_PERIOD;
        self.phase_start = Instant::now();
        let records: Vec<Bytes> = (0..self.regions.len())
            .map(|index| self.run_tick(index))
            .collect();
        for (region, record) in self.regions.iter_mut().zip(&records) {
            if let Some(lease) = &mut region.lease {
                let (tags, report) = std::mem::take(&mut lease.attachment);
                let result =
                    (lease.validator).validate_record(record, &tags, report, &lease.values);
                (region.exchange).push_tick_output(self.now, result.unwrap().tick_output.unwrap());
            }
        }
        self.end_phase(Phase::Validate);
        for replica in [2, 1] {
            for (index, record) in records.iter().enumerate() {
                self.apply_record(index, replica, record);
            }
        }
        self.frames.clear();
        self.frame_bytes.clear();
        for (index, record) in records.iter().enumerate() {
            self.apply_record(index, 0, record);
            let Region {
                replicas: [state, ..],
                exchange,
                ..
            } = &mut self.regions[index];
            while let Some(frame) = exchange.poll_frame(self.now, state, &mut self.frame_bytes) {
                self.frames
                    .push((state.get_id(), frame.peer, self.frame_bytes.len()));
            }
            self.end_phase(Phase::Transmit);
        }
        let mut start = 0;
        for &(from, to, end) in &self.frames {
            let Region {
                replicas: [state, ..],
                exchange,
                ..
            } = &mut self.regions[to.0 as usize];
            exchange
                .handle_frame(self.now, state, from, &self.frame_bytes[start..end])
                .unwrap();
            start = end;
        }
        self.end_phase(Phase::Receive);
        for region in &mut self.regions {
            if let Some(lease) = &mut region.lease
                && let Some(input) = region.exchange.drain_input(&mut lease.values)
            {
                lease.inbox.merge_input(input).unwrap();
            }
        }
        self.end_phase(Phase::Forward);
        self.totals.frame_bytes += self.frame_bytes.len();
    }

    /// Checks that the replicas agree and that a cut balances.
    pub fn check_state(&self) {
        let reports = self.regions.iter().map(|region| {
            assert!(
                region
                    .replicas
                    .iter()
                    .all(|replica| *replica == region.replicas[0])
            );
            Some(region.replicas[0].build_cut_report())
        });
        let result = audit::audit_cut(0, &reports.collect::<Vec<_>>(), &[]);
        assert_eq!(
            result.verdict,
            audit::AuditVerdict::Balanced,
            "{:?}",
            result.violations
        );
    }

    fn end_phase(&mut self, phase: Phase) {
        let now = Instant::now();
        self.totals.durations[phase as usize] +=
            now - std::mem::replace(&mut self.phase_start, now);
    }

    fn apply_record(&mut self, index: usize, replica: usize, record: &[u8]) {
        let state = &mut self.regions[index].replicas[replica];
        state.prefetch_counters(record.len());
        state
            .apply_record(state.get_applied_index() + 1, record)
            .unwrap();
        self.end_phase(Phase::Apply);
    }

    fn run_tick(&mut self, index: usize) -> Bytes {
        let shape = self.shape;
        let quantities = (0..shape.quantity_count as u16).map(QuantityId);
        let region = &mut self.regions[index];
        let inbox = (region.lease.as_mut()).map_or(&mut *region.exchange, |lease| &mut lease.inbox);
        let mut tick = OpenTick::begin(region.leader.take().unwrap(), inbox, self.now);
        self.end_phase(Phase::Credit);
        for quantity in quantities.clone() {
            let fluxes = draw_slice(
                &self.flux_pools,
                quantity,
                shape.count_fluxes(),
                &mut self.random,
            );
            let (physics, side) = (shape.physics, shape.region_side as usize);
            let values = &mut self.regions[index].plain_columns[usize::from(quantity.0)];
            self.writes.run_on_array(physics, side, fluxes, values);
            self.end_phase(Phase::Plain);
            (self
                .writes
                .apply_to_tick(physics, side, &mut tick, quantity))
            .unwrap();
            self.end_phase(Phase::Interior);
        }
        let mut accepted_amounts = vec![0; shape.pair_count as usize];
        for link in tick.list_links() {
            let fraction = shape.active_fractions
                [(index * 6 + usize::from(link.0)) % shape.active_fractions.len()];
            let (_, pools) = self
                .amount_pools
                .iter()
                .find(|pools| pools.0 == fraction)
                .unwrap();
            for quantity in quantities.clone() {
                let amounts = draw_slice(pools, quantity, accepted_amounts.len(), &mut self.random);
                let summary = tick
                    .send(link, quantity, amounts, &mut accepted_amounts)
                    .unwrap();
                self.totals.transfer_count += summary.transfer_count as usize;
            }
        }
        self.end_phase(Phase::Send);
        let ((mut leader, record, output), region) =
            (tick.seal().into_parts(), &mut self.regions[index]);
        match &mut region.lease {
            Some(lease) => {
                lease.attachment = (leader.take_input_tags(), Some(output.into_report()))
            }
            None => region.exchange.push_tick_output(self.now, output),
        }
        region.leader = Some(leader);
        self.end_phase(Phase::Seal);
        self.totals.tick_count += 1;
        self.totals.record_bytes += record.len();
        record
    }
}
