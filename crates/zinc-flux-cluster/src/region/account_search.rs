//! A leader's requests to its node's account locator.

use zinc_flux_ledger::{AccountId, MissingAccount, RegionId};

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
    let request = LocatorRequest::Resolve(claimant, accounts);
    send_to_locator(context, claimant.region, request)
}

/// Requests the results that the search `id` has so far. Its own response then lacks them.
pub(super) fn request_partial_resolutions(
    context: &mut Context,
    region: RegionId,
    id: RequestId,
) -> RequestId {
    send_to_locator(context, region, LocatorRequest::TakeResolutions(id))
}

fn send_to_locator(context: &mut Context, region: RegionId, request: LocatorRequest) -> RequestId {
    context.send_request_as(
        Requester::RegionLeader(region),
        Destination::Local,
        AnyRequest::Locator(request),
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
