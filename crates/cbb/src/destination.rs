//! Where a command writes a large result, and its progress bar.

use std::io::{self, IsTerminal, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::Context as _;
use cbb_api::{ApiError, Client};
use cbb_retrieval::OutputFile;
use crc_fast::{CrcAlgorithm, Digest};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::exit::BadInput;

const CHANGED_RESPONSE_MESSAGE: &str = "the response was interrupted, and another node's differs from the part that \
    is already written; run the command again, or write to a regular file with --output";

/// Standard output or an [`OutputFile`].
pub struct Destination {
    /// `None` for standard output.
    file: Option<OutputFile>,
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

impl Destination {
    fn new(file: Option<OutputFile>) -> Self {
        Self { file, written: Prefix::new(), delivered: None }
    }

    /// Returns standard output.
    pub fn stdout() -> Self {
        Self::new(None)
    }

    /// Opens `path`, or standard output for `None` and `-`.
    pub fn open(path: Option<&Path>) -> Result<Self, BadInput> {
        let Some(path) = path.filter(|path| *path != "-") else {
            return Ok(Self::stdout());
        };
        OutputFile::create(path)
            .map(|file| Self::new(Some(file)))
            .map_err(|error| BadInput::new(format!("cannot create {}: {}", path.display(), error.kind())))
    }

    /// Returns the path of a regular file.
    pub fn get_regular_path(&self) -> Option<&Path> {
        self.file.as_ref().filter(|file| file.is_staged()).map(OutputFile::get_path)
    }

    /// Returns whether the output is standard output on a terminal.
    pub fn is_terminal(&self) -> bool {
        self.file.is_none() && io::stdout().is_terminal()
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
        if written.length > 0 && !self.file.as_mut().map_or(Ok(false), OutputFile::truncate)? {
            self.delivered.get_or_insert(written);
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
        let Some(file) = &mut self.file else { return Ok(io::stdout().write_all(bytes)?) };
        file.write_bytes(bytes).with_context(|| format!("cannot write {}", file.get_path().display()))
    }

    /// Completes the output.
    pub fn commit(self) -> anyhow::Result<()> {
        anyhow::ensure!(self.delivered.is_none(), CHANGED_RESPONSE_MESSAGE);
        let Some(file) = self.file else { return Ok(io::stdout().flush()?) };
        let path = file.get_path().display().to_string();
        for kept_path in file.commit().with_context(|| format!("cannot create {path}"))? {
            eprintln!("kept the existing bundle {path} as {}", kept_path.display());
        }
        Ok(())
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
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("link");
            std::os::unix::fs::symlink("file", &path).unwrap();
            let mut destination = Destination::open(Some(&path)).unwrap();
            let result = attempts.iter().try_for_each(|text| {
                destination.restart_output()?;
                text.as_bytes().chunks(2).try_for_each(|chunk| destination.write_bytes(chunk))
            });
            assert_eq!(result.and_then(|()| destination.commit()).is_ok(), expected.is_some(), "{attempts:?}");
            assert_eq!(std::fs::read_to_string(&path).unwrap(), expected.unwrap_or("abc"));
        }
    }
}
