//! The open offers and undelivered transfers of an import file.

use anyhow::{Context, Result, bail, ensure};
use zinc_flux::limits::{MAX_ASSET_ENTRY_COUNT, MAX_OFFER_COUNT};
use zinc_flux::{AccountId, AssetSelection, Assets, NoticeKind, OfferId, RegionId, StateEntry};
use zinc_flux_ledger::{Message, MessageKind};

use super::record::{Amounts, EntryRecord, OfferRecord, TransferRecord};
use super::{WorldBuilder, decode_value};

impl WorldBuilder {
    pub(super) fn add_offer(&mut self, record: OfferRecord) -> Result<()> {
        let (account, id) = (record.account.0, record.id.0);
        // In an exported world, a lossy recovery may have discarded the account, or a merge joined
        // the offers of its copies.
        let is_export = self.world.exported_from.is_some();
        ensure!(
            is_export || self.account_regions.contains_key(&AccountId(account)),
            "account {account} is not defined"
        );
        let region = self.find_message_region(AccountId(account))?;
        ensure!(
            account != record.to_account.0,
            "account and to_account are both {account}"
        );
        ensure!(
            self.offers.insert((account, id)),
            "account {account} has two offers with id {id}"
        );
        ensure!(
            is_export
                || self
                    .offers
                    .range((account, 0)..=(account, u64::MAX))
                    .count()
                    <= MAX_OFFER_COUNT,
            "account {account} exceeds the limit of {MAX_OFFER_COUNT} offers"
        );
        check_entry_count(record.take_entries.len())?;
        let take = AssetSelection {
            amounts: self.resolve_amounts(record.take)?,
            entries: record
                .take_entries
                .into_iter()
                .map(|(key, version)| (key, version.map(|version| version.0)))
                .collect(),
        };
        let message = Message {
            from_account: AccountId(account),
            to_account: AccountId(record.to_account.0),
            // A later offer with this ID has a positive nonce.
            kind: MessageKind::Offer {
                offer: OfferId(id),
                nonce: 0,
                from_region: region,
                take,
                expiry_unix_ms: record.expiry_unix_ms.0,
            },
            assets: self.add_assets(record.give, record.give_entries)?,
        };
        self.add_message(message)
    }

    pub(super) fn add_transfer(&mut self, record: TransferRecord) -> Result<()> {
        use NoticeKind::*;
        let kind = match (record.event.unwrap_or(TransferArrived), record.offer) {
            (TransferArrived, None) => MessageKind::Transfer,
            (TransferReturned, None) => MessageKind::Return,
            (
                outcome @ (OfferAccepted | OfferCancelled | OfferExpired | OfferReturned
                | OfferLost),
                Some(offer),
            ) => {
                let (account, id) = (record.to_account.0, offer.0);
                ensure!(
                    self.offers.insert((account, id)),
                    "account {account} has two offers with id {id}"
                );
                MessageKind::Settlement {
                    offer: OfferId(id),
                    outcome,
                }
            }
            _ => bail!(
                "expected a transfer's event without an offer, or an offer's outcome with one"
            ),
        };
        let message = Message {
            from_account: AccountId(record.account.0),
            to_account: AccountId(record.to_account.0),
            kind,
            assets: self.add_assets(record.amounts, record.entries)?,
        };
        self.add_message(message)
    }

    fn add_assets(&mut self, amounts: Amounts, entries: Vec<EntryRecord>) -> Result<Assets> {
        check_entry_count(entries.len())?;
        let mut assets = Assets {
            amounts: self.add_amounts(amounts)?.into(),
            ..Assets::default()
        };
        for EntryRecord {
            key,
            value,
            value_base64,
        } in entries
        {
            let value = decode_value(&key, value, value_base64)?.into();
            ensure!(
                !assets.entries.contains_key(&key),
                "key {key:?} is listed twice"
            );
            assets.entries.insert(key, StateEntry { version: 1, value });
        }
        Ok(assets)
    }

    /// Returns the region of `account`. Any region can hold a message for an absent one.
    fn find_message_region(&self, account: AccountId) -> Result<RegionId> {
        let first_region = self.world.region_indexes.keys().next();
        let region = self.account_regions.get(&account).or(first_region);
        region.copied().context("no region is defined")
    }

    fn add_message(&mut self, message: Message) -> Result<()> {
        if let Some((account, ..)) = message.find_made_offer()
            && let Some(&region) = self.account_regions.get(&account)
        {
            (self.world.made_offers.entry(region).or_default()).push(message.clone());
        }
        let region = self.find_message_region(message.to_account)?;
        self.world.messages.entry(region).or_default().push(message);
        Ok(())
    }
}

fn check_entry_count(entry_count: usize) -> Result<()> {
    ensure!(
        entry_count <= MAX_ASSET_ENTRY_COUNT,
        "{entry_count} entries exceed the limit of {MAX_ASSET_ENTRY_COUNT}"
    );
    Ok(())
}
