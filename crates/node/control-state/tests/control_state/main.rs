//! Tests of the control state's commands and of placement.

mod commands;
mod disk_placement;
mod fixtures;
mod lineage;
mod lost_revocations;
mod merge;
mod placement;
mod replay;
mod retention;
mod superseded;
