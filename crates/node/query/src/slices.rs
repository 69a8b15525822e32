//! Answers a selection that does not fit in memory, as consecutive slices of its window.
//!
//! A slice lists its causal order up to the first event that may lie past the slice's end. Every
//! ancestor of a listed event is then within the slice or before it, so the concatenation is in
//! causal order. The next slice starts at the earliest event that was left.
//!
//! A response starts with its coverage, so a first pass evaluates all slices and notes which entries
//! each lists. A second pass evaluates them again as the reader advances.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use cbb_convert::FileEncoder;
use cbb_evidence::{Answer, AnswerSummary, CitationStatus, Event, Reason, Selection, Window, format_time};
use cbb_format::{ChainId, NANOSECONDS_PER_SECOND, SequenceRange};
use cbb_platform::{Platform, WorkClass};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::OwnedSemaphorePermit;

use crate::file_export::FileStream;
use crate::loader::{Loader, estimate_plan_memory};
use crate::render::{ChargedAnswer, encode_events};
use crate::session::Session;
use crate::{Body, JsonLayout, QueryError, QueryResult, ScopedEngine};

/// The most entries that one query reads. The first pass over them takes about a minute.
const MAX_SLICED_ENTRIES: u64 = 100_000_000;
/// The duration of the first slice that is tried, and of the shortest.
const MIN_SLICE_NS: i64 = NANOSECONDS_PER_SECOND / 100;

/// A chain, and whether the entries are unsealed, or sealed after a revocation.
type TrackKey = (ChainId, bool, bool);

fn get_track_key(event: &Event<'_>) -> TrackKey {
    (event.chain(), event.is_unsealed(), event.is_after_revocation())
}

/// One part of the result.
struct Slice {
    window: Window,
    /// The first and the last listed entry of each track.
    ranges: BTreeMap<TrackKey, SequenceRange>,
}

/// A result whose coverage is known, and whose events are read when they are sent.
pub struct SlicedResult {
    engine: ScopedEngine,
    /// Names robots in place of any area.
    selection: Selection,
    summary: AnswerSummary,
    /// At least one, because a file starts from an answer.
    slices: Vec<Slice>,
    _slot: OwnedSemaphorePermit,
}

impl ScopedEngine {
    /// Answers a `selection` that [`ScopedEngine::list_events`] has refused as too large. The result has
    /// no cited context.
    pub async fn run_sliced_query(&self, mut selection: Selection) -> Result<SlicedResult, QueryError> {
        let slot = self.acquire_open_slot()?;
        let mut area_summary = None;
        if selection.has_area() {
            // A robot that enters the area in the last slice is selected in all of them.
            let summary = self.evaluate_slices(&selection).await?.summary.expect("there is a slice");
            if summary.selected.is_empty() {
                return Ok(SlicedResult::new(self.clone(), selection, summary, Vec::new(), slot));
            }
            selection = Selection { zones: Vec::new(), near: None, robots: summary.selected.clone(), ..selection };
            area_summary =
                Some(AnswerSummary { event_count: 0, context_count: 0, omitted_context_count: 0, ..summary });
        }
        let Slicer { mut summary, slices, .. } = self.evaluate_slices(&selection).await?;
        if let Some((summary, area_summary)) = summary.as_mut().zip(area_summary.as_ref()) {
            summary.unlocated.clone_from(&area_summary.unlocated);
        }
        let summary = area_summary.into_iter().chain(summary).reduce(AnswerSummary::merge).expect("there is a slice");
        Ok(SlicedResult::new(self.clone(), selection, summary, slices, slot))
    }

    async fn evaluate_slices(&self, selection: &Selection) -> Result<Slicer, QueryError> {
        if self.start_lookup_session().await.estimate_memory(selection).await?.is_none() {
            return Err(QueryError::Unsliceable(format!("it reads more than {MAX_SLICED_ENTRIES} entries")));
        }
        let (mut slicer, mut next_start, mut duration) = (Slicer::default(), Some(selection.from), MIN_SLICE_NS);
        // In a large site, the blocks at the two ends of a slice alone take half of the memory.
        let mut target_bytes = self.0.options.memory_bytes / 3 * 2;
        while let Some(from) = next_start {
            let rest = Selection { from, ..selection.clone() };
            duration = self.start_lookup_session().await.find_slice_duration(&rest, duration, target_bytes).await?;
            let to = from.saturating_add(duration).min(selection.to);
            let result = match self.list_events(Selection { to, ..rest }).await {
                // The estimate knows neither the citations nor the compression ratio.
                Err(QueryError::TooLarge { .. }) if duration > MIN_SLICE_NS => {
                    target_bytes -= target_bytes / 4;
                    continue;
                }
                result => result?,
            };
            let is_last = to == selection.to;
            let add_slice = move || slicer.add_slice(result.get_answer(), is_last).map(|start| (slicer, start));
            (slicer, next_start) = self.0.platform.run_blocking(WorkClass::Query, add_slice).await?;
        }
        Ok(slicer)
    }
}

impl Session {
    /// Returns about how much memory the answer to `selection` takes, unless it has too many entries.
    async fn estimate_memory(&self, selection: &Selection) -> Result<Option<u64>, QueryError> {
        let site = self.resolve_selection(selection).await?;
        let mut scope = Loader::new(&Session { is_listing: true, ..self.clone() }, site, selection.clone()).scope;
        scope.max_entry_count = MAX_SLICED_ENTRIES;
        match self.plan_reads(&scope, self.list_window_needs(site, selection)).await {
            Ok(plans) if plans.iter().map(|plan| plan.count_entries()).sum::<u64>() <= MAX_SLICED_ENTRIES => {
                Ok(Some(estimate_plan_memory(&plans).iter().sum()))
            }
            Ok(_) | Err(QueryError::TooLarge { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Returns the duration of a first slice of `rest` that takes nearly `target_bytes`. The search
    /// starts at `duration`.
    async fn find_slice_duration(
        &self,
        rest: &Selection,
        mut duration: i64,
        target_bytes: u64,
    ) -> Result<i64, QueryError> {
        let (mut fitting, mut excessive) = (MIN_SLICE_NS, None);
        loop {
            let to = rest.from.saturating_add(duration).min(rest.to);
            match self.estimate_memory(&Selection { to, ..rest.clone() }).await?.filter(|&bytes| bytes <= target_bytes)
            {
                Some(bytes) if to == rest.to || duration == i64::MAX || bytes >= target_bytes / 4 * 3 => {
                    return Ok(duration);
                }
                Some(_) => fitting = duration,
                None => excessive = Some(to - rest.from),
            }
            duration = match excessive {
                Some(excessive) if excessive - fitting <= MIN_SLICE_NS => return Ok(fitting),
                Some(excessive) => fitting.midpoint(excessive),
                None => duration.saturating_mul(4),
            };
        }
    }
}

/// Returns the events of `answer` that a slice can list: results, and retained entries of selected robots.
fn list_candidates(answer: &Answer) -> impl Iterator<Item = Event<'_>> {
    let is_selected =
        |robot: &str| answer.get_summary().selected.binary_search_by(|name| name.as_str().cmp(robot)).is_ok();
    answer.events().filter(move |event| !event.is_context() || (event.is_retained() && is_selected(event.robot())))
}

/// The progress of one track over the slices so far.
#[derive(Clone, Copy, Default)]
struct TrackProgress {
    /// From the first listed entry to the last.
    listed: Option<SequenceRange>,
    /// The last entry that a listed event is known to cite.
    last_cited: Option<u64>,
}

/// The state of the first pass.
#[derive(Default)]
struct Slicer {
    summary: Option<AnswerSummary>,
    slices: Vec<Slice>,
    tracks: BTreeMap<TrackKey, TrackProgress>,
    /// The targets that had not arrived when the previous slice listed their citations.
    pending_targets: BTreeSet<(u64, ChainId)>,
}

impl Slicer {
    /// Adds the slice that `answer` evaluates, and returns the start of the next.
    fn add_slice(&mut self, answer: &Answer, is_last: bool) -> Result<Option<i64>, QueryError> {
        let window = answer.get_header().selection.window();
        let mut summary = AnswerSummary {
            event_count: 0,
            context_count: 0,
            omitted_context_count: 0,
            ..answer.get_summary().clone()
        };
        if let Some(span) =
            summary.incomplete.iter().find(|it| it.reason == Reason::Fork && summary.selected.contains(&it.robot))
        {
            return Err(QueryError::Unsliceable(format!("robot {:?} has forked", span.robot)));
        }
        if !summary.is_fork_absence_confirmed {
            return Err(QueryError::Unavailable("too few replicas answered for a result that is read twice".into()));
        }
        // For each track of the answer: its key, its earlier progress, and what this slice lists of it.
        let mut tracks: BTreeMap<u32, (TrackKey, TrackProgress, Option<SequenceRange>)> = BTreeMap::new();
        let (mut citations, mut earliest_left) = (Vec::new(), None);
        for event in list_candidates(answer) {
            let (_, earlier, range) = tracks.entry(event.id().track).or_insert_with(|| {
                let key = get_track_key(&event);
                (key, self.tracks.get(&key).copied().unwrap_or_default(), None)
            });
            let (sequence, interval) = (event.sequence(), event.interval());
            if earlier.listed.is_some_and(|listed| sequence <= listed.last) {
                continue;
            }
            if earliest_left.is_some() || (!is_last && interval.latest > window.to) {
                earliest_left = Some(interval.earliest.min(earliest_left.unwrap_or(i64::MAX)));
                continue;
            }
            // With an area, a robot can join in a later slice, and this pass yields only the coverage.
            if Some(sequence) <= earlier.last_cited && !answer.get_header().selection.has_area() {
                return Err(QueryError::Unsliceable(format!(
                    "a wrong clock dates {event:?} after an event that cites it"
                )));
            }
            if self.pending_targets.contains(&(sequence, event.chain())) {
                return Err(QueryError::Unavailable(format!("{event:?} arrived during the query; retry")));
            }
            range.get_or_insert(SequenceRange::new(sequence, sequence)).last = sequence;
            *if event.is_context() { &mut summary.context_count } else { &mut summary.event_count } += 1;
            citations.extend(event.citations());
        }
        let ranges: BTreeMap<_, _> = tracks.into_values().filter_map(|(key, _, range)| Some((key, range?))).collect();
        for (key, range) in &ranges {
            self.tracks.entry(*key).or_default().listed.get_or_insert(*range).last = range.last;
        }
        self.pending_targets.clear();
        for citation in citations {
            let (sequence, chain) = (citation.token.sequence, citation.token.chain);
            if citation.status == CitationStatus::Resolved {
                let track = self.tracks.entry((chain, false, false)).or_default();
                track.last_cited = track.last_cited.max(Some(sequence));
                summary.omitted_context_count += usize::from(!track.listed.is_some_and(|it| it.contains(sequence)));
            } else if citation.status == CitationStatus::Pending {
                self.pending_targets.insert((sequence, chain));
            }
        }
        self.slices.extend((!ranges.is_empty()).then_some(Slice { window, ranges }));
        self.summary = self.summary.take().into_iter().chain([summary]).reduce(AnswerSummary::merge);
        match earliest_left {
            Some(start) if start <= window.from => Err(QueryError::Unsliceable(format!(
                "the time bounds of the events at {} are wider than a slice",
                format_time(window.from)
            ))),
            _ => Ok((!is_last).then(|| earliest_left.unwrap_or(window.to).min(window.to))),
        }
    }
}

impl SlicedResult {
    fn new(
        engine: ScopedEngine,
        selection: Selection,
        summary: AnswerSummary,
        mut slices: Vec<Slice>,
        slot: OwnedSemaphorePermit,
    ) -> Self {
        if slices.is_empty() {
            slices.push(Slice { window: Window { from: selection.from, to: selection.from }, ranges: BTreeMap::new() });
        }
        Self { engine, selection, summary, slices, _slot: slot }
    }

    /// Returns the coverage, the findings and the counts.
    pub fn get_summary(&self) -> &AnswerSummary {
        &self.summary
    }

    /// Starts streaming the result as JSON.
    pub fn into_json(self, layout: JsonLayout) -> Body {
        let (prefix, mut is_first) = (layout.encode_prefix(&self.summary), true);
        let events = self.into_body(move |platform, answer, _| {
            let ids = (*answer).as_ref().get_event_ids().to_vec();
            let separators = [if is_first { b"\n" } else { layout.get_separator() }, layout.get_separator()];
            is_first &= ids.is_empty();
            encode_events(platform, answer, ids, true, separators)
        });
        layout.enclose_events(prefix, events)
    }

    /// Starts streaming the result as the file that `E` encodes.
    pub fn into_file<E: FileEncoder>(self) -> Body {
        let file = FileStream::<E>::default();
        self.into_body(move |platform, answer, is_last| file.append_answer(platform, answer, is_last))
    }

    /// Streams what `encode` produces from each slice, given whether that is the last. One at a time is in memory.
    fn into_body(self, mut encode: impl FnMut(Platform, Arc<ChargedAnswer>, bool) -> Body + Send + 'static) -> Body {
        let (slice_count, source) = (self.slices.len(), Arc::new(self));
        let results = stream::iter(0..slice_count).then(move |index| source.clone().read_slice(index)).enumerate();
        let bodies = results.map(move |(index, result)| {
            Ok::<_, QueryError>(
                result?.into_body(|platform, answer| encode(platform, answer, index + 1 == slice_count)),
            )
        });
        bodies.map_err(io::Error::other).try_flatten().boxed()
    }

    async fn read_slice(self: Arc<Self>, index: usize) -> Result<QueryResult, QueryError> {
        let Window { from, to } = self.slices[index].window;
        let mut result = self.engine.list_events(Selection { from, to, ..self.selection.clone() }).await?;
        if !self.slices[index].ranges.is_empty() {
            check_coverage(&result, &self.summary)?;
        }
        let platform = self.engine.0.platform.clone();
        let reduce = move || {
            let (ranges, mut tracks) = (&self.slices[index].ranges, BTreeMap::new());
            let is_listed = |event: &Event<'_>| {
                let range =
                    tracks.entry(event.id().track).or_insert_with(|| ranges.get(&get_track_key(event)).copied());
                range.is_some_and(|range| range.contains(event.sequence()))
            };
            let ids = list_candidates(result.get_answer()).filter(is_listed).map(|event| event.id()).collect();
            result.get_answer_mut().reduce_to_slice(ids, self.summary.clone());
            result
        };
        Ok(platform.run_blocking(WorkClass::Query, reduce).await)
    }
}

/// Fails if `result` lacks entries for a reason that the `summary`, which has been sent, does not name.
fn check_coverage(result: &QueryResult, summary: &AnswerSummary) -> Result<(), QueryError> {
    if !result.get_answer().get_summary().is_fork_absence_confirmed {
        return Err(QueryError::Interrupted("too few replicas answered".into()));
    }
    let named: BTreeSet<_> = summary.incomplete.iter().map(|span| (&span.robot, span.reason)).collect();
    let mut spans = result.get_answer().get_summary().incomplete.iter();
    match spans.find(|span| !named.contains(&(&span.robot, span.reason))) {
        Some(span) => Err(QueryError::Interrupted(format!("robot {:?} is now {}", span.robot, span.reason.as_str()))),
        None => Ok(()),
    }
}
