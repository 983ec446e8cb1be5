//! The phases of a run: creation, load with faults, healing, drain and the final cut.

mod random;
mod random_faults;
mod random_hosts;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, join_all};
use zinc_flux_cluster::Tuning;
use zinc_flux_ledger::RegionId;
use zinc_flux_storage::{FORMAT_VERSION, SimulatedFileSystem};
use zinc_flux_workload::file::FaultKind;
use zinc_flux_workload::{
    Checker, Conditions, FaultSchedule, Observation, Plan, StopMode, TickGenerator, Workload,
    WorkloadError,
};

use crate::cluster::{Cluster, PacketEditor};
use crate::node::{Environment, Node};
use crate::simulation::Simulation;
use crate::{Action, Coverage, FaultPath, Flood, SimulationOptions, tasks};

/// How far a key may be dated ahead of its leader's clock.
const MAX_CLOCK_LAG_MS: f64 = 60_000.0;
const MAX_LISTED_ERROR_COUNT: usize = 3;
/// Above this many nodes, logs are compacted earlier so that all disks fit in memory.
const MAX_NODE_COUNT_WITH_DEFAULT_LOG: u32 = 200;

/// Runs a workload in virtual time and passes on what hosts and clients observe.
pub fn simulate_workload(
    plan: Arc<Plan>,
    tuning: Tuning,
    record_observation: impl FnMut(Observation) + Send,
) {
    let mut options = SimulationOptions {
        tunings: vec![tuning],
        ..SimulationOptions::default()
    };
    if plan.workload.deployment.get_member_count() > MAX_NODE_COUNT_WITH_DEFAULT_LOG {
        (
            options.storage.wal_max_bytes,
            options.storage.snapshot_size_multiple,
        ) = (4 << 20, 2);
    }
    // A takeover and the commit of a remote host's record wait for jobs.
    options.has_small_jobs = plan.workload.deployment.storage_node_count.is_none();
    let restartable_nodes = FaultSchedule::new(plan.clone()).list_restartable_nodes();
    let cluster = start_cluster(plan, options, 0, false);
    for node in cluster.get_nodes() {
        // A node reads its log only when it starts.
        if !restartable_nodes.contains(&node.context.index) {
            node.disk.set_write_only();
        }
    }
    let main_task = async |simulation: Simulation| {
        if start_load(&simulation, tasks::create_world(&simulation).await) {
            let deadline = FaultSchedule::calculate_drain_deadline(&simulation.plan);
            futures::join!(
                tasks::inject_faults(&simulation, false),
                tasks::run_players(&simulation, deadline)
            );
            simulation.sleep_until(simulation.plan.get_load_end()).await;
            tasks::take_final_cut(&simulation, deadline).await;
        }
        stop_cluster(&mut simulation.get_cluster());
    };
    // On a thread of the pool, the executor takes part in each window instead of sleeping through it.
    rayon::scope(|_| Simulation::run_to_completion(cluster, record_observation, main_task));
}

/// A workload, with the actions and hardware settings that a workload file cannot express.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The world, its load and its faults.
    pub workload: Workload,
    /// The simulated hardware and hosts.
    pub options: SimulationOptions,
    /// Stopped nodes for [`Action::JoinNode`], whose IDs follow the workload's nodes.
    pub spare_node_count: u32,
    /// Actions during the world's creation, by time since the nodes started.
    pub creation_actions: Vec<(Duration, Action)>,
    /// Actions by time since the start of the load.
    pub actions: Vec<(Duration, Action)>,
    /// Whether accounts transfer, trade, teleport and close beside the workload.
    pub has_traders: bool,
    /// Whether clients write and read the entries of mostly idle accounts.
    pub has_profiles: bool,
    /// Whether regions and borders are added and removed beside those of the workload.
    pub changes_topology: bool,
    /// Commands beyond a region's capacity. See [`set_flood`](Self::set_flood).
    pub flood: Option<Flood>,
    /// The time since the start of the load at which an operator salvages the world, and then aborts.
    pub salvage_start: Option<Duration>,
    /// Whether an operator upgrades the nodes to a release with a later format, with rollbacks.
    pub has_upgrade: bool,
    /// Whether an archiver follows the history of accounts, and checks it against cuts.
    pub has_archiver: bool,
}

/// The result of a scenario.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The violated safety and liveness properties; empty if the run passed.
    pub failures: Vec<String>,
    /// The fault paths that ran.
    pub coverage: Coverage,
    /// A checksum of the time and contents of every packet, equal between replays.
    pub trace_checksum: u32,
}

impl Scenario {
    /// Returns a fault-free scenario: nine regions on five nodes, with players, for four seconds.
    pub fn new(seed: u64) -> Self {
        let mut workload = Workload::parse(include_str!("small_world.toml"), &[])
            .expect("small_world.toml is valid");
        workload.run.seed = seed;
        Self {
            workload,
            options: SimulationOptions {
                forwarding_probability: 0.3,
                export_period: 2,
                ..SimulationOptions::default()
            },
            spare_node_count: 0,
            creation_actions: Vec::new(),
            actions: Vec::new(),
            has_traders: false,
            has_profiles: false,
            changes_topology: false,
            flood: None,
            salvage_start: None,
            has_upgrade: false,
            has_archiver: false,
        }
    }

    /// Adds `flood`, and lowers the capacity of the nodes so that it overloads them.
    pub fn set_flood(&mut self, flood: Flood) {
        (self.flood, self.options.admission) = (Some(flood), Flood::ADMISSION);
    }

    /// Runs the scenario, and checks safety throughout and liveness after the faults stop.
    ///
    /// # Panics
    /// If an assertion in a node fails.
    pub fn run(self) -> Result<Outcome, WorkloadError> {
        self.run_with_editor(None)
    }

    pub(crate) fn run_with_editor(
        self,
        packet_editor: Option<PacketEditor>,
    ) -> Result<Outcome, WorkloadError> {
        let plan = Arc::new(Plan::new(self.workload.clone())?);
        let mut cluster = start_cluster(
            plan.clone(),
            self.options.clone(),
            self.spare_node_count,
            self.has_upgrade,
        );
        cluster.packet_editor = packet_editor;
        let mut checker = Checker::new(plan);
        let record_observation = |observation| checker.record(observation);
        let (coverage, trace_checksum) =
            Simulation::run_to_completion(cluster, record_observation, async move |simulation| {
                self.run_phases(&simulation).await;
                stop_cluster(&mut simulation.get_cluster())
            });
        let mut failures = list_failures(checker);
        let [refused_count, damaged_count] = [FaultPath::RecordRefused, FaultPath::RecordDamaged]
            .map(|path| coverage.get_count(path));
        if refused_count > damaged_count {
            failures.push(format!(
                "storage refused {refused_count} records, but hosts damaged {damaged_count}"
            ));
        }
        Ok(Outcome {
            failures,
            coverage,
            trace_checksum,
        })
    }

    /// Runs the scenario for `duration`, and then passes its cluster to `inspect_cluster`.
    pub(crate) fn run_prefix(
        self,
        prepare_cluster: impl FnOnce(&mut Cluster),
        duration: Duration,
        inspect_cluster: impl FnOnce(&mut Cluster) + 'static,
    ) {
        let plan = Arc::new(Plan::new(self.workload.clone()).expect("the workload is valid"));
        let mut cluster = start_cluster(
            plan,
            self.options.clone(),
            self.spare_node_count,
            self.has_upgrade,
        );
        prepare_cluster(&mut cluster);
        Simulation::run_to_completion(cluster, drop, async move |simulation| {
            simulation
                .run_with_timeout(duration, self.run_phases(&simulation))
                .await;
            inspect_cluster(&mut simulation.get_cluster());
        });
    }

    async fn run_phases(&self, simulation: &Simulation) {
        let (creation, ()) = futures::join!(
            tasks::create_world(simulation),
            perform_actions(simulation, &self.creation_actions)
        );
        if !start_load(simulation, creation) {
            return;
        }
        simulation.spawn_task(tasks::check_register(simulation.clone(), RegionId(0)));
        if let Some(checker) = self.options.cell_checker.clone() {
            simulation.spawn_task(tasks::read_cells(simulation.clone(), checker));
        }
        let (client, has_traders) = (simulation.clone(), self.has_traders);
        let has_profiles = self.has_profiles;
        let (changes_topology, flood) = (self.changes_topology, self.flood);
        let (players, all_replies) = async move {
            let trades = OptionFuture::from(has_traders.then(|| tasks::run_trades(&client)));
            let changes =
                OptionFuture::from(changes_topology.then(|| tasks::run_topology_changes(&client)));
            let flood = OptionFuture::from(flood.map(|flood| tasks::run_flood(&client, flood)));
            let profiles = OptionFuture::from(has_profiles.then(|| tasks::run_profiles(&client)));
            futures::join!(
                tasks::run_players(&client, Duration::MAX),
                trades,
                profiles,
                changes,
                flood
            )
        }
        .remote_handle();
        simulation.spawn_task(players);
        let archiver = self.has_archiver.then(Rc::<tasks::Archiver>::default);
        if let Some(archiver) = archiver.clone() {
            let client = simulation.clone();
            simulation.spawn_task(async move { archiver.run(&client).await });
        }
        if let Some(start) = self.salvage_start {
            simulation.spawn_task(tasks::run_salvage(simulation.clone(), start));
        }
        futures::join!(
            tasks::inject_faults(simulation, true),
            perform_actions(simulation, &self.actions),
            OptionFuture::from(self.has_upgrade.then(|| tasks::run_upgrade(simulation))),
            simulation.sleep_until(simulation.plan.get_load_end()),
        );
        simulation
            .get_cluster()
            .update_environment(correct_lagging_clocks);
        if self.has_upgrade {
            tasks::upgrade_all_nodes(simulation);
        }
        tasks::check_liveness(simulation, self.allows_recovery()).await;
        if self.has_upgrade {
            tasks::complete_upgrade(simulation).await;
        }
        let drain_timeout = get_drain_timeout(&simulation.plan);
        if simulation
            .run_with_timeout(drain_timeout, all_replies)
            .await
            .is_none()
        {
            simulation.record_error(format!(
                "commands are unanswered {drain_timeout:?} after healing"
            ));
        }
        tasks::take_final_cut(simulation, simulation.get_run_time() + drain_timeout).await;
        if let Some(archiver) = archiver {
            archiver.finish(simulation).await;
        }
    }

    /// Whether one fault destroys replicas and another stops a node, which may block a group.
    fn allows_recovery(&self) -> bool {
        use FaultKind::*;
        let count_faults = |predicate: fn(&FaultKind) -> bool| {
            self.workload
                .faults
                .iter()
                .filter(|fault| predicate(&fault.kind))
                .count()
        };
        let duplicate_count = self
            .actions
            .iter()
            .filter(|(_, action)| matches!(action, Action::DuplicateNode(..)))
            .count();
        // An old disk lacks the replicas that were created after it was copied.
        let destructive_count = duplicate_count
            + count_faults(|kind| {
                matches!(
                    kind,
                    MachineLoss {} | DiskWipe { .. } | DiskCorruption { .. } | DiskRollback { .. }
                )
            });
        let restart_count = count_faults(|kind| {
            matches!(
                kind,
                ProcessKill { .. } | PowerLoss { .. } | RollingRestart { .. } | DiskFull { .. }
            )
        });
        let restart_count =
            restart_count + self.creation_actions.len() + usize::from(self.has_upgrade);
        destructive_count > 0 && destructive_count + restart_count > 1
    }
}

fn get_drain_timeout(plan: &Plan) -> Duration {
    Duration::from_secs_f64(plan.workload.run.drain_timeout_s)
}

async fn perform_actions(simulation: &Simulation, actions: &[(Duration, Action)]) {
    join_all(
        actions
            .iter()
            .map(|(delay, action)| action.perform_after(simulation, *delay)),
    )
    .await;
}

fn start_cluster(
    plan: Arc<Plan>,
    options: SimulationOptions,
    spare_node_count: u32,
    has_upgrade: bool,
) -> Cluster {
    let process_count = plan.workload.deployment.get_process_count();
    let mut cluster = Cluster::new(Environment {
        generator: TickGenerator::new(plan.clone()),
        plan,
        options,
        conditions: Conditions::default(),
        duplicated_nodes: Vec::new(),
        unrefused_finalization_count: 0,
        load_start: None,
    });
    for index in 0..process_count + spare_node_count {
        cluster.add_process(index, SimulatedFileSystem::new());
    }
    if has_upgrade {
        cluster.update_processes(|node, _| node.context.max_format_version = FORMAT_VERSION);
    }
    (0..process_count as usize)
        .for_each(|index| cluster.update_process(index, Node::start_process));
    cluster
}

/// Starts ticks and audits if the world's `creation` succeeded, and returns whether it did.
fn start_load(simulation: &Simulation, creation: Result<(), String>) -> bool {
    if let Err(message) = creation {
        simulation.record_error(message);
        return false;
    }
    let time = simulation.get_cluster().time;
    tracing::info!(?time, "the load starts");
    simulation
        .get_cluster()
        .update_environment(|environment| environment.load_start = Some(time));
    simulation.spawn_task(tasks::run_periodic_audits(simulation.clone()));
    true
}

/// Corrects the wall clocks only if one is so far behind that its node refuses every new key.
fn correct_lagging_clocks(environment: &mut Environment) {
    let mut nodes = 0..environment.get_deployment().get_process_count();
    if nodes.any(|node| environment.conditions.get_wall_clock_step_ms(node) <= -MAX_CLOCK_LAG_MS) {
        environment.conditions = Conditions::default();
    }
}

/// Returns the coverage and the trace checksum.
fn stop_cluster(cluster: &mut Cluster) -> (Coverage, u32) {
    cluster.update_processes(|node, environment| node.stop_process(environment, StopMode::Kill));
    let (mut coverage, mut trace_hasher) = (cluster.coverage.clone(), crc32fast::Hasher::new());
    for node in cluster.get_processes() {
        coverage.merge(&node.context.coverage);
        trace_hasher.combine(&node.context.trace_hasher);
    }
    (coverage, trace_hasher.finalize())
}

fn list_failures(checker: Checker) -> Vec<String> {
    let mut failures = checker.get_errors().to_vec();
    let correctness = checker.finish();
    let fields = correctness
        .list_fields()
        .into_iter()
        .filter(|&(_, value)| value > 0);
    failures.truncate(MAX_LISTED_ERROR_COUNT);
    failures.extend(fields.map(|(name, value)| format!("{name} is {value}")));
    failures.extend(correctness.findings);
    failures
}
