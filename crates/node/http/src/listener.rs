//! Accepts HTTP connections within limits, and drains them at shutdown.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::response::IntoResponse;
use cbb_api::ErrorCode;
use cbb_platform::{ConnectionLimit, ConnectionTable, CountedConnection};
use cbb_server::config::HttpLimits;
use http_body_util::BodyExt;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use crate::server_sent_events::convert_transient_refusal;
use crate::{HttpError, TcpPath};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Also closes idle connections, so it exceeds the client's pool timeout.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// Closes a connection whose client reads nothing, which frees its response.
#[cfg(target_os = "linux")]
const SEND_TIMEOUT_MS: u32 = 300_000;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Idle connections that are closed when accepting fails, as it does without a free file descriptor.
const ACCEPT_FAILURE_EVICTION_COUNT: usize = 64;
/// Connections over a limit that are told so; further ones are closed at once.
const MAX_CONCURRENT_REFUSALS: usize = 64;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);

/// Keeps a connection from being evicted, from a request's header to the end of its response.
struct RequestGuard(Arc<CountedConnection>);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.set_busy(false);
    }
}

/// Returns `router` for the requests of `connection`.
fn track_requests(router: Router, connection: Arc<CountedConnection>, path: TcpPath) -> Router {
    Router::new().fallback(async move |mut request: Request| {
        request.extensions_mut().insert(path);
        connection.set_busy(true);
        let guard = RequestGuard(connection);
        let keep_guard = move |error| (error, &guard).0;
        router.oneshot(request).await.into_response().map(|body| Body::new(body.map_err(keep_guard)))
    })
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
    let table = ConnectionTable::default();
    let refusal_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_REFUSALS));
    while let Some(accepted) = shutdown.run_until_cancelled(listener.accept()).await {
        let (stream, peer_address) = match accepted {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                table.evict_connections(ACCEPT_FAILURE_EVICTION_COUNT);
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            }
        };
        let path = TcpPath::read(&stream);
        let serve = |router| serve_socket(stream, tls.clone(), router, connections.watcher());
        let (host, HttpLimits { connections: max_count, connections_per_address: max_host_count, .. }) =
            (peer_address.ip().to_canonical().to_string(), &limits);
        match table.add_connection(&host, max_count.get(), max_host_count.get()).map(Arc::new) {
            Ok(counted) => {
                let connection = serve(track_requests(router.clone(), counted.clone(), path));
                tokio::spawn(async move {
                    tokio::select! {
                        biased;
                        () = counted.wait_for_eviction() => {}
                        _ = connection => {}
                    }
                });
            }
            Err(limit) => {
                let message = match limit {
                    ConnectionLimit::Total => format!("too many connections: http.limits.connections={max_count}"),
                    ConnectionLimit::PerHost => format!(
                        "too many connections from {host}: http.limits.connections_per_address={max_host_count}"
                    ),
                };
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
    let router = router.layer(axum::middleware::from_fn(convert_transient_refusal));
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    watcher.watch(connection).await.map_err(std::io::Error::other)
}
