//! Merges the cases that only another history has, or only a manifest in a store.

use std::sync::Arc;

use cbb_format::SiteId;

use crate::names::format_recorder_name;
use crate::{
    Case, CaseCommand, CaseMatch, Command, CommandError, ControlState, HoldSelection, MAX_LISTED_MATCHES, MAX_PIN_COUNT,
};

/// The site of a case whose site the registry lacks.
const UNKNOWN_SITE: SiteId = SiteId(u32::MAX);

impl ControlState {
    /// Returns the case of this state that has the id of `imported`, with what only `imported` has. A case that this
    /// state has closed stays as it is, and one that it has open stays open.
    fn merge_case(&self, imported: &Case) -> Case {
        let site = self.sites.get_by_name(&imported.site).map_or(UNKNOWN_SITE, |site| site.id);
        let selection = HoldSelection { site, ..imported.selection.clone() };
        let coverage = imported.bundle.as_ref().map(|bundle| bundle.coverage.clone());
        let Some(known) = self.cases.iter().find(|known| known.id == imported.id) else {
            let name = match self.cases.get(&imported.name) {
                Some(_) => format_recorder_name(&format!("restore-{:016x}.{}", imported.id, imported.name)),
                None => imported.name.clone(),
            };
            return Case { name, selection, coverage, error: None, hold_version: 0, ..imported.clone() };
        };
        let mut case = Case::clone(known);
        if !case.is_open() {
            return case;
        }
        case.selection.site = site;
        let (from, to) = (case.selection.from.min(selection.from), case.selection.to.max(selection.to));
        let circles = case.selection.near.into_iter().chain(selection.near);
        let near = circles.max_by(|left, right| left[2].total_cmp(&right[2]));
        let merged = HoldSelection { from, to, near, ..case.selection.clone() };
        if merged != case.selection {
            let latest_revision = case.selection_revision.max(imported.selection_revision);
            let is_imported = merged == selection && imported.selection_revision > case.selection_revision;
            case.selection_revision = latest_revision + u64::from(!is_imported);
            (case.selection, case.selected_at) = (merged, imported.selected_at);
            case.revision += 1;
        }
        let free_count = MAX_LISTED_MATCHES.saturating_sub(case.matches.len());
        // An earlier revision can have an uncertain match that has since moved to another case.
        let is_new = |new: &&CaseMatch| {
            let mut cases = self.cases.iter().filter(|other| new.is_time_uncertain || other.id == known.id);
            !cases.any(|other| {
                other.trigger.as_ref().map(|trigger| trigger.id) == known.trigger.as_ref().map(|trigger| trigger.id)
                    && other.matches.iter().any(|own| own.event.hash == new.event.hash)
            })
        };
        case.add_matches(imported.matches.iter().filter(is_new).take(free_count).cloned().collect());
        for note in imported.notes.iter().filter(|note| !known.notes.contains(note)) {
            case.notes.insert(case.notes.iter().take_while(|own| own.time <= note.time).count(), note.clone());
            case.revision += 1;
        }
        // An earlier revision can have pins that a user has removed since.
        if imported.revision > known.revision {
            let pins = imported.pins.iter().filter(|pin| !known.pins.contains(pin));
            case.pins.extend(pins.take(MAX_PIN_COUNT.saturating_sub(known.pins.len())).cloned());
            case.revision = case.revision.max(imported.revision);
        }
        if imported.bundle.as_ref().is_some_and(|bundle| bundle.is_preferred_to(case.bundle.as_ref())) {
            (case.bundle, case.coverage) = (imported.bundle.clone(), coverage);
        }
        case
    }

    /// Returns the command that merges `imported`, unless this state has all of it.
    pub fn create_case_import_command(&self, imported: &Case) -> Option<Command> {
        let merged = self.merge_case(imported);
        let is_known = self.cases.get(&merged.name).is_some_and(|known| **known == merged);
        (!is_known).then(|| Command::Case(CaseCommand::Import(Box::new(imported.clone()))))
    }

    pub(crate) fn import_case(&mut self, imported: Case) -> Result<(), CommandError> {
        let mut case = self.merge_case(&imported);
        if self.cases.get(&case.name).is_none_or(|known| known.selection != case.selection) {
            self.cases.hold_version += 1;
            case.hold_version = self.cases.hold_version;
        }
        self.cases.by_name.insert(case.name.clone(), Arc::new(case));
        Ok(())
    }

    /// Returns the commands that add the open cases of `superseded`.
    pub(crate) fn list_case_commands(&self, superseded: &Self) -> Vec<Command> {
        let cases = superseded.cases.iter().filter(|case| case.is_open());
        cases.filter_map(|case| self.create_case_import_command(case)).collect()
    }
}
