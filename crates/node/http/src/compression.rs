//! Compresses timelines and the text of queries for a client that accepts `zstd`.

use axum::body::Body;
use axum::http::header::CONTENT_ENCODING;
use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;
use cbb_api::query::QueryFormat;
use cbb_platform::{Platform, WorkClass};
use cbb_workbench::accepts_zstd;
use futures::TryStreamExt;

/// Each chunk becomes a frame of its own, so that this many are compressed at once.
const MAX_CONCURRENT_CHUNKS: usize = 4;

/// Returns `response`, compressed if `format` is text and `request_headers` permit that.
pub(crate) fn compress_text(
    platform: Platform,
    request_headers: &HeaderMap,
    format: QueryFormat,
    response: Response,
) -> Response {
    match format {
        QueryFormat::Parquet | QueryFormat::Mcap | QueryFormat::McapRaw => response,
        _ => compress_response(platform, request_headers, response),
    }
}

/// Returns `response`, compressed if `request_headers` permit that.
pub(crate) fn compress_response(platform: Platform, request_headers: &HeaderMap, mut response: Response) -> Response {
    if !accepts_zstd(request_headers) {
        return response;
    }
    response.headers_mut().insert(CONTENT_ENCODING, HeaderValue::from_static("zstd"));
    response.map(|body| {
        let frames = body.into_data_stream().map_ok(move |chunk| {
            platform.run_blocking(WorkClass::Query, move || zstd::bulk::compress(&chunk, 1).map_err(axum::Error::new))
        });
        Body::from_stream(frames.try_buffered(MAX_CONCURRENT_CHUNKS))
    })
}
