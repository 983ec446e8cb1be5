//! Moves a world's contents into a new world, without its link counters, receipts or history.
//!
//! Invariant: whatever is in transit at the cut appears exactly once: in its destination cell, as an
//! account of its destination region, or as a message.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use super::message::{Message, MessageKind};
use super::{Link, Payload, RegionState};
use crate::world::WorldTopology;
use crate::{
    Account, AccountId, LostOffer, MadeOffer, OfferId, Offers, QuantityId, RegionContents, RegionId,
};

/// Why a cut cannot become the contents of a new world.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum MigrationError {
    #[error("account {0} exists twice; `zinc-flux account merge {0}` joins the two")]
    DuplicateAccount(AccountId),
    #[error(
        "cell {cell} of region {region} cannot hold the units of quantity {quantity} in transit to it; move some out"
    )]
    CellOverflow {
        region: RegionId,
        cell: u32,
        quantity: QuantityId,
    },
}

/// The regions of one balanced cut, with every account at its destination.
pub struct SettledCut<'a> {
    states: &'a BTreeMap<RegionId, RegionState>,
    /// The accounts in transit.
    arriving_accounts: BTreeMap<(RegionId, AccountId), &'a Account>,
    /// Those of each account that has any, in transit or not.
    offers: BTreeMap<(RegionId, AccountId), Offers>,
    /// The region of each account in `offers`.
    account_regions: BTreeMap<AccountId, RegionId>,
    messages: Vec<&'a Message>,
    duplicate_accounts: BTreeSet<AccountId>,
}

impl<'a> SettledCut<'a> {
    /// `topology` is the result of [`WorldTopology::from_cut`] for `states`.
    pub fn new(
        states: &'a BTreeMap<RegionId, RegionState>,
        topology: &WorldTopology,
    ) -> Result<Self, MigrationError> {
        let cut = Self::collect_contents(states, topology);
        match cut.duplicate_accounts.first() {
            Some(&account) => Err(MigrationError::DuplicateAccount(account)),
            None => Ok(cut),
        }
    }

    fn collect_contents(
        states: &'a BTreeMap<RegionId, RegionState>,
        topology: &WorldTopology,
    ) -> Self {
        let mut cut = Self {
            duplicate_accounts: BTreeSet::new(),
            states,
            arriving_accounts: BTreeMap::new(),
            offers: BTreeMap::new(),
            account_regions: BTreeMap::new(),
            messages: Vec::new(),
        };
        let mut ids = Vec::new();
        for (&region, state) in states {
            for (id, account) in state.get_accounts().scan(..) {
                ids.push(id);
                cut.add_offers(region, id, &account);
            }
            cut.messages
                .extend(state.held_messages.get_messages().values());
            for (link, peer_link) in list_link_pairs(states, state) {
                let applied_sequence = link.inbound.counters.get_sequence();
                for parcel in peer_link
                    .parcels
                    .iter()
                    .filter(|parcel| parcel.sequence > applied_sequence)
                {
                    cut.add_account(region, parcel.account_id, &parcel.account);
                }
            }
            for stream in state.deliveries.list_streams() {
                let receiver = *topology
                    .restored_heirs
                    .get(&stream.to_region)
                    .unwrap_or(&stream.to_region);
                let receipts = &states[&receiver].deliveries;
                let deliveries = state.deliveries.list_queue(stream);
                for delivery in deliveries
                    .filter(|delivery| !receipts.has_applied(stream, delivery.get_position()))
                {
                    match &delivery.payload {
                        Payload::Account(id, account) => cut.add_account(receiver, *id, account),
                        Payload::Message(message) => cut.messages.push(message),
                    }
                }
            }
        }
        ids.extend(cut.arriving_accounts.keys().map(|&(_, id)| id));
        ids.sort_unstable();
        let copies = ids
            .chunk_by(PartialEq::eq)
            .filter(|copies| copies.len() > 1);
        cut.duplicate_accounts
            .extend(copies.map(|copies| copies[0]));
        cut
    }

    fn add_account(&mut self, region: RegionId, id: AccountId, account: &'a Account) {
        if self
            .arriving_accounts
            .insert((region, id), account)
            .is_some()
        {
            self.duplicate_accounts.insert(id);
        }
        self.add_offers(region, id, account);
    }

    fn add_offers(&mut self, region: RegionId, id: AccountId, account: &Account) {
        if account.offers.count_offers() > 0 {
            self.offers.insert((region, id), account.offers.clone());
            self.account_regions.insert(id, region);
        }
    }

    /// Returns the offers that can never settle, each with the region of its account. The cut may have
    /// duplicate accounts, whose offers are omitted.
    pub fn list_lost_offers(
        states: &'a BTreeMap<RegionId, RegionState>,
        topology: &WorldTopology,
    ) -> Vec<(RegionId, LostOffer)> {
        let cut = Self::collect_contents(states, topology);
        let messages = cut.list_messages().into_iter();
        let live_offers = BTreeSet::from_iter(messages.filter_map(|message| match message.kind {
            MessageKind::Offer { offer, .. } => Some((message.from_account, offer)),
            MessageKind::Settlement { offer, .. } => Some((message.to_account, offer)),
            _ => None,
        }));
        let mut lost_offers = Vec::new();
        for (&(region, account), offers) in &cut.offers {
            for (&offer, &MadeOffer { to_account, .. }) in offers.get_made() {
                let has_duplicate = [account, to_account]
                    .iter()
                    .any(|id| cut.duplicate_accounts.contains(id));
                if !has_duplicate && !live_offers.contains(&(account, offer)) {
                    lost_offers.push((
                        region,
                        LostOffer {
                            account,
                            offer,
                            to_account,
                        },
                    ));
                }
            }
        }
        lost_offers
    }

    /// Returns what `region` holds once its inbound escrow is credited. The accounts have no offers,
    /// and a column of zeros is empty.
    ///
    /// # Panics
    ///
    /// Panics if the cut has no such region.
    pub fn build_contents(
        &self,
        region: RegionId,
        quantity_count: u16,
    ) -> Result<RegionContents, MigrationError> {
        let accounts = self.iter_accounts(region);
        Ok(RegionContents {
            accounts: accounts
                .map(|(id, account)| (id, account.into_owned()))
                .collect(),
            ..self.build_contents_without_accounts(region, quantity_count)?
        })
    }

    /// Like [`build_contents`](Self::build_contents), for a caller that uses [`iter_accounts`](Self::iter_accounts).
    pub fn build_contents_without_accounts(
        &self,
        region: RegionId,
        quantity_count: u16,
    ) -> Result<RegionContents, MigrationError> {
        let state = &self.states[&region];
        let columns =
            (0..quantity_count).map(|quantity| self.build_column(state, QuantityId(quantity)));
        Ok(RegionContents {
            columns: columns.collect::<Result<_, _>>()?,
            accounts: BTreeMap::new(),
            state: state.get_application_state().clone(),
        })
    }

    /// Iterates over the accounts of [`build_contents`](Self::build_contents) in order, in constant memory.
    pub fn iter_accounts(
        &self,
        region: RegionId,
    ) -> impl Iterator<Item = (AccountId, Cow<'a, Account>)> {
        let states = self.states;
        let mut residents = states[&region].get_accounts().scan(..).peekable();
        let mut arrivals = (self.arriving_accounts)
            .range((region, AccountId(0))..=(region, AccountId(u64::MAX)))
            .map(|(&(_, id), &account)| (id, Cow::Borrowed(account)))
            .peekable();
        std::iter::from_fn(move || {
            let is_next =
                |(id, _): &(AccountId, _)| residents.peek().is_none_or(|resident| *id < resident.0);
            let (id, mut account) = arrivals.next_if(is_next).or_else(|| residents.next())?;
            if account.offers.count_offers() > 0 {
                account.to_mut().offers = Offers::default();
            }
            Some((id, account))
        })
    }

    fn build_column(
        &self,
        state: &RegionState,
        quantity: QuantityId,
    ) -> Result<Vec<u64>, MigrationError> {
        let mut cells = state
            .get_cells(quantity)
            .unwrap_or_else(|| vec![0; state.get_cell_count() as usize]);
        for (link, peer_link) in list_link_pairs(self.states, state) {
            let sent_totals = peer_link.outbound.counters.get_lanes(quantity.0.into());
            let applied_totals = link.inbound.counters.get_lanes(quantity.0.into());
            for (pair, (&cell, sent_total)) in link
                .local_cells
                .iter()
                .zip(sent_totals.unwrap_or_default())
                .enumerate()
            {
                let escrow =
                    sent_total.wrapping_sub(applied_totals.map_or(0, |totals| totals[pair]));
                let overflow = MigrationError::CellOverflow {
                    region: state.get_id(),
                    cell,
                    quantity,
                };
                cells[cell as usize] = cells[cell as usize].checked_add(escrow).ok_or(overflow)?;
            }
        }
        Ok(if cells.iter().any(|&value| value != 0) {
            cells
        } else {
            Vec::new()
        })
    }

    /// Returns every open offer and undelivered payment. An offer that is being cancelled has expired.
    pub fn list_messages(&self) -> Vec<Message> {
        let received_offers = self.offers.iter().flat_map(|(&(_, to_account), offers)| {
            offers
                .get_received()
                .iter()
                .map(move |(&(from_account, offer), terms)| Message {
                    from_account,
                    to_account,
                    kind: MessageKind::Offer {
                        offer,
                        nonce: terms.nonce,
                        from_region: terms.from_region,
                        take: terms.take.clone(),
                        expiry_unix_ms: terms.expiry_unix_ms,
                    },
                    assets: terms.give.clone(),
                })
        });
        let mut messages =
            Vec::from_iter(received_offers.chain(self.messages.iter().copied().cloned()));
        for message in &mut messages {
            if let MessageKind::Offer {
                offer,
                expiry_unix_ms,
                ..
            } = &mut message.kind
                && let Some(&region) = self.account_regions.get(&message.from_account)
                && let Some(made_offer) = self.offers[&(region, message.from_account)]
                    .get_made()
                    .get(offer)
                && made_offer.is_cancelling
            {
                *expiry_unix_ms = 0;
            }
        }
        messages
    }
}

/// Iterates over the links of `state`, each with its other end. A border with one end has no escrow.
fn list_link_pairs<'a>(
    states: &'a BTreeMap<RegionId, RegionState>,
    state: &'a RegionState,
) -> impl Iterator<Item = (&'a Link, &'a Link)> {
    state.links.iter().filter_map(|link| {
        let peer = states.get(&link.peer)?;
        Some((
            link,
            &peer.links[usize::from(peer.find_link(state.get_id())?.0)],
        ))
    })
}

impl RegionState {
    /// Adds `message` to a new region and to its initial totals. The first leader delivers it.
    ///
    /// # Panics
    ///
    /// Panics if the message holds a quantity that the region lacks.
    pub fn import_message(&mut self, message: Message) {
        for (quantity, amount) in message.assets.list_units() {
            self.initial_totals[usize::from(quantity.0)] += u128::from(amount);
        }
        self.held_messages.push(message);
    }

    /// Records in a new region that one of its accounts has made the offer that `message` holds or
    /// settles. It ignores any other message.
    pub fn import_made_offer(&mut self, message: &Message) {
        if let Some((account, offer, made_offer)) = message.find_made_offer() {
            // The write fails only if the account is in another region.
            let _ = (self.accounts).write_made_offer(account, offer, Some(made_offer));
        }
    }
}

impl Message {
    /// Returns the offering account and its record of the offer that this message holds or settles.
    pub fn find_made_offer(&self) -> Option<(AccountId, OfferId, MadeOffer)> {
        let (account, to_account, offer, nonce) = match self.kind {
            MessageKind::Offer { offer, nonce, .. } => {
                (self.from_account, self.to_account, offer, nonce)
            }
            MessageKind::Settlement { offer, .. } => (self.to_account, self.from_account, offer, 0),
            _ => return None,
        };
        let made_offer = MadeOffer {
            to_account,
            is_cancelling: false,
            miss_count: 0,
            nonce,
        };
        Some((account, offer, made_offer))
    }
}
