//! Finds, in a replica's indexes, the entries that a query needs.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_causality::{ClockPolicy, OverlapCache, PresencePlanner, Window, estimate_summary_times, list_undated_entries};
use cbb_evidence::SkippedEntries;
use cbb_format::{NANOSECONDS_PER_SECOND, SequenceRange, SequenceSet, StreamClass, Summary, SummaryFlags};
use cbb_storage::{SearchInterrupt, StreamIndex, StreamStatus};

use crate::messages::{ChainNeed, IndexLookup, Need, Scope, StreamLookup};
use crate::pose_search::PoseSearch;
use crate::service::{Service, ServiceError};
use crate::type_filter::TypeFilter;
use crate::window_search::{Block, find_losses, find_proven_range, list_summaries, locate_window, narrow_to_records};

/// For a longer window, the size of each stream's part is checked before its blocks are listed.
const MAX_UNCHECKED_WINDOW_NS: i64 = 600 * NANOSECONDS_PER_SECOND;
/// The most earlier records of one stream that are read for their retained entries.
const MAX_RETAINED_RECORDS: usize = 4096;

/// One stream of a robot in an index lookup.
struct Subject {
    robot_index: usize,
    enrolled_at: i64,
    moved_at: i64,
    need: Need,
    /// Whether another replica searches the window.
    is_delegated: bool,
    status: StreamStatus,
}

/// What the index alone tells of a [`Subject`].
struct WindowLookup {
    robot_index: usize,
    lookup: StreamLookup,
    /// The first sequence of the window's run, if retained entries precede it and are needed.
    retained_end: Option<u64>,
    is_forked: bool,
}

impl Service {
    pub(crate) async fn look_up_index(&self, request: IndexLookup) -> Result<Vec<Vec<StreamLookup>>, ServiceError> {
        let scope = Arc::new(request.scope);
        let is_long = scope.window.to.saturating_sub(scope.window.from) > MAX_UNCHECKED_WINDOW_NS;
        let mut reply: Vec<Vec<StreamLookup>> = request.robots.iter().map(|_| Vec::new()).collect();
        // The ranges are read before the indexes, so every entry that they name is considered.
        let (mut subjects, mut entry_needs) = (Vec::new(), Vec::new());
        for (robot_index, robot) in request.robots.into_iter().enumerate() {
            for status in self.store.list_streams(robot.robot) {
                if let Need::Entries(chains) = &robot.need {
                    let need = chains.iter().find(|need| need.chain == status.key.chain);
                    entry_needs.extend(need.map(|need| (status.key, (robot_index, status, need.clone()))));
                    continue;
                }
                if is_long && !matches!(robot.need, Need::Bystander) {
                    check_entry_count(self.count_entries(&status, scope.window).await?, &scope)?;
                }
                let (enrolled_at, moved_at, need) = (robot.enrolled_at, robot.moved_at, robot.need.clone());
                let is_delegated = robot.lookup_node.is_some_and(|node| node != self.node) && !status.is_forked;
                subjects.push((status.key, Subject { robot_index, enrolled_at, moved_at, need, is_delegated, status }));
            }
        }

        let search = |index: &StreamIndex<'_>, (robot_index, status, need): &(usize, StreamStatus, ChainNeed)| {
            Ok((*robot_index, status.is_forked, look_up_entries(index, status, need)?))
        };
        for (robot_index, is_forked, mut lookup) in self.store.search_streams(entry_needs, search).await? {
            if is_forked {
                self.add_fork(&mut lookup).await?;
            }
            reply[robot_index].push(lookup);
        }

        let shared_scope = scope.clone();
        let caches: [OverlapCache; 2] = Default::default();
        let search =
            move |index: &StreamIndex<'_>, subject: &Subject| look_up_window(index, &shared_scope, &caches, subject);
        let mut entry_count = 0;
        for found in self.store.search_streams(subjects, search).await?.into_iter().flatten() {
            let WindowLookup { robot_index, mut lookup, retained_end, is_forked } = found;
            if let Some(end) = retained_end {
                self.add_retained(&mut lookup, end).await?;
            }
            if is_forked {
                self.add_fork(&mut lookup).await?;
            }
            entry_count += if lookup.presence.is_none() {
                lookup.needed.get_count() - lookup.skippable.sequences.get_count()
            } else {
                0
            };
            reply[robot_index].push(lookup);
        }
        check_entry_count(entry_count, &scope)?;
        Ok(reply)
    }

    /// Adds the records at which the stream forks. They show the fork before its finding has reached
    /// the registry, and keep later entries of different branches from being taken for one chain.
    async fn add_fork(&self, lookup: &mut StreamLookup) -> Result<(), ServiceError> {
        if let Some(fork) = self.store.find_fork(&lookup.stream).await? {
            for record in [fork.held, fork.inserted] {
                let SequenceRange { first, last } = record.get_summary().range.sequences;
                lookup.needed.insert(SequenceRange::new(first, if record.is_tombstone() { first } else { last }));
            }
        }
        Ok(())
    }

    /// Returns about how many entries lie between the proven bounds of `window`, in constant time.
    async fn count_entries(&self, status: &StreamStatus, window: Window) -> Result<u64, ServiceError> {
        let sequences = find_proven_range(&self.store, status, window).await?;
        let held = status.ranges.iter().filter_map(|range| range.sequences.intersect(&sequences?));
        Ok(held.map(|range| range.get_count()).sum())
    }

    /// Adds the records before `end` that hold the latest retained entry of some type and source.
    async fn add_retained(&self, lookup: &mut StreamLookup, mut end: u64) -> Result<(), ServiceError> {
        let (stream, mut ranges, mut seen_types) = (&lookup.stream, Vec::new(), BTreeSet::new());
        while end > 0 && ranges.len() <= MAX_RETAINED_RECORDS {
            let known_types = seen_types.clone();
            let has_new_type =
                move |summary: &Summary| summary.retained_types.iter().any(|hash| !known_types.contains(hash));
            let Some(block) = self.store.find_last_block(stream, SequenceRange::new(0, end - 1), has_new_type).await?
            else {
                break;
            };
            let sequences = SequenceRange::new(block.range.sequences.first, block.range.sequences.last.min(end - 1));
            end = sequences.first;
            for record in self.store.read_summaries(stream, sequences).await?.iter().rev() {
                let seen_count = seen_types.len();
                seen_types.extend(record.retained_types.iter().copied());
                ranges.extend((seen_types.len() > seen_count).then_some(record.range.sequences));
            }
        }
        lookup.last_omitted_retained = ranges.get(MAX_RETAINED_RECORDS).map(|range| range.last);
        ranges.truncate(MAX_RETAINED_RECORDS);
        let anchors = self.store.search_streams(vec![(*stream, ranges.clone())], |index, ranges| {
            index.find_anchors(SequenceSet::from(ranges.clone()).get_ranges())
        });
        ranges.extend(anchors.await?.into_iter().flatten());
        ranges.into_iter().for_each(|range| lookup.needed.insert(range));
        Ok(())
    }
}

fn look_up_entries(
    index: &StreamIndex<'_>,
    status: &StreamStatus,
    need: &ChainNeed,
) -> Result<StreamLookup, SearchInterrupt> {
    let held: SequenceSet = status.ranges.iter().map(|range| range.sequences).collect();
    let mut needed = need.sequences.intersect(&held);
    let mut extra_ranges = index.find_anchors(needed.get_ranges())?;
    let get_last = |set: &SequenceSet| set.get_ranges().last().map(|range| range.last);
    if get_last(&need.sequences) > get_last(&held) {
        let head = index.find_last_block(SequenceRange::ALL, |summary| summary.last.boot > need.min_boot)?;
        extra_ranges.extend(head.map(|head| SequenceRange::new(head.range.sequences.last, head.range.sequences.last)));
    }
    extra_ranges.into_iter().for_each(|range| needed.insert(range));
    Ok(StreamLookup { needed, ..look_up_ranges(status) })
}

/// Returns an index lookup that needs nothing.
fn look_up_ranges(status: &StreamStatus) -> StreamLookup {
    StreamLookup {
        stream: status.key,
        ranges: status.ranges.clone(),
        needed: SequenceSet::default(),
        has_loss: false,
        undated: SequenceSet::default(),
        last_omitted_retained: None,
        skippable: SkippedEntries::default(),
        payload_bytes: 0,
        has_subjects: false,
        presence: None,
        spans_window: false,
    }
}

fn check_entry_count(entry_count: u64, scope: &Scope) -> Result<(), ServiceError> {
    if entry_count > scope.max_entry_count { Err(ServiceError::TooLarge { entry_count }) } else { Ok(()) }
}

/// Returns whether `summaries` show that a robot which was not in service during `window` can have
/// recorded in it: up to a window after its retirement, or from one before its enrolment.
fn contradicts_service(summaries: &[&Summary], window: Window, policy: &ClockPolicy) -> bool {
    let enrolled_at = policy.earliest_plausible_time;
    let times = estimate_summary_times(summaries.iter().copied(), policy);
    summaries.iter().zip(times).any(|(summary, [first, last])| match window.to < enrolled_at {
        // Boot 0 only creates the chain, which precedes the enrolment.
        true => {
            let precedes_enrolment = (summary.first.boot > 0 && first.latest < enrolled_at)
                || (summary.last.boot > 0 && last.latest < enrolled_at)
                || summary.anchors.iter().any(|anchor| anchor.node_time.latest < enrolled_at);
            precedes_enrolment && !first.is_after(window)
        }
        false => !last.is_before(window),
    })
}

/// Returns what `subject` needs of the window, or nothing for a bystander that does not concern the result.
fn look_up_window(
    index: &StreamIndex<'_>,
    scope: &Scope,
    caches: &[OverlapCache],
    subject: &Subject,
) -> Result<Option<WindowLookup>, SearchInterrupt> {
    if subject.is_delegated && index.find_last_block(SequenceRange::ALL, cbb_format::loss::is_declared)?.is_none() {
        let lookup = look_up_ranges(&subject.status);
        return Ok(Some(WindowLookup {
            robot_index: subject.robot_index,
            lookup,
            retained_end: None,
            is_forked: false,
        }));
    }
    let concerns_result = |summary: &Summary| {
        summary.flags.intersects(SummaryFlags::UNMERGED)
            || (!summary.subjects.is_empty()
                && scope.subjects.iter().any(|name| summary.subjects.binary_search(name).is_ok()))
    };
    let is_bystander = matches!(subject.need, Need::Bystander);
    if is_bystander && index.find_last_block(SequenceRange::ALL, concerns_result)?.is_none() {
        return Ok(None);
    }
    let policy = scope.get_clock_policy(subject.enrolled_at);
    let (blocks, narrowed) = match subject.need {
        Need::ProvenWindow => {
            let ranges = index.find_proven_ranges(scope.window.from, scope.window.to)?;
            (index.collect_blocks(&ranges, |_| true)?.into_iter().map(Block::Stored).collect(), Default::default())
        }
        _ => locate_window(index, scope.window, &policy)?,
    };
    let summaries = list_summaries(&blocks);
    if is_bystander && !summaries[narrowed.overlapping.clone()].iter().copied().any(concerns_result) {
        return Ok(None);
    }
    if matches!(subject.need, Need::OutOfService) && !contradicts_service(&summaries, scope.window, &policy) {
        return Ok(None);
    }
    let status = &subject.status;
    let losses = match subject.need {
        Need::Window { .. } | Need::OutOfService => find_losses(index, &summaries[narrowed.bracketed.clone()])?,
        _ => Vec::new(),
    };
    let accepts_seals = matches!(subject.need, Need::Window { accepts_seals: true })
        && status.key.class == StreamClass::Sealed
        && losses.is_empty()
        && !status.is_forked;
    let needs_window = matches!(subject.need, Need::Window { .. });
    let (mut regions, run) = (scope.get_area().list_regions(), &summaries[narrowed.bracketed.clone()]);
    regions.iter_mut().zip(caches).for_each(|(region, cache)| region.set_cache(cache.clone()));
    let poses = PoseSearch::new(index, status, &regions, subject.moved_at, if needs_window { run } else { &[] })?;
    let planner = PresencePlanner {
        summaries: &summaries,
        narrowed: &narrowed,
        window: scope.window,
        policy: &policy,
        regions: &regions,
        neighbours: poses.describe_neighbours(),
        min_attested_entries: scope.min_attested_entries,
    };
    let presence = accepts_seals.then(|| planner.plan_presence()).flatten();
    let is_proven_window = matches!(subject.need, Need::ProvenWindow);
    let is_read = presence.is_none() && !is_proven_window;
    let refined = is_read.then(|| narrow_to_records(index, &blocks, &narrowed, scope.window, &policy)).flatten();
    let (parts, narrowest) = match &refined {
        Some((records, refined)) => (Vec::from_iter(records), refined),
        None => (summaries.clone(), &narrowed),
    };
    let start = parts[narrowest.bracketed.clone()].first().map_or(0, |summary| summary.range.sequences.first);
    let mut needed = match is_proven_window {
        true => summaries.iter().map(|summary| summary.range.sequences).collect(),
        false => narrowest.to_sequence_set(),
    };
    let needs_window = matches!(subject.need, Need::Window { .. } | Need::OutOfService);
    let mut undated = SequenceSet::default();
    if needs_window && presence.is_none() && needed.get_count() > scope.max_undated_entries {
        undated = list_undated_entries(&summaries, &narrowed, scope.window, &policy).intersect(&needed);
        undated = Some(undated).filter(|it| it.get_count() > scope.max_undated_entries).unwrap_or_default();
        needed = needed.subtract(&undated);
    }
    let mut skippable = SkippedEntries::default();
    if !scope.types.is_empty() && is_read && losses.is_empty() && undated.is_empty() && !status.is_forked {
        let filter = TypeFilter { types: &scope.types, window: scope.window, policy: &policy };
        skippable = match refined {
            Some(_) => filter.find_skippable(&parts, narrowest),
            None => filter.find_skippable_in_blocks(index, &blocks, &narrowed),
        };
    }
    let is_outside = presence.as_ref().is_some_and(|plan| plan.is_outside());
    let (pose_ranges, pose_entries) = poses.list_ranges(&parts, narrowest.bracketed.clone(), is_read, is_outside);
    pose_ranges
        .into_iter()
        .chain(index.find_anchors(pose_entries.get_ranges())?)
        .for_each(|range| needed.insert(range));
    let has_loss = !losses.is_empty();
    losses.into_iter().for_each(|range| needed.insert(range));
    crate::expiry::shrink_tombstones(&mut needed, &summaries);
    let estimate_payload_bytes = |summary: &&Summary| {
        let sequences = summary.range.sequences;
        let needed_parts = needed.get_ranges().iter().filter_map(|range| range.intersect(&sequences));
        summary.payload_bytes / sequences.get_count() * needed_parts.map(|part| part.get_count()).sum::<u64>()
    };
    let payload_bytes = summaries.iter().map(estimate_payload_bytes).sum();
    let lookup = StreamLookup {
        stream: status.key,
        ranges: status.ranges.clone(),
        payload_bytes,
        has_loss,
        has_subjects: summaries[narrowed.overlapping.clone()].iter().any(|summary| !summary.subjects.is_empty()),
        presence,
        needed,
        spans_window: narrowed.is_regular && undated.is_empty(),
        undated,
        last_omitted_retained: None,
        skippable,
    };
    let has_retained = |summary: &Summary| !summary.retained_types.is_empty();
    // A robot that was elsewhere is not selected, so its retained entries are not listed.
    let needs_retained = needs_window
        && !is_outside
        && start > 0
        && index.find_last_block(SequenceRange::new(0, start - 1), has_retained)?.is_some();
    Ok(Some(WindowLookup {
        robot_index: subject.robot_index,
        lookup,
        retained_end: needs_retained.then_some(start),
        is_forked: status.is_forked,
    }))
}
