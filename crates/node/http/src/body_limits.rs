//! Bounds the memory that request bodies take, before they are parsed.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::{CONTENT_LENGTH, TRANSFER_ENCODING};
use axum::middleware::Next;
use axum::response::Response;
use cbb_api::ErrorCode;
use tokio::sync::Semaphore;

use crate::HttpError;

/// A parsed value takes about 50 times the memory of its shortest text. The largest valid request,
/// the enrolment of 10,000 robots, has under half as many.
const MAX_JSON_VALUE_COUNT: usize = 200_000;
/// A body up to this size is not counted, so that large ones cannot block ordinary requests.
const SMALL_BODY_BYTES: u64 = 64 << 10;
/// How many bodies of the largest size a node holds at once.
const MAX_CONCURRENT_FULL_BODIES: usize = 4;

/// Refuses `json` if its arrays and objects have too many elements.
pub(crate) fn check_value_count(json: &[u8]) -> Result<(), HttpError> {
    let (mut value_count, mut is_in_string, mut bytes) = (0, false, json.iter());
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            b',' | b'[' | b'{' if !is_in_string => value_count += 1,
            _ => {}
        }
        if value_count > MAX_JSON_VALUE_COUNT {
            let message = format!("the request body has more than {MAX_JSON_VALUE_COUNT} JSON values");
            return Err(HttpError::new(ErrorCode::TooLarge, message));
        }
    }
    Ok(())
}

/// The memory for large bodies, in KiB.
pub(crate) struct BodyBudget {
    request_bytes: u64,
    available: Semaphore,
}

impl BodyBudget {
    pub fn new(request_bytes: usize) -> Arc<Self> {
        let available = Semaphore::new(MAX_CONCURRENT_FULL_BODIES * request_bytes.div_ceil(1024));
        Arc::new(Self { request_bytes: request_bytes as u64, available })
    }
}

/// Middleware that holds a share of `budget` while a large body is read and handled.
pub(crate) async fn reserve_body(
    State(budget): State<Arc<BodyBudget>>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    let byte_count = match request.headers().contains_key(TRANSFER_ENCODING) {
        true => Some(u64::MAX),
        false => request.headers().get(CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok()),
    };
    let byte_count = byte_count.unwrap_or(0).min(budget.request_bytes);
    let kibibytes = if byte_count > SMALL_BODY_BYTES { byte_count.div_ceil(1024) } else { 0 };
    let _permit = (budget.available.try_acquire_many(kibibytes.try_into().unwrap_or(u32::MAX))).map_err(|_| {
        HttpError::unavailable(format!("other large requests leave no memory for a body of {byte_count} bytes"))
    })?;
    Ok(next.run(request).await)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_values_and_not_the_text_of_strings() {
        let repeat = |value: &str, count| format!("[{}]", vec![value; count].join(","));
        assert!(check_value_count(repeat(r#""\",[{\\""#, MAX_JSON_VALUE_COUNT).as_bytes()).is_ok());
        for value in ["0", r#""\\""#, "[]"] {
            assert!(check_value_count(repeat(value, MAX_JSON_VALUE_COUNT + 1).as_bytes()).is_err(), "{value}");
        }
    }
}
