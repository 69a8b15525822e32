//! Exit statuses, and the mapping of errors to them.

use std::fmt::Display;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};

use cbb_api::{ApiError, ConfigError, ErrorCode};
use cbb_server::config::NodeConfigError;

use crate::output::escape_control_characters;

/// The process's exit status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExitStatus {
    /// The command did what was asked.
    Success = 0,
    /// The command failed, or a check did not pass.
    Failure = 1,
    /// The arguments or an input file are invalid.
    BadInput = 2,
    /// The command answered, but something is missing.
    Incomplete = 3,
}

/// What a command returns. An error is printed with its causes, and exits with
/// status 2 if it is a [`BadInput`] or a refusal of the request's contents, else 1.
pub type CommandResult = anyhow::Result<ExitStatus>;

/// Marks an error as the user's, for exit status 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadInput(String);

impl BadInput {
    /// Creates the error: `parse(text).map_err(BadInput::new)?`.
    pub fn new(cause: impl Display) -> Self {
        Self(format!("{cause:#}"))
    }
}

static IS_INCOMPLETE: AtomicBool = AtomicBool::new(false);

/// Makes a command that otherwise succeeds exit with [`ExitStatus::Incomplete`].
pub fn mark_incomplete() {
    IS_INCOMPLETE.store(true, Ordering::Relaxed);
}

/// Prints the error of `result`, if any, and returns the exit code.
pub fn report_result(result: CommandResult) -> ExitCode {
    let is_stderr_writable = crate::logging::flush_log();
    let status = match result {
        Ok(ExitStatus::Success) if IS_INCOMPLETE.load(Ordering::Relaxed) => ExitStatus::Incomplete,
        Ok(status) => status,
        // The reader of stdout has what it needs, as in `cbb query | head`.
        Err(error) if is_broken_pipe(&error) => ExitStatus::Success,
        Err(error) => {
            let message = format!("{error:#}");
            let lines: Vec<_> = message.lines().map(escape_control_characters).collect();
            if is_stderr_writable {
                eprintln!("error: {}", lines.join("\n"));
            }
            classify_error(&error)
        }
    };
    ExitCode::from(status as u8)
}

/// Matches only an error without context: a failed write to a file or a socket has context.
fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.chain().len() == 1
        && (error.downcast_ref::<std::io::Error>()).is_some_and(|error| error.kind() == std::io::ErrorKind::BrokenPipe)
}

fn classify_error(error: &anyhow::Error) -> ExitStatus {
    use ErrorCode::{Conflict, InvalidInput, NotFound, TooLarge};
    let is_bad_input = error.is::<BadInput>()
        || error.chain().any(|cause| {
            let code = cause.downcast_ref().and_then(ApiError::get_code);
            cause.is::<BadInput>()
                || cause.is::<ConfigError>()
                || cause.is::<NodeConfigError>()
                || matches!(cause.downcast_ref(), Some(cbb_server::StartError::Config(_)))
                || matches!(code, Some(InvalidInput | NotFound | Conflict | TooLarge))
        });
    if is_bad_input { ExitStatus::BadInput } else { ExitStatus::Failure }
}
