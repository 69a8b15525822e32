//! An answer without payloads, as columns that a browser uses without parsing them.
//! `docs/api.md` specifies the layout.

use std::collections::BTreeMap;

use bytes::Bytes;
use cbb_convert::detect_image_format;
use cbb_evidence::{Answer, AnswerSummary, Event, EventId, EvidenceError, SchemaIndex, TimeBasis, format_time};
use cbb_format::{ChainId, ChannelSchema};
use cbb_spill::SpillVec;
use indexmap::IndexSet;
use serde::Serialize;

use crate::compression::apply_byte_delta;
use crate::graph::{EdgeKind, EntryTable, Graph};
use crate::key_events::suggest_key_events;
use crate::tracks::group_by_track;

/// The alignment of each column, which is that of the widest element.
const ALIGNMENT: usize = 8;
/// The `edge_cause` of a citation whose target the timeline does not have.
const NO_EVENT: u32 = u32::MAX;
/// The `schema` of an event whose schema is unknown.
const NO_SCHEMA: u32 = u32::MAX;
/// A bound on the payloads that are decompressed to find the types of images.
const MAX_PROBED_TYPE_COUNT: usize = 256;
/// Less than a nanosecond, so that `time` still increases along every edge.
const TIME_STEP_MS: f64 = 1.0 / (1 << 20) as f64;
/// Less than a microsecond.
const WALL_TIME_STEP_MS: f64 = 1.0 / (1 << 10) as f64;

#[derive(Serialize)]
struct Header<'a> {
    summary: &'a AnswerSummary,
    /// The messages of the summary's warnings.
    caveats: Vec<&'a str>,
    /// The instant from which the `time` column counts.
    origin: String,
    types: IndexSet<&'a str>,
    /// The types whose first payload is an image file, or is deferred.
    sensor_types: Vec<&'a str>,
    time_bases: Vec<TimeBasis>,
    #[serde(rename = "lanes")]
    tracks: Vec<Track<'a>>,
    key_events: Vec<u32>,
    #[serde(flatten)]
    schemas: Schemas<'a>,
    /// Whether [`apply_byte_delta`] was applied to the columns.
    byte_delta: bool,
    /// The name and byte length of each column, in their order.
    columns: Vec<(&'static str, usize)>,
}

#[derive(Serialize)]
struct Track<'a> {
    robot: &'a str,
    chain: ChainId,
    observed_subject: Option<&'a str>,
    /// For a branch of a fork: its index, and the number of loaded branches.
    fork_branch: Option<[usize; 2]>,
    event_count: usize,
}

#[derive(Default, Serialize)]
struct Schemas<'a> {
    /// The distinct payloads of the schema entries.
    schemas: IndexSet<String>,
    schema_entries: Vec<SchemaEntry<'a>>,
    /// The index into `schemas` of each schema entry.
    #[serde(skip)]
    indexes: BTreeMap<EventId, u32>,
}

#[derive(Serialize)]
struct SchemaEntry<'a> {
    chain: ChainId,
    sequence: u64,
    #[serde(rename = "type")]
    event_type: &'a str,
    /// An index into `schemas`.
    schema: usize,
}

/// Little-endian values.
#[derive(Default)]
struct Columns {
    time: SpillVec<u8>,
    earliest_offset: SpillVec<u8>,
    latest_offset: SpillVec<u8>,
    wall_time: SpillVec<u8>,
    sequence: SpillVec<u8>,
    hash_prefix: SpillVec<u8>,
    type_index: SpillVec<u8>,
    flags: SpillVec<u8>,
    pose_event: SpillVec<u8>,
    pose: SpillVec<u8>,
    edge_cause: SpillVec<u8>,
    edge_effect: SpillVec<u8>,
    edge_kind: SpillVec<u8>,
    time_basis: SpillVec<u8>,
    schema: SpillVec<u8>,
}

fn subtract_to_ms(time: i64, origin: i64) -> f64 {
    time.saturating_sub(origin) as f64 / 1e6
}

/// Rounds to a power of two, which clears the low bits. They would be half of the compressed timeline.
fn round_ms(time_ms: f64, step_ms: f64) -> f64 {
    (time_ms / step_ms).round_ties_even() * step_ms
}

impl Columns {
    fn push_event(&mut self, event: &Event<'_>, type_index: usize, time: i64, (origin, site): (i64, &str)) {
        let (header, interval) = (event.header(), event.interval());
        // The pose of an event that is cited from another site belongs to that site's map.
        let list_sites = || event.robot_record().iter_sites(interval);
        let is_on_map = || list_sites().next().is_none() || list_sites().any(|name| name == site);
        if let Some(pose) = header.pose.filter(|_| is_on_map()) {
            self.pose_event.extend_from_slice(&(self.flags.len() as u32).to_le_bytes());
            self.pose.extend_from_slice(<[f64; 3]>::from(pose.to_metres()).map(f64::to_le_bytes).as_flattened());
        }
        let encode_offset = |other: i64| (subtract_to_ms(other, time) as f32).to_le_bytes();
        self.time.extend_from_slice(&round_ms(subtract_to_ms(time, origin), TIME_STEP_MS).to_le_bytes());
        self.earliest_offset.extend_from_slice(&encode_offset(interval.earliest));
        self.latest_offset.extend_from_slice(&encode_offset(interval.latest));
        self.wall_time
            .extend_from_slice(&round_ms(subtract_to_ms(header.wall_time, origin), WALL_TIME_STEP_MS).to_le_bytes());
        self.sequence.extend_from_slice(&header.sequence.to_le_bytes());
        self.hash_prefix.extend(event.hash().0.into_iter().take(4).rev());
        self.type_index.extend_from_slice(&(type_index as u32).to_le_bytes());
        let flags = [
            header.flags.urgent,
            event.is_context(),
            header.flags.observed,
            event.is_unsealed(),
            event.is_after_revocation(),
            !event.is_saved(),
            event.is_forked(),
        ];
        self.flags.push(flags.iter().rev().fold(0, |bits, &is_set| bits << 1 | u8::from(is_set)));
    }

    fn push_edge(&mut self, cause: u32, effect: u32, kind: EdgeKind) {
        self.edge_cause.extend_from_slice(&cause.to_le_bytes());
        self.edge_effect.extend_from_slice(&effect.to_le_bytes());
        self.edge_kind.push(kind as u8);
    }

    /// Returns each column's name, the width of its elements in bytes, and its bytes.
    fn into_named(self) -> [(&'static str, usize, SpillVec<u8>); 15] {
        [
            ("time", 8, self.time),
            ("earliest_offset", 4, self.earliest_offset),
            ("latest_offset", 4, self.latest_offset),
            ("wall_time", 8, self.wall_time),
            ("sequence", 8, self.sequence),
            ("hash_prefix", 4, self.hash_prefix),
            ("type_index", 4, self.type_index),
            ("flags", 1, self.flags),
            ("pose_event", 4, self.pose_event),
            ("pose", 8, self.pose),
            ("edge_cause", 4, self.edge_cause),
            ("edge_effect", 4, self.edge_effect),
            ("edge_kind", 1, self.edge_kind),
            ("time_basis", 1, self.time_basis),
            ("schema", 4, self.schema),
        ]
    }
}

/// Encodes the listed events of `answer`, track by track, and returns the consecutive parts of the response.
pub fn encode_timeline(answer: &Answer, is_byte_delta: bool) -> Result<Vec<Bytes>, EvidenceError> {
    let graph = Graph::new(answer);
    let (tracks, mut indexes) = (group_by_track(&graph), graph.create_table(NO_EVENT));
    (0..).zip(tracks.values().flatten()).for_each(|(index, &id)| indexes[id] = index);
    // The proof of a path has no window.
    let first_step = answer.events().next().filter(|_| !answer.get_header().path.is_empty());
    let origin = first_step.map_or(answer.get_summary().from, |event| graph.get_time(event.id()));

    let site = &answer.get_header().selection.site;
    let (mut columns, mut types, mut time_bases) = (Columns::default(), IndexSet::new(), Vec::new());
    let schemas = collect_schemas(&graph)?;
    let schema_index = (!schemas.indexes.is_empty()).then(|| SchemaIndex::new(answer));
    let (mut sensor_types, mut payloads) = (Vec::new(), answer.payload_reader());
    for ids in tracks.values() {
        if let Some(cause) = find_branch_point(&graph, &indexes, ids[0]) {
            columns.push_edge(cause, indexes[ids[0]], EdgeKind::Branch);
        }
        for &id in ids {
            let event = answer.get_event_by_id(id);
            let (type_index, is_new_type) = types.insert_full(event.event_type());
            if is_new_type
                && type_index < MAX_PROBED_TYPE_COUNT
                && (event.header().flags.deferred || payloads.read(&event)?.and_then(detect_image_format).is_some())
            {
                sensor_types.push(event.event_type());
            }
            columns.push_event(&event, type_index, graph.get_time(id), (origin, site));
            if let Some(schema_index) = &schema_index {
                let schema = schema_index.find_entry(answer, &event).and_then(|entry| schemas.indexes.get(&entry));
                columns.schema.extend_from_slice(&schema.unwrap_or(&NO_SCHEMA).to_le_bytes());
            }
            let basis = event.time_basis();
            time_bases.extend((!time_bases.contains(&basis)).then_some(basis));
            columns.time_basis.extend(time_bases.iter().position(|other| *other == basis).map(|index| index as u8));
            for edge in graph.get_edges(id).iter().filter(|edge| edge.kind != EdgeKind::Branch) {
                columns.push_edge(edge.cause.map_or(NO_EVENT, |cause| indexes[cause]), indexes[id], edge.kind);
            }
        }
    }
    let columns = columns.into_named();
    let tracks = tracks.iter().map(|(key, ids)| {
        let event = answer.get_event_by_id(ids[0]);
        let (robot, chain) = (event.robot(), event.chain());
        Track {
            robot,
            chain,
            observed_subject: key.observed_subject,
            fork_branch: event.fork_branch(),
            event_count: ids.len(),
        }
    });
    let header = Header {
        summary: answer.get_summary(),
        caveats: answer.get_summary().warnings.iter().map(|warning| &*warning.message).collect(),
        origin: format_time(origin),
        types,
        sensor_types,
        time_bases,
        tracks: tracks.collect(),
        key_events: suggest_key_events(&graph, None).1.iter().map(|event| indexes[event.id()]).collect(),
        schemas,
        byte_delta: is_byte_delta,
        columns: columns.iter().map(|(name, _, bytes)| (*name, bytes.len())).collect(),
    };

    let header = serde_json::to_vec(&header).expect("all keys are strings");
    let mut parts = vec![SpillVec::from_iter((header.len() as u32).to_le_bytes().into_iter().chain(header))];
    parts.extend(columns.map(|(_, width, bytes)| if is_byte_delta { apply_byte_delta(&bytes, width) } else { bytes }));
    let pad = |mut part: SpillVec<u8>| {
        let length = part.len().next_multiple_of(ALIGNMENT);
        part.resize(length, 0);
        part.into()
    };
    Ok(parts.into_iter().map(pad).collect())
}

/// Returns the last listed event before the branch of `id` left its parent. A fork usually starts
/// at system entries, which are not listed.
fn find_branch_point(graph: &Graph<'_>, indexes: &EntryTable<u32>, id: EventId) -> Option<u32> {
    let parent = graph.get_edges(EventId { index: 0, ..id }).iter().find(|edge| edge.kind == EdgeKind::Branch)?.cause?;
    (0..=parent.index).map(|index| indexes[EventId { index, ..parent }]).rfind(|&index| index != NO_EVENT)
}

fn collect_schemas<'a>(graph: &Graph<'a>) -> Result<Schemas<'a>, EvidenceError> {
    let (mut result, mut payloads) = (Schemas::default(), graph.answer.payload_reader());
    for event in graph.iter_events().filter(Event::is_retained) {
        if let Some(event_type) = event.event_type().strip_prefix(ChannelSchema::TYPE_PREFIX)
            && let Some(payload) = payloads.read(&event)?
        {
            let (schema, _) = result.schemas.insert_full(String::from_utf8_lossy(payload).into_owned());
            result.indexes.insert(event.id(), schema as u32);
            let (chain, sequence) = (event.chain(), event.sequence());
            result.schema_entries.push(SchemaEntry { chain, sequence, event_type, schema });
        }
    }
    Ok(result)
}
