//! A three-node cluster whose nodes stop, restart and lose their network.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use zinc_flux::*;

use crate::support::*;

fn start_node(
    config: &NodeConfig,
    kernel: &Arc<ExchangeKernel>,
    packet_filter: Option<Box<dyn PacketFilter>>,
) -> Node {
    let environment = Environment {
        packet_filter,
        ..Environment::new(&config.data_dir)
    };
    let node = Node::start_with_environment(config.clone(), environment).unwrap();
    kernel.spawn_scheduler(&node, 1);
    node
}

/// Moves one unit to an account of each region, and retries with the same key.
pub fn mine_in_each_region(node: &NodeHandle) {
    for region in (0..REGION_COUNT as u32).map(RegionId) {
        let operation = Operation::Move {
            from: Location::Cell(5),
            to: Location::Account(AccountId(region.0.into())),
            quantity: ORE,
            amount: 1,
        };
        let command = Command {
            key: node.generate_command_key(),
            caller: "test".into(),
            operations: vec![operation],
        };
        let request = Request::Region(region, RegionRequest::ExecuteCommands(vec![command]));
        wait_until(|| {
            matches!(
                node.execute_request(request.clone()),
                Ok(Response::Region(RegionResponse::Commands(results))) if results[0].is_ok()
            )
        });
    }
}

#[test]
fn world_survives_crash_shutdown_wipe_and_full_restart() {
    let (_directory, configs) = write_configs(3);
    let kernel = ExchangeKernel::new(|_| ());
    let start_nodes = || {
        configs
            .iter()
            .map(|config| start_node(config, &kernel, None))
            .collect::<Vec<_>>()
    };
    let mut nodes = start_nodes();
    create_world(&nodes[1], 3);
    mine_in_each_region(&nodes[0]);
    drop(nodes);
    nodes = start_nodes();
    for (index, config) in configs.iter().enumerate() {
        kernel.wait_for_progress();
        wait_until(|| nodes.iter().all(is_ready));
        let node = nodes.remove(0);
        if index == 0 {
            node.shut_down().unwrap();
        } else {
            drop(node);
        }
        if index == 2 {
            std::fs::remove_dir_all(&config.data_dir).unwrap();
        }
        mine_in_each_region(&nodes[0]);
        nodes.push(start_node(config, &kernel, None));
    }
    kernel.wait_for_progress();
    assert_eq!(
        check_conservation(&nodes[2]).account_total,
        4 * REGION_COUNT as u128
    );
}

pub fn is_ready(node: &Node) -> bool {
    use zinc_flux::cluster::control::{ControlRequest, ControlResponse};
    let result = node.execute_request(Request::Control(ControlRequest::CheckReadiness));
    matches!(result, Ok(Response::Control(ControlResponse::Blockers(blockers))) if blockers.is_empty())
}

/// Duplicates and reorders packets, and isolates node 0 while `is_partitioned` is set.
struct FaultyNetwork {
    node_id: NodeId,
    is_partitioned: Arc<AtomicBool>,
}

impl PacketFilter for FaultyNetwork {
    fn filter_packet(&mut self, peer: NodeId, _packet: &mut Vec<u8>, delays: &mut Vec<Duration>) {
        if !(self.is_partitioned.load(Ordering::Relaxed)
            && [self.node_id, peer].contains(&NodeId(0)))
        {
            delays.extend([Duration::from_millis(1), Duration::from_millis(30)]);
        }
    }
}

#[test]
fn world_survives_partition_with_duplicated_packets() {
    let (_directory, configs) = write_configs(3);
    let kernel = ExchangeKernel::new(|_| ());
    let is_partitioned = Arc::new(AtomicBool::new(false));
    let build_filter = |node_id| {
        Box::new(FaultyNetwork {
            node_id,
            is_partitioned: is_partitioned.clone(),
        })
    };
    let nodes: Vec<_> = configs
        .iter()
        .map(|config| start_node(config, &kernel, Some(build_filter(config.node_id))))
        .collect();
    create_world(&nodes[0], 3);
    for (is_isolated, client_index) in [(true, 1), (false, 0)] {
        kernel.wait_for_progress();
        is_partitioned.store(is_isolated, Ordering::Relaxed);
        mine_in_each_region(&nodes[client_index]);
    }
    assert_eq!(
        check_conservation(&nodes[0]).account_total,
        2 * REGION_COUNT as u128
    );
}
