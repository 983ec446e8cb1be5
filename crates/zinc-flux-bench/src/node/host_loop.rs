//! The frame loop of a benchmark node, written against the public host API.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use zinc_flux::{HostEvent, NodeHandle};
use zinc_flux_workload::history::{RegionEvent, RegionObservation, to_microseconds};
use zinc_flux_workload::{Observation, Plan};

use super::environment::SkewedClock;
use super::sampler::Sampler;
use super::tick_threads::TickThreads;
use crate::clock::RunClock;
use crate::framing::encode_message;

/// The interval of a loop that no tick wakes: before the start, and on a storage node.
const EVENT_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct HostLoop<'a> {
    node: &'a NodeHandle,
    node_index: u32,
    is_storage: bool,
    node_clock: &'a SkewedClock,
    plan: Arc<Plan>,
    threads: TickThreads,
    sampler: Sampler,
    events: Vec<HostEvent>,

    output_buffer: Vec<u8>,
}

impl<'a> HostLoop<'a> {
    pub fn new(
        node: &'a NodeHandle,
        node_index: u32,
        plan: Arc<Plan>,
        node_clock: &'a SkewedClock,
        thread_count: usize,
        sampler: Sampler,
    ) -> io::Result<Self> {
        Ok(Self {
            node,
            node_index,
            is_storage: node_index >= plan.workload.deployment.node_count,
            node_clock,
            threads: TickThreads::new(plan.clone(), node_index, thread_count)?,
            plan,
            sampler,
            events: Vec::new(),
            output_buffer: Vec::new(),
        })
    }

    /// Waits for `run_clock`, then runs frames until the node stops.
    pub fn run_frames(mut self, run_clock: &OnceLock<RunClock>) -> anyhow::Result<()> {
        let mut next_sample_time = Duration::ZERO;
        loop {
            let is_stopped = self.node.is_stopped();
            let clock = run_clock.get().copied();
            self.threads.join_batch()?;
            self.handle_events(clock);
            // An acquisition precedes its ticks in the output.
            self.flush_output();

            if let Some(clock) = clock.filter(|clock| clock.has_reached(Duration::ZERO)) {
                self.threads.run_batch(self.node, clock)?;
                if is_stopped || clock.has_reached(next_sample_time) {
                    next_sample_time = self.record_sample(clock.get_time());
                }
            }
            self.flush_output();
            if is_stopped {
                return Ok(());
            }
            let shift_s = self.node.take_frame_shift_s();
            self.threads.lock_frame_loop().shift_frames(shift_s);
            let wake_time = self
                .threads
                .lock_frame_loop()
                .get_next_timeout()
                .unwrap_or(Duration::MAX)
                .min(next_sample_time);
            let delay = clock.map_or(EVENT_POLL_INTERVAL, |clock| clock.get_delay(wake_time));
            self.node.wait_for_lifecycle_events(match self.is_storage {
                true => delay.min(EVENT_POLL_INTERVAL),
                false => delay,
            });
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
                RegionEvent::Acquired { .. } => {
                    self.threads.lock_frame_loop().add_region(time, region)
                }
                RegionEvent::Released => self.threads.lock_frame_loop().remove_region(region),
                RegionEvent::Held { .. }
                    if self.is_storage && !self.plan.counts_arrival_at_storage(region, time) =>
                {
                    continue;
                }
                _ => {}
            }
            let observation = RegionObservation {
                region,
                node: self.node_index,
                time_us: to_microseconds(time),
                event,
            };
            encode_message(&Observation::Region(observation), &mut self.output_buffer);
        }
    }

    fn flush_output(&mut self) {
        self.threads.write_output(&self.output_buffer);
        self.output_buffer.clear();
    }

    /// Records a sample, and returns the time of the next: each second and both ends of the load.
    fn record_sample(&mut self, now: Duration) -> Duration {
        let sample = self
            .sampler
            .take_sample(self.node, now, self.threads.generator_time);
        encode_message(&Observation::Sample(sample.into()), &mut self.output_buffer);
        let boundaries = [self.plan.to_run_time(0.0), self.plan.get_load_end()];
        boundaries
            .into_iter()
            .filter(|&time| time > now)
            .fold(Duration::from_secs(now.as_secs() + 1), Duration::min)
    }
}
