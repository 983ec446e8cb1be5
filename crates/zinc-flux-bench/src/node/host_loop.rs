//! The frame loop of a benchmark node, written against the public host API.
//!
//! Invariant: a tick's observation is in the parent's pipe before the tick is committed, so a kill
//! cannot hide a tick that took effect.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use zinc_flux::{HostEvent, NodeHandle, SchedulerOptions, Tick};
use zinc_flux_workload::history::{RegionEvent, RegionObservation, to_microseconds};
use zinc_flux_workload::{DueTick, FrameLoop, GeneratorTimer, Observation, Plan, TickGenerator};

use super::environment::SkewedClock;
use super::sampler::Sampler;
use crate::clock::RunClock;
use crate::framing::encode_message;

const START_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct HostLoop<'a> {
    node: &'a NodeHandle,
    node_clock: &'a SkewedClock,
    plan: Arc<Plan>,
    frame_loop: FrameLoop,
    generator: TickGenerator,
    sampler: Sampler,
    events: Vec<HostEvent>,
    /// Standard output without its line buffer.
    output: File,
    output_buffer: Vec<u8>,
}

impl<'a> HostLoop<'a> {
    pub fn new(
        node: &'a NodeHandle,
        plan: Arc<Plan>,
        node_clock: &'a SkewedClock,
    ) -> io::Result<Self> {
        Ok(Self {
            node,
            node_clock,
            frame_loop: FrameLoop::new(plan.clone(), node.get_config().node_id.0),
            generator: TickGenerator::new(plan.clone()),
            plan,
            sampler: Sampler::new(),
            events: Vec::new(),
            output: io::stdout().as_fd().try_clone_to_owned()?.into(),
            output_buffer: Vec::new(),
        })
    }

    /// Waits for `run_clock`, then runs frames until the node stops.
    pub fn run_frames(mut self, run_clock: &OnceLock<RunClock>) -> anyhow::Result<()> {
        let mut next_sample_time = Duration::ZERO;
        loop {
            let is_stopped = self.node.is_stopped();
            let clock = run_clock.get().copied();
            self.handle_events(clock);

            if let Some(clock) = clock.filter(|clock| clock.has_reached(Duration::ZERO)) {
                self.run_batch(clock)?;
                if is_stopped || clock.has_reached(next_sample_time) {
                    next_sample_time = self.record_sample(clock.get_time());
                }
            }
            self.output.write_all(&self.output_buffer)?;
            self.output_buffer.clear();
            if is_stopped {
                return Ok(());
            }
            let wake_time = self
                .frame_loop
                .get_next_timeout()
                .unwrap_or(Duration::MAX)
                .min(next_sample_time);
            self.node.wait_for_lifecycle_events(
                clock.map_or(START_POLL_INTERVAL, |clock| clock.get_delay(wake_time)),
            );
        }
    }

    fn handle_events(&mut self, clock: Option<RunClock>) {
        self.node.poll_events(&mut self.events);
        for HostEvent { time, region, kind } in self.events.drain(..) {
            let Some(event) = RegionEvent::from_host_event(kind) else {
                continue;
            };
            let time = clock.map_or(Duration::ZERO, |clock| {
                clock.to_run_time(self.node_clock.to_host_time_us(time))
            });
            match event {
                RegionEvent::Acquired { .. } => self.frame_loop.add_region(time, region),
                RegionEvent::Released => self.frame_loop.remove_region(region),
                _ => {}
            }
            let node = self.node.get_config().node_id.0;
            let observation = RegionObservation {
                region,
                node,
                time_us: to_microseconds(time),
                event,
            };
            encode_message(&Observation::Region(observation), &mut self.output_buffer);
        }
    }

    /// Runs due ticks for at most as long as the runtime's own scheduler keeps a batch open.
    fn run_batch(&mut self, clock: RunClock) -> anyhow::Result<()> {
        let mut batch = None;
        let mut now = clock.get_time();
        let end_time = now + SchedulerOptions::default().max_batch_duration;
        while now <= end_time
            && let Some(due) = self.frame_loop.poll_tick(now)
        {
            // Backpressure or a lost leadership skips the tick, which the report counts as late.
            if let Ok(tick) = batch
                .get_or_insert_with(|| self.node.begin_batch())
                .begin_tick(due.region)
            {
                self.run_tick(tick, due)?;
            }
            now = clock.get_time();
        }
        Ok(())
    }

    fn run_tick(&mut self, mut tick: Tick, due: DueTick) -> anyhow::Result<()> {
        let term = tick.get_term();
        self.sampler.begin_tick();
        let observation = self
            .generator
            .run_tick(&mut tick, term, due, &mut self.sampler)?;
        self.sampler.measure_work(|| {
            encode_message(&Observation::Tick(observation), &mut self.output_buffer);
            self.output.write_all(&self.output_buffer)
        })?;
        self.output_buffer.clear();
        if let Err(error) = tick.commit() {
            tracing::info!(%error, "a tick was not proposed");
        }
        Ok(())
    }

    /// Records a sample, and returns the time of the next: each second and both ends of the load.
    fn record_sample(&mut self, now: Duration) -> Duration {
        let sample = self.sampler.take_sample(self.node, now);
        encode_message(&Observation::Sample(sample), &mut self.output_buffer);
        let boundaries = [self.plan.to_run_time(0.0), self.plan.get_load_end()];
        boundaries
            .into_iter()
            .filter(|&time| time > now)
            .fold(Duration::from_secs(now.as_secs() + 1), Duration::min)
    }
}
