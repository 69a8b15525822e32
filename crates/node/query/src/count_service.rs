//! A replica's side of a count: counts the matches among the entries that the coordinator assigns to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cbb_causality::{ClockPolicy, Window};
use cbb_format::{SequenceRange, SequenceSet, StreamKey};
use cbb_platform::WorkClass;
use cbb_protocol::{Rpc, TrafficClass};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::count::{CountField, Counter, MAX_ROW_COUNT, Tally};
use crate::filter::EventFilter;
use crate::scan::{MAX_CONCURRENT_STREAMS, SCAN_DURATION, StreamFilter};
use crate::service::{Service, ServiceError};

/// A replica replies once its tallies have this many rows.
const MAX_REPLY_ROW_COUNT: usize = MAX_ROW_COUNT / 10;

/// Some entries of one stream.
#[derive(Serialize, Deserialize)]
pub(crate) struct CountedStream {
    pub(crate) stream: StreamKey,
    pub(crate) enrolled_at: i64,
    pub(crate) sequences: SequenceSet,
}

/// Asks for the tally of each stream, and for the sequences that it does not include yet.
#[derive(Serialize, Deserialize)]
pub(crate) struct CountMatches {
    pub(crate) window: Window,
    pub(crate) clock_error_bound_ns: i64,
    pub(crate) filter: EventFilter,
    pub(crate) fields: Vec<CountField>,
    pub(crate) time_zone: String,
    pub(crate) streams: Vec<CountedStream>,
}

impl Rpc for CountMatches {
    const METHOD: &'static str = "query.count_matches";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<Vec<(Tally, SequenceSet)>, String>;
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
    pub(crate) async fn count_matches(&self, request: CountMatches) -> Result<Vec<(Tally, SequenceSet)>, ServiceError> {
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
        &CountedStream { stream, enrolled_at, ref sequences }: &CountedStream,
    ) -> Result<(Tally, SequenceSet), ServiceError> {
        // Entries that the replica has lost since it reported them must not count as having no match.
        let get_status = || {
            let status = self.store.list_streams(stream.robot).into_iter().find(|status| status.key == stream);
            let holds_all = |held: SequenceSet| sequences.subtract(&held).is_empty();
            let status = status.filter(|status| holds_all(status.ranges.iter().map(|it| it.sequences).collect()));
            status.ok_or(ServiceError::NotHeld)
        };
        let (window, policy) =
            (context.request.window, ClockPolicy::new(context.request.clock_error_bound_ns, enrolled_at));
        let filter =
            StreamFilter { stream, is_forked: get_status()?.is_forked, filter: context.filter.clone(), window, policy };
        let (mut tally, mut remainder) = (Tally::default(), sequences.clone());
        while let Some(&range) = remainder.get_ranges().first()
            && Instant::now() < context.deadline
            && context.row_count.load(Ordering::Relaxed) < MAX_REPLY_ROW_COUNT
        {
            let (blocks, rest) = self.read_next_blocks(vec![(filter.clone(), range)], window, false).await?.remove(0);
            let scanned = SequenceRange::new(range.first, rest.map_or(range.last, |rest| rest.first - 1));
            remainder.remove(scanned);
            let (counter, row_count) = (context.counter.clone(), tally.get_row_count());
            let count = move || {
                // Records can overlap each other, and extend past the block.
                let mut next_sequence = scanned.first;
                for candidates in blocks {
                    candidates.visit_matches(|entry, interval| {
                        if (next_sequence..=scanned.last).contains(&entry.header.sequence) {
                            next_sequence = entry.header.sequence + 1;
                            counter.add_event(&mut tally, entry.event_type, entry.zone, interval);
                        }
                    })?;
                }
                Ok::<_, ServiceError>(tally)
            };
            tally = self.platform.run_blocking(WorkClass::Query, count).await?;
            context.row_count.fetch_add(tally.get_row_count() - row_count, Ordering::Relaxed);
        }
        get_status()?;
        Ok((tally, remainder))
    }
}
