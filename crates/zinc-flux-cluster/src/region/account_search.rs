//! A leader's requests to its node's account locator.

use zinc_flux_ledger::{AccountId, MissingAccount};

use crate::context::Context;
use crate::message::{
    AnyRequest, Claimant, Destination, LOCATOR_TIMEOUT, LocatorRequest, RegistryResponse,
    RequestId, RequestResult, Resolution, Response,
};
use crate::request::Requester;

pub(super) fn request_resolutions(
    context: &mut Context,
    claimant: Claimant,
    accounts: Vec<(AccountId, MissingAccount)>,
) -> RequestId {
    context.send_request_as(
        Requester::RegionLeader(claimant.region),
        Destination::Local,
        AnyRequest::Locator(LocatorRequest::Resolve(claimant, accounts)),
        LOCATOR_TIMEOUT,
    )
}

/// Returns one resolution for each of a request's `account_count` accounts.
pub(super) fn read_resolutions(result: RequestResult, account_count: usize) -> Vec<Resolution> {
    let mut resolutions = match result {
        Ok(Response::Registry(RegistryResponse::Resolutions(resolutions))) => resolutions,
        _ => Vec::new(),
    };
    resolutions.resize(account_count, Resolution::Unavailable);
    resolutions
}
