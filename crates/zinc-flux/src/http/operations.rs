//! Converts operations between their JSON and ledger forms.

use zinc_flux_api as api;
use zinc_flux_ledger::{
    AcceptedTerms, AccountId, AssetSelection, Assets, Location, Notice, OfferId, OfferTerms,
    Operation, QuantityId, RegionId, StateEntry,
};

use super::problem::{ApiError, ApiResult};
use super::registry::Registry;

pub(super) fn decode_location(location: api::Location) -> Location {
    match location {
        api::Location::Cell(cell) => Location::Cell(cell),
        api::Location::Account(account) => Location::Account(AccountId(account.0)),
    }
}

pub(super) fn decode_operation(
    registry: Registry<'_>,
    operation: &api::Operation,
) -> ApiResult<Operation> {
    let decode_account = |account: api::AccountKey| AccountId(account.0);
    Ok(match *operation {
        api::Operation::Move {
            from,
            to,
            ref quantity,
            amount,
        } => Operation::Move {
            from: decode_location(from),
            to: decode_location(to),
            quantity: registry.get_id(quantity)?,
            amount: amount.0,
        },
        api::Operation::Source {
            to,
            ref quantity,
            amount,
            ref reason,
        } => Operation::Source {
            to: decode_location(to),
            quantity: registry.get_id(quantity)?,
            amount: amount.0,
            reason: reason.clone(),
        },
        api::Operation::Sink {
            from,
            ref quantity,
            amount,
            ref reason,
        } => Operation::Sink {
            from: decode_location(from),
            quantity: registry.get_id(quantity)?,
            amount: amount.0,
            reason: reason.clone(),
        },
        api::Operation::Carry { account, to_region } => Operation::Carry {
            account: decode_account(account),
            to_region: RegionId(to_region),
        },
        api::Operation::RequireAccount { account } => Operation::RequireAccount {
            account: decode_account(account),
        },
        api::Operation::Get {
            account,
            ref key,
            expected_version,
        } => Operation::Get {
            account: account.map(decode_account),
            key: key.clone(),
            expected_version,
        },
        api::Operation::Put {
            account,
            ref key,
            ref value,
            expected_version,
        } => Operation::Put {
            account: account.map(decode_account),
            key: key.clone(),
            value: value.0.clone().into(),
            expected_version,
        },
        api::Operation::Delete {
            account,
            ref key,
            expected_version,
        } => Operation::Delete {
            account: account.map(decode_account),
            key: key.clone(),
            expected_version,
        },
        api::Operation::CloseAccount { account } => Operation::CloseAccount {
            account: decode_account(account),
        },
        api::Operation::Transfer {
            account,
            to_account,
            ref amounts,
            ref entries,
        } => Operation::Transfer {
            account: decode_account(account),
            to_account: decode_account(to_account),
            assets: decode_assets(registry, amounts, entries)?,
        },
        api::Operation::Offer {
            account,
            offer,
            to_account,
            ref give,
            ref take,
            ref give_entries,
            ref take_entries,
            timeout_s,
        } => Operation::Offer {
            account: decode_account(account),
            offer: OfferId(offer.0),
            to_account: decode_account(to_account),
            terms: Box::new(OfferTerms {
                give: decode_assets(registry, give, give_entries)?,
                take: decode_assets(registry, take, take_entries)?,
                timeout_s,
            }),
        },
        api::Operation::AcceptOffer {
            account,
            from_account,
            offer,
            give: Some(ref give),
            take: Some(ref take),
            ref give_entries,
            ref take_entries,
        } => Operation::AcceptOffer {
            account: decode_account(account),
            from_account: decode_account(from_account),
            offer: OfferId(offer.0),
            terms: Box::new(AcceptedTerms {
                give: Assets {
                    amounts: decode_assets(registry, give, &[])?.amounts.into(),
                    entries: give_entries.iter().map(decode_offered_entry).collect(),
                },
                take: decode_assets(registry, take, take_entries)?,
            }),
        },
        // The region refuses it, unless it is the retry of a command from before the upgrade.
        api::Operation::AcceptOffer {
            account,
            from_account,
            offer,
            ..
        } => Operation::AcceptOfferWithoutTerms {
            account: decode_account(account),
            from_account: decode_account(from_account),
            offer: OfferId(offer.0),
        },
        api::Operation::CancelOffer { account, offer } => Operation::CancelOffer {
            account: decode_account(account),
            offer: OfferId(offer.0),
        },
        api::Operation::Memo { ref text } => Operation::Memo(text.clone()),
        api::Operation::Notice { event, account, .. } => {
            Operation::Notice(Notice::new(event, decode_account(account)).into())
        }
    })
}

fn decode_offered_entry((key, entry): (&String, &api::OfferedEntry)) -> (String, StateEntry) {
    let (version, value) = (entry.version, entry.value.0.clone().into());
    (key.clone(), StateEntry { version, value })
}

fn encode_offered_entry((key, entry): (String, StateEntry)) -> (String, api::OfferedEntry) {
    let (version, value) = (entry.version, api::StateValue(entry.value.into()));
    (key, api::OfferedEntry { version, value })
}

fn decode_assets(
    registry: Registry<'_>,
    amounts: &api::Amounts,
    entries: &[api::EntrySelector],
) -> ApiResult<AssetSelection> {
    let mut assets = AssetSelection::default();
    for (name, amount) in &amounts.0 {
        assets.amounts.insert(registry.get_id(name)?, amount.0);
    }
    for api::EntrySelector {
        key,
        expected_version,
    } in entries
    {
        if (assets.entries.insert(key.clone(), *expected_version)).is_some() {
            return Err(ApiError::from_invalid(format!(
                "entry key {key:?} is listed twice"
            )));
        }
    }
    Ok(assets)
}

pub(super) fn encode_amounts<'a>(
    registry: Registry<'_>,
    amounts: impl IntoIterator<Item = (&'a QuantityId, &'a u64)>,
) -> ApiResult<api::Amounts> {
    name_amounts(&|quantity| registry.get_name(quantity), amounts)
}

fn name_amounts<'a>(
    get_name: &impl Fn(QuantityId) -> ApiResult<String>,
    amounts: impl IntoIterator<Item = (&'a QuantityId, &'a u64)>,
) -> ApiResult<api::Amounts> {
    let amounts =
        (amounts.into_iter()).map(|(&quantity, &amount)| Ok((get_name(quantity)?, amount.into())));
    amounts.collect::<ApiResult<_>>().map(api::Amounts)
}

pub(super) fn encode_selectors(assets: &AssetSelection) -> Vec<api::EntrySelector> {
    let encode_selector = |(key, &expected_version): (&String, _)| api::EntrySelector {
        key: key.clone(),
        expected_version,
    };
    assets.entries.iter().map(encode_selector).collect()
}

/// Encodes `operation`, with the quantity names that `get_name` returns.
pub(super) fn encode_operation(
    get_name: &impl Fn(QuantityId) -> ApiResult<String>,
    operation: Operation,
) -> ApiResult<api::Operation> {
    let encode_account = |account: AccountId| api::AccountKey(account.0);
    let encode_location = |location| match location {
        Location::Cell(cell) => api::Location::Cell(cell),
        Location::Account(account) => api::Location::Account(encode_account(account)),
    };
    Ok(match operation {
        Operation::Move {
            from,
            to,
            quantity,
            amount,
        } => api::Operation::Move {
            from: encode_location(from),
            to: encode_location(to),
            quantity: get_name(quantity)?,
            amount: amount.into(),
        },
        Operation::Source {
            to,
            quantity,
            amount,
            reason,
        } => api::Operation::Source {
            to: encode_location(to),
            quantity: get_name(quantity)?,
            amount: amount.into(),
            reason,
        },
        Operation::Sink {
            from,
            quantity,
            amount,
            reason,
        } => api::Operation::Sink {
            from: encode_location(from),
            quantity: get_name(quantity)?,
            amount: amount.into(),
            reason,
        },
        Operation::Carry { account, to_region } => api::Operation::Carry {
            account: encode_account(account),
            to_region: to_region.0,
        },
        Operation::RequireAccount { account } => api::Operation::RequireAccount {
            account: encode_account(account),
        },
        Operation::Get {
            account,
            key,
            expected_version,
        } => api::Operation::Get {
            account: account.map(encode_account),
            key,
            expected_version,
        },
        Operation::Put {
            account,
            key,
            value,
            expected_version,
        } => api::Operation::Put {
            account: account.map(encode_account),
            key,
            value: api::StateValue(value.into()),
            expected_version,
        },
        Operation::Delete {
            account,
            key,
            expected_version,
        } => api::Operation::Delete {
            account: account.map(encode_account),
            key,
            expected_version,
        },
        Operation::CloseAccount { account } => api::Operation::CloseAccount {
            account: encode_account(account),
        },
        Operation::Transfer {
            account,
            to_account,
            assets,
        } => api::Operation::Transfer {
            account: encode_account(account),
            to_account: encode_account(to_account),
            amounts: name_amounts(get_name, &assets.amounts)?,
            entries: encode_selectors(&assets),
        },
        Operation::Offer {
            account,
            offer,
            to_account,
            terms,
        } => api::Operation::Offer {
            account: encode_account(account),
            offer: offer.0.into(),
            to_account: encode_account(to_account),
            give: name_amounts(get_name, &terms.give.amounts)?,
            take: name_amounts(get_name, &terms.take.amounts)?,
            give_entries: encode_selectors(&terms.give),
            take_entries: encode_selectors(&terms.take),
            timeout_s: terms.timeout_s,
        },
        Operation::AcceptOffer {
            account,
            from_account,
            offer,
            terms,
        } => api::Operation::AcceptOffer {
            account: encode_account(account),
            from_account: encode_account(from_account),
            offer: offer.0.into(),
            give: Some(name_amounts(get_name, &terms.give.amounts)?),
            take: Some(name_amounts(get_name, &terms.take.amounts)?),
            take_entries: encode_selectors(&terms.take),
            give_entries: terms
                .give
                .entries
                .into_iter()
                .map(encode_offered_entry)
                .collect(),
        },
        Operation::AcceptOfferWithoutTerms {
            account,
            from_account,
            offer,
        } => api::Operation::AcceptOffer {
            account: encode_account(account),
            from_account: encode_account(from_account),
            offer: offer.0.into(),
            give: None,
            take: None,
            give_entries: Default::default(),
            take_entries: Vec::new(),
        },
        Operation::CancelOffer { account, offer } => api::Operation::CancelOffer {
            account: encode_account(account),
            offer: offer.0.into(),
        },
        Operation::Memo(text) => api::Operation::Memo { text },
        Operation::Notice(notice) => api::Operation::Notice {
            event: notice.kind,
            account: encode_account(notice.account),
            counterparty: notice.counterparty.map(encode_account),
            offer: notice.offer.map(|offer| offer.0.into()),
            amounts: name_amounts(get_name, &notice.amounts)?,
            entries: notice.entries,
        },
    })
}
