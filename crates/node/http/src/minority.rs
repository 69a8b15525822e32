//! Tells a client that a degraded response can be due to this node's side of a partition.

use axum::extract::State;
use axum::http::{HeaderValue, StatusCode};
use axum::response::Response;
use cbb_api::degradation::{Degradation, MINORITY_HEADER};

use crate::AppState;

/// Adds [`MINORITY_HEADER`] to a degraded `response` or a status 404, unless a majority of the voters is live.
pub(crate) async fn mark_minority_response(State(state): State<AppState>, mut response: Response) -> Response {
    if response.status() == StatusCode::NOT_FOUND || Degradation::from_headers(response.headers()).is_some() {
        let (control, voters) = (&state.node.control, state.node.control.get_status().voters);
        if voters.iter().filter(|voter| control.is_node_live(**voter)).count() <= voters.len() / 2 {
            response.headers_mut().insert(MINORITY_HEADER, HeaderValue::from_static("1"));
        }
    }
    response
}
