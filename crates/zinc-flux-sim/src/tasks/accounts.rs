//! Checks P8 with IDs that several regions try to create while their account travels.
//!
//! Invariant checked: of all commands that create one ID, at most one is applied. Every lookup and
//! refusal after that knows the account, and a lookup is no older than any earlier answer.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Buf;

use zinc_flux_cluster::{AccountLocation, RegionRequest, Request};
use zinc_flux_ledger::{AccountId, Command, CommandOutcome, Operation, Refusal, RegionId};

use super::account_client::RETRY_TIMEOUT;
use crate::FaultPath;
use crate::simulation::Simulation;

/// Above the IDs of a workload's players and probes.
pub(super) const FIRST_ACCOUNT: u64 = 3 << 62;
/// The entry that only the creating command can write.
const CREATION_KEY: &str = "created";
/// The entry that counts the account's carries.
const CARRY_COUNT_KEY: &str = "carry_count";
const MAX_CARRY_COUNT: usize = 6;
const MAX_ACCOUNT_INTERVAL_MS: u64 = 700;

/// The IDs that must be usable after the faults, whatever claims those have left behind.
const FINAL_ACCOUNT_COUNT: u64 = 4;

/// The clients of one ID, and what they have observed.
struct Contest {
    simulation: Simulation,
    account: AccountId,
    /// Once the creation is acknowledged, its region and the destination of each requested carry.
    path: RefCell<Vec<RegionId>>,
    /// The furthest observed position: twice the carry count, less 1 while in transit.
    position: Cell<usize>,
    is_finished: Cell<bool>,
}

/// Starts a contest for a new ID at random intervals until the load ends. Some also make the
/// registry read the regions again.
pub(super) async fn run_contests(simulation: Simulation) {
    let mut rng = simulation.fork_rng();
    for id in
        (FIRST_ACCOUNT..).take_while(|_| simulation.get_run_time() < simulation.plan.get_load_end())
    {
        let contest = Contest::new(&simulation, id);
        let spread_ms = [1, 5, 40, 400][rng.usize(..4)];
        for _ in 0..rng.usize(2..=4) {
            let delay = Duration::from_micros(rng.u64(..1000 * spread_ms));
            simulation.spawn_task(contest.clone().compete_after(delay));
        }
        simulation.spawn_task(contest.observe_account());
        if rng.u8(..6) == 0 {
            let (operator, is_rebuild) = (simulation.clone(), rng.u8(..4) > 0);
            let delay = Duration::from_micros(rng.u64(..2000 * spread_ms));
            simulation.spawn_task(async move {
                operator.sleep(delay).await;
                let request = Request::ScanRegistry { is_rebuild };
                if operator
                    .submit_request(operator.choose_node(), request)
                    .await
                    .is_ok()
                    && is_rebuild
                {
                    operator.mark_path(FaultPath::RegistryRebuilt);
                }
            });
        }
        simulation
            .sleep(Duration::from_millis(rng.u64(..MAX_ACCOUNT_INTERVAL_MS)))
            .await;
    }
}

/// Returns once each of the first IDs has been created or refused, and then found.
pub(super) async fn use_first_accounts(simulation: &Simulation) {
    let use_account = async |id| {
        let contest = Contest::new(simulation, id);
        let region = contest.simulation.choose_region(&mut simulation.fork_rng());
        let command = contest
            .simulation
            .build_command(vec![contest.build_creation(0)]);
        contest.simulation.execute_command(region, &command).await;
        while !matches!(
            simulation.locate_account(contest.account, None).await,
            Some(Some(_))
        ) {
            simulation.sleep(RETRY_TIMEOUT).await;
        }
    };
    futures::future::join_all(
        (FIRST_ACCOUNT..FIRST_ACCOUNT + FINAL_ACCOUNT_COUNT).map(use_account),
    )
    .await;
}

impl Contest {
    fn new(simulation: &Simulation, id: u64) -> Rc<Self> {
        Rc::new(Self {
            simulation: simulation.clone(),
            account: AccountId(id),
            path: RefCell::default(),
            position: Cell::new(0),
            is_finished: Cell::new(false),
        })
    }

    fn is_created(&self) -> bool {
        !self.path.borrow().is_empty()
    }

    fn is_active(&self) -> bool {
        !self.is_finished.get()
            && self.simulation.get_run_time() < self.simulation.plan.get_load_end()
    }

    fn record_error(&self, message: String) {
        (self.simulation).record_error(format!("account {}: {message}", self.account));
    }

    fn build_put(&self, key: &str, value: u64, expected_version: Option<u64>) -> Operation {
        Operation::Put {
            account: Some(self.account),
            key: key.to_owned(),
            value: value.to_be_bytes().to_vec().into(),
            expected_version,
        }
    }

    /// With any `expected_version` but 0 it is refused after the claim, which stays unused.
    fn build_creation(&self, expected_version: u64) -> Operation {
        self.build_put(CREATION_KEY, 0, Some(expected_version))
    }

    async fn compete_after(self: Rc<Self>, delay: Duration) {
        let (simulation, mut rng) = (&self.simulation, self.simulation.fork_rng());
        simulation.sleep(delay).await;
        let region = self.simulation.choose_region(&mut rng);
        let command = self.simulation.build_command(vec![self.build_creation(0)]);
        match rng.u8(..6) {
            0 => {
                let refused = self
                    .simulation
                    .build_command(vec![self.build_creation(u64::MAX)]);
                self.simulation.execute_command(region, &refused).await;
                simulation
                    .sleep(Duration::from_millis(rng.u64(..500)))
                    .await;
            }
            1 => {
                let request = RegionRequest::ClaimAccounts(vec![self.account]);
                drop(
                    simulation
                        .submit_region_request(simulation.choose_node(), region, request)
                        .await,
                );
                simulation
                    .sleep(Duration::from_millis(rng.u64(..500)))
                    .await;
            }
            // The host tries it in each tick. The retry below then learns the outcome.
            2 => {
                let index = simulation.get_cluster().find_host(region) as usize;
                simulation.get_cluster().update_process(index, |node, _| {
                    let hosts = node.process.iter_mut().map(|process| &mut process.host);
                    hosts.for_each(|host| host.tick_commands.push((region, command.clone())));
                });
                simulation
                    .sleep(Duration::from_millis(rng.u64(..700)))
                    .await;
            }
            _ => {}
        }
        self.try_creation(region, &command).await;
    }

    async fn try_creation(self: Rc<Self>, region: RegionId, command: &Command) {
        match self.simulation.execute_command(region, command).await {
            Some(CommandOutcome::Applied { .. }) if self.is_created() => {
                let first_region = self.path.borrow()[0];
                self.record_error(format!(
                    "created twice, in regions {first_region} and {region}"
                ));
            }
            Some(CommandOutcome::Applied { .. }) => {
                self.path.borrow_mut().push(region);
                self.carry_account().await;
                self.is_finished.set(true);
            }
            Some(CommandOutcome::Refused { refusal, .. }) => match refusal {
                Refusal::AccountMoved { .. } => {
                    self.simulation.mark_path(FaultPath::CreationRefused)
                }
                Refusal::VersionMismatch { .. } => {}
                refusal => self.record_error(format!("a creation was refused with: {refusal}")),
            },
            None => {}
        }
    }

    async fn carry_account(&self) {
        let (account, mut rng) = (self.account, self.simulation.fork_rng());
        for carry_count in 1..=rng.usize(..=MAX_CARRY_COUNT) {
            let region = self.path.borrow()[carry_count - 1];
            let other_regions: Vec<_> = (self
                .simulation
                .plan
                .list_regions()
                .filter(|&other| other != region))
            .collect();
            // Returns to an earlier region leave forwarding records in a circle.
            let previous_region = carry_count
                .checked_sub(2)
                .map(|index| self.path.borrow()[index]);
            let to_region = (previous_region.filter(|_| rng.bool()))
                .unwrap_or(other_regions[rng.usize(..other_regions.len())]);
            self.path.borrow_mut().push(to_region);
            loop {
                self.simulation.sleep_briefly(&mut rng).await;
                if !self.is_active() {
                    return;
                }
                let command = self.simulation.build_command(vec![
                    Operation::RequireAccount { account },
                    self.build_put(CARRY_COUNT_KEY, carry_count as u64, None),
                    Operation::Carry { account, to_region },
                ]);
                match self.simulation.execute_command(region, &command).await {
                    Some(CommandOutcome::Applied { .. }) => break,
                    Some(CommandOutcome::Refused {
                        refusal: Refusal::AccountNotFound { .. },
                        ..
                    }) => {
                        return self.record_error(format!("region {region} denied that it exists"));
                    }
                    Some(CommandOutcome::Refused { .. }) => {}
                    None => return,
                }
            }
            self.position
                .set(self.position.get().max(2 * carry_count - 1));
        }
        self.simulation.sleep(RETRY_TIMEOUT).await;
    }

    /// Looks the account up, and tries to create it again, until its last carry has passed.
    async fn observe_account(self: Rc<Self>) {
        let mut rng = self.simulation.fork_rng();
        while self.is_active() {
            let visited_region = rng.choice(self.path.borrow().iter().copied());
            let region = (visited_region.filter(|_| rng.u8(..4) > 0))
                .unwrap_or_else(|| self.simulation.choose_region(&mut rng));
            let contest = self.clone();
            if self.is_created() && rng.u8(..5) == 0 {
                let command = self.simulation.build_command(vec![self.build_creation(0)]);
                (self.simulation)
                    .spawn_task(async move { contest.try_creation(region, &command).await });
            } else {
                (self.simulation).spawn_task(contest.check_lookup(rng.bool().then_some(region)));
            }
            self.simulation.sleep_briefly(&mut rng).await;
            self.simulation.sleep_briefly(&mut rng).await;
        }
    }

    async fn check_lookup(self: Rc<Self>, region_hint: Option<RegionId>) {
        let (was_created, min_position) = (self.is_created(), self.position.get());
        let Some(location) = self
            .simulation
            .locate_account(self.account, region_hint)
            .await
            .filter(|_| was_created)
        else {
            return;
        };
        let Some(AccountLocation {
            region,
            in_transit_to,
            account,
        }) = location
        else {
            return self.record_error("a lookup denied that it exists".to_owned());
        };
        let entry = account.state.get(CARRY_COUNT_KEY);
        let carry_count = entry.map_or(0, |entry| entry.value.clone().get_u64() as usize);
        let path = self.path.borrow();
        let is_on_path = match in_transit_to {
            Some(to_region) => path
                .iter()
                .take(carry_count + 1)
                .rev()
                .take(2)
                .eq([&to_region, &region]),
            None => path.get(carry_count) == Some(&region),
        };
        let position = (2 * carry_count).saturating_sub(in_transit_to.is_some().into());
        if !is_on_path || position < min_position {
            self.record_error(format!(
                "a stale lookup returned region {region}, in_transit_to {in_transit_to:?} and position {position} after position {min_position} of path {path:?}"
            ));
        }
        self.position.set(self.position.get().max(position));
        self.simulation.mark_path(match in_transit_to {
            Some(_) => FaultPath::ParcelLocated,
            None => FaultPath::AccountLocated,
        });
    }
}
