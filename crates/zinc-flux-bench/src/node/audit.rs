//! Audits and the final export, through the host API.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use zinc_flux::audit::{AuditResult, AuditVerdict, ExportLine};
use zinc_flux::cluster::control::{ControlRequest, ControlResponse};
use zinc_flux::{NodeHandle, RegionRequest, RegionResponse, Request, Response};
use zinc_flux_workload::history::{AuditObservation, CutObservation, to_microseconds};
use zinc_flux_workload::{Observation, Plan};

use crate::clock::RunClock;

fn request_audit(node: &NodeHandle, retains_state: bool) -> Option<AuditResult> {
    match node.execute_request(Request::Control(ControlRequest::Audit { retains_state })) {
        Ok(Response::Control(ControlResponse::Audit(record))) => Some(record.result),
        _ => None,
    }
}

/// Audits during the load, waits for the drain and exports the final cut.
pub fn run_audits(
    node: &NodeHandle,
    plan: &Plan,
    clock: RunClock,
    drain_deadline: Duration,
    queue: &Mutex<Vec<Observation>>,
) -> anyhow::Result<()> {
    let record = |observation| {
        queue
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .push(observation)
    };
    let interval = Duration::from_secs_f64(plan.workload.run.audit_interval_s);
    for time in (1..)
        .map(|index| interval * index)
        .take_while(|&time| time < plan.get_load_end())
    {
        std::thread::sleep(clock.get_delay(time));
        let start_us = to_microseconds(clock.get_time());
        let verdict =
            request_audit(node, false).map_or(AuditVerdict::Incomplete, |result| result.verdict);
        record(Observation::Audit(AuditObservation {
            start_us,
            end_us: to_microseconds(clock.get_time()),
            verdict,
        }));
    }
    std::thread::sleep(clock.get_delay(plan.get_load_end() + Duration::from_millis(100)));
    let is_drained = |result: AuditResult| {
        result.missing_regions.is_empty()
            && result
                .quantities
                .iter()
                .all(|quantity| quantity.escrow_total == 0)
    };
    while !clock.has_reached(drain_deadline) && !request_audit(node, false).is_some_and(is_drained)
    {
        std::thread::sleep(Duration::from_millis(250));
    }
    let epoch = request_audit(node, true)
        .ok_or_else(|| anyhow::anyhow!("the final audit failed"))?
        .epoch;
    for region in plan.list_regions() {
        let response = node.execute_request(Request::Region(
            region,
            RegionRequest::ReadCutSnapshot { epoch },
        ))?;
        let Response::Region(RegionResponse::Snapshot(snapshot)) = response else {
            anyhow::bail!("unexpected response {response:?}");
        };
        record(Observation::Cut(CutObservation::from_export(
            plan,
            &ExportLine::from_snapshot(epoch, &snapshot)?,
            true,
        )?));
    }
    Ok(())
}
