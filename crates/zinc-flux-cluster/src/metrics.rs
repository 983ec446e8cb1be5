//! What a node counts for its operators.

use zinc_flux_replication::ReplicationCounters;

use crate::DurationHistogram;

/// A node's totals since its start, and its current size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CoreMetrics {
    /// Ticks that committed while this node led their region.
    pub committed_tick_count: u64,
    /// Calls of `begin_tick` that were refused because too many records were uncommitted.
    pub backpressure_count: u64,
    /// Ticks that panicked or exceeded `open_tick_timeout`.
    pub failed_tick_count: u64,
    /// Commands that committed while this node led their region, refused ones included.
    pub committed_command_count: u64,
    /// Requests that this node refused because a queue was full.
    pub overloaded_request_count: u64,
    /// Commands that were submitted to this node and refused for lack of credit or of CPU.
    pub not_admitted_command_count: u64,
    /// Queries that this node sent in place of a large request whose response was overdue.
    pub request_query_count: u64,
    /// Large requests that it sent again, because a query found them missing.
    pub missing_request_count: u64,
    /// How long commands waited at this node's leaders before their execution.
    pub queueing_delays: DurationHistogram,
    /// Frames sent, to regions on this node too.
    pub sent_frame_count: u64,
    /// The subset of `sent_frame_count` that followed an overdue answer.
    pub retransmitted_frame_count: u64,
    /// Frames that a leader on this node handled.
    pub received_frame_count: u64,
    /// The subset of `received_frame_count` without new transfers: duplicates and acknowledgements.
    pub stale_frame_count: u64,
    /// Frames for regions that this node does not lead.
    pub misrouted_frame_count: u64,
    /// Messages that this node forwarded between two others.
    pub relayed_message_count: u64,
    /// Accounts whose state this node has loaded from the disk for a request or a tick.
    pub loaded_account_count: u64,
    /// Idle accounts that have lost their decoded form. A leader counts each in two tables.
    pub evicted_account_count: u64,
    /// The memory of the keys, results and feeds, as of its latest measurement.
    pub retained_command_bytes: u64,
    /// Requests that a region retain fewer commands.
    pub retention_limit_count: u64,
    /// The approximate memory of the decoded accounts of regions that have many.
    pub decoded_account_bytes: u64,
    /// The memory of the packed accounts.
    pub packed_account_bytes: u64,
    /// Leases that this node has granted to remote hosts.
    pub granted_lease_count: u64,
    /// Leases that a host has kept through a storage failover or a new connection.
    pub resumed_lease_count: u64,
    /// Leases that have ended without the host's last record, which rewinds deferred flow.
    pub revoked_lease_count: u64,
    /// Records of hosts that have failed their validation.
    pub refused_record_count: u64,
    /// Records of hosts that arrived after the end of their lease.
    pub stale_record_count: u64,
    /// The regions that currently have a replica on this node.
    pub replica_count: u32,
    /// The regions that this node currently leads.
    pub leader_count: u32,
    /// The totals of the Raft groups.
    pub replication: ReplicationCounters,
}
