//! Finds in a replica's store the schemas and the retained values that are in force at some entries.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_convert::PayloadFormat;
use cbb_format::{
    ChannelSchema, DecodedSegment, FormatError, NameHash, Segment, SequenceRange, SequenceSet, StoredRecord, StreamKey,
    Summary, system,
};
use cbb_platform::WorkClass;

use crate::EventFilter;
use crate::replica::schema_cache::{BlockEntries, MAX_CACHED_BLOCKS, StateEntry};
use crate::replica::service::Service;
use crate::rpc::service_error::ServiceError;

/// After an entry of these types, a retained value is unknown until it is confirmed.
const LOSS_TYPES: [&str; 2] = [system::OVERFLOW, system::RECOVERY];

/// The entries that decide the value of one retained type, each list in ascending order.
struct RetainedHistory {
    values: Vec<StateEntry>,
    confirmations: Vec<StateEntry>,
}

fn find_last_entry(entries: &[StateEntry], sequence: u64) -> Option<&StateEntry> {
    entries[..entries.partition_point(|entry| entry.sequence <= sequence)].last()
}

/// The formats of some event types, and the values of some retained types, along one chain.
#[derive(Default)]
pub(crate) struct SchemaHistory {
    /// By event type: its schema entries, in ascending order.
    formats: BTreeMap<String, Vec<StateEntry>>,
    retained: Vec<RetainedHistory>,
    losses: Vec<StateEntry>,
    default_format: PayloadFormat,
    /// The stored entries. A missing one can have replaced a schema.
    held: SequenceSet,
}

impl SchemaHistory {
    /// Returns a history by which no payload can be decoded.
    pub(crate) fn create_unknown() -> Self {
        Self { default_format: PayloadFormat::Unknown, ..Self::default() }
    }

    /// Returns the format by the last stored schema before `sequence`, whatever is missing since, and that schema's sequence.
    pub(crate) fn find_last_format(&self, event_type: &str, sequence: u64) -> (&PayloadFormat, Option<u64>) {
        let versions = self.formats.get(event_type).map_or(&[][..], Vec::as_slice);
        find_last_entry(versions, sequence)
            .map_or((&self.default_format, None), |entry| (&entry.format, Some(entry.sequence)))
    }

    /// Counts `sequences` as no hole, because no upload will fill them.
    pub(crate) fn ignore_holes(&mut self, sequences: &SequenceSet) {
        sequences.get_ranges().iter().for_each(|range| self.held.insert(*range));
    }

    /// Returns the format of the payload of the entry at `sequence`, which has `event_type`.
    pub(crate) fn get_format(&self, event_type: &str, sequence: u64) -> &PayloadFormat {
        match self.find_last_format(event_type, sequence) {
            // JSON describes itself, so a replaced schema cannot give a wrong value.
            (PayloadFormat::Ros(_), Some(first)) if self.has_hole(first, sequence) => &PayloadFormat::Unknown,
            (format, _) => format,
        }
    }

    /// Returns whether an entry from `first` up to the one before `end` is missing.
    pub(crate) fn has_hole(&self, first: u64, end: u64) -> bool {
        first < end && !self.held.covers(SequenceRange::new(first, end - 1))
    }

    /// Returns the value at `sequence` of the retained type at `index`, and whether a missing entry can change that.
    /// A loss ends a value as in `cbb_evidence`'s `find_unconfirmed_entries`.
    pub(crate) fn get_retained_value(&self, index: usize, sequence: u64) -> (Option<&str>, bool) {
        let Some(RetainedHistory { values, confirmations }) = self.retained.get(index) else { return (None, true) };
        let entry = find_last_entry(values, sequence);
        let has_hole = self.has_hole(entry.map_or(0, |entry| entry.sequence), sequence);
        let is_in_force = |entry: &&StateEntry| {
            let confirmation = find_last_entry(confirmations, sequence).filter(|other| other.source == entry.source);
            let known_at = confirmation.map_or(0, |other| other.sequence).max(entry.sequence);
            !has_hole && find_last_entry(&self.losses, sequence).is_none_or(|loss| loss.sequence <= known_at)
        };
        (entry.filter(is_in_force).and_then(|entry| entry.value.as_deref()), has_hole)
    }
}

fn list_event_types(records: &[StoredRecord]) -> Result<BTreeSet<String>, FormatError> {
    let (mut types, mut decoded) = (BTreeSet::new(), DecodedSegment::default());
    for record in records {
        decoded.decode_headers(&Segment::parse(record.segment.clone())?)?;
        types.extend(
            BTreeSet::from_iter(decoded.iter_entries().map(|entry| entry.event_type)).into_iter().map(str::to_owned),
        );
    }
    Ok(types)
}

fn decode_state_entries(records: &[StoredRecord], event_type: &str) -> Result<BlockEntries, FormatError> {
    let (mut entries, mut decoded, hash) = (None, DecodedSegment::default(), NameHash::new(event_type));
    for record in records.iter().filter(|record| !record.is_tombstone() && record.get_summary().types.contains(&hash)) {
        decoded.decode_unverified(&Segment::parse(record.segment.clone())?)?;
        for entry in decoded.iter_entries().filter(|entry| entry.event_type == event_type) {
            let is_state = entry.header.flags.retained || LOSS_TYPES.contains(&event_type);
            let create_entry =
                || StateEntry::new(event_type, entry.header.sequence, entry.source, entry.payload.get_bytes());
            entries.get_or_insert_with(Vec::new).extend(is_state.then(create_entry));
        }
    }
    Ok(entries.map(Arc::from))
}

impl Service {
    /// Returns the formats of the entries of `records`, which are of `stream`, if `filter` needs those.
    pub(crate) async fn load_record_schemas(
        &self,
        filter: &EventFilter,
        stream: StreamKey,
        records: &[StoredRecord],
    ) -> Result<SchemaHistory, ServiceError> {
        if !filter.reads_fields() {
            return Ok(SchemaHistory::default());
        }
        let sequences = records.iter().map(|record| record.get_summary().range.sequences).collect();
        let mut types = BTreeSet::from_iter(filter.types.iter().cloned());
        if types.is_empty() {
            let (mut hashes, mut first_records) = (BTreeSet::<NameHash>::new(), Vec::new());
            for record in records.iter().filter(|record| !record.is_tombstone()) {
                let hash_count = hashes.len();
                hashes.extend(&record.get_summary().types);
                first_records.extend((hashes.len() > hash_count).then(|| record.clone()));
            }
            types = self.platform.run_blocking(WorkClass::Query, move || list_event_types(&first_records)).await?;
        }
        self.load_schemas(stream, &sequences, types, &[]).await
    }

    /// Returns the formats of those of the entries at `sequences` of the chain of `stream` that have one of `types`,
    /// and the values of `retained_types` at all of them.
    pub(crate) async fn load_schemas(
        &self,
        stream: StreamKey,
        sequences: &SequenceSet,
        types: BTreeSet<String>,
        retained_types: &[String],
    ) -> Result<SchemaHistory, ServiceError> {
        let Some((first, last)) = sequences.get_ranges().first().zip(sequences.get_ranges().last()) else {
            return Ok(SchemaHistory::default());
        };
        let mut statuses = self.store.list_streams(stream.robot);
        statuses.retain(|status| status.key.chain == stream.chain);
        let held = statuses.iter().flat_map(|status| &status.ranges).map(|range| range.sequences).collect();
        let (mut history, is_forked) =
            (SchemaHistory { held, ..Default::default() }, statuses.iter().any(|status| status.is_forked));
        // The last schema before the entries can be on another branch of a fork.
        let span = SequenceRange::new(if is_forked { 0 } else { first.first }, last.last);
        let streams = &Vec::from_iter(statuses.iter().map(|status| status.key));
        let has_conflict =
            |entries: &[StateEntry]| is_forked && entries.iter().any(|entry| entry.digest != entries[0].digest);
        for event_type in types {
            let mut versions =
                self.find_state_entries(streams, span, &ChannelSchema::get_entry_type(&event_type)).await?;
            if has_conflict(&versions) && versions.iter().any(|entry| !matches!(entry.format, PayloadFormat::Json)) {
                versions.iter_mut().for_each(|entry| entry.format = PayloadFormat::Unknown);
            }
            history.formats.extend((!versions.is_empty()).then_some((event_type, versions)));
        }
        for event_type in retained_types {
            let mut values = self.find_state_entries(streams, span, event_type).await?;
            if has_conflict(&values) {
                values.clear();
            }
            let confirmation_type = format!("{}{event_type}", system::CONFIRMATION_PREFIX);
            let confirmations = self.find_state_entries(streams, span, &confirmation_type).await?;
            history.retained.push(RetainedHistory { values, confirmations });
        }
        for event_type in LOSS_TYPES.into_iter().filter(|_| !retained_types.is_empty()) {
            history.losses.extend(self.find_state_entries(streams, span, event_type).await?);
        }
        history.losses.sort_by_key(|entry| entry.sequence);
        Ok(history)
    }

    /// Returns the entries of `event_type` within `span` of `streams`, and at least the last one before, in ascending order.
    async fn find_state_entries(
        &self,
        streams: &[StreamKey],
        span: SequenceRange,
        event_type: &str,
    ) -> Result<Vec<StateEntry>, ServiceError> {
        let (hash, mut entries) = (NameHash::new(event_type), Vec::new());
        let has_type = move |summary: &Summary| summary.types.contains(&hash);
        for stream in streams {
            // Blocks are visited from the last one, until one has an entry from before `span`.
            let mut rest = Some(SequenceRange::new(0, span.last));
            while let Some(range) = rest
                && let Some(block) = self.store.find_last_block(stream, range, has_type).await?
            {
                let (found, start) = (self.read_state_entries(&block, event_type).await?, block.range.sequences.first);
                let found = found.unwrap_or_else(|| [StateEntry::new(event_type, start, "", None)].into());
                let is_sufficient = found.iter().any(|entry| entry.sequence < span.first);
                rest = start.checked_sub(1).filter(|_| !is_sufficient).map(|end| SequenceRange::new(0, end));
                entries.extend_from_slice(&found);
            }
        }
        entries.sort_by_key(|entry| entry.sequence);
        Ok(entries)
    }

    async fn read_state_entries(&self, block: &Summary, event_type: &str) -> Result<BlockEntries, ServiceError> {
        let (key, event_type) = ((block.stream, block.range, event_type.to_owned()), event_type.to_owned());
        if let Some(entries) = self.schemas.0.lock().get(&key) {
            return Ok(entries.clone());
        }
        let records = self.store.read_records(&block.stream, block.range.sequences, usize::MAX).await?.records;
        let entries =
            self.platform.run_blocking(WorkClass::Query, move || decode_state_entries(&records, &event_type)).await?;
        let mut cache = self.schemas.0.lock();
        if cache.len() >= MAX_CACHED_BLOCKS {
            cache.clear();
        }
        cache.insert(key, entries.clone());
        Ok(entries)
    }
}
