//! Errors of the HTTP API.

use serde::{Deserialize, Serialize};

/// The class of a refusal, which tells the caller what to do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// 400: the request is malformed; correct it.
    InvalidInput,
    /// 401: the credential is missing, unknown, revoked or expired.
    Unauthenticated,
    /// 403: the credential lacks the role or the site.
    Forbidden,
    /// 404: the request names something that the cluster does not know.
    NotFound,
    /// 409: the request contradicts the current state.
    Conflict,
    /// 413: the request or its result exceeds a limit.
    TooLarge,
    /// 429: the caller exceeded a rate limit; retry later.
    RateLimited,
    /// 500: the node failed.
    Internal,
    /// 503: this node cannot answer now; retry, also on another node.
    Unavailable,
}

impl ErrorCode {
    /// Returns the HTTP status of this class.
    pub fn to_http_status(self) -> u16 {
        match self {
            Self::InvalidInput => 400,
            Self::Unauthenticated => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::Conflict => 409,
            Self::TooLarge => 413,
            Self::RateLimited => 429,
            Self::Internal => 500,
            Self::Unavailable => 503,
        }
    }
}

/// The JSON body of every response that is not a success.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ErrorBody {
    /// The class of the error.
    pub code: ErrorCode,
    /// The cause, with the offending values.
    pub message: String,
    /// How to log in, in a 401 response of a node that accepts OIDC.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub login: Option<Box<crate::access::LoginSettings>>,
    /// The seconds to wait before asking this node again, in a 503 response of an overloaded node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_s: Option<u32>,
}

/// A failed API call.
#[derive(Debug, thiserror::Error)]
pub enum ApiError {
    /// A node answered with an error.
    #[error("{}", .0.message)]
    Refused(ErrorBody),
    /// No node answered.
    #[error("no node answered: {}", .failures.join("; "))]
    Unreachable {
        /// The endpoint and the cause of each failed attempt.
        failures: Vec<String>,
    },
    /// The response body ended early or its node stopped responding.
    #[error("response from {endpoint} was interrupted: {cause}")]
    Interrupted {
        /// The node's base URL.
        endpoint: String,
        /// The cause.
        cause: String,
    },
    /// The response is not what this client expects.
    #[error("invalid response from {endpoint}: {cause}")]
    InvalidResponse {
        /// The node's base URL.
        endpoint: String,
        /// The cause.
        cause: String,
    },
}

impl ApiError {
    /// Returns the retry time, if a node refused the request for overload.
    pub fn get_retry_delay(&self) -> Option<std::time::Duration> {
        match self {
            Self::Refused(body) => body.retry_after_s.map(|seconds| std::time::Duration::from_secs(seconds.into())),
            _ => None,
        }
    }

    /// Returns the class of the node's refusal, if a node answered.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Refused(body) => Some(body.code),
            _ => None,
        }
    }
}

/// Returns the innermost cause of `error`; reqwest's own message names only the URL.
pub(crate) fn describe_root_cause(error: &(dyn std::error::Error + 'static)) -> String {
    let causes = std::iter::successors(Some(error), |cause| cause.source());
    causes.last().unwrap_or(error).to_string()
}
