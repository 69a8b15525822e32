//! Where a command writes a large result, and its progress bar.

use std::fs::File;
use std::io::{self, IsTerminal, Seek, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context as _;
use cbb_api::{ApiError, Client};
use cbb_evidence::BUNDLE_MAGIC;
use crc_fast::{CrcAlgorithm, Digest};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tempfile::NamedTempFile;

use crate::exit::BadInput;
use crate::output_check::starts_with;

const CHANGED_RESPONSE_MESSAGE: &str = "the response was interrupted, and another node's differs from the part that \
    is already written; run the command again, or write to a regular file with --output";

/// Standard output or a file. A regular file appears only once it is complete, and a
/// bundle that had its path is kept under another name.
pub struct Destination {
    target: Target,
    /// What the current attempt has written.
    written: Prefix,
    /// What an earlier attempt has passed to a stream, and the current one must still reproduce.
    delivered: Option<Prefix>,
}

/// The first bytes of an output.
#[derive(Clone)]
struct Prefix {
    length: usize,
    checksum: Digest,
}

impl Prefix {
    fn new() -> Self {
        Self { length: 0, checksum: Digest::new(CrcAlgorithm::Crc64Nvme) }
    }

    fn extend(&mut self, bytes: &[u8]) {
        self.length += bytes.len();
        self.checksum.update(bytes);
    }
}

enum Target {
    /// Standard output.
    Stdout,
    /// An existing path that a rename would destroy, such as a device, a pipe or a symbolic link.
    Direct(File, PathBuf),
    /// A temporary file, and the path that [`Destination::commit`] gives it.
    Staged(NamedTempFile, PathBuf),
}

impl Destination {
    fn new(target: Target) -> Self {
        Self { target, written: Prefix::new(), delivered: None }
    }

    /// Returns standard output.
    pub fn stdout() -> Self {
        Self::new(Target::Stdout)
    }

    /// Opens `path`, or standard output for `None` and `-`.
    pub fn open(path: Option<&Path>) -> Result<Self, BadInput> {
        let Some(path) = path.filter(|path| *path != "-") else {
            return Ok(Self::stdout());
        };
        // A symbolic link must not be written through if it leads to a bundle.
        let target = path.canonicalize().ok().filter(|_| path.is_symlink() && starts_with(path, BUNDLE_MAGIC));
        let path = target.as_deref().unwrap_or(path);
        let destination = if path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file()) {
            File::create(path).map(|file| Target::Direct(file, path.into()))
        } else {
            let directory = path.parent().filter(|parent| *parent != "").unwrap_or(".".as_ref());
            let file = tempfile::Builder::new().prefix(".cbb-partial-").tempfile_in(directory);
            file.map(|file| Target::Staged(file, path.into()))
        };
        destination
            .map(Self::new)
            .map_err(|error| BadInput::new(format!("cannot create {}: {}", path.display(), error.kind())))
    }

    /// Returns the path of a regular file.
    pub fn get_regular_path(&self) -> Option<&Path> {
        match &self.target {
            Target::Staged(_, path) => Some(path),
            Target::Stdout | Target::Direct(..) => None,
        }
    }

    /// Returns whether the output is standard output on a terminal.
    pub fn is_terminal(&self) -> bool {
        matches!(self.target, Target::Stdout) && io::stdout().is_terminal()
    }

    /// Runs `write`, which requests a response from `client` and writes it. If that is interrupted, runs it again with
    /// another node. A file then starts again, and a stream continues if the new output starts with the same bytes.
    pub async fn write_with_failover<T>(
        &mut self,
        client: &Client,
        write: impl AsyncFn(&mut Self) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let destination = tokio::sync::Mutex::new(self);
        let run_attempt = || async {
            let mut destination = destination.lock().await;
            let result = match destination.restart_output() {
                Ok(()) => write(&mut destination).await,
                Err(error) => Err(error.into()),
            };
            match result {
                Err(error) if matches!(error.downcast_ref(), Some(ApiError::Interrupted { .. })) => {
                    error.downcast().map_or_else(|error| Ok(Err(error)), Err)
                }
                result => Ok(result),
            }
        };
        client.retry_if_interrupted(run_attempt).await?
    }

    fn restart_output(&mut self) -> io::Result<()> {
        let written = std::mem::replace(&mut self.written, Prefix::new());
        match &mut self.target {
            _ if written.length == 0 => {}
            Target::Staged(file, _) => file.as_file().set_len(0).and_then(|()| file.rewind())?,
            Target::Stdout | Target::Direct(..) => drop(self.delivered.get_or_insert(written)),
        }
        Ok(())
    }

    /// Writes all of `bytes`.
    pub fn write_bytes(&mut self, bytes: &[u8]) -> anyhow::Result<()> {
        let repeated_length = self.delivered.as_ref().map_or(0, |delivered| delivered.length - self.written.length);
        let (repeated, bytes) = bytes.split_at(repeated_length.min(bytes.len()));
        self.written.extend(repeated);
        if let Some(delivered) = self.delivered.take_if(|delivered| delivered.length == self.written.length) {
            anyhow::ensure!(
                delivered.checksum.finalize() == self.written.checksum.finalize(),
                CHANGED_RESPONSE_MESSAGE
            );
        }
        self.written.extend(bytes);
        let (result, path) = match &mut self.target {
            Target::Stdout => return Ok(io::stdout().write_all(bytes)?),
            Target::Direct(file, path) => (file.write_all(bytes), path),
            Target::Staged(file, path) => (file.write_all(bytes), path),
        };
        result.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Completes the output.
    pub fn commit(self) -> anyhow::Result<()> {
        anyhow::ensure!(self.delivered.is_none(), CHANGED_RESPONSE_MESSAGE);
        match self.target {
            Target::Stdout => Ok(io::stdout().flush()?),
            Target::Direct(..) => Ok(()),
            Target::Staged(file, path) => {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stream_continues_only_with_the_bytes_that_it_has_delivered() {
        for (attempts, expected) in [
            (&["abc", "a", "abcde"][..], Some("abcde")),
            (&["abc", "abc"], Some("abc")),
            (&["abc", "abxde"], None),
            (&["abc", "ab"], None),
        ] {
            let (file, path) = NamedTempFile::new().unwrap().into_parts();
            let mut destination = Destination::new(Target::Direct(file, path.to_path_buf()));
            let result = attempts.iter().try_for_each(|text| {
                destination.restart_output()?;
                text.as_bytes().chunks(2).try_for_each(|chunk| destination.write_bytes(chunk))
            });
            assert_eq!(result.and_then(|()| destination.commit()).is_ok(), expected.is_some(), "{attempts:?}");
            assert_eq!(std::fs::read_to_string(&path).unwrap(), expected.unwrap_or("abc"));
        }
    }
}
