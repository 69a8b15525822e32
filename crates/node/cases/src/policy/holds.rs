//! The selections that retention evaluates for the open cases.

use cbb_control_state::{ControlState, HoldSelection};

/// Returns selections that keep what the open cases from `min_version` on keep, each with the name of one such case.
///
/// A hold on an area keeps its window for every robot of the site, since a later upload can select any of them. So
/// the cases of triggers that overlap in time become one selection of their site, which is evaluated once.
pub fn list_held_selections(state: &ControlState, min_version: u64) -> Vec<(String, HoldSelection)> {
    let mut cases = Vec::from_iter(state.cases.iter().filter(|case| {
        case.is_open() && case.hold_version >= min_version && state.sites.get(case.selection.site).is_some()
    }));
    cases.sort_by_key(|case| (case.trigger.is_none(), case.selection.site, case.selection.from));
    let mut selections = Vec::<(String, HoldSelection)>::new();
    for case in cases {
        let HoldSelection { site, from, to, .. } = case.selection;
        match selections.last_mut() {
            _ if case.trigger.is_none() => selections.push((case.name.clone(), case.selection.clone())),
            Some((_, last)) if last.site == site && from <= last.to => last.to = last.to.max(to),
            _ => selections.push((case.name.clone(), HoldSelection { site, from, to, ..HoldSelection::default() })),
        }
    }
    selections
}
