//! The API of a host that owns its tick loop.

use std::sync::Arc;

use zinc_flux::storage::SimulatedFileSystem;
use zinc_flux::*;

use crate::support::*;

const FLUX: Flux = Flux {
    from: 0,
    to: 1,
    amount: 7,
};

fn wait_for_events(node: &Node, event_count: usize, is_match: impl Fn(HostEventKind) -> bool) {
    let mut events = Vec::<HostEvent>::new();
    while events.iter().filter(|event| is_match(event.kind)).count() < event_count {
        assert!(node.wait_for_events(TIMEOUT), "no event after {events:?}");
        node.poll_events(&mut events);
    }
}

fn start_world() -> (Node, Arc<SimulatedFileSystem>) {
    let file_system = Arc::new(SimulatedFileSystem::new());
    let node = start_embedded_world(file_system.clone(), TIMEOUT);
    wait_for_events(&node, REGION_COUNT, |kind| {
        matches!(kind, HostEventKind::RegionAcquired { .. })
    });
    (node, file_system)
}

fn is_committed(kind: HostEventKind) -> bool {
    matches!(
        kind,
        HostEventKind::CommitResolved {
            outcome: CommitOutcome::Committed,
            ..
        }
    )
}

#[test]
fn dropped_tick_rolls_back() {
    let (node, _) = start_world();
    let region = RegionId(0);
    let mut tick = node.begin_tick(region).unwrap();
    tick.apply_fluxes(ORE, &[FLUX]).unwrap();
    assert_eq!(
        node.begin_tick(region).err(),
        Some(TickError::AlreadyOpen { region })
    );
    drop(tick);
    assert_eq!(
        node.begin_tick(region).unwrap().get_cells(ORE)[0],
        INITIAL_CELL_UNITS
    );
}

#[test]
fn ticks_commit_inside_and_after_their_batch() {
    let (node, _) = start_world();
    let batch = node.begin_batch();
    batch.begin_tick(RegionId(0)).unwrap().commit().unwrap();
    let mut tick = batch.begin_tick(RegionId(1)).unwrap();
    drop(batch);
    wait_for_events(&node, 1, is_committed);
    tick.apply_fluxes(ORE, &[FLUX]).unwrap();
    std::thread::spawn(|| tick.commit())
        .join()
        .unwrap()
        .unwrap();
    wait_for_events(&node, 1, is_committed);
    assert_eq!(
        node.begin_tick(RegionId(1)).unwrap().get_cells(ORE)[1],
        INITIAL_CELL_UNITS + FLUX.amount
    );
}

#[test]
fn failed_sync_stops_node_without_acknowledging() {
    let (node, file_system) = start_world();
    let tick = node.begin_tick(RegionId(0)).unwrap();
    file_system.fail_syncs_after(Some(0));
    let _ = tick.commit();
    assert!(node.wait_until_stopped(TIMEOUT));
    let mut events = Vec::new();
    node.poll_events(&mut events);
    assert!(
        !events.iter().any(|event| is_committed(event.kind)),
        "{events:?}"
    );
    let result = node.execute_request(Request::Region(RegionId(0), RegionRequest::GetStatus));
    assert_eq!(result.err(), Some(RequestError::Timeout));
    assert!(matches!(node.shut_down(), Err(NodeFailure::Storage(_))));
}

#[test]
fn panic_stops_node_only_under_its_lock() {
    let (node, _) = start_world();
    node.submit_request(
        Request::Region(RegionId(0), RegionRequest::GetStatus),
        |_| panic!("injected panic"),
    );
    check_conservation(&node);
    let handle = node.get_handle();
    std::thread::spawn(move || handle.inspect_core(|_| panic!("injected panic")))
        .join()
        .unwrap_err();
    assert_eq!(node.get_failure(), Some(NodeFailure::Panic));
}
