//! Reads a plan, and starts fetching its parts as soon as it names them.

use std::time::Duration;

use bytes::Bytes;
use cbb_api::degradation::Degradation;
use cbb_api::parts::{Frame, FrameReader};
use cbb_api::{ApiError, Client, HeaderMap, Request, Response};
use cbb_evidence::BundleVersion;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use crate::parts::{PartFetcher, start_task};

/// This much of the plan's own sections is received while the parts are.
const READ_AHEAD_BYTES: usize = 16 << 20;

/// While the node evaluates after a prefetch frame, a health check this slow moves the request to another.
const HEALTH_TIMEOUT: Duration = Duration::from_millis(400);

pub(crate) type Sections = BoxStream<'static, Result<Bytes, ApiError>>;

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
    let (mut headers, mut fetcher) = (response.headers().clone(), PartFetcher::new(client.clone()));
    let mut reader = FrameReader::new(response);
    let mut frame = reader.read_frame().await?.0;
    if let Frame::Prefetch(list) = frame {
        fetcher.prefetch_parts(list);
        let Frame::Headers(fields) = reader.read_frame_while_healthy(HEALTH_TIMEOUT).await?.0 else {
            return Ok(None);
        };
        let parse_field = |(name, value): (String, Bytes)| Some((name.parse().ok()?, value[..].try_into().ok()?));
        headers = fields.into_iter().filter_map(parse_field).collect();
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
    let rest = start_task(async move {
        let (mut sections, mut byte_count) = (stream::try_unfold(Some(reader), read_next).boxed().fuse(), 0);
        while byte_count < READ_AHEAD_BYTES
            && let Some(section) = sections.try_next().await?
        {
            byte_count += section.len();
            // The task ends when the receiver is dropped.
            let _ = sender.send(section);
        }
        Ok::<_, ApiError>(sections)
    });
    let first = stream::unfold(receiver, |mut receiver| async { Some((Ok(receiver.recv().await?), receiver)) });
    first.chain(stream::once(rest).try_flatten()).boxed()
}
