//! Reads again the entries whose schema can have been backlog. A robot uploads its live events first.

use cbb_api::stream::{GapReason, StreamGap};
use cbb_control_state::ControlState;
use cbb_format::{SequenceRange, SequenceSet};

use super::cursor::SchemaWait;
use super::delivery::LeafMatches;
use super::leaf_scan::{LeafRange, ScanLeaves};
use super::shard_reader::{ShardOutput, ShardReader, describe_missing_entries};

/// One retry reads about this much. Most retries find that the schema is still missing.
const RETRY_BYTES: u64 = 256 << 10;

impl SchemaWait {
    /// Returns the gap for a wait that the cursor gives up.
    pub(super) fn describe_gap(&self, state: &ControlState) -> Option<StreamGap> {
        let (robot, sequences) = (state.robots.get(self.stream.robot)?, SequenceSet::from_iter([self.sequences]));
        Some(describe_missing_entries(GapReason::Undecodable, robot, self.stream, &sequences))
    }
}

impl ShardReader<'_> {
    /// Reads the entries of `wait` up to the first one that must wait further.
    pub(super) async fn retry_schema_wait(&self, wait: SchemaWait) -> ShardOutput {
        self.read_awaiting_entries(wait)
            .await
            .unwrap_or(ShardOutput { schema_waits: vec![wait], ..ShardOutput::default() })
    }

    /// Returns `None` if no entry of the wait can be decided now.
    async fn read_awaiting_entries(&self, SchemaWait { stream, sequences }: SchemaWait) -> Option<ShardOutput> {
        let (session, mut output) = (self.session, ShardOutput::default());
        let Some(robot) = session.state.robots.get(stream.robot).filter(|robot| self.selection.contains_robot(robot))
        else {
            return Some(output);
        };
        let shard = session.state.shards.get(robot.shard).filter(|shard| !session.lacks_quorum(shard.id))?;
        let request = ScanLeaves {
            leaves: vec![LeafRange { stream, sequences, last_entry: None }],
            filter: self.selection.events.clone(),
            min_receipt_ns: self.min_receipt_ns,
            max_bytes: RETRY_BYTES,
            omits_json: true,
        };
        // A range that the quorum lacks is backlog, which gets its own leaf.
        let mut scan = session
            .shards
            .scan_leaves(shard, request)
            .await
            .pop()
            .filter(|scan| scan.is_complete || scan.is_confirmed)?;
        let next_sequence = scan.awaiting_schema.map(|range| range.first).into_iter().chain(scan.next_sequence).min();
        let last = next_sequence.map_or(Some(sequences.last), |next| next.checked_sub(1))?;
        let decided =
            SequenceSet::from_iter([(last >= sequences.first).then(|| SequenceRange::new(sequences.first, last))?]);
        scan.matches.retain(|found| found.sequence <= last);
        if !scan.matches.is_empty() && !self.budget.try_reserve(scan.byte_count) {
            return Some(ShardOutput {
                schema_waits: vec![SchemaWait { stream, sequences }],
                has_more: true,
                ..output
            });
        }
        let (matches, segment_bytes) = (scan.matches, scan.segment_bytes);
        let matches = LeafMatches { robot: robot.clone(), chain: stream.chain, matches, segment_bytes };
        let delivery = session.load_deliveries(self.selection, self.load_pool, [(0, matches)]).await.remove(&0)?;
        for (reason, missing) in [
            (GapReason::Absent, SequenceSet::from_iter((scan.held_count == 0).then_some(sequences))),
            (
                GapReason::Expired,
                scan.expired.get_ranges().iter().chain(delivery.expired.get_ranges()).copied().collect(),
            ),
            (GapReason::Undecodable, SequenceSet::from_iter(scan.undecodable)),
        ] {
            let missing = missing.intersect(&decided);
            output
                .gaps
                .extend((!missing.is_empty()).then(|| describe_missing_entries(reason, robot, stream, &missing)));
        }
        output
            .schema_waits
            .extend(next_sequence.map(|first| SchemaWait { stream, sequences: SequenceRange { first, ..sequences } }));
        Some(ShardOutput { events: delivery.events, has_more: next_sequence.is_some(), ..output })
    }
}
