//! Stripped segments: entries whose payloads a replica has replaced by their digests, for the planning node.
//!
//! An evaluation needs only headers, which have a quarter of the bytes. If the answer then lists no entry that lacks its
//! payload, the node copies the segment into the bundle. Otherwise the client fetches it from a replica, as a part.

use bytes::Bytes;
use cbb_causality::{ClockPolicy, TimeBasis, Window, estimate_end_times};
use cbb_format::system::{self, is_system_type};
use cbb_format::{
    DecodedSegment, FormatError, Segment, SequenceRange, SequenceSet, StoredRecord, StreamClass, Summary, SummaryFlags,
};
use serde::{Deserialize, Serialize};

use super::rebatch::{Delivery, SourceSegment, collect_sequences, write_segments};
use crate::{Answer, Event, EvidenceSegment, PartSection, Receipt, Redaction};

/// A smaller record of the window is sent whole, which saves the client a late request for it.
const MIN_STRIPPED_WINDOW_BYTES: usize = 24 << 10;

/// Consecutive saved and sealed entries. Only the system entries, and those that name a selected robot, have a payload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StrippedSegment {
    /// The entries.
    pub sequences: SequenceRange,
    bytes: Bytes,
    receipts: Vec<Receipt>,
}

impl StrippedSegment {
    /// Returns the segment as evidence.
    pub fn into_evidence(self) -> EvidenceSegment {
        EvidenceSegment::with_receipts(cbb_spill::retain_bytes(self.bytes), self.sequences.last, self.receipts)
    }
}

/// Chooses the records of one unforked stream that are stripped.
#[derive(Clone, Debug)]
pub struct Stripper {
    /// The entries that can be events of the window.
    window_sequences: SequenceSet,
    subjects: Option<Vec<String>>,
}

impl Stripper {
    /// Dates the ascending `summaries`. With `subjects`, the robot is not selected, and only an event that names one of
    /// those is listed.
    pub fn new(summaries: &[&Summary], window: Window, policy: &ClockPolicy, subjects: Option<Vec<String>>) -> Self {
        let times = estimate_end_times(summaries.iter().copied(), policy);
        let can_overlap = summaries.iter().zip(times).filter(|(summary, [first, last])| {
            let window = if summary.flags.intersects(SummaryFlags::DELAYED) { window.add_max_delay() } else { window };
            first.basis != TimeBasis::Estimated || !(last.interval.is_before(window) || first.interval.is_after(window))
        });
        Self { window_sequences: can_overlap.map(|(summary, _)| summary.range.sequences).collect(), subjects }
    }

    /// Removes from the ascending `records` those that it strips, which are all among `saved`, and returns them.
    pub fn strip_records(
        &self,
        records: &mut Vec<StoredRecord>,
        saved: &SequenceSet,
    ) -> Result<Vec<StrippedSegment>, FormatError> {
        const REGULAR_FLAGS: u16 = SummaryFlags::URGENT.0 | SummaryFlags::DELAYED.0 | SummaryFlags::BOOT.0;
        // An entry must not be both stripped and whole, as it would be in the overlap of a resent record.
        if !records.is_sorted_by(|left, right| {
            left.get_summary().range.sequences.last < right.get_summary().range.sequences.first
        }) {
            return Ok(Vec::new());
        }
        let can_strip = |record: &mut StoredRecord| {
            let Summary { flags, range, .. } = record.get_summary();
            flags.0 & !REGULAR_FLAGS == 0
                && saved.covers(range.sequences)
                && (self.subjects.is_some()
                    || record.segment.len() >= MIN_STRIPPED_WINDOW_BYTES
                    || !self.window_sequences.overlaps(range.sequences))
        };
        let (mut inputs, mut decoded) = (Vec::new(), DecodedSegment::default());
        for StoredRecord { metadata, segment } in records.extract_if(.., can_strip) {
            let (summary, segment) = (metadata.summary, Segment::parse(segment)?);
            decoded.decode_headers(&segment)?;
            let subjects = self.subjects.as_deref().filter(|_| self.window_sequences.overlaps(segment.sequences));
            let is_unlisted = decoded.iter_entries().map(|entry| {
                let is_selected = |subject: &cbb_format::Name| {
                    subjects.is_some_and(|all| all.iter().any(|candidate| candidate == subject))
                };
                !is_system_type(entry.event_type) && !entry.subjects.iter().any(is_selected)
            });
            let withheld = collect_sequences(segment.sequences.first, is_unlisted);
            let receipt = [Receipt { sequence: segment.sequences.last, received_at: summary.received_at }];
            inputs.push((segment, summary, receipt, withheld, decoded.get_entry(0).event_type == system::BOOT));
        }
        let sources = inputs.iter().map(|(segment, summary, receipts, withheld, starts_boot)| SourceSegment {
            segment,
            clocks: [summary.first, summary.last],
            starts_boot: *starts_boot,
            // The rest of a merged segment would become a part too.
            is_mergeable: self.subjects.is_some() || !self.window_sequences.overlaps(segment.sequences),
            class: StreamClass::Sealed,
            is_saved: true,
            receipts,
            withheld,
        });
        let segments = write_segments(&Vec::from_iter(sources), &SequenceSet::from_iter([SequenceRange::ALL]))?;
        let describe = |EvidenceSegment { bytes, mut earlier_receipts, received_at, .. }| {
            let sequences = Segment::parse(Bytes::clone(&bytes))?.sequences;
            earlier_receipts.push(Receipt { sequence: sequences.last, received_at });
            Ok(StrippedSegment { sequences, bytes, receipts: earlier_receipts })
        };
        segments.into_iter().map(describe).collect()
    }
}

impl Event<'_> {
    /// Returns whether a part has the payload that the loaded entry lacks.
    pub(super) fn is_stripped(&self) -> bool {
        self.robot.is_stripped(self.chain(), self.segment.segment.sequences)
    }
}

impl Answer {
    /// Returns the part sections that replace stripped segments.
    pub fn list_stripped_sections(&self, redaction: &Redaction) -> Vec<PartSection> {
        let mut sections = Vec::new();
        for (robot_index, robot) in self.robots.iter().enumerate() {
            let Some((stream, _)) = robot.stripped else { continue };
            for loaded in robot
                .segments
                .iter()
                .filter(|segment| robot.is_stripped(segment.segment.chain, segment.segment.sequences))
            {
                if let Delivery::Part(withheld) = self.choose_delivery(robot_index, loaded, redaction) {
                    sections.push(PartSection::from_segment(stream, robot, loaded, withheld));
                }
            }
        }
        sections
    }
}
