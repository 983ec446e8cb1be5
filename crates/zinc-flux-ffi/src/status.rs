//! Status codes and error messages.
//!
//! Invariant: every fallible function runs inside `run_call`, which turns a panic into a status.

use std::cell::RefCell;
use std::ffi::{CString, c_char};
use std::panic::{AssertUnwindSafe, catch_unwind};

use zinc_flux::cluster::control::ControlError;
use zinc_flux::{CommandError, RequestError, TickError, WriteError};

/// The result of a call. `zf_get_error_message` describes any value but `ZF_STATUS_OK`.
#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ZfStatus {
    /// The call succeeded.
    Ok = 0,
    /// A parameter is invalid. The call changed nothing.
    InvalidArgument = 1,
    /// The state of the region or world does not permit the write. The call changed nothing.
    Refused = 2,
    /// The account, entry or halo does not exist.
    NotFound = 3,
    /// The reply has not arrived yet.
    Pending = 4,
    /// This node does not lead the region.
    NotLeader = 5,
    /// The region already has an open tick.
    AlreadyOpen = 6,
    /// The region has too many uncommitted records. Retry in a later frame.
    Backpressure = 7,
    /// The region is paused after repeated physics failures.
    Paused = 8,
    /// A timeout or an overload. The outcome is unknown: retry, with the same key for a command.
    Unavailable = 9,
    /// The command's key was already used with different operations.
    KeyReused = 10,
    /// The command's key is no longer retained. Its outcome is unknown, and it is never executed.
    KeyExpired = 11,
    /// The node cannot use its certificates, ports or data directory.
    StartFailed = 12,
    /// The node has stopped.
    Stopped = 13,
    /// The library panicked. Roll back the tick, if the call had one.
    Internal = 14,
}

/// A status other than `Ok`, with its message.
pub(crate) struct Failure {
    status: ZfStatus,
    message: String,
}

pub(crate) type CallResult<T = ()> = Result<T, Failure>;

impl Failure {
    pub fn new(status: ZfStatus, message: impl ToString) -> Self {
        let message = message.to_string();
        Self { status, message }
    }

    pub fn from_invalid(message: impl ToString) -> Self {
        Self::new(ZfStatus::InvalidArgument, message)
    }
}

impl From<TickError> for Failure {
    fn from(error: TickError) -> Self {
        let status = match error {
            TickError::NotLeader { .. } => ZfStatus::NotLeader,
            TickError::AlreadyOpen { .. } => ZfStatus::AlreadyOpen,
            TickError::Backpressure { .. } => ZfStatus::Backpressure,
            TickError::Paused { .. } => ZfStatus::Paused,
        };
        Self::new(status, error)
    }
}

impl From<WriteError> for Failure {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Refused(_) => Self::new(ZfStatus::Refused, error),
            _ => Self::from_invalid(error),
        }
    }
}

impl From<RequestError> for Failure {
    fn from(error: RequestError) -> Self {
        let status = match error {
            RequestError::Timeout
            | RequestError::Overloaded
            | RequestError::NotAdmitted { .. }
            | RequestError::NotLeader
            | RequestError::Control(ControlError::Unavailable(_)) => ZfStatus::Unavailable,
            RequestError::UnknownRegion(_) | RequestError::Invalid(_) => ZfStatus::InvalidArgument,
            RequestError::RegionRemoved { .. }
            | RequestError::Control(ControlError::KeyExpired(_)) => ZfStatus::KeyExpired,
            RequestError::CutEvicted { .. }
            | RequestError::Control(
                ControlError::Invalid(_)
                | ControlError::NotFound(_)
                | ControlError::Conflict(_)
                | ControlError::UnknownQuantity(_)
                | ControlError::KeyInFuture(_),
            ) => ZfStatus::Refused,
        };
        Self::new(status, error)
    }
}

impl From<CommandError> for Failure {
    fn from(error: CommandError) -> Self {
        let status = match error {
            CommandError::RegionRemoved { .. } => ZfStatus::NotFound,
            CommandError::KeyReused { .. } => ZfStatus::KeyReused,
            CommandError::KeyExpired { .. } => ZfStatus::KeyExpired,
            CommandError::KeyTableFull { .. }
            | CommandError::Unavailable { .. }
            | CommandError::AccountUnresolved { .. } => ZfStatus::Unavailable,
            CommandError::InvalidSize { .. }
            | CommandError::InvalidOperation { .. }
            | CommandError::KeyInFuture { .. } => ZfStatus::InvalidArgument,
        };
        Self::new(status, error)
    }
}

thread_local! {
    static ERROR_MESSAGE: RefCell<CString> = RefCell::default();
}

/// Runs the body of an exported function, and stores the message of its failure or panic.
pub(crate) fn run_call(call: impl FnOnce() -> CallResult) -> ZfStatus {
    let failure = match catch_unwind(AssertUnwindSafe(call)) {
        Ok(Ok(())) => return ZfStatus::Ok,
        Ok(Err(failure)) => failure,
        Err(payload) => {
            let cause = (payload.downcast_ref::<String>().map(String::as_str))
                .or_else(|| payload.downcast_ref::<&str>().copied())
                .unwrap_or("no message");
            Failure::new(ZfStatus::Internal, format!("the library panicked: {cause}"))
        }
    };
    let message = CString::new(failure.message.replace('\0', "\\0")).unwrap_or_default();
    // The host may call from a destructor that runs after this thread's storage is destroyed.
    let _ = ERROR_MESSAGE.try_with(|stored_message| stored_message.replace(message));
    failure.status
}

/// Returns the message of this thread's latest failed call, or "". It is never NULL, and is valid
/// until another call fails on this thread.
#[unsafe(no_mangle)]
pub extern "C" fn zf_get_error_message() -> *const c_char {
    ERROR_MESSAGE
        .try_with(|message| message.borrow().as_ptr())
        .unwrap_or(c"".as_ptr())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_at_a_removed_region_has_an_unknown_outcome() {
        let (region, heir) = (zinc_flux::RegionId(1), None);
        let error = RequestError::RegionRemoved { region, heir };
        assert_eq!(run_call(|| Err(error.into())), ZfStatus::KeyExpired);
    }

    #[test]
    fn panic_becomes_status_and_thread_local_message() {
        assert_eq!(run_call(|| panic!("index\0{}", 7)), ZfStatus::Internal);
        let copy_message = || ERROR_MESSAGE.with_borrow(CString::clone);
        assert_eq!(copy_message(), c"the library panicked: index\\07");
        assert_eq!(std::thread::spawn(copy_message).join().unwrap(), c"");
    }
}
