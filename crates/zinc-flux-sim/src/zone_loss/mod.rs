//! Schedules in which one of three zones is lost, during a move and beside slow machines.
//!
//! Invariant checked: besides everything that a [`Scenario`] checks, no group needs an operator.

mod task;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use fastrand::Rng;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::NodeId;
use zinc_flux_workload::{StopMode, Workload};

use crate::{Action, Outcome, Scenario};

const ZONE_COUNT: u32 = 3;
const MAX_OUTAGE: Duration = Duration::from_millis(500);
/// A move to three other nodes has fewer steps.
const MAX_STEP_COUNT: u32 = 45;

/// The loss of a zone, at one step of a move.
#[derive(Clone, Debug)]
pub struct ZoneLoss {
    /// The index of the rack.
    pub zone: u32,
    /// Whether the peers see closed connections, or only silence.
    pub stop_mode: StopMode,
    /// The region that moves, and its nodes, leader first.
    pub region_move: (RegionId, Vec<NodeId>),
    /// The zone is lost after this many steps of the move, or at its end. In a step, one replica
    /// appends or applies a configuration, or enters a term.
    pub step_count: u32,
    /// Whether the zone returns once every group has three replicas without it.
    pub returns: bool,
    /// The longest time for which a group may stop serving.
    pub max_outage: Duration,
    measurement: Arc<Mutex<ZoneLossMeasurement>>,
}

/// What a [`ZoneLoss`] hit, and how long the cluster took.
#[derive(Clone, Copy, Debug, Default)]
pub struct ZoneLossMeasurement {
    /// Whether a replica had a joint configuration in its log at the loss.
    pub hit_joint_configuration: bool,
    /// Whether the move had ended before `step_count` steps.
    pub has_move_ended: bool,
    /// The longest time for which a group had no serving leader with a quorum.
    pub max_outage: Duration,
    /// The time from the loss until every group had three healthy replicas.
    pub replication_time: Duration,
    /// The time from the return of the zone until every group spanned three zones.
    pub spread_time: Duration,
}

/// A scenario and its zone loss.
#[derive(Clone, Debug)]
pub struct ZoneLossSchedule {
    /// The world, its load and its slow machines.
    pub scenario: Scenario,
    /// When the move is requested, since the start of the load.
    pub move_time: Duration,
    /// The loss.
    pub loss: ZoneLoss,
}

fn choose_value<T: Copy>(rng: &mut Rng, values: &[T]) -> T {
    values[rng.usize(..values.len())]
}

/// Returns one node of each zone, in random order.
fn draw_nodes(rng: &mut Rng, nodes_per_zone: u32) -> Vec<NodeId> {
    let nodes = (0..ZONE_COUNT).map(|zone| zone * nodes_per_zone + rng.u32(..nodes_per_zone));
    let mut nodes = Vec::from_iter(nodes.map(NodeId));
    rng.shuffle(&mut nodes);
    nodes
}

/// Returns up to two faults that slow a node for the whole load.
fn draw_slow_nodes(rng: &mut Rng, node_count: u32, duration_s: u32) -> String {
    let faults = (0..rng.u8(..3)).map(|_| {
        let kind = choose_value(
            rng,
            &[
                "kind='cpu_steal', percent=50",
                "kind='disk_latency', added_sync_latency_ms=20",
            ],
        );
        let node = rng.u32(..node_count);
        format!(
            "{{at_s=0.5, {kind}, node_index={node}, duration_s={}}}",
            duration_s - 1
        )
    });
    format!("faults=[{}]", Vec::from_iter(faults).join(","))
}

impl ZoneLossSchedule {
    /// Returns a random schedule on 6 to 24 nodes. From 18 nodes, packing moves regions too.
    pub fn generate(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed).fork();
        let (machines_per_zone, nodes_per_machine) =
            choose_value(rng, &[(2, 1), (2, 1), (3, 1), (2, 2), (6, 1), (4, 2)]);
        let nodes_per_zone = machines_per_zone * nodes_per_machine;
        let node_count = ZONE_COUNT * nodes_per_zone;
        let move_time = Duration::from_secs_f64(1.0 + 8.0 * rng.f64());
        // The load covers the replacement of the zone's replicas.
        let duration_s = move_time.as_secs() as u32 + 15;
        let overrides = [
            format!("run.seed={seed}"),
            format!("run.duration_s={duration_s}"),
            "run.audit_interval_s=2".to_owned(),
            format!("deployment.node_count={node_count}"),
            format!("deployment.nodes_per_machine={nodes_per_machine}"),
            format!("deployment.machines_per_rack={machines_per_zone}"),
            format!(
                "deployment.round_trip_ms={}",
                choose_value(rng, &[0.5, 2.0, 5.0])
            ),
            format!("world.column_count={}", (node_count / 3).max(3)),
            draw_slow_nodes(rng, node_count, duration_s),
        ];
        let mut scenario = Scenario::new(seed);
        scenario.workload =
            Workload::parse(include_str!("../scenario/small_world.toml"), &overrides)
                .expect("the overrides are valid");
        scenario.options.sync_latency = Duration::from_micros(choose_value(rng, &[100, 500, 3000]));
        (scenario.has_traders, scenario.changes_topology) = (rng.bool(), rng.u8(..4) == 0);
        // Other moves end or begin around the loss.
        for region in 1..rng.u32(1..6) {
            let time =
                move_time + Duration::from_millis(rng.u64(..400)) - Duration::from_millis(200);
            let action = Action::MoveRegion(RegionId(region), draw_nodes(rng, nodes_per_zone));
            scenario.actions.push((time, action));
        }
        let loss = ZoneLoss {
            zone: rng.u32(..ZONE_COUNT),
            stop_mode: choose_value(
                rng,
                &[StopMode::PowerLoss, StopMode::PowerLoss, StopMode::Kill],
            ),
            region_move: (RegionId(0), draw_nodes(rng, nodes_per_zone)),
            step_count: rng.u32(..MAX_STEP_COUNT),
            returns: rng.bool(),
            max_outage: MAX_OUTAGE,
            measurement: Arc::default(),
        };
        Self {
            scenario,
            move_time,
            loss,
        }
    }

    /// Runs the schedule. A missed limit of the measurement is among the outcome's failures.
    ///
    /// # Panics
    /// If the workload is invalid, or an assertion in a node fails.
    pub fn run(mut self) -> (Outcome, ZoneLossMeasurement) {
        let measurement = Arc::<Mutex<_>>::default();
        self.loss.measurement = measurement.clone();
        (self.scenario.actions).push((self.move_time, Action::LoseZone(self.loss)));
        let outcome = self.scenario.run().expect("the workload is valid");
        let measurement = *measurement.lock().expect("the simulation has not panicked");
        (outcome, measurement)
    }
}
