//! Admits live segments, and measures their delay.
//!
//! That delay shrinks the other classes in the platform's [`Scheduler`](cbb_platform::Scheduler).

mod controller;
mod credit;
mod live;
mod quotas;
mod site_budgets;

use cbb_format::SiteId;
use cbb_platform::{Flow, WorkClass};

pub(crate) use self::controller::{AdmissionListener, start_controller};
pub(crate) use self::credit::AccountId;
pub(crate) use self::live::LiveAdmission;
pub(crate) use self::quotas::Quotas;
pub(crate) use self::site_budgets::{SiteBudgets, SiteQueue};

/// The least that a segment counts towards a budget, which bounds the number of segments too.
const MIN_SEGMENT_COST_BYTES: usize = 2 << 10;

pub(crate) fn get_cost(length: usize) -> usize {
    length.max(MIN_SEGMENT_COST_BYTES)
}

/// Returns the flow of `site` within `class`.
pub(crate) fn get_flow(class: WorkClass, site: Option<SiteId>) -> Flow {
    (class, site.map_or(u64::MAX, |site| site.0.into()))
}
