//! SHA-256 of many messages at once.
//!
//! Messages are sorted by length, so that 16 neighbours fill the AVX-512 lanes for about the same
//! number of blocks. What remains when too few lanes are active runs on the SHA extensions, two
//! streams at a time to hide their latency. `journal/decisions/simd-hashing.md` has the measurements.

#[cfg(target_arch = "x86_64")]
mod avx512;
mod message;
#[cfg(target_arch = "x86_64")]
mod sha_ni;

use std::cell::Cell;
use std::cmp::Reverse;

use crate::Hash;
use message::{BLOCK_BYTES, Block, Window, convert_to_hash};
pub use message::{ChainInput, Message, Midstate};

const LANE_COUNT: usize = 16;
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
        thread_local!(static WINDOWS: Cell<Vec<Window>> = const { Cell::new(Vec::new()) });
        let (mut hashes, mut windows) = (vec![Hash::ZERO; messages.len()], WINDOWS.take());
        windows.resize_with(LANE_COUNT, || Window::EMPTY);
        for group in sort_by_descending_length(messages, Message::count_blocks).chunks(LANE_COUNT) {
            let mut words = [Midstate::INITIAL.words; LANE_COUNT];
            for first_block in (0..messages[group[0] as usize].count_blocks()).step_by(Window::BLOCK_COUNT) {
                let mut runs = [&[][..]; LANE_COUNT];
                for ((&index, window), run) in group.iter().zip(&mut windows).zip(&mut runs) {
                    if first_block < messages[index as usize].count_blocks() {
                        *run = messages[index as usize].copy_blocks(first_block, window);
                    }
                }
                self.compress_runs(runs, &mut words);
            }
            group.iter().zip(words).for_each(|(&index, words)| hashes[index as usize] = convert_to_hash(words));
        }
        WINDOWS.set(windows);
        hashes
    }

    /// Appends the state after each prefix to `midstates`.
    ///
    /// # Panics
    /// If the length of a prefix is not a multiple of 64.
    pub fn compress_prefixes(self, prefixes: &[&[u8]], midstates: &mut Vec<Midstate>) {
        let start = midstates.len();
        midstates.extend(prefixes.iter().map(|prefix| Midstate::start_prefix(prefix.len())));
        for group in sort_by_descending_length(prefixes, |prefix| prefix.len() / BLOCK_BYTES).chunks(LANE_COUNT) {
            let (mut runs, mut words) = ([&[][..]; LANE_COUNT], [Midstate::INITIAL.words; LANE_COUNT]);
            group.iter().zip(&mut runs).for_each(|(&index, run)| *run = prefixes[index as usize].as_chunks().0);
            self.compress_runs(runs, &mut words);
            group.iter().zip(words).for_each(|(&index, words)| midstates[start + index as usize].words = words);
        }
    }

    /// For each midstate of each chain, appends `SHA-256(prefix || previous hash)` to the chain's
    /// `hashes`. Each step depends on the one before, so the chains advance side by side.
    pub fn finish_chains(self, chains: &mut [ChainInput<'_>]) {
        chains.sort_unstable_by_key(|chain| Reverse(chain.midstates.len()));
        chains.iter_mut().for_each(|chain| chain.hashes.reserve(chain.midstates.len()));
        #[cfg(target_arch = "x86_64")]
        if self.has_avx512 {
            for group in chains.chunks_mut(LANE_COUNT) {
                // SAFETY: `has_avx512` is set only after the features were detected.
                unsafe { avx512::advance_chains(group, self.get_minimum_lane_count()) };
            }
        }
        #[cfg(target_arch = "x86_64")]
        if self.has_sha_ni {
            // SAFETY: `has_sha_ni` is set only after the features were detected.
            unsafe {
                chains.as_chunks_mut::<2>().0.iter_mut().for_each(|pair| sha_ni::advance_chains(pair));
                chains.as_chunks_mut::<1>().0.iter_mut().for_each(|chain| sha_ni::advance_chains(chain));
            }
        }
        chains.iter_mut().for_each(ChainInput::finish_portably);
    }

    /// Returns the number of active lanes below which one message at a time is faster.
    #[cfg(target_arch = "x86_64")]
    fn get_minimum_lane_count(self) -> usize {
        if self.has_sha_ni { 5 } else { 2 }
    }

    /// Compresses each of `runs`, which are sorted by descending length, into its element of `words`.
    #[inline]
    fn compress_runs(self, runs: [&[Block]; LANE_COUNT], words: &mut [[u32; 8]; LANE_COUNT]) {
        #[cfg_attr(not(target_arch = "x86_64"), expect(unused_mut))]
        let mut first_block = 0;
        #[cfg(target_arch = "x86_64")]
        if self.has_avx512 && !runs[self.get_minimum_lane_count() - 1].is_empty() {
            first_block = runs[self.get_minimum_lane_count() - 1].len();
            // SAFETY: `has_avx512` is set only after the features were detected.
            unsafe { avx512::compress_runs(&runs, first_block, words) };
        }
        let pairs = runs.as_chunks::<2>().0.iter().zip(words.as_chunks_mut::<2>().0);
        for (pair, words) in pairs.take_while(|(pair, _)| pair[0].len() > first_block) {
            #[cfg_attr(not(target_arch = "x86_64"), expect(unused_mut))]
            let mut pair = pair.map(|run| run.get(first_block..).unwrap_or_default());
            #[cfg(target_arch = "x86_64")]
            if self.has_sha_ni {
                // SAFETY: `has_sha_ni` is set only after the features were detected.
                unsafe { sha_ni::compress_pair(pair, words) };
                pair = [&pair[0][pair[1].len()..], &[]];
            }
            pair.into_iter()
                .zip(words)
                .filter(|(run, _)| !run.is_empty())
                .for_each(|(run, words)| message::compress256(words, run));
        }
    }
}

/// Returns the indexes of `messages`, by descending number of blocks.
fn sort_by_descending_length<T>(messages: &[T], count_blocks: impl Fn(&T) -> usize) -> Vec<u32> {
    if messages.is_sorted_by_key(|message| Reverse(count_blocks(message))) {
        return (0..messages.len() as u32).collect();
    }
    let get_bucket = |message: &T| (BUCKET_COUNT - 1).saturating_sub(count_blocks(message));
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
    order[..long_count].sort_unstable_by_key(|&index| Reverse(count_blocks(&messages[index as usize])));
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
