//! Transfers and offers, as the commands of their accounts start and end them.
//!
//! Invariant: only the account that holds an offer removes it, and each removal sends exactly one
//! settlement. Acceptance, cancellation and expiry therefore exclude each other.

use std::collections::BTreeMap;

use super::Execution;
use crate::limits::MAX_OFFER_COUNT;
use crate::sign::Sign;
use crate::state::account_history::ChangeCause;
use crate::state::accounts::check_limit;
use crate::state::effect::Effect;
use crate::state::message::{Message, MessageKind};
use crate::state::offers::OfferKey;
use crate::{
    AcceptedTerms, AccountId, AssetSelection, Assets, HistoryCause, Location, MadeOffer, Notice,
    NoticeKind, OfferId, OfferTerms, Refusal, RegionId,
};

impl Execution<'_> {
    /// Removes the assets that `selection` names from `account`.
    fn debit_assets(
        &mut self,
        account: AccountId,
        selection: &AssetSelection,
        cause: ChangeCause,
    ) -> Result<Assets, Refusal> {
        self.state.accounts.require_account(account)?;
        let mut assets = Assets {
            amounts: (selection
                .amounts
                .iter()
                .map(|(&quantity, &amount)| (quantity, amount)))
            .collect(),
            ..Assets::default()
        };
        for (quantity, amount) in assets.list_units() {
            let write = (quantity, Sign::Debit, amount);
            self.write_balance(Location::Account(account), write, || cause.clone())?;
        }
        for (key, &expected_version) in &selection.entries {
            let Some(entry) =
                self.state
                    .accounts
                    .read_entry(Some(account), key, expected_version)?
            else {
                return Err(Refusal::EntryNotFound {
                    account,
                    key: key.clone(),
                });
            };
            assets.entries.insert(key.clone(), entry.clone());
            self.describe_effects(|| Effect::Cause(cause.clone()));
            self.set_account_entry(account, key.clone(), None)?;
        }
        Ok(assets)
    }

    pub(super) fn transfer_assets(
        &mut self,
        from_account: AccountId,
        to_account: AccountId,
        selection: &AssetSelection,
    ) -> Result<(), Refusal> {
        let cause = ChangeCause::for_trade(HistoryCause::TransferSent, to_account, None);
        let assets = self.debit_assets(from_account, selection, cause)?;
        self.submit_message(Message {
            from_account,
            to_account,
            kind: (self.memo.clone()).map_or(MessageKind::Transfer, MessageKind::TransferWithMemo),
            assets,
        })
    }

    pub(super) fn get_made_offers(
        &self,
        account: AccountId,
    ) -> Result<&BTreeMap<OfferId, MadeOffer>, Refusal> {
        let account = self.state.accounts.require_account(account)?;
        Ok(account.offers.get_made())
    }

    pub(super) fn make_offer(
        &mut self,
        from_account: AccountId,
        offer: OfferId,
        to_account: AccountId,
        terms: &OfferTerms,
    ) -> Result<(), Refusal> {
        let made_offers = self.get_made_offers(from_account)?;
        if made_offers.contains_key(&offer) {
            return Err(Refusal::OfferExists {
                from_account,
                offer,
            });
        }
        check_limit(
            "the account's count of made offers",
            made_offers.len() + 1,
            MAX_OFFER_COUNT,
        )?;
        for &quantity in terms.take.amounts.keys() {
            self.state.check_quantity(quantity)?;
        }
        let cause = ChangeCause::for_trade(HistoryCause::OfferMade, to_account, Some(offer));
        let assets = self.debit_assets(from_account, &terms.give, cause)?;
        // The effect raises the state version to this, and an account never sees a version twice.
        let nonce = self.state.accounts.state_version.saturating_add(1);
        let made_offer = MadeOffer {
            to_account,
            is_cancelling: false,
            miss_count: 0,
            nonce,
        };
        self.emit_effect(Effect::SetMadeOffer(from_account, offer, Some(made_offer)))?;
        let kind = MessageKind::Offer {
            offer,
            nonce,
            take: terms.take.clone(),
            from_region: self.state.id,
            expiry_unix_ms: (self.get_unix_time_ms())
                .saturating_add(1000 * u64::from(terms.timeout_s)),
        };
        self.submit_message(Message {
            from_account,
            to_account,
            kind,
            assets,
        })
    }

    pub(super) fn accept_offer(
        &mut self,
        key: OfferKey,
        terms: &AcceptedTerms,
    ) -> Result<(), Refusal> {
        let offer = self.state.accounts.find_offer(key)?.clone();
        if offer.expiry_unix_ms <= self.get_earliest_time_ms() {
            return Err(Refusal::OfferNotFound {
                from_account: key.from_account,
                offer: key.offer,
            });
        }
        if !offer.has_terms(terms) {
            return Err(Refusal::OfferTermsMismatch {
                from_account: key.from_account,
                offer: key.offer,
            });
        }
        let build_cause = |cause| ChangeCause::for_trade(cause, key.from_account, Some(key.offer));
        let price = self.debit_assets(
            key.account,
            &offer.take,
            build_cause(HistoryCause::OfferPaid),
        )?;
        self.emit_effect(Effect::SetOffer(key, None))?;
        self.check_credit(key.account, &offer.give)?;
        self.credit_assets(
            key.account,
            offer.give,
            build_cause(HistoryCause::OfferCredited),
        )?;
        self.send_settlement(key, offer.from_region, NoticeKind::OfferAccepted, price)
    }

    pub(super) fn cancel_offer(
        &mut self,
        from_account: AccountId,
        offer: OfferId,
    ) -> Result<(), Refusal> {
        let made_offers = self.get_made_offers(from_account)?;
        let mut made_offer = *(made_offers.get(&offer)).ok_or(Refusal::OfferNotFound {
            from_account,
            offer,
        })?;
        if std::mem::replace(&mut made_offer.is_cancelling, true) {
            return Ok(());
        }
        self.emit_effect(Effect::SetMadeOffer(from_account, offer, Some(made_offer)))?;
        self.send_cancellation(from_account, offer, made_offer)
    }

    /// Sends the cancellation of `made_offer`. Each miss repeats it, until the offer is settled.
    pub(super) fn send_cancellation(
        &mut self,
        from_account: AccountId,
        offer: OfferId,
        made_offer: MadeOffer,
    ) -> Result<(), Refusal> {
        let MadeOffer {
            to_account, nonce, ..
        } = made_offer;
        self.post_message(Message {
            from_account,
            to_account,
            kind: MessageKind::Cancellation { offer, nonce },
            assets: Assets::default(),
        })
    }

    /// Removes an offer that was cancelled or has expired, and refunds it.
    pub fn withdraw_offer(&mut self, key: OfferKey, outcome: NoticeKind) -> Result<(), Refusal> {
        let offer = self.state.accounts.find_offer(key)?.clone();
        self.emit_effect(Effect::SetOffer(key, None))?;
        self.emit_notice(Notice {
            counterparty: Some(key.from_account),
            offer: Some(key.offer),
            ..Notice::new(outcome, key.account)
        })?;
        self.send_settlement(key, offer.from_region, outcome, offer.give)
    }

    fn send_settlement(
        &mut self,
        key: OfferKey,
        offer_region: RegionId,
        outcome: NoticeKind,
        assets: Assets,
    ) -> Result<(), Refusal> {
        let offer = key.offer;
        let message = Message {
            from_account: key.account,
            to_account: key.from_account,
            kind: MessageKind::Settlement { offer, outcome },
            assets,
        };
        // A delivery cannot be redirected, so none goes to a region that the account may have left.
        if self.is_remote_region(offer_region)
            && !self.state.accounts.holds_account(key.from_account)
        {
            (self.state.held_messages.region_hints).insert(key.from_account, offer_region);
        }
        self.post_message(message)
    }
}
