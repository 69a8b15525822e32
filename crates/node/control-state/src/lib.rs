//! The control state of a cluster: sites, robots, nodes, shards and findings.
//!
//! [`ControlState::apply`] is the only way to change the state. It is deterministic and performs no
//! I/O, so nodes that apply the same [`Command`]s hold equal states. The tables are persistent maps:
//! a clone takes constant time and shares its memory with the original.
//!
//! All times are nanoseconds since the Unix epoch, and are supplied by the command's proposer.

mod access;
mod audit_periods;
mod case_bundles;
mod cases;
mod changes;
mod command;
mod coordinate_system;
mod deferred_expiries;
mod earlier_versions;
mod erasures;
mod error;
mod expiry;
mod findings;
mod fixed_locations;
mod gaps;
mod geojson;
mod holds;
mod imported_cases;
mod imported_robots;
mod index;
mod lineage;
mod log_commands;
mod log_records;
mod log_settings;
mod moves;
mod names;
mod nodes;
pub mod placement;
mod placement_settings;
mod positions;
mod quorum;
mod replica_groups;
mod restoration;
mod retention;
mod retention_rules;
mod retention_schedule;
mod revocation_heads;
mod robots;
mod service_changes;
mod shards;
mod site_retention;
mod sites;
mod state;
mod state_archive;
mod superseded;
mod tables;
mod transitions;
mod triggers;

pub use access::*;
pub use audit_periods::{AttestedPeriod, AuditPeriods};
pub use case_bundles::*;
pub use cases::*;
pub use command::imported_logs::{ImportedLog, ImportedLogs, LogChainLocation};
pub use command::imports::*;
pub use command::transparency::*;
pub use command::{Command, Outcome};
pub use deferred_expiries::{DeferredExpiries, HoldTimes, MISSING_ENTRIES_MARKER};
pub use earlier_versions::{TruncatedState, Version1State, Version2State, Version3State};
pub use erasures::{Erasure, ErasureEvaluation, Erasures, PurgeRequest};
pub use error::CommandError;
pub use expiry::{create_expiry_commands, split_changes};
pub use findings::*;
pub use fixed_locations::FixedLocation;
pub use gaps::{GapAcceptance, GapCause, GapState, GapSummary, LineageCommand, MergedHistory};
pub use holds::*;
pub use imported_robots::ImportedRobot;
pub use lineage::Lineage;
pub use log_commands::*;
pub use log_records::*;
pub use log_settings::*;
pub use moves::{AnnouncedMoves, MoveCommand};
pub use names::{MAX_NAME_BYTES, RECORDER_NAME_PREFIX, validate_name};
pub use nodes::*;
pub use positions::{EraMark, Position};
pub use restoration::{RESTORE_GAP, Restoration};
pub use retention::*;
pub use retention_rules::*;
pub use retention_schedule::RetentionGrace;
pub use revocation_heads::{RevocationHead, RevocationHeads};
pub use robots::*;
pub use service_changes::ServiceChange;
pub use shards::*;
pub use site_retention::SiteRetention;
pub use sites::*;
pub use state::{ControlState, Fleet};
pub use state_archive::StateArchive;
pub use superseded::RECOVERY_PASS_COUNT;
pub use tables::{Table, TableCommand, TableField, Tables};
pub use triggers::*;
