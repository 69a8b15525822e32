//! Finds the schema entry that is in force for an event.

use std::collections::{BTreeSet, HashMap};

use cbb_format::{ChainId, ChannelSchema};

use crate::{Answer, Event, EventId, Reason};

/// The schema entries of an answer.
#[derive(Default)]
pub struct SchemaIndex {
    /// By chain and described event type, in causal order.
    entries: HashMap<ChainId, HashMap<String, Vec<EventId>>>,
    /// The first entry of each branch, and each entry whose predecessor is not loaded.
    run_starts: BTreeSet<EventId>,
}

impl SchemaIndex {
    /// Indexes the loaded entries of `answer`.
    pub fn new(answer: &Answer) -> Self {
        let mut index = Self::default();
        for event in answer.loaded_events() {
            if event.id().index == 0 || event.predecessor().is_none() {
                index.run_starts.insert(event.id());
            }
            if let Some(event_type) = event.event_type().strip_prefix(ChannelSchema::TYPE_PREFIX)
                && event.is_retained()
            {
                index.entries.entry(event.chain()).or_default().entry(event_type.into()).or_default().push(event.id());
            }
        }
        index
    }

    /// Returns the schema entry of `event`, unless an entry that `answer` lacks can have replaced it.
    pub fn find_entry(&self, answer: &Answer, event: &Event<'_>) -> Option<EventId> {
        let versions = self.entries.get(&event.chain())?.get(event.event_type())?.iter().copied();
        let mut run_end = Some(event.id());
        while let Some(end) = run_end {
            let start = *self.run_starts.range(..=end).next_back()?;
            if let Some(id) = versions.clone().rfind(|id| (start..=end).contains(id)) {
                return Some(id);
            }
            run_end = answer.get_event_by_id(start).predecessor().map(|event| event.id());
        }
        // The answer has the retained entries that are in force in its window, for each selected robot.
        let summary = answer.get_summary();
        let has_earlier_hole = summary.incomplete.iter().any(|span| {
            use Reason::{BacklogPending, Gap, RecorderLoss, ReplicasUnavailable};
            matches!(span.reason, BacklogPending | Gap | RecorderLoss | ReplicasUnavailable)
                && span.from < event.entry_interval().earliest
                && span.robot == event.robot()
        });
        let window = answer.get_header().selection.window();
        // The entry in force at the window's start also describes each earlier event that follows it.
        let is_replaced_before_window = |id| {
            let entry = answer.get_event_by_id(id);
            entry.sequence() > event.sequence() && entry.interval().earliest <= window.from
        };
        let has_context = !has_earlier_hole
            && event.interval().earliest <= window.to
            && (event.interval().overlaps(window) || !versions.clone().any(is_replaced_before_window))
            && summary.selected.binary_search_by(|robot| robot.as_str().cmp(event.robot())).is_ok();
        let mut entries = versions.filter(|_| has_context).map(|id| answer.get_event_by_id(id));
        entries
            .rfind(|candidate| candidate.sequence() < event.sequence())
            .filter(|entry| !entry.is_forked() && !entry.is_before_hole())
            .map(|entry| entry.id())
    }
}
