//! A row of small regions that hold ore, and the requests that tests make of it.

use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::control::{ControlRequest, ControlResponse, WorldPlan};
use zinc_flux_cluster::{
    NodeId, RegionRequest, RegionResponse, RegionStatus, Request, RequestError, Response,
};
use zinc_flux_ledger::audit::{AuditResult, AuditVerdict};
use zinc_flux_ledger::world::{CellLayout, GridLayout, Topology, WorldDefinition};
use zinc_flux_ledger::{
    AccountId, AccountLookup, Command, CommandKey, CommandReply, Location, Operation,
    QuantityDefinition, QuantityId, RegionContents, RegionId, RegionState, TickRate,
};

use crate::cluster::TestCluster;

pub const ORE: QuantityId = QuantityId(0);
pub const INITIAL_CELL_VALUE: u64 = 1_000_000;
pub const PLAYER: AccountId = AccountId(42);
pub const REGION_0: RegionId = RegionId(0);
pub const REGION_1: RegionId = RegionId(1);

/// Returns the value inside the tuple variant `$variant`, and panics on any other.
macro_rules! expect_variant {
    ($value:expr, $variant:path) => {
        match $value {
            $variant(inner) => inner,
            other => panic!("expected {}, got {other:?}", stringify!($variant)),
        }
    };
}
pub(crate) use expect_variant;

/// Moves `amount` units from interior cell 9, which physics leaves alone, to [`PLAYER`].
pub fn mine_ore(amount: u64) -> Operation {
    Operation::Move {
        from: Location::Cell(9),
        to: Location::Account(PLAYER),
        quantity: ORE,
        amount,
    }
}

impl TestCluster {
    /// Starts a running world in which node `i % node_count` leads region `i`.
    pub fn with_world(node_count: u32, region_count: u32, tick_hz: f64) -> Self {
        let cells = CellLayout::Rectangle {
            width: 4,
            height: 4,
        };
        let grid = GridLayout {
            topology: Topology::Grid,
            column_count: region_count,
            row_count: 1,
            cells,
        };
        let quantities = vec![QuantityDefinition::new("ore")];
        let tick_rate = TickRate::from_hz(tick_hz).unwrap();
        let plan = Arc::new(WorldPlan {
            definition: WorldDefinition::generate("row", quantities, &grid, tick_rate).unwrap(),
            node_count,
            initial_leaders: (0..region_count)
                .map(|region| NodeId(region % node_count))
                .collect(),
            input_checksum: 0,
        });
        let mut cluster = Self::new(node_count);
        cluster.wait_until(|cluster| {
            cluster
                .ask_control(ControlRequest::BeginWorld(plan.clone()))
                .is_ok()
        });
        for definition in plan.definition.iter_region_definitions() {
            let contents = RegionContents {
                columns: vec![vec![INITIAL_CELL_VALUE; 16]],
                ..Default::default()
            };
            let snapshot = RegionState::new(&definition, contents)
                .unwrap()
                .encode_snapshot()
                .into();
            let request = ControlRequest::CreateRegion {
                region: definition.id,
                snapshot,
            };
            cluster.wait_until(|cluster| cluster.ask_control(request.clone()).is_ok());
        }
        for region in (0..region_count).map(RegionId) {
            cluster.wait_for_leader(region);
        }
        cluster.run_for(Duration::from_secs(2));
        cluster
    }

    pub fn ask_control(
        &mut self,
        request: ControlRequest,
    ) -> Result<ControlResponse, RequestError> {
        Ok(expect_variant!(
            self.run_request(self.get_gateway(), Request::Control(request))?,
            Response::Control
        ))
    }

    pub fn ask_region(
        &mut self,
        region: RegionId,
        request: RegionRequest,
    ) -> Result<RegionResponse, RequestError> {
        Ok(expect_variant!(
            self.run_request(self.get_gateway(), Request::Region(region, request))?,
            Response::Region
        ))
    }

    /// Builds a command whose key is unique for the current time and `key_bits`.
    pub fn build_command(&self, key_bits: u128, operation: Operation) -> Command {
        let key = CommandKey::new(self.now.unix.as_millis() as u64, key_bits);
        Command {
            key,
            caller: "test".to_owned(),
            operations: vec![operation],
        }
    }

    pub fn execute_command(&mut self, region: RegionId, command: &Command) -> CommandReply {
        let response = self.ask_region(
            region,
            RegionRequest::ExecuteCommands(vec![command.clone()]),
        );
        expect_variant!(response.unwrap(), RegionResponse::Commands)
            .remove(0)
            .unwrap()
    }

    pub fn execute_operation(&mut self, region: RegionId, operation: Operation) -> CommandReply {
        self.execute_command(region, &self.build_command(0, operation))
    }

    pub fn read_player_balance(&mut self, region: RegionId) -> u64 {
        let response = self
            .ask_region(region, RegionRequest::ReadAccount(PLAYER))
            .unwrap();
        expect_variant!(
            expect_variant!(response, RegionResponse::Account),
            AccountLookup::Present
        )
        .balances[&ORE]
    }

    pub fn read_status(&mut self, region: RegionId) -> RegionStatus {
        expect_variant!(
            self.ask_region(region, RegionRequest::GetStatus).unwrap(),
            RegionResponse::Status
        )
    }

    pub fn run_audit(&mut self) -> AuditResult {
        let response = self.ask_control(ControlRequest::Audit {
            retains_state: false,
        });
        expect_variant!(response.unwrap(), ControlResponse::Audit).result
    }

    #[track_caller]
    pub fn assert_balanced(&mut self) {
        let result = self.run_audit();
        assert_eq!(result.verdict, AuditVerdict::Balanced, "{result:?}");
    }
}
