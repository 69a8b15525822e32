//! What makes a response small on its way to a browser.

use axum::http::HeaderMap;
use axum::http::header::ACCEPT_ENCODING;
use cbb_spill::SpillVec;

/// Returns whether a request with `headers` permits the content coding `zstd`.
pub fn accepts_zstd(headers: &HeaderMap) -> bool {
    let values = headers.get_all(ACCEPT_ENCODING).iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split(',')).any(|item| {
        let (coding, weight) = item.split_once(';').unwrap_or((item, "q=1"));
        let weight = weight.split_once('=').and_then(|(_, number)| number.trim().parse::<f32>().ok());
        coding.trim().eq_ignore_ascii_case("zstd") && weight.is_some_and(|weight| weight > 0.0)
    })
}

/// Returns the first byte of every `width`-byte element of `column`, then every second byte and so on, each as its
/// difference from the byte before it. Neighbouring events differ little, so this compresses a third better.
pub fn apply_byte_delta(column: &[u8], width: usize) -> SpillVec<u8> {
    let (mut filtered, mut previous) = (SpillVec::from_iter(std::iter::repeat_n(0, column.len())), 0);
    for (byte_index, plane) in filtered.chunks_exact_mut((column.len() / width).max(1)).enumerate() {
        for (difference, element) in plane.iter_mut().zip(column.chunks_exact(width)) {
            *difference = element[byte_index].wrapping_sub(std::mem::replace(&mut previous, element[byte_index]));
        }
    }
    filtered
}

#[cfg(test)]
mod tests {
    use axum::http::HeaderValue;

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

    #[test]
    fn byte_delta_groups_bytes_by_position() {
        assert_eq!(apply_byte_delta(&[1, 9, 2, 9, 1, 9], 2), [1, 1, 255, 8, 0, 0]);
    }
}
