//! Collects entries and seals into segments, and tracks each segment until the spool has synced it.

use cbb_format::limits::MAX_SEGMENT_SEALS;
use cbb_format::{
    ChainId, ChainRange, Compression, Entry, Hash, SealBody, SegmentBuilder, SequenceRange, SigningKey, TimeInterval,
};

use crate::spool::{EncodedSegment, SEGMENT_TARGET_BYTES, SegmentDescriptor};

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

/// The open segment, and the closed segments that the spool has yet to sync.
///
/// A parameter `head` is what a seal of the chain's last entry would state.
#[derive(Default)]
pub(crate) struct SegmentQueue {
    builder: SegmentBuilder,
    spare_builder: Option<SegmentBuilder>,
    open_previous_hash: Hash,
    open_first_monotonic_time: u64,
    open_seals: Vec<SealBody>,
    closed_segments: Vec<ClosedSegment>,
    /// The size of the closed segments that are not yet durable, including those being written.
    closed_bytes: u64,
    /// The number of entries of the chain that the spool has synced.
    durable_count: u64,
    /// Whether an urgent event was recorded since the last call of [`Self::take_closed_segments`].
    has_urgent_event: bool,
    /// Whether a declaration has contradicted a signed watermark since that call.
    has_retraction: bool,
    /// The number of entries up to the end of the last such declaration.
    retraction_entry_count: u64,
}

impl SegmentQueue {
    /// Continues a chain whose first `durable_count` entries are in the spool.
    pub fn new(durable_count: u64) -> Self {
        Self { durable_count, ..Self::default() }
    }

    /// Adds `entry`, which follows the entry of `chain` with `previous_hash`, to the open segment.
    pub fn push_entry(&mut self, chain: ChainId, previous_hash: Hash, entry: &Entry<'_>) {
        if self.builder.get_entry_count() == 0 {
            self.builder.reset(chain, entry.header.sequence, previous_hash);
            (self.open_previous_hash, self.open_first_monotonic_time) = (previous_hash, entry.header.monotonic_time);
        }
        self.builder.push_entry(entry);
    }

    /// Whether the open segment must be closed. Until then, the builder has capacity for every valid entry and two seals.
    pub fn is_full(&self) -> bool {
        self.builder.get_uncompressed_length() >= SEGMENT_TARGET_BYTES || self.open_seals.len() + 2 >= MAX_SEGMENT_SEALS
    }

    /// Adds a seal of `head` to the open segment, unless that is empty or has this seal.
    pub fn seal_head(&mut self, head: &SealBody, time_estimate: Option<TimeInterval>) {
        let is_sealed = self.open_seals.last().is_some_and(|seal| seal.sequence == head.sequence);
        if self.builder.get_entry_count() > 0 && !is_sealed {
            self.open_seals.push(SealBody { time_estimate, ..head.clone() });
        }
    }

    /// Closes the open segment, whose last entry is sealed. `key` will sign its seals.
    pub fn close_segment(&mut self, head: &SealBody, clock_offset: i64, key: SigningKey) {
        let descriptor = self.describe_open_segment(head, clock_offset);
        self.closed_bytes += u64::from(descriptor.uncompressed_bytes);
        self.closed_segments.push(ClosedSegment {
            builder: std::mem::replace(&mut self.builder, self.spare_builder.take().unwrap_or_default()),
            seals: std::mem::take(&mut self.open_seals),
            key,
            descriptor,
        });
    }

    /// Returns the open segment without a seal, unless it is empty.
    pub fn encode_tail(&self, head: &SealBody, clock_offset: i64) -> Option<EncodedSegment> {
        (self.count_open_entries() > 0).then(|| EncodedSegment {
            descriptor: self.describe_open_segment(head, clock_offset),
            bytes: self.builder.finish(Compression::None),
        })
    }

    fn describe_open_segment(&self, head: &SealBody, clock_offset: i64) -> SegmentDescriptor {
        SegmentDescriptor {
            chain: head.chain,
            range: ChainRange {
                sequences: SequenceRange::new(head.sequence + 1 - self.count_open_entries() as u64, head.sequence),
                previous_hash: self.open_previous_hash,
                last_hash: head.hash,
            },
            boot: head.boot,
            first_monotonic_time: self.open_first_monotonic_time,
            last_monotonic_time: head.monotonic_time,
            clock_offset,
            uncompressed_bytes: self.builder.get_uncompressed_length() as u32,
        }
    }

    pub fn count_open_entries(&self) -> usize {
        self.builder.get_entry_count()
    }

    /// Returns the closed segments. The caller reports each with [`Self::mark_durable`].
    pub fn take_closed_segments(&mut self) -> Vec<ClosedSegment> {
        (self.has_urgent_event, self.has_retraction) = (false, false);
        std::mem::take(&mut self.closed_segments)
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

    pub fn has_urgent_event(&self) -> bool {
        self.has_urgent_event
    }

    pub fn has_closed_segment(&self) -> bool {
        !self.closed_segments.is_empty()
    }

    /// Whether an urgent event, a zone change, a retraction or the size limit demands a write at once.
    pub fn is_seal_due(&self) -> bool {
        self.has_closed_segment() || !self.open_seals.is_empty() || self.has_retraction
    }

    pub fn get_unwritten_bytes(&self) -> u64 {
        self.closed_bytes + self.builder.get_uncompressed_length() as u64
    }

    pub fn get_durable_count(&self) -> u64 {
        self.durable_count
    }

    pub fn mark_urgent_event(&mut self) {
        self.has_urgent_event = true;
    }

    /// Records that the first `entry_count` entries end with a declaration that contradicts a signed watermark.
    pub fn mark_retraction(&mut self, entry_count: u64) {
        (self.has_retraction, self.retraction_entry_count) = (true, entry_count);
    }

    pub fn has_unsynced_retraction(&self) -> bool {
        self.durable_count < self.retraction_entry_count
    }
}
