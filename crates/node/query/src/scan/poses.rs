//! Reads the poses that locate the entries of a step which have none of their own.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_causality::{MAX_LINKING_ENTRIES, Window};
use cbb_control_state::Robot;
use cbb_evidence::Feature;
use cbb_format::{
    DecodedSegment, NameHash, Segment, SequenceRange, SequenceSet, StoredRecord, StreamClass, StreamKey, Summary,
};
use cbb_platform::WorkClass;
use cbb_storage::{SearchInterrupt, StreamIndex};

use super::candidates::{advance_past, find_neighbour};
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

/// The search for the nearest pose of one robot or vehicle, on one side of a range of entries.
#[derive(Clone)]
struct NeighbourSearch {
    /// The digest of [`TrackPoint::vehicle`].
    vehicle: NameHash,
    range: SequenceRange,
    /// The outermost entry of `range` that needs the pose.
    origin: u64,
    is_descending: bool,
    /// Every pose of `vehicle` in these sequences is loaded. They include `range`.
    searched: SequenceRange,
}

impl NeighbourSearch {
    /// Returns the searched sequences from `origin` on, in the direction of the search.
    fn get_searched_side(&self) -> SequenceRange {
        match self.is_descending {
            true => SequenceRange::new(self.searched.first, self.origin),
            false => SequenceRange::new(self.origin, self.searched.last),
        }
    }

    /// Extends `searched` over the next block that can have the pose, and returns the sequences to load.
    /// Returns `None` at the end of the stream or of `stay`, and at a tombstone.
    fn advance(&mut self, index: &StreamIndex<'_>, stay: Window) -> Result<Option<SequenceRange>, SearchInterrupt> {
        let is_own = self.vehicle == NameHash::new("");
        let can_have_pose = |summary: &Summary| {
            Feature::Pose(stay).is_in(summary) && (is_own || summary.subjects.contains(&self.vehicle))
        };
        let block = find_neighbour(index, self.searched, self.is_descending, can_have_pose)?;
        let Some(block) = block.filter(|block| is_stored(block) && (self.is_descending || !has_left(block, stay.to)))
        else {
            return Ok(None);
        };
        let (sequences, searched) = (block.range.sequences, self.searched);
        match self.is_descending {
            true => self.searched.first = sequences.first,
            false => self.searched.last = sequences.last,
        }
        Ok(advance_past(sequences, searched, self.is_descending))
    }
}

/// What the decoded records of one chain show.
#[derive(Default)]
struct DecodedPoses {
    poses: PoseTracks,
    sequences: SequenceSet,
    /// By vehicle: the entries of a searched type that have no pose.
    unlocated: BTreeMap<NameHash, SequenceSet>,
    /// By subject: the entries that name it.
    subject_entries: BTreeMap<NameHash, SequenceSet>,
}

impl DecodedPoses {
    fn add_records(&mut self, step: &ScanStep, stay: Window, records: Vec<StoredRecord>) -> Result<(), ServiceError> {
        let mut decoded = DecodedSegment::default();
        for record in records.iter().filter(|record| is_stored(record.get_summary())) {
            let summary = record.get_summary();
            let has_poses = Feature::Pose(stay).is_in(summary) && !has_left(summary, stay.to);
            decoded.decode_headers(&Segment::parse(record.segment.clone())?)?;
            self.sequences.insert(summary.range.sequences);
            for entry in decoded.iter_entries() {
                let point = TrackPoint::from_entry(summary.stream.chain, &entry);
                let sequence = SequenceRange::new(entry.header.sequence, entry.header.sequence);
                let mut filters = step.sites.iter().map(|site| &site.filter);
                let (event_type, is_urgent) = (entry.event_type, entry.header.flags.urgent);
                if point.pose.is_none() && filters.any(|filter| filter.matches_kind(event_type, is_urgent)) {
                    self.unlocated.entry(NameHash::new(point.vehicle)).or_default().insert(sequence);
                }
                for subject in entry.subjects {
                    self.subject_entries.entry(NameHash::new(subject)).or_default().insert(sequence);
                }
                if has_poses {
                    self.poses.add_point(point);
                }
            }
        }
        Ok(())
    }

    /// Returns the searches on both sides of each range of `sequences`, for each vehicle that needs a pose there.
    fn list_searches(&self, sequences: &SequenceSet) -> Vec<NeighbourSearch> {
        // The evaluation can read entries that this replica lacks from another.
        let undecoded = sequences.subtract(&self.sequences);
        let mut searches = Vec::new();
        for (&vehicle, entries) in self.unlocated.iter().chain([(&NameHash::new(""), &undecoded)]) {
            for &searched in sequences.get_ranges() {
                let ranges = entries.get_ranges();
                let ranges = &ranges[ranges.partition_point(|range| range.last < searched.first)..];
                let ranges = &ranges[..ranges.partition_point(|range| range.first <= searched.last)];
                if let Some((first, last)) = ranges.first().zip(ranges.last()) {
                    let ends = [(first.first.max(searched.first), true), (last.last.min(searched.last), false)];
                    let create = |(origin, is_descending)| NeighbourSearch {
                        vehicle,
                        range: searched,
                        origin,
                        is_descending,
                        searched,
                    };
                    searches.extend(ends.map(create));
                }
            }
        }
        searches
    }

    /// Returns whether `search` has found its pose, or has passed so many entries without one that the location is unknown.
    fn is_finished(&self, stream: StreamKey, search: &NeighbourSearch) -> bool {
        let side = search.get_searched_side();
        let count_passed = || {
            // No summary shows whether a pose is a bridge's own, so that search passes the entries of all its vehicles.
            let is_own = search.vehicle == NameHash::new("");
            let entries = self.subject_entries.iter().filter(|(subject, _)| is_own || **subject == search.vehicle);
            let ranges = entries.flat_map(|(_, entries)| entries.get_ranges());
            let passed = advance_past(side, search.range, search.is_descending);
            ranges.filter_map(|range| range.intersect(&passed?)).map(|range| range.get_count()).sum::<u64>()
        };
        self.poses.has_pose(stream.chain, search.vehicle, side) || count_passed() > MAX_LINKING_ENTRIES
    }
}

impl Service {
    /// Returns the poses of `sequences` of `stream`, and the previous and the next pose of each entry there that has none.
    pub(super) async fn load_poses(
        &self,
        step: &Arc<ScanStep>,
        robot: &Robot,
        stream: StreamKey,
        sequences: &SequenceSet,
    ) -> Result<PoseTracks, ServiceError> {
        if sequences.is_empty() || !step.has_shape() {
            return Ok(PoseTracks::default());
        }
        let (stay, mut decoded) = (find_stay(step, robot), DecodedPoses::default());
        // The pose before a salvaged or revoked entry can be in the sealed stream.
        let mut keys = vec![stream, StreamKey { class: StreamClass::Sealed, ..stream }];
        keys.dedup();
        let statuses = self.store.list_streams(stream.robot);
        keys.retain(|key| statuses.iter().any(|status| status.key == *key));
        for &key in &keys {
            decoded = self.decode_poses(step, stay, key, sequences.clone(), decoded).await?;
        }
        let all_searches = decoded.list_searches(sequences);
        for key in keys {
            let mut searches = all_searches.clone();
            searches.retain(|search| !decoded.is_finished(stream, search));
            while !searches.is_empty() {
                let advance = move |index: &StreamIndex<'_>| {
                    let (mut advanced, mut needed) = (Vec::new(), SequenceSet::default());
                    for mut search in searches.iter().cloned() {
                        if let Some(sequences) = search.advance(index, stay)? {
                            needed.insert(sequences);
                            advanced.push(search);
                        }
                    }
                    Ok((advanced, needed))
                };
                let needed;
                (searches, needed) = self.store.search_stream(&key, advance).await?;
                decoded = self.decode_poses(step, stay, key, needed, decoded).await?;
                searches.retain(|search| !decoded.is_finished(stream, search));
            }
        }
        Ok(decoded.poses)
    }

    /// Returns `decoded` with the records of `stream` that overlap `sequences`.
    async fn decode_poses(
        &self,
        step: &Arc<ScanStep>,
        stay: Window,
        stream: StreamKey,
        sequences: SequenceSet,
        mut decoded: DecodedPoses,
    ) -> Result<DecodedPoses, ServiceError> {
        if sequences.is_empty() {
            return Ok(decoded);
        }
        let records = self.store.read_selected_records(&stream, sequences, usize::MAX).await?.records;
        let step = step.clone();
        let decode = move || decoded.add_records(&step, stay, records).map(|()| decoded);
        self.platform.run_blocking(WorkClass::Query, decode).await
    }
}
