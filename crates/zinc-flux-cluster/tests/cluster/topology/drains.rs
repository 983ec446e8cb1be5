//! Nodes that are removed while an addition replicates its regions.

use zinc_flux_cluster::control::MemberState;
use zinc_flux_replication::NodeId;

use super::*;

const ADDED_REGION_COUNT: u32 = 400;

#[test]
fn removed_nodes_hold_no_region_of_an_addition_in_progress() {
    let mut cluster = TestCluster::with_world(6, 6, 1.0);
    let regions = (0..ADDED_REGION_COUNT).map(|index| NewRegion {
        tick_rate: TickRate::from_hz(0.1).unwrap(),
        ..build_region(RegionId(DUNGEON.0 + index))
    });
    cluster.begin_change(build_addition(regions.collect(), &[]));
    cluster.run_for(Duration::from_millis(100));
    let mut remaining_nodes = vec![3, 4, 5];
    cluster.wait_until(120, |cluster| {
        remaining_nodes.retain(|&node| {
            let request = ControlRequest::SetMemberState {
                node: NodeId(node),
                state: MemberState::Removed,
            };
            let is_removed = matches!(
                cluster.execute_control(0, request),
                Ok(ControlResponse::Member {
                    state: MemberState::Removed,
                    ..
                })
            );
            if is_removed {
                cluster.kill_node(node);
            }
            !is_removed
        });
        remaining_nodes.is_empty()
    });
    cluster.wait_for_version(1);
    assert_eq!(cluster.take_backup().len(), 6 + ADDED_REGION_COUNT as usize);
}
