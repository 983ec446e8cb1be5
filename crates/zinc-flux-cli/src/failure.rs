//! Exit codes. An error that is not a [`Failure`] is a usage or input error.

use std::process::ExitCode;

use zinc_flux_client::ClientError;

/// An outcome that scripts distinguish from an input error.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// A check ran and failed.
    #[error("{0}")]
    CheckFailed(String),
    /// The cluster or a part of it is unavailable; the command may succeed later.
    #[error("{0}")]
    Incomplete(String),
}

pub fn get_exit_code(error: &anyhow::Error) -> ExitCode {
    ExitCode::from(match error.downcast_ref() {
        Some(Failure::CheckFailed(_)) => 1,
        None if error.downcast_ref().is_some_and(is_transient) => 3,
        None if zinc_flux_archive::is_store_unavailable(error) => 3,
        None => 2,
        Some(Failure::Incomplete(_)) => 3,
    })
}

/// Returns whether a request that failed with `error` may succeed, or may have succeeded.
pub fn is_transient(error: &ClientError) -> bool {
    error.is_retryable() || matches!(error, ClientError::OutcomeUnknown { .. })
}
