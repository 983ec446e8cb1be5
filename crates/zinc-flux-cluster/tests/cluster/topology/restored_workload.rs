//! One random workload that continues through a chain of restores.
//!
//! Every expected value comes from the clients' model. An audit alone would balance after the loss of
//! a whole region, because the region's initial total disappears with it.

use std::collections::BTreeMap;

use fastrand::Rng;
use zinc_flux_ledger::{
    AcceptedTerms, AssetSelection, Assets, Command, CommandKey, Location, OfferId, OfferTerms,
    OperationOutput,
};

use super::placements::start_world_with_separate_directory;
use super::*;

const SEED_COUNT: u64 = 12;
const RESTORE_COUNT: usize = 2;
const ACCOUNT_COUNT: u64 = 8;
/// Exceeds the sum of all debits of one account.
const INITIAL_BALANCE: u64 = 10_000;
const REASON: &str = "workload";

/// The state that the clients' acknowledged requests imply.
#[derive(Clone)]
struct Model {
    /// The first two are never removed.
    regions: Vec<RegionId>,
    next_region_id: u32,
    /// The region and the balance of each account.
    accounts: BTreeMap<AccountId, (RegionId, u64)>,
    /// The recipient and the acceptance of each open offer.
    open_offers: Vec<(AccountId, Operation)>,
    source_total: u128,
    sink_total: u128,
}

struct Workload {
    cluster: TestCluster,
    model: Model,
    random: Rng,
    /// The command that got each version of an entry, also in discarded histories.
    version_keys: BTreeMap<(String, u64), CommandKey>,
}

fn build_put(account: Option<AccountId>, key: String) -> Operation {
    Operation::Put {
        account,
        key,
        value: Bytes::new(),
        expected_version: None,
    }
}

impl Model {
    fn get_balance_mut(&mut self, account: AccountId) -> &mut u64 {
        &mut self.accounts.get_mut(&account).unwrap().1
    }

    /// Returns a random operation of `account` that cannot be refused, and applies it to the model.
    fn draw_operation(&mut self, random: &mut Rng, account: AccountId) -> Operation {
        let (region, location) = (self.accounts[&account].0, Location::Account(account));
        let to_account = AccountId((account.0 + random.u64(1..ACCOUNT_COUNT)) % ACCOUNT_COUNT);
        let amount = random.u64(1..100);
        let assets = AssetSelection::from_amount(ORE, amount);
        match random.u8(..8) {
            0 => {
                *self.get_balance_mut(account) += amount;
                self.source_total += u128::from(amount);
                Operation::Source {
                    to: location,
                    quantity: ORE,
                    amount,
                    reason: REASON.to_owned(),
                }
            }
            1 => {
                *self.get_balance_mut(account) -= amount;
                self.sink_total += u128::from(amount);
                Operation::Sink {
                    from: location,
                    quantity: ORE,
                    amount,
                    reason: REASON.to_owned(),
                }
            }
            2 => {
                *self.get_balance_mut(account) -= amount;
                *self.get_balance_mut(to_account) += amount;
                Operation::Transfer {
                    account,
                    to_account,
                    assets,
                }
            }
            3 => {
                let (offer, price) = (OfferId(random.u64(..)), random.u64(1..100));
                *self.get_balance_mut(account) += price;
                *self.get_balance_mut(account) -= amount;
                *self.get_balance_mut(to_account) += amount;
                *self.get_balance_mut(to_account) -= price;
                let acceptance = Operation::AcceptOffer {
                    account: to_account,
                    from_account: account,
                    offer,
                    terms: Box::new(AcceptedTerms {
                        give: Assets::from_amount(ORE, amount),
                        take: AssetSelection::from_amount(ORE, price),
                    }),
                };
                self.open_offers.push((to_account, acceptance));
                Operation::Offer {
                    account,
                    offer,
                    to_account,
                    terms: Box::new(OfferTerms {
                        give: assets,
                        take: AssetSelection::from_amount(ORE, price),
                        timeout_s: 600,
                    }),
                }
            }
            4..=6 => {
                let other_regions = Vec::from_iter(self.regions.iter().filter(|&&id| id != region));
                let to_region = *random.choice(other_regions).unwrap();
                self.accounts.get_mut(&account).unwrap().0 = to_region;
                Operation::Carry { account, to_region }
            }
            _ => build_put(Some(account), format!("account-{account}")),
        }
    }
}

impl Workload {
    fn start(seed: u64) -> Self {
        let mut cluster = start_world_with_separate_directory();
        let mut accounts = BTreeMap::new();
        for account in (0..ACCOUNT_COUNT).map(AccountId) {
            let region = BORDER[account.0 as usize % 2];
            let creation = Operation::Move {
                from: Location::Cell(9),
                to: Location::Account(account),
                quantity: ORE,
                amount: INITIAL_BALANCE,
            };
            assert_eq!(cluster.execute_batch(region, vec![creation]), [Ok(None)]);
            accounts.insert(account, (region, INITIAL_BALANCE));
        }
        Self {
            cluster,
            model: Model {
                regions: BORDER.to_vec(),
                next_region_id: DUNGEON.0,
                accounts,
                open_offers: Vec::new(),
                source_total: 0,
                sink_total: 0,
            },
            random: Rng::with_seed(seed),
            version_keys: BTreeMap::new(),
        }
    }

    /// Returns one command per account and per region. Their order does not affect the result.
    fn draw_commands(&mut self) -> Vec<(RegionId, Command)> {
        let regions = self.model.regions.iter();
        let mut operations =
            Vec::from_iter(regions.map(|&id| (id, build_put(None, format!("region-{id}")))));
        for (account, (region, _)) in self.model.accounts.clone() {
            operations.push((region, self.model.draw_operation(&mut self.random, account)));
        }
        self.random.shuffle(&mut operations);
        let commands = operations.into_iter().map(|(region, operation)| {
            let key_bits = self.random.u64(..).into();
            (region, self.cluster.build_command(key_bits, operation))
        });
        commands.collect()
    }

    /// Asserts that `commands` are applied with unused versions. Returns the number of duplicates.
    fn execute_commands(&mut self, commands: &[(RegionId, Command)]) -> usize {
        let mut duplicate_count = 0;
        for (region, command) in commands {
            let reply = self.cluster.execute_command(*region, command);
            duplicate_count += usize::from(reply.is_duplicate);
            let CommandOutcome::Applied { outputs } = &reply.outcome else {
                panic!("region {region} answered {command:?} with {reply:?}");
            };
            if let ([Operation::Put { key, .. }], [OperationOutput::Written { version, .. }]) =
                (&command.operations[..], &outputs[..])
            {
                let first_key = self.version_keys.entry((key.clone(), *version));
                assert_eq!(
                    *first_key.or_insert(command.key),
                    command.key,
                    "version {version} of the entry {key} was used twice"
                );
            }
        }
        duplicate_count
    }

    /// Accepts the open offers, and compares the accounts and the totals with the model.
    fn settle_and_check_world(&mut self) {
        let (cluster, model) = (&mut self.cluster, &mut self.model);
        // Parcels and deliveries need a few ticks of 100 ms.
        cluster.run_for(Duration::from_secs(1));
        for (account, acceptance) in std::mem::take(&mut model.open_offers) {
            let outcomes = cluster.execute_batch(model.accounts[&account].0, vec![acceptance]);
            assert_eq!(outcomes, [Ok(None)], "account {account}");
        }
        cluster.run_for(Duration::from_secs(1));
        let result = cluster.run_audit(0, false).result;
        let ore = &result.quantities[0];
        assert_eq!(
            ore.cell_total + ore.account_total + ore.escrow_total,
            2 * REGION_TOTAL + model.source_total - model.sink_total,
            "the world's total differs from the model's: {result:?}"
        );
        assert_eq!(
            (result.verdict, result.region_count as usize),
            (AuditVerdict::Balanced, model.regions.len())
        );
        assert_eq!(
            (ore.source_total, ore.sink_total),
            (model.source_total, model.sink_total)
        );
        for (&account, &(region, balance)) in &model.accounts {
            let location = cluster.locate_account(account, None);
            assert_eq!(location, Some((region.0, balance)), "account {account}");
        }
    }

    /// Checks the world before and after one batch of commands.
    fn run_commands(&mut self) {
        self.settle_and_check_world();
        let commands = self.draw_commands();
        assert_eq!(self.execute_commands(&commands), 0);
        self.settle_and_check_world();
    }

    fn add_region(&mut self) {
        let region = RegionId(self.model.next_region_id);
        let neighbor = *self.random.choice(&self.model.regions).unwrap();
        let borders = [[neighbor, region]];
        let border_count = self.random.usize(..=1);
        let addition = build_addition(vec![build_region(region)], &borders[..border_count]);
        self.cluster.apply_change(addition);
        self.model.regions.push(region);
        self.model.next_region_id += 1;
        self.model.source_total += REGION_TOTAL;
        self.run_commands();
    }

    fn remove_region(&mut self) {
        let regions = &mut self.model.regions;
        let region = regions.remove(self.random.usize(BORDER.len()..regions.len()));
        let heir = *self.random.choice(&*regions).unwrap();
        self.cluster.apply_change(build_removal(region, heir));
        for (account_region, _) in self.model.accounts.values_mut() {
            if *account_region == region {
                *account_region = heir;
            }
        }
        self.run_commands();
    }

    /// Takes a backup in the middle of a batch of commands, and continues for a while. Then restores
    /// the backup on `node_count` nodes, where the clients retry the whole batch. Returns the number of
    /// the batch's commands in the backup, and the number of accounts in transit.
    fn restore_backup(&mut self, node_count: u32) -> (usize, usize) {
        let commands = self.draw_commands();
        let early_commands = &commands[..commands.len() * 2 / 3];
        // Delayed packets leave parcels and deliveries in transit at the cut.
        self.cluster.draw_delay = |random| Duration::from_millis(random.u64(..10));
        for (region, command) in early_commands {
            let request = RegionRequest::ExecuteCommands(vec![command.clone()]);
            (self.cluster).submit_request(0, Request::Region(*region, request));
        }
        (self.cluster).run_for(Duration::from_millis(self.random.u64(..5)));
        let states = self.cluster.take_backup();
        self.cluster.draw_delay = |_| Duration::ZERO;
        let resident_count: usize = states.iter().map(|state| state.get_accounts().len()).sum();
        let topology = build_cut_topology(&states, &self.cluster.get_topology());
        let model = self.model.clone();

        self.execute_commands(&commands);
        self.settle_and_check_world();
        self.add_region();

        let mut cluster = TestCluster::new(node_count, |_| {});
        cluster.time = self.cluster.time;
        cluster.restore_regions(states, topology, BORDER.len() as u32);
        (self.cluster, self.model) = (cluster, model);
        let duplicate_count = self.execute_commands(&commands);
        assert!(duplicate_count <= early_commands.len());
        self.settle_and_check_world();
        (duplicate_count, ACCOUNT_COUNT as usize - resident_count)
    }
}

#[test]
fn workload_matches_the_clients_model_through_restores() {
    let mut counts = Vec::new();
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut workload = Workload::start(seed);
        workload.add_region();
        workload.add_region();
        workload.remove_region();
        for _ in 0..RESTORE_COUNT {
            let node_count = workload.random.choice([1, 3, 5]).unwrap();
            counts.push(workload.restore_backup(node_count));
            let mut changes = [Workload::remove_region, Workload::add_region];
            workload.random.shuffle(&mut changes);
            for apply_change in changes {
                apply_change(&mut workload);
            }
        }
    }
    let (duplicate_counts, in_transit_counts): (Vec<_>, Vec<_>) = counts.into_iter().unzip();
    assert!(duplicate_counts.iter().any(|&count| count > 0));
    assert!(in_transit_counts.iter().any(|&count| count > 0));
}
