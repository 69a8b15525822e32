//! The sources of a robot and their watermarks. No I/O and no clock: each method receives the monotonic time.
//!
//! A source's watermark states that each of its earlier events is recorded or declared lost. The chain signs the
//! minimum. A source that stops advancing is declared lost by name, so that the minimum advances without it.

use std::collections::{BTreeMap, BTreeSet};

use cbb_format::{SourceDescription, SourceGuarantee, SourceList};
use serde::{Deserialize, Serialize};

use crate::locators::{LocationField, Locators};
use crate::lost_spans::LostSpans;
use crate::source_list::create_source_list;
use crate::{CLOCK_START_TIME, MAX_EVENT_DELAY, SourceError};

/// How long a run waits for the sessions of the previous run, and for a silent producer. A client's lease is shorter.
pub const RESUME_TIMEOUT_NS: u64 = 5_000_000_000;
/// The limit of `max_age_ms + timeout_ms`. A watermark entry can state a slightly longer lag.
pub const MAX_SOURCE_LAG_MS: u64 = 60_000;
/// The limit of relays and inputs together, and that of remembered closed inputs.
pub const MAX_RELAY_COUNT: usize = 2048;
/// A relay that exits this long before the recorder stops is part of the machine's shutdown.
const MAX_SHUTDOWN_DURATION_NS: u64 = 120_000_000_000;
const MAX_SESSION_BYTES: usize = 64;
const MAX_SPORADIC_TOPIC_COUNT: usize = 1024;
const NANOSECONDS_PER_MILLISECOND: u64 = 1_000_000;

/// Identifies a source within one run.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SourceId(u64);

impl SourceId {
    /// Stands for the callers of [`crate::Robot::record`], which the table does not list.
    pub const EMBEDDED: Self = Self(0);
}

/// For how long a source is expected.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SourceRole {
    /// The events originate in the source, and so end with it.
    Producer,
    /// The events also happen without the source. It is expected until it closes, also in later runs.
    Relay,
    /// A relay whose next registration also declares the span since it closed. It is listed as
    /// [`SourceGuarantee::Closed`] meanwhile, so that this span is not final.
    Input,
}

/// What a source states when it starts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub description: SourceDescription,
    pub role: SourceRole,
    /// Identifies a client that buffers its events across a restart of the recorder, and then registers again.
    pub session: Option<String>,
}

impl Registration {
    /// Checks the limits of the fields.
    pub fn validate(&self) -> Result<(), SourceError> {
        let SourceDescription { name, kind, max_age_ms, timeout_ms, sporadic_topics, .. } = &self.description;
        let max_name_bytes = SourceDescription::MAX_NAME_BYTES as u64;
        let longest_topic_bytes = sporadic_topics.iter().map(String::len).max().unwrap_or(0);
        [
            ("the length of name", name.len() as u64, 1..=max_name_bytes),
            ("the length of kind", kind.len() as u64, 0..=max_name_bytes),
            (
                "the length of session",
                self.session.as_ref().map_or(0, String::len) as u64,
                0..=MAX_SESSION_BYTES as u64,
            ),
            ("timeout_ms", *timeout_ms, 1..=MAX_SOURCE_LAG_MS),
            ("max_age_ms + timeout_ms", max_age_ms.saturating_add(*timeout_ms), 1..=MAX_SOURCE_LAG_MS),
            ("the number of sporadic_topics", sporadic_topics.len() as u64, 0..=MAX_SPORADIC_TOPIC_COUNT as u64),
            (
                "the length of a sporadic topic",
                longest_topic_bytes as u64,
                0..=cbb_format::limits::MAX_NAME_BYTES as u64,
            ),
        ]
        .into_iter()
        .find(|(_, value, range)| !range.contains(value))
        .map_or(Ok(()), |(field, value, range)| Err(SourceError::OutOfRange { field, value, range }))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    /// The watermark follows the input queue, by `max_age_ms`.
    Following,
    /// The source states its watermark, and last raised it at `advance_time`.
    Advancing { advance_time: u64, is_overdue: bool },
    /// The source is connected and has exceeded its timeout. Its loss is declared continuously.
    Silent { since: u64 },
    /// The producer was silent for so long that its lease has ended. It is a source again from its next request.
    Dormant,
    /// A stop of the recorder ended the connection. The client can have buffered events since its watermark.
    Awaited { deadline: u64 },
    /// The source is expected and has no connection. Its loss is declared continuously.
    Absent,
    /// The source is listed until a signed watermark has passed `time`.
    Ended { time: u64 },
}

struct Source {
    registration: Registration,
    state: State,
    /// The later of `promised_time` and the end of the source's last declared loss.
    watermark: u64,
    /// The source has itself stated that it has no further event before this time.
    promised_time: u64,
    /// The watermarks up to this time were signed without the source, so an earlier event contradicts them.
    join_time: u64,
    /// The source can have events that the recorder has not read.
    has_backlog: bool,
    /// The source has closed itself. It is absent only because it is required.
    has_closed: bool,
    /// When the relay announced its exit. It is still expected.
    exit_time: Option<u64>,
}

impl Source {
    fn get_name(&self) -> &str {
        &self.registration.description.name
    }

    fn is_active(&self) -> bool {
        !matches!(self.state, State::Dormant | State::Ended { .. })
    }

    /// Whether a source with `registration` can take the place of this one. A producer receives no messages of a relay.
    fn is_replaced_by(&self, registration: &Registration) -> bool {
        self.get_name() == registration.description.name
            && (registration.role != SourceRole::Producer || self.registration.role == SourceRole::Producer)
    }

    /// Whether the next run must know the source. A crash makes the span of any other source incomplete.
    fn is_stored(&self) -> bool {
        let Registration { role, session, .. } = &self.registration;
        let is_disconnected = matches!(self.state, State::Awaited { .. } | State::Absent);
        self.is_active() && (*role != SourceRole::Producer || session.is_some() || is_disconnected)
    }

    fn get_guaranteed_time(&self) -> u64 {
        self.promised_time.max(self.join_time)
    }

    /// Whether the source can return from [`State::Dormant`] without an event before the signed watermark.
    fn can_become_dormant(&self) -> bool {
        let Registration { description, role, session } = &self.registration;
        *role == SourceRole::Producer
            && session.is_some()
            && !self.has_backlog
            && u128::from(description.max_age_ms) <= MAX_EVENT_DELAY.as_millis()
    }

    fn raise_watermark(&mut self, time: u64) {
        (self.watermark, self.promised_time) = (self.watermark.max(time), self.promised_time.max(time));
    }
}

/// An unknown number of events that the chain must declare as lost before its next watermark.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct SourceLoss {
    pub name: String,
    pub start_time: u64,
    /// The latest time of a lost event. `None` in the middle of a failure, whose start and end state it.
    pub latest_event_time: Option<u64>,
    /// The loss is that of a closed input, for which the signed watermarks since `start_time` did not wait.
    pub can_precede_watermark: bool,
    /// The source was already lost when the last run on an earlier monotonic clock stopped.
    pub includes_downtime: bool,
}

/// One source in `sources.json`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredSource {
    #[serde(flatten)]
    registration: Registration,
    watermark: u64,
    #[serde(default)]
    guaranteed_time: u64,
    /// The source was running, so its events can have continued after the recorder's end.
    is_running: bool,
    /// The source is required and has closed itself, or is a relay that has exited during the shutdown.
    #[serde(default)]
    has_closed: bool,
}

impl StoredSource {
    fn is_lost(&self) -> bool {
        !self.is_running && !self.has_closed
    }
}

/// The part of the table that outlasts a run.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredTable {
    sources: Vec<StoredSource>,
    /// When each [`SourceRole::Input`] closed.
    closed_inputs: BTreeMap<String, u64>,
    #[serde(default)]
    lost_spans: LostSpans,
    /// Only a shutdown is certain to store the last ones.
    #[serde(default = "Locators::create_unknown")]
    pub locators: Locators<SourceId>,
    #[serde(default)]
    is_path_interrupted: bool,
}

impl StoredTable {
    /// Returns a table whose only source is a missing relay named `name`.
    pub fn with_missing_relay(name: &str) -> Self {
        let description =
            SourceDescription { name: name.into(), kind: "unknown".into(), ..SourceDescription::default() };
        let registration = Registration { description, role: SourceRole::Relay, session: None };
        let source =
            StoredSource { registration, watermark: 0, guaranteed_time: 0, is_running: true, has_closed: false };
        Self { sources: vec![source], ..Self::with_unknown_locators() }
    }

    /// Returns the table of a robot without a file, as after a run of an earlier release without stored sources.
    pub fn with_unknown_locators() -> Self {
        Self { locators: Locators::create_unknown(), ..Self::default() }
    }

    pub fn has_running_source(&self) -> bool {
        self.sources.iter().any(|source| source.is_running)
    }

    pub fn has_lost_source(&self) -> bool {
        self.sources.iter().any(StoredSource::is_lost)
    }
}

/// How a run relates to the one that stored the table.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Restart {
    /// That run read this run's monotonic clock, and shut down cleanly.
    Clean,
    /// That run read this run's monotonic clock. The span from its last watermark to this run is an unclean restart.
    Unclean,
    /// That run read another monotonic clock, so its producers have ended.
    Reboot,
}

#[derive(Default)]
pub(crate) struct SourceTable {
    sources: BTreeMap<SourceId, Source>,
    last_id: u64,
    required_names: Vec<String>,
    closed_inputs: BTreeMap<String, u64>,
    losses: Vec<SourceLoss>,
    /// Each span was after the signed watermark when it was added, so it is incomplete even if a crash loses its declaration.
    lost_spans: LostSpans,
    /// The chain's last watermark on this monotonic clock, or 0.
    signed_watermark: u64,
    is_list_changed: bool,
    locators: Locators<SourceId>,
    /// The robot's last pose has ended with its source, and no pose has followed.
    is_path_interrupted: bool,
    /// The run's only source ends with the run, so its location lasts into the next run.
    has_single_source: bool,
    /// Counts the changes that the next run must know.
    revision: u64,
}

impl SourceTable {
    /// Continues `stored` in a run that starts at `now`. Nothing is known about the time before `input_start_time`.
    pub fn restore(
        stored: StoredTable,
        restart: Restart,
        required_names: Vec<String>,
        signed_watermark: u64,
        input_start_time: u64,
        now: u64,
    ) -> Self {
        // A shutdown stores the table again only if it has a revision or is not empty.
        let is_outdated =
            (restart != Restart::Clean && stored != StoredTable::default()) || stored.locators != Locators::default();
        let mut table =
            Self { required_names, closed_inputs: stored.closed_inputs, is_list_changed: true, ..Self::default() };
        (table.revision, table.signed_watermark, table.locators) =
            (is_outdated.into(), signed_watermark, stored.locators);
        table.is_path_interrupted = stored.is_path_interrupted;
        table.locators.start_run(restart == Restart::Reboot, now);
        if restart == Restart::Reboot {
            table.closed_inputs.values_mut().for_each(|time| *time = input_start_time.max(CLOCK_START_TIME));
        } else {
            table.lost_spans = stored.lost_spans;
        }
        let lost_sources = stored.sources.iter().filter(|source| restart == Restart::Reboot && source.is_lost());
        let lost_names = BTreeSet::from_iter(lost_sources.map(|source| source.registration.description.name.clone()));
        for StoredSource { registration, watermark, guaranteed_time, is_running, .. } in stored.sources {
            let watermark = match restart {
                Restart::Clean => watermark.min(now),
                Restart::Unclean => now,
                Restart::Reboot if registration.role == SourceRole::Producer => continue,
                Restart::Reboot => input_start_time,
            };
            let can_resume = is_running && registration.session.is_some() && restart != Restart::Reboot;
            let join_time = if restart == Restart::Reboot { 0 } else { guaranteed_time.min(now) };
            let state = State::Awaited { deadline: now + RESUME_TIMEOUT_NS };
            let id = table.insert_source(registration, state, watermark, join_time);
            if !can_resume {
                table.fail_source(id, now);
            }
        }
        for name in table.required_names.clone() {
            if !table.sources.values().any(|source| source.is_active() && source.get_name() == name) {
                let description = SourceDescription { name, kind: "required".into(), ..SourceDescription::default() };
                let registration = Registration { description, role: SourceRole::Producer, session: None };
                let id = table.insert_source(registration, State::Absent, input_start_time, 0);
                table.declare_loss(id, Some(now), now);
            }
        }
        table.losses.iter_mut().for_each(|loss| loss.includes_downtime = lost_names.contains(&loss.name));
        table
    }

    /// Counts the wait for the previous run's sessions from `now`, because no client can connect while the spool is opened.
    pub fn restart_resume_timeout(&mut self, now: u64) {
        for source in self.sources.values_mut().filter(|source| matches!(source.state, State::Awaited { .. })) {
            source.state = State::Awaited { deadline: now + RESUME_TIMEOUT_NS };
        }
    }

    /// Stops waiting for the previous run's sessions.
    pub fn fail_awaited_sources(&mut self, now: u64) {
        for id in self.list_ids(|source| matches!(source.state, State::Awaited { .. })) {
            self.fail_source(id, now);
        }
    }

    fn insert_source(&mut self, registration: Registration, state: State, watermark: u64, join_time: u64) -> SourceId {
        self.last_id += 1;
        // Unrelated streams have the name of one interpreter.
        if registration.description.kind != "stream" {
            self.locators.add_source(
                SourceId(self.last_id),
                &registration.description.name,
                registration.session.as_deref(),
            );
        }
        let source = Source {
            registration,
            state,
            watermark,
            promised_time: 0,
            join_time,
            has_backlog: false,
            has_closed: false,
            exit_time: None,
        };
        self.sources.insert(SourceId(self.last_id), source);
        self.is_list_changed = true;
        SourceId(self.last_id)
    }

    fn list_ids(&self, is_selected: impl Fn(&Source) -> bool) -> Vec<SourceId> {
        self.sources.iter().filter(|(_, source)| is_selected(source)).map(|(id, _)| *id).collect()
    }

    /// Adds a source that has no event before `start_time` less its `max_age_ms`, or resumes its session.
    /// Also returns whether an earlier source of that name has left a span without a source.
    pub fn register_source(
        &mut self,
        registration: Registration,
        start_time: u64,
        now: u64,
    ) -> Result<(SourceId, bool), SourceError> {
        registration.validate()?;
        let (name, state) =
            (registration.description.name.clone(), State::Advancing { advance_time: now, is_overdue: false });
        let is_awaited = |source: &Source| source.get_name() == name && matches!(source.state, State::Awaited { .. });
        let has_session =
            |source: &Source| registration.session.is_some() && source.registration.session == registration.session;
        if let Some(&id) = self.list_ids(|source| is_awaited(source) && has_session(source)).first() {
            self.set_state(id, state);
            if registration.description.max_transit_ms.is_none() {
                self.withdraw_transit_bound(id);
            }
            return Ok((id, false));
        }
        let is_relay = |source: &Source| source.registration.role != SourceRole::Producer;
        // An awaited producer can be another instance of the program, and so can still resume.
        let predecessors = self.list_ids(|source| {
            source.is_replaced_by(&registration)
                && (source.state == State::Absent || (is_awaited(source) && is_relay(source)))
        });
        let relay_count = self.sources.values().filter(|source| source.is_active() && is_relay(source)).count();
        if registration.role != SourceRole::Producer && predecessors.is_empty() && relay_count >= MAX_RELAY_COUNT {
            return Err(SourceError::TooManyRelays { limit: MAX_RELAY_COUNT });
        }
        // The span since a predecessor's watermark is declared, so an event in that span contradicts nothing.
        let predecessor_times = predecessors.iter().map(|id| self.sources[id].get_guaranteed_time());
        let join_time = predecessor_times.fold(self.signed_watermark, u64::min);
        for &id in &predecessors {
            self.declare_loss(id, Some(now), now);
            self.set_state(id, State::Ended { time: now });
        }
        let close_time =
            (registration.role != SourceRole::Producer).then(|| self.closed_inputs.remove(&name)).flatten();
        if let Some(start_time) = close_time {
            self.losses.push(SourceLoss {
                name: name.clone(),
                start_time,
                latest_event_time: Some(now),
                can_precede_watermark: true,
                includes_downtime: false,
            });
        }
        // No watermark removes ended sources while the spool is full.
        let is_full = self.sources.len() > 2 * MAX_RELAY_COUNT;
        self.sources.retain(|_, it| !matches!(it.state, State::Ended { .. }) || !(is_full || it.get_name() == name));
        let watermark = start_time.saturating_sub(registration.description.max_age_ms * NANOSECONDS_PER_MILLISECOND);
        let id = self.insert_source(registration, state, watermark, join_time);
        self.revision += u64::from(self.sources[&id].is_stored());
        Ok((id, !predecessors.is_empty() || close_time.is_some()))
    }

    fn set_state(&mut self, id: SourceId, state: State) {
        let source = self.sources.get_mut(&id).expect("the caller has found the source");
        let get_stored_state = |source: &Source| source.is_stored().then_some(source.state == State::Absent);
        let previous = get_stored_state(source);
        self.is_list_changed |= [source.state, state].contains(&State::Dormant);
        if source.state == State::Dormant {
            source.join_time = self.signed_watermark;
        }
        source.state = state;
        self.revision += u64::from(get_stored_state(source) != previous);
        if matches!(state, State::Absent | State::Ended { .. }) {
            self.locators.end_source(id, None);
        }
    }

    /// Declares the span from the source's watermark to `now`.
    fn declare_loss(&mut self, id: SourceId, latest_event_time: Option<u64>, now: u64) {
        let source = self.sources.get_mut(&id).expect("the caller has found the source");
        self.losses.push(SourceLoss {
            name: source.get_name().into(),
            start_time: source.watermark,
            latest_event_time,
            can_precede_watermark: false,
            includes_downtime: false,
        });
        self.lost_spans.add_span(source.watermark.max(self.signed_watermark), now);
        source.watermark = source.watermark.max(now);
    }

    /// Sets the state of a source that has a connection, and ends its silence.
    fn set_connected_state(&mut self, id: SourceId, state: State, now: u64) {
        match self.sources[&id].state {
            State::Silent { .. } => self.declare_loss(id, Some(now), now),
            State::Following | State::Advancing { .. } | State::Dormant => {}
            State::Awaited { .. } | State::Absent | State::Ended { .. } => return,
        }
        self.set_state(id, state);
    }

    /// Notes that the source has recorded or declared each of its events before `time`.
    pub fn advance_watermark(&mut self, id: SourceId, time: u64, now: u64) {
        let Some(source) = self.sources.get(&id) else {
            return;
        };
        let has_progress = time > source.promised_time || source.state == State::Following;
        if has_progress {
            // A silence is declared from the watermark that preceded it.
            self.set_connected_state(id, State::Advancing { advance_time: now, is_overdue: false }, now);
            self.sources.entry(id).and_modify(|source| source.raise_watermark(time.min(now)));
        }
    }

    /// Has the source's watermark follow the input queue, until [`SourceTable::advance_watermark`] is called.
    pub fn follow_input(&mut self, id: SourceId, now: u64) {
        if self.sources.contains_key(&id) {
            self.set_connected_state(id, State::Following, now);
        }
    }

    /// Notes an event of the source, which makes a dormant producer a source again.
    pub fn add_event(&mut self, id: SourceId, now: u64) {
        if self.sources.get(&id).is_some_and(|source| source.state == State::Dormant) {
            self.set_state(id, State::Advancing { advance_time: now, is_overdue: false });
        }
    }

    pub fn set_backlog(&mut self, id: SourceId, has_backlog: bool) {
        self.sources.entry(id).and_modify(|source| source.has_backlog = has_backlog);
    }

    pub fn set_timeout(&mut self, id: SourceId, timeout_ms: u64) {
        if let Some(Source { registration: Registration { description, .. }, .. }) = self.sources.get_mut(&id) {
            description.timeout_ms = timeout_ms.min(MAX_SOURCE_LAG_MS - description.max_age_ms);
            self.is_list_changed = true;
        }
    }

    pub fn withdraw_transit_bound(&mut self, id: SourceId) {
        if let Some(source) = self.sources.get_mut(&id) {
            self.is_list_changed |= source.registration.description.max_transit_ms.take().is_some();
        }
    }

    fn is_required(&self, name: &str) -> bool {
        self.required_names.iter().any(|required_name| required_name == name)
    }

    /// Whether another source of the same name takes the place of `id`.
    fn has_replacement(&self, id: SourceId) -> bool {
        let mut others = self.sources.iter().filter(|(other_id, other)| **other_id != id && other.is_active());
        others.any(|(_, other)| self.sources[&id].is_replaced_by(&other.registration))
    }

    /// Ends a source that has delivered all its events. Only a required source stays expected. Unless the end
    /// `is_announced`, that source counts as lost.
    pub fn close_source(&mut self, id: SourceId, is_announced: bool, now: u64) {
        let Some(source) = self.sources.get_mut(&id) else {
            return;
        };
        let (name, role) = (source.get_name().to_owned(), source.registration.role);
        source.has_closed = is_announced;
        if !is_announced {
            self.locators.end_source(id, Some(now));
        }
        match source.state {
            State::Silent { .. } => self.declare_loss(id, Some(now), now),
            _ => source.raise_watermark(now),
        }
        let is_last = !self.has_replacement(id);
        if is_last && self.is_required(&name) {
            return self.end_required_source(id, now);
        }
        if is_last && role == SourceRole::Input {
            if self.closed_inputs.len() >= MAX_RELAY_COUNT {
                let oldest_time = self.closed_inputs.values().min().copied();
                self.closed_inputs.retain(|_, time| Some(*time) != oldest_time);
            }
            self.closed_inputs.insert(name, now);
            self.is_list_changed = true;
        }
        self.set_state(id, State::Ended { time: now });
    }

    /// Ends `id` on purpose. Its name stays expected, and a source of any role can take its place.
    fn end_required_source(&mut self, id: SourceId, now: u64) {
        let registration = &mut self.sources.get_mut(&id).expect("the caller has found the source").registration;
        self.revision +=
            u64::from(std::mem::replace(&mut registration.role, SourceRole::Producer) != SourceRole::Producer);
        self.fail_source(id, now);
    }

    /// Notes that the relay `id` is about to end on purpose.
    pub fn announce_exit(&mut self, id: SourceId, now: u64) {
        self.sources.entry(id).and_modify(|source| source.exit_time = Some(now));
    }

    /// Ends a source that can have had further events. A relay or a required source stays expected.
    pub fn fail_source(&mut self, id: SourceId, now: u64) {
        let Some(source) = self.sources.get(&id) else {
            return;
        };
        let is_expected = source.registration.role != SourceRole::Producer || self.is_required(source.get_name());
        let latest_event_time = match source.state {
            State::Dormant => return self.set_state(id, State::Ended { time: now }),
            // A client with a lease connects as soon as this run listens, so its lost events precede the run.
            State::Awaited { deadline } if !is_expected => deadline.saturating_sub(RESUME_TIMEOUT_NS).min(now),
            _ => now,
        };
        self.declare_loss(id, Some(latest_event_time), now);
        let is_absent = is_expected && !self.has_replacement(id);
        self.set_state(id, if is_absent { State::Absent } else { State::Ended { time: now } });
    }

    /// Ends the connection of a source because the recorder stops. The source keeps its watermark for the next run.
    pub fn suspend_source(&mut self, id: SourceId, now: u64) {
        match self.sources.get(&id).map(|source| source.state) {
            None => {}
            Some(State::Dormant) => self.set_state(id, State::Ended { time: now }),
            Some(_) => self.set_state(id, State::Awaited { deadline: u64::MAX }),
        }
    }

    /// Stops expecting the sources named `name`.
    pub fn remove_source(&mut self, name: &str, now: u64) -> Result<(), SourceError> {
        let mut ids = self.list_ids(|source| source.is_active() && source.get_name() == name);
        let is_relay = |id: &SourceId| self.sources[id].registration.role != SourceRole::Producer;
        if ids.iter().any(is_relay) {
            ids.retain(is_relay);
        } else if self.is_required(name) {
            return Err(SourceError::Required(name.into()));
        }
        if ids.iter().any(|id| !matches!(self.sources[id].state, State::Absent | State::Awaited { .. })) {
            return Err(SourceError::Connected(name.into()));
        }
        let is_closed_input = self.closed_inputs.remove(name).is_some();
        if ids.is_empty() && !is_closed_input {
            return Err(SourceError::Unknown(name.into()));
        }
        for id in ids {
            if self.is_required(name) {
                self.end_required_source(id, now);
            } else {
                self.declare_loss(id, Some(now), now);
                self.set_state(id, State::Ended { time: now });
            }
        }
        self.revision += 1;
        self.is_list_changed |= is_closed_input;
        Ok(())
    }

    /// Applies the timeouts, and returns the minimum of the watermarks. It holds once the losses are declared.
    ///
    /// The recorder has executed all input from before `input_time`. Timeouts count in that time, so a stall of the
    /// recorder makes no source silent.
    pub fn poll_watermark(&mut self, input_time: u64, now: u64) -> u64 {
        for id in self.list_ids(Source::is_active) {
            let is_required = self.is_required(self.sources[&id].get_name());
            let source = self.sources.get_mut(&id).expect("the id was just listed");
            let SourceDescription { max_age_ms, timeout_ms, .. } = source.registration.description;
            let has_lease = source.can_become_dormant() && !is_required;
            match source.state {
                State::Following => {
                    source.raise_watermark(input_time.saturating_sub(max_age_ms * NANOSECONDS_PER_MILLISECOND));
                }
                State::Advancing { advance_time, is_overdue: was_overdue } => {
                    let is_overdue = input_time.saturating_sub(advance_time) > timeout_ms * NANOSECONDS_PER_MILLISECOND
                        || input_time.saturating_sub(source.watermark)
                            > MAX_SOURCE_LAG_MS * NANOSECONDS_PER_MILLISECOND;
                    source.state = State::Advancing { advance_time, is_overdue };
                    // After a suspend of the whole machine, a source has until the second poll to advance.
                    if is_overdue && was_overdue {
                        source.state = State::Silent { since: now };
                        self.declare_loss(id, Some(now), now);
                    }
                }
                State::Silent { since } if has_lease && input_time >= since + RESUME_TIMEOUT_NS => {
                    self.declare_loss(id, Some(now), now);
                    self.set_state(id, State::Dormant);
                }
                State::Silent { .. } | State::Absent => self.declare_loss(id, None, now),
                State::Awaited { deadline } if input_time >= deadline => self.fail_source(id, now),
                State::Awaited { .. } | State::Dormant | State::Ended { .. } => {}
            }
        }
        let watermarks = self.sources.values().filter(|source| source.is_active()).map(|source| source.watermark);
        watermarks.fold(input_time, u64::min)
    }

    /// Whether each source that states its own watermark, and is not lost, has passed `time`.
    pub fn have_sources_passed(&self, time: u64) -> bool {
        self.sources.values().all(|source| !matches!(source.state, State::Advancing { .. }) || source.watermark >= time)
    }

    pub fn get_signed_watermark(&self) -> u64 {
        self.signed_watermark
    }

    /// Notes that the chain has signed `watermark`, and forgets the sources that ended before it.
    pub fn set_signed_watermark(&mut self, watermark: u64) {
        self.signed_watermark = watermark;
        let source_count = self.sources.len();
        self.sources.retain(|_, source| !matches!(source.state, State::Ended { time } if time <= watermark));
        self.is_list_changed |= self.sources.len() != source_count;
    }

    /// Notes that an unclean restart makes the times from `start_time` to `end_time` incomplete.
    pub fn add_lost_span(&mut self, start_time: u64, end_time: u64) {
        self.lost_spans.add_span(start_time, end_time);
    }

    pub fn get_lost_spans(&self) -> &LostSpans {
        &self.lost_spans
    }

    pub fn set_single_source(&mut self) {
        self.has_single_source = true;
        self.remove_unknown_locators();
    }

    /// See [`Locators::remove_unknown`].
    pub fn remove_unknown_locators(&mut self) {
        self.locators.remove_unknown();
    }

    /// Notes that `field` is now that of the source `id`. With `None`, no source's end concerns it.
    pub fn set_locator(&mut self, field: LocationField, id: Option<SourceId>) {
        let source = id.filter(|_| !self.has_single_source).and_then(|id| {
            let Registration { description, session, .. } = &self.sources.get(&id)?.registration;
            Some((id, description.name.as_str(), session.as_deref()))
        });
        let is_name_shared = |name: &str| {
            let mut others = self.sources.iter().filter(|(other_id, _)| Some(**other_id) != id);
            others.any(|(_, other)| other.get_name() == name && !matches!(other.state, State::Ended { .. }))
        };
        self.locators.set_locator(field, source, is_name_shared);
    }

    /// See [`Locators::take_ended_locator`].
    pub fn take_ended_locator(&mut self, field: LocationField, has_event: bool, now: u64) -> bool {
        self.locators.take_ended_locator(field, has_event, now)
    }

    pub fn has_other_locator(&self, field: LocationField, id: SourceId) -> bool {
        self.locators.has_other_locator(field, id)
    }

    /// Sets whether the last pose has ended without a successor, and returns the previous value.
    pub fn replace_path_interruption(&mut self, is_interrupted: bool) -> bool {
        self.revision += u64::from(self.is_path_interrupted != is_interrupted);
        std::mem::replace(&mut self.is_path_interrupted, is_interrupted)
    }

    pub fn take_losses(&mut self) -> Vec<SourceLoss> {
        std::mem::take(&mut self.losses)
    }

    pub fn get_name(&self, id: SourceId) -> Option<&str> {
        self.sources.get(&id).map(Source::get_name)
    }

    pub fn has_session(&self, id: SourceId) -> bool {
        self.sources.get(&id).is_some_and(|source| source.registration.session.is_some())
    }

    /// Returns the time before which the source has guaranteed to have no further event.
    pub fn get_guaranteed_time(&self, id: SourceId) -> Option<u64> {
        self.sources.get(&id).map(Source::get_guaranteed_time)
    }

    /// Whether the source's watermark also speaks for the events that have not reached the source.
    pub fn is_complete(&self, id: SourceId) -> bool {
        self.sources
            .get(&id)
            .is_none_or(|source| source.registration.description.guarantee == SourceGuarantee::Complete)
    }

    /// Returns the list of sources, if it can have changed since the last call.
    pub fn take_changed_list(&mut self) -> Option<SourceList> {
        std::mem::take(&mut self.is_list_changed).then(|| {
            let listed = self.sources.values().filter(|source| source.state != State::Dormant);
            let listed = listed.filter(|source| !self.closed_inputs.contains_key(source.get_name()));
            let mut sources = Vec::from_iter(listed.map(|source| source.registration.description.clone()));
            sources.extend(self.closed_inputs.keys().map(|name| SourceDescription {
                name: name.clone(),
                kind: "input".into(),
                guarantee: SourceGuarantee::Closed,
                ..SourceDescription::default()
            }));
            sources.sort_by(|left, right| (&left.name, &left.kind).cmp(&(&right.name, &right.kind)));
            sources.dedup();
            create_source_list(sources)
        })
    }

    /// Returns the names of the sources whose loss is being declared.
    pub fn iter_lost_names(&self) -> impl Iterator<Item = &str> {
        self.sources
            .values()
            .filter(|source| matches!(source.state, State::Silent { .. } | State::Absent))
            .map(Source::get_name)
    }

    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn to_stored(&self) -> StoredTable {
        let convert_source = |source: &Source| StoredSource {
            registration: source.registration.clone(),
            watermark: source.watermark,
            guaranteed_time: source.get_guaranteed_time(),
            is_running: source.state != State::Absent,
            // The watermark of an absent source follows the present.
            has_closed: source.has_closed
                || source.exit_time.is_some_and(|time| source.watermark <= time + MAX_SHUTDOWN_DURATION_NS),
        };
        let sources = self.sources.values().filter(|source| source.is_stored()).map(convert_source).collect();
        StoredTable {
            sources,
            closed_inputs: self.closed_inputs.clone(),
            lost_spans: self.lost_spans.clone(),
            locators: self.locators.clone(),
            is_path_interrupted: self.is_path_interrupted,
        }
    }
}
