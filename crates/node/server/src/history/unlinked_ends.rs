//! Finds the salvaged entries that later entries' receipts must not date.
//!
//! A receipt bounds the time of every earlier entry of its chain, also across a hole. A spool that ends inside a hole
//! can be that of a restored image, whose entries were recorded after those receipts. Only an anchor or a hash link
//! shows otherwise, so the entries without either are saved as unsealed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_api::salvage::UnanchoredEnd;
use cbb_format::{ChainId, ChainRange, RobotId, StreamClass, StreamKey};
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use super::replica_calls::call_replicas;
use crate::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Serialize, Deserialize)]
struct ListRanges(StreamKey);

impl Rpc for ListRanges {
    const METHOD: &'static str = "history.list_ranges";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<Vec<ChainRange>, String>;
}

pub(super) fn register_handler(node: &Arc<Node>) {
    crate::operations::register(node, |node, ListRanges(stream)| async move { Ok(node.store.get_ranges(&stream)) });
}

/// Returns the first of the boots of `end` from which no entry overlaps or links to one of the `saved` ranges,
/// if a saved entry follows.
fn find_unlinked_start(end: &UnanchoredEnd, saved: &[ChainRange]) -> Option<u64> {
    let (earlier, later): (Vec<&ChainRange>, Vec<_>) =
        saved.iter().partition(|range| range.sequences.first <= end.last_sequence);
    let is_linked = later.iter().any(|range| range.previous_hash == end.last_hash);
    let last_saved = earlier.iter().map(|range| range.sequences.last).max();
    let starts = end.first_sequences.iter().copied().filter(|start| Some(*start) > last_saved);
    starts.min().filter(|start| *start <= end.last_sequence && !later.is_empty() && !is_linked)
}

/// Returns, for each chain of `ends` that has such entries, the first sequence to save without its seal.
pub async fn find_unlinked_starts(
    node: &Node,
    robot: RobotId,
    ends: &[UnanchoredEnd],
) -> Result<BTreeMap<ChainId, u64>, String> {
    let (state, mut starts) = (node.control.get_state(), BTreeMap::new());
    let Some(shard) = state.get_robot_shard(robot) else { return Ok(starts) };
    for end in ends {
        let request = ListRanges(StreamKey { robot, chain: end.chain, class: StreamClass::Sealed });
        let replies = call_replicas(node, &[shard], &request, CALL_TIMEOUT).await?;
        let saved = Vec::from_iter(replies.into_values().flatten());
        starts.extend(find_unlinked_start(end, &saved).map(|start| (end.chain, start)));
    }
    Ok(starts)
}

#[cfg(test)]
mod tests {
    use cbb_format::{Hash, SequenceRange};

    use super::*;

    #[test]
    fn selects_only_boots_that_end_in_a_hole_without_a_link() {
        let last_hash = Hash([1; 32]);
        let end =
            UnanchoredEnd { chain: ChainId([0; 32]), first_sequences: vec![12, 22], last_sequence: 29, last_hash };
        let create_range = |first, last, previous_hash| ChainRange {
            sequences: SequenceRange::new(first, last),
            previous_hash,
            last_hash: Hash::ZERO,
        };
        let cases = [
            (11, None, None),
            (11, Some((40, Hash::ZERO)), Some(12)),
            (15, Some((40, Hash::ZERO)), Some(22)),
            (25, Some((40, Hash::ZERO)), None),
            (11, Some((30, Hash::ZERO)), Some(12)),
            (11, Some((30, last_hash)), None),
        ];
        for (last_saved, later, expected) in cases {
            let mut saved = vec![create_range(0, last_saved, Hash::ZERO)];
            saved.extend(later.map(|(first, previous_hash)| create_range(first, 50, previous_hash)));
            assert_eq!(find_unlinked_start(&end, &saved), expected, "{saved:?}");
        }
    }
}
