//! Finds the robots of an erasure, and recovers the erasures of a superseded state.

use std::sync::Arc;

use cbb_expiry::{ExpiryChange, PendingErasure};
use cbb_format::codec::compute_checksum;
use cbb_format::{ChainId, RobotId, SequenceRange};

use crate::erasures::Erasure;
use crate::{Command, ControlState, HoldSelection, RetentionCommand, Robot};

impl ControlState {
    /// Returns the robots that can have events of `selection`. A robot that it does not name can name a subject that it does.
    pub fn list_erasure_robots(&self, selection: &HoldSelection) -> Vec<&Arc<Robot>> {
        let HoldSelection { site, from, to, .. } = *selection;
        let can_have_events = |robot: &&Arc<Robot>| robot.enrolled_at <= to && robot.can_have_events_in(site, from, to);
        self.robots.iter_site(site).filter(can_have_events).collect()
    }

    /// Returns a checksum that changes when a robot joins or leaves [`Self::list_erasure_robots`], or returns in the window.
    pub fn compute_erasure_checksum(&self, selection: &HoldSelection) -> u32 {
        let list_numbers = |robot: &Arc<Robot>| {
            let stay_count = robot.site_history.iter().filter(|stay| stay.since <= selection.to).count();
            [u64::from(robot.id.0), stay_count as u64]
        };
        let numbers = self.list_erasure_robots(selection).into_iter().flat_map(list_numbers);
        compute_checksum(&Vec::from_iter(numbers.flat_map(u64::to_le_bytes)))
    }

    /// Gives the last chain of `robot` the pending erasures of its predecessor, if it is `chain`. A robot whose spool was
    /// wiped can upload events of their windows on that chain.
    pub(crate) fn inherit_pending_erasures(&mut self, robot: RobotId, chain: ChainId) {
        let Some([.., previous, last]) = self.robots.get(robot).map(|robot| &robot.chains[..]) else { return };
        let expiry = self.expiry_set.get_chain(&previous.id).clone();
        for pending in expiry.get_pending_erasures().iter().filter(|_| last.id == chain) {
            let pending = PendingErasure { sequences: [SequenceRange::ALL].into_iter().collect(), ..pending.clone() };
            self.expiry_set.apply_change(ExpiryChange::SetPendingErasure { chain, pending });
        }
    }

    /// Returns the changes that withhold what the erasures which only `other` has have still to decide.
    pub(crate) fn list_missing_pending_erasures(&self, other: &Self) -> Vec<ExpiryChange> {
        let mut changes = Vec::new();
        if other.erasures.0.keys().all(|id| self.erasures.0.contains_key(id)) {
            return changes;
        }
        for chain in other.robots.iter().flat_map(|robot| &robot.chains).map(|chain| chain.id) {
            let pending = other.expiry_set.get_chain(&chain).get_pending_erasures().iter();
            let missing = pending.filter(|pending| !self.erasures.0.contains_key(&pending.erasure_id));
            changes.extend(missing.map(|pending| ExpiryChange::SetPendingErasure { chain, pending: pending.clone() }));
        }
        changes
    }

    /// Returns the commands that add the erasures which only `superseded` has. This history evaluates them again.
    pub(crate) fn list_erasure_commands(&self, superseded: &Self) -> Vec<Command> {
        let missing = superseded.erasures.iter().filter(|(old, _)| !self.erasures.0.contains_key(&old.id));
        let create_command = |(old, _): (&Arc<Erasure>, _)| {
            let site = self.sites.get_by_name(&superseded.sites.get(old.selection.site)?.name)?.id;
            let erasure = Erasure { selection: HoldSelection { site, ..old.selection.clone() }, ..Erasure::clone(old) };
            Some(Command::Retention(RetentionCommand::CreateErasure(Box::new(erasure))))
        };
        missing.filter_map(create_command).collect()
    }
}
