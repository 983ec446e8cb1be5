//! A leader's requests to its node's account locator.

use zinc_flux_ledger::{AccountId, MissingAccount};

use super::writer_context::WriterContext;
use crate::message::{
    AnyRequest, Claimant, LOCATOR_TIMEOUT, LocatorRequest, RegistryResponse, RequestId,
    RequestResult, Resolution, Response,
};

pub(super) fn request_resolutions(
    context: &mut impl WriterContext,
    claimant: Claimant,
    accounts: Vec<(AccountId, MissingAccount)>,
) -> RequestId {
    let request = LocatorRequest::Resolve(claimant, accounts);
    send_to_locator(context, request)
}

/// Requests the results that the search `id` has so far. Its own response then lacks them.
pub(super) fn request_partial_resolutions(
    context: &mut impl WriterContext,
    id: RequestId,
) -> RequestId {
    send_to_locator(context, LocatorRequest::TakeResolutions(id))
}

fn send_to_locator(context: &mut impl WriterContext, request: LocatorRequest) -> RequestId {
    context.send_request(AnyRequest::Locator(request), LOCATOR_TIMEOUT)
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
