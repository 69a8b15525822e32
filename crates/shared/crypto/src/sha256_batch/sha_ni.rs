//! SHA-256 with the x86 SHA extensions. One stream is bound by the latency of `sha256rnds2`, which
//! is twice its reciprocal throughput, so two streams run interleaved.

use std::arch::x86_64::*;

use super::message::Block;
use super::{ChainInput, ROUND_CONSTANTS};
use crate::Hash;

/// The state in the instructions' layout: words (a, b, e, f) and (c, d, g, h), from high to low.
type State = [__m128i; 2];

pub fn is_supported() -> bool {
    is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3")
}

#[inline]
#[target_feature(enable = "sha,ssse3")]
fn load_state(words: [u32; 8]) -> State {
    let [abcd, efgh]: [__m128i; 2] = bytemuck::cast(words);
    [
        _mm_shuffle_epi32::<0xb1>(_mm_unpacklo_epi64(efgh, abcd)),
        _mm_shuffle_epi32::<0xb1>(_mm_unpackhi_epi64(efgh, abcd)),
    ]
}

/// Returns words (a, b, c, d) and (e, f, g, h), from low to high.
#[inline]
#[target_feature(enable = "sha,ssse3")]
fn unload_state([abef, cdgh]: State) -> [__m128i; 2] {
    [
        _mm_shuffle_epi32::<0xb1>(_mm_unpackhi_epi64(abef, cdgh)),
        _mm_shuffle_epi32::<0xb1>(_mm_unpacklo_epi64(abef, cdgh)),
    ]
}

#[inline]
#[target_feature(enable = "sha,ssse3")]
fn swap_bytes<const COUNT: usize>(mut vectors: [__m128i; COUNT]) -> [__m128i; COUNT] {
    for vector in &mut vectors {
        *vector = _mm_shuffle_epi8(*vector, _mm_set_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203));
    }
    vectors
}

/// Runs rounds `4 QUAD..4 QUAD + 4` of each stream.
#[inline]
#[target_feature(enable = "sha,ssse3")]
fn run_rounds<const STREAMS: usize, const QUAD: usize>(
    states: &mut [State; STREAMS],
    schedules: &mut [[__m128i; 4]; STREAMS],
) {
    let constants: __m128i = bytemuck::cast(ROUND_CONSTANTS.as_chunks::<4>().0[QUAD]);
    for ([abef, cdgh], schedule) in states.iter_mut().zip(schedules) {
        if QUAD >= 4 {
            let [oldest, older, newer, newest] = [QUAD, QUAD + 1, QUAD + 2, QUAD + 3].map(|index| schedule[index % 4]);
            let partial = _mm_add_epi32(_mm_sha256msg1_epu32(oldest, older), _mm_alignr_epi8::<4>(newest, newer));
            schedule[QUAD % 4] = _mm_sha256msg2_epu32(partial, newest);
        }
        let inputs = _mm_add_epi32(schedule[QUAD % 4], constants);
        *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, inputs);
        *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(inputs));
    }
}

/// Compresses one block into each of `$states`. As a function, this is not inlined, and passes its vectors in memory.
macro_rules! compress_blocks {
    ($states:ident, $schedules:expr) => { compress_blocks!($states, $schedules, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15) };
    ($states:ident, $schedules:expr, $($quad:literal)*) => {
        let (initial, mut schedules) = ($states, $schedules);
        $(run_rounds::<_, $quad>(&mut $states, &mut schedules);)*
        for (state, initial) in $states.iter_mut().zip(initial) {
            *state = [_mm_add_epi32(state[0], initial[0]), _mm_add_epi32(state[1], initial[1])];
        }
    };
}

/// Compresses each of `runs`, which have equal lengths, into its element of `words`.
#[target_feature(enable = "sha,ssse3")]
pub fn compress_pair(runs: [&[Block]; 2], words: &mut [[u32; 8]; 2]) {
    let mut states = [load_state(words[0]), load_state(words[1])];
    let load_block = |block: &Block| swap_bytes::<4>(bytemuck::cast(*block));
    for (left, right) in runs[0].iter().zip(runs[1]) {
        compress_blocks!(states, [load_block(left), load_block(right)]);
    }
    *words = bytemuck::cast([unload_state(states[0]), unload_state(states[1])]);
}

/// Advances `chains` side by side until one of them ends. The previous hashes stay in registers.
#[target_feature(enable = "sha,ssse3")]
pub fn advance_chains<const STREAMS: usize>(chains: &mut [ChainInput<'_>; STREAMS]) {
    let mut previous_words = chains.each_ref().map(|chain| swap_bytes::<2>(bytemuck::cast(chain.previous_hash.0)));
    for _ in 0..chains.iter().map(|chain| chain.midstates.len()).min().unwrap_or(0) {
        let zero = _mm_setzero_si128();
        let (mut states, mut schedules) = ([[zero; 2]; STREAMS], [[zero; 4]; STREAMS]);
        for index in 0..STREAMS {
            let (midstate, [low, high]) = (&chains[index].midstates[0], previous_words[index]);
            let length = _mm_set_epi32(midstate.final_bit_length as i32, 0, 0, 0);
            (states[index], schedules[index]) =
                (load_state(midstate.words), [low, high, _mm_set_epi32(0, 0, 0, i32::MIN), length]);
        }
        compress_blocks!(states, schedules);
        for index in 0..STREAMS {
            previous_words[index] = unload_state(states[index]);
            chains[index].push_hash(Hash(bytemuck::cast(swap_bytes(previous_words[index]))));
        }
    }
}
