//! The sources that last reported the robot's zone and its pose. Neither value outlives its source.

use serde::{Deserialize, Serialize};

/// How long the location of a failed source lasts without an event. A shutdown that stops the source first, and then
/// the recorder, so leaves the parked robot located.
const FAILURE_TIMEOUT_NS: u64 = 5_000_000_000;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Locator<Id> {
    name: String,
    /// `None` once the source has ended.
    #[serde(skip, default = "Option::default")]
    id: Option<Id>,
    /// The monotonic time at which the source ended without an announcement.
    #[serde(skip)]
    failure_time: Option<u64>,
}

#[derive(Clone, Copy)]
pub(crate) enum LocationField {
    Zone,
    Pose,
}

/// Indexed by [`LocationField`]. A value without a locator stays in force.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Locators<Id>([Option<Locator<Id>>; 2]);

impl<Id: Copy + PartialEq> Locators<Id> {
    /// Notes which source, with its name, has reported `field`.
    pub fn set_locator(&mut self, field: LocationField, source: Option<(Id, &str)>) {
        let locator = &mut self.0[field as usize];
        if source.is_none_or(|(id, _)| locator.as_ref().is_none_or(|locator| locator.id != Some(id))) {
            *locator = source.map(|(id, name)| Locator { name: name.into(), id: Some(id), failure_time: None });
        }
    }

    /// Lets the new source `id` continue a locator named `name` that has ended on purpose or in an earlier run.
    pub fn add_source(&mut self, id: Id, name: &str) {
        let ended =
            self.0.iter_mut().flatten().filter(|locator| locator.id.is_none() && locator.failure_time.is_none());
        ended.filter(|locator| locator.name == name).for_each(|locator| locator.id = Some(id));
    }

    pub fn end_source(&mut self, id: Id, failure_time: Option<u64>) {
        for locator in self.0.iter_mut().flatten().filter(|locator| locator.id == Some(id)) {
            (locator.id, locator.failure_time) = (None, failure_time);
        }
    }

    /// Forgets the locator of `field` if its value ends at `now`, and returns whether it does. The value of an ended
    /// source ends if the robot `has_event`, and that of a failed one also after a timeout.
    pub fn take_ended_locator(&mut self, field: LocationField, has_event: bool, now: u64) -> bool {
        let has_ended = |locator: &mut Locator<Id>| {
            locator.id.is_none()
                && (has_event || locator.failure_time.is_some_and(|time| now >= time + FAILURE_TIMEOUT_NS))
        };
        self.0[field as usize].take_if(has_ended).is_some()
    }
}
