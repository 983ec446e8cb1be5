//! Control messages between nodes.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize};
use zinc_flux_replication::{GroupId, LogId, NodeId, ReplicaId};

use super::view_pages::ViewUpdate;
use super::{ControlRequest, ControlResponse, NodeDescriptor, ReplicaNodes, WorldPlan};
use crate::context::Context;
use crate::request::{Destination, ReplyTo};
use crate::{RegionStatus, Request, RequestError, RequestId, Response};

/// Shorter than the first retransmit timeout.
const NOTIFICATION_TIMEOUT: Duration = Duration::from_millis(150);

/// The outcome of a control request.
pub(super) type ControlResult = Result<ControlResponse, RequestError>;

/// A request from one node to another. Each variant names its response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerRequest {
    /// To the directory: joins the cluster and reports. Returns `Directives`.
    SubmitReport(Box<NodeDescriptor>, NodeReport),
    /// To the directory: places a new world. Returns `ControlResponse::Creation`.
    PlaceWorld(Arc<WorldPlan>),
    /// To the directory. Returns `ControlResponse::Status`.
    GetStatus,
    /// Updates the node's view and requests a report.
    PushView(ViewUpdate),
    /// Asks for a `PushView` of the changes after the given version.
    FetchView(LogId),
    /// Returns `Report`.
    GetReport,
    /// Returns `Probe`.
    ProbeReplica(GroupId),
    /// Creates the directory's first replica. `boot_id` names the probed process, so that a delayed
    /// message cannot create a second directory on a disk that was emptied since.
    CreateDirectory { boot_id: u64 },
    /// Lets the local replica rejoin without `lost_nodes`. Returns `Probe`.
    WaiveRejoin {
        group: GroupId,
        boot_ids: Vec<u64>,
        lost_nodes: Vec<NodeId>,
    },
    /// Restarts `group` from the local replica alone and grows it to `nodes`. Returns `Probe`.
    RestartGroup {
        group: GroupId,
        boot_id: u64,
        last_log_id: LogId,
        nodes: ReplicaNodes,
    },
}

impl From<PeerRequest> for ControlRequest {
    fn from(request: PeerRequest) -> Self {
        Self::Peer(request)
    }
}

/// The result of a [`PeerRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerResponse {
    Directives(ViewUpdate, Vec<Directive>),
    Report(NodeReport),
    Probe(ReplicaProbe),
}

impl From<PeerResponse> for ControlResponse {
    fn from(response: PeerResponse) -> Self {
        Self::Peer(response)
    }
}

/// A node's periodic summary. Its size depends only on the node's own groups.
///
/// It is the last field of every message that carries it, so that it can be extended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeReport {
    pub(super) view_version: LogId,
    /// The highest audit epoch of the regions that the node leads.
    pub(super) max_epoch: u64,
    /// False while the node shuts down or its disk is slow.
    pub(super) accepts_leadership: bool,
    pub(super) is_ready: bool,
    pub(super) replica_count: u32,
    /// In ascending order, the groups whose replica on this node is missing or cannot vote yet.
    pub(super) lagging_groups: Vec<GroupId>,
    pub(super) led_groups: Vec<GroupReport>,
    /// The tail of the time from a fast tick's due time to its commit, if the node runs such ticks.
    #[serde(deserialize_with = "deserialize_extension")]
    pub(super) tick_latency: Option<Duration>,
}

/// Reads a field at the end of a message, which an older sender omits and an older receiver ignores.
fn deserialize_extension<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

/// A leader's summary of its group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct GroupReport {
    pub group: GroupId,
    pub term: u64,
    pub voter_nodes: ReplicaNodes,
    pub is_reconfiguring: bool,
    /// Whether the replica leads, and every voter is reachable and replicating.
    pub reaches_all_voters: bool,
    /// `None` for the directory.
    pub status: Option<RegionStatus>,
}

/// The next step towards a group's intended placement, for its leader to execute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Directive {
    /// The nodes always include the leader, which leaves a group only after a transfer.
    SetNodes(GroupId, ReplicaNodes),
    TransferLeadership(GroupId, NodeId),
}

/// What a node holds of one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaProbe {
    pub(super) boot_id: u64,
    /// Whether the node has a replica of any group or a view of a world.
    pub(super) has_world: bool,
    pub(super) replica: Option<ReplicaSummary>,
}

/// The Raft state of one replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ReplicaSummary {
    pub is_leader: bool,
    /// Whether the replica is a voter that has finished its rejoin.
    pub can_vote: bool,
    pub id: ReplicaId,
    pub voter_sets: Vec<Vec<NodeId>>,
    pub voter_replicas: Vec<(NodeId, ReplicaId)>,
    pub is_reconfiguring: bool,
    /// Whether the replica leads, and every voter is reachable and replicating.
    pub reaches_all_voters: bool,
    pub term: u64,
    pub last_log_id: LogId,
    pub voter_nodes: ReplicaNodes,
}

impl Context {
    pub(super) fn send_control_request(
        &mut self,
        destination: Destination,
        request: impl Into<ControlRequest>,
        timeout: Duration,
    ) -> RequestId {
        self.send_request(destination, Request::Control(request.into()), timeout)
    }

    /// Sends `request` once. Retransmitting a view would add load to a peer that is already slow.
    pub(super) fn send_notification(&mut self, node: NodeId, request: PeerRequest) {
        self.send_control_request(Destination::Node(node), request, NOTIFICATION_TIMEOUT);
    }

    pub(super) fn send_control_response(&mut self, reply_to: ReplyTo, result: ControlResult) {
        self.respond(reply_to, result.map(Response::Control));
    }
}

/// Returns a group's name for messages.
pub(super) fn describe_group(group: GroupId) -> String {
    if group == GroupId::DIRECTORY {
        "the directory".to_owned()
    } else {
        format!("region {group}")
    }
}

/// Returns node IDs in the form `[1, 2]`.
pub(super) fn format_nodes<'a>(nodes: impl IntoIterator<Item = &'a NodeId>) -> String {
    format!(
        "{:?}",
        nodes.into_iter().map(|node| node.0).collect::<Vec<_>>()
    )
}

#[cfg(test)]
mod tests {
    use zinc_flux_replication::encode_value;

    use super::*;

    /// A `NodeReport` of version 0.1.0.
    type OldReport = (LogId, u64, bool, bool, u32, Vec<GroupId>, Vec<GroupReport>);

    #[test]
    fn report_interoperates_with_nodes_that_lack_tick_latency() {
        let report = NodeReport {
            replica_count: 9,
            tick_latency: Some(Duration::from_millis(7)),
            ..NodeReport::default()
        };
        let decode_report = |bytes: &[u8]| {
            let report: NodeReport = postcard::from_bytes(bytes).unwrap();
            (report.replica_count, report.tick_latency)
        };
        let old_report: OldReport = postcard::from_bytes(&encode_value(&report)).unwrap();
        assert_eq!(decode_report(&encode_value(&old_report)), (9, None));
        assert_eq!(
            decode_report(&encode_value(&report)),
            (9, report.tick_latency)
        );
    }
}
