//! What a search, a count or a scan asks for: conditions on single events, and the tallies of their matches.

pub(crate) mod count;
mod field_condition;
pub(crate) mod field_statistics;
pub(crate) mod filter;
pub(crate) mod fixed_machines;
pub(crate) mod pose_tracks;
pub(crate) mod search;
