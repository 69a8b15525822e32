//! A string that is never formatted into a log or an error message.

use std::fmt;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use serde::{Deserialize, Serialize};

/// A credential. `Debug` hides it and there is no `Display`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(transparent)]
pub struct Secret(String);

impl Secret {
    /// Returns the credential, to send it or to show it to its owner.
    pub fn expose_text(&self) -> &str {
        &self.0
    }
}

impl From<String> for Secret {
    fn from(text: String) -> Self {
        Self(text)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

/// Replaces `path` atomically and durably by a file that only its owner can read.
pub fn write_secret_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().unwrap_or(&path);
    // A temporary file is created with mode 0600.
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    File::open(directory)?.sync_all()
}

/// Fails if other users can access `path`. Its group may read a file that root owns, as an orchestrator mounts a secret.
pub(crate) fn check_file_mode(path: &Path) -> io::Result<()> {
    let metadata = path.metadata()?;
    let (mode, forbidden_bits) = (metadata.mode() & 0o777, if metadata.uid() == 0 { 0o037 } else { 0o077 });
    if mode & forbidden_bits != 0 {
        let message = format!("holds a secret but has mode {mode:03o}; run `chmod 600` on it");
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
    }
    Ok(())
}

/// Reads `path`, and refuses a file that other users can access. It first takes the group's access away if it
/// can, because Kubernetes grants that access at each mount of a volume with `fsGroup`.
pub fn read_secret_file(path: &Path) -> io::Result<String> {
    let mode = path.metadata()?.mode();
    if check_file_mode(path).is_err() && mode & 0o007 == 0 {
        // If this fails, the check below names the cause.
        let _ = std::fs::set_permissions(path, PermissionsExt::from_mode(mode & 0o700));
    }
    check_file_mode(path)?;
    std::fs::read_to_string(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removes_the_access_of_the_group_and_refuses_that_of_others() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (mode, expected_mode, is_read) in [(0o660, 0o600, true), (0o400, 0o400, true), (0o664, 0o664, false)] {
            file.as_file().set_permissions(PermissionsExt::from_mode(mode)).unwrap();
            assert_eq!(read_secret_file(file.path()).is_ok(), is_read, "mode={mode:o}");
            assert_eq!(file.path().metadata().unwrap().mode() & 0o777, expected_mode);
        }
    }
}
