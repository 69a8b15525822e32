//! Loads the matches of scanned leaves, and evaluates them as a query does. That read also saves an entry on a quorum
//! if only one replica holds it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cbb_control_state::{Robot, Site};
use cbb_evidence::{Answer, Event, EventId, EventWriter, EvidenceError, Selection};
use cbb_format::codec::compute_checksum;
use cbb_format::{ChainId, SequenceRange, SequenceSet};
use cbb_platform::{FairPool, WorkClass};
use cbb_spill::SpillVec;

use super::StreamEvent;
use super::leaf_scan::LeafMatch;
use super::selection::StreamSelection;
use crate::QueryError;
use crate::evaluation::loader::{EntrySet, Loader};
use crate::evaluation::session::QuerySession;

/// The entries of one leaf that a replica has found.
pub(super) struct LeafMatches {
    pub(super) robot: Arc<Robot>,
    pub(super) chain: ChainId,
    pub(super) matches: Vec<LeafMatch>,
    /// The decoded size of the segments of `matches`.
    pub(super) segment_bytes: u64,
}

/// The selected events of one leaf.
#[derive(Default)]
pub(super) struct Delivery {
    pub(super) events: Vec<StreamEvent>,
    /// The entries whose payload a condition needs, and has expired.
    pub(super) expired: SequenceSet,
}

impl QuerySession {
    /// Returns the delivery of each of `leaves` whose matches are all readable and saved, by the leaf's key.
    /// It first waits until `load_pool` has room for their segments.
    pub(super) async fn load_deliveries(
        &self,
        selection: &Arc<StreamSelection>,
        load_pool: &FairPool,
        leaves: impl IntoIterator<Item = (usize, LeafMatches)>,
    ) -> BTreeMap<usize, Delivery> {
        let (mut deliveries, mut groups, mut chains) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for (key, leaf) in leaves {
            chains.insert(key, leaf.chain);
            // The site of an event follows from its time, so a moved robot gets the largest error bound of its sites.
            let sites = leaf.robot.site_history.iter().filter_map(|interval| self.state.sites.get(interval.site));
            match sites.max_by_key(|site| site.clock_error_bound_ns).filter(|_| !leaf.matches.is_empty()) {
                Some(site) => groups.entry(site.id).or_insert((site, Vec::new())).1.push((key, leaf)),
                None => drop(deliveries.insert(key, Delivery::default())),
            }
        }
        for (site, leaves) in groups.into_values() {
            let byte_count: u64 = leaves.iter().map(|(_, leaf)| leaf.segment_bytes).sum();
            let _permit = load_pool.acquire((WorkClass::Query, self.shards.user), byte_count as usize).await;
            match self.load_group(site, selection.clone(), leaves).await {
                Ok(group) => deliveries.extend(group),
                Err(error) => tracing::debug!(%error, "cannot load the matches of an event stream"),
            }
        }
        // An erasure withholds a new payload until its next evaluation, which can serve it. A later batch reads that leaf.
        deliveries.retain(|key, delivery| {
            let erasures = self.state.expiry_set.get_chain(&chains[key]).get_pending_erasures();
            erasures.iter().all(|erasure| erasure.sequences.intersect(&delivery.expired).is_empty())
        });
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
            for &LeafMatch { sequence, .. } in &leaf.matches {
                entries.insert(leaf.chain, SequenceRange::new(sequence, sequence), u32::MAX);
            }
        }
        loader.load_entries(entries).await?;
        loader.load_cited_records().await?;
        let mut answer = loader.finish(cbb_evidence::assemble_unordered).await?;
        let encode_leaves = move || {
            let ids =
                Vec::from_iter(leaves.iter().filter_map(|(key, leaf)| Some((*key, find_saved_events(&answer, leaf)?))));
            answer.mark_as_outer_context(&Vec::from_iter(ids.iter().flat_map(|(_, ids)| ids).map(|(id, _)| *id)));
            let encode_leaf = |(key, ids): (usize, Vec<_>)| {
                let events = ids.into_iter().map(|(id, found)| (answer.get_event_by_id(id), found));
                Ok((key, encode_events(&answer, &selection, events)?))
            };
            ids.into_iter().map(encode_leaf).collect()
        };
        self.platform.run_blocking(WorkClass::Query, encode_leaves).await
    }
}

/// Returns the matches of `leaf`, unless `answer` lacks one or a quorum does.
fn find_saved_events<'a>(answer: &Answer, leaf: &'a LeafMatches) -> Option<Vec<(EventId, &'a LeafMatch)>> {
    let mut events = Vec::new();
    for found @ &LeafMatch { sequence, hlc, .. } in &leaf.matches {
        let mut candidates = answer.find_events(&leaf.robot.name, sequence);
        candidates.retain(|event| event.chain() == leaf.chain && event.hlc() == hlc);
        if candidates.is_empty() || !candidates.iter().all(Event::is_saved) {
            return None;
        }
        events.extend(candidates.iter().map(|event| (event.id(), found)));
    }
    Some(events)
}

fn encode_events<'a>(
    answer: &'a Answer,
    selection: &StreamSelection,
    events: impl Iterator<Item = (Event<'a>, &'a LeafMatch)>,
) -> Result<Delivery, EvidenceError> {
    let (mut delivery, mut writer, mut payloads) =
        (Delivery::default(), EventWriter::new(answer), answer.payload_reader());
    let filter = &selection.events;
    writer.marks_context = false;
    // A reader can keep the lines for minutes, so they continue in a file beyond the memory of queries.
    let (mut lines, mut line_ranges, mut json) = (SpillVec::new(), Vec::new(), Vec::new());
    for (event, found) in events {
        // Another branch of a fork can have the sequence and the `hlc` of a match.
        let is_match = filter.matches_header(
            event.event_type(),
            event.zone().unwrap_or_default(),
            event.pose(),
            event.is_urgent(),
        );
        let Some(site) = selection.find_site(&event).filter(|_| is_match) else { continue };
        let mut fields = found.fields.clone();
        if filter.needs_payload() {
            match payloads.read(&event)?.zip(found.payload_checksum) {
                Some((payload, checksum)) if compute_checksum(payload) != checksum => continue,
                Some(_) => {}
                None => {
                    // A deferred payload arrives after its event, if at all, and so meets no condition.
                    if !event.header().flags.deferred {
                        delivery.expired.insert(SequenceRange::new(event.sequence(), event.sequence()));
                    }
                    let Some(values) = filter.match_absent_payload() else { continue };
                    fields = filter.encode_fields(&values);
                }
            }
        }
        json.clear();
        writer.write(&event, &mut json)?;
        // `fields` and `site` take the position of the closing brace.
        json.pop();
        json.extend(fields.map(|fields| format!(",\"fields\":{fields}").into_bytes()).unwrap_or_default());
        json.extend_from_slice(format!(",\"site\":{}}}", serde_json::Value::from(site)).as_bytes());
        line_ranges.push(lines.len()..lines.len() + json.len());
        lines.extend_from_slice(&json);
        delivery.events.push(StreamEvent {
            site: site.to_owned(),
            robot: event.robot().to_owned(),
            sequence: event.sequence(),
            hash: event.hash(),
            event_type: event.event_type().to_owned(),
            zone: event.zone().map(str::to_owned),
            pose: event.pose(),
            interval: event.interval(),
            entry_interval: event.entry_interval(),
            wall_time: event.wall_time(),
            json: Bytes::new(),
            hlc: event.hlc(),
        });
    }
    let lines = Bytes::from(lines);
    delivery.events.iter_mut().zip(line_ranges).for_each(|(event, range)| event.json = lines.slice(range));
    Ok(delivery)
}
