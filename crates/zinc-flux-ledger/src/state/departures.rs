//! Forwarding records, and what a region tells the account registry.
//!
//! Invariant: the versions of one account's [`AccountPointer`]s increase along its path. They derive
//! from `state_version`, which is a Lamport clock: a carry increments it, and an arrival raises it
//! to the sender's. A forwarding record stays until the account returns, or until the registry has
//! committed a pointer with at least its version.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Parcel, RegionState};
use crate::codec::{DecodeError, Reader};
use crate::{Account, AccountId, AccountLookup, RegionId};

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

/// The identity of a parcel, as its receiver sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParcelId {
    /// The sender.
    pub from_region: RegionId,
    sequence: u64,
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
    /// The region has not applied the parcel that the search follows.
    ParcelPending,
    /// The region has neither the account nor a later forwarding record.
    Unknown,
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
}

impl RegionState {
    /// Returns the version of a pointer to an account that the region holds now.
    pub(super) fn get_pointer_version(&self) -> u64 {
        self.state_version.saturating_add(FORMAT_1_VERSION + 1)
    }

    /// Returns the unacknowledged parcel of `account` on the link to `to_region`.
    pub(crate) fn find_parcel(&self, account: AccountId, to_region: RegionId) -> Option<&Parcel> {
        let link = self.links.iter().find(|link| link.peer == to_region)?;
        (link.parcels.iter()).rfind(|parcel| parcel.account_id == account)
    }

    fn list_parcel_accounts(&self) -> BTreeSet<AccountId> {
        let parcels = self.links.iter().flat_map(|link| &link.parcels);
        parcels.map(|parcel| parcel.account_id).collect()
    }

    /// Returns the number of forwarding records.
    pub fn count_departed_accounts(&self) -> usize {
        self.departures.len()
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
            AccountTrace::ParcelPending | AccountTrace::Unknown => AccountLookup::Unknown,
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
        if let Some(contents) = self.accounts.get(&account) {
            return AccountTrace::Present(contents.clone());
        }
        if let Some(parcel) = parcel
            && self.links.iter().any(|link| {
                link.peer == parcel.from_region && link.inbound.counters.sequence < parcel.sequence
            })
        {
            return AccountTrace::ParcelPending;
        }
        match self.departures.get(&account) {
            Some(&pointer) if pointer.version > version => {
                let parcel = self.find_parcel(account, pointer.region).map(|parcel| {
                    let id = ParcelId {
                        from_region: self.id,
                        sequence: parcel.sequence,
                    };
                    (id, parcel.account.clone())
                });
                AccountTrace::Departed { pointer, parcel }
            }
            _ => AccountTrace::Unknown,
        }
    }

    /// Iterates over the forwarding records whose parcel has been acknowledged. Only these are
    /// reported, so the registry never points ahead of an account.
    pub fn list_delivered_accounts(&self) -> impl Iterator<Item = (AccountId, AccountPointer)> {
        let parcel_accounts = self.list_parcel_accounts();
        (self.departures.iter())
            .filter(move |(account, _)| !parcel_accounts.contains(account))
            .map(|(&account, &pointer)| (account, pointer))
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
        let held = (self.accounts.range(first_account..)).map(|(&account, _)| KnownAccount {
            account,
            version: self.get_pointer_version(),
            presence: AccountPresence::Held,
        });
        let departed =
            (self.departures.range(first_account..)).map(|(&account, pointer)| KnownAccount {
                account,
                version: pointer.version.saturating_sub(1),
                presence: if parcel_accounts.contains(&account) {
                    AccountPresence::InParcel
                } else {
                    AccountPresence::Delivered
                },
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
