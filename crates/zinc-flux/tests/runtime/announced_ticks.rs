//! Ticks that the node checks out before the host begins them.

use std::collections::BTreeSet;
use std::sync::Arc;

use zinc_flux::storage::SimulatedFileSystem;
use zinc_flux::world::{CellLayout, GridLayout, Topology, WorldDefinition};
use zinc_flux::*;

use crate::support::{ORE, TIMEOUT, wait_until};

const REGION_COUNT: u32 = 144;
const INITIAL_CELL_UNITS: u64 = 1000;
const FLUX: Flux = Flux {
    from: 0,
    to: 1,
    amount: 1,
};

/// Starts a one-node world in which each region has committed one tick, and returns its regions.
fn start_world() -> (Node, Vec<RegionId>) {
    let config = NodeConfig::new(generate_world_id(), NodeId(0), "unused");
    let environment = Environment {
        file_system: Arc::new(SimulatedFileSystem::new()),
        ..Environment::new(&config.data_dir)
    };
    let node = Node::start_with_environment(config, environment).unwrap();
    let grid = GridLayout {
        topology: Topology::Grid,
        column_count: 12,
        row_count: 12,
        cells: CellLayout::Rectangle {
            width: 2,
            height: 2,
        },
    };
    let quantities = vec![QuantityDefinition::new("ore")];
    let tick_rate = TickRate::from_hz(60.0).unwrap();
    let plan = WorldPlan {
        definition: WorldDefinition::generate("test", quantities, &grid, tick_rate).unwrap(),
        node_count: 1,
        initial_leaders: Vec::new(),
        input_checksum: 0,
    };
    let contents = RegionContents {
        columns: vec![vec![INITIAL_CELL_UNITS; 4]],
        ..RegionContents::default()
    };
    (node.create_world(plan, |_| contents.clone(), TIMEOUT)).unwrap();
    let regions = Vec::from_iter((0..REGION_COUNT).map(RegionId));
    let mut commit_ids = BTreeSet::new();
    for &region in &regions {
        wait_until(|| {
            (node.begin_tick(region)).is_ok_and(|tick| commit_ids.insert(tick.commit().unwrap()))
        });
    }
    wait_for_commits(&node, commit_ids);
    (node, regions)
}

/// Waits until exactly the ticks of `commit_ids` have committed, each once.
fn wait_for_commits(node: &Node, mut commit_ids: BTreeSet<CommitId>) {
    let mut events = Vec::new();
    while !commit_ids.is_empty() {
        assert!(node.wait_for_events(TIMEOUT), "{commit_ids:?} are pending");
        node.poll_events(&mut events);
        for event in events.drain(..) {
            if let HostEventKind::CommitResolved { commit_id, outcome } = event.kind {
                assert_eq!(outcome, CommitOutcome::Committed);
                assert!(commit_ids.remove(&commit_id), "{commit_id:?} is unknown");
            }
        }
    }
}

fn commit_flux(mut tick: Tick) -> CommitId {
    tick.apply_fluxes(ORE, &[FLUX]).unwrap();
    tick.commit().unwrap()
}

#[test]
fn announced_ticks_of_several_threads_commit_once_each() {
    const FRAME_COUNT: u64 = 20;
    let (node, regions) = start_world();
    for _ in 0..FRAME_COUNT {
        let batch = node.begin_batch();
        batch.announce_ticks(&regions);
        let run_ticks = |first_index| {
            let regions = regions.iter().skip(first_index).step_by(3);
            Vec::from_iter(regions.map(|&region| commit_flux(batch.begin_tick(region).unwrap())))
        };
        let commit_ids: BTreeSet<_> = std::thread::scope(|scope| {
            let threads = [0, 1, 2].map(|index| scope.spawn(move || run_ticks(index)));
            (threads
                .into_iter()
                .flat_map(|thread| thread.join().unwrap()))
            .collect()
        });
        drop(batch);
        assert_eq!(commit_ids.len(), regions.len());
        wait_for_commits(&node, commit_ids);
    }
    for region in regions {
        let tick = node.begin_tick(region).unwrap();
        assert_eq!(tick.get_cells(ORE)[1], INITIAL_CELL_UNITS + FRAME_COUNT);
    }
}

#[test]
fn announced_tick_commits_while_another_thread_holds_the_node() {
    let (node, regions) = start_world();
    let batch = node.begin_batch();
    batch.announce_ticks(&regions);
    let tick = batch.begin_tick(regions[0]).unwrap();
    let commit_id = node.inspect_core(|_| {
        std::thread::scope(|scope| scope.spawn(|| commit_flux(tick)).join().unwrap())
    });
    drop(batch);
    wait_for_commits(&node, [commit_id].into());
}

#[test]
fn open_tick_blocks_no_other_announced_region() {
    let (node, regions) = start_world();
    let batch = node.begin_batch();
    batch.announce_ticks(&regions);
    let open_tick = batch.begin_tick(regions[0]).unwrap();
    for &region in &regions[1..4] {
        let request = RegionRequest::SetTickRate(TickRate::from_hz(30.0).unwrap());
        (node.execute_request(Request::Region(region, request))).unwrap();
    }
    let region = regions[0];
    assert_eq!(
        batch.begin_tick(region).err(),
        Some(TickError::AlreadyOpen { region })
    );
    // These ticks outlive their batch, or never had one.
    drop(batch);
    let other_ticks = regions[1..]
        .iter()
        .map(|&region| node.begin_tick(region).unwrap());
    wait_for_commits(
        &node,
        other_ticks.chain([open_tick]).map(commit_flux).collect(),
    );
}
