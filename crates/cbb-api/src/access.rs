//! Roles, permissions and credentials.

use serde::{Deserialize, Serialize};

/// What a route requires of its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permission {
    /// Read cluster status, metrics, sites, robots and the trust root.
    ReadStatus,
    /// List findings.
    ReadFindings,
    /// Annotate findings.
    AnnotateFindings,
    /// Query, explain and export recorded events.
    Investigate,
    /// Create and release holds.
    ManageHolds,
    /// Create sites; enroll, move, revoke, retire and salvage robots.
    ManageRobots,
    /// Drain, remove and scrub nodes.
    ManageNodes,
    /// Read the audit log.
    ReadAudit,
    /// Manage credentials, keys, retention and backups, and admit nodes.
    Administer,
}

/// A named set of permissions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Has every permission.
    Administrator,
    /// Runs the fleet and the cluster, and cannot read events.
    Operator,
    /// Reads events and places holds.
    Investigator,
    /// Reads the audit log and findings, and changes nothing.
    Auditor,
}

impl Role {
    /// Returns whether this role includes `permission`.
    pub fn has_permission(self, permission: Permission) -> bool {
        use Permission::*;
        match self {
            Self::Administrator => true,
            Self::Operator => matches!(
                permission,
                ReadStatus | ReadFindings | AnnotateFindings | ManageRobots | ManageNodes
            ),
            Self::Investigator => matches!(
                permission,
                ReadStatus | ReadFindings | AnnotateFindings | Investigate | ManageHolds
            ),
            Self::Auditor => matches!(permission, ReadStatus | ReadFindings | ReadAudit),
        }
    }
}
