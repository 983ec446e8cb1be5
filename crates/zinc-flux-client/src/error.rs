//! The client's errors.

use zinc_flux_api::{CommandKey, Problem};

pub(crate) type BoxedError = Box<dyn std::error::Error + Send + Sync>;

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum ClientError {
    /// A setting or a parameter is invalid. Nothing was sent.
    #[error("{0}")]
    Invalid(String),
    /// A node answered with a problem document. Status 409 is a refusal without effect.
    #[error(transparent)]
    Problem(Box<Problem>),
    /// The node at `url` did not answer.
    #[error("no response from {url}: {cause}")]
    Transport { url: String, cause: String },
    /// The response is not a document of this API.
    #[error("the response is malformed: {0}")]
    MalformedResponse(String),
    /// The client has `max_pending_command_count` unanswered commands, or earlier commands of the
    /// region kept this one queued until its timeout. Nothing was sent.
    #[error("the command was not sent, because too many earlier ones are unanswered")]
    QueueFull,
    /// The command with `key` may have taken effect. Executing it again with that key is safe;
    /// with a new key it may take effect twice. An administrative call gets this error too, with
    /// the nil UUID if it sends no key.
    #[error("the outcome of the request{} is unknown: {cause}", describe_key(*key))]
    OutcomeUnknown {
        key: CommandKey,
        cause: Box<ClientError>,
    },
}

pub(crate) fn create_region_error(region: u32, cause: impl ToString) -> ClientError {
    ClientError::Transport {
        url: format!("the leader of region {region}"),
        cause: cause.to_string(),
    }
}

pub(crate) fn create_unknown_outcome(key: CommandKey, cause: ClientError) -> ClientError {
    ClientError::OutcomeUnknown {
        key,
        cause: cause.into(),
    }
}

fn describe_key(key: CommandKey) -> String {
    match key.0 {
        0 => String::new(),
        _ => format!(" with key {key}"),
    }
}

impl ClientError {
    /// Returns the problem document, if a node answered with one.
    pub fn as_problem(&self) -> Option<&Problem> {
        match self {
            Self::Problem(problem) => Some(problem),
            _ => None,
        }
    }

    /// Returns the HTTP status of the problem document.
    pub fn get_status(&self) -> Option<u16> {
        self.as_problem().map(|problem| problem.status)
    }

    /// Returns whether overload kept the request from being executed: every attempt got
    /// `not_admitted`, or the client refused to queue it.
    pub fn is_shed(&self) -> bool {
        matches!(self, Self::QueueFull)
            || (self.as_problem()).is_some_and(|problem| problem.code == Problem::NOT_ADMITTED)
    }

    /// Returns whether the same request may succeed later or on another node.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Transport { .. })
            || self.as_problem().is_some_and(Problem::is_retryable)
    }
}
