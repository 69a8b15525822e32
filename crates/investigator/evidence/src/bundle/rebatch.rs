//! Rewrites a robot's segments for export: merged, with few seals, and without unlisted payloads.
//!
//! Live segments hold about 15 entries, so their seals and poor compression would add half to a
//! bundle. Entry hashes do not depend on segment boundaries, so merging changes no proof.

use bytes::Bytes;
use cbb_format::limits::MAX_SEGMENT_SEALS;
use cbb_format::system::{self, is_system_type};
use cbb_format::{
    ClockReading, Compression, DecodedSegment, Entry, FormatError, Payload, Segment, SegmentBuilder, SequenceRange,
    SequenceSet, StreamClass, widen_to_salt_runs,
};

use crate::chain::{Position, find_entry};
use crate::listing::Listing;
use crate::segment::LoadedSegment;
use crate::{Answer, DecodedRobot, EventId, EvidenceSegment, Receipt, Redaction};
pub(super) use cbb_format::slice_segment;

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
    let mut segments = Vec::from_iter(&robot.segments);
    segments.sort_by_key(|segment| {
        (
            segment.segment.chain,
            segment.class,
            segment.segment.sequences,
            segment.decoded.get_range().last_hash,
            &segment.receipts,
        )
    });
    segments.dedup_by(|left, right| left.segment == right.segment && left.receipts == right.receipts);
    let (mut output, mut rewritten) = (Vec::new(), Vec::new());
    for loaded in segments {
        match answer.choose_delivery(robot_index, loaded, redaction) {
            Delivery::Rewritten(withheld) => rewritten.push((loaded, withheld)),
            Delivery::Copied => output.push(loaded.to_evidence()),
            Delivery::Part(_) => {}
        }
    }
    let parts = rewritten.iter().map(|(loaded, withheld)| {
        let (segment, decoded) = (&loaded.segment, &loaded.decoded);
        SourceSegment {
            segment,
            clocks: [0, decoded.get_entry_count() - 1].map(|row| decoded.get_header(row).into()),
            starts_boot: decoded.get_entry(0).event_type() == system::BOOT,
            // Which branch of a fork is the trunk depends on segment boundaries, so those are kept.
            is_mergeable: loaded.class == StreamClass::Sealed && robot.find_fork(segment.chain).is_none(),
            class: loaded.class,
            is_saved: loaded.is_saved,
            receipts: &loaded.receipts,
            withheld,
        }
    });
    for parts in Vec::from_iter(parts).chunk_by(|left, right| left.segment.chain == right.segment.chain) {
        // Another branch can have the same seeds, and other payloads.
        let is_single_branch = parts.iter().all(|part| part.is_mergeable);
        let held = SequenceSet::from_iter(parts.iter().filter(|_| is_single_branch).map(|part| part.segment.sequences));
        let withheld = SequenceSet::from_iter(parts.iter().flat_map(|part| part.withheld.get_ranges()).copied());
        output.extend(write_segments(parts, &list_undisclosed(&held, &withheld, &list_boot_starts(robot)))?);
    }
    Ok(output)
}

/// What a bundle does with a loaded segment.
pub(super) enum Delivery {
    /// It merges the segment with its neighbours, and withholds these payloads.
    Rewritten(SequenceSet),
    /// It has the stripped segment as it is.
    Copied,
    /// A replica sends the segment as a part, without these payloads.
    Part(SequenceSet),
}

impl Answer {
    /// Returns how a bundle gets `loaded`, which is a segment of the robot at `robot_index`.
    pub(super) fn choose_delivery(
        &self,
        robot_index: usize,
        loaded: &LoadedSegment,
        redaction: &Redaction,
    ) -> Delivery {
        let (sequences, mut withheld) = (loaded.segment.sequences, list_withheld(self, robot_index, loaded, redaction));
        let lacks_payload = loaded.decoded.iter_entries().map(|entry| entry.get_payload_range().is_none());
        let absent = collect_sequences(sequences.first, lacks_payload);
        if !absent.is_empty() && self.robots[robot_index].is_stripped(loaded.segment.chain, sequences) {
            match (absent.subtract(&withheld).is_empty(), withheld.subtract(&absent).is_empty()) {
                (false, _) => return Delivery::Part(withheld),
                (true, true) => return Delivery::Copied,
                (true, false) => {}
            }
        }
        absent.get_ranges().iter().for_each(|&range| withheld.insert(range));
        Delivery::Rewritten(withheld)
    }
}

/// A segment on its way into a bundle.
pub(super) struct SourceSegment<'a> {
    pub segment: &'a Segment,
    /// The clocks of its first and last entry.
    pub clocks: [ClockReading; 2],
    pub starts_boot: bool,
    /// Whether it is merged with its neighbours if it is small.
    pub is_mergeable: bool,
    pub class: StreamClass,
    pub is_saved: bool,
    /// In ascending order.
    pub receipts: &'a [Receipt],
    /// Has the entries whose payload the bundle withholds.
    pub withheld: &'a SequenceSet,
}

/// Returns the first sequence of each loaded boot.
pub(super) fn list_boot_starts(robot: &DecodedRobot) -> SequenceSet {
    let pairs = robot.branches.iter().flat_map(|branch| branch.entries.windows(2));
    let starts = pairs.filter(|pair| pair[0].boot != pair[1].boot).map(|pair| pair[1].sequence);
    starts.map(|sequence| SequenceRange::new(sequence, sequence)).collect()
}

/// Returns the sequences that have a payload which a bundle of the entries `held` does not disclose.
/// At each of `boot_starts` that can be a lost entry, which has the seed of the boot before.
pub(super) fn list_undisclosed(held: &SequenceSet, withheld: &SequenceSet, boot_starts: &SequenceSet) -> SequenceSet {
    SequenceSet::from_iter([SequenceRange::ALL]).subtract(&held.subtract(withheld).subtract(boot_starts))
}

/// Returns the entries of `loaded` whose payload the bundle must not have.
fn list_withheld(answer: &Answer, robot_index: usize, loaded: &LoadedSegment, redaction: &Redaction) -> SequenceSet {
    let robot = &answer.robots[robot_index];
    let mut previous: Option<Position> = None;
    let entries = loaded.decoded.iter_entries().zip(loaded.decoded.get_hashes());
    let withheld = entries.map(|(entry, &hash)| {
        let next = previous.map(|position| Position { index: position.index + 1, ..position }).filter(|next| {
            let branch = &robot.branches[next.branch];
            next.index < branch.entries.len() && branch.get_hash(next.index, &robot.segments) == hash
        });
        previous = next.or_else(|| {
            find_entry(&robot.branches, &robot.segments, loaded.segment.chain, entry.header().sequence, hash)
        });
        let position = previous.expect("every entry is in a branch");
        let id = EventId { track: answer.table.get_track(robot_index, position.branch), index: position.index as u32 };
        let is_unlisted = answer.listings.get(id) == Listing::Omitted && !is_system_type(entry.event_type());
        is_unlisted
            || answer.withheld.binary_search(&id).is_ok()
            || redaction.applies_to(&robot.record.name, entry.event_type())
    });
    collect_sequences(loaded.segment.sequences.first, withheld)
}

/// Returns the sequences, counted from `first`, for which `flags` is true.
pub(super) fn collect_sequences(mut first: u64, flags: impl Iterator<Item = bool>) -> SequenceSet {
    let to_range = |run: &[bool]| {
        first += run.len() as u64;
        run[0].then(|| SequenceRange::new(first - run.len() as u64, first - 1))
    };
    Vec::from_iter(flags).chunk_by(bool::eq).filter_map(to_range).collect()
}

/// Encodes the ascending `parts`, without any seed that salts an entry in `undisclosed`. With
/// the digest that another bundle has of that entry, the seed would allow guessing its payload.
pub(super) fn write_segments(
    mut parts: &[SourceSegment<'_>],
    undisclosed: &SequenceSet,
) -> Result<Vec<EvidenceSegment>, FormatError> {
    let concealed = &widen_to_salt_runs(undisclosed.get_ranges());
    let (mut segments, mut writer) = (Vec::new(), GroupWriter::default());
    while let [first, ..] = parts {
        let group = parts.split_off(..count_mergeable(parts)).expect("the count is at most the length");
        let is_unchanged = group.len() == 1 && !concealed.overlaps(first.segment.sequences);
        let bytes = if is_unchanged { first.segment.get_bytes().clone() } else { writer.encode(group, concealed)? };
        let receipts = group.iter().flat_map(|part| part.receipts).copied().collect();
        let segment = EvidenceSegment::with_receipts(bytes, group[group.len() - 1].segment.sequences.last, receipts);
        segments.push(EvidenceSegment { class: first.class, is_saved: first.is_saved, ..segment });
    }
    Ok(segments)
}

/// Returns how many of the leading `parts` form one segment.
fn count_mergeable(parts: &[SourceSegment<'_>]) -> usize {
    let is_mergeable =
        |part: &SourceSegment<'_>| part.is_mergeable && part.segment.get_uncompressed_length() < LARGE_SEGMENT_BYTES;
    let first = parts[0].segment;
    let (mut length, mut seal_count) = (first.get_uncompressed_length(), first.seals.len());
    let continuing = parts.windows(2).take_while(|pair| {
        let (previous, next) = (&pair[0], &pair[1]);
        seal_count += next.segment.seals.len();
        length += next.segment.get_uncompressed_length();
        let ranges = || previous.segment.get_sealed_range().zip(next.segment.get_sealed_range());
        length <= TARGET_SEGMENT_BYTES
            && seal_count <= MAX_SEGMENT_SEALS
            && is_mergeable(previous)
            && is_mergeable(next)
            && (previous.segment.chain, previous.is_saved) == (next.segment.chain, next.is_saved)
            && ranges().is_some_and(|(previous, next)| previous.is_continued_by(&next))
            && next.segment.sequences.last - first.sequences.first < MAX_MERGED_ENTRIES
            && is_in_order(previous, next)
    });
    1 + continuing.count()
}

/// Returns whether the format's order rules, which apply within a segment, hold across the boundary.
fn is_in_order(previous: &SourceSegment<'_>, next: &SourceSegment<'_>) -> bool {
    let (last, first) = (previous.clocks[1], next.clocks[0]);
    last.boot == first.boot && last.hlc < first.hlc && last.monotonic_time <= first.monotonic_time && !next.starts_boot
}

#[derive(Default)]
struct GroupWriter {
    builder: SegmentBuilder,
    scratch: DecodedSegment,
}

impl GroupWriter {
    fn encode(&mut self, group: &[SourceSegment<'_>], concealed: &SequenceSet) -> Result<Bytes, FormatError> {
        let first = group[0].segment;
        if group.len() == 1 && !group[0].withheld.overlaps(first.sequences) {
            return self.builder.conceal_seeds(first, concealed, &mut self.scratch);
        }
        self.builder.reset(first.chain, first.sequences.first, first.previous_hash);
        for part in group {
            self.scratch.decode_unverified(part.segment)?;
            let has_withheld = part.withheld.overlaps(part.segment.sequences);
            let mut digests =
                if has_withheld { self.scratch.compute_payload_digests() } else { Vec::new() }.into_iter();
            for entry in self.scratch.iter_entries() {
                let (sequence, digest) =
                    (entry.header.sequence, entry.payload.get_bytes().and_then(|_| digests.next()));
                let payload = if part.withheld.contains(sequence) {
                    Payload::Redacted { digest: digest.unwrap_or_else(|| entry.payload.compute_digest(sequence)) }
                } else if concealed.contains(sequence) {
                    entry.payload.conceal_seed(sequence)
                } else {
                    entry.payload
                };
                self.builder.push_entry(&Entry { payload, ..entry });
            }
        }
        // The last seal of each zone interval is kept: its bounding box can decide a radius selection.
        let mut seals = group.iter().flat_map(|part| &part.segment.seals).peekable();
        while let Some(seal) = seals.next() {
            if seals.peek().is_none_or(|next| next.body.zone_since_sequence != seal.body.zone_since_sequence) {
                self.builder.push_seal(seal);
            }
        }
        Ok(self.builder.finish(Compression::default()))
    }
}
