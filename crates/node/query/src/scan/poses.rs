//! Reads the poses that locate the entries of a step which have none of their own.

use cbb_causality::Window;
use cbb_control_state::Robot;
use cbb_evidence::Feature;
use cbb_format::{DecodedSegment, Segment, SequenceSet, StreamClass, StreamKey, Summary};
use cbb_platform::WorkClass;
use cbb_storage::{SearchInterrupt, StreamIndex};

use super::candidates::find_neighbour;
use super::messages::ScanStep;
use crate::lookup::record_search::{has_left, is_stored};
use crate::matching::pose_tracks::{PoseTracks, TrackPoint};
use crate::replica::service::Service;
use crate::rpc::service_error::ServiceError;

/// Returns the time from the last move of `robot` before the periods of `step` to the first one after them.
/// Other poses have the coordinates of another site.
fn find_stay(step: &ScanStep, robot: &Robot) -> Window {
    let mut moves = robot.site_history.iter().skip(1).map(|interval| interval.since);
    let periods = || step.periods.iter().map(|(_, period)| period);
    Window {
        from: moves.clone().rfind(|time| periods().all(|period| *time <= period.from)).unwrap_or(i64::MIN),
        to: moves.find(|time| periods().all(|period| *time >= period.to)).unwrap_or(i64::MAX),
    }
}

/// Returns entries that include the poses of `sequences`, and the nearest pose on each side of each of its ranges.
fn find_pose_entries(
    index: &StreamIndex<'_>,
    sequences: &SequenceSet,
    stay: Window,
) -> Result<SequenceSet, SearchInterrupt> {
    let (has_pose, mut needed) = (|summary: &Summary| Feature::Pose(stay).is_in(summary), SequenceSet::default());
    for &range in sequences.get_ranges() {
        if index.find_first_block(range, has_pose)?.is_some() {
            needed.insert(range);
        }
        for is_descending in [true, false] {
            let mut searched = range;
            // A block that overlaps `range` can have all of its poses there, or on the other side.
            while let Some(block) = find_neighbour(index, searched, is_descending, has_pose)? {
                searched = block.range.sequences;
                needed.insert(searched);
                if searched.intersect(&range).is_none() {
                    break;
                }
            }
        }
    }
    Ok(needed)
}

impl Service {
    /// Returns the poses of `sequences` of `stream`, and the nearest ones around each of its ranges.
    pub(super) async fn load_poses(
        &self,
        step: &ScanStep,
        robot: &Robot,
        stream: StreamKey,
        sequences: &SequenceSet,
    ) -> Result<PoseTracks, ServiceError> {
        if sequences.is_empty() || !step.has_shape() {
            return Ok(PoseTracks::default());
        }
        let (stay, mut records) = (find_stay(step, robot), Vec::new());
        // The pose before a salvaged or revoked entry can be in the sealed stream.
        let is_relevant =
            |key: StreamKey| key == stream || (key.chain == stream.chain && key.class == StreamClass::Sealed);
        for key in self.store.list_streams(stream.robot).iter().map(|status| status.key).filter(|key| is_relevant(*key))
        {
            let sequences = sequences.clone();
            let find_records = move |index: &StreamIndex<'_>| find_pose_entries(index, &sequences, stay);
            let needed = self.store.search_stream(&key, find_records).await?;
            records.extend(self.store.read_selected_records(&key, needed, usize::MAX).await?.records);
        }
        records.retain(|record| {
            let summary = record.get_summary();
            is_stored(summary) && Feature::Pose(stay).is_in(summary) && !has_left(summary, stay.to)
        });
        let decode_poses = move || {
            let (mut poses, mut decoded) = (PoseTracks::default(), DecodedSegment::default());
            for record in records {
                decoded.decode_headers(&Segment::parse(record.segment)?)?;
                decoded.iter_entries().for_each(|entry| poses.add_point(TrackPoint::from_entry(stream.chain, &entry)));
            }
            Ok(poses)
        };
        self.platform.run_blocking(WorkClass::Query, decode_poses).await
    }
}
