//! Decodes and links the segments of one robot, and evaluates the selection on them.

use cbb_causality::{PresenceRecord, Window};
use cbb_format::StreamClass;
use cbb_spill::SpillVec;

use crate::bundle::scope_trimming::restore_cited_streams;
use crate::chain::{Branch, MAX_BRANCHES, link_segments};
use crate::coverage::assess_coverage;
use crate::entry_table::LoadedEntry;
use crate::excerpt::apply_attested_times;
use crate::robot::{BranchIndex, DecodedRobot, IndexedCitation, SegmentBatch};
use crate::segment::SegmentDecoder;
use crate::succession::order_chains;
use crate::timeline::estimate_branch_times;
use crate::{
    BundleVersion, DecodeOptions, EvidenceError, EvidenceHeader, EvidenceSegment, Executor, RobotEvidence, Serial,
};

impl DecodedRobot {
    pub(crate) fn decode(
        header: &EvidenceHeader,
        evidence: RobotEvidence,
        options: DecodeOptions,
        executor: &impl Executor,
    ) -> Result<Self, EvidenceError> {
        Self::decode_with_batches(header, evidence, Vec::new(), options, executor)
    }

    /// Evaluates `evidence` and `batches` together. A presence record is invalid without its shutdown entries.
    pub(crate) fn decode_with_batches(
        header: &EvidenceHeader,
        evidence: RobotEvidence,
        batches: Vec<SegmentBatch>,
        options: DecodeOptions,
        executor: &impl Executor,
    ) -> Result<Self, EvidenceError> {
        let RobotEvidence { record, segments, presence, is_available, findings } = evidence;
        let decoder = SegmentDecoder { header, record: &record, options };
        decoder.verify_seals(presence.iter().flat_map(PresenceRecord::iter_seals))?;
        let segments = decoder.decode_all(segments, executor)?;
        let (branches, indexes, coverage) = (Vec::new(), Vec::new(), None);
        let mut robot = Self {
            record,
            presence,
            is_available,
            findings,
            segments,
            branches,
            indexes,
            coverage,
            ordered_chains: Vec::new(),
            streamed: None,
            skipped: Vec::new(),
            required_entries: Vec::new(),
            stripped: None,
            untrimmed: None,
            version: header.version,
            options,
            clock_error_bound_ns: 0,
        };
        robot.add_batches(header, batches)?;
        Ok(robot)
    }

    /// Decodes more segments, such as the targets of citations, and evaluates the robot again.
    pub fn add_segments(
        &mut self,
        header: &EvidenceHeader,
        segments: Vec<EvidenceSegment>,
    ) -> Result<(), EvidenceError> {
        let segments = self.create_decoder(header).decode_all(segments, &Serial)?;
        self.add_batches(header, vec![SegmentBatch(segments)])
    }

    /// Adds `batches`, which were decoded with this robot's record, and evaluates the robot again.
    pub fn add_batches(&mut self, header: &EvidenceHeader, batches: Vec<SegmentBatch>) -> Result<(), EvidenceError> {
        self.segments.reserve_exact(batches.iter().map(|batch| batch.0.len()).sum());
        batches.into_iter().for_each(|batch| self.segments.extend(batch.0));
        self.relink(header)?;
        restore_cited_streams(self, header)
    }

    /// States which entries of the selection have no payload, for a recorder: only retention removes one from its records.
    /// A record never has a deferred payload, so `expired_digests` names those that have expired.
    pub fn record_expired_payloads(
        &mut self,
        header: &EvidenceHeader,
        expired_digests: &std::collections::BTreeSet<cbb_format::Hash>,
    ) -> Result<(), EvidenceError> {
        let find_range = |(branch, index): (&Branch, &BranchIndex)| {
            let matching =
                branch.locations.iter().zip(index.is_matching.iter()).filter(|(_, is_matching)| **is_matching);
            let entries = matching.map(|(&location, _)| self.get_entry(location));
            let is_expired = |entry: &LoadedEntry<'_>| match entry.get_deferred_digest() {
                Some(digest) => expired_digests.contains(digest),
                None => {
                    let sequence = entry.header().sequence;
                    entry.get_payload_range().is_none()
                        && !self.is_stripped(branch.chain, cbb_format::SequenceRange::new(sequence, sequence))
                }
            };
            let mut sequences = entries.filter(is_expired).map(|entry| entry.header().sequence);
            let first = sequences.next()?;
            Some((branch.chain, first, sequences.next_back().unwrap_or(first)))
        };
        self.record.expired_payloads = self.branches.iter().zip(&self.indexes).filter_map(find_range).collect();
        self.coverage = assess_coverage(self, header)?;
        Ok(())
    }

    pub(crate) fn relink(&mut self, header: &EvidenceHeader) -> Result<(), EvidenceError> {
        self.branches = link_segments(&self.segments, header.version).ok_or_else(|| EvidenceError::LimitExceeded {
            robot: self.record.name.clone(),
            field: "branches",
            limit: MAX_BRANCHES,
        })?;
        for (chain, skipped) in &self.skipped {
            let is_sealed = |branch: &&mut Branch| (branch.chain, branch.class) == (*chain, StreamClass::Sealed);
            if let [trunk] = &mut Vec::from_iter(self.branches.iter_mut().filter(is_sealed))[..] {
                trunk.link_across(&skipped.sequences);
            }
        }
        self.ordered_chains = order_chains(self, header.version);
        self.clock_error_bound_ns = header.site.clock_error_bound_ns;
        if self.has_excerpts() {
            apply_attested_times(self)?;
        } else {
            estimate_branch_times(self, header);
        }
        self.apply_selection(header)
    }

    /// Recomputes everything that depends on the selection.
    pub(crate) fn apply_selection(&mut self, header: &EvidenceHeader) -> Result<(), EvidenceError> {
        let windows = self.list_event_windows(header, header.selection.window());
        self.indexes = self.branches.iter().map(|branch| self.index_branch(branch, header, &windows)).collect();
        self.coverage = assess_coverage(self, header)?;
        Ok(())
    }

    fn index_branch(&self, branch: &Branch, header: &EvidenceHeader, windows: &[Window]) -> BranchIndex {
        let mut index =
            BranchIndex { is_matching: SpillVec::with_capacity(branch.entries.len()), ..BranchIndex::default() };
        index.lengths.reserve_exact(branch.entries.len());
        // What a robot records after it has left was never in force in the site.
        let last_window = windows.last().filter(|_| header.version >= BundleVersion::V3);
        let last_window = last_window.copied().unwrap_or(header.selection.window());
        for (entry_index, (location, time)) in (0..).zip(branch.locations.iter().zip(&branch.timeline.times)) {
            let entry = self.get_entry(*location);
            let event_interval = branch.get_event_time(entry_index as usize).interval;
            let is_matching = windows.iter().any(|&window| event_interval.overlaps(window))
                && header.selection.accepts_type(entry.event_type());
            index.is_matching.push(is_matching);
            index.lengths.push(entry.estimate_length() as u32);
            index.citations.extend(entry.citations().iter().map(|&token| IndexedCitation {
                token,
                index: entry_index,
                is_urgent: entry.header().flags.urgent,
                is_unmerged: token.hlc >= entry.header().hlc,
            }));
            if is_matching && entry.subjects().len() > 0 {
                index.with_subjects.push(entry_index);
            }
            let retained_since = if header.version >= BundleVersion::V4 { event_interval } else { time.interval };
            if entry.header().flags.retained && !retained_since.is_after(last_window) {
                index.retained.push(entry_index);
            }
        }
        index
    }
}

/// Decodes one robot's evidence on the calling thread.
pub fn decode_robot(
    header: &EvidenceHeader,
    evidence: RobotEvidence,
    options: DecodeOptions,
) -> Result<DecodedRobot, EvidenceError> {
    DecodedRobot::decode(header, evidence, options, &Serial)
}
