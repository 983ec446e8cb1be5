//! Changes the regions and borders of a running world from a host process.

use std::sync::Arc;
use std::time::{Duration, Instant};

use zinc_flux_cluster::control::{ChangeProgress, ControlRequest, ControlResponse, TopologyChange};
use zinc_flux_cluster::{Request, RequestError, Response};

use crate::NodeHandle;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl NodeHandle {
    /// Begins `change`, and blocks until it is complete or `timeout` has passed. Do not call it from
    /// a thread that ticks regions.
    ///
    /// An accepted change completes without its caller. After a transient error, it may have been
    /// accepted.
    pub fn change_topology(
        &self,
        change: TopologyChange,
        timeout: Duration,
    ) -> Result<ChangeProgress, RequestError> {
        let (key, change) = (uuid::Uuid::now_v7().as_u128(), Arc::new(change));
        let (mut request, start_time) = (
            ControlRequest::ChangeTopology { key, change },
            Instant::now(),
        );
        loop {
            let result = self.execute_request(Request::Control(request.clone()));
            let may_retry = start_time.elapsed() < timeout && !self.is_stopped();
            match result {
                Ok(Response::Control(ControlResponse::TopologyChange(progress))) => {
                    if progress.pending_work.is_none() || !may_retry {
                        return Ok(progress);
                    }
                    request = ControlRequest::AwaitTopologyChange(progress.version);
                }
                Ok(response) => {
                    return Err(RequestError::Invalid(format!(
                        "unexpected response {response:?}"
                    )));
                }
                Err(error) if error.is_transient() && may_retry => {
                    std::thread::sleep(RETRY_INTERVAL)
                }
                Err(error) => return Err(error),
            }
        }
    }
}
