//! What a driver needs to know about the cluster's members and this node's access.

use std::sync::Arc;
use std::time::Duration;

use zinc_flux_ledger::CommandKey;
use zinc_flux_replication::{LogId, NodeId};

use super::NodeCore;
use crate::config::Now;
use crate::control::AccessStatus;
use crate::message::{ClusterView, ConfigStatus, NodeVersion};

impl NodeCore {
    /// Returns this node's cached copy of the directory. A changed view is a new allocation.
    pub fn get_cluster_view(&self) -> &Arc<ClusterView> {
        self.control.get_view()
    }

    /// Returns whether this node may act for its clients at the monotonic time `now`.
    pub fn get_access_status(&self, now: Duration) -> AccessStatus {
        self.control
            .get_access_status(self.context.config.node_id, now)
    }

    /// Returns whether the directory has not answered for 5 s at the monotonic time `now`. It has
    /// failed, or this node is cut off from it, perhaps together with other nodes.
    pub fn is_directory_silent(&self, now: Duration) -> bool {
        self.control.is_directory_silent(now)
    }

    /// Returns the key of a request that came without one. It is dated by the median of this node's
    /// clock and its peers', because a group refuses the dates of a wrong clock.
    pub fn build_request_key(&self, now: Now, random_bits: u128) -> CommandKey {
        let unix_time_ms = self.context.peer_clocks.compute_corrected_time_ms(now);
        CommandKey::new(unix_time_ms, random_bits)
    }

    /// Returns this node's release and formats.
    pub fn get_node_version(&self) -> NodeVersion {
        self.context.get_node_version()
    }

    /// Returns the state of the node's files, as last set.
    pub fn get_config_status(&self) -> &ConfigStatus {
        self.control.get_config_status()
    }

    /// Sets the state of the node's files, for the status and for restart checks.
    pub fn set_config_status(&mut self, status: ConfigStatus) {
        self.control.set_config_status(status);
    }

    /// Sets the total time for which calls of this core have run. Placement derives the cost of commands from
    /// it, and otherwise assumes the least one.
    pub fn set_busy_time(&mut self, busy_time: Duration) {
        self.control.set_busy_time(busy_time);
    }

    /// Returns the removed nodes in ascending order. A driver must refuse their connections.
    pub fn get_removed_nodes(&self) -> &[NodeId] {
        self.control.get_removed_nodes()
    }

    pub(super) fn is_removed(&self, node: NodeId) -> bool {
        self.get_removed_nodes().binary_search(&node).is_ok()
    }

    /// Records that a peer whose access version is `version` refused this node as removed.
    pub fn handle_removal_notice(&mut self, version: LogId) {
        self.control.handle_removal_notice(version);
        if self.has_been_removed() {
            self.context.outbound_requests.stop_retransmissions();
        }
    }

    /// Whether this node knows that its peers refuse it.
    pub(super) fn has_been_removed(&self) -> bool {
        self.get_access_status(self.context.now.monotonic) == AccessStatus::Removed
    }
}
