//! Holds an answer until its response ends, and encodes it as JSON in parallel.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use cbb_evidence::{Answer, AnswerSummary, EventId, EventWriter};
use cbb_platform::{Platform, WorkClass};
use futures::{StreamExt, stream};
use tokio::sync::OwnedSemaphorePermit;

use crate::EventList;
use crate::engine::Engine;
use crate::memory::Reservation;
use crate::response::Body;
use crate::session::Session;

/// The most encoding jobs of one response that run or wait to be sent.
const MAX_CONCURRENT_JOBS: usize = 8;
/// About how much JSON one job produces.
const JOB_BYTES: usize = 2 << 20;
/// About how much JSON an event has beside its payload.
const EVENT_JSON_BYTES: usize = 512;

/// Returns the memory that the encoding jobs of `answer` hold at once, with ordinary payloads.
pub(crate) fn estimate_encoding_bytes(answer: &Answer) -> u64 {
    let output_bytes = ((answer.get_summary().event_count + answer.get_summary().context_count) * 2 * EVENT_JSON_BYTES)
        .min(2 * MAX_CONCURRENT_JOBS * JOB_BYTES);
    (output_bytes + answer.estimate_payload_cache_bytes()) as u64
}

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
    pub(crate) fn encode_prefix(self, summary: &AnswerSummary) -> String {
        let list = EventList::new(summary, "events", Vec::new());
        match self {
            Self::Document => list.encode_prefix(),
            Self::Lines => format!("{{\"summary\":{}}}", list.fields),
        }
    }

    pub(crate) fn get_separator(self) -> &'static [u8] {
        if self == Self::Document { b",\n" } else { b"\n" }
    }

    fn get_suffix(self) -> &'static [u8] {
        if self == Self::Document { b"\n]}\n" } else { b"\n" }
    }

    pub(crate) fn enclose_events(self, prefix: String, events: Body) -> Body {
        let suffix = Bytes::from_static(self.get_suffix());
        stream::iter([Ok(prefix.into())]).chain(events).chain(stream::iter([Ok(suffix)])).boxed()
    }
}

/// An answer, with the memory that it is charged for.
pub struct ChargedAnswer {
    platform: Platform,
    /// `None` only during the drop.
    contents: Option<(Answer, Arc<Reservation>)>,
}

impl AsRef<Answer> for ChargedAnswer {
    #[inline]
    fn as_ref(&self) -> &Answer {
        &self.contents.as_ref().expect("the answer has not been dropped").0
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
    pub(crate) engine: Arc<Engine>,
    pub(crate) charged: Arc<ChargedAnswer>,
    pub(crate) slot: OwnedSemaphorePermit,
    server_timing: String,
}

impl QueryResult {
    pub(crate) fn new(session: Session, answer: Answer, slot: OwnedSemaphorePermit) -> Self {
        let charged = Arc::new(ChargedAnswer {
            platform: session.engine.platform.clone(),
            contents: Some((answer, session.reservation)),
        });
        Self { engine: session.engine, charged, slot, server_timing: session.timer.format_server_timing() }
    }

    /// Returns a future that reserves memory for verifying this answer's bundle, until its output is
    /// dropped, or `None` if that exceeds the limit. Await it after this result's body has ended.
    pub fn reserve_verification_memory(
        &self,
        sources: &crate::BundleSources,
    ) -> Option<impl Future<Output = Result<impl Send + use<>, crate::QueryError>> + use<>> {
        // The verifier's own answer, and as much again for the bundle and the report's archive.
        let required_bytes = 2 * (self.charged.contents.as_ref()?.1.get_used_bytes() + sources.outlined_bytes);
        let reservation = Reservation::new(self.engine.responder.budget.clone());
        let reserve = async move { reservation.consume(required_bytes).await.map(|()| reservation) };
        (required_bytes <= self.engine.options.memory_bytes).then_some(reserve)
    }

    /// Returns how long each phase of the query took, as the value of a `Server-Timing` header.
    pub fn get_server_timing(&self) -> &str {
        &self.server_timing
    }

    /// Returns the answer.
    pub fn get_answer(&self) -> &Answer {
        (*self.charged).as_ref()
    }

    /// Returns the answer, which no body shares yet.
    pub(crate) fn get_answer_mut(&mut self) -> &mut Answer {
        let charged = Arc::get_mut(&mut self.charged).expect("only a body shares the answer");
        &mut charged.contents.as_mut().expect("the answer has not been dropped").0
    }

    /// Starts streaming what `encode` produces from the answer.
    pub fn into_body(self, encode: impl FnOnce(Platform, Arc<ChargedAnswer>) -> Body) -> Body {
        let source = encode(self.engine.platform.clone(), self.charged);
        self.engine.responder.start_body(source, self.slot)
    }

    /// Starts streaming the document of an explanation or a search.
    pub fn into_event_list(self, list: EventList) -> Body {
        let source = encode_event_list(self.engine.platform.clone(), self.charged, list);
        self.engine.responder.start_body(source, self.slot)
    }
}

/// Encodes an answer as JSON on the query pool of `platform`.
pub fn encode_json<A>(platform: Platform, answer: Arc<A>, layout: JsonLayout) -> Body
where
    A: AsRef<Answer> + Send + Sync + 'static,
{
    let prefix = layout.encode_prefix((*answer).as_ref().get_summary());
    let ids = (*answer).as_ref().get_event_ids().to_vec();
    layout.enclose_events(prefix, encode_events(platform, answer, ids, true, [b"\n", layout.get_separator()]))
}

/// Encodes `list`, whose events are those of `answer`, as one JSON document.
pub fn encode_event_list<A>(platform: Platform, answer: Arc<A>, list: EventList) -> Body
where
    A: AsRef<Answer> + Send + Sync + 'static,
{
    let (layout, prefix) = (JsonLayout::Document, list.encode_prefix());
    layout.enclose_events(prefix, encode_events(platform, answer, list.ids, false, [b"\n", layout.get_separator()]))
}

/// Encodes the events of `ids`. The first of `separators` precedes the first event, and the second each other.
pub(crate) fn encode_events<A>(
    platform: Platform,
    answer: Arc<A>,
    ids: Vec<EventId>,
    marks_context: bool,
    separators: [&'static [u8]; 2],
) -> Body
where
    A: AsRef<Answer> + Send + Sync + 'static,
{
    let (splitter, mut start) = (answer.clone(), 0);
    let jobs = std::iter::from_fn(move || {
        let (mut end, mut byte_count) = (start, 0);
        while end < ids.len() && byte_count < JOB_BYTES {
            let event = (*splitter).as_ref().get_event_by_id(ids[end]);
            byte_count += EVENT_JSON_BYTES + event.estimate_length() * 4 / 3;
            end += 1;
        }
        let first = std::mem::replace(&mut start, end);
        (first < end).then(|| (first, ids[first..end].to_vec(), byte_count))
    });
    let encode = move |(first, ids, byte_count): (usize, Vec<EventId>, usize)| {
        let answer = answer.clone();
        platform.run_blocking(WorkClass::Query, move || {
            let answer = (*answer).as_ref();
            let (mut writer, mut output) = (EventWriter::new(answer), Vec::with_capacity(byte_count + byte_count / 4));
            writer.marks_context = marks_context;
            for (position, id) in (first..).zip(ids) {
                output.extend_from_slice(separators[usize::from(position > 0)]);
                writer.write(&answer.get_event_by_id(id), &mut output).map_err(io::Error::other)?;
            }
            Ok(Bytes::from(output))
        })
    };
    stream::iter(jobs).map(encode).buffered(MAX_CONCURRENT_JOBS).boxed()
}
