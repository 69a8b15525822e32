//! Applies the pacer below TLS, so that a large segment does not enter the link as one burst.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use cbb_platform::{BoxedStream, Listener, Network};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::shared::Shared;

/// Bounds the time until a changed upload limit takes effect.
pub(super) const MAX_SLEEP: Duration = Duration::from_millis(250);
/// A handshake and a few small segments pass at once.
const UNPACED_BYTES: usize = 4096;

/// Opens one connection of the backlog lane.
pub(super) struct PacedNetwork {
    pub shared: Arc<Shared>,
    pub slot: usize,
    /// When the connection last accepted bytes or waited for the pacer.
    pub last_progress: Arc<Mutex<Instant>>,
}

#[async_trait]
impl Network for PacedNetwork {
    async fn connect(&self, address: &str) -> io::Result<BoxedStream> {
        Ok(Box::new(PacedStream {
            stream: self.shared.platform.network.connect(address).await?,
            shared: self.shared.clone(),
            slot: self.slot,
            last_progress: self.last_progress.clone(),
            timer: Box::pin(sleep_until(Instant::now())),
            written_bytes: 0,
        }))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.shared.platform.network.listen(address).await
    }
}

struct PacedStream {
    stream: BoxedStream,
    shared: Arc<Shared>,
    slot: usize,
    last_progress: Arc<Mutex<Instant>>,
    timer: Pin<Box<Sleep>>,
    written_bytes: usize,
}

impl PacedStream {
    fn poll_allowance(&mut self, context: &mut Context<'_>) -> Poll<usize> {
        if self.written_bytes < UNPACED_BYTES {
            return Poll::Ready(UNPACED_BYTES - self.written_bytes);
        }
        loop {
            let now = Instant::now();
            let allowance = self.shared.pacer.lock().get_backlog_allowance(self.slot, context.waker(), now);
            match allowance {
                Ok(byte_count) => return Poll::Ready(byte_count),
                Err(retry_at) => self.timer.as_mut().reset(retry_at.min(now + MAX_SLEEP)),
            }
            *self.last_progress.lock() = now;
            ready!(self.timer.as_mut().poll(context));
        }
    }
}

impl AsyncRead for PacedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for PacedStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut allowance = ready!(self.poll_allowance(context));
        let allowed_slices: Vec<_> = (slices.iter())
            .map(|slice| {
                let length = slice.len().min(allowance);
                allowance -= length;
                IoSlice::new(&slice[..length])
            })
            .filter(|slice| !slice.is_empty())
            .collect();
        let byte_count = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, &allowed_slices))?;
        let now = Instant::now();
        *self.last_progress.lock() = now;
        if self.written_bytes >= UNPACED_BYTES {
            let mut pacer = self.shared.pacer.lock();
            let probe_interval = pacer.get_probe_interval();
            pacer.consume_backlog_bytes(self.slot, byte_count, now);
            if pacer.get_probe_interval() != probe_interval {
                self.shared.wake_live_lane.notify_one();
            }
        }
        self.written_bytes = self.written_bytes.saturating_add(byte_count);
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
