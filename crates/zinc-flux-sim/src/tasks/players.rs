//! Sends the workload's commands and records their replies.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use zinc_flux_cluster::{RegionRequest, RegionResponse, RequestError};
use zinc_flux_ledger::{CommandBatch, CommandError};
use zinc_flux_replication::NodeId;
use zinc_flux_workload::history::ReplyOutcome;
use zinc_flux_workload::{PlayerOptions, PlayerRequest, Players};

use crate::FaultPath;
use crate::node::UNIX_ORIGIN;
use crate::simulation::Simulation;

/// Runs until every command has a final reply, or the run time reaches `deadline`.
pub(crate) async fn run_players(simulation: &Simulation, deadline: Duration) {
    let unix_origin = UNIX_ORIGIN + simulation.get_cluster().time;
    let options = PlayerOptions {
        shard_index: 0,
        shard_count: 1,
        unix_origin,
        retries_on_timeout: true,
    };
    let groups = Players::create_groups(&simulation.plan, options).into_iter();
    let groups: Vec<_> = groups
        .map(|players| Rc::new(RefCell::new(players)))
        .collect();
    let forwarding_probability = simulation
        .get_cluster()
        .environment
        .options
        .forwarding_probability;
    let mut rng = simulation.fork_rng();
    loop {
        let timeouts = (groups.iter())
            .filter_map(|players| Some((players.borrow().get_next_timeout()?, players)));
        let Some((timeout, players)) = timeouts
            .min_by_key(|&(timeout, _)| timeout)
            .filter(|&(timeout, _)| timeout < deadline)
        else {
            return;
        };
        simulation.sleep_until(timeout).await;
        let sends_through_followers = players.borrow().get_settings().sends_through_followers;
        while let Some(mut request) = players.borrow_mut().poll_request(simulation.get_run_time()) {
            let is_direct = rng.f64() >= forwarding_probability;
            let node = if sends_through_followers {
                let node_count = simulation.plan.workload.deployment.get_member_count();
                let leader = simulation.find_leader(request.region);
                NodeId((leader.0 + rng.u32(1..node_count)) % node_count)
            } else if is_direct {
                simulation.find_leader(request.region)
            } else {
                simulation.choose_node()
            };
            if let Some(observation) = request.observation.take() {
                simulation.record_observation(observation);
            }
            simulation.spawn_task(send_command(
                simulation.clone(),
                players.clone(),
                node,
                request,
            ));
        }
    }
}

async fn send_command(
    simulation: Simulation,
    players: Rc<RefCell<Players>>,
    node: NodeId,
    request: PlayerRequest,
) {
    let key = request.command.key;
    let submit_batch = |skips_lookups| {
        let mut batch = CommandBatch::from_iter([request.command.clone()]);
        if skips_lookups {
            batch.skip_lookups();
        }
        simulation.submit_region_request(
            node,
            request.region,
            RegionRequest::ExecuteBatch(batch.into()),
        )
    };
    // Like a command in a large batch of a stream, it is submitted again if it needs a lookup.
    let skips_lookups = simulation.has_small_jobs() && key.get_unix_time_ms().is_multiple_of(4);
    let mut response = submit_batch(skips_lookups).await;
    if let Ok(RegionResponse::Commands(results)) = &response
        && skips_lookups
        && matches!(results[0], Err(CommandError::AccountUnresolved { .. }))
    {
        response = submit_batch(false).await.or(response);
    }
    let outcome = match response {
        Ok(RegionResponse::Commands(results)) => {
            if results[0].as_ref().is_ok_and(|reply| reply.is_duplicate) {
                simulation.mark_path(FaultPath::CommandDeduplicated);
            }
            ReplyOutcome::from_result(&results[0])
        }
        Err(RequestError::NotAdmitted { .. }) => Some(ReplyOutcome::NotAdmitted),
        _ => None,
    };
    if let Some(outcome) = outcome {
        let observation =
            players
                .borrow_mut()
                .handle_reply(simulation.get_run_time(), key, outcome);
        simulation.record_observation(observation);
    }
}
