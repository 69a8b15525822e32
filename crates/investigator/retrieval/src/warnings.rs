//! Keeps the export of a mistyped selection from displacing a bundle.

use std::path::Path;

use cbb_warning::{Warning, WarningKind};

use crate::ProtectedFile;

/// Fails, with a message that starts with `path`, if the export of a mistyped type would displace a bundle there.
pub fn check_unknown_type(warnings: &[Warning], path: &Path) -> Result<(), String> {
    let warning = warnings.iter().find(|warning| warning.kind == WarningKind::UnknownType);
    match (warning, ProtectedFile::identify(path)) {
        (Some(warning), Ok(Some(ProtectedFile::Bundle))) => Err(format!(
            "{} is a bundle, and a selected type matches nothing; correct it or name another file. {}",
            path.display(),
            warning.message
        )),
        _ => Ok(()),
    }
}
