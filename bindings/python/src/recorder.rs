//! Recording from Python.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use cbb_agent::AgentError;
use cbb_agent::messages::Command;
use cbb_client::{Arrival, Event, Omissions, RecordError};
use cbb_format::{
    ChannelSchema, Citation, Name, Pose, SchemaDefinition, SourceDescription, SourceGuarantee, SourceTimeBasis, Token,
};
use pyo3::exceptions::PyRuntimeWarning;
use pyo3::prelude::*;
use pyo3::pybacked::{PyBackedBytes, PyBackedStr};
use pyo3::types::{IntoPyDict, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};

use crate::{SpoolFullError, create_error, create_input_error};

const DEFAULT_TIMEOUT_SECONDS: f64 = 30.0;
/// Hashing less than this takes no longer than getting the interpreter lock back.
const MIN_DETACHED_PAYLOAD_BYTES: usize = 64 << 10;

fn convert_error(error: AgentError) -> PyErr {
    match error {
        error if error.is_overflow() => SpoolFullError::new_err(error.to_string()),
        AgentError::Record(RecordError::Invalid(_) | RecordError::ReservedType(_)) | AgentError::Source(_) => {
            create_input_error(error)
        }
        error => create_error(error),
    }
}

fn convert_timeout(seconds: f64) -> PyResult<Duration> {
    let timeout = Duration::try_from_secs_f64(seconds)
        .map_err(|error| create_input_error(format!("timeout={seconds}: {error}")))?;
    Ok(timeout.min(Duration::from_secs(u32::MAX.into())))
}

fn convert_milliseconds(seconds: f64) -> PyResult<u64> {
    Ok(convert_timeout(seconds)?.as_nanos().div_ceil(1_000_000) as u64)
}

fn extract_payload<'a>(payload: &'a Bound<'_, PyAny>, storage: &'a mut Option<PyBackedBytes>) -> PyResult<&'a [u8]> {
    if let Ok(text) = payload.cast::<PyString>() {
        return Ok(text.to_str()?.as_bytes());
    }
    let is_json = payload.is_instance_of::<PyDict>()
        || payload.is_instance_of::<PyList>()
        || payload.is_instance_of::<PyInt>()
        || payload.is_instance_of::<PyFloat>();
    Ok(storage.insert(match is_json {
        true => {
            // A search compares bytes, so only a lone surrogate is escaped.
            let options = [("ensure_ascii", false)].into_py_dict(payload.py())?;
            let text = payload.py().import("json")?.call_method("dumps", (payload,), Some(&options))?;
            text.call_method1("encode", ("utf-8", "backslashreplace"))?.extract()?
        }
        false => payload.extract()?,
    }))
}

/// Returns the truth value of `flag`. Some objects, such as a NumPy array, have none.
fn extract_flag(flag: Option<Bound<'_, PyAny>>, name: &str, omissions: &mut Omissions) -> bool {
    flag.and_then(|flag| omissions.check(name, flag.is_truthy())).unwrap_or(false)
}

/// Returns the valid elements of a sequence of strings.
fn extract_list<T: std::str::FromStr<Err: std::fmt::Display>>(
    list: Option<Bound<'_, PyAny>>,
    name: &str,
    omissions: &mut Omissions,
) -> Vec<T> {
    let elements = list.and_then(|list| omissions.check(name, list.extract::<Vec<Bound<'_, PyAny>>>()));
    let parse_element = |(index, element): (usize, Bound<'_, PyAny>)| {
        let text = omissions.check(format_args!("{name}[{index}]"), element.extract::<PyBackedStr>())?;
        omissions.check(format_args!("{name}[{index}]"), text.parse())
    };
    elements.into_iter().flatten().enumerate().filter_map(parse_element).collect()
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
    #[pyo3(signature = (socket_path = cbb_agent::DEFAULT_SOCKET_PATH.into(), *, source = None, response_timeout = cbb_agent::DEFAULT_RESPONSE_TIMEOUT.as_secs_f64(), max_age = cbb_client::MAX_EVENT_DELAY.as_secs_f64()))]
    fn connect(
        python: Python<'_>,
        socket_path: PathBuf,
        source: Option<&str>,
        response_timeout: f64,
        max_age: f64,
    ) -> PyResult<Self> {
        let (max_age, response_timeout) = (convert_timeout(max_age)?, convert_timeout(response_timeout)?);
        let connect = || cbb_agent::Recorder::connect_with_max_age(&socket_path, source, max_age, response_timeout);
        Self::new(python.detach(connect), false)
    }

    #[staticmethod]
    #[pyo3(signature = (socket_path = cbb_agent::DEFAULT_SOCKET_PATH.into(), *, name, kind = "relay".into(), max_age = cbb_client::MAX_EVENT_DELAY.as_secs_f64(), timeout = 2.0, time_basis = "receipt", guarantee = "delivered", max_transit = None, sporadic_topics = Vec::new(), response_timeout = cbb_agent::DEFAULT_RESPONSE_TIMEOUT.as_secs_f64()))]
    #[expect(clippy::too_many_arguments, reason = "they are keyword arguments in Python")]
    fn connect_relay(
        python: Python<'_>,
        socket_path: PathBuf,
        name: String,
        kind: String,
        max_age: f64,
        timeout: f64,
        time_basis: &str,
        guarantee: &str,
        max_transit: Option<f64>,
        sporadic_topics: Vec<String>,
        response_timeout: f64,
    ) -> PyResult<Self> {
        let description = SourceDescription {
            name,
            kind,
            max_age_ms: convert_milliseconds(max_age)?,
            timeout_ms: convert_milliseconds(timeout)?,
            time_basis: match time_basis {
                "call" => SourceTimeBasis::Call,
                "write" => SourceTimeBasis::Write,
                "receipt" => SourceTimeBasis::Receipt,
                _ => {
                    return Err(create_input_error(format!("time_basis={time_basis:?} is not call, write or receipt")));
                }
            },
            max_transit_ms: max_transit.map(convert_milliseconds).transpose()?,
            guarantee: match guarantee {
                "complete" => SourceGuarantee::Complete,
                "delivered" => SourceGuarantee::Delivered,
                _ => return Err(create_input_error(format!("guarantee={guarantee:?} is not complete or delivered"))),
            },
            sporadic_topics,
        };
        let response_timeout = convert_timeout(response_timeout)?;
        Self::new(
            python.detach(|| cbb_agent::Recorder::connect_relay(&socket_path, description, response_timeout)),
            false,
        )
    }

    #[staticmethod]
    fn read_clock_ns() -> u64 {
        cbb_agent::Recorder::read_clock()
    }

    #[getter]
    fn is_reopened(&self, python: Python<'_>) -> PyResult<bool> {
        let recorder = self.get_recorder()?;
        Ok(python.detach(|| recorder.is_reopened()))
    }

    fn advance_watermark(&self, python: Python<'_>, time_ns: i64) -> PyResult<()> {
        let recorder = self.get_recorder()?;
        python.detach(|| recorder.advance_watermark(time_ns.max(0).cast_unsigned())).map_err(convert_error)
    }

    fn withdraw_transit_bound(&self, python: Python<'_>) -> PyResult<()> {
        let recorder = self.get_recorder()?;
        python.detach(|| recorder.withdraw_transit_bound()).map_err(convert_error)
    }

    #[pyo3(signature = (timeout = DEFAULT_TIMEOUT_SECONDS))]
    fn close_source(&self, python: Python<'_>, timeout: f64) -> PyResult<()> {
        self.execute_command(python, Command::CloseSource {}, timeout).map(drop)
    }

    #[pyo3(signature = (event_type, payload = None, *, zone = None, citations = None, pose = None, subjects = None, source = None, urgent = None, retained = None, observed = None, redelivered = None, age = None, earliest_ns = None, latest_ns = None))]
    #[expect(clippy::too_many_arguments, reason = "they are keyword arguments in Python")]
    fn record(
        &self,
        python: Python<'_>,
        event_type: Bound<'_, PyAny>,
        payload: Option<Bound<'_, PyAny>>,
        zone: Option<Bound<'_, PyAny>>,
        citations: Option<Bound<'_, PyAny>>,
        pose: Option<Bound<'_, PyAny>>,
        subjects: Option<Bound<'_, PyAny>>,
        source: Option<Bound<'_, PyAny>>,
        urgent: Option<Bound<'_, PyAny>>,
        retained: Option<Bound<'_, PyAny>>,
        observed: Option<Bound<'_, PyAny>>,
        redelivered: Option<Bound<'_, PyAny>>,
        age: Option<Bound<'_, PyAny>>,
        earliest_ns: Option<Bound<'_, PyAny>>,
        latest_ns: Option<Bound<'_, PyAny>>,
    ) -> PyResult<Option<Receipt>> {
        let (recorder, omissions, mut storage) = (self.get_recorder()?, &mut Omissions::default(), None);
        let event_type = event_type
            .extract::<PyBackedStr>()
            .inspect_err(|_| drop(recorder.report_dropped_events(1, Duration::ZERO)))?;
        let payload =
            payload.as_ref().and_then(|payload| omissions.check("payload", extract_payload(payload, &mut storage)));
        let zone = zone.map(|zone| omissions.check("zone", zone.extract::<PyBackedStr>()));
        let pose = pose.and_then(|pose| omissions.check("pose", pose.extract::<[f64; 3]>()));
        let source = source.and_then(|source| omissions.check("source", source.extract::<PyBackedStr>()));
        let age = age.and_then(|age| omissions.check("age", age.extract::<f64>()));
        let age = age.and_then(|seconds| omissions.check("age", Duration::try_from_secs_f64(seconds)));
        let latest = latest_ns.and_then(|time| omissions.check("latest_ns", time.extract::<u64>()));
        let earliest = earliest_ns.and_then(|time| omissions.check("earliest_ns", time.extract::<u64>()));
        if latest.is_some() && earliest.is_none() {
            omissions.add("latest_ns", "it needs earliest_ns");
        }
        let times = earliest.map(|earliest| Arrival { earliest, latest: latest.unwrap_or(earliest) });
        let event = Event {
            event_type: &event_type,
            payload: payload.unwrap_or_default(),
            zone: zone.as_ref().map(|zone| zone.as_deref().unwrap_or_default()),
            citations: &extract_list::<Citation>(citations, "citations", omissions),
            pose: pose.and_then(|[x, y, heading]| omissions.check("pose", Pose::from_metres(x, y, heading))),
            subjects: &extract_list::<Name>(subjects, "subjects", omissions),
            source: source.as_deref(),
            urgent: extract_flag(urgent, "urgent", omissions),
            retained: extract_flag(retained, "retained", omissions),
            observed: extract_flag(observed, "observed", omissions),
            redelivered: extract_flag(redelivered, "redelivered", omissions),
            age: age.unwrap_or_default(),
        };
        let mut record_event = || match times {
            Some(times) => recorder.record_stamped(&event, times, omissions),
            None => recorder.record_with_omissions(&event, omissions),
        };
        let token = match self.is_embedded && event.payload.len() < MIN_DETACHED_PAYLOAD_BYTES {
            true => record_event(),
            false => python.detach(record_event),
        };
        let token = token.map_err(convert_error)?;
        if !omissions.is_empty() {
            let message = format!("recorded type={:?} without {omissions}", event.event_type);
            python.import("warnings")?.call_method1("warn", (message, python.get_type::<PyRuntimeWarning>()))?;
        }
        Ok(token.map(Receipt))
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

    #[pyo3(signature = (event_type, source = None))]
    fn is_retained_event_lost(&self, python: Python<'_>, event_type: &str, source: Option<&str>) -> PyResult<bool> {
        let recorder = self.get_recorder()?;
        Ok(python.detach(|| recorder.is_retained_event_lost(event_type, source)))
    }

    #[pyo3(signature = (event_count, age = 0.0, *, earliest_ns = None))]
    fn report_dropped_events(
        &self,
        python: Python<'_>,
        event_count: u64,
        age: f64,
        earliest_ns: Option<i64>,
    ) -> PyResult<()> {
        let (recorder, age) = (self.get_recorder()?, convert_timeout(age)?);
        let report_loss = || match earliest_ns.map(|time| time.max(0).cast_unsigned()) {
            Some(time) => recorder.report_loss(event_count, time.saturating_sub(age.as_nanos() as u64)),
            None => recorder.report_dropped_events(event_count, age),
        };
        python.detach(report_loss).map_err(convert_error)
    }

    #[pyo3(signature = (name, timeout = DEFAULT_TIMEOUT_SECONDS))]
    fn open_input(&self, python: Python<'_>, name: String, timeout: f64) -> PyResult<bool> {
        let (recorder, timeout) = (self.get_recorder()?, convert_timeout(timeout)?);
        python.detach(|| recorder.open_input(name, timeout)).map_err(convert_error)
    }

    #[pyo3(signature = (request_interval, timeout = DEFAULT_TIMEOUT_SECONDS))]
    fn set_input_timeout(&self, python: Python<'_>, request_interval: f64, timeout: f64) -> PyResult<()> {
        let timeout_ms = NonZeroU64::new(convert_timeout(request_interval)?.as_millis() as u64)
            .ok_or_else(|| create_input_error(format!("request_interval={request_interval} is below 0.001")))?;
        self.execute_command(python, Command::SetInputTimeout { timeout_ms }, timeout).map(drop)
    }

    #[pyo3(signature = (timeout = DEFAULT_TIMEOUT_SECONDS))]
    fn close_input(&self, python: Python<'_>, timeout: f64) -> PyResult<()> {
        self.execute_command(python, Command::CloseInput {}, timeout).map(drop)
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
