//! The calls with which an archiver reads the history of accounts and reports its progress.

use reqwest::Method;
use zinc_flux_api::ArchiveReport;
use zinc_flux_ledger::{HistoryBatch, HistoryRequest};

use crate::transport::{ApiRequest, LONG_ATTEMPT_TIMEOUT};
use crate::{Client, ClientError};

impl Client {
    /// Reads and acknowledges the history of the regions that the node at `url` leads, in one attempt.
    /// Call [`report_archive`](Self::report_archive) first.
    pub async fn read_history(
        &self,
        url: &str,
        request: &HistoryRequest,
    ) -> Result<HistoryBatch, ClientError> {
        let request = ApiRequest::new(Method::POST, "/v1/archive/history")
            .with_body("application/octet-stream", request.encode())
            .with_timeout(LONG_ATTEMPT_TIMEOUT);
        let url = crate::routes::parse_node_url(url)?;
        let body = self.transport.fetch_bytes_from(&url, &request).await?;
        HistoryBatch::decode(&body)
            .map_err(|error| ClientError::MalformedResponse(error.to_string()))
    }

    /// Records the archive's progress in the cluster. The first call makes the world record its history.
    pub async fn report_archive(&self, report: &ArchiveReport) -> Result<(), ClientError> {
        let request = ApiRequest::new(Method::PUT, "/v1/archive").with_json(report);
        self.transport.fetch_bytes(request).await.map(drop)
    }

    /// Makes the world stop recording its history, and drop what the archive has not acknowledged.
    pub async fn stop_archiving(&self) -> Result<(), ClientError> {
        let request = ApiRequest::new(Method::DELETE, "/v1/archive");
        self.transport.fetch_bytes(request).await.map(drop)
    }
}
