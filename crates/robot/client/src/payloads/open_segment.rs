//! Collects a chain's entries into payload segments.

use cbb_format::{ChainId, ChainRange, Entry, Hash, SegmentBuilder, SequenceRange};

use crate::spool::{SEGMENT_TARGET_BYTES, SegmentDescriptor};

/// The entries since the last payload segment. Those before the first deferred payload link the two segments, so a
/// node stores a whole capture as one range.
#[derive(Default)]
pub(super) struct OpenSegment {
    builder: SegmentBuilder,
    /// The times are those of the first and the last deferred payload.
    descriptor: Option<SegmentDescriptor>,
    has_payload: bool,
}

impl OpenSegment {
    /// Appends `entry`, which has `hash` and follows `previous_hash`. Returns whether the segment has reached its size.
    pub fn push_entry(&mut self, chain: ChainId, entry: &Entry<'_>, [previous_hash, hash]: [Hash; 2]) -> bool {
        let header = &entry.header;
        let descriptor = self.descriptor.get_or_insert_with(|| {
            self.builder.reset(chain, header.sequence, previous_hash);
            let sequences = SequenceRange::new(header.sequence, header.sequence);
            SegmentDescriptor {
                chain,
                range: ChainRange { sequences, previous_hash, last_hash: hash },
                boot: header.boot,
                first_monotonic_time: 0,
                last_monotonic_time: 0,
                clock_offset: 0,
                uncompressed_bytes: 0,
            }
        });
        self.builder.push_entry(entry);
        (descriptor.range.sequences.last, descriptor.range.last_hash) = (header.sequence, hash);
        if header.flags.deferred {
            if !std::mem::replace(&mut self.has_payload, true) {
                let delay_ns = header.flags.delay.to_nanoseconds().unsigned_abs();
                descriptor.first_monotonic_time = header.monotonic_time.saturating_sub(delay_ns);
            }
            descriptor.last_monotonic_time = header.monotonic_time;
        }
        let is_full = self.builder.get_uncompressed_length() >= SEGMENT_TARGET_BYTES;
        if is_full && !self.has_payload {
            self.descriptor = None;
        }
        is_full && self.has_payload
    }

    /// Returns the segment, if it has a deferred payload, and starts the next one.
    pub fn take_segment(&mut self, clock_offset: i64) -> Option<(SegmentDescriptor, SegmentBuilder)> {
        let descriptor = self.descriptor.take_if(|_| std::mem::take(&mut self.has_payload))?;
        let uncompressed_bytes = self.builder.get_uncompressed_length() as u32;
        Some((SegmentDescriptor { clock_offset, uncompressed_bytes, ..descriptor }, std::mem::take(&mut self.builder)))
    }
}
