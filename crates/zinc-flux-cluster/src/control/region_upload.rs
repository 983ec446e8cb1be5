//! Receives the initial state of a region that is too large to store and decode under the node's lock.
//!
//! An upload has three steps: its manifest, which returns the missing blobs; those blobs; and the manifest
//! again. Any of them may be repeated, so an interrupted upload resumes.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use zinc_flux_blob::{Blob, Manifest, Snapshot};
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{LoadedSnapshot, write_snapshot};
use zinc_flux_storage::BlobStore;

use crate::context::Context;
use crate::message::{ControlError, get_group_id};
use crate::request::ReplyTo;
use crate::state_decoder::decode_state;

/// The body of a request.
pub(super) enum UploadPart {
    /// A packed snapshot, of which only the blobs count.
    Blobs(Bytes),
    /// A snapshot, packed or as its manifest alone.
    Snapshot(Bytes),
}

pub(super) enum UploadOutput {
    StoredBlobs(Vec<Blob>),
    /// Indexes in the manifest.
    MissingBlobs(Vec<u32>),
    Loaded(LoadedSnapshot),
}

pub(crate) struct UploadJob {
    pub(super) reply_to: ReplyTo,
    pub(super) region: RegionId,
    store: BlobStore,
    max_data_bytes: usize,
    part: UploadPart,
    output: Option<Result<UploadOutput, ControlError>>,
}

impl UploadJob {
    /// Does the job's work, unless it is done. It needs no lock.
    pub(crate) fn run(&mut self) {
        if self.output.is_none() {
            self.output = Some(self.store_part());
        }
    }

    pub(super) fn into_output(mut self) -> Result<UploadOutput, ControlError> {
        self.run();
        self.output.expect("the job has run")
    }

    fn store_part(&self) -> Result<UploadOutput, ControlError> {
        let region = self.region;
        let describe_malformation = |error| {
            ControlError::Invalid(format!(
                "the snapshot for region {region} is malformed: {error}"
            ))
        };
        let describe_failure = |error: &dyn std::fmt::Display| {
            ControlError::Unavailable(format!(
                "cannot store the snapshot for region {region}: {error}"
            ))
        };
        let snapshot = match &self.part {
            UploadPart::Blobs(packed) => {
                let blobs = Snapshot::unpack(packed.clone())
                    .map_err(describe_malformation)?
                    .blobs;
                (self.store.write_blobs(&blobs)).map_err(|error| describe_failure(&error))?;
                return Ok(UploadOutput::StoredBlobs(blobs));
            }
            UploadPart::Snapshot(bytes)
                if Manifest::measure_encoding(bytes) == Some(bytes.len() as u64) =>
            {
                let manifest =
                    Manifest::decode(&mut bytes.clone()).map_err(describe_malformation)?;
                let blobs = Vec::from_iter(
                    (manifest.references.iter()).map(|&blob| self.store.find_blob(blob)),
                );
                let missing_indexes = Vec::from_iter(
                    (0..)
                        .zip(&blobs)
                        .filter_map(|(index, blob)| blob.is_none().then_some(index)),
                );
                if !missing_indexes.is_empty() {
                    return Ok(UploadOutput::MissingBlobs(missing_indexes));
                }
                Snapshot {
                    data: manifest.data,
                    blobs: blobs.into_iter().flatten().collect(),
                }
            }
            UploadPart::Snapshot(packed) => {
                Snapshot::unpack(packed.clone()).map_err(describe_malformation)?
            }
        };
        let (stored, _) = write_snapshot(&self.store, snapshot, self.max_data_bytes)
            .map_err(|error| describe_failure(&error))?;
        LoadedSnapshot::load(&self.store, decode_state, get_group_id(region), stored)
            .map(UploadOutput::Loaded)
            .map_err(|error| describe_failure(&error))
    }
}

#[derive(Default)]
pub(super) struct RegionUploads {
    pub jobs: VecDeque<UploadJob>,
    /// Keeps the uploaded blobs in the store until their region, or the world, exists.
    pub blobs: BTreeMap<RegionId, Vec<Blob>>,
}

impl RegionUploads {
    pub fn start_job(
        &mut self,
        context: &Context,
        reply_to: ReplyTo,
        region: RegionId,
        part: UploadPart,
    ) {
        self.jobs.push_back(UploadJob {
            reply_to,
            region,
            store: context.replication.get_blob_store().clone(),
            max_data_bytes: context.config.max_whole_snapshot_bytes,
            part,
            output: None,
        });
    }
}
