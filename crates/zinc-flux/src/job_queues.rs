//! Carries a node's background jobs to their threads and back.
//!
//! Invariant: a job thread never waits for the node's lock, and a job never waits for one of another class.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, PoisonError};

use zinc_flux_cluster::{BackgroundJob, JobClass, Now};

use crate::any_core::Core;

/// The name and the number of the threads of each class. Those that wait for the disk have several.
const THREAD_POOLS: [(JobClass, &str, usize); 5] = [
    (JobClass::Apply, "flux-apply", 1),
    (JobClass::Commit, "flux-commit", 1),
    (JobClass::State, "flux-background", 1),
    (JobClass::Bulk, "flux-bulk", 3),
    (JobClass::Load, "flux-load", 4),
];

/// The node's ends of the queues. Dropping them ends the job threads.
pub(crate) struct JobQueues {
    senders: [(JobClass, Sender<BackgroundJob>); THREAD_POOLS.len()],
    finished_jobs: Receiver<BackgroundJob>,
}

/// The ends that one job thread holds.
#[derive(Clone)]
pub(crate) struct JobWorker {
    pub thread_name: &'static str,
    jobs: Arc<Mutex<Receiver<BackgroundJob>>>,
    finished_jobs: Sender<BackgroundJob>,
}

impl JobQueues {
    pub fn new() -> (Self, Vec<JobWorker>) {
        let (finished_job_sender, finished_jobs) = mpsc::channel();
        let mut workers = Vec::new();
        let senders = THREAD_POOLS.map(|(class, thread_name, thread_count)| {
            let (job_sender, jobs) = mpsc::channel();
            let worker = JobWorker {
                thread_name,
                jobs: Arc::new(Mutex::new(jobs)),
                finished_jobs: finished_job_sender.clone(),
            };
            workers.extend(std::iter::repeat_n(worker, thread_count));
            (class, job_sender)
        });
        let queues = Self {
            senders,
            finished_jobs,
        };
        (queues, workers)
    }

    pub fn start_jobs(&self, core: &mut Core) {
        while let Some(job) = core.poll_background_job() {
            let pool = (self.senders.iter()).find(|(class, _)| *class == job.get_class());
            // A job thread stops the node before it drops its receiver.
            let _ = pool.expect("each class has threads").1.send(job);
        }
    }

    pub fn finish_jobs(&self, core: &mut Core, now: Now) {
        for job in self.finished_jobs.try_iter() {
            core.finish_background_job(now, job);
        }
    }
}

impl JobWorker {
    /// Runs jobs until the node has stopped, and calls `wake_node` after each.
    pub fn run_jobs(&self, wake_node: impl Fn()) {
        let receive_job = || (self.jobs.lock().unwrap_or_else(PoisonError::into_inner)).recv();
        while let Ok(mut job) = receive_job() {
            job.run();
            if self.finished_jobs.send(job).is_err() {
                return;
            }
            wake_node();
        }
    }
}
