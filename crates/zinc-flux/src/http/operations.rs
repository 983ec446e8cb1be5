//! Converts operations between their JSON and ledger forms.

use zinc_flux_api as api;
use zinc_flux_ledger::{AccountId, Location, Operation, RegionId};

use super::problem::ApiResult;
use super::registry::Registry;

pub(super) fn decode_operation(
    registry: Registry<'_>,
    operation: &api::Operation,
) -> ApiResult<Operation> {
    let decode_account = |account: api::AccountKey| AccountId(account.0);
    let decode_location = |location| match location {
        api::Location::Cell(cell) => Location::Cell(cell),
        api::Location::Account(account) => Location::Account(decode_account(account)),
    };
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
    })
}

pub(super) fn encode_operation(
    registry: Registry<'_>,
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
            quantity: registry.get_name(quantity)?,
            amount: amount.into(),
        },
        Operation::Source {
            to,
            quantity,
            amount,
            reason,
        } => api::Operation::Source {
            to: encode_location(to),
            quantity: registry.get_name(quantity)?,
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
            quantity: registry.get_name(quantity)?,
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
    })
}
