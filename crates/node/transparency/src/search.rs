//! Searches the log's skip lists with few consecutive reads, since old records are in the archive.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_control_state::{AttestationKind, History, RecordLink};
use cbb_format::{ChainId, ShardId, SiteId, StreamClass};
use futures::future::join_all;

use crate::LogError;
use crate::cosignatures::AttestedCheckpoint;
use crate::error::skip_lost;
use crate::log_service::LogService;
use crate::record_format::Record;
use crate::sequencer::Round;
use crate::shard_tree::ShardTree;

/// Finds the records at which a count increases that never decreases along a history.
struct IncreaseSearch {
    /// The time near which the increases are expected. It only affects the number of reads.
    expected_time_ns: i64,
    /// The links that are known and not yet read, by number.
    unread_links: BTreeMap<u64, RecordLink>,
    /// The count and the time of each record that was read, or nothing if it is lost.
    results: BTreeMap<u64, Option<(u128, i64)>>,
}

impl IncreaseSearch {
    fn new(history: &History, expected_time_ns: i64) -> Self {
        let unread_links = history.get_links().iter().map(|link| (link.number, *link)).collect();
        Self { expected_time_ns, unread_links, results: [(0, Some((0, i64::MIN)))].into() }
    }

    /// Returns the link to read between the numbers `older` and `newer`. Before the expected time,
    /// the distance at most doubles with each read, so a recent window needs no old record.
    fn choose_link(&self, older: u64, newer: u64, newer_time_ns: i64) -> Option<RecordLink> {
        let distance_ns = self.expected_time_ns.saturating_sub(newer_time_ns).max(0);
        let earliest_ns = self.expected_time_ns.saturating_sub(distance_ns.saturating_mul(2));
        let mut links = self.unread_links.range(older..newer).map(|(_, link)| *link);
        links.clone().find(|link| link.time_ns >= earliest_ns).or(links.next_back())
    }

    /// Returns the numbers of each two adjacent read records whose counts differ, and the newer one's time.
    fn iter_increases(&self) -> impl Iterator<Item = (u64, u64, i64)> {
        let results = self.results.iter().filter_map(|(number, result)| Some((*number, (*result)?)));
        results.clone().zip(results.skip(1)).filter_map(|((older, (older_count, _)), (newer, (count, time_ns)))| {
            (count > older_count).then_some((older, newer, time_ns))
        })
    }

    /// Returns the links to read next, which are independent of each other.
    fn list_next_links(&self) -> Vec<RecordLink> {
        let newest_read = self.results.iter().rfind(|(_, result)| result.is_some()).map_or(0, |(number, _)| *number);
        let head = self.unread_links.range(newest_read..).next_back().map(|(_, link)| *link);
        let links = self.iter_increases().filter_map(|(older, newer, time_ns)| self.choose_link(older, newer, time_ns));
        links.chain(head).collect()
    }

    /// Adds the count of the record at `link` and the history before it, unless it is lost.
    fn add_result(&mut self, link: RecordLink, result: Option<(u128, &History)>) {
        self.unread_links.remove(&link.number);
        self.results.insert(link.number, result.map(|(count, _)| (count, link.time_ns)));
        let links = result.iter().flat_map(|(_, history)| history.get_links());
        let unread_links = links.filter(|link| !self.results.contains_key(&link.number));
        self.unread_links.extend(unread_links.map(|link| (link.number, *link)));
    }
}

/// The result of [`LogService::find_count_increases`].
pub(crate) struct CountIncreases {
    pub trees: Vec<(RecordLink, Arc<Record<ShardTree>>)>,
    /// The trees that could not be read, but may return. The count can also increase at or before them.
    pub failures: Vec<(RecordLink, LogError)>,
}

impl LogService {
    /// Returns the trees of `history` at which `count_entries` increases, oldest first.
    pub async fn find_count_increases(
        &self,
        history: &History,
        expected_time_ns: i64,
        count_entries: impl Fn(&ShardTree) -> u128,
    ) -> CountIncreases {
        let (mut search, mut trees) = (IncreaseSearch::new(history, expected_time_ns), BTreeMap::new());
        let mut failures = Vec::<(RecordLink, _)>::new();
        loop {
            let mut links = search.list_next_links();
            links.retain(|link| failures.iter().all(|(failed, _)| failed.number < link.number));
            if links.is_empty() {
                let trees = search.iter_increases().filter_map(|(_, number, _)| trees.remove(&number)).collect();
                return CountIncreases { trees, failures };
            }
            let results = join_all(links.iter().map(|link| self.read_record::<ShardTree>(link.address))).await;
            for (link, result) in links.into_iter().zip(results) {
                let tree = skip_lost(result).unwrap_or_else(|error| {
                    failures.push((link, error));
                    None
                });
                search.add_result(link, tree.as_ref().map(|tree| (count_entries(tree), &tree.history)));
                trees.extend(tree.map(|tree| (link.number, (link, tree))));
            }
        }
    }

    /// Returns the last sealed entry of each chain that `shard` had logged in its first tree from `time_ns` on.
    pub async fn list_logged_heads(&self, shard: ShardId, time_ns: i64) -> Result<BTreeMap<ChainId, u64>, LogError> {
        let history = self.control.get_state().transparency.get_trees(shard);
        let tree = self.find_first_record::<ShardTree>(&history, |link| link.time_ns >= time_ns).await?;
        let rows =
            tree.iter().flat_map(|(_, tree)| &tree.streams).filter(|row| row.stream.class == StreamClass::Sealed);
        Ok(rows.filter_map(|row| Some((row.stream.chain, row.logged.0.first()?.get_ranges().last()?.last))).collect())
    }

    /// Caches the records that lead to `time_ns` in each skip list that a proof for `site` searches.
    /// The proof itself reports any error.
    pub async fn prefetch_records(&self, site: SiteId, time_ns: i64) {
        let state = self.control.get_state();
        let (log, is_later) = (&state.transparency, move |link: &RecordLink| link.time_ns >= time_ns);
        let shards = state.shards.iter_site(site).filter(|shard| shard.replicas.contains(&self.mesh.get_node_id()));
        let histories: Vec<_> = shards.map(|shard| log.get_trees(shard.id)).collect();
        let trees = histories.iter().map(|history| self.find_first_record::<ShardTree>(history, is_later));
        let attestations = [AttestationKind::Cosignatures, AttestationKind::Timestamp]
            .map(|kind| self.find_first_record::<AttestedCheckpoint>(log.get_attestations(kind), is_later));
        let _ = tokio::join!(
            join_all(trees),
            join_all(attestations),
            self.find_first_record::<Round>(&log.rounds, is_later)
        );
    }
}

#[cfg(test)]
mod tests {
    use cbb_control_state::RecordAddress;

    use super::*;

    /// 13 months of one tree every 2 s.
    const TREE_COUNT: u64 = 17_107_200;

    /// Searches a history in which the time of each record is its number. Returns the increases,
    /// the consecutive steps and the oldest record that was read.
    fn run_search(increases: &[u64], expected_time_ns: i64, lost: u64) -> (Vec<u64>, usize, u64) {
        let build_history = |last: u64| -> History {
            let address = RecordAddress { shard: Default::default(), chain: Default::default(), sequence: 0 };
            let numbers = (0..64).rev().filter(|bit| last >> bit & 1 == 1).map(|bit| last >> bit << bit);
            let links = numbers.map(|number| RecordLink { number, address, log_position: 0, time_ns: number as i64 });
            postcard::from_bytes(&postcard::to_stdvec(&Vec::from_iter(links)).unwrap()).unwrap()
        };
        let (mut search, mut step_count) = (IncreaseSearch::new(&build_history(TREE_COUNT), expected_time_ns), 0);
        while let links @ [_, ..] = &search.list_next_links()[..] {
            step_count += 1;
            for link in links {
                let count = increases.partition_point(|number| *number <= link.number) as u128;
                search.add_result(*link, (link.number != lost).then_some((count, &build_history(link.number - 1))));
            }
        }
        let found = search.iter_increases().map(|(_, number, _)| number).collect();
        (found, step_count, *search.results.keys().nth(1).unwrap())
    }

    #[test]
    fn finds_a_window_of_any_age_in_few_steps_without_reading_much_older_records() {
        for last in (100..TREE_COUNT).step_by(99_991) {
            let expected = Vec::from_iter(last - 15..=last);
            let (found, step_count, oldest_read) = run_search(&expected, last as i64 - 1, 0);
            assert_eq!(found, expected);
            assert!(step_count <= 36 && oldest_read >= last - 32, "last={last}: {step_count}, {oldest_read}");
        }
    }

    #[test]
    fn finds_increases_far_from_the_expected_time_and_behind_a_lost_head() {
        let expected = [1, 2, 4097, 5_000_001, 17_000_003];
        for expected_time_ns in [i64::MIN, 0, 9_000_000, i64::MAX] {
            assert_eq!(run_search(&expected, expected_time_ns, TREE_COUNT).0, expected);
        }
    }
}
