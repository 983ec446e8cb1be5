//! Checks the entries of accounts that are idle between their commands, so that nodes evict them.
//!
//! Invariant checked: each account has one client, which waits for every answer. Whatever a command or
//! a lookup reads of the account therefore equals that client's acknowledged writes.

use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use zinc_flux_ledger::{
    AccountId, ApplicationState, CommandOutcome, Operation, OperationOutput, Refusal, RegionId,
    StateEntry,
};

use super::accounts::FIRST_ACCOUNT;
use crate::FaultPath;
use crate::simulation::Simulation;

const FIRST_PROFILE_ACCOUNT: u64 = FIRST_ACCOUNT + (1 << 58);
const ACCOUNT_COUNT: u64 = 8;
const KEYS: [&str; 3] = ["map", "name", "quest"];
const MAX_IDLE_MS: u64 = 600;

struct Profile<'a> {
    simulation: &'a Simulation,
    account: AccountId,
    region: RegionId,
    entries: ApplicationState,
}

/// Runs until the load ends.
pub(crate) async fn run_profiles(simulation: &Simulation) {
    join_all((0..ACCOUNT_COUNT).map(async |index| {
        let rng = &mut simulation.fork_rng();
        let mut profile = Profile {
            simulation,
            account: AccountId(FIRST_PROFILE_ACCOUNT + index),
            // Several accounts share a region, and thus its pages and blobs.
            region: RegionId(rng.u32(..2)),
            entries: ApplicationState::new(),
        };
        profile.run_commands(rng).await
    }))
    .await;
}

impl Profile<'_> {
    /// Returns `None` if the outcome of a command is unknown or wrong.
    async fn run_commands(&mut self, rng: &mut Rng) -> Option<()> {
        let (simulation, account) = (self.simulation, Some(self.account));
        self.put_entry(KEYS[0], rng).await?;
        while simulation.get_run_time() < simulation.plan.get_load_end() {
            let idle_duration = Duration::from_millis(rng.u64(..MAX_IDLE_MS));
            simulation.sleep(idle_duration).await;
            let key = KEYS[rng.usize(..KEYS.len())];
            let expected_version = Some(self.entries.get(key).map_or(0, |entry| entry.version));
            match rng.u8(..8) {
                0..3 => self.put_entry(key, rng).await?,
                3 => {
                    let delete = Operation::Delete {
                        account,
                        key: key.to_owned(),
                        expected_version,
                    };
                    self.apply_operation(delete).await?;
                    self.entries.remove(key);
                }
                4 => {
                    let (account, to_region) = (self.account, simulation.choose_region(rng));
                    if to_region != self.region
                        && let Ok(_) = self
                            .execute_operation(Operation::Carry { account, to_region })
                            .await?
                    {
                        self.region = to_region;
                    }
                }
                5 => self.check_lookup().await,
                _ => {
                    let get = Operation::Get {
                        account,
                        key: key.to_owned(),
                        expected_version,
                    };
                    let outputs = self.apply_operation(get).await?;
                    if !matches!(&outputs[..], [OperationOutput::Read { entry, .. }]
                        if entry.as_ref() == self.entries.get(key))
                    {
                        return self.record_mismatch(&outputs);
                    }
                    simulation.mark_path(FaultPath::ProfileVerified);
                }
            }
        }
        self.check_lookup().await;
        Some(())
    }

    async fn put_entry(&mut self, key: &str, rng: &mut Rng) -> Option<()> {
        // A forwarding node repeats a request with a large value only after a query.
        let max_bytes = if rng.u8(..4) == 0 { 2000 } else { 200 };
        let mut value = vec![0; rng.usize(..max_bytes)];
        rng.fill(&mut value);
        let put = Operation::Put {
            account: Some(self.account),
            key: key.to_owned(),
            value: value.clone().into(),
            expected_version: Some(self.entries.get(key).map_or(0, |entry| entry.version)),
        };
        let outputs = self.apply_operation(put).await?;
        let [OperationOutput::Written { version, .. }] = outputs[..] else {
            return self.record_mismatch(&outputs);
        };
        let value = value.into();
        (self.entries).insert(key.to_owned(), StateEntry { version, value });
        Some(())
    }

    async fn check_lookup(&self) {
        let hint = Some(self.region);
        if let Some(location) = self.simulation.locate_account(self.account, hint).await
            && (location.as_ref()).is_none_or(|location| location.account.state != self.entries)
        {
            self.record_mismatch::<()>(&location);
        }
    }

    async fn apply_operation(&self, operation: Operation) -> Option<Vec<OperationOutput>> {
        match self.execute_operation(operation).await? {
            Ok(outputs) => Some(outputs),
            Err(refusal) => self.record_mismatch(&refusal),
        }
    }

    /// Repeats `operation` while the account is in transit.
    async fn execute_operation(
        &self,
        operation: Operation,
    ) -> Option<Result<Vec<OperationOutput>, Refusal>> {
        loop {
            let command = self.simulation.build_command(vec![operation.clone()]);
            match self
                .simulation
                .execute_command(self.region, &command)
                .await?
            {
                CommandOutcome::Applied { outputs } => return Some(Ok(outputs)),
                CommandOutcome::Refused {
                    refusal: Refusal::AccountMoved { to_region, .. },
                    ..
                } if to_region == self.region => {}
                CommandOutcome::Refused { refusal, .. } => return Some(Err(refusal)),
            }
            (self
                .simulation
                .sleep_briefly(&mut self.simulation.fork_rng()))
            .await;
        }
    }

    fn record_mismatch<T>(&self, answer: &impl std::fmt::Debug) -> Option<T> {
        self.simulation.record_error(format!(
            "account {} in region {} has the entries {:?}, but got {answer:?}",
            self.account, self.region, self.entries
        ));
        None
    }
}
