//! The rows of a scan, as the messages of an Arrow IPC stream.
//!
//! Replicas encode record batches independently, and the coordinator concatenates them after the schema. So a
//! selected field is JSON text here, and the reader chooses its type.

use std::collections::BTreeSet;
use std::io::Read;
use std::sync::Arc;

use arrow_array::builder::{LargeBinaryBuilder, LargeStringBuilder};
use arrow_array::{ArrayRef, Int64Array, ListArray, RecordBatch, StringArray, StructArray};
use arrow_buffer::OffsetBuffer;
use arrow_ipc::reader::StreamReader;
use arrow_ipc::writer::StreamWriter;
use arrow_schema::{ArrowError, Field};
use cbb_evidence::{Answer, Event};
use cbb_format::ChainId;
use serde::{Deserialize, Serialize};

use crate::table::{build_flags, build_hashes, build_integers, build_pose_part, build_texts, build_times};
use crate::{FieldPath, FieldValues};

/// Ends an IPC stream. The coverage follows it.
pub const END_OF_BATCHES: [u8; 8] = [0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0];
/// Precedes the name of a standard column if a selected field has that name.
const RENAMING_PREFIX: &str = "event_";

/// The columns of a scan beside the standard ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScanColumns {
    /// The selected fields, which are the last columns.
    pub paths: Vec<FieldPath>,
    /// Whether there is a column `payload`.
    pub has_payload: bool,
    /// Whether the rows are those of a table. They have `chain` in place of `site`, and their citations describe the targets.
    pub is_table: bool,
    /// The retained types whose values in force are columns.
    pub retained_types: Vec<String>,
}

impl ScanColumns {
    /// Returns the columns of a table that selects `paths`, which must be valid.
    pub fn for_table<'a>(paths: impl Iterator<Item = &'a str>, retained_types: &[String]) -> Self {
        let (paths, retained_types) = (paths.filter_map(FieldPath::parse).collect(), retained_types.to_vec());
        Self { paths, has_payload: false, is_table: true, retained_types }
    }

    /// Returns a name that two columns of a table have, or a column and a directory. SQL engines ignore case.
    pub fn find_repeated_name(&self) -> Option<String> {
        let batch = ScanBatch::new(self).build_batch(None, |_| None);
        let mut names = BTreeSet::from(["site".to_owned(), "date".to_owned()]);
        batch
            .schema_ref()
            .fields()
            .iter()
            .map(|field| field.name())
            .find(|name| !names.insert(name.to_lowercase()))
            .cloned()
    }

    /// Decodes one result of [`ScanBatch::encode_batch`].
    pub fn decode_batch(&self, message: &[u8]) -> Result<RecordBatch, ArrowError> {
        let [schema, _] = self.encode_empty_stream();
        let batch = StreamReader::try_new(schema.as_slice().chain(message), None)?.next();
        batch.unwrap_or_else(|| Err(ArrowError::IpcError("the message has no record batch".into())))
    }

    /// Returns the message that starts the stream, and that of a batch without rows.
    pub fn encode_empty_stream(&self) -> [Vec<u8>; 2] {
        ScanBatch::new(self).encode_messages(None, |_| None)
    }
}

/// Collects the rows of one record batch.
pub struct ScanBatch<'a> {
    columns: &'a ScanColumns,
    events: Vec<Event<'a>>,
    sites: Vec<&'a str>,
    payloads: LargeBinaryBuilder,
    /// One for each of [`ScanColumns::retained_types`], and then for each of [`ScanColumns::paths`].
    texts: Vec<LargeStringBuilder>,
}

impl<'a> ScanBatch<'a> {
    /// Creates a batch without rows.
    pub fn new(columns: &'a ScanColumns) -> Self {
        let texts =
            (0..columns.retained_types.len() + columns.paths.len()).map(|_| LargeStringBuilder::new()).collect();
        Self { columns, events: Vec::new(), sites: Vec::new(), payloads: LargeBinaryBuilder::new(), texts }
    }

    /// Adds a row. `values` has one element for each of [`ScanColumns::retained_types`], and then for each of [`ScanColumns::paths`].
    pub fn add_event(&mut self, event: Event<'a>, site: &'a str, payload: Option<&[u8]>, values: FieldValues<'_>) {
        self.events.push(event);
        self.sites.push(site);
        if self.columns.has_payload {
            self.payloads.append_option(payload);
        }
        self.texts.iter_mut().zip(values).for_each(|(column, value)| column.append_option(value));
    }

    /// Returns the message of the batch, or no bytes if it has no rows.
    /// `answer` has the events, and `find_robot` names the robot of a cited chain.
    pub fn encode_batch<'r>(self, answer: &Answer, find_robot: impl Fn(&ChainId) -> Option<&'r str>) -> Vec<u8> {
        if self.events.is_empty() {
            return Vec::new();
        }
        let [_, batch] = self.encode_messages(Some(answer), find_robot);
        batch
    }

    fn encode_messages<'r>(
        self,
        answer: Option<&Answer>,
        find_robot: impl Fn(&ChainId) -> Option<&'r str>,
    ) -> [Vec<u8>; 2] {
        let batch = self.build_batch(answer, find_robot);
        let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref()).expect("writing to a Vec cannot fail");
        let schema = std::mem::replace(writer.get_mut(), Vec::with_capacity(batch.get_array_memory_size()));
        writer.write(&batch).expect("writing to a Vec cannot fail");
        [schema, std::mem::take(writer.get_mut())]
    }

    fn build_batch<'r>(
        mut self,
        answer: Option<&Answer>,
        find_robot: impl Fn(&ChainId) -> Option<&'r str>,
    ) -> RecordBatch {
        let is_table = self.columns.is_table;
        let events = &self.events[..];
        let mut standard_columns = vec![
            ("site", build_texts(self.sites.iter().copied().map(Some)), false),
            ("robot", build_texts(events.iter().map(|event| Some(event.robot()))), false),
            ("sequence", build_integers(events.iter().map(Event::sequence)), false),
            ("hash", build_hashes(events.iter().map(|event| event.hash().0)), false),
            ("type", build_texts(events.iter().map(|event| Some(event.event_type()))), false),
            ("zone", build_texts(events.iter().map(Event::zone)), true),
            ("earliest", build_times(events, |event| event.interval().earliest), false),
            ("latest", build_times(events, |event| event.interval().latest), false),
            ("time_basis", build_texts(events.iter().map(|event| Some(event.time_basis().as_str()))), false),
            ("wall_time", build_times(events, Event::wall_time), false),
            ("saved", build_flags(events, Event::is_saved), false),
            ("forked", build_flags(events, Event::is_forked), false),
            ("unsealed", build_flags(events, Event::is_unsealed), false),
            ("after_revocation", build_flags(events, Event::is_after_revocation), false),
            ("urgent", build_flags(events, Event::is_urgent), false),
            ("redacted", build_flags(events, Event::is_redacted), false),
            ("source", build_texts(events.iter().map(Event::source)), true),
            ("x", build_pose_part(events, |(x, _, _)| x), true),
            ("y", build_pose_part(events, |(_, y, _)| y), true),
            ("heading", build_pose_part(events, |(_, _, heading)| heading), true),
            ("citations", build_citations(events, answer, find_robot, is_table), false),
        ];
        if is_table {
            standard_columns.remove(0);
            let chains = StringArray::from_iter_values(events.iter().map(|event| event.chain().to_string()));
            standard_columns.insert(1, ("chain", Arc::new(chains), false));
            standard_columns.push(("retained", build_flags(events, |event| event.header().flags.retained), false));
        }
        if self.columns.has_payload {
            standard_columns.push(("payload", Arc::new(self.payloads.finish()), true));
        }
        let path_names = self.columns.paths.iter().map(FieldPath::to_string);
        let field_names = Vec::from_iter(self.columns.retained_types.iter().cloned().chain(path_names));
        let standard_columns = standard_columns.into_iter().map(|(name, column, is_nullable)| {
            let mut name = name.to_owned();
            while !is_table && field_names.contains(&name) {
                name.insert_str(0, RENAMING_PREFIX);
            }
            (name, column, is_nullable)
        });
        let fields = self.texts.iter_mut().map(|column| Arc::new(column.finish()) as ArrayRef);
        let fields = field_names.iter().zip(fields).map(|(name, column)| (name.clone(), column, true));
        RecordBatch::try_from_iter_with_nullable(standard_columns.chain(fields))
            .expect("each column has one row per event")
    }
}

fn build_citations<'r>(
    events: &[Event<'_>],
    answer: Option<&Answer>,
    find_robot: impl Fn(&ChainId) -> Option<&'r str>,
    has_targets: bool,
) -> ArrayRef {
    let tokens = Vec::from_iter(events.iter().flat_map(Event::citations).map(|citation| citation.token));
    let mut columns = vec![
        ("robot", build_texts(tokens.iter().map(|token| find_robot(&token.chain))), true),
        ("sequence", build_integers(tokens.iter().map(|token| token.sequence)), false),
        ("hash", build_hashes(tokens.iter().map(|token| token.hash.0)), false),
    ];
    if has_targets {
        let citations =
            Vec::from_iter(events.iter().flat_map(|event| event.citations().map(move |citation| (event, citation))));
        let delays = Vec::from_iter(citations.iter().map(|(event, citation)| event.compute_delay(citation)));
        let targets = citations.iter().map(|(_, citation)| Some(answer?.get_event_by_id(citation.target?)));
        let types = targets.map(|target| Some(target.filter(|target| !target.is_hidden())?.event_type()));
        columns.extend([
            ("status", build_texts(citations.iter().map(|(_, citation)| Some(citation.status.as_str()))), false),
            ("type", build_texts(types), true),
            ("delay_min_ns", Arc::new(Int64Array::from_iter(delays.iter().map(|delay| Some((*delay)?.min_ns)))), true),
            ("delay_max_ns", Arc::new(Int64Array::from_iter(delays.iter().map(|delay| (*delay)?.max_ns))), true),
        ]);
    }
    let values = RecordBatch::try_from_iter_with_nullable(columns).expect("each column has one row per citation");
    let values: ArrayRef = Arc::new(StructArray::from(values));
    let offsets = OffsetBuffer::from_lengths(events.iter().map(|event| event.citations().len()));
    Arc::new(ListArray::new(Field::new_list_field(values.data_type().clone(), false).into(), offsets, values, None))
}
