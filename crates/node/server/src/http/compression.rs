//! Compresses the text of a query's response for a client that accepts `zstd`.

use axum::body::Body;
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING};
use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;
use cbb_api::query::QueryFormat;
use cbb_platform::{Platform, WorkClass};
use futures::TryStreamExt;

/// Each chunk becomes a frame of its own, so that this many are compressed at once.
const MAX_CONCURRENT_CHUNKS: usize = 4;

fn accepts_zstd(headers: &HeaderMap) -> bool {
    let values = headers.get_all(ACCEPT_ENCODING).iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split(',')).any(|item| {
        let (coding, weight) = item.split_once(';').unwrap_or((item, "q=1"));
        let weight = weight.split_once('=').and_then(|(_, number)| number.trim().parse::<f32>().ok());
        coding.trim().eq_ignore_ascii_case("zstd") && weight.is_some_and(|weight| weight > 0.0)
    })
}

/// Returns `response`, compressed if `format` is text and `request_headers` permit that.
pub(super) fn compress_text(
    platform: Platform,
    request_headers: &HeaderMap,
    format: QueryFormat,
    mut response: Response,
) -> Response {
    if matches!(format, QueryFormat::Parquet | QueryFormat::Mcap) || !accepts_zstd(request_headers) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_the_accepted_codings_and_their_weights() {
        for (value, expected) in
            [("gzip, br, zstd", true), ("ZSTD ; q=0.5", true), ("zstd;q=0, gzip", false), ("gzip", false)]
        {
            let headers = HeaderMap::from_iter([(ACCEPT_ENCODING, HeaderValue::from_static(value))]);
            assert_eq!(accepts_zstd(&headers), expected, "{value}");
        }
    }
}
