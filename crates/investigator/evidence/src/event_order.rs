//! Orders some of the loaded entries, so that the others have no influence on the result.
//!
//! Which other entries are loaded depends on the tier and on the route. They are treated as omitted, and `hlc`
//! carries the order through them.

use cbb_causality::{CausalOrder, ChainEntry, Dependency, DependencySource, EntryTime, Track, Window, sort_causally};
use cbb_spill::SpillVec;

use crate::chain::Position;
use crate::robot::IndexedCitation;
use crate::{Answer, EventId};

/// The entries of one track that take part in a sort.
#[derive(Default)]
struct Members {
    /// Their indexes in the track, in ascending order.
    indexes: SpillVec<u32>,
    entries: SpillVec<ChainEntry>,
    times: SpillVec<EntryTime>,
}

impl Answer {
    /// Returns `ids` in causal order.
    pub fn sort_events(&self, ids: impl IntoIterator<Item = EventId>) -> Vec<EventId> {
        let ids = std::collections::BTreeSet::from_iter(ids);
        let order = self.sort_members(|id| ids.contains(&id), Window { from: i64::MIN, to: i64::MAX });
        order.nodes.iter().copied().filter(|id| ids.contains(id)).collect()
    }

    /// Sorts the entries for which `is_member` holds, and both ends of each citation that `hlc` and the intervals
    /// do not order. An unmerged citation counts only in `window`.
    pub(crate) fn sort_members(&self, is_member: impl Fn(EventId) -> bool, window: Window) -> CausalOrder {
        let mut ends = self.list_irregular_ends(window);
        ends.sort_unstable();
        let create_members = |track| {
            let (branch, mut members) = (self.table.get_branch(&self.robots, track).1, Members::default());
            let ids = (0..branch.entries.len() as u32).map(|index| EventId { track, index });
            members
                .indexes
                .extend(ids.filter(|id| is_member(*id) || ends.binary_search(id).is_ok()).map(|id| id.index));
            members.entries.extend(members.indexes.iter().map(|&index| branch.entries[index as usize]));
            members.times.extend(members.indexes.iter().map(|&index| branch.timeline.times[index as usize]));
            members
        };
        let tracks = 0..self.table.get_track_count();
        let members = Vec::from_iter(tracks.clone().map(create_members));
        let find_member = |id: EventId| {
            let index =
                members[id.track as usize].indexes.partition_point(|&index| index <= id.index).checked_sub(1)?;
            Some((EventId { index: index as u32, ..id }, members[id.track as usize].indexes[index] == id.index))
        };
        let dependencies =
            Vec::from_iter(tracks.map(|track| {
                self.list_dependencies(track, members[track as usize].indexes.iter().copied(), find_member)
            }));
        let tracks = members.iter().zip(&dependencies).map(|(Members { entries, times, .. }, dependencies)| Track {
            entries,
            times,
            dependencies,
        });
        let mut order = sort_causally(&Vec::from_iter(tracks));
        let ids = order.nodes.iter_mut().chain(&mut order.conflicts);
        ids.for_each(|id| id.index = members[id.track as usize].indexes[id.index as usize]);
        order
    }

    fn list_irregular_ends(&self, window: Window) -> Vec<EventId> {
        let mut ends = Vec::new();
        for track in 0..self.table.get_track_count() {
            let (robot_index, branch_index) = self.table.get_indexes(track);
            for citation in &self.robots[robot_index].indexes[branch_index].citations {
                let Some(target) = self.table.resolve(&self.robots, &citation.token).target else { continue };
                let citing = EventId { track, index: citation.index };
                let [cause, effect] = [target, citing].map(|id| self.get_event_by_id(id).entry_interval());
                if (citation.is_unmerged && effect.overlaps(window)) || cause.earliest > effect.latest {
                    ends.extend([target, citing]);
                }
            }
        }
        ends
    }

    /// Returns the edges into the entries at the ascending `indexes` of `track`, and the points at which omitted entries
    /// precede them. `find_member` returns the last sorted entry up to an entry of a track, and whether that is the entry itself.
    pub(crate) fn list_dependencies(
        &self,
        track: u32,
        indexes: impl Iterator<Item = u32>,
        find_member: impl Fn(EventId) -> Option<(EventId, bool)>,
    ) -> SpillVec<Dependency> {
        let (robot_index, branch_index) = self.table.get_indexes(track);
        let (robot, branch) = self.table.get_branch(&self.robots, track);
        let find_position = |position: Position| {
            find_member(EventId {
                track: self.table.get_track(robot_index, position.branch),
                index: position.index as u32,
            })
        };
        let mut ancestors = std::iter::successors(branch.parent, |position| robot.branches[position.branch].parent);
        let parent = ancestors.find_map(find_position).map(|(id, _)| id);
        let has_parent = branch.parent.and_then(find_position).is_some_and(|(_, is_same)| is_same);
        let mut citations = robot.indexes[branch_index].citations.iter().peekable();
        let (mut dependencies, mut previous) = (SpillVec::new(), None);
        for (member_index, index) in (0..).zip(indexes) {
            let entry = &branch.entries[index as usize];
            let mut add_source = |source| dependencies.push(Dependency { index: member_index, source });
            if let Some(parent) = parent.filter(|_| member_index == 0) {
                add_source(DependencySource::Predecessor(parent));
            }
            let has_previous =
                previous.replace(index).map_or(index == 0 && has_parent, |previous| previous + 1 == index);
            let hlc = entry.hlc.saturating_sub(1);
            if !(has_previous && branch.follows_predecessor(index as usize)) && entry.sequence > 0 {
                // The omitted entries of a selected robot are outside the window. The time bounds that put an entry
                // outside the window also decide which entries can precede that entry.
                add_source(DependencySource::Omitted { hlc, trusts_wall_clock: robot.is_selected() });
            }
            while let Some(IndexedCitation { token, index: citing, .. }) =
                citations.next_if(|citation| citation.index <= index)
            {
                if *citing == index {
                    add_source(match self.table.resolve(&self.robots, token).target.and_then(&find_member) {
                        Some((target, true)) => DependencySource::Citation(target),
                        // Even if loaded entries contradict the token, its target can be on an omitted branch.
                        // A forged `hlc` must not make the entry wait for its own descendants.
                        _ => DependencySource::Omitted { hlc: token.hlc.min(hlc), trusts_wall_clock: false },
                    });
                }
            }
        }
        dependencies
    }
}
