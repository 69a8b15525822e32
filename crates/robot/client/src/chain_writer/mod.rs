//! Appends entries to a chain and decides where it is sealed. No I/O, signing or compression.

mod anchors;
mod confirmations;
mod deferral;
mod events;
mod input_clock;
mod location;
mod losses;
mod salts;
mod schemas;
mod segments;
mod spool_limit;
mod update_order;
mod watermark_schedule;
mod watermarks;

use std::sync::Arc;

use cbb_format::system::{self, Anchor, Genesis, SystemEvent};
use cbb_format::{
    BoundingBox, ChainId, Entry, EntryDelay, EntryFlags, Hash, Header, Name, SealBody, SigningKey, SourceList,
    TimeInterval, Token,
};
use cbb_platform::{Clock, Platform};

use self::anchors::AnchorQueue;
use self::confirmations::Confirmations;
use self::input_clock::InputClock;
use self::location::Location;
use self::losses::LossLog;
use self::salts::SaltSource;
use self::schemas::SchemaTable;
use self::segments::SegmentQueue;
use self::spool_limit::SpoolLimit;
use self::watermark_schedule::WatermarkSchedule;
use crate::clock_file::ClockFile;
use crate::payloads::PayloadBuffer;
use crate::source_table::SourceTable;
use crate::spool::{ChainState, EncodedSegment};
use crate::time_bounds::TimeBounds;
use crate::{Event, InputQueue, RecordError};

pub(crate) use segments::{ClosedSegment, recycle_builder};

/// The progress of the current boot.
#[derive(Default)]
struct Boot {
    number: u32,
    /// The sequence of the `cbb.boot` entry.
    first_sequence: u64,
    follows_shutdown: bool,
    /// The previous boot ended uncleanly, and this boot has so far written only its boot entry and its source list.
    is_recovery_pending: bool,
    /// The events continue without the recorder, so the boot ends without a shutdown entry.
    has_remote_source: bool,
    is_shut_down: bool,
}

/// The head of a chain. It decides the order of the entries that its parts require, such as a loss before a watermark.
pub(crate) struct ChainWriter {
    clock: Arc<dyn Clock>,
    key: SigningKey,
    /// What a seal of the head would state.
    head: SealBody,
    head_wall_time: i64,
    next_sequence: u64,
    /// The monotonic time of the entries that are being appended, if it is not the present.
    entry_time: Option<u64>,
    /// The delay of the next entry that is not a system entry.
    event_delay: EntryDelay,
    /// The payload of the last `cbb.sources`. `None` in a boot without watermarks.
    source_list: Option<SourceList>,
    boot: Boot,

    pub segments: SegmentQueue,
    pub spool_limit: SpoolLimit,
    pub payloads: PayloadBuffer,
    salts: SaltSource,
    time_bounds: TimeBounds,
    anchors: AnchorQueue,
    input: InputClock,
    sources: SourceTable,
    watermark_schedule: WatermarkSchedule,
    losses: LossLog,
    confirmations: Confirmations,
    location: Location,
    schemas: SchemaTable,
}

impl ChainWriter {
    fn new(platform: &Platform, key: SigningKey, head: SealBody, spool_limit_bytes: u64) -> Self {
        let now = platform.clock.get_monotonic_time();
        Self {
            clock: platform.clock.clone(),
            key,
            boot: Boot { number: head.boot, ..Boot::default() },
            head,
            head_wall_time: 0,
            next_sequence: 0,
            entry_time: None,
            event_delay: EntryDelay::ZERO,
            source_list: None,
            segments: SegmentQueue::default(),
            spool_limit: SpoolLimit { bytes: spool_limit_bytes },
            payloads: PayloadBuffer::default(),
            salts: SaltSource::new(platform.generate_random()),
            time_bounds: TimeBounds::new(0, now),
            anchors: AnchorQueue::default(),
            input: InputClock::new(now),
            sources: SourceTable::default(),
            watermark_schedule: WatermarkSchedule::default(),
            losses: LossLog::default(),
            confirmations: Confirmations::default(),
            location: Location::default(),
            schemas: SchemaTable::default(),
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
    pub fn start_boot(
        platform: &Platform,
        key: SigningKey,
        state: &ChainState,
        spool_limit_bytes: u64,
        start_time: u64,
    ) -> Self {
        let last_sealed_sequence = state.last_seal.sequence;
        let mut writer = Self::new(platform, key, state.last_seal.clone(), spool_limit_bytes);
        writer.next_sequence = last_sealed_sequence + 1;
        writer.segments = SegmentQueue::new(writer.next_sequence);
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
        writer.boot.number = writer.head.boot + 1 + u32::from(state.has_unwritten_boot);
        writer.boot.follows_shutdown = state.is_shut_down && !state.has_unwritten_boot;
        writer.boot.is_recovery_pending = !writer.boot.follows_shutdown && writer.head.sequence > 0;
        writer.location.is_zone_unconfirmed = state.is_zone_unconfirmed;
        writer.location.pending_zone = (state.is_zone_observed || state.has_unwritten_boot).then(Name::default);
        writer.input.start_boot(start_time, writer.head.monotonic_time);
        writer.entry_time = Some(start_time);
        writer.boot.first_sequence = writer.next_sequence;
        writer.append_system_event(&SystemEvent::Boot { last_sealed_sequence });
        writer.entry_time = None;
        writer
    }

    /// Whether a loss that began before the head, or that changed the zone, has no entry yet. After a crash,
    /// only the span from the head on would be incomplete, and the head's zone would stay in force.
    pub fn has_unrecorded_loss(&self) -> bool {
        let is_zone_outdated = || {
            !self.head.zone.is_empty()
                && self.location.pending_zone.as_ref().is_some_and(|zone| *zone != self.head.zone)
        };
        !self.boot.is_shut_down
            && self.losses.has_pending_loss()
            && (self.losses.has_undeclared_loss_before(self.head.monotonic_time) || is_zone_outdated())
    }

    /// Records such a loss without waiting for the next event. It may use a part of the reserve that events cannot.
    pub fn record_loss(&mut self, spool_bytes: u64) -> Result<(), RecordError> {
        if self.has_unrecorded_loss() {
            let used_bytes = spool_bytes.saturating_sub(self.spool_limit.get_reserve_bytes() / 8);
            self.check_space(0, true, used_bytes)?;
            // Without a zone, further refused changes need no entry, and leave the reserve to urgent events.
            let refused_zone = self.location.pending_zone.as_mut().map(std::mem::take);
            self.append_deferred_entries();
            self.location.pending_zone = refused_zone;
        }
        Ok(())
    }

    /// Whether this run has a `cbb.boot` entry that is not durable yet.
    pub fn is_boot_entry_unwritten(&self) -> bool {
        self.boot.first_sequence > 0 && self.segments.get_durable_count() <= self.boot.first_sequence
    }

    /// Records a heartbeat, anchor or key entry. A full spool refuses these without counting them.
    pub fn record_system_event(&mut self, event: &SystemEvent, spool_bytes: u64) -> Result<(), RecordError> {
        self.check_space(Event::default().estimate_stored_bytes(), false, spool_bytes)?;
        self.append_deferred_entries();
        self.append_system_event(event);
        Ok(())
    }

    pub fn record_anchor(&mut self, anchor: Anchor, spool_bytes: u64) -> Result<(), RecordError> {
        self.anchors.discard_inherited_anchor();
        self.check_space(Event::default().estimate_stored_bytes(), false, spool_bytes)?;
        // After an unclean restart, the first event has until the first heartbeat to confirm the zone.
        let awaits_zone =
            self.boot.is_recovery_pending && !self.head.zone.is_empty() && self.anchors.deferred.is_none();
        if self.input.has_waiting_input() || awaits_zone {
            // A newer anchor could stay ahead of the events for as long as they lag.
            self.anchors.deferred.get_or_insert(anchor);
            return Ok(());
        }
        self.append_deferred_entries();
        self.append_own_anchor(anchor);
        Ok(())
    }

    /// Has the next anchor date the earlier boots in `clock`, and their last anchor date this boot if it
    /// gets none of its own in time.
    pub fn inherit_clock(&mut self, clock: &ClockFile, previous_watermark: Option<u64>) {
        self.anchors = AnchorQueue::inherit_clock(clock, self.boot.number, self.head.monotonic_time);
        self.input.inherit_clock(clock.first_boot < self.boot.number, previous_watermark);
    }

    fn append_own_anchor(&mut self, anchor: Anchor) {
        let first_boot = self.anchors.take_unstated_first_boot();
        self.append_anchor(anchor, first_boot);
    }

    fn append_anchor(&mut self, anchor: Anchor, first_boot: Option<u32>) {
        if let Some(first_boot) = first_boot {
            self.append_system_event(&SystemEvent::Clock { first_boot });
        }
        self.append_system_event(&SystemEvent::Anchor(anchor));
        self.anchors.last_sequence = Some(self.head.sequence);
        self.time_bounds.set_anchor(anchor);
    }

    /// Announces `key` under a seal of the current key, and signs with it from then on.
    pub fn rotate_key(&mut self, key: SigningKey, spool_bytes: u64) -> Result<(), RecordError> {
        self.record_system_event(&SystemEvent::Key { public_key: key.get_public_key() }, spool_bytes)?;
        self.close_segment();
        self.key = key;
        Ok(())
    }

    /// Returns the bounds that the last anchor gives for the true time at `monotonic_time`, which is not before it.
    pub fn estimate_time(&self, monotonic_time: u64) -> Option<TimeInterval> {
        self.time_bounds.estimate_time(monotonic_time)
    }

    /// Returns the width of the estimate of the present time, or zero without an anchor.
    pub fn get_time_uncertainty(&self) -> std::time::Duration {
        let estimate = self.time_bounds.estimate_time(self.clock.get_monotonic_time());
        std::time::Duration::from_nanos(estimate.map_or(0, |time| time.latest.abs_diff(time.earliest)))
    }

    /// Ends the boot. The spool's reserve always has space for this.
    ///
    /// Unless `are_sources_stored`, the next run cannot tell whose events this one misses. The boot then has no
    /// shutdown entry, so that the span until the next boot is incomplete.
    pub fn record_shutdown(&mut self, are_sources_stored: bool) {
        if std::mem::replace(&mut self.boot.is_shut_down, true) {
            return;
        }
        self.append_deferred_entries();
        if self.location.is_zone_unconfirmed {
            // The next boot needs the marker and the shutdown entry in one segment.
            self.close_segment();
        }
        self.append_final_watermark();
        if are_sources_stored && !self.boot.has_remote_source {
            if self.losses.has_pending_loss() {
                self.append_deferred_entries();
            }
            if std::mem::take(&mut self.location.is_zone_unconfirmed) {
                self.append_marker(&Event { event_type: system::UNCONFIRMED_ZONE, ..Event::default() });
            }
            // After a reboot, a loss continues from this entry, so no time may pass since its last declaration.
            self.entry_time = self.sources.iter_lost_names().next().map(|_| self.head.monotonic_time);
            self.append_system_event(&SystemEvent::Shutdown);
            self.entry_time = None;
        }
        self.close_segment();
    }

    /// Ends the boot without an entry.
    pub fn refuse_all_events(&mut self) {
        self.boot.is_shut_down = true;
    }

    pub fn set_input_queue(&mut self, input_queue: Arc<dyn InputQueue>) {
        self.input.set_queue(input_queue);
    }

    pub fn set_remote_source(&mut self, has_remote_source: bool) {
        self.boot.has_remote_source = has_remote_source;
    }

    /// Returns the bytes that the spool can still take from events that are not urgent.
    pub fn get_free_bytes(&self, spool_bytes: u64) -> u64 {
        self.spool_limit.get_event_limit_bytes().saturating_sub(spool_bytes + self.segments.get_unwritten_bytes())
    }

    fn check_space(&self, byte_count: u64, is_urgent: bool, spool_bytes: u64) -> Result<(), RecordError> {
        if self.boot.is_shut_down {
            return Err(RecordError::Closed);
        }
        let unwritten_bytes = self.segments.get_unwritten_bytes();
        self.spool_limit.check_space(byte_count, is_urgent, spool_bytes, unwritten_bytes)?;
        // No token may leave the robot before its boot number is durable.
        let is_boot_durable = self.segments.get_durable_count() > self.boot.first_sequence;
        if is_boot_durable { Ok(()) } else { Err(RecordError::SpoolStalled { unwritten_bytes }) }
    }

    /// Appends `event` with the head's time and zone, so that it covers no further span.
    #[cold]
    fn append_marker(&mut self, event: &Event<'_>) {
        let saved = (self.entry_time.replace(self.head.monotonic_time), self.location.pending_zone.take());
        self.append_event(event);
        (self.entry_time, self.location.pending_zone) = saved;
    }

    /// Appends the recovery, source list, overflow and anchor entries that must precede the next entry.
    fn append_deferred_entries(&mut self) {
        self.append_recovery(None);
        self.append_changed_source_list();
        for loss in self.losses.take_pending_losses() {
            self.confirmations.keys.clear();
            self.append_declaration(&loss, false);
        }
        let head_time = if self.boot.is_shut_down { u64::MAX } else { self.head.monotonic_time };
        if let Some((anchor, first_boot)) = self.anchors.take_inherited_anchor(head_time) {
            self.append_anchor(anchor, first_boot);
        }
        if let Some(anchor) = self.anchors.take_deferred_anchor(self.entry_time.unwrap_or(u64::MAX)) {
            self.append_own_anchor(anchor);
        }
    }

    fn append_system_event(&mut self, event: &SystemEvent) {
        self.append_named_system_event(event, "");
    }

    #[cold]
    fn append_named_system_event(&mut self, event: &SystemEvent, source: &str) {
        let (event_type, payload) = (event.get_type(), &event.encode());
        self.append_event(&Event { event_type, payload, source: Some(source), ..Event::default() });
    }

    fn append_event(&mut self, event: &Event<'_>) -> Token {
        let sequence = self.next_sequence;
        let now = self.clock.get_monotonic_time();
        let mut monotonic_time = self.entry_time.unwrap_or(now);
        if self.boot.number == self.head.boot {
            monotonic_time = monotonic_time.max(self.head.monotonic_time);
        }
        let delay = if system::is_system_type(event.event_type) { EntryDelay::ZERO } else { self.event_delay };
        let header = Header {
            sequence,
            boot: self.boot.number,
            monotonic_time,
            wall_time: self.clock.get_wall_time().saturating_sub_unsigned(now.saturating_sub(monotonic_time)),
            hlc: self.time_bounds.advance_hlc(monotonic_time, event.citations),
            durable_count: self.segments.get_durable_count(),
            flags: EntryFlags { delay, ..EntryFlags::default() },
            ..Header::default()
        };
        let current_zone = self.location.pending_zone.take().unwrap_or_else(|| self.head.zone.clone());
        let entry = event.to_entry(header, &current_zone, self.salts.get_seed(sequence));
        if self.payloads.has_deferred_types() {
            return self.append_with_deferral(event, entry);
        }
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
        self.segments.push_entry(self.head.chain, self.head.hash, entry);
        (self.head.sequence, self.head.hash, self.head.monotonic_time) = (header.sequence, hash, header.monotonic_time);
        self.head.bounds = BoundingBox::union(self.head.bounds, header.pose.map(BoundingBox::from));
        self.head_wall_time = header.wall_time;
        self.next_sequence = header.sequence + 1;
        if self.segments.is_full() {
            self.close_segment();
        }
    }

    fn seal_head(&mut self) {
        self.segments.seal_head(&self.head, self.time_bounds.estimate_time(self.head.monotonic_time));
    }

    /// Seals the head, if it is unsealed, and queues the segment that ends there.
    pub fn close_segment(&mut self) {
        self.mark_unconfirmed_zone();
        if self.segments.count_open_entries() == 0 {
            return;
        }
        let clock_offset = self.get_clock_offset();
        self.seal_head();
        self.payloads.close_segment(clock_offset);
        self.losses.set_named_start_time(None);
        self.segments.close_segment(&self.head, clock_offset, self.key.clone());
    }

    /// Returns the entries after the last seal, as a segment without a seal.
    pub fn encode_tail(&self) -> Option<EncodedSegment> {
        self.segments.encode_tail(&self.head, self.get_clock_offset())
    }

    /// Returns the best guess of true time minus monotonic time. It only orders uploads.
    pub fn get_clock_offset(&self) -> i64 {
        let estimate = self.time_bounds.estimate_time(self.head.monotonic_time);
        let time = estimate.map_or(self.head_wall_time, |time| time.earliest.midpoint(time.latest));
        time.wrapping_sub_unsigned(self.head.monotonic_time)
    }

    /// Whether more than an anchor is unsealed. An anchor alone is not worth a segment.
    pub fn has_unsealed_event(&self) -> bool {
        self.segments.count_open_entries() > usize::from(self.anchors.last_sequence == Some(self.head.sequence))
    }

    /// Returns the present reading of the hybrid logical clock.
    pub fn read_hlc(&self) -> u64 {
        self.time_bounds.read_hlc(self.clock.get_monotonic_time())
    }

    pub fn get_head(&self) -> &SealBody {
        &self.head
    }

    pub fn get_key(&self) -> &SigningKey {
        &self.key
    }

    pub fn follows_shutdown(&self) -> bool {
        self.boot.follows_shutdown
    }

    pub fn get_overflow_entry_count(&self) -> u64 {
        self.losses.get_overflow_entry_count()
    }

    pub fn get_refused_event_count(&self) -> u64 {
        self.losses.get_refused_event_count()
    }
}
