//! A snapshot that is encoded later, on any thread.
//!
//! Invariant: it shares the columns and the account pages of its state, which copies one before it
//! next writes it. Later records therefore never change the result.

use std::fmt;
use std::sync::{Arc, LazyLock, OnceLock};

use zinc_flux_blob::{BlobError, BlobId, Snapshot};

type Encoder = Box<dyn FnOnce() -> Result<Snapshot, BlobError> + Send>;

/// The result of [`RegionState::capture_snapshot`](crate::RegionState::capture_snapshot). Clones
/// share one encoding.
#[derive(Clone)]
pub struct LazySnapshot {
    result: Arc<LazyLock<Result<Snapshot, BlobError>, Encoder>>,
    digest: Arc<OnceLock<BlobId>>,
    estimated_bytes: usize,
}

impl LazySnapshot {
    pub(super) fn new(estimated_bytes: usize, encoder: Encoder) -> Self {
        Self {
            result: Arc::new(LazyLock::new(encoder)),
            digest: Arc::default(),
            estimated_bytes,
        }
    }

    /// Returns the snapshot. The first call encodes it, and concurrent ones wait for that.
    pub fn encode_with_blobs(&self) -> Result<&Snapshot, BlobError> {
        (**self.result).as_ref().map_err(BlobError::clone)
    }

    /// Returns a hash that identifies the packed form, which differs between replicas. It encodes the snapshot.
    pub fn compute_digest(&self) -> Result<BlobId, BlobError> {
        let snapshot = self.encode_with_blobs()?;
        Ok(*(self.digest).get_or_init(|| BlobId::from_contents(&snapshot.to_manifest().encode())))
    }

    /// Returns the approximate size, blobs included, without encoding anything.
    pub fn estimate_bytes(&self) -> usize {
        self.estimated_bytes
    }
}

/// Replicas pack equal accounts into different blobs, so snapshots compare by their states.
impl PartialEq for LazySnapshot {
    fn eq(&self, other: &Self) -> bool {
        let decode_state =
            |snapshot: &Self| crate::RegionState::decode_with_blobs(snapshot.encode_with_blobs()?);
        self.encode_with_blobs() == other.encode_with_blobs()
            || decode_state(self).is_ok_and(|state| decode_state(other) == Ok(state))
    }
}

impl Eq for LazySnapshot {}

impl fmt::Debug for LazySnapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "LazySnapshot(about {} bytes)",
            self.estimated_bytes
        )
    }
}
