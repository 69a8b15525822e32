//! The caller of a route, and what it may do.

use std::collections::BTreeSet;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use cbb_api::ErrorCode;
use cbb_api::access::{Permission, Role};
use cbb_server::revocations::Credential;

use crate::HttpError;

/// An authenticated caller. A handler extracts it and calls one `authorize_` method.
#[derive(Clone, Debug)]
pub struct Principal {
    /// The name in the audit log and in exported bundles.
    pub name: String,
    /// The caller's role.
    pub role: Role,
    /// The sites that the role applies to; empty means all.
    pub sites: BTreeSet<String>,
    /// What the caller presented, unless it is a login, which only its provider can end.
    pub(crate) credential: Option<Credential>,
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

    /// Requires `permission` at `site`, which the request does not name: the refusal names only `subject`.
    pub fn authorize_owner(&self, permission: Permission, site: &str, subject: &str) -> Result<(), HttpError> {
        self.authorize_any_site(permission)?;
        if self.can_access_site(site) {
            return Ok(());
        }
        Err(self.build_refusal(&format!("has no access to the site of {subject}")))
    }

    /// Requires that the caller is `owner`, who has created `subject`, or an administrator.
    pub(crate) fn authorize_creator(&self, owner: &str, subject: &str) -> Result<(), HttpError> {
        if self.name == owner || self.role == Role::Administrator {
            return Ok(());
        }
        Err(self.build_refusal(&format!("is not the owner of {subject}; ask {owner:?} or an administrator")))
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
