//! Encodes entries into a segment.

use std::collections::HashMap;

use bytes::{BufMut, Bytes};
use smallvec::SmallVec;

use super::envelope::write_envelope;
use super::row_flags;
use super::section::{Compression, Section};
use crate::codec::{WriteExt, write_option};
use crate::{ChainId, Entry, Hash, Header, Name, Payload, Pose, SaltSeed, Seal, TokenSignature};

/// Most segments have no more names than this. Comparing with them is cheaper than hashing.
const LINEAR_VALUE_COUNT: usize = 12;

/// Assigns indexes to values in order of first use.
#[derive(Debug, Clone, Default)]
struct Dictionary<T> {
    first_values: SmallVec<[T; LINEAR_VALUE_COUNT]>,
    later_indexes: HashMap<T, usize>,
}

impl<T: std::hash::Hash + Eq> Dictionary<T> {
    /// Writes the index of `value`. Returns true if it is new, so that its literal must follow.
    fn write_index(&mut self, value: T, output: &mut Vec<u8>) -> bool {
        let next_index = self.first_values.len() + self.later_indexes.len();
        let index = match self.first_values.iter().position(|known| *known == value) {
            Some(index) => index,
            None if next_index < LINEAR_VALUE_COUNT => {
                self.first_values.push(value);
                next_index
            }
            None => *self.later_indexes.entry(value).or_insert(next_index),
        };
        output.put_varint(index as u64);
        index == next_index
    }

    fn clear(&mut self) {
        self.first_values.clear();
        self.later_indexes.clear();
    }
}

/// Accumulates consecutive entries and their seals. It computes no hash.
#[derive(Debug, Clone, Default)]
pub struct SegmentBuilder {
    chain: ChainId,
    first_sequence: u64,
    previous_hash: Hash,
    entry_count: usize,
    seal_count: usize,
    seals: Vec<u8>,
    headers: Vec<u8>,
    payloads: Vec<u8>,
    names: Dictionary<Name>,
    chains: Dictionary<ChainId>,
    previous: RowState,
}

/// The values that a row repeats or encodes as differences.
#[derive(Debug, Clone, Default)]
struct RowState {
    header: Header,
    pose: Pose,
    zone: Name,
    source: Name,
    seed: Option<SaltSeed>,
}

impl SegmentBuilder {
    /// Starts a segment whose first entry has `first_sequence` and follows `previous_hash`.
    pub fn new(chain: ChainId, first_sequence: u64, previous_hash: Hash) -> Self {
        Self { chain, first_sequence, previous_hash, ..Self::default() }
    }

    /// Starts another segment in the same buffers.
    pub fn reset(&mut self, chain: ChainId, first_sequence: u64, previous_hash: Hash) {
        (self.chain, self.first_sequence, self.previous_hash) = (chain, first_sequence, previous_hash);
        (self.entry_count, self.seal_count) = (0, 0);
        self.seals.clear();
        self.headers.clear();
        self.payloads.clear();
        self.names.clear();
        self.chains.clear();
        self.previous = RowState::default();
    }

    /// Makes the buffers of an empty builder resident, so that pushing `payload_bytes` of typical
    /// entries causes no allocation and no page fault.
    pub fn prefault_buffers(&mut self, payload_bytes: usize) {
        for (buffer, byte_count) in [(&mut self.payloads, payload_bytes), (&mut self.headers, payload_bytes / 4)] {
            if buffer.is_empty() && buffer.capacity() < byte_count {
                // Zeroed memory could be mapped lazily.
                *buffer = vec![1; byte_count];
                buffer.clear();
            }
        }
    }

    /// Replaces the hash that the first entry follows.
    pub fn set_previous_hash(&mut self, previous_hash: Hash) {
        self.previous_hash = previous_hash;
    }

    /// Returns the number of entries pushed.
    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    /// Returns the size of both sections before compression.
    pub fn get_uncompressed_length(&self) -> usize {
        self.headers.len() + self.payloads.len()
    }

    /// Returns the allocated size of both sections.
    pub fn get_capacity(&self) -> usize {
        self.headers.capacity() + self.payloads.capacity()
    }

    /// Appends a valid entry. Its sequence number is implied by its position.
    pub fn push_entry(&mut self, entry: &Entry<'_>) {
        let (header, previous) = (&entry.header, &mut self.previous);
        let has_new_seed = matches!(entry.payload, Payload::Seeded { seed, .. } if Some(seed) != previous.seed);
        let flags = [
            (header.pose.is_some(), row_flags::POSE),
            (!entry.citations.is_empty(), row_flags::CITATIONS),
            (entry.zone != previous.zone, row_flags::NEW_ZONE),
            (header.durable_count != previous.header.durable_count, row_flags::NEW_DURABLE_COUNT),
            (has_new_seed, row_flags::NEW_SEED),
            (entry.source != previous.source, row_flags::NEW_SOURCE),
            (!entry.subjects.is_empty(), row_flags::SUBJECTS),
            (header.boot != previous.header.boot, row_flags::NEW_BOOT),
            (header.flags.urgent, row_flags::URGENT),
            (header.flags.retained, row_flags::RETAINED),
            (header.flags.observed, row_flags::OBSERVED),
            (header.flags.deferred, row_flags::DEFERRED),
            (matches!(entry.payload, Payload::Salted { .. }), row_flags::SALTED),
            (matches!(entry.payload, Payload::Redacted { .. }), row_flags::REDACTED),
        ]
        .into_iter()
        .fold(0, |flags, (is_set, bit)| if is_set { flags | bit } else { flags });

        let output = &mut self.headers;
        let mut write_name = |name: &str, output: &mut Vec<u8>| {
            if self.names.write_index(name.into(), output) {
                output.put_name(name);
            }
        };
        output.put_varint(flags | u64::from(header.flags.delay.0) << row_flags::DELAY_SHIFT);
        write_name(entry.event_type, output);
        let elapsed = header.monotonic_time.wrapping_sub(previous.header.monotonic_time) as i64;
        output.put_zigzag(elapsed);
        output.put_zigzag(header.wall_time.wrapping_sub(previous.header.wall_time).wrapping_sub(elapsed));
        output.put_zigzag((header.hlc.wrapping_sub(previous.header.hlc) as i64).wrapping_sub(elapsed));
        if flags & row_flags::NEW_BOOT != 0 {
            output.put_varint(header.boot.into());
        }
        if flags & row_flags::NEW_DURABLE_COUNT != 0 {
            output.put_zigzag(header.sequence.wrapping_sub(header.durable_count) as i64);
        }
        if flags & row_flags::NEW_ZONE != 0 {
            write_name(entry.zone, output);
            previous.zone = entry.zone.into();
        }
        if flags & row_flags::NEW_SOURCE != 0 {
            write_name(entry.source, output);
            previous.source = entry.source.into();
        }
        if let Some(pose) = header.pose {
            output.put_zigzag(pose.x_mm.wrapping_sub(previous.pose.x_mm).into());
            output.put_zigzag(pose.y_mm.wrapping_sub(previous.pose.y_mm).into());
            output.put_zigzag(pose.heading.wrapping_sub(previous.pose.heading).into());
            previous.pose = pose;
        }
        if !entry.subjects.is_empty() {
            output.put_varint(entry.subjects.len() as u64);
            entry.subjects.iter().for_each(|subject| write_name(subject, output));
        }
        if !entry.citations.is_empty() {
            output.put_varint(entry.citations.len() as u64);
        }
        for citation in entry.citations {
            let token = &citation.token;
            if self.chains.write_index(token.chain, output) {
                output.put_slice(&token.chain.0);
            }
            output.put_varint(token.sequence);
            output.put_varint(token.boot.into());
            output.put_zigzag(header.hlc.wrapping_sub(token.hlc) as i64);
            output.put_zigzag(token.sequence.wrapping_sub(token.durable_count) as i64);
            output.put_slice(&token.hash.0);
            write_option(output, citation.signature, TokenSignature::write);
        }
        match entry.payload {
            Payload::Seeded { seed, .. } if has_new_seed => {
                output.put_slice(&seed.0);
                previous.seed = Some(seed);
            }
            Payload::Seeded { .. } => {}
            Payload::Salted { salt, .. } => output.put_slice(&salt.0),
            Payload::Redacted { digest } => output.put_slice(&digest.0),
        }
        if let Some(bytes) = entry.payload.get_bytes() {
            output.put_varint(bytes.len() as u64);
            self.payloads.put_slice(bytes);
        }
        previous.header = *header;
        self.entry_count += 1;
    }

    /// Appends the seal of an entry of this segment. Seals must be pushed in ascending order.
    pub fn push_seal(&mut self, seal: &Seal) {
        seal.write(&mut self.seals);
        self.seal_count += 1;
    }

    /// Returns the encoded segment.
    pub fn finish(&self, compression: Compression) -> Bytes {
        let mut output = self.encode_headers(compression);
        Section::write(&self.payloads, compression.get_payload_parameters(), &mut output);
        output.into()
    }

    /// Returns the segment up to its payload section.
    pub(super) fn encode_headers(&self, compression: Compression) -> Vec<u8> {
        let mut output = Vec::with_capacity(128 + self.seals.len() + self.headers.len());
        let start = (self.chain, self.first_sequence, self.previous_hash);
        write_envelope(start, self.entry_count as u64, (self.seal_count, &self.seals), &mut output);
        Section::write(&self.headers, compression.get_header_parameters(self.headers.len()), &mut output);
        output
    }
}
