//! Rewrites a robot's segments for export: merged, with few seals, and without unlisted payloads.
//!
//! Live segments hold about 15 entries, so their seals and poor compression would add half to a
//! bundle. Entry hashes do not depend on segment boundaries, so merging changes no proof.

use std::collections::BTreeSet;

use cbb_format::limits::MAX_SEGMENT_SEALS;
use cbb_format::system::is_system_type;
use cbb_format::{Compression, DecodedSegment, FormatError, Payload, SALT_RUN_LENGTH, SegmentBuilder, StreamClass};

use super::Redaction;
use crate::chain::{Position, find_entry};
use crate::listing::Listing;
use crate::segment::LoadedSegment;
use crate::{Answer, DecodedRobot, EventId, EvidenceSegment};

/// Segments are merged until they have this many uncompressed bytes.
const TARGET_SEGMENT_BYTES: usize = 256 << 10;
/// A segment of this size is not merged; it is copied unchanged if it withholds nothing.
const LARGE_SEGMENT_BYTES: usize = 64 << 10;
/// Keeps a merged segment far below the format's limit on entries.
const MAX_MERGED_ENTRIES: u64 = 8192;

/// Returns the segments of the robot at `robot_index`, as a bundle holds them.
pub(super) fn rebatch_segments(
    answer: &Answer,
    robot_index: usize,
    redaction: &Redaction,
) -> Result<Vec<EvidenceSegment>, FormatError> {
    let robot = &answer.robots[robot_index];
    let mut parts: Vec<Part<'_>> = robot
        .segments
        .iter()
        .map(|loaded| Part { loaded, is_withheld: list_withheld(answer, robot_index, loaded, redaction) })
        .collect();
    parts.sort_by_key(|Part { loaded, .. }| {
        (
            loaded.segment.chain,
            loaded.class,
            loaded.segment.sequences,
            loaded.decoded.get_range().last_hash,
            &loaded.receipts,
        )
    });
    parts.dedup_by(|left, right| {
        left.loaded.segment == right.loaded.segment && left.loaded.receipts == right.loaded.receipts
    });

    let mut writer = GroupWriter {
        concealed_runs: BTreeSet::new(),
        builder: SegmentBuilder::default(),
        scratch: DecodedSegment::default(),
    };
    for part in &parts {
        let sequences = (part.loaded.segment.sequences.first..).zip(&part.is_withheld);
        let withheld = sequences.filter(|(_, is_withheld)| **is_withheld);
        let mut previous_run = None;
        for run in withheld.map(|(sequence, _)| sequence / SALT_RUN_LENGTH) {
            if previous_run.replace(run) != Some(run) {
                writer.concealed_runs.insert(run);
            }
        }
    }
    let mut segments = Vec::new();
    let mut remaining = &parts[..];
    while !remaining.is_empty() {
        let (group, rest) = remaining.split_at(count_mergeable(robot, remaining));
        segments.push(writer.write(group)?);
        remaining = rest;
    }
    Ok(segments)
}

/// A segment, and for each of its entries whether the bundle withholds the payload.
struct Part<'a> {
    loaded: &'a LoadedSegment,
    is_withheld: Vec<bool>,
}

fn list_withheld(answer: &Answer, robot_index: usize, loaded: &LoadedSegment, redaction: &Redaction) -> Vec<bool> {
    let robot = &answer.robots[robot_index];
    let mut previous: Option<Position> = None;
    let entries = loaded.decoded.iter_entries().zip(loaded.decoded.get_hashes());
    let withheld = entries.map(|(entry, &hash)| {
        let next = previous.map(|position| Position { index: position.index + 1, ..position }).filter(|next| {
            let branch = &robot.branches[next.branch];
            next.index < branch.entries.len() && branch.get_hash(next.index, &robot.segments) == hash
        });
        previous = next.or_else(|| {
            find_entry(&robot.branches, &robot.segments, loaded.segment.chain, entry.header.sequence, hash)
        });
        let position = previous.expect("every entry is in a branch");
        let id = EventId { lane: answer.table.get_lane(robot_index, position.branch), index: position.index as u32 };
        let is_unlisted = answer.listings.get(id) == Listing::Omitted && !is_system_type(entry.event_type);
        is_unlisted
            || answer.withheld.binary_search(&id).is_ok()
            || redaction.applies_to(&robot.record.name, entry.event_type)
    });
    withheld.collect()
}

/// Returns how many of the leading `parts` form one segment.
fn count_mergeable(robot: &DecodedRobot, parts: &[Part<'_>]) -> usize {
    // Which branch of a fork is the trunk depends on segment boundaries, so those are kept.
    let is_mergeable = |loaded: &LoadedSegment| {
        loaded.class == StreamClass::Sealed
            && loaded.segment.get_final_seal().is_some()
            && loaded.segment.get_uncompressed_length() < LARGE_SEGMENT_BYTES
            && robot.find_fork(loaded.segment.chain).is_none()
    };
    let first = parts[0].loaded;
    let mut length = first.segment.get_uncompressed_length();
    let mut seal_count = first.segment.seals.len();
    let continuing = parts.windows(2).take_while(|pair| {
        let (previous, next) = (pair[0].loaded, pair[1].loaded);
        seal_count += next.segment.seals.len();
        length += next.segment.get_uncompressed_length();
        length <= TARGET_SEGMENT_BYTES
            && seal_count <= MAX_SEGMENT_SEALS
            && is_mergeable(previous)
            && is_mergeable(next)
            && (previous.segment.chain, previous.is_saved) == (next.segment.chain, next.is_saved)
            && previous.decoded.get_range().is_continued_by(&next.decoded.get_range())
            && next.segment.sequences.last - first.segment.sequences.first < MAX_MERGED_ENTRIES
            && is_in_order(&previous.decoded, &next.decoded)
    });
    1 + continuing.count()
}

/// Returns whether the format's order rules, which apply within a segment, hold across the boundary.
fn is_in_order(previous: &DecodedSegment, next: &DecodedSegment) -> bool {
    let (last, first) = (previous.get_entry(previous.get_entry_count() - 1), next.get_entry(0));
    last.header.boot == first.header.boot
        && last.header.hlc < first.header.hlc
        && last.header.monotonic_time <= first.header.monotonic_time
        && first.event_type != cbb_format::system::BOOT
}

struct GroupWriter {
    /// The salt runs that have a withheld payload. Their seeds would allow guessing it.
    concealed_runs: BTreeSet<u64>,
    builder: SegmentBuilder,
    scratch: DecodedSegment,
}

impl GroupWriter {
    fn write(&mut self, group: &[Part<'_>]) -> Result<EvidenceSegment, FormatError> {
        let (first, last) = (group[0].loaded, group[group.len() - 1].loaded);
        let runs = first.segment.sequences.first / SALT_RUN_LENGTH..=last.segment.sequences.last / SALT_RUN_LENGTH;
        let is_unchanged = group.len() == 1 && self.concealed_runs.range(runs).next().is_none();
        let bytes = if is_unchanged { first.segment.get_bytes().clone() } else { self.encode(group)? };
        let mut earlier_receipts: Vec<_> = group.iter().flat_map(|part| &part.loaded.receipts).copied().collect();
        let received_at = earlier_receipts.pop().map_or(i64::MAX, |receipt| receipt.received_at);
        Ok(EvidenceSegment {
            bytes,
            received_at,
            earlier_receipts,
            class: first.class,
            is_saved: first.is_saved,
            attested_time: None,
        })
    }

    fn encode(&mut self, group: &[Part<'_>]) -> Result<bytes::Bytes, FormatError> {
        let first = &group[0].loaded.segment;
        self.builder.reset(first.chain, first.sequences.first, first.previous_hash);
        for Part { loaded, is_withheld } in group {
            if !loaded.has_payloads {
                self.scratch.decode_unverified(&loaded.segment)?;
            }
            let decoded = if loaded.has_payloads { &loaded.decoded } else { &self.scratch };
            for (mut entry, &is_withheld) in decoded.iter_entries().zip(is_withheld) {
                let sequence = entry.header.sequence;
                if is_withheld {
                    entry.payload = Payload::Redacted { digest: entry.payload.compute_digest(sequence) };
                } else if self.concealed_runs.contains(&(sequence / SALT_RUN_LENGTH)) {
                    entry.payload = entry.payload.conceal_seed(sequence);
                }
                self.builder.push_entry(&entry);
            }
        }
        // The last seal of each stay is kept: its bounding box can decide a radius selection.
        let mut seals = group.iter().flat_map(|part| &part.loaded.segment.seals).peekable();
        while let Some(seal) = seals.next() {
            if seals.peek().is_none_or(|next| next.body.zone_since_sequence != seal.body.zone_since_sequence) {
                self.builder.push_seal(seal);
            }
        }
        Ok(self.builder.finish(Compression::default()))
    }
}
