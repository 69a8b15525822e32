//! Recognizes a salvaged spool that ends inside a hole, and that probably is not on the branch after that hole.
//!
//! The store would join both into one chain, whose later receipts then give the spool's entries false bounds.

use std::sync::Arc;
use std::time::Duration;

use cbb_api::salvage::SpoolEnd;
use cbb_format::{ClockReading, RobotId, SequenceRange, StreamClass, StreamKey};
use cbb_protocol::{Rpc, TrafficClass};
use cbb_storage::{Store, StoreError, can_precede};
use serde::{Deserialize, Serialize};

use super::replica_calls::call_replicas;
use crate::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(15);

/// Asks for the [`Hole`] that contains the sequence.
#[derive(Serialize, Deserialize)]
struct FindHole(StreamKey, u64);

impl Rpc for FindHole {
    const METHOD: &'static str = "history.find_hole";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<Option<Hole>, String>;
}

/// The sequence and the clocks of the held entry on each side.
type Hole = [Option<(u64, ClockReading)>; 2];

/// Returns `None` if `store` holds `sequence`, or already keeps the branches of `stream` apart.
async fn find_hole(store: &Store, stream: StreamKey, sequence: u64) -> Result<Option<Hole>, StoreError> {
    let Some(status) = store.list_streams(stream.robot).into_iter().find(|status| status.key == stream) else {
        return Ok(Some(Hole::default()));
    };
    let mut ranges = status.ranges.iter().map(|range| range.sequences);
    if status.is_forked || ranges.clone().any(|range| range.contains(sequence)) {
        return Ok(None);
    }
    // An ordinary spool continues the head, and must not need the archive's index.
    if ranges.all(|range| range.last < sequence) {
        return Ok(Some(Hole::default()));
    }
    // An earlier salvage of the same spool has left a single sealed entry inside the hole.
    let earlier = status.ranges.iter().map(|it| it.sequences).rfind(|it| it.last < sequence && it.get_count() > 1);
    let before =
        store.find_last_block(&stream, SequenceRange::new(0, earlier.map_or(0, |it| it.last)), |_| true).await?;
    let after =
        store.find_first_block(&stream, SequenceRange::new(sequence, SequenceRange::ALL.last), |_| true).await?;
    Ok(Some([
        before.map(|it| (it.range.sequences.last, it.last)),
        after.map(|it| (it.range.sequences.first, it.first)),
    ]))
}

pub(super) fn register_handler(node: &Arc<Node>) {
    crate::operations::register(node, |node, FindHole(stream, sequence)| async move {
        find_hole(&node.store, stream, sequence).await.map_err(|error| error.to_string())
    });
}

/// Returns whether only the wall clock contradicts that an entry with the clocks `end` lies between `before` and `after`.
/// That proves no fork. The other clocks do, and the store then reports it.
fn is_diverged(before: Option<ClockReading>, end: ClockReading, after: ClockReading) -> bool {
    let wall_times = before.map_or(i64::MIN, |it| it.wall_time)..=after.wall_time;
    can_precede(&end, &after) && !wall_times.contains(&end.wall_time)
}

/// Returns the first sequence of the hole that contains `end`, if its spool has diverged from the entries after that hole.
/// It fails unless a majority of the replicas of `robot` answers.
pub async fn find_diverged_sequence(node: &Node, robot: RobotId, end: SpoolEnd) -> Result<Option<u64>, String> {
    let state = node.control.get_state();
    let Some(shard) = state.get_robot_shard(robot) else { return Ok(None) };
    let stream = StreamKey { robot, chain: end.chain, class: StreamClass::Sealed };
    let replies =
        call_replicas(node, &[shard], &FindHole(stream, end.sequence.saturating_add(1)), CALL_TIMEOUT).await?;
    let holes: Vec<Hole> = replies.into_values().collect::<Option<_>>().unwrap_or_default();
    let before = holes.iter().filter_map(|hole| hole[0]).max_by_key(|(sequence, _)| *sequence);
    let after = holes.iter().filter_map(|hole| hole[1]).min_by_key(|(sequence, _)| *sequence);
    let is_diverged = after.is_some_and(|(_, after)| is_diverged(before.map(|(_, clocks)| clocks), end.clocks, after));
    Ok(is_diverged.then(|| before.map_or(0, |(sequence, _)| sequence + 1)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_diverged_at(boot: u32, wall_time: i64) -> bool {
        let create_reading = |boot, wall_time| ClockReading { boot, monotonic_time: 0, wall_time, hlc: boot.into() };
        is_diverged(Some(create_reading(1, 100)), create_reading(boot, wall_time), create_reading(3, 200))
    }

    #[test]
    fn spool_has_diverged_if_only_its_wall_clock_is_outside_the_hole() {
        assert_eq!([0, 150, 300].map(|wall_time| is_diverged_at(2, wall_time)), [true, false, true]);
        assert!(!is_diverged_at(4, 300), "the store reports this fork");
    }

    #[test]
    #[should_panic(expected = "the restored image is taken for the backlog")]
    fn known_issue_wall_clock_that_resumes_from_an_image_hides_the_divergence() {
        assert!(is_diverged_at(2, 101), "the restored image is taken for the backlog");
    }
}
