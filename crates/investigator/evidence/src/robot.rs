//! One robot's decoded evidence. `robot_evaluation` builds it.

use cbb_causality::{AnomalyCause, EntryKind, PresenceRecord, Window};
use cbb_format::{ChainId, Seal, SequenceRange, SequenceSet, StreamClass, StreamKey, Token};
use cbb_spill::SpillVec;

use crate::chain::{Branch, Location, Position, find_entry};
use crate::entry_table::LoadedEntry;
use crate::segment::{LoadedSegment, SegmentDecoder};
use crate::verdicts::Coverage;
use crate::{
    BundleVersion, DecodeOptions, EvidenceError, EvidenceHeader, EvidenceSegment, FindingRecord, Receipt, RobotRecord,
    Serial, SiteScope, SkippedEntries, StreamedEntries,
};

/// One robot's entries, authenticated, linked and bounded in time.
#[derive(Clone, Debug)]
pub struct DecodedRobot {
    pub(crate) record: RobotRecord,
    pub(crate) presence: Option<PresenceRecord>,
    pub(crate) is_available: bool,
    pub(crate) findings: Vec<FindingRecord>,
    pub(crate) segments: SpillVec<LoadedSegment>,
    pub(crate) branches: Vec<Branch>,
    /// The result of `order_chains`.
    pub(crate) ordered_chains: Vec<crate::ChainRecord>,
    /// One element per branch.
    pub(crate) indexes: Vec<BranchIndex>,
    /// `None` for a robot that only gives context.
    pub(crate) coverage: Option<Coverage>,
    /// The entries that replicas send in parts. Their time bounds are in `skipped`.
    pub(crate) streamed: Option<Box<StreamedEntries>>,
    /// The argument of each [`Self::add_skipped_entries`].
    pub(crate) skipped: Vec<(ChainId, SkippedEntries)>,
    pub(crate) required_entries: Vec<(ChainId, cbb_format::SequenceRange)>,
    /// The arguments of [`Self::add_stripped`].
    pub(crate) stripped: Option<(cbb_format::StreamKey, cbb_format::SequenceSet)>,
    /// `Some` if `trim_to_scope` has removed a stream.
    pub(crate) untrimmed: Option<std::sync::Arc<UntrimmedRobot>>,
    /// The rules by which the segments were linked.
    pub(crate) version: BundleVersion,
    pub(crate) options: DecodeOptions,
    pub(crate) clock_error_bound_ns: i64,
}

/// The entries of a branch that the steps across robots visit.
#[derive(Clone, Debug, Default)]
pub(crate) struct BranchIndex {
    /// For each entry: whether it is in the window and of a selected type.
    pub is_matching: SpillVec<bool>,
    /// For each entry: about how many bytes it has uncompressed.
    pub lengths: SpillVec<u32>,
    /// All citations, in the order of their entries.
    pub citations: SpillVec<IndexedCitation>,
    /// Matching entries that have subjects.
    pub with_subjects: SpillVec<u32>,
    /// Retained entries that are not certainly after the window, or after a departure in it.
    pub retained: SpillVec<u32>,
}

/// A copy of a citation. The steps across robots run on one thread, and reading the citations from
/// their segments would cost it several cache misses each.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IndexedCitation {
    pub token: Token,
    /// The citing entry's index in its branch.
    pub index: u32,
    pub is_urgent: bool,
    /// Whether `hlc` does not increase along the citation.
    pub is_unmerged: bool,
}

impl BranchIndex {
    /// Returns the citations of the entry at `index`.
    pub fn get_citations(&self, index: u32) -> &[IndexedCitation] {
        let later = &self.citations[self.citations.partition_point(|citation| citation.index < index)..];
        &later[..later.partition_point(|citation| citation.index == index)]
    }
}

/// Authenticated segments of one robot that are not linked yet.
#[derive(Debug)]
pub struct SegmentBatch(pub(crate) SpillVec<LoadedSegment>);

impl SegmentBatch {
    /// Decodes some `segments` of the robot that `record` describes, on the calling thread.
    pub fn decode(
        header: &EvidenceHeader,
        record: &RobotRecord,
        segments: impl IntoIterator<Item = EvidenceSegment>,
        options: DecodeOptions,
    ) -> Result<Self, EvidenceError> {
        SegmentDecoder { header, record, options }.decode_all(segments, &Serial).map(Self)
    }
}

impl DecodedRobot {
    /// Adds `ranges` to [`RobotRecord::preceding_ranges`].
    pub fn add_preceding_ranges(&mut self, ranges: Vec<crate::PrecedingRange>) {
        self.record.preceding_ranges.extend(ranges);
        self.record.preceding_ranges.sort_unstable();
        self.record.preceding_ranges.dedup();
    }

    /// Returns whether the entry of `branch` at `sequence` is in one of [`RobotRecord::preceding_ranges`].
    pub(crate) fn precedes_revocation(&self, branch: &Branch, sequence: u64) -> bool {
        self.record.preceding_ranges.iter().any(|&(chain, first, last, hash)| {
            (chain == branch.chain && (first..=last).contains(&sequence))
                && crate::chain::find_entry(&self.branches, &self.segments, chain, last, hash)
                    .and_then(|head| crate::chain::find_ancestor_branch(&self.branches, head, sequence))
                    .is_some_and(|holder| std::ptr::eq(holder, branch))
        })
    }

    /// Adds `defects`, and returns whether any is new. The next [`Self::add_batches`] evaluates them.
    pub fn add_defects(&mut self, mut defects: Vec<crate::DefectRecord>) -> bool {
        defects.retain(|defect| !self.record.defects.contains(defect));
        self.record.defects.extend(&defects);
        !defects.is_empty()
    }

    /// States that no quorum has answered for the robot, and returns whether that is new, like [`Self::add_defects`].
    pub fn mark_unavailable(&mut self) -> bool {
        std::mem::take(&mut self.is_available)
    }

    /// Adds to [`RobotRecord::unlinked_sequences`], like [`Self::add_defects`].
    pub fn add_unlinked_sequences(&mut self, ranges: &[(ChainId, u64, u64)]) -> bool {
        let all_ranges = std::collections::BTreeSet::from_iter(self.record.unlinked_sequences.iter().chain(ranges));
        let has_new_range = all_ranges.len() > self.record.unlinked_sequences.len();
        self.record.unlinked_sequences = all_ranges.into_iter().copied().collect();
        has_new_range
    }

    /// Adds the `skipped` entries of each chain. The next [`Self::add_batches`] evaluates them.
    pub fn add_skipped_entries(&mut self, skipped: Vec<(ChainId, SkippedEntries)>) {
        self.skipped.extend(skipped);
    }

    /// Returns the skipped entries of each chain, even if some were loaded later.
    pub fn get_skipped_entries(&self) -> &[(ChainId, SkippedEntries)] {
        &self.skipped
    }

    /// Returns the seals of the presence record.
    pub fn list_standalone_seals(&self) -> impl Iterator<Item = &Seal> {
        self.presence.iter().flat_map(PresenceRecord::iter_seals)
    }

    pub(crate) fn create_decoder<'a>(&'a self, header: &'a EvidenceHeader) -> SegmentDecoder<'a> {
        SegmentDecoder { header, record: &self.record, options: self.options }
    }

    /// Returns whether coverage or results depend on the robot's segments. Otherwise they give
    /// only context, which the citing entries' hashes authenticate.
    pub(crate) fn affects_verdicts(&self, header: &EvidenceHeader) -> bool {
        (self.coverage.is_some() && self.presence.is_none())
            || self.indexes.iter().any(|index| !index.with_subjects.is_empty())
            || !header.path.is_empty()
            || (self.is_selected() && !self.segments.is_empty())
    }

    /// Returns the registry's state for the robot.
    pub fn get_record(&self) -> &RobotRecord {
        &self.record
    }

    /// Returns whether the answer lists the robot's events.
    pub fn is_selected(&self) -> bool {
        self.coverage.as_ref().is_some_and(|coverage| coverage.location.is_selected)
    }

    /// Returns whether presence seals stand for the robot's entries, although a fork has made them void.
    pub(crate) fn has_forked_presence(&self) -> bool {
        let mut spans = self.coverage.iter().flat_map(|coverage| &coverage.missing);
        self.list_standalone_seals().next().is_some() && spans.any(|span| span.reason == crate::Reason::Fork)
    }

    /// Returns whether the selection must account for the robot, and nothing of it is missing.
    pub fn is_covered(&self) -> bool {
        self.coverage.as_ref().is_some_and(|coverage| coverage.missing.is_empty())
    }

    /// Returns whether the selection must account for the robot, and something of it is missing.
    pub fn is_incomplete(&self) -> bool {
        self.coverage.as_ref().is_some_and(|coverage| !coverage.missing.is_empty())
    }

    /// Returns whether the robot is `not_sealed` although it has a sealed entry that is certainly after `window_end`.
    /// A running robot then seals its closing watermark within about a second.
    pub fn has_pending_watermark(&self, window_end: i64) -> bool {
        let is_open = |coverage: &Coverage| coverage.missing.iter().any(|span| span.reason == crate::Reason::NotSealed);
        let has_later_entry = |branch: &Branch| {
            branch.class == StreamClass::Sealed
                && branch.timeline.times.last().is_some_and(|time| time.interval.earliest > window_end)
        };
        self.coverage.as_ref().is_some_and(is_open) && self.branches.iter().any(has_later_entry)
    }

    /// Returns the site's clock error bound with which the intervals were computed.
    pub fn get_clock_error_bound(&self) -> i64 {
        self.clock_error_bound_ns
    }

    /// Returns the chain of each citation in the robot's entries.
    pub fn iter_cited_chains(&self) -> impl Iterator<Item = ChainId> {
        self.indexes.iter().flat_map(|index| &index.citations).map(|citation| citation.token.chain)
    }

    /// Returns whether a loaded or streamed entry has `event_type`.
    pub fn has_event_type(&self, event_type: &str) -> bool {
        self.get_streamed()
            .is_some_and(|streamed| streamed.event_types.contains(&cbb_format::NameHash::new(event_type)))
            || self.segments.iter().any(|loaded| loaded.decoded.list_types().any(|name| name == event_type))
    }

    /// Returns the entries on which an [`Evaluator`](crate::Evaluator) has found its windows to depend. They exclude a prefetch.
    pub fn get_required_entries(&self) -> &[(ChainId, cbb_format::SequenceRange)] {
        &self.required_entries
    }

    /// Returns the number of distinct decoded entries.
    pub fn get_entry_count(&self) -> usize {
        self.branches.iter().map(|branch| branch.entries.len()).sum()
    }

    /// Returns the number of entries in the window and of a selected type, or 0 unless the robot is selected.
    pub fn count_selected_entries(&self) -> usize {
        let indexes = self.indexes.iter().filter(|_| self.is_selected());
        indexes.map(|index| index.is_matching.iter().filter(|&&is_matching| is_matching).count()).sum::<usize>()
            + self.get_streamed().map_or(0, |streamed| streamed.event_count)
    }

    /// Returns whether the robot is selected, and the entry at `index` of `branch` overlaps the window. Every route reads
    /// such an entry, unless it is skipped or streamed.
    pub(crate) fn is_in_selected_window(&self, header: &EvidenceHeader, branch: &Branch, index: usize) -> bool {
        self.is_selected() && branch.get_event_time(index).interval.overlaps(header.selection.window())
    }

    /// Returns the number of such entries, with the skipped and the streamed ones.
    pub fn count_window_entries(&self, header: &EvidenceHeader) -> u64 {
        let count_entries = |branch: &Branch| {
            let indexes = (0..branch.entries.len()).filter(|&index| self.is_in_selected_window(header, branch, index));
            let get_distance = |index: usize| match &branch.entries[..=index] {
                [.., previous, entry] if entry.is_linked => entry.sequence - previous.sequence,
                _ => 1,
            };
            indexes.map(get_distance).sum::<u64>()
        };
        self.branches.iter().map(count_entries).sum()
    }

    /// Returns whether the anchors of a loaded boot contradict each other. Its intervals are then
    /// the proven bounds, which can be wider than the summaries suggested.
    pub fn has_clock_anomaly(&self) -> bool {
        let mut anomalies = self.branches.iter().flat_map(|branch| &branch.timeline.anomalies);
        anomalies.any(|anomaly| anomaly.cause != AnomalyCause::WallClock)
    }

    /// Returns the parts of `window` whose events belong to the selected site.
    pub(crate) fn list_event_windows(&self, header: &EvidenceHeader, window: Window) -> Vec<Window> {
        crate::SiteScope::Sites([header.selection.site.clone()].into()).list_windows(&self.record, window)
    }

    /// Returns the parts of the selected window for which the answer must account for the robot.
    ///
    /// An enrolment or a retirement bounds them only if the robot's entries agree with it.
    pub(crate) fn list_service_windows(&self, header: &EvidenceHeader) -> Vec<Window> {
        let (window, placements) = (header.selection.window(), &self.record.placements);
        let branches = || self.branches.iter().filter(|_| header.version != BundleVersion::V1 && !self.has_excerpts());
        // Boot 0 only creates the chain, which precedes the enrolment.
        let mut first_times = branches()
            .filter_map(|branch| branch.timeline.times.get(branch.entries.iter().position(|entry| entry.boot > 0)?));
        let is_early = placements.first().is_some_and(|first| {
            first_times.any(|time| time.interval.latest < first.from && !time.interval.is_after(window))
        });
        let retired_at = placements.last().and_then(|last| last.to).unwrap_or(i64::MAX);
        // A retired robot is expected until it has shut down again.
        let ends = branches().filter_map(|branch| {
            let (entry, interval) = (branch.entries.last()?, branch.timeline.times.last()?.interval);
            let has_ended = entry.kind == EntryKind::Shutdown && branch.class == StreamClass::Sealed;
            let end = if has_ended { interval.earliest.saturating_sub(1).max(window.from) } else { i64::MAX };
            (interval.latest >= retired_at.max(window.from)).then_some(end)
        });
        let can_have_late_event =
            header.version >= BundleVersion::V5 && placements.first().is_some_and(|first| window.from < first.from);
        let late_starts =
            branches().filter(|_| can_have_late_event).filter_map(|branch| branch.find_first_delayed_time(window));
        let start = if is_early { i64::MIN } else { late_starts.min().unwrap_or(i64::MAX) };
        let service = Window { from: start, to: ends.max().unwrap_or(i64::MIN) };
        self.record.list_extended_windows(&header.selection.site, window, service)
    }

    /// Returns whether only a wall clock places some loaded entry outside `window`.
    pub(crate) fn has_wall_clock_bracket(&self, window: Window) -> bool {
        let mut entries = self.branches.iter().flat_map(|branch| branch.entries.iter().zip(&branch.timeline.times));
        entries.any(|(entry, time)| {
            let is_enrolment = entry.sequence == 0 || (entry.boot, entry.kind) == (0, EntryKind::Shutdown);
            !is_enrolment && !time.interval.overlaps(window) && time.without_wall_clock().overlaps(window)
        })
    }

    /// Returns an entry.
    #[inline]
    pub(crate) fn get_entry(&self, location: Location) -> LoadedEntry<'_> {
        self.segments[location.segment as usize].decoded.get_entry(location.row as usize)
    }

    /// Returns the entry of which every field matches `token`.
    pub(crate) fn find_target(&self, token: &Token) -> Option<Position> {
        let position = find_entry(&self.branches, &self.segments, token.chain, token.sequence, token.hash)?;
        let location = self.branches[position.branch].locations[position.index];
        (self.get_token(location) == *token).then_some(position)
    }

    #[inline]
    pub(crate) fn get_token(&self, location: Location) -> Token {
        self.segments[location.segment as usize].decoded.get_token(location.row as usize)
    }

    /// Returns the sealed branches of `chain`, the trunk first.
    pub(crate) fn list_sealed_branches(&self, chain: ChainId) -> impl Iterator<Item = &Branch> {
        self.branches.iter().filter(move |branch| branch.chain == chain && branch.class == StreamClass::Sealed)
    }

    /// Returns whether two sealed entries of `chain` have the same sequence and boot. Otherwise a restart after a lost
    /// write explains its fork.
    pub(crate) fn has_fork_in_one_boot(&self, chain: ChainId) -> bool {
        let branches = Vec::from_iter(self.list_sealed_branches(chain));
        (1..branches.len()).any(|count| {
            let first = branches[count].entries[0];
            branches[..count].iter().any(|earlier| {
                earlier.search(first.sequence).is_some_and(|index| earlier.entries[index].boot == first.boot)
            })
        })
    }

    /// Returns the first sequence at which two loaded sealed entries of `chain` conflict.
    pub(crate) fn find_fork(&self, chain: ChainId) -> Option<u64> {
        let mut branches = self.list_sealed_branches(chain);
        let trunk = branches.next()?;
        let find_divergence = |first: &cbb_causality::ChainEntry| {
            if first.is_linked {
                return first.sequence;
            }
            // An entry that is not linked conflicts through the hash before it. Nor can it descend from an entry with
            // later clocks. For example, the new entries of a restored image are no ancestors of the old branch's end.
            let earlier_count =
                trunk.entries.partition_point(|entry| entry.boot <= first.boot && entry.hlc < first.hlc);
            let later_entry = trunk.entries.get(earlier_count).filter(|_| self.version >= BundleVersion::V4);
            later_entry.map_or(u64::MAX, |entry| entry.sequence).min(first.sequence.saturating_sub(1))
        };
        branches.map(|branch| find_divergence(&branch.entries[0])).min()
    }

    /// Returns whether the robot's entries are excerpts.
    pub(crate) fn has_excerpts(&self) -> bool {
        self.segments.iter().any(|loaded| loaded.attested_time.is_some())
    }

    /// Returns whether no claim of the answer depends on the robot's segments.
    pub(crate) fn gives_only_context(&self, header: &EvidenceHeader) -> bool {
        !self.affects_verdicts(header)
            && self.presence.iter().all(|presence| presence.list_boot_ends().next().is_none())
    }

    /// Adds `entries`. The next [`Self::add_batches`] evaluates them, and [`Self::remove_invalid_streamed`] must follow
    /// that and each later change.
    pub fn add_streamed(&mut self, mut entries: StreamedEntries) {
        self.skipped = vec![(entries.stream.chain, std::mem::take(&mut entries.bounds))];
        self.streamed = Some(Box::new(entries));
    }

    /// Returns the entries that a bundle holds in parts.
    pub fn get_streamed(&self) -> Option<&StreamedEntries> {
        self.streamed.as_deref()
    }

    /// Returns the receipt of each streamed record, in ascending order.
    pub(crate) fn iter_streamed_receipts(&self) -> impl Iterator<Item = Receipt> {
        let skipped = self.skipped.iter().filter(|_| self.streamed.is_some());
        skipped.flat_map(|(_, skipped)| &skipped.receipts).map(|(receipt, _)| *receipt)
    }

    /// States that the segments of `stream` which lack a payload among `sequences` are stripped.
    pub fn add_stripped(&mut self, stream: StreamKey, sequences: SequenceSet) {
        self.stripped = Some((stream, sequences));
    }

    /// Returns whether only replicas have some of the entries or their payloads, so that a node cannot render the answer.
    pub fn needs_parts(&self) -> bool {
        self.streamed.is_some() || self.stripped.is_some()
    }

    pub(crate) fn is_stripped(&self, chain: ChainId, sequences: SequenceRange) -> bool {
        self.stripped.as_ref().is_some_and(|(stream, stripped)| stream.chain == chain && stripped.covers(sequences))
    }
}

pub(crate) type Stream = (ChainId, StreamClass);

/// A robot as it was before `trim_to_scope` removed `removed_streams`.
#[derive(Debug)]
pub(crate) struct UntrimmedRobot {
    pub(crate) robot: DecodedRobot,
    pub(crate) scope: SiteScope,
    pub(crate) removed_streams: Vec<Stream>,
}
