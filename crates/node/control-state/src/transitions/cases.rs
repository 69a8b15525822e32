//! Applies the commands that change cases.

use std::sync::Arc;

use crate::cases::{Case, CaseChange, CaseCommand, MAX_MANUAL_CASES_PER_SITE};
use crate::names::validate_length;
use crate::{CommandError, ControlState, HOLD_MARGIN_NS, Hold, validate_name};

impl ControlState {
    /// Iterates over the holds of users and of cases, released ones included.
    pub fn iter_holds(&self) -> impl Iterator<Item = Arc<Hold>> {
        let cases = self.cases.iter().filter(|case| self.sites.get(case.selection.site).is_some());
        self.holds.iter().cloned().chain(cases.map(|case| Arc::new(case.to_hold())))
    }

    /// Returns a number that changes with each restore and each detected rollback. It is 0 before the first.
    pub fn get_history_id(&self) -> u64 {
        self.restorations.last().map_or(0, |restoration| restoration.id).wrapping_add(self.list_gaps().len() as u64)
    }

    /// Makes running passes of retention evaluate the case `name`, unless they stay behind `from` anyway. That is the
    /// start of what the case has newly selected.
    fn protect_case(&mut self, name: &str, from: i64) -> Result<(), CommandError> {
        let next_version = self.cases.hold_version + 1;
        let case = self.cases.get_mut(name)?;
        let trigger = case.trigger.as_ref().and_then(|trigger| self.triggers.find_by_id(trigger.id));
        let limit = trigger.map(|trigger| trigger.get_retention_limit(trigger.progress.read_until));
        if limit.is_none_or(|limit| from.saturating_sub(HOLD_MARGIN_NS) < limit) {
            case.hold_version = next_version;
            self.cases.hold_version = next_version;
        }
        Ok(())
    }

    fn open_case(&mut self, case: Box<Case>) -> Result<(), CommandError> {
        validate_name("case name", &case.name)?;
        if let Some(existing) = self.cases.get(&case.name) {
            let is_same = (&existing.selection, &existing.owner) == (&case.selection, &case.owner);
            let is_repetition = is_same && existing.is_open() && case.trigger.is_none();
            return is_repetition.then_some(()).ok_or_else(|| CommandError::already_exists("case", &case.name));
        }
        validate_length("selection", case.selection.count_text_bytes(), crate::holds::MAX_HOLD_BYTES)?;
        let is_counted = |other: &&Arc<Case>| other.is_open() && other.trigger.is_none() && other.site == case.site;
        if case.trigger.is_none() && self.cases.iter().filter(is_counted).count() >= MAX_MANUAL_CASES_PER_SITE {
            let reason = format!("users have {MAX_MANUAL_CASES_PER_SITE} open cases at site {}; close one", case.site);
            return Err(CommandError::invalid("case", reason));
        }
        let (name, from) = (case.name.clone(), case.selection.from);
        self.cases.by_name.insert(name.clone(), case.into());
        self.protect_case(&name, from)
    }

    fn change_case(&mut self, name: &str, change: CaseChange) -> Result<(), CommandError> {
        let case = self.cases.get_mut(name)?;
        if !case.is_open() {
            return Err(CommandError::Conflict(format!("case {name} is closed")));
        }
        match change {
            CaseChange::Extend { selection, matches, unlisted_match_count, time } => {
                case.add_matches(matches);
                case.unlisted_match_count += unlisted_match_count;
                if selection != case.selection {
                    // The hold has every robot of the site already, so only a longer window adds to it.
                    let from = if selection.from < case.selection.from { selection.from } else { case.selection.to };
                    (case.selection, case.selected_at) = (selection, time);
                    case.selection_revision += 1;
                    case.revision += 1;
                    self.protect_case(name, from)?;
                }
            }
            CaseChange::RemoveMatch { hash, note } => {
                case.matches.retain(|known| known.event.hash != hash);
                case.revision += 1;
                if let Some(note) = note {
                    case.notified_count = case.notified_count.min(case.count_matches());
                    let notes = case.notes.clone();
                    if case.add_note(note).is_err() {
                        case.notes = notes;
                    }
                }
            }
            CaseChange::AddNote(note) => case.add_note(note)?,
            CaseChange::SetPin { event, is_pinned } => case.set_pin(event, is_pinned)?,
            CaseChange::SetCoverage(coverage) => {
                // An import can have brought a better bundle during the evaluation.
                if case.bundle.as_ref().is_none_or(|bundle| coverage.supersedes(&bundle.coverage)) {
                    case.coverage = Some(coverage);
                }
            }
            CaseChange::SetBundle { expected_digest, bundle } => {
                if case.bundle.as_ref().map(|bundle| bundle.digest) != expected_digest {
                    return Err(CommandError::Conflict(format!("another node has saved the bundle of case {name}")));
                }
                case.coverage.take_if(|_| bundle.is_none());
                case.bundle = bundle.map(|bundle| *bundle);
            }
        }
        Ok(())
    }

    pub(crate) fn apply_case_command(&mut self, command: CaseCommand) -> Result<(), CommandError> {
        match command {
            CaseCommand::Open(case) => self.open_case(case)?,
            CaseCommand::Change(name, change) => self.change_case(&name, change)?,
            CaseCommand::Close { name, time } => _ = self.cases.get_mut(&name)?.closed_at.get_or_insert(time),
            CaseCommand::RecordNotification(name, count) => {
                let case = self.cases.get_mut(&name)?;
                case.notified_count = case.notified_count.max(count);
            }
            CaseCommand::RecordError(name, error) => self.cases.get_mut(&name)?.error = error,
            CaseCommand::RecordDeletion(name) => {
                let case = self.cases.get_mut(&name)?;
                if case.is_open() {
                    return Err(CommandError::Conflict(format!("case {name} is open")));
                }
                (case.is_deleted, case.bundle, case.error) = (true, None, None);
                self.cases.forget_oldest_closed_case();
            }
            CaseCommand::Import(case) => self.import_case(*case)?,
            CaseCommand::CheckHoldVersion(version) if version == self.cases.hold_version => {}
            CaseCommand::CheckHoldVersion(_) => {
                return Err(CommandError::Conflict("a case has changed since the expiry was planned".into()));
            }
        }
        Ok(())
    }
}
