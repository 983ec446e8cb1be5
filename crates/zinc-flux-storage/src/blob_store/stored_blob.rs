//! The position of one live blob, which every handle to it shares.
//!
//! Invariant: a pack counts exactly the blobs that are located in it, and a read holds the location,
//! so a pack without live bytes has no reader.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, PoisonError, RwLock};

use bytes::Bytes;
use zinc_flux_blob::{BlobReference, BlobSource};

use super::pack::Pack;
use crate::IoError;
use crate::error::is_process_error;

/// What the blobs of a store report to it.
#[derive(Default)]
pub(super) struct StoreSignals {
    /// Whether a pack was added or lost a blob since the last collection began.
    pub needs_collection: AtomicBool,
    pub damaged_blob_count: AtomicU64,
    pub read_bytes: AtomicU64,
}

pub(super) struct StoredBlob {
    pub reference: BlobReference,
    /// The pack, and the offset in its stream.
    location: RwLock<(Arc<Pack>, u64)>,
    is_damaged: AtomicBool,
    signals: Arc<StoreSignals>,
}

impl StoredBlob {
    pub fn new(
        reference: BlobReference,
        pack: Arc<Pack>,
        offset: u64,
        signals: Arc<StoreSignals>,
    ) -> Self {
        pack.retain_blob(reference);
        Self {
            reference,
            location: RwLock::new((pack, offset)),
            is_damaged: AtomicBool::new(false),
            signals,
        }
    }

    /// Whether a read has found this copy damaged.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Acquire)
    }

    pub fn get_pack_number(&self) -> u64 {
        (self
            .location
            .read()
            .unwrap_or_else(PoisonError::into_inner)
            .0)
            .number
    }

    /// Moves the blob to a new, durable copy, which also repairs it.
    pub fn set_location(&self, pack: Arc<Pack>, offset: u64) {
        pack.retain_blob(self.reference);
        let mut location = (self.location.write()).unwrap_or_else(PoisonError::into_inner);
        let (previous_pack, _) = std::mem::replace(&mut *location, (pack, offset));
        self.is_damaged.store(false, Ordering::Release);
        previous_pack.release_blob(self.reference);
    }

    pub fn read_stored_range(&self, range: Range<usize>) -> Result<Bytes, IoError> {
        (self.signals.read_bytes).fetch_add(range.len() as u64, Ordering::Relaxed);
        let location = (self.location.read()).unwrap_or_else(PoisonError::into_inner);
        (location.0.read_range(location.1, range)).inspect_err(|error| {
            if !is_process_error(&error.cause) && !self.is_damaged.swap(true, Ordering::AcqRel) {
                (self.signals.damaged_blob_count).fetch_add(1, Ordering::AcqRel);
            }
        })
    }
}

impl BlobSource for StoredBlob {
    fn read_range(&self, range: Range<usize>) -> Result<Bytes, String> {
        (self.read_stored_range(range)).map_err(|error| error.to_string())
    }
}

impl Drop for StoredBlob {
    fn drop(&mut self) {
        let location = (self.location.get_mut()).unwrap_or_else(PoisonError::into_inner);
        location.0.release_blob(self.reference);
        (self.signals.needs_collection).store(true, Ordering::Release);
    }
}
