//! Finds every event of a time range that matches a filter, on the replicas that hold it.
//!
//! The `coordinator` first decides each robot's `coverage`, and then divides the `ranges` that a quorum holds among
//! the replicas. In each `step`, a replica chooses `candidates` by its index, and runs the query's evaluation on
//! them. It reduces their matches to counts, to the `best_matches` of a search, or to the `rows` of a scan.

mod best_matches;
mod candidates;
mod coordinator;
mod coverage;
mod deferred;
mod irregularities;
mod messages;
mod poses;
mod prefilter;
mod ranges;
mod reduction;
mod rows;
mod search;
mod step;

pub(crate) use best_matches::BestMatches;
pub(crate) use coordinator::{ScanOutcome, ScanTarget};
pub use coverage::RobotScan;
pub(crate) use irregularities::FindIrregularities;
pub(crate) use messages::Match;
pub(crate) use ranges::ListScanRanges;
pub(crate) use reduction::{StreamSequences, list_unloaded_streams};
pub use rows::ScanSlot;
pub(crate) use step::register_scan_handler;
