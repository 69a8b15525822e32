//! Read buffering that costs no memory on an idle or slow connection.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use cbb_platform::BoxedStream;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

const READ_AHEAD_BYTES: usize = 128 << 10;

/// rustls reads 4 KiB at a time. Once a read fills the caller's buffer, this stream reads
/// [`READ_AHEAD_BYTES`] at a time, and it frees its buffer when the socket is drained.
pub struct ReadAheadStream {
    inner: BoxedStream,
    buffer: BytesMut,
    is_streaming: bool,
}

impl ReadAheadStream {
    pub fn new(inner: BoxedStream) -> Self {
        Self { inner, buffer: BytesMut::new(), is_streaming: false }
    }
}

impl AsyncRead for ReadAheadStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, output: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if !this.is_streaming {
            ready!(Pin::new(&mut this.inner).poll_read(context, output))?;
            this.is_streaming = output.remaining() == 0;
            return Poll::Ready(Ok(()));
        }
        if this.buffer.is_empty() {
            this.buffer.reserve(READ_AHEAD_BYTES);
            if pin!(this.inner.read_buf(&mut this.buffer)).poll(context)?.is_pending() {
                (this.buffer, this.is_streaming) = (BytesMut::new(), false);
                return Poll::Pending;
            }
        }
        let length = output.remaining().min(this.buffer.len());
        output.put_slice(&this.buffer[..length]);
        this.buffer.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ReadAheadStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}
