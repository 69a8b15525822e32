//! Recording from Python.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use cbb_agent::AgentError;
use cbb_agent::messages::Command;
use cbb_client::{Event, RecordError};
use cbb_format::{ChannelSchema, Citation, Name, Pose, SchemaDefinition, Token};
use pyo3::prelude::*;
use pyo3::pybacked::{PyBackedBytes, PyBackedStr};
use pyo3::types::{PyString, PyTuple};

use crate::{SpoolFullError, create_error, create_input_error};

const DEFAULT_TIMEOUT_SECONDS: f64 = 30.0;
/// Hashing less than this takes no longer than getting the interpreter lock back.
const MIN_DETACHED_PAYLOAD_BYTES: usize = 64 << 10;

fn convert_error(error: AgentError) -> PyErr {
    match error {
        error if error.is_overflow() => SpoolFullError::new_err(error.to_string()),
        AgentError::Record(RecordError::Invalid(_) | RecordError::ReservedType(_)) => create_input_error(error),
        error => create_error(error),
    }
}

fn convert_timeout(seconds: f64) -> PyResult<Duration> {
    let timeout = Duration::try_from_secs_f64(seconds)
        .map_err(|error| create_input_error(format!("timeout={seconds}: {error}")))?;
    Ok(timeout.min(Duration::from_secs(u32::MAX.into())))
}

fn extract_payload<'a>(payload: &'a Bound<'_, PyAny>, storage: &'a mut Option<PyBackedBytes>) -> PyResult<&'a [u8]> {
    match payload.cast::<PyString>() {
        Ok(text) => Ok(text.to_str()?.as_bytes()),
        Err(_) => Ok(storage.insert(payload.extract()?)),
    }
}

/// Identifies a recorded event.
#[pyclass(frozen, module = "cbb")]
pub struct Receipt(Token);

#[pymethods]
impl Receipt {
    #[getter]
    fn sequence(&self) -> u64 {
        self.0.sequence
    }

    #[getter]
    fn hash(&self) -> String {
        self.0.hash.to_string()
    }

    #[getter]
    fn token(&self) -> String {
        Citation::from(self.0).to_string()
    }

    fn __repr__(&self) -> String {
        format!("Receipt(sequence={}, hash='{}')", self.0.sequence, self.0.hash)
    }
}

/// Records events into a robot's chain.
#[pyclass(frozen, module = "cbb")]
pub struct Recorder {
    /// `None` once it is closed.
    recorder: Mutex<Option<Arc<cbb_agent::Recorder>>>,
    is_embedded: bool,
}

impl Recorder {
    fn new(recorder: Result<cbb_agent::Recorder, AgentError>, is_embedded: bool) -> PyResult<Self> {
        Ok(Self { recorder: Some(recorder.map_err(convert_error)?.into()).into(), is_embedded })
    }

    fn get_recorder(&self) -> PyResult<Arc<cbb_agent::Recorder>> {
        let recorder = self.recorder.lock().unwrap_or_else(PoisonError::into_inner).clone();
        recorder.ok_or_else(|| create_error(RecordError::Closed))
    }

    fn execute_command(&self, python: Python<'_>, command: Command, timeout: f64) -> PyResult<String> {
        let (recorder, timeout) = (self.get_recorder()?, convert_timeout(timeout)?);
        let status = python.detach(|| recorder.execute_command(command, timeout)).map_err(convert_error)?;
        serde_json::to_string(&status).map_err(create_error)
    }
}

#[pymethods]
impl Recorder {
    #[staticmethod]
    #[pyo3(signature = (robot_directory, *, source = None, offline = false))]
    fn open(python: Python<'_>, robot_directory: PathBuf, source: Option<&str>, offline: bool) -> PyResult<Self> {
        Self::new(python.detach(|| cbb_agent::Recorder::open(&robot_directory, source, offline)), true)
    }

    #[staticmethod]
    #[pyo3(signature = (socket_path = cbb_agent::DEFAULT_SOCKET_PATH.into(), *, source = None, response_timeout = cbb_agent::DEFAULT_RESPONSE_TIMEOUT.as_secs_f64()))]
    fn connect(socket_path: PathBuf, source: Option<&str>, response_timeout: f64) -> PyResult<Self> {
        Self::new(cbb_agent::Recorder::connect(&socket_path, source, convert_timeout(response_timeout)?), false)
    }

    #[pyo3(signature = (event_type, payload = None, *, zone = None, citations = Vec::new(), pose = None, subjects = Vec::new(), urgent = false, retained = false, observed = false))]
    #[expect(clippy::too_many_arguments, reason = "they are keyword arguments in Python")]
    fn record(
        &self,
        python: Python<'_>,
        event_type: &str,
        payload: Option<Bound<'_, PyAny>>,
        zone: Option<&str>,
        citations: Vec<PyBackedStr>,
        pose: Option<(f64, f64, f64)>,
        subjects: Vec<PyBackedStr>,
        urgent: bool,
        retained: bool,
        observed: bool,
    ) -> PyResult<Option<Receipt>> {
        let citations = citations.iter().map(|text| text.parse()).collect::<Result<Vec<Citation>, _>>();
        let pose = pose.map(|(x, y, heading)| Pose::from_metres(x, y, heading)).transpose();
        let mut storage = None;
        let event = Event {
            event_type,
            payload: payload.as_ref().map_or(Ok(&[][..]), |payload| extract_payload(payload, &mut storage))?,
            zone,
            citations: &citations.map_err(create_input_error)?,
            pose: pose.map_err(create_input_error)?,
            subjects: &subjects.iter().map(Name::new).collect::<Vec<_>>(),
            source: None,
            urgent,
            retained,
            observed,
        };
        let recorder = self.get_recorder()?;
        let token = match self.is_embedded && event.payload.len() < MIN_DETACHED_PAYLOAD_BYTES {
            true => recorder.record(&event),
            false => python.detach(|| recorder.record(&event)),
        };
        Ok(token.map_err(convert_error)?.map(Receipt))
    }

    #[pyo3(signature = (event_type, *, message_encoding, name, encoding, data))]
    fn record_schema(
        &self,
        python: Python<'_>,
        event_type: &str,
        message_encoding: String,
        name: String,
        encoding: String,
        data: &[u8],
    ) -> PyResult<()> {
        let schema = Some(SchemaDefinition { name, encoding, data: data.into() });
        let (recorder, schema) =
            (self.get_recorder()?, ChannelSchema { message_encoding, metadata: BTreeMap::new(), schema });
        python.detach(|| recorder.record_schema(event_type, &schema)).map_err(convert_error)
    }

    fn report_dropped_events(&self, python: Python<'_>, event_count: u64) -> PyResult<()> {
        let recorder = self.get_recorder()?;
        python.detach(|| recorder.report_dropped_events(event_count)).map_err(convert_error)
    }

    #[pyo3(signature = (timeout = DEFAULT_TIMEOUT_SECONDS))]
    fn flush(&self, python: Python<'_>, timeout: f64) -> PyResult<()> {
        self.execute_command(python, Command::Flush {}, timeout).map(drop)
    }

    #[pyo3(signature = (timeout = DEFAULT_TIMEOUT_SECONDS))]
    fn get_status<'py>(&self, python: Python<'py>, timeout: f64) -> PyResult<Bound<'py, PyAny>> {
        python.import("json")?.call_method1("loads", (self.execute_command(python, Command::GetStatus {}, timeout)?,))
    }

    #[pyo3(signature = (drain_timeout = DEFAULT_TIMEOUT_SECONDS))]
    fn close(&self, python: Python<'_>, drain_timeout: f64) -> PyResult<bool> {
        let drain_timeout = convert_timeout(drain_timeout)?;
        let recorder = self.recorder.lock().unwrap_or_else(PoisonError::into_inner).take();
        let recorder = recorder.ok_or_else(|| create_error(RecordError::Closed))?;
        python.detach(move || recorder.close(drain_timeout)).map_err(convert_error)
    }

    fn __enter__(this: Bound<'_, Self>) -> Bound<'_, Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, python: Python<'_>, _exception: Bound<'_, PyTuple>) -> PyResult<()> {
        if self.get_recorder().is_ok() {
            self.close(python, DEFAULT_TIMEOUT_SECONDS)?;
        }
        Ok(())
    }
}
