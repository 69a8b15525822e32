//! What clients need to know of a backup file.

/// The start of a backup of any version.
pub const HEADER_PREFIX: &str = "cbb backup ";
