//! Lets a command that root runs write files which an unprivileged service can use.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Context;

fn check_status(status: libc::c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Gives all threads of this process the user `user_id`, the group `group_id` and that user's supplementary groups.
fn switch_user(user_id: libc::uid_t, group_id: libc::gid_t) -> io::Result<()> {
    // SAFETY: no other thread reads the user database, so the record of `getpwuid` is valid until `initgroups` returns.
    // `setgroups` reads no element of an empty list.
    unsafe {
        check_status(match libc::getpwuid(user_id).as_ref() {
            Some(user) => libc::initgroups(std::ffi::CStr::from_ptr(user.pw_name).to_owned().as_ptr(), group_id),
            None => libc::setgroups(0, std::ptr::null()),
        })?;
        check_status(libc::setgid(group_id))?;
        check_status(libc::setuid(user_id))
    }
}

/// If this process runs as root, makes it continue as the owner of the first of `paths` that exists.
pub fn switch_to_owner<'a>(paths: impl IntoIterator<Item = &'a Path>) -> anyhow::Result<()> {
    match paths.into_iter().find_map(|path| Some((path, path.metadata().ok()?))) {
        Some((path, metadata)) if rustix::process::geteuid().is_root() && metadata.uid() != 0 => {
            switch_user(metadata.uid(), metadata.gid())
                .with_context(|| format!("cannot continue as user {}, who owns {}", metadata.uid(), path.display()))
        }
        _ => Ok(()),
    }
}
