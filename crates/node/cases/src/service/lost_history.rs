//! Decides about a bundle from before a restore or a rollback. Counts cannot show whether a new export has its events.

use std::collections::BTreeSet;

use bytes::Bytes;
use cbb_control_state::{Case, CaseChange, CaseCommand, CaseNote, Command, MAX_NAME_BYTES};
use cbb_evidence::{Answer, DecodeOptions, Event, Serial, TrustRoot, evaluate, read_bundle};
use cbb_platform::WorkClass;
use serde_json::json;

use super::Components;
use crate::describe_selection;
use crate::policy::RECORDER_AUTHOR;

/// How a new export differs from the saved bundle.
#[derive(Clone, Copy, Debug)]
pub(super) struct BundleComparison {
    /// Whether the export has an event or a payload that the saved bundle lacks.
    pub has_additions: bool,
    /// Whether the saved bundle has an event or a payload that the export lacks.
    pub has_losses: bool,
}

fn decode_answer(file: &Bytes, trust_root: &TrustRoot) -> Result<Answer, String> {
    let contents = read_bundle(file, trust_root, &Serial).map_err(|error| error.to_string())?;
    evaluate(contents.evidence, DecodeOptions::default(), &Serial).map_err(|error| error.to_string())
}

/// Whether `first` lists an event or a payload that `second` lacks, other than of a robot that `second` shows elsewhere.
fn has_unique_events(first: &Answer, second: &Answer) -> bool {
    let has_payload = |event: &Event<'_>| !event.is_redacted() && !event.is_payload_deferred();
    let elsewhere = BTreeSet::from_iter(second.get_summary().elsewhere.iter().map(String::as_str));
    first.events().filter(|event| !event.is_context() && !elsewhere.contains(event.robot())).any(|event| {
        let mut copies = second.find_events(event.robot(), event.sequence()).into_iter();
        !copies.any(|copy| copy.hash() == event.hash() && (has_payload(&copy) || !has_payload(&event)))
    })
}

impl Components {
    /// Compares the bundle `export` with the saved one of `case`.
    pub(super) async fn compare_with_saved_bundle(
        &self,
        case: &Case,
        export: Bytes,
    ) -> Result<BundleComparison, String> {
        let saved = self.stores.read_bundle(case).await?;
        let trust_root = self.host.build_trust_root(&self.control.get_state());
        let compare = move || {
            let export = decode_answer(&export, &trust_root)?;
            Ok(match decode_answer(&saved, &trust_root) {
                Ok(saved) => BundleComparison {
                    has_additions: has_unique_events(&export, &saved),
                    has_losses: has_unique_events(&saved, &export),
                },
                // The restore can have lost the key that has signed it.
                Err(_) => BundleComparison { has_additions: export.get_summary().event_count > 0, has_losses: true },
            })
        };
        self.platform.run_blocking(WorkClass::Query, compare).await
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
            "A restore or a rollback has lost events that the saved bundle of {} has. Case {name} saves the events that \
             the cluster has now, some of which that bundle lacks.",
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
