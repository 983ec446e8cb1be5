//! The API of a host that owns its tick loop.

use std::sync::{Arc, OnceLock, mpsc};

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

/// The system clock until `frozen_time` is set. After that no new timer expires.
#[derive(Default)]
struct FreezableClock {
    system_clock: SystemClock,
    frozen_time: OnceLock<Now>,
}

impl Clock for FreezableClock {
    fn get_time(&self) -> Now {
        let frozen_time = self.frozen_time.get().copied();
        frozen_time.unwrap_or_else(|| self.system_clock.get_time())
    }

    fn get_rate(&self) -> f64 {
        self.frozen_time.get().map_or(1.0, |_| 1e-6)
    }
}

#[test]
fn io_thread_processes_large_batch_without_a_timer() {
    let clock = Arc::new(FreezableClock::default());
    let config = NodeConfig::new(generate_world_id(), NodeId(0), "unused");
    let environment = Environment {
        clock: clock.clone(),
        file_system: Arc::new(SimulatedFileSystem::new()),
        packet_filter: None,
    };
    let node = Node::start_with_environment(config, environment).unwrap();
    create_world(&node, 1);
    wait_for_events(&node, REGION_COUNT, |kind| {
        matches!(kind, HostEventKind::RegionAcquired { .. })
    });
    node.inspect_core(|_| clock.frozen_time.set(clock.get_time()).unwrap());
    // A timer that was set earlier can serve only one round.
    for _ in 0..3 {
        let batch = node.begin_batch();
        for region in (0..REGION_COUNT as u32).flat_map(|index| [RegionId(index); 2]) {
            batch.begin_tick(region).unwrap().commit().unwrap();
        }
        drop(batch);
        wait_for_events(&node, 2 * REGION_COUNT, is_committed);
    }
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

/// Submits `request_count` requests, each from the callback of the previous one.
fn chain_requests(node: &NodeHandle, request_count: usize, completion: mpsc::Sender<()>) {
    let Some(remaining_count) = request_count.checked_sub(1) else {
        return completion.send(()).unwrap();
    };
    let (handle, request) = (
        node.clone(),
        Request::Region(RegionId(0), RegionRequest::GetStatus),
    );
    node.submit_request(request, move |_| {
        chain_requests(&handle, remaining_count, completion)
    });
}

#[test]
fn chained_callbacks_do_not_overflow_the_stack() {
    let (node, _) = start_world();
    let handle = node.get_handle();
    let run_chain = || {
        let (sender, receiver) = mpsc::channel();
        chain_requests(&handle, 40_000, sender);
        receiver.recv_timeout(TIMEOUT).unwrap();
    };
    run_chain();
    node.shut_down().unwrap();
    run_chain();
}

/// Repeats a request until `end` is set, and then reports to `completion`.
fn repeat_request(node: &NodeHandle, end: Arc<OnceLock<()>>, completion: mpsc::Sender<()>) {
    let handle = node.clone();
    let request = Request::Region(RegionId(0), RegionRequest::GetStatus);
    node.submit_request(request, move |_| match end.get() {
        Some(()) => completion.send(()).unwrap(),
        None => repeat_request(&handle, end, completion),
    });
}

#[test]
fn endless_callback_chain_releases_its_thread() {
    let (node, _) = start_world();
    let handle = node.get_handle();
    // Every request to a stopped node completes at once.
    node.shut_down().unwrap();
    let (end, (sender, receiver)) = (Arc::new(OnceLock::new()), mpsc::channel());
    std::thread::spawn(move || {
        repeat_request(&handle, end.clone(), sender);
        end.set(()).unwrap();
    });
    receiver.recv_timeout(TIMEOUT).unwrap();
}

/// Uses every thread-local buffer of a tick and of a callback.
fn run_tick_and_request(node: &NodeHandle) {
    let mut tick = node.begin_tick(RegionId(0)).unwrap();
    for _ in 0..100 {
        tick.apply_fluxes(ORE, &[FLUX]).unwrap();
    }
    tick.commit().unwrap();
    let request = Request::Region(RegionId(0), RegionRequest::GetStatus);
    node.execute_request(request).unwrap();
}

#[test]
fn destructor_can_tick_after_the_storage_of_its_thread_is_destroyed() {
    struct Server(NodeHandle, mpsc::Sender<bool>);

    impl Drop for Server {
        fn drop(&mut self) {
            let call = std::panic::AssertUnwindSafe(|| run_tick_and_request(&self.0));
            self.1.send(std::panic::catch_unwind(call).is_ok()).unwrap();
        }
    }

    thread_local! {
        static SERVER: std::cell::Cell<Option<Server>> = const { std::cell::Cell::new(None) };
    }
    let (node, _) = start_world();
    let (handle, (sender, receiver)) = (node.get_handle(), mpsc::channel());
    std::thread::spawn(move || {
        // Values are destroyed in the reverse order of their first use.
        SERVER.set(Some(Server(handle.clone(), sender)));
        run_tick_and_request(&handle);
    });
    assert_eq!(receiver.recv_timeout(TIMEOUT), Ok(true));
    check_conservation(&node);
}
