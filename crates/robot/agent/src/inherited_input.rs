//! Finds out how long the bytes of an inherited pipe or socket can have waited for the agent's start.

use std::fs::{File, FileTimes};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::time::{Duration, SystemTime};

use rustix::fs::{FsWord, OFlags, fcntl_getfl, fstatfs};
use rustix::pipe::{fcntl_getpipe_size, fcntl_setpipe_size};

use crate::pipe_holders::{find_oldest_holder_age, read_process_age};

/// The file system of anonymous pipes.
const PIPEFS_MAGIC: FsWord = 0x5049_5045;
/// Twice the default capacity of a pipe. The kernel resets it, and discards the content, when the last user closes it.
const MARKED_PIPE_BYTES: usize = 128 << 10;

/// Whether the named pipe `file` is known to accept writes without an agent. A supervisor opens it read-write for that.
fn is_held_open(file: &File) -> io::Result<bool> {
    Ok(fcntl_getfl(file)?.contains(OFlags::RDWR) || fcntl_getpipe_size(file)? >= MARKED_PIPE_BYTES)
}

/// Returns how old the unread input of `file` can be, and marks `file` so that the next agent recognizes it.
pub(crate) fn find_input_age(file: &File) -> io::Result<Duration> {
    let metadata = file.metadata()?;
    let (empty_time, mark_result) = if metadata.file_type().is_socket() {
        // A new socket can have the times of a closed one, but has a new inode number. So the mark is that number.
        let (mark, now) = (SystemTime::UNIX_EPOCH + Duration::from_nanos(metadata.ino()), SystemTime::now());
        // A parent creates the socket for this process, which can take long to load or be a wrapper at first.
        let start_time = read_process_age("/proc/self".as_ref()).and_then(|age| now.checked_sub(age)).unwrap_or(now);
        let empty_time = if metadata.modified()? == mark { metadata.accessed()? } else { start_time };
        (empty_time, file.set_times(FileTimes::new().set_accessed(now).set_modified(mark)))
    } else if !metadata.file_type().is_fifo() {
        return Ok(Duration::ZERO);
    } else if fstatfs(file)?.f_type == PIPEFS_MAGIC || is_held_open(file)? {
        (metadata.accessed()?, Ok(()))
    } else {
        // The access time of a named pipe outlasts its content, so the processes that hold it give a better bound.
        let open_time = find_oldest_holder_age(file).and_then(|age| SystemTime::now().checked_sub(age));
        let (access_time, write_time) = (metadata.accessed()?, metadata.modified()?);
        // An earlier write shows that another process held it before them.
        let empty_time = open_time.filter(|&time| time <= write_time).map_or(access_time, |time| time.max(access_time));
        (empty_time, fcntl_setpipe_size(file, MARKED_PIPE_BYTES).map(drop).map_err(io::Error::from))
    };
    if let Err(error) = mark_result {
        tracing::debug!(%error, "a later agent cannot tell how long input has waited in this stream");
    }
    Ok(empty_time.elapsed().unwrap_or_default())
}
