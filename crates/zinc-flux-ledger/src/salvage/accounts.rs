//! Keeps one copy of each account, and ends the offers that can never settle.
//!
//! Invariant: only a copy that involves a damaged region is deleted, and never the latest one. The state
//! version orders the copies, because a carry increments it and an arrival raises the receiver's to it.

use std::collections::{BTreeMap, BTreeSet};

use super::links::{FaultyLink, FaultyLinks, collect_parcels, find_other_end};
use super::{AdjustmentCause, Reconciler, SalvageInput};
use crate::state::{Payload, StreamId};
use crate::world::WorldTopology;
use crate::{
    AccountId, AccountPointer, Assets, Message, MessageKind, NoticeKind, RegionId, SettledCut,
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Container {
    /// A link's queue, by its receiver and the parcel's index.
    Link(RegionId, usize),
    /// An outbox, by its stream and the delivery's sequence number.
    Outbox(StreamId, u64),
    Region,
}

#[derive(Clone, Copy)]
struct AccountCopy {
    region: RegionId,
    container: Container,
    state_version: u64,
}

impl Reconciler {
    /// Returns the ID of every account that a region holds or has sent without an acknowledgement.
    pub(super) fn collect_account_ids(&self) -> BTreeSet<AccountId> {
        let states = self.states.values();
        let resident_ids = states.clone().flat_map(|state| state.get_accounts().keys());
        let sent_ids = states.flat_map(|state| state.list_parcel_accounts());
        resident_ids.copied().chain(sent_ids).collect()
    }

    /// Leaves in the outboxes only what no receiver has applied. A restore resets the epochs, after
    /// which a receiver would no longer recognize the deliveries of an outdated sender.
    pub(super) fn release_applied_deliveries(&mut self, topology: &WorldTopology) {
        let states = self.states.values();
        let streams =
            states.flat_map(|state| state.list_delivery_streams().map(|id| (state.id, id)));
        for (region, stream) in Vec::from_iter(streams) {
            let heir = topology.restored_heirs.get(&stream.to_region);
            let receiver = *heir.unwrap_or(&stream.to_region);
            let receipts = &self.states[&receiver].deliveries;
            let queue = self.states[&region].deliveries.list_queue(stream);
            let applied =
                queue.filter(|delivery| receipts.has_applied(stream, delivery.get_position()));
            let sequences = BTreeSet::from_iter(applied.map(|delivery| delivery.id.sequence));
            (self.get_state_mut(region).deliveries).remove_deliveries(stream, &sequences);
        }
    }

    fn collect_copies(&self, links: &FaultyLinks) -> BTreeMap<AccountId, Vec<AccountCopy>> {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for (&region, state) in &self.states {
            let mut add_copy = |account, container, state_version| {
                copies.entry(account).or_default().push(AccountCopy {
                    region,
                    container,
                    state_version,
                })
            };
            for &account in state.get_accounts().keys() {
                add_copy(account, Container::Region, state.accounts.state_version);
            }
            for link in &state.links {
                let parcels = match links.get(&(region, link.peer)) {
                    Some(faulty_link) => faulty_link.parcels.clone(),
                    None => collect_parcels(link, self.get_applied_sequence(region, link.peer)),
                };
                for (index, parcel) in parcels {
                    let container = Container::Link(link.peer, index);
                    add_copy(parcel.account_id, container, parcel.state_version);
                }
            }
            for stream in state.list_delivery_streams() {
                for delivery in state.deliveries.list_queue(stream) {
                    if let Payload::Account(account, _) = delivery.payload {
                        let sequence = delivery.id.sequence;
                        add_copy(account, Container::Outbox(stream, sequence), sequence);
                    }
                }
            }
        }
        copies
    }

    /// Returns the sequence number that `to` has applied of the consistent link from `from`.
    fn get_applied_sequence(&self, from: RegionId, to: RegionId) -> u64 {
        let link = self.states[&from].links.iter().find(|link| link.peer == to);
        let other_end = link.and_then(|link| find_other_end(&self.states, from, link));
        let other_end = other_end.expect("a consistent link has two ends");
        other_end.inbound.counters.sequence
    }

    /// Returns whether `copy` is where the account is, whichever commits are missing.
    fn is_current(&self, copy: AccountCopy, links: &FaultyLinks) -> bool {
        let is_complete = |region| !self.damaged_regions.contains(&region);
        is_complete(copy.region)
            && match copy.container {
                Container::Region => true,
                Container::Link(peer, _) => {
                    is_complete(peer) && !links.contains_key(&(copy.region, peer))
                }
                Container::Outbox(stream, _) => is_complete(stream.to_region),
            }
    }

    /// Deletes the outdated copies of accounts, and the forwarding records that may lead nowhere.
    pub(super) fn deduplicate_accounts(&mut self, input: &SalvageInput, links: &mut FaultyLinks) {
        if self.damaged_regions.is_empty() && links.is_empty() {
            return;
        }
        let mut copies = self.collect_copies(links);
        for (&account, copies) in copies.iter_mut().filter(|(_, copies)| copies.len() > 1) {
            let get_rank = |copy: &AccountCopy| {
                let is_resident = copy.container == Container::Region;
                (
                    self.is_current(*copy, links),
                    copy.state_version,
                    is_resident,
                )
            };
            copies.sort_by_key(get_rank);
            // Data of formats 1 and 2 can have several current copies, which `account merge` joins.
            let candidates = &copies[..copies.len() - 1];
            let outdated_count = candidates.partition_point(|&copy| !self.is_current(copy, links));
            let holder = copies[copies.len() - 1].region;
            for copy in copies.drain(..outdated_count) {
                self.delete_copy(account, copy, holder, links);
            }
        }
        if !self.damaged_regions.is_empty() {
            let last_records = self.drop_forwarding_records(&copies);
            self.report_lost_accounts(input, &copies, last_records);
        }
    }

    /// A deleted parcel or delivery still counts as sent, so its link or the deliveries log its units.
    fn delete_copy(
        &mut self,
        account: AccountId,
        AccountCopy {
            region, container, ..
        }: AccountCopy,
        holder: RegionId,
        links: &mut FaultyLinks,
    ) {
        let mut surpluses = Vec::new();
        match container {
            Container::Region => {
                let accounts = &mut self.get_state_mut(region).accounts;
                let contents = accounts.replace_account(account, None);
                let units = contents.iter().flat_map(|contents| contents.list_units());
                surpluses.extend(units.map(|(id, units)| (id.0.into(), -i128::from(units))));
            }
            Container::Link(peer, index) => {
                let link = links.entry((region, peer)).or_insert_with(|| {
                    let mut links = self.states[&region].links.iter();
                    let link = links
                        .find(|link| link.peer == peer)
                        .expect("it has the parcel");
                    FaultyLink {
                        is_paired: true,
                        parcels: collect_parcels(link, self.get_applied_sequence(region, peer)),
                    }
                });
                link.parcels.remove(&index);
            }
            Container::Outbox(stream, sequence) => (self.get_state_mut(region).deliveries)
                .remove_deliveries(stream, &[sequence].into()),
        }
        let cause = AdjustmentCause::OutdatedAccount { account, holder };
        self.log_adjustment(region, cause, surpluses);
    }

    /// Keeps only the records of accounts in transit. The registry of a restored world reads every
    /// region, so it needs no other. Returns the latest record of each account without a copy, and its region.
    fn drop_forwarding_records(
        &mut self,
        copies: &BTreeMap<AccountId, Vec<AccountCopy>>,
    ) -> BTreeMap<AccountId, (RegionId, AccountPointer)> {
        let mut last_records = BTreeMap::new();
        for (&region, state) in &mut self.states {
            state.accounts.departures.retain(|&account, &mut pointer| {
                let Some(copies) = copies.get(&account) else {
                    let last_record = last_records.entry(account).or_insert((region, pointer));
                    if pointer.version > last_record.1.version {
                        *last_record = (region, pointer);
                    }
                    return false;
                };
                copies.iter().any(|copy| copy.region == region)
            });
        }
        last_records
    }

    /// Reports each account without a copy whose latest pointer, in a region or in the registry, leads to a
    /// damaged region. Any other was closed.
    fn report_lost_accounts(
        &mut self,
        input: &SalvageInput,
        copies: &BTreeMap<AccountId, Vec<AccountCopy>>,
        mut last_records: BTreeMap<AccountId, (RegionId, AccountPointer)>,
    ) {
        let damaged_regions = self.damaged_regions.iter();
        let heirs = input.heirs.iter().map(|(&region, &heir)| (region, heir));
        let mut damaged_holders = BTreeMap::from_iter(heirs);
        for (&heir, state) in &self.states {
            damaged_holders.extend(
                state
                    .list_inherited_regions()
                    .iter()
                    .map(|region| (region, heir)),
            );
            damaged_holders.insert(heir, heir);
        }
        damaged_holders.retain(|_, holder| self.damaged_regions.contains(holder));
        for &region in damaged_regions {
            damaged_holders.entry(region).or_insert(region);
        }
        for entry in &input.registered_accounts {
            let (account, is_grant) = (entry.account, entry.is_grant);
            if copies.contains_key(&account)
                || (last_records.get(&account))
                    .is_some_and(|(_, record)| record.version >= entry.pointer.version)
            {
                continue;
            }
            last_records.remove(&account);
            if let Some(&holder) = damaged_holders.get(&entry.pointer.region) {
                let cause = AdjustmentCause::LostRegisteredAccount { account, is_grant };
                self.log_adjustment(holder, cause, []);
            }
        }
        for (account, (region, pointer)) in last_records {
            if let Some(&receiver) = damaged_holders.get(&pointer.region) {
                let cause = AdjustmentCause::LostAccount { account, receiver };
                self.log_adjustment(region, cause, []);
            }
        }
    }

    /// Gives the maker of each lost offer an outcome without assets, so that its account can close.
    pub(super) fn end_lost_offers(&mut self, topology: &WorldTopology) {
        for (region, lost) in SettledCut::list_lost_offers(&self.states, topology) {
            let (account, offer) = (lost.account, lost.offer);
            let outcome = NoticeKind::OfferLost;
            self.get_state_mut(region).held_messages.push(Message {
                from_account: lost.to_account,
                to_account: account,
                kind: MessageKind::Settlement { offer, outcome },
                assets: Assets::default(),
            });
            self.log_adjustment(region, AdjustmentCause::LostOffer { account, offer }, []);
        }
    }
}
