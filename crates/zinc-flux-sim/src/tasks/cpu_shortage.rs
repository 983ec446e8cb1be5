//! Floods every region with commands that take far more CPU than their cost suggests.
//!
//! Invariant checked: once the burst allowance has ended, the nodes run their ticks, stay busy and serve
//! another caller. Soon after the flood, they also serve its caller again.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use zinc_flux_cluster::{AdmissionConfig, RequestError};
use zinc_flux_ledger::RegionId;

use super::overload::{FLOOD_CALLER, check_latency, check_refusals, create_put, submit_commands};
use crate::SimulationOptions;
use crate::simulation::Simulation;

/// The time from the start of the flood until the work limits must have converged.
const CONVERGENCE_DURATION: Duration = Duration::from_secs(5);
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(2);
const MAX_OVERLOAD_LATENCY: Duration = Duration::from_millis(500);
const MAX_RECOVERED_LATENCY: Duration = Duration::from_millis(60);
/// Of the ticks that the regions should run, and of the commands that the nodes could execute.
const MIN_TICK_FRACTION: f64 = 0.9;
const MIN_GOODPUT_FRACTION: f64 = 0.5;

/// Single commands of one caller to the leaders of all regions in turn.
#[derive(Clone, Copy, Debug)]
pub struct SpreadFlood {
    /// How long they arrive.
    pub duration: Duration,
    /// Their rate, as a multiple of what the nodes can execute.
    pub overload_factor: u32,
}

impl SpreadFlood {
    /// Makes a node execute 500 commands per second, and lowers its limits in proportion.
    pub fn limit_capacity(options: &mut SimulationOptions) {
        options.command_duration = Duration::from_millis(2);
        options.admission = AdmissionConfig {
            slice_cost: 32 << 10,
            min_credit: 512 << 10,
            min_work_per_s: Duration::from_millis(2),
            max_burst_duration: Duration::from_secs(1),
            ..options.admission
        };
    }
}

pub(super) async fn run_spread_flood(simulation: &Simulation, flood: SpreadFlood) {
    let start_time = simulation.get_run_time();
    let quiet_tick_rate =
        measure_tick_rate(simulation, start_time..start_time + Duration::from_secs(1)).await;
    let flood_times = simulation.get_run_time()..simulation.get_run_time() + flood.duration;
    let steady_times = flood_times.start + CONVERGENCE_DURATION..flood_times.end;
    let region = RegionId(0);
    let ((), tick_rate, ()) = futures::join!(
        send_commands(simulation, flood, flood_times.start, steady_times.clone()),
        measure_tick_rate(simulation, steady_times.clone()),
        check_latency(
            simulation,
            Some(MAX_OVERLOAD_LATENCY),
            "other",
            region,
            steady_times
        ),
    );
    if tick_rate < MIN_TICK_FRACTION * quiet_tick_rate {
        simulation.record_error(format!(
            "the flooded nodes ran {tick_rate:.0} of {quiet_tick_rate:.0} ticks per second"
        ));
    }
}

/// Returns the ticks per second that all nodes commit during `times`.
async fn measure_tick_rate(simulation: &Simulation, times: Range<Duration>) -> f64 {
    let count_ticks = async |time| {
        simulation.sleep_until(time).await;
        let cluster = simulation.get_cluster();
        let cores = cluster
            .get_nodes()
            .iter()
            .filter_map(|node| node.get_core());
        cores
            .map(|core| core.get_metrics().committed_tick_count)
            .sum::<u64>()
    };
    let start_count = count_ticks(times.start).await;
    (count_ticks(times.end).await - start_count) as f64 / (times.end - times.start).as_secs_f64()
}

/// Sends the flood, and checks its goodput during `steady_times`, the recovery after them, and its refusals.
async fn send_commands(
    simulation: &Simulation,
    flood: SpreadFlood,
    start_time: Duration,
    steady_times: Range<Duration>,
) {
    let region_count = simulation.plan.list_regions().count() as u32;
    let command_duration = simulation
        .get_cluster()
        .environment
        .options
        .command_duration;
    let service_interval = command_duration / simulation.plan.workload.deployment.node_count;
    let interval = service_interval / flood.overload_factor;
    let (refused_commands, executed_count) = (RefCell::new(Vec::new()), Cell::new(0));
    let requests = (0..flood.duration.div_duration_f64(interval) as u32).map(async |index| {
        simulation.sleep_until(start_time + interval * index).await;
        let region = RegionId(index % region_count);
        let command = create_put(simulation, FLOOD_CALLER, b"first");
        let node = simulation.find_leader(region);
        match submit_commands(simulation, node, region, vec![command.clone()]).await {
            Ok(_) if steady_times.contains(&simulation.get_run_time()) => {
                executed_count.update(|count| count + 1)
            }
            Err(RequestError::NotAdmitted { .. }) if index % (16 * region_count) == 0 => {
                refused_commands.borrow_mut().push(command)
            }
            _ => {}
        }
    });
    let recovery_time = steady_times.end + MAX_RECOVERY_DURATION;
    let recovery_checks = (0..region_count).map(|region| {
        let times = recovery_time..recovery_time + 4 * MAX_RECOVERED_LATENCY;
        let max_latency = Some(MAX_RECOVERED_LATENCY);
        check_latency(
            simulation,
            max_latency,
            FLOOD_CALLER,
            RegionId(region),
            times,
        )
    });
    futures::join!(join_all(requests), join_all(recovery_checks));
    let capacity = (steady_times.end - steady_times.start).div_duration_f64(service_interval);
    let goodput_fraction = f64::from(executed_count.get()) / capacity;
    if goodput_fraction < MIN_GOODPUT_FRACTION {
        simulation.record_error(format!(
            "the spread flood's goodput is {goodput_fraction:.2} of the capacity"
        ));
    }
    check_refusals(simulation, RegionId(0), refused_commands.into_inner()).await;
}
