//! Cases: a held selection with its matches, notes and pins, and its saved bundle.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_format::Hash;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::names::validate_length;
use crate::{CASE_HOLD_PREFIX, CaseCoverage, CommandError, Hold, HoldSelection, SavedBundle};

/// The most open cases of one site that users have created. Each trigger has a quota of its own.
pub const MAX_MANUAL_CASES_PER_SITE: usize = 1000;
/// Above this many closed cases, the state forgets the one that was closed first.
pub const MAX_CLOSED_CASE_COUNT: usize = 5000;
/// A case counts its further matches.
pub const MAX_LISTED_MATCHES: usize = 500;
/// The most pins of one case.
pub const MAX_PIN_COUNT: usize = 100;
const MAX_NOTE_BYTES: usize = 10_000;
const MAX_NOTE_BYTES_PER_CASE: usize = 200_000;
/// The approximate size of a note without its text.
const NOTE_HEADER_BYTES: usize = 100;

/// Names one event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaseEvent {
    /// The robot's name.
    pub robot: String,
    /// The sequence number.
    pub sequence: u64,
    /// The entry's hash.
    pub hash: Hash,
}

/// An event that has opened or joined a case.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaseMatch {
    /// The event.
    pub event: CaseEvent,
    /// The time around which its window lies.
    pub time: i64,
    /// Whether `time` is an estimate, because no anchor bounds the event's time closely.
    pub is_time_uncertain: bool,
}

/// A user's text about a case or one of its events.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaseNote {
    /// Who wrote it.
    pub author: String,
    /// When.
    pub time: i64,
    /// The text.
    pub text: String,
    /// The event that it is about.
    pub event: Option<CaseEvent>,
}

/// The trigger that has opened a case.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaseTrigger {
    /// [`Trigger::name`].
    pub name: String,
    /// [`Trigger::id`].
    pub id: u64,
    /// Whether the case collects the matches of its site that exceed the trigger's quota.
    pub is_overflow: bool,
}

/// An incident under investigation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Case {
    /// Unique among the cases that the state has.
    pub name: String,
    /// Names the objects of the case in the stores.
    pub id: u64,
    /// The name of the site. After a restore, the registry can lack it.
    pub site: String,
    /// What is held and exported. It only widens.
    pub selection: HoldSelection,
    /// Increases when `selection` widens.
    pub selection_revision: u64,
    /// When `selection` was set.
    pub selected_at: i64,
    /// [`Cases::get_hold_version`] since which a pass of retention must know `selection`.
    pub hold_version: u64,
    /// The user who may close it.
    pub owner: String,
    /// The sites that its bundle may disclose; empty means all.
    pub scope: BTreeSet<String>,
    /// When it was opened.
    pub opened_at: i64,
    /// When it was closed.
    pub closed_at: Option<i64>,
    /// `None` if a user has created it.
    pub trigger: Option<CaseTrigger>,
    /// The first [`MAX_LISTED_MATCHES`] matches.
    pub matches: Vec<CaseMatch>,
    /// The number of further matches.
    pub unlisted_match_count: u64,
    /// The length of `matches` at the last successful call of the trigger's webhook.
    pub notified_count: u64,
    /// Oldest first.
    pub notes: imbl::Vector<CaseNote>,
    /// The events that users have marked.
    pub pins: Vec<CaseEvent>,
    /// Increases with each change of `selection`, `matches`, `notes` or `pins`.
    pub revision: u64,
    /// The best evaluation so far.
    pub coverage: Option<CaseCoverage>,
    /// The bundle in the stores.
    pub bundle: Option<SavedBundle>,
    /// Why the last evaluation, save or deletion has failed.
    pub error: Option<String>,
    /// Whether the case is closed, and no store has an object of it.
    pub is_deleted: bool,
}

impl Case {
    /// Returns the number of matches, listed or not.
    pub fn count_matches(&self) -> u64 {
        self.matches.len() as u64 + self.unlisted_match_count
    }

    /// Whether the case holds its selection.
    pub fn is_open(&self) -> bool {
        self.closed_at.is_none()
    }

    /// Returns the hold of this case.
    pub fn to_hold(&self) -> Hold {
        Hold {
            name: format!("{CASE_HOLD_PREFIX}{}", self.name),
            selection: self.selection.clone(),
            reason: format!("case {}", self.name),
            created_by: self.owner.clone(),
            created_at: self.selected_at,
            released_at: self.closed_at,
        }
    }

    pub(crate) fn add_matches(&mut self, matches: Vec<CaseMatch>) {
        for new in matches {
            if self.matches.len() >= MAX_LISTED_MATCHES {
                self.unlisted_match_count += 1;
            } else if self.matches.iter().all(|known| known.event.hash != new.event.hash) {
                self.matches.push(new);
                self.revision += 1;
            }
        }
    }

    pub(crate) fn add_note(&mut self, note: CaseNote) -> Result<(), CommandError> {
        validate_length("note", note.text.len(), MAX_NOTE_BYTES)?;
        if note.text.trim().is_empty() {
            return Err(CommandError::invalid("note", "it is empty"));
        }
        // A client repeats a request whose response it has missed.
        let last_own_note = self.notes.iter().rfind(|known| known.author == note.author);
        if last_own_note.is_none_or(|known| (&known.text, &known.event) != (&note.text, &note.event)) {
            self.notes.push_back(note);
            self.revision += 1;
        }
        let byte_count = self.notes.iter().map(|note| note.text.len() + NOTE_HEADER_BYTES).sum();
        validate_length("total of the case's notes", byte_count, MAX_NOTE_BYTES_PER_CASE)
    }

    pub(crate) fn set_pin(&mut self, event: CaseEvent, is_pinned: bool) -> Result<(), CommandError> {
        if self.pins.contains(&event) != is_pinned {
            self.pins.retain(|known| *known != event);
            self.pins.extend(is_pinned.then_some(event));
            self.revision += 1;
        }
        validate_length("list of the case's pins", self.pins.len(), MAX_PIN_COUNT)
    }
}

/// A change of one open case.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CaseChange {
    /// Adds matches, and sets the selection that also has their windows.
    Extend {
        /// It contains the present selection.
        selection: HoldSelection,
        /// The new matches.
        matches: Vec<CaseMatch>,
        /// The number of new matches that the proposer has left out.
        unlisted_match_count: u64,
        /// The present time.
        time: i64,
    },
    /// Appends a note, unless it repeats its author's last one.
    AddNote(CaseNote),
    /// Adds or removes a pin.
    SetPin {
        /// The event.
        event: CaseEvent,
        /// Whether it is to be pinned.
        is_pinned: bool,
    },
    /// Sets [`Case::coverage`].
    SetCoverage(CaseCoverage),
    /// Sets [`Case::bundle`]. Without a bundle it also clears [`Case::coverage`].
    SetBundle {
        /// The digest of the present bundle. The change fails if that differs.
        expected_digest: Option<Hash>,
        /// The new value.
        bundle: Option<Box<SavedBundle>>,
    },
    /// Removes a listed match, whose time has become known.
    RemoveMatch {
        /// The hash of its event.
        hash: Hash,
        /// Names the other case that gets the match. It is left out if the case's notes are at their limit.
        note: Option<CaseNote>,
    },
}

/// A change of the cases.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CaseCommand {
    /// Adds a case. Repeating an open case's name, owner and selection changes nothing.
    Open(Box<Case>),
    /// Changes the open case with this name.
    Change(String, CaseChange),
    /// Releases the hold of a case. Idempotent.
    Close {
        /// The case's name.
        name: String,
        /// The present time.
        time: i64,
    },
    /// Raises [`Case::notified_count`] of the case with this name.
    RecordNotification(String, u64),
    /// Sets [`Case::error`] of the case with this name.
    RecordError(String, Option<String>),
    /// Sets [`Case::is_deleted`] of the closed case with this name.
    RecordDeletion(String),
    /// Merges a case of another history, or of a manifest in a store.
    Import(Box<Case>),
    /// Fails unless [`Cases::get_hold_version`] has this value.
    CheckHoldVersion(u64),
}

impl CaseCommand {
    /// Whether the loss of the command can release data. The extension of a case is limited to minutes.
    pub(crate) fn changes_hold(&self) -> bool {
        matches!(self, Self::Open(_) | Self::Close { .. } | Self::Import(_))
    }

    /// Whether the command only updates a counter or an error, which a restore or a reader may lack.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Change(_, CaseChange::Extend { matches, .. }) => matches.is_empty(),
            _ => matches!(self, Self::RecordError(..) | Self::CheckHoldVersion(_)),
        }
    }
}

/// The table of cases.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cases {
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    pub(crate) by_name: OrdMap<String, Arc<Case>>,
    pub(crate) hold_version: u64,
}

impl Cases {
    /// Returns the case named `name`.
    pub fn get(&self, name: &str) -> Option<&Arc<Case>> {
        self.by_name.get(name)
    }

    /// Iterates in name order over all cases, closed ones included.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<Case>> {
        self.by_name.values()
    }

    /// Returns a number that increases whenever a running pass of retention could delete what a case or a trigger needs.
    pub fn get_hold_version(&self) -> u64 {
        self.hold_version
    }

    pub(crate) fn get_mut(&mut self, name: &str) -> Result<&mut Case, CommandError> {
        self.by_name.get_mut(name).map(Arc::make_mut).ok_or_else(|| CommandError::not_found("case", name))
    }

    pub(crate) fn forget_oldest_closed_case(&mut self) {
        let deleted_cases = || self.iter().filter(|case| case.is_deleted);
        if deleted_cases().count() > MAX_CLOSED_CASE_COUNT
            && let Some(oldest) = deleted_cases().min_by_key(|case| case.closed_at).cloned()
        {
            self.by_name.remove(&oldest.name);
        }
    }
}
