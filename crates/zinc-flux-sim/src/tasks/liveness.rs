//! Checks that the cluster heals after the faults stop.
//!
//! Invariant checked: every group regains a leader and all its replicas, every region ticks, IDs can be
//! used, and replicas at the same log index hold the same state. The operator intervenes only in the one
//! case that the design allows: a machine is lost while a voter has to rejoin or a replica is demoted.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_cluster::control::{ControlRequest, ControlResponse, MemberState};
use zinc_flux_cluster::{NodeCore, RegionRequest, ShardId};
use zinc_flux_ledger::{RegionId, RegionState};
use zinc_flux_replication::{GroupId, NodeId, RejoinStatus};
use zinc_flux_workload::DiskDamage;

use super::accounts::use_first_accounts;
use crate::FaultPath;
use crate::cluster::Cluster;
use crate::node::{FIRST_ADDED_REGION, Node};
use crate::simulation::Simulation;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const HEALING_TIMEOUT: Duration = Duration::from_secs(30);
/// A node that has lost its disk cannot serve a recovery, so the operator tries several.
const MAX_RECOVERY_ATTEMPT_COUNT: usize = 6;
/// How long the operator waits before intervening.
const OPERATOR_DELAY: Duration = Duration::from_secs(5);

/// `allows_blocked_rejoin` states whether the schedule destroyed a replica and restarted another node.
pub(crate) async fn check_liveness(simulation: &Simulation, allows_blocked_rejoin: bool) {
    let is_healed = |cluster: &Cluster| list_degraded_groups(cluster).is_empty();
    simulation.spawn_task(recover_blocked_groups(
        simulation.clone(),
        allows_blocked_rejoin,
    ));
    simulation.spawn_task(reactivate_members(simulation.clone()));
    if !wait_until(simulation, HEALING_TIMEOUT, is_healed).await {
        let group = list_degraded_groups(&simulation.get_cluster())[0];
        return record_timeout(simulation, group, "heal");
    }
    futures::future::join_all(
        simulation
            .plan
            .list_regions()
            .map(|region| check_region(simulation, region)),
    )
    .await;
    if (simulation
        .run_with_timeout(HEALING_TIMEOUT, use_first_accounts(simulation))
        .await)
        .is_none()
    {
        simulation.record_error(format!(
            "accounts were not created and found within {HEALING_TIMEOUT:?}"
        ));
    }
}

/// Cancels the drains whose cancellation failed during a fault. They may leave too few machines.
async fn reactivate_members(simulation: Simulation) {
    loop {
        simulation.sleep(OPERATOR_DELAY).await;
        let Ok(ControlResponse::View(view)) = simulation
            .submit_control_request(ControlRequest::GetView)
            .await
        else {
            continue;
        };
        for (&node, _) in view
            .members
            .iter()
            .filter(|(_, member)| member.state != MemberState::Active)
        {
            drop(
                simulation
                    .submit_control_request(ControlRequest::SetMemberState {
                        node,
                        state: MemberState::Active,
                    })
                    .await,
            );
        }
    }
}

async fn check_region(simulation: &Simulation, region: RegionId) {
    let get_tick = |cluster: &Cluster| {
        list_cores(cluster)
            .filter_map(|core| Some(core.get_region_state(region)?.get_tick()))
            .max()
    };
    let is_paused = |cluster: &Cluster| {
        list_cores(cluster)
            .filter_map(|core| core.get_region_status(region))
            .any(|status| status.is_paused)
    };
    let first_tick = get_tick(&simulation.get_cluster());
    let has_ticked = |cluster: &Cluster| get_tick(cluster) > first_tick;
    if is_paused(&simulation.get_cluster()) {
        drop(
            simulation
                .submit_region_request(
                    simulation.find_leader(region),
                    region,
                    RegionRequest::ResumeTicks,
                )
                .await,
        );
    }
    if !wait_until(simulation, HEALING_TIMEOUT, has_ticked).await {
        record_timeout(simulation, GroupId(region.0), "tick");
    }
    let cluster = simulation.get_cluster();
    let is_inconsistent = has_diverged(&cluster, region) || has_differing_cuts(&cluster, region);
    drop(cluster);
    if is_inconsistent {
        simulation.record_error(format!(
            "region {region}: replicas differ at the same log index"
        ));
    }
}

/// Iterates over the replicas of `region`, except one whose blobs an injected corruption has made unreadable.
fn list_readable_states(
    cluster: &Cluster,
    region: RegionId,
) -> impl Iterator<Item = Cow<'_, RegionState>> {
    cluster.get_nodes().iter().filter_map(move |node| {
        let state = node.get_core()?.get_region_state(region)?;
        let is_damaged = node.has_corrupted_disk
            && (state.encode_with_blobs())
                .and_then(|snapshot| snapshot.pack())
                .is_err();
        (!is_damaged).then_some(state)
    })
}

fn has_diverged(cluster: &Cluster, region: RegionId) -> bool {
    let mut snapshots = BTreeMap::new();
    list_readable_states(cluster, region).any(|state| {
        let snapshot = state.encode_snapshot();
        snapshots
            .insert(state.get_applied_index(), snapshot.clone())
            .is_some_and(|other| other != snapshot)
    })
}

/// Followers apply records in bulk and are rarely at one index, but their cuts always are.
fn has_differing_cuts(cluster: &Cluster, region: RegionId) -> bool {
    let states: Vec<_> = list_readable_states(cluster, region).collect();
    let max_epoch = states.iter().map(|state| state.get_epoch()).max();
    (1..=max_epoch.unwrap_or(0)).any(|epoch| {
        let cuts: Vec<_> = states
            .iter()
            .filter_map(|state| state.get_cut(epoch).ok())
            .collect();
        cuts.windows(2).any(|pair| {
            let snapshots = pair[0].snapshot.as_ref().zip(pair[1].snapshot.as_ref());
            pair[0].report != pair[1].report
                || snapshots.is_some_and(|(first, second)| first != second)
        })
    })
}

async fn wait_until(
    simulation: &Simulation,
    timeout: Duration,
    condition: impl Fn(&Cluster) -> bool,
) -> bool {
    let deadline = simulation.get_run_time() + timeout;
    while simulation.get_run_time() < deadline {
        simulation.sleep(POLL_INTERVAL).await;
        if condition(&simulation.get_cluster()) {
            return true;
        }
    }
    false
}

fn list_cores(cluster: &Cluster) -> impl Iterator<Item = &NodeCore> {
    cluster.get_nodes().iter().filter_map(Node::get_core)
}

/// Returns the groups without a leader whose voters are all present, rejoined and following it.
pub(super) fn list_degraded_groups(cluster: &Cluster) -> Vec<GroupId> {
    let plan = &cluster.environment.plan;
    let replica_count = plan.workload.deployment.get_member_count().min(3) as usize;
    let is_healthy = |group| {
        list_cores(cluster)
            .filter_map(|core| core.get_replication().get_group_status(group))
            .any(|leader| {
                let voters = leader.healthy_voters.iter().filter_map(|node| {
                    cluster.get_nodes()[node.0 as usize]
                        .get_core()?
                        .get_replication()
                        .get_group_status(group)
                });
                let current_voters = voters.filter(|voter| {
                    voter.rejoin == RejoinStatus::Finished && voter.route == leader.route
                });
                leader.route.voters.len() == replica_count
                    && current_voters.count() == replica_count
            })
    };
    let latest_view = list_cores(cluster)
        .map(NodeCore::get_cluster_view)
        .max_by_key(|view| view.version);
    let added_regions = (latest_view.iter().flat_map(|view| view.iter_regions()))
        .map(|(region, _)| region)
        .filter(|&region| region >= FIRST_ADDED_REGION);
    let groups = plan
        .list_regions()
        .chain(added_regions)
        .map(|region| GroupId(region.0));
    let shard_count = list_cores(cluster).map(|core| core.get_cluster_view().shards.len());
    let shards =
        (0..shard_count.max().unwrap_or(0) as u32).filter_map(|id| ShardId(id).find_group());
    [GroupId::DIRECTORY]
        .into_iter()
        .chain(groups)
        .chain(shards)
        .filter(|&group| !is_healthy(group))
        .collect()
}

/// Releases each group in which a replica waits for a lost one, periodically.
async fn recover_blocked_groups(simulation: Simulation, allows_blocked_rejoin: bool) {
    loop {
        simulation.sleep(OPERATOR_DELAY).await;
        let groups = list_degraded_groups(&simulation.get_cluster());
        futures::future::join_all(
            groups
                .into_iter()
                .map(|group| recover_group(&simulation, group, allows_blocked_rejoin)),
        )
        .await;
    }
}

fn waits_for_lost_voter(cluster: &Cluster, group: GroupId, allows_blocked_rejoin: bool) -> bool {
    let statuses: Vec<_> = list_cores(cluster)
        .filter_map(|core| core.get_replication().get_group_status(group))
        .collect();
    let is_awaited = |node| {
        statuses.iter().any(|status| matches!(&status.rejoin, RejoinStatus::Waiting { nodes } if nodes.contains(node)))
    };
    // A running node restores one of two voters by itself.
    let is_lost_with_its_quorum = |node: &NodeId| {
        let mut voter_sets = statuses.iter().flat_map(|status| &status.voter_sets);
        cluster.get_nodes()[node.0 as usize].get_core().is_none()
            && voter_sets.any(|set| set.len() == 2 && set.contains(node))
    };
    let mut voters = statuses.iter().flat_map(|status| &status.voter_replicas);
    voters.any(|(node, replica)| {
        ((allows_blocked_rejoin && is_awaited(node)) || is_lost_with_its_quorum(node))
            && statuses.iter().all(|status| status.replica != *replica)
    })
}

async fn recover_group(simulation: &Simulation, group: GroupId, allows_blocked_rejoin: bool) {
    let list_lost_nodes = || {
        let cluster = simulation.get_cluster();
        let nodes = cluster.get_nodes().iter().enumerate();
        let lost_nodes = nodes.filter(|(index, node)| {
            node.context.id.0 as usize == *index && node.has_started && node.get_core().is_none()
        });
        Vec::from_iter(lost_nodes.map(|(index, _)| index))
    };
    // While every node runs, the group must heal by itself.
    if list_lost_nodes().is_empty()
        || !waits_for_lost_voter(&simulation.get_cluster(), group, allows_blocked_rejoin)
    {
        return;
    }
    for _ in 0..MAX_RECOVERY_ATTEMPT_COUNT {
        let is_dry_run = false;
        let request = ControlRequest::ReleaseGroup { group, is_dry_run };
        let result = simulation.submit_control_request(request).await;
        tracing::info!(?group, ?result, "recovery");
        match result {
            Ok(_) => return simulation.mark_path(FaultPath::GroupRecovered),
            Err(error) if error.to_string().contains("empty data directory") => {
                for index in list_lost_nodes() {
                    simulation
                        .get_cluster()
                        .update_node(index, |node, environment| {
                            node.damage_disk(DiskDamage::Wipe);
                            node.start_process(environment);
                        });
                }
                return;
            }
            Err(_) => {}
        }
    }
}

fn record_timeout(simulation: &Simulation, group: GroupId, expected_event: &str) {
    let mut lines = vec![format!(
        "{group} did not {expected_event} within {HEALING_TIMEOUT:?}"
    )];
    lines.extend(
        simulation
            .get_cluster()
            .get_nodes()
            .iter()
            .filter_map(|node| {
                let status = node.get_core()?.get_replication().get_group_status(group)?;
                Some(format!("node {}: {status:?}", node.context.id.0))
            }),
    );
    simulation.record_error(lines.join("\n    "));
}
