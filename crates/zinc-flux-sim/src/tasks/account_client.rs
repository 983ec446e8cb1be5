//! The requests of the tasks that check accounts.

use std::time::Duration;

use fastrand::Rng;
use zinc_flux_cluster::{AccountLocation, Request, Response};
use zinc_flux_ledger::{AccountId, Command, CommandError, CommandOutcome, Operation, RegionId};

use super::keys::{create_command, send_until_answered};
use crate::FaultPath;
use crate::simulation::Simulation;

const MAX_REQUEST_INTERVAL_MS: u64 = 60;
pub(super) const RETRY_TIMEOUT: Duration = Duration::from_millis(400);

impl Simulation {
    pub(super) fn choose_region(&self, rng: &mut Rng) -> RegionId {
        RegionId(rng.u32(..self.plan.list_regions().count() as u32))
    }

    pub(super) async fn sleep_briefly(&self, rng: &mut Rng) {
        let delay = Duration::from_millis(rng.u64(..MAX_REQUEST_INTERVAL_MS));
        self.sleep(delay).await;
    }

    pub(super) fn build_command(&self, mut operations: Vec<Operation>) -> Command {
        let mut command = create_command(self, Duration::ZERO, operations.remove(0));
        command.operations.append(&mut operations);
        if command.key.0.is_multiple_of(3) {
            command = command.with_memo("memo");
        }
        command
    }

    /// Returns `None` if the command's key has expired.
    pub(super) async fn execute_command(
        &self,
        region: RegionId,
        command: &Command,
    ) -> Option<CommandOutcome> {
        loop {
            match send_until_answered(self, region, command, RETRY_TIMEOUT).await {
                Ok(reply) => return Some(reply.outcome),
                Err(CommandError::KeyExpired { .. }) => return None,
                Err(CommandError::AccountUnresolved { .. }) => {
                    self.mark_path(FaultPath::AccountUnresolved)
                }
                Err(_) => {}
            }
            self.sleep(Duration::from_millis(MAX_REQUEST_INTERVAL_MS))
                .await;
        }
    }

    /// Returns `None` if the lookup fails.
    pub(super) async fn locate_account(
        &self,
        account: AccountId,
        region_hint: Option<RegionId>,
    ) -> Option<Option<AccountLocation>> {
        let request = Request::LocateAccount {
            account,
            region_hint,
        };
        match self
            .submit_request(self.choose_node(), request)
            .await
            .ok()?
        {
            Response::AccountLocation(location) => Some(location),
            response => panic!("a lookup received {response:?}"),
        }
    }
}
