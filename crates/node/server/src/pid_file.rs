//! A locked file that names the running process.
//!
//! The lock is a POSIX record lock: the kernel releases it when the process
//! dies, and reports its holder, so a stale file never names another process.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};

/// Locks `path` until the returned file is closed, and writes the process id into it.
pub fn lock_pid_file(path: &Path) -> io::Result<File> {
    let mut file = File::options().create(true).write(true).truncate(false).open(path)?;
    if let Err(error) = fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
        return Err(match find_lock_holder(path)? {
            Some(pid) => io::Error::other(format!("process {} holds the lock", pid.as_raw_nonzero())),
            None => error.into(),
        });
    }
    file.set_len(0)?;
    writeln!(file, "{}", std::process::id())?;
    Ok(file)
}

/// Returns the process that has locked `path`. The holder must not call this,
/// because closing any descriptor of the file releases its lock.
pub fn find_lock_holder(path: &Path) -> io::Result<Option<Pid>> {
    match File::open(path) {
        Ok(file) => Ok(fcntl_getlk(&file, &Flock::from(FlockType::WriteLock))?.and_then(|lock| lock.pid)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}
