//! Reduces the evaluated entries of one step to counts, matches or rows.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use cbb_causality::Presence;
use cbb_control_state::ControlState;
use cbb_convert::{ScanBatch, ScanColumns};
use cbb_evidence::{Answer, CitationStatus, Event, EvidenceError, Reason};
use cbb_format::{ChainId, SequenceRange, SequenceSet, StreamClass, StreamKey};

use super::messages::{Match, Reduction, ScanStep, compute_rank};
use super::prefilter::TaskProgress;
use crate::matching::count::Counter;
use crate::matching::field_statistics::FieldStatistics;
use crate::matching::filter::locate_in_sites;
use crate::matching::pose_tracks::PoseTracks;
use crate::replica::schemas::SchemaHistory;

/// Some entries of each of some streams.
pub(crate) type StreamSequences = BTreeMap<StreamKey, SequenceSet>;

/// Returns the streams of which `answer` lacks one of the `requested` entries for another cause than retention.
pub(crate) fn list_unloaded_streams(answer: &Answer, requested: &StreamSequences) -> Vec<StreamKey> {
    let mut loaded = BTreeMap::<ChainId, Vec<SequenceRange>>::new();
    for event in answer.loaded_events() {
        let (ranges, sequence) = (loaded.entry(event.chain()).or_default(), event.sequence());
        match ranges.last_mut() {
            Some(range) if range.last + 1 == sequence => range.last = sequence,
            _ => ranges.push(SequenceRange::new(sequence, sequence)),
        }
    }
    let defects = answer.get_robots().iter().flat_map(|robot| &robot.get_record().defects);
    for defect in defects.filter(|defect| defect.reason == Reason::Expired) {
        loaded.entry(defect.chain).or_default().push(SequenceRange::new(defect.first_sequence, defect.last_sequence));
    }
    let is_unloaded = |(stream, sequences): &(&StreamKey, &SequenceSet)| {
        !sequences.subtract(&loaded.get(&stream.chain).cloned().unwrap_or_default().into()).is_empty()
    };
    requested.iter().filter(is_unloaded).map(|(stream, _)| *stream).collect()
}

/// The evaluated entries of one step.
pub(super) struct Evaluation {
    pub(super) answer: Answer,
    /// The entries of each task.
    event_ids: Vec<Vec<cbb_evidence::EventId>>,
}

impl Evaluation {
    /// Assigns the entries of `answer` to the tasks that requested them. An entry that is saved in several classes
    /// is loaded once, with the strongest of them.
    pub(super) fn new(answer: Answer, step: &ScanStep, tasks: &[TaskProgress]) -> Self {
        let mut task_indexes = BTreeMap::<(ChainId, StreamClass), Vec<usize>>::new();
        for (index, task) in step.tasks.iter().enumerate() {
            task_indexes.entry((task.stream.chain, task.stream.class)).or_default().push(index);
        }
        let mut event_ids = vec![Vec::new(); tasks.len()];
        for event in answer.loaded_events() {
            let mut indexes = task_indexes.get(&(event.chain(), event.get_class())).into_iter().flatten();
            if let Some(&index) = indexes.find(|&&index| tasks[index].sequences.contains(event.sequence())) {
                event_ids[index].push(event.id());
            }
        }
        Self { answer, event_ids }
    }

    fn iter_events(&self, task_index: usize) -> impl Iterator<Item = Event<'_>> {
        self.event_ids[task_index].iter().map(|id| self.answer.get_event_by_id(*id))
    }

    pub(super) fn list_event_types(&self, task_index: usize) -> BTreeSet<String> {
        let mut types = BTreeSet::new();
        self.iter_events(task_index).for_each(|event| _ = types.insert(event.event_type()));
        types.into_iter().map(str::to_owned).collect()
    }

    /// Adds the matches of each task to its result, and returns the message with their rows, if `step` asks for those.
    /// `schemas` has one element for each task.
    pub(super) fn reduce_matches(
        &self,
        step: &ScanStep,
        state: &ControlState,
        tasks: &mut [TaskProgress],
        schemas: &[SchemaHistory],
        poses: &PoseTracks,
    ) -> Result<Vec<u8>, EvidenceError> {
        let (no_columns, mut payloads) = (ScanColumns::default(), self.answer.payload_reader());
        let (count_fields, columns) = match &step.reduction {
            Reduction::Count(fields) => (&fields[..], &no_columns),
            Reduction::Rank { .. } => (&[][..], &no_columns),
            Reduction::Rows(columns) => (&[][..], columns),
        };
        let counters = Vec::from_iter(step.sites.iter().map(|site| Counter::new(count_fields, site)));
        let (mut batch, mut discarded_statistics) = (ScanBatch::new(columns), FieldStatistics::default());
        for (task_index, TaskProgress { result, tallied_sequences, is_in_time_order, .. }) in
            tasks.iter_mut().enumerate()
        {
            result.partial_counts.resize_with(step.sites.len(), Default::default);
            for event in self.iter_events(task_index) {
                let Some((site_index, presence)) = locate_in_sites(&step.sites, &event, poses) else { continue };
                let (site, sequence, event_type) = (&step.sites[site_index], event.sequence(), event.event_type());
                let payload = if step.needs_payloads() { payloads.read(&event)? } else { Some(&[][..]) };
                if presence == Presence::Unknown {
                    let format = schemas[task_index].get_format(event_type, sequence);
                    result.has_unlocated_event |= site.filter.can_match_payload(event_type, payload, format);
                    continue;
                }
                let match_counts = if tallied_sequences.contains(sequence) {
                    &mut discarded_statistics
                } else {
                    &mut result.field_statistics
                };
                let values = match payload {
                    Some(payload) => site.filter.match_payload(
                        event_type,
                        payload,
                        schemas[task_index].get_format(event_type, sequence),
                        match_counts,
                    ),
                    None => {
                        if !event.header().flags.deferred {
                            result.reason.get_or_insert(Reason::Expired);
                        } else {
                            result.field_statistics.mark_as_deferred();
                        }
                        site.filter.match_absent_payload()
                    }
                };
                let Some(values) = values else { continue };
                if let Reduction::Rank { is_newest_first, .. } = step.reduction {
                    result.matches.push(Match {
                        rank: compute_rank(event.entry_interval(), is_newest_first),
                        stream: step.tasks[task_index].stream,
                        sequence,
                        hash: event.hash(),
                        hlc: event.hlc(),
                        is_forked: !*is_in_time_order,
                        site_index: site.index,
                        fields: site.filter.encode_fields(&values),
                    });
                    continue;
                }
                let zone = event.zone().unwrap_or_default();
                counters[site_index].add_event(
                    &mut result.partial_counts[site_index],
                    event_type,
                    zone,
                    event.interval(),
                );
                if matches!(step.reduction, Reduction::Rows(_)) {
                    let (history, mut texts) = (&schemas[task_index], values);
                    for index in 0..columns.retained_types.len() {
                        let (value, has_hole) = history.get_retained_value(index, sequence);
                        texts.insert(index, value.map(Cow::Borrowed));
                        result.is_provisional |= has_hole;
                    }
                    if columns.is_table {
                        let is_open = |status| matches!(status, CitationStatus::Pending | CitationStatus::Unchecked);
                        result.is_provisional |= event.citations().any(|citation| is_open(citation.status))
                            || (payload.is_none() && event.header().flags.deferred)
                            || (result.field_statistics.has_unread_payloads() && history.has_hole(0, sequence));
                    }
                    batch.add_event(event, &site.name, payload, texts);
                }
            }
        }
        let find_robot = |chain: &ChainId| state.robots.get_by_chain(chain).filter(|robot| !robot.is_recorder);
        Ok(batch.encode_batch(&self.answer, |chain| find_robot(chain).map(|robot| robot.name.as_str())))
    }
}
