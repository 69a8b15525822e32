//! SHA-256 of many messages at once.
//!
//! Messages are sorted by length, so that 16 neighbours fill the AVX-512 lanes for about the same
//! number of blocks. What remains when too few lanes are active runs on the SHA extensions, two
//! streams at a time to hide their latency. `journal/simd-hashing.md` has the measurements.

#[cfg(target_arch = "x86_64")]
mod avx512;
mod message;
#[cfg(target_arch = "x86_64")]
mod sha_ni;

use crate::Hash;
use message::Stream;
pub use message::{ChainInput, Message, Midstate};

/// Messages with at least this many blocks share the first bucket of the counting sort.
const BUCKET_COUNT: usize = 64;

/// An implementation of batched SHA-256 that this processor supports. All give the same results.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HashBackend {
    has_avx512: bool,
    has_sha_ni: bool,
}

impl HashBackend {
    /// Returns the fastest supported backend.
    pub fn detect() -> Self {
        #[cfg(target_arch = "x86_64")]
        return Self { has_avx512: avx512::is_supported(), has_sha_ni: sha_ni::is_supported() };
        #[cfg(not(target_arch = "x86_64"))]
        Self { has_avx512: false, has_sha_ni: false }
    }

    /// Returns every supported backend, the fastest first and the portable one last.
    pub fn list_supported() -> impl Iterator<Item = Self> {
        let best = Self::detect();
        [(true, true), (true, false), (false, true), (false, false)]
            .into_iter()
            .filter(move |&(has_avx512, has_sha_ni)| has_avx512 <= best.has_avx512 && has_sha_ni <= best.has_sha_ni)
            .map(|(has_avx512, has_sha_ni)| Self { has_avx512, has_sha_ni })
    }

    /// Returns the SHA-256 digest of each message.
    pub fn hash_messages<const HEAD: usize>(self, messages: &[Message<'_, HEAD>]) -> Vec<Hash> {
        let mut states = vec![Midstate::INITIAL; messages.len()];
        self.compress_messages::<HEAD, true>(messages, &mut states);
        states.iter().map(|state| state.to_hash()).collect()
    }

    /// Appends the state after each prefix to `midstates`.
    ///
    /// # Panics
    /// If the length of a prefix is not a multiple of 64.
    pub fn compress_prefixes(self, prefixes: &[Message<'_, 0>], midstates: &mut Vec<Midstate>) {
        let start = midstates.len();
        midstates.extend(prefixes.iter().map(|prefix| Midstate::start_prefix(prefix.body.len())));
        self.compress_messages::<0, false>(prefixes, &mut midstates[start..]);
    }

    /// For each midstate of each chain, appends `SHA-256(prefix || previous hash)` to the chain's
    /// `hashes`. Each step depends on the one before, so the chains advance side by side.
    pub fn finish_chains(self, chains: &mut [ChainInput<'_>]) {
        chains.sort_unstable_by_key(|chain| std::cmp::Reverse(chain.midstates.len()));
        chains.iter_mut().for_each(|chain| chain.hashes.reserve(chain.midstates.len()));
        #[cfg(target_arch = "x86_64")]
        if self.has_avx512 {
            for group in chains.chunks_mut(avx512::LANE_COUNT) {
                // SAFETY: `has_avx512` is set only after the features were detected.
                unsafe { avx512::advance_chains(group, self.get_minimum_lane_count()) };
            }
        }
        for chain in chains {
            #[cfg(target_arch = "x86_64")]
            if self.has_sha_ni {
                // SAFETY: `has_sha_ni` is set only after the features were detected.
                unsafe { sha_ni::finish_chain(chain) };
            }
            chain.finish_portably();
        }
    }

    /// Returns the number of active lanes below which one message at a time is faster.
    #[cfg(target_arch = "x86_64")]
    fn get_minimum_lane_count(self) -> usize {
        if self.has_sha_ni { 5 } else { 2 }
    }

    fn compress_messages<const HEAD: usize, const IS_PADDED: bool>(
        self,
        messages: &[Message<'_, HEAD>],
        states: &mut [Midstate],
    ) {
        let order = sort_by_descending_length::<HEAD, IS_PADDED>(messages);
        for group in order.chunks(16) {
            #[cfg_attr(not(target_arch = "x86_64"), expect(unused_mut))]
            let mut first_block = 0;
            #[cfg(target_arch = "x86_64")]
            if self.has_avx512 && group.len() >= self.get_minimum_lane_count() {
                first_block += messages[group[self.get_minimum_lane_count() - 1] as usize].count_blocks::<IS_PADDED>();
                // SAFETY: `has_avx512` is set only after the features were detected.
                unsafe { avx512::compress_messages::<HEAD, IS_PADDED>(messages, group, first_block, states) };
            }
            let unfinished_count =
                group.partition_point(|&index| messages[index as usize].count_blocks::<IS_PADDED>() > first_block);
            for pair in group[..unfinished_count].chunks(2) {
                let open_stream = |index: u32| {
                    Stream::new::<HEAD, IS_PADDED>(&messages[index as usize], first_block, states[index as usize].words)
                };
                let (mut longer, mut shorter) = (open_stream(pair[0]), pair.get(1).copied().map(open_stream));
                #[cfg(target_arch = "x86_64")]
                if self.has_sha_ni
                    && let Some(shorter) = &mut shorter
                {
                    // SAFETY: `has_sha_ni` is set only after the features were detected.
                    unsafe { sha_ni::compress_pair(&mut longer, shorter) };
                }
                for (stream, &index) in [Some(&mut longer), shorter.as_mut()].into_iter().flatten().zip(pair) {
                    states[index as usize].words = stream.finish_portably();
                }
            }
        }
    }
}

/// Returns the indexes of `messages`, by descending number of blocks.
fn sort_by_descending_length<const HEAD: usize, const IS_PADDED: bool>(messages: &[Message<'_, HEAD>]) -> Vec<u32> {
    let get_bucket =
        |message: &Message<'_, HEAD>| (BUCKET_COUNT - 1).saturating_sub(message.count_blocks::<IS_PADDED>());
    if messages.is_sorted_by_key(|message| std::cmp::Reverse(message.count_blocks::<IS_PADDED>())) {
        return (0..messages.len() as u32).collect();
    }
    let mut offsets = [0u32; BUCKET_COUNT];
    messages.iter().for_each(|message| offsets[get_bucket(message)] += 1);
    let long_count = offsets[0] as usize;
    offsets.iter_mut().fold(0, |start, offset| start + std::mem::replace(offset, start));
    let mut order = vec![0; messages.len()];
    for (index, message) in (0..).zip(messages) {
        let offset = &mut offsets[get_bucket(message)];
        order[*offset as usize] = index;
        *offset += 1;
    }
    order[..long_count].sort_unstable_by_key(|&index| std::cmp::Reverse(messages[index as usize].body.len()));
    order
}

/// The round constants of FIPS 180-4, section 4.2.2.
#[cfg(target_arch = "x86_64")]
const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5, 0xd807aa98,
    0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174, 0xe49b69c1, 0xefbe4786,
    0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da, 0x983e5152, 0xa831c66d, 0xb00327c8,
    0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967, 0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13,
    0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85, 0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819,
    0xd6990624, 0xf40e3585, 0x106aa070, 0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a,
    0x5b9cca4f, 0x682e6ff3, 0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7,
    0xc67178f2,
];

#[cfg(test)]
mod tests;
