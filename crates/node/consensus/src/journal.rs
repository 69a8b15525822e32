//! An in-memory value whose changes are appended to a checksummed file, with group commit.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cbb_platform::{File, OpenMode, Platform, WorkClass};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

use crate::ControlError;
use crate::encoding::{Frame, append_frame, read_optional_file, replace_file};

/// The file is rewritten when it exceeds twice its size after the last rewrite plus this.
const COMPACTION_SLACK_BYTES: u64 = 4 << 20;
/// The pause before another attempt to write to a failing disk.
pub(crate) const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A disk on which one write takes longer than this counts as failing until the write ends.
const HUNG_WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// A value that can be rebuilt from a sequence of records.
pub(crate) trait JournalState: Default + Send + 'static {
    type Record: Serialize + DeserializeOwned + Send;

    /// Whether the records after a damaged one are valid without it.
    const HAS_INDEPENDENT_RECORDS: bool;

    /// Changes the value by `record`.
    fn apply(&mut self, record: Self::Record);

    /// Returns records that rebuild the value.
    fn list_records(&self) -> Vec<Self::Record>;
}

#[derive(Default)]
struct Buffer<S> {
    state: S,
    unwritten: Vec<u8>,
    callbacks: Vec<Box<dyn FnOnce() + Send>>,
}

/// A durable `S`. Records take effect in memory at once, and are durable after [`Journal::sync`].
pub(crate) struct Journal<S> {
    platform: Platform,
    path: PathBuf,
    buffer: Mutex<Buffer<S>>,
    has_work: Notify,
    is_failing: AtomicBool,
    /// Whether the file had a bad sector, or a damaged record in front of intact ones, when it was opened.
    pub was_damaged: bool,
}

impl<S: JournalState> Journal<S> {
    /// Reads the file at `path`. Nothing is written until [`Journal::run_writer`] runs.
    pub async fn open(platform: &Platform, path: PathBuf) -> Result<Arc<Self>, ControlError> {
        let (contents, lost_offset) = read_optional_file(platform, &path).await?.unwrap_or_default();
        if !contents.is_empty() {
            // A killed predecessor may have left records in the page cache only, and the caller is
            // about to act on them.
            let (file_system, owned_path) = (platform.file_system.clone(), path.clone());
            let job = move || {
                file_system.open(&owned_path, OpenMode::Write)?.sync()?;
                file_system.sync_directory(owned_path.parent().unwrap_or(&owned_path))
            };
            platform.run_blocking(WorkClass::Disk, job).await.map_err(|error| ControlError::storage(&path, error))?;
        }
        let mut state = S::default();
        let (mut offset, mut first_bad_offset, mut was_damaged) = (0, None, false);
        while offset < contents.len() {
            let Some(frame) = Frame::parse(&contents[offset..]) else {
                first_bad_offset.get_or_insert(offset);
                offset += 1;
                continue;
            };
            was_damaged = first_bad_offset.is_some();
            if !was_damaged || S::HAS_INDEPENDENT_RECORDS {
                state.apply(frame.decode(&path)?);
            }
            offset += frame.get_size();
        }
        // Unlike a bad checksum, a bad sector at the end is no torn write.
        was_damaged |= lost_offset.is_some();
        if was_damaged {
            tracing::error!(path = %path.display(), offset = first_bad_offset, "checksum mismatch in a control file");
        }
        Ok(Arc::new(Self {
            platform: platform.clone(),
            path,
            buffer: Mutex::new(Buffer { state, ..Default::default() }),
            has_work: Notify::new(),
            is_failing: AtomicBool::new(false),
            was_damaged,
        }))
    }

    /// Returns the value, including changes that are not yet durable.
    pub fn lock(&self) -> MappedMutexGuard<'_, S> {
        MutexGuard::map(self.buffer.lock(), |buffer| &mut buffer.state)
    }

    /// Applies `record` and queues it for writing.
    pub fn append(&self, record: S::Record) {
        let mut buffer = self.buffer.lock();
        append_frame(&mut buffer.unwritten, &record);
        buffer.state.apply(record);
        self.has_work.notify_one();
    }

    /// Runs `callback` once all records appended so far are durable. Callbacks run in order.
    pub fn call_when_durable(&self, callback: impl FnOnce() + Send + 'static) {
        self.buffer.lock().callbacks.push(Box::new(callback));
        self.has_work.notify_one();
    }

    /// Waits until all records appended so far are durable, for as long as the disk fails.
    pub async fn sync(&self) {
        let (sender, receiver) = oneshot::channel();
        self.call_when_durable(move || _ = sender.send(()));
        if receiver.await.is_err() {
            // The writer was stopped, so the records never become durable.
            std::future::pending().await
        }
    }

    /// Whether the last write failed, or the current one hangs.
    pub fn is_failing(&self) -> bool {
        self.is_failing.load(Ordering::Relaxed)
    }

    /// Writes queued records for ever.
    ///
    /// After a failed write or sync the file's contents are unknown, so the writer never appends to
    /// it again and replaces it from memory. The first write does the same, which removes a torn tail.
    pub async fn run_writer(self: Arc<Self>) {
        loop {
            let Err(error) = self.write_until_error().await;
            if !self.is_failing.swap(true, Ordering::Relaxed) {
                tracing::error!(path = %self.path.display(), %error, "cannot write a control file; retrying");
            }
            tokio::time::sleep(WRITE_RETRY_INTERVAL).await;
        }
    }

    async fn write_until_error(&self) -> io::Result<std::convert::Infallible> {
        loop {
            let (file, mut length) = self.watch_write(self.rewrite()).await?;
            let max_length = 2 * length + COMPACTION_SLACK_BYTES;
            while length <= max_length {
                self.has_work.notified().await;
                let (bytes, callback_count) = {
                    let mut buffer = self.buffer.lock();
                    (std::mem::take(&mut buffer.unwritten), buffer.callbacks.len())
                };
                if !bytes.is_empty() {
                    let (file, offset) = (file.clone(), length);
                    length += bytes.len() as u64;
                    let job = move || file.write_all_at(&bytes, offset).and_then(|()| file.sync());
                    self.watch_write(self.platform.run_blocking(WorkClass::Disk, job)).await?;
                }
                self.run_callbacks(callback_count);
            }
        }
    }

    /// Awaits `write`, sets `is_failing` while it hangs, and clears it when it succeeds.
    async fn watch_write<T>(&self, write: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let mut write = std::pin::pin!(write);
        let result = match timeout(HUNG_WRITE_TIMEOUT, &mut write).await {
            Ok(result) => result,
            Err(_) => {
                tracing::error!(path = %self.path.display(), "a write has taken over {HUNG_WRITE_TIMEOUT:?}");
                self.is_failing.store(true, Ordering::Relaxed);
                write.await
            }
        };
        result.inspect(|_| self.is_failing.store(false, Ordering::Relaxed))
    }

    async fn rewrite(&self) -> io::Result<(Arc<dyn File>, u64)> {
        let (records, callback_count) = {
            let mut buffer = self.buffer.lock();
            buffer.unwritten.clear();
            (buffer.state.list_records(), buffer.callbacks.len())
        };
        let mut contents = Vec::new();
        records.into_iter().for_each(|record| append_frame(&mut contents, &record));
        let length = contents.len() as u64;
        replace_file(&self.platform, &self.path, contents.into()).await?;
        let (file_system, path) = (self.platform.file_system.clone(), self.path.clone());
        let file =
            self.platform.run_blocking(WorkClass::Disk, move || file_system.open(&path, OpenMode::Write)).await?;
        self.run_callbacks(callback_count);
        Ok((file, length))
    }

    fn run_callbacks(&self, count: usize) {
        let callbacks: Vec<_> = self.buffer.lock().callbacks.drain(..count).collect();
        callbacks.into_iter().for_each(|callback| callback());
    }
}
