//! The C interface of the robot library. `include/cbb.h` is generated from it.

mod arguments;
mod status;

use std::collections::BTreeMap;
use std::ffi::{c_char, c_void};
use std::time::Duration;

use cbb_agent::Recorder;
use cbb_agent::messages::Command;
use cbb_client::{Event, Omissions};
use cbb_format::{ChannelSchema, Citation, Name, Pose, SchemaDefinition, Token};

use crate::arguments::{create_argument_error, read_optional_text, read_slice, read_text, require_argument};
pub use crate::status::{CbbStatus, cbb_get_last_error};
use crate::status::{Failure, guard_call, set_last_error};

/// The size of a token in bytes.
pub const CBB_TOKEN_SIZE: usize = 94;
/// The size of a buffer that holds any token as NUL-terminated text.
pub const CBB_TOKEN_TEXT_SIZE: usize = 256;

/// A recorder. Any number of threads may use it at once, until `cbb_close`.
pub struct CbbRecorder(Recorder);

/// Identifies a recorded event. Send its bytes with a message, so that the receiver can cite it.
#[repr(C)]
pub struct CbbToken {
    /// The portable encoding.
    pub bytes: [u8; CBB_TOKEN_SIZE],
}

/// A position in the site's frame.
#[repr(C)]
pub struct CbbPose {
    /// Metres.
    pub x: f64,
    /// Metres.
    pub y: f64,
    /// Radians.
    pub heading: f64,
}

/// An event to record. Zero-initialize it; only `event_type` is required. Text is UTF-8.
#[repr(C)]
pub struct CbbEvent {
    /// The event's type.
    pub event_type: *const c_char,
    /// `payload_size` opaque bytes.
    pub payload: *const c_void,
    /// The size of `payload` in bytes.
    pub payload_size: usize,
    /// The zone that the robot is in from now on, or null to keep the current one.
    pub zone: *const c_char,
    /// The `citation_count` tokens of the events that this one reacts to.
    pub citations: *const CbbToken,
    /// The length of `citations`.
    pub citation_count: usize,
    /// The robot's pose, or null.
    pub pose: *const CbbPose,
    /// The `subject_count` names of the robots that this event concerns.
    pub subjects: *const *const c_char,
    /// The length of `subjects`.
    pub subject_count: usize,
    /// Seal and upload at once.
    pub urgent: bool,
    /// The event stays in force until the next retained event of its type.
    pub retained: bool,
    /// The event reports what another party said or did.
    pub observed: bool,
}

/// # Safety
/// `output` is null or writable.
unsafe fn create_handle(
    output: *mut *mut CbbRecorder,
    create: impl FnOnce() -> Result<Recorder, Failure>,
) -> CbbStatus {
    guard_call(|| {
        require_argument((!output.is_null()).then_some(()), "recorder")?;
        // SAFETY: `output` is not null, and the caller guarantees that it is writable.
        unsafe {
            output.write(std::ptr::null_mut());
            output.write(Box::into_raw(Box::new(CbbRecorder(create()?))));
        }
        Ok(CbbStatus::Ok)
    })
}

/// Runs the robot library in this process, on the enrolled `robot_directory`, which it locks.
/// `source`, if not null, is recorded with each event. With `offline`, nothing is uploaded.
///
/// # Safety
/// Strings are null or NUL-terminated, and `recorder` is writable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cbb_open(
    robot_directory: *const c_char,
    source: *const c_char,
    offline: bool,
    recorder: *mut *mut CbbRecorder,
) -> CbbStatus {
    // SAFETY: the caller's contract covers each pointer.
    unsafe {
        create_handle(recorder, || {
            let directory = read_text(robot_directory, "robot_directory")?;
            Ok(Recorder::open(directory.as_ref(), read_optional_text(source, "source")?, offline)?)
        })
    }
}

/// Connects to the agent at `socket_path`. A record call waits at most `response_timeout_us`
/// for its token. `source`, if not null, replaces the process name in each event's source.
///
/// # Safety
/// Strings are null or NUL-terminated, and `recorder` is writable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cbb_connect(
    socket_path: *const c_char,
    source: *const c_char,
    response_timeout_us: u32,
    recorder: *mut *mut CbbRecorder,
) -> CbbStatus {
    let timeout = Duration::from_micros(response_timeout_us.into());
    // SAFETY: the caller's contract covers each pointer.
    unsafe {
        create_handle(recorder, || {
            let path = read_text(socket_path, "socket_path")?;
            Ok(Recorder::connect(path.as_ref(), read_optional_text(source, "source")?, timeout)?)
        })
    }
}

fn decode_token(token: &CbbToken, name: &str) -> Result<Citation, Failure> {
    Citation::from_bytes(&token.bytes).map_err(|error| create_argument_error(name, error))
}

fn encode_token(token: Token) -> CbbToken {
    let mut bytes = [0; CBB_TOKEN_SIZE];
    Citation::from(token).write_bytes(&mut &mut bytes[..]);
    CbbToken { bytes }
}

/// Records `event` without waiting for disk or network. On `CBB_STATUS_OK` and
/// `CBB_STATUS_PARTIAL` it writes the event's token to `token`, if that is not null.
///
/// # Safety
/// `recorder` is open, and each pointer is null or valid for its stated length.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cbb_record(
    recorder: Option<&CbbRecorder>,
    event: Option<&CbbEvent>,
    token: *mut CbbToken,
) -> CbbStatus {
    // SAFETY: the caller's contract covers each pointer. `token` may be one of the citations, so
    // it is written only after they have been copied.
    guard_call(|| unsafe {
        let recorder = &require_argument(recorder, "recorder")?.0;
        let required =
            require_argument(event, "event").and_then(|event| Ok((event, read_text(event.event_type, "event_type")?)));
        let (event, event_type) = required.inspect_err(|_| drop(recorder.report_dropped_events(1, Duration::ZERO)))?;
        let omissions = &mut Omissions::default();
        let tokens = omissions.check("citations", read_slice(event.citations, event.citation_count, "citations"));
        let citations: Vec<_> = (tokens.unwrap_or_default().iter())
            .filter_map(|token| omissions.check("citation", decode_token(token, "citations")))
            .collect();
        let names = omissions.check("subjects", read_slice(event.subjects, event.subject_count, "subjects"));
        let subjects: Vec<_> = (names.unwrap_or_default().iter().enumerate())
            .filter_map(|(index, &name)| {
                omissions.check(format_args!("subjects[{index}]"), read_text(name, "subjects").map(Name::from))
            })
            .collect();
        let pose = event.pose.as_ref().map(|pose| Pose::from_metres(pose.x, pose.y, pose.heading));
        let payload = omissions.check("payload", read_slice(event.payload.cast(), event.payload_size, "payload"));
        let event = Event {
            event_type,
            payload: payload.unwrap_or_default(),
            zone: omissions.check("zone", read_optional_text(event.zone, "zone")).unwrap_or(Some("")),
            citations: &citations,
            pose: pose.and_then(|pose| omissions.check("pose", pose)),
            subjects: &subjects,
            source: None,
            urgent: event.urgent,
            retained: event.retained,
            observed: event.observed,
            redelivered: false,
            age: Duration::ZERO,
        };
        let recorded = recorder.record_with_omissions(&event, omissions)?;
        if !omissions.is_empty() {
            set_last_error(&format!("recorded without {omissions}"));
        }
        let Some(recorded) = recorded else {
            return Ok(CbbStatus::Queued);
        };
        if !token.is_null() {
            token.write(encode_token(recorded));
        }
        Ok(if omissions.is_empty() { CbbStatus::Ok } else { CbbStatus::Partial })
    })
}

/// Records the schema of the payloads of `event_type`, with MCAP's names for the encodings.
///
/// # Safety
/// `recorder` is open, strings are NUL-terminated, and `data` has `data_size` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cbb_record_schema(
    recorder: Option<&CbbRecorder>,
    event_type: *const c_char,
    message_encoding: *const c_char,
    name: *const c_char,
    encoding: *const c_char,
    data: *const c_void,
    data_size: usize,
) -> CbbStatus {
    // SAFETY: the caller's contract covers each pointer.
    guard_call(|| unsafe {
        let schema = ChannelSchema {
            message_encoding: read_text(message_encoding, "message_encoding")?.into(),
            metadata: BTreeMap::new(),
            schema: Some(SchemaDefinition {
                name: read_text(name, "name")?.into(),
                encoding: read_text(encoding, "encoding")?.into(),
                data: read_slice(data.cast::<u8>(), data_size, "data")?.into(),
            }),
        };
        require_argument(recorder, "recorder")?.0.record_schema(read_text(event_type, "event_type")?, &schema)?;
        Ok(CbbStatus::Ok)
    })
}

/// Seals the chain, and waits at most `timeout_ms` until the seal is durable in the spool.
#[unsafe(no_mangle)]
pub extern "C" fn cbb_flush(recorder: Option<&CbbRecorder>, timeout_ms: u32) -> CbbStatus {
    guard_call(|| {
        let timeout = Duration::from_millis(timeout_ms.into());
        require_argument(recorder, "recorder")?.0.execute_command(Command::Flush {}, timeout)?;
        Ok(CbbStatus::Ok)
    })
}

/// # Safety
/// `buffer` is null or has `buffer_size` writable bytes.
unsafe fn write_text(text: &str, buffer: *mut c_char, buffer_size: usize) -> Result<CbbStatus, Failure> {
    if buffer.is_null() || buffer_size <= text.len() {
        let cause = format!("address={buffer:?}, buffer_size={buffer_size}, required_size={}", text.len() + 1);
        return Err(create_argument_error("buffer", cause));
    }
    // SAFETY: `buffer` has space for `text` and its terminator.
    unsafe {
        buffer.copy_from(text.as_ptr().cast(), text.len());
        buffer.add(text.len()).write(0);
    }
    Ok(CbbStatus::Ok)
}

/// Writes the recorder's status to `buffer` as NUL-terminated JSON. 4096 bytes suffice.
///
/// # Safety
/// `recorder` is open, and `buffer` has `buffer_size` writable bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cbb_get_status(
    recorder: Option<&CbbRecorder>,
    timeout_ms: u32,
    buffer: *mut c_char,
    buffer_size: usize,
) -> CbbStatus {
    guard_call(|| {
        let timeout = Duration::from_millis(timeout_ms.into());
        let status = require_argument(recorder, "recorder")?.0.execute_command(Command::GetStatus {}, timeout)?;
        // SAFETY: the contract is the same.
        unsafe { write_text(&serde_json::json!(status).to_string(), buffer, buffer_size) }
    })
}

/// Writes `token` to `buffer` in the text form that the agent and the Python package use.
///
/// # Safety
/// `buffer` has `buffer_size` writable bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cbb_format_token(
    token: Option<&CbbToken>,
    buffer: *mut c_char,
    buffer_size: usize,
) -> CbbStatus {
    guard_call(|| {
        let token = decode_token(require_argument(token, "token")?, "token")?;
        // SAFETY: the contract is the same.
        unsafe { write_text(&token.to_string(), buffer, buffer_size) }
    })
}

/// Reads the text form of a token. The signature of a signed token is not kept.
///
/// # Safety
/// `text` is NUL-terminated.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cbb_parse_token(text: *const c_char, token: Option<&mut CbbToken>) -> CbbStatus {
    guard_call(|| {
        // SAFETY: the contract is the same.
        let text = unsafe { read_text(text, "text") }?;
        let parsed: Citation = text.parse().map_err(|error| create_argument_error("text", error))?;
        *require_argument(token, "token")? = encode_token(parsed.token);
        Ok(CbbStatus::Ok)
    })
}

/// Ends recording and frees `recorder`, whatever the result. Null is allowed.
///
/// Returns `CBB_STATUS_TIMEOUT` if the events were not saved by the cluster (`cbb_open`) or
/// durable in the agent's spool (`cbb_connect`) within `drain_timeout_ms`. That includes a queued
/// event that the agent has refused, or left unanswered at its end. What is in a spool is uploaded later.
///
/// # Safety
/// `recorder` is open, and no other thread uses it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cbb_close(recorder: *mut CbbRecorder, drain_timeout_ms: u32) -> CbbStatus {
    guard_call(|| {
        let timeout = Duration::from_millis(drain_timeout_ms.into());
        // SAFETY: `recorder` came from `Box::into_raw` in `create_handle`.
        if !recorder.is_null() && !unsafe { Box::from_raw(recorder) }.0.close(timeout)? {
            let message = format!("some events were lost, or were not handed on within drain_timeout={timeout:?}");
            return Err(Failure::new(CbbStatus::Timeout, message));
        }
        Ok(CbbStatus::Ok)
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn header_matches_the_source() {
        let directory = std::path::Path::new(env!("CARGO_MANIFEST_DIR"));
        let config = cbindgen::Config::from_file(directory.join("cbindgen.toml")).unwrap();
        let builder = cbindgen::Builder::new().with_config(config).with_src(directory.join("src/lib.rs"));
        let mut header = Vec::new();
        builder.generate().unwrap().write(&mut header);
        let path = directory.join("include/cbb.h");
        if std::env::var_os("CBB_UPDATE_HEADER").is_some() {
            std::fs::write(&path, &header).unwrap();
        }
        assert!(std::fs::read(&path).unwrap() == header, "run this test with CBB_UPDATE_HEADER=1");
    }
}
