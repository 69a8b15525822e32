//! Appends entries to a chain and decides where it is sealed. No I/O, signing or compression.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use cbb_format::limits::{MAX_NAME_BYTES, MAX_SEGMENT_SEALS};
use cbb_format::system::{self, Anchor, Genesis, SystemEvent};
use cbb_format::{
    BoundingBox, ChainId, ChainRange, ChannelSchema, Compression, Entry, EntryDelay, EntryFlags, Hash, Header, Name,
    SALT_RUN_LENGTH, SaltSeed, SealBody, SegmentBuilder, SequenceRange, SigningKey, Token,
};
use cbb_platform::{Clock, Platform};

use crate::clock_file::ClockFile;
use crate::loss_file::{PendingLoss, PendingState, PendingZone};
use crate::spool::{ChainState, EncodedSegment, SEGMENT_TARGET_BYTES, SegmentDescriptor};
use crate::time_bounds::TimeBounds;
use crate::update_order::{NewestUpdate, Update, UpdateOrder};
use crate::{
    Arrival, CLOCK_START_TIME, Event, InputQueue, InputState, MAX_EVENT_DELAY, Omissions, Receipt, RecordError,
};

/// A boot that connects has its own anchor within this time.
const INHERITED_ANCHOR_DELAY_NS: u64 = 2_000_000_000;
/// Entries that wait for the disk. A stall that outlasts this buffer is an overflow.
const WRITE_BUFFER_BYTES: u64 = 16 << 20;
/// The part of the write buffer that only urgent events may use.
const WRITE_BUFFER_RESERVE_BYTES: u64 = 2 << 20;
const MAX_SPOOL_RESERVE_BYTES: u64 = 64 << 20;
/// A builder's buffers are freed instead of reused if they exceed what doubling explains by this much.
const MAX_UNUSED_BUILDER_BYTES: usize = 64 << 10;

/// An entry states no delay below this. The libraries state no such age either.
const MIN_STATED_DELAY_NS: u64 = 10_000_000;
/// Nor does it state an uncertainty of the arrival below this, because streams are sampled only every 100 ms.
const MIN_STATED_UNCERTAINTY_NS: u64 = 150_000_000;

/// A loss from a lower monotonic time is one since the clock's start. Its age was computed from an earlier reading.
const MAX_CLOCK_START_TIME: u64 = 1_000_000_000;

/// The number of observed vehicles whose zones are remembered.
const MAX_VEHICLE_COUNT: usize = 16_384;
/// The number of refused schema entries that are remembered.
const MAX_REFUSED_SCHEMA_COUNT: usize = 1024;

/// Entries up to a seal, ready to be signed and compressed.
pub(crate) struct ClosedSegment {
    builder: SegmentBuilder,
    seals: Vec<SealBody>,
    key: SigningKey,
    descriptor: SegmentDescriptor,
}

impl ClosedSegment {
    /// Returns the segment, and the builder for reuse.
    pub fn encode(mut self, compression: Compression) -> (EncodedSegment, SegmentBuilder) {
        for seal in self.seals {
            self.builder.push_seal(&seal.sign(&self.key));
        }
        let bytes = self.builder.finish(compression);
        (EncodedSegment { descriptor: self.descriptor, bytes }, self.builder)
    }
}

/// Empties `builder` for another segment, with at least `resident_bytes` of resident buffers.
pub(crate) fn recycle_builder(mut builder: SegmentBuilder, resident_bytes: usize) -> SegmentBuilder {
    let length = builder.get_uncompressed_length().max(resident_bytes);
    if length > 2 * SEGMENT_TARGET_BYTES || builder.get_capacity() > 3 * length + MAX_UNUSED_BUILDER_BYTES {
        builder = SegmentBuilder::default();
    }
    builder.reset(ChainId::ZERO, 0, Hash::ZERO);
    builder.prefault_buffers(resident_bytes);
    builder
}

/// Whether an event of the monotonic time `event_time` is misdated by an entry of `entry_time`.
fn is_late(event_time: u64, entry_time: u64) -> bool {
    entry_time.saturating_sub(event_time) > MAX_EVENT_DELAY.as_nanos() as u64
}

/// Returns the delay of an entry of the monotonic time `entry_time`, whose event is from `earliest` to `latest`.
fn compute_delay(earliest: u64, latest: u64, entry_time: u64) -> EntryDelay {
    let is_stated = entry_time - latest >= MIN_STATED_DELAY_NS || entry_time - earliest >= MIN_STATED_UNCERTAINTY_NS;
    if is_stated { EntryDelay::from_nanoseconds(entry_time - earliest) } else { EntryDelay::ZERO }
}

fn contains_times(times: &Option<RangeInclusive<u64>>, earliest: u64, latest: u64) -> bool {
    times.as_ref().is_some_and(|times| times.contains(&earliest) && times.contains(&latest))
}

/// The events refused since the last entry.
#[derive(Clone, Copy, Default)]
struct Refusals {
    count: u64,
    first_monotonic_time: u64,
    last_monotonic_time: u64,
    /// How long before the monotonic time 0 the loss began.
    earlier_age_ns: u64,
}

/// The head of a chain, and the entries that are not yet in the spool.
pub(crate) struct ChainWriter {
    clock: Arc<dyn Clock>,
    key: SigningKey,
    boot_secret: [u8; 32],
    /// The run of sequence numbers that the seed belongs to.
    salt_seed: (u64, SaltSeed),
    time_bounds: TimeBounds,
    /// What a seal of the head would state.
    head: SealBody,
    head_wall_time: i64,
    boot: u32,
    boot_sequence: u64,
    follows_shutdown: bool,
    /// The previous boot ended uncleanly, and this one has only its boot entry.
    is_recovery_pending: bool,
    /// No event has named the zone since an unclean restart.
    is_zone_unconfirmed: bool,
    /// The sequence number of this boot's latest `cbb.unconfirmed_zone`.
    zone_marker_sequence: Option<u64>,
    next_sequence: u64,
    durable_count: u64,

    builder: SegmentBuilder,
    spare_builder: Option<SegmentBuilder>,
    open_previous_hash: Hash,
    open_first_monotonic_time: u64,
    open_seals: Vec<SealBody>,
    closed_segments: Vec<ClosedSegment>,
    /// The size of the closed segments that are not yet durable, including those being written.
    closed_bytes: u64,
    /// Whether an urgent event was recorded since the closed segments were last taken.
    has_urgent_event: bool,

    spool_limit_bytes: u64,
    refusals: Option<Refusals>,
    /// It is obsolete once its entry is durable.
    pending_loss: Option<PendingLoss>,
    /// The newest retained event. Earlier ones that a crash loses are inside the span of the unclean restart.
    retained_loss: Option<PendingLoss>,
    refused_event_count: u64,
    overflow_entry_count: u64,
    /// The zone that a refused event named, or the empty name after a loss of events that can have named any.
    pending_zone: Option<Name>,
    /// `None` if the events originate on the robot.
    input_state: Option<InputState>,
    lost_input_count: usize,
    /// The sequence number of this boot's latest anchor.
    anchor_sequence: Option<u64>,
    /// The anchor that waits for the next entry of a connected input.
    deferred_anchor: Option<Anchor>,
    /// An earlier boot's anchor, and the monotonic time at which it is recorded unless this boot has its own.
    inherited_anchor: Option<(Anchor, u64)>,
    /// An earlier boot with this boot's monotonic clock, which the next anchor will name.
    unstated_first_boot: Option<u32>,
    /// The number of boots that have read this monotonic clock, or 0 if it is unknown.
    clock_boot_count: u16,
    input_queue: Option<Arc<dyn InputQueue>>,
    /// Input that this boot reads arrived after this monotonic time.
    input_start_time: u64,
    /// When this process opened the chain. An older event can precede one that the last boot lost.
    open_time: u64,
    /// The monotonic time of the previous boot's last entry.
    previous_boot_end_time: u64,
    /// The types of the schema entries that were refused since the last entry.
    refused_schema_types: BTreeSet<String>,
    /// The monotonic time of the entries that are being appended, if it is not the present.
    entry_time: Option<u64>,
    /// The delay of the next entry that is not a system entry.
    event_delay: EntryDelay,
    /// The monotonic times that the latest adjacent overflow entries make incomplete.
    declared_times: Option<RangeInclusive<u64>>,
    /// An earlier value of `declared_times`, and the sequence number of its last entry, which is not durable yet.
    unwritten_declaration: Option<(RangeInclusive<u64>, u64)>,
    /// An earlier value of `declared_times` whose entries are durable.
    durable_declared_times: Option<RangeInclusive<u64>>,
    /// The number of losses and late events whose time the durable entries did not declare.
    backdated_loss_count: u64,
    /// The zones that `observed` events of this boot named for their first subjects.
    vehicle_zones: BTreeMap<Name, (Name, NewestUpdate)>,
    newest_zone: NewestUpdate,
    /// Of the robot or any vehicle.
    newest_pose: NewestUpdate,
    /// Of any type and source.
    newest_retained_event: NewestUpdate,
    is_shut_down: bool,
}

impl ChainWriter {
    fn new(platform: &Platform, key: SigningKey, head: SealBody, spool_limit_bytes: u64) -> Self {
        Self {
            clock: platform.clock.clone(),
            key,
            boot_secret: platform.generate_random(),
            salt_seed: (u64::MAX, SaltSeed([0; 16])),
            time_bounds: TimeBounds::new(0, platform.clock.get_monotonic_time()),
            boot: head.boot,
            head,
            head_wall_time: 0,
            boot_sequence: 0,
            follows_shutdown: false,
            is_recovery_pending: false,
            is_zone_unconfirmed: false,
            zone_marker_sequence: None,
            next_sequence: 0,
            durable_count: 0,
            builder: SegmentBuilder::default(),
            spare_builder: None,
            open_previous_hash: Hash::ZERO,
            open_first_monotonic_time: 0,
            open_seals: Vec::new(),
            closed_segments: Vec::new(),
            closed_bytes: 0,
            has_urgent_event: false,
            spool_limit_bytes,
            refusals: None,
            pending_loss: None,
            retained_loss: None,
            refused_event_count: 0,
            overflow_entry_count: 0,
            pending_zone: None,
            input_state: None,
            lost_input_count: 0,
            anchor_sequence: None,
            deferred_anchor: None,
            inherited_anchor: None,
            unstated_first_boot: None,
            clock_boot_count: 0,
            input_queue: None,
            input_start_time: platform.clock.get_monotonic_time(),
            open_time: platform.clock.get_monotonic_time(),
            previous_boot_end_time: 0,
            refused_schema_types: BTreeSet::new(),
            entry_time: None,
            event_delay: EntryDelay::ZERO,
            declared_times: None,
            unwritten_declaration: None,
            durable_declared_times: None,
            backdated_loss_count: 0,
            vehicle_zones: BTreeMap::new(),
            newest_zone: NewestUpdate::default(),
            newest_pose: NewestUpdate::default(),
            newest_retained_event: NewestUpdate::default(),
            is_shut_down: false,
        }
    }

    /// Starts a chain with `genesis`, whose public key is that of `key`.
    pub fn start_chain(platform: &Platform, key: SigningKey, genesis: Genesis, spool_limit_bytes: u64) -> Self {
        let head = SealBody::new(ChainId::ZERO, 0, Hash::ZERO);
        let mut writer = Self::new(platform, key, head, spool_limit_bytes);
        writer.append_system_event(&SystemEvent::Genesis(genesis));
        writer
    }

    /// Continues the chain of `state` after sealing its unsealed tail, in a boot that began at `start_time`.
    /// `lost_state` is what the previous boot had accepted and did not write.
    pub fn start_boot(
        platform: &Platform,
        key: SigningKey,
        state: &ChainState,
        lost_state: PendingState,
        spool_limit_bytes: u64,
        start_time: u64,
    ) -> Self {
        let last_sealed_sequence = state.last_seal.sequence;
        let mut writer = Self::new(platform, key, state.last_seal.clone(), spool_limit_bytes);
        (writer.next_sequence, writer.durable_count) = (last_sealed_sequence + 1, last_sealed_sequence + 1);
        writer.head_wall_time = state.last_header.wall_time;
        let mut last_hlc = state.last_header.hlc;
        if let Some(tail) = &state.tail {
            for (entry, hash) in tail.iter_entries().zip(tail.get_hashes()) {
                writer.push_entry(&entry, *hash);
                last_hlc = entry.header.hlc;
            }
        }
        writer.close_segment();
        writer.time_bounds = TimeBounds::new(last_hlc, start_time);
        // A skipped number makes the span of that boot an unclean restart.
        writer.boot = writer.head.boot + 1 + u32::from(state.has_unwritten_boot);
        writer.follows_shutdown = state.is_shut_down && !state.has_unwritten_boot;
        writer.is_recovery_pending = !writer.follows_shutdown && writer.head.sequence > 0;
        writer.is_zone_unconfirmed = state.is_zone_unconfirmed;
        writer.pending_zone = match lost_state.zone {
            Some(zone) if !state.has_unwritten_boot => Some(zone.name),
            _ => (state.is_zone_observed || state.has_unwritten_boot).then(Name::default),
        };
        writer.previous_boot_end_time = writer.head.monotonic_time;
        (writer.input_start_time, writer.entry_time) = (start_time, Some(start_time));
        writer.boot_sequence = writer.next_sequence;
        writer.append_system_event(&SystemEvent::Boot { last_sealed_sequence });
        writer.entry_time = None;
        if let Some(loss) = lost_state.loss {
            let now = writer.clock.get_monotonic_time();
            writer.add_refusals(0, now.cast_signed().abs_diff(loss.start_time));
            writer.append_deferred_entries();
        }
        writer
    }

    /// Returns what a crash would hide now, if anything.
    pub fn get_pending_state(&self) -> Option<PendingState> {
        let (sequence, name) = match &self.pending_zone {
            Some(zone) if *zone != self.head.zone || self.refusals.is_some() => (self.next_sequence, zone),
            _ => (self.head.zone_since_sequence, &self.head.zone),
        };
        let zone = (sequence >= self.durable_count)
            .then(|| PendingZone { position: (self.boot, sequence), name: name.clone() });
        let losses = self.retained_loss.filter(|loss| loss.position.1 >= self.durable_count).into_iter();
        let loss = losses.chain(self.get_pending_loss()).reduce(|left, right| PendingLoss {
            position: left.position.max(right.position),
            start_time: left.start_time.min(right.start_time),
        });
        (zone.is_some() || loss.is_some()).then_some(PendingState { loss, zone })
    }

    fn get_pending_loss(&self) -> Option<PendingLoss> {
        self.pending_loss.filter(|loss| loss.position.1 >= self.durable_count)
    }

    /// Makes the span from `start_time` a loss unless the entry `sequence` is written.
    fn add_pending_loss(&mut self, start_time: i64, sequence: u64) {
        let start_time = self.get_pending_loss().map_or(start_time, |loss| loss.start_time.min(start_time));
        self.pending_loss = Some(PendingLoss { position: (self.boot, sequence), start_time });
    }

    /// Records the valid part of `event`, and counts it as refused if that is not all of it.
    /// Without an `arrival`, it arrives now. The spool's files take `spool_bytes`.
    pub fn record_event(
        &mut self,
        event: &Event<'_>,
        arrival: Option<Arrival>,
        omissions: &mut Omissions,
        spool_bytes: u64,
    ) -> Result<Receipt, RecordError> {
        let now = self.clock.get_monotonic_time();
        let age_ns = event.age.as_nanos().try_into().unwrap_or(u64::MAX);
        let arrival_times =
            arrival.map_or([now; 2], |it| [it.earliest, it.latest].map(|time| time.max(self.input_start_time)));
        let [earliest, latest] = arrival_times.map(|time| time.min(now).saturating_sub(age_ns));
        // The uncertainty of an arrival that was seen in time needs no `cbb.loss` entry.
        let loss_age_ns = now - if is_late(earliest, latest) { earliest } else { latest };
        let update = Update {
            earliest,
            latest,
            source: Some(event.source.unwrap_or_default()),
            is_late: is_late(earliest, now),
            precedes_boot: earliest < self.input_start_time,
        };
        let event =
            &event.omit_invalid_fields(omissions).inspect_err(|_| self.refuse_event(event, update, loss_age_ns))?;
        if let Err(error) = self.check_space(event.estimate_stored_bytes(), event.urgent, spool_bytes) {
            self.refuse_event(event, update, loss_age_ns);
            return Err(error);
        }
        let own_zone = event.zone.filter(|_| event.get_vehicle().is_none() && self.can_confirm_zone(event, update));
        self.append_recovery(own_zone);
        if own_zone.is_some() {
            self.confirm_zone();
        }
        let get_entry_time = |writer: &Self| {
            latest.max(writer.head.monotonic_time).max(writer.refusals.map_or(0, |it| it.last_monotonic_time))
        };
        if is_late(earliest, get_entry_time(self)) {
            let max_age_ns = now.saturating_sub(arrival_times[0]).saturating_add(age_ns);
            let precedes_clock = max_age_ns > now;
            // A producer with a constant latency needs no sync for each event.
            let is_durable = !precedes_clock && contains_times(&self.durable_declared_times, earliest, latest);
            let loss_count = self.backdated_loss_count + u64::from(!is_durable);
            if precedes_clock || !self.is_declared(earliest, get_entry_time(self)) {
                self.add_refusals(0, max_age_ns);
            }
            self.backdated_loss_count = loss_count;
        }
        self.entry_time = Some(get_entry_time(self));
        self.event_delay = compute_delay(earliest, latest, get_entry_time(self));
        self.append_deferred_entries();
        let token = self.append_located_event(event, update);
        if event.retained {
            let start_time = self.head.monotonic_time.cast_signed();
            self.retained_loss = Some(PendingLoss { position: (self.boot, token.sequence), start_time });
        }
        if self.check_outdated_value(event, update) {
            // No pose or retained value is trusted across an overflow entry.
            let time = self.head.monotonic_time;
            self.refusals =
                Some(Refusals { first_monotonic_time: time, last_monotonic_time: time, ..Refusals::default() });
            self.append_deferred_entries();
        }
        self.entry_time = None;
        if event.urgent {
            self.has_urgent_event = true;
            self.mark_unconfirmed_zone();
            self.seal_head();
        }
        if !omissions.is_empty() {
            self.add_refusals(1, if age_ns > 0 { loss_age_ns } else { 0 });
        }
        Ok(Receipt { sequence: token.sequence, token, is_partial: !omissions.is_empty() })
    }

    /// Returns whether `event` is late, and can have an older pose or retained value than an earlier entry.
    fn check_outdated_value(&mut self, event: &Event<'_>, update: Update<'_>) -> bool {
        let has_outdated_pose = event.pose.is_some() && self.newest_pose.add_update(update) != UpdateOrder::Newer;
        // Retained events of different sources do not replace each other.
        let has_outdated_value = event.retained
            && (self.newest_retained_event.add_update(update) == UpdateOrder::Older || update.precedes_boot);
        update.is_late && (has_outdated_pose || has_outdated_value)
    }

    /// Appends `event`. The zone of an observed vehicle stays in force for that vehicle only, and an
    /// outdated zone for no later entry.
    fn append_located_event(&mut self, event: &Event<'_>, update: Update<'_>) -> Token {
        let vehicle_zone =
            event.get_vehicle().and_then(|vehicle| self.update_vehicle_zone(vehicle, event.zone, update));
        let Some(vehicle_zone) = vehicle_zone else {
            let other_zone = event.zone.and_then(|zone| self.update_own_zone(zone, update));
            let token = self.append_event(event);
            if other_zone.is_some() {
                self.pending_zone = other_zone;
                self.append_system_event(&SystemEvent::Heartbeat);
            }
            return token;
        };
        let own_zone = self.pending_zone.take().unwrap_or_else(|| self.head.zone.clone());
        // A marker after the vehicle's entry would state its zone as the robot's.
        self.mark_unconfirmed_zone();
        let is_zone_unconfirmed = std::mem::take(&mut self.is_zone_unconfirmed);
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
        self.is_zone_unconfirmed = is_zone_unconfirmed && !own_zone.is_empty();
        self.pending_zone = Some(own_zone);
        if has_left_zone {
            // Seals state the zone of the last entry as the robot's.
            self.append_system_event(&SystemEvent::Heartbeat);
        }
        token
    }

    /// Returns the robot's zone after an event that names `zone`, unless it is that one.
    fn update_own_zone(&mut self, zone: &str, update: Update<'_>) -> Option<Name> {
        self.newest_zone.add_update(update).find_other_zone(self.pending_zone.as_ref().unwrap_or(&self.head.zone), zone)
    }

    /// Returns the zone for the entry of an event of `vehicle` that names `zone`, if any event has named one.
    fn update_vehicle_zone(&mut self, vehicle: &Name, zone: Option<&str>, update: Update<'_>) -> Option<Name> {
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

    /// Whether overflow entries already make the monotonic times from `earliest` to `latest` incomplete.
    fn is_declared(&self, earliest: u64, latest: u64) -> bool {
        contains_times(&self.declared_times, earliest, latest)
    }

    pub fn get_backdated_loss_count(&self) -> u64 {
        self.backdated_loss_count
    }

    /// Declares the span that the chain covers although some of its input is still unread.
    pub fn check_unread_input(&mut self) {
        if let Some(time) = self.input_queue.as_ref().and_then(|queue| queue.find_oldest_unread_time())
            && let time = time.max(self.input_start_time)
            && is_late(time, self.head.monotonic_time)
            && !self.is_declared(time, self.head.monotonic_time)
        {
            self.add_refusals(0, self.clock.get_monotonic_time().saturating_sub(time));
        }
    }

    /// Whether a loss that began before the head, or that changed the zone, has no entry yet. After a crash,
    /// only the span from the head on would be incomplete, and the head's zone would stay in force.
    pub fn has_unrecorded_loss(&self) -> bool {
        let head_time = self.head.monotonic_time;
        let is_undeclared = |time| time < head_time && !self.is_declared(time, head_time);
        let is_zone_outdated =
            || !self.head.zone.is_empty() && self.pending_zone.as_ref().is_some_and(|zone| *zone != self.head.zone);
        !self.is_shut_down
            && self.refusals.is_some_and(|it| is_undeclared(it.first_monotonic_time) || is_zone_outdated())
    }

    /// Records such a loss without waiting for the next event. It may use a part of the reserve that events cannot.
    pub fn record_loss(&mut self, spool_bytes: u64) -> Result<(), RecordError> {
        if self.has_unrecorded_loss() {
            let used_bytes = spool_bytes.saturating_sub(self.get_reserve_bytes() / 8);
            self.check_space(0, true, used_bytes)?;
            // Without a zone, further refused changes need no entry, and leave the reserve to urgent events.
            let refused_zone = self.pending_zone.as_mut().map(std::mem::take);
            self.append_deferred_entries();
            self.pending_zone = refused_zone;
        }
        Ok(())
    }

    fn has_waiting_input(&self) -> bool {
        self.input_queue.as_ref().is_some_and(|queue| !queue.is_empty())
    }

    /// Records a heartbeat, anchor or key entry. A full spool refuses these without counting them.
    pub fn record_system_event(&mut self, event: &SystemEvent, spool_bytes: u64) -> Result<(), RecordError> {
        self.check_space(Event::default().estimate_stored_bytes(), false, spool_bytes)?;
        self.append_deferred_entries();
        self.append_system_event(event);
        Ok(())
    }

    /// Records a heartbeat, unless a lack of events can also mean that their source has failed, or that they wait.
    pub fn record_idle_heartbeat(&mut self, spool_bytes: u64) {
        if self.input_state != Some(InputState::Connected) && !self.has_waiting_input() {
            // A full spool refuses heartbeats, and the overflow entry will account for that span.
            let _ = self.record_system_event(&SystemEvent::Heartbeat, spool_bytes);
        }
    }

    pub fn record_anchor(&mut self, anchor: Anchor, spool_bytes: u64) -> Result<(), RecordError> {
        self.inherited_anchor = None;
        if self.input_state == Some(InputState::Connected) {
            self.deferred_anchor = Some(anchor);
            return Ok(());
        }
        self.check_space(Event::default().estimate_stored_bytes(), false, spool_bytes)?;
        // After an unclean restart, the first event has until the first heartbeat to confirm the zone.
        let awaits_zone = self.is_recovery_pending && !self.head.zone.is_empty() && self.deferred_anchor.is_none();
        if self.has_waiting_input() || awaits_zone {
            // A newer anchor could stay ahead of the events for as long as they lag.
            self.deferred_anchor.get_or_insert(anchor);
            return Ok(());
        }
        self.append_deferred_entries();
        self.append_anchor(anchor);
        Ok(())
    }

    /// Has the next anchor date the earlier boots in `clock`, and their last anchor date this boot if it
    /// gets none of its own in time.
    pub fn inherit_clock(&mut self, clock: &ClockFile) {
        self.unstated_first_boot = Some(clock.first_boot).filter(|&first_boot| first_boot < self.boot);
        self.clock_boot_count = (self.boot.saturating_sub(clock.first_boot) + 1).try_into().unwrap_or(0);
        // A pipe can outlive a boot, but not the monotonic clock.
        self.input_start_time = self.unstated_first_boot.map_or(CLOCK_START_TIME, |_| self.previous_boot_end_time);
        self.inherited_anchor =
            clock.anchor.map(|anchor| (anchor, self.head.monotonic_time + INHERITED_ANCHOR_DELAY_NS));
    }

    fn append_anchor(&mut self, anchor: Anchor) {
        if let Some(first_boot) = self.unstated_first_boot.take() {
            self.append_system_event(&SystemEvent::Clock { first_boot });
        }
        self.append_system_event(&SystemEvent::Anchor(anchor));
        self.anchor_sequence = Some(self.head.sequence);
        self.time_bounds.set_anchor(anchor);
    }

    /// Announces `key` under a seal of the current key, and signs with it from then on.
    pub fn rotate_key(&mut self, key: SigningKey, spool_bytes: u64) -> Result<(), RecordError> {
        self.record_system_event(&SystemEvent::Key { public_key: key.get_public_key() }, spool_bytes)?;
        self.close_segment();
        self.key = key;
        Ok(())
    }

    /// Returns the width of the estimate of the present time, or zero without an anchor.
    pub fn get_time_uncertainty(&self) -> std::time::Duration {
        let estimate = self.time_bounds.estimate_time(self.clock.get_monotonic_time());
        std::time::Duration::from_nanos(estimate.map_or(0, |time| time.latest.abs_diff(time.earliest)))
    }

    /// Ends the boot. The spool's reserve always has space for this.
    pub fn record_shutdown(&mut self) {
        if !std::mem::replace(&mut self.is_shut_down, true) {
            // A remote source continues without the recorder, so the span until the next boot is incomplete.
            if self.input_state.is_none() || self.refusals.is_some() {
                self.append_deferred_entries();
            }
            if self.input_state.is_none() {
                if self.is_zone_unconfirmed {
                    // The next boot needs the marker and the shutdown entry in one segment.
                    self.close_segment();
                }
                if std::mem::take(&mut self.is_zone_unconfirmed) {
                    self.append_marker(system::UNCONFIRMED_ZONE);
                }
                self.append_system_event(&SystemEvent::Shutdown);
            }
            self.close_segment();
        }
    }

    /// Ends the boot without an entry.
    pub fn refuse_all_events(&mut self) {
        self.is_shut_down = true;
    }

    /// Counts `count` events, the first of them `age_ns` ago, for the next `cbb.overflow` entry.
    /// A `count` of 0 with an age is an unknown number. Any of them can have named another zone.
    pub fn count_refusals(&mut self, count: u64, age_ns: u64) {
        if (count, age_ns) != (0, 0) {
            let latest = self.clock.get_monotonic_time();
            let update = Update {
                earliest: latest.saturating_sub(age_ns),
                latest,
                source: None,
                is_late: false,
                precedes_boot: false,
            };
            let own_zone = (self.pending_zone.insert(Name::default()), &mut self.newest_zone);
            for (zone, newest) in self.vehicle_zones.values_mut().map(|it| (&mut it.0, &mut it.1)).chain([own_zone]) {
                zone.clear();
                newest.add_update(update);
            }
        }
        self.add_refusals(count, age_ns);
    }

    /// Counts `event` as refused. The robot is still in the zone that it names.
    fn refuse_event(&mut self, event: &Event<'_>, update: Update<'_>, age_ns: u64) {
        let zone = event.zone.map(|zone| if zone.len() <= MAX_NAME_BYTES { zone } else { "" });
        if let Some(vehicle) = event.get_vehicle() {
            self.update_vehicle_zone(vehicle, zone, update);
        } else if let Some(zone) = zone {
            if self.can_confirm_zone(event, update) {
                self.confirm_zone();
            }
            self.pending_zone = self.update_own_zone(zone, update).or_else(|| Some(zone.into()));
        }
        if event.event_type.starts_with(ChannelSchema::TYPE_PREFIX)
            && self.refused_schema_types.len() < MAX_REFUSED_SCHEMA_COUNT
            && (Event { event_type: event.event_type, retained: event.retained, ..Event::default() }).validate().is_ok()
        {
            self.refused_schema_types.insert(event.event_type.into());
        }
        self.add_refusals(1, age_ns);
    }

    fn add_refusals(&mut self, count: u64, age_ns: u64) {
        if self.is_shut_down || (count, age_ns) == (0, 0) {
            return;
        }
        let now = self.clock.get_monotonic_time();
        let refusals = self.refusals.get_or_insert(Refusals { first_monotonic_time: now, ..Refusals::default() });
        refusals.count = refusals.count.saturating_add(count);
        refusals.first_monotonic_time = refusals.first_monotonic_time.min(now.saturating_sub(age_ns));
        refusals.earlier_age_ns = refusals.earlier_age_ns.max(age_ns.saturating_sub(now));
        refusals.last_monotonic_time = now;
        self.refused_event_count = self.refused_event_count.saturating_add(count);
        if now.saturating_sub(age_ns) < self.head.monotonic_time {
            // The declared times have none from before the clock's start.
            let is_durable = age_ns <= now
                && contains_times(&self.durable_declared_times, now.saturating_sub(age_ns), self.head.monotonic_time);
            self.backdated_loss_count += u64::from(!is_durable);
            // Only markers precede the entries of refusals.
            let marker_count = if self.is_recovery_pending { 2 } else { u64::from(self.is_zone_unconfirmed) };
            self.add_pending_loss(now.cast_signed().saturating_sub_unsigned(age_ns), self.next_sequence + marker_count);
        }
    }

    pub fn set_spool_limit(&mut self, spool_limit_bytes: u64) {
        self.spool_limit_bytes = spool_limit_bytes;
    }

    pub fn get_spool_limit(&self) -> u64 {
        self.spool_limit_bytes
    }

    pub fn set_input_queue(&mut self, input_queue: Arc<dyn InputQueue>) {
        self.input_queue = Some(input_queue);
    }

    pub fn set_input_state(&mut self, input_state: InputState) {
        self.input_state = Some(input_state);
    }

    pub fn count_lost_inputs(&mut self, change: isize) {
        self.lost_input_count = self.lost_input_count.saturating_add_signed(change);
        // The span up to the end of a failure is incomplete too.
        self.count_refusals(0, 1);
    }

    /// Returns the bytes that the spool can still take from events that are not urgent.
    pub fn get_free_bytes(&self, spool_bytes: u64) -> u64 {
        (self.spool_limit_bytes - self.get_reserve_bytes()).saturating_sub(spool_bytes + self.get_unwritten_bytes())
    }

    /// Half of the reserve is for urgent events. The rest is for boot, overflow and shutdown
    /// entries, and for the copy of one file that rebatching makes.
    fn get_reserve_bytes(&self) -> u64 {
        (self.spool_limit_bytes / 8).min(MAX_SPOOL_RESERVE_BYTES)
    }

    fn check_space(&self, byte_count: u64, is_urgent: bool, spool_bytes: u64) -> Result<(), RecordError> {
        if self.is_shut_down {
            return Err(RecordError::Closed);
        }
        let unwritten_bytes = self.get_unwritten_bytes();
        let (spool_reserve, buffer_reserve) = match is_urgent {
            true => (self.get_reserve_bytes() / 2, 0),
            false => (self.get_reserve_bytes(), WRITE_BUFFER_RESERVE_BYTES),
        };
        let used_bytes = spool_bytes + unwritten_bytes;
        if used_bytes + byte_count + spool_reserve > self.spool_limit_bytes {
            return Err(RecordError::SpoolFull { used_bytes, limit_bytes: self.spool_limit_bytes });
        }
        // No token may leave the robot before its boot number is durable.
        let is_boot_durable = self.durable_count > self.boot_sequence;
        if !is_boot_durable || unwritten_bytes + byte_count + buffer_reserve > WRITE_BUFFER_BYTES {
            return Err(RecordError::SpoolStalled { unwritten_bytes });
        }
        Ok(())
    }

    /// Appends the pending `cbb.recovery`. The zone is then unconfirmed, unless the next entry names it as `named_zone`.
    fn append_recovery(&mut self, named_zone: Option<&str>) {
        if std::mem::take(&mut self.is_recovery_pending) {
            self.is_zone_unconfirmed = !self.head.zone.is_empty() && named_zone != Some(&self.head.zone);
            self.append_marker(system::RECOVERY);
            if self.is_zone_unconfirmed {
                // The next boot reads this state from the end of the last sealed segment.
                self.close_segment();
            }
        }
    }

    /// Appends a `cbb.unconfirmed_zone` if the open segment has entries that need one.
    fn mark_unconfirmed_zone(&mut self) {
        if self.is_zone_unconfirmed
            && self.builder.get_entry_count() > 0
            && self.zone_marker_sequence != Some(self.head.sequence)
        {
            self.zone_marker_sequence = Some(self.next_sequence);
            self.append_marker(system::UNCONFIRMED_ZONE);
            self.is_zone_unconfirmed = self.pending_zone.iter().chain([&self.head.zone]).any(|zone| !zone.is_empty());
        }
    }

    fn can_confirm_zone(&self, event: &Event<'_>, update: Update<'_>) -> bool {
        !update.precedes_boot && (event.age.is_zero() || update.latest >= self.open_time)
    }

    fn confirm_zone(&mut self) {
        self.mark_unconfirmed_zone();
        self.is_zone_unconfirmed = false;
    }

    /// Appends an empty entry with the head's time and zone, which therefore covers no further span.
    #[cold]
    fn append_marker(&mut self, event_type: &str) {
        let saved = (self.entry_time.replace(self.head.monotonic_time), self.pending_zone.take());
        self.append_event(&Event { event_type, ..Event::default() });
        (self.entry_time, self.pending_zone) = saved;
    }

    /// Appends the recovery, overflow and anchor entries that must precede the next entry.
    fn append_deferred_entries(&mut self) {
        self.append_recovery(None);
        if self.lost_input_count > 0 || self.input_state == Some(InputState::Lost) {
            let (first_monotonic_time, last_monotonic_time) =
                (self.head.monotonic_time, self.entry_time.unwrap_or_else(|| self.clock.get_monotonic_time()));
            self.refusals.get_or_insert(Refusals { first_monotonic_time, last_monotonic_time, ..Refusals::default() });
        }
        if let Some(Refusals { count, first_monotonic_time, last_monotonic_time, earlier_age_ns }) =
            self.refusals.take()
        {
            let start = first_monotonic_time.min(self.head.monotonic_time);
            let adjacent_times = self.declared_times.take().filter(|times| times.contains(&start));
            if first_monotonic_time < self.head.monotonic_time {
                let max_age_ns = self.clock.get_monotonic_time().saturating_sub(first_monotonic_time);
                let is_since_clock_start = (1..MAX_CLOCK_START_TIME).contains(&first_monotonic_time);
                let boot_count = if is_since_clock_start { self.clock_boot_count } else { 0 };
                self.append_system_event(&SystemEvent::Loss { first_monotonic_time, max_age_ns, boot_count });
                // Nodes of earlier releases ignore a negative time, so it has an entry of its own.
                if earlier_age_ns > 0 {
                    self.append_system_event(&SystemEvent::Loss {
                        first_monotonic_time: 0_i64.saturating_sub_unsigned(earlier_age_ns).cast_unsigned(),
                        max_age_ns: max_age_ns.saturating_add(earlier_age_ns),
                        boot_count: 0,
                    });
                }
            }
            self.append_system_event(&SystemEvent::Overflow {
                refused_count: count,
                first_monotonic_time,
                last_monotonic_time,
            });
            self.overflow_entry_count += 1;
            // An empty schema entry keeps exports from using the definition that a refused one replaced.
            for event_type in &std::mem::take(&mut self.refused_schema_types) {
                self.append_event(&Event { event_type, retained: true, ..Event::default() });
            }
            let times = adjacent_times.map_or(start, |times| *times.start())..=self.head.monotonic_time;
            self.unwritten_declaration.get_or_insert((times.clone(), self.head.sequence));
            self.declared_times = Some(times);
        }
        let is_due = |(_, due_time): &mut (Anchor, u64)| self.is_shut_down || self.head.monotonic_time >= *due_time;
        if let Some((anchor, _)) = self.inherited_anchor.take_if(is_due) {
            let first_boot = self.unstated_first_boot;
            self.append_anchor(anchor);
            self.unstated_first_boot = first_boot;
        }
        let is_due = |anchor: &mut Anchor| self.entry_time.is_none_or(|time| time >= anchor.reply_monotonic_time);
        if let Some(anchor) = self.deferred_anchor.take_if(is_due) {
            self.append_anchor(anchor);
        }
    }

    #[cold]
    fn append_system_event(&mut self, event: &SystemEvent) {
        self.append_event(&Event { event_type: event.get_type(), payload: &event.encode(), ..Event::default() });
    }

    fn append_event(&mut self, event: &Event<'_>) -> Token {
        let sequence = self.next_sequence;
        let now = self.clock.get_monotonic_time();
        let mut monotonic_time = self.entry_time.unwrap_or(now);
        if self.boot == self.head.boot {
            monotonic_time = monotonic_time.max(self.head.monotonic_time);
        }
        let delay = if system::is_system_type(event.event_type) { EntryDelay::ZERO } else { self.event_delay };
        let header = Header {
            sequence,
            boot: self.boot,
            monotonic_time,
            wall_time: self.clock.get_wall_time().saturating_sub_unsigned(now.saturating_sub(monotonic_time)),
            hlc: self.time_bounds.advance_hlc(monotonic_time, event.citations),
            durable_count: self.durable_count,
            flags: EntryFlags { delay, ..EntryFlags::default() },
            ..Header::default()
        };
        if self.salt_seed.0 != sequence / SALT_RUN_LENGTH {
            self.salt_seed = (sequence / SALT_RUN_LENGTH, SaltSeed::derive(&self.boot_secret, sequence));
        }
        let current_zone = self.pending_zone.take().unwrap_or_else(|| self.head.zone.clone());
        let entry = event.to_entry(header, &current_zone, self.salt_seed.1);
        let hash = entry.compute_hash(&self.head.hash);
        if sequence == 0 {
            self.head.chain = ChainId(hash.0);
        }
        self.push_entry(&entry, hash);
        Token::new(self.head.chain, &header, hash)
    }

    fn push_entry(&mut self, entry: &Entry<'_>, hash: Hash) {
        let header = &entry.header;
        if header.sequence == 0 || entry.zone != self.head.zone || header.boot != self.head.boot {
            // Each zone interval ends with a seal that covers it.
            self.seal_head();
            self.head.zone = entry.zone.into();
            self.head.boot = header.boot;
            self.head.zone_since_sequence = header.sequence;
            self.head.zone_since_monotonic_time = header.monotonic_time;
            self.head.bounds = None;
        }
        if self.builder.get_entry_count() == 0 {
            self.builder.reset(self.head.chain, header.sequence, self.head.hash);
            (self.open_previous_hash, self.open_first_monotonic_time) = (self.head.hash, header.monotonic_time);
        }
        self.builder.push_entry(entry);
        (self.head.sequence, self.head.hash, self.head.monotonic_time) = (header.sequence, hash, header.monotonic_time);
        self.head.bounds = BoundingBox::union(self.head.bounds, header.pose.map(BoundingBox::from));
        self.head_wall_time = header.wall_time;
        self.next_sequence = header.sequence + 1;
        // Below the target size, the builder has capacity for every valid entry and two seals.
        if self.builder.get_uncompressed_length() >= SEGMENT_TARGET_BYTES
            || self.open_seals.len() + 2 >= MAX_SEGMENT_SEALS
        {
            self.close_segment();
        }
    }

    fn seal_head(&mut self) {
        let is_sealed = self.open_seals.last().is_some_and(|seal| seal.sequence == self.head.sequence);
        if self.builder.get_entry_count() > 0 && !is_sealed {
            let time_estimate = self.time_bounds.estimate_time(self.head.monotonic_time);
            self.open_seals.push(SealBody { time_estimate, ..self.head.clone() });
        }
    }

    /// Seals the head, if it is unsealed, and queues the segment that ends there.
    pub fn close_segment(&mut self) {
        self.mark_unconfirmed_zone();
        let Some(descriptor) = self.describe_open_segment() else {
            return;
        };
        self.seal_head();
        self.closed_bytes += u64::from(descriptor.uncompressed_bytes);
        self.closed_segments.push(ClosedSegment {
            builder: std::mem::replace(&mut self.builder, self.spare_builder.take().unwrap_or_default()),
            seals: std::mem::take(&mut self.open_seals),
            key: self.key.clone(),
            descriptor,
        });
    }

    fn describe_open_segment(&self) -> Option<SegmentDescriptor> {
        let entry_count = self.builder.get_entry_count() as u64;
        (entry_count > 0).then(|| SegmentDescriptor {
            chain: self.head.chain,
            range: ChainRange {
                sequences: SequenceRange::new(self.next_sequence - entry_count, self.head.sequence),
                previous_hash: self.open_previous_hash,
                last_hash: self.head.hash,
            },
            boot: self.head.boot,
            first_monotonic_time: self.open_first_monotonic_time,
            last_monotonic_time: self.head.monotonic_time,
            clock_offset: self.get_clock_offset(),
            uncompressed_bytes: self.builder.get_uncompressed_length() as u32,
        })
    }

    /// Returns the best guess of true time minus monotonic time. It only orders uploads.
    pub fn get_clock_offset(&self) -> i64 {
        let estimate = self.time_bounds.estimate_time(self.head.monotonic_time);
        let time = estimate.map_or(self.head_wall_time, |time| time.earliest.midpoint(time.latest));
        time.wrapping_sub_unsigned(self.head.monotonic_time)
    }

    /// Returns the entries after the last seal, as a segment without a seal.
    pub fn encode_tail(&self) -> Option<EncodedSegment> {
        let descriptor = self.describe_open_segment()?;
        let bytes: Bytes = self.builder.finish(Compression::None);
        Some(EncodedSegment { descriptor, bytes })
    }

    /// Returns the closed segments. The caller reports each with [`ChainWriter::mark_durable`].
    pub fn take_closed_segments(&mut self) -> Vec<ClosedSegment> {
        self.has_urgent_event = false;
        std::mem::take(&mut self.closed_segments)
    }

    pub fn has_urgent_event(&self) -> bool {
        self.has_urgent_event
    }

    pub fn mark_durable(&mut self, descriptor: &SegmentDescriptor) {
        self.closed_bytes -= u64::from(descriptor.uncompressed_bytes);
        self.durable_count = descriptor.range.sequences.last + 1;
        if let Some((times, _)) = self.unwritten_declaration.take_if(|(_, sequence)| *sequence < self.durable_count) {
            self.durable_declared_times = Some(times);
        }
    }

    /// Provides an empty builder with buffers, so that recording need not allocate them.
    pub fn add_builder(&mut self, builder: SegmentBuilder) {
        if self.builder.get_entry_count() == 0 && self.builder.get_capacity() < builder.get_capacity() {
            self.spare_builder = Some(std::mem::replace(&mut self.builder, builder));
        } else {
            self.spare_builder = Some(builder);
        }
    }

    pub fn has_closed_segment(&self) -> bool {
        !self.closed_segments.is_empty()
    }

    /// Whether an urgent event, a zone change or the size limit demands a write at once.
    pub fn is_seal_due(&self) -> bool {
        self.has_closed_segment() || !self.open_seals.is_empty()
    }

    /// Whether more than an anchor is unsealed. An anchor alone is not worth a segment.
    pub fn has_unsealed_event(&self) -> bool {
        self.builder.get_entry_count() > usize::from(self.anchor_sequence == Some(self.head.sequence))
    }

    /// Returns the present reading of the hybrid logical clock.
    pub fn read_hlc(&self) -> u64 {
        self.time_bounds.read_hlc(self.clock.get_monotonic_time())
    }

    pub fn get_unwritten_bytes(&self) -> u64 {
        self.closed_bytes + self.builder.get_uncompressed_length() as u64
    }

    pub fn get_head(&self) -> &SealBody {
        &self.head
    }

    pub fn get_key(&self) -> &SigningKey {
        &self.key
    }

    pub fn get_durable_count(&self) -> u64 {
        self.durable_count
    }

    pub fn follows_shutdown(&self) -> bool {
        self.follows_shutdown
    }

    pub fn get_overflow_entry_count(&self) -> u64 {
        self.overflow_entry_count
    }

    pub fn get_refused_event_count(&self) -> u64 {
        self.refused_event_count
    }
}
