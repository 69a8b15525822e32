//! The sources that last reported the robot's zone and its pose. Neither value outlives its source.

use serde::{Deserialize, Serialize};

/// How long the location of a failed source lasts without an event. A shutdown that stops the source first, and then
/// the recorder, so leaves the parked robot located.
const FAILURE_TIMEOUT_NS: u64 = 5_000_000_000;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Locator<Id> {
    /// Empty if an agent of an earlier release has not stored the source.
    name: String,
    #[serde(default)]
    session: Option<String>,
    /// Another source has had `name` at the same time, so only `session` identifies the source.
    #[serde(default)]
    is_name_shared: bool,
    /// The source has ended without an announcement.
    #[serde(default)]
    has_failed: bool,
    /// `None` once the source has ended.
    #[serde(skip, default = "Option::default")]
    id: Option<Id>,
    /// The monotonic time of the failure, or of the start of this run after an earlier failure.
    #[serde(skip)]
    failure_time: u64,
}

impl<Id> Locator<Id> {
    fn new(id: Option<Id>, name: &str, session: Option<String>, is_name_shared: bool) -> Self {
        Self { name: name.into(), session, is_name_shared, has_failed: id.is_none(), id, failure_time: 0 }
    }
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

impl<Id> Locators<Id> {
    /// Returns the locators of a run that has stored none. Nothing shows that their sources still exist.
    pub fn create_unknown() -> Self {
        Self(std::array::from_fn(|_| Some(Locator::new(None, "", None, false))))
    }
}

impl<Id: Copy + PartialEq> Locators<Id> {
    /// Continues the locators in a run that starts at `now`. A shutdown of the machine ends sources without an announcement.
    pub fn start_run(&mut self, is_reboot: bool, now: u64) {
        for locator in self.0.iter_mut().flatten() {
            locator.has_failed &= !is_reboot || locator.name.is_empty();
            locator.failure_time = now;
        }
    }

    /// Leaves the values of [`Self::create_unknown`] in force.
    pub fn remove_unknown(&mut self) {
        self.0.iter_mut().for_each(|locator| _ = locator.take_if(|locator| locator.name.is_empty()));
    }

    /// Notes the id, name and session of the source that has reported `field`. `is_name_shared` returns whether another present source has its name.
    pub fn set_locator(
        &mut self,
        field: LocationField,
        source: Option<(Id, &str, Option<&str>)>,
        is_name_shared: impl FnOnce(&str) -> bool,
    ) {
        let locator = &mut self.0[field as usize];
        if source.is_none_or(|(id, ..)| locator.as_ref().is_none_or(|locator| locator.id != Some(id))) {
            *locator = source.map(|(id, name, session)| {
                Locator::new(Some(id), name, session.map(String::from), is_name_shared(name))
            });
        }
    }

    /// Lets the new source `id` continue each locator of its session, or of its unambiguous name, that has not failed.
    pub fn add_source(&mut self, id: Id, name: &str, session: Option<&str>) {
        for locator in self.0.iter_mut().flatten().filter(|locator| locator.name == name) {
            let has_session = session.is_some() && locator.session.as_deref() == session;
            if locator.id.is_some() {
                locator.is_name_shared = true;
            } else if !locator.has_failed && (has_session || !locator.is_name_shared) {
                (locator.id, locator.session) = (Some(id), session.map(String::from));
            }
        }
    }

    pub fn has_other_locator(&self, field: LocationField, id: Id) -> bool {
        self.0[field as usize].as_ref().is_some_and(|locator| locator.id != Some(id))
    }

    pub fn end_source(&mut self, id: Id, failure_time: Option<u64>) {
        for locator in self.0.iter_mut().flatten().filter(|locator| locator.id == Some(id)) {
            (locator.id, locator.has_failed) = (None, failure_time.is_some());
            locator.failure_time = failure_time.unwrap_or(0);
        }
    }

    /// Forgets the locator of `field` if its value ends at `now`, and returns whether it does. The value of an ended
    /// source ends if the robot `has_event`, and that of a failed one also after a timeout.
    pub fn take_ended_locator(&mut self, field: LocationField, has_event: bool, now: u64) -> bool {
        let has_ended = |locator: &mut Locator<Id>| {
            locator.id.is_none()
                && (has_event || (locator.has_failed && now >= locator.failure_time + FAILURE_TIMEOUT_NS))
        };
        self.0[field as usize].take_if(has_ended).is_some()
    }
}
