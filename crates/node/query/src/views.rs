//! Combines the replicas' index lookups of one stream.

use std::collections::BTreeMap;

use cbb_causality::PresencePlan;
use cbb_control_state::ReplicaSet;
use cbb_evidence::SkippedEntries;
use cbb_format::{NodeId, SequenceRange, SequenceSet, StreamKey};

use crate::messages::StreamLookup;
use crate::reconcile::{Holding, Portion, split_by_holders};

/// The replicas' views of one stream.
pub(crate) struct StreamViews {
    pub(crate) robot_index: usize,
    pub(crate) is_same_branch: bool,
    views: Vec<(NodeId, StreamLookup)>,
    /// The number of leading `views` that are from the quorum. They hold everything that was
    /// acknowledged before the query, so later views only add holders.
    quorum_count: usize,
}

/// The seals that stand for a stream.
pub(crate) struct PresenceChoice<'a> {
    pub(crate) plan: &'a PresencePlan,
    /// The replicas that hold every entry on which `plan` depends.
    pub(crate) holders: Vec<NodeId>,
    /// Those of the entries that no quorum was seen to hold.
    pub(crate) unsaved_portions: Vec<Portion>,
}

/// Groups the `replies` of a quorum, each of which has the streams of the same robots.
pub(crate) fn group_by_stream(replies: Vec<(NodeId, Vec<Vec<StreamLookup>>)>) -> BTreeMap<StreamKey, StreamViews> {
    let mut streams = BTreeMap::new();
    for (node, robots) in replies {
        for (robot_index, lookups) in robots.into_iter().enumerate() {
            for lookup in lookups {
                let create = || StreamViews {
                    robot_index,
                    is_same_branch: false,
                    views: Vec::with_capacity(2),
                    quorum_count: 0,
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

impl StreamViews {
    pub(crate) fn add_spare_view(&mut self, node: NodeId, lookup: StreamLookup) {
        self.views.push((node, lookup));
    }

    /// Returns the index lookups of the quorum.
    pub(crate) fn iter_lookups(&self) -> impl Iterator<Item = &StreamLookup> {
        self.views[..self.quorum_count].iter().map(|(_, lookup)| lookup)
    }

    pub(crate) fn list_holdings(&self) -> Vec<Holding<'_>> {
        self.views.iter().map(|(node, view)| Holding { node: *node, ranges: &view.ranges }).collect()
    }

    pub(crate) fn get_needed_sequences(&self) -> SequenceSet {
        self.iter_lookups().flat_map(|view| view.needed.get_ranges()).copied().collect()
    }

    /// Returns the entries that every replica of the quorum holds, if they are on one branch.
    pub(crate) fn get_common_sequences(&self) -> Option<SequenceSet> {
        let held = self.iter_lookups().filter(|_| self.is_same_branch).map(get_held_sequences);
        held.reduce(|left, right| left.intersect(&right))
    }

    /// Whether one replica's verdict holds for all. One that lags can lack the entry that declares a loss.
    fn can_use_one_view(&self) -> bool {
        self.is_same_branch && !self.iter_lookups().any(|view| view.has_loss)
    }

    /// Returns the most entries that one replica can skip. Each replica's choice depends on the entries that it keeps.
    pub(crate) fn choose_skippable(&self) -> Option<&SkippedEntries> {
        let sets = self.iter_lookups().filter(|_| self.can_use_one_view()).map(|view| &view.skippable);
        sets.filter(|set| !set.sequences.is_empty()).max_by_key(|set| set.sequences.get_count())
    }

    /// Whether a replica of the quorum lacks an entry that another found to be needed.
    pub(crate) fn has_needed_difference(&self) -> bool {
        let lacks_needed =
            |view: &StreamLookup| !self.get_needed_sequences().subtract(&get_held_sequences(view)).is_empty();
        let has_equal_ranges = self.iter_lookups().all(|view| view.ranges == self.views[0].1.ranges);
        self.quorum_count == 1 || (!has_equal_ranges && self.iter_lookups().any(lacks_needed))
    }

    pub(crate) fn split(&self, needed: &SequenceSet, replica_sets: &[ReplicaSet]) -> Vec<Portion> {
        split_by_holders(needed, &self.list_holdings(), self.is_same_branch, replica_sets)
    }

    /// Returns the plan with the fewest unsaved entries, of those that report nothing as missing which
    /// the quorum holds. Replicas choose different seals when their blocks differ, and each choice is a proof.
    pub(crate) fn choose_presence(&self, replica_sets: &[ReplicaSet]) -> Option<PresenceChoice<'_>> {
        let is_usable = self.can_use_one_view();
        let choices = self.views.iter().filter(|_| is_usable).filter_map(|(_, view)| {
            let plan = view.presence.as_ref()?;
            let mut held = self.iter_lookups().flat_map(|other| &other.ranges);
            if held.any(|range| plan.missing.overlaps(range.sequences)) {
                return None;
            }
            let mut sequences = view.needed.clone();
            plan.sequences.iter().chain(&plan.reference).for_each(|&it| sequences.insert(SequenceRange::new(it, it)));
            let mut portions = self.split(&sequences, replica_sets);
            let mut holders = portions.first()?.holders.clone();
            holders.retain(|node| portions.iter().all(|portion| portion.holders.contains(node)));
            portions.retain(|portion| !portion.is_saved);
            Some(PresenceChoice { plan, holders, unsaved_portions: portions })
        });
        let count_unsaved = |choice: &PresenceChoice<'_>| -> u64 {
            choice.unsaved_portions.iter().map(|portion| portion.sequences.get_count()).sum()
        };
        choices.clone().find(|choice| choice.unsaved_portions.is_empty()).or_else(|| choices.min_by_key(count_unsaved))
    }
}

#[cfg(test)]
mod tests {
    use cbb_storage::testing::TestChain;

    use super::*;

    /// Returns the index lookup of a replica that holds the entries up to `head`, for a window that ends at entry 50.
    fn create_lookup(head: u64) -> StreamLookup {
        let (chain, last) = (TestChain::generate(1, 100), head.min(50));
        let missing = (head < 50).then_some(SequenceRange::new(head + 1, u64::MAX));
        StreamLookup {
            undated: SequenceSet::default(),
            last_omitted_retained: None,
            skippable: SkippedEntries::default(),
            stream: chain.stream,
            ranges: vec![chain.get_range(0, head)],
            needed: SequenceSet::from_iter([SequenceRange::new(10, last)]),
            presence: Some(PresencePlan {
                sequences: vec![last],
                is_continuous: missing.is_none(),
                missing: missing.into_iter().collect(),
                ..PresencePlan::default()
            }),
            spans_window: missing.is_none(),
            payload_bytes: 0,
            has_loss: false,
            has_subjects: false,
        }
    }

    /// Returns the chosen seal, its holders and the number of unsaved entries.
    fn choose_presence(heads: [u64; 2], spare_head: Option<u64>) -> (u64, Vec<u32>, u64) {
        let replies = (1..).zip(heads).map(|(id, head)| (NodeId(id), vec![vec![create_lookup(head)]]));
        let mut views = group_by_stream(replies.collect()).pop_first().unwrap().1;
        assert_eq!(views.has_needed_difference(), heads[0].min(50) != heads[1].min(50));
        spare_head.into_iter().for_each(|head| views.add_spare_view(NodeId(3), create_lookup(head)));
        views.is_same_branch = true;
        let choice = views.choose_presence(&[[1, 2, 3].map(NodeId)]).unwrap();
        let unsaved_count = choice.unsaved_portions.iter().map(|portion| portion.sequences.get_count()).sum();
        (choice.plan.sequences[0], choice.holders.iter().map(|node| node.0).collect(), unsaved_count)
    }

    #[test]
    fn uses_no_seals_of_a_replica_that_lacks_a_declared_loss() {
        let ahead = StreamLookup { has_loss: true, presence: None, ..create_lookup(70) };
        let replies = vec![(NodeId(1), vec![vec![create_lookup(60)]]), (NodeId(2), vec![vec![ahead]])];
        let mut views = group_by_stream(replies).pop_first().unwrap().1;
        views.is_same_branch = true;
        assert!(views.choose_presence(&[[1, 2, 3].map(NodeId)]).is_none());
    }

    #[test]
    fn uses_the_seals_of_the_replica_that_is_ahead() {
        assert_eq!(choose_presence([60, 70], None), (50, vec![1, 2], 0));
        assert_eq!(choose_presence([30, 70], None), (50, vec![2], 20));
        assert_eq!(choose_presence([30, 70], Some(70)), (50, vec![2, 3], 0));
        assert_eq!(choose_presence([40, 30], Some(45)), (40, vec![1, 3], 0));
    }
}
