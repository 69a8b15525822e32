//! Validation of names and free text.

use crate::CommandError;

/// The longest name of a site, zone, robot, node, label or failure domain.
pub const MAX_NAME_BYTES: usize = 255;

/// The prefix of the names of recorder and placeholder robots, which enrolment refuses.
pub const RECORDER_NAME_PREFIX: &str = "cbb.";

/// Checks that `name` is not empty, is within [`MAX_NAME_BYTES`], and has no control characters
/// and no surrounding whitespace. `field` names the value in the error.
pub fn validate_name(field: &str, name: &str) -> Result<(), CommandError> {
    validate_length(field, name.len(), MAX_NAME_BYTES)?;
    let reason = if name.is_empty() {
        "is empty"
    } else if name.chars().any(char::is_control) {
        "contains a control character"
    } else if name.trim() != name {
        "starts or ends with whitespace"
    } else {
        return Ok(());
    };
    Err(CommandError::invalid(field, format!("{name:?} {reason}")))
}

/// Returns `suffix` after the recorder's prefix, truncated to a valid name.
pub(crate) fn format_recorder_name(suffix: &str) -> String {
    let name = format!("{}{suffix}", RECORDER_NAME_PREFIX);
    name[..name.floor_char_boundary(MAX_NAME_BYTES)].trim_end().to_owned()
}

/// Checks that `length` does not exceed `limit`.
pub(crate) fn validate_length(field: &str, length: usize, limit: usize) -> Result<(), CommandError> {
    if length > limit {
        return Err(CommandError::invalid(field, format!("length {length} exceeds the limit of {limit}")));
    }
    Ok(())
}
