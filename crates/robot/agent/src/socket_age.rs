//! Bounds the age of an inherited socket.
//!
//! The kernel keeps no time of a stream socket's creation or of a write to it. But the process in the
//! socket's peer credentials started before the connection existed. Node.js gives a tighter bound, because it creates
//! a socket pair only in the call that starts a child process.

use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;
use std::{fs, io};

use rustix::time::{ClockId, clock_gettime};

/// The unit of `starttime` in `/proc/PID/stat`.
const CLOCK_TICK_MS: u64 = 10;

/// Returns an upper bound on the age of `socket`, if its peer is this process or an ancestor.
/// The id of any other peer can belong to a younger process by now.
pub(crate) fn find_socket_age(socket: BorrowedFd<'_>) -> Option<Duration> {
    let peer_id = read_peer_id(socket)?;
    let mut ancestors =
        std::iter::successors(read_process_status("self"), |status| read_process_status(&status.parent_id.to_string()));
    let has_spawn_socket = is_node_process(peer_id) && matches!(has_socket(peer_id, socket), Ok(false));
    let is_bound =
        |status: &ProcessStatus| peer_id == if has_spawn_socket { status.parent_id } else { status.process_id };
    let start_time = ancestors.find(is_bound)?.start_time;
    let age = Duration::try_from(clock_gettime(ClockId::Boottime)).ok()?.checked_sub(start_time)?;
    // A time daemon can slew `CLOCK_BOOTTIME` by up to a tenth.
    Some(age + age / 10)
}

fn is_node_process(process_id: i32) -> bool {
    let executable = fs::read_link(format!("/proc/{process_id}/exe"));
    executable.is_ok_and(|path| path.ends_with("node") || path.ends_with("nodejs"))
}

/// Whether the process has `socket` itself open. Node.js closes a child's end before it writes. An end that it keeps
/// was made for an earlier child, as in `spawn(agent, {stdio: [producer.stdout]})`.
fn has_socket(process_id: i32, socket: BorrowedFd<'_>) -> io::Result<bool> {
    let target = fs::read_link(format!("/proc/self/fd/{}", socket.as_raw_fd()))?;
    let mut descriptors = fs::read_dir(format!("/proc/{process_id}/fd"))?.flatten();
    Ok(descriptors.any(|descriptor| fs::read_link(descriptor.path()).is_ok_and(|other| other == target)))
}

/// Returns 0 for a peer in another PID namespace, which the `Pid` of `rustix` cannot represent.
fn read_peer_id(socket: BorrowedFd<'_>) -> Option<i32> {
    let mut credentials = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let (value, mut length) = ((&raw mut credentials).cast(), size_of::<libc::ucred>() as libc::socklen_t);
    // SAFETY: `value` points to `length` writable bytes, and `socket` is open.
    let status =
        unsafe { libc::getsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_PEERCRED, value, &raw mut length) };
    (status == 0).then_some(credentials.pid)
}

struct ProcessStatus {
    process_id: i32,
    parent_id: i32,
    /// On `CLOCK_BOOTTIME`, rounded down.
    start_time: Duration,
}

fn read_process_status(process: &str) -> Option<ProcessStatus> {
    let bytes = fs::read(format!("/proc/{process}/stat")).ok()?;
    let text = String::from_utf8_lossy(&bytes);
    let fields: Vec<&str> = text.rsplit_once(") ")?.1.split(' ').collect();
    Some(ProcessStatus {
        process_id: text.split_once(' ')?.0.parse().ok()?,
        parent_id: fields.get(1)?.parse().ok()?,
        start_time: Duration::from_millis(fields.get(19)?.parse::<u64>().ok()?.checked_mul(CLOCK_TICK_MS)?),
    })
}
