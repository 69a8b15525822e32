//! Writes results to files without destroying a bundle or a backup.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};

use cbb_evidence::BUNDLE_MAGIC;
use tempfile::NamedTempFile;

/// A kind of file that cannot be made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProtectedFile {
    /// An evidence bundle.
    Bundle,
    /// A backup of a cluster.
    Backup,
}

impl ProtectedFile {
    /// Returns the kind of the regular file that `path` leads to.
    pub fn identify(path: &Path) -> io::Result<Option<Self>> {
        let kinds = [(Self::Bundle, BUNDLE_MAGIC), (Self::Backup, cbb_api::backup::HEADER_PREFIX.as_bytes())];
        let mut start = Vec::new();
        if path.is_file() {
            File::open(path)?.take(32).read_to_end(&mut start)?;
        }
        Ok(kinds.into_iter().find(|(_, magic)| start.starts_with(magic)).map(|(kind, _)| kind))
    }

    /// Fails, with a message that starts with `path`, if a file of `new_kind` must not replace what is there.
    pub fn check_overwrite(path: &Path, new_kind: Option<Self>) -> Result<(), String> {
        let cause = match Self::identify(path) {
            Ok(kind) if kind.is_none() || kind == new_kind => return Ok(()),
            Ok(Some(Self::Bundle)) => "a bundle".into(),
            Ok(_) => "a backup".into(),
            Err(error) => format!("a file that cannot be read, and may be a bundle or a backup: {error}"),
        };
        Err(format!("{} would overwrite {cause}", path.display()))
    }
}

fn is_bundle(path: &Path) -> io::Result<bool> {
    Ok(ProtectedFile::identify(path)? == Some(ProtectedFile::Bundle))
}

/// A file that is being written. A regular file appears at its path only once it is complete. If that path held a
/// bundle, the old bundle is kept under another name.
pub struct OutputFile {
    path: PathBuf,
    target: Target,
}

enum Target {
    /// An existing path that a rename would destroy, such as a device, a pipe or a symbolic link.
    Direct(File),
    Staged(NamedTempFile),
}

impl OutputFile {
    /// Starts the file at `path`.
    pub fn create(path: &Path) -> io::Result<Self> {
        // A symbolic link must not be written through if it leads to a bundle.
        let path = if path.is_symlink() && is_bundle(path)? { path.canonicalize()? } else { path.into() };
        let target = if path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file()) {
            Target::Direct(File::create(&path)?)
        } else {
            let directory = path.parent().filter(|parent| *parent != "").unwrap_or(".".as_ref());
            Target::Staged(tempfile::Builder::new().prefix(".cbb-partial-").tempfile_in(directory)?)
        };
        Ok(Self { path, target })
    }

    /// Returns where the file will be.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Whether it is a regular file that appears at [`Self::commit`].
    pub fn is_staged(&self) -> bool {
        matches!(self.target, Target::Staged(_))
    }

    /// Discards what was written. Returns false for a file that is not staged, which cannot do that.
    pub fn truncate(&mut self) -> io::Result<bool> {
        let Target::Staged(file) = &mut self.target else { return Ok(false) };
        file.as_file().set_len(0).and_then(|()| file.rewind()).map(|()| true)
    }

    /// Writes all of `bytes`.
    pub fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        match &mut self.target {
            Target::Direct(file) => file.write_all(bytes),
            Target::Staged(file) => file.write_all(bytes),
        }
    }

    /// Completes the file. An existing bundle at the file's path is moved to the first unused name of
    /// `NAME.1.EXTENSION`, `NAME.2.EXTENSION` and so on. Returns the new paths of the moved bundles.
    pub fn commit(self) -> io::Result<Vec<PathBuf>> {
        let (path, mut kept_paths) = (&self.path, Vec::new());
        let Target::Staged(mut file) = self.target else { return Ok(kept_paths) };
        loop {
            file = match file.persist_noclobber(path) {
                Ok(_) => return Ok(kept_paths),
                Err(error) => error.file,
            };
            if !is_bundle(path)? {
                return Ok(file.persist(path).map(|_| kept_paths)?);
            }
            let extension = path.extension().unwrap_or_default();
            let mut candidates =
                (1u64..).map(|number| path.with_extension(number.to_string()).with_added_extension(extension));
            let kept_path =
                candidates.find(|candidate| candidate.symlink_metadata().is_err()).expect("the numbers do not end");
            // Creating the name first keeps a concurrent export from choosing it too.
            File::create_new(&kept_path)?;
            std::fs::rename(path, &kept_path)?;
            kept_paths.push(kept_path);
        }
    }
}
