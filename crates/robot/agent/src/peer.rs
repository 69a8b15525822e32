//! The source of the events of the process at the other end of a socket.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use cbb_format::OriginalTimes;
use cbb_format::limits::MAX_NAME_BYTES;
use cbb_format::{Name, NameHash};
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open, test_kill_process};

/// The type and the default source of a retained event.
type RetainedKey = (Name, String);

/// The number of open connections that have written each key.
#[derive(Clone, Default)]
pub(crate) struct RetainedWriters(Arc<Mutex<HashMap<RetainedKey, usize>>>);

/// A process that has connected, as the kernel reports it.
pub(crate) struct Peer {
    pub process_name: String,
    process_id: i32,
    user_id: u32,
    /// The default source of retained events. It is `None` if the process had exited before its command line was read.
    pub program: Option<String>,
    writers: RetainedWriters,
    written_keys: HashSet<RetainedKey>,
}

fn read_attribute(process: &str, name: &str) -> Option<String> {
    fs::read(format!("/proc/{process}/{name}")).ok().map(|bytes| String::from_utf8_lossy(&bytes).into_owned())
}

fn read_process_name(process: &str) -> String {
    read_attribute(process, "comm").as_deref().unwrap_or("unknown").trim_end().replace(char::is_control, "?")
}

/// Returns the process name and a digest of the command line, which tells the scripts of one interpreter apart.
fn format_program(process_name: &str, command_line: Option<&str>) -> String {
    let digest = u32::from_le_bytes(NameHash::new(command_line.unwrap_or("unknown")).0);
    format!("{process_name} command={digest:08x}")
}

/// Returns the name under which this process registers if it has no `source`.
pub(crate) fn read_own_program() -> String {
    format_program(&read_process_name("self"), read_attribute("self", "cmdline").as_deref())
}

impl Peer {
    pub(crate) fn new(process_id: i32, user_id: u32, writers: RetainedWriters) -> Self {
        let process = process_id.to_string();
        let (process_name, command_line) = (read_process_name(&process), read_attribute(&process, "cmdline"));
        // A zombie's command line is empty. A hidden process, or one of another namespace with the id 0, is `unknown` in every run.
        let is_reaped = || Pid::from_raw(process_id).is_some_and(|id| test_kill_process(id) == Err(Errno::SRCH));
        let has_exited = command_line.as_ref().map_or_else(is_reaped, String::is_empty);
        let program = (!has_exited).then(|| format_program(&process_name, command_line.as_deref()));
        Self { process_name, process_id, user_id, program, writers, written_keys: HashSet::new() }
    }

    /// Returns a descriptor that becomes readable when the process exits, or [`Errno::SRCH`] if it has exited.
    pub(crate) fn open_process(&self) -> Result<OwnedFd, Errno> {
        pidfd_open(Pid::from_raw(self.process_id).ok_or(Errno::INVAL)?, PidfdFlags::empty())
    }

    /// Returns the source of an event whose request has `source`. A retained event replaces the one
    /// with the same type and source, so its source must outlast the process and differ from other programs'.
    pub(crate) fn format_source(&self, source: Option<&str>, is_retained: bool) -> String {
        let Self { process_name, process_id, user_id, program, .. } = self;
        let (name, suffix) = match is_retained {
            false => (source.unwrap_or(process_name), format!(" pid={process_id} uid={user_id}")),
            true => (source.or(program.as_deref()).unwrap_or(process_name), format!(" uid={user_id}")),
        };
        // The times of a replayed message end its source.
        let (name, suffix) = match OriginalTimes::split_source(name) {
            ("", Some(times)) => (process_name.as_str(), format!("{suffix} {times}")),
            (producer, Some(times)) => (producer.trim_end(), format!("{suffix} {times}")),
            (_, None) => (name, suffix),
        };
        format!("{}{suffix}", &name[..name.floor_char_boundary(MAX_NAME_BYTES - suffix.len())])
    }

    /// Notes a retained event with the default source. Returns whether another open connection has written that key.
    pub(crate) fn add_retained_event(&mut self, event_type: &str) -> bool {
        let key = (event_type.into(), self.format_source(None, true));
        let is_new = self.written_keys.insert(key.clone());
        let mut writers = self.writers.0.lock();
        let writer_count = writers.entry(key).or_default();
        *writer_count += usize::from(is_new);
        *writer_count > 1
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.writers.0.lock().retain(|key, writer_count| {
            *writer_count -= usize::from(self.written_keys.contains(key));
            *writer_count > 0
        });
    }
}
