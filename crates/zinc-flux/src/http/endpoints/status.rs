//! The state of nodes and regions.

use axum::{Extension, Json};
use zinc_flux_api::{
    CallerLoad, ClusterProblem, ClusterStatus, CommandOverload, DegradedLink, DuplicateAccount,
    FrequentCheckpoint, GroupState, GroupStatus, HostStatus, NodeState, NodeStatus, RegionList,
    RegionStatus, Remedy, Severity, ShardStatus,
};
use zinc_flux_cluster::control::{
    self, ControlRequest, ControlResponse, GroupOverview, HostOverview, MemberState, NodeOverview,
    RegionOverview, ShardOverview,
};
use zinc_flux_ledger::{RegionId, RegionPhase};

use super::audits::encode_audit;
use super::commands::describe_refusal;
use super::world::encode_world;
use super::{ApiError, ApiResult, JsonResult, Registry, Session, encode_nodes, expect_response};

/// Returns nodes, regions, throttled links and the cause of anything blocked. It may lag.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = ClusterStatus)))]
pub async fn get_status(Extension(session): Extension<Session>) -> JsonResult<ClusterStatus> {
    fetch_status(&session).await.map(Json)
}

/// Lists the regions with their leaders, tick rates and neighbors. It may lag.
#[utoipa::path(get, path = "/v1/regions", responses((status = OK, body = RegionList)))]
pub async fn list_regions(Extension(session): Extension<Session>) -> JsonResult<RegionList> {
    let status = fetch_status(&session).await?;
    if status.world.is_none() && status.is_partial {
        return Err(ApiError::from_unavailable(
            "this node has not yet received a world's regions",
        ));
    }
    Ok(Json(RegionList {
        regions: status.regions,
    }))
}

pub(super) async fn fetch_status(session: &Session) -> ApiResult<ClusterStatus> {
    let response = session.call_control(ControlRequest::GetStatus).await?;
    expect_response!(ControlResponse::Status(status) = response);
    let registry = Registry(status.world.as_ref().map_or(&[], |world| &world.quantities));
    let mut encoded_status = ClusterStatus {
        world_id: session.server.node.get_config().world_id.to_string(),
        world: status
            .world
            .as_ref()
            .map(|world| encode_world(session, world, status.regions.len())),
        directory: encode_group(&status.directory),
        nodes: status.nodes.iter().map(encode_node).collect(),
        regions: status
            .regions
            .iter()
            .map(|region| encode_region(registry, region, status.hosts.is_some()))
            .collect(),
        registry: (0..).zip(&status.shards).map(encode_shard).collect(),
        last_audit: status.last_audit.as_ref().map(encode_audit),
        observer: status.observer.0,
        is_partial: status.is_partial,
        tolerates_zone_loss: None,
        problems: Vec::new(),
        hints: Vec::new(),
        topology_changes: status
            .topology_changes
            .iter()
            .map(super::topology::encode_change)
            .collect(),
        archive: super::account_history::encode_archive(session, &status),
        hosts: (status.hosts.as_ref()).map(|hosts| hosts.iter().map(encode_host).collect()),
    };
    encoded_status.tolerates_zone_loss =
        (encoded_status.count_zone_exposed_groups()).map(|group_count| group_count == 0);
    encoded_status.hints = encoded_status.list_hints();
    encoded_status.problems = encoded_status.list_problems();
    // The other problems of a frozen world follow from this one, and their remedies do not apply.
    if let Some(freeze) = session.server.node.inspect_core(|core| core.get_freeze()) {
        encoded_status.tolerates_zone_loss =
            (encoded_status.count_zone_exposed_groups()).map(|group_count| group_count == 0);
        encoded_status.problems = vec![ClusterProblem::new(
            Severity::Critical,
            freeze.describe_state(),
        )];
    }
    Ok(encoded_status)
}

fn encode_group(group: &GroupOverview) -> GroupStatus {
    GroupStatus {
        state: match group.state {
            control::GroupState::Serving => GroupState::Serving,
            control::GroupState::Paused => GroupState::Paused,
            control::GroupState::Creating => GroupState::Creating,
            control::GroupState::Electing => GroupState::Electing,
            control::GroupState::Blocked => GroupState::Blocked,
            control::GroupState::Unreachable => GroupState::Unreachable,
            control::GroupState::Unknown => GroupState::Unknown,
        },
        leader: group.leader.map(|node| node.0),
        replicas: encode_nodes(&group.replica_nodes),
        demoted_replica: group.demoted_node.map(|node| node.0),
        target_replicas: encode_nodes(&group.target_nodes),
        healthy_replica_count: group.healthy_replica_count,
        blocked_cause: group.blocked_cause.clone(),
        remedy: group.remedy.map(|remedy| match remedy {
            control::Remedy::Wait => Remedy::Wait,
            control::Remedy::Recover => Remedy::Recover,
            control::Remedy::Salvage => Remedy::Salvage,
        }),
    }
}

fn encode_shard((id, shard): (u32, &ShardOverview)) -> ShardStatus {
    let status = shard.status.clone().unwrap_or_default();
    let encode_regions = |regions: &[RegionId]| regions.iter().map(|region| region.0).collect();
    let duplicates = status.duplicates.iter().map(|duplicate| DuplicateAccount {
        account: duplicate.account.0.into(),
        regions: encode_regions(&duplicate.regions),
    });
    ShardStatus {
        id,
        group: encode_group(&shard.group),
        is_complete: status.is_complete,
        silent_regions: encode_regions(&status.silent_regions),
        entry_count: status.entry_count,
        is_full: status.is_full,
        duplicate_count: status.duplicate_count,
        duplicates: duplicates.collect(),
    }
}

pub(super) fn encode_node_state(state: MemberState) -> NodeState {
    match state {
        MemberState::Active => NodeState::Active,
        MemberState::Draining => NodeState::Draining,
        MemberState::Removed => NodeState::Removed,
    }
}

fn encode_node(node: &NodeOverview) -> NodeStatus {
    let descriptor = node.member.descriptor.clone();
    NodeStatus {
        id: node.id.0,
        http_url: descriptor.http_url,
        machine: descriptor.machine,
        rack: descriptor.rack,
        state: encode_node_state(node.member.state),
        is_live: node.is_live,
        is_crash_looping: node.is_crash_looping,
        is_ready: node.is_ready,
        has_minority_role: node.has_minority_role,
        clock_offset_ms: node.clock_offset_ms,
        start_error: node.start_error.clone(),
        damaged_regions: node.damaged_regions.iter().map(|region| region.0).collect(),
        certificate_remaining_s: node.certificate_expiry.map(|expiry| expiry.remaining_s),
        is_certificate_expiring: node
            .certificate_expiry
            .is_some_and(|expiry| expiry.is_imminent),
        version: node.version.clone().map(super::upgrade::encode_version),
        leader_count: node.leader_count,
        replica_count: node.replica_count,
        tick_load: node.tick_load,
        is_overloaded: node.is_overloaded,
    }
}

fn encode_host(host: &HostOverview) -> HostStatus {
    let descriptor = host.descriptor.clone();
    HostStatus {
        id: descriptor.id.to_string(),
        name: descriptor.name,
        build: descriptor.build,
        zone: descriptor.zone,
        core_count: descriptor.core_count,
        is_draining: host.is_draining,
        region_count: host.region_count,
        tick_load: host.tick_load,
        is_overloaded: host.is_overloaded,
    }
}

fn encode_region(
    registry: Registry<'_>,
    region: &RegionOverview,
    needs_host: bool,
) -> RegionStatus {
    let status = region.status.as_ref();
    let links = status.iter().flat_map(|status| &status.degraded_links);
    RegionStatus {
        id: region.id.0,
        group: encode_group(&region.group),
        tick_hz: status.map_or(0.0, |status| status.tick_rate.get_hz()),
        wake: status.and_then(|status| Some((*status.wake_state.as_deref()?).into())),
        achieved_tick_hz: region.achieved_tick_hz,
        is_overloaded: region.is_overloaded,
        tick: status.map_or(0, |status| status.tick),
        closed_neighbors: region
            .closed_neighbors
            .iter()
            .map(|neighbor| neighbor.0)
            .collect(),
        neighbors: region.neighbors.iter().map(|neighbor| neighbor.0).collect(),
        tick_cost_us: status.map_or(0, |status| status.tick_cost.as_micros() as u64),
        tick_load: region.tick_load,
        cell_count: status.map_or(0, |status| status.cell_count),
        account_count: status.map_or(0, |status| status.account_count),
        escrow_fraction: status.map_or(0.0, |status| status.escrow_fraction),
        is_paused: status.is_some_and(|status| status.is_paused),
        undeliverable_accounts: (status
            .iter()
            .flat_map(|status| &status.undeliverable_accounts))
        .map(|account| account.0.into())
        .collect(),
        blocked_receivers: (status.iter().flat_map(|status| &status.blocked_receivers))
            .map(|region| region.0)
            .collect(),
        frequent_checkpoints: (status
            .iter()
            .flat_map(|status| &status.frequent_checkpoints))
        .map(|checkpoint| encode_checkpoint(registry, checkpoint))
        .collect(),
        degraded_links: links.map(|link| encode_link(registry, link)).collect(),
        command_overload: (status.and_then(|status| status.command_overload.as_deref()))
            .filter(|_| region.group.leader.is_some())
            .map(encode_overload),
        host: status.and_then(|status| Some(status.host?.to_string())),
        standby_host: region.standby_host.map(|host| host.to_string()),
        lacks_host: needs_host
            && region.group.state == control::GroupState::Serving
            && status
                .is_some_and(|status| status.host.is_none() && status.phase == RegionPhase::Active),
    }
}

fn encode_overload(overload: &zinc_flux_cluster::CommandOverload) -> CommandOverload {
    let callers = overload.heaviest_callers.iter().cloned();
    CommandOverload {
        queueing_delay_ms: overload.queueing_delay.as_millis() as u64,
        heaviest_callers: (callers.map(|(caller, commands_per_s)| CallerLoad {
            caller,
            commands_per_s,
        }))
        .collect(),
    }
}

fn encode_checkpoint(
    registry: Registry<'_>,
    checkpoint: &zinc_flux_ledger::FrequentCheckpoint,
) -> FrequentCheckpoint {
    let definition = registry.0.get(usize::from(checkpoint.quantity.0));
    FrequentCheckpoint {
        quantity: registry.get_label(checkpoint.quantity),
        checkpoint_group: definition.map_or(0, |definition| definition.checkpoint_group),
        cause: checkpoint.cause,
        tick_percent: checkpoint.tick_percent,
        bytes_per_tick: checkpoint.bytes_per_tick,
    }
}

fn encode_link(registry: Registry<'_>, link: &zinc_flux_cluster::DegradedLink) -> DegradedLink {
    let throttled_quantities: Vec<_> = link
        .throttled_quantities
        .iter()
        .map(|&quantity| registry.get_label(quantity))
        .collect();
    let cause = if link.is_halted {
        "halted, because one of its regions has lost commits; run `zinc-flux salvage --dry-run`"
            .to_owned()
    } else if let Some(refusal) = &link.credit_refusal {
        format!(
            "inbound transfers stay in escrow: {}",
            describe_refusal(registry, refusal)
        )
    } else {
        DegradedLink::describe_throttling(&throttled_quantities)
    };
    DegradedLink {
        peer: link.peer.0,
        throttled_quantities,
        is_halted: link.is_halted,
        cause,
    }
}
