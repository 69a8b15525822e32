//! A replica's side of a count: counts the matches among the entries that the coordinator assigns to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cbb_causality::{ClockPolicy, EventDelay, Interval, Window};
use cbb_format::{EntryDelay, Name, SequenceRange, SequenceSet, StreamClass, StreamKey};
use cbb_platform::WorkClass;
use cbb_protocol::{Rpc, TrafficClass};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::count::{CountField, Counter, MAX_ROW_COUNT, Tally};
use crate::field_tally::FieldTally;
use crate::filter::EventFilter;
use crate::late_records::find_late_records;
use crate::scan::{Candidates, MAX_CONCURRENT_STREAMS, Progress, SCAN_DURATION, StreamFilter};
use crate::scan_expiry::ScanExpiry;
use crate::service::{Service, ServiceError, get_holding_status};

/// A replica replies once its tallies have this many rows.
const MAX_REPLY_ROW_COUNT: usize = MAX_ROW_COUNT / 10;

/// Some entries of one stream.
#[derive(Serialize, Deserialize)]
pub(crate) struct CountedStream {
    pub(crate) stream: StreamKey,
    pub(crate) enrolled_at: i64,
    pub(crate) sequences: SequenceSet,
    /// Whether any replica holds several branches of it.
    pub(crate) is_forked: bool,
}

/// A replica's result for a [`CountedStream`].
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StreamCount {
    pub(crate) tally: Tally,
    pub(crate) field_tally: FieldTally,
    /// From the first to the last entry of the tally.
    pub(crate) tallied: Option<SequenceRange>,
    /// The matches that only the coordinator's evaluation can count: their time may be outside the window,
    /// or their sequence number does not identify them.
    pub(crate) deferred: SequenceSet,
    pub(crate) unreadable: SequenceSet,
    pub(crate) expiry: ScanExpiry,
    /// The sequences that a further request must count.
    pub(crate) remainder: SequenceSet,
}

impl StreamCount {
    fn add_block(&mut self, candidates: Candidates, counter: &Counter, is_unique: bool) -> Result<(), ServiceError> {
        let mut matches = Vec::new();
        let expiry = candidates.visit_matches(&mut self.field_tally, |entry, interval| {
            // Only an evaluation shows how far a late event reaches back.
            let delay = entry.header.flags.delay;
            let interval = interval.add_delay(EventDelay { is_bounded: delay != EntryDelay::MAX, ..delay.into() });
            matches.push((entry.header.sequence, Name::from(entry.event_type), Name::from(entry.zone), interval));
        })?;
        self.expiry = self.expiry.max(expiry);
        // Records can overlap each other.
        matches.sort_by_key(|(sequence, ..)| *sequence);
        matches.dedup_by_key(|(sequence, ..)| *sequence);
        let is_deferred = |&(.., interval): &(u64, Name, Name, Interval)| !(is_unique && counter.is_certain(interval));
        if let Some((first, last)) = matches.iter().position(is_deferred).zip(matches.iter().rposition(is_deferred)) {
            self.deferred.insert(SequenceRange::new(matches[first].0, matches[last].0));
            matches.drain(first..=last);
        }
        for (sequence, event_type, zone, interval) in matches {
            self.tallied = Some(SequenceRange::new(self.tallied.map_or(sequence, |range| range.first), sequence));
            counter.add_event(&mut self.tally, &event_type, &zone, interval);
        }
        Ok(())
    }
}

/// Asks for the [`StreamCount`] of each stream.
#[derive(Serialize, Deserialize)]
pub(crate) struct CountMatches {
    pub(crate) window: Window,
    pub(crate) clock_error_bound_ns: i64,
    pub(crate) filter: EventFilter,
    pub(crate) fields: Vec<CountField>,
    pub(crate) time_zone: String,
    pub(crate) streams: Vec<CountedStream>,
    /// As [`crate::scan::Scan::expiry_set`].
    pub(crate) expiry_set: cbb_expiry::ExpirySet,
}

impl Rpc for CountMatches {
    const METHOD: &'static str = "query.count_matches";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<Vec<StreamCount>, String>;
}

/// What the counts of all streams of one request share.
struct CountContext<'a> {
    request: &'a CountMatches,
    filter: Arc<EventFilter>,
    counter: Counter,
    deadline: Instant,
    row_count: AtomicUsize,
}

impl Service {
    pub(crate) async fn count_matches(&self, request: CountMatches) -> Result<Vec<StreamCount>, ServiceError> {
        let context = CountContext {
            request: &request,
            filter: Arc::new(request.filter.clone()),
            counter: Counter::new(&request.fields, &request.time_zone, request.window),
            deadline: Instant::now() + SCAN_DURATION,
            row_count: AtomicUsize::new(0),
        };
        let counts = Vec::from_iter(request.streams.iter().map(|stream| self.count_stream(&context, stream)));
        futures::stream::iter(counts).buffered(MAX_CONCURRENT_STREAMS).try_collect().await
    }

    async fn count_stream(
        &self,
        context: &CountContext<'_>,
        &CountedStream { stream, enrolled_at, ref sequences, is_forked }: &CountedStream,
    ) -> Result<StreamCount, ServiceError> {
        // Entries that the replica has lost since it reported them must not count as having no match.
        let get_status = || get_holding_status(&self.store, &stream, sequences);
        let (window, policy) =
            (context.request.window, ClockPolicy::new(context.request.clock_error_bound_ns, enrolled_at));
        let is_forked = get_status()?.is_forked || is_forked;
        let (filter, expiry_set) = (context.filter.clone(), context.request.expiry_set.clone());
        let late_records = find_late_records(&self.store, &stream, window, policy).await?;
        let filter = StreamFilter { stream, is_forked, filter, window, policy, expiry_set, late_records };
        let is_unique = !is_forked && stream.class == StreamClass::Sealed;
        let mut count = StreamCount { remainder: sequences.clone(), ..StreamCount::default() };
        while let Some(&range) = count.remainder.get_ranges().first()
            && Instant::now() < context.deadline
            && context.row_count.load(Ordering::Relaxed) < MAX_REPLY_ROW_COUNT
        {
            let Progress { blocks, rest, unreadable, expiry, .. } =
                self.read_next_blocks(vec![(filter.clone(), range)], window, false).await.remove(0);
            count.remainder.remove(SequenceRange::new(range.first, rest.map_or(range.last, |rest| rest.first - 1)));
            count.expiry = count.expiry.max(expiry);
            unreadable.into_iter().for_each(|range| count.unreadable.insert(range));
            let (counter, row_count) = (context.counter.clone(), count.tally.get_row_count());
            let add_blocks = move || {
                blocks.into_iter().try_for_each(|block| count.add_block(block, &counter, is_unique)).map(|()| count)
            };
            count = self.platform.run_blocking(WorkClass::Query, add_blocks).await?;
            context.row_count.fetch_add(count.tally.get_row_count() - row_count, Ordering::Relaxed);
        }
        get_status()?;
        Ok(count)
    }
}
