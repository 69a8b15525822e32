//! The event stream from Python.

use std::path::PathBuf;
use std::time::Duration;

use cbb_api::stream::{StreamReader, StreamRequest};
use cbb_api::{Client, ClientConfig};
use pyo3::prelude::*;
use tokio::runtime::Runtime;

use crate::failures::convert_error;
use crate::{create_error, create_input_error};

/// A read checks for Ctrl-C at this interval.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(100);

/// The messages of a stream up to a cursor.
#[pyclass(frozen, get_all, module = "cbb._native")]
pub struct StreamBatch {
    events_json: Vec<String>,
    gaps_json: String,
    cursor: String,
    delayed_count: usize,
    unknown_types: Vec<String>,
    is_idle: bool,
}

/// One stream. It has its own runtime, so a read that waits blocks no query of another thread.
#[pyclass(module = "cbb._native")]
pub struct StreamConnection {
    reader: StreamReader,
    runtime: Runtime,
}

async fn wait_for_signal() -> PyErr {
    loop {
        tokio::time::sleep(SIGNAL_INTERVAL).await;
        if let Err(error) = Python::attach(|python| python.check_signals()) {
            return error;
        }
    }
}

#[pymethods]
impl StreamConnection {
    #[new]
    fn new(config_path: PathBuf, request_json: &str, idle_timeout: Option<f64>) -> PyResult<Self> {
        let client =
            ClientConfig::load(&config_path).and_then(|config| Client::new(&config)).map_err(create_input_error)?;
        let request: StreamRequest = serde_json::from_str(request_json).map_err(create_input_error)?;
        let idle_timeout = idle_timeout.map(Duration::try_from_secs_f64).transpose();
        let idle_timeout =
            idle_timeout.map_err(|error| create_input_error(format!("invalid idle_timeout: {error}")))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(Self { reader: StreamReader::new(client, request, idle_timeout), runtime })
    }

    fn read_batch(&mut self, python: Python<'_>) -> PyResult<StreamBatch> {
        let read_batch = async {
            tokio::select! {
                batch = self.reader.read_batch() => batch.map_err(convert_error),
                error = wait_for_signal() => Err(error),
            }
        };
        let batch = python.detach(|| self.runtime.block_on(read_batch))?;
        Ok(StreamBatch {
            events_json: batch.events.iter().map(|event| String::from_utf8_lossy(event).into_owned()).collect(),
            gaps_json: serde_json::to_string(&batch.gaps).map_err(create_error)?,
            cursor: batch.position.cursor,
            delayed_count: batch.position.delayed_count,
            unknown_types: batch.position.unknown_types,
            is_idle: batch.is_idle,
        })
    }
}
