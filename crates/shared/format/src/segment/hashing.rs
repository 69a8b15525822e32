//! Computes the entry hashes of a batch of segments in SIMD lanes.
//!
//! Salts, payload digests and the midstates over the entries' prefixes do not depend on other
//! entries, so each is one batch across all segments. Only the last block of an entry hash, which
//! holds the previous hash, is serial within a segment.

use cbb_crypto::{ChainInput, HashBackend, Message, Midstate};

use super::DecodedSegment;
use super::decoder::Disclosure;
use crate::Hash;
use crate::entry::{PAYLOAD_HEAD_BYTES, Salt, build_payload_head};

/// Prefixes are written and compressed in runs of about this size, which stay in the cache. It also
/// bounds memory, since dictionary-coded names can expand 256 times in a prefix.
const PREFIX_RUN_BYTES: usize = 12 << 10;
/// A run is a multiple of this many prefixes, so that they fill the widest backend.
const LANE_COUNT: usize = 16;

/// Appends the midstate of each entry of `segments` to `midstates`.
pub(super) fn compute_midstates(segments: &[&DecodedSegment], midstates: &mut Vec<Midstate>) {
    let backend = HashBackend::detect();
    let entry_count = segments.iter().map(|segment| segment.rows.len()).sum();
    let mut payload_digests = compute_payload_digests(backend, segments, entry_count).into_iter();
    let mut prefixes = Vec::with_capacity(PREFIX_RUN_BYTES.min(entry_count * 256) + LANE_COUNT * 256);
    let mut prefix_ends = Vec::with_capacity(entry_count.min(PREFIX_RUN_BYTES / 128 + LANE_COUNT));
    let mut flush_prefixes = |prefixes: &mut Vec<u8>, prefix_ends: &mut Vec<usize>| {
        let mut start = 0;
        let get_prefix = |end| &prefixes[std::mem::replace(&mut start, end)..end];
        backend.compress_prefixes(&prefix_ends.drain(..).map(get_prefix).collect::<Vec<_>>(), midstates);
        prefixes.clear();
    };
    for segment in segments {
        for (index, row) in segment.rows.iter().enumerate() {
            let payload_digest = match row.disclosure {
                Disclosure::Redacted(index) => segment.redacted_digests[index as usize],
                _ => payload_digests.next().expect("each disclosed payload has a digest"),
            };
            segment.get_entry(index).write_hash_prefix(&payload_digest, &mut prefixes);
            prefix_ends.push(prefixes.len());
            if prefixes.len() >= PREFIX_RUN_BYTES && prefix_ends.len().is_multiple_of(LANE_COUNT) {
                flush_prefixes(&mut prefixes, &mut prefix_ends);
            }
        }
    }
    flush_prefixes(&mut prefixes, &mut prefix_ends);
}

impl DecodedSegment {
    /// Returns the salted digest of each payload that is not redacted.
    pub fn compute_payload_digests(&self) -> Vec<Hash> {
        compute_payload_digests(HashBackend::detect(), &[self], self.rows.len())
    }
}

/// Returns the salted digest of each payload that is not redacted.
fn compute_payload_digests(backend: HashBackend, segments: &[&DecodedSegment], entry_count: usize) -> Vec<Hash> {
    let mut salt_messages = Vec::with_capacity(entry_count);
    for row in segments.iter().flat_map(|segment| &segment.rows) {
        if let Disclosure::Seeded(seed) = row.disclosure {
            salt_messages.push(Message { head: seed.build_salt_input(row.header.sequence), body: &[] });
        }
    }
    let mut salt_digests = backend.hash_messages(&salt_messages).into_iter();

    let mut messages: Vec<Message<'_, PAYLOAD_HEAD_BYTES>> = Vec::with_capacity(entry_count);
    for segment in segments {
        for row in &segment.rows {
            let salt = match row.disclosure {
                Disclosure::Seeded(_) => {
                    Salt::from_digest(salt_digests.next().expect("each seeded payload has a salt"))
                }
                Disclosure::Salted(salt) => salt,
                Disclosure::Redacted(_) => continue,
            };
            messages.push(Message { head: build_payload_head(salt), body: segment.get_payload_bytes(row) });
        }
    }
    backend.hash_messages(&messages)
}

/// Fills in the hashes of `segments` from the output of [`compute_midstates`] for the same segments.
pub(super) fn finish_hashes<'a>(segments: impl Iterator<Item = &'a mut DecodedSegment>, mut midstates: &[Midstate]) {
    let mut chains: Vec<_> = segments
        .map(|segment| ChainInput {
            previous_hash: segment.previous_hash,
            midstates: midstates.split_off(..segment.rows.len()).expect("each entry has a midstate"),
            hashes: &mut segment.hashes,
        })
        .collect();
    HashBackend::detect().finish_chains(&mut chains);
}
