//! Three storage nodes and their remote hosts, as the hosts' own code sees them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tempfile::TempDir;
use zinc_flux::*;

use crate::failures::{is_ready, mine_in_each_region};
use crate::support::*;

pub struct Storage {
    pub nodes: Vec<Node>,
    configs: Vec<NodeConfig>,
    pub host_config: HostConfig,
    _directory: TempDir,
}

impl Storage {
    pub fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let layout = ClusterLayout::for_loopback(3).unwrap();
        let configs =
            (layout.write(directory.path(), |config| config.role = NodeRole::Storage)).unwrap();
        let nodes = Vec::from_iter(
            configs
                .iter()
                .map(|config| Node::start(config.clone()).unwrap()),
        );
        create_world(&nodes[0], 3);
        Self {
            nodes,
            host_config: HostConfig::from_node_configs(&configs, layout.token).unwrap(),
            configs,
            _directory: directory,
        }
    }

    fn connect_host(&self, kernel: &Arc<RecordingKernel>) -> Node {
        spawn_scheduler(
            RemoteHost::connect(self.host_config.clone()).unwrap(),
            kernel,
        )
    }

    fn get_status(&self, region: u32) -> Option<cluster::RegionStatus> {
        let request = Request::Region(RegionId(region), RegionRequest::GetStatus);
        match self.nodes[0].execute_request(request) {
            Ok(Response::Region(RegionResponse::Status(status))) => Some(status),
            _ => None,
        }
    }
}

fn spawn_scheduler(host: RemoteHost, kernel: &Arc<RecordingKernel>) -> Node {
    let (handle, kernel) = (host.get_handle(), kernel.clone());
    let options = SchedulerOptions {
        max_event_delay: Duration::from_millis(10),
        ..SchedulerOptions::default()
    };
    std::thread::spawn(move || run_scheduler(&handle, kernel, options));
    host.into()
}

/// Runs an [`ExchangeKernel`] and an interior flow, and records what a failover would disturb.
struct RecordingKernel {
    exchange: Arc<ExchangeKernel>,
    /// Each region's cell 10 after its latest tick. Only the interior flow changes it.
    cell_values: Mutex<BTreeMap<RegionId, u64>>,
    rewind_count: AtomicU64,
    release_count: AtomicU64,
    lost_commit_count: AtomicU64,
}

impl RecordingKernel {
    fn new(hook: impl Fn(&mut Tick) + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            exchange: ExchangeKernel::new(hook),
            cell_values: Mutex::default(),
            rewind_count: AtomicU64::new(0),
            release_count: AtomicU64::new(0),
            lost_commit_count: AtomicU64::new(0),
        })
    }

    fn count_disturbances(&self) -> [u64; 2] {
        [&self.rewind_count, &self.lost_commit_count].map(|count| count.load(SeqCst))
    }
}

impl Kernel for RecordingKernel {
    type State = ();

    fn create_state(&self, _tick: &Tick) {}

    fn run_tick(
        &self,
        state: &mut (),
        tick: &mut Tick,
        context: &TickContext,
    ) -> Result<(), KernelError> {
        self.exchange.run_tick(state, tick, context)?;
        tick.apply_fluxes(
            ORE,
            &[Flux {
                from: 9,
                to: 10,
                amount: 1,
            }],
        )?;
        let value = tick.get_cells(ORE)[10];
        // A tick that is open when its region moves may be computed twice.
        let previous_value = self
            .cell_values
            .lock()
            .unwrap()
            .insert(context.region, value);
        (self.rewind_count).fetch_add(u64::from(previous_value > Some(value)), SeqCst);
        Ok(())
    }

    fn handle_event(&self, event: &HostEvent) {
        self.exchange.handle_event(event);
        match event.kind {
            HostEventKind::RegionReleased => self.release_count.fetch_add(1, SeqCst),
            HostEventKind::CommitResolved { outcome, .. }
                if outcome != CommitOutcome::Committed =>
            {
                self.lost_commit_count.fetch_add(1, SeqCst)
            }
            _ => 0,
        };
    }
}

#[test]
fn replacing_the_fleet_rewinds_nothing() {
    let storage = Storage::start();
    let kernel = RecordingKernel::new(|_| ());
    let mut hosts = Vec::from_iter((0..4).map(|_| storage.connect_host(&kernel)));
    kernel.exchange.wait_for_progress();
    for _ in 0..4 {
        hosts.push(storage.connect_host(&kernel));
        hosts.remove(0).shut_down().unwrap();
        mine_in_each_region(&hosts[0]);
        kernel.exchange.wait_for_progress();
    }
    assert!(kernel.release_count.load(SeqCst) >= REGION_COUNT as u64);
    assert_eq!(kernel.count_disturbances(), [0, 0]);
    assert_eq!(
        check_conservation(&hosts[0]).account_total,
        4 * REGION_COUNT as u128
    );
}

#[test]
fn host_keeps_its_regions_while_each_storage_node_fails() {
    let mut storage = Storage::start();
    let kernel = RecordingKernel::new(|_| ());
    let host = storage.connect_host(&kernel);
    for config in storage.configs.clone() {
        kernel.exchange.wait_for_progress();
        wait_until(|| storage.nodes.iter().all(is_ready));
        drop(storage.nodes.remove(0));
        kernel.exchange.wait_for_progress();
        mine_in_each_region(&host);
        storage.nodes.push(Node::start(config).unwrap());
    }
    assert_eq!(kernel.release_count.load(SeqCst), 0);
    assert_eq!(kernel.count_disturbances(), [0, 0]);
    assert_eq!(
        check_conservation(&host).account_total,
        3 * REGION_COUNT as u128
    );
}

#[test]
fn region_that_panics_is_paused_alone() {
    let storage = Storage::start();
    let kernel = RecordingKernel::new(|tick| assert_ne!(tick.get_region_id(), RegionId(0)));
    let _hosts = [(); 2].map(|()| storage.connect_host(&kernel));
    wait_until(|| storage.get_status(0).is_some_and(|status| status.is_paused));
    kernel.exchange.wait_for_regions(1..REGION_COUNT);
    check_conservation(&storage.nodes[0]);
}

#[test]
fn region_that_crashes_every_host_is_paused_alone() {
    let storage = Storage::start();
    let kernel = RecordingKernel::new(|_| ());
    let connect_host = || {
        // The tick blocks, and the test then drops the host as a crash would.
        let (sender, receiver) = std::sync::mpsc::sync_channel(0);
        let exchange = kernel.exchange.clone();
        let host = RemoteHost::connect(storage.host_config.clone()).unwrap();
        let handle = host.get_handle();
        let crashing_kernel = Arc::new(CrashingKernel {
            exchange,
            sender,
            host: host.get_handle(),
        });
        std::thread::spawn(move || {
            run_scheduler(&handle, crashing_kernel, SchedulerOptions::default())
        });
        (host, receiver)
    };
    let mut hosts = Vec::from_iter((0..3).map(|_| connect_host()));
    let (mut crash_times, mut was_reported) = (Vec::new(), false);
    let is_paused = |region| (storage.get_status(region)).is_some_and(|status| status.is_paused);
    wait_until(|| {
        for host in &mut hosts {
            if host.1.try_recv().is_ok() {
                crash_times.push(Instant::now());
                *host = connect_host();
            }
        }
        was_reported |= is_paused(0);
        assert!(!(1..REGION_COUNT as u32).any(is_paused));
        crash_times.len() >= 5
    });
    // The third crash and each later one pause the region for at least 2 s.
    let intervals = [3, 4].map(|index| (crash_times[index] - crash_times[index - 1]).as_secs());
    assert!(
        was_reported && intervals[0] >= 2 && intervals[1] >= 2,
        "intervals are {intervals:?} s"
    );
    kernel.exchange.wait_for_regions(1..REGION_COUNT);
    mine_in_each_region(&storage.nodes[0]);
    check_conservation(&storage.nodes[0]);
}

/// Reports each tick of region 0, and does not end it before the host has stopped.
struct CrashingKernel {
    exchange: Arc<ExchangeKernel>,
    sender: std::sync::mpsc::SyncSender<()>,
    host: NodeHandle,
}

impl Kernel for CrashingKernel {
    type State = ();

    fn create_state(&self, _tick: &Tick) {}

    fn run_tick(
        &self,
        state: &mut (),
        tick: &mut Tick,
        context: &TickContext,
    ) -> Result<(), KernelError> {
        if context.region == RegionId(0) && self.sender.send(()).is_ok() {
            self.host.wait_until_stopped(TIMEOUT);
        }
        self.exchange.run_tick(state, tick, context)
    }

    fn handle_event(&self, event: &HostEvent) {
        self.exchange.handle_event(event);
    }
}

#[test]
fn storage_refuses_corrupt_packets_and_keeps_running() {
    /// Flips a bit of the next packet while the flag is set, and clears it.
    struct CorruptingFilter(Arc<AtomicBool>, fastrand::Rng);

    impl PacketFilter for CorruptingFilter {
        fn filter_packet(&mut self, _: NodeId, packet: &mut Vec<u8>, delays: &mut Vec<Duration>) {
            if self.0.swap(false, SeqCst) {
                let index = self.1.usize(..packet.len());
                packet[index] ^= 1 << self.1.u8(..8);
            }
            delays.push(Duration::ZERO);
        }
    }

    let storage = Storage::start();
    let (kernel, is_armed) = (
        RecordingKernel::new(|_| ()),
        Arc::new(AtomicBool::new(false)),
    );
    let filter = CorruptingFilter(is_armed.clone(), fastrand::Rng::with_seed(1));
    let environment = Environment {
        packet_filter: Some(Box::new(filter)),
        ..Environment::new("".as_ref())
    };
    let host = RemoteHost::connect_with_environment(storage.host_config.clone(), environment);
    let host = spawn_scheduler(host.unwrap(), &kernel);
    for _ in 0..5 {
        kernel.exchange.wait_for_progress();
        is_armed.store(true, SeqCst);
        wait_until(|| !is_armed.load(SeqCst));
    }
    kernel.exchange.wait_for_progress();
    check_conservation(&host);
    assert!(storage.nodes.iter().all(|node| !node.is_stopped()));
}

#[test]
fn host_gets_a_region_only_after_it_is_ready() {
    let mut storage = Storage::start();
    storage.host_config.requires_region_ready = true;
    let host = RemoteHost::connect(storage.host_config.clone()).unwrap();
    assert_eq!(host.get_config().world_id, storage.configs[0].world_id);
    let mut events = Vec::new();
    let mut list_regions = |is_match: fn(&HostEventKind) -> bool| {
        host.poll_events(&mut events);
        let events = events.iter().filter(|event| is_match(&event.kind));
        Vec::from_iter(events.map(|event| event.region))
    };
    wait_until(|| {
        list_regions(|kind| *kind == HostEventKind::ReplicaAssigned).len() == REGION_COUNT
    });
    mine_in_each_region(&host);
    let is_acquisition =
        |kind: &HostEventKind| matches!(kind, HostEventKind::RegionAcquired { .. });
    assert_eq!(list_regions(is_acquisition), []);
    host.set_region_ready(RegionId(4), true);
    wait_until(|| !list_regions(is_acquisition).is_empty());
    assert_eq!(list_regions(is_acquisition), [RegionId(4)]);
}

#[test]
fn world_changes_its_mode_in_both_directions_after_a_crash() {
    let mut storage = Storage::start();
    let kernel = RecordingKernel::new(|_| ());
    let host = storage.connect_host(&kernel);
    kernel.exchange.wait_for_progress();
    // The logs end with leases.
    storage.nodes.clear();
    drop(host);
    for role in [NodeRole::Embedded, NodeRole::Storage] {
        let start_node = |config: &NodeConfig| {
            Node::start(NodeConfig {
                role,
                ..config.clone()
            })
            .unwrap()
        };
        let nodes = Vec::from_iter(storage.configs.iter().map(start_node));
        let kernel = RecordingKernel::new(|_| ());
        let _host = (role == NodeRole::Storage).then(|| storage.connect_host(&kernel));
        for node in nodes.iter().filter(|_| role == NodeRole::Embedded) {
            kernel.exchange.spawn_scheduler(node, 1);
        }
        kernel.exchange.wait_for_progress();
        mine_in_each_region(&nodes[0]);
        check_conservation(&nodes[0]);
    }
}

#[test]
fn connect_names_the_cause_of_a_refusal() {
    let storage = Storage::start();
    let (_directory, other_configs) = write_configs(1);
    let check_error = |config, expected_text| {
        let message = RemoteHost::connect(config).err().unwrap().to_string();
        assert!(message.contains(expected_text), "{message}");
    };
    let config = storage.host_config.clone();
    check_error(
        HostConfig {
            token: "wrong".into(),
            ..config.clone()
        },
        "token",
    );
    let ca_file = other_configs[0].tls.clone().unwrap().ca_file;
    check_error(HostConfig { ca_file, ..config }, "invalid peer certificate");

    let config = HostConfig::from_node_configs(&other_configs, "token").unwrap();
    check_error(
        HostConfig {
            connect_timeout_ms: 50,
            ..config.clone()
        },
        "connect_timeout_ms 50 has expired",
    );
    let _embedded_node = Node::start(other_configs[0].clone()).unwrap();
    check_error(config, "role = \"storage\"");
}
