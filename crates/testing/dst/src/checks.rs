//! One check for each promise, against the truth of the run.

use cbb_evidence::Reason;
use cbb_format::{Finding, FindingKind, RobotId};

use crate::listing::{Listing, MissingSpan};
use crate::question::Question;
use crate::site::Location;
use crate::truth::{TrueEvent, Truth, format_robot_name};

/// An answer, with what was known when it was asked.
pub struct AnswerCheck<'a> {
    pub truth: &'a Truth,
    pub question: &'a Question,
    pub listing: &'a Listing,
    pub asked_at: i64,
    pub robot_count: usize,
}

/// The position in the answer of each event of the truth.
pub type Positions = [Option<usize>];

pub fn describe_event(event: &TrueEvent) -> String {
    format!("{}:{} at {}", format_robot_name(event.robot), event.token.sequence, event.time)
}

/// Returns whether a filter of `names`, which may be empty, accepts `name`.
pub fn accepts_name(names: &[String], name: &str) -> bool {
    names.is_empty() || names.iter().any(|accepted| accepted == name)
}

impl AnswerCheck<'_> {
    /// Returns the first violation of any promise.
    pub fn find_violation(&self) -> Result<(), String> {
        let summary = &self.listing.summary;
        if (summary.from..=summary.to) != self.question.window {
            return Err(format!("contents: the answer is from {} to {}", summary.from, summary.to));
        }
        let positions = self.check_contents()?;
        self.check_order(&positions)?;
        self.check_admin_requests(&positions)?;
        (0..self.robot_count).try_for_each(|robot| self.check_completeness(robot, &positions))?;
        self.check_subjects(&positions)
    }

    fn can_lack_deferred_payload(&self, index: usize) -> bool {
        let is_unreadable = self.listing.summary.has_unreadable_payloads;
        self.truth.can_lack_deferred_payload(index, if is_unreadable { i64::MIN } else { self.asked_at })
    }

    /// Every returned event happened, once, with these bytes and at a time within its interval.
    fn check_contents(&self) -> Result<Vec<Option<usize>>, String> {
        let mut positions = vec![None; self.truth.events.len()];
        let redacted_robots = &self.question.request.redacted_robots;
        let is_redacted =
            Vec::from_iter((0..self.robot_count).map(|count| redacted_robots.contains(&format_robot_name(count))));
        for (position, event) in self.listing.events.iter().enumerate() {
            let index = self.truth.indexes.get(&event.hash);
            let index = *index.ok_or_else(|| format!("contents: {} was never recorded", event.hash))?;
            let expected = &self.truth.events[index];
            let defect = if positions[index].replace(position).is_some() {
                "is listed twice".to_owned()
            } else if event.payload.as_ref() != Some(&expected.payload).filter(|_| !is_redacted[expected.robot])
                && !(event.payload.is_none() && self.truth.can_lack_payload(expected))
                && !(event.payload.is_none() && self.can_lack_deferred_payload(index))
            {
                let (length, is_held) = (event.payload.as_ref().map(Vec::len), self.truth.is_held(expected));
                format!("has a payload of length {length:?}; is_held={is_held}")
            } else if !(event.earliest..=event.latest).contains(&expected.time) {
                format!("is dated from {} to {}", event.earliest, event.latest)
            } else if !event.is_context
                && !self.truth.services.is_empty()
                && !self.truth.was_in_site(expected.robot, &(event.earliest..=event.latest), true)
            {
                "is of another site".to_owned()
            } else {
                continue;
            };
            return Err(format!("contents: {} {defect}", describe_event(expected)));
        }
        Ok(positions)
    }

    /// Returns whether the cluster's own disks have `event`. `check_stranded_events` is for the other acknowledged events.
    fn was_saved(&self, event: &TrueEvent) -> bool {
        event.saved_at.is_some_and(|time| time < self.asked_at) && !self.truth.is_stranded(event, self.asked_at)
    }

    /// P3: no event precedes an ancestor, also through saved events that the answer omits.
    fn check_order(&self, positions: &Positions) -> Result<(), String> {
        // For each event: the position and the index of its last listed ancestor, or its own.
        let mut last_ancestors: Vec<Option<(usize, usize)>> = Vec::with_capacity(self.truth.events.len());
        for (index, event) in self.truth.events.iter().enumerate() {
            let ancestor = event.predecessors.iter().filter_map(|predecessor| last_ancestors[*predecessor]).max();
            let listed = positions[index].map(|position| (position, index));
            if let Some((_, ancestor_index)) = ancestor.filter(|_| listed.is_some() && listed < ancestor) {
                let ancestor = describe_event(&self.truth.events[ancestor_index]);
                return Err(format!("P3: {} precedes its ancestor {ancestor}", describe_event(event)));
            }
            last_ancestors.push(listed.or(ancestor.filter(|_| self.was_saved(event))));
        }
        Ok(())
    }

    pub fn iter_window(&self) -> impl Iterator<Item = (usize, &TrueEvent)> + Clone {
        self.truth.events.iter().enumerate().filter(|(_, event)| self.question.window.contains(&event.time))
    }

    /// Returns whether the conduct of the robot of `span` explains that it can never be filled.
    fn is_permanent(&self, span: &MissingSpan) -> bool {
        let Some(robot) = (0..self.robot_count).find(|robot| format_robot_name(*robot) == span.robot) else {
            return false;
        };
        match span.reason {
            Reason::UncleanRestart => true,
            Reason::Expired => self.truth.expiry.is_some(),
            Reason::Overflow => self.truth.overflowed_robots.contains(&robot),
            Reason::Fork | Reason::Gap => self.truth.restored_robots.contains(&robot),
            // A revoked key gives no coverage, and an enrolment that was never confirmed starts no robot.
            Reason::NotSealed | Reason::BacklogPending => {
                self.truth.has_abandoned_history(robot) || self.truth.administration.is_revoked(robot)
            }
            _ => false,
        }
    }

    /// Fails if the answer names a span that a healthy cluster must still fill, or is not witnessed yet.
    pub fn check_finality(&self) -> Result<(), String> {
        if let Some(error) = &self.listing.witness_error {
            return Err(format!("P6: the bundle does not verify with the witness: {error}"));
        }
        let open_span = self.listing.summary.incomplete.iter().find(|span| !self.is_permanent(span));
        open_span.map_or(Ok(()), |span| Err(format!("a robot is still incomplete: {span:?}")))
    }

    /// P4: `robot` is covered or named, and each of its events is listed or in a named span.
    /// P1: an acknowledged event is listed, unless the answer says that its span could not be read.
    fn check_completeness(&self, robot: usize, positions: &Positions) -> Result<(), String> {
        let (selection, summary, name) =
            (&self.question.request.selection, &self.listing.summary, format_robot_name(robot));
        if !accepts_name(&selection.robots, &name) {
            return Ok(());
        }
        let spans = Vec::from_iter(summary.incomplete.iter().filter(|span| span.robot == name));
        let is_covered = summary.covered.contains(&name);
        if !is_covered && spans.is_empty() && self.can_omit_robot(robot) {
            return Ok(());
        }
        if is_covered != spans.is_empty() && (is_covered || self.truth.was_in_site(robot, &self.question.window, false))
        {
            return Err(format!("P4: {name} has covered={is_covered} and spans={spans:?}"));
        }
        let is_transient = |reason| match reason {
            Reason::RecorderLoss => self.truth.administration.iter_open_disasters(self.asked_at).next().is_some(),
            _ => matches!(reason, Reason::NotSealed | Reason::BacklogPending | Reason::ReplicasUnavailable),
        };
        if let Some(span) = spans.iter().find(|span| !is_transient(span.reason) && !self.is_permanent(span)) {
            return Err(format!("P2: an honest robot has {span:?}"));
        }
        let events = self.iter_window().filter(|(_, event)| event.robot == robot && self.truth.is_site_event(event));
        let saved_events = events
            .clone()
            .map(|(_, event)| event)
            .filter(|event| self.was_saved(event) && self.truth.can_show_fork(event));
        if !spans.iter().any(|span| matches!(span.reason, Reason::Fork | Reason::ReplicasUnavailable))
            && self.truth.restored_robots.contains(&robot)
            && !Truth::list_forked_robots(saved_events).is_empty()
        {
            return Err(format!("P2: {name} has a saved fork in the window, and spans={spans:?}"));
        }
        // The limit "rollback": nobody can know what a robot recorded on a branch that it never uploaded.
        let is_knowable = |event: &TrueEvent| {
            self.was_saved(event) || !(self.truth.has_abandoned_history(robot) || self.can_lack_chain(event))
        };
        // The open end of a revoked key's chain also stands for the deleted entries in it.
        let is_deletion = |reason, event: &TrueEvent| {
            reason == Reason::Expired || (reason == Reason::NotSealed && self.truth.can_follow_revocation(event))
        };
        let is_named = |event: &TrueEvent| {
            let can_lack = |span: &MissingSpan| {
                !self.was_saved(event)
                    || span.reason == Reason::ReplicasUnavailable
                    || (is_deletion(span.reason, event) && self.truth.can_lack_header(event))
            };
            // Spans are clipped to the window, and the pose in force can be older.
            let time = event.time.max(summary.from);
            spans.iter().any(|span| (span.from..=span.to).contains(&time) && can_lack(span))
        };
        let mut owed_events = events.filter(|(_, event)| is_knowable(event) && !is_named(event));
        let has_area = !selection.zones.is_empty() || selection.near.is_some();
        let visit = owed_events.clone().find(|(_, event)| event.location.is_in_area(selection));
        if let Some((_, event)) = visit.filter(|_| summary.elsewhere.contains(&name)) {
            return Err(format!("P4: {} is in the area, and its robot is called elsewhere", describe_event(event)));
        }
        let has_stored_visit = owed_events.clone().any(|(_, TrueEvent { location, .. })| {
            let get_pose_event = |location: &Location| location.pose_event.map(|index| &self.truth.events[index]);
            let get_previous = |event: &&TrueEvent| {
                let mut predecessors = event.predecessors.iter().map(|index| &self.truth.events[*index]);
                get_pose_event(&predecessors.find(|predecessor| predecessor.robot == robot)?.location)
            };
            let poses = std::iter::successors(get_pose_event(location), get_previous);
            location.is_stored_in_area(poses.map(|event| (event.location, is_named(event))), selection)
        });
        if has_area && !has_stored_visit && !summary.selected.contains(&name) {
            return Ok(());
        }
        let is_missing = |(index, event): &(usize, &TrueEvent)| {
            positions[*index].is_none() && accepts_name(&selection.types, event.event_type)
        };
        owed_events.find(is_missing).map_or(Ok(()), |(_, event)| {
            let promise = if self.was_saved(event) { "P1" } else { "P4" };
            Err(format!("{promise}: {} is missing; spans={spans:?}", describe_event(event)))
        })
    }

    /// P1: if every shard was read, each acknowledged event about a selected robot is listed.
    fn check_subjects(&self, positions: &Positions) -> Result<(), String> {
        let summary = &self.listing.summary;
        let is_read = summary.fork_absence_confirmed
            && summary.incomplete.iter().all(|span| span.reason != Reason::ReplicasUnavailable);
        let missing = self.iter_window().find(|(index, event)| {
            event.subject.is_some_and(|subject| summary.selected.contains(&format_robot_name(subject)))
                && accepts_name(&self.question.request.selection.types, event.event_type)
                && self.was_saved(event)
                && !self.can_omit_robot(event.robot)
                && self.truth.is_site_event(event)
                && !self.truth.can_lack_header(event)
                && positions[*index].is_none()
        });
        missing.filter(|_| is_read).map_or(Ok(()), |(_, event)| {
            Err(format!("P1: {} is missing, and is about a selected robot", describe_event(event)))
        })
    }
}

/// P2: beside the recorder's own damage and lost tails, a finding has a cause in the run's record.
/// `find_robot` returns the index of a registered robot.
pub fn check_finding(
    finding: &Finding,
    truth: &Truth,
    find_robot: impl Fn(RobotId) -> Option<usize>,
) -> Result<(), String> {
    let administration = &truth.administration;
    let is_restored = |robot: usize| truth.restored_robots.contains(&robot);
    let [robot, other_robot] = [finding.robot, finding.other_robot].map(|id| id.and_then(&find_robot));
    let is_true = match finding.kind {
        FindingKind::StorageDamage | FindingKind::LostTail => !finding.blames_robot,
        FindingKind::Fork | FindingKind::Gap => robot.is_some_and(is_restored),
        FindingKind::ChainRestart => robot.is_some_and(|robot| truth.has_abandoned_history(robot)),
        FindingKind::Mismatch => !finding.blames_robot && other_robot.is_some_and(is_restored),
        FindingKind::AfterRevocation => robot
            .is_some_and(|robot| administration.is_revoked(robot) || administration.replaced_robots.contains(&robot)),
        FindingKind::UnknownKey | FindingKind::RecorderLoss | FindingKind::WitnessRefusal => {
            !finding.blames_robot && !administration.disasters.is_empty()
        }
        _ => false,
    };
    is_true.then_some(()).ok_or_else(|| {
        let Finding { kind, robot, sequences, detail, .. } = finding;
        format!("P2: false {kind:?} finding about robot {robot:?} at {sequences:?}: {detail}")
    })
}
