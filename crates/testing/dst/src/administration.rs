//! What the administrator did and was told in a run, and which disasters struck. It is a part of the truth.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use cbb_api::Secret;
use cbb_format::{ChainId, KeyId};

#[derive(Clone, Debug)]
pub enum AdminRequestKind {
    Enrollment {
        robot: usize,
        key: KeyId,
        chain: ChainId,
        site: &'static str,
    },
    KeyRevocation {
        robot: usize,
        key: KeyId,
        chain: ChainId,
    },
    TokenRevocation {
        id: String,
        token: Secret,
    },
    /// The reply named `expired_robots` as those of which a part had expired before.
    Hold {
        window: RangeInclusive<i64>,
        expired_robots: BTreeSet<String>,
    },
    RetentionPass,
}

/// A request that changes what the cluster accepts, keeps or serves.
#[derive(Clone, Debug)]
pub struct AdminRequest {
    pub kind: AdminRequestKind,
    pub requested_at: i64,
    /// When the success was reported. An act without it can still take effect at any later time.
    pub confirmed_at: Option<i64>,
}

impl AdminRequest {
    pub fn is_confirmed_before(&self, time: i64) -> bool {
        self.confirmed_at.is_some_and(|confirmed_at| confirmed_at < time)
    }
}

/// A fault after which acknowledged events or confirmed acts are only on disks that the cluster does not read.
#[derive(Clone, Debug, Default)]
pub struct Disaster {
    pub started_at: i64,
    /// Acts that were confirmed from this time on, and requested before `started_at`, can be on those disks alone.
    pub lost_since: i64,
    /// Whether the operator has declared the disks lost, so that the cluster knows whose events it lacks.
    pub is_declared: bool,
    /// Whether the cluster has an archive, which no disaster affects.
    pub has_archive: bool,
    /// Whether two or more voters returned to earlier disks in a cluster without an archive. The other voters can lack a
    /// committed change, and no node can tell that until it reaches a node, a witness or a robot that saw the change.
    pub is_undetectable: bool,
    /// Every connected robot has certainly seen the acts that were confirmed before this time.
    pub observed_until: i64,
    /// The indexes of the nodes that were rolled back.
    pub rolled_back_nodes: Vec<usize>,
    /// When the cluster first listed a gap after `started_at`, which none of `rolled_back_nodes` had revealed.
    pub reported_at: Option<i64>,
    /// When the operator first restored the cluster or asked to accept a gap, and so to continue without the lost acts.
    pub accepted_at: Option<i64>,
}

impl Disaster {
    pub fn can_lose(&self, admin_request: &AdminRequest) -> bool {
        admin_request.requested_at <= self.started_at
            && admin_request.confirmed_at.is_none_or(|time| time >= self.lost_since)
    }
}

/// A request that a node has answered, and so must have audited.
#[derive(Debug)]
pub struct AnsweredRequest {
    pub action: &'static str,
    /// Texts that only this request has in its details.
    pub markers: Vec<String>,
    /// `None` if the client can have failed over.
    pub node: Option<String>,
    pub period: RangeInclusive<i64>,
}

impl AnsweredRequest {
    pub fn can_be_served_by(&self, node: &str) -> bool {
        self.node.as_ref().is_none_or(|name| name == node)
    }
}

#[derive(Default)]
pub struct Administration {
    pub admin_requests: Vec<AdminRequest>,
    pub disasters: Vec<Disaster>,
    /// When the cluster was healthy again: it had every abandoned disk, and the records of every returning node.
    pub repaired_at: Option<i64>,
    /// Whether removed nodes have returned. The members do not trust their receipts, and so assign later ones.
    pub has_hand_off: bool,
    /// The robots that the cluster does not have from its start.
    pub late_robots: BTreeSet<usize>,
    /// The robots whose directory was replaced or given up, with the events that it had not uploaded.
    pub replaced_robots: BTreeSet<usize>,
    /// For the index of each event that must stay expired, when that was known.
    pub expired_events: BTreeMap<usize, i64>,
    pub answered_requests: Vec<AnsweredRequest>,
}

impl Administration {
    /// Returns the disasters whose disks can be missing from a request that started at `asked_at`.
    pub fn iter_open_disasters(&self, asked_at: i64) -> impl Iterator<Item = &Disaster> + Clone {
        self.disasters.iter().filter(move |_| self.repaired_at.is_none_or(|time| asked_at < time))
    }

    /// Returns whether a request at `asked_at`, about the time from `since` on, can find a confirmed registry without
    /// `admin_request`: after a rollback that no node could detect yet (the limit "rollback"), or after the end of a gap that the
    /// operator has accepted (the limit "accepted gap").
    pub fn can_be_unknown(&self, admin_request: &AdminRequest, asked_at: i64, since: i64) -> bool {
        self.iter_open_disasters(asked_at).filter(|disaster| disaster.can_lose(admin_request)).any(|disaster| {
            disaster.accepted_at.is_some_and(|time| time <= since)
                || (disaster.is_undetectable && disaster.reported_at.is_none_or(|time| asked_at < time))
        })
    }

    pub fn accept_disasters(&mut self, time: i64) {
        self.disasters.iter_mut().for_each(|disaster| _ = disaster.accepted_at.get_or_insert(time));
    }

    pub fn is_revoked(&self, robot: usize) -> bool {
        self.admin_requests.iter().any(|admin_request| self.revokes_robot(admin_request, robot))
    }

    /// Returns whether `admin_request` revokes a key of `robot`. After a rollback, two robots can have been enrolled with one key.
    pub fn revokes_robot(&self, admin_request: &AdminRequest, robot: usize) -> bool {
        let AdminRequestKind::KeyRevocation { robot: revoked_robot, key: revoked_key, .. } = admin_request.kind else {
            return false;
        };
        let has_key = |admin_request: &AdminRequest| matches!(admin_request.kind, AdminRequestKind::Enrollment { key, .. } if key == revoked_key);
        revoked_robot == robot || self.iter_enrollments(robot).any(has_key)
    }

    pub fn iter_enrollments(&self, robot: usize) -> impl Iterator<Item = &AdminRequest> + Clone {
        self.admin_requests.iter().filter(move |admin_request| matches!(admin_request.kind, AdminRequestKind::Enrollment { robot: it, .. } if it == robot))
    }

    pub fn iter_passes(&self) -> impl Iterator<Item = &AdminRequest> {
        self.admin_requests.iter().filter(|admin_request| matches!(admin_request.kind, AdminRequestKind::RetentionPass))
    }

    /// Returns whether a confirmed hold obliges the cluster to keep an event of the robot `name` at `time`.
    pub fn is_held(&self, name: &str, time: i64) -> bool {
        self.admin_requests.iter().any(|hold| {
            let (AdminRequestKind::Hold { window, expired_robots }, Some(confirmed_at)) =
                (&hold.kind, hold.confirmed_at)
            else {
                return false;
            };
            // The limits "rollback" and "accepted gap": one of the two acts was made in a history that lacked the other.
            let is_unrelated = |pass: &AdminRequest| match pass.requested_at < confirmed_at {
                true => self.can_be_lost(pass, hold.requested_at),
                false => self.can_be_unknown(hold, pass.requested_at, pass.requested_at),
            };
            window.contains(&time) && !expired_robots.contains(name) && !self.iter_passes().any(is_unrelated)
        })
    }

    /// Returns whether the cluster's history can lack `admin_request` at `time`, with or without a reported gap.
    pub fn can_be_lost(&self, admin_request: &AdminRequest, time: i64) -> bool {
        self.iter_open_disasters(time).any(|disaster| disaster.can_lose(admin_request))
    }
}
