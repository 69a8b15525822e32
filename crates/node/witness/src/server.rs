//! The witness's socket. One port serves plain HTTP, and HTTP over TLS with the witness's own key.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Router};
use cbb_merkle::reading::{MAX_MESSAGE_BYTES, MIN_UPLOAD_BYTES_PER_SECOND, READ_ENTRIES_PATH};
use cbb_merkle::witness::ADD_CHECKPOINT_PATH;
use cbb_protocol::TlsIdentity;
use futures::StreamExt;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_rustls::TlsAcceptor;

use crate::{HttpReply, Witness};

const MAX_CHECKPOINT_REQUEST_BYTES: usize = 128 << 10;
const MAX_CONNECTIONS: usize = 256;
/// Bounds the memory for the bodies of `read-entries` requests, whose signature is known only at their end.
const MAX_CONCURRENT_READS: usize = 8;
/// A connection is closed after this long without a request. The same bounds a handshake and a pause within a body.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection is closed at this age, so that a slow sender cannot keep its slot. A `read-entries` request, which has
/// deadlines of its own, ends first.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The first byte of a TLS connection. No HTTP request starts with it.
const TLS_HANDSHAKE_TYPE: u8 = 0x16;

/// Held during a connection's `read-entries` request.
type UploadLock = Arc<Mutex<()>>;

/// Returns `body`, unless it pauses for [`IDLE_TIMEOUT`], falls as far behind the slowest link, or is too large.
async fn receive_body(body: Body) -> Result<Vec<u8>, (StatusCode, String)> {
    let (mut chunks, mut bytes, start) = (body.into_data_stream(), Vec::new(), Instant::now());
    loop {
        let due_time = start + Duration::from_secs(bytes.len() as u64 / MIN_UPLOAD_BYTES_PER_SECOND);
        let Ok(chunk) = timeout_at(due_time.min(Instant::now()) + IDLE_TIMEOUT, chunks.next()).await else {
            return Err((StatusCode::REQUEST_TIMEOUT, format!("the body has stalled after {} bytes", bytes.len())));
        };
        let Some(chunk) = chunk else { return Ok(bytes) };
        bytes.extend_from_slice(&chunk.map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?);
        if bytes.len() > MAX_MESSAGE_BYTES {
            return Err((StatusCode::PAYLOAD_TOO_LARGE, format!("the body exceeds {MAX_MESSAGE_BYTES} bytes")));
        }
    }
}

/// Serves `witness` on `listener` until the future is dropped.
pub async fn serve_witness(listener: TcpListener, witness: Witness) {
    let acceptor =
        TlsAcceptor::from(Arc::new(TlsIdentity::new(witness.get_signer().signing_key()).build_http_config()));
    let read_slots = Arc::new(Semaphore::new(MAX_CONCURRENT_READS));
    let read_entries = async move |State(witness), Extension(upload_lock): Extension<UploadLock>, body: Body| {
        let _slot = read_slots.acquire().await;
        let _upload = upload_lock.lock().await;
        match receive_body(body).await {
            Ok(body) => run_handler(witness, move |witness| witness.handle_post(READ_ENTRIES_PATH, &body)).await,
            Err(refusal) => refusal.into_response(),
        }
    };
    let router = Router::new()
        .route(&format!("/{ADD_CHECKPOINT_PATH}"), post(add_checkpoint))
        .route(&format!("/{READ_ENTRIES_PATH}"), post(read_entries))
        .route("/{origin_hash}/checkpoint", get(get_checkpoint))
        .layer(DefaultBodyLimit::max(MAX_CHECKPOINT_REQUEST_BYTES))
        .with_state(Arc::new(witness));
    let mut connections = JoinSet::new();
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        while connections.try_join_next().is_some() {}
        if connections.len() < MAX_CONNECTIONS {
            connections.spawn(serve_socket(stream, acceptor.clone(), router.clone()));
        }
    }
}

async fn serve_socket(stream: TcpStream, acceptor: TlsAcceptor, router: Router) {
    let mut first_byte = [0];
    let _ = stream.set_nodelay(true);
    if !matches!(timeout(IDLE_TIMEOUT, stream.peek(&mut first_byte)).await, Ok(Ok(1))) {
        return;
    }
    if first_byte != [TLS_HANDSHAKE_TYPE] {
        serve_http(stream, router).await;
    } else if let Ok(Ok(stream)) = timeout(IDLE_TIMEOUT, acceptor.accept(stream)).await {
        serve_http(stream, router).await;
    }
}

async fn serve_http(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router) {
    let upload_lock = UploadLock::default();
    let router = router.layer(Extension(upload_lock.clone()));
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    let connection = builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    let mut connection = std::pin::pin!(connection);
    if timeout(CONNECTION_LIFETIME, &mut connection).await.is_err() {
        connection.as_mut().graceful_shutdown();
        tokio::select! {
            biased;
            _ = connection => {}
            () = async { drop(upload_lock.lock().await); sleep(IDLE_TIMEOUT).await } => {}
        }
    }
}

async fn run_handler(witness: Arc<Witness>, handler: impl FnOnce(&Witness) -> HttpReply + Send + 'static) -> Response {
    let reply = tokio::task::spawn_blocking(move || handler(&witness)).await;
    let HttpReply { status, content_type, body } = reply.unwrap_or_else(|_| HttpReply::from_text(500, String::new()));
    let status = StatusCode::from_u16(status).expect("every reply has a standard status code");
    (status, [(CONTENT_TYPE, content_type)], body).into_response()
}

async fn add_checkpoint(State(witness): State<Arc<Witness>>, body: Bytes) -> Response {
    run_handler(witness, move |witness| witness.handle_post(ADD_CHECKPOINT_PATH, &body)).await
}

async fn get_checkpoint(State(witness): State<Arc<Witness>>, Path(origin_hash): Path<String>) -> Response {
    let read_checkpoint = move |witness: &Witness| match witness.read_checkpoint(&origin_hash) {
        Ok(Some(note)) => HttpReply::from_text(200, note.to_string()),
        Ok(None) => HttpReply::from_text(404, String::new()),
        Err(error) => error.into(),
    };
    run_handler(witness, read_checkpoint).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn body_needs_only_steady_progress() {
        for (chunk_bytes, pause_s, is_accepted) in [(8192, 1, true), (100, 1, false), (1 << 20, 11, false)] {
            let chunks = futures::stream::iter(0..30).then(move |_| async move {
                sleep(Duration::from_secs(pause_s)).await;
                Ok::<_, std::io::Error>(vec![0; chunk_bytes])
            });
            let result = receive_body(Body::from_stream(chunks)).await.map(|body| body.len()).map_err(|error| error.0);
            assert_eq!(result, if is_accepted { Ok(30 * chunk_bytes) } else { Err(StatusCode::REQUEST_TIMEOUT) });
        }
    }
}
