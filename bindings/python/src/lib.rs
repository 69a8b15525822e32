//! `cbb._native`. `python/cbb/_native.pyi` declares and documents its interface.

mod failures;
mod investigation;
mod recorder;
mod scan;
mod stream;

use pyo3::exceptions::PyException;
use pyo3::{PyErr, create_exception, pymodule};

create_exception!(cbb, CbbError, PyException, "Any error of this package.");
create_exception!(cbb, InvalidInputError, CbbError, "An argument is invalid.");
create_exception!(cbb, SpoolFullError, CbbError, "An event was refused for lack of space.");
create_exception!(cbb, VerificationError, CbbError, "A bundle is not authentic.");

fn create_error(cause: impl ToString) -> PyErr {
    CbbError::new_err(cause.to_string())
}

fn create_input_error(cause: impl ToString) -> PyErr {
    InvalidInputError::new_err(cause.to_string())
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::investigation::{Connection, Evaluation, verify_bundle};
    #[pymodule_export]
    use super::recorder::{Receipt, Recorder};
    #[pymodule_export]
    use super::scan::Scan;
    #[pymodule_export]
    use super::stream::{StreamBatch, StreamConnection};
    #[pymodule_export]
    use super::{CbbError, InvalidInputError, SpoolFullError, VerificationError};
}
