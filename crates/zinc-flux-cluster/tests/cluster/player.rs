//! What a player's client does with a test cluster.

use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::{
    NodeId, RegionRequest, RegionResponse, RegionStatus, Request, RequestError, Response, Tuning,
};
use zinc_flux_ledger::{
    AccountId, AccountLookup, Command, CommandKey, CommandReply, Location, Operation, RegionId,
};

use crate::harness::{ORE, TestCluster};
use crate::operator::{build_plan, build_snapshots};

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
    /// Starts a world with every optimization, in which node `i % node_count` leads region `i`.
    pub fn with_world(node_count: u32, region_count: u32, tick_hz: f64) -> Self {
        let mut cluster = Self::new(node_count, |config| {
            config.tuning = Tuning {
                field_checkpoint_interval_ms: 1000,
                delta_frames: true,
                lazy_follower_delay_ms: 50,
                fold_commands: true,
                rate_matching: true,
                ..Default::default()
            };
        });
        let mut plan = build_plan(node_count, region_count, tick_hz);
        Arc::make_mut(&mut plan).initial_leaders = (0..region_count)
            .map(|region| NodeId(region % node_count))
            .collect();
        cluster.create_world(&plan, &build_snapshots(&plan));
        cluster.run_for(Duration::from_secs(2));
        cluster
    }

    /// Returns the node that receives the player's requests: the last reachable one.
    pub fn get_gateway(&self) -> u32 {
        self.list_reachable_nodes().pop().unwrap()
    }

    #[track_caller]
    pub fn wait_for_leader(&mut self, region: RegionId) -> u32 {
        self.wait_for(|cluster| cluster.find_leader(region))
    }

    pub fn execute_region_request(
        &mut self,
        region: RegionId,
        request: RegionRequest,
    ) -> Result<RegionResponse, RequestError> {
        Ok(expect_variant!(
            self.execute_request(self.get_gateway(), Request::Region(region, request))?,
            Response::Region
        ))
    }

    /// Builds a command whose key is unique for the current time and `key_bits`.
    pub fn build_command(&self, key_bits: u128, operation: Operation) -> Command {
        let key = CommandKey::new(self.get_now().unix.as_millis() as u64, key_bits);
        Command {
            key,
            caller: "test".to_owned(),
            operations: vec![operation],
        }
    }

    pub fn execute_command(&mut self, region: RegionId, command: &Command) -> CommandReply {
        let response = self.execute_region_request(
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
            .execute_region_request(region, RegionRequest::ReadAccount(PLAYER))
            .unwrap();
        expect_variant!(
            expect_variant!(response, RegionResponse::Account),
            AccountLookup::Present
        )
        .balances[&ORE]
    }

    pub fn read_status(&mut self, region: RegionId) -> RegionStatus {
        expect_variant!(
            self.execute_region_request(region, RegionRequest::GetStatus)
                .unwrap(),
            RegionResponse::Status
        )
    }
}
