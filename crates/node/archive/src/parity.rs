//! Reed-Solomon parity, which restores an object of which about 1% is damaged.
//!
//! The object is divided into at most [`MAX_FRAGMENTS`] fragments of equal length. A checksum of each
//! locates the damage, and each recovery fragment restores any one of them.

use std::borrow::Cow;

use bytes::Bytes;
use cbb_format::codec::compute_checksum;
use cbb_storage::cold::Chunks;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use serde::{Deserialize, Serialize};

const MAX_FRAGMENTS: usize = 1000;
const FRAGMENTS_PER_RECOVERY_FRAGMENT: usize = 100;
/// Damage across the boundary of two fragments needs both.
const MIN_RECOVERY_FRAGMENTS: usize = 2;
/// Fragments are coded in slices of this length, so that the working set fits the second-level cache.
const SLICE_BYTES: usize = 512;

/// The parity of one object.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Parity {
    object_length: usize,
    checksums: Vec<u32>,
    recovery_fragments: Vec<Bytes>,
}

fn compute_fragment_length(object_length: usize) -> usize {
    object_length.div_ceil(MAX_FRAGMENTS).max(1).next_multiple_of(SLICE_BYTES)
}

fn pad_slice(mut slice: Cow<'_, [u8]>) -> Cow<'_, [u8]> {
    if slice.len() < SLICE_BYTES {
        slice.to_mut().resize(SLICE_BYTES, 0);
    }
    slice
}

/// Returns the slice of `object` at `offset`, padded with zeros.
fn get_slice(object: &[u8], offset: usize) -> Cow<'_, [u8]> {
    let rest = object.get(offset..).unwrap_or_default();
    pad_slice(rest[..rest.len().min(SLICE_BYTES)].into())
}

impl Parity {
    /// Computes the parity of `object`. It blocks.
    pub fn compute(object: &Chunks) -> Result<Self, reed_solomon_simd::Error> {
        let object_length = object.get_length();
        let fragment_length = compute_fragment_length(object_length);
        let read = |start: usize, length: usize| object.read_range(start..start + length);
        let starts = (0..object_length).step_by(fragment_length);
        let checksums: Vec<u32> = starts.map(|start| compute_checksum(&read(start, fragment_length))).collect();
        let recovery_count = checksums.len().div_ceil(FRAGMENTS_PER_RECOVERY_FRAGMENT).max(MIN_RECOVERY_FRAGMENTS);
        let mut encoder = ReedSolomonEncoder::new(checksums.len(), recovery_count, SLICE_BYTES)?;
        let mut fragments = vec![Vec::new(); recovery_count];
        for offset in (0..fragment_length).step_by(SLICE_BYTES) {
            for index in 0..checksums.len() {
                encoder.add_original_shard(pad_slice(read(index * fragment_length + offset, SLICE_BYTES)))?;
            }
            for (fragment, slice) in fragments.iter_mut().zip(encoder.encode()?.recovery_iter()) {
                fragment.extend_from_slice(slice);
            }
        }
        let recovery_fragments = fragments.into_iter().map(Bytes::from).collect();
        Ok(Self { object_length, checksums, recovery_fragments })
    }

    /// Returns the original bytes of `object`, or why they cannot be restored. It blocks.
    pub fn restore_object(&self, mut object: Vec<u8>) -> Result<Vec<u8>, String> {
        object.resize(self.object_length, 0);
        let (damaged, limit) = (self.list_damaged_fragments(&object), self.recovery_fragments.len());
        if damaged.len() > limit {
            return Err(format!("{} fragments are damaged, and the parity restores at most {limit}", damaged.len()));
        }
        self.decode_fragments(&mut object, &damaged).map_err(|error| error.to_string())?;
        let is_intact = self.list_damaged_fragments(&object).is_empty();
        is_intact.then_some(object).ok_or_else(|| "the restored fragments do not match their checksums".into())
    }

    fn list_damaged_fragments(&self, object: &[u8]) -> Vec<usize> {
        let fragments = object.chunks(compute_fragment_length(self.object_length)).zip(&self.checksums).enumerate();
        fragments
            .filter(|(_, (bytes, expected))| compute_checksum(bytes) != **expected)
            .map(|(index, _)| index)
            .collect()
    }

    fn decode_fragments(&self, object: &mut [u8], damaged: &[usize]) -> Result<(), reed_solomon_simd::Error> {
        let fragment_length = compute_fragment_length(self.object_length);
        let mut decoder = ReedSolomonDecoder::new(self.checksums.len(), self.recovery_fragments.len(), SLICE_BYTES)?;
        for offset in (0..fragment_length).step_by(SLICE_BYTES) {
            for index in (0..self.checksums.len()).filter(|index| !damaged.contains(index)) {
                decoder.add_original_shard(index, get_slice(object, index * fragment_length + offset))?;
            }
            for (index, fragment) in self.recovery_fragments.iter().enumerate() {
                decoder.add_recovery_shard(index, get_slice(fragment, offset))?;
            }
            for (index, slice) in decoder.decode()?.restored_original_iter() {
                let target = object.iter_mut().skip(index * fragment_length + offset);
                target.zip(slice).for_each(|(byte, restored)| *byte = *restored);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restores_as_many_fragments_as_it_has_recovery_fragments() {
        for length in [1_usize, 511, 513, 70_001, 1_300_003] {
            let original: Vec<u8> = (0..length).map(|index| compute_checksum(&index.to_le_bytes()) as u8).collect();
            let mut chunks = Chunks::default();
            original.chunks(700).for_each(|chunk| chunks.push(Bytes::copy_from_slice(chunk)));
            let parity = Parity::compute(&chunks).unwrap();
            let damage_fragments = |count| {
                let mut object = original.clone();
                object.chunks_mut(compute_fragment_length(length)).rev().take(count).for_each(|bytes| bytes[0] ^= 1);
                object
            };
            let limit = parity.recovery_fragments.len();
            let truncated = original[..length.saturating_sub(300)].to_vec();
            for object in [original.clone(), damage_fragments(limit), truncated, [&original[..], b"end"].concat()] {
                assert!(parity.restore_object(object).unwrap() == original, "length={length}");
            }
            assert_eq!(parity.restore_object(damage_fragments(limit + 1)).is_err(), parity.checksums.len() > limit);
        }
    }
}
