//! A small world and the cluster that runs it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tempfile::TempDir;
use zinc_flux::audit::{AuditVerdict, QuantityBalance};
use zinc_flux::cluster::control::{ControlRequest, ControlResponse};
use zinc_flux::world::{CellLayout, GridLayout, Topology, WorldDefinition};
use zinc_flux::*;

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const ORE: QuantityId = QuantityId(0);
pub const REGION_COUNT: usize = 6;
pub const INITIAL_CELL_UNITS: u64 = 1_000_000;
const CELL_COUNT: usize = 16;

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(
            start_time.elapsed() < TIMEOUT,
            "the condition is false after {TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(5));
    }
}

pub fn write_configs(node_count: usize) -> (TempDir, Vec<NodeConfig>) {
    let directory = tempfile::tempdir().unwrap();
    let configs = ClusterLayout::for_loopback(node_count)
        .unwrap()
        .write(directory.path(), |_| ())
        .unwrap();
    (directory, configs)
}

pub fn create_world(node: &NodeHandle, node_count: u32) {
    let cells = CellLayout::Rectangle {
        width: 4,
        height: 4,
    };
    let grid = GridLayout {
        topology: Topology::Grid,
        column_count: 3,
        row_count: 2,
        cells,
    };
    let tick_rate = TickRate::from_hz(60.0).unwrap();
    let definition = WorldDefinition::generate(
        "test",
        vec![QuantityDefinition::new("ore")],
        &grid,
        tick_rate,
    )
    .unwrap();
    let plan = WorldPlan {
        definition,
        node_count,
        initial_leaders: Vec::new(),
        input_checksum: 0,
    };
    let contents = RegionContents {
        columns: vec![vec![INITIAL_CELL_UNITS; CELL_COUNT]],
        ..RegionContents::default()
    };
    node.create_world(plan, |_| contents.clone(), TIMEOUT)
        .unwrap();
}

/// Starts a one-node world on `file_system`.
pub fn start_embedded_world(
    file_system: Arc<dyn storage::FileSystem>,
    open_tick_timeout: Duration,
) -> Node {
    let mut config = NodeConfig::new(generate_world_id(), NodeId(0), "unused");
    config.open_tick_timeout_ms = open_tick_timeout.as_millis() as u64;
    let environment = Environment {
        file_system,
        ..Environment::new(&config.data_dir)
    };
    let node = Node::start_with_environment(config, environment).unwrap();
    create_world(&node, 1);
    node
}

/// Waits for a complete audit, and checks it against the known initial total.
pub fn check_conservation(node: &NodeHandle) -> QuantityBalance {
    let mut result = None;
    wait_until(|| {
        let response = node.execute_request(Request::Control(ControlRequest::Audit {
            retains_state: false,
        }));
        if let Ok(Response::Control(ControlResponse::Audit(record))) = response {
            result =
                Some(record.result).filter(|result| result.verdict != AuditVerdict::Incomplete);
        }
        result.is_some()
    });
    let mut result = result.unwrap();
    assert_eq!(result.violations, []);
    let balance = result.quantities.remove(0);
    let expected_total = (REGION_COUNT * CELL_COUNT) as u128 * u128::from(INITIAL_CELL_UNITS);
    assert_eq!(
        balance.cell_total + balance.account_total + balance.escrow_total,
        expected_total
    );
    balance
}

/// Sends ore on every lane, then calls `hook`, and counts the committed ticks of each region.
pub struct ExchangeKernel {
    hook: Box<dyn Fn(&mut Tick) + Send + Sync>,
    commit_counts: [AtomicU64; REGION_COUNT],
}

impl ExchangeKernel {
    pub fn new(hook: impl Fn(&mut Tick) + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            hook: Box::new(hook),
            commit_counts: Default::default(),
        })
    }

    pub fn spawn_scheduler(
        self: &Arc<Self>,
        node: &Node,
        thread_count: usize,
    ) -> std::thread::JoinHandle<()> {
        let (handle, kernel) = (node.get_handle(), self.clone());
        std::thread::spawn(move || {
            run_scheduler(
                &handle,
                kernel,
                SchedulerOptions {
                    thread_count,
                    ..SchedulerOptions::default()
                },
            )
        })
    }

    /// Waits until every region has committed 20 more ticks.
    #[track_caller]
    pub fn wait_for_progress(&self) {
        self.wait_for_regions(0..REGION_COUNT);
    }

    #[track_caller]
    pub fn wait_for_regions(&self, region_indexes: std::ops::Range<usize>) {
        let initial_counts = self
            .commit_counts
            .each_ref()
            .map(|count| count.load(Ordering::Relaxed));
        for index in region_indexes {
            wait_until(|| {
                self.commit_counts[index].load(Ordering::Relaxed) >= initial_counts[index] + 20
            });
        }
    }
}

impl Kernel for ExchangeKernel {
    type State = ();

    fn create_state(&self, _tick: &Tick) {}

    fn run_tick(
        &self,
        _state: &mut (),
        tick: &mut Tick,
        _context: &TickContext,
    ) -> Result<(), KernelError> {
        for link in tick.list_links() {
            tick.send(link, ORE, &[1, 2, 3, 4], &mut [0; 4])?;
        }
        (self.hook)(tick);
        Ok(())
    }

    fn handle_event(&self, event: &HostEvent) {
        if let HostEventKind::CommitResolved {
            outcome: CommitOutcome::Committed,
            ..
        } = event.kind
        {
            self.commit_counts[event.region.0 as usize].fetch_add(1, Ordering::Relaxed);
        }
    }
}
