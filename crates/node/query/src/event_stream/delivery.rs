//! Loads the matches of scanned leaves, and evaluates them as a query does. That read also saves an entry on a quorum
//! if only one replica holds it.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_control_state::{Robot, Site};
use cbb_evidence::{Answer, Event, EventWriter, EvidenceError, Selection};
use cbb_format::{ChainId, SequenceRange, SequenceSet};
use cbb_platform::WorkClass;

use super::StreamEvent;
use super::selection::StreamSelection;
use crate::loader::{EntrySet, Loader};
use crate::session::Session;
use crate::{FieldTally, QueryError};

/// The entries of one leaf that a replica has found.
pub(super) struct LeafMatches {
    pub(super) robot: Arc<Robot>,
    pub(super) chain: ChainId,
    /// As [`super::leaf_scan::LeafScan::matches`].
    pub(super) matches: Vec<(u64, u64)>,
}

/// The selected events of one leaf.
#[derive(Default)]
pub(super) struct Delivery {
    pub(super) events: Vec<StreamEvent>,
    /// The entries whose payload a condition needs, and has expired.
    pub(super) expired: SequenceSet,
}

impl Session {
    /// Returns the delivery of each of `leaves` whose matches are all readable and saved, by the leaf's key.
    pub(super) async fn load_deliveries(
        &self,
        selection: &Arc<StreamSelection>,
        leaves: impl IntoIterator<Item = (usize, LeafMatches)>,
    ) -> BTreeMap<usize, Delivery> {
        let (mut deliveries, mut groups) = (BTreeMap::new(), BTreeMap::new());
        for (key, leaf) in leaves {
            // The site of an event follows from its time, so a moved robot gets the largest error bound of its sites.
            let sites = leaf.robot.site_history.iter().filter_map(|interval| self.state.sites.get(interval.site));
            match sites.max_by_key(|site| site.clock_error_bound_ns).filter(|_| !leaf.matches.is_empty()) {
                Some(site) => groups.entry(site.id).or_insert((site, Vec::new())).1.push((key, leaf)),
                None => drop(deliveries.insert(key, Delivery::default())),
            }
        }
        for (site, leaves) in groups.into_values() {
            match self.load_group(site, selection.clone(), leaves).await {
                Ok(group) => deliveries.extend(group),
                Err(error) => tracing::debug!(%error, "cannot load the matches of an event stream"),
            }
        }
        deliveries
    }

    async fn load_group(
        &self,
        site: &Site,
        selection: Arc<StreamSelection>,
        leaves: Vec<(usize, LeafMatches)>,
    ) -> Result<Vec<(usize, Delivery)>, QueryError> {
        // No robot is in the site at this time, so the entries are loaded without any coverage.
        let mut loader = Loader::new(self, site, Selection::new(&site.name, i64::MIN, i64::MIN));
        let mut entries = EntrySet::default();
        for (_, leaf) in &leaves {
            for &(sequence, _) in &leaf.matches {
                entries.insert(leaf.chain, SequenceRange::new(sequence, sequence), u32::MAX);
            }
        }
        loader.load_entries(entries).await?;
        loader.load_cited_records().await?;
        let mut answer = loader.finish(cbb_evidence::assemble_unordered).await?;
        let encode_leaves = move || {
            let find_ids =
                |leaf: &LeafMatches| Some(Vec::from_iter(find_saved_events(&answer, leaf)?.iter().map(Event::id)));
            let ids = Vec::from_iter(leaves.iter().filter_map(|(key, leaf)| Some((*key, find_ids(leaf)?))));
            ids.iter().for_each(|(_, ids)| answer.mark_as_outer_context(ids));
            let encode_leaf = |(key, ids): (usize, Vec<_>)| {
                Ok((key, encode_events(&answer, &selection, ids.into_iter().map(|id| answer.get_event_by_id(id)))?))
            };
            ids.into_iter().map(encode_leaf).collect()
        };
        self.platform.run_blocking(WorkClass::Query, encode_leaves).await
    }
}

/// Returns the matches of `leaf`, unless `answer` lacks one or a quorum does.
fn find_saved_events<'a>(answer: &'a Answer, leaf: &LeafMatches) -> Option<Vec<Event<'a>>> {
    let mut events = Vec::new();
    for &(sequence, hlc) in &leaf.matches {
        let mut candidates = answer.find_events(&leaf.robot.name, sequence);
        candidates.retain(|event| event.chain() == leaf.chain && event.hlc() == hlc);
        if candidates.is_empty() || !candidates.iter().all(Event::is_saved) {
            return None;
        }
        events.extend(candidates);
    }
    Some(events)
}

fn encode_events<'a>(
    answer: &'a Answer,
    selection: &StreamSelection,
    events: impl Iterator<Item = Event<'a>>,
) -> Result<Delivery, EvidenceError> {
    let (mut delivery, mut writer, mut payloads) =
        (Delivery::default(), EventWriter::new(answer), answer.payload_reader());
    let (filter, mut tally) = (&selection.events, FieldTally::default());
    writer.marks_context = false;
    for event in events {
        // Another branch of a fork can have the sequence and the `hlc` of a match.
        let is_match = filter.matches_header(
            event.event_type(),
            event.zone().unwrap_or_default(),
            event.pose(),
            event.is_urgent(),
        );
        let Some(site) = selection.find_site(&event).filter(|_| is_match) else { continue };
        if filter.needs_payload() {
            let payload = payloads.read(&event)?;
            if payload.is_none() {
                delivery.expired.insert(SequenceRange::new(event.sequence(), event.sequence()));
            }
            if !payload.is_some_and(|bytes| filter.matches_payload(event.event_type(), bytes, &mut tally)) {
                continue;
            }
        }
        let mut json = Vec::new();
        writer.write(&event, &mut json)?;
        // `site` takes the position of the closing brace.
        json.pop();
        json.extend_from_slice(format!(",\"site\":{}}}", serde_json::Value::from(site)).as_bytes());
        delivery.events.push(StreamEvent {
            site: site.to_owned(),
            robot: event.robot().to_owned(),
            sequence: event.sequence(),
            hash: event.hash(),
            zone: event.zone().map(str::to_owned),
            pose: event.pose(),
            interval: event.interval(),
            json: json.into(),
            hlc: event.hlc(),
        });
    }
    Ok(delivery)
}
