//! Departure and arrival of accounts.
//!
//! Invariant: a parcel that arrives at an existing account is merged with it and discards nothing. No
//! size of the receiver keeps it from arriving.

use super::accounts::merge_state;
use super::departures::FORMAT_1_VERSION;
use super::sizes::measure_parcel;
use super::{Message, MessageKind, Parcel, Payload, RegionState, Undo};
use crate::limits::MAX_OUTBOUND_BYTES;
use crate::sign::Sign;
use crate::{Account, AccountId, AccountPointer, Location, Refusal, RegionId};

impl RegionState {
    /// Iterates over the receivers of the unacknowledged carries of `account`. It omits those that
    /// `receiver`, which is from the same cut, has applied.
    pub fn list_carry_receivers(
        &self,
        account: AccountId,
        receiver: Option<&Self>,
    ) -> impl Iterator<Item = RegionId> {
        let find_receiver = move |region| receiver.filter(|state| state.id == region);
        let links = self.links.iter().filter(move |link| {
            let applied_sequence = (find_receiver(link.peer).into_iter())
                .flat_map(|state| &state.links)
                .find(|end| (end.peer, end.border_id) == (self.id, link.border_id))
                .map_or(0, |end| end.inbound.counters.get_sequence());
            (link.parcels.iter())
                .any(|parcel| parcel.account_id == account && parcel.sequence > applied_sequence)
        });
        let streams = self.deliveries.list_streams().filter(move |&stream| {
            self.deliveries.list_queue(stream).any(|delivery| {
                matches!(delivery.payload, Payload::Account(id, _) if id == account)
                    && !find_receiver(stream.to_region).is_some_and(|state| {
                        state
                            .deliveries
                            .has_applied(stream, delivery.get_position())
                    })
            })
        });
        (links.map(|link| link.peer)).chain(streams.map(|stream| stream.to_region))
    }

    /// Moves an account into a parcel to `to_region`.
    pub(super) fn send_parcel(
        &mut self,
        account_id: AccountId,
        to_region: RegionId,
        format_version: u8,
    ) -> Result<Undo, Refusal> {
        let account = self.accounts.require_account(account_id)?;
        let link = usize::from(
            self.find_link(to_region)
                .ok_or(Refusal::NotNeighbor { to_region })?
                .0,
        );
        if self.links[link].is_closed {
            return Err(Refusal::BorderClosed { to_region });
        }
        if self.links[link].outbound.halt_cause.is_some() {
            return Err(Refusal::LinkHalted { to_region });
        }
        if !self.links[link].has_parcel_capacity(account) || !self.has_outbound_capacity() {
            return Err(Refusal::ParcelEscrowFull { to_region });
        }
        let state_version = self.accounts.state_version;
        let account = self
            .accounts
            .replace_account(account_id, None)
            .expect("the account was found above");
        let mut version = FORMAT_1_VERSION;
        if format_version > 1 {
            self.accounts.state_version = self.accounts.state_version.saturating_add(1);
            version = self.accounts.get_pointer_version();
        }
        let region = to_region;
        (self.accounts.departures).insert(account_id, AccountPointer { region, version });
        self.links[link].push_parcel(account_id, account, self.accounts.state_version);
        Ok(Undo::from_closure(move |state| {
            let parcel = state.links[link].pop_parcel();
            state
                .accounts
                .move_account(account_id, Some(parcel.account), None);
            state.accounts.state_version = state_version;
        }))
    }

    pub(super) fn has_outbound_capacity(&self) -> bool {
        let parcel_bytes: usize = self.links.iter().map(|link| link.parcel_bytes).sum();
        parcel_bytes + self.deliveries.measure_outbox() < MAX_OUTBOUND_BYTES
    }

    /// Credits `parcel`, which arrived on `link`, on a replica. A refusal changes nothing.
    pub(super) fn credit_parcel(&mut self, link: usize, parcel: Parcel) -> Result<(), Refusal> {
        self.credit_account(parcel.account_id, &parcel.account, parcel.state_version)?;
        self.record_arrival(parcel.account_id);
        (self.links[link].inbound.counters).count_parcel(&parcel, Sign::Credit);
        Ok(())
    }

    /// Like [`credit_parcel`](Self::credit_parcel), on a leader, whose arrivals nothing reports.
    pub(crate) fn execute_parcel_credit(
        &mut self,
        link: usize,
        parcel: &Parcel,
        undo_log: &mut Vec<Undo>,
    ) -> Result<(), Refusal> {
        undo_log.push(self.credit_account(
            parcel.account_id,
            &parcel.account,
            parcel.state_version,
        )?);
        (self.links[link].inbound.counters).count_parcel(parcel, Sign::Credit);
        let parcel = parcel.clone();
        undo_log.push(Undo::from_closure(move |state| {
            (state.links[link].inbound.counters).count_parcel(&parcel, Sign::Debit);
        }));
        Ok(())
    }

    /// Returns the oldest unacknowledged parcel to `peer`.
    pub(crate) fn find_oldest_parcel(&self, peer: RegionId) -> Option<&Parcel> {
        self.links[usize::from(self.find_link(peer)?.0)]
            .parcels
            .front()
    }

    /// Credits the oldest unacknowledged parcel to `peer` here, and no longer counts it as sent.
    pub(super) fn return_parcel(&mut self, peer: RegionId) -> Result<(), Refusal> {
        let (Some(link), Some(parcel)) =
            (self.find_link(peer), self.find_oldest_parcel(peer).cloned())
        else {
            return Err(Refusal::NotNeighbor { to_region: peer });
        };
        self.credit_account(parcel.account_id, &parcel.account, parcel.state_version)?;
        self.record_arrival(parcel.account_id);
        let link = &mut self.links[usize::from(link.0)];
        link.parcels.pop_front();
        link.parcel_bytes -= measure_parcel(&parcel.account);
        link.outbound.counters.count_parcel(&parcel, Sign::Debit);
        Ok(())
    }

    /// Credits `account`, whose sender had `state_version`. A refusal changes nothing.
    pub(crate) fn credit_account(
        &mut self,
        account_id: AccountId,
        account: &Account,
        state_version: u64,
    ) -> Result<Undo, Refusal> {
        let (merged, refunds) = self.build_merged_account(account_id, account)?;
        let undo = self.accounts.move_account(account_id, Some(merged), None);
        self.accounts.state_version = self.accounts.state_version.max(state_version);
        if refunds.is_empty() {
            return Ok(undo);
        }
        self.held_messages.has_unrouted_refunds = true;
        let keys = Vec::from_iter(
            refunds
                .into_iter()
                .map(|refund| self.held_messages.push(refund)),
        );
        let refund_undo = Undo::from_closure(move |state| {
            (keys.into_iter().rev()).for_each(|key| state.held_messages.revert_push(key));
        });
        Ok(Undo::Pair(Box::new([undo, refund_undo])))
    }

    /// Returns the sum of `account` and the resident one with `account_id`, if there is one, and the
    /// refunds of the offers that both hold.
    pub(crate) fn build_merged_account(
        &self,
        account_id: AccountId,
        account: &Account,
    ) -> Result<(Account, Vec<Message>), Refusal> {
        self.check_quantities(account.list_units())?;
        let resident = self.accounts.get_account(account_id);
        if resident.is_none() && account.balances.values().all(|&balance| balance > 0) {
            return Ok((account.clone(), Vec::new()));
        }
        let mut merged = resident.cloned().unwrap_or_default();
        for (&quantity, &amount) in &account.balances {
            let (location, balance) = (Location::Account(account_id), merged.get_balance(quantity));
            merged.set_balance(
                quantity,
                Sign::Credit.apply_checked(location, quantity, balance, amount)?,
            );
        }
        match merged.state.is_empty() {
            true => merged.state = account.state.clone(),
            false => merge_state(&mut merged.state, &account.state),
        }
        let refunds = merge_offers(account_id, &mut merged, account);
        Ok((merged, refunds))
    }
}

/// Adds the offers of `arriving`. Of two with one ID, it keeps the later and returns the other's
/// refund. That is no settlement, because the offering account still has an open offer with the ID.
fn merge_offers(account_id: AccountId, resident: &mut Account, arriving: &Account) -> Vec<Message> {
    let mut refunds = Vec::new();
    for (&key @ (offering_account, _), terms) in arriving.offers.get_received() {
        resident.offers.update_maps(|maps| {
            let mut retained = terms.clone();
            if let Some(mut refunded) = maps.received.remove(&key) {
                if refunded.nonce >= retained.nonce {
                    std::mem::swap(&mut refunded, &mut retained);
                }
                refunds.push(Message {
                    from_account: account_id,
                    to_account: offering_account,
                    kind: MessageKind::Return,
                    assets: refunded.give,
                });
            }
            maps.received.insert(key, retained);
        });
    }
    for (&id, &offer) in arriving.offers.get_made() {
        resident
            .offers
            .update_maps(|maps| maps.made.insert(id, offer));
    }
    refunds
}

#[cfg(test)]
mod tests {
    use super::super::execution::Execution;
    use super::*;
    use crate::limits::{MAX_BALANCE_COUNT, MAX_REGION_STATE_BYTES, MAX_RESIDENT_STATE_BYTES};
    use crate::{
        FORMAT_VERSION, LinkDefinition, Operation, QuantityDefinition, QuantityId,
        RegionDefinition, TickRate,
    };

    const ORE: QuantityId = QuantityId(0);

    fn create_state() -> RegionState {
        let link = LinkDefinition {
            peer: RegionId(1),
            local_cells: vec![0],
            peer_cells: vec![0],
            bounds: vec![1],
        };
        let definition = RegionDefinition {
            id: RegionId(0),
            cell_count: 1,
            tick_rate: TickRate::from_hz(1.0).unwrap(),
            quantities: vec![QuantityDefinition::new("ore")],
            links: vec![link],
            host_parameters: Default::default(),
        };
        RegionState::new(&definition, Default::default()).unwrap()
    }

    fn credit_account(state: &mut RegionState, account: u64) -> Result<(), Refusal> {
        let to = Location::Account(AccountId(account));
        let source = Operation::Source {
            to,
            quantity: ORE,
            amount: 1,
            reason: "test".into(),
        };
        let result = Execution::new(state, None).execute_operations(&[source]);
        result.map(drop).map_err(|(_, refusal)| refusal)
    }

    #[test]
    fn full_region_refuses_only_new_balances() {
        let mut state = create_state();
        state.accounts.set_usage(MAX_BALANCE_COUNT - 1, 0);
        credit_account(&mut state, 1).unwrap();
        credit_account(&mut state, 1).unwrap();
        assert!(matches!(
            credit_account(&mut state, 2),
            Err(Refusal::LimitExceeded { .. })
        ));
        state
            .send_parcel(AccountId(1), RegionId(1), FORMAT_VERSION)
            .unwrap();
        credit_account(&mut state, 2).unwrap();
    }

    #[test]
    fn full_region_refuses_carries_at_their_sender_and_takes_those_that_have_left() {
        let max_state_bytes = MAX_REGION_STATE_BYTES;
        for (balance_count, state_bytes, is_full) in [
            (MAX_BALANCE_COUNT - 1024, MAX_RESIDENT_STATE_BYTES, false),
            (MAX_BALANCE_COUNT, 0, true),
            (0, MAX_RESIDENT_STATE_BYTES + 1, true),
            (9 * MAX_BALANCE_COUNT, 9 * max_state_bytes, true),
        ] {
            let mut state = create_state();
            credit_account(&mut state, 1).unwrap();
            let link = 0;
            state
                .send_parcel(AccountId(1), RegionId(1), FORMAT_VERSION)
                .unwrap();
            let parcel = state.links[link].pop_parcel();
            state.accounts.set_usage(balance_count, state_bytes);
            assert_eq!(state.find_carry_refusal(max_state_bytes).is_some(), is_full);
            assert!(state.credit_parcel(link, parcel).is_ok());
            assert_eq!(state.accounts.get_table().len(), 1);
        }
    }
}
