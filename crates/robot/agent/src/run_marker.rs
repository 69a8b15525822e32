//! Shows a library that a later run of the recorder has started, also if that run's socket is out of its reach.
//!
//! A missing socket does not show that: the library can be in a container whose mount has become stale. So the agent
//! passes each registered client a descriptor of an empty file, which every later run removes.

use std::fs::{self, File};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;

use rustix::net::{
    self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
};

pub(crate) struct RunMarker(OwnedFd);

impl RunMarker {
    /// Removes the marker of the previous run at `path`, and creates that of this run.
    pub fn replace(path: &Path) -> io::Result<Self> {
        fs::remove_file(path)
            .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
        File::create_new(path)?;
        Ok(Self(File::open(path)?.into()))
    }

    /// Writes a prefix of `bytes` with the marker's descriptor, and returns the length of that prefix.
    pub fn write_bytes(&self, stream: &UnixStream, bytes: &[u8]) -> io::Result<usize> {
        let (mut space, descriptors) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [self.0.as_fd()]);
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        Ok(net::sendmsg(stream, &[IoSlice::new(bytes)], &mut control, SendFlags::NOSIGNAL)?)
    }

    /// Reads into `buffer`. Returns the number of bytes, and the marker if one has come with them.
    pub fn read_bytes(stream: &UnixStream, buffer: &mut [u8]) -> io::Result<(usize, Option<Self>)> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let length = net::recvmsg(stream, &mut [IoSliceMut::new(buffer)], &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
        let descriptor = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
            _ => None,
        });
        Ok((length, descriptor.map(Self)))
    }

    pub fn is_removed(&self) -> bool {
        rustix::fs::fstat(&self.0).is_ok_and(|status| status.st_nlink == 0)
    }
}
