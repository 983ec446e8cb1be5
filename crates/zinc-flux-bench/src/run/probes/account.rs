//! Accounts that are carried around three regions, looked up, and credited elsewhere.
//!
//! Invariant: a lookup starts after the account's last command was answered, so it has one correct
//! value and location. An account whose state becomes unknown is abandoned.

use std::time::Duration;

use futures_util::future::try_join_all;
use tokio::time::{sleep, timeout};
use zinc_flux::{AccountId, RegionId};
use zinc_flux_client::api::{Location, Operation};
use zinc_flux_workload::history::{
    AccountSighting, FIRST_PROBE_ACCOUNT, ProbeObservation, ReplyOutcome,
};

use super::prober::{Prober, build_command, build_put, classify_read, decode_counter};
use crate::run::submission::classify_reply;

const STATE_KEY: &str = "counter";
const HOPS_PER_ACCOUNT: usize = 12;
const LAP_INTERVAL: Duration = Duration::from_millis(300);
const ARRIVAL_POLL_INTERVAL: Duration = Duration::from_millis(10);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

pub struct AccountProbe<'a> {
    prober: &'a Prober<'a>,
    /// Three regions that border each other.
    route: [RegionId; 3],
    /// A region that has never held a carried account, and so has no record of its departure.
    other_region: RegionId,
    last_account: u64,
}

impl<'a> AccountProbe<'a> {
    pub fn new(prober: &'a Prober<'a>, first: RegionId) -> Self {
        let plan = &prober.state.plan;
        let neighbors = plan.world.get_neighbor_lists();
        let second = neighbors[first.0 as usize][0];
        let third = (neighbors[first.0 as usize].iter())
            .find(|region| neighbors[second.0 as usize].contains(region))
            .expect("each border of a hexagonal torus is part of a triangle");
        let route = [first, second, *third];
        let other_regions = plan.list_regions().filter(|region| !route.contains(region));
        Self {
            prober,
            route,
            other_region: other_regions.last().expect("a torus has nine regions"),
            last_account: FIRST_PROBE_ACCOUNT.0,
        }
    }

    /// Returns only on an error.
    pub async fn run_steps(&mut self) -> anyhow::Result<()> {
        loop {
            self.last_account += 2;
            self.race_creations(self.last_account - 1).await?;
            self.carry_account(self.last_account).await?;
            sleep(LAP_INTERVAL).await;
        }
    }

    async fn execute_operations(
        &self,
        region: RegionId,
        operations: Vec<Operation>,
    ) -> anyhow::Result<ReplyOutcome> {
        let reply = self
            .prober
            .submit_command(&build_command(region, operations))
            .await?;
        Ok(classify_reply(&reply))
    }

    /// Credits one unit, which creates the account unless it exists, and takes it out again.
    async fn credit_account(&self, region: RegionId, account: u64) -> anyhow::Result<bool> {
        let quantity = &self.prober.state.plan.world.quantities[0].name;
        let operations = vec![
            Operation::Source {
                to: Location::Account(account.into()),
                quantity: quantity.clone(),
                amount: 1.into(),
                reason: "probe".into(),
            },
            Operation::Sink {
                from: Location::Account(account.into()),
                quantity: quantity.clone(),
                amount: 1.into(),
                reason: "probe".into(),
            },
        ];
        Ok(self.execute_operations(region, operations).await? == ReplyOutcome::Applied)
    }

    fn record_holders(&self, account: u64, regions: impl IntoIterator<Item = RegionId>) {
        self.prober.record_probe(ProbeObservation::Creation {
            account: AccountId(account),
            regions: regions.into_iter().collect(),
        });
    }

    async fn race_creations(&self, account: u64) -> anyhow::Result<()> {
        let credits = [self.route[0], self.route[1], self.other_region].map(async |region| {
            anyhow::Ok(
                self.credit_account(region, account)
                    .await?
                    .then_some(region),
            )
        });
        self.record_holders(account, try_join_all(credits).await?.into_iter().flatten());
        Ok(())
    }

    async fn carry_account(&self, account: u64) -> anyhow::Result<()> {
        let mut expected = AccountSighting {
            region: self.route[0],
            sender: None,
            value: 0,
        };
        if !self.credit_account(expected.region, account).await? {
            return Ok(());
        }
        for &destination in self.route.iter().cycle().skip(1).take(HOPS_PER_ACCOUNT) {
            let put = build_put(Some(account), STATE_KEY, expected.value + 1);
            if !self.apply_operation(account, &mut expected, put).await? {
                return Ok(());
            }
            (expected.value, expected.sender) = (expected.value + 1, None);
            let carry = Operation::Carry {
                account: account.into(),
                to_region: destination.0,
            };
            if !self.apply_operation(account, &mut expected, carry).await? {
                return Ok(());
            }
            (expected.sender, expected.region) = (Some(expected.region), destination);
            // Within a lap, the account outruns the acknowledgements of its earlier parcels.
            if destination == self.route[0] {
                sleep(LAP_INTERVAL).await;
            }
        }
        let duplicate_region = self
            .credit_account(self.other_region, account)
            .await?
            .then_some(self.other_region);
        self.record_holders(
            account,
            duplicate_region.into_iter().chain([expected.region]),
        );
        Ok(())
    }

    /// Looks the account up and tries `operation`, until the account has arrived. Returns whether
    /// the operation is known to be applied.
    async fn apply_operation(
        &self,
        account: u64,
        expected: &mut AccountSighting,
        operation: Operation,
    ) -> anyhow::Result<bool> {
        let precondition = Operation::RequireAccount {
            account: account.into(),
        };
        loop {
            self.look_up_account(account, expected).await?;
            let operations = vec![precondition.clone(), operation.clone()];
            match self.execute_operations(expected.region, operations).await? {
                ReplyOutcome::Refused => sleep(ARRIVAL_POLL_INTERVAL).await,
                outcome => return Ok(outcome == ReplyOutcome::Applied),
            }
        }
    }

    /// Makes one attempt at a random node, with a random hint or none.
    async fn look_up_account(
        &self,
        account: u64,
        expected: &mut AccountSighting,
    ) -> anyhow::Result<()> {
        let client = self.prober.get_node_client(self.prober.choose_node())?;
        let hint = (self.route.get(fastrand::usize(..2 * self.route.len()))).map(|region| region.0);
        let Ok(result) = timeout(LOOKUP_TIMEOUT, client.locate_account(account, hint)).await else {
            return Ok(());
        };
        let Some(found) = classify_read(result)? else {
            return Ok(());
        };
        let result = found.map(|found| {
            anyhow::Ok(AccountSighting {
                region: RegionId(found.in_transit_to.unwrap_or(found.region)),
                sender: found.in_transit_to.map(|_| RegionId(found.region)),
                value: decode_counter(found.state.get(STATE_KEY))?,
            })
        });
        let result = result.transpose()?;
        self.prober.record_probe(ProbeObservation::Lookup {
            account: AccountId(account),
            expected: *expected,
            result,
        });
        if result.is_some_and(|sighting| sighting.sender.is_none()) {
            expected.sender = None;
        }
        Ok(())
    }
}
