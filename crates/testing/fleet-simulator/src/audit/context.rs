//! What every check of one answer compares that answer with.

use std::collections::BTreeMap;

use crate::audit::selection::{SavedSnapshot, Selection};
use crate::plan::Plan;
use crate::truth::FleetTruth;

/// The listed events of each boot, as (sequence, position in the answer) in answer order.
pub type Listings = BTreeMap<(u32, u32), Vec<(u64, usize)>>;

/// The inputs that all checks of one answer share.
#[derive(Clone, Copy)]
pub struct AuditContext<'a> {
    /// The plan of the run.
    pub plan: &'a Plan,
    /// What happened.
    pub truth: &'a FleetTruth,
    /// What was asked.
    pub selection: &'a Selection,
    /// What was acknowledged before it was asked.
    pub saved: &'a SavedSnapshot,
}
