//! Finds, in a replica's indexes, the entries that a query needs.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use cbb_causality::{
    ClockPolicy, Closing, OverlapCache, PresencePlanner, Statement, Window, estimate_summary_times,
    list_undated_entries,
};
use cbb_evidence::SkippedEntries;
use cbb_format::{
    NANOSECONDS_PER_SECOND, SequenceRange, SequenceSet, StreamClass, StreamKey, Summary, SummaryFlags, TimeInterval,
};
use cbb_storage::{BlockSummary, SearchInterrupt, Store, StoreError, StreamIndex, StreamStatus};
use futures::{StreamExt, TryStreamExt};

use crate::expiry::WindowExpiry;
use crate::later_chains::{find_later_start, is_later_chain_needed};
use crate::lost_ranges::{find_destroyed_spans, find_missing_predecessors};
use crate::messages::{ChainNeed, IndexLookup, Need, RobotNeed, Scope, StreamLookup, StreamSearch};
use crate::pose_search::PoseSearch;
use crate::presence_proof::{FetchedSeal, LookupInterrupt, PresenceProof};
use crate::retained_search::add_retained;
use crate::service::{Service, ServiceError, concatenate_records, get_holding_status};
use crate::statements::{SourceListCache, StatementReader, StatementRequest};
use crate::type_filter::TypeFilter;
use crate::window_search::{
    Block, find_delayed_blocks, find_proven_range, has_later_delay, list_summaries, locate_window, narrow_to_records,
};
use crate::zone_search::{ZoneChange, find_zone_change};

/// For a longer window, the size of each stream's part is checked before its blocks are listed.
const MAX_UNCHECKED_WINDOW_NS: i64 = 600 * NANOSECONDS_PER_SECOND;
/// The archive's index pages are awaited for this long, which leaves time to answer before the call's timeout.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(7);
/// A replica that lags by more records costs the index lookup a second round trip.
const RECENT_HEAD_COUNT: usize = 4;
/// A replica whose head is this long after a window expects that the others hold all of the window too.
const SETTLED_MARGIN_NS: i64 = NANOSECONDS_PER_SECOND;
/// A reply has the records that a stream needs up to this estimated size, and up to a total, which saves a call for each.
const MAX_ATTACHED_STREAM_BYTES: u64 = 256 << 10;
const MAX_ATTACHED_BYTES: usize = 4 << 20;
/// About the size of an entry without its payload.
const ENTRY_BYTES: u64 = 100;
/// About the size of a live record, which is the least that a range of entries takes.
const MIN_RECORD_BYTES: u64 = 4 << 10;
/// The most entries of a forked stream that are read only to link the needed ones.
const MAX_FORK_LINK_ENTRIES: u64 = 32_768;
/// The most entries after a revocation that are linked to the sealed ones.
const MAX_REVOKED_LINK_ENTRIES: u64 = 1024;
const MAX_CONCURRENT_SEAL_READS: usize = 64;

/// One stream of a robot in an index lookup.
#[derive(Clone)]
struct Subject {
    robot_index: usize,
    robot: RobotNeed,
    /// Whether another replica searches the window.
    is_delegated: bool,
    status: StreamStatus,
    /// The result of [`find_later_start`].
    later_start: Option<i64>,
    fetched_seals: Vec<FetchedSeal>,
    fetched_prefix: Option<Vec<u8>>,
    fetched_statements: Vec<(StatementRequest, Vec<Statement>)>,
}

/// What the lookups of all streams of one request share.
struct LookupContext {
    scope: Scope,
    /// One for each region of the area.
    caches: [OverlapCache; 2],
    attached_bytes: AtomicUsize,
    source_lists: Arc<SourceListCache>,
}

/// What the index alone tells of a [`Subject`].
enum Outcome {
    /// It is a bystander that does not concern the result.
    Irrelevant,
    /// The lookup must run again with something that the index does not have.
    Interrupted(Supplement),
    Found(StreamLookup),
}

/// What a repeated lookup gets.
enum Supplement {
    /// As [`LookupInterrupt::MissingSeal`].
    Seal(u64),
    /// As [`LookupInterrupt::MissingPrefix`].
    Prefix(u64),
    /// As [`LookupInterrupt::MissingStatements`].
    Statements(StatementRequest),
    /// Nothing, and it must name the entries in place of a proof.
    None,
}

impl Service {
    pub(crate) async fn look_up_index(&self, request: IndexLookup) -> Result<Vec<Vec<StreamLookup>>, ServiceError> {
        let scope = &request.scope;
        let context = Arc::new(LookupContext {
            scope: scope.clone(),
            caches: Default::default(),
            attached_bytes: 0.into(),
            source_lists: self.source_lists.clone(),
        });
        let deadline = tokio::time::Instant::now() + ARCHIVE_TIMEOUT;
        let is_long = scope.window.to.saturating_sub(scope.window.from) > MAX_UNCHECKED_WINDOW_NS;
        let mut reply: Vec<Vec<StreamLookup>> = request.robots.iter().map(|_| Vec::new()).collect();
        // The ranges are read before the indexes, so every entry that they name is considered.
        let mut subjects = Vec::with_capacity(reply.len());
        for (robot_index, mut robot) in request.robots.into_iter().enumerate() {
            let statuses = self.store.list_streams(robot.robot);
            if let Need::Entries(chains) = &mut robot.need {
                chains.iter_mut().for_each(|need| add_links_to_trunk(need, &statuses));
            }
            let later_starts =
                Vec::from_iter(statuses.iter().map(|status| find_later_start(&robot, status, &statuses)));
            for (status, later_start) in statuses.into_iter().zip(later_starts) {
                if is_long && !matches!(robot.need, Need::Bystander | Need::Entries(_) | Need::Ranges) {
                    let entry_count = skip_unreadable(self.count_entries(&status, scope.window).await)?;
                    check_entry_count(entry_count.unwrap_or(0), scope)?;
                }
                let (robot, is_delegated) = (robot.clone(), robot.lookup_node.is_some_and(|node| node != self.node));
                subjects.push(Subject {
                    robot_index,
                    robot,
                    is_delegated,
                    status,
                    later_start,
                    fetched_seals: Vec::new(),
                    fetched_prefix: None,
                    fetched_statements: Vec::new(),
                });
            }
        }
        let mut entry_count = 0;
        while !subjects.is_empty() {
            let shared = Arc::new(subjects);
            let requests = shared.iter().enumerate().map(|(index, subject)| (subject.status.key, index)).collect();
            let (context, arguments) = (context.clone(), shared.clone());
            let look_up = move |index: &StreamIndex<'_>, subject_index: &usize| {
                look_up_stream(index, &context, &arguments[*subject_index]).or_else(|interrupt| match interrupt {
                    LookupInterrupt::MissingSeal(sequence) => Ok(Outcome::Interrupted(Supplement::Seal(sequence))),
                    LookupInterrupt::MissingPrefix(sequence) => Ok(Outcome::Interrupted(Supplement::Prefix(sequence))),
                    LookupInterrupt::MissingStatements(request) => {
                        Ok(Outcome::Interrupted(Supplement::Statements(request)))
                    }
                    LookupInterrupt::Index(interrupt) => Err(interrupt),
                })
            };
            let outcomes = self.store.search_readable_streams(requests, Some(deadline), look_up).await?;
            let mut repetitions = Vec::new();
            for (subject, (outcome, unreadable)) in shared.iter().zip(outcomes) {
                check_ranges(&self.store, &subject.status)?;
                let mut lookup = match outcome {
                    Outcome::Irrelevant if unreadable.is_empty() => continue,
                    Outcome::Irrelevant => describe_stream(&subject.status, Some(StreamSearch::default())),
                    Outcome::Interrupted(supplement) => {
                        repetitions.push(self.add_supplement(subject.clone(), supplement));
                        continue;
                    }
                    Outcome::Found(lookup) => lookup,
                };
                // Seals cannot stand for entries that the search did not see.
                if !unreadable.is_empty() && lookup.search.as_ref().is_some_and(|search| search.is_absence) {
                    repetitions.push(self.add_supplement(subject.clone(), Supplement::None));
                    continue;
                }
                if let Some(search) = lookup.search.as_mut().filter(|search| search.presence.is_none()) {
                    if subject.status.is_forked {
                        self.add_fork(&subject.status, search).await?;
                    }
                    search.missing_predecessors =
                        find_missing_predecessors(&self.store, &subject.status, &subject.robot.lost_ranges).await?;
                    if let RobotNeed { need: Need::Window { .. }, lost_ranges, enrolled_at, .. } = &subject.robot {
                        let policy = scope.get_clock_policy(*enrolled_at);
                        let spans =
                            find_destroyed_spans(&self.store, &subject.status, lost_ranges, scope.window, &policy)
                                .await?;
                        search.is_fork_unreadable |= spans.is_none();
                        search.destroyed_extents = spans.unwrap_or_default();
                    }
                    exclude_unreadable(search, &unreadable);
                    search.lacks_loss_declaration |= matches!(subject.robot.need, Need::Window { .. })
                        && unreadable
                            .iter()
                            .any(|it| cbb_format::loss::is_declared(it) && it.received_at >= scope.window.from);
                    entry_count += search.needed.get_count() - search.skippable.sequences.get_count();
                }
                reply[subject.robot_index].push(lookup);
            }
            subjects = futures::stream::iter(repetitions).buffered(MAX_CONCURRENT_SEAL_READS).try_collect().await?;
        }
        check_entry_count(entry_count, scope)?;
        Ok(reply)
    }

    /// Returns `subject` with `supplement`, or with a need of entries if that cannot be read.
    async fn add_supplement(&self, mut subject: Subject, supplement: Supplement) -> Result<Subject, ServiceError> {
        let stream = subject.status.key;
        let added = match supplement {
            Supplement::Seal(sequence) => {
                let seal = skip_unreadable(self.fetch_seal(stream, sequence).await)?.flatten();
                seal.map(|seal| subject.fetched_seals.push(seal))
            }
            Supplement::Prefix(last_sequence) => {
                let prefix = skip_unreadable(self.fetch_prefix(stream, last_sequence).await)?.flatten();
                prefix.map(|prefix| subject.fetched_prefix = Some(prefix))
            }
            Supplement::Statements(request) => {
                let statements = skip_unreadable(self.fetch_statements(stream, request).await)?.flatten();
                statements.map(|statements| subject.fetched_statements.push((request, statements)))
            }
            Supplement::None => None,
        };
        if added.is_none() {
            subject.robot.need = Need::Window { accepts_seals: false };
        }
        Ok(subject)
    }

    /// Adds the records at which the stream forks. They show the fork before its finding has reached
    /// the registry, and keep later entries of different branches from being taken for one chain.
    async fn add_fork(&self, status: &StreamStatus, search: &mut StreamSearch) -> Result<(), ServiceError> {
        let fork = skip_unreadable(self.store.find_fork(&status.key).await.map_err(ServiceError::from))?;
        search.is_fork_unreadable = fork.is_none();
        if let Some(fork) = fork.flatten() {
            // The last common entry bounds the fork's span, which would otherwise reach into an earlier, expired window.
            let common = SequenceRange::new(fork.sequence.saturating_sub(1), fork.sequence.saturating_sub(1));
            if search.tombstones.overlaps(SequenceRange::new(0, common.last))
                && self.can_read_entries(&status.key, common).await?
            {
                search.needed.insert(common);
                // Without an anchor, the entries around the fork would have no lower bound, and be listed in that window.
                let find_anchor = move |index: &StreamIndex<'_>| index.find_last_anchor(common.last);
                let anchor = self.store.search_stream(&status.key, find_anchor).await.map_err(ServiceError::from);
                if let Some(anchor) = skip_unreadable(anchor)?.flatten() {
                    search.needed.insert(SequenceRange::new(anchor.sequence, anchor.sequence));
                }
            }
            for record in [fork.held, fork.inserted] {
                let SequenceRange { first, last } = record.get_summary().range.sequences;
                search.needed.insert(SequenceRange::new(first, if record.is_tombstone() { first } else { last }));
            }
        }
        // An evaluation takes each separate run of a forked chain for a branch, whose location is unknown.
        if let [first, .., last] = *search.needed.get_ranges() {
            let span = SequenceRange::new(first.first, last.last);
            if span.get_count() - search.needed.get_count() <= MAX_FORK_LINK_ENTRIES {
                let held = status.ranges.iter().filter_map(|range| range.sequences.intersect(&span));
                for &link in SequenceSet::from_iter(held).subtract(&search.needed).get_ranges() {
                    if !search.is_fork_unreadable && self.can_read_entries(&status.key, link).await? {
                        search.needed.insert(link);
                    }
                }
            }
        }
        Ok(())
    }

    /// Whether `sequences` have no tombstone and a readable index. Otherwise they link nothing, and their defect
    /// would become a reason of the window.
    async fn can_read_entries(&self, stream: &StreamKey, sequences: SequenceRange) -> Result<bool, ServiceError> {
        let blocks = self.store.find_blocks(stream, sequences, |_| true).await.map_err(ServiceError::from);
        Ok(skip_unreadable(blocks)?
            .is_some_and(|it| it.iter().all(|block| !block.flags.intersects(SummaryFlags::EXPIRED))))
    }

    /// Returns about how many entries lie between the proven bounds of `window`, in constant time.
    async fn count_entries(&self, status: &StreamStatus, window: Window) -> Result<u64, ServiceError> {
        let sequences = find_proven_range(&self.store, status, window).await?;
        let held = status.ranges.iter().filter_map(|range| range.sequences.intersect(&sequences?));
        Ok(held.map(|range| range.get_count()).sum())
    }
}

/// Returns `None` in place of a failure that concerns only the data that was read, so that other streams are still served.
pub(crate) fn skip_unreadable<T>(result: Result<T, ServiceError>) -> Result<Option<T>, ServiceError> {
    match result {
        Err(ServiceError::Store(StoreError::Archive { .. } | StoreError::Corrupt { .. })) => Ok(None),
        result => result.map(Some),
    }
}

/// Notes the `unreadable` parts of the archive in `search`, which did not see them.
fn exclude_unreadable(search: &mut StreamSearch, unreadable: &[Summary]) {
    for summary in unreadable {
        search.needed.remove(summary.range.sequences);
        search.unreadable.push((summary.range.sequences, !summary.retained_types.is_empty()));
        search.skippable = SkippedEntries::default();
    }
}

fn describe_stream(status: &StreamStatus, search: Option<StreamSearch>) -> StreamLookup {
    let (stream, ranges) = (status.key, status.ranges.clone());
    StreamLookup { stream, ranges, recent_heads: Vec::new(), head_received_at: None, search: search.map(Box::new) }
}

/// Fails if `store` has lost an entry of `status`, as a search that finds a damaged index does. The coordinator
/// would otherwise take that search for one of all these ranges, and the lost entries for holes.
fn check_ranges(store: &Store, status: &StreamStatus) -> Result<(), ServiceError> {
    get_holding_status(store, &status.key, &status.ranges.iter().map(|range| range.sequences).collect()).map(drop)
}

/// Adds the entries that link the salvaged or revoked ones of `need` to their sealed predecessor, whose anchors date them.
fn add_links_to_trunk(need: &mut ChainNeed, statuses: &[StreamStatus]) {
    let branches = statuses.iter().filter(|it| it.key.chain == need.chain && it.key.class != StreamClass::Sealed);
    for (class, held) in branches.flat_map(|status| status.ranges.iter().map(|it| (status.key.class, it.sequences))) {
        // A revoked robot goes on recording anchors, which date its later entries.
        let max_length = if class == StreamClass::Unsealed { u64::MAX } else { MAX_REVOKED_LINK_ENTRIES };
        let held = SequenceRange::new(held.first, held.last.min(held.first.saturating_add(max_length)));
        if let Some(needed) = need.sequences.get_ranges().iter().rev().find_map(|range| range.intersect(&held)) {
            let last = if needed.last - held.first <= MAX_FORK_LINK_ENTRIES { needed.last } else { held.first };
            need.sequences.insert(SequenceRange::new(held.first.saturating_sub(1), last));
        }
    }
}

fn look_up_entries(
    index: &StreamIndex<'_>,
    status: &StreamStatus,
    need: &ChainNeed,
    needs_source_lists: bool,
) -> Result<StreamSearch, SearchInterrupt> {
    let held: SequenceSet = status.ranges.iter().map(|range| range.sequences).collect();
    let mut needed = need.sequences.intersect(&held);
    let mut extra_ranges = index.find_anchors(needed.get_ranges())?;
    for range in needed.get_ranges().iter().filter(|_| needs_source_lists) {
        let block = index.find_first_block(*range, |_| true)?;
        extra_ranges.extend(index.find_source_list_record(range.first, block.map_or(0, |it| it.first.boot))?);
    }
    let get_last = |set: &SequenceSet| set.get_ranges().last().map(|range| range.last);
    if get_last(&need.sequences) > get_last(&held) {
        let head = index.find_last_block(SequenceRange::ALL, |summary| summary.last.boot > need.min_boot)?;
        extra_ranges.extend(head.map(|head| SequenceRange::new(head.range.sequences.last, head.range.sequences.last)));
    }
    extra_ranges.into_iter().for_each(|range| needed.insert(range));
    Ok(StreamSearch { needed, ..StreamSearch::default() })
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

fn look_up_stream(
    index: &StreamIndex<'_>,
    context: &LookupContext,
    subject: &Subject,
) -> Result<Outcome, LookupInterrupt> {
    let (Subject { robot, status, .. }, LookupContext { scope, attached_bytes, .. }) = (subject, context);
    if let Some(start) = subject.later_start
        && !is_later_chain_needed(index, scope, robot, start)?
    {
        return Ok(Outcome::Irrelevant);
    }
    let found = match &robot.need {
        Need::Entries(chains) => {
            let need = chains.iter().find(|need| need.chain == status.key.chain);
            need.map(|need| look_up_entries(index, status, need, scope.needs_source_lists)).transpose()?.map(Some)
        }
        Need::Ranges => Some(None),
        _ if subject.is_delegated && is_settled(index, status, scope)? => Some(None),
        _ => look_up_window(index, context, subject)?.map(Some),
    };
    let Some(mut search) = found else {
        return Ok(Outcome::Irrelevant);
    };
    if let Some(search) = search.as_mut().filter(|_| robot.lookup_node.is_some() && !subject.is_delegated)
        && (matches!(robot.need, Need::Entries(_)) || !search.skippable.sequences.is_empty())
        && attached_bytes.load(Ordering::Relaxed) < MAX_ATTACHED_BYTES
    {
        let selection = search.needed.subtract(&search.skippable.sequences);
        let entry_bytes = ENTRY_BYTES + search.payload_bytes / search.needed.get_count().max(1);
        let byte_count = selection.get_count() * entry_bytes + selection.get_ranges().len() as u64 * MIN_RECORD_BYTES;
        if byte_count <= MAX_ATTACHED_STREAM_BYTES
            && let Some(records) = index.read_local_records(&selection, MAX_ATTACHED_STREAM_BYTES as usize)?
        {
            search.records = concatenate_records(&records);
            attached_bytes.fetch_add(search.records.len(), Ordering::Relaxed);
        }
    }
    let recent_heads = index.list_recent_heads(RECENT_HEAD_COUNT);
    let head = if recent_heads.is_empty() { None } else { find_head(index, status)? };
    let head_received_at = head.map(|head| head.received_at);
    Ok(Outcome::Found(StreamLookup { recent_heads, head_received_at, ..describe_stream(status, search) }))
}

fn find_head(index: &StreamIndex<'_>, status: &StreamStatus) -> Result<Option<BlockSummary>, SearchInterrupt> {
    let sequence = status.ranges.last().map_or(0, |range| range.sequences.last);
    index.find_last_block(SequenceRange::new(sequence, sequence), |_| true)
}

/// Returns whether the search of another replica very probably finds all that this one would: the stream has no fork,
/// hole or declared loss, and goes on past the window unless that search [`StreamSearch::accepts_tail`].
fn is_settled(index: &StreamIndex<'_>, status: &StreamStatus, scope: &Scope) -> Result<bool, SearchInterrupt> {
    let is_past_window = |time: TimeInterval| time.earliest > scope.window.to.saturating_add(SETTLED_MARGIN_NS);
    Ok(status.ranges.len() == 1
        && !status.is_forked
        && ((!scope.types.is_empty() && !has_later_delay(index, scope.window)?)
            || find_head(index, status)?.and_then(|it| it.time_estimate).is_some_and(is_past_window))
        && index.find_last_block(SequenceRange::ALL, cbb_format::loss::is_declared)?.is_none())
}

/// Returns what `subject` needs of the window, unless it does not concern the result.
fn look_up_window(
    index: &StreamIndex<'_>,
    LookupContext { scope, caches, source_lists, .. }: &LookupContext,
    Subject { robot: subject, status, fetched_seals, fetched_prefix, fetched_statements, .. }: &Subject,
) -> Result<Option<StreamSearch>, LookupInterrupt> {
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
    // A delayed event can place the robot in the area, so its location needs the entries up to the greatest delay.
    let is_accountable = matches!(subject.need, Need::Window { .. });
    let bracketed_window = if is_accountable { scope.window.add_max_delay() } else { scope.window };
    let (blocks, narrowed) = match subject.need {
        Need::ProvenWindow => {
            let ranges = index.find_proven_ranges(scope.window.get_min_receipt(), scope.window.add_max_delay().to)?;
            (index.collect_blocks(&ranges, |_| true)?.into_iter().map(Block::Stored).collect(), Default::default())
        }
        _ => locate_window(index, bracketed_window, &policy)?,
    };
    let summaries = list_summaries(&blocks);
    let delayed_blocks = if is_accountable { Vec::new() } else { find_delayed_blocks(index, scope.window, &policy)? };
    let iter_overlapping = || summaries[narrowed.overlapping.clone()].iter().copied().chain(&delayed_blocks);
    if is_bystander && !iter_overlapping().any(concerns_result) {
        return Ok(None);
    }
    if matches!(subject.need, Need::OutOfService) && !contradicts_service(&summaries, scope.window, &policy) {
        return Ok(None);
    }
    let run = &summaries[narrowed.bracketed.clone()];
    let losses = match (&subject.need, run.first().zip(run.last())) {
        (Need::Window { .. } | Need::OutOfService, Some((first, last))) => {
            index.find_losses(first.range.sequences.first, last.last, scope.window.to)?
        }
        _ => Vec::new(),
    };
    let mut lacks_loss_declaration = false;
    // A window that overlaps the lost entries has their own reason.
    if let Some(last) = run.last().filter(|_| narrowed.is_regular && status.key.class == StreamClass::Sealed)
        && matches!(subject.need, Need::Window { .. })
    {
        for range in subject.lost_ranges.iter().filter(|range| range.has_declaration()) {
            lacks_loss_declaration |=
                range.can_declare_loss(index, status, last.range.sequences.last, scope.window.to)?;
        }
    }
    let has_branches = index.has_branches()?;
    let needs_window = matches!(subject.need, Need::Window { .. } | Need::OutOfService);
    let mut regions = scope.get_area().list_regions();
    let zone_change = match run.first().filter(|_| needs_window && subject.moved_at > i64::MIN && !regions.is_empty()) {
        Some(first) => Some(find_zone_change(index, first.range.sequences.first, subject.moved_at, &policy)?),
        None => None,
    };
    let accepts_seals = matches!(subject.need, Need::Window { accepts_seals: true })
        && status.key.class == StreamClass::Sealed
        && losses.is_empty()
        && !lacks_loss_declaration
        && zone_change.as_ref().is_none_or(|change| change.is_after_move)
        && !has_branches;
    let placement = Window { from: subject.moved_at, to: subject.left_at };
    regions.iter_mut().zip(caches).for_each(|(region, cache)| region.set_cache(cache.clone()));
    let poses = PoseSearch::new(index, status, &regions, placement, if needs_window { run } else { &[] })?;
    let is_sealed = status.key.class == StreamClass::Sealed;
    let find_closing =
        |summaries: &[&Summary], narrowed, splits_blocks| match needs_window && is_sealed && !has_branches {
            true => index.find_closing(summaries, narrowed, scope.window, &policy, splits_blocks),
            false => Ok(Closing::default()),
        };
    let can_be_absent = accepts_seals && !regions.is_empty();
    let closing = if can_be_absent { find_closing(&summaries, &narrowed, false)? } else { Closing::default() };
    let last_source_list = match run.first().filter(|_| can_be_absent) {
        Some(first) => index.find_last_source_list(first.range.sequences.first, first.first.boot)?,
        None => None,
    };
    let planner = PresencePlanner {
        summaries: &summaries,
        narrowed: &narrowed,
        closing: &closing,
        last_source_list: last_source_list.as_deref(),
        window: scope.window,
        policy: &policy,
        regions: &regions,
        neighbours: poses.describe_neighbours(),
        min_attested_entries: scope.min_attested_entries,
        needs_proof: scope.needs_proofs,
    };
    let search = StreamSearch { accepts_tail: !scope.types.is_empty(), ..StreamSearch::default() };
    let statements = StatementReader { index, cache: source_lists, fetched: fetched_statements };
    if can_be_absent
        && let Some(proof) = PresenceProof::find(
            index,
            &planner,
            &subject.revocations,
            fetched_seals,
            fetched_prefix.as_ref(),
            &statements,
        )?
    {
        let seals = proof.iter_seals().map(|seal| SequenceRange::new(seal.body.sequence, seal.body.sequence));
        let needed = run.iter().copied().chain(&closing.summaries).map(|it| it.range.sequences).chain(seals).collect();
        let spans_window = narrowed.is_regular && closing.is_settled;
        return Ok(Some(StreamSearch { needed, spans_window, is_absence: true, presence: Some(proof), ..search }));
    }
    let is_proven_window = matches!(subject.need, Need::ProvenWindow);
    let is_read = !is_proven_window;
    let refined = is_read.then(|| narrow_to_records(index, &blocks, &narrowed, bracketed_window, &policy)).flatten();
    let (parts, narrowest) = match &refined {
        Some((records, refined)) => (Vec::from_iter(records), refined),
        None => (summaries.clone(), &narrowed),
    };
    let start = parts[narrowest.bracketed.clone()].first().map_or(0, |summary| summary.range.sequences.first);
    let mut needed = match is_proven_window {
        true => summaries.iter().map(|summary| summary.range.sequences).collect(),
        false => narrowest.to_sequence_set(),
    };
    let mut undated = SequenceSet::default();
    if needs_window && needed.get_count() > scope.max_undated_entries {
        undated = list_undated_entries(&summaries, &narrowed, scope.window, &policy).intersect(&needed);
        undated = Some(undated).filter(|it| it.get_count() > scope.max_undated_entries).unwrap_or_default();
        needed = needed.subtract(&undated);
    }
    let closing = find_closing(&parts, narrowest, true)?;
    let closing_ranges = match is_sealed && (is_proven_window || (needs_window && has_branches)) {
        true => index.find_proven_closing(scope.window)?,
        false => closing.summaries.iter().map(|summary| summary.range.sequences).collect(),
    };
    let closing_ranges = SequenceSet::from(closing_ranges);
    let mut skippable = SkippedEntries::default();
    if !scope.types.is_empty() && is_read && losses.is_empty() && undated.is_empty() && !has_branches {
        let filter = TypeFilter { types: &scope.types, window: scope.window, policy: &policy };
        skippable = match refined {
            Some(_) => filter.find_skippable(&parts, narrowest),
            None => filter.find_skippable_in_blocks(index, &blocks, &narrowed),
        };
    }
    let (pose_ranges, pose_entries) = poses.list_ranges(&parts, narrowest.bracketed.clone(), is_read)?;
    let bracketed = &parts[narrowest.bracketed.clone()];
    let ends = bracketed.first().zip(bracketed.last());
    let span =
        ends.map(|(first, last)| SequenceRange::new(start, first.range.sequences.last.max(last.range.sequences.last)));
    let anchors = [index.find_anchors(span.as_slice())?, index.find_anchors(pose_entries.get_ranges())?];
    pose_ranges.into_iter().chain(anchors.concat()).for_each(|range| needed.insert(range));
    if let Some(ZoneChange { mut ranges, .. }) = zone_change {
        // The blocks can start before the records that the window needs.
        ranges.extend(run.first().map(|first| SequenceRange::new(first.range.sequences.first, start)));
        index.find_anchors(&ranges)?.into_iter().chain(ranges).for_each(|range| needed.insert(range));
    }
    let delayed = delayed_blocks.iter().map(|it| it.range.sequences).chain(closing_ranges.get_ranges().iter().copied());
    let delayed = SequenceSet::from_iter(delayed).subtract(&undated);
    index.find_anchors(delayed.get_ranges())?.iter().chain(delayed.get_ranges()).for_each(|it| needed.insert(*it));
    // Entries after a deleted beacon from after the window can have lost their anchors, and would then seem to be in it.
    // A retired robot, which accepts no seals, needs them to show that it went on recording.
    if let Some(last) = run.last().filter(|it| it.flags.intersects(SummaryFlags::EXPIRED) && !has_branches)
        && matches!(subject.need, Need::Window { accepts_seals: true })
        && last.anchors.iter().any(|anchor| anchor.proven_earliest > scope.window.add_max_delay().to)
    {
        needed.remove(SequenceRange::new(last.range.sequences.last + 1, SequenceRange::ALL.last));
    }
    let has_loss = !losses.is_empty();
    index.find_anchors(&losses)?.into_iter().chain(losses).for_each(|range| needed.insert(range));
    if needs_window && subject.needs_genesis {
        needed.insert(SequenceRange::new(0, 0));
    }
    let tombstones = crate::expiry::shrink_tombstones(
        &mut needed,
        &Vec::from_iter(summaries.iter().copied().chain(&closing.summaries)),
    );
    let is_stored = |summary: &Summary| !summary.flags.intersects(SummaryFlags::EXPIRED);
    if matches!(subject.need, Need::OutOfService) && !run.iter().copied().all(is_stored) {
        // Only an entry shows that the robot went on recording, and retention keeps the last one of a branch.
        let heads = status.ranges.iter().rev().map(|range| range.sequences.last);
        let head_count = if status.is_forked { usize::MAX } else { 1 };
        heads.take(head_count).for_each(|head| needed.insert(SequenceRange::new(head, head)));
    }
    let estimate_payload_bytes = |summary: &&Summary| {
        let sequences = summary.range.sequences;
        let needed_parts = needed.get_ranges().iter().filter_map(|range| range.intersect(&sequences));
        summary.payload_bytes / sequences.get_count() * needed_parts.map(|part| part.get_count()).sum::<u64>()
    };
    let payload_bytes = summaries.iter().map(estimate_payload_bytes).sum();
    let mut search = StreamSearch {
        tombstones,
        expiry: needs_window.then(|| WindowExpiry::find(&summaries, status, scope, &policy)).flatten(),
        payload_bytes,
        has_loss,
        lacks_loss_declaration,
        has_subjects: iter_overlapping().any(|summary| !summary.subjects.is_empty()),
        needed,
        spans_window: narrowed.is_regular && (closing.is_settled || !needs_window || !is_sealed) && undated.is_empty(),
        undated,
        skippable,
        ..search
    };
    if let Some(first) = bracketed.first().filter(|it| needs_window && is_sealed && is_stored(it)) {
        index.find_source_list_record(start, first.first.boot)?.into_iter().for_each(|it| search.needed.insert(it));
    }
    if needs_window {
        let pose_block = planner.neighbours.previous.or(run.iter().copied().find(|it| it.bounds.is_some()));
        add_retained(index, &mut search, start, pose_block.map(|it| it.range.sequences.first))?;
        crate::expired_holes::add_later_tombstones(index, &mut search)?;
    }
    Ok(Some(search))
}

#[cfg(test)]
mod tests {
    use cbb_storage::testing::TestChain;

    use super::*;
    use crate::testing::open_store_with;

    #[tokio::test(start_paused = true)]
    async fn links_every_salvaged_entry_and_only_the_first_revoked_ones() {
        let chain = TestChain::generate(1, 3000);
        let mut statuses = open_store_with(vec![chain.build_record(10, 2999)]).await.list_streams(chain.stream.robot);
        for (class, sequence, expected_count) in [
            (StreamClass::Unsealed, 2008, 2000),
            (StreamClass::AfterRevocation, 18, 10),
            (StreamClass::AfterRevocation, 2008, 1),
        ] {
            statuses[0].key.class = class;
            let sequences = SequenceSet::from_iter([SequenceRange::new(sequence, sequence)]);
            let mut need = ChainNeed { chain: chain.stream.chain, sequences, min_boot: 0 };
            add_links_to_trunk(&mut need, &statuses);
            assert_eq!(need.sequences.get_count(), expected_count, "{class:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn lookup_fails_once_the_store_has_lost_an_entry_of_its_status() {
        let chain = TestChain::generate(1, 30);
        let status = open_store_with(vec![chain.build_record(0, 19)]).await.list_streams(chain.stream.robot).remove(0);
        assert!(check_ranges(&open_store_with(chain.build_records(10)).await, &status).is_ok());
        let damaged = open_store_with(vec![chain.build_record(0, 9), chain.build_record(15, 29)]).await;
        assert!(matches!(check_ranges(&damaged, &status), Err(ServiceError::NotHeld)));
    }
}
