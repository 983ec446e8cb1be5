//! The operation that each action of a player sends.

use zinc_flux_ledger::{
    AcceptedTerms, AccountId, AssetSelection, Assets, Location, OfferTerms, Operation,
};

use crate::history::PlayerAction;

/// An offer whose acceptance was refused expires within the drain.
const OFFER_TIMEOUT_S: u32 = 5;

impl PlayerAction {
    pub(crate) fn build_operation(self, account: AccountId) -> Operation {
        match self {
            Self::Mine {
                cell,
                quantity,
                amount,
            } => Operation::Move {
                from: Location::Cell(cell),
                to: Location::Account(account),
                quantity,
                amount,
            },
            Self::Deposit {
                cell,
                quantity,
                amount,
            } => Operation::Move {
                from: Location::Account(account),
                to: Location::Cell(cell),
                quantity,
                amount,
            },
            Self::Carry { destination } | Self::Teleport { destination } => Operation::Carry {
                account,
                to_region: destination,
            },
            Self::Transfer {
                partner,
                quantity,
                amount,
            } => Operation::Transfer {
                account,
                to_account: partner,
                assets: AssetSelection::from_amount(quantity, amount),
            },
            Self::Offer {
                partner,
                offer,
                quantity,
                amount,
                price_quantity,
            } => Operation::Offer {
                account,
                offer,
                to_account: partner,
                terms: Box::new(OfferTerms {
                    give: AssetSelection::from_amount(quantity, amount),
                    take: AssetSelection::from_amount(price_quantity, 1),
                    timeout_s: OFFER_TIMEOUT_S,
                }),
            },
            Self::Accept {
                partner,
                offer,
                quantity,
                amount,
                price_quantity,
            } => Operation::AcceptOffer {
                account,
                from_account: partner,
                offer,
                terms: Box::new(AcceptedTerms {
                    give: Assets::from_amount(quantity, amount),
                    take: AssetSelection::from_amount(price_quantity, 1),
                }),
            },
        }
    }
}
