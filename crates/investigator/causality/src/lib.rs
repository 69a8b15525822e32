//! Time intervals, causal order, presence and coverage of recorded chains.
//!
//! Every function here is pure and deterministic. The server and the offline verifier call the
//! same functions, so they give the same answer for the same entries.

mod area;
mod clock;
mod closing;
mod coverage;
mod entry;
mod event_location;
mod geometry;
mod graph;
mod interval;
mod late_event;
mod location;
mod narrowing;
mod order;
mod presence;
mod presence_holes;
mod presence_plan;
mod presence_planner;
mod presence_prefix;
mod relation;
mod sources;
mod tournament;
mod watermark;
mod zone_map;
mod zone_name;

pub use area::{Area, EventRegion, OverlapCache, Region};
pub use clock::{Anchor, AnomalyCause, ChainStart, ClockAnomaly, ClockPolicy, Timeline, estimate_times};
pub use closing::{Closing, ClosingSearch, bound_watermark, has_watermark_promise};
pub use coverage::{ChainStatus, Defect, MissingSpan, Reason, find_missing_spans};
pub use entry::{ChainEntry, EntryKind};
pub use event_location::NeighbourPoses;
pub use geometry::{Circle, Point, Polygon};
pub use graph::{Dependency, DependencySource, NodeId, Track};
pub use interval::{EntryTime, EventDelay, Interval, RECEIPT_DELAY_NS, TimeBasis, Window, to_signed_time};
pub use late_event::LateEvents;
pub use location::{
    Absence, FIRST_LOCATION_LEAD_NS, IndexedAbsence, LocationReport, MAX_HISTORY_ENTRIES, MAX_LINKING_ENTRIES,
    Presence, Tracker,
};
pub use narrowing::{
    Narrowed, estimate_end_times, estimate_summary_times, find_clock_anomalies, list_undated_entries, narrow_window,
};
pub use order::{CausalOrder, sort_causally};
pub use presence::{Hole, PresenceRecord, find_presence_range};
pub use presence_holes::{Statement, StatementKind};
pub use presence_planner::{PoseNeighbours, PresencePlanner};
pub use presence_prefix::encode_prefix;
pub use relation::{EdgeKind, PathStep, Relation, RelationKind, relate, visit_ancestors};
pub use sources::list_window_sources;
pub use watermark::SettledTimes;
pub use zone_map::ZoneMap;
pub use zone_name::normalize_zone_name;
