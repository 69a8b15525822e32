//! Runs the production code of nodes and robots on one thread, with a simulated clock, network and
//! disks, injects faults, and checks every answer against what really happened.
//!
//! A run is a function of its seed. `docs/testing.md` lists the faults and the checks.

#[cfg(tokio_unstable)]
mod blocking_pool;
mod checks;
mod cluster;
mod faults;
mod fleet;
mod follow_ups;
mod http;
mod investigator;
mod listing;
mod machine;
mod network;
mod operator;
mod run;
mod site;
mod truth;

pub use investigator::Defect;
pub use run::{Outcome, Variant, run_seed, run_variant};
