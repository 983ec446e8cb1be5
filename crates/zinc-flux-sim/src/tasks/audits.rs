//! Takes audits and exports their cuts to the history.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use zinc_flux_cluster::control::{ControlRequest, ControlResponse};
use zinc_flux_cluster::{RegionRequest, RegionResponse, RequestError};
use zinc_flux_ledger::audit::{AuditResult, AuditVerdict, ExportLine};
use zinc_flux_ledger::{RegionId, RegionState};
use zinc_flux_workload::Observation;
use zinc_flux_workload::history::{AuditObservation, CutObservation, to_microseconds};

use super::accounts::FIRST_ACCOUNT;
use crate::FaultPath;
use crate::simulation::Simulation;

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_EXPORT_COUNT: usize = 64;
const MAX_FINAL_CUT_ATTEMPT_COUNT: usize = 3;

pub(crate) async fn run_periodic_audits(simulation: Simulation) {
    let interval = Duration::from_secs_f64(simulation.plan.workload.run.audit_interval_s);
    let export_period = simulation.get_cluster().environment.options.export_period;
    for number in (1..).take_while(|&number| interval * number < simulation.plan.get_load_end()) {
        simulation.sleep_until(interval * number).await;
        let auditor = simulation.clone();
        simulation.spawn_task(async move {
            let is_exported = number.is_multiple_of(export_period);
            if let Some(result) = run_audit(&auditor, is_exported).await
                && is_exported
            {
                // Faults may interrupt an export. The checker uses the regions that it has.
                drop(export_cut(&auditor, &result, false).await);
            }
        });
    }
}

/// Waits until escrow is zero or the run time reaches `deadline`, then exports a cut.
pub(crate) async fn take_final_cut(simulation: &Simulation, deadline: Duration) {
    let load_end = simulation.plan.get_latest_load_end(
        (simulation.get_cluster().get_processes().iter()).map(|node| node.context.index),
    );
    tracing::debug!(?load_end, "waiting for the end of the load on every node");
    simulation.sleep_until(load_end.min(deadline)).await;
    let is_drained = |result: AuditResult| {
        result.missing_regions.is_empty()
            && result
                .quantities
                .iter()
                .all(|quantity| quantity.escrow_total == 0)
    };
    loop {
        simulation.sleep(DRAIN_POLL_INTERVAL).await;
        if simulation.get_run_time() >= deadline
            || run_audit(simulation, false).await.is_some_and(is_drained)
        {
            break;
        }
    }
    for _ in 0..MAX_FINAL_CUT_ATTEMPT_COUNT {
        if let Some(result) = run_audit(simulation, true).await
            && export_cut(simulation, &result, true).await.is_ok()
            && result.missing_regions.is_empty()
        {
            return;
        }
    }
}

/// Exports a cut `delay` after it was taken, and records an error unless it is whole.
pub(super) async fn export_after_delay(simulation: &Simulation, delay: Duration) {
    let result = run_audit(simulation, true).await;
    let Some(result) = result.filter(|result| result.missing_regions.is_empty()) else {
        return simulation.record_error("the cut for a delayed export is incomplete".to_owned());
    };
    simulation.sleep(delay).await;
    if let Err(error) = export_cut(simulation, &result, false).await {
        simulation.record_error(format!(
            "export of epoch {} after {delay:?}: {error}",
            result.epoch
        ));
    }
}

async fn run_audit(simulation: &Simulation, retains_state: bool) -> Option<AuditResult> {
    let start_us = to_microseconds(simulation.get_run_time());
    let response = simulation
        .submit_control_request(ControlRequest::Audit { retains_state })
        .await;
    tracing::debug!(start_us, ?response, "audit");
    let result = match response {
        Ok(ControlResponse::Audit(record)) => Some(record.result),
        _ => None,
    };
    let verdict = result
        .as_ref()
        .map_or(AuditVerdict::Incomplete, |result| result.verdict);
    if verdict == AuditVerdict::Incomplete {
        simulation.mark_path(FaultPath::AuditIncomplete);
    }
    if let Some(result) = &result
        && let Some(violation) = result.violations.first()
    {
        simulation.record_error(format!("audit of epoch {}: {violation}", result.epoch));
    }
    let end_us = to_microseconds(simulation.get_run_time());
    simulation.record_observation(Observation::Audit(AuditObservation {
        start_us,
        end_us,
        verdict,
    }));
    result
}

async fn export_cut(
    simulation: &Simulation,
    result: &AuditResult,
    is_final: bool,
) -> Result<(), RequestError> {
    let regions = simulation
        .plan
        .list_regions()
        .filter(|region| !result.missing_regions.contains(region));
    futures::stream::iter(regions)
        .map(Ok)
        .try_for_each_concurrent(MAX_CONCURRENT_EXPORT_COUNT, |region| {
            export_region(simulation, region, result.epoch, is_final)
        })
        .await
}

async fn export_region(
    simulation: &Simulation,
    region: RegionId,
    epoch: u64,
    is_final: bool,
) -> Result<(), RequestError> {
    let request = RegionRequest::ReadCutSnapshot { epoch };
    let response = simulation
        .submit_region_request(simulation.find_leader(region), region, request)
        .await
        .inspect_err(|error| tracing::debug!(%region, epoch, %error, "export"))?;
    let RegionResponse::Snapshot(snapshot) = response else {
        panic!("ReadCutSnapshot received {response:?}")
    };
    let line = ExportLine::from_snapshot(epoch, &snapshot).expect("a cut's snapshot is valid");
    let mut cut = CutObservation::from_export(&simulation.plan, &line, is_final)
        .expect("an export holds integers");
    // The history has no commands of the accounts that other tasks check.
    cut.accounts
        .retain(|(account, _)| account.0 < FIRST_ACCOUNT);
    simulation.record_observation(Observation::Cut(cut.into()));
    Ok(())
}

pub(super) struct DecodedCut {
    pub epoch: u64,
    pub topology_version: u64,
    pub states: Vec<RegionState>,
}

/// Takes a new cut, and returns those of its regions that `includes_region` selects, unless a fault interferes.
pub(super) async fn read_cut(
    simulation: &Simulation,
    includes_region: impl Fn(RegionId) -> bool,
) -> Option<DecodedCut> {
    let request = ControlRequest::Audit {
        retains_state: true,
    };
    let Ok(ControlResponse::Audit(audit)) = simulation.submit_control_request(request).await else {
        return None;
    };
    let epoch = audit.result.epoch;
    if let Some(violation) = audit.result.violations.first() {
        simulation.record_error(format!("audit of epoch {epoch}: {violation}"));
    }
    let response = simulation
        .submit_control_request(ControlRequest::GetCutRegions(epoch))
        .await;
    let (
        Ok(ControlResponse::CutRegions {
            topology_version,
            regions,
        }),
        AuditVerdict::Balanced,
    ) = (response, audit.result.verdict)
    else {
        return None;
    };
    let read_state = async |region| {
        let request = RegionRequest::ReadCutSnapshot { epoch };
        match simulation
            .submit_region_request(simulation.choose_node(), region, request)
            .await
            .ok()?
        {
            RegionResponse::Snapshot(snapshot) => {
                Some(RegionState::decode_snapshot(&snapshot).expect("a cut's snapshot is valid"))
            }
            response => panic!("ReadCutSnapshot received {response:?}"),
        }
    };
    let regions = regions.iter().filter(|&region| includes_region(region));
    let states = join_all(regions.map(read_state))
        .await
        .into_iter()
        .collect::<Option<_>>()?;
    Some(DecodedCut {
        epoch,
        topology_version,
        states,
    })
}
