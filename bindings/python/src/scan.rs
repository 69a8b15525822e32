//! Scans from Python, as Arrow streams.

use std::io;
use std::sync::Arc;

use arrow_array::ffi_stream::FFI_ArrowArrayStream;
use arrow_array::{RecordBatch, RecordBatchIterator};
use arrow_schema::{ArrowError, SchemaRef};
use cbb_api::scan::{SCAN_PATH, ScanCoverage, ScanRequest};
use cbb_api::{Client, Request};
use cbb_convert::{ChunkSource, FieldTypes, ScanError, ScanReader, split_field_type};
use cbb_warning::{Severity, is_complete};
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::PyCapsule;
use tokio::runtime::Runtime;

use crate::failures::{convert_error, issue_warnings};
use crate::{create_error, create_input_error};

struct ScanState {
    client: Client,
    runtime: Arc<Runtime>,
    request: ScanRequest,
    requires_completeness: bool,
    /// The reader of the first response, until a stream takes it.
    first_reader: Mutex<Option<ScanReader>>,
    coverage_json: Mutex<Option<String>>,
}

/// One request for rows. Each stream that is read sends the request again, except the first.
#[pyclass(frozen, module = "cbb._native")]
pub struct Scan {
    state: Arc<ScanState>,
    schema: SchemaRef,
    types: FieldTypes,
}

fn convert_scan_error(error: ScanError) -> PyErr {
    match error {
        ScanError::Source(error) => error.downcast::<PyErr>().unwrap_or_else(create_error),
        ScanError::TypeMismatch { .. } => create_input_error(error),
        ScanError::InvalidResponse(_) => create_error(error),
    }
}

impl ScanState {
    fn send_request(&self) -> PyResult<ChunkSource> {
        let (runtime, request) = (self.runtime.clone(), Request::post(SCAN_PATH, &self.request));
        let mut response = runtime.block_on(self.client.send_request(&request)).map_err(convert_error)?;
        Ok(Box::new(move || {
            // A node sends a chunk at least every few seconds, so Ctrl-C ends a scan that finds nothing.
            Python::attach(|python| python.check_signals()).map_err(io::Error::other)?;
            runtime.block_on(response.read_chunk()).map_err(io::Error::other)
        }))
    }

    /// Returns the next batch of `reader`, which is `None` before the first. The end of the rows checks their coverage.
    fn read_batch(&self, reader: &mut Option<ScanReader>, types: &FieldTypes) -> PyResult<Option<RecordBatch>> {
        let reader = match reader.take().or_else(|| self.first_reader.lock().take()) {
            Some(started) => reader.insert(started),
            None => reader.insert(ScanReader::with_types(self.send_request()?, types).map_err(convert_scan_error)?),
        };
        let batch = reader.read_batch().map_err(convert_scan_error)?;
        if let Some(json) = reader.get_coverage().filter(|_| batch.is_none()) {
            let ScanCoverage { warnings, .. } = serde_json::from_str(json).map_err(create_error)?;
            *self.coverage_json.lock() = Some(json.to_owned());
            if self.requires_completeness && !is_complete(&warnings) {
                let causes = warnings.iter().filter(|warning| warning.severity == Severity::Incomplete);
                let messages = Vec::from_iter(causes.map(|warning| warning.message.as_str()));
                return Err(create_error(format!("the scan is incomplete: {}", messages.join(" "))));
            }
            Python::attach(|python| issue_warnings(python, &warnings))?;
        }
        Ok(batch)
    }
}

impl Scan {
    /// Sends `request`, and reads the rows that decide the types of its selected fields.
    pub(crate) fn start(
        client: Client,
        runtime: Arc<Runtime>,
        mut request: ScanRequest,
        requires_completeness: bool,
    ) -> PyResult<Self> {
        let (paths, types): (Vec<_>, Vec<_>) = request.select.iter().map(|text| split_field_type(text)).unzip();
        request.select = paths.into_iter().map(str::to_owned).collect();
        let (first_reader, coverage_json) = Default::default();
        let state =
            Arc::new(ScanState { client, runtime, request, requires_completeness, first_reader, coverage_json });
        let reader = ScanReader::new(state.send_request()?, &types).map_err(convert_scan_error)?;
        let (schema, types) = (reader.get_schema(), reader.get_types().clone());
        *state.first_reader.lock() = Some(reader);
        Ok(Self { state, schema, types })
    }
}

#[pymethods]
impl Scan {
    fn get_coverage_json(&self) -> Option<String> {
        self.state.coverage_json.lock().clone()
    }

    /// Implements the Arrow PyCapsule interface, which lets a producer ignore `requested_schema`. DuckDB opens
    /// streams only for their schema, so a stream takes its rows only once it is read.
    #[pyo3(signature = (requested_schema = None))]
    fn __arrow_c_stream__<'py>(
        &self,
        python: Python<'py>,
        requested_schema: Option<Bound<'py, PyAny>>,
    ) -> PyResult<Bound<'py, PyCapsule>> {
        drop(requested_schema);
        let (state, types, mut reader) = (self.state.clone(), self.types.clone(), None);
        let read_batch = move || {
            let batch = state.read_batch(&mut reader, &types);
            // The C interface passes the message as a C string.
            batch.map_err(|error| ArrowError::ExternalError(error.to_string().replace('\0', "").into())).transpose()
        };
        let batches = RecordBatchIterator::new(std::iter::from_fn(read_batch).fuse(), self.schema.clone());
        PyCapsule::new_with_value(python, FFI_ArrowArrayStream::new(Box::new(batches)), c"arrow_array_stream")
    }
}
