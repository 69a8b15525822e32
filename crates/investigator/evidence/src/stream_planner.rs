//! Chooses, on a replica, the records of one robot that can be streamed.

use std::collections::{BTreeMap, BTreeSet};

use cbb_causality::{ClockPolicy, EntryTime, EventRegion, Interval, estimate_end_times};
use cbb_format::system::{self, is_system_type};
use cbb_format::{
    DecodedSegment, FormatError, NANOSECONDS_PER_SECOND, NameHash, RecordMetadata, Segment, SequenceRange, SequenceSet,
    StoredRecord, Summary, SummaryFlags, watermark,
};
use serde::{Deserialize, Serialize};

use crate::rare_types::find_rare_types;
use crate::streamed_entries::Page;
use crate::{CitedEntry, Selection, SkippedEntries, StreamedEntries, TimeBasis, Window};

/// A page has at most this many stored bytes, unless it is one record.
const PAGE_BYTES: usize = 1280 << 10;
/// The most records whose headers are searched for an entry inside one region.
const MAX_PROBED_RECORDS: usize = 8;
/// An honest robot's record that spans less than this has at most one anchor.
const SINGLE_ANCHOR_SPAN_NS: u64 = NANOSECONDS_PER_SECOND as u64;

/// What decides whether the entries of one robot are listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamCriteria {
    /// A part of the selected window in which the robot was in the selected site.
    pub window: Window,
    /// Whether the index shows that a watermark settles the window, and that no loss is declared in it.
    pub is_settled: bool,
    /// As [`Selection::types`].
    pub types: Vec<String>,
    /// As [`Selection::include_system`].
    pub include_system: bool,
    /// The regions of the selected area.
    pub regions: Vec<EventRegion>,
    /// Whether the caller will ask for [`list_rare_citations`](crate::list_rare_citations).
    pub needs_rare_citations: bool,
    /// The fleet's secret for [`CitedEntry::new`].
    pub digest_secret: u64,
}

/// What the headers of one record add to its metadata.
#[derive(Default)]
struct RecordContents {
    event_count: usize,
    context_count: usize,
    unlisted: SequenceSet,
    citations: Vec<(CitedEntry, bool)>,
}

/// Takes metadata, then the records that [`Self::list_needed_records`] names, and returns [`StreamedEntries`].
pub struct StreamPlanner {
    /// Its regions are those in which no entry has been found.
    criteria: StreamCriteria,
    records: Vec<RecordMetadata>,
    /// The times of each record's first and last entry.
    times: Vec<[EntryTime; 2]>,
    /// The indexes of the records that can be streamed, in ascending order.
    candidates: Vec<usize>,
    contents: BTreeMap<usize, RecordContents>,
    rare_types: BTreeSet<NameHash>,
    rare_citations: Vec<CitedEntry>,
}

impl StreamPlanner {
    /// Starts with the ascending `records` of an unforked stream that an evaluation would read. Only
    /// entries among `saved` are streamed.
    pub fn new(
        mut criteria: StreamCriteria,
        policy: &ClockPolicy,
        records: Vec<RecordMetadata>,
        saved: &SequenceSet,
    ) -> Self {
        let (times, window) = (estimate_record_times(&records, policy), criteria.window);
        let is_inside = |time: EntryTime| {
            time.basis == TimeBasis::Estimated
                && window.from < time.interval.earliest
                && time.interval.latest < window.to
        };
        let (mut candidates, mut end) = (Vec::new(), 0);
        let is_skippable = SkippedEntries::list_skippable(
            &Vec::from_iter(records.iter().map(|record| &record.summary)),
            criteria.is_settled,
        );
        for (index, [previous, record, _]) in (1..).zip(records.array_windows()) {
            let summary = &record.summary;
            end = end.max(previous.summary.range.sequences.last);
            let is_candidate = end < summary.range.sequences.first
                && saved.covers(summary.range.sequences)
                && is_inside(times[index - 1][1])
                && is_inside(times[index + 1][0])
                // Deferred payloads are read only for loaded entries, and any entry can become context.
                && !summary.flags.intersects(SummaryFlags::DEFERRED)
                && is_skippable[index];
            candidates.extend(is_candidate.then_some(index));
        }
        let has_last_zone = |region: &EventRegion| {
            let mut ends =
                records.iter().zip(&times).filter(|(record, [_, last])| !is_tombstone(record) && is_inside(*last));
            ends.any(|(record, _)| region.proves_presence(&record.summary.last_zone, None))
        };
        criteria.regions.retain(|region| !has_last_zone(region));
        let summaries = records.iter().map(|record| &record.summary).filter(|_| criteria.needs_rare_citations);
        let entry_count = summaries.clone().map(|summary| summary.range.sequences.get_count()).sum();
        let mut rare_types = find_rare_types(summaries.map(|summary| summary.types.iter().copied()), entry_count);
        rare_types.remove(&NameHash::new(system::ANCHOR));
        Self { criteria, records, times, candidates, contents: BTreeMap::new(), rare_types, rare_citations: Vec::new() }
    }

    /// Returns the entries of the records whose metadata does not say enough.
    pub fn list_needed_records(&self) -> SequenceSet {
        let anchor_type = NameHash::new(system::ANCHOR);
        let uncounted_types = [system::HEARTBEAT, system::UNCONFIRMED_ZONE].map(NameHash::new);
        let needs_headers = |&index: &usize| {
            let (record, summary) = (&self.records[index], &self.records[index].summary);
            let span_ns = summary.last.monotonic_time - summary.first.monotonic_time;
            !self.criteria.types.is_empty()
                || summary.flags != SummaryFlags::default()
                || summary.citation_count != record.iter_citation_digests().len() as u64
                || uncounted_types.iter().any(|name| summary.types.contains(name))
                || watermark::find_min_lag_bound_ns(summary).is_some()
                || (summary.citation_count > 0 && self.rare_types.iter().any(|name| summary.types.contains(name)))
                || (summary.types.contains(&anchor_type) && span_ns >= SINGLE_ANCHOR_SPAN_NS)
        };
        let mut indexes = Vec::from_iter(self.candidates.iter().copied().filter(needs_headers));
        for region in &self.criteria.regions {
            let probes = self.candidates.iter().filter(|&&index| region.is_indicated_by(&self.records[index].summary));
            let step = probes.clone().count().div_ceil(MAX_PROBED_RECORDS).max(1);
            indexes.extend(probes.skip(step / 2).step_by(step));
        }
        indexes.into_iter().map(|index| self.records[index].summary.range.sequences).collect()
    }

    /// Reads the headers of `records`. One that contradicts its summary is not streamed.
    pub fn add_records(&mut self, records: &[StoredRecord]) -> Result<(), FormatError> {
        let StreamCriteria { types, include_system, digest_secret, regions, .. } = &mut self.criteria;
        let selection = Selection { types: types.clone(), include_system: *include_system, ..Selection::default() };
        let mut decoded = DecodedSegment::default();
        for record in records {
            let summary = record.get_summary();
            let search = self
                .candidates
                .binary_search_by_key(&summary.range, |&candidate| self.records[candidate].summary.range);
            let Some(position) = search.ok().filter(|_| !record.is_tombstone()) else {
                continue;
            };
            decoded.decode_headers(&Segment::parse(record.segment.clone())?)?;
            // A summary lacks an anchor whose node key was unknown at ingest.
            if decoded.iter_entries().filter(|entry| entry.event_type == system::ANCHOR).count()
                != summary.anchors.len()
            {
                self.candidates.remove(position);
                continue;
            }
            let mut contents = RecordContents::default();
            for entry in decoded.iter_entries() {
                let (header, is_system) = (entry.header, is_system_type(entry.event_type));
                regions.retain(|region| !region.proves_presence(entry.zone, header.pose));
                if selection.accepts_type(entry.event_type) {
                    contents.event_count += 1;
                    let cited = entry.citations.iter().map(|citation| CitedEntry::new(&citation.token, *digest_secret));
                    let is_rare = |_: &CitedEntry| self.rare_types.contains(&NameHash::new(entry.event_type));
                    self.rare_citations.extend(cited.clone().filter(is_rare));
                    contents.citations.extend(cited.map(|cited| (cited, header.flags.urgent)));
                } else if header.flags.retained {
                    contents.context_count += usize::from(*include_system || !is_system);
                } else if !is_system {
                    contents.unlisted.insert(SequenceRange::new(header.sequence, header.sequence));
                }
            }
            self.contents.insert(self.candidates[position], contents);
        }
        Ok(())
    }

    /// Returns `None` if no record can be streamed.
    pub fn finish(mut self) -> Option<StreamedEntries> {
        let (is_inside, needed) = (self.criteria.regions.is_empty(), self.list_needed_records());
        let get_summary = |index: usize| &self.records[index].summary;
        self.candidates.retain(|&index| {
            (self.contents.contains_key(&index) || !needed.overlaps(get_summary(index).range.sequences))
                && (is_inside || keeps_location(get_summary(index - 1), get_summary(index)))
        });
        let mut entries = StreamedEntries {
            stream: get_summary(*self.candidates.first()?).stream,
            pages: self
                .candidates
                .chunk_by(|left, right| left + 1 == *right)
                .flat_map(|run| self.list_pages(run))
                .collect(),
            sequences: SequenceSet::default(),
            bounds: SkippedEntries::default(),
            unlisted: SequenceSet::default(),
            event_count: 0,
            context_count: 0,
            citations: Vec::new(),
            rare_types: std::mem::take(&mut self.rare_types),
            rare_citations: std::mem::take(&mut self.rare_citations),
            digest_secret: self.criteria.digest_secret,
            event_types: BTreeSet::new(),
            is_inside,

            is_filtered: !self.criteria.types.is_empty(),
        };
        for &index in &self.candidates {
            let summary = get_summary(index);
            entries.bounds.add_summary(summary, i64::MAX);
            entries.event_types.extend(&summary.types);
            let Some(contents) = self.contents.remove(&index) else {
                let unlisted_count = if self.criteria.include_system { 0 } else { summary.anchors.len() };
                entries.event_count += summary.range.sequences.get_count() as usize - unlisted_count;
                entries
                    .citations
                    .extend(self.records[index].iter_citation_digests().map(|digest| (digest.into(), false)));
                continue;
            };
            entries.event_count += contents.event_count;
            entries.context_count += contents.context_count;
            entries.citations.extend(contents.citations);
            contents.unlisted.get_ranges().iter().for_each(|&range| entries.unlisted.insert(range));
        }
        entries.sequences = entries.bounds.sequences.clone();
        entries.citations.sort_unstable();
        Some(entries)
    }

    /// Divides the consecutive records at `indexes`.
    fn list_pages(&self, indexes: &[usize]) -> Vec<Page> {
        let mut pages = Vec::<Page>::new();
        for &index in indexes {
            let (record, range) = (&self.records[index], self.records[index].summary.range);
            let byte_count = record.get_record_length() - record.get_bytes().len();
            match pages.last_mut().filter(|page| page.byte_count + byte_count <= PAGE_BYTES) {
                Some(page) => {
                    (page.range.sequences.last, page.range.last_hash) = (range.sequences.last, range.last_hash);
                    page.byte_count += byte_count;
                }
                None => pages.push(Page { range, earliest: self.times[index][0].interval.earliest, byte_count }),
            }
        }
        pages
    }
}

/// Returns the times of the first and the last entry of each of the ascending `records`.
///
/// A resent record that overlaps an earlier one gets no bounds. Its first entry precedes the other's last, which
/// would look like a monotonic clock that ran backwards, and so leave its whole boot undated.
fn estimate_record_times(records: &[RecordMetadata], policy: &ClockPolicy) -> Vec<[EntryTime; 2]> {
    let (mut indexes, mut last_sequence) = (Vec::new(), None);
    for (index, sequences) in records.iter().map(|record| record.summary.range.sequences).enumerate() {
        if Some(sequences.first) > last_sequence {
            indexes.push(index);
            last_sequence = Some(sequences.last);
        }
    }
    let unbounded = EntryTime { interval: Interval::UNBOUNDED, proven: Interval::UNBOUNDED, basis: TimeBasis::Proven };
    let mut times = vec![[unbounded; 2]; records.len()];
    let estimates = estimate_end_times(indexes.iter().map(|&index| &records[index].summary), policy);
    indexes.into_iter().zip(estimates).for_each(|(index, ends)| times[index] = ends);
    times
}

fn is_tombstone(record: &RecordMetadata) -> bool {
    record.summary.flags.intersects(SummaryFlags::EXPIRED)
}

/// Returns whether the entries of `summary` say nothing about a location that `previous` has not said.
fn keeps_location(previous: &Summary, summary: &Summary) -> bool {
    summary.bounds.is_none()
        && summary.zones.len() <= 1
        && summary.last_zone == previous.last_zone
        && summary.subjects.is_empty()
        && previous.subjects.is_empty()
}
