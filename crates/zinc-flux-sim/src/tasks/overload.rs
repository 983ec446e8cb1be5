//! Floods one region with more commands than it can execute.
//!
//! Invariant checked: a request that was not admitted never takes effect, and the flood's credits return
//! when it ends. Without faults, the region stays busy, other callers and regions are served as usual,
//! and so is the flooding caller soon afterwards.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use zinc_flux_cluster::{
    AdmissionConfig, NodeId, RegionRequest, RegionResponse, RequestError, estimate_command_cost,
};
use zinc_flux_ledger::{Command, CommandError, Operation, RegionId};

use super::keys::create_command;
use crate::FaultPath;
use crate::simulation::Simulation;

pub(super) const FLOOD_CALLER: &str = "flood";
const BATCH_COMMAND_COUNT: usize = 8;
const INITIAL_REQUEST_COUNT: u32 = 8;
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// Without faults, the backlog has drained this long after the flood's last request.
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(1);
/// The lowest share of the capacity that a flood without faults gets.
const MIN_GOODPUT_FRACTION: f64 = 0.9;

/// Commands of one caller that arrive at random nodes, whatever their results.
#[derive(Clone, Copy, Debug)]
pub struct Flood {
    /// The region that gets them.
    pub region: RegionId,
    /// The time from the start of the load.
    pub start: Duration,
    /// How long they arrive.
    pub duration: Duration,
    /// Their rate, as a multiple of the capacity under [`Flood::ADMISSION`].
    pub overload_factor: u32,
    /// In a scenario without faults, the longest time that a command may take if it causes no overload.
    pub max_latency: Option<Duration>,
}

impl Flood {
    /// The limits of the nodes in a scenario with a flood. A node executes about 1,000 commands per second.
    pub const ADMISSION: AdmissionConfig = AdmissionConfig {
        slice_cost: 4 << 10,
        min_slice_interval: Duration::from_millis(8),
        min_credit: 64 << 10,
        max_total_cost: 1 << 20,
        min_work_per_s: Duration::from_millis(20),
        max_burst_duration: Duration::from_secs(12),
    };

    fn get_end(&self) -> Duration {
        self.start + self.duration
    }
}

pub(super) fn create_put(simulation: &Simulation, caller: &str, value: &'static [u8]) -> Command {
    let put = Operation::Put {
        account: None,
        key: FLOOD_CALLER.to_owned(),
        value: value.into(),
        expected_version: None,
    };
    Command {
        caller: caller.to_owned(),
        ..create_command(simulation, Duration::ZERO, put)
    }
}

pub(super) async fn submit_commands(
    simulation: &Simulation,
    node: NodeId,
    region: RegionId,
    commands: Vec<Command>,
) -> Result<RegionResponse, RequestError> {
    let request = RegionRequest::ExecuteCommands(commands);
    (simulation.submit_region_request(node, region, request)).await
}

pub(crate) async fn run_flood(simulation: &Simulation, flood: Flood) {
    let other_region =
        RegionId((flood.region.0 + 1) % simulation.plan.list_regions().count() as u32);
    let (flood_times, recovery_time) = (
        flood.start..flood.get_end(),
        flood.get_end() + MAX_RECOVERY_DURATION,
    );
    let (refused_commands, ..) = futures::join!(
        send_requests(simulation, flood),
        check_latency(
            simulation,
            flood.max_latency,
            "other",
            flood.region,
            flood_times.clone()
        ),
        check_latency(
            simulation,
            flood.max_latency,
            FLOOD_CALLER,
            other_region,
            flood_times
        ),
        check_latency(
            simulation,
            flood.max_latency,
            FLOOD_CALLER,
            flood.region,
            recovery_time..recovery_time + 10 * PROBE_INTERVAL
        ),
    );
    check_refusals(simulation, flood.region, refused_commands).await;
    check_credits(simulation, flood.region).await;
}

/// Returns the first command of each request that was not admitted.
async fn send_requests(simulation: &Simulation, flood: Flood) -> Vec<Command> {
    let create_command = || create_put(simulation, FLOOD_CALLER, b"first");
    // A request exceeds the budget of a slice, so each slice executes one.
    assert!(
        BATCH_COMMAND_COUNT * estimate_command_cost(&create_command())
            > Flood::ADMISSION.slice_cost
    );
    let capacity = flood
        .duration
        .div_duration_f64(Flood::ADMISSION.min_slice_interval);
    let interval = Flood::ADMISSION.min_slice_interval / flood.overload_factor;
    let (refused_commands, executed_count) = (RefCell::new(Vec::new()), Cell::new(0));
    let requests = (0..capacity as u32 * flood.overload_factor).map(async |index| {
        // The first requests arrive together, because only a region with a backlog waits for slices.
        let delay = interval * index.saturating_sub(INITIAL_REQUEST_COUNT);
        simulation.sleep_until(flood.start + delay).await;
        let commands = Vec::from_iter((0..BATCH_COMMAND_COUNT).map(|_| create_command()));
        let first_command = commands[0].clone();
        match submit_commands(simulation, simulation.choose_node(), flood.region, commands).await {
            Ok(_) if simulation.get_run_time() <= flood.get_end() => {
                executed_count.update(|count| count + 1)
            }
            Err(RequestError::NotAdmitted { .. }) => {
                refused_commands.borrow_mut().push(first_command)
            }
            _ => {}
        }
    });
    join_all(requests).await;
    let goodput_fraction = f64::from(executed_count.get()) / capacity;
    if flood.max_latency.is_some() && goodput_fraction < MIN_GOODPUT_FRACTION {
        simulation.record_error(format!(
            "the flood's goodput is {goodput_fraction:.2} of the capacity"
        ));
    }
    refused_commands.into_inner()
}

/// Checks that each command of `caller` to `region` during `times` is executed within `max_latency`.
pub(super) async fn check_latency(
    simulation: &Simulation,
    max_latency: Option<Duration>,
    caller: &str,
    region: RegionId,
    times: std::ops::Range<Duration>,
) {
    let Some(max_latency) = max_latency else {
        return;
    };
    simulation.sleep_until(times.start).await;
    while times.contains(&simulation.get_run_time()) {
        let response = submit_commands(
            simulation,
            simulation.choose_node(),
            region,
            vec![create_put(simulation, caller, b"probe")],
        );
        let result = simulation.run_with_timeout(max_latency, response).await;
        if !matches!(&result, Some(Ok(RegionResponse::Commands(results))) if results[0].is_ok()) {
            return simulation.record_error(format!(
                "a command of caller {caller} to region {region} got {result:?} within {max_latency:?}, at {:?}",
                simulation.get_run_time()
            ));
        }
        simulation.sleep(PROBE_INTERVAL).await;
    }
}

/// Sends the key of each of `commands` with other operations, which fails if the region has executed it.
pub(super) async fn check_refusals(
    simulation: &Simulation,
    region: RegionId,
    commands: Vec<Command>,
) {
    for commands in commands.chunks(4 * BATCH_COMMAND_COUNT) {
        let commands = Vec::from_iter(commands.iter().map(|command| Command {
            key: command.key,
            ..create_put(simulation, FLOOD_CALLER, b"second")
        }));
        let results = loop {
            match submit_commands(
                simulation,
                simulation.choose_node(),
                region,
                commands.clone(),
            )
            .await
            {
                Ok(RegionResponse::Commands(results)) => break results,
                _ => simulation.sleep(PROBE_INTERVAL).await,
            }
        };
        for result in results {
            match result {
                Err(CommandError::KeyReused { key }) => simulation.record_error(format!(
                    "region {region} has executed key {key}, which was not admitted"
                )),
                Ok(_) => simulation.mark_path(FaultPath::RefusalVerified),
                Err(_) => {}
            }
        }
    }
}

/// Waits until every running node gives the flooding caller its minimum credit again.
async fn check_credits(simulation: &Simulation, region: RegionId) {
    let has_credits = || {
        let cluster = simulation.get_cluster();
        let cores = cluster
            .get_nodes()
            .iter()
            .filter_map(|node| node.get_core());
        cores.map(|core| core.get_credits()).all(|credits| {
            // The credits that were earned have decayed by then.
            credits.get_credit(Duration::MAX, region, FLOOD_CALLER, 0)
                == Ok(Flood::ADMISSION.min_credit)
        })
    };
    while !has_credits() {
        simulation.sleep(PROBE_INTERVAL).await;
    }
}
