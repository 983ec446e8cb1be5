//! Transfers the snapshots of regions in parts, so that their size is not limited by memory.

use bytes::Bytes;
use reqwest::Method;

use crate::transport::{ApiRequest, LONG_ATTEMPT_TIMEOUT};
use crate::{Client, ClientError};

impl Client {
    /// Like [`read_cut_snapshot`](Self::read_cut_snapshot), from `offset` on. Fewer than `max_bytes` mark the end.
    pub async fn read_cut_snapshot_part(
        &self,
        region: u32,
        epoch: u64,
        offset: usize,
        max_bytes: Option<usize>,
    ) -> Result<Bytes, ClientError> {
        let request =
            ApiRequest::for_region(Method::GET, region, &format!("cuts/{epoch}/snapshot"))
                .with_query([("offset", Some(offset)), ("max_bytes", max_bytes)]);
        (self
            .transport
            .fetch_bytes(request.with_timeout(LONG_ATTEMPT_TIMEOUT)))
        .await
    }
}
