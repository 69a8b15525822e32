//! Holds an answer until its response ends, and encodes it as JSON in parallel.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cbb_evidence::{Answer, AnswerSummary, EventId, EventWriter};
use cbb_format::NANOSECONDS_PER_SECOND;
use cbb_platform::{Platform, WorkClass};
use futures::{StreamExt, stream};

use crate::EventList;
use crate::response::body::{Body, BodyLease, start_body};

/// Exceeds a source's default timeout, after which a robot declares a loss and advances its watermark.
const MAX_WATERMARK_DELAY_NS: i64 = 3 * NANOSECONDS_PER_SECOND;
/// The most encoding jobs of one response that run or wait to be sent.
const MAX_CONCURRENT_JOBS: usize = 16;
/// One job encodes events of about this many bytes before Base64. Its output then stays in the cache until it is sent.
const JOB_BYTES: usize = 512 << 10;
/// About how many of those bytes an event has beside its payload.
const EVENT_BYTES: usize = 400;

/// The layout of a JSON result. Both put each event on a line of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JsonLayout {
    /// One object with the summary's fields and `events`.
    Document,
    /// A line with `{"summary": ...}`, then one line per event.
    Lines,
}

impl JsonLayout {
    /// Returns what precedes the line break before the first event.
    fn encode_prefix(self, summary: &AnswerSummary) -> String {
        let list = EventList::new(summary, "events", Vec::new());
        match self {
            Self::Document => list.encode_prefix(),
            Self::Lines => format!("{{\"summary\":{}}}", list.fields),
        }
    }

    fn get_separator(self) -> &'static [u8] {
        if self == Self::Document { b",\n" } else { b"\n" }
    }

    fn get_suffix(self) -> &'static [u8] {
        if self == Self::Document { b"\n]}\n" } else { b"\n" }
    }

    fn enclose_events(self, prefix: String, events: Body) -> Body {
        let suffix = Bytes::from_static(self.get_suffix());
        stream::iter([Ok(prefix.into())]).chain(events).chain(stream::iter([Ok(suffix)])).boxed()
    }
}

/// An answer that is freed on the query pool.
pub struct ChargedAnswer {
    platform: Platform,
    /// `None` only during the drop.
    contents: Option<Answer>,
}

impl AsRef<Answer> for ChargedAnswer {
    #[inline]
    fn as_ref(&self) -> &Answer {
        self.contents.as_ref().expect("the answer has not been dropped")
    }
}

impl Drop for ChargedAnswer {
    /// Freeing 100,000 buffers would stall a thread that also serves robots.
    fn drop(&mut self) {
        let contents = self.contents.take();
        if tokio::runtime::Handle::try_current().is_ok() {
            self.platform.executor.submit(WorkClass::Query, Box::new(|| drop(contents)));
        }
    }
}

/// An answer that has not been encoded yet. It counts against the node's limits until its body ends.
pub struct QueryResult {
    pub(crate) platform: Platform,
    pub(crate) charged: Arc<ChargedAnswer>,
    pub(crate) slot: BodyLease,
    server_timing: String,
}

impl QueryResult {
    pub(crate) fn new(platform: Platform, answer: Answer, slot: BodyLease, server_timing: String) -> Self {
        let charged = Arc::new(ChargedAnswer { platform: platform.clone(), contents: Some(answer) });
        Self { platform, charged, slot, server_timing }
    }

    /// Returns how long each phase of the query took, as the value of a `Server-Timing` header.
    pub fn get_server_timing(&self) -> &str {
        &self.server_timing
    }

    /// Returns the answer.
    pub fn get_answer(&self) -> &Answer {
        (*self.charged).as_ref()
    }

    /// Returns whether the window has just ended, and a `not_sealed` robot is about to seal its closing watermark.
    pub fn is_watermark_imminent(&self) -> bool {
        let (answer, now) = (self.get_answer(), self.platform.clock.get_wall_time());
        let window_end = answer.get_header().selection.to;
        now.saturating_sub(window_end) < MAX_WATERMARK_DELAY_NS
            && answer.get_robots().iter().any(|robot| robot.has_pending_watermark(window_end))
    }

    /// Starts streaming what `encode` produces from the answer.
    pub fn into_body(self, encode: impl FnOnce(Platform, Arc<ChargedAnswer>) -> Body) -> Body {
        let source = encode(self.platform, self.charged);
        start_body(source, self.slot)
    }

    /// Starts streaming the document of an explanation or a search.
    pub fn into_event_list(self, list: EventList) -> Body {
        let source = encode_event_list(self.platform, self.charged, list);
        start_body(source, self.slot)
    }
}

/// Encodes an answer as JSON on the query pool of `platform`.
pub fn encode_json<A>(platform: Platform, answer: Arc<A>, layout: JsonLayout) -> Body
where
    A: AsRef<Answer> + Send + Sync + 'static,
{
    let prefix = layout.encode_prefix((*answer).as_ref().get_summary());
    layout.enclose_events(prefix, encode_events(platform, answer, None, layout))
}

/// Encodes `list`, whose events are those of `answer`, as one JSON document.
pub fn encode_event_list<A>(platform: Platform, answer: Arc<A>, list: EventList) -> Body
where
    A: AsRef<Answer> + Send + Sync + 'static,
{
    let (layout, prefix) = (JsonLayout::Document, list.encode_prefix());
    layout.enclose_events(prefix, encode_events(platform, answer, Some(list.ids), layout))
}

/// Encodes the events of `chosen_ids`, or else the listed ones.
fn encode_events<A>(platform: Platform, answer: Arc<A>, chosen_ids: Option<Vec<EventId>>, layout: JsonLayout) -> Body
where
    A: AsRef<Answer> + Send + Sync + 'static,
{
    let chosen_ids = Arc::new(chosen_ids);
    let (splitter, split_ids) = (answer.clone(), chosen_ids.clone());
    let jobs = platform.run_blocking(WorkClass::Query, move || {
        let answer = (*splitter).as_ref();
        stream::iter(answer.split_events(
            split_ids.as_deref().unwrap_or(answer.get_event_ids()),
            EVENT_BYTES,
            JOB_BYTES,
        ))
    });
    let encode = move |positions: Range<usize>| {
        let (answer, chosen_ids) = (answer.clone(), chosen_ids.clone());
        platform.run_blocking(WorkClass::Query, move || {
            let answer = (*answer).as_ref();
            let ids = chosen_ids.as_deref().unwrap_or(answer.get_event_ids());
            let capacity = (positions.len() * 8 * EVENT_BYTES).min(JOB_BYTES / 2 * 3);
            let (mut writer, mut output) = (EventWriter::new(answer), Vec::with_capacity(capacity));
            writer.marks_context = chosen_ids.is_none();
            for position in positions {
                output.extend_from_slice(if position == 0 { b"\n" } else { layout.get_separator() });
                writer.write(&answer.get_event_by_id(ids[position]), &mut output).map_err(io::Error::other)?;
            }
            Ok(cbb_spill::retain_bytes(output.into()))
        })
    };
    stream::once(jobs).flatten().map(encode).buffered(MAX_CONCURRENT_JOBS).boxed()
}
