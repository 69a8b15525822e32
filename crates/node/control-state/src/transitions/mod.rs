//! The rules that read or change several parts of the [`ControlState`](crate::ControlState) at once.
//!
//! A module here has the name of the top-level module that defines the types on which it works.

mod cases;
mod deferred_expiries;
mod erasures;
mod fixed_locations;
mod gaps;
mod imported_logs;
mod imported_robots;
mod imports;
mod lineage;
mod lost_history;
mod lost_revocations;
mod merged_access;
mod merged_settings;
mod moves;
mod nodes;
mod restoration;
mod robots;
mod service_changes;
mod setting_stamps;
mod shards;
mod site_retention;
mod sites;
mod transparency;
mod triggers;
