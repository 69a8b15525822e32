//! The zones of the robot and of the vehicles that it observes, as far as the chain's head does not state them.

use std::collections::BTreeMap;

use cbb_format::Name;

use super::update_order::{NewestUpdate, RecentValues, Update, UpdateOrder};
use crate::Event;

/// The number of observed vehicles whose zones are remembered.
const MAX_VEHICLE_COUNT: usize = 16_384;

#[derive(Default)]
pub(super) struct Location {
    /// The zone of the next entry, if it is not the head's: that of a refused event, or the empty name after a loss.
    pub pending_zone: Option<Name>,
    /// No event has named the zone since an unclean restart.
    pub is_zone_unconfirmed: bool,
    /// An event of this boot has changed the zone since the last pose.
    pub is_pose_replaced: bool,
    /// The sequence number of this boot's latest `cbb.unconfirmed_zone`.
    pub marker_sequence: Option<u64>,
    /// The zones that `observed` events of this boot named for their first subjects.
    vehicle_zones: BTreeMap<Name, (Name, NewestUpdate)>,
    newest_zone: NewestUpdate,
    /// Of the robot or any vehicle.
    newest_pose: NewestUpdate,
    newest_own_pose: NewestUpdate,
    /// Of any type and source.
    newest_retained_event: NewestUpdate,
    recent_values: RecentValues,
}

impl Location {
    /// Returns whether `event` can have an older pose or retained value than an earlier entry.
    pub fn check_outdated_value(&mut self, event: &Event<'_>, update: Update<'_>) -> bool {
        let has_outdated_pose = event.pose.is_some() && self.newest_pose.add_update(update) != UpdateOrder::Newer;
        // Retained events of different sources do not replace each other.
        let has_outdated_value = event.retained
            && (self.newest_retained_event.add_update(update) == UpdateOrder::Older || update.precedes_boot);
        let precedes_recent_value = event.retained && self.recent_values.add_update(event.event_type, update);
        let has_outdated_own_pose = event.pose.is_some()
            && event.get_vehicle().is_none()
            && self.newest_own_pose.add_update(update) != UpdateOrder::Newer;
        // The poses of two prompt sources overtake each other all the time.
        precedes_recent_value
            || (update.is_late && (has_outdated_pose || has_outdated_value))
            || (update.is_redelivered && has_outdated_own_pose)
    }

    /// Returns the robot's zone after an event that names `zone`, unless it is that one.
    pub fn update_own_zone(&mut self, head_zone: &str, zone: &str, update: Update<'_>) -> Option<Name> {
        self.newest_zone.add_update(update).find_other_zone(self.pending_zone.as_deref().unwrap_or(head_zone), zone)
    }

    /// Returns the zone for the entry of an event of `vehicle` that names `zone`, if any event has named one.
    pub fn update_vehicle_zone(&mut self, vehicle: &Name, zone: Option<&str>, update: Update<'_>) -> Option<Name> {
        let is_full = self.vehicle_zones.len() >= MAX_VEHICLE_COUNT;
        if is_full && !self.vehicle_zones.contains_key(vehicle) {
            return Some(zone.unwrap_or_default().into());
        }
        if let Some(zone) = zone {
            let (current_zone, newest) = self.vehicle_zones.entry(vehicle.clone()).or_default();
            *current_zone =
                newest.add_update(update).find_other_zone(current_zone, zone).unwrap_or_else(|| zone.into());
        }
        self.vehicle_zones.get(vehicle).map(|(zone, _)| zone.clone())
    }

    /// Forgets each zone that events which were lost from `earliest` to `latest` can have replaced.
    pub fn add_loss(&mut self, earliest: u64, latest: u64) {
        let update =
            Update { earliest, latest, source: None, is_late: false, is_redelivered: false, precedes_boot: false };
        if self.newest_zone.add_update(update) != UpdateOrder::Older {
            self.pending_zone = Some(Name::default());
        }
        for (zone, newest) in self.vehicle_zones.values_mut() {
            if newest.add_update(update) != UpdateOrder::Older {
                zone.clear();
            }
        }
    }
}
