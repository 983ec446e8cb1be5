//! A snapshot whose cells are encoded later, on any thread.
//!
//! Invariant: it shares the columns of its state, which copies a column before it next writes it.
//! Later records therefore never change the result.

use std::fmt;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;

type Encoder = Box<dyn FnOnce() -> Bytes + Send>;

/// The result of [`RegionState::capture_snapshot`](crate::RegionState::capture_snapshot). Clones
/// share one encoding.
#[derive(Clone)]
pub struct LazySnapshot {
    bytes: Arc<LazyLock<Bytes, Encoder>>,
    estimated_bytes: usize,
}

impl LazySnapshot {
    pub(super) fn new(estimated_bytes: usize, encoder: Encoder) -> Self {
        Self {
            bytes: Arc::new(LazyLock::new(encoder)),
            estimated_bytes,
        }
    }

    /// Returns the snapshot. The first call encodes it, and concurrent ones wait for that.
    pub fn encode(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the approximate size without encoding anything.
    pub fn estimate_bytes(&self) -> usize {
        self.estimated_bytes
    }
}

impl PartialEq for LazySnapshot {
    fn eq(&self, other: &Self) -> bool {
        self.encode() == other.encode()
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
