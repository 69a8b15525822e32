//! Triggers, and the cases that preserve an incident. `docs/incidents.md` describes both.
//!
//! [`policy`] decides without I/O: which case a match joins, what a cursor has read, and which job a case needs next.
//! `service` runs those decisions on a node. All durable state is in the control state and in the bundle stores, so
//! any node continues the work of another.

mod description;
pub mod policy;
mod service;

pub use description::{convert_hold, describe_case, describe_selection, describe_trigger};
pub use service::{BundleStores, CaseHost, Components, is_last_copy, start_service, summarize_coverage};
