//! The sites that a caller may read.

use std::collections::BTreeSet;

use crate::{Interval, RobotRecord, Window};

/// The sites whose recorded data a caller may read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SiteScope {
    /// Every site.
    All,
    /// Only these sites.
    Sites(BTreeSet<String>),
}

impl RobotRecord {
    /// Returns each site of the robot with the period whose events belong to it.
    ///
    /// Only a move bounds a period. Events from before an enrolment or after a retirement are evidence.
    pub fn iter_site_intervals(&self) -> impl Iterator<Item = (&str, Window)> {
        self.placements.iter().enumerate().map(|(index, placement)| {
            let from = if index == 0 { i64::MIN } else { placement.from };
            (&*placement.site, Window { from, to: self.placements.get(index + 1).map_or(i64::MAX, |next| next.from) })
        })
    }

    /// Returns the sites to which what the robot recorded at some time of `interval` belongs.
    pub fn iter_sites(&self, interval: Interval) -> impl Iterator<Item = &str> {
        self.iter_site_intervals()
            .filter(move |(_, site_interval)| interval.overlaps(*site_interval))
            .map(|(site, _)| site)
    }
}

impl SiteScope {
    /// Returns whether the scope has `site`.
    pub fn contains(&self, site: &str) -> bool {
        match self {
            Self::All => true,
            Self::Sites(sites) => sites.contains(site),
        }
    }

    /// Returns whether the robot of `record` was in the scope at some time of `interval`.
    pub fn overlaps(&self, record: &RobotRecord, interval: Interval) -> bool {
        *self == Self::All || record.iter_sites(interval).any(|site| self.contains(site))
    }

    /// Returns whether the robot of `record` was in the scope during all of `interval`.
    pub fn covers(&self, record: &RobotRecord, interval: Interval) -> bool {
        self.overlaps(record, interval) && record.iter_sites(interval).all(|site| self.contains(site))
    }

    /// Returns the parts of `window` in which the robot of `record` was in the scope.
    pub fn list_windows(&self, record: &RobotRecord, window: Window) -> Vec<Window> {
        let site_intervals = record.iter_site_intervals().filter(|(site, _)| self.contains(site));
        let parts = site_intervals.map(|(_, site_interval)| Window {
            from: site_interval.from.max(window.from),
            to: site_interval.to.min(window.to),
        });
        parts.filter(|part| part.from <= part.to).collect()
    }
}
