//! Carries a node's background jobs to their threads and back.
//!
//! Invariant: a job thread never waits for the node's lock, and an apply job never waits for a job of
//! another kind.

use std::sync::mpsc::{self, Receiver, Sender};

use zinc_flux_cluster::{BackgroundJob, NodeCore, Now};

/// The node's ends of the queues. Dropping them ends the job threads.
pub(crate) struct JobQueues {
    apply_jobs: Sender<BackgroundJob>,
    other_jobs: Sender<BackgroundJob>,
    finished_jobs: Receiver<BackgroundJob>,
}

/// The ends that one job thread holds.
pub(crate) struct JobWorker {
    pub thread_name: &'static str,
    jobs: Receiver<BackgroundJob>,
    finished_jobs: Sender<BackgroundJob>,
}

impl JobQueues {
    pub fn new() -> (Self, [JobWorker; 2]) {
        let (finished_job_sender, finished_jobs) = mpsc::channel();
        let create_worker = |thread_name| {
            let (job_sender, jobs) = mpsc::channel();
            let worker = JobWorker {
                thread_name,
                jobs,
                finished_jobs: finished_job_sender.clone(),
            };
            (job_sender, worker)
        };
        let (apply_jobs, apply_worker) = create_worker("flux-apply");
        let (other_jobs, other_worker) = create_worker("flux-background");
        let queues = Self {
            apply_jobs,
            other_jobs,
            finished_jobs,
        };
        (queues, [apply_worker, other_worker])
    }

    pub fn start_jobs(&self, core: &mut NodeCore) {
        while let Some(job) = core.poll_background_job() {
            let sender = match job.is_apply_job() {
                true => &self.apply_jobs,
                false => &self.other_jobs,
            };
            // A job thread stops the node before it drops its receiver.
            let _ = sender.send(job);
        }
    }

    pub fn finish_jobs(&self, core: &mut NodeCore, now: Now) {
        for job in self.finished_jobs.try_iter() {
            core.finish_background_job(now, job);
        }
    }
}

impl JobWorker {
    /// Runs jobs until the node has stopped, and calls `wake_node` after each.
    pub fn run_jobs(&self, wake_node: impl Fn()) {
        for mut job in &self.jobs {
            job.run();
            if self.finished_jobs.send(job).is_err() {
                return;
            }
            wake_node();
        }
    }
}
