//! Locates an event without a pose of its own by the previous and the next pose of its robot or vehicle.

use std::collections::BTreeMap;

use cbb_evidence::Event;
use cbb_format::{ChainId, Entry, NameHash, Pose, SequenceRange};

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

/// Some poses with the digests of their zones, by chain, by the digest of their vehicle, and by sequence.
#[derive(Clone, Default)]
pub(crate) struct PoseTracks(BTreeMap<(ChainId, NameHash, u64), (Pose, NameHash)>);

impl PoseTracks {
    pub(crate) fn add_point(&mut self, TrackPoint { chain, vehicle, sequence, zone, pose }: TrackPoint<'_>) {
        self.0.extend(pose.map(|pose| ((chain, NameHash::new(vehicle), sequence), (pose, NameHash::new(zone)))));
    }

    pub(crate) fn add_tracks(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Returns whether `sequences` of `chain` have a pose of `vehicle`.
    pub(crate) fn has_pose(&self, chain: ChainId, vehicle: NameHash, sequences: SequenceRange) -> bool {
        self.0.range((chain, vehicle, sequences.first)..=(chain, vehicle, sequences.last)).next().is_some()
    }

    /// Returns the previous and the next pose of a point without a pose, each only if it is from the point's zone.
    pub(crate) fn find_neighbours(
        &self,
        TrackPoint { chain, vehicle, sequence, zone, .. }: TrackPoint<'_>,
    ) -> [Option<Pose>; 2] {
        if self.0.is_empty() {
            return [None; 2];
        }
        let (vehicle, zone) = (NameHash::new(vehicle), NameHash::new(zone));
        let [first, own, last] = [0, sequence, u64::MAX].map(|sequence| (chain, vehicle, sequence));
        let neighbours = [self.0.range(first..own).next_back(), self.0.range(own..=last).next()];
        neighbours.map(|neighbour| neighbour.and_then(|(_, (pose, other_zone))| (*other_zone == zone).then_some(*pose)))
    }
}
