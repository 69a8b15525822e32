//! Finds out how long a named pipe has been open. The kernel discards its content at the last close.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::time::{ClockId, clock_gettime};

/// The unit of the times in `/proc`, and the coarsest resolution of the kernel's clock for files.
const CLOCK_TICK: Duration = Duration::from_millis(10);

/// Returns the start time of the process of `process_directory`, in [`CLOCK_TICK`]s since the boot, and whether it has exited.
pub(crate) fn read_process_start(process_directory: &Path) -> Option<(u64, bool)> {
    let status = fs::read(process_directory.join("stat")).ok()?;
    let status = String::from_utf8_lossy(&status);
    let fields = status.rsplit_once(") ")?.1;
    Some((fields.split(' ').nth(19)?.parse().ok()?, fields.starts_with('Z')))
}

/// Returns an upper bound on the age of the process of `process_directory`.
pub(crate) fn read_process_age(process_directory: &Path) -> Option<Duration> {
    let (start_ticks, _) = read_process_start(process_directory)?;
    let start_time = Duration::from_millis(start_ticks.checked_mul(CLOCK_TICK.as_millis() as u64)?);
    (Duration::try_from(clock_gettime(ClockId::Boottime)).ok()? + 2 * CLOCK_TICK).checked_sub(start_time)
}

fn can_have_writer(pipe: &File) -> bool {
    let mut descriptors = [PollFd::new(pipe, PollFlags::IN)];
    poll(&mut descriptors, Some(&Timespec::default())).is_err() || !descriptors[0].revents().contains(PollFlags::HUP)
}

/// Returns the age of the oldest process that has `pipe` open, or `None` if `/proc` hides its owner or its writers.
pub(crate) fn find_oldest_holder_age(pipe: &File) -> Option<Duration> {
    if ![0, pipe.metadata().ok()?.uid()].contains(&rustix::process::geteuid().as_raw()) {
        return None;
    }
    // Comparing paths accesses no file system of another process, which could hang.
    let path = fs::read_link(format!("/proc/self/fd/{}", pipe.as_raw_fd())).ok()?;
    let (mut oldest_age, mut has_writer) = (None, false);
    for process in fs::read_dir("/proc").ok()?.flatten() {
        let descriptors = fs::read_dir(process.path().join("fd")).into_iter().flatten().map_while(Result::ok);
        for descriptor in descriptors.filter(|it| fs::read_link(it.path()).is_ok_and(|target| target == path)) {
            oldest_age = oldest_age.max(Some(read_process_age(&process.path())?));
            has_writer |= descriptor.metadata().is_ok_and(|link| !link.permissions().readonly());
        }
    }
    oldest_age.filter(|_| has_writer || !can_have_writer(pipe))
}
