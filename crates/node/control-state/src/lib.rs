//! The control state of a cluster: sites, robots, nodes, shards and findings.
//!
//! [`ControlState::apply`] is the only way to change the state. It is deterministic and performs no
//! I/O, so nodes that apply the same [`Command`]s hold equal states. The tables are persistent maps:
//! a clone takes constant time and shares its memory with the original.
//!
//! All times are nanoseconds since the Unix epoch, and are supplied by the command's proposer.

mod access;
mod audit_periods;
mod changes;
mod command;
mod coordinate_system;
mod deferred_expiries;
mod earlier_versions;
mod error;
mod expiry;
mod findings;
mod fixed_locations;
mod gaps;
mod geojson;
mod holds;
mod imported_logs;
mod imported_robots;
mod imports;
mod index;
mod lineage;
mod moves;
mod names;
mod nodes;
pub mod placement;
mod quorum;
mod restoration;
mod retention;
mod retention_schedule;
mod revocation_heads;
mod robots;
mod shards;
mod sites;
mod state;
mod state_archive;
mod superseded;
mod transparency;

pub use access::*;
pub use audit_periods::{AttestedPeriod, AuditPeriods};
pub use command::{Command, Outcome};
pub use deferred_expiries::{DeferredExpiries, HoldTimes};
pub use earlier_versions::{TruncatedState, Version1State, Version2State};
pub use error::CommandError;
pub use expiry::{create_expiry_commands, split_changes};
pub use findings::*;
pub use fixed_locations::FixedLocation;
pub use gaps::{GapAcceptance, GapCause, GapState, GapSummary, LineageCommand, MergedHistory};
pub use holds::*;
pub use imported_logs::{ImportedLog, ImportedLogs, LogChainLocation};
pub use imported_robots::ImportedRobot;
pub use imports::*;
pub use lineage::{EraMark, Lineage, Position};
pub use moves::{AnnouncedMoves, MoveCommand};
pub use names::{MAX_NAME_BYTES, validate_name};
pub use nodes::*;
pub use restoration::{RESTORE_GAP, Restoration};
pub use retention::*;
pub use retention_schedule::{ExpiryCutoffs, RetentionGrace};
pub use revocation_heads::{RevocationHead, RevocationHeads};
pub use robots::*;
pub use shards::*;
pub use sites::*;
pub use state::{ControlState, Fleet};
pub use state_archive::StateArchive;
pub use superseded::RECOVERY_PASS_COUNT;
pub use transparency::*;
