//! Encodes the sections of outlined robots from stored records, on any replica.

use cbb_format::{
    ChainRange, DecodedSegment, FormatError, Segment, SequenceRange, SequenceSet, StoredRecord, StreamClass, StreamKey,
    SummaryFlags, widen_to_salt_runs,
};
use serde::{Deserialize, Serialize};

use super::rebatch::{Part, collect_sequences, list_undisclosed, slice_segment, write_parts};
use super::robot_section::encode_segments;
use super::{Redaction, Section};
use crate::Answer;
use crate::outline::Page;

/// About the size of a segment's envelope with one seal.
const ENVELOPE_BYTES: usize = 270;
/// The robot's own segments are sent unless their envelopes exceed one part in this many of their size.
/// Merging them costs as much CPU as the rest of an export (`journal/streaming-exports.md`).
const MAX_ENVELOPE_SHARE: usize = 6;

/// What a replica needs to encode one section of an outlined robot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PageSection {
    /// The stream that holds the entries.
    pub stream: StreamKey,
    page: Page,
    robot_index: usize,
    robot: String,
    /// The unlisted entries of the page.
    unlisted: SequenceSet,
    /// The result of [`list_undisclosed`] within the page's salt runs.
    undisclosed: SequenceSet,
    /// Empty unless it can apply to the robot.
    redaction: Redaction,
}

impl Answer {
    /// Returns the sections of the robot at `robot_index`, if it is outlined.
    pub fn list_page_sections(&self, robot_index: usize, redaction: &Redaction) -> Vec<PageSection> {
        let (name, Some(outline)) = (&self.robots[robot_index].record.name, self.robots[robot_index].get_outline())
        else {
            return Vec::new();
        };
        let robots = redaction.robots.iter().filter(|robot| *robot == name).cloned().collect();
        let redaction = Redaction { types: redaction.types.clone(), robots };
        let undisclosed = list_undisclosed(&outline.sequences, &outline.unlisted, &outline.boot_starts);
        let describe_page = |page: &Page| {
            let SequenceRange { first, last } = widen_to_salt_runs([&page.range.sequences]).get_ranges()[0];
            let select_nearby = |set: &SequenceSet| {
                let later = &set.get_ranges()[set.get_ranges().partition_point(|range| range.last < first)..];
                later.iter().take_while(|range| range.first <= last).copied().collect()
            };
            PageSection {
                stream: outline.stream,
                page: page.clone(),
                robot_index,
                robot: name.clone(),
                unlisted: select_nearby(&outline.unlisted),
                undisclosed: select_nearby(&undisclosed),
                redaction: redaction.clone(),
            }
        };
        outline.pages.iter().map(describe_page).collect()
    }
}

impl PageSection {
    /// Returns the section's entries.
    pub fn get_range(&self) -> ChainRange {
        self.page.range
    }

    /// Returns about how large the section is.
    pub fn estimate_length(&self) -> usize {
        self.page.byte_count
    }

    /// Encodes the section from the ascending `records` of an unforked stream that overlap its range.
    pub fn encode(&self, records: &[StoredRecord]) -> Result<Section, FormatError> {
        let segments = self.cut_records(records)?;
        let mut withheld = self.unlisted.clone();
        let mut undisclosed = self.undisclosed.clone();
        if self.redaction != Redaction::default() {
            let (mut ranges, mut decoded) = (withheld.get_ranges().to_vec(), DecodedSegment::default());
            for (segment, _) in &segments {
                decoded.decode_headers(segment)?;
                let flags =
                    decoded.iter_entries().map(|entry| self.redaction.applies_to(&self.robot, entry.event_type));
                ranges.extend(collect_sequences(segment.sequences.first, flags).get_ranges());
            }
            // A salt run can have its redacted entry in another page.
            (withheld, undisclosed) = (ranges.into(), SequenceSet::from_iter([SequenceRange::ALL]));
        }
        let byte_count: usize = segments.iter().map(|(segment, _)| segment.get_bytes().len()).sum();
        let has_small_segments = segments.len() * ENVELOPE_BYTES * MAX_ENVELOPE_SHARE > byte_count;
        let mut receipts = &self.page.receipts[..];
        let parts = segments.iter().map(|(segment, record)| {
            let receipt_count = receipts.partition_point(|receipt| receipt.sequence <= segment.sequences.last);
            let summary = record.get_summary();
            Part {
                segment,
                clocks: [summary.first, summary.last],
                starts_boot: summary.flags.intersects(SummaryFlags::BOOT),
                is_mergeable: has_small_segments || withheld.overlaps(segment.sequences),
                class: StreamClass::Sealed,
                is_saved: true,
                receipts: receipts.split_off(..receipt_count).expect("the count is at most the length"),
                withheld: &withheld,
            }
        });
        Ok(encode_segments(self.robot_index, &write_parts(&Vec::from_iter(parts), &undisclosed)?))
    }

    /// Returns exactly the section's entries. Another replica, or the archive, can have other segment boundaries.
    fn cut_records<'a>(&self, records: &'a [StoredRecord]) -> Result<Vec<(Segment, &'a StoredRecord)>, FormatError> {
        let ChainRange { sequences, previous_hash, last_hash } = self.page.range;
        let mut segments = Vec::with_capacity(records.len());
        let has_payloads =
            |it: &&StoredRecord| !it.is_tombstone() && !it.get_summary().flags.intersects(SummaryFlags::REDACTED);
        for record in records.iter().filter(has_payloads) {
            let mut segment = Segment::parse(record.segment.clone())?;
            let Some(part) = segment.sequences.intersect(&sequences) else {
                continue;
            };
            if part != segment.sequences {
                let previous_hash = if part.first == sequences.first { previous_hash } else { segment.previous_hash };
                segment = Segment::parse(slice_segment(&segment, part, previous_hash)?)?;
            }
            segments.extend(segment.get_final_seal().is_some().then_some((segment, record)));
        }
        let has_last_hash =
            |(segment, _): &(Segment, _)| segment.get_final_seal().is_some_and(|it| it.body.hash == last_hash);
        let held: SequenceSet = segments.iter().map(|(segment, _)| segment.sequences).collect();
        match held.covers(sequences) && segments.iter().rev().any(has_last_hash) {
            true => Ok(segments),
            false => Err(FormatError::malformed("the stored records", format!("they are not the entries {sequences}"))),
        }
    }
}
