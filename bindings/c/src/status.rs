//! Status codes, error messages and the panic boundary.

use std::cell::RefCell;
use std::ffi::{CString, c_char};
use std::panic::{AssertUnwindSafe, catch_unwind};

use cbb_agent::AgentError;
use cbb_client::RecordError;

/// The result of a call. A negative value is an error that `cbb_get_last_error` describes.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CbbStatus {
    /// The call succeeded.
    Ok = 0,
    /// The event is queued for an agent that has not answered yet, so it has no token.
    Queued = 1,
    /// The event is recorded without an invalid field, which `cbb_get_last_error` names. Its span
    /// is marked incomplete.
    Partial = 2,
    /// An argument is null, is not UTF-8, or exceeds a limit. A refused event's span is marked incomplete.
    InvalidArgument = -1,
    /// The spool or a buffer is full, or no agent listens or waits for this recorder. The event is counted, and its span is marked incomplete.
    Overflow = -2,
    /// The operation did not finish within its timeout.
    Timeout = -3,
    /// Any other failure.
    Failure = -4,
}

pub(crate) struct Failure(CbbStatus, String);

impl Failure {
    pub(crate) fn new(status: CbbStatus, message: impl Into<String>) -> Self {
        Self(status, message.into())
    }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.1)
    }
}

impl From<AgentError> for Failure {
    fn from(error: AgentError) -> Self {
        let status = match &error {
            error if error.is_overflow() => CbbStatus::Overflow,
            AgentError::Record(RecordError::Closed) => CbbStatus::Failure,
            AgentError::Record(_) => CbbStatus::InvalidArgument,
            AgentError::Timeout(_) => CbbStatus::Timeout,
            _ => CbbStatus::Failure,
        };
        Self(status, error.to_string())
    }
}

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

/// Runs the body of an exported function, so that no panic unwinds into the caller.
pub(crate) fn guard_call(body: impl FnOnce() -> Result<CbbStatus, Failure>) -> CbbStatus {
    let Failure(status, message) = match catch_unwind(AssertUnwindSafe(body)) {
        Ok(Ok(status)) => return status,
        Ok(Err(failure)) => failure,
        Err(_) => Failure::new(CbbStatus::Failure, "internal error: the recorder panicked"),
    };
    set_last_error(&message);
    status
}

pub(crate) fn set_last_error(message: &str) {
    let message = CString::new(message.replace('\0', "\\0")).unwrap_or_default();
    // The message is unavailable only while the thread's storage is being destroyed.
    let _ = LAST_ERROR.try_with(|last_error| last_error.replace(message));
}

/// Returns the message of this thread's last error. It is valid until this thread's next error.
#[unsafe(no_mangle)]
pub extern "C" fn cbb_get_last_error() -> *const c_char {
    LAST_ERROR.try_with(|message| message.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converts_a_panic_into_a_status() {
        assert_eq!(guard_call(|| panic!("planted")), CbbStatus::Failure);
        assert!(LAST_ERROR.with_borrow(|message| message.to_string_lossy().contains("panicked")));
    }
}
