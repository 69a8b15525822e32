//! Locates an event without a pose of its own by the previous and the next pose of its robot or vehicle.

use std::collections::BTreeMap;

use cbb_causality::NeighbourPoses;
use cbb_evidence::Event;
use cbb_format::{ChainId, Entry, NameHash, Pose, SequenceRange, SequenceSet};

/// An entry's position among the poses.
#[derive(Clone, Copy)]
pub(crate) struct TrackPoint<'a> {
    pub(crate) chain: ChainId,
    /// The vehicle that a bridge has observed. It is empty for the robot itself.
    pub(crate) vehicle: &'a str,
    sequence: u64,
    pub(crate) zone: &'a str,
    pub(crate) pose: Option<Pose>,
}

impl<'a> TrackPoint<'a> {
    pub(crate) fn from_entry(chain: ChainId, entry: &Entry<'a>) -> Self {
        let vehicle = entry.subjects.first().filter(|_| entry.header.flags.observed).map_or("", |name| name);
        Self { chain, vehicle, sequence: entry.header.sequence, zone: entry.zone, pose: entry.header.pose }
    }

    pub(crate) fn from_event(event: &Event<'a>) -> Self {
        let (vehicle, zone) = (event.get_vehicle().unwrap_or_default(), event.zone().unwrap_or_default());
        Self { chain: event.chain(), vehicle, sequence: event.sequence(), zone, pose: event.pose() }
    }
}

/// The known poses of some robots and vehicles.
#[derive(Clone, Default)]
pub(crate) struct PoseTracks {
    /// Each with the digest of its zone, by chain, by the digest of its vehicle, and by sequence.
    poses: BTreeMap<(ChainId, NameHash, u64), (Pose, NameHash)>,
    /// `None` if `poses` has both neighbours of each searched entry.
    pub(crate) bundle: Option<BundleEntries>,
}

/// What a bundle has. It has a vehicle's poses only where its entries happen to include them.
#[derive(Clone)]
pub(crate) struct BundleEntries {
    pub(crate) sequences: BTreeMap<ChainId, SequenceSet>,
    /// Whether it was exported with an area, and so has each robot's own next pose after its window.
    pub(crate) has_next_poses: bool,
}

impl PoseTracks {
    pub(crate) fn add_point(&mut self, TrackPoint { chain, vehicle, sequence, zone, pose }: TrackPoint<'_>) {
        self.poses.extend(pose.map(|pose| ((chain, NameHash::new(vehicle), sequence), (pose, NameHash::new(zone)))));
    }

    pub(crate) fn add_tracks(&mut self, other: Self) {
        self.poses.extend(other.poses);
    }

    /// Returns whether `sequences` of `chain` have a pose of `vehicle`.
    pub(crate) fn has_pose(&self, chain: ChainId, vehicle: NameHash, sequences: SequenceRange) -> bool {
        self.poses.range((chain, vehicle, sequences.first)..=(chain, vehicle, sequences.last)).next().is_some()
    }

    /// Returns the poses around `point`, unless it has its own.
    pub(crate) fn find_neighbours(&self, point: TrackPoint<'_>) -> NeighbourPoses {
        let TrackPoint { chain, vehicle, sequence, zone, pose } = point;
        if pose.is_some() || self.poses.is_empty() {
            return NeighbourPoses::default();
        }
        let (vehicle_hash, zone) = (NameHash::new(vehicle), NameHash::new(zone));
        let [first, own, last] = [0, sequence, u64::MAX].map(|sequence| (chain, vehicle_hash, sequence));
        let (mut previous, mut next) = (self.poses.range(first..own).next_back(), self.poses.range(own..=last).next());
        let mut is_next_unknown = false;
        if let Some(bundle) = self.bundle.as_ref().filter(|bundle| !bundle.has_next_poses || !vehicle.is_empty()) {
            let is_linked = |first, last| bundle.sequences[&chain].covers(SequenceRange::new(first, last));
            previous = previous.filter(|((.., first), _)| vehicle.is_empty() || is_linked(*first, sequence));
            next = next.filter(|((.., last), _)| is_linked(sequence, *last));
            is_next_unknown = next.is_none();
        }
        let has_earlier_pose = previous.is_some();
        let [previous, next] = [previous, next]
            .map(|neighbour| neighbour.and_then(|(_, (pose, other_zone))| (*other_zone == zone).then_some(*pose)));
        NeighbourPoses { previous, next, has_earlier_pose, is_next_unknown }
    }
}
