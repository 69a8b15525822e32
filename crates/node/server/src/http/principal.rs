//! The caller of a route, and what it may do.

use std::collections::BTreeSet;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use cbb_api::ErrorCode;
use cbb_api::access::{Permission, Role};
use cbb_control_state::{ControlState, Robot};
use cbb_evidence::Interval;

use super::HttpError;

/// An authenticated caller. A handler extracts it and calls one `authorize_` method.
#[derive(Clone, Debug)]
pub struct Principal {
    /// The name in the audit log and in exported bundles.
    pub name: String,
    /// The caller's role.
    pub role: Role,
    /// The sites that the role applies to; empty means all.
    pub sites: BTreeSet<String>,
}

impl Principal {
    /// Requires `permission` at `site`.
    pub fn authorize_site(&self, permission: Permission, site: &str) -> Result<(), HttpError> {
        self.authorize_any_site(permission)?;
        if self.can_access_site(site) {
            return Ok(());
        }
        Err(self.build_refusal(&format!("has no access to site {site:?}")))
    }

    /// Requires `permission` with no restriction to sites.
    pub fn authorize_all_sites(&self, permission: Permission) -> Result<(), HttpError> {
        self.authorize_any_site(permission)?;
        if self.sites.is_empty() {
            return Ok(());
        }
        Err(self.build_refusal("is restricted to sites, and this operation is cluster-wide"))
    }

    /// Requires `permission` at some site. The handler must then filter its
    /// result with [`Self::can_access_site`].
    pub fn authorize_any_site(&self, permission: Permission) -> Result<(), HttpError> {
        if self.role.has_permission(permission) {
            return Ok(());
        }
        Err(self.build_refusal(&format!("lacks permission {permission:?}")))
    }

    /// Returns whether `site` is in the caller's scope.
    pub fn can_access_site(&self, site: &str) -> bool {
        self.sites.is_empty() || self.sites.contains(site)
    }

    /// Returns whether `robot` is or was at a site in the caller's scope.
    pub fn can_access_robot(&self, state: &ControlState, robot: &Robot) -> bool {
        self.can_access_events(state, robot, Interval::UNBOUNDED)
    }

    /// Returns whether what `robot` recorded at some time of `interval` belongs to a site in the
    /// caller's scope. As in a query, only a move bounds the events of a site.
    pub fn can_access_events(&self, state: &ControlState, robot: &Robot, interval: Interval) -> bool {
        let moves = robot.site_history.get(1..).unwrap_or_default();
        let first_index = moves.partition_point(|stay| stay.since < interval.earliest);
        let last_index = moves.partition_point(|stay| stay.since <= interval.latest);
        let stays = robot.site_history.iter().take(last_index + 1).skip(first_index);
        let mut sites = stays.filter_map(|stay| state.sites.get(stay.site));
        self.sites.is_empty() || sites.any(|site| self.can_access_site(&site.name))
    }

    fn build_refusal(&self, cause: &str) -> HttpError {
        let message = format!("{:?} with role {} {cause}", self.name, self.role.as_str());
        HttpError::new(ErrorCode::Forbidden, message)
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Principal {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, HttpError> {
        let principal = parts.extensions.get::<Self>().cloned();
        principal.ok_or_else(|| HttpError::new(ErrorCode::Unauthenticated, "no credential"))
    }
}
