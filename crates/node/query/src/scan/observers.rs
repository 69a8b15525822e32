//! Finds the robots whose missing events can name a selected robot as a subject.
//!
//! A query of some robots lists such events, and has the coverage of the named robots alone.

use std::time::Duration;

use cbb_evidence::Selection;
use cbb_warning::{Warning, WarningKind};
use futures::future::try_join_all;

use super::coverage::{CoverageCheck, ScanCoverage};
use crate::ScopedEngine;
use crate::matching::filter::{EventFilter, SiteFilter};

/// The query starts after this long, with a warning that names no robot.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);

impl ScopedEngine {
    /// Returns the warning about the incomplete robots of the site that `selection` does not name. It must return before
    /// the query starts, or an upload between the two would be in neither.
    pub async fn describe_incomplete_observers(&self, selection: &Selection) -> Option<Warning> {
        if selection.robots.is_empty() || selection.validate().is_err() {
            return None;
        }
        let session = &self.create_session(true, true);
        let site = session.find_permitted_site(&selection.site).ok()?;
        let robots = session.state.robots.iter_site(site.id).filter(|robot| {
            robot.was_in_site(site.id, selection.from, selection.to) && !selection.accepts_robot(&robot.name)
        });
        let filter = SiteFilter {
            index: 0,
            name: site.name.clone(),
            time_zone: site.time_zone.clone(),
            clock_error_bound_ns: site.clock_error_bound_ns,
            window: selection.window(),
            robots: Vec::new(),
            filter: EventFilter::default(),
        };
        let coverage = ScanCoverage::new(None);
        let check = &CoverageCheck {
            session,
            coverage: &coverage,
            site: &filter,
            window: filter.window,
            needs_payloads: false,
        };
        let shards = session.shards.group_by_shard(robots.map(|robot| (robot.clone(), ())));
        let checks =
            Vec::from_iter(shards.into_iter().map(|(shard, robots)| {
                check.assess_shard(shard, robots.into_iter().map(|(robot, ())| robot).collect())
            }));
        if !matches!(tokio::time::timeout(CHECK_TIMEOUT, try_join_all(checks)).await, Ok(Ok(_))) {
            let message =
                "The coverage of the site's other robots is unknown, and their events can name a selected robot.";
            return Some(Warning::new(WarningKind::ObserversIncomplete, message));
        }
        let (reasons, ..) = coverage.finish();
        let names = Vec::from_iter(reasons.iter().map(|(robot, reason)| format!("{robot} ({})", reason.as_str())));
        let label =
            "These other robots are incomplete, so an event that names a selected robot as a subject can be missing";
        Warning::from_names(WarningKind::ObserversIncomplete, label, &names)
    }
}
