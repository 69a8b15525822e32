//! Where a command writes a large result, and its progress bar.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context as _;
use cbb_evidence::BUNDLE_MAGIC;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tempfile::NamedTempFile;

use crate::exit::BadInput;
use crate::output_check::starts_with;

/// Standard output or a file. A regular file appears only once it is complete, and a
/// bundle that had its path is kept under another name.
pub enum Destination {
    /// Standard output.
    Stdout,
    /// An existing path that a rename would destroy, such as a device, a pipe or a symbolic link.
    Direct(File, PathBuf),
    /// A temporary file, and the path that [`Destination::commit`] gives it.
    Staged(NamedTempFile, PathBuf),
}

impl Destination {
    /// Opens `path`, or standard output for `None` and `-`.
    pub fn open(path: Option<&Path>) -> Result<Self, BadInput> {
        let Some(path) = path.filter(|path| *path != "-") else {
            return Ok(Self::Stdout);
        };
        // A symbolic link must not be written through if it leads to a bundle.
        let target = path.canonicalize().ok().filter(|_| path.is_symlink() && starts_with(path, BUNDLE_MAGIC));
        let path = target.as_deref().unwrap_or(path);
        let destination = if path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file()) {
            File::create(path).map(|file| Self::Direct(file, path.into()))
        } else {
            let directory = path.parent().filter(|parent| *parent != "").unwrap_or(".".as_ref());
            let file = tempfile::Builder::new().prefix(".cbb-partial-").tempfile_in(directory);
            file.map(|file| Self::Staged(file, path.into()))
        };
        destination.map_err(|error| BadInput::new(format!("cannot create {}: {}", path.display(), error.kind())))
    }

    /// Returns the path of a regular file.
    pub fn get_regular_path(&self) -> Option<&Path> {
        match self {
            Self::Staged(_, path) => Some(path),
            Self::Stdout | Self::Direct(..) => None,
        }
    }

    /// Returns whether the output is standard output on a terminal.
    pub fn is_terminal(&self) -> bool {
        matches!(self, Self::Stdout) && io::stdout().is_terminal()
    }

    /// Writes all of `bytes`.
    pub fn write_bytes(&mut self, bytes: &[u8]) -> anyhow::Result<()> {
        let (result, path) = match self {
            Self::Stdout => return Ok(io::stdout().write_all(bytes)?),
            Self::Direct(file, path) => (file.write_all(bytes), path),
            Self::Staged(file, path) => (file.write_all(bytes), path),
        };
        result.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Completes the output.
    pub fn commit(self) -> anyhow::Result<()> {
        match self {
            Self::Stdout => Ok(io::stdout().flush()?),
            Self::Direct(..) => Ok(()),
            Self::Staged(file, path) => {
                let result = persist_file(file, &path);
                result.with_context(|| format!("cannot create {}", path.display()))
            }
        }
    }

    /// Starts a spinner on stderr, unless the result itself goes to the terminal.
    /// It disappears when it is dropped.
    pub fn start_progress(&self, message: &'static str) -> ProgressBar {
        if self.is_terminal() {
            return ProgressBar::hidden();
        }
        start_spinner(message)
    }
}

/// Gives `file` the name `path`. A bundle there moves to the first free one of `NAME.1.EXTENSION` and so on.
fn persist_file(mut file: NamedTempFile, path: &Path) -> io::Result<()> {
    loop {
        file = match file.persist_noclobber(path) {
            Ok(_) => return Ok(()),
            Err(error) => error.file,
        };
        if !starts_with(path, BUNDLE_MAGIC) {
            return Ok(file.persist(path).map(drop)?);
        }
        let extension = path.extension().unwrap_or_default();
        let mut candidates =
            (1u64..).map(|number| path.with_extension(number.to_string()).with_added_extension(extension));
        let kept_path = candidates.find(|it| it.symlink_metadata().is_err()).expect("the numbers do not end");
        // Creating the name first keeps a concurrent export from choosing it too.
        File::create_new(&kept_path)?;
        std::fs::rename(path, &kept_path)?;
        eprintln!("kept the existing bundle {} as {}", path.display(), kept_path.display());
    }
}

/// Starts a spinner on stderr, which disappears when it is dropped.
pub fn start_spinner(message: &'static str) -> ProgressBar {
    let progress = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    progress.set_message(message);
    progress.enable_steady_tick(Duration::from_millis(100));
    progress
}

/// Changes the layout of `progress` to the constant `template`.
pub fn set_progress_template(progress: &ProgressBar, template: &'static str) {
    progress.set_style(ProgressStyle::with_template(template).expect("templates are constants"));
}
