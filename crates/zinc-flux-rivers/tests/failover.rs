//! Kills the leaders of real processes, and checks the cells with which their successors start.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::process::{Child, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use zinc_flux::audit::AuditVerdict;
use zinc_flux::cluster::control::{ControlRequest, ControlResponse};
use zinc_flux::world::{CellLayout, GridLayout, Topology, WorldDefinition};
use zinc_flux::*;
use zinc_flux_workload::rewind::{RewindChecker, TickState};

const NODE_COUNT: u32 = 3;
const WIDTH: u32 = 8;
const LINK: LinkId = LinkId(0);
/// Water is covered, and the others are exact. All are in one group, and rain falls on the first two.
const QUANTITY_NAMES: [&str; 3] = ["water", "heat", "smoke"];
/// Both are on the first river. In each tick, one gets an exact source and the other a deposit.
const SPRING_CELL: u32 = 2;
const DEPOSIT_CELL: u32 = 3;
const UNITS_PER_TICK: u64 = 5;
const MIN_KILL_COUNT: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(120);
/// The variables with which this test runs itself as a node.
const DIRECTORY_VARIABLE: &str = "FAILOVER_TEST_DIRECTORY";
const NODE_VARIABLE: &str = "FAILOVER_TEST_NODE";

/// Two regions whose rivers form closed loops. Each tick is traced before it can commit.
struct TracingKernel {
    node: NodeHandle,
    trace: File,
}

impl TracingKernel {
    /// Writes one line, which survives a kill of the process.
    fn trace_state(&self, tick: &Tick, is_after_physics: bool) {
        let mut state = TickState::new(tick, tick.get_term());
        let units = UNITS_PER_TICK * (tick.get_tick() - 1 + u64::from(is_after_physics));
        for cells in &mut state.fields {
            cells[SPRING_CELL as usize].credits += units;
            cells[DEPOSIT_CELL as usize].deposits += units;
        }
        let line = serde_json::to_string(&(is_after_physics, state)).unwrap();
        (&self.trace)
            .write_all(format!("\n{line}").as_bytes())
            .unwrap();
    }

    fn deposit_units(&self, tick: &mut Tick, quantity: QuantityId) -> Result<(), KernelError> {
        let command = Command {
            key: self.node.generate_command_key(),
            caller: "test".to_owned(),
            operations: vec![Operation::Source {
                to: Location::Cell(DEPOSIT_CELL),
                quantity,
                amount: UNITS_PER_TICK,
                reason: "deposit".to_owned(),
            }],
        };
        let reply = tick.execute_command(&command, command.key.get_unix_time_ms())?;
        assert!(matches!(reply.outcome, CommandOutcome::Applied { .. }));
        Ok(())
    }
}

/// Each cell of four rivers passes on half of its units. The rivers begin and end at the border.
fn advance_rivers(tick: &mut Tick, quantity: QuantityId) -> Result<(), KernelError> {
    let (border_cells, mut fluxes) = (tick.get_border_cells(LINK), Vec::new());
    let (first_inlet, mut amounts) = (4 * tick.get_region_id().0, [0; WIDTH as usize]);
    for river in 0..4 {
        let [inlet, outlet] =
            [0, 4].map(|offset| ((first_inlet + river + offset) % WIDTH) as usize);
        let [first_cell, last_cell] = [inlet, outlet].map(|pair| border_cells[pair]);
        let cells = [first_cell, river * WIDTH + 2, river * WIDTH + 3, last_cell];
        for &[from, to] in cells.array_windows() {
            let amount = tick.get_cell(quantity, from) / 2;
            fluxes.push(Flux { from, to, amount });
        }
        amounts[outlet] = tick.get_cell(quantity, last_cell) / 2;
    }
    tick.send(LINK, quantity, &amounts, &mut [0; WIDTH as usize])?;
    Ok(tick.apply_fluxes(quantity, &fluxes)?)
}

impl Kernel for TracingKernel {
    type State = ();

    fn create_state(&self, tick: &Tick) {
        self.trace_state(tick, false);
    }

    fn run_tick(&self, (): &mut (), tick: &mut Tick, _: &TickContext) -> Result<(), KernelError> {
        for quantity in (0..QUANTITY_NAMES.len() as u16).map(QuantityId) {
            tick.apply_sources(quantity, "spring", SPRING_CELL, &[UNITS_PER_TICK])?;
            self.deposit_units(tick, quantity)?;
            if quantity.0 < 2 {
                tick.apply_rewindable_sources(quantity, "rain", 0, &[3; 48])?;
                tick.apply_rewindable_sinks(quantity, "evaporation", 0, &[1; 40])?;
            }
            advance_rivers(tick, quantity)?;
        }
        self.trace_state(tick, true);
        Ok(())
    }
}

fn create_world(node: &Node) {
    let mut quantities = QUANTITY_NAMES.map(QuantityDefinition::new);
    quantities[0].checkpoint_mode = CheckpointMode::Covered;
    let grid = GridLayout {
        topology: Topology::Grid,
        column_count: 2,
        row_count: 1,
        cells: CellLayout::Rectangle {
            width: WIDTH,
            height: WIDTH,
        },
    };
    let tick_rate = TickRate::from_hz(60.0).unwrap();
    let plan = WorldPlan {
        definition: WorldDefinition::generate("test", quantities.into(), &grid, tick_rate).unwrap(),
        node_count: NODE_COUNT,
        initial_leaders: Vec::new(),
        input_checksum: 0,
    };
    let build_contents = |_: &RegionDefinition| RegionContents {
        columns: vec![vec![1000; WIDTH.pow(2) as usize]; QUANTITY_NAMES.len()],
        ..RegionContents::default()
    };
    node.create_world(plan, build_contents, TIMEOUT).unwrap();
}

/// Runs until it is killed or its parent ends. It reports once that it is ready and an audit balances.
fn run_node(directory: &Path, id: u32) {
    let node = Node::start(NodeConfig::load(get_node_config_path(directory, NodeId(id))).unwrap());
    let (node, trace_path) = (node.unwrap(), directory.join(format!("trace-{id}")));
    let is_creator = id == 0 && !trace_path.exists();
    let trace = File::options().append(true).create(true).open(trace_path);
    let (handle, trace) = (node.get_handle(), trace.unwrap());
    let kernel = Arc::new(TracingKernel {
        node: handle.clone(),
        trace,
    });
    std::thread::spawn(move || run_scheduler(&handle, kernel, SchedulerOptions::default()));
    if is_creator {
        create_world(&node);
    }
    let execute_request = |request| match node.execute_request(Request::Control(request)) {
        Ok(Response::Control(response)) => Some(response),
        _ => None,
    };
    wait_until("a ready node and a complete audit", || {
        let Some(ControlResponse::Status(status)) = execute_request(ControlRequest::GetStatus)
        else {
            return false;
        };
        let request = ControlRequest::Audit {
            retains_state: false,
        };
        let is_ready = status.nodes.len() == NODE_COUNT as usize
            && status.nodes.iter().all(|node| node.is_ready);
        match is_ready.then(|| execute_request(request)).flatten() {
            Some(ControlResponse::Audit(audit)) => {
                assert_ne!(audit.result.verdict, AuditVerdict::Violation, "{audit:?}");
                audit.result.verdict == AuditVerdict::Balanced
            }
            _ => false,
        }
    });
    File::create(directory.join(format!("ready-{}", std::process::id()))).unwrap();
    std::io::stdin().read_to_end(&mut Vec::new()).unwrap();
    std::process::exit(0);
}

fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !is_done() {
        assert!(start_time.elapsed() < TIMEOUT, "timeout for {description}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

struct NodeProcess(Child);

impl NodeProcess {
    fn spawn(directory: &Path, id: u32) -> Self {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        (command.env(DIRECTORY_VARIABLE, directory)).env(NODE_VARIABLE, id.to_string());
        let command = command.arg("--nocapture").stdin(Stdio::piped());
        Self(command.stdout(Stdio::null()).spawn().unwrap())
    }

    fn wait_until_ready(&mut self, directory: &Path) {
        wait_until("a node's report", || {
            assert_eq!(self.0.try_wait().unwrap(), None, "a node has ended");
            directory.join(format!("ready-{}", self.0.id())).exists()
        });
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

/// Returns each traced state with its node and whether it follows the physics, in the order of events.
fn read_traces(directory: &Path) -> Vec<(u32, bool, TickState)> {
    let mut states = Vec::new();
    for id in 0..NODE_COUNT {
        let text = std::fs::read_to_string(directory.join(format!("trace-{id}"))).unwrap();
        // A line that a kill has truncated belongs to a tick that did not commit.
        let lines = text
            .lines()
            .flat_map(serde_json::from_str::<(bool, TickState)>);
        states.extend(lines.map(|(is_after_physics, state)| (id, is_after_physics, state)));
    }
    states.sort_by_key(|(_, _, state)| (state.region, state.term));
    states
}

#[test]
fn successor_of_a_killed_leader_meets_the_guarantee_of_each_mode() {
    if let (Some(directory), Ok(id)) = (
        std::env::var_os(DIRECTORY_VARIABLE),
        std::env::var(NODE_VARIABLE),
    ) {
        return run_node(directory.as_ref(), id.parse().unwrap());
    }
    let temporary_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let directory = temporary_directory.path();
    let layout = ClusterLayout::for_loopback(NODE_COUNT as usize).unwrap();
    layout.write(directory, |_| ()).unwrap();
    let mut nodes = Vec::from_iter((0..NODE_COUNT).map(|id| NodeProcess::spawn(directory, id)));
    let mut random = fastrand::Rng::with_seed(1);
    for kill_count in 0.. {
        nodes
            .iter_mut()
            .for_each(|node| node.wait_until_ready(directory));
        std::thread::sleep(Duration::from_millis(random.u64(300..1300)));
        let (mut checker, mut cover_count, mut leader) = (RewindChecker::default(), 0, 0);
        // A term that begins during the second read may appear without its predecessor's last ticks.
        let terms = BTreeSet::from_iter(
            read_traces(directory)
                .iter()
                .map(|(_, _, state)| (state.region, state.term)),
        );
        let mut states = read_traces(directory);
        states.retain(|(_, _, state)| terms.contains(&(state.region, state.term)));
        for (id, is_after_physics, state) in states {
            leader = id;
            match is_after_physics {
                true => checker.record_end(state),
                false => cover_count += usize::from(checker.check_start(state).unwrap().has_cover),
            }
        }
        if kill_count >= MIN_KILL_COUNT && cover_count >= 2 {
            break;
        }
        assert!(
            kill_count < 5 * MIN_KILL_COUNT,
            "cover_count is {cover_count}"
        );
        drop(nodes.remove(leader as usize));
        nodes.insert(leader as usize, NodeProcess::spawn(directory, leader));
    }
}
