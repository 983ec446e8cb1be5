//! Forwarding records, and what a region tells the account registry.
//!
//! Invariant: the versions of one account's [`AccountPointer`]s increase along its path. They derive
//! from `state_version`, which is a Lamport clock: a carry increments it, and an arrival raises it
//! to the sender's. A forwarding record stays until the account returns, or until the registry has
//! committed a pointer with at least its version.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::deliveries::{Payload, StreamId};
use super::receipts::DeliveryPosition;
use super::{Parcel, RegionState, RegistryFacts};
use crate::codec::{DecodeError, Reader};
use crate::{Account, AccountId, AccountLookup, CutMarker, RegionId};

/// The version of a carry in format 1, which had no order. Every later version is greater.
pub(super) const FORMAT_1_VERSION: u64 = 1;

/// By account, the region to which it was carried.
pub(crate) type Departures = BTreeMap<AccountId, AccountPointer>;

pub(super) fn decode_departures(reader: &mut Reader) -> Result<Departures, DecodeError> {
    if reader.get_version() > 1 {
        return reader.read_value();
    }
    let departures: Vec<(AccountId, RegionId)> = reader.read_value()?;
    let version = FORMAT_1_VERSION;
    let convert = |(account, region)| (account, AccountPointer { region, version });
    Ok(departures.into_iter().map(convert).collect())
}

/// A region that an account has reached or is sent to. If that region no longer holds the account,
/// it has a forwarding record with a greater version, or the registry has such a pointer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountPointer {
    /// The region to ask.
    pub region: RegionId,
    /// The position on the account's path.
    pub version: u64,
}

impl AccountPointer {
    /// No region has this ID.
    const CLOSURE_REGION: RegionId = RegionId(u32::MAX);

    /// Returns the end of the path of an account that was closed at `version`.
    pub fn for_closure(version: u64) -> Self {
        Self {
            region: Self::CLOSURE_REGION,
            version,
        }
    }

    /// Returns whether the account's path ends here, because it was closed.
    pub fn is_closure(self) -> bool {
        self.region == Self::CLOSURE_REGION
    }

    /// Returns whether the account's later forwarding records have greater versions. All records of
    /// format 1 have the same one.
    pub fn is_ordered(self) -> bool {
        self.version > FORMAT_1_VERSION
    }
}

/// The identity of an account in transit, as its receiver sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParcelId(ParcelRoute);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum ParcelRoute {
    Link {
        from_region: RegionId,
        border_id: u64,
        sequence: u64,
        /// Whether the sender's end was open, which it never is again once a removal has begun.
        is_open: bool,
    },
    Delivery(StreamId, DeliveryPosition),
    /// A parcel whose receiver lacks the border. It is pending while the sender's end retains it, unless
    /// a removal may have retired the receiver's end after the parcel's arrival.
    UnpairedLink {
        from_region: RegionId,
        border_id: u64,
        sequence: u64,
        /// Whether the receiver has another border with the sender, which no removal in progress explains.
        has_other_border: bool,
    },
}

/// One region's step in the search for an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum AccountTrace {
    /// The region holds the account.
    Present(Account),
    /// The account left for `pointer`. `parcel` is present until the receiver acknowledges it.
    Departed {
        pointer: AccountPointer,
        parcel: Option<(ParcelId, Account)>,
    },
    /// The account was closed here. The pointer tells the registry so, with the region's latest marker.
    Closed(AccountPointer, CutMarker),
    /// The region has not applied the parcel that the search follows.
    ParcelPending,
    /// The region has neither the account nor a later forwarding record.
    Unknown,
    /// The region lacks the border of the parcel that the search follows. Either the border has been
    /// drained and removed since the sender's answer, or a lossy recovery has stranded the parcel.
    /// A trace of the sender with this ID distinguishes the two.
    BorderAbsent(ParcelId),
}

/// How a region knows an account that it lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccountPresence {
    /// The region holds it.
    Held,
    /// It is in a parcel that the receiver has not acknowledged.
    InParcel,
    /// The region has only a forwarding record.
    Delivered,
    /// The region has closed it.
    Closed,
}

/// One element of [`RegionState::list_known_accounts`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownAccount {
    /// The account.
    pub account: AccountId,
    /// The version of a pointer to the listing region.
    pub version: u64,
    /// How the region knows it.
    pub presence: AccountPresence,
    /// If the region holds it, a pointer version since which it has not left.
    pub arrival_version: Option<u64>,
}

pub(super) fn to_pointer_version(state_version: u64) -> u64 {
    state_version.saturating_add(FORMAT_1_VERSION + 1)
}

impl RegionState {
    /// Returns the version of a pointer to an account that the region holds now.
    pub fn get_pointer_version(&self) -> u64 {
        to_pointer_version(self.accounts.state_version)
    }

    /// Returns the latest marker. It accompanies each closure to the registry, so that a cut which
    /// lacks the closure also lacks the next account with that ID.
    pub fn get_marker(&self) -> CutMarker {
        self.marker
    }

    /// Returns the destination of a carry of `account` that was not committed when the current
    /// command arrived. After an earlier carry, the receiver may have closed the account.
    pub(crate) fn find_recent_departure(
        &self,
        facts: &RegistryFacts,
        account: AccountId,
    ) -> Option<RegionId> {
        let pointer = self.accounts.departures.get(&account)?;
        (!pointer.is_closure() && pointer.version > facts.committed_pointer_version)
            .then_some(pointer.region)
    }

    /// Returns a region that has held or awaited the missing `account` since the current command arrived.
    pub(crate) fn find_current_region(
        &self,
        facts: &RegistryFacts,
        account: AccountId,
    ) -> Option<RegionId> {
        (facts.locations.get(&account).copied().flatten())
            .or_else(|| self.find_recent_departure(facts, account))
    }

    /// Returns the parcel of `account` that `to_region` has not acknowledged.
    fn find_parcel(&self, account: AccountId, to_region: RegionId) -> Option<(ParcelId, &Account)> {
        let link = self.links.iter().find(|link| link.peer == to_region);
        if let Some(link) = link
            && let Some(parcel) = link
                .parcels
                .iter()
                .rfind(|parcel| parcel.account_id == account)
        {
            let route = ParcelRoute::Link {
                from_region: self.id,
                border_id: link.border_id,
                sequence: parcel.sequence,
                is_open: !link.is_closed,
            };
            return Some((ParcelId(route), &parcel.account));
        }
        let stream = self.get_stream_to(to_region);
        (self.deliveries.list_queue(stream).rev()).find_map(|delivery| match &delivery.payload {
            Payload::Account(id, contents) if *id == account => Some((
                ParcelId(ParcelRoute::Delivery(stream, delivery.get_position())),
                contents,
            )),
            _ => None,
        })
    }

    fn is_parcel_pending(&self, account: AccountId, parcel: ParcelId) -> bool {
        match parcel.0 {
            ParcelRoute::Link {
                from_region,
                border_id,
                sequence,
                ..
            } => (self.links.iter()).any(|link| {
                (link.peer, link.border_id) == (from_region, border_id)
                    && link.inbound.counters.sequence < sequence
            }),
            ParcelRoute::Delivery(stream, position) => {
                !self.deliveries.has_applied(stream, position)
            }
            ParcelRoute::UnpairedLink {
                from_region,
                border_id,
                sequence,
                has_other_border,
            } => {
                let is_followed =
                    |parcel: &Parcel| (parcel.account_id, parcel.sequence) == (account, sequence);
                from_region == self.id
                    && (self.links.iter())
                        .filter(|link| {
                            link.border_id == border_id && (has_other_border || !link.is_closed)
                        })
                        .any(|link| link.parcels.iter().any(is_followed))
            }
        }
    }

    pub(crate) fn list_parcel_accounts(&self) -> BTreeSet<AccountId> {
        let parcels = self.links.iter().flat_map(|link| &link.parcels);
        let delivered_accounts =
            (self.deliveries.list_pending()).filter_map(|delivery| match delivery.payload {
                Payload::Account(id, _) => Some(id),
                Payload::Message(_) => None,
            });
        (parcels
            .map(|parcel| parcel.account_id)
            .chain(delivered_accounts))
        .collect()
    }

    /// Returns the number of forwarding records.
    pub fn count_departed_accounts(&self) -> usize {
        self.accounts.departures.len()
    }

    /// Returns `account`, or where the region's forwarding record says that it went.
    pub fn find_account(&self, account: AccountId) -> AccountLookup {
        match self.trace_account(account, 0, None) {
            AccountTrace::Present(contents) => AccountLookup::Present(contents),
            AccountTrace::Departed { pointer, parcel } => {
                let to_region = pointer.region;
                parcel.map_or(AccountLookup::Moved { to_region }, |(_, account)| {
                    AccountLookup::InTransit { to_region, account }
                })
            }
            _ => AccountLookup::Unknown,
        }
    }

    /// Answers a search that followed a pointer of `version` here, together with `parcel` if the
    /// previous region still retains one.
    pub fn trace_account(
        &self,
        account: AccountId,
        version: u64,
        parcel: Option<ParcelId>,
    ) -> AccountTrace {
        // While the parcel is pending, a resident account with its ID is a duplicate.
        if parcel.is_some_and(|parcel| self.is_parcel_pending(account, parcel)) {
            return AccountTrace::ParcelPending;
        }
        if let Some(ParcelId(ParcelRoute::Link {
            from_region,
            border_id,
            sequence,
            is_open,
        })) = parcel
            && let link = self.links.iter().find(|link| link.peer == from_region)
            && link.map_or(is_open, |link| link.border_id != border_id)
        {
            return AccountTrace::BorderAbsent(ParcelId(ParcelRoute::UnpairedLink {
                from_region,
                border_id,
                sequence,
                has_other_border: link.is_some(),
            }));
        }
        if let Some(contents) = self.accounts.get_table().peek(account) {
            return AccountTrace::Present(contents.into_owned());
        }
        match self.accounts.departures.get(&account) {
            Some(&pointer) if pointer.version > version && pointer.is_closure() => {
                AccountTrace::Closed(pointer, self.marker)
            }
            Some(&pointer) if pointer.version > version => {
                let parcel = (self.find_parcel(account, pointer.region))
                    .map(|(id, contents)| (id, contents.clone()));
                AccountTrace::Departed { pointer, parcel }
            }
            _ => AccountTrace::Unknown,
        }
    }

    /// Iterates over the forwarding records whose parcel has been acknowledged. Only these are
    /// reported, so the registry never points ahead of an account.
    pub fn list_delivered_accounts(&self) -> impl Iterator<Item = (AccountId, AccountPointer)> {
        let parcel_accounts = self.list_parcel_accounts();
        (self.accounts.departures.iter())
            .filter(move |(account, _)| !parcel_accounts.contains(account))
            .map(|(&account, &pointer)| (account, pointer))
    }

    pub(super) fn record_arrival(&mut self, account: AccountId) {
        self.accounts.arrivals.insert(account, self.applied_index);
    }

    /// Returns the first `max_count` arrivals after `cursor` whose accounts are still resident, each as
    /// a log index and an account. Only the latest 16,384 are retained, and a snapshot of format 2 has none.
    pub fn list_arrivals(
        &self,
        cursor: Option<(u64, AccountId)>,
        max_count: usize,
    ) -> Vec<(u64, AccountId)> {
        (self.accounts.arrivals.list_after(cursor).take(max_count)).collect()
    }

    /// Returns the first `max_count` accounts from `first_account` on that `is_selected` accepts and
    /// that the region holds or has a forwarding record of, in ascending order.
    pub fn list_known_accounts(
        &self,
        first_account: AccountId,
        max_count: usize,
        is_selected: impl Fn(AccountId) -> bool,
    ) -> Vec<KnownAccount> {
        let parcel_accounts = self.list_parcel_accounts();
        let held =
            (self.accounts.get_table().list_ids(first_account..)).map(|&account| KnownAccount {
                account,
                version: self.accounts.get_pointer_version(),
                presence: AccountPresence::Held,
                arrival_version: Some(self.accounts.get_arrival_version(account)),
            });
        let departed =
            (self.accounts.departures.range(first_account..)).map(|(&account, pointer)| {
                KnownAccount {
                    account,
                    version: pointer.version.saturating_sub(1),
                    arrival_version: None,
                    presence: if pointer.is_closure() {
                        AccountPresence::Closed
                    } else if parcel_accounts.contains(&account) {
                        AccountPresence::InParcel
                    } else {
                        AccountPresence::Delivered
                    },
                }
            });
        let is_listed = |known: &KnownAccount| is_selected(known.account);
        let mut accounts: Vec<_> = (held.filter(is_listed).take(max_count))
            .chain(departed.filter(is_listed).take(max_count))
            .collect();
        accounts.sort_by_key(|known| known.account);
        accounts.truncate(max_count);
        accounts
    }

    /// Returns the number of this region's lossy recoveries that the registry has been told of.
    pub fn get_reported_recovery_count(&self) -> u64 {
        self.reported_recovery_count
    }
}
