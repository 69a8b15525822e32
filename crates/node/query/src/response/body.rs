//! Response bodies, which end when their reader leaves or stalls.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use tokio::sync::{mpsc, watch};

use crate::response::slots::Slot;

/// The largest chunk that a reader gets, so that a slow one still shows progress.
const CHUNK_BYTES: usize = 256 << 10;
/// How long a reader may accept nothing before its response is aborted.
const STALL_TIMEOUT: Duration = Duration::from_secs(300);
/// The same while other queries are refused for lack of memory.
const SHORTAGE_STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// A response body. An error ends it, so that a truncated body never looks complete.
pub type Body = BoxStream<'static, io::Result<Bytes>>;

/// A response's share of the node, which it holds until its body ends.
#[derive(Clone)]
pub(crate) struct BodyLease {
    pub _slot: Arc<Slot>,
    /// Changes when a query is refused because others hold the memory.
    pub memory_shortage: watch::Receiver<()>,
}

type Sender = mpsc::Sender<io::Result<Option<Bytes>>>;

/// Returns a body with the contents of `source`.
pub(crate) fn start_body(source: impl Stream<Item = io::Result<Bytes>> + Send + 'static, mut lease: BodyLease) -> Body {
    let (sender, receiver) = mpsc::channel(2);
    tokio::spawn(async move {
        let result = tokio::select! {
            biased;
            () = sender.closed() => return,
            result = forward_body(source.boxed(), &sender, &mut lease.memory_shortage) => result,
        };
        // The slot also bounds the connections that still hold their last chunks.
        let _ = sender.send(result.map(|()| None)).await;
        drop(lease);
    });
    futures::stream::try_unfold(receiver, |mut receiver| async move {
        let chunk = receiver.recv().await.unwrap_or_else(|| Err(io::Error::other("the query was aborted")))?;
        Ok(chunk.map(|chunk| (chunk, receiver)))
    })
    .boxed()
}

async fn forward_body(mut source: Body, sender: &Sender, memory_shortage: &mut watch::Receiver<()>) -> io::Result<()> {
    while let Some(part) = source.next().await {
        let mut part = part?;
        while !part.is_empty() {
            tokio::select! {
                biased;
                result = sender.send(Ok(Some(part.split_to(part.len().min(CHUNK_BYTES))))) => {
                    result.map_err(|_| io::ErrorKind::BrokenPipe)?;
                }
                timeout = wait_for_stall_timeout(memory_shortage) => {
                    return Err(io::Error::other(format!("the reader accepted nothing for {timeout:?}")));
                }
            }
        }
    }
    Ok(())
}

/// Completes when a reader that stalls from now on loses its response, and returns the timeout that applied.
async fn wait_for_stall_timeout(memory_shortage: &mut watch::Receiver<()>) -> Duration {
    memory_shortage.mark_unchanged();
    let shortage = async { tokio::join!(tokio::time::sleep(SHORTAGE_STALL_TIMEOUT), memory_shortage.changed()) };
    tokio::time::timeout(STALL_TIMEOUT, shortage).await.map_or(STALL_TIMEOUT, |_| SHORTAGE_STALL_TIMEOUT)
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use tokio::sync::oneshot;

    use super::*;
    use crate::response::slots::SlotPool;

    /// Returns an endless body, and a receiver that ends when the body's source is dropped.
    fn start_endless_body(memory_shortage: &watch::Sender<()>) -> (Body, oneshot::Receiver<()>) {
        let (sender, receiver) = oneshot::channel();
        let source = futures::stream::repeat(Bytes::from(vec![0; 300_001])).map(move |part| {
            let _held = &sender;
            Ok(part)
        });
        let slot = Arc::new(SlotPool::new(1).try_acquire(0).unwrap());
        (start_body(source, BodyLease { _slot: slot, memory_shortage: memory_shortage.subscribe() }), receiver)
    }

    #[tokio::test(start_paused = true)]
    async fn drops_the_source_of_a_stalled_body_and_fails_the_body() {
        for (has_shortage, expected_timeout) in [(false, STALL_TIMEOUT), (true, SHORTAGE_STALL_TIMEOUT)] {
            let (memory_shortage, start) = (watch::Sender::new(()), tokio::time::Instant::now());
            let (body, source) = start_endless_body(&memory_shortage);
            tokio::time::sleep(Duration::from_secs(1)).await;
            memory_shortage.send_if_modified(|()| has_shortage);
            source.await.unwrap_err();
            assert_eq!(start.elapsed(), expected_timeout);
            let error = body.try_collect::<Vec<_>>().await.unwrap_err();
            assert!(error.to_string().contains("accepted nothing"), "{error}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn drops_the_source_of_an_abandoned_body_at_once() {
        let memory_shortage = watch::Sender::new(());
        let ((_, source), start) = (start_endless_body(&memory_shortage), tokio::time::Instant::now());
        source.await.unwrap_err();
        assert!(start.elapsed() < STALL_TIMEOUT);
    }
}
