//! Streams an answer in another tool's file format.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use cbb_convert::{ExportError, FileEncoder, split_into_parts};
use cbb_evidence::Answer;
use cbb_platform::{Platform, WorkClass};
use futures::{StreamExt, TryStreamExt, stream};

use crate::response::body::Body;

/// The most parts of one response that are in one parallel step or wait for the next step.
const MAX_CONCURRENT_PARTS: usize = 8;

/// Encodes an answer with `E` on the query pool of `platform`.
pub fn encode_file<E, A>(platform: Platform, answer: Arc<A>) -> Body
where
    E: FileEncoder,
    A: AsRef<Answer> + Send + Sync + 'static,
{
    let start = async move {
        let shared_answer = answer.clone();
        let prepare = move || {
            let answer = (*shared_answer).as_ref();
            E::start_file(answer).map(|started| (started, split_into_parts(answer, E::PART_BYTES)))
        };
        let ((encoder, writer), ranges) = platform.run_blocking(WorkClass::Query, prepare).await?;
        let (encoder, part_platform) = (Arc::new(encoder), platform.clone());
        let linker = encoder.clone();
        let encode_part = move |positions| {
            let (encoder, answer) = (encoder.clone(), answer.clone());
            part_platform.run_blocking(WorkClass::Query, move || encoder.encode_part((*answer).as_ref(), positions))
        };
        let mut parts = stream::iter(ranges).map(encode_part).buffered(MAX_CONCURRENT_PARTS).boxed();
        if E::NEEDS_LINKING {
            let (link_platform, compression_platform) = (platform.clone(), platform.clone());
            let link_part = move |part| {
                let linker = linker.clone();
                link_platform.run_blocking(WorkClass::Query, move || linker.link_part(part))
            };
            let compress_part =
                move |part| compression_platform.run_blocking(WorkClass::Query, || E::compress_part(part));
            parts = parts.and_then(link_part).map_ok(compress_part).try_buffered(MAX_CONCURRENT_PARTS).boxed();
        }
        Ok::<_, ExportError>(stream::try_unfold(Some((parts, writer, platform)), |state| async move {
            let Some((mut parts, mut writer, platform)) = state else {
                return Ok::<_, ExportError>(None);
            };
            let Some(part) = parts.try_next().await? else {
                return Ok(Some((platform.run_blocking(WorkClass::Query, || E::finish_file(writer)).await?, None)));
            };
            let append = move || E::append_part(&mut writer, part).map(|bytes| (bytes, writer));
            let (bytes, writer) = platform.run_blocking(WorkClass::Query, append).await?;
            Ok(Some((bytes, Some((parts, writer, platform)))))
        }))
    };
    stream::once(start).try_flatten().map_ok(Bytes::from).map_err(io::Error::other).boxed()
}
