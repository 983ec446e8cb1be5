//! Worlds whose regions and directory are on separate nodes.

use zinc_flux_cluster::NodeId;

use super::*;
use crate::operator::start_world;

pub const DIRECTORY_NODES: [u32; 3] = [0, 1, 2];
pub const REGION_1_NODES: [u32; 3] = [3, 4, 5];

impl TestCluster {
    pub fn complete_move(&mut self, node: u32, region: RegionId, target_nodes: [u32; 3]) {
        let nodes = target_nodes.map(NodeId).to_vec();
        let request = ControlRequest::MoveRegion { region, nodes };
        self.wait_until(20, |cluster| {
            let response = cluster.execute_control(node, request.clone());
            matches!(
                response,
                Ok(ControlResponse::Move {
                    is_complete: true,
                    ..
                })
            )
        });
    }
}

/// Starts a world in which no region has a replica on the directory's nodes.
pub fn start_world_with_separate_directory() -> TestCluster {
    let mut cluster = start_world(6, 2);
    for region in BORDER {
        cluster.complete_move(0, region, REGION_1_NODES);
    }
    cluster
}
