//! What a response says is wrong with its result.

use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use cbb_api::Response;
use cbb_api::query::{LOG_WARNING_HEADER, UNKNOWN_TYPE_HEADER};

use crate::ProtectedFile;

/// Returns the first requested type of which `response` says that no stored event has it.
pub fn read_unknown_type(response: &Response) -> Option<String> {
    String::from_utf8(BASE64_STANDARD.decode(response.headers().get(UNKNOWN_TYPE_HEADER)?).ok()?).ok()
}

/// Fails, with a message that starts with `path`, if the export of a mistyped type would displace a bundle there.
pub fn check_unknown_type(response: &Response, path: &Path) -> Result<(), String> {
    match (read_unknown_type(response), ProtectedFile::identify(path)) {
        (Some(_), Ok(Some(ProtectedFile::Bundle))) => Err(format!(
            "{} is a bundle, and a selected type matches nothing; correct it or name another file",
            path.display()
        )),
        _ => Ok(()),
    }
}

/// Returns why the bundle in `response` is not authentic, as when it lacks a required cosignature.
pub fn read_log_warning(response: &Response) -> Option<String> {
    let warning = String::from_utf8_lossy(response.headers().get(LOG_WARNING_HEADER)?.as_bytes());
    Some(format!(
        "the bundle does not verify with the cluster's trust root: {warning}; check `cbb log status`, and export again"
    ))
}
