//! Runs the due ticks of a benchmark node, on several threads if a frame has much work.
//!
//! Invariant: a tick's observation is in the parent's ring before the tick is committed, so a kill
//! cannot hide a tick that took effect.

use std::io;
use std::os::fd::AsFd;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use zinc_flux::{Batch, NodeHandle, SchedulerOptions, Tick};
use zinc_flux_workload::{DueTick, FrameLoop, GeneratorTimer, Observation, Plan, TickGenerator};

use super::sampler::SampledTimer;
use crate::clock::RunClock;
use crate::framing::encode_message;
use crate::shared_ring::RingWriter;

/// Less work is not worth a further thread: regions then move between the caches of several cores,
/// which makes each tick a third slower.
const MIN_WORK_PER_THREAD: Duration = Duration::from_micros(2500);
/// Each job contributes this fraction, inverted, to the smoothed tick cost.
const COST_SMOOTHING_DIVISOR: u32 = 16;

/// The exit code of a process that `crashing_physics` has ended.
pub const CRASH_EXIT_CODE: i32 = 86;

/// What all threads of a node share.
struct SharedState {
    plan: Arc<Plan>,
    frame_loop: Mutex<FrameLoop>,
    output: Mutex<RingWriter>,
}

impl SharedState {
    fn lock_frame_loop(&self) -> MutexGuard<'_, FrameLoop> {
        self.frame_loop.lock().expect("no tick thread has panicked")
    }

    fn write_output(&self, bytes: &[u8]) {
        let mut output = self.output.lock().expect("no tick thread has panicked");
        output.write_bytes(bytes);
    }
}

/// One batch of ticks. The last thread that drops it starts the replication.
struct Job {
    batch: Batch,
    clock: RunClock,
    end_time: Duration,
}

/// The time that a thread spent in the generator.
type JobResult = anyhow::Result<Duration>;

#[derive(Clone)]
struct Worker {
    shared: Arc<SharedState>,
    generator: TickGenerator,
    output_buffer: Vec<u8>,
    /// The smoothed duration of one tick on this thread.
    tick_cost: Duration,
}

impl Worker {
    fn run_job(&mut self, job: Arc<Job>) -> JobResult {
        let (mut timer, start_time, mut tick_count) = (SampledTimer::default(), Instant::now(), 0);
        while let Some(due) = self.poll_tick(&job) {
            // Backpressure or a lost leadership skips the tick, which the report counts as late.
            if let Ok(tick) = job.batch.begin_tick(due.region) {
                self.run_tick(tick, due, &mut timer)?;
                tick_count += 1;
            }
        }
        if let Some(cost) = start_time.elapsed().checked_div(tick_count) {
            self.tick_cost =
                (self.tick_cost * (COST_SMOOTHING_DIVISOR - 1) + cost) / COST_SMOOTHING_DIVISOR;
        }
        Ok(timer.total_time)
    }

    fn poll_tick(&self, job: &Job) -> Option<DueTick> {
        let now = Some(job.clock.get_time()).filter(|&now| now <= job.end_time)?;
        self.shared.lock_frame_loop().poll_tick(now)
    }

    fn run_tick(
        &mut self,
        mut tick: Tick,
        due: DueTick,
        timer: &mut SampledTimer,
    ) -> anyhow::Result<()> {
        if (self.shared.plan).has_crashing_physics(due.region, due.begin_time) {
            // The lock keeps other threads from leaving half an observation.
            let _output = self.shared.output.lock();
            std::process::exit(CRASH_EXIT_CODE);
        }
        let term = tick.get_term();
        timer.begin_tick();
        let observation = self.generator.run_tick(&mut tick, term, due, timer)?;
        let added_cost = (self.shared.plan).get_added_tick_cost(due.region, due.begin_time);
        if !added_cost.is_zero() {
            let end_time = Instant::now() + added_cost;
            while Instant::now() < end_time {
                std::hint::spin_loop();
            }
        }
        timer.measure_work(|| {
            self.output_buffer.clear();
            encode_message(
                &Observation::Tick(observation.into()),
                &mut self.output_buffer,
            );
            self.shared.write_output(&self.output_buffer)
        });
        if let Err(error) = tick.commit() {
            tracing::info!(%error, "a tick was not proposed");
        }
        Ok(())
    }
}

/// The calling thread and its background threads, which exit when this is dropped.
pub struct TickThreads {
    worker: Worker,
    channels: Vec<(Sender<Arc<Job>>, Receiver<JobResult>)>,
    /// The number of background threads whose latest job has not been joined.
    active_count: usize,
    pub generator_time: Duration,
}

impl TickThreads {
    pub fn new(plan: Arc<Plan>, node_index: u32, thread_count: usize) -> io::Result<Self> {
        let output_file = io::stdout().as_fd().try_clone_to_owned()?.into();
        let shared = SharedState {
            plan: plan.clone(),
            frame_loop: Mutex::new(FrameLoop::new(plan.clone(), node_index)),
            output: Mutex::new(RingWriter::open(&output_file)?),
        };
        let worker = Worker {
            shared: Arc::new(shared),
            generator: TickGenerator::new(plan),
            output_buffer: Vec::new(),
            tick_cost: Duration::ZERO,
        };
        let mut channels = Vec::new();
        for _ in 1..thread_count {
            let ((job_sender, jobs), (result_sender, results)) = (mpsc::channel(), mpsc::channel());
            let mut worker = worker.clone();
            std::thread::Builder::new()
                .name("tick-worker".into())
                .spawn(move || {
                    jobs.iter()
                        .try_for_each(|job| result_sender.send(worker.run_job(job)))
                })?;
            channels.push((job_sender, results));
        }
        Ok(Self {
            worker,
            channels,
            active_count: 0,
            generator_time: Duration::ZERO,
        })
    }

    pub fn lock_frame_loop(&self) -> MutexGuard<'_, FrameLoop> {
        self.worker.shared.lock_frame_loop()
    }

    pub fn write_output(&self, bytes: &[u8]) {
        self.worker.shared.write_output(bytes)
    }

    /// Runs due ticks for at most as long as the runtime's own scheduler keeps a batch open.
    /// Background threads may still be in their last tick on return.
    pub fn run_batch(&mut self, node: &NodeHandle, clock: RunClock) -> anyhow::Result<()> {
        let now = clock.get_time();
        let due_count = self.lock_frame_loop().count_due_ticks(now);
        if due_count == 0 {
            return Ok(());
        }
        let job = Arc::new(Job {
            batch: node.begin_batch(),
            clock,
            end_time: now + SchedulerOptions::default().max_batch_duration,
        });
        let work = self.worker.tick_cost * due_count as u32;
        self.active_count = (work.div_duration_f64(MIN_WORK_PER_THREAD) as usize)
            .min(due_count)
            .saturating_sub(1)
            .min(self.channels.len());
        for (job_sender, _) in &self.channels[..self.active_count] {
            job_sender.send(job.clone())?;
        }
        self.generator_time += self.worker.run_job(job)?;
        Ok(())
    }

    /// Waits until the background threads have finished the latest batch.
    pub fn join_batch(&mut self) -> anyhow::Result<()> {
        for (_, results) in &self.channels[..std::mem::take(&mut self.active_count)] {
            self.generator_time += results.recv()??;
        }
        Ok(())
    }
}
