//! Reads the captured payloads that the conditions and the selected fields of a step need.

use std::collections::BTreeMap;

use cbb_evidence::{Answer, DeferredEntry, Event};

use super::messages::{Reduction, ScanStep};
use super::reduction::StreamSequences;
use crate::evaluation::session::QuerySession;
use crate::matching::filter::find_site;
use crate::matching::pose_tracks::PoseTracks;
use crate::{QueryError, ScopedEngine};

/// Returns the deferred ones of `entries` whose headers match.
fn list_needed_entries<'a>(
    answer: &'a Answer,
    step: &ScanStep,
    entries: &StreamSequences,
    poses: &PoseTracks,
) -> Vec<DeferredEntry<'a>> {
    let chains =
        BTreeMap::from_iter(entries.iter().map(|(stream, sequences)| ((stream.chain, stream.class), sequences)));
    let is_needed = |event: &Event<'_>| {
        event.header().flags.deferred
            && chains.get(&(event.chain(), event.get_class())).is_some_and(|chain| chain.contains(event.sequence()))
            && find_site(&step.sites, event, poses).is_some()
    };
    answer.loaded_events().filter(is_needed).filter_map(|event| event.get_deferred_entry()).collect()
}

/// Adds the payloads to `answer`, which has `entries`. The reduction counts those that stay absent.
pub(super) async fn attach_needed_payloads(
    engine: &ScopedEngine,
    session: &QuerySession,
    step: &ScanStep,
    entries: &StreamSequences,
    poses: &PoseTracks,
    answer: &mut Answer,
) -> Result<(), QueryError> {
    // No index has the sizes of deferred payloads, so rows with them could exceed the limit of a message.
    let has_payload_column = matches!(&step.reduction, Reduction::Rows(columns) if columns.has_payload);
    if has_payload_column || !step.needs_payloads() || !answer.has_deferred_entry() {
        return Ok(());
    }
    match session.attach_deferred_payloads(answer, |answer| list_needed_entries(answer, step, entries, poses)).await {
        Err(QueryError::Interrupted(_)) => {
            let session = engine.create_session(step.is_state_confirmed, true);
            session.attach_deferred_payloads(answer, |answer| list_needed_entries(answer, step, entries, poses)).await
        }
        result => result,
    }
}
