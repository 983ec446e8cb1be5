//! The work that the control plane leaves to a thread without the node's lock.

use std::sync::Arc;

use bytes::Bytes;

use super::Control;
use super::directory::DirectoryJob;
use super::inspection::StatusInput;
use crate::context::Context;
use crate::error::FatalError;
use crate::message::{ClusterStatus, ControlResponse, RequestError};

pub(crate) enum ControlJob {
    Directory(Box<DirectoryJob>),
    /// The status of a large world as the directory has sent it, and the result of decoding it.
    DecodeStatus(Bytes, Option<Arc<ClusterStatus>>),
    /// The nodes' reports about a large world whose directory is silent, and the status built from them.
    BuildStatus(Option<Box<StatusInput>>, Option<Arc<ClusterStatus>>),
}

impl ControlJob {
    /// Does the work, unless it is done.
    pub fn run(&mut self) {
        match self {
            Self::Directory(job) => job.run(),
            Self::DecodeStatus(data, status @ None) => *status = postcard::from_bytes(data).ok(),
            Self::BuildStatus(input, status @ None) => {
                *status = input.take().map(|input| input.build_status())
            }
            Self::DecodeStatus(_, Some(_)) | Self::BuildStatus(_, Some(_)) => {}
        }
    }
}

impl Control {
    pub(crate) fn poll_job(&mut self) -> Option<ControlJob> {
        (self.directory.poll_job().map(ControlJob::Directory)).or_else(|| self.status_job.take())
    }

    pub(crate) fn finish_job(
        &mut self,
        context: &mut Context,
        mut job: ControlJob,
    ) -> Result<(), FatalError> {
        job.run();
        match job {
            ControlJob::Directory(job) => self.directory.finish_job(context, *job)?,
            ControlJob::DecodeStatus(_, status) | ControlJob::BuildStatus(_, status) => {
                let error = || RequestError::Invalid("the status is malformed".to_owned());
                self.finish_status(
                    context,
                    status.map(ControlResponse::Status).ok_or_else(error),
                );
            }
        }
        Ok(())
    }
}
