//! Locates an event without a pose of its own by the previous and the next pose of its robot or vehicle.

use std::collections::BTreeMap;

use cbb_evidence::Event;
use cbb_format::{ChainId, Entry, NameHash, Pose};

/// The poses that can put an event in an area. An element is `None` if there is no such pose.
pub(crate) type EventPoses = [Option<Pose>; 2];

/// An entry's position among the poses.
#[derive(Clone, Copy)]
pub(crate) struct TrackPoint<'a> {
    chain: ChainId,
    /// The vehicle that a bridge has observed. It is empty for the robot itself.
    vehicle: &'a str,
    sequence: u64,
    pub(crate) zone: &'a str,
    pose: Option<Pose>,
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

    /// Returns the own pose of `point`, or else those of its previous and its next pose that are from its zone.
    pub(crate) fn find_poses(&self, TrackPoint { chain, vehicle, sequence, zone, pose }: TrackPoint<'_>) -> EventPoses {
        if pose.is_some() || self.0.is_empty() {
            return [pose, None];
        }
        let (vehicle, zone) = (NameHash::new(vehicle), NameHash::new(zone));
        let [first, own, last] = [0, sequence, u64::MAX].map(|sequence| (chain, vehicle, sequence));
        let neighbours = [self.0.range(first..own).next_back(), self.0.range(own..=last).next()];
        neighbours.map(|neighbour| neighbour.and_then(|(_, (pose, other_zone))| (*other_zone == zone).then_some(*pose)))
    }
}
