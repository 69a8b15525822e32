//! The warnings of a response whose body is a file, in a header.

use base64::prelude::{BASE64_STANDARD, Engine};
use cbb_warning::Warning;

use crate::Response;

/// Response header of a query, an export or a report: the JSON list of its warnings, in base64.
pub const WARNINGS_HEADER: &str = "cbb-warnings";

/// Returns the name and value of the header that carries `warnings`.
pub fn encode_warnings(warnings: &[Warning]) -> [(&'static str, String); 1] {
    let json = serde_json::to_vec(warnings).expect("a warning has only strings");
    [(WARNINGS_HEADER, BASE64_STANDARD.encode(json))]
}

/// Returns the warnings in the headers of `response`.
pub fn read_warnings(response: &Response) -> Vec<Warning> {
    let json = response.headers().get(WARNINGS_HEADER).and_then(|value| BASE64_STANDARD.decode(value).ok());
    json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_else(cbb_warning::create_unavailable_list)
}
