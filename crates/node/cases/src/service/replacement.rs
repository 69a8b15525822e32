//! Decides whether an export may replace a saved bundle. Counts cannot show whether the export has that bundle's events.

use std::collections::BTreeSet;

use bytes::Bytes;
use cbb_control_state::{Case, CaseChange, CaseCommand, CaseNote, Command, MAX_NAME_BYTES};
use cbb_evidence::{Answer, DecodeOptions, Event, Serial, TrustRoot, evaluate, read_bundle};
use cbb_platform::{Platform, WorkClass};
use cbb_query::ScopedEngine;
use serde_json::json;

use super::Components;
use crate::describe_selection;
use crate::policy::RECORDER_AUTHOR;

/// How a new export differs from the saved bundle.
#[derive(Clone, Copy, Debug)]
pub(super) struct BundleComparison {
    /// Whether the export has an event or a payload that the saved bundle lacks.
    pub has_additions: bool,
    /// Whether the saved bundle can be the last copy of an event or a payload that the export lacks.
    pub has_losses: bool,
}

fn decode_answer(file: &Bytes, trust_root: &TrustRoot) -> Result<Answer, String> {
    let contents = read_bundle(file, trust_root, &Serial).map_err(|error| error.to_string())?;
    evaluate(contents.evidence, DecodeOptions::default(), &Serial).map_err(|error| error.to_string())
}

/// Iterates over the events of `first` that `second` does not list, or lists without their payload. It skips the results of
/// the robots that `second` shows elsewhere.
fn iter_unique_events<'a>(first: &'a Answer, second: &'a Answer) -> impl Iterator<Item = Event<'a>> {
    let has_payload = |event: &Event<'_>| !event.is_redacted() && !event.is_payload_deferred();
    let elsewhere = BTreeSet::from_iter(second.get_summary().elsewhere.iter().map(String::as_str));
    let events = first.events().filter(move |event| event.is_context() || !elsewhere.contains(event.robot()));
    events.filter(move |event| {
        find_listed_copy(second, event).is_none_or(|copy| has_payload(event) && !has_payload(&copy))
    })
}

fn find_listed_copy<'a>(answer: &'a Answer, event: &Event<'_>) -> Option<Event<'a>> {
    let mut copies = answer.find_events(event.robot(), event.sequence()).into_iter();
    copies.find(|copy| copy.is_listed() && copy.hash() == event.hash())
}

/// Whether the cluster can lack an event that the bundle `saved` lists.
pub async fn is_last_copy(platform: &Platform, queries: &ScopedEngine, saved: Bytes, trust_root: TrustRoot) -> bool {
    let list_tokens = move || Ok(decode_answer(&saved, &trust_root)?.events().map(|event| event.token()).collect());
    let tokens: Result<Vec<_>, String> = platform.run_blocking(WorkClass::Query, list_tokens).await;
    match tokens {
        Ok(tokens) => !queries.has_entries(&tokens).await.unwrap_or(false),
        Err(_) => true,
    }
}

impl Components {
    /// Compares the bundle `export` with the bundle `saved`. It fails if the replicas cannot tell whether they have an event.
    pub(super) async fn compare_bundles(
        &self,
        queries: &ScopedEngine,
        saved: Bytes,
        export: Bytes,
    ) -> Result<BundleComparison, String> {
        let trust_root = self.host.build_trust_root(&self.control.get_state());
        let compare = move || {
            let export = decode_answer(&export, &trust_root)?;
            let Ok(saved) = decode_answer(&saved, &trust_root) else {
                // A restore can have lost the key that has signed it.
                let has_additions = export.get_summary().event_count > 0;
                return Ok((BundleComparison { has_additions, has_losses: true }, Vec::new()));
            };
            let has_additions = iter_unique_events(&export, &saved).next().is_some();
            let has_losses =
                iter_unique_events(&saved, &export).any(|event| find_listed_copy(&export, &event).is_some());
            let tokens = Vec::from_iter(iter_unique_events(&saved, &export).map(|event| event.token()));
            Ok::<_, String>((BundleComparison { has_additions, has_losses }, tokens))
        };
        let (mut comparison, tokens) = self.platform.run_blocking(WorkClass::Query, compare).await?;
        // An event also leaves an answer without a loss, as when a later anchor dates it before the window.
        if !comparison.has_losses && !tokens.is_empty() {
            comparison.has_losses = !queries.has_entries(&tokens).await.map_err(|error| error.to_string())?;
        }
        Ok(comparison)
    }

    /// Opens a case with the selection of `case`, which saves what the present history has. It does so once for each
    /// history, also if a user closes that case.
    pub(super) async fn open_supplement(&self, case: &Case) -> Result<(), String> {
        let (state, time) = (self.control.get_state(), self.get_time());
        let digest = cbb_crypto::sha256(&[&case.id.to_le_bytes(), &state.get_history_id().to_le_bytes()]);
        let id = u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"));
        if state.cases.iter().any(|other| other.id == id) {
            return Ok(());
        }
        let suffix = format!("-supplement-{:04x}", id as u16);
        let name = format!("{}{suffix}", &case.name[..case.name.floor_char_boundary(MAX_NAME_BYTES - suffix.len())]);
        let text = format!(
            "The cluster has lost events that the saved bundle of {} has. Case {name} saves the events that the cluster \
             has now, some of which that bundle lacks.",
            case.name
        );
        let note = CaseNote { author: RECORDER_AUTHOR.to_owned(), time, text, event: None };
        let details = json!({"name": name, "selection": describe_selection(&state, &case.selection)});
        self.host.record_audit(&case.owner, "case.open", &case.site, details).await?;
        let Case { site, selection, owner, scope, .. } = case.clone();
        let (selected_at, opened_at, notes) = (time, time, [note.clone()].into_iter().collect());
        let supplement =
            Case { name, id, site, selection, selected_at, owner, scope, opened_at, notes, ..Case::default() };
        self.propose(Command::Case(CaseCommand::Open(Box::new(supplement)))).await?;
        self.change_case(&case.name, CaseChange::AddNote(note)).await
    }
}
