//! Turns the errors and the warnings of an investigation into Python's exceptions and warnings.

use cbb_api::{ApiError, ErrorCode};
use cbb_warning::{Severity, Warning};
use pyo3::exceptions::PyRuntimeWarning;
use pyo3::prelude::*;

use crate::{create_error, create_input_error};

pub(crate) fn convert_error(error: ApiError) -> PyErr {
    match error.get_code() {
        Some(ErrorCode::InvalidInput | ErrorCode::NotFound | ErrorCode::TooLarge) => create_input_error(error),
        _ => create_error(error),
    }
}

/// Issues a `RuntimeWarning` for each of `warnings` that is more than a note.
pub(crate) fn issue_warnings(python: Python<'_>, warnings: &[Warning]) -> PyResult<()> {
    // The stack level skips the function of `cbb.investigation`, so that the warning names the caller's line.
    const STACK_LEVEL: u8 = 2;
    for warning in warnings.iter().filter(|warning| warning.severity != Severity::Note) {
        let arguments = (&warning.message, python.get_type::<PyRuntimeWarning>(), STACK_LEVEL);
        python.import("warnings")?.call_method1("warn", arguments)?;
    }
    Ok(())
}
