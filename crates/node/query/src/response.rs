//! Response bodies, which give their query's memory back when the reader is slow.
//!
//! A producer holds the whole answer while it encodes. If the reader stalls while another query
//! waits for memory, the rest of the body goes to an unlinked file and the answer is dropped.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cbb_platform::{File, OpenMode, Platform, WorkClass};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::memory::MemoryBudget;

/// The largest chunk that a reader gets. It bounds the memory of a stalled connection.
const CHUNK_BYTES: usize = 256 << 10;
/// The chunks of a larger part of a body are copies.
const MAX_SHARED_PART_BYTES: usize = 3 * CHUNK_BYTES;
/// How long a reader may delay a waiting query, in total, before the body is spilled.
const SPILL_DELAY: Duration = Duration::from_millis(100);
/// How long a reader may accept nothing before its response is aborted.
const STALL_TIMEOUT: Duration = Duration::from_secs(300);
/// Spilling leaves this much of the disk free for ingest.
const RESERVED_DISK_BYTES: u64 = 2 << 30;

/// A response body. An error ends it, so that a truncated body never looks complete.
pub type Body = BoxStream<'static, io::Result<Bytes>>;

/// Starts response bodies, and owns the limit on their spill files.
pub(crate) struct Responder {
    pub(crate) platform: Platform,
    pub(crate) budget: Arc<MemoryBudget>,
    pub(crate) spill_directory: PathBuf,
    pub(crate) spill_limit_bytes: u64,
    pub(crate) spilled_bytes: AtomicU64,
}

type Sender = mpsc::Sender<io::Result<Option<Bytes>>>;

impl Responder {
    /// Returns a body with the contents of `source`, which owns the query's memory.
    /// `slot` is held until the body ends.
    pub(crate) fn start_body(
        self: &Arc<Self>,
        source: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
        slot: OwnedSemaphorePermit,
    ) -> Body {
        let (sender, receiver) = mpsc::channel(2);
        let responder = self.clone();
        tokio::spawn(async move {
            let result = tokio::select! {
                biased;
                () = sender.closed() => return,
                result = responder.forward_body(source.boxed(), &sender) => result,
            };
            // The slot also bounds the connections that still hold their last chunks.
            let _ = sender.send(result.map(|()| None)).await;
            drop(slot);
        });
        futures::stream::try_unfold(receiver, |mut receiver| async move {
            let chunk = receiver.recv().await.unwrap_or_else(|| Err(io::Error::other("the query was aborted")))?;
            Ok(chunk.map(|chunk| (chunk, receiver)))
        })
        .boxed()
    }

    async fn forward_body(self: &Arc<Self>, mut source: Body, sender: &Sender) -> io::Result<()> {
        let mut remaining_delay = SPILL_DELAY;
        while let Some(part) = source.next().await {
            let mut part = part?;
            // A stalled connection must not keep a larger buffer alive.
            let needs_copy = part.len() > MAX_SHARED_PART_BYTES;
            while !part.is_empty() {
                let mut contended_since = None;
                let wait_until_overdue = async {
                    self.budget.wait_until_contended().await;
                    contended_since = Some(tokio::time::Instant::now());
                    tokio::time::sleep(remaining_delay).await;
                };
                let permit = tokio::select! {
                    biased;
                    permit = reserve_capacity(sender) => permit?,
                    () = wait_until_overdue => return self.spill_body(part, source, sender).await,
                };
                let delay = contended_since.map_or(Duration::ZERO, |since| since.elapsed());
                remaining_delay = remaining_delay.saturating_sub(delay);
                let chunk = part.split_to(part.len().min(CHUNK_BYTES));
                permit.send(Ok(Some(if needs_copy { Bytes::copy_from_slice(&chunk) } else { chunk })));
            }
        }
        Ok(())
    }

    async fn spill_body(self: &Arc<Self>, first_part: Bytes, mut source: Body, sender: &Sender) -> io::Result<()> {
        let mut spill = SpillFile::create(self.clone()).await?;
        spill.append(first_part).await?;
        while let Some(part) = source.next().await {
            spill.append(part?).await?;
        }
        drop(source);
        for offset in (0..spill.length).step_by(CHUNK_BYTES) {
            let permit = reserve_capacity(sender).await?;
            permit.send(Ok(Some(spill.read_chunk(offset).await?)));
        }
        Ok(())
    }
}

async fn reserve_capacity(sender: &Sender) -> io::Result<mpsc::Permit<'_, io::Result<Option<Bytes>>>> {
    match tokio::time::timeout(STALL_TIMEOUT, sender.reserve()).await {
        Ok(permit) => permit.map_err(|_| io::ErrorKind::BrokenPipe.into()),
        Err(_) => Err(io::Error::other(format!("the reader accepted nothing for {STALL_TIMEOUT:?}"))),
    }
}

/// An unlinked file that counts against the node's spill limit.
struct SpillFile {
    responder: Arc<Responder>,
    file: Arc<dyn File>,
    length: u64,
}

impl SpillFile {
    async fn create(responder: Arc<Responder>) -> io::Result<Self> {
        let platform = &responder.platform;
        let (file_system, directory) = (platform.file_system.clone(), responder.spill_directory.clone());
        let path = directory.join(format!("{:016x}.spill", platform.generate_random::<u64>()));
        let open = move || {
            file_system.create_directories(&directory)?;
            let file = file_system.open(&path, OpenMode::Write)?;
            file_system.remove_file(&path).map(|()| file)
        };
        let file = platform.run_blocking(WorkClass::Query, open).await?;
        Ok(Self { responder, file, length: 0 })
    }

    async fn append(&mut self, bytes: Bytes) -> io::Result<()> {
        let (offset, length) = (self.length, bytes.len() as u64);
        self.length += length;
        let (responder, file) = (self.responder.clone(), self.file.clone());
        let total_bytes = responder.spilled_bytes.fetch_add(length, Ordering::Relaxed) + length;
        let write = move || {
            let available_bytes = responder.platform.file_system.get_available_bytes(&responder.spill_directory)?;
            if total_bytes > responder.spill_limit_bytes || available_bytes < RESERVED_DISK_BYTES {
                return Err(io::Error::other(format!(
                    "no space to spill a slow reader's response: {total_bytes} bytes spilled, \
                     {available_bytes} bytes free"
                )));
            }
            file.write_all_at(&bytes, offset)
        };
        self.responder.platform.run_blocking(WorkClass::Query, write).await
    }

    async fn read_chunk(&self, offset: u64) -> io::Result<Bytes> {
        let file = self.file.clone();
        let mut chunk = vec![0; (self.length - offset).min(CHUNK_BYTES as u64) as usize];
        let read = move || file.read_exact_at(&mut chunk, offset).map(|()| chunk.into());
        self.responder.platform.run_blocking(WorkClass::Query, read).await
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.responder.spilled_bytes.fetch_sub(self.length, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use cbb_platform::{InlineExecutor, MemoryFileSystem};
    use futures::TryStreamExt;
    use tokio::sync::Semaphore;

    use super::*;
    use crate::memory::Reservation;

    const BUDGET_BYTES: u64 = 8 << 20;

    /// Starts a body of 8 parts that holds the whole budget, and returns its expected contents.
    async fn start_body(spill_limit_bytes: u64) -> (Arc<Responder>, Body, Vec<u8>) {
        let mut platform = Platform::system();
        platform.file_system = Arc::new(MemoryFileSystem::default());
        platform.executor = Arc::new(InlineExecutor);
        let responder = Arc::new(Responder {
            platform,
            budget: MemoryBudget::new(BUDGET_BYTES),
            spill_directory: "/spill".into(),
            spill_limit_bytes,
            spilled_bytes: AtomicU64::new(0),
        });
        let reservation = Reservation::new(responder.budget.clone());
        reservation.reserve(BUDGET_BYTES, 0).await.unwrap();
        let parts: Vec<_> = (0..8).map(|index| vec![index; 300_001]).collect();
        let expected = parts.concat();
        let source = futures::stream::iter(parts).map(move |part| {
            let _held = &reservation;
            Ok(Bytes::from(part))
        });
        let slot = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        let body = responder.start_body(source, slot);
        (responder, body, expected)
    }

    async fn reserve_whole_budget(responder: &Responder) {
        let reservation = Reservation::new(responder.budget.clone());
        reservation.reserve(BUDGET_BYTES, 0).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn spills_stalled_body_when_another_query_waits() {
        let (responder, body, expected) = start_body(u64::MAX).await;
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_eq!(responder.spilled_bytes.load(Ordering::Relaxed), 0);
        reserve_whole_budget(&responder).await;
        assert!(responder.spilled_bytes.load(Ordering::Relaxed) > 0);
        let chunks: Vec<Bytes> = body.try_collect().await.unwrap();
        assert!(chunks.concat() == expected);
        assert_eq!(responder.spilled_bytes.load(Ordering::Relaxed), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn fails_body_that_exceeds_spill_limit() {
        let (responder, body, _) = start_body(1 << 20).await;
        reserve_whole_budget(&responder).await;
        let error = body.try_collect::<Vec<_>>().await.unwrap_err();
        assert!(error.to_string().contains("no space to spill"), "{error}");
    }

    #[tokio::test(start_paused = true)]
    async fn releases_memory_of_abandoned_body() {
        let (responder, body, _) = start_body(0).await;
        drop(body);
        reserve_whole_budget(&responder).await;
    }
}
