//! Runs each [`Scene`] in each checkpoint mode on the ledger alone, in one thread and in virtual time.
//!
//! Invariant: all columns of its table, except the times, are the same in every run.

use std::time::{Duration, Instant};

use zinc_flux::{CheckpointMode, OpenTick, RegionContents, RegionDefinition, RegionState};
use zinc_flux_ledger::{LedgerConfig, LinkExchange, RegionLeader};

use crate::host::{Borders, TickCells};
use crate::scenes::{Scene, ScenePhysics};
use crate::world::{NODE_COUNT, TICK_HZ_BY_ROW, WorldOptions};

const FRAME_HZ: f64 = TICK_HZ_BY_ROW[0];

/// Sums over the ticks of the fastest regions.
#[derive(Default)]
struct Costs {
    tick_count: u32,
    record_bytes: usize,
    /// The ticks whose record holds a checkpoint of any quantity.
    checkpoint_tick_count: u32,
    /// The physics, with its writes.
    physics_time: Duration,
    /// The beginning and the sealing of the ticks.
    leader_time: Duration,
    apply_time: Duration,
}

struct Region {
    state: RegionState,
    exchange: LinkExchange,
    /// It is absent during a tick.
    leader: Option<Box<RegionLeader>>,
    physics: ScenePhysics,
    borders: Option<Borders>,
    checkpoint_count: u64,
}

impl Region {
    fn new(
        scene: Scene,
        options: WorldOptions,
        definition: &RegionDefinition,
    ) -> anyhow::Result<Self> {
        let contents = RegionContents {
            columns: scene.build_columns(options, definition.id),
            ..RegionContents::default()
        };
        let (state, config) = (
            RegionState::new(definition, contents)?,
            LedgerConfig::default(),
        );
        Ok(Self {
            exchange: LinkExchange::new(&state, config, definition.id.0.into()),
            leader: Some(RegionLeader::new(&state, config).into()),
            physics: ScenePhysics::new(scene, options, definition.id),
            state,
            borders: None,
            checkpoint_count: 0,
        })
    }

    fn commit_tick(
        &mut self,
        options: WorldOptions,
        now: Duration,
        costs: &mut Costs,
    ) -> anyhow::Result<()> {
        let (leader, begin_time) = (self.leader.take().expect("no tick is open"), Instant::now());
        let mut open_tick = OpenTick::begin(leader, &mut self.exchange, now);
        let (tick, physics_time) = (&mut *open_tick, Instant::now());
        let borders = (self.borders).get_or_insert_with(|| Borders::new(options, tick));
        (self.physics.run_tick(&mut TickCells { tick, borders }))
            .map_err(anyhow::Error::from_boxed)?;
        let seal_time = Instant::now();
        let (leader, record) = open_tick.seal().finish(&mut self.exchange);
        let apply_time = Instant::now();
        (self.state).apply_record(self.state.get_applied_index() + 1, &record)?;
        costs.apply_time += apply_time.elapsed();
        costs.leader_time += (physics_time - begin_time) + (apply_time - seal_time);
        costs.physics_time += seal_time - physics_time;
        self.leader = Some(leader);

        let count = self.state.count_checkpoints();
        let previous_count = std::mem::replace(&mut self.checkpoint_count, count);
        costs.checkpoint_tick_count += u32::from(count != previous_count);
        costs.record_bytes += record.len();
        costs.tick_count += 1;
        Ok(())
    }
}

fn deliver_frames(regions: &mut [Region], sender: usize, now: Duration) -> anyhow::Result<()> {
    loop {
        let (
            Region {
                state, exchange, ..
            },
            mut bytes,
        ) = (&mut regions[sender], Vec::new());
        let Some(frame) = exchange.poll_frame(now, state, &mut bytes) else {
            return Ok(());
        };
        let sender_id = state.get_id();
        let Region {
            state, exchange, ..
        } = &mut regions[frame.peer.0 as usize];
        exchange.handle_frame(now, state, sender_id, &bytes)?;
    }
}

fn measure_scene(
    scene: Scene,
    options: WorldOptions,
    [warmup_s, duration_s]: [u64; 2],
) -> anyhow::Result<Costs> {
    let world = options.define_world()?;
    let regions = world.iter_region_definitions();
    let regions = regions.map(|definition| Region::new(scene, options, &definition));
    let (mut regions, mut costs) = (regions.collect::<Result<Vec<_>, _>>()?, Costs::default());
    for frame in 0..(warmup_s + duration_s) * FRAME_HZ as u64 {
        let now = Duration::from_secs_f64(frame as f64 / FRAME_HZ);
        for index in 0..regions.len() {
            let period = FRAME_HZ / regions[index].state.get_tick_rate().get_hz();
            if frame.is_multiple_of(period.round() as u64) {
                let is_measured = index < NODE_COUNT as usize && now.as_secs() >= warmup_s;
                let costs = if is_measured {
                    &mut costs
                } else {
                    &mut Costs::default()
                };
                regions[index].commit_tick(options, now, costs)?;
            }
            deliver_frames(&mut regions, index, now)?;
        }
    }
    Ok(costs)
}

/// Prints the cost per tick of `scenes`, after a warm-up and over a duration in simulated seconds.
pub fn print_scene_costs(
    scenes: &[Scene],
    mut options: WorldOptions,
    seconds: [u64; 2],
) -> anyhow::Result<()> {
    println!("scene          mode        bytes  checkpoint_ticks  physics_us  leader_us  apply_us");
    for &scene in scenes {
        for mode in [CheckpointMode::Exact, CheckpointMode::Covered] {
            options.checkpoint_mode = mode;
            let costs = measure_scene(scene, options, seconds)?;
            let [physics_us, leader_us, apply_us] =
                [costs.physics_time, costs.leader_time, costs.apply_time]
                    .map(|time| (time / costs.tick_count).as_micros());
            println!(
                "{:<15}{mode:<8}{:>9}{:>17}%{physics_us:>12}{leader_us:>11}{apply_us:>10}",
                format!("{scene:?}"),
                costs.record_bytes / costs.tick_count as usize,
                100 * costs.checkpoint_tick_count / costs.tick_count,
            );
        }
    }
    Ok(())
}
