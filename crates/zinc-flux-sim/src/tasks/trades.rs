//! Checks P9 and exactly-once transfers with accounts that trade while they teleport.
//!
//! Invariant checked: once nothing is in transit, each balance is what the acknowledged transfers and
//! acceptances imply, and each item is in exactly one account. One temporary account is closed and
//! created again throughout. Each transfer to it is another power of two, so its balance shows which
//! have arrived.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use zinc_flux_cluster::control::{ControlRequest, ControlResponse};
use zinc_flux_ledger::{
    AcceptedTerms, Account, AccountId, AssetSelection, Assets, CommandOutcome, Location, OfferId,
    OfferTerms, Operation, QuantityDefinition, QuantityId, Refusal, RegionId, StateEntry,
};

use super::account_client::RETRY_TIMEOUT;
use crate::FaultPath;
use crate::simulation::Simulation;

const TEMPORARY_ACCOUNT: AccountId = AccountId(u64::MAX);
/// Offers reuse this many IDs, so a late acceptance can meet the terms of another offer.
const OFFER_ID_COUNT: u64 = 4;
const TRADERS: [AccountId; 3] = [
    AccountId(u64::MAX - 1),
    AccountId(u64::MAX - 2),
    AccountId(u64::MAX - 3),
];
const CLIENT_COUNT: usize = 4;
const INITIAL_BALANCE: u64 = 1 << 60;
const MAX_TEMPORARY_TRANSFER_COUNT: usize = 56;
/// Every trader has this entry, so a transfer of it returns.
const NAME_KEY: &str = "name";
/// Only the command that creates the temporary account can write this entry.
const CREATION_KEY: &str = "created";

struct Market<'a> {
    simulation: &'a Simulation,
    /// A quantity that the workload does not use.
    quantity: QuantityId,
    region_hints: RefCell<BTreeMap<AccountId, RegionId>>,
    expected_balances: RefCell<BTreeMap<AccountId, u64>>,
    /// By exponent of its amount, the sender of each transfer to the temporary account.
    temporary_senders: RefCell<Vec<AccountId>>,
    /// The sum of those transfers that were acknowledged and have not been seen to arrive.
    unobserved_amount: Cell<u64>,
    offer_count: Cell<u64>,
    has_unknown_outcome: Cell<bool>,
}

/// Trades until the load ends, and then checks the balances.
pub(crate) async fn run_trades(simulation: &Simulation) {
    let market = Market {
        simulation,
        quantity: add_quantity(simulation).await,
        region_hints: RefCell::default(),
        expected_balances: RefCell::new(TRADERS.map(|id| (id, INITIAL_BALANCE)).into()),
        temporary_senders: RefCell::default(),
        unobserved_amount: Cell::new(0),
        offer_count: Cell::new(0),
        has_unknown_outcome: Cell::new(false),
    };
    join_all(TRADERS.map(|account| market.create_trader(account))).await;
    futures::join!(
        join_all((0..CLIENT_COUNT).map(|_| market.run_client())),
        market.cycle_temporary_account()
    );
    while !market.has_unknown_outcome.get() {
        if market.settle_assets().await {
            return market.check_accounts().await;
        }
        simulation.sleep(RETRY_TIMEOUT).await;
    }
}

async fn add_quantity(simulation: &Simulation) -> QuantityId {
    loop {
        let request = ControlRequest::AddQuantity {
            definition: QuantityDefinition::new("coin"),
            escrow_bound: 1,
        };
        if let Ok(ControlResponse::Quantity { id, .. }) =
            simulation.submit_control_request(request).await
        {
            return id;
        }
        simulation.sleep(RETRY_TIMEOUT).await;
    }
}

fn format_item_key(first_owner: AccountId) -> String {
    format!("item of {first_owner}")
}

fn build_put(account: AccountId, key: &str, expected_version: Option<u64>) -> Operation {
    Operation::Put {
        account: Some(account),
        key: key.to_owned(),
        value: Default::default(),
        expected_version,
    }
}

impl Market<'_> {
    fn is_active(&self) -> bool {
        self.simulation.get_run_time() < self.simulation.plan.get_load_end()
            && !self.has_unknown_outcome.get()
    }

    fn record_error(&self, message: String) {
        if !self.has_unknown_outcome.get() {
            self.simulation.record_error(format!("trades: {message}"));
        }
    }

    /// Executes `operations` in the region of `account`. Returns whether they were applied.
    async fn execute_operations(&self, account: AccountId, operations: Vec<Operation>) -> bool {
        let (simulation, mut rng) = (self.simulation, self.simulation.fork_rng());
        loop {
            let region = *(self.region_hints.borrow_mut().entry(account))
                .or_insert_with(|| simulation.choose_region(&mut rng));
            let command = simulation.build_command(operations.clone());
            let refusal = match simulation.execute_command(region, &command).await {
                Some(CommandOutcome::Applied { .. }) => return true,
                Some(CommandOutcome::Refused { refusal, .. }) => refusal,
                None => {
                    self.has_unknown_outcome.set(true);
                    return false;
                }
            };
            match refusal {
                Refusal::AccountMoved { to_region, .. } => {
                    _ = self.region_hints.borrow_mut().insert(account, to_region)
                }
                Refusal::UnknownQuantity { .. } => simulation.sleep_briefly(&mut rng).await,
                Refusal::AccountNotFound { account } | Refusal::RecipientNotFound { account }
                    if account != TEMPORARY_ACCOUNT =>
                {
                    self.record_error(format!(
                        "region {region} denied that account {account} exists"
                    ));
                    return false;
                }
                _ => return false,
            }
            simulation.sleep(Duration::from_millis(5)).await;
        }
    }

    async fn read_account(&self, account: AccountId) -> Option<Account> {
        loop {
            if let Some(location) = self.simulation.locate_account(account, None).await {
                return location.map(|location| location.account);
            }
            self.simulation.sleep(RETRY_TIMEOUT / 8).await;
        }
    }

    async fn create_trader(&self, account: AccountId) {
        let source = Operation::Source {
            to: Location::Account(account),
            quantity: self.quantity,
            amount: INITIAL_BALANCE,
            reason: "trades".to_owned(),
        };
        let operations = vec![
            source,
            build_put(account, NAME_KEY, None),
            build_put(account, &format_item_key(account), None),
        ];
        self.execute_operations(account, operations).await;
    }

    fn expect_payment(&self, payer: AccountId, payee: AccountId, amount: u64) {
        let mut balances = self.expected_balances.borrow_mut();
        *balances.entry(payer).or_default() -= amount;
        *balances.entry(payee).or_default() += amount;
    }

    /// Returns an amount, and a selection of it that may include an item.
    fn choose_assets(&self, rng: &mut Rng) -> (u64, AssetSelection) {
        let amount = rng.u64(1..1 << 30);
        let mut assets = AssetSelection::from_amount(self.quantity, amount);
        if let Some(&first_owner) = TRADERS.get(rng.usize(..3 * TRADERS.len())) {
            assets.entries.insert(format_item_key(first_owner), None);
        }
        (amount, assets)
    }

    async fn run_client(&self) {
        let (mut rng, mut traders) = (self.simulation.fork_rng(), TRADERS);
        while self.is_active() {
            self.simulation.sleep_briefly(&mut rng).await;
            rng.shuffle(&mut traders);
            let [account, partner, _] = traders;
            match rng.u8(..10) {
                0..3 => self.carry_account(account, &mut rng).await,
                3..5 => {
                    let (amount, assets) = self.choose_assets(&mut rng);
                    if self.transfer_assets(account, partner, assets).await {
                        self.expect_payment(account, partner, amount);
                    }
                }
                5..7 => self.pay_temporary_account(account).await,
                7 => {
                    self.trade_assets(account, TEMPORARY_ACCOUNT, &mut rng)
                        .await
                }
                _ => self.trade_assets(account, partner, &mut rng).await,
            }
        }
    }

    async fn carry_account(&self, account: AccountId, rng: &mut Rng) {
        let to_region = self.simulation.choose_region(rng);
        self.execute_operations(account, vec![Operation::Carry { account, to_region }])
            .await;
    }

    async fn transfer_assets(
        &self,
        account: AccountId,
        to_account: AccountId,
        assets: AssetSelection,
    ) -> bool {
        self.execute_operations(
            account,
            vec![Operation::Transfer {
                account,
                to_account,
                assets,
            }],
        )
        .await
    }

    async fn pay_temporary_account(&self, account: AccountId) {
        let exponent = self.temporary_senders.borrow().len();
        if exponent < MAX_TEMPORARY_TRANSFER_COUNT {
            self.temporary_senders.borrow_mut().push(account);
            let assets = AssetSelection::from_amount(self.quantity, 1 << exponent);
            if self
                .transfer_assets(account, TEMPORARY_ACCOUNT, assets)
                .await
            {
                self.unobserved_amount.update(|sum| sum ^ 1 << exponent);
            }
        }
    }

    /// Makes an offer, and lets its acceptance race with its cancellation or its expiry.
    async fn trade_assets(&self, account: AccountId, to_account: AccountId, rng: &mut Rng) {
        let offer = OfferId(self.offer_count.replace(self.offer_count.get() + 1) % OFFER_ID_COUNT);
        let [(amount, give), (price, take)] = [(); 2].map(|()| self.choose_assets(rng));
        let item = StateEntry {
            version: 0,
            value: Default::default(),
        };
        let accepted_terms = AcceptedTerms {
            give: Assets {
                amounts: give.amounts.clone().into(),
                entries: (give.entries.keys().map(|key| (key.clone(), item.clone()))).collect(),
            },
            take: take.clone(),
        };
        let terms = Box::new(OfferTerms {
            give,
            take,
            timeout_s: 1,
        });
        if !self
            .execute_operations(
                account,
                vec![Operation::Offer {
                    account,
                    offer,
                    to_account,
                    terms,
                }],
            )
            .await
        {
            return;
        }
        let is_cancelled = rng.bool() || to_account == TEMPORARY_ACCOUNT;
        let delay_ms = rng.u64(..20) + if rng.u8(..8) == 0 { 980 } else { 0 };
        let is_cancellation_acknowledged = Cell::new(false);
        let cancellation = async {
            let operations = vec![Operation::CancelOffer { account, offer }];
            is_cancellation_acknowledged
                .set(is_cancelled && self.execute_operations(account, operations).await);
        };
        let acceptance = async {
            self.simulation.sleep(Duration::from_millis(delay_ms)).await;
            let accept = Operation::AcceptOffer {
                account: to_account,
                from_account: account,
                offer,
                terms: accepted_terms.into(),
            };
            if !self.execute_operations(to_account, vec![accept]).await {
                return self.simulation.mark_path(FaultPath::AcceptanceRefused);
            }
            self.expect_payment(account, to_account, amount);
            self.expect_payment(to_account, account, price);
            if is_cancellation_acknowledged.get() {
                self.simulation.mark_path(FaultPath::CancellationLost);
            }
        };
        if to_account == TEMPORARY_ACCOUNT {
            return cancellation.await;
        }
        futures::join!(cancellation, acceptance);
    }

    /// Ends with the account in existence.
    async fn cycle_temporary_account(&self) {
        let (account, mut rng) = (TEMPORARY_ACCOUNT, self.simulation.fork_rng());
        loop {
            for is_first in [true, false] {
                if !is_first || rng.bool() {
                    self.region_hints.borrow_mut().remove(&account);
                }
                let is_applied = self
                    .execute_operations(account, vec![build_put(account, CREATION_KEY, Some(0))])
                    .await;
                if is_applied != is_first {
                    self.record_error(format!(
                        "a closed ID was created twice or not at all: is_applied is {is_applied}"
                    ));
                }
            }
            loop {
                if !self.is_active() {
                    return;
                }
                self.carry_account(account, &mut rng).await;
                self.simulation.sleep_briefly(&mut rng).await;
                if self.close_temporary_account(rng.u8(..3) == 0).await {
                    break;
                }
            }
            if rng.bool() && self.read_account(account).await.is_some() {
                self.record_error("a lookup found a closed account".to_owned());
            }
            self.simulation.sleep_briefly(&mut rng).await;
            self.simulation.mark_path(FaultPath::AccountRecreated);
        }
    }

    /// Transfers the balance to a trader and closes the account. If that `is_returned`, a region
    /// holds it until the account exists again.
    async fn close_temporary_account(&self, is_returned: bool) -> bool {
        let (account, to_account) = (TEMPORARY_ACCOUNT, TRADERS[0]);
        let balance = self
            .read_existing_account(account)
            .await
            .get_balance(self.quantity);
        let mut assets = AssetSelection::from_amount(self.quantity, balance);
        if is_returned {
            assets.entries.insert(NAME_KEY.to_owned(), None);
        }
        let operations = vec![
            build_put(account, NAME_KEY, None),
            Operation::Transfer {
                account,
                to_account,
                assets,
            },
            Operation::CloseAccount { account },
        ];
        let is_closed = self.execute_operations(account, operations).await;
        if is_closed && !is_returned {
            self.expect_temporary_balance(to_account, balance);
        }
        is_closed
    }

    async fn read_existing_account(&self, account: AccountId) -> Account {
        self.read_account(account).await.unwrap_or_else(|| {
            self.record_error(format!("a lookup denied that account {account} exists"));
            Account::default()
        })
    }

    /// Records that `payee` ends up with the transfers to the temporary account that sum to `balance`.
    fn expect_temporary_balance(&self, payee: AccountId, balance: u64) {
        self.unobserved_amount.update(|sum| sum ^ balance);
        for (exponent, &payer) in self.temporary_senders.borrow().iter().enumerate() {
            self.expect_payment(payer, payee, balance & 1 << exponent);
        }
    }

    /// Removes what may hold assets back. Returns whether all of them are in accounts.
    async fn settle_assets(&self) -> bool {
        let delete = Operation::Delete {
            account: Some(TEMPORARY_ACCOUNT),
            key: NAME_KEY.to_owned(),
            expected_version: None,
        };
        self.execute_operations(TEMPORARY_ACCOUNT, vec![delete])
            .await;
        for account in TRADERS {
            // A wrong clock can postpone an expiry by hours.
            for &offer in self
                .read_existing_account(account)
                .await
                .offers
                .get_made()
                .keys()
            {
                self.execute_operations(account, vec![Operation::CancelOffer { account, offer }])
                    .await;
            }
        }
        let request = ControlRequest::Audit {
            retains_state: false,
        };
        let Ok(ControlResponse::Audit(record)) =
            self.simulation.submit_control_request(request).await
        else {
            return false;
        };
        let balance = record.result.quantities.get(usize::from(self.quantity.0));
        balance.is_some_and(|balance| balance.drift.is_some() && balance.escrow_total == 0)
    }

    async fn check_accounts(&self) {
        let balance = self
            .read_existing_account(TEMPORARY_ACCOUNT)
            .await
            .get_balance(self.quantity);
        self.expect_temporary_balance(TEMPORARY_ACCOUNT, balance);
        let accounts = join_all(TRADERS.map(|id| self.read_existing_account(id))).await;
        for (id, account) in TRADERS.into_iter().zip(&accounts) {
            let excess = (account.get_balance(self.quantity))
                .wrapping_sub(self.expected_balances.borrow()[&id])
                .cast_signed();
            let owners = accounts
                .iter()
                .filter(|owner| owner.state.contains_key(&format_item_key(id)));
            let (item_count, offer_count) = (owners.count(), account.offers.count_offers());
            if (excess, item_count, offer_count) != (0, 1, 0) {
                self.record_error(format!("account {id} ends with {excess:+} units, item_count {item_count} and offer_count {offer_count}"));
            }
        }
        self.simulation.mark_path(FaultPath::TradesVerified);
        if self.unobserved_amount.get() > 0 {
            self.simulation.mark_path(FaultPath::TransferReturned);
        }
    }
}
