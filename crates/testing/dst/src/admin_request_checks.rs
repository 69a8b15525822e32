//! Checks that an answer obeys the confirmed enrolments, revocations and retention passes, and hides no stranded event.
//!
//! Each excuse of a recovery run names its row of "Limits of any design" in `docs/architecture.md`, or the rule that it follows.

use cbb_evidence::Reason;

use crate::administration::{AdminRequest, AdminRequestKind};
use crate::checks::{AnswerCheck, Positions, accepts_name, describe_event};
use crate::site::SITE;
use crate::truth::format_robot_name;
use crate::truth::{CLUSTER_TIME_ERROR_NS, TrueEvent};

/// A hold keeps what its window cites, and 5 s after the window. With a fork or a loss it keeps whole blocks up to the
/// next anchor, which adds up to 2 s for that anchor and 2 s for its block.
const HOLD_MARGIN_NS: i64 = 9 * cbb_format::NANOSECONDS_PER_SECOND;

impl AnswerCheck<'_> {
    pub fn check_admin_requests(&self, positions: &Positions) -> Result<(), String> {
        self.check_stranded_events(positions)?;
        self.check_revocations(positions)?;
        self.check_expiry(positions)
    }

    /// Returns whether the answering node must know every confirmed act (the limit "stale node"). An accepted gap leaves the registry of its
    /// period unconfirmed, which excuses nothing once the disks are imported.
    fn is_registry_current(&self) -> bool {
        self.listing.summary.registry_confirmed
            || self.truth.administration.repaired_at.is_some_and(|repaired_at| repaired_at <= self.asked_at)
    }

    fn can_be_unknown(&self, admin_request: &AdminRequest) -> bool {
        self.truth.administration.can_be_unknown(admin_request, self.asked_at, *self.question.window.start())
    }

    /// Returns whether the answer need not name `robot` at all.
    pub fn can_omit_robot(&self, robot: usize) -> bool {
        let (administration, end) = (&self.truth.administration, *self.question.window.end());
        let is_binding = |admin_request: &AdminRequest| {
            matches!(admin_request.kind, AdminRequestKind::Enrollment { site: SITE, .. })
                && !self.can_be_unknown(admin_request)
        };
        let mut enrollments = administration.iter_enrollments(robot).filter(|admin_request| is_binding(admin_request));
        administration.late_robots.contains(&robot)
            && !(self.is_registry_current()
                && enrollments.any(|admin_request| {
                    admin_request.is_confirmed_before(end.min(self.asked_at) - CLUSTER_TIME_ERROR_NS)
                }))
    }

    /// Returns whether the answering node can lack the enrolment of the chain of `event`.
    pub fn can_lack_chain(&self, event: &TrueEvent) -> bool {
        let administration = &self.truth.administration;
        administration.iter_enrollments(event.robot).any(|admin_request| {
            matches!(admin_request.kind, AdminRequestKind::Enrollment { chain, .. } if chain == event.token.chain)
                && (self.can_be_unknown(admin_request)
                    || (administration.can_be_lost(admin_request, self.asked_at) && !self.is_registry_current()))
        })
    }

    /// P1: an answer that lacks an event of an abandoned disk has an unconfirmed registry, or names a span with the event.
    fn check_stranded_events(&self, positions: &Positions) -> Result<(), String> {
        let (truth, summary, selection) = (self.truth, &self.listing.summary, &self.question.request.selection);
        let administration = &truth.administration;
        let is_declared = administration.iter_open_disasters(self.asked_at).all(|disaster| disaster.is_declared);
        let is_owed = |event: &TrueEvent, name: &String| {
            // The limit "rollback": a robot that is rolled back with the disks continues a chain from which nothing is missing.
            let is_branch_unknown = !is_declared && truth.restored_robots.contains(&event.robot);
            let has_area = !selection.zones.is_empty() || selection.near.is_some();
            truth.is_site_event(event)
                && !truth.can_lack_header(event)
                && !self.can_lack_chain(event)
                && !is_branch_unknown
                && accepts_name(&selection.robots, name)
                && accepts_name(&selection.types, event.event_type)
                && (!has_area || summary.selected.contains(name))
        };
        let stranded_events = self.iter_window().filter(|(index, event)| {
            summary.registry_confirmed
                && positions[*index].is_none()
                && event.saved_at.is_some_and(|time| time < self.asked_at)
                && truth.is_stranded(event, self.asked_at)
        });
        for (_, event) in stranded_events {
            let name = format_robot_name(event.robot);
            let spans = Vec::from_iter(summary.incomplete.iter().filter(|span| span.robot == name));
            let is_named = spans.iter().any(|span| {
                (span.from..=span.to).contains(&event.time)
                    && (!is_declared || matches!(span.reason, Reason::ReplicasUnavailable | Reason::RecorderLoss))
            });
            if !is_named && is_owed(event, &name) {
                return Err(format!("P1: the stranded {} is missing; spans={spans:?}", describe_event(event)));
            }
        }
        Ok(())
    }

    /// An event from after a confirmed revocation of its key is marked, and one that was saved before the request is not.
    fn check_revocations(&self, positions: &Positions) -> Result<(), String> {
        let administration = &self.truth.administration;
        let listed = self
            .truth
            .events
            .iter()
            .zip(positions)
            .filter_map(|(event, position)| Some((event, self.listing.events[(*position)?].is_after_revocation)));
        // The limit "accepted gap": a window before the gap has a confirmed registry, and can list a later undated event.
        let follows_window_in_gap = |admin_request: &AdminRequest| {
            *self.question.window.end() < admin_request.requested_at
                && administration.can_be_unknown(admin_request, self.asked_at, self.asked_at)
        };
        for (event, is_marked) in listed {
            // An enrolment revokes the keys of the robot's other directories.
            let mut revocations =
                administration.admin_requests.iter().filter(|admin_request| match admin_request.kind {
                    AdminRequestKind::KeyRevocation { .. } => administration.revokes_robot(admin_request, event.robot),
                    AdminRequestKind::Enrollment { robot, chain, .. } => {
                        robot == event.robot && chain != event.token.chain
                    }
                    _ => false,
                });
            // The limit "late copy": a robot resends what a disaster has stranded, or a removed node hands it off.
            // A robot can also resend a deleted event. A disaster can lose the expiry that withholds the copy, or pause its deletion.
            let is_deleted_copy = self.truth.can_lack_header(event) && !administration.disasters.is_empty();
            // The current disks have what they acknowledged after a disaster, and a member has what one removed node had.
            let can_lack_receipt = administration.iter_open_disasters(self.asked_at).any(|disaster| {
                disaster.is_declared || event.saved_at <= Some(disaster.started_at + CLUSTER_TIME_ERROR_NS)
            });
            let can_be_handed_off = administration.has_hand_off && !administration.disasters.is_empty();
            let can_be_resent = can_be_handed_off || can_lack_receipt || is_deleted_copy;
            let is_later =
                |time| can_be_resent || event.saved_at.is_none_or(|saved_at| saved_at > time - CLUSTER_TIME_ERROR_NS);
            if is_marked && !revocations.clone().any(|admin_request| is_later(admin_request.requested_at)) {
                return Err(format!("revocation: {} is marked, and was saved before it", describe_event(event)));
            }
            let is_revoked = revocations.any(|admin_request| {
                matches!(admin_request.kind, AdminRequestKind::KeyRevocation { chain, .. } if chain == event.token.chain)
                    && admin_request.is_confirmed_before(event.time.min(self.asked_at))
                    && !self.can_be_unknown(admin_request)
                    && !follows_window_in_gap(admin_request)
            });
            if is_revoked && !is_marked && self.is_registry_current() {
                return Err(format!("revocation: {} is not marked, and its key was revoked", describe_event(event)));
            }
        }
        Ok(())
    }

    /// No payload that has expired is served. A node with an unconfirmed registry applies the expiries that it knows.
    fn check_expiry(&self, positions: &Positions) -> Result<(), String> {
        let administration = &self.truth.administration;
        let can_be_lost = |event: &TrueEvent, known_at: i64| {
            // The limit "rollback": the pass can be on a disk that is not imported yet.
            let is_open = administration.iter_open_disasters(self.asked_at).next().is_some();
            administration.disasters.iter().any(|disaster| {
                // Not a limit, but a rule: a hold prevails over the pass of a history that did not know the hold.
                let is_held = administration.admin_requests.iter().any(|admin_request| {
                    matches!(&admin_request.kind, AdminRequestKind::Hold { window, .. } if event.time <= window.end() + HOLD_MARGIN_NS)
                        && (!admin_request.is_confirmed_before(disaster.lost_since)
                            || administration
                                .disasters
                                .iter()
                                .any(|earlier| earlier.started_at <= disaster.lost_since && earlier.can_lose(admin_request)))
                });
                let mut lost_passes =
                    administration.iter_passes().filter(|pass| disaster.can_lose(pass) && pass.requested_at <= known_at);
                // The limit "lost expiry": the archive has the expiries of a pass that has reported its success.
                let is_archived = |pass: &AdminRequest| disaster.has_archive && pass.confirmed_at.is_some();
                known_at >= disaster.lost_since && lost_passes.any(|pass| is_held || (is_open && !is_archived(pass)))
            })
        };
        let revived = administration.expired_events.iter().find(|(index, known_at)| {
            positions[**index].is_some_and(|position| self.listing.events[position].payload.is_some())
                && **known_at < self.asked_at
                && self.is_registry_current()
                && !can_be_lost(&self.truth.events[**index], **known_at)
        });
        revived.map_or(Ok(()), |(index, _)| {
            Err(format!("retention: the expired {} has its payload", describe_event(&self.truth.events[*index])))
        })
    }
}
