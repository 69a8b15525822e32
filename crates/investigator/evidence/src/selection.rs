//! The question that an answer responds to.

use cbb_causality::{Circle, Window};
use cbb_format::system::is_system_type;
use serde::{Deserialize, Serialize};

use crate::format_time;

/// A site, a time window, and optional filters. Times are nanoseconds since the Unix epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Selection {
    /// The site's name.
    pub site: String,
    /// First instant of the window.
    pub from: i64,
    /// Last instant of the window.
    pub to: i64,
    /// Selects the robots that were in any of these zones during the window.
    pub zones: Vec<String>,
    /// Selects the robots that were in this disc during the window.
    pub near: Option<Circle>,
    /// Restricts the selection, and its coverage, to these robots.
    pub robots: Vec<String>,
    /// Restricts the result to these event types.
    pub types: Vec<String>,
    /// Also lists the `cbb.*` entries.
    pub include_system: bool,
    /// Has the recorder load every entry that the result cites, whatever that costs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub include_all_context: bool,
}

/// Why a selection cannot be evaluated.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum SelectionError {
    /// The window ends before it starts.
    #[error("the window is reversed: from={} is after to={}", format_time(*from), format_time(*to))]
    ReversedWindow { from: i64, to: i64 },
    /// The disc is not a region of the plane.
    #[error("near needs finite values and a radius of at least 0, not x={}, y={}, radius={}", .0.x, .0.y, .0.radius)]
    InvalidCircle(Circle),
    /// A list is too long.
    #[error("the selection has {count} {field}, above the limit of {}", Selection::MAX_NAMES)]
    TooManyNames { field: &'static str, count: usize },
    /// A selection on a bundle asks for more than the bundle holds.
    #[error("the selection is not inside the bundle's selection: {0}")]
    OutsideBundle(String),
    /// A selection on a bundle names a zone that the bundle does not.
    #[error("unknown zone {0:?}: neither the bundle's map nor any of its entries names it")]
    UnknownZone(String),
}

impl Selection {
    /// The limit on the length of `zones`, `robots` and `types`.
    pub const MAX_NAMES: usize = 10_000;

    /// Selects all of `site` from `from` to `to`.
    pub fn new(site: impl Into<String>, from: i64, to: i64) -> Self {
        Self { site: site.into(), from, to, ..Self::default() }
    }

    /// Checks everything that does not depend on the registry.
    pub fn validate(&self) -> Result<(), SelectionError> {
        if self.from > self.to {
            return Err(SelectionError::ReversedWindow { from: self.from, to: self.to });
        }
        if let Some(circle @ Circle { x, y, radius }) = self.near
            && !(x.is_finite() && y.is_finite() && radius.is_finite() && radius >= 0.0)
        {
            return Err(SelectionError::InvalidCircle(circle));
        }
        for (field, names) in [("zones", &self.zones), ("robots", &self.robots), ("types", &self.types)] {
            if names.len() > Self::MAX_NAMES {
                return Err(SelectionError::TooManyNames { field, count: names.len() });
            }
        }
        Ok(())
    }

    /// Returns the time window.
    pub fn window(&self) -> Window {
        Window { from: self.from, to: self.to }
    }

    /// Returns whether zones or a disc restrict the selection.
    pub fn has_area(&self) -> bool {
        !self.zones.is_empty() || self.near.is_some()
    }

    /// Returns whether the `robots` filter accepts `name`.
    pub fn accepts_robot(&self, name: &str) -> bool {
        self.robots.is_empty() || self.robots.iter().any(|robot| robot == name)
    }

    /// Returns whether the result lists entries of `event_type`. Naming a system type lists it.
    #[inline]
    pub fn accepts_type(&self, event_type: &str) -> bool {
        if self.types.is_empty() {
            self.include_system || !is_system_type(event_type)
        } else {
            self.types.iter().any(|accepted| accepted == event_type)
        }
    }

    /// Checks that evidence gathered for `outer` is sufficient for this selection.
    pub fn check_inside(&self, outer: &Self) -> Result<(), SelectionError> {
        let is_subset = |inner: &[String], outer: &[String]| {
            outer.is_empty() || (!inner.is_empty() && inner.iter().all(|name| outer.contains(name)))
        };
        let reason = if self.site != outer.site {
            format!("its site is {:?}", outer.site)
        } else if self.from < outer.from || self.to > outer.to {
            format!("its window is {} to {}", format_time(outer.from), format_time(outer.to))
        } else if !is_subset(&self.zones, &outer.zones) {
            format!("its zones are {:?}", outer.zones)
        } else if !is_subset(&self.robots, &outer.robots) {
            format!("its robots are {:?}", outer.robots)
        } else if !is_subset(&self.types, &outer.types) {
            format!("its types are {:?}", outer.types)
        } else if let Some(Circle { x, y, radius }) = outer.near.filter(|&circle| self.near != Some(circle)) {
            format!("it is near {x},{y},{radius}")
        } else {
            return Ok(());
        };
        Err(SelectionError::OutsideBundle(reason))
    }
}
