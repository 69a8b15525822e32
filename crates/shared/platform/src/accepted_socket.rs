//! A socket that follows its task to an event loop.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::get_event_loop_index;

/// Tokio reports a socket's readiness on the runtime that created it. This socket registers itself
/// again when another event loop polls it, so that its frames no longer wake that runtime.
pub(crate) struct AcceptedSocket {
    /// `None` after a failed registration.
    stream: Option<TcpStream>,
    /// The index of the event loop that has registered it.
    event_loop_index: Option<usize>,
}

impl AcceptedSocket {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), event_loop_index: None }
    }

    fn get_stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let index = get_event_loop_index();
        if let Some(stream) = self.stream.take_if(|_| index.is_some() && index != self.event_loop_index) {
            (self.stream, self.event_loop_index) = (Some(TcpStream::from_std(stream.into_std()?)?), index);
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for AcceptedSocket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, output: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.get_mut().get_stream()?.poll_read(context, output)
    }
}

impl AsyncWrite for AcceptedSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().get_stream()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().get_stream()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().get_stream()?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().get_stream()?.poll_shutdown(context)
    }
}
