//! Prometheus metrics. They are read at each scrape, so the data path pays nothing for them.
//!
//! Only the directory's leader exports the `cluster_` and `quantity_` series, so that the cost of
//! scraping a node does not grow with the cluster.

mod exposition;
mod process;

use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::{CONTENT_TYPE, VARY};
use axum::response::IntoResponse;
use prometheus_client::encoding::text::{encode, encode_registry};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tokio::time::timeout;
use zinc_flux_api::{Audit, ClusterStatus, DegradedLink, GroupState, RegionStatus};
use zinc_flux_cluster::{CoreMetrics, DurationHistogram, GroupId};

use super::audits::fetch_audits;
use super::health::check_readiness;
use super::status::fetch_status;
use super::{ApiError, ApiResult, Session};
use crate::{IoMetrics, NodeHandle};

/// A scrape omits the directory's series after this time.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(1);

type QuantityGauges = Family<[(&'static str, String); 1], Gauge<f64, std::sync::atomic::AtomicU64>>;

/// Returns the node's metrics in the Prometheus text format, or in OpenMetrics if `Accept` prefers that.
#[utoipa::path(get, path = "/metrics",
    responses((status = OK, content(("text/plain"), ("application/openmetrics-text")))))]
pub async fn get_metrics(
    Extension(session): Extension<Session>,
    headers: HeaderMap,
) -> ApiResult<impl IntoResponse> {
    let node = &session.server.node;
    let mut registry = Registry::with_prefix("zinc_flux");
    let is_ready = check_readiness(State(session.server.clone())).await.is_ok();
    register_gauges(
        &mut registry,
        &[("ready", "Whether /readyz succeeds", is_ready.into())],
    );
    register_core_metrics(&mut registry, &node.inspect_core(|core| core.get_metrics()));
    register_io_metrics(&mut registry, &node.get_io_metrics());
    let lock_holds = ConstHistogram(node.get_lock_holds());
    registry.register("lock_hold_seconds", "Holds of the node's lock", lock_holds);
    register_config_metrics(&mut registry, node);
    register_blob_metrics(&mut registry, node);
    register_version_metrics(&mut registry, node);
    session.server.metrics.register_metrics(&mut registry);
    if let Ok(Ok(audits)) = timeout(DIRECTORY_TIMEOUT, fetch_audits(&session, 1)).await
        && let Some(audit) = audits.last()
    {
        register_audit_metrics(&mut registry, audit);
    }
    let directory_leader = node.inspect_core(|core| core.get_leader_hint(GroupId::DIRECTORY));
    let node_id = node.get_config().node_id;
    if directory_leader == Some(node_id)
        && let Ok(Ok(status)) = timeout(DIRECTORY_TIMEOUT, fetch_status(&session)).await
        && status.directory.leader == Some(node_id.0)
    {
        register_cluster_metrics(&mut registry, &status);
        register_host_metrics(&mut registry, &status);
        register_overload_metrics(&mut registry, &status);
        register_archive_metrics(&mut registry, status.archive.as_ref());
        register_quantity_metrics(&mut registry, status.last_audit);
    }
    let (mut text, mut process_registry) = (String::new(), Registry::with_prefix("process"));
    process::register_process_metrics(&mut process_registry);
    encode_registry(&mut text, &process_registry)
        .and_then(|()| encode(&mut text, &registry))
        .map_err(ApiError::from_internal)?;
    let (content_type, text) = exposition::negotiate_format(&headers, text);
    Ok(([(CONTENT_TYPE, content_type), (VARY, "accept")], text))
}

#[derive(Debug)]
struct ConstHistogram(DurationHistogram);

impl EncodeMetric for ConstHistogram {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let buckets = self.0.list_buckets().map(|(bound, count)| match bound {
            Duration::MAX => (f64::MAX, count),
            _ => (bound.as_secs_f64(), count),
        });
        let (sum, count) = (self.0.get_sum().as_secs_f64(), self.0.count_samples());
        encoder.encode_histogram::<NoLabelSet>(sum, count, &Vec::from_iter(buckets), None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

fn register_counters(registry: &mut Registry, counters: &[(&str, &str, u64)]) {
    for &(name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
}

fn register_gauges(registry: &mut Registry, gauges: &[(&str, &str, u64)]) {
    for &(name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}

#[rustfmt::skip]
fn register_core_metrics(registry: &mut Registry, core: &CoreMetrics) {
    let replication = &core.replication;
    register_counters(registry, &[
        ("ticks", "Ticks committed as leader", core.committed_tick_count),
        ("backpressured_ticks", "Ticks refused because commits lag", core.backpressure_count),
        ("failed_ticks", "Ticks that panicked or timed out", core.failed_tick_count),
        ("commands", "Commands committed as leader", core.committed_command_count),
        ("overloaded_requests", "Requests refused by a full queue", core.overloaded_request_count),
        ("not_admitted_commands", "Commands that this node refused for lack of credit or of CPU", core.not_admitted_command_count),
        ("request_queries", "Queries about large requests whose response was overdue", core.request_query_count),
        ("missing_requests", "Large requests sent again after a query", core.missing_request_count),
        ("sent_frames", "Frames sent", core.sent_frame_count),
        ("retransmitted_frames", "Frames sent again", core.retransmitted_frame_count),
        ("received_frames", "Frames received", core.received_frame_count),
        ("misrouted_frames", "Frames for regions led elsewhere", core.misrouted_frame_count),
        ("relayed_messages", "Messages forwarded between other nodes", core.relayed_message_count),
        ("loaded_accounts", "Account states read from the disk for a request or a tick", core.loaded_account_count),
        ("evicted_accounts", "Idle accounts removed from the decoded tables", core.evicted_account_count),
        ("retention_limits", "Requests that a region retain fewer commands, because this node exceeds retained_command_bytes", core.retention_limit_count),
        ("granted_leases", "Leases granted to remote hosts", core.granted_lease_count),
        ("resumed_leases", "Leases that a host kept through a failover or a new connection", core.resumed_lease_count),
        ("revoked_leases", "Leases that ended without the host's last record", core.revoked_lease_count),
        ("refused_host_records", "Records of hosts that failed their validation", core.refused_record_count),
        ("stale_host_records", "Records of hosts that arrived after their lease", core.stale_record_count),
        ("demotions", "Demotions of a failed voter proposed", replication.demotion_count),
        ("elections", "Elections won", replication.election_count),
        ("installed_snapshots", "Snapshots received", replication.installed_snapshot_count),
        ("blob_received_bytes", "Bytes of blobs received from leaders", replication.received_blob_bytes),
        ("repaired_replicas", "Replicas that reloaded their state after damage", replication.repaired_replica_count),
        ("membership_changes", "Membership entries applied", replication.membership_change_count),
    ]);
    register_gauges(registry, &[
        ("replicas", "Regions with a replica on this node", core.replica_count.into()),
        ("decoded_account_bytes", "Memory of the decoded accounts of large regions", core.decoded_account_bytes),
        ("retained_command_bytes", "Memory of the idempotency keys, results and feeds", core.retained_command_bytes),
        ("packed_account_bytes", "Memory of the packed accounts", core.packed_account_bytes),
        ("led_regions", "Regions that this node leads", core.leader_count.into()),
    ]);
    let delays = ConstHistogram(core.queueing_delays);
    registry.register("command_queueing_seconds", "Waits of commands at this node's leaders", delays);
}

#[rustfmt::skip]
fn register_blob_metrics(registry: &mut Registry, node: &NodeHandle) {
    let blobs = node.inspect_core(|core| core.get_replication().get_blob_store().get_statistics());
    register_counters(registry, &[
        ("blob_written_bytes", "Bytes written to pack files", blobs.written_bytes),
        ("blob_read_bytes", "Bytes of blobs read from pack files", blobs.read_bytes),
        ("damaged_blobs", "Blobs that failed their checksum or were unreadable", blobs.damaged_blob_count),
    ]);
    register_gauges(registry, &[
        ("blob_live_bytes", "Bytes of the blobs in use", blobs.live_bytes),
        ("blob_stored_bytes", "Bytes of all blobs in pack files", blobs.stored_bytes),
    ]);
}

#[rustfmt::skip]
fn register_io_metrics(registry: &mut Registry, io: &IoMetrics) {
    register_counters(registry, &[
        ("peer_sent_bytes", "Bytes sent to peers", io.sent_byte_count),
        ("peer_received_bytes", "Bytes received from peers", io.received_byte_count),
        ("peer_dropped_packets", "Packets dropped at a full queue", io.dropped_packet_count),
        ("peer_refused_connections", "Peer handshakes refused", io.refused_connection_count),
        ("disk_written_bytes", "Bytes written to log segments", io.disk_byte_count),
        ("syncs", "Synced log batches", io.sync_count),
        ("dropped_host_events", "Events that the host did not poll", io.dropped_event_count),
    ]);
    let sync_seconds = ConstCounter::new(io.sync_duration.as_secs_f64());
    registry.register("sync_seconds", "Time spent in synced writes", sync_seconds);
    register_gauges(registry, &[("peer_connections", "Open connections", io.connection_count)]);
}

#[rustfmt::skip]
fn register_config_metrics(registry: &mut Registry, node: &NodeHandle) {
    let status = node.inspect_core(|core| core.get_config_status().clone());
    let expiry = status.compute_certificate_expiry(node.get_time().unix);
    register_gauges(registry, &[
        ("config_valid", "Whether the node could start again with its files", status.start_error.is_none().into()),
    ]);
    let end_unix_s = status.certificate_validity_unix_s.iter().map(|period| period.end).min();
    if let Some((end_unix_s, expiry)) = end_unix_s.zip(expiry) {
        register_gauges(registry, &[
            ("certificate_expiry_timestamp_seconds", "When the certificate chain in use expires", end_unix_s as u64),
            ("certificate_expiring", "Whether under 14 days and a fifth of its validity remain", expiry.is_imminent.into()),
        ]);
    }
}

#[rustfmt::skip]
fn register_version_metrics(registry: &mut Registry, node: &NodeHandle) {
    let version = node.inspect_core(|core| core.get_node_version());
    let releases = Family::<[(&str, String); 1], Gauge>::default();
    releases.get_or_create(&[("version", version.release)]).set(1);
    registry.register("release", "Always 1; the label is the version of Zinc Flux", releases);
    register_gauges(registry, &[
        ("format_version", "The format that the data directory states", version.format_version.into()),
        ("max_format_version", "The latest format that the release supports", version.max_format_version.into()),
    ]);
}

#[rustfmt::skip]
fn register_audit_metrics(registry: &mut Registry, audit: &Audit) {
    register_gauges(registry, &[
        ("audit_epoch", "The epoch of the latest audit", audit.epoch),
        ("audit_timestamp_seconds", "When the latest audit began", audit.unix_time_ms / 1000),
        ("audit_violations", "Failed checks in the latest audit", audit.violation_count),
        ("audit_missing_regions", "Regions without a report, up to 16", audit.missing_regions.len() as u64),
    ]);
}

/// Without an archive, every series is 0.
#[rustfmt::skip]
fn register_archive_metrics(registry: &mut Registry, archive: Option<&zinc_flux_api::ArchiveStatus>) {
    let archive = archive.cloned().unwrap_or_default();
    register_gauges(registry, &[
        ("archive_recovery_point_timestamp_seconds", "The time of the latest cut that the archive can restore", archive.recovery_point_unix_ms.unwrap_or(0) / 1000),
        ("archive_recovery_point_age_seconds", "The time since that cut, or since the archiver's start", archive.age_s),
        ("archive_late", "Whether that age exceeds three intervals and two minutes", archive.is_late().into()),
        ("archive_gaps", "Gaps in the archived history", archive.gap_count),
        ("archive_retained_bytes", "History that the archive has not acknowledged, in one replica of each region", archive.retained_bytes),
        ("archive_dropped_entries", "Unacknowledged history entries that regions have dropped", archive.dropped_entry_count),
    ]);
}

fn register_cluster_metrics(registry: &mut Registry, status: &ClusterStatus) {
    let count_regions = |predicate: fn(&&RegionStatus) -> bool| {
        status.regions.iter().filter(predicate).count() as u64
    };
    let count_links = |predicate: fn(&&DegradedLink) -> bool| {
        let links = status
            .regions
            .iter()
            .flat_map(|region| &region.degraded_links);
        links.filter(predicate).count() as u64
    };
    let down_node_count = status.nodes.iter().filter(|node| !node.is_live).count();
    register_gauges(
        registry,
        &[
            ("cluster_nodes", "Member nodes", status.nodes.len() as u64),
            (
                "cluster_down_nodes",
                "Members that do not report",
                down_node_count as u64,
            ),
            (
                "cluster_crash_looping_nodes",
                "Members that keep crashing",
                status
                    .nodes
                    .iter()
                    .filter(|node| node.is_crash_looping)
                    .count() as u64,
            ),
            ("cluster_regions", "Regions", status.regions.len() as u64),
            (
                "cluster_blocked_regions",
                "Regions that are not known to commit and tick",
                count_regions(|region| region.group.state != GroupState::Serving),
            ),
            (
                "cluster_overloaded_regions",
                "Regions that tick below 90% of their nominal rate",
                count_regions(|region| region.is_overloaded),
            ),
            (
                "cluster_frequent_checkpoint_regions",
                "Regions that checkpoint a field in most ticks",
                count_regions(|region| !region.frequent_checkpoints.is_empty()),
            ),
            (
                "cluster_under_replicated_regions",
                "Regions with fewer healthy replicas than intended",
                count_regions(|region| region.group.is_under_replicated()),
            ),
            (
                "cluster_zone_exposed_groups",
                "Groups that the loss of one rack could stop; 0 without racks",
                status.count_zone_exposed_groups().unwrap_or(0) as u64,
            ),
            (
                "cluster_throttled_links",
                "Links at an escrow bound or a full destination",
                count_links(|link| !link.is_halted),
            ),
            (
                "cluster_halted_links",
                "Links that are halted until a salvage",
                count_links(|link| link.is_halted),
            ),
        ],
    );
}

#[rustfmt::skip]
fn register_host_metrics(registry: &mut Registry, status: &ClusterStatus) {
    let hosts = status.hosts.as_deref().unwrap_or_default();
    let draining_count = hosts.iter().filter(|host| host.is_draining).count();
    let unhosted_count = status.regions.iter().filter(|region| region.lacks_host).count();
    register_gauges(registry, &[
        ("cluster_hosts", "Connected remote hosts", hosts.len() as u64),
        ("cluster_draining_hosts", "Remote hosts that are shutting down or hung", draining_count as u64),
        ("cluster_unhosted_regions", "Serving regions that no remote host runs", unhosted_count as u64),
    ]);
    let core_count: f64 = hosts.iter().filter(|host| !host.is_draining).map(|host| host.core_count).sum();
    let tick_load: f64 = status.regions.iter().map(|region| region.tick_load).sum();
    registry.register("cluster_host_cores", "Cores for ticks on the hosts that do not drain", ConstGauge::new(core_count));
    registry.register("cluster_tick_load_cores", "Cores that all ticks need at their nominal rates", ConstGauge::new(tick_load));
}

fn register_overload_metrics(registry: &mut Registry, status: &ClusterStatus) {
    let rates = Family::<[(&str, String); 2], Gauge>::default();
    for region in &status.regions {
        for load in (region.command_overload.iter()).flat_map(|overload| &overload.heaviest_callers)
        {
            // The encoder escapes nothing, and a host may give its commands any caller.
            let caller = load.caller.replace(['"', '\\', '\n'], "_");
            let labels = [("region", region.id.to_string()), ("caller", caller)];
            rates.get_or_create(&labels).set(load.commands_per_s.into());
        }
    }
    registry.register(
        "cluster_overload_commands_per_second",
        "Executed commands of the heaviest callers of each region that commands overload",
        rates,
    );
}

fn register_quantity_metrics(registry: &mut Registry, audit: Option<Audit>) {
    let [totals, drifts] = std::array::from_fn(|_| QuantityGauges::default());
    for (name, balance) in audit.into_iter().flat_map(|audit| audit.quantities) {
        // The totals of an incomplete audit are partial.
        let Some(drift) = balance.drift else { continue };
        let labels = [("quantity", name)];
        let parts = [balance.cells, balance.accounts, balance.escrow];
        totals
            .get_or_create(&labels)
            .set(parts.iter().map(|total| total.0 as f64).sum());
        drifts.get_or_create(&labels).set(drift.0 as f64);
    }
    registry.register(
        "quantity_units",
        "The world total at the latest audit, rounded",
        totals,
    );
    registry.register(
        "quantity_drift_units",
        "The drift at the latest audit",
        drifts,
    );
}
