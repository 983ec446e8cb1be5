//! Converts the operations of the players to those of the HTTP API.

use anyhow::bail;
use zinc_flux::{AssetSelection, Location, Operation, QuantityId};
use zinc_flux_client::api;
use zinc_flux_workload::Plan;

#[inline]
pub fn convert_operation(plan: &Plan, operation: &Operation) -> anyhow::Result<api::Operation> {
    let convert_location = |location| match location {
        Location::Cell(cell) => api::Location::Cell(cell),
        Location::Account(account) => api::Location::Account(account.0.into()),
    };
    let convert_amounts = |assets: &AssetSelection| {
        let get_name =
            |quantity: QuantityId| plan.world.quantities[usize::from(quantity.0)].name.clone();
        api::Amounts(
            assets
                .amounts
                .iter()
                .map(|(&quantity, &amount)| (get_name(quantity), amount.into()))
                .collect(),
        )
    };
    match *operation {
        Operation::Move {
            from,
            to,
            quantity,
            amount,
        } => Ok(api::Operation::Move {
            from: convert_location(from),
            to: convert_location(to),
            quantity: plan.world.quantities[usize::from(quantity.0)].name.clone(),
            amount: amount.into(),
        }),
        Operation::Carry { account, to_region } => Ok(api::Operation::Carry {
            account: account.0.into(),
            to_region: to_region.0,
        }),
        Operation::RequireAccount { account } => Ok(api::Operation::RequireAccount {
            account: account.0.into(),
        }),
        Operation::Transfer {
            account,
            to_account,
            ref assets,
        } => Ok(api::Operation::Transfer {
            account: account.0.into(),
            to_account: to_account.0.into(),
            amounts: convert_amounts(assets),
            entries: Vec::new(),
        }),
        Operation::Offer {
            account,
            offer,
            to_account,
            ref terms,
        } => Ok(api::Operation::Offer {
            account: account.0.into(),
            offer: offer.0.into(),
            to_account: to_account.0.into(),
            give: convert_amounts(&terms.give),
            take: convert_amounts(&terms.take),
            give_entries: Vec::new(),
            take_entries: Vec::new(),
            timeout_s: terms.timeout_s,
        }),
        Operation::AcceptOffer {
            account,
            from_account,
            offer,
            ref terms,
        } => Ok(api::Operation::AcceptOffer {
            give: Some(convert_amounts(&AssetSelection {
                amounts: terms.give.amounts.clone().into_iter().collect(),
                ..Default::default()
            })),
            take: Some(convert_amounts(&terms.take)),
            give_entries: Default::default(),
            take_entries: Vec::new(),
            account: account.0.into(),
            from_account: from_account.0.into(),
            offer: offer.0.into(),
        }),
        Operation::Put {
            account,
            ref key,
            ref value,
            expected_version,
        } => Ok(api::Operation::Put {
            account: account.map(|account| account.0.into()),
            key: key.clone(),
            value: api::StateValue(value.to_vec()),
            expected_version,
        }),
        _ => bail!("players do not issue {operation:?}"),
    }
}
