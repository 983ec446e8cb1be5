//! The repair of offers after a lossy recovery.

use axum::Extension;
use axum::extract::{Path, Query};
use axum::response::NoContent;
use zinc_flux_api::LostOffer;
use zinc_flux_cluster::RegionRequest;
use zinc_flux_ledger::{self as ledger, AccountId, OfferId};

use super::{ApiResult, JsonBody, KeyQuery, Session};

/// Ends an offer that a lossy recovery has lost, so that its account can close. Any region serves it.
#[utoipa::path(post, path = "/v1/regions/{region}/lost-offers", request_body = LostOffer,
    params(KeyQuery),
    responses((status = NO_CONTENT)))]
pub async fn settle_lost_offer(
    Extension(session): Extension<Session>,
    Path(region): Path<u32>,
    Query(query): Query<KeyQuery>,
    JsonBody(body): JsonBody<LostOffer>,
) -> ApiResult<NoContent> {
    let request = RegionRequest::SettleLostOffer(ledger::LostOffer {
        account: AccountId(body.account.0),
        offer: OfferId(body.offer.0),
        to_account: AccountId(body.to_account.0),
    });
    query.change_region(&session, region, request).await?;
    Ok(NoContent)
}
