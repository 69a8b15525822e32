//! Encodes an answer in parallel, as JSON or as a bundle.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use cbb_evidence::{
    Answer, AnswerSummary, BundleWriter, EventId, EventWriter, ExportInfo, Section, encode_proofs_section,
    encode_registry_section, encode_robot_section,
};
use cbb_platform::{Platform, WorkClass};
use cbb_tlog::LogProofs;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::OwnedSemaphorePermit;

use crate::EventList;
use crate::engine::Engine;
use crate::memory::Reservation;
use crate::response::Body;
use crate::session::Session;

/// The most encoding jobs of one response that run or wait to be sent.
const MAX_CONCURRENT_JOBS: usize = 8;
/// The same for the sections of a bundle, which cost more CPU per byte.
const MAX_CONCURRENT_SECTIONS: usize = 16;
/// About how much JSON one job produces.
const JOB_BYTES: usize = 2 << 20;
/// About how much JSON an event has beside its payload.
const EVENT_JSON_BYTES: usize = 512;

/// Returns the memory that the encoding jobs of `answer` hold at once, with ordinary payloads.
pub(crate) fn estimate_encoding_bytes(answer: &Answer) -> u64 {
    let output_bytes = (answer.len() * 2 * EVENT_JSON_BYTES).min(2 * MAX_CONCURRENT_JOBS * JOB_BYTES);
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
    contents: Option<(Answer, Reservation)>,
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
    engine: Arc<Engine>,
    charged: Arc<ChargedAnswer>,
    slot: OwnedSemaphorePermit,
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
    ) -> Option<impl Future<Output = Result<impl Send + use<>, crate::QueryError>> + use<>> {
        // The verifier's own answer, and as much again for the bundle and the report's archive.
        let required_bytes = 2 * self.charged.contents.as_ref()?.1.get_used_bytes();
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

    /// Applies [`Answer::withhold_context_payloads`].
    pub fn withhold_context_payloads(&mut self, is_withheld: impl Fn(&cbb_evidence::Event<'_>) -> bool) {
        let contents = Arc::get_mut(&mut self.charged).and_then(|charged| charged.contents.as_mut());
        contents.expect("only a body shares the answer").0.withhold_context_payloads(is_withheld);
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

    /// Starts streaming the answer's bundle, signed with the recorder's key.
    pub fn into_bundle(self, export: ExportInfo, log_proofs: LogProofs) -> Body {
        let key = self.engine.control.get_state().transparency.settings.derive_recorder_key();
        let platform = self.engine.platform.clone();
        let (charged, export) = (self.charged, Arc::new(export));
        let registry_source = charged.clone();
        // These two come last in the file, but can take as long as any robot's section.
        let last_sections = [
            platform
                .run_blocking(WorkClass::Query, move || encode_registry_section((*registry_source).as_ref()))
                .boxed(),
            platform.run_blocking(WorkClass::Query, move || encode_proofs_section(&log_proofs)).boxed(),
        ];
        let sections = encode_robot_sections(platform.clone(), charged.clone(), export.clone())
            .chain(stream::iter(last_sections).then(|section| section.map(Ok)))
            .boxed();
        let finish = move |writer: BundleWriter| {
            let job = move || writer.finish((*charged).as_ref(), Arc::unwrap_or_clone(export), &key);
            platform.run_blocking(WorkClass::Query, job)
        };
        let writer = BundleWriter::new();
        let preamble = stream::iter([Ok(writer.start())]);
        let rest = stream::try_unfold(Some((writer, sections, finish)), |state| async move {
            let Some((mut writer, mut sections, finish)) = state else {
                return Ok(None);
            };
            Ok(Some(match sections.try_next().await? {
                Some(section) => (writer.add(section), Some((writer, sections, finish))),
                None => (finish(writer).await, None),
            }))
        });
        self.engine.responder.start_body(preamble.chain(rest), self.slot)
    }
}

/// Encodes the largest robots first, and yields each section as soon as it is ready.
fn encode_robot_sections(
    platform: Platform,
    charged: Arc<ChargedAnswer>,
    export: Arc<ExportInfo>,
) -> stream::BoxStream<'static, io::Result<Section>> {
    let robots = (*charged).as_ref().get_robots();
    let mut indexes: Vec<usize> = (0..robots.len()).filter(|&index| robots[index].get_entry_count() > 0).collect();
    indexes.sort_by_key(|&index| std::cmp::Reverse(robots[index].get_entry_count()));
    let encode = move |index| {
        let (charged, export) = (charged.clone(), export.clone());
        platform
            .run_blocking(WorkClass::Query, move || encode_robot_section((*charged).as_ref(), index, &export.redaction))
    };
    let sections = stream::iter(indexes).map(encode).buffer_unordered(MAX_CONCURRENT_SECTIONS);
    sections.filter_map(async |section| section.map_err(io::Error::other).transpose()).boxed()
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
