//! Reads accounts and state entries, and converts them to their documents.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use zinc_flux_api::{Account, AccountKey, MadeOffer, Offer, StateEntry, StateValue};
use zinc_flux_cluster::{RegionRequest, RegionResponse};
use zinc_flux_ledger::{AccountId, AccountLookup, ApplicationState, Refusal, RegionId};

use super::operations::{encode_amounts, encode_selectors};
use super::problem::{ApiError, ApiResult, expect_response};
use super::registry::Registry;
use super::session::Session;

/// Fails with 404 if `region` does not hold `account`.
pub(super) async fn read_account(
    session: &Session,
    region: u32,
    account: AccountKey,
) -> ApiResult<zinc_flux_ledger::Account> {
    let account = AccountId(account.0);
    let response = session
        .call_region(region, RegionRequest::ReadAccount(account))
        .await?;
    expect_response!(RegionResponse::Account(lookup) = response);
    let refusal = match lookup {
        AccountLookup::Present(account) => return Ok(account),
        AccountLookup::InTransit { to_region, .. } | AccountLookup::Moved { to_region } => {
            Refusal::AccountMoved { account, to_region }
        }
        AccountLookup::Unknown => Refusal::AccountNotFound { account },
    };
    Err(ApiError::from_refusal(
        StatusCode::NOT_FOUND,
        &refusal,
        None,
    ))
}

/// Fails with 404 if `region` does not hold `account`, or that has no entry with `key`.
pub(super) async fn read_account_entry(
    session: &Session,
    region: u32,
    account: AccountKey,
    key: &str,
) -> ApiResult<StateEntry> {
    let contents = read_account(session, region, account).await?;
    (contents.state.get(key).cloned().map(encode_entry))
        .ok_or_else(|| create_absent_entry_error(region, Some(account), key))
}

pub(super) fn create_absent_entry_error(
    region: u32,
    account: Option<AccountKey>,
    key: &str,
) -> ApiError {
    let detail = match account {
        Some(account) => format!("account {} has no entry with key {key:?}", account.0),
        None => format!("region {region} has no entry with key {key:?}"),
    };
    ApiError::new(StatusCode::NOT_FOUND, "not_found", detail)
}

pub(super) async fn encode_account(
    session: &mut Session,
    region: u32,
    in_transit_to: Option<RegionId>,
    account: &zinc_flux_ledger::Account,
) -> ApiResult<Account> {
    let encode = |registry: Registry<'_>| encode_contents(registry, region, in_transit_to, account);
    session.translate_quantities(encode).await
}

fn encode_contents(
    registry: Registry<'_>,
    region: u32,
    in_transit_to: Option<RegionId>,
    account: &zinc_flux_ledger::Account,
) -> ApiResult<Account> {
    let offers = (account.offers.get_received().iter()).map(|((from_account, id), offer)| {
        Ok(Offer {
            offer: id.0.into(),
            from_account: from_account.0.into(),
            give: encode_amounts(registry, &offer.give.amounts)?,
            take: encode_amounts(registry, &offer.take.amounts)?,
            give_entries: encode_state(&offer.give.entries),
            take_entries: encode_selectors(&offer.take),
            expiry_unix_ms: offer.expiry_unix_ms,
        })
    });
    let made_offers = (account.offers.get_made().iter()).map(|(id, offer)| MadeOffer {
        offer: id.0.into(),
        to_account: offer.to_account.0.into(),
        is_cancelling: offer.is_cancelling,
    });
    Ok(Account {
        region,
        in_transit_to: in_transit_to.map(|region| region.0),
        balances: encode_amounts(registry, &account.balances)?.0,
        state: encode_state(&account.state),
        offers: offers.collect::<ApiResult<_>>()?,
        made_offers: made_offers.collect(),
    })
}

fn encode_state(state: &ApplicationState) -> BTreeMap<String, StateEntry> {
    (state
        .iter()
        .map(|(key, entry)| (key.clone(), encode_entry(entry.clone()))))
    .collect()
}

pub(super) fn encode_entry(entry: zinc_flux_ledger::StateEntry) -> StateEntry {
    StateEntry {
        version: entry.version,
        value: StateValue(entry.value.into()),
    }
}
