//! The regions and borders of a running world. Changes need the `admin` scope.

use reqwest::Method;
use zinc_flux_api::{ChangeProgress, CreationProgress, RestorePlan, Topology, TopologyChange};

use crate::transport::{ApiRequest, LONG_ATTEMPT_TIMEOUT};
use crate::{Client, ClientError};

impl Client {
    /// Returns the regions and borders, including the changes that are not complete yet.
    pub async fn get_topology(&self) -> Result<Topology, ClientError> {
        self.transport
            .fetch_json(ApiRequest::new(Method::GET, "/v1/topology"))
            .await
    }

    /// Begins `change`, and waits up to 3 s for its completion.
    pub async fn change_topology(
        &self,
        change: &TopologyChange,
    ) -> Result<ChangeProgress, ClientError> {
        let request = ApiRequest::new(Method::POST, "/v1/topology/changes")
            .with_new_key()
            .with_json(change);
        self.transport
            .fetch_json(request.with_timeout(LONG_ATTEMPT_TIMEOUT))
            .await
    }

    /// Returns the progress of the change with `version` once it is complete, or after 3 s.
    pub async fn await_topology_change(&self, version: u64) -> Result<ChangeProgress, ClientError> {
        let request = ApiRequest::new(Method::GET, format!("/v1/topology/changes/{version}"));
        self.transport
            .fetch_json(request.with_timeout(LONG_ATTEMPT_TIMEOUT))
            .await
    }

    /// Like [`begin_world`](Self::begin_world), for a world whose topology has changed.
    pub async fn begin_restore(&self, plan: &RestorePlan) -> Result<CreationProgress, ClientError> {
        let request = ApiRequest::new(Method::PUT, "/v1/world/restoration").with_json(plan);
        self.transport
            .fetch_json(request.with_timeout(LONG_ATTEMPT_TIMEOUT))
            .await
    }
}
