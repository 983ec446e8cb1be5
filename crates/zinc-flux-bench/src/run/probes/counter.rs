//! A counter in the state of one region, with one writer.
//!
//! Invariant: after each write, the previous one is sent again. Whenever the leader changes, the new
//! one therefore gets a command that its predecessor acknowledged.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures_util::future::try_join;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use zinc_flux::RegionId;
use zinc_flux_client::api;
use zinc_flux_workload::history::{ProbeObservation, ReplyOutcome};

use super::STEP_INTERVAL;
use super::prober::{Prober, build_command, build_put, classify_read, decode_counter};
use crate::run::submission::{Reply, classify_reply};

/// A region may have forgotten an older key.
const MIN_KEY_RETENTION: Duration = Duration::from_secs(10);
/// Reads at a suspended node accumulate until it resumes.
const MAX_PENDING_READ_COUNT: usize = 64;

/// An acknowledged write.
pub struct Write {
    command: api::Command,
    start_time: Instant,
    reply: Reply,
}

pub struct CounterProbe<'a> {
    prober: &'a Prober<'a>,
    region: RegionId,
    state_key: &'static str,
    /// The highest value that has been acknowledged or read.
    min_value: Cell<u64>,
    /// The highest value that has been sent.
    max_value: Cell<u64>,
}

impl<'a> CounterProbe<'a> {
    pub fn new(prober: &'a Prober<'a>, region: RegionId, state_key: &'static str) -> Self {
        Self {
            prober,
            region,
            state_key,
            min_value: Cell::new(0),
            max_value: Cell::new(0),
        }
    }

    /// Returns only on an error.
    pub async fn run_steps(&self) -> anyhow::Result<()> {
        try_join(self.run_writes(), self.run_reads())
            .await
            .map(drop)
    }

    async fn run_writes(&self) -> anyhow::Result<()> {
        let mut previous_write = None;
        loop {
            let write = self.write_next_value().await?;
            if let Some(previous_write) = std::mem::replace(&mut previous_write, write) {
                self.retry_write(&previous_write).await?;
            }
            sleep(STEP_INTERVAL).await;
        }
    }

    /// Alternates between random nodes and the leader at the latest fault, which may be deposed.
    async fn run_reads(&self) -> anyhow::Result<()> {
        let choose_node = async |()| {
            sleep(STEP_INTERVAL).await;
            let progress = self.prober.state.lock_progress();
            let target = progress
                .target_leaders
                .values()
                .next_back()
                .filter(|_| fastrand::bool())
                .and_then(|&node| {
                    self.prober
                        .state
                        .plan
                        .workload
                        .deployment
                        .find_node_id(node)
                });
            Ok(target.map_or_else(|| self.prober.choose_node(), |node| node.0))
        };
        (stream::repeat(()).then(choose_node))
            .try_for_each_concurrent(MAX_PENDING_READ_COUNT, async |node| {
                self.read_value(node).await.map(drop)
            })
            .await
    }

    /// Returns `None` if the write was not applied, or its outcome is unknown.
    pub async fn write_next_value(&self) -> anyhow::Result<Option<Write>> {
        let (value, start_time) = (self.max_value.get() + 1, Instant::now());
        self.max_value.set(value);
        let command = build_command(self.region, vec![build_put(None, self.state_key, value)]);
        let reply = self.prober.submit_command(&command).await?;
        Ok(reply.is_ok().then(|| {
            self.min_value.set(value);
            Write {
                command,
                start_time,
                reply,
            }
        }))
    }

    pub async fn retry_write(&self, write: &Write) -> anyhow::Result<()> {
        let reply = self.prober.submit_command(&write.command).await?;
        if classify_reply(&reply) != ReplyOutcome::Unknown
            || write.start_time.elapsed() < MIN_KEY_RETENTION
        {
            self.prober.record_probe(ProbeObservation::Retry {
                region: self.region,
                key: write.command.key,
                original_result: format!("{:?}", write.reply),
                result: format!("{reply:?}"),
            });
        }
        Ok(())
    }

    /// Makes one attempt at `node`, and returns whether it was answered.
    pub async fn read_value(&self, node: u32) -> anyhow::Result<bool> {
        let (client, min_value) = (self.prober.get_node_client(node)?, self.min_value.get());
        let Some(entry) = classify_read(client.read_state(self.region.0, self.state_key).await)?
        else {
            return Ok(false);
        };
        let (value, max_value) = (decode_counter(entry.as_ref())?, self.max_value.get());
        self.min_value
            .set(self.min_value.get().max(value.min(max_value)));
        self.prober.record_probe(ProbeObservation::Read {
            region: self.region,
            node,
            min_value,
            max_value,
            value,
        });
        Ok(true)
    }
}
