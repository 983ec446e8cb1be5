//! Finds the accounts whose state a write needs from the disk, so that a job can load it first.
//!
//! Invariant: these lists only save time. An execution reads any state that they have missed.

use std::time::Duration;

use super::RegionLeader;
use crate::state::{OfferKey, Payload};
use crate::{
    AccountId, AccountState, AccountTable, Command, CommandError, DeliveryBatch, Operation,
    RegionState,
};

/// The ticks of a region may request this many states before the node takes the requests.
const MAX_REQUESTED_STATE_COUNT: usize = 4096;
/// The expired offers whose makers' states are requested together.
const MAX_REFUND_STATE_COUNT: usize = 256;
/// After this time, a refund reads the state itself.
const REFUND_LOAD_TIMEOUT: Duration = Duration::from_millis(250);

impl Operation {
    /// Returns the accounts whose entries the operation may use, if the region holds them.
    fn list_state_accounts(&self) -> [Option<AccountId>; 2] {
        let select_both = |has_entries: bool, accounts: [&AccountId; 2]| {
            accounts.map(|&account| has_entries.then_some(account))
        };
        match self {
            Self::Get { account, .. }
            | Self::Put { account, .. }
            | Self::Delete { account, .. } => [*account, None],
            Self::Carry { account, .. } => [Some(*account), None],
            Self::Transfer {
                account,
                to_account,
                assets,
            } => select_both(!assets.entries.is_empty(), [account, to_account]),
            Self::Offer { account, terms, .. } => {
                [(!terms.give.entries.is_empty()).then_some(*account), None]
            }
            Self::AcceptOffer {
                account,
                from_account,
                terms,
                ..
            } => {
                let has_entries = !terms.give.entries.is_empty() || !terms.take.entries.is_empty();
                select_both(has_entries, [account, from_account])
            }
            _ => [None; 2],
        }
    }
}

fn find_unloaded_state(table: &AccountTable, account: AccountId) -> Option<&AccountState> {
    Some(&table.get(&account)?.state).filter(|state| !state.is_loaded())
}

impl RegionLeader {
    /// Returns the states on disk that `commands` need. For a carry, that includes the account's copy in
    /// the `committed` state, from which its parcel is built, if this process holds that state.
    pub fn list_states_for_commands(
        &self,
        committed: Option<&RegionState>,
        commands: &[Command],
    ) -> Vec<AccountState> {
        let (table, mut states) = (self.logged.get_accounts(), Vec::new());
        if !table.has_packed_pages() {
            return states;
        }
        for operation in commands.iter().flat_map(|command| &command.operations) {
            let accounts = operation.list_state_accounts().into_iter().flatten();
            states.extend(accounts.filter_map(|id| find_unloaded_state(table, id).cloned()));
            if let (Operation::Carry { account, .. }, Some(committed)) = (operation, committed) {
                states.extend(find_unloaded_state(committed.get_accounts(), *account).cloned());
            }
        }
        states
    }

    /// Returns the states on disk that the messages of `batch` add entries to.
    pub fn list_states_for_deliveries(&self, batch: &DeliveryBatch) -> Vec<AccountState> {
        let table = self.logged.get_accounts();
        let states = (batch.deliveries.iter()).filter_map(|delivery| match &delivery.payload {
            Payload::Message(message) if !message.assets.entries.is_empty() => {
                find_unloaded_state(table, message.to_account)
            }
            _ => None,
        });
        states.cloned().collect()
    }

    /// Removes the states that ticks have [requested](crate::OpenTick::request_account_state).
    pub fn take_requested_states(&mut self) -> Vec<AccountState> {
        std::mem::take(&mut self.requested_states)
    }

    /// Reads the states that `command` needs and that are still on disk.
    pub(super) fn load_command_states(&self, command: &Command) -> Result<(), CommandError> {
        let table = self.logged.get_accounts();
        if !table.has_packed_pages() {
            return Ok(());
        }
        let accounts = (command.operations.iter()).flat_map(Operation::list_state_accounts);
        (accounts.flatten())
            .filter_map(|account| find_unloaded_state(table, account))
            .try_for_each(|state| state.load().map(drop))
            .map_err(|error| CommandError::Unavailable {
                cause: format!("the state of an account is unreadable: {error}"),
            })
    }

    /// Returns the state on disk to which the expiry of the offer `key` returns entries.
    fn find_refund_state(&self, key: OfferKey) -> Option<&AccountState> {
        let (table, offer) = (
            self.logged.get_accounts(),
            self.logged.accounts.find_offer(key).ok()?,
        );
        (!offer.give.entries.is_empty()).then(|| find_unloaded_state(table, key.from_account))?
    }

    /// Returns whether the expired offer `key` waits for a state. That is requested with those of the next offers.
    pub(super) fn await_refund_state(&mut self, key: OfferKey) -> bool {
        let Some(mut clock) = self.clock else {
            return false;
        };
        if self.find_refund_state(key).is_none() {
            clock.refund_deadline = None;
        } else if clock.refund_deadline.is_none() {
            clock.refund_deadline = Some(clock.monotonic_time + REFUND_LOAD_TIMEOUT);
            let expiries = (self.logged.accounts.get_offer_expiries().iter())
                .take(MAX_REFUND_STATE_COUNT)
                .take_while(|(expiry_unix_ms, _)| *expiry_unix_ms <= clock.earliest_time_ms);
            let states = Vec::from_iter(
                expiries.filter_map(|&(_, key)| self.find_refund_state(key).cloned()),
            );
            self.requested_states.extend(states);
        }
        (clock.refund_deadline).take_if(|deadline| clock.monotonic_time >= *deadline);
        self.clock = Some(clock);
        clock.refund_deadline.is_some()
    }

    pub(crate) fn request_account_state(&mut self, account: AccountId) -> bool {
        let Some(state) = find_unloaded_state(self.logged.get_accounts(), account) else {
            return true;
        };
        if self.requested_states.len() < MAX_REQUESTED_STATE_COUNT {
            self.requested_states.push(state.clone());
        }
        false
    }
}
