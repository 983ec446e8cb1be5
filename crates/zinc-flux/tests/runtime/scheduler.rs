//! The scheduler under faulty physics.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use zinc_flux::storage::SimulatedFileSystem;
use zinc_flux::*;

use crate::support::*;

/// Starts a cluster whose kernel calls `inject_fault` in the first tick of region 0.
fn start_cluster(
    node_count: u32,
    inject_fault: impl Fn(&mut Tick) + Send + Sync + 'static,
) -> (tempfile::TempDir, Vec<Node>, Arc<ExchangeKernel>) {
    let has_failed = AtomicBool::new(false);
    let kernel = ExchangeKernel::new(move |tick| {
        if tick.get_region_id() == RegionId(0) && !has_failed.swap(true, Ordering::Relaxed) {
            inject_fault(tick);
        }
    });
    let (directory, configs) = write_configs(node_count as usize);
    let start_node = |config| {
        let node = Node::start(NodeConfig {
            open_tick_timeout_ms: 1_000,
            ..config
        })
        .unwrap();
        kernel.spawn_scheduler(&node, 1);
        node
    };
    let nodes: Vec<_> = configs.into_iter().map(start_node).collect();
    create_world(&nodes[0], node_count);
    (directory, nodes, kernel)
}

/// Makes `check_conservation` fail if `tick` commits.
fn add_unexpected_source(tick: &mut Tick) {
    tick.apply_sources(ORE, "uncommitted", 0, &[1]).unwrap();
}

#[test]
fn panicking_tick_is_rolled_back() {
    let (_directory, nodes, kernel) = start_cluster(1, |tick| {
        add_unexpected_source(tick);
        panic!("injected panic");
    });
    kernel.wait_for_progress();
    check_conservation(&nodes[0]);
}

#[test]
fn hung_tick_loses_its_region_and_is_discarded() {
    static RELEASE: OnceLock<()> = OnceLock::new();
    let (_directory, nodes, kernel) = start_cluster(3, |tick| {
        add_unexpected_source(tick);
        RELEASE.wait();
    });
    kernel.wait_for_progress();
    RELEASE.set(()).unwrap();
    kernel.wait_for_progress();
    check_conservation(&nodes[0]);
}

#[test]
fn hung_tick_of_one_node_world_blocks_only_its_region() {
    static RELEASE: OnceLock<()> = OnceLock::new();
    let (_directory, nodes, kernel) = start_cluster(1, |_| *RELEASE.wait());
    kernel.wait_for_regions(1..REGION_COUNT);
    RELEASE.set(()).unwrap();
    kernel.wait_for_progress();
    check_conservation(&nodes[0]);
}

#[test]
fn regions_tick_concurrently_on_several_threads() {
    let node = start_embedded_world(Arc::new(SimulatedFileSystem::new()), 2 * TIMEOUT);
    let tick_count = AtomicUsize::new(0);
    let kernel = ExchangeKernel::new(move |_| {
        tick_count.fetch_add(1, Ordering::Relaxed);
        wait_until(|| tick_count.load(Ordering::Relaxed) >= 3);
    });
    let scheduler = kernel.spawn_scheduler(&node, 3);
    kernel.wait_for_progress();
    check_conservation(&node);
    node.shut_down().unwrap();
    wait_until(|| scheduler.is_finished());
}

#[test]
fn shutdown_does_not_wait_for_a_hung_tick() {
    static STARTED: OnceLock<()> = OnceLock::new();
    static RELEASE: OnceLock<()> = OnceLock::new();
    let node = start_embedded_world(Arc::new(SimulatedFileSystem::new()), Duration::from_secs(1));
    let kernel = ExchangeKernel::new(|_| {
        if STARTED.set(()).is_ok() {
            RELEASE.wait();
        }
    });
    let scheduler = kernel.spawn_scheduler(&node, 1);
    wait_until(|| STARTED.get().is_some());
    node.shut_down().unwrap();
    wait_until(|| scheduler.is_finished());
    RELEASE.set(()).unwrap();
}

/// Replaces the leadership of region 0 while the scheduler is inside `handle_event`.
struct ReelectingKernel {
    node: NodeHandle,
    first_term: OnceLock<u64>,
    /// The terms of the state and of the tick, in the first tick of a later leadership.
    later_terms: OnceLock<(u64, u64)>,
}

impl Kernel for ReelectingKernel {
    type State = u64;

    fn create_state(&self, tick: &Tick) -> u64 {
        tick.get_term()
    }

    fn run_tick(
        &self,
        term: &mut u64,
        tick: &mut Tick,
        context: &TickContext,
    ) -> Result<(), KernelError> {
        let is_later = |&first_term: &u64| tick.get_term() > first_term;
        if context.region == RegionId(0) && self.first_term.get().is_some_and(is_later) {
            self.later_terms.get_or_init(|| (*term, tick.get_term()));
        }
        Ok(())
    }

    fn handle_event(&self, event: &HostEvent) {
        if matches!(event.kind, HostEventKind::CommitResolved { .. })
            && event.region == RegionId(0)
            && let Ok(mut tick) = self.node.begin_tick(RegionId(0))
            && self.first_term.set(tick.get_term()).is_ok()
        {
            // A panic inside a write ends the leadership.
            let write = AssertUnwindSafe(|| tick.run_write(|_| panic!("injected panic")));
            catch_unwind(write).unwrap_err();
            drop(tick);
            wait_until(|| self.node.begin_tick(RegionId(0)).is_ok());
            // The region is then due before the scheduler polls the events again.
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}

#[test]
fn kernel_state_is_rebuilt_before_the_events_of_a_new_leadership_are_polled() {
    let node = start_embedded_world(Arc::new(SimulatedFileSystem::new()), TIMEOUT);
    let kernel = Arc::new(ReelectingKernel {
        node: node.get_handle(),
        first_term: OnceLock::new(),
        later_terms: OnceLock::new(),
    });
    let (handle, scheduled_kernel) = (node.get_handle(), kernel.clone());
    std::thread::spawn(move || {
        run_scheduler(&handle, scheduled_kernel, SchedulerOptions::default())
    });
    wait_until(|| kernel.later_terms.get().is_some());
    let (state_term, tick_term) = kernel.later_terms.get().unwrap();
    assert_eq!(state_term, tick_term);
}
