//! Extractors whose rejections are [`HttpError`]s.

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use cbb_api::ErrorCode;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::HttpError;
use crate::body_limits::check_value_count;

/// A JSON request or response body.
pub struct Json<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Json<T> {
    type Rejection = HttpError;

    async fn from_request(request: Request, state: &S) -> Result<Self, HttpError> {
        let headers = request.headers().clone();
        let bytes = Bytes::from_request(request, state).await.map_err(|rejection| match rejection.status() {
            StatusCode::PAYLOAD_TOO_LARGE => HttpError::new(ErrorCode::TooLarge, rejection.body_text()),
            _ => HttpError::invalid_input(rejection.body_text()),
        })?;
        check_value_count(&bytes)?;
        let mut request = Request::new(bytes.into());
        *request.headers_mut() = headers;
        DefaultBodyLimit::disable().apply(&mut request);
        let json = axum::Json::from_request(request, state).await;
        json.map(|json| Self(json.0)).map_err(|rejection| HttpError::invalid_input(rejection.body_text()))
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        axum::Json(self.0).into_response()
    }
}

/// The parameters of a query string.
pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, HttpError> {
        axum::extract::Query::try_from_uri(&parts.uri)
            .map(|query| Self(query.0))
            .map_err(|rejection| HttpError::invalid_input(rejection.body_text()))
    }
}
