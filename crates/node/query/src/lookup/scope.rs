//! The parts of a selection that replicas need for an index lookup.

use std::sync::Arc;

use cbb_causality::{Area, Circle, ClockPolicy, Window, ZoneMap};
use cbb_format::NameHash;
use serde::{Deserialize, Serialize};

/// The parts of a selection that replicas need.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LookupScope {
    pub(crate) window: Window,
    pub(crate) zones: Vec<String>,
    pub(crate) circle: Option<Circle>,
    /// The maps of the window; empty without zones or a circle.
    pub(crate) maps: Vec<Arc<ZoneMap>>,
    /// Whether an absence must follow from seals or entries, because a bundle will hold it.
    pub(crate) needs_proofs: bool,
    /// Whether single entries come with the source list that was in force for each.
    pub(crate) needs_source_lists: bool,
    /// The robots that the selection names; empty if it names none.
    pub(crate) subjects: Vec<NameHash>,
    /// The selected types, if records without them may be skipped; otherwise empty.
    pub(crate) types: Vec<NameHash>,
    pub(crate) clock_error_bound_ns: i64,
    /// The number of entries that fill the coordinator's query memory.
    pub(crate) max_entry_count: u64,
    /// As [`cbb_causality::PresencePlanner::min_attested_entries`].
    pub(crate) min_attested_entries: u64,
    /// The most entries of one stream that are read although its wall clock places them outside the window.
    pub(crate) max_undated_entries: u64,
    /// The present retention rules delete no entry that was received from this time on.
    pub(crate) retention_cutoff: i64,
}

impl LookupScope {
    pub(crate) fn get_area(&self) -> Area<'_> {
        Area { zones: &self.zones, circle: self.circle, maps: &self.maps, is_normalized: true }
    }

    pub(crate) fn has_area(&self) -> bool {
        !self.zones.is_empty() || self.circle.is_some()
    }

    pub(crate) fn get_clock_policy(&self, enrolled_at: i64) -> ClockPolicy {
        ClockPolicy::new(self.clock_error_bound_ns, enrolled_at)
    }
}
