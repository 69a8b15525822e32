//! The window lookup of one stream: what no loaded entry points to, and a prefetch of what an evaluation will request.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use cbb_causality::{
    ClockPolicy, Closing, Narrowed, OverlapCache, PresencePlanner, Statement, Window, estimate_summary_times,
    list_undated_entries,
};
use cbb_evidence::Feature;
use cbb_format::{SequenceRange, SequenceSet, StreamClass, Summary, SummaryFlags};
use cbb_storage::{SearchInterrupt, StreamIndex, StreamStatus};

use crate::lookup::expiry::{WindowExpiry, shrink_tombstones};
use crate::lookup::later_chains::compute_min_loss_age_ns;
use crate::lookup::lookup_interrupt::{LookupInterrupt, StatementRequest};
use crate::lookup::messages::{ReadRequest, RobotReadRequest, StreamSearch};
use crate::lookup::pose_neighbours::NeighbourBlocks;
use crate::lookup::presence_proof::{FetchedSeal, PresenceProof};
use crate::lookup::record_search::{RecordSearch, is_stored};
use crate::lookup::retained_search::add_retained;
use crate::lookup::scope::LookupScope;
use crate::lookup::statements::{SourceListCache, StatementReader};
use crate::lookup::type_filter::TypeFilter;
use crate::lookup::window_search::{Block, list_summaries, locate_window, narrow_to_records};
use crate::lookup::zone_search::{ZoneChange, find_zone_change};

/// Most robots report a pose more often than this.
const MIN_POSE_MARGIN_NS: i64 = 500_000_000;

/// One stream of a robot in an index lookup.
#[derive(Clone)]
pub(crate) struct Subject {
    pub(crate) robot_index: usize,
    pub(crate) robot: RobotReadRequest,
    /// Whether another replica searches the window.
    pub(crate) is_delegated: bool,
    pub(crate) status: StreamStatus,
    /// The result of [`crate::lookup::later_chains::find_later_start`].
    pub(crate) later_start: Option<i64>,
    pub(crate) fetched_seals: Vec<FetchedSeal>,
    pub(crate) fetched_prefix: Option<Vec<u8>>,
    pub(crate) fetched_statements: Vec<(StatementRequest, Vec<Statement>)>,
}

impl Subject {
    pub(crate) fn new(
        robot_index: usize,
        robot: RobotReadRequest,
        is_delegated: bool,
        status: StreamStatus,
        later_start: Option<i64>,
    ) -> Self {
        let (fetched_seals, fetched_prefix, fetched_statements) = Default::default();
        Self {
            robot_index,
            robot,
            is_delegated,
            status,
            later_start,
            fetched_seals,
            fetched_prefix,
            fetched_statements,
        }
    }
}

/// What the lookups of all streams of one request share.
pub(crate) struct LookupContext {
    pub(crate) scope: LookupScope,
    /// One for each region of the area.
    pub(crate) caches: [OverlapCache; 2],
    pub(crate) attached_bytes: AtomicUsize,
    pub(crate) source_lists: Arc<SourceListCache>,
}

impl LookupContext {
    pub(crate) fn new(scope: LookupScope, source_lists: Arc<SourceListCache>) -> Self {
        Self { scope, caches: Default::default(), attached_bytes: 0.into(), source_lists }
    }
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

/// Returns whether a stated delay or a declared loss can carry an event back into a `window` that ends before
/// `enrolled_at`. `overlapping` are the blocks within the greatest delay of `window`.
fn can_have_late_event(
    index: &StreamIndex<'_>,
    overlapping: &[&Summary],
    window: Window,
    enrolled_at: i64,
) -> Result<bool, SearchInterrupt> {
    let is_delayed = |summary: &Summary| summary.flags.intersects(SummaryFlags::DELAYED);
    if window.to >= enrolled_at {
        return Ok(false);
    }
    let min_age_ns = compute_min_loss_age_ns(window.to, enrolled_at);
    let has_old_loss = |summary: &Summary| cbb_format::loss::get_max_declared_age_ns(summary) > min_age_ns;
    Ok((window.add_max_delay().to >= enrolled_at && overlapping.iter().copied().any(is_delayed))
        || (index.find_first_block(SequenceRange::ALL, has_old_loss)?.is_some()
            && index.find_first_block(SequenceRange::ALL, is_delayed)?.is_some()))
}

/// Adds the anchors in `sequences` that date the end of `block`, and were read from the same monotonic clock.
fn add_anchors_of_boot(
    index: &StreamIndex<'_>,
    block: &Summary,
    sequences: SequenceRange,
    search: &mut StreamSearch,
) -> Result<(), SearchInterrupt> {
    let end = block.range.sequences.last;
    for range in index.find_anchors(&[SequenceRange::new(end, end)])? {
        let anchor = index.find_last_anchor(range.last)?;
        if let Some(anchor) =
            anchor.filter(|anchor| sequences.contains(anchor.sequence) && anchor.boot <= block.last.boot)
        {
            search.needed.insert(SequenceRange::new(anchor.sequence, anchor.sequence));
        }
    }
    Ok(())
}

/// Returns what `subject` needs of the window, unless it does not concern the result.
pub(crate) fn look_up_window(
    index: &StreamIndex<'_>,
    context: &LookupContext,
    subject: &Subject,
) -> Result<Option<StreamSearch>, LookupInterrupt> {
    let (scope, Subject { robot, status, .. }) = (&context.scope, subject);
    let concerns_result = |summary: &Summary| {
        summary.flags.intersects(SummaryFlags::UNMERGED)
            || (!summary.subjects.is_empty()
                && scope.subjects.iter().any(|name| summary.subjects.binary_search(name).is_ok()))
    };
    let is_unselected = matches!(robot.read_request, ReadRequest::UnselectedRobot);
    if is_unselected && index.find_last_block(SequenceRange::ALL, concerns_result)?.is_none() {
        return Ok(None);
    }
    let policy = scope.get_clock_policy(robot.enrolled_at);
    // An event of the window can have its entry up to the greatest delay later.
    let (blocks, narrowed) = locate_window(index, scope.window.add_max_delay(), &policy)?;
    let summaries = list_summaries(&blocks);
    if (is_unselected && !summaries[narrowed.overlapping.clone()].iter().copied().any(concerns_result))
        || (matches!(robot.read_request, ReadRequest::OutOfService)
            && !contradicts_service(&summaries, scope.window, &policy)
            && !can_have_late_event(index, &summaries[narrowed.overlapping.clone()], scope.window, robot.enrolled_at)?)
    {
        return Ok(None);
    }
    let run = &summaries[narrowed.bracketed.clone()];
    let (is_sealed, has_branches) = (status.key.class == StreamClass::Sealed, index.has_branches()?);
    let mut search = StreamSearch { accepts_tail: !scope.types.is_empty(), ..StreamSearch::default() };
    let (mut losses, mut zone_change) = (Vec::new(), None);
    if let Some((first, last)) = run.first().zip(run.last()).filter(|_| !is_unselected) {
        losses = index.find_losses(first.range.sequences.first, last.last, scope.window.to)?;
        // A window that overlaps the lost entries has their own reason.
        let can_lack_declaration =
            narrowed.is_regular && is_sealed && matches!(robot.read_request, ReadRequest::Window { .. });
        for range in robot.lost_ranges.iter().filter(|range| can_lack_declaration && range.has_declaration()) {
            search.lacks_loss_declaration |=
                range.can_declare_loss(index, status, last.range.sequences.last, scope.window.to)?;
        }
        if robot.moved_at > i64::MIN && scope.has_area() {
            zone_change = Some(find_zone_change(index, first.range.sequences.first, robot.moved_at, &policy)?);
        }
    }
    let can_be_absent = matches!(robot.read_request, ReadRequest::Window { accepts_seals: true })
        && scope.has_area()
        && is_sealed
        && losses.is_empty()
        && !search.lacks_loss_declaration
        && zone_change.as_ref().is_none_or(|change| change.is_after_move)
        && !has_branches;
    let stay = Window { from: robot.moved_at, to: robot.left_at };
    let neighbours = NeighbourBlocks::find(index, status, if is_unselected { &[] } else { run }, stay, can_be_absent)?;
    let lookup = WindowLookup {
        records: RecordSearch::new(index, status),
        context,
        subject,
        policy,
        blocks: &blocks,
        narrowed: &narrowed,
    };
    if can_be_absent && lookup.prove_absence(&neighbours, &mut search)? {
        return Ok(Some(search));
    }
    search.has_loss = !losses.is_empty();
    let (start, closing) = lookup.add_window(&mut search)?;
    let add_dated = |ranges: Vec<SequenceRange>, search: &mut StreamSearch| {
        ranges.iter().for_each(|&range| search.needed.insert(range));
        lookup.records.add_clocks(&ranges.into(), search)
    };
    if let Some(ZoneChange { mut ranges, .. }) = zone_change {
        // The blocks can start before the records that the window needs.
        ranges.extend(run.first().map(|first| SequenceRange::new(first.range.sequences.first, start)));
        add_dated(ranges, &mut search)?;
    }
    // Entries after a deleted beacon from after the window can have lost their anchors, and would then seem to be in it.
    // A retired robot, which accepts no seals, needs them to show that it went on recording.
    if let Some(last) = run.last().filter(|summary| !is_stored(summary) && !has_branches)
        && matches!(robot.read_request, ReadRequest::Window { accepts_seals: true })
        && last.anchors.iter().any(|anchor| anchor.proven_earliest > scope.window.add_max_delay().to)
    {
        let later = SequenceRange::new(last.range.sequences.last + 1, SequenceRange::ALL.last);
        search.needed.remove(later);
        if let Some(stored) = run.iter().rfind(|summary| is_stored(summary)) {
            add_anchors_of_boot(index, stored, later, &mut search)?;
        }
    }
    add_dated(losses, &mut search)?;
    if !is_unselected && robot.needs_genesis {
        search.needed.insert(SequenceRange::new(0, 0));
    }
    let searched = Vec::from_iter(summaries.iter().copied().chain(&closing.summaries));
    search.tombstones = shrink_tombstones(&mut search.needed, &searched);
    if matches!(robot.read_request, ReadRequest::OutOfService) && !run.iter().copied().all(is_stored) {
        // Only an entry shows that the robot went on recording, and retention keeps the last one of a branch.
        let heads = status.ranges.iter().rev().map(|range| range.sequences.last);
        let head_count = if status.is_forked { usize::MAX } else { 1 };
        heads.take(head_count).for_each(|head| search.needed.insert(SequenceRange::new(head, head)));
    }
    let estimate_payload_bytes = |summary: &&Summary| {
        let sequences = summary.range.sequences;
        let needed_parts = search.needed.get_ranges().iter().filter_map(|range| range.intersect(&sequences));
        summary.payload_bytes / sequences.get_count() * needed_parts.map(|part| part.get_count()).sum::<u64>()
    };
    search.payload_bytes = summaries.iter().map(estimate_payload_bytes).sum();
    if !is_unselected {
        search.expiry = WindowExpiry::find(&summaries, status, scope, &policy);
        let pose_block =
            neighbours.previous_pose.as_deref().or(run.iter().copied().find(|summary| summary.bounds.is_some()));
        add_retained(
            &lookup.records,
            &mut search,
            start,
            pose_block.map(|pose_block| pose_block.range.sequences.first),
        )?;
        crate::lookup::expired_holes::add_later_tombstones(index, &mut search)?;
    }
    Ok(Some(search))
}

/// The blocks of one stream around the window.
struct WindowLookup<'a> {
    records: RecordSearch<'a>,
    context: &'a LookupContext,
    subject: &'a Subject,
    policy: ClockPolicy,
    blocks: &'a [Block],
    narrowed: &'a Narrowed,
}

impl WindowLookup<'_> {
    /// Returns whether seals show that the robot was elsewhere. `search` then has those in place of entries.
    fn prove_absence(&self, neighbours: &NeighbourBlocks, search: &mut StreamSearch) -> Result<bool, LookupInterrupt> {
        let (LookupContext { scope, caches, source_lists, .. }, Self { subject, narrowed, policy, .. }) =
            (self.context, self);
        let (index, summaries) = (self.records.index, list_summaries(self.blocks));
        let run = &summaries[narrowed.bracketed.clone()];
        let mut regions = scope.get_area().list_regions();
        regions.iter_mut().zip(caches).for_each(|(region, cache)| region.set_cache(cache.clone()));
        let closing = index.find_closing(&summaries, narrowed, scope.window, policy, false)?;
        let last_source_list =
            run.first().map(|summary| index.find_last_source_list(summary.range.sequences.first, summary.first.boot));
        let last_source_list = last_source_list.transpose()?.flatten();
        let planner = PresencePlanner {
            summaries: &summaries,
            narrowed,
            closing: &closing,
            last_source_list: last_source_list.as_deref(),
            window: scope.window,
            policy,
            regions: &regions,
            neighbours: neighbours.as_neighbours(),
            min_attested_entries: scope.min_attested_entries,
            needs_proof: scope.needs_proofs,
        };
        let statements = StatementReader { index, cache: source_lists, fetched: &subject.fetched_statements };
        let (revocations, prefix) = (&subject.robot.revocations, subject.fetched_prefix.as_ref());
        let Some(proof) =
            PresenceProof::find(index, &planner, revocations, &subject.fetched_seals, prefix, &statements)?
        else {
            return Ok(false);
        };
        let seals = proof.iter_seals().map(|seal| SequenceRange::new(seal.body.sequence, seal.body.sequence));
        search.needed =
            run.iter().copied().chain(&closing.summaries).map(|summary| summary.range.sequences).chain(seals).collect();
        (search.spans_window, search.is_absence) = (narrowed.is_regular && closing.is_settled, true);
        search.presence = Some(proof);
        Ok(true)
    }

    /// Adds the entries of the window to `search`, and prefetches what an evaluation usually requests beside them.
    /// Returns the first sequence of the window's records, and what follows them until the window is settled.
    fn add_window(&self, search: &mut StreamSearch) -> Result<(u64, Closing), SearchInterrupt> {
        let (scope, Subject { robot, status, .. }) = (&self.context.scope, self.subject);
        let (Self { records, policy, .. }, index) = (self, self.records.index);
        let needs_coverage = !matches!(robot.read_request, ReadRequest::UnselectedRobot);
        let needs_closing = needs_coverage && status.key.class == StreamClass::Sealed;
        let refined = narrow_to_records(records, self.blocks, self.narrowed, scope.window.add_max_delay(), policy);
        let (blocks, narrowed) =
            refined.as_ref().map_or((self.blocks, self.narrowed), |(parts, narrowed)| (&parts[..], narrowed));
        let summaries = list_summaries(blocks);
        search.needed = narrowed.to_sequence_set();
        if needs_coverage && search.needed.get_count() > scope.max_undated_entries {
            let undated = list_undated_entries(&list_summaries(self.blocks), self.narrowed, scope.window, policy);
            let undated = Some(undated.intersect(&search.needed));
            search.undated = undated.filter(|range| range.get_count() > scope.max_undated_entries).unwrap_or_default();
            search.needed = search.needed.subtract(&search.undated);
        }
        let (mut closing, mut closing_ranges) = (Closing::default(), Vec::new());
        if needs_closing && index.has_branches()? {
            closing_ranges = index.find_proven_closing(scope.window)?;
        } else if needs_closing {
            closing = index.find_closing(&summaries, narrowed, scope.window, policy, true)?;
            closing_ranges.extend(closing.summaries.iter().map(|summary| summary.range.sequences));
        }
        let closing_ranges = SequenceSet::from(closing_ranges).subtract(&search.undated);
        closing_ranges.get_ranges().iter().for_each(|&range| search.needed.insert(range));
        search.spans_window =
            self.narrowed.is_regular && (closing.is_settled || !needs_closing) && search.undated.is_empty();
        if !scope.types.is_empty() && !search.has_loss && search.undated.is_empty() && !index.has_branches()? {
            let filter = TypeFilter { types: &scope.types, window: scope.window, policy };
            search.skippable = filter.find_skippable_in_blocks(index, blocks, narrowed);
        }
        let run = &summaries[narrowed.bracketed.clone()];
        let Some((first, last)) = run.first().zip(run.iter().map(|summary| summary.range.sequences.last).max()) else {
            return Ok((0, closing));
        };
        let span = SequenceRange::new(first.range.sequences.first, last);
        if search.spans_window {
            records.prefetch_anchors(span, search)?;
        } else {
            records.add_clocks(&SequenceSet::from_iter([span]), search)?;
            records.add_clocks(&closing_ranges, search)?;
        }
        let stay = Window { from: robot.moved_at, to: robot.left_at };
        if needs_closing && is_stored(first) {
            records.add_previous(Feature::SourceList(first.first.boot), span.first, search)?;
        }
        // A record that reaches well past an end of the window usually has the nearest pose itself.
        let times = estimate_summary_times(summaries.iter().copied(), policy);
        let (start_index, end_index) = (narrowed.bracketed.start, narrowed.bracketed.end - 1);
        let has_pose =
            |index: usize, distance_ns: i64| summaries[index].bounds.is_some() && distance_ns > MIN_POSE_MARGIN_NS;
        if needs_coverage && !has_pose(start_index, scope.window.from.saturating_sub(times[start_index][0].latest)) {
            records.add_previous(Feature::Pose(stay), span.first, search)?;
        }
        if needs_coverage && scope.has_area() {
            records.add_previous(Feature::Subject(stay), span.first, search)?;
            if !has_pose(end_index, times[end_index][1].earliest.saturating_sub(scope.window.add_max_delay().to)) {
                records.add_next(Feature::Pose(stay), span.last + 1, search)?;
            }
        }
        Ok((span.first, closing))
    }
}
