//! Accepts HTTP connections within limits, and drains them at shutdown.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use cbb_api::ErrorCode;
use cbb_server::config::HttpLimits;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::HttpError;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Also closes idle connections, so it exceeds the client's pool timeout.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// Closes a connection whose client reads nothing, which frees its response.
#[cfg(target_os = "linux")]
const SEND_TIMEOUT_MS: u32 = 300_000;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Connections over a limit that are told so; further ones are closed at once.
const MAX_CONCURRENT_REFUSALS: usize = 64;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct ConnectionCounts {
    total: usize,
    by_address: HashMap<IpAddr, usize>,
}

/// Counts one open connection until it is dropped.
struct ConnectionPermit {
    counts: Arc<Mutex<ConnectionCounts>>,
    address: IpAddr,
}

impl ConnectionPermit {
    /// Returns a permit, or the message of the refusal.
    fn acquire(counts: &Arc<Mutex<ConnectionCounts>>, address: IpAddr, limits: &HttpLimits) -> Result<Self, String> {
        let mut locked = counts.lock();
        if locked.total >= limits.connections.get() {
            return Err(format!("too many connections: http.limits.connections={}", limits.connections));
        }
        let address_count = locked.by_address.entry(address).or_default();
        if *address_count >= limits.connections_per_address.get() {
            return Err(format!(
                "too many connections from {address}: http.limits.connections_per_address={}",
                limits.connections_per_address
            ));
        }
        *address_count += 1;
        locked.total += 1;
        Ok(Self { counts: counts.clone(), address })
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut counts = self.counts.lock();
        counts.total -= 1;
        match counts.by_address.get_mut(&self.address) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(counts.by_address.remove(&self.address)),
        }
    }
}

/// Serves `router` until `shutdown` is cancelled and every request in progress has finished.
pub(crate) async fn serve_listener(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    router: Router,
    limits: HttpLimits,
    shutdown: CancellationToken,
) {
    let connections = GracefulShutdown::new();
    let counts = Arc::default();
    let refusal_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_REFUSALS));
    while let Some(accepted) = shutdown.run_until_cancelled(listener.accept()).await {
        let (stream, peer_address) = match accepted {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            }
        };
        let serve = |router| serve_socket(stream, tls.clone(), router, connections.watcher());
        match ConnectionPermit::acquire(&counts, peer_address.ip(), &limits) {
            Ok(permit) => {
                let connection = serve(router.clone());
                tokio::spawn(async move { (connection.await, permit) });
            }
            Err(message) => {
                let Ok(permit) = refusal_permits.clone().try_acquire_owned() else {
                    continue;
                };
                let refuse = async move || {
                    let error = HttpError::new(ErrorCode::RateLimited, message);
                    ([(axum::http::header::CONNECTION, "close")], error)
                };
                let connection = timeout(REFUSAL_TIMEOUT, serve(Router::new().fallback(refuse)));
                tokio::spawn(async move { (connection.await, permit) });
            }
        }
    }
    drop(listener);
    connections.shutdown().await;
}

/// An error concerns only this client, which sees it too, so it is not logged.
async fn serve_socket(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    router: Router,
    watcher: Watcher,
) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    rustix::net::sockopt::set_tcp_user_timeout(&stream, SEND_TIMEOUT_MS)?;
    match tls {
        Some(tls) => {
            let stream = timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await??;
            serve_requests(stream, router, watcher).await
        }
        None => serve_requests(stream, router, watcher).await,
    }
}

async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    watcher: Watcher,
) -> std::io::Result<()> {
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    watcher.watch(connection).await.map_err(std::io::Error::other)
}
