//! Deferred payloads, which join an answer after its evaluation. No verdict depends on them.

use cbb_format::{ChainId, Hash};

use crate::deferred_payloads::DeferredPayload;
use crate::warnings::describe_unreadable_payloads;
use crate::{Answer, Event};

/// An entry whose payload is deferred, and which the caller may read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeferredEntry<'a> {
    /// The robot's name.
    pub robot: &'a str,
    /// The entry's chain.
    pub chain: ChainId,
    /// The entry's position in the chain.
    pub sequence: u64,
    /// The event type.
    pub event_type: &'a str,
    /// The digest of the payload.
    pub digest: Hash,
}

impl<'a> Event<'a> {
    /// Returns `None` unless the entry has a deferred payload that is not withheld.
    pub fn get_deferred_entry(&self) -> Option<DeferredEntry<'a>> {
        let digest = *self.get_entry().get_deferred_digest().filter(|_| !self.is_withheld())?;
        let (robot, event_type) = (self.robot(), self.event_type());
        Some(DeferredEntry { robot, chain: self.chain(), sequence: self.sequence(), event_type, digest })
    }

    /// Returns the entry's deferred payload, if the answer has its bytes.
    #[inline]
    pub(crate) fn find_deferred_payload(&self) -> Option<&'a DeferredPayload> {
        self.get_answer().header.deferred_payloads.get(self.get_entry().get_deferred_digest()?)
    }

    /// Whether retention or the exporter has removed the payload of this deferred entry, or would have.
    pub(crate) fn is_deferred_payload_removed(&self) -> bool {
        let has_expired =
            |&(chain, first, last): &_| chain == self.chain() && (first..=last).contains(&self.sequence());
        self.find_deferred_payload().is_none()
            && (self.robot_record().expired_payloads.iter().any(has_expired)
                || self.get_answer().header.deferred_payloads.redaction.applies_to(self.robot(), self.event_type()))
    }

    /// Whether the robot has signed only the payload's digest, and the answer lacks the bytes. They are on the robot, or gone.
    pub fn is_payload_deferred(&self) -> bool {
        self.get_entry().get_deferred_digest().is_some()
            && self.find_deferred_payload().is_none()
            && !self.is_redacted()
    }
}

impl Answer {
    /// Whether a loaded entry can have a deferred payload.
    pub fn has_deferred_entry(&self) -> bool {
        self.robots.iter().any(crate::DecodedRobot::has_deferred_entry)
    }

    /// Returns the listed entries with a deferred payload that is not withheld, chain by chain.
    pub fn list_deferred_entries(&self) -> Vec<DeferredEntry<'_>> {
        let mut entries = Vec::new();
        for index in (0..self.robots.len()).filter(|&index| self.robots[index].has_deferred_entry()) {
            let events = self.list_entry_ids(index).map(|id| self.get_event_by_id(id));
            entries.extend(events.filter(Event::is_listed).filter_map(|event| event.get_deferred_entry()));
        }
        entries
    }

    /// Adds `payloads`. Each becomes the payload of the deferred entries that have its digest.
    pub fn add_deferred_payloads(&mut self, payloads: impl IntoIterator<Item = DeferredPayload>) {
        self.header.deferred_payloads.extend(payloads);
    }

    /// States that deferred payloads of `robots` may be saved, and could not be read.
    pub fn set_unreadable_payload_robots(&mut self, robots: Vec<String>) {
        self.summary.warnings.extend(describe_unreadable_payloads(&robots));
        self.header.unreadable_payload_robots = robots;
    }

    /// Iterates over the payload digests of all loaded deferred entries.
    pub(crate) fn iter_deferred_digests(&self) -> impl Iterator<Item = &Hash> {
        let segments = self.robots.iter().flat_map(|robot| &robot.segments).map(|segment| &segment.decoded);
        let entries =
            segments.filter(|decoded| decoded.may_have_deferred_entry()).flat_map(|segment| segment.iter_entries());
        entries.filter_map(|entry| entry.get_deferred_digest())
    }
}

impl crate::DecodedRobot {
    fn has_deferred_entry(&self) -> bool {
        self.segments.iter().any(|segment| segment.decoded.may_have_deferred_entry())
    }
}
