//! Reads the directory before a token is denied, because the node may have missed its creation.
//!
//! Invariant: requests without a valid token share their reads, so they cannot fill the node's queue.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Mutex;
use zinc_flux_cluster::Request;
use zinc_flux_cluster::control::ControlRequest;

use super::problem::{ApiError, ApiResult};
use crate::NodeHandle;

/// The time limit of a request, which here includes the wait for an earlier read.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct TokenRefresher {
    /// The start of the latest read, and whether it succeeded.
    latest_read: Arc<Mutex<Option<(Instant, bool)>>>,
}

impl TokenRefresher {
    /// Returns once the node has every token whose creation was acknowledged before the call.
    pub async fn refresh_tokens(&self, node: &NodeHandle) -> ApiResult<()> {
        match tokio::time::timeout(REFRESH_TIMEOUT, self.read_view(node)).await {
            Ok(true) => Ok(()),
            _ => Err(ApiError::from_unavailable(
                "this node does not know the token, and cannot read the tokens from the directory",
            )),
        }
    }

    /// Returns whether a read that began after the call has succeeded.
    async fn read_view(&self, node: &NodeHandle) -> bool {
        let call_time = Instant::now();
        let mut latest_read = self.latest_read.clone().lock_owned().await;
        let now = node.get_time().monotonic;
        match *latest_read {
            Some((start_time, is_ok)) if start_time > call_time => return is_ok,
            // Each further read would only delay its callers until its timeout.
            Some((_, false)) if node.inspect_core(|core| core.is_directory_silent(now)) => {
                return false;
            }
            _ => {}
        }
        let node = node.clone();
        // The read outlives a caller that disconnects or times out, so the next one starts no second read.
        let read = tokio::spawn(async move {
            let (start_time, request) = (Instant::now(), ControlRequest::RefreshView);
            let is_ok = node.send_request(Request::Control(request)).await.is_ok();
            *latest_read = Some((start_time, is_ok));
            is_ok
        });
        read.await.unwrap_or(false)
    }
}
