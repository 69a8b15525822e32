//! Lists the entries that a scan must visit: all that a quorum holds between the proven bounds of its range.

use std::collections::{BTreeMap, BTreeSet};

use cbb_causality::{ClockPolicy, Window};
use cbb_control_state::Robot;
use cbb_format::{ChainId, ChainRange, RobotId, SequenceRange, SequenceSet, StreamKey, loss};
use cbb_storage::{SearchInterrupt, Store, StoreError, StreamIndex, StreamStatus};
use futures::StreamExt;
use serde::{Deserialize, Serialize};

use super::messages::ScanTask;
use crate::lookup::revoked_keys::Revocations;
use crate::lookup::window_search::{find_proven_range, list_summaries, locate_window};
use crate::replica::service::Service;
use crate::rpc::shard_request::QuorumRead;

pub(super) const MAX_CONCURRENT_STREAMS: usize = 12;

/// What a replica needs of a robot's registry entry.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ScannedRobot {
    pub(super) id: RobotId,
    pub(super) enrolled_at: i64,
    pub(super) revocations: Revocations,
    chains: Vec<ChainId>,
}

impl ScannedRobot {
    pub(super) fn new(robot: &Robot) -> Self {
        let chains = robot.chains.iter().map(|chain| chain.id).collect();
        Self { id: robot.id, enrolled_at: robot.enrolled_at, revocations: Revocations::new(robot), chains }
    }

    /// Returns the robot's streams in `store`. The store can also have another robot's chain under this robot's id:
    /// two histories can assign one id twice, and a genesis entry can overrule a claim.
    pub(super) fn list_streams(&self, store: &Store) -> Vec<StreamStatus> {
        store.list_streams(self.id).into_iter().filter(|status| self.chains.contains(&status.key.chain)).collect()
    }
}

/// Asks for the [`StreamRanges`] of each stream of some robots.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListScanRanges {
    pub(super) window: Window,
    pub(super) clock_error_bound_ns: i64,
    pub(super) robots: Vec<ScannedRobot>,
}

/// One replica's view of one stream.
#[derive(Serialize, Deserialize)]
pub(crate) struct StreamRanges {
    pub(super) stream: StreamKey,
    ranges: Vec<ChainRange>,
    /// Contains every entry whose event can be in the window.
    sequences: Option<SequenceRange>,
    /// The records after the window that declare a loss which reaches back to its end, and so can have a late event of it.
    /// For example, an event that was recorded at 12:00:10 with an age of 8 s belongs to a window that ends at 12:00:03.
    late_records: SequenceSet,
}

impl QuorumRead for ListScanRanges {
    const METHOD: &'static str = "query.list_scan_ranges";
    type Reply = Vec<StreamRanges>;

    fn list_robots(&self) -> Vec<RobotId> {
        self.robots.iter().map(|robot| robot.id).collect()
    }
}

impl Service {
    pub(crate) async fn list_scan_ranges(&self, request: ListScanRanges) -> Vec<StreamRanges> {
        let mut searches = Vec::new();
        for robot in &request.robots {
            let (window, policy) = (request.window, ClockPolicy::new(request.clock_error_bound_ns, robot.enrolled_at));
            searches.extend(robot.list_streams(&self.store).into_iter().map(|status| async move {
                // Without a readable index, any entry can be in the window.
                let found = find_sequences(&self.store, &status, window, policy).await;
                let (sequences, late_records) = found.unwrap_or((Some(SequenceRange::ALL), SequenceSet::default()));
                StreamRanges { stream: status.key, ranges: status.ranges, sequences, late_records }
            }));
        }
        futures::stream::iter(searches).buffered(MAX_CONCURRENT_STREAMS).collect().await
    }
}

/// Returns [`StreamRanges::sequences`] and [`StreamRanges::late_records`].
async fn find_sequences(
    store: &Store,
    status: &StreamStatus,
    window: Window,
    policy: ClockPolicy,
) -> Result<(Option<SequenceRange>, SequenceSet), StoreError> {
    let Some(range) = find_proven_range(store, status, window).await? else { return Ok(Default::default()) };
    let late_records = store.search_stream(&status.key, move |index| find_late_records(index, window, &policy)).await?;
    let last_late_sequence = late_records.get_ranges().last().map_or(0, |records| records.last);
    Ok((Some(SequenceRange::new(range.first, range.last.max(last_late_sequence))), late_records))
}

fn find_late_records(
    index: &StreamIndex<'_>,
    window: Window,
    policy: &ClockPolicy,
) -> Result<SequenceSet, SearchInterrupt> {
    if index.find_last_block(SequenceRange::ALL, loss::is_declared)?.is_none() {
        return Ok(SequenceSet::default());
    }
    let (blocks, narrowed) = locate_window(index, Window { from: window.to, ..window }, policy)?;
    let run = &list_summaries(&blocks)[narrowed.bracketed];
    let Some((first, last)) = run.first().zip(run.last()) else { return Ok(SequenceSet::default()) };
    Ok(index.find_losses(first.range.sequences.first, last.last, window.to)?.into_iter().collect())
}

/// Returns tasks that have each entry of `views` once. Every range of a view contains a task wholly or not at all.
pub(super) fn create_tasks(views: Vec<StreamRanges>) -> Vec<ScanTask> {
    let (mut streams, mut tasks) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    views.into_iter().for_each(|view| streams.entry(view.stream).or_default().push(view));
    for (stream, views) in streams {
        let needed = SequenceSet::from_iter(
            views
                .iter()
                .flat_map(|view| view.ranges.iter().filter_map(|range| range.sequences.intersect(&view.sequences?))),
        );
        let late_records =
            SequenceSet::from_iter(views.iter().flat_map(|view| view.late_records.get_ranges()).copied());
        let ranges = BTreeSet::from_iter(views.iter().flat_map(|view| &view.ranges));
        let all_sequences = ranges.iter().map(|range| &range.sequences).chain(needed.get_ranges());
        let starts = Vec::from_iter(BTreeSet::from_iter(all_sequences.flat_map(|range| [range.first, range.last + 1])));
        for pair in starts.windows(2).filter(|pair| needed.contains(pair[0])) {
            let holding = ranges.iter().filter(|range| range.sequences.contains(pair[0]));
            let heads = holding.map(|range| (range.sequences.last, range.last_hash)).collect();
            let sequences = SequenceRange::new(pair[0], pair[1] - 1);
            let mut earlier_sequences = SequenceSet::from_iter(ranges.iter().map(|range| range.sequences));
            earlier_sequences.remove(SequenceRange { first: sequences.first, ..SequenceRange::ALL });
            tasks.push(ScanTask {
                stream,
                sequences,
                heads,
                earlier_sequences,
                late_records: late_records.clone(),
                has_unlocated_event: false,
            });
        }
    }
    tasks
}

#[cfg(test)]
mod tests {
    use cbb_storage::testing::TestChain;

    use super::*;

    #[test]
    fn tasks_have_each_needed_entry_once_and_the_heads_of_its_ranges() {
        let chain = TestChain::generate(1, 100);
        let create_view = |ranges: &[(u64, u64)], first| StreamRanges {
            stream: chain.stream,
            ranges: ranges.iter().map(|&(first, last)| chain.get_range(first, last)).collect(),
            sequences: Some(SequenceRange::new(first, 90)),
            late_records: SequenceSet::default(),
        };
        let tasks = create_tasks(vec![create_view(&[(0, 39), (80, 99)], 10), create_view(&[(30, 59)], 0)]);
        let describe_task = |task: &ScanTask| {
            (task.sequences.first, task.sequences.last, Vec::from_iter(task.heads.iter().map(|head| head.0)))
        };
        let expected = [(10, 29, vec![39]), (30, 39, vec![39, 59]), (40, 59, vec![59]), (80, 90, vec![99])];
        assert_eq!(Vec::from_iter(tasks.iter().map(describe_task)), expected);
        assert_eq!(tasks[3].earlier_sequences.get_ranges(), [SequenceRange::new(0, 59)]);
    }
}
