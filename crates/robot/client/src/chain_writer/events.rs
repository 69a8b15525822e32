//! Records an event: its time, its zone, its schema, and the declarations that it needs.

use cbb_format::limits::MAX_NAME_BYTES;
use cbb_format::system::{self, SystemEvent};
use cbb_format::{ChannelSchema, EntryDelay, Name, Token};

use super::ChainWriter;
use super::input_clock::is_late;
use super::losses::Loss;
use super::schemas::Schema;
use super::update_order::Update;
use super::watermarks::format_loss_name;
use crate::locators::LocationField;
use crate::source_table::SourceId;
use crate::{Event, EventTime, Omissions, Receipt, RecordError};

/// The zone of a heartbeat that ends the pose of a robot without a zone, or that has the first pose after an end.
const UNLOCATED_ZONE: &str = "cbb.unlocated";

/// Returns the type that `event` describes, if it is a valid schema entry.
fn find_described_type<'a>(event: &Event<'a>) -> Option<&'a str> {
    let is_valid = event.retained && event.event_type.len() <= MAX_NAME_BYTES;
    event.event_type.strip_prefix(ChannelSchema::TYPE_PREFIX).filter(|_| is_valid)
}

impl ChainWriter {
    /// Records the valid part of `event`, and counts it as refused if that is not all of it.
    /// The spool's files take `spool_bytes`.
    pub fn record_event(
        &mut self,
        event: &Event<'_>,
        source_id: SourceId,
        time: EventTime,
        omissions: &mut Omissions,
        spool_bytes: u64,
    ) -> Result<Receipt, RecordError> {
        let result = self.append_valid_part(event, source_id, time, omissions, spool_bytes);
        // A full spool that refuses a collision must not also cost its payloads.
        if self.payloads.is_capture_type(event.event_type) && !self.boot.is_shut_down {
            self.capture_all_payloads();
        }
        result
    }

    fn append_valid_part(
        &mut self,
        event: &Event<'_>,
        source_id: SourceId,
        time: EventTime,
        omissions: &mut Omissions,
        spool_bytes: u64,
    ) -> Result<Receipt, RecordError> {
        let now = self.clock.get_monotonic_time();
        let (earliest, update) = self.input.compute_event_times(event, time, now);
        let can_confirm_zone = self.input.follows_previous_boot(event, time, update);
        self.sources.add_event(source_id, now);
        let valid_event = event.omit_invalid_fields(omissions);
        let event = &valid_event
            .inspect_err(|_| self.refuse_event(event, Some(source_id), earliest, update, can_confirm_zone))?;
        let declared_schema = find_described_type(event).map(|event_type| {
            let schema = Schema { payload: event.payload.into(), source: event.source.unwrap_or_default().into() };
            (event_type, self.schemas.declare_schema(source_id, event_type, schema))
        });
        let missing_schema = self.schemas.find_missing_schema(source_id, event.event_type);
        let schema_bytes = missing_schema.as_ref().map_or(0, |schema| schema.payload.len() as u64);
        let deferred_bytes = if self.payloads.is_deferred(event) { event.payload.len() as u64 } else { 0 };
        self.check_space(event.estimate_stored_bytes() + schema_bytes - deferred_bytes, event.urgent, spool_bytes)
            .inspect_err(|_| self.refuse_event(event, None, earliest, update, can_confirm_zone))?;

        let own_zone = event.zone.filter(|_| event.get_vehicle().is_none() && can_confirm_zone);
        self.append_recovery(own_zone);
        if own_zone.is_some() {
            self.confirm_zone();
        }
        let entry_time = update.latest.max(self.head.monotonic_time).max(self.losses.get_pending_end_time());
        self.entry_time = Some(entry_time);
        self.append_deferred_entries();
        if let Some(schema) = missing_schema {
            let (event_type, source) = (&ChannelSchema::get_entry_type(event.event_type), Some(&*schema.source));
            self.append_event(&Event {
                event_type,
                payload: &schema.payload,
                source,
                retained: true,
                ..Event::default()
            });
            self.schemas.set_current(source_id, event.event_type, schema);
        }
        let is_in_ended_loss = self.is_in_ended_loss(earliest, update.latest);
        if !is_in_ended_loss {
            self.declare_late_event(event, source_id, earliest, update.latest, entry_time);
        }
        self.event_delay = EntryDelay::from_nanoseconds(entry_time.cast_signed().abs_diff(earliest));
        if event.redelivered || (is_in_ended_loss && is_late(earliest, entry_time)) {
            self.remove_lower_bound(entry_time);
        }
        if !system::is_system_type(event.event_type) {
            self.end_outlived_location(Some(event));
        }
        self.resume_path(event);
        // `update` is compared with no location of an earlier boot, and names no connection.
        let is_redelivered = event.redelivered && event.get_vehicle().is_none();
        let [is_zone_unordered, is_pose_unordered] = [LocationField::Zone, LocationField::Pose]
            .map(|field| is_redelivered && self.sources.has_other_locator(field, source_id));
        let precedes_boot = update.precedes_boot || is_zone_unordered;
        self.update_locators(event, source_id);
        let token = self.append_located_event(event, Update { precedes_boot, ..update });
        if let Some((event_type, schema)) = declared_schema {
            self.schemas.set_current(source_id, event_type, schema);
        } else if let Some(confirmed_type) = event.event_type.strip_prefix(system::CONFIRMATION_PREFIX)
            && let Some(event_type) = confirmed_type.strip_prefix(ChannelSchema::TYPE_PREFIX)
        {
            self.schemas.set_confirmed(event_type, true);
        }
        if event.retained && self.sources.has_session(source_id) {
            self.confirmations.add_event(event);
        }
        if self.location.check_outdated_value(event, update) || (is_pose_unordered && event.pose.is_some()) {
            self.confirmations.keys.clear();
            // No pose or retained value is trusted across an overflow entry.
            let loss = self.create_loss(Some(source_id), 0, entry_time.cast_signed(), entry_time);
            self.append_declaration(&loss, false);
        }
        self.entry_time = None;
        if event.urgent {
            self.segments.mark_urgent_event();
            self.mark_unconfirmed_zone();
            self.seal_head();
        }
        if !omissions.is_empty() {
            // The entry's own interval contains the event's time, unless the event is late.
            let start_time = if update.is_late { earliest } else { update.latest.cast_signed() };
            self.add_loss(Some(source_id), 1, start_time, update.latest);
        }
        Ok(Receipt { sequence: token.sequence, token, is_partial: !omissions.is_empty() })
    }

    /// Declares the span of an event that precedes its entry by more than `delay` can state, or the signed watermark.
    fn declare_late_event(
        &mut self,
        event: &Event<'_>,
        source_id: SourceId,
        earliest: i64,
        latest: u64,
        entry_time: u64,
    ) {
        let is_late = is_late(earliest, entry_time);
        if !is_late && earliest >= self.sources.get_signed_watermark().cast_signed() {
            return;
        }
        let mut loss = self.create_loss(Some(source_id), 0, earliest, entry_time);
        // Under any guarantee, a relay's watermark speaks for the messages that have reached the relay.
        loss.contradicted_watermark =
            loss.contradicted_watermark.or_else(|| self.find_contradicted_watermark(source_id, latest.cast_signed()));
        let event_source = event.source.filter(|name| !name.is_empty());
        // A relay can name a message's sender as its `source`. That of a retained event is a key, and a default one
        // starts with the relay's own name, as `ros2 pid=7 uid=0` does.
        let is_relayed = event.observed && !event.retained && event.subjects.is_empty();
        let names_sender = is_relayed && event_source.is_some_and(|name| !name.starts_with(&*loss.source));
        if loss.source.is_empty() || (names_sender && loss.contradicted_watermark.is_none()) {
            loss.source = format_loss_name(event_source.unwrap_or("embedded")).into();
        }
        self.confirmations.add_late_event(self.clock.get_monotonic_time());
        let mut is_declared = self.losses.is_declared(earliest, entry_time);
        // A declaration can end its segment, and the next segment then needs its own.
        while !is_declared || (is_late && !self.losses.can_date_late_event(earliest)) {
            self.append_declaration(&loss, is_late);
            (is_declared, loss.contradicted_watermark) = (true, None);
        }
    }

    /// Leaves the next event without a lower bound. A late event has none unless the boot's last loss names a source.
    fn remove_lower_bound(&mut self, entry_time: u64) {
        self.event_delay = EntryDelay::MAX;
        if self.losses.take_named_start() {
            let loss = self.create_loss(None, 0, entry_time.cast_signed(), entry_time);
            self.append_declaration(&loss, true);
        }
    }

    fn get_current_zone(&self) -> &Name {
        self.location.pending_zone.as_ref().unwrap_or(&self.head.zone)
    }

    /// Ends the zone and the pose whose source has ended, unless the next entry is an `event` that replaces them.
    pub(super) fn end_outlived_location(&mut self, event: Option<&Event<'_>>) {
        let now = self.clock.get_monotonic_time();
        let [has_zone_ended, has_pose_ended] = [LocationField::Zone, LocationField::Pose]
            .map(|field| self.sources.take_ended_locator(field, event.is_some(), now));
        if !has_zone_ended && !has_pose_ended {
            return;
        }
        let own_event = event.filter(|event| event.get_vehicle().is_none());
        let (zone, named_zone) = (self.get_current_zone().clone(), own_event.and_then(|event| event.zone));
        let next_zone = named_zone.unwrap_or(if has_zone_ended { "" } else { &zone });
        let is_path_interrupted = has_pose_ended && own_event.is_none_or(|event| event.pose.is_none());
        if is_path_interrupted {
            self.sources.replace_path_interruption(true);
        }
        if is_path_interrupted && next_zone == zone && !self.location.is_pose_replaced {
            // A pose stays in force until the zone changes, so the robot leaves its zone for one entry.
            self.location.pending_zone = Some(if zone.is_empty() { UNLOCATED_ZONE } else { "" }.into());
            self.append_system_event(&SystemEvent::Heartbeat);
            self.location.pending_zone = Some(zone);
            self.append_system_event(&SystemEvent::Heartbeat);
        } else if has_zone_ended && named_zone.is_none() && !zone.is_empty() {
            self.location.pending_zone = Some(Name::default());
            self.append_system_event(&SystemEvent::Heartbeat);
        }
    }

    /// Repeats the first pose after an interruption in a heartbeat of [`UNLOCATED_ZONE`], before its `event`.
    ///
    /// A reader places the robot on the line between two poses, unless the second has another zone than the window.
    /// It need not read the entries between the window and that pose, so the pose's own entry must have that zone.
    fn resume_path(&mut self, event: &Event<'_>) {
        if event.pose.is_some() && event.get_vehicle().is_none() && self.sources.replace_path_interruption(false) {
            let (zone, event_type) = (self.get_current_zone().clone(), SystemEvent::Heartbeat.get_type());
            self.append_event(&Event { event_type, zone: Some(UNLOCATED_ZONE), pose: event.pose, ..Event::default() });
            self.location.pending_zone = Some(zone);
        }
    }

    /// Notes that the location in `event`, which is appended next, is from `source_id`.
    fn update_locators(&mut self, event: &Event<'_>, source_id: SourceId) {
        if event.get_vehicle().is_some() {
            return;
        }
        self.location.is_pose_replaced |= event.zone.is_some_and(|zone| self.get_current_zone() != zone);
        if event.pose.is_some() {
            self.location.is_pose_replaced = false;
            self.sources.set_locator(LocationField::Pose, Some(source_id));
        }
        if event.zone.is_some() {
            self.sources.set_locator(LocationField::Zone, Some(source_id));
        }
    }

    /// Appends `event`. The zone of an observed vehicle stays in force for that vehicle only, and an
    /// outdated zone for no later entry.
    fn append_located_event(&mut self, event: &Event<'_>, update: Update<'_>) -> Token {
        let vehicle_zone =
            event.get_vehicle().and_then(|vehicle| self.location.update_vehicle_zone(vehicle, event.zone, update));
        let Some(vehicle_zone) = vehicle_zone else {
            let other_zone = event.zone.and_then(|zone| self.location.update_own_zone(&self.head.zone, zone, update));
            let token = self.append_event(event);
            if other_zone.is_some() {
                self.location.pending_zone = other_zone;
                self.append_system_event(&SystemEvent::Heartbeat);
            }
            return token;
        };
        let own_zone = self.location.pending_zone.take().unwrap_or_else(|| self.head.zone.clone());
        // A marker after the vehicle's entry would state its zone as the robot's.
        self.mark_unconfirmed_zone();
        let is_zone_unconfirmed = std::mem::take(&mut self.location.is_zone_unconfirmed);
        let token = self.append_event(&Event { zone: event.zone.or(Some(&vehicle_zone)), ..*event });
        if event.zone.is_some_and(|zone| vehicle_zone != zone) {
            self.append_event(&Event {
                event_type: SystemEvent::Heartbeat.get_type(),
                zone: Some(&vehicle_zone),
                subjects: &event.subjects[..1],
                observed: true,
                ..Event::default()
            });
        }
        let has_left_zone = !own_zone.is_empty() && own_zone != vehicle_zone;
        self.location.is_zone_unconfirmed = is_zone_unconfirmed && !own_zone.is_empty();
        self.location.pending_zone = Some(own_zone);
        if has_left_zone {
            // Seals state the zone of the last entry as the robot's.
            self.append_system_event(&SystemEvent::Heartbeat);
        }
        token
    }

    /// Counts `event` as refused, because of `faulty_source` or else the robot. The robot is still in the event's zone.
    fn refuse_event(
        &mut self,
        event: &Event<'_>,
        faulty_source: Option<SourceId>,
        earliest: i64,
        update: Update<'_>,
        can_confirm_zone: bool,
    ) {
        let zone = event.zone.map(|zone| if zone.len() <= MAX_NAME_BYTES { zone } else { "" });
        if let Some(vehicle) = event.get_vehicle() {
            self.location.update_vehicle_zone(vehicle, zone, update);
        } else if let Some(zone) = zone {
            if can_confirm_zone {
                self.confirm_zone();
            }
            let other_zone = self.location.update_own_zone(&self.head.zone, zone, update);
            self.location.pending_zone = other_zone.or_else(|| Some(Name::from(zone)));
        }
        self.add_loss(faulty_source, 1, earliest, update.latest);
    }

    /// Returns a loss of `source_id`, or of the robot itself.
    pub(super) fn create_loss(
        &self,
        source_id: Option<SourceId>,
        event_count: u64,
        start_time: i64,
        end_time: u64,
    ) -> Loss {
        let complete_source_id = source_id.filter(|id| self.sources.is_complete(*id));
        Loss {
            source: source_id.and_then(|id| self.sources.get_name(id)).unwrap_or_default().into(),
            contradicted_watermark: complete_source_id.and_then(|id| self.find_contradicted_watermark(id, start_time)),
            event_count,
            start_time,
            end_time,
            includes_downtime: false,
        }
    }

    /// Returns the signed watermark, if an event of `source_id` at `time` contradicts both that watermark and the source.
    fn find_contradicted_watermark(&self, source_id: SourceId, time: i64) -> Option<u64> {
        let watermark = self.sources.get_signed_watermark();
        let contradicted_time = self.sources.get_guaranteed_time(source_id).unwrap_or(u64::MAX).min(watermark);
        let is_contradiction = contradicted_time > 0
            && time < contradicted_time.cast_signed()
            && !self.is_incomplete(time, contradicted_time);
        is_contradiction.then_some(watermark)
    }

    /// Appends the pending `cbb.recovery`. The zone is then unconfirmed, unless the next entry names it as `named_zone`.
    pub(super) fn append_recovery(&mut self, named_zone: Option<&str>) {
        if std::mem::take(&mut self.boot.is_recovery_pending) {
            self.location.is_zone_unconfirmed = !self.head.zone.is_empty() && named_zone != Some(&self.head.zone);
            self.append_marker(&Event { event_type: system::RECOVERY, ..Event::default() });
            if self.location.is_zone_unconfirmed {
                // The next boot reads this state from the end of the last sealed segment.
                self.close_segment();
            }
        }
    }

    /// Appends a `cbb.unconfirmed_zone` if the open segment has entries that need one.
    pub(super) fn mark_unconfirmed_zone(&mut self) {
        if self.location.is_zone_unconfirmed
            && self.segments.count_open_entries() > 0
            && self.location.marker_sequence != Some(self.head.sequence)
        {
            self.location.marker_sequence = Some(self.next_sequence);
            self.append_marker(&Event { event_type: system::UNCONFIRMED_ZONE, ..Event::default() });
            let mut zones = self.location.pending_zone.iter().chain([&self.head.zone]);
            self.location.is_zone_unconfirmed = zones.any(|zone| !zone.is_empty());
        }
    }

    fn confirm_zone(&mut self) {
        self.mark_unconfirmed_zone();
        self.location.is_zone_unconfirmed = false;
    }
}
