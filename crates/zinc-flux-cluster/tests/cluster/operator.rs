//! What an operator does with a test cluster.

use std::sync::Arc;

use bytes::Bytes;
use zinc_flux_cluster::control::{
    AuditRecord, ClusterStatus, ControlError, ControlRequest, ControlResponse, WorldPlan,
};
use zinc_flux_cluster::{Request, RequestError, Response};
use zinc_flux_ledger::audit::AuditVerdict;
use zinc_flux_ledger::world::{CellLayout, GridLayout, Topology, WorldDefinition};
use zinc_flux_ledger::{QuantityDefinition, RegionContents, RegionId, RegionState, TickRate};

use crate::harness::TestCluster;

pub const CELL_COUNT: u32 = 16;
pub const INITIAL_CELL_VALUE: u64 = 1_000_000;

/// Returns a row of `region_count` regions that tick at `tick_hz`.
pub fn build_plan(node_count: u32, region_count: u32, tick_hz: f64) -> Arc<WorldPlan> {
    build_sized_plan(node_count, region_count, tick_hz, CELL_COUNT)
}

/// Like [`build_plan`], with `cell_count` cells per region.
pub fn build_sized_plan(
    node_count: u32,
    region_count: u32,
    tick_hz: f64,
    cell_count: u32,
) -> Arc<WorldPlan> {
    let cells = CellLayout::Uniform {
        cell_count,
        cells_per_border: 2,
    };
    let grid = GridLayout {
        topology: Topology::Grid,
        column_count: region_count,
        row_count: 1,
        cells,
    };
    let (quantities, tick_rate) = (
        vec![QuantityDefinition::new("ore")],
        TickRate::from_hz(tick_hz).unwrap(),
    );
    let definition = WorldDefinition::generate("test", quantities, &grid, tick_rate).unwrap();
    Arc::new(WorldPlan {
        definition,
        node_count,
        initial_leaders: Vec::new(),
        input_checksum: 0,
    })
}

pub fn build_snapshots(plan: &WorldPlan) -> Vec<Bytes> {
    let states = plan.definition.iter_region_definitions().map(|definition| {
        let contents = RegionContents {
            columns: vec![vec![INITIAL_CELL_VALUE; definition.cell_count as usize]],
            ..RegionContents::default()
        };
        RegionState::new(&definition, contents)
    });
    states
        .map(|state| state.unwrap().encode_snapshot().into())
        .collect()
}

/// Starts `node_count` nodes and a world of `region_count` regions at 10 Hz.
pub fn start_world(node_count: u32, region_count: u32) -> TestCluster {
    start_configured_world(node_count, region_count, |_| {})
}

pub fn start_configured_world(
    node_count: u32,
    region_count: u32,
    configure_node: fn(&mut zinc_flux_cluster::CoreConfig),
) -> TestCluster {
    let mut cluster = TestCluster::new(node_count, configure_node);
    let plan = build_plan(node_count, region_count, 10.0);
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster
}

impl TestCluster {
    pub fn execute_control(
        &mut self,
        node: u32,
        request: ControlRequest,
    ) -> Result<ControlResponse, RequestError> {
        self.execute_request(node, Request::Control(request))
            .map(|response| match response {
                Response::Control(response) => response,
                other => panic!("expected a control response: {other:?}"),
            })
    }

    #[track_caller]
    pub fn expect_refusal(&mut self, node: u32, request: ControlRequest) -> ControlError {
        match self.execute_control(node, request) {
            Err(RequestError::Control(error)) => error,
            other => panic!("expected a refusal: {other:?}"),
        }
    }

    pub fn begin_world(&mut self, plan: &Arc<WorldPlan>) {
        self.wait_until(20, |cluster| {
            cluster
                .execute_control(0, ControlRequest::BeginWorld(plan.clone()))
                .is_ok()
        });
    }

    pub fn create_region(&mut self, region: u32, snapshot: &Bytes) {
        let request = ControlRequest::CreateRegion {
            region: RegionId(region),
            snapshot: snapshot.clone(),
        };
        self.wait_until(20, |cluster| {
            cluster.execute_control(0, request.clone()).is_ok()
        });
    }

    pub fn create_world(&mut self, plan: &Arc<WorldPlan>, snapshots: &[Bytes]) {
        self.begin_world(plan);
        for (region, snapshot) in (0..).zip(snapshots) {
            self.create_region(region, snapshot);
        }
        self.wait_until(10, |cluster| cluster.commit_times.len() == snapshots.len());
    }

    pub fn get_status(&mut self, node: u32) -> Arc<ClusterStatus> {
        match self.execute_control(node, ControlRequest::GetStatus) {
            Ok(ControlResponse::Status(status)) => status,
            other => panic!("expected a status: {other:?}"),
        }
    }

    pub fn list_blockers(&mut self, node: u32, request: ControlRequest) -> Vec<String> {
        match self.execute_control(node, request) {
            Ok(ControlResponse::Blockers(blockers)) => blockers,
            other => panic!("expected blockers: {other:?}"),
        }
    }

    #[track_caller]
    pub fn run_audit(&mut self, node: u32, retains_state: bool) -> AuditRecord {
        match self.execute_control(node, ControlRequest::Audit { retains_state }) {
            Ok(ControlResponse::Audit(record)) => record,
            other => panic!("expected an audit: {other:?}"),
        }
    }

    /// Waits until every region commits another tick.
    #[track_caller]
    pub fn wait_for_ticks(&mut self, timeout_s: u64) {
        let start_time = self.time;
        self.wait_until(timeout_s, |cluster| {
            cluster.commit_times.values().all(|&time| time > start_time)
        });
    }

    /// Asserts that every region ticks and that an audit through `node` balances.
    #[track_caller]
    pub fn assert_balanced(&mut self, node: u32) {
        self.wait_for_ticks(10);
        let result = self.run_audit(node, false).result;
        assert_eq!(result.verdict, AuditVerdict::Balanced, "{result:?}");
    }

    /// Waits until every group has a leader and three healthy replicas.
    #[track_caller]
    pub fn wait_for_full_replication(&mut self, node: u32, timeout_s: u64) {
        self.wait_until(timeout_s, |cluster| {
            let status = cluster.get_status(node);
            let mut groups = status
                .regions
                .iter()
                .map(|region| &region.group)
                .chain(status.shards.iter().map(|shard| &shard.group))
                .chain([&status.directory]);
            groups.all(|group| {
                group.leader.is_some()
                    && group.healthy_replica_count == 3
                    && group.replica_nodes.len() == 3
            })
        });
    }
}
