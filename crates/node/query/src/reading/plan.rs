//! What a query reads of one robot, and from which replicas.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_control_state::{ControlState, ReplicaSet, Robot};
use cbb_evidence::{
    DefectRecord, FindingRecord, Inventory, Reason, RobotEvidence, SkippedEntries, StreamedEntries, StrippedSegment,
};
use cbb_format::{ChainId, FindingKind, SequenceRange, SequenceSet, StoredRecord, StreamClass, StreamKey, Summary};

use crate::lookup::expiry::WindowExpiry;
use crate::lookup::presence_proof::PresenceProof;
use crate::reading::context_budget::MAX_ENTRIES_FOR_DEEPER_CONTEXT;
use crate::reading::recovery::Recovery;
use crate::reading::views::StreamViews;
use crate::rpc::reconcile::ReplicaRange;

/// Where to read what a query needs of one robot.
#[derive(Clone)]
pub(crate) struct RobotPlan {
    pub(crate) robot: Arc<Robot>,
    pub(crate) replica_ranges: Vec<(StreamKey, ReplicaRange)>,
    /// Records that came with the index lookup, and so need no read.
    pub(crate) records: Vec<StoredRecord>,
    pub(crate) presence: Option<Box<PresenceProof>>,
    pub(crate) is_available: bool,
    /// Whether the window and any later declaration of a loss are known although it is not `is_available`.
    pub(crate) is_window_confirmed: bool,
    /// Whether `replica_ranges` include records that can declare a loss in the window.
    pub(crate) has_loss_declaration: bool,
    /// Whether no replica found all of those records.
    pub(crate) lacks_loss_declaration: bool,
    pub(crate) payload_bytes: u64,
    /// Whether the plan is the result of a window lookup.
    pub(crate) has_window: bool,
    pub(crate) inventories: Vec<Inventory>,
    /// The sequences that a quorum lacked in the robot's only stream at the window lookup, before its last entry.
    pub(crate) holes: Option<(ChainId, SequenceSet)>,
    /// The entries that the client fetches from the replicas. `replica_ranges` lack them.
    pub(crate) streamed: Option<StreamedEntries>,
    /// The entries that a replica has sent without their payloads. `replica_ranges` lack them too.
    pub(crate) stripped: Option<(StreamKey, Vec<StrippedSegment>)>,
    /// For each stream, the entries that all nodes of its replica ranges have, if they are on one branch.
    pub(crate) common_sequences: Vec<(StreamKey, SequenceSet)>,
    /// For each stream, all entries that a quorum holds. A record can extend past the replica range for which it is read.
    pub(crate) saved_sequences: Vec<(StreamKey, SequenceSet)>,
    /// The sets of which a quorum must hold a saved entry.
    pub(crate) replica_sets: Vec<ReplicaSet>,
    /// Whether a replica holds one unbroken run from before the window to after it.
    pub(crate) spans_window: bool,
    /// As [`crate::lookup::messages::RobotLookup::is_window_stored`].
    pub(crate) is_window_stored: bool,
    pub(crate) omissions: Omissions,
    /// The saved entries of each chain that a type filter makes unnecessary.
    pub(crate) skipped: Vec<(ChainId, SkippedEntries)>,
    /// As [`cbb_evidence::RobotRecord::unlinked_sequences`].
    pub(crate) unlinked_sequences: Vec<(ChainId, u64, u64)>,
}

/// What the index lookups of one robot left out, because of a limit or because it is missing.
#[derive(Clone, Default)]
pub(crate) struct Omissions {
    /// The entries that can be in the window, and are too many to read.
    undated: Vec<DefectRecord>,
    /// For each chain, the entry up to which retained entries are not read.
    last_retained: BTreeMap<ChainId, u64>,
    /// For each chain, [`StreamViews::find_last_hole`] or 0, and [`StreamViews::find_last_discontinuity`].
    discontinuities: BTreeMap<ChainId, (u64, u64)>,
    /// For some of those chains, the start of the last record with a recovery.
    recoveries: BTreeMap<ChainId, u64>,
    /// The entries that the archive did not serve, and whether each range has retained ones.
    unreadable: Vec<(DefectRecord, bool)>,
    /// The arguments of [`WindowExpiry::add_to_record`].
    expiries: Vec<(StreamKey, u64, bool, WindowExpiry)>,
    /// As [`cbb_evidence::RobotRecord::lost_spans`].
    lost_spans: std::collections::BTreeSet<(ChainId, u64, i64, i64)>,
    pub(crate) recovery: Recovery,
}

impl Omissions {
    pub(crate) fn is_empty(&self) -> bool {
        self.undated.is_empty()
            && self.last_retained.is_empty()
            && self.discontinuities.is_empty()
            && self.expiries.is_empty()
            && self.lost_spans.is_empty()
            && self.recovery.is_empty()
            && !self.has_unreadable()
    }

    /// Returns whether the archive failed to serve a part of the index.
    pub(crate) fn has_unreadable(&self) -> bool {
        !self.unreadable.is_empty()
    }

    pub(crate) fn iter_unreadable(&self) -> impl Iterator<Item = DefectRecord> {
        self.unreadable.iter().map(|(defect, _)| *defect)
    }

    fn add_lookup(&mut self, StreamKey { chain, class, .. }: StreamKey, views: &StreamViews) {
        for (range, has_retained) in views.list_unreadable() {
            let unreadable = (describe_unreadable(chain, range), has_retained);
            if !self.unreadable.contains(&unreadable) {
                self.unreadable.push(unreadable);
            }
        }
        let extents = views.iter_searches().flat_map(|search| &search.destroyed_extents);
        self.lost_spans.extend(extents.map(|(sequence, span)| (chain, *sequence, span.from, span.to)));
        // The holes of another class are sealed entries.
        let discontinuity = views.find_last_discontinuity().map(|last| (views.find_last_hole().unwrap_or(0), last));
        self.discontinuities
            .extend(discontinuity.filter(|_| class == StreamClass::Sealed).map(|discontinuity| (chain, discontinuity)));
        let recovery = views.iter_searches().filter_map(|search| search.last_recovery).max();
        self.recoveries.extend(recovery.filter(|_| class == StreamClass::Sealed).map(|recovery| (chain, recovery)));
        let undated: SequenceSet = views.iter_searches().flat_map(|view| view.undated.get_ranges()).copied().collect();
        self.undated.extend(undated.get_ranges().iter().map(|range| DefectRecord {
            chain,
            reason: Reason::TimeUnknown,
            first_sequence: range.first,
            last_sequence: range.last,
        }));
        let last_retained = views.iter_searches().filter_map(|view| view.last_omitted_retained).max();
        self.last_retained.extend(last_retained.map(|sequence| (chain, sequence)));
    }

    /// States the omissions in `evidence`, so that every answer and bundle has them.
    pub(crate) fn add_to_evidence(&self, evidence: &mut RobotEvidence) {
        evidence.record.defects.extend(&self.undated);
        evidence.record.defects.extend(self.iter_unreadable());
        let is_window_expired = self.expiries.iter().any(|(.., expiry)| expiry.overlaps_window());
        for (stream, end, has_conflict, expiry) in &self.expiries {
            expiry.add_to_record(*stream, *end, *has_conflict, is_window_expired, &mut evidence.record);
        }
        self.recovery.add_to_record(&mut evidence.record);
        evidence.record.lost_spans.extend(&self.lost_spans);
        let mut add_finding = |kind, chain, first, last, detail| {
            evidence.findings.push(FindingRecord {
                id: None,
                kind,
                robot: evidence.record.name.clone(),
                chain: Some(chain),
                sequence: Some(first),
                last_sequence: Some(last),
                other_robot: None,
                blames_robot: false,
                detail,
                reported_at: None,
            });
        };
        for (&chain, &sequence) in &self.last_retained {
            let detail = format!(
                "the robot has too many types and sources of retained entries: up to sequence={sequence}, \
                 some that are in force are omitted, and a listed one may have been replaced"
            );
            add_finding(FindingKind::RetainedLimit, chain, 0, sequence, detail);
        }
        for (defect, _) in self.unreadable.iter().filter(|(_, has_retained)| *has_retained) {
            let &DefectRecord { chain, first_sequence: first, last_sequence: last, .. } = defect;
            let detail = format!(
                "sequences {first} to {last} could not be read: any retained entries among them are omitted, \
                 and an earlier listed one may have been replaced"
            );
            add_finding(FindingKind::RetainedLimit, chain, first, last, detail);
        }
        for (&chain, &(hole, sequence)) in &self.discontinuities {
            evidence.findings.push(FindingRecord::from_discontinuity(&evidence.record.name, chain, hole, sequence));
        }
        for (&chain, &sequence) in &self.recoveries {
            evidence.findings.push(FindingRecord::from_recovery(&evidence.record.name, chain, sequence));
        }
    }

    /// Returns the omission of the `unreadable` records, which can have retained entries.
    pub(crate) fn from_unreadable(unreadable: &[DefectRecord]) -> Self {
        Self { unreadable: unreadable.iter().map(|&defect| (defect, true)).collect(), ..Self::default() }
    }
}

/// Returns the defect of `range`, which no replica could read.
pub(crate) fn describe_unreadable(chain: ChainId, range: SequenceRange) -> DefectRecord {
    DefectRecord { chain, reason: Reason::ReplicasUnavailable, first_sequence: range.first, last_sequence: range.last }
}

/// Returns the holes between the held entries of each chain of `streams`, and the sequences from its first conflict on.
fn list_unlinked_sequences(streams: &[(StreamKey, &mut StreamViews)]) -> Vec<(ChainId, u64, u64)> {
    let (mut held, mut unlinked) = (BTreeMap::<ChainId, SequenceSet>::new(), Vec::new());
    for (stream, views) in streams {
        views.list_held_sequences().for_each(|range| held.entry(stream.chain).or_default().insert(range));
        unlinked.extend(views.find_first_conflict().map(|first| (stream.chain, first, u64::MAX)));
    }
    for (&chain, sequences) in &held {
        unlinked.extend(sequences.get_ranges().windows(2).map(|pair| (chain, pair[0].last + 1, pair[1].first - 1)));
    }
    unlinked
}

impl RobotPlan {
    /// Creates a plan that reads nothing.
    pub(crate) fn new(robot: Arc<Robot>, is_available: bool) -> Self {
        Self {
            robot,
            replica_ranges: Vec::new(),
            records: Vec::new(),
            presence: None,
            is_available,
            is_window_confirmed: false,
            has_loss_declaration: false,
            lacks_loss_declaration: false,
            payload_bytes: 0,
            has_window: false,
            inventories: Vec::new(),
            holes: None,
            streamed: None,
            stripped: None,
            common_sequences: Vec::new(),
            saved_sequences: Vec::new(),
            replica_sets: Vec::new(),
            spans_window: false,
            is_window_stored: false,
            omissions: Omissions::default(),
            skipped: Vec::new(),
            unlinked_sequences: Vec::new(),
        }
    }

    /// Creates the plan that reads what the replicas' searches of the robot's `streams` need.
    pub(crate) fn from_views(
        robot: Arc<Robot>,
        is_available: bool,
        streams: &[(StreamKey, &mut StreamViews)],
        replica_sets: &[ReplicaSet],
    ) -> Self {
        let mut plan = Self { replica_sets: replica_sets.to_vec(), ..Self::new(robot, is_available) };
        for (stream, views) in streams {
            let replica_ranges = views.split(&views.get_needed_sequences(), replica_sets);
            plan.is_available &= !views.iter_searches().map(|search| search.is_fork_unreadable).min().unwrap_or(false);
            plan.replica_ranges.extend(
                replica_ranges
                    .into_iter()
                    .chain(views.list_tombstone_ranges())
                    .map(|replica_range| (*stream, replica_range)),
            );
            let attached = views.iter_searches().filter(|_| views.is_same_branch).map(|search| &search.records);
            plan.records.extend(attached.flat_map(|bytes| StoredRecord::parse_all(bytes).unwrap_or_default()));
            // An unsealed copy of a skipped entry would be taken for another entry.
            let has_one_class = streams.iter().filter(|(other, _)| other.chain == stream.chain).count() == 1;
            let skippable = views.choose_skippable().filter(|_| stream.class == StreamClass::Sealed && has_one_class);
            plan.skipped.extend(skippable.map(|skipped| (stream.chain, skipped)));
            plan.common_sequences.extend(views.get_common_sequences().map(|common| (*stream, common)));
            let held = views.split(&SequenceSet::from_iter([SequenceRange::ALL]), replica_sets);
            let saved = held
                .iter()
                .filter(|replica_range| replica_range.is_saved)
                .flat_map(|replica_range| replica_range.sequences.get_ranges());
            plan.saved_sequences.push((*stream, saved.copied().collect()));
            plan.has_loss_declaration |= views.iter_searches().any(|search| search.has_loss);
            plan.lacks_loss_declaration |=
                views.iter_searches().map(|search| search.lacks_loss_declaration).min() == Some(true);
            plan.spans_window |= views.spans_window();
            for expiry in views.iter_searches().filter_map(|search| search.expiry.clone()) {
                let sealed =
                    streams.iter().find(|(other, _)| *other == StreamKey { class: StreamClass::Sealed, ..*stream });
                plan.omissions.expiries.push((
                    *stream,
                    sealed.map_or(0, |(_, ranges)| ranges.get_end_sequence()),
                    views.find_first_conflict().is_some(),
                    expiry,
                ));
            }
            plan.omissions.add_lookup(*stream, views);
            plan.inventories.push(views.create_inventory(*stream));
            plan.payload_bytes += views.iter_searches().map(|search| search.payload_bytes).max().unwrap_or(0);
        }
        plan.unlinked_sequences = list_unlinked_sequences(streams);
        // What the replies can lack is older than the window, so it is no part of an unbroken run across it.
        plan.is_window_confirmed = plan.robot.chains.len() == 1
            && matches!(streams, [(_, views)] if views.is_complete_since_window
                && views.is_same_branch
                && views.spans_window()
                && views.iter_searches().all(|search| !search.is_fork_unreadable));
        plan
    }

    /// Adds the entries of a later plan for the same robot.
    pub(crate) fn extend(&mut self, later: Self) {
        self.replica_ranges.extend(later.replica_ranges);
        self.inventories.extend(later.inventories);
        self.saved_sequences.extend(later.saved_sequences);
        self.replica_sets.extend(later.replica_sets);
        self.unlinked_sequences.extend(later.unlinked_sequences);
        self.omissions.undated.extend(later.omissions.undated);
        self.omissions.last_retained.extend(later.omissions.last_retained);
        self.omissions.discontinuities.extend(later.omissions.discontinuities);
        self.omissions.recoveries.extend(later.omissions.recoveries);
        self.omissions.unreadable.extend(later.omissions.unreadable);
        self.omissions.expiries.extend(later.omissions.expiries);
        self.omissions.lost_spans.extend(later.omissions.lost_spans);
        self.omissions.recovery = later.omissions.recovery;
        self.is_available &= later.is_available;
        self.is_window_stored &= later.is_window_stored;
        self.has_loss_declaration |= later.has_loss_declaration;
        self.lacks_loss_declaration |= later.lacks_loss_declaration;
        self.payload_bytes += later.payload_bytes;
    }

    /// Returns those of [`Self::records`] that overlap `sequences` of `stream`, and the sequences that they lack.
    pub(crate) fn find_records(&self, stream: &StreamKey, sequences: &SequenceSet) -> (Vec<StoredRecord>, SequenceSet) {
        let is_needed = |summary: &Summary| summary.stream == *stream && sequences.overlaps(summary.range.sequences);
        let records = Vec::from_iter(self.records.iter().filter(|record| is_needed(record.get_summary())).cloned());
        let remainder =
            sequences.subtract(&records.iter().map(|record| record.get_summary().range.sequences).collect());
        (records, remainder)
    }

    /// Returns whether a quorum was seen to hold every entry of `record`.
    pub(crate) fn is_record_saved(&self, record: &Summary) -> bool {
        self.saved_sequences
            .iter()
            .any(|(stream, sequences)| *stream == record.stream && sequences.covers(record.range.sequences))
    }

    /// Removes `sequences` of `stream` from the portions.
    pub(crate) fn remove_entries(&mut self, stream: StreamKey, sequences: &SequenceSet) {
        let entry_count = self.count_entries();
        let replica_ranges = self.replica_ranges.iter_mut().filter(|(other, _)| *other == stream);
        replica_ranges
            .for_each(|(_, replica_range)| replica_range.sequences = replica_range.sequences.subtract(sequences));
        self.replica_ranges.retain(|(_, replica_range)| !replica_range.sequences.is_empty());
        self.payload_bytes = self.payload_bytes / entry_count.max(1) * self.count_entries();
    }

    /// Extends each range of the portions to `find_end` of its stream and last sequence, if its holders have those entries.
    pub(crate) fn extend_ranges(&mut self, find_end: impl Fn(&StreamKey, u64) -> Option<u64>) {
        for (stream, replica_range) in &mut self.replica_ranges {
            let common = self.common_sequences.iter().find(|(key, _)| key == stream).map(|(_, common)| common);
            for SequenceRange { last, .. } in replica_range.sequences.get_ranges().to_vec() {
                if let Some(end) = find_end(stream, last).filter(|&end| end > last)
                    && common.is_some_and(|common| common.covers(SequenceRange::new(last, end)))
                {
                    replica_range.sequences.insert(SequenceRange::new(last, end));
                }
            }
        }
    }

    /// Returns whether loading the plan calls no replica.
    pub(crate) fn is_self_contained(&self) -> bool {
        self.replica_ranges.iter().all(|(stream, replica_range)| {
            replica_range.is_saved && self.find_records(stream, &replica_range.sequences).1.is_empty()
        })
    }

    pub(crate) fn count_entries(&self) -> u64 {
        self.replica_ranges.iter().map(|(_, replica_range)| replica_range.sequences.get_count()).sum()
    }
}

/// Removes the skippable entries from `plans`, and leaves in [`RobotPlan::skipped`] only what was removed.
/// An answer that is small, or needs most of its records, is read in full and so has its bundle's order.
pub(crate) fn skip_records(state: &ControlState, plans: &mut [RobotPlan]) {
    let total_count: u64 = plans.iter().map(RobotPlan::count_entries).sum();
    let skippable_count: u64 =
        plans.iter().flat_map(|plan| &plan.skipped).map(|chain_entries| chain_entries.1.sequences.get_count()).sum();
    let is_read_in_full = total_count <= MAX_ENTRIES_FOR_DEEPER_CONTEXT || skippable_count < total_count / 2;
    for plan in plans.iter_mut().filter(|plan| !plan.skipped.is_empty()) {
        // Only a record's seal shows whether a revoked key made it.
        let has_revoked_key = plan.robot.keys.iter().any(|key| key.revocation.is_some());
        let is_forked = state.findings.is_robot_forked(plan.robot.id);
        if is_read_in_full || has_revoked_key || is_forked || !plan.is_available {
            plan.skipped.clear();
            continue;
        }
        let entry_count = plan.count_entries();
        for (chain, SkippedEntries { sequences: skipped, .. }) in &mut plan.skipped {
            let replica_ranges = plan.replica_ranges.iter_mut().filter(|(stream, _)| stream.chain == *chain);
            let (saved, unsaved): (Vec<_>, Vec<_>) = replica_ranges
                .map(|(_, replica_range)| replica_range)
                .partition(|replica_range| replica_range.is_saved);
            unsaved.iter().for_each(|replica_range| *skipped = skipped.subtract(&replica_range.sequences));
            saved
                .into_iter()
                .for_each(|replica_range| replica_range.sequences = replica_range.sequences.subtract(skipped));
        }
        plan.replica_ranges.retain(|(_, replica_range)| !replica_range.sequences.is_empty());
        plan.payload_bytes = plan.payload_bytes / entry_count.max(1) * plan.count_entries();
    }
}
