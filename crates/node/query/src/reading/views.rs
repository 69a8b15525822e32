//! Combines the replicas' index lookups of one stream.

use std::collections::BTreeMap;

use cbb_control_state::ReplicaSet;
use cbb_evidence::{Inventory, Searches, SkippedEntries};
use cbb_format::{NANOSECONDS_PER_SECOND, NodeId, SequenceRange, SequenceSet, StreamKey};

use crate::lookup::messages::{RobotLookup, StreamLookup, StreamSearch};
use crate::lookup::presence_proof::PresenceProof;
use crate::rpc::reconcile::{BranchCheck, Holding, ReplicaRange, list_branch_checks, split_by_replicas};

/// An entry that only one replica holds this long after its receipt is no longer being replicated.
const IN_FLIGHT_NS: u64 = NANOSECONDS_PER_SECOND as u64;
/// The most entries that are read as [`StreamSearch::accepts_tail`] permits.
const MAX_TAIL_ENTRIES: u64 = 4096;

/// The replicas' views of one stream.
pub(crate) struct StreamViews {
    pub(crate) robot_index: usize,
    pub(crate) is_same_branch: bool,
    /// Whether the views are of no up-to-date quorum, but have all that was acknowledged since the window's start.
    pub(crate) is_complete_since_window: bool,
    views: Vec<(NodeId, StreamLookup)>,
    /// The number of leading `views` that are from the quorum. They hold everything that was
    /// acknowledged before the query, so later views only add holders.
    quorum_count: usize,
    /// The result of [`Self::omit_entries_in_flight`].
    in_flight: Option<SequenceRange>,
}

/// Groups the `replies` of a quorum, each of which has the streams of the same robots.
pub(crate) fn group_by_stream(replies: Vec<(NodeId, Vec<RobotLookup>)>) -> BTreeMap<StreamKey, StreamViews> {
    let mut streams = BTreeMap::new();
    for (node, robots) in replies {
        for (robot_index, robot) in robots.into_iter().enumerate() {
            for lookup in robot.streams {
                let create = || StreamViews {
                    robot_index,
                    is_same_branch: false,
                    is_complete_since_window: false,
                    views: Vec::with_capacity(2),
                    quorum_count: 0,
                    in_flight: None,
                };
                let views = streams.entry(lookup.stream).or_insert_with(create);
                views.views.push((node, lookup));
                views.quorum_count += 1;
            }
        }
    }
    streams
}

fn get_held_sequences(lookup: &StreamLookup) -> SequenceSet {
    lookup.ranges.iter().map(|range| range.sequences).collect()
}

fn get_head(lookup: &StreamLookup) -> u64 {
    lookup.ranges.iter().map(|range| range.sequences.last).max().unwrap_or(0)
}

/// Returns whether the search of `lookup` would have needed the entries after its head. The search follows the reading
/// of the ranges, so it can have seen later entries.
fn needs_tail(lookup: &StreamLookup) -> bool {
    let tail = SequenceRange::new(get_head(lookup), SequenceRange::ALL.last);
    lookup.search.as_ref().is_some_and(|search| !search.spans_window && search.needed.overlaps(tail))
}

impl StreamViews {
    pub(crate) fn add_spare_view(&mut self, node: NodeId, lookup: StreamLookup) {
        self.views.push((node, lookup));
    }

    fn iter_lookups(&self) -> impl Iterator<Item = &StreamLookup> + Clone {
        self.views[..self.quorum_count].iter().map(|(_, lookup)| lookup)
    }

    /// Returns the searches of the quorum.
    pub(crate) fn iter_searches(&self) -> impl Iterator<Item = &StreamSearch> + Clone {
        self.iter_lookups().filter_map(|view| view.search.as_deref())
    }

    /// Returns the sequence after the last entry that any replica holds.
    pub(crate) fn get_end_sequence(&self) -> u64 {
        self.iter_lookups().flat_map(|view| &view.ranges).map(|range| range.sequences.last + 1).max().unwrap_or(0)
    }

    /// Returns what the quorum states about `stream`. A search says nothing about entries that its replica lacks.
    pub(crate) fn create_inventory(&self, StreamKey { chain, class, .. }: StreamKey) -> Inventory {
        let mut held: SequenceSet =
            self.iter_lookups().flat_map(|view| &view.ranges).map(|range| range.sequences).collect();
        self.in_flight.into_iter().for_each(|range| held.remove(range));
        let mut searches = Searches::default();
        for (lookup, search) in self.iter_lookups().filter_map(|lookup| Some((lookup, lookup.search.as_ref()?))) {
            searches.merge(&search.searches, &held.subtract(&get_held_sequences(lookup)));
        }
        Inventory { chain, class, held, is_forked: self.find_first_conflict().is_some(), searches }
    }

    /// Returns the sequences that any replica holds.
    pub(crate) fn list_held_sequences(&self) -> impl Iterator<Item = SequenceRange> {
        self.views.iter().flat_map(|(_, view)| &view.ranges).map(|range| range.sequences)
    }

    /// Returns the sequences before the last held entry that no replica holds.
    pub(crate) fn list_holes(&self) -> SequenceSet {
        let before_head = self.get_end_sequence().checked_sub(1).map(|head| SequenceRange::new(0, head));
        SequenceSet::from_iter(before_head).subtract(&self.list_held_sequences().collect())
    }

    /// Returns a sequence from which the held entries can be of several branches. An entry of a fork can follow it
    /// without a hole in the held sequences.
    pub(crate) fn find_first_conflict(&self) -> Option<u64> {
        let pairs = self.views.iter().flat_map(|(_, view)| view.ranges.windows(2));
        let conflicts = pairs.filter(|pair| pair[1].sequences.first <= pair[0].sequences.last + 1);
        let first_sequence = conflicts.map(|pair| pair[1].sequences.first).min();
        first_sequence.or((!self.is_same_branch).then_some(0))
    }

    /// Returns whether a replica holds one unbroken run from before the window to after it, without an omitted entry.
    pub(crate) fn spans_window(&self) -> bool {
        self.iter_searches().any(|search| {
            search.spans_window && !self.in_flight.is_some_and(|in_flight| search.needed.overlaps(in_flight))
        })
    }

    /// Returns whether [`Self::omit_entries_in_flight`] has left out an entry that a search needed.
    pub(crate) fn has_omitted_entry(&self) -> bool {
        self.in_flight.is_some_and(|in_flight| self.iter_searches().any(|search| search.needed.overlaps(in_flight)))
    }

    fn list_holdings(&self) -> Vec<Holding<'_>> {
        self.views.iter().map(|(node, view)| Holding { node: *node, ranges: &view.ranges }).collect()
    }

    /// Sets `is_same_branch` as far as the replies show it, and returns the checks that must still confirm that.
    pub(crate) fn compare_branches(&mut self) -> Vec<BranchCheck> {
        let checks = list_branch_checks(&self.list_holdings());
        self.is_same_branch = checks.is_some();
        let is_confirmed = |check: &BranchCheck| {
            let mut views = self.views.iter().filter(|(node, _)| *node == check.node);
            views.any(|(_, view)| view.recent_heads.contains(&(check.sequence, check.hash)))
        };
        checks.into_iter().flatten().filter(|check| !is_confirmed(check)).collect()
    }

    /// Leaves out the newest entries if only one replica has them yet, at time `now`. The caller knows that all three
    /// replicas are up to date, so no such entry was acknowledged before the query. Saving it would cost a quorum write.
    pub(crate) fn omit_entries_in_flight(&mut self, now: i64) {
        let mut views = Vec::from_iter(self.views.iter().map(|(_, view)| view));
        views.sort_by_key(|view| get_head(view));
        if let [_, second, first] = views[..]
            && self.is_same_branch
            && get_head(second) < get_head(first)
            && first.head_received_at.is_some_and(|time| time.abs_diff(now) < IN_FLIGHT_NS)
        {
            self.in_flight = Some(SequenceRange::new(get_head(second) + 1, u64::MAX));
        }
    }

    /// Discards the search of each replica that has a hole which another searching replica lacks, unless it can have
    /// found more than that replica. Such a search takes the entries after the hole for the neighbours of the window.
    /// On a new replica those are the newest entries, which the transparency log does not have yet.
    pub(crate) fn discard_superseded_searches(&mut self) {
        let supersedes = |lookup: &StreamLookup, other: &StreamLookup| {
            let Some((search, other_search)) = lookup.search.as_ref().zip(other.search.as_ref()) else { return false };
            let (held, other_held) = (get_held_sequences(lookup), get_held_sequences(other));
            let mut unseen = other_held.subtract(&held);
            if search.spans_window && !other_search.has_loss {
                unseen.remove(SequenceRange::new(get_head(lookup) + 1, u64::MAX));
            }
            unseen.is_empty()
                && held.subtract(&other_held).overlaps(SequenceRange::new(0, get_head(other)))
                && search.unreadable.is_empty()
        };
        let has_hole = |view: &StreamLookup| view.ranges.last().is_some_and(|range| range.sequences.first > 0);
        if !self.iter_lookups().any(has_hole) || self.find_first_conflict().is_some() {
            return;
        }
        for index in 0..self.quorum_count {
            if self.iter_lookups().any(|lookup| supersedes(lookup, &self.views[index].1)) {
                self.views[index].1.search = None;
            }
        }
    }

    /// Returns whether the searches have seen all that the other replicas of the quorum hold for the window.
    pub(crate) fn is_searched(&self) -> bool {
        let includes = |searched: &StreamLookup, search: &StreamSearch, other: &StreamLookup| {
            let (head, mut unseen) = (get_head(searched), get_held_sequences(other));
            let tail = SequenceRange::new(head + 1, u64::MAX);
            if !needs_tail(searched) || (search.accepts_tail && get_head(other) <= head + MAX_TAIL_ENTRIES) {
                unseen.remove(tail);
            }
            self.is_same_branch
                && search.unreadable.is_empty()
                && !search.is_fork_unreadable
                && unseen.subtract(&get_held_sequences(searched)).is_empty()
        };
        self.iter_lookups().filter(|view| view.search.is_none()).all(|other| {
            self.iter_lookups().any(|view| view.search.as_ref().is_some_and(|search| includes(view, search, other)))
        })
    }

    pub(crate) fn get_needed_sequences(&self) -> SequenceSet {
        let mut needed: SequenceSet =
            self.iter_searches().flat_map(|search| search.needed.get_ranges()).copied().collect();
        for searched in self.iter_lookups().filter(|view| needs_tail(view)) {
            let unsearched = self.iter_lookups().filter(|view| view.search.is_none());
            let last = unsearched.map(get_head).max().filter(|&last| last > get_head(searched));
            last.into_iter().for_each(|last| needed.insert(SequenceRange::new(get_head(searched) + 1, last)));
        }
        self.in_flight.into_iter().for_each(|range| needed.remove(range));
        needed
    }

    /// Returns the [`StreamSearch::unreadable`] ranges of the replicas, unless one of them could read all that it needed.
    pub(crate) fn list_unreadable(&self) -> Vec<(SequenceRange, bool)> {
        if self.iter_searches().any(|search| search.unreadable.is_empty()) {
            return Vec::new();
        }
        self.iter_searches().flat_map(|search| search.unreadable.iter().copied()).collect()
    }

    /// Returns the start of the last overflow, or hole that no replica fills, between a retained entry and the window.
    pub(crate) fn find_last_discontinuity(&self) -> Option<u64> {
        self.iter_searches().filter_map(|search| search.last_overflow).chain(self.find_last_hole()).max()
    }

    /// Like [`Self::find_last_discontinuity`], for holes alone.
    pub(crate) fn find_last_hole(&self) -> Option<u64> {
        let spans: SequenceSet = self.iter_searches().filter_map(|search| search.retained_span).collect();
        let (first, last) = spans.get_ranges().first().zip(spans.get_ranges().last())?;
        let span = SequenceSet::from_iter([SequenceRange::new(first.first, last.last)]);
        let holes = self.iter_lookups().fold(span, |holes, lookup| holes.subtract(&get_held_sequences(lookup)));
        holes.get_ranges().last().map(|hole| hole.first)
    }

    /// Returns the reads of the tombstones, each from the replicas whose searches found it.
    pub(crate) fn list_tombstone_ranges(&self) -> Vec<ReplicaRange> {
        let mut replica_ranges: Vec<ReplicaRange> = Vec::new();
        let searches = self.views.iter().filter_map(|(node, view)| Some((*node, &view.search.as_ref()?.tombstones)));
        for (node, sequences) in searches.filter(|(_, sequences)| !sequences.is_empty()) {
            match replica_ranges.iter_mut().find(|replica_range| replica_range.sequences == *sequences) {
                Some(replica_range) => replica_range.replica_nodes.push(node),
                None => replica_ranges.push(ReplicaRange {
                    sequences: sequences.clone(),
                    replica_nodes: vec![node],
                    is_saved: true,
                }),
            }
        }
        replica_ranges
    }

    /// Returns the entries that every replica of the quorum holds, if they are on one branch.
    pub(crate) fn get_common_sequences(&self) -> Option<SequenceSet> {
        let held = self.iter_lookups().filter(|_| self.is_same_branch).map(get_held_sequences);
        held.reduce(|left, right| left.intersect(&right))
    }

    /// Whether one replica's verdict holds for all. One that lags can lack the entry that declares a loss.
    fn can_use_one_view(&self) -> bool {
        self.is_same_branch && !self.iter_searches().any(|search| search.has_loss)
    }

    /// Returns the most entries that one replica can skip. Each replica's choice depends on the entries that it keeps.
    pub(crate) fn choose_skippable(&self) -> Option<SkippedEntries> {
        let sets = self.iter_searches().filter(|_| self.can_use_one_view()).map(|search| &search.skippable);
        let mut skipped = sets.max_by_key(|set| set.sequences.get_count())?.clone();
        // The entry before those in flight ends the run.
        self.in_flight
            .iter()
            .for_each(|range| skipped.sequences.remove(SequenceRange::new(range.first - 1, range.last)));
        (!skipped.sequences.is_empty()).then_some(skipped)
    }

    /// Whether a replica of the quorum lacks an entry that another found to be needed, or a branch.
    pub(crate) fn has_needed_difference(&self) -> bool {
        let lacks_needed =
            |view: &StreamLookup| !self.get_needed_sequences().subtract(&get_held_sequences(view)).is_empty();
        let has_equal_ranges = self.iter_lookups().all(|view| view.ranges == self.views[0].1.ranges);
        let has_other_branch = || list_branch_checks(&self.list_holdings()).is_none();
        self.quorum_count == 1 || (!has_equal_ranges && (self.iter_lookups().any(lacks_needed) || has_other_branch()))
    }

    pub(crate) fn split(&self, needed: &SequenceSet, replica_sets: &[ReplicaSet]) -> Vec<ReplicaRange> {
        split_by_replicas(needed, &self.list_holdings(), self.is_same_branch, replica_sets)
    }

    /// Takes the proof with the fewest unsaved entries, of those that report nothing as missing which the quorum
    /// holds, and returns it with those entries. Replicas choose different seals when their blocks differ.
    pub(crate) fn take_presence(
        &mut self,
        replica_sets: &[ReplicaSet],
    ) -> Option<(Box<PresenceProof>, Vec<ReplicaRange>)> {
        let is_held = |missing: SequenceRange| {
            let mut held = self
                .iter_lookups()
                .flat_map(|view| &view.ranges)
                .filter_map(|range| range.sequences.intersect(&missing));
            held.any(|range| self.in_flight.is_none_or(|in_flight| range.first < in_flight.first))
        };
        let choices =
            self.iter_lookups().enumerate().filter(|_| self.can_use_one_view()).filter_map(|(index, view)| {
                let search = view.search.as_ref()?;
                let mut holes = search.presence.as_ref()?.record.holes.iter();
                (!holes.any(|hole| hole.get_sequences().is_some_and(is_held))).then_some(())?;
                let mut replica_ranges = self.split(&search.needed, replica_sets);
                replica_ranges.retain(|replica_range| !replica_range.is_saved);
                Some((index, replica_ranges))
            });
        let count_entries = |replica_ranges: &[ReplicaRange]| {
            replica_ranges.iter().map(|range| range.sequences.get_count()).sum::<u64>()
        };
        let (index, unsaved_replica_ranges) =
            choices.min_by_key(|(_, replica_ranges)| count_entries(replica_ranges))?;
        Some((self.views[index].1.search.as_mut()?.presence.take()?, unsaved_replica_ranges))
    }
}

#[cfg(test)]
mod tests {
    use cbb_causality::{Hole, PresenceRecord};
    use cbb_storage::testing::TestChain;

    use super::*;

    const REPLICA_SETS: &[ReplicaSet] = &[[NodeId(1), NodeId(2), NodeId(3)]];

    /// Returns the index lookup of a replica that holds the entries up to `head`, for a window that ends at entry 50.
    fn create_lookup(head: u64) -> StreamLookup {
        let chain = TestChain::generate(1, 100);
        let holes = Vec::from_iter((head < 50).then_some(Hole { first_sequence: head + 1, ..Hole::ALL }));
        let search = StreamSearch {
            needed: SequenceSet::from_iter([SequenceRange::new(10, head.min(50))]),
            spans_window: holes.is_empty(),
            presence: Some(PresenceProof::from_record(PresenceRecord { holes, ..PresenceRecord::default() })),
            ..StreamSearch::default()
        };
        let recent_heads = vec![(head - 10, chain.get_range(0, head - 10).last_hash)];
        StreamLookup {
            stream: chain.stream,
            ranges: vec![chain.get_range(0, head)],
            recent_heads,
            head_received_at: Some(0),
            search: Some(search.into()),
        }
    }

    fn combine_lookups(lookups: [StreamLookup; 2]) -> StreamViews {
        let replies = (1..)
            .zip(lookups)
            .map(|(id, lookup)| (NodeId(id), vec![RobotLookup { streams: vec![lookup], ..Default::default() }]));
        let mut views = group_by_stream(replies.collect()).pop_first().unwrap().1;
        views.compare_branches();
        views
    }

    /// Returns the first missing entry of the chosen proof, and the number of its unsaved entries.
    fn choose_presence(heads: [u64; 2], spare_head: Option<u64>, now: i64) -> (Option<u64>, u64) {
        let mut views = combine_lookups(heads.map(create_lookup));
        assert_eq!(views.has_needed_difference(), heads[0].min(50) != heads[1].min(50));
        spare_head.into_iter().for_each(|head| views.add_spare_view(NodeId(3), create_lookup(head)));
        views.omit_entries_in_flight(now);
        let (proof, unsaved) = views.take_presence(REPLICA_SETS).unwrap();
        let unsaved_count = unsaved.iter().map(|replica_range| replica_range.sequences.get_count()).sum();
        (proof.record.holes.first().map(|hole| hole.first_sequence), unsaved_count)
    }

    #[test]
    fn uses_no_seals_of_a_replica_that_lacks_a_declared_loss() {
        let search = Some(StreamSearch { has_loss: true, ..StreamSearch::default() }.into());
        let mut views = combine_lookups([create_lookup(60), StreamLookup { search, ..create_lookup(70) }]);
        assert!(views.take_presence(REPLICA_SETS).is_none());
    }

    #[test]
    fn uses_the_seals_of_the_replica_that_is_ahead() {
        assert_eq!(choose_presence([60, 70], None, 0), (None, 0));
        assert_eq!(choose_presence([30, 70], None, 0), (None, 20));
        assert_eq!(choose_presence([30, 70], Some(70), 0), (None, 0));
        assert_eq!(choose_presence([40, 30], Some(45), 0), (Some(41), 0));
    }

    #[test]
    fn omits_what_one_of_three_replicas_holds_only_while_it_is_new() {
        assert_eq!(choose_presence([30, 40], Some(30), 0), (Some(31), 0));
        assert_eq!(choose_presence([30, 40], Some(30), 2 * NANOSECONDS_PER_SECOND), (Some(41), 10));
        assert_eq!(choose_presence([30, 45], Some(40), 0), (Some(46), 5));
    }

    #[test]
    fn skips_entries_up_to_the_last_one_that_is_not_in_flight() {
        let mut ahead = create_lookup(40);
        ahead.search.as_mut().unwrap().skippable.sequences.insert(SequenceRange::new(20, 35));
        let mut views = combine_lookups([create_lookup(30), ahead]);
        views.add_spare_view(NodeId(3), create_lookup(30));
        views.omit_entries_in_flight(0);
        let read = views.get_needed_sequences().subtract(&views.choose_skippable().unwrap().sequences);
        assert_eq!(read.get_ranges(), [SequenceRange::new(10, 19), SequenceRange::new(30, 30)]);
    }

    #[test]
    fn compares_branches_without_a_call_if_the_lag_is_within_the_recent_heads() {
        assert_eq!(combine_lookups([60, 70].map(create_lookup)).compare_branches(), []);
        assert_eq!(combine_lookups([50, 70].map(create_lookup)).compare_branches().len(), 1);
        let mut other_branch = create_lookup(60);
        other_branch.ranges[0].last_hash = Default::default();
        assert_eq!(combine_lookups([other_branch, create_lookup(70)]).compare_branches().len(), 1);
    }

    #[test]
    fn search_that_saw_entries_past_its_ranges_needs_the_other_replica() {
        let mut lagging = create_lookup(30);
        lagging.search.as_mut().unwrap().needed = SequenceSet::from_iter([SequenceRange::new(31, 40)]);
        assert!(!combine_lookups([lagging, StreamLookup { search: None, ..create_lookup(70) }]).is_searched());
    }

    #[test]
    fn search_of_a_new_replica_counts_only_if_it_can_have_found_more() {
        let needs_newest_entries = |head, has_loss| {
            let needed = SequenceSet::from_iter([SequenceRange::new(80, 90)]);
            let search = Some(StreamSearch { needed, has_loss, ..StreamSearch::default() }.into());
            let ranges = vec![TestChain::generate(1, 100).get_range(80, 90)];
            let mut views =
                combine_lookups([create_lookup(head), StreamLookup { ranges, search, ..create_lookup(90) }]);
            views.discard_superseded_searches();
            assert!(views.is_searched());
            views.get_needed_sequences().contains(90)
        };
        assert!(!needs_newest_entries(85, false) && !needs_newest_entries(95, true));
        assert!(needs_newest_entries(85, true) && needs_newest_entries(40, false));
    }

    #[test]
    fn discontinuity_is_an_overflow_of_any_replica_or_a_hole_of_all() {
        let chain = TestChain::generate(1, 100);
        let create_view = |hole: u64, last_overflow| {
            let retained_span = Some(SequenceRange::new(5, 60));
            let search = Some(StreamSearch { retained_span, last_overflow, ..StreamSearch::default() }.into());
            let ranges = vec![chain.get_range(0, hole - 1), chain.get_range(hole + 10, 90)];
            StreamLookup { ranges, search, ..create_lookup(90) }
        };
        let find_discontinuity = |views| combine_lookups(views).find_last_discontinuity();
        assert_eq!(find_discontinuity([create_view(20, None), create_view(40, None)]), None);
        assert_eq!(find_discontinuity([create_view(20, None), create_view(25, None)]), Some(25));
        assert_eq!(find_discontinuity([create_view(20, None), create_view(70, Some(27))]), Some(27));
    }

    #[test]
    fn tombstone_is_read_from_a_replica_that_has_it() {
        let mut expired = create_lookup(70);
        expired.search.as_mut().unwrap().tombstones.insert(SequenceRange::new(10, 10));
        let replica_ranges = combine_lookups([create_lookup(70), expired]).list_tombstone_ranges();
        assert_eq!(
            Vec::from_iter(replica_ranges.into_iter().map(|replica_range| replica_range.replica_nodes)),
            [[NodeId(2)]]
        );
    }

    #[test]
    fn one_search_suffices_unless_the_other_replica_can_hold_more_of_the_window() {
        let is_searched =
            |lookup| combine_lookups([lookup, StreamLookup { search: None, ..create_lookup(70) }]).is_searched();
        assert!(is_searched(create_lookup(60)) && is_searched(create_lookup(80)));
        assert!(!is_searched(create_lookup(40)));
        let mut lagging = create_lookup(40);
        lagging.search.as_mut().unwrap().accepts_tail = true;
        let views = combine_lookups([lagging, StreamLookup { search: None, ..create_lookup(70) }]);
        assert!(views.is_searched() && views.get_needed_sequences().covers(SequenceRange::new(10, 70)));
        let ranges = vec![TestChain::generate(1, 100).get_range(5, 70)];
        assert!(!is_searched(StreamLookup { ranges, ..create_lookup(70) }));
    }
}
