//! Takes a message to its account, into the region's held messages, or into a delivery.
//!
//! Invariant: a message with assets is never dropped. What its account cannot take goes back to its
//! sender, and what cannot go back stays held.

use super::Execution;
use crate::limits::{MAX_ACCOUNT_OFFER_BYTES, MAX_HELD_MESSAGE_BYTES, MAX_OFFER_COUNT};
use crate::sign::Sign;
use crate::state::account_history::ChangeCause;
use crate::state::accounts::check_limit;
use crate::state::effect::Effect;
use crate::state::held_messages::MessageKey;
use crate::state::message::{Message, MessageKind};
use crate::state::offers::OfferKey;
use crate::state::sizes::measure_state;
use crate::{
    AccountId, Assets, Location, MadeOffer, Notice, NoticeKind, Offer, OfferId, Refusal, RegionId,
};

impl Execution<'_> {
    /// Starts the transfer or the offer of a command, which is refused if that is certain to fail.
    pub(super) fn submit_message(&mut self, message: Message) -> Result<(), Refusal> {
        let account = message.to_account;
        if self.state.accounts.holds_account(account) {
            self.check_message(&message)?;
            return self.apply_message(message);
        }
        let held_bytes = self.state.held_messages.get_byte_count() + message.measure_bytes();
        check_limit(
            "the bytes of the region's held messages",
            held_bytes,
            MAX_HELD_MESSAGE_BYTES,
        )?;
        match self.find_account_region(account) {
            None => Err(Refusal::RecipientNotFound { account }),
            Some(region) if self.is_remote_region(region) => self.send_message(region, message),
            Some(_) => self.post_message(message),
        }
    }

    /// Returns whether `region` is another region of the world. A stored region ID can outlive both
    /// the region and the directory's record of its heir, and a delivery to it would never arrive.
    pub(super) fn is_remote_region(&self, region: RegionId) -> bool {
        region != self.state.id
            && (self.leader.as_ref())
                .is_some_and(|leader| leader.registry_facts.regions.contains(region))
    }

    fn find_account_region(&self, account: AccountId) -> Option<RegionId> {
        (self.state).find_current_region(self.leader.as_ref()?.registry_facts, account)
    }

    pub(super) fn send_message(
        &mut self,
        to_region: RegionId,
        message: Message,
    ) -> Result<(), Refusal> {
        self.begin_history()?;
        self.emit_effect(Effect::SendMessage {
            to_region,
            message: message.into(),
            is_continuation: self.has_sent_to(to_region),
        })
    }

    /// Applies or returns `message` if its account is here, and otherwise holds it.
    pub(super) fn post_message(&mut self, message: Message) -> Result<(), Refusal> {
        if self.can_process(&message) {
            return self.process_message(message);
        }
        if let Some(leader) = &mut self.leader {
            leader.unrouted_accounts.push(message.to_account);
        }
        self.emit_effect(Effect::HoldMessage(message.into()))
    }

    /// A cancellation is not repeated at once, because it would circulate until its offer arrives.
    fn can_process(&self, message: &Message) -> bool {
        self.state.accounts.holds_account(message.to_account)
            && match message.kind {
                MessageKind::Return | MessageKind::Settlement { .. } => {
                    self.check_message(message).is_ok()
                }
                MessageKind::MissedCancellation { offer, nonce } => self
                    .find_made_offer(message.to_account, offer, nonce)
                    .is_none(),
                _ => true,
            }
    }

    fn process_message(&mut self, message: Message) -> Result<(), Refusal> {
        let refusal = self.check_message(&message).err();
        match refusal.and_then(|_| message.build_return()) {
            Some(returned_message) => self.post_message(returned_message),
            None => self.apply_message(message),
        }
    }

    fn find_made_offer(&self, account: AccountId, offer: OfferId, nonce: u64) -> Option<MadeOffer> {
        let made_offers = self.state.accounts.get_account(account)?.offers.get_made();
        made_offers
            .get(&offer)
            .copied()
            .filter(|made_offer| made_offer.nonce == nonce)
    }

    /// Checks that the account of `message` can take it.
    fn check_message(&self, message: &Message) -> Result<(), Refusal> {
        let (account, from_account) = (message.to_account, message.from_account);
        let contents = self.state.accounts.require_account(account)?;
        let offers = contents.offers.get_received();
        match message.kind {
            MessageKind::Offer { offer, .. } if offers.contains_key(&(from_account, offer)) => {
                Err(Refusal::OfferExists {
                    from_account,
                    offer,
                })
            }
            MessageKind::Offer { .. } => {
                check_limit(
                    "the account's count of received offers",
                    offers.len() + 1,
                    MAX_OFFER_COUNT,
                )?;
                let size = self.state.accounts.get_account_size(account);
                let offer_bytes = size.received_offer_bytes + message.measure_bytes();
                check_limit(
                    "the bytes of the account's received offers",
                    offer_bytes,
                    MAX_ACCOUNT_OFFER_BYTES,
                )?;
                self.check_state_bytes(None, message.measure_bytes())
            }
            MessageKind::Cancellation { offer, nonce } => {
                match offers.get(&(from_account, offer)) {
                    Some(held_offer) if held_offer.nonce == nonce => Ok(()),
                    _ => Err(Refusal::OfferNotFound {
                        from_account,
                        offer,
                    }),
                }
            }
            _ => self.check_credit(account, &message.assets),
        }
    }

    pub(super) fn check_credit(&self, account: AccountId, assets: &Assets) -> Result<(), Refusal> {
        self.state.check_units_credit(account, &assets.amounts)?;
        let contents = self.state.accounts.require_account(account)?;
        // An unreadable state may contain any key. A refund to it is held, and a transfer is returned.
        let may_exist = |key| (contents.state.load()).map_or(true, |state| state.contains_key(key));
        if let Some(key) = (assets.entries.keys()).find(|&key| may_exist(key)) {
            return Err(Refusal::EntryExists {
                account,
                key: key.clone(),
            });
        }
        self.check_state_bytes(Some(account), measure_state(&assets.entries))
    }

    pub(super) fn credit_assets(
        &mut self,
        account: AccountId,
        assets: Assets,
        cause: ChangeCause,
    ) -> Result<(), Refusal> {
        for (quantity, amount) in assets.list_units() {
            let write = (quantity, Sign::Credit, amount);
            self.write_balance(Location::Account(account), write, || cause.clone())?;
        }
        for (key, mut entry) in assets.entries {
            self.describe_effects(|| Effect::Cause(cause.clone()));
            entry.version = self.state.accounts.state_version.saturating_add(1);
            self.set_account_entry(account, key, Some(entry))?;
        }
        Ok(())
    }

    /// Applies `message`, which has passed [`check_message`](Self::check_message).
    fn apply_message(&mut self, message: Message) -> Result<(), Refusal> {
        let Message {
            from_account,
            to_account: account,
            kind,
            assets,
        } = message;
        let build_key = |offer| OfferKey {
            account,
            from_account,
            offer,
        };
        let build_notice = |kind, offer| Notice {
            counterparty: Some(from_account),
            offer,
            ..Notice::new(kind, account)
        };
        let mut notice = match kind {
            MessageKind::Transfer => build_notice(NoticeKind::TransferArrived, None),
            MessageKind::TransferWithMemo(memo) => {
                self.describe_effects(|| Effect::Memo(memo));
                self.apply_message(Message {
                    from_account,
                    to_account: account,
                    kind: MessageKind::Transfer,
                    assets,
                })?;
                let previous_memo = self.memo.clone().unwrap_or_default();
                self.describe_effects(|| Effect::Memo(previous_memo));
                return Ok(());
            }
            MessageKind::Return => build_notice(NoticeKind::TransferReturned, None),
            MessageKind::Settlement { offer, outcome } => {
                // The request that ends a lost offer may be repeated.
                if outcome == NoticeKind::OfferLost
                    && (self.get_made_offers(account)?.get(&offer))
                        .is_none_or(|made_offer| made_offer.to_account != from_account)
                {
                    return Ok(());
                }
                self.emit_effect(Effect::SetMadeOffer(account, offer, None))?;
                build_notice(outcome, Some(offer))
            }
            MessageKind::Offer {
                offer,
                nonce,
                take,
                expiry_unix_ms,
                from_region,
            } => {
                let terms = Offer {
                    give: assets,
                    take,
                    expiry_unix_ms,
                    from_region,
                    nonce,
                };
                self.emit_effect(Effect::SetOffer(build_key(offer), Some(terms.into())))?;
                return self.emit_notice(build_notice(NoticeKind::OfferArrived, Some(offer)));
            }
            MessageKind::Cancellation { offer, .. } => {
                return self.withdraw_offer(build_key(offer), NoticeKind::OfferCancelled);
            }
            MessageKind::MissedCancellation { offer, nonce } => {
                return (self.find_made_offer(account, offer, nonce))
                    .map_or(Ok(()), |made_offer| {
                        self.send_cancellation(account, offer, made_offer)
                    });
            }
        };
        notice.amounts.extend(assets.list_units());
        notice.entries.extend(assets.entries.keys().cloned());
        let cause = ChangeCause::for_trade(notice.kind.into(), from_account, notice.offer);
        self.credit_assets(account, assets, cause)?;
        self.emit_notice(notice)
    }

    fn release_message(&mut self, key: MessageKey) -> Result<Message, Refusal> {
        let message = self.state.held_messages.get_messages()[&key].clone();
        self.emit_effect(Effect::ReleaseMessage(key))?;
        Ok(message)
    }

    /// Processes the held message `key` if its account can take it now.
    pub fn deliver_held_message(
        &mut self,
        key: MessageKey,
        repeats_cancellation: bool,
    ) -> Result<(), Refusal> {
        let message = &self.state.held_messages.get_messages()[&key];
        let is_repeated =
            repeats_cancellation && matches!(message.kind, MessageKind::MissedCancellation { .. });
        if !is_repeated && !self.can_process(message) {
            return Ok(());
        }
        let message = self.release_message(key)?;
        self.process_message(message)
    }

    pub fn forward_held_message(
        &mut self,
        key: MessageKey,
        to_region: RegionId,
    ) -> Result<(), Refusal> {
        let message = self.release_message(key)?;
        self.send_message(to_region, message)
    }

    /// Returns the held message `key`, whose account does not exist, if it has a way back.
    pub fn return_held_message(&mut self, key: MessageKey) -> Result<(), Refusal> {
        let message = &self.state.held_messages.get_messages()[&key];
        let returned_message = message.build_return();
        if returned_message.is_some() || message.assets == Assets::default() {
            self.emit_effect(Effect::ReleaseMessage(key))?;
        }
        returned_message.map_or(Ok(()), |message| self.post_message(message))
    }
}
