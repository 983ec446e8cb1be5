//! Audits the running world through the HTTP API, waits for the drain and exports the final cut.
//!
//! Invariant: the final cut is requested after every player has finished, so it contains every
//! acknowledged command.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{sleep, timeout};
use zinc_flux::RegionId;
use zinc_flux::audit::{AuditVerdict, ExportLine};
use zinc_flux_client::api::{Audit, ClusterStatus};
use zinc_flux_client::{Client, ClientConfig, choose_transfer_count};
use zinc_flux_workload::Observation;
use zinc_flux_workload::file::FaultKind;
use zinc_flux_workload::history::{AuditObservation, CutObservation, to_microseconds};

use super::probes::run_probes;
use super::progress::RunState;
use crate::clock::RunClock;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The cluster status may not reflect a fault for this long.
const MAX_STATUS_LAG: Duration = Duration::from_secs(5);
const MAX_PENDING_AUDIT_COUNT: usize = 16;
/// A failed export is repeated within this time, because a node that stops may lose its part of the cut.
const EXPORT_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
/// One export of a large world outlasts that timeout.
const MIN_EXPORT_ATTEMPT_COUNT: usize = 3;

struct Auditor<'a> {
    state: &'a RunState,
    client: Client,
    clock: RunClock,
}

/// Runs until the final cut is recorded.
pub async fn run_auditor(
    state: &RunState,
    config: ClientConfig,
    clock: RunClock,
) -> anyhow::Result<()> {
    let auditor = Auditor {
        state,
        client: Client::new(config.clone())?,
        clock,
    };
    tokio::join!(
        run_probes(state, config, clock),
        auditor.run_scheduled_audits(),
        auditor.measure_restorations(),
        auditor.wait_for_drain()
    );
    let retry_deadline = clock.get_time() + EXPORT_RETRY_TIMEOUT;
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        match auditor.export_final_cut().await {
            Err(error)
                if attempt_count < MIN_EXPORT_ATTEMPT_COUNT
                    || !clock.has_reached(retry_deadline) =>
            {
                eprintln!("export {attempt_count} of the final cut failed: {error:#}");
                sleep(POLL_INTERVAL).await
            }
            result => return result.context("cannot export the final cut"),
        }
    }
}

impl Auditor<'_> {
    async fn run_scheduled_audits(&self) {
        let plan = &self.state.plan;
        let interval = Duration::from_secs_f64(plan.workload.run.audit_interval_s);
        let times = (1..)
            .map(|number| interval * number)
            .take_while(|&time| time < plan.get_load_end());
        let run_audit = async |time| {
            sleep(self.clock.get_delay(time)).await;
            if !self.clock.has_reached(plan.get_load_end()) {
                let result = self.client.run_audit(false).await;
                self.record_audit(
                    time,
                    result.map_or(AuditVerdict::Incomplete, |audit| audit.verdict),
                );
            }
        };
        stream::iter(times)
            .for_each_concurrent(MAX_PENDING_AUDIT_COUNT, &run_audit)
            .await;
    }

    fn record_audit(&self, start_time: Duration, verdict: AuditVerdict) {
        let (start_us, end_us) = (
            to_microseconds(start_time),
            to_microseconds(self.clock.get_time()),
        );
        self.state
            .record_observations([Observation::Audit(AuditObservation {
                start_us,
                end_us,
                verdict,
            })]);
    }

    /// Runs an audit that is recorded only if it reports a violation, so that the report's audit
    /// durations cover the load alone.
    async fn run_drain_audit(&self, retains_state: bool) -> anyhow::Result<Audit> {
        let start_time = self.clock.get_time();
        let audit = self.client.run_audit(retains_state).await?;
        if audit.verdict == AuditVerdict::Violation {
            self.record_audit(start_time, audit.verdict);
        }
        Ok(audit)
    }

    async fn wait_for_drain(&self) {
        let plan = &self.state.plan;
        let load_end = plan.get_latest_load_end(0..plan.workload.deployment.node_count);
        while !self
            .clock
            .has_reached(load_end.min(self.state.drain_deadline))
            || !self.state.are_all_players_done.load(Ordering::SeqCst)
        {
            sleep(POLL_INTERVAL).await;
        }
        let is_drained = |audit: Audit| {
            audit.missing_regions.is_empty()
                && audit
                    .quantities
                    .values()
                    .all(|balance| balance.escrow.0 == 0)
        };
        self.poll_until_deadline(async || self.run_drain_audit(false).await.is_ok_and(is_drained))
            .await;
    }

    /// Returns whether `condition` held before the drain timed out.
    async fn poll_until_deadline(&self, mut condition: impl AsyncFnMut() -> bool) -> bool {
        let poll_condition = async {
            sleep(POLL_INTERVAL).await;
            while !condition().await {
                sleep(POLL_INTERVAL).await;
            }
        };
        timeout(
            self.clock.get_delay(self.state.drain_deadline),
            poll_condition,
        )
        .await
        .is_ok()
    }

    async fn measure_restorations(&self) {
        let plan = &self.state.plan;
        let destructive_faults = plan
            .workload
            .faults
            .iter()
            .enumerate()
            .filter(|(_, fault)| {
                fault.at_s <= plan.workload.run.duration_s
                    && matches!(
                        fault.kind,
                        FaultKind::MachineLoss {} | FaultKind::DiskWipe { .. }
                    )
            });
        stream::iter(destructive_faults)
            .for_each_concurrent(None, |(index, fault)| {
                self.measure_restoration(index, plan.to_run_time(fault.at_s))
            })
            .await;
    }

    /// Records when the status, which lags, shows every region with three healthy replicas again.
    async fn measure_restoration(&self, fault_index: usize, fault_time: Duration) {
        sleep(self.clock.get_delay(fault_time)).await;
        let is_replicated = |status: ClusterStatus| {
            status
                .regions
                .iter()
                .all(|region| region.group.healthy_replica_count >= 3)
        };
        // Nodes notice a loss at different times, so a healthy status counts only if it lasts.
        let mut healthy_since = None;
        let is_restored = async || {
            let is_healthy = self.client.get_status().await.is_ok_and(is_replicated);
            healthy_since = is_healthy.then(|| healthy_since.unwrap_or(self.clock.get_time()));
            is_healthy && self.clock.has_reached(fault_time + MAX_STATUS_LAG)
        };
        if self.poll_until_deadline(is_restored).await
            && let Some(time_us) = healthy_since.map(to_microseconds)
        {
            self.state
                .record_observations([Observation::ReplicasRestored {
                    fault_index,
                    time_us,
                }]);
        }
    }

    async fn export_final_cut(&self) -> anyhow::Result<()> {
        let transfer_count = choose_transfer_count(&self.client.get_world_definition().await?);
        let epoch = self.run_drain_audit(true).await?.epoch;
        (stream::iter(self.state.plan.list_regions()).map(Ok))
            .try_for_each_concurrent(transfer_count, |region| self.export_region(epoch, region))
            .await
    }

    async fn export_region(&self, epoch: u64, region: RegionId) -> anyhow::Result<()> {
        let snapshot = self
            .client
            .read_cut_snapshot(region.0, epoch)
            .await
            .with_context(|| format!("region {region}"))?;
        let plan = Arc::clone(&self.state.plan);
        let summarize_snapshot = move || {
            anyhow::Ok(CutObservation::from_export(
                &plan,
                &ExportLine::from_snapshot(epoch, &snapshot)?,
                true,
            )?)
        };
        let cut = tokio::task::spawn_blocking(summarize_snapshot).await??;
        self.state
            .record_observations([Observation::Cut(cut.into())]);
        Ok(())
    }
}
