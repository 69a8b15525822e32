//! Streams an answer in another tool's file format.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use cbb_convert::{ExportError, FileEncoder, split_into_parts};
use cbb_evidence::Answer;
use cbb_platform::{Platform, WorkClass};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::response::Body;

/// The most parts of one response that are being encoded or wait to be sent.
const MAX_CONCURRENT_PARTS: usize = 8;

/// Encodes an answer with `E` on the query pool of `platform`.
pub fn encode_file<E, A>(platform: Platform, answer: Arc<A>) -> Body
where
    E: FileEncoder,
    A: AsRef<Answer> + Send + Sync + 'static,
{
    FileStream::<E>::default().append_answer(platform, answer, true)
}

/// One file of consecutive answers. Between two of them it holds the earlier one's encoder, and the writer.
pub(crate) struct FileStream<E: FileEncoder>(Arc<Mutex<Option<OpenFile<E>>>>);

type OpenFile<E> = (Arc<E>, <E as FileEncoder>::Writer);

impl<E: FileEncoder> Default for FileStream<E> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<E: FileEncoder> FileStream<E> {
    /// Returns the file's next bytes. The body of the previous call must have ended.
    pub(crate) fn append_answer<A>(&self, platform: Platform, answer: Arc<A>, is_last: bool) -> Body
    where
        A: AsRef<Answer> + Send + Sync + 'static,
    {
        let file = self.0.clone();
        let start = async move {
            let (shared_answer, previous) = (answer.clone(), file.lock().take());
            let prepare = move || {
                let answer = (*shared_answer).as_ref();
                let started = match previous {
                    Some((encoder, writer)) => (encoder.continue_file(answer)?, writer),
                    None => E::start_file(answer)?,
                };
                Ok::<_, ExportError>((started, split_into_parts(answer, E::PART_BYTES)))
            };
            let ((encoder, writer), ranges) = platform.run_blocking(WorkClass::Query, prepare).await?;
            let encoder = Arc::new(encoder);
            let (part_encoder, part_platform) = (encoder.clone(), platform.clone());
            let encode_part = move |positions| {
                let (encoder, answer) = (part_encoder.clone(), answer.clone());
                part_platform.run_blocking(WorkClass::Query, move || encoder.encode_part((*answer).as_ref(), positions))
            };
            let parts = stream::iter(ranges).map(encode_part).buffered(MAX_CONCURRENT_PARTS).boxed();
            Ok::<_, ExportError>(stream::try_unfold(Some((parts, writer)), move |state| {
                let (platform, file, encoder) = (platform.clone(), file.clone(), encoder.clone());
                async move {
                    let Some((mut parts, mut writer)) = state else {
                        return Ok::<_, ExportError>(None);
                    };
                    if let Some(part) = parts.try_next().await? {
                        let append = move || E::append_part(&mut writer, part).map(|bytes| (bytes, writer));
                        let (bytes, writer) = platform.run_blocking(WorkClass::Query, append).await?;
                        return Ok(Some((bytes, Some((parts, writer)))));
                    }
                    if !is_last {
                        *file.lock() = Some((encoder, writer));
                        return Ok(None);
                    }
                    Ok(Some((platform.run_blocking(WorkClass::Query, || E::finish_file(writer)).await?, None)))
                }
            }))
        };
        stream::once(start).try_flatten().map_ok(Bytes::from).map_err(io::Error::other).boxed()
    }
}
