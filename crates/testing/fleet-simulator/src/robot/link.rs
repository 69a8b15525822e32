//! The injected network of one robot: real TCP connections that can be cut, stalled and shaped.

use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use async_trait::async_trait;
use cbb_platform::{BoxedStream, Listener, Network, TcpNetwork};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::scenario::timeline::CutMode;
use crate::shaping::Path;

#[derive(Default)]
struct Wakers {
    reader: AtomicWaker,
    writer: AtomicWaker,
}

#[derive(Default)]
struct LinkState {
    cut: Option<CutMode>,
    is_stalled: bool,
    /// Connections opened before the latest clean cut have an older generation and are reset.
    generation: u64,
    path: Option<Arc<Path>>,
    connections: Vec<Weak<Wakers>>,
    /// Sockets that the robot closed during a cut. The server learns of that only afterwards.
    half_open_sockets: Vec<BoxedStream>,
}

impl LinkState {
    fn is_blocked(&self, direction: CutMode) -> bool {
        self.is_stalled || self.cut.is_some_and(|mode| mode == CutMode::Silent || mode == direction)
    }
}

#[derive(Default)]
struct SharedLink {
    state: Mutex<LinkState>,
    sent_bytes: AtomicU64,
}

/// One robot's link. Clones share it.
#[derive(Clone, Default)]
pub struct Link(Arc<SharedLink>);

impl Link {
    fn update_state(&self, update: impl FnOnce(&mut LinkState)) {
        let mut state = self.0.state.lock();
        update(&mut state);
        if !state.is_blocked(CutMode::Upstream) {
            state.half_open_sockets.clear();
        }
        for wakers in state.connections.iter().filter_map(Weak::upgrade) {
            wakers.reader.wake();
            wakers.writer.wake();
        }
    }

    /// Cuts the link, or restores it if `cut` is `None`.
    pub fn set_cut(&self, cut: Option<CutMode>) {
        self.update_state(|state| {
            state.cut = cut;
            state.generation += u64::from(cut == Some(CutMode::Clean));
        });
    }

    /// Resets the open connections.
    pub fn reset_connections(&self) {
        self.update_state(|state| state.generation += 1);
    }

    /// Starts or ends a stall, during which nothing passes.
    pub fn set_stalled(&self, is_stalled: bool) {
        self.update_state(|state| state.is_stalled = is_stalled);
    }

    /// Routes new connections over `path`, or directly if it is `None`. A change resets the open ones.
    pub fn set_path(&self, path: Option<Path>) {
        self.update_state(|state| {
            state.generation += u64::from(state.path.is_some() || path.is_some());
            state.path = path.map(Arc::new);
        });
    }

    /// Returns the bytes written to all connections, TLS included.
    pub fn get_sent_bytes(&self) -> u64 {
        self.0.sent_bytes.load(Ordering::Relaxed)
    }

    /// Waits until `direction` passes. Fails if the connection of `generation` has been reset.
    fn poll_open(
        &self,
        direction: CutMode,
        generation: u64,
        waker: &AtomicWaker,
        context: &Context,
    ) -> Poll<io::Result<()>> {
        waker.register(context.waker());
        let state = self.0.state.lock();
        if state.generation != generation || state.cut == Some(CutMode::Clean) {
            Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()))
        } else if state.is_blocked(direction) {
            Poll::Pending
        } else {
            Poll::Ready(Ok(()))
        }
    }
}

#[async_trait]
impl Network for Link {
    async fn connect(&self, address: &str) -> io::Result<BoxedStream> {
        let wakers = Arc::new(Wakers::default());
        let (generation, path) = {
            let mut state = self.0.state.lock();
            state.connections.retain(|connection| connection.strong_count() > 0);
            state.connections.push(Arc::downgrade(&wakers));
            (state.generation, state.path.clone())
        };
        for direction in [CutMode::Upstream, CutMode::Downstream] {
            std::future::poll_fn(|context| self.poll_open(direction, generation, &wakers.writer, context)).await?;
        }
        let mut socket = TcpNetwork.connect(address).await?;
        if let Some(path) = path {
            socket = path.shape_connection(socket);
        }
        Ok(Box::new(Connection { socket, link: self.clone(), generation, wakers, should_yield: false }))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Err(io::Error::new(io::ErrorKind::Unsupported, format!("a simulated robot cannot listen at {address}")))
    }
}

/// After a write of this size, a connection lets the other robots of its thread emit their events.
const YIELD_WRITE_BYTES: usize = 32 << 10;

struct Connection {
    socket: BoxedStream,
    link: Link,
    generation: u64,
    wakers: Arc<Wakers>,
    should_yield: bool,
}

impl Connection {
    fn poll_writable(&self, context: &Context) -> Poll<io::Result<()>> {
        self.link.poll_open(CutMode::Upstream, self.generation, &self.wakers.writer, context)
    }

    fn count_sent_bytes(&self, byte_count: usize) -> usize {
        self.link.0.sent_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        byte_count
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut state = self.link.0.state.lock();
        if state.is_blocked(CutMode::Upstream) {
            state.half_open_sockets.push(std::mem::replace(&mut self.socket, Box::new(tokio::io::empty())));
        }
    }
}

impl AsyncRead for Connection {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(self.link.poll_open(CutMode::Downstream, self.generation, &self.wakers.reader, context))?;
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffers: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_writable(context))?;
        if std::mem::take(&mut self.should_yield) {
            ready!(std::pin::pin!(tokio::task::yield_now()).poll(context));
        }
        let byte_count = ready!(Pin::new(&mut self.socket).poll_write_vectored(context, buffers))?;
        self.should_yield = byte_count >= YIELD_WRITE_BYTES;
        Poll::Ready(Ok(self.count_sent_bytes(byte_count)))
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_writable(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn one_way_cut_delays_one_direction_and_clean_cut_resets() {
        let mut listener = TcpNetwork.listen("127.0.0.1:0").await.unwrap();
        let (link, address) = (Link::default(), listener.get_address().unwrap());
        let mut robot = link.connect(&address).await.unwrap();
        let (mut server, _) = listener.accept().await.unwrap();

        link.set_cut(Some(CutMode::Downstream));
        server.write_u8(7).await.unwrap();
        robot.write_u8(1).await.unwrap();
        assert_eq!(server.read_u8().await.unwrap(), 1);
        assert!(robot.read_u8().now_or_never().is_none());
        link.set_cut(None);
        assert_eq!(robot.read_u8().await.unwrap(), 7);

        link.set_cut(Some(CutMode::Clean));
        assert!(link.connect(&address).await.is_err());
        link.set_cut(None);
        assert_eq!(robot.write_u8(2).await.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
        assert_eq!(link.get_sent_bytes(), 1);
    }
}
