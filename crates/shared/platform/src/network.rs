//! Reliable byte streams.

use std::io;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::accepted_socket::AcceptedSocket;

/// A connected socket.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// A connected socket of any network.
pub type BoxedStream = Box<dyn Stream>;

/// Opens connections. An address is `host:port`.
#[async_trait]
pub trait Network: Send + Sync {
    /// Connects to `address`. The caller applies a timeout.
    async fn connect(&self, address: &str) -> io::Result<BoxedStream>;

    /// Starts accepting connections at `address`.
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;
}

/// A listening socket.
#[async_trait]
pub trait Listener: Send {
    /// Returns the next connection and its remote address.
    async fn accept(&mut self) -> io::Result<(BoxedStream, String)>;

    /// Returns the bound address.
    fn get_address(&self) -> io::Result<String>;
}

/// TCP without Nagle's algorithm.
#[derive(Debug, Clone, Copy)]
pub struct TcpNetwork;

/// Large enough for a whole site that reconnects at once.
const LISTEN_BACKLOG: u32 = 8192;

#[async_trait]
impl Network for TcpNetwork {
    async fn connect(&self, address: &str) -> io::Result<BoxedStream> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        Ok(Box::new(stream))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let resolved = tokio::net::lookup_host(address).await?.next();
        let resolved = resolved.ok_or_else(|| io::Error::other(format!("{address} resolves to no address")))?;
        let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(resolved)?;
        Ok(Box::new(socket.listen(LISTEN_BACKLOG)?))
    }
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&mut self) -> io::Result<(BoxedStream, String)> {
        let (stream, address) = TcpListener::accept(self).await?;
        stream.set_nodelay(true)?;
        Ok((Box::new(AcceptedSocket::new(stream)), address.to_string()))
    }

    fn get_address(&self) -> io::Result<String> {
        Ok(self.local_addr()?.to_string())
    }
}
