//! Reliable byte streams.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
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
/// How long an attempt runs alone before the next address of the name is tried beside it (RFC 8305).
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Returns `addresses` with alternating families, so that one broken family costs a single delay.
fn interleave_families(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut counts = [0, 0];
    let compute_rank = |address: SocketAddr| {
        counts[usize::from(address.is_ipv6())] += 1;
        (counts[usize::from(address.is_ipv6())], address)
    };
    let mut ranked: Vec<_> = addresses.into_iter().map(compute_rank).collect();
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}

/// Returns the first connection that `connect` opens to any of `addresses`, or else the last error.
async fn connect_to_any<T, F: Future<Output = io::Result<T>>>(
    addresses: Vec<SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let (mut remaining, mut attempts) = (interleave_families(addresses).into_iter(), FuturesUnordered::new());
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the name resolves to no address");
    loop {
        attempts.extend(remaining.next().map(&connect));
        tokio::select! {
            result = attempts.next() => match result {
                Some(Ok(connection)) => return Ok(connection),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(CONNECTION_ATTEMPT_DELAY), if remaining.len() > 0 => {}
        }
    }
}

#[async_trait]
impl Network for TcpNetwork {
    async fn connect(&self, address: &str) -> io::Result<BoxedStream> {
        let stream = connect_to_any(tokio::net::lookup_host(address).await?.collect(), TcpStream::connect).await?;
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
        // A listener on `[::]` also accepts IPv4 connections.
        let address = SocketAddr::new(address.ip().to_canonical(), address.port());
        Ok((Box::new(AcceptedSocket::new(stream)), address.to_string()))
    }

    fn get_address(&self) -> io::Result<String> {
        Ok(self.local_addr()?.to_string())
    }
}

/// Connects to the replacement of each address that has one.
pub struct RedirectingNetwork {
    /// The network that opens the connections.
    pub network: Arc<dyn Network>,
    /// The new addresses, by the old ones.
    pub replacements: BTreeMap<String, String>,
}

#[async_trait]
impl Network for RedirectingNetwork {
    async fn connect(&self, address: &str) -> io::Result<BoxedStream> {
        self.network.connect(self.replacements.get(address).map_or(address, String::as_str)).await
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.network.listen(address).await
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// Port 1 never answers, port 2 refuses, and any other accepts.
    async fn connect_with_delay(addresses: &[&str]) -> (Option<u16>, Duration) {
        let connect = async |address: SocketAddr| match address.port() {
            1 => std::future::pending().await,
            2 => Err(io::ErrorKind::ConnectionRefused.into()),
            port => Ok(port),
        };
        let (addresses, start) = (addresses.iter().map(|address| address.parse().unwrap()).collect(), Instant::now());
        (connect_to_any(addresses, connect).await.ok(), start.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn silent_family_costs_one_delay_and_a_refusal_costs_none() {
        let expected = (Some(3), CONNECTION_ATTEMPT_DELAY);
        assert_eq!(connect_with_delay(&["[::1]:1", "[::2]:1", "[::3]:1", "127.0.0.1:3"]).await, expected);
        assert_eq!(connect_with_delay(&["127.0.0.1:1", "127.0.0.2:2", "127.0.0.3:3"]).await, expected);
        assert_eq!(connect_with_delay(&["[::1]:2", "127.0.0.1:2"]).await, (None, Duration::ZERO));
        assert_eq!(connect_with_delay(&[]).await, (None, Duration::ZERO));
    }
}
