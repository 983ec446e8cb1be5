//! Transfers the snapshots of regions in parts, so that their size is not limited by memory.

use bytes::Bytes;
use reqwest::Method;
use zinc_flux_api::ArchivedWorld;
use zinc_flux_blob::BlobReference;
use zinc_flux_ledger::world::WorldDefinition;

use crate::transport::{ApiRequest, LONG_ATTEMPT_TIMEOUT};
use crate::{Client, ClientError};

/// The cell values of the regions in flight. An export needs about 30 bytes for each.
const MAX_TRANSFERRED_VALUE_COUNT: usize = 3 << 24;

/// A world with many regions gets one concurrent transfer for this many, within these limits.
const REGIONS_PER_TRANSFER: usize = 256;
const MIN_TRANSFER_COUNT: usize = 16;
const MAX_TRANSFER_COUNT: usize = 64;

/// Returns how many regions of `definition` to upload or download at once.
pub fn choose_transfer_count(definition: &WorldDefinition) -> usize {
    let cell_counts = definition.regions.iter().map(|region| region.cell_count);
    let value_count = cell_counts.max().unwrap_or(0) as usize * definition.quantities.len();
    let max_count = (definition.regions.len() / REGIONS_PER_TRANSFER)
        .clamp(MIN_TRANSFER_COUNT, MAX_TRANSFER_COUNT);
    (MAX_TRANSFERRED_VALUE_COUNT / value_count.max(1)).clamp(1, max_count)
}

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

    /// Returns the chunks of the snapshot of `region` at `epoch` that precede its blobs.
    pub async fn list_cut_chunks(
        &self,
        region: u32,
        epoch: u64,
    ) -> Result<Vec<BlobReference>, ClientError> {
        let request = ApiRequest::for_region(Method::GET, region, &format!("cuts/{epoch}/chunks"));
        let body = self
            .transport
            .fetch_bytes(request.with_timeout(LONG_ATTEMPT_TIMEOUT))
            .await?;
        BlobReference::decode_list(&body)
            .ok_or_else(|| ClientError::MalformedResponse("a chunk is incomplete".to_owned()))
    }

    /// Returns the world's origin, members and token hashes. The read is linearizable.
    pub async fn get_archived_world(&self) -> Result<ArchivedWorld, ClientError> {
        (self
            .transport
            .fetch_json(ApiRequest::new(Method::GET, "/v1/archive/world")))
        .await
    }

    /// Returns the ID of the world that has answered last. It changes only to a successor from a salvage.
    pub fn get_pinned_world_id(&self) -> Option<String> {
        Some(
            self.transport
                .world_pin
                .get_value()?
                .to_str()
                .ok()?
                .to_owned(),
        )
    }

    /// Like [`create_region`](Self::create_region), from the manifest of a snapshot. If the result is not
    /// empty, upload the blobs with those indexes and repeat the call.
    pub async fn create_region_from_manifest(
        &self,
        region: u32,
        manifest: Bytes,
    ) -> Result<Vec<u32>, ClientError> {
        let body = self.upload_region_part(region, "", manifest).await?;
        if body.is_empty() {
            return Ok(Vec::new());
        }
        crate::transport::decode_json(&body)
    }

    /// Stores the blobs of the snapshot `packed`, for the manifest of `region`.
    pub async fn upload_region_blobs(&self, region: u32, packed: Bytes) -> Result<(), ClientError> {
        (self.upload_region_part(region, "/blobs", packed).await).map(drop)
    }

    pub(super) async fn upload_region_part(
        &self,
        region: u32,
        subpath: &str,
        body: impl Into<Bytes>,
    ) -> Result<Bytes, ClientError> {
        let request = ApiRequest::new(
            Method::PUT,
            format!("/v1/world/creation/regions/{region}{subpath}"),
        )
        .with_region(region)
        .with_body("application/octet-stream", body);
        (self
            .transport
            .fetch_bytes(request.with_timeout(LONG_ATTEMPT_TIMEOUT)))
        .await
    }
}
