//! Finds, in a replica's indexes, the entries that a query needs.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_causality::Window;
use cbb_evidence::{Feature, Request, SkippedEntries};
use cbb_format::{
    ChainId, NANOSECONDS_PER_SECOND, SequenceRange, SequenceSet, StreamClass, StreamKey, Summary, SummaryFlags,
    TimeInterval,
};
use cbb_storage::{BlockSummary, SearchInterrupt, Store, StreamIndex, StreamStatus};
use futures::{StreamExt, TryStreamExt};

use crate::lookup::later_chains::{find_later_start, is_later_chain_needed};
use crate::lookup::lookup_interrupt::{LookupInterrupt, StatementRequest};
use crate::lookup::lost_ranges::{find_destroyed_spans, find_missing_predecessors};
use crate::lookup::messages::{IndexLookup, ReadRequest, RobotLookup, RobotReadRequest, StreamLookup, StreamSearch};
use crate::lookup::observer_coverage::is_window_stored;
use crate::lookup::record_search::{MAX_FORK_LINK_ENTRIES, RecordSearch, add_links_to_trunk};
use crate::lookup::scope::LookupScope;
use crate::lookup::window_lookup::{LookupContext, Subject, look_up_window};
use crate::lookup::window_search::{find_proven_range, has_later_delay};
use crate::replica::service::{Service, concatenate_records, get_holding_status};
use crate::rpc::service_error::{ServiceError, skip_unreadable};

/// For a longer window, the size of each stream's part is checked before its blocks are listed.
const MAX_UNCHECKED_WINDOW_NS: i64 = 600 * NANOSECONDS_PER_SECOND;
/// The archive's index pages are awaited for this long, which leaves time to answer before the call's timeout.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(7);
/// A replica that lags by more records costs the index lookup a second round trip.
const RECENT_HEAD_COUNT: usize = 4;
/// A replica whose head is this long after a window expects that the others hold all of the window too.
const SETTLED_MARGIN_NS: i64 = NANOSECONDS_PER_SECOND;
/// A reply has the records that a stream needs up to this estimated size, and up to a total, which saves a call for each.
const MAX_ATTACHED_STREAM_BYTES: u64 = 1 << 20;
const MAX_ATTACHED_BYTES: usize = 4 << 20;
/// About the size of an entry without its payload.
const ENTRY_BYTES: u64 = 100;
/// About the size of a live record, which is the least that a range of entries takes.
const MIN_RECORD_BYTES: u64 = 4 << 10;
const MAX_CONCURRENT_SEAL_READS: usize = 64;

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
    pub(crate) async fn look_up_index(&self, request: IndexLookup) -> Result<Vec<RobotLookup>, ServiceError> {
        let scope = &request.scope;
        let context = Arc::new(LookupContext::new(scope.clone(), self.source_lists.clone()));
        let deadline = tokio::time::Instant::now() + ARCHIVE_TIMEOUT;
        let is_long = scope.window.to.saturating_sub(scope.window.from) > MAX_UNCHECKED_WINDOW_NS;
        let mut reply = Vec::from_iter(request.robots.iter().map(|_| RobotLookup::default()));
        // The ranges are read before the indexes, so every entry that they name is considered.
        let mut subjects = Vec::with_capacity(reply.len());
        for (robot_index, mut robot) in request.robots.into_iter().enumerate() {
            let statuses = self.store.list_streams(robot.robot);
            if let ReadRequest::Requests(requests) = &mut robot.read_request {
                for (chain, request) in requests {
                    if let Request::Targets { sequences, .. } = request {
                        add_links_to_trunk(sequences, statuses.iter().filter(|status| status.key.chain == *chain));
                    }
                }
            }
            let later_starts =
                Vec::from_iter(statuses.iter().map(|status| find_later_start(&robot, status, &statuses)));
            for (status, later_start) in statuses.into_iter().zip(later_starts) {
                if is_long
                    && !matches!(
                        robot.read_request,
                        ReadRequest::UnselectedRobot | ReadRequest::Requests(_) | ReadRequest::Ranges
                    )
                {
                    let entry_count = skip_unreadable(self.count_entries(&status, scope.window).await)?;
                    check_entry_count(entry_count.unwrap_or(0), scope)?;
                }
                let (robot, is_delegated) = (robot.clone(), robot.lookup_node.is_some_and(|node| node != self.node));
                subjects.push(Subject::new(robot_index, robot, is_delegated, status, later_start));
            }
        }
        let mut entry_count = 0;
        while !subjects.is_empty() {
            let shared = Arc::new(subjects);
            let requests = shared.iter().enumerate().map(|(index, subject)| (subject.status.key, index)).collect();
            let (context, arguments) = (context.clone(), shared.clone());
            let look_up = move |index: &StreamIndex<'_>, subject_index: &usize| {
                let subject = &arguments[*subject_index];
                let outcome = look_up_stream(index, &context, subject).or_else(|interrupt| match interrupt {
                    LookupInterrupt::MissingSeal(sequence) => Ok(Outcome::Interrupted(Supplement::Seal(sequence))),
                    LookupInterrupt::MissingPrefix(sequence) => Ok(Outcome::Interrupted(Supplement::Prefix(sequence))),
                    LookupInterrupt::MissingStatements(request) => {
                        Ok(Outcome::Interrupted(Supplement::Statements(request)))
                    }
                    LookupInterrupt::Index(interrupt) => Err(interrupt),
                })?;
                Ok((outcome, is_observer_stored(index, &context.scope, subject)?))
            };
            let outcomes = self.store.search_readable_streams(requests, Some(deadline), look_up).await?;
            let mut repetitions = Vec::new();
            for (subject, ((outcome, is_stored), unreadable)) in shared.iter().zip(outcomes) {
                check_ranges(&self.store, &subject.status)?;
                reply[subject.robot_index].is_window_stored |= is_stored;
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
                    if let RobotReadRequest {
                        read_request: ReadRequest::Window { .. }, lost_ranges, enrolled_at, ..
                    } = &subject.robot
                    {
                        let policy = scope.get_clock_policy(*enrolled_at);
                        let spans =
                            find_destroyed_spans(&self.store, &subject.status, lost_ranges, scope.window, &policy)
                                .await?;
                        search.is_fork_unreadable |= spans.is_none();
                        search.destroyed_extents = spans.unwrap_or_default();
                    }
                    exclude_unreadable(search, &unreadable);
                    search.lacks_loss_declaration |= matches!(subject.robot.read_request, ReadRequest::Window { .. })
                        && unreadable.iter().any(|summary| {
                            cbb_format::loss::is_declared(summary) && summary.received_at >= scope.window.from
                        });
                    entry_count += search.needed.get_count() - search.skippable.sequences.get_count();
                }
                reply[subject.robot_index].streams.push(lookup);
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
            subject.robot.read_request = ReadRequest::Window { accepts_seals: false };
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
            .is_some_and(|summaries| summaries.iter().all(|block| !block.flags.intersects(SummaryFlags::EXPIRED))))
    }

    /// Returns about how many entries lie between the proven bounds of `window`, in constant time.
    async fn count_entries(&self, status: &StreamStatus, window: Window) -> Result<u64, ServiceError> {
        let sequences = find_proven_range(&self.store, status, window).await?;
        let held = status.ranges.iter().filter_map(|range| range.sequences.intersect(&sequences?));
        Ok(held.map(|range| range.get_count()).sum())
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

/// Answers those of `requests` that are for the chain of `status`, if there are any.
fn answer_requests(
    index: &StreamIndex<'_>,
    status: &StreamStatus,
    requests: &[(ChainId, Request)],
    scope: &LookupScope,
) -> Result<Option<StreamSearch>, SearchInterrupt> {
    let (records, mut result) = (RecordSearch::new(index, status), None);
    for (_, request) in requests.iter().filter(|(chain, _)| *chain == status.key.chain) {
        let search = result.get_or_insert_default();
        records.answer_request(request, search)?;
        if let Request::Targets { sequences, .. } = request
            && scope.needs_source_lists
        {
            for range in sequences.intersect(&records.list_held()).get_ranges() {
                let boot = index.find_first_block(*range, |_| true)?.map_or(0, |block| block.first.boot);
                records.add_previous(Feature::SourceList(boot), range.first, search)?;
            }
        }
    }
    Ok(result)
}

fn check_entry_count(entry_count: u64, scope: &LookupScope) -> Result<(), ServiceError> {
    if entry_count > scope.max_entry_count { Err(ServiceError::TooLarge { entry_count }) } else { Ok(()) }
}

/// Returns [`RobotLookup::is_window_stored`], as far as `subject` shows it.
fn is_observer_stored(
    index: &StreamIndex<'_>,
    scope: &LookupScope,
    subject: &Subject,
) -> Result<bool, SearchInterrupt> {
    let Subject { robot, status, .. } = subject;
    Ok(matches!(robot.read_request, ReadRequest::UnselectedRobot)
        && status.key.class == StreamClass::Sealed
        && robot.window_chain.is_none_or(|chain| chain == status.key.chain)
        && is_window_stored(index, status, scope.window, &scope.get_clock_policy(robot.enrolled_at))?)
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
    let found = match &robot.read_request {
        ReadRequest::Requests(requests) => answer_requests(index, status, requests, scope)?.map(Some),
        ReadRequest::Ranges => Some(None),
        _ if subject.is_delegated && is_settled(index, status, scope)? => Some(None),
        _ => look_up_window(index, context, subject)?.map(Some),
    };
    let Some(mut search) = found else {
        return Ok(Outcome::Irrelevant);
    };
    if let Some(search) = search.as_mut().filter(|_| robot.lookup_node.is_some() && !subject.is_delegated)
        && (matches!(robot.read_request, ReadRequest::Requests(_)) || !search.skippable.sequences.is_empty())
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
fn is_settled(index: &StreamIndex<'_>, status: &StreamStatus, scope: &LookupScope) -> Result<bool, SearchInterrupt> {
    let is_past_window = |time: TimeInterval| time.earliest > scope.window.to.saturating_add(SETTLED_MARGIN_NS);
    Ok(status.ranges.len() == 1
        && !status.is_forked
        && ((!scope.types.is_empty() && !has_later_delay(index, scope.window)?)
            || find_head(index, status)?.and_then(|head| head.time_estimate).is_some_and(is_past_window))
        && index.find_last_block(SequenceRange::ALL, cbb_format::loss::is_declared)?.is_none())
}

#[cfg(test)]
mod tests {
    use cbb_format::StreamClass;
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
            let mut sequences = SequenceSet::from_iter([SequenceRange::new(sequence, sequence)]);

            add_links_to_trunk(&mut sequences, statuses.iter());
            assert_eq!(sequences.get_count(), expected_count, "{class:?}");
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
