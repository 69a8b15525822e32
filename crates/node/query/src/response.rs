//! Response bodies, which end when their reader leaves or stalls.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

/// The largest chunk that a reader gets, so that a slow one still shows progress.
const CHUNK_BYTES: usize = 256 << 10;
/// How long a reader may accept nothing before its response is aborted.
const STALL_TIMEOUT: Duration = Duration::from_secs(300);

/// A response body. An error ends it, so that a truncated body never looks complete.
pub type Body = BoxStream<'static, io::Result<Bytes>>;

type Sender = mpsc::Sender<io::Result<Option<Bytes>>>;

/// Returns a body with the contents of `source`. `slot` is held until the body ends.
pub(crate) fn start_body(
    source: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
    slot: OwnedSemaphorePermit,
) -> Body {
    let (sender, receiver) = mpsc::channel(2);
    tokio::spawn(async move {
        let result = tokio::select! {
            biased;
            () = sender.closed() => return,
            result = forward_body(source.boxed(), &sender) => result,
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

async fn forward_body(mut source: Body, sender: &Sender) -> io::Result<()> {
    while let Some(part) = source.next().await {
        let mut part = part?;
        while !part.is_empty() {
            let send = sender.send(Ok(Some(part.split_to(part.len().min(CHUNK_BYTES)))));
            let result = tokio::time::timeout(STALL_TIMEOUT, send).await;
            (result.map_err(|_| io::Error::other(format!("the reader accepted nothing for {STALL_TIMEOUT:?}")))?)
                .map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::TryStreamExt;
    use tokio::sync::{Semaphore, oneshot};

    use super::*;

    /// Returns an endless body, and a receiver that ends when the body's source is dropped.
    fn start_endless_body() -> (Body, oneshot::Receiver<()>) {
        let (sender, receiver) = oneshot::channel();
        let source = futures::stream::repeat(Bytes::from(vec![0; 300_001])).map(move |part| {
            let _held = &sender;
            Ok(part)
        });
        (start_body(source, Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap()), receiver)
    }

    #[tokio::test(start_paused = true)]
    async fn drops_the_source_of_a_stalled_body_and_fails_the_body() {
        let (body, source) = start_endless_body();
        source.await.unwrap_err();
        let error = body.try_collect::<Vec<_>>().await.unwrap_err();
        assert!(error.to_string().contains("accepted nothing"), "{error}");
    }

    #[tokio::test(start_paused = true)]
    async fn drops_the_source_of_an_abandoned_body_at_once() {
        let ((_, source), start) = (start_endless_body(), tokio::time::Instant::now());
        source.await.unwrap_err();
        assert!(start.elapsed() < STALL_TIMEOUT);
    }
}
