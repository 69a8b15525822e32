//! The witness's HTTP interface.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use cbb_merkle::witness::{ADD_CHECKPOINT_PATH, Refusal, SIZE_CONTENT_TYPE};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::{AddCheckpointError, Witness};

const MAX_REQUEST_BYTES: usize = 128 << 10;
const MAX_CONNECTIONS: usize = 256;
/// A connection is closed after this long without a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection is closed at this age, so that a slow sender cannot keep its slot.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves `witness` on `listener` until the future is dropped.
pub async fn serve_witness(listener: TcpListener, witness: Witness) {
    let router = Router::new()
        .route(&format!("/{ADD_CHECKPOINT_PATH}"), post(add_checkpoint))
        .route("/{origin_hash}/checkpoint", get(get_checkpoint))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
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
            let mut builder = hyper::server::conn::http1::Builder::new();
            builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
            let connection = builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router.clone()));
            connections.spawn(async move {
                let mut connection = std::pin::pin!(connection);
                if tokio::time::timeout(CONNECTION_LIFETIME, &mut connection).await.is_err() {
                    connection.as_mut().graceful_shutdown();
                    let _ = tokio::time::timeout(IDLE_TIMEOUT, connection).await;
                }
            });
        }
    }
}

async fn add_checkpoint(State(witness): State<Arc<Witness>>, body: String) -> Response {
    match tokio::task::spawn_blocking(move || witness.add_checkpoint(&body)).await {
        Ok(Ok(cosignature)) => cosignature.to_string().into_response(),
        Ok(Err(error)) => error.into_response(),
        Err(_) => StatusCode::INTERNAL_SERVER_ERROR.into_response(),
    }
}

async fn get_checkpoint(State(witness): State<Arc<Witness>>, Path(origin_hash): Path<String>) -> Response {
    match tokio::task::spawn_blocking(move || witness.read_checkpoint(&origin_hash)).await {
        Ok(Ok(Some(note))) => note.to_string().into_response(),
        Ok(Ok(None)) => StatusCode::NOT_FOUND.into_response(),
        Ok(Err(error)) => AddCheckpointError::from(error).into_response(),
        Err(_) => StatusCode::INTERNAL_SERVER_ERROR.into_response(),
    }
}

impl IntoResponse for AddCheckpointError {
    fn into_response(self) -> Response {
        let status = match &self {
            Self::Malformed(_) | Self::Refused(Refusal::OldSizeTooLarge { .. }) => StatusCode::BAD_REQUEST,
            Self::UnknownOrigin(_) => StatusCode::NOT_FOUND,
            Self::Untrusted(_) => StatusCode::FORBIDDEN,
            Self::Refused(Refusal::Inconsistent { .. }) => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Refused(Refusal::Rewritten { old_size, size }) if old_size == size => {
                StatusCode::UNPROCESSABLE_ENTITY
            }
            Self::Refused(
                Refusal::WrongOldSize { cosigned_size, .. }
                | Refusal::RolledBack { cosigned_size, .. }
                | Refusal::Rewritten { size: cosigned_size, .. },
            ) => {
                return (StatusCode::CONFLICT, [(CONTENT_TYPE, SIZE_CONTENT_TYPE)], format!("{cosigned_size}\n"))
                    .into_response();
            }
            Self::Directory(error) => {
                tracing::error!(%error, "cannot use the witness's directory");
                return StatusCode::INTERNAL_SERVER_ERROR.into_response();
            }
        };
        (status, format!("{self}\n")).into_response()
    }
}
