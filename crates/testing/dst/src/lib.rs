//! Runs the production code of nodes and robots on one thread, with a simulated clock, network and
//! disks, injects faults, and checks every answer against what really happened.
//!
//! A run is a function of its seed. `docs/testing.md` lists the faults and the checks.

#[cfg(test)]
mod acknowledgement_delays;
mod admin_request_checks;
mod administration;
mod audit;
#[cfg(tokio_unstable)]
mod blocking_pool;
mod checks;
mod cluster;
#[cfg(test)]
mod domain_outage;
mod faults;
mod fleet;
mod follow_ups;
mod health;
mod http;
mod investigator;
mod listing;
mod load;
mod machine;
mod network;
mod objects;
mod operator;
#[cfg(test)]
mod overload;
mod panics;
mod parallel;
mod question;
#[cfg(test)]
mod readiness;
mod recovery;
mod run;
mod simulation;
mod site;
mod truth;
mod witness;

pub use investigator::Defect;
pub use parallel::map_in_parallel;
pub use run::{Outcome, Variant, is_recovery_seed, run_seed, run_variant};
