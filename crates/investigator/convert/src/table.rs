//! Events as Arrow record batches, in the answer's causal order, with the names of the JSON fields.

use std::ops::Range;
use std::sync::Arc;

use arrow_array::builder::{LargeBinaryBuilder, ListBuilder, StringBuilder};
use arrow_array::{
    ArrayRef, BooleanArray, Float64Array, Int64Array, ListArray, RecordBatch, StringArray, StructArray,
    TimestampNanosecondArray, UInt64Array,
};
use arrow_buffer::OffsetBuffer;
use arrow_schema::Field;
use cbb_evidence::{Answer, Delay, Event, EvidenceError, Executor};

const BATCH_ROW_COUNT: usize = 8192;

type DelayBound = fn(Delay) -> Option<i64>;
/// The last columns. Each is a list with one element per citation.
pub(crate) const DELAY_COLUMNS: [(&str, DelayBound); 2] =
    [("delay_min_ns", |delay| Some(delay.min_ns)), ("delay_max_ns", |delay| delay.max_ns)];

/// Converts all listed events of `answer`. There is at least one batch, which carries the schema.
///
/// The answer should keep its payloads: otherwise each batch decompresses its segments again.
pub fn build_event_batches(answer: &Answer, executor: &impl Executor) -> Result<Vec<RecordBatch>, EvidenceError> {
    let starts = (0..answer.len().max(1)).step_by(BATCH_ROW_COUNT).collect();
    executor.try_map(starts, |start| build_event_batch(answer, start..answer.len().min(start + BATCH_ROW_COUNT)))
}

/// Converts the listed events at `positions`.
pub(crate) fn build_event_batch(answer: &Answer, positions: Range<usize>) -> Result<RecordBatch, EvidenceError> {
    let events: Vec<_> = positions.clone().map(|position| answer.get_event(position)).collect();
    let events = &events[..];
    let [subjects, payloads] = build_subjects_and_payloads(answer, events)?;
    let columns: [(&str, ArrayRef, bool); 27] = [
        ("position", build_integers(positions.map(|position| position as u64)), false),
        ("robot", build_texts(events.iter().map(|event| Some(event.robot()))), false),
        ("chain", build_hashes(events.iter().map(|event| event.chain().0)), false),
        ("boot", build_integers(events.iter().map(|event| event.boot().into())), false),
        ("sequence", build_integers(events.iter().map(Event::sequence)), false),
        ("hash", build_hashes(events.iter().map(|event| event.hash().0)), false),
        ("type", build_texts(events.iter().map(|event| Some(event.event_type()))), false),
        ("zone", build_texts(events.iter().map(Event::zone)), true),
        ("earliest", build_times(events, |event| event.interval().earliest), false),
        ("latest", build_times(events, |event| event.interval().latest), false),
        ("time_basis", build_texts(events.iter().map(|event| Some(event.time_basis().as_str()))), false),
        ("wall_time", build_times(events, |event| event.wall_time()), false),
        ("saved", build_flags(events, |event| event.is_saved()), false),
        ("context", build_flags(events, |event| event.is_context()), false),
        ("unsealed", build_flags(events, |event| event.is_unsealed()), false),
        ("after_revocation", build_flags(events, |event| event.is_after_revocation()), false),
        ("urgent", build_flags(events, |event| event.is_urgent()), false),
        ("retained", build_flags(events, |event| event.is_retained()), false),
        ("observed", build_flags(events, |event| event.header().flags.observed), false),
        ("redacted", build_flags(events, |event| event.is_redacted()), false),
        ("source", build_texts(events.iter().map(Event::source)), true),
        ("x", build_pose_part(events, |(x, _, _)| x), true),
        ("y", build_pose_part(events, |(_, y, _)| y), true),
        ("heading", build_pose_part(events, |(_, _, heading)| heading), true),
        ("subjects", subjects, false),
        ("citations", build_citations(events), false),
        ("payload", payloads, true),
    ];
    let columns = columns.into_iter().chain(build_delay_columns(events));
    Ok(RecordBatch::try_from_iter_with_nullable(columns).expect("each column has one row per event"))
}

fn build_delay_columns(events: &[Event<'_>]) -> [(&'static str, ArrayRef, bool); 2] {
    let delays = Vec::from_iter(
        events.iter().flat_map(|event| event.citations().map(|citation| event.compute_delay(&citation))),
    );
    let offsets = OffsetBuffer::from_lengths(events.iter().map(|event| event.citations().len()));
    DELAY_COLUMNS.map(|(name, get_bound)| {
        let bounds: ArrayRef = Arc::new(Int64Array::from_iter(delays.iter().map(|delay| delay.and_then(get_bound))));
        let field = Field::new_list_field(bounds.data_type().clone(), true);
        (name, Arc::new(ListArray::new(field.into(), offsets.clone(), bounds, None)) as ArrayRef, false)
    })
}

pub(crate) fn build_flags<'a>(events: &[Event<'a>], get_flag: fn(&Event<'a>) -> bool) -> ArrayRef {
    Arc::new(BooleanArray::from(Vec::from_iter(events.iter().map(get_flag))))
}

pub(crate) fn build_times<'a>(events: &[Event<'a>], get_time: fn(&Event<'a>) -> i64) -> ArrayRef {
    // pandas and NumPy read `i64::MIN` as a missing value.
    let times = events.iter().map(|event| get_time(event).max(i64::MIN + 1));
    Arc::new(TimestampNanosecondArray::from_iter_values(times).with_timezone("UTC"))
}

/// `get_part` selects one of x, y and the heading.
pub(crate) fn build_pose_part(events: &[Event<'_>], get_part: fn((f64, f64, f64)) -> f64) -> ArrayRef {
    Arc::new(Float64Array::from_iter(events.iter().map(|event| Some(get_part(event.pose()?.to_metres())))))
}

pub(crate) fn build_texts<'a>(texts: impl Iterator<Item = Option<&'a str>>) -> ArrayRef {
    Arc::new(texts.collect::<StringArray>())
}

pub(crate) fn build_integers(values: impl Iterator<Item = u64>) -> ArrayRef {
    Arc::new(UInt64Array::from_iter_values(values))
}

pub(crate) fn build_hashes(hashes: impl ExactSizeIterator<Item = [u8; 32]>) -> ArrayRef {
    const HEX_LENGTH: usize = 64;
    let offsets = OffsetBuffer::from_lengths(std::iter::repeat_n(HEX_LENGTH, hashes.len()));
    let mut text = Vec::with_capacity(hashes.len() * HEX_LENGTH);
    hashes.for_each(|hash| hex_simd::encode_append(hash, &mut text, hex_simd::AsciiCase::Lower));
    Arc::new(StringArray::new(offsets, text.into(), None))
}

fn build_citations(events: &[Event<'_>]) -> ArrayRef {
    let citations: Vec<_> = events.iter().flat_map(Event::citations).collect();
    let columns = [
        ("robot", build_texts(citations.iter().map(|citation| citation.robot)), true),
        ("sequence", build_integers(citations.iter().map(|citation| citation.token.sequence)), false),
        ("hash", build_hashes(citations.iter().map(|citation| citation.token.hash.0)), false),
        ("status", build_texts(citations.iter().map(|citation| Some(citation.status.as_str()))), false),
    ];
    let values = RecordBatch::try_from_iter_with_nullable(columns).expect("each column has one row per citation");
    let values: ArrayRef = Arc::new(StructArray::from(values));
    let offsets = OffsetBuffer::from_lengths(events.iter().map(|event| event.citations().len()));
    Arc::new(ListArray::new(Field::new_list_field(values.data_type().clone(), false).into(), offsets, values, None))
}

/// The payloads' offsets have 64 bits, because one batch of large payloads can exceed 2 GiB.
fn build_subjects_and_payloads<'a>(answer: &'a Answer, events: &[Event<'a>]) -> Result<[ArrayRef; 2], EvidenceError> {
    let mut subjects = ListBuilder::new(StringBuilder::new());
    let mut payloads = LargeBinaryBuilder::with_capacity(events.len(), events.iter().map(Event::estimate_length).sum());
    let mut reader = answer.payload_reader();
    for event in events {
        subjects.append_value(event.subjects().map(Some));
        payloads.append_option(reader.read(event)?);
    }
    Ok([Arc::new(subjects.finish()), Arc::new(payloads.finish())])
}
