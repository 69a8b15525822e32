//! A client's socket, which the child of a `fork` does not keep open.
//!
//! The agent detects a client's crash by the end of its stream, and a child cannot use its parent's recorder.

use std::cell::Cell;
use std::io;
use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::io::DupFlags;
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};

type DescriptorGuard = MutexGuard<'static, Vec<RawFd>>;

/// The descriptors of this process's [`ClientSocket`]s. Unlike a `parking_lot` mutex, it can be unlocked in a child.
static DESCRIPTORS: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());

/// Runs when the library is loaded. The program's own fork handlers then run outside the lock, and may use a recorder.
#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = register_fork_handlers;

thread_local! {
    /// The lock that this thread holds during its `fork`.
    static FORK_GUARD: Cell<Option<ManuallyDrop<DescriptorGuard>>> = const { Cell::new(None) };
}

pub(crate) struct ClientSocket(ManuallyDrop<UnixStream>);

impl ClientSocket {
    /// Connects without blocking, also when the agent's accept queue is full.
    pub(crate) fn connect(path: &Path) -> io::Result<Self> {
        let socket = {
            let mut descriptors = lock_descriptors();
            let socket = create_socket()?;
            descriptors.push(socket.as_raw_fd());
            Self(ManuallyDrop::new(socket.into()))
        };
        net::connect(&*socket, &SocketAddrUnix::new(path)?)?;
        Ok(socket)
    }
}

impl Deref for ClientSocket {
    type Target = UnixStream;

    fn deref(&self) -> &UnixStream {
        &self.0
    }
}

impl Drop for ClientSocket {
    fn drop(&mut self) {
        let mut descriptors = lock_descriptors();
        descriptors.retain(|descriptor| *descriptor != self.as_raw_fd());
        // SAFETY: the stream is not used again. It is closed under the lock, so that no child inherits it unlisted.
        unsafe { ManuallyDrop::drop(&mut self.0) };
    }
}

fn create_socket() -> rustix::io::Result<OwnedFd> {
    net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::NONBLOCK | SocketFlags::CLOEXEC, None)
}

fn lock_descriptors() -> DescriptorGuard {
    DESCRIPTORS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn take_fork_guard() -> Option<DescriptorGuard> {
    FORK_GUARD.take().map(ManuallyDrop::into_inner)
}

extern "C" fn register_fork_handlers() {
    // SAFETY: the handlers do not unwind, and the child's handler neither allocates nor waits for a lock.
    unsafe { libc::pthread_atfork(Some(prepare_fork), Some(resume_parent), Some(disconnect_child)) };
}

extern "C" fn prepare_fork() {
    FORK_GUARD.set(Some(ManuallyDrop::new(lock_descriptors())));
}

extern "C" fn resume_parent() {
    drop(take_fork_guard());
}

/// Replaces each inherited socket with an unconnected one, so that its owner's descriptor stays valid.
extern "C" fn disconnect_child() {
    let Some(mut descriptors) = take_fork_guard() else {
        return;
    };
    // The child can close these descriptors and reuse their numbers before its own `fork`.
    for descriptor in descriptors.drain(..) {
        // SAFETY: a listed descriptor is open, and it is not closed here.
        let mut socket = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(descriptor) });
        let _ = create_socket().and_then(|unconnected| rustix::io::dup3(unconnected, &mut socket, DupFlags::CLOEXEC));
    }
}
