//! The coordinator's reads: it combines the replicas' lookups into a plan for each robot, and fetches the records.

mod branch_copies;
pub(crate) mod context_budget;
pub(crate) mod deferred_checks;
mod entry_hashes;
pub(crate) mod expired_copies;
pub(crate) mod fetch;
pub(crate) mod plan;
pub(crate) mod planner;
pub(crate) mod recovery;
pub(crate) mod revocation;
pub(crate) mod targets;
mod views;
