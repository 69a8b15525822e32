//! Queries and bundles from Python.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow_array::ffi_stream::FFI_ArrowArrayStream;
use arrow_array::{RecordBatch, RecordBatchIterator};
use bytes::Bytes;
use cbb_api::query::{ExportRequest, SelectionRequest};
use cbb_api::warnings::read_warnings;
use cbb_api::{Client, ClientConfig};
use cbb_evidence::{Answer, DecodeOptions, Threads, TrustRoot};
use cbb_retrieval::{OutputFile, ProtectedFile, check_unknown_type};
use cbb_warning::{Warning, WarningKind, is_complete};
use pyo3::prelude::*;
use pyo3::types::PyCapsule;
use tokio::runtime::Runtime;

use crate::failures::{convert_error, issue_warnings};
use crate::scan::Scan;
use crate::{VerificationError, create_error, create_input_error};

/// The events and the summary of a query or a verified bundle.
#[pyclass(frozen, module = "cbb._native")]
pub struct Evaluation {
    batches: Vec<RecordBatch>,
    summary_json: String,
    warnings: Vec<Warning>,
}

impl Evaluation {
    fn from_bundle(bundle: Bytes, trust_root: &[u8]) -> PyResult<Self> {
        let trust_root = TrustRoot::from_json(trust_root)
            .map_err(|error| create_input_error(format!("invalid trust root: {error}")))?;
        let options = DecodeOptions { keep_payloads: true, ..DecodeOptions::default() };
        let bundle = cbb_evidence::verify_bundle(bundle, &trust_root, options, &Threads);
        Self::new(&bundle.map_err(|error| VerificationError::new_err(error.to_string()))?.answer)
    }

    fn new(answer: &Answer) -> PyResult<Self> {
        Ok(Self {
            batches: cbb_convert::build_event_batches(answer, &Threads).map_err(create_error)?,
            summary_json: serde_json::to_string(answer.get_summary()).map_err(create_error)?,
            warnings: answer.get_summary().warnings.clone(),
        })
    }
}

#[pymethods]
impl Evaluation {
    fn get_summary_json(&self) -> &str {
        &self.summary_json
    }

    fn is_complete(&self) -> bool {
        is_complete(&self.warnings)
    }

    /// Implements the Arrow PyCapsule interface, which lets a producer ignore `requested_schema`.
    #[pyo3(signature = (requested_schema = None))]
    fn __arrow_c_stream__<'py>(
        &self,
        python: Python<'py>,
        requested_schema: Option<Bound<'py, PyAny>>,
    ) -> PyResult<Bound<'py, PyCapsule>> {
        drop(requested_schema);
        let reader = RecordBatchIterator::new(self.batches.clone().into_iter().map(Ok), self.batches[0].schema());
        PyCapsule::new_with_value(python, FFI_ArrowArrayStream::new(Box::new(reader)), c"arrow_array_stream")
    }
}

/// Verifies `bundle` offline against the JSON of a trust root.
#[pyfunction]
pub fn verify_bundle(python: Python<'_>, bundle: &[u8], trust_root: &[u8]) -> PyResult<Evaluation> {
    let evaluation = python.detach(|| Evaluation::from_bundle(Bytes::copy_from_slice(bundle), trust_root))?;
    issue_warnings(python, &evaluation.warnings).map(|()| evaluation)
}

/// A client of one cluster.
#[pyclass(frozen, module = "cbb._native")]
pub struct Connection {
    config: ClientConfig,
    /// The process that owns the sockets of `client` and the threads of `runtime`.
    process_id: u32,
    client: Client,
    runtime: Arc<Runtime>,
}

impl Drop for Connection {
    fn drop(&mut self) {
        // In the child of a `fork`, the runtime would wait for threads that do not exist.
        if self.process_id != std::process::id() {
            std::mem::forget((self.client.clone(), self.runtime.clone()));
        }
    }
}

fn parse_selection(json: &str) -> PyResult<SelectionRequest> {
    serde_json::from_str(json).map_err(create_input_error)
}

impl Connection {
    fn from_config(config: ClientConfig) -> PyResult<Self> {
        let client = Client::new(&config).map_err(create_input_error)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(create_error)?;
        Ok(Self { config, process_id: std::process::id(), client, runtime: runtime.into() })
    }

    /// Calls `operation` with this connection, or with a new one in the child of a `fork`.
    fn run_in_own_process<T>(&self, operation: impl FnOnce(&Self) -> PyResult<T>) -> PyResult<T> {
        match self.process_id == std::process::id() {
            true => operation(self),
            false => operation(&Self::from_config(self.config.clone())?),
        }
    }

    /// Returns the warnings of the written bundle.
    fn write_bundle(&self, request: &ExportRequest, path: &Path) -> PyResult<Vec<Warning>> {
        let describe_error = |error| format!("cannot write {}: {error}", path.display());
        ProtectedFile::check_overwrite(path, Some(ProtectedFile::Bundle)).map_err(create_input_error)?;
        let mut file = OutputFile::create(path).map_err(describe_error).map_err(create_input_error)?;
        let download = self.client.retry_if_interrupted(|| async {
            let mut response = cbb_retrieval::start_export(&self.client, request).await?;
            let warnings = read_warnings(&response);
            let checked_warnings = check_unknown_type(&warnings, path).map(|()| warnings);
            Ok((checked_warnings, response.read_to_end().await?))
        });
        let (checked_warnings, bundle) = self.runtime.block_on(download).map_err(convert_error)?;
        let warnings = checked_warnings.map_err(create_input_error)?;
        file.write_bytes(&bundle).and_then(|()| file.commit()).map_err(describe_error).map_err(create_error)?;
        Ok(warnings)
    }
}

#[pymethods]
impl Connection {
    #[new]
    fn new(config_path: PathBuf) -> PyResult<Self> {
        Self::from_config(ClientConfig::load(&config_path).map_err(create_input_error)?)
    }

    fn export_bundle(&self, python: Python<'_>, selection_json: &str, path: PathBuf) -> PyResult<()> {
        let request = ExportRequest::new(parse_selection(selection_json)?);
        let mut warnings = python.detach(|| self.run_in_own_process(|own| own.write_bundle(&request, &path)))?;
        let defect = warnings.extract_if(.., |warning| warning.kind == WarningKind::BundleUnverifiable).last();
        issue_warnings(python, &warnings)?;
        defect.map_or(Ok(()), |warning| Err(VerificationError::new_err(warning.message)))
    }

    fn start_scan(&self, python: Python<'_>, request_json: &str, requires_completeness: bool) -> PyResult<Scan> {
        let request = serde_json::from_str(request_json).map_err(create_input_error)?;
        let start = |own: &Self| Scan::start(own.client.clone(), own.runtime.clone(), request, requires_completeness);
        python.detach(|| self.run_in_own_process(start))
    }

    fn run_query(&self, python: Python<'_>, selection_json: &str) -> PyResult<Evaluation> {
        let selection = parse_selection(selection_json)?;
        let fetch = |own: &Self| Ok(own.runtime.block_on(cbb_retrieval::fetch_answer(&own.client, selection)));
        let answer = python.detach(|| self.run_in_own_process(fetch))?.map_err(convert_error)?;
        issue_warnings(python, &answer.get_summary().warnings)?;
        python.detach(move || Evaluation::new(&answer))
    }
}
