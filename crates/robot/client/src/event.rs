//! The input and output of a record call.

use cbb_format::{ChannelSchema, Citation, Entry, EntryFlags, Header, Name, Payload, Pose, SaltSeed, Token, system};

use crate::RecordError;

/// An event to record. Only `event_type` is required.
#[derive(Debug, Clone, Copy, Default)]
pub struct Event<'a> {
    pub event_type: &'a str,
    pub payload: &'a [u8],
    /// The zone from this event on. `None` keeps the current zone, and an empty name leaves it.
    pub zone: Option<&'a str>,
    /// The tokens of the events that this one reacts to.
    pub citations: &'a [Citation],
    pub pose: Option<Pose>,
    /// The names of the robots that this event concerns.
    pub subjects: &'a [Name],
    /// The process that produced the event.
    pub source: Option<&'a str>,
    /// Seal and send at once. An urgent event may use the spool's reserved space.
    pub urgent: bool,
    /// The event stays in force until the next retained event of its type.
    pub retained: bool,
    /// The event reports what another party said or did.
    pub observed: bool,
}

/// Identifies a recorded event. `token.hash` is its hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Receipt {
    pub sequence: u64,
    pub token: Token,
}

/// The state of a remote source of events, such as a bridge's broker.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum InputState {
    /// The connection is open, but may have failed unnoticed. So the chain grows only by events and
    /// by [`Robot::record_heartbeat`](crate::Robot::record_heartbeat), which prove that it has not.
    Connected,
    /// An unknown number of events is being lost. The span before each entry is incomplete.
    Lost,
}

impl<'a> Event<'a> {
    /// Checks the format's limits, and that the type is not reserved.
    pub fn validate(&self) -> Result<(), RecordError> {
        let is_schema = || self.retained && self.event_type.starts_with(ChannelSchema::TYPE_PREFIX);
        if system::is_system_type(self.event_type) && !is_schema() {
            return Err(RecordError::ReservedType(self.event_type.chars().take(64).collect()));
        }
        Ok(self.to_entry(Header::default(), "", SaltSeed([0; 16])).validate()?)
    }

    /// Returns an upper estimate of the bytes that the event adds to the spool.
    pub(crate) fn estimate_stored_bytes(&self) -> u64 {
        let subject_bytes: usize = self.subjects.iter().map(|name| name.len() + 4).sum();
        (512 + self.payload.len() + size_of_val(self.citations) + subject_bytes) as u64
    }

    /// Completes `header` with the event's flags and pose.
    pub(crate) fn to_entry(self, header: Header, current_zone: &'a str, seed: SaltSeed) -> Entry<'a> {
        let flags = EntryFlags { urgent: self.urgent, retained: self.retained, observed: self.observed };
        Entry {
            header: Header { flags, pose: self.pose, ..header },
            event_type: self.event_type,
            zone: self.zone.unwrap_or(current_zone),
            source: self.source.unwrap_or_default(),
            subjects: self.subjects,
            citations: self.citations,
            payload: Payload::Seeded { seed, bytes: self.payload },
        }
    }
}
