//! Appends entries to a chain and decides where it is sealed. No I/O, signing or compression.

mod anchors;
mod events;
mod location;
mod losses;
mod schemas;
mod update_order;
mod watermarks;

use std::sync::Arc;

use bytes::Bytes;
use cbb_format::limits::MAX_SEGMENT_SEALS;
use cbb_format::system::{self, Anchor, Genesis, SystemEvent};
use cbb_format::{
    BoundingBox, ChainId, ChainRange, Compression, Entry, EntryDelay, EntryFlags, Hash, Header, Name, SALT_RUN_LENGTH,
    SaltSeed, SealBody, SegmentBuilder, SequenceRange, SigningKey, SourceList, TimeInterval, Token,
};
use cbb_platform::{Clock, Platform};

use crate::clock_file::ClockFile;
use crate::source_table::SourceTable;
use crate::spool::{ChainState, EncodedSegment, SEGMENT_TARGET_BYTES, SegmentDescriptor};
use crate::time_bounds::TimeBounds;
use crate::{CLOCK_START_TIME, Event, InputQueue, RecordError};
use anchors::AnchorQueue;
use location::Location;
use losses::LossLog;
use schemas::SchemaTable;

/// Entries that wait for the disk. A stall that outlasts this buffer is an overflow.
const WRITE_BUFFER_BYTES: u64 = 16 << 20;
/// The part of the write buffer that only urgent events may use.
const WRITE_BUFFER_RESERVE_BYTES: u64 = 2 << 20;
const MAX_SPOOL_RESERVE_BYTES: u64 = 64 << 20;
/// A builder's buffers are freed instead of reused if they exceed what doubling explains by this much.
const MAX_UNUSED_BUILDER_BYTES: usize = 64 << 10;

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
    /// The previous boot ended uncleanly, and this one has only its boot entry and its source list.
    is_recovery_pending: bool,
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
    /// Whether a declaration has contradicted a signed watermark since then.
    has_retraction: bool,
    /// The number of entries up to the end of the last such declaration.
    retraction_entry_count: u64,
    spool_limit_bytes: u64,

    losses: LossLog,
    location: Location,
    anchors: AnchorQueue,
    schemas: SchemaTable,
    sources: SourceTable,
    /// The payload of the last `cbb.sources`. `None` in a boot without watermarks.
    source_list: Option<SourceList>,
    /// The lowest watermark that this boot signs.
    first_watermark_time: u64,
    /// When the sources were last polled for a watermark.
    poll_time: u64,
    /// Whether the last seal was that of an idle robot.
    follows_idle_entry: bool,

    /// The events continue without the recorder, so the boot ends without a shutdown entry.
    has_remote_source: bool,
    input_queue: Option<Arc<dyn InputQueue>>,
    /// Input that this boot reads arrived after this monotonic time.
    input_start_time: u64,
    /// When this process opened the chain. An older event can precede one that the last boot lost.
    open_time: u64,
    /// The monotonic time of the previous boot's last entry.
    previous_boot_end_time: u64,
    /// The previous boot's last watermark.
    previous_watermark: Option<u64>,
    /// The monotonic time of the entries that are being appended, if it is not the present.
    entry_time: Option<u64>,
    /// The delay of the next entry that is not a system entry.
    event_delay: EntryDelay,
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
            has_retraction: false,
            retraction_entry_count: 0,
            losses: LossLog::default(),
            location: Location::default(),
            anchors: AnchorQueue::default(),
            schemas: SchemaTable::default(),
            sources: SourceTable::default(),
            source_list: None,
            first_watermark_time: 0,
            poll_time: 0,
            follows_idle_entry: false,
            has_remote_source: false,
            input_queue: None,
            input_start_time: platform.clock.get_monotonic_time(),
            open_time: platform.clock.get_monotonic_time(),
            previous_boot_end_time: 0,
            previous_watermark: None,
            entry_time: None,
            event_delay: EntryDelay::ZERO,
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
    pub fn start_boot(
        platform: &Platform,
        key: SigningKey,
        state: &ChainState,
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
        writer.location.is_zone_unconfirmed = state.is_zone_unconfirmed;
        writer.location.pending_zone = (state.is_zone_observed || state.has_unwritten_boot).then(Name::default);
        writer.previous_boot_end_time = writer.head.monotonic_time;
        (writer.input_start_time, writer.entry_time) = (start_time, Some(start_time));
        writer.boot_sequence = writer.next_sequence;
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
        !self.is_shut_down
            && self.losses.has_pending_loss()
            && (self.losses.has_undeclared_loss_before(self.head.monotonic_time) || is_zone_outdated())
    }

    /// Records such a loss without waiting for the next event. It may use a part of the reserve that events cannot.
    pub fn record_loss(&mut self, spool_bytes: u64) -> Result<(), RecordError> {
        if self.has_unrecorded_loss() {
            let used_bytes = spool_bytes.saturating_sub(self.get_reserve_bytes() / 8);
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
        self.boot_sequence > 0 && self.durable_count <= self.boot_sequence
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

    pub fn record_anchor(&mut self, anchor: Anchor, spool_bytes: u64) -> Result<(), RecordError> {
        self.anchors.discard_inherited_anchor();
        self.check_space(Event::default().estimate_stored_bytes(), false, spool_bytes)?;
        // After an unclean restart, the first event has until the first heartbeat to confirm the zone.
        let awaits_zone = self.is_recovery_pending && !self.head.zone.is_empty() && self.anchors.deferred.is_none();
        if self.has_waiting_input() || awaits_zone {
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
        self.anchors = AnchorQueue::inherit_clock(clock, self.boot, self.head.monotonic_time);
        // A pipe can outlive a boot, but not the monotonic clock.
        (self.input_start_time, self.previous_watermark) = match clock.first_boot < self.boot {
            true => (self.previous_boot_end_time, previous_watermark),
            // A watermark on an earlier clock precedes this clock's start.
            false => (CLOCK_START_TIME, previous_watermark.map(|_| CLOCK_START_TIME)),
        };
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
        if std::mem::replace(&mut self.is_shut_down, true) {
            return;
        }
        self.append_deferred_entries();
        if self.location.is_zone_unconfirmed {
            // The next boot needs the marker and the shutdown entry in one segment.
            self.close_segment();
        }
        self.append_final_watermark();
        if are_sources_stored && !self.has_remote_source {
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
        self.is_shut_down = true;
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

    pub fn set_remote_source(&mut self, has_remote_source: bool) {
        self.has_remote_source = has_remote_source;
    }

    /// Returns the bytes that the spool can still take from events that are not urgent.
    pub fn get_free_bytes(&self, spool_bytes: u64) -> u64 {
        self.get_event_limit_bytes().saturating_sub(spool_bytes + self.get_unwritten_bytes())
    }

    /// Returns the size of the spool without its reserve.
    pub fn get_event_limit_bytes(&self) -> u64 {
        self.spool_limit_bytes - self.get_reserve_bytes()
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
            self.append_declaration(&loss, false);
        }
        let head_time = if self.is_shut_down { u64::MAX } else { self.head.monotonic_time };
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
        let current_zone = self.location.pending_zone.take().unwrap_or_else(|| self.head.zone.clone());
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
        self.losses.set_named_start_time(None);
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
        (self.has_urgent_event, self.has_retraction) = (false, false);
        std::mem::take(&mut self.closed_segments)
    }

    pub fn has_urgent_event(&self) -> bool {
        self.has_urgent_event
    }

    pub fn mark_durable(&mut self, descriptor: &SegmentDescriptor) {
        self.closed_bytes -= u64::from(descriptor.uncompressed_bytes);
        self.durable_count = descriptor.range.sequences.last + 1;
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

    /// Whether an urgent event, a zone change, a retraction or the size limit demands a write at once.
    pub fn is_seal_due(&self) -> bool {
        self.has_closed_segment() || !self.open_seals.is_empty() || self.has_retraction
    }

    /// Whether more than an anchor is unsealed. An anchor alone is not worth a segment.
    pub fn has_unsealed_event(&self) -> bool {
        self.builder.get_entry_count() > usize::from(self.anchors.last_sequence == Some(self.head.sequence))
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
        self.losses.get_overflow_entry_count()
    }

    pub fn get_refused_event_count(&self) -> u64 {
        self.losses.get_refused_event_count()
    }
}
