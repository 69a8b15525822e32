//! The error type of handlers.

use std::fmt::Display;

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use cbb_api::{ErrorBody, ErrorCode};
use cbb_consensus::ControlError;
use cbb_control_state::CommandError;

/// The retry time of a request that is refused for overload.
const OVERLOAD_RETRY_AFTER_S: u32 = 2;

/// A refusal, sent as an [`ErrorBody`].
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.message)]
pub struct HttpError(pub ErrorBody);

impl HttpError {
    /// Creates an error of class `code`.
    pub fn new(code: ErrorCode, message: impl Display) -> Self {
        Self(ErrorBody { code, message: message.to_string(), login: None, retry_after_s: None })
    }

    /// Creates a 400 error.
    pub fn invalid_input(message: impl Display) -> Self {
        Self::new(ErrorCode::InvalidInput, message)
    }

    /// Creates a 404 error.
    pub fn not_found(message: impl Display) -> Self {
        Self::new(ErrorCode::NotFound, message)
    }

    /// Creates a 500 error, which is logged when it is sent.
    pub fn internal(message: impl Display) -> Self {
        Self::new(ErrorCode::Internal, message)
    }

    /// Creates a 503 error, which makes the client try another node.
    pub fn unavailable(message: impl Display) -> Self {
        Self::new(ErrorCode::Unavailable, message)
    }

    /// Creates a 503 error with a retry time, before which the client asks no node again.
    pub fn overloaded(message: impl Display) -> Self {
        Self(ErrorBody { retry_after_s: Some(OVERLOAD_RETRY_AFTER_S), ..Self::unavailable(message).0 })
    }
}

impl From<CommandError> for HttpError {
    fn from(error: CommandError) -> Self {
        let code = match error {
            CommandError::NotFound { .. } => ErrorCode::NotFound,
            CommandError::Invalid { .. } => ErrorCode::InvalidInput,
            _ => ErrorCode::Conflict,
        };
        Self::new(code, error)
    }
}

impl From<ControlError> for HttpError {
    fn from(error: ControlError) -> Self {
        match error {
            ControlError::Refused(error) => error.into(),
            error => Self::unavailable(error),
        }
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        if self.0.code == ErrorCode::Internal {
            tracing::error!(error = %self, "request failed");
        }
        let status = StatusCode::from_u16(self.0.code.to_http_status()).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let header = match self.0.code {
            ErrorCode::Unauthenticated => Some([(header::WWW_AUTHENTICATE, "Bearer".to_owned())]),
            ErrorCode::RateLimited | ErrorCode::Unavailable => {
                Some([(header::RETRY_AFTER, self.0.retry_after_s.unwrap_or(1).to_string())])
            }
            _ => None,
        };
        (status, header, axum::Json(self.0)).into_response()
    }
}
