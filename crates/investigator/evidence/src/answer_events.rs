//! Iterates over and looks up the events of an answer.

use cbb_causality::sort_causally;

use crate::answer::Answer;
use crate::listing::Listing;
use crate::{Event, EventId};

impl Answer {
    /// Returns the listed event at `position`, which must be below [`Answer::len`].
    pub fn get_event(&self, position: usize) -> Event<'_> {
        self.get_event_by_id(self.listed[position])
    }

    /// Returns the listed events in causal order.
    pub fn events(&self) -> impl DoubleEndedIterator<Item = Event<'_>> + ExactSizeIterator {
        self.listed.iter().map(|&id| self.get_event_by_id(id))
    }

    /// Returns every loaded entry in causal order, also system entries and filtered ones.
    pub fn loaded_events(&self) -> impl DoubleEndedIterator<Item = Event<'_>> + ExactSizeIterator {
        let ids = self.loaded.get_or_init(|| sort_causally(&self.list_tracks()).nodes);
        ids.iter().map(|&id| self.get_event_by_id(id))
    }

    /// Returns the listed events chain by chain, which reads memory in order.
    pub fn iter_by_chain(&self) -> impl Iterator<Item = Event<'_>> {
        let ids = (0..self.robots.len()).flat_map(|robot_index| self.list_entry_ids(robot_index));
        ids.filter(|&id| self.listings.get(id) != Listing::Omitted).map(|id| self.get_event_by_id(id))
    }

    /// Returns a loaded entry. `id` must come from this answer.
    #[inline]
    pub fn get_event_by_id(&self, id: EventId) -> Event<'_> {
        Event::new(self, id)
    }

    /// Returns the loaded entries of `robot` at `sequence`: several after a fork or a chain restart.
    pub fn find_events(&self, robot: &str, sequence: u64) -> Vec<Event<'_>> {
        let Ok(robot_index) = self.robots.binary_search_by(|decoded| decoded.record.name.as_str().cmp(robot)) else {
            return Vec::new();
        };
        let branches = self.robots[robot_index].branches.iter().enumerate();
        let ids = branches.filter_map(|(branch_index, branch)| {
            Some(EventId {
                track: self.table.get_track(robot_index, branch_index),
                index: branch.search(sequence)? as u32,
            })
        });
        ids.map(|id| self.get_event_by_id(id)).collect()
    }

    /// As [`cbb_causality::visit_ancestors`], for the loaded entries.
    pub fn visit_ancestors<'a>(&'a self, id: EventId, mut visit: impl FnMut(Event<'a>) -> bool) {
        cbb_causality::visit_ancestors(&self.list_tracks(), id, |id| visit(self.get_event_by_id(id)));
    }
}
