//! Outlines: all that an export keeps of a robot between evaluating it and writing its sections.
//!
//! A replica evaluates the robot from the headers of its stored records, with the code that the
//! verifier runs, and reduces the result to about 5 bytes per entry. It computes no entry hash: ingest
//! has verified the records, checksums protect them, and the verifier recomputes everything.

use std::collections::BTreeSet;

use cbb_format::system::is_system_type;
use cbb_format::{
    ChainRange, DecodedSegment, SequenceRange, SequenceSet, StoredRecord, StreamClass, StreamKey, SummaryFlags,
};
use cbb_merkle::RangeLeaf;
use cbb_spill::SpillVec;
use serde::{Deserialize, Serialize};

use crate::bundle::{OutlinedRun, list_boot_starts, outline_runs};
use crate::coverage::{Coverage, Location};
use crate::{
    CitedEntry, DecodeOptions, DecodedRobot, EvidenceError, EvidenceHeader, EvidenceSegment, Incomplete, Reason,
    Receipt, RobotEvidence, RobotRecord, Serial, TimeBasis, Window, decode_robot,
};

/// A page ends at the first end of a log leaf after this many stored bytes.
const PAGE_BYTES: usize = 384 << 10;
/// Without such a leaf, it ends after this many.
const MAX_PAGE_BYTES: usize = 2 << 20;
const OPTIONS: DecodeOptions = DecodeOptions { keep_payloads: false, verify_seals: false };

/// The evaluation of a robot that has one sealed, saved and unforked stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    pub(crate) stream: StreamKey,
    pub(crate) runs: Vec<OutlinedRun>,
    pub(crate) pages: Vec<Page>,
    /// The entries of `runs`.
    pub(crate) sequences: SequenceSet,
    /// Those that are neither listed nor system entries.
    pub(crate) unlisted: SequenceSet,
    pub(crate) boot_starts: SequenceSet,
    pub(crate) event_count: usize,
    pub(crate) context_count: usize,
    /// The citations of the result in ascending order, and whether an urgent entry holds each.
    pub(crate) citations: Vec<(CitedEntry, bool)>,
    pub(crate) digest_secret: u64,
    pub(crate) event_types: BTreeSet<String>,
    pub(crate) has_clock_anomaly: bool,
    location: Location,
    coverage_basis: TimeBasis,
    /// The reason, the start, the end and the last zone of each missing span.
    missing_spans: Vec<(Reason, i64, i64, Option<String>)>,
}

/// Consecutive entries that form one section of a bundle.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    pub range: ChainRange,
    /// In ascending order. The evaluation used these, and another replica can have others.
    pub receipts: Vec<Receipt>,
    /// The size of its stored segments.
    pub byte_count: usize,
}

impl Outline {
    /// Evaluates the ascending `records` of the robot that `record` describes, and fits their receipts
    /// to `leaves`. Returns `None` if the steps across robots need the robot's entries themselves.
    pub fn evaluate(
        header: &EvidenceHeader,
        record: RobotRecord,
        records: &[StoredRecord],
        leaves: &[RangeLeaf],
        digest_secret: u64,
    ) -> Result<Option<Self>, EvidenceError> {
        let flags = [SummaryFlags::UNMERGED, SummaryFlags::REDACTED, SummaryFlags::EXPIRED];
        let is_irregular =
            |record: &StoredRecord| flags.iter().any(|&flag| record.get_summary().flags.intersects(flag));
        if records.is_empty() || records.iter().any(is_irregular) {
            return Ok(None);
        }
        let mut robot = decode_robot(header, RobotEvidence::new(record), OPTIONS)?;
        robot.add_record_headers(header, records, leaves)?;
        robot.align_with_log(header, leaves, Vec::new())?;
        Ok(Self::reduce(&robot, header, records[0].get_summary().stream, leaves, digest_secret))
    }

    fn reduce(
        robot: &DecodedRobot,
        header: &EvidenceHeader,
        stream: StreamKey,
        leaves: &[RangeLeaf],
        digest_secret: u64,
    ) -> Option<Self> {
        let ([trunk], [index], Some(coverage)) = (&robot.branches[..], &robot.indexes[..], &robot.coverage) else {
            return None;
        };
        // Whether an entry of another site may be disclosed depends on who exports it.
        let site_intervals = robot.list_event_windows(header, Window { from: i64::MIN, to: i64::MAX });
        let ends = [trunk.timeline.times.first()?, trunk.timeline.times.last()?];
        let is_in_site =
            site_intervals.iter().any(|&site_interval| ends.iter().all(|time| time.interval.overlaps(site_interval)));
        let Coverage { location, missing, basis } = coverage.clone();
        let is_selected = location.is_selected;
        if trunk.class != StreamClass::Sealed || !is_in_site || !(is_selected || index.with_subjects.is_empty()) {
            return None;
        }
        let is_result = |entry_index: usize| is_selected && index.is_matching[entry_index];
        let unlisted = (0..trunk.entries.len())
            .filter(|&it| !is_result(it) && !is_system_type(robot.get_entry(trunk.locations[it]).event_type()));
        let unlisted = Vec::from_iter(unlisted.map(|entry_index| trunk.entries[entry_index].sequence));
        let unlisted = unlisted.chunk_by(|previous, next| previous + 1 == *next);
        let citations = index.citations.iter().filter(|citation| is_result(citation.index as usize));
        let event_types = robot.segments.iter().flat_map(|loaded| loaded.decoded.list_types());
        let event_types = event_types.fold(BTreeSet::new(), |mut names, name| {
            if !names.contains(name) {
                names.insert(name.to_owned());
            }
            names
        });
        let runs = outline_runs(header, robot, leaves).ok()?;
        let mut outline = Self {
            stream,
            sequences: runs.iter().map(|run| run.sequences).collect(),
            runs,
            pages: list_pages(robot, leaves),
            unlisted: unlisted.map(|run| SequenceRange::new(run[0], run[run.len() - 1])).collect(),
            boot_starts: list_boot_starts(robot),
            event_count: robot.count_selected_entries(),
            context_count: 0,
            citations: citations.map(|it| (CitedEntry::new(&it.token, digest_secret), it.is_urgent)).collect(),
            digest_secret,
            event_types,
            has_clock_anomaly: robot.has_clock_anomaly(),
            location,
            coverage_basis: basis,
            missing_spans: missing.into_iter().map(|span| (span.reason, span.from, span.to, span.last_zone)).collect(),
        };
        outline.citations.sort_unstable();
        for entry_index in robot.list_retained_context(header, 0) {
            outline.list_as_context(trunk.entries[entry_index as usize].sequence);
        }
        Some(outline)
    }

    /// Discloses the entry at `sequence`, if the outline has it.
    pub(crate) fn list_as_context(&mut self, sequence: u64) {
        let entry = SequenceRange::new(sequence, sequence);
        if self.unlisted.covers(entry) {
            self.unlisted.remove(entry);
            self.context_count += 1;
        }
    }

    /// Returns the entries that a bundle will hold.
    pub fn get_sequences(&self) -> &SequenceSet {
        &self.sequences
    }

    /// Returns the entries of each section that a bundle will hold, in ascending order.
    pub fn iter_page_ranges(&self) -> impl Iterator<Item = ChainRange> {
        self.pages.iter().map(|page| page.range)
    }
}

/// Divides the segments of `robot` where no segment spans the division. Every replica and the archive
/// have a seal at the end of a leaf, so any of them can serve a page that ends there.
fn list_pages(robot: &DecodedRobot, leaves: &[RangeLeaf]) -> Vec<Page> {
    let leaf_ends = BTreeSet::from_iter(leaves.iter().map(|leaf| leaf.last_sequence));
    let mut pages = Vec::<Page>::new();
    for loaded in &robot.segments {
        let (range, segment_bytes) = (loaded.decoded.get_range(), loaded.segment.get_bytes().len());
        let is_continued = |page: &&mut Page| {
            let (last, byte_count) = (page.range.sequences.last, page.byte_count);
            let is_full = byte_count >= MAX_PAGE_BYTES || (byte_count >= PAGE_BYTES && leaf_ends.contains(&last));
            range.sequences.first <= last + u64::from(!is_full)
        };
        match pages.last_mut().filter(is_continued) {
            Some(page) => {
                if range.sequences.last > page.range.sequences.last {
                    (page.range.sequences.last, page.range.last_hash) = (range.sequences.last, range.last_hash);
                }
                page.receipts.extend(&loaded.receipts);
                page.byte_count += segment_bytes;
            }
            None => pages.push(Page { range, receipts: loaded.receipts.to_vec(), byte_count: segment_bytes }),
        }
    }
    pages.iter_mut().for_each(|page| page.receipts.sort_unstable());
    pages
}

impl DecodedRobot {
    /// Creates a robot that has `outline` in place of entries. `evidence` has no segments or seals.
    pub fn from_outline(
        header: &EvidenceHeader,
        evidence: RobotEvidence,
        outline: Outline,
    ) -> Result<Self, EvidenceError> {
        let mut robot = decode_robot(header, evidence, OPTIONS)?;
        let missing = (outline.missing_spans.iter().cloned()).map(|(reason, from, to, last_zone)| Incomplete {
            robot: robot.record.name.clone(),
            reason,
            from,
            to,
            last_zone,
        });
        let (location, basis) = (outline.location.clone(), outline.coverage_basis);
        robot.coverage = Some(Coverage { location, missing: missing.collect(), basis });
        robot.outline = Some(Box::new(outline));
        Ok(robot)
    }

    /// Returns the outline that stands for the robot's entries, if it has one.
    pub fn get_outline(&self) -> Option<&Outline> {
        self.outline.as_deref()
    }

    /// Adds the ascending `records`, and hashes only those that another record or a leaf ends in.
    fn add_record_headers(
        &mut self,
        header: &EvidenceHeader,
        records: &[StoredRecord],
        leaves: &[RangeLeaf],
    ) -> Result<(), EvidenceError> {
        let ranges = records.iter().map(|record| record.get_summary().range.sequences);
        let mut boundaries = Vec::from_iter(ranges.flat_map(|range| [range.first, range.last + 1]));
        boundaries.extend(leaves.iter().map(|leaf| leaf.last_sequence + 1));
        boundaries.sort();
        let (decoder, mut scratch) = (self.create_decoder(header), DecodedSegment::default());
        let (mut segments, mut end) = (SpillVec::with_capacity(records.len()), 0);
        for (index, record) in records.iter().enumerate() {
            let SequenceRange { first, last } = record.get_summary().range.sequences;
            let is_overlapped = first < end
                || records.get(index + 1).is_some_and(|next| next.get_summary().range.sequences.first <= last);
            let has_inner_boundary = boundaries[boundaries.partition_point(|&boundary| boundary <= first)] <= last;
            end = end.max(last + 1);
            match decoder.decode_headers(record, &mut scratch)?.filter(|_| !is_overlapped && !has_inner_boundary) {
                Some(loaded) => segments.push(loaded),
                None => segments.extend(decoder.decode_all(vec![EvidenceSegment::from_record(record, true)], &Serial)?),
            }
        }
        self.segments = segments;
        self.relink(header)
    }
}
