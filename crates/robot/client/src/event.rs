//! The input and output of a record call.

use std::fmt::{self, Display};

use cbb_format::limits::{MAX_CITATIONS, MAX_NAME_BYTES, MAX_PAYLOAD_BYTES, MAX_SUBJECTS};
use cbb_format::{ChannelSchema, Citation, Entry, EntryFlags, Header, Name, Payload, Pose, SaltSeed, Token, system};

use crate::RecordError;

/// An event to record. Only `event_type` is required.
#[derive(Debug, Clone, Copy, Default)]
pub struct Event<'a> {
    pub event_type: &'a str,
    pub payload: &'a [u8],
    /// The zone from this event on. `None` keeps the current zone, and an empty name leaves the current zone. If the
    /// event is `observed` and has subjects, the zone and the pose describe the first subject.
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
    /// The event repeats a message of unknown age, such as a latched one. Its interval has no lower bound.
    pub redelivered: bool,
    /// How long before this call the event happened.
    pub age: std::time::Duration,
}

/// Identifies a recorded event. `token.hash` is its hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Receipt {
    pub sequence: u64,
    pub token: Token,
    /// An invalid field was omitted, so the event's span is incomplete.
    pub is_partial: bool,
}

/// The invalid fields that were omitted from an event, each with its cause.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Omissions {
    causes: Vec<String>,
    lacks_first_subject: bool,
    lacks_observed_flag: bool,
}

impl Omissions {
    const MAX_LISTED_COUNT: usize = 8;
    const MAX_CAUSE_BYTES: usize = 512;

    /// Lists `field` as omitted. An element of a list is named like `subjects[0]`.
    #[cold]
    pub fn add(&mut self, field: impl Display, cause: impl Display) {
        match field.to_string().as_str() {
            "subjects" | "subjects[0]" => self.lacks_first_subject = true,
            "observed" => self.lacks_observed_flag = true,
            _ => {}
        }
        if self.causes.len() < Self::MAX_LISTED_COUNT {
            let mut text = format!("{field}: {cause}");
            text.truncate(text.floor_char_boundary(Self::MAX_CAUSE_BYTES));
            self.causes.push(text);
        }
    }

    /// Returns the value of `field`, or lists the field as omitted.
    pub fn check<T>(&mut self, field: impl Display, value: Result<T, impl Display>) -> Option<T> {
        value.map_err(|cause| self.add(field, cause)).ok()
    }

    /// Lists `field` if `size` exceeds `limit`, and returns whether it does.
    fn check_limit(&mut self, field: &str, size: usize, limit: usize) -> bool {
        if size > limit {
            self.add(field, format_args!("size={size} exceeds limit={limit}"));
        }
        size > limit
    }

    pub fn is_empty(&self) -> bool {
        self.causes.is_empty()
    }
}

impl Display for Omissions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.causes.join("; "))
    }
}

impl<'a> Event<'a> {
    /// Checks the format's limits, and that the type is not reserved.
    pub fn validate(&self) -> Result<(), RecordError> {
        let prefixes = [ChannelSchema::TYPE_PREFIX, system::CONFIRMATION_PREFIX];
        let is_permitted = || self.retained && prefixes.iter().any(|prefix| self.event_type.starts_with(prefix));
        if system::is_system_type(self.event_type) && !is_permitted() {
            return Err(RecordError::ReservedType(self.event_type.chars().take(64).collect()));
        }
        Ok(self.to_entry(Header::default(), "", SaltSeed([0; 16])).validate()?)
    }

    /// Returns the vehicle that the event's zone and pose locate, unless that is the robot itself.
    pub(crate) fn get_vehicle(&self) -> Option<&'a Name> {
        self.subjects.first().filter(|_| self.observed)
    }

    /// Returns the event without what exceeds a limit, and without a location that `omissions` could
    /// assign to the wrong machine. Fails if its type is invalid.
    pub fn omit_invalid_fields(self, omissions: &mut Omissions) -> Result<Self, RecordError> {
        let mut event = self.omit_oversized_fields(omissions)?;
        let is_vehicle_unknown = match omissions.lacks_observed_flag {
            true => omissions.lacks_first_subject || !event.subjects.is_empty(),
            false => omissions.lacks_first_subject && event.observed,
        };
        if is_vehicle_unknown && (event.zone.is_some() || event.pose.is_some()) {
            omissions.add("zone and pose", "the machine that they locate is unknown");
            // The robot itself can have left its zone.
            (event.zone, event.pose) = (event.zone.filter(|_| omissions.lacks_observed_flag).map(|_| ""), None);
        }
        Ok(event)
    }

    fn omit_oversized_fields(mut self, omissions: &mut Omissions) -> Result<Self, RecordError> {
        if self.validate().is_ok() {
            return Ok(self);
        }
        if omissions.check_limit("payload", self.payload.len(), MAX_PAYLOAD_BYTES) {
            self.payload = &[];
        }
        if omissions.check_limit("zone", self.zone.map_or(0, str::len), MAX_NAME_BYTES) {
            // The robot is no longer known to be in its previous zone.
            self.zone = Some("");
        }
        if omissions.check_limit("source", self.source.map_or(0, str::len), MAX_NAME_BYTES) {
            self.source = self.source.map(|source| &source[..source.floor_char_boundary(MAX_NAME_BYTES)]);
        }
        if omissions.check_limit("citations", self.citations.len(), MAX_CITATIONS) {
            self.citations = &self.citations[..MAX_CITATIONS];
        }
        if omissions.check_limit("further subjects", self.subjects.len(), MAX_SUBJECTS) {
            self.subjects = &self.subjects[..MAX_SUBJECTS];
        }
        if let Some(index) = self.subjects.iter().position(|name| name.len() > MAX_NAME_BYTES) {
            omissions.check_limit(&format!("subjects[{index}]"), self.subjects[index].len(), MAX_NAME_BYTES);
            self.subjects = &self.subjects[..index];
        }
        self.validate().map(|()| self)
    }

    /// Returns an upper estimate of the bytes that the event adds to the spool.
    pub(crate) fn estimate_stored_bytes(&self) -> u64 {
        let subject_bytes: usize = self.subjects.iter().map(|name| name.len() + 4).sum();
        (512 + self.payload.len() + size_of_val(self.citations) + subject_bytes) as u64
    }

    /// Completes `header` with the event's flags and pose.
    pub(crate) fn to_entry(self, header: Header, current_zone: &'a str, seed: SaltSeed) -> Entry<'a> {
        let flags =
            EntryFlags { urgent: self.urgent, retained: self.retained, observed: self.observed, ..header.flags };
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
