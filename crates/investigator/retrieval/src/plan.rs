//! Reads a plan, and starts fetching its parts as soon as it names them.

use std::sync::Arc;

use cbb_api::degradation::Degradation;
use cbb_api::parts::{Frame, FrameReader};
use cbb_api::progress::{StallTimer, parse_header_fields};
use cbb_api::{ApiError, Client, HeaderMap, Request, Response};
use cbb_evidence::BundleVersion;
use futures::stream::{self};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::Notify;

use crate::parts::{PartFetcher, Sections, start_task};

/// This much of the plan's own sections is received while the parts are.
const READ_AHEAD_BYTES: usize = 16 << 20;

/// A plan whose evaluation has ended.
pub(crate) struct Plan {
    /// The response headers that describe the result.
    pub(crate) headers: HeaderMap,
    /// The sections of the parts, in their order.
    pub(crate) part_sections: Sections,
    /// The plan's own sections, and then the attachment of its last frame.
    pub(crate) own_sections: Sections,
}

/// Builds the request for the plan at `path`, which states the bundle version of this client.
pub fn build_plan_request(path: &str, body: &impl serde::Serialize) -> Request {
    Request::post(path, body).with_parameter("bundle_version", Some(u8::from(BundleVersion::default())))
}

/// Returns `None` if the node failed or was cut off after it had started `response`.
pub(crate) async fn read_plan(client: &Client, response: Response) -> Result<Option<Plan>, ApiError> {
    read_watched_plan(client, response, &Notify::new()).await
}

/// Like [`read_plan`], and notifies `stall` if the evaluation after a prefetch frame stalls.
pub(crate) async fn read_watched_plan(
    client: &Client,
    response: Response,
    stall: &Notify,
) -> Result<Option<Plan>, ApiError> {
    let (mut headers, mut fetcher) = (response.headers().clone(), PartFetcher::new(client.clone()));
    let timer = Arc::<StallTimer>::default();
    let mut reader = FrameReader::with_timer(response, timer.clone());
    let mut frame = reader.read_frame().await?.0;
    if let Frame::Prefetch(list) = frame {
        tracing::debug!(part_count = list.parts.len(), "the plan lists parts to prefetch");
        fetcher.prefetch_parts(list);
        let report_stalls = async {
            loop {
                timer.wait_for_stall().await;
                stall.notify_one();
            }
        };
        let result = tokio::select! {
            biased;
            result = reader.read_frame() => result,
            never = report_stalls => never,
        };
        let Frame::Headers(fields) = result?.0 else {
            return Ok(None);
        };
        headers = parse_header_fields(fields);
        if Degradation::from_headers(&headers).is_some() {
            return Ok(None);
        }
        frame = reader.read_frame().await?.0;
    }
    let Frame::Parts(list) = frame else {
        return Err(reader.create_error("it has no list of parts"));
    };
    Ok(Some(Plan { headers, part_sections: fetcher.stream_sections(list), own_sections: read_own_sections(reader) }))
}

fn read_own_sections(reader: FrameReader) -> Sections {
    let read_next = |reader: Option<FrameReader>| async move {
        let Some(mut reader) = reader else {
            return Ok(None);
        };
        match reader.read_frame().await? {
            (Frame::Section, section) => Ok(Some((section, Some(reader)))),
            (Frame::End, attachment) => {
                reader.finish().await;
                Ok(Some((attachment, None)))
            }
            _ => Err(reader.create_error("it has a second list of parts")),
        }
    };
    let (sender, receiver) = tokio::sync::mpsc::unbounded_channel();
    let started_at = tokio::time::Instant::now();
    let rest = start_task(async move {
        let (mut sections, mut byte_count) = (stream::try_unfold(Some(reader), read_next).boxed().fuse(), 0);
        while byte_count < READ_AHEAD_BYTES
            && let Some(section) = sections.try_next().await?
        {
            byte_count += section.len();
            // The task ends when the receiver is dropped.
            let _ = sender.send(section);
        }
        tracing::debug!(byte_count, elapsed = ?started_at.elapsed(), "the plan's own sections have arrived");
        Ok::<_, ApiError>(sections)
    });
    let first = stream::unfold(receiver, |mut receiver| async { Some((Ok(receiver.recv().await?), receiver)) });
    first.chain(stream::once(rest).try_flatten()).boxed()
}
