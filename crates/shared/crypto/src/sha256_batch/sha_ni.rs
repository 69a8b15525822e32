//! SHA-256 with the x86 SHA extensions. One stream is bound by the latency of `sha256rnds2`, which
//! is twice its reciprocal throughput, so two streams run interleaved.

use std::arch::x86_64::*;

use super::message::{Block, Stream};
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

#[inline]
#[target_feature(enable = "sha,ssse3")]
fn compress_blocks<const STREAMS: usize>(
    initial: [State; STREAMS],
    mut schedules: [[__m128i; 4]; STREAMS],
) -> [State; STREAMS] {
    let mut states = initial;
    macro_rules! run_quads {
        ($($quad:literal)*) => { $(run_rounds::<STREAMS, $quad>(&mut states, &mut schedules);)* };
    }
    run_quads!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for (state, initial) in states.iter_mut().zip(initial) {
        *state = [_mm_add_epi32(state[0], initial[0]), _mm_add_epi32(state[1], initial[1])];
    }
    states
}

/// Advances both streams until one of them ends.
#[target_feature(enable = "sha,ssse3")]
pub fn compress_pair<'a>(left: &mut Stream<'a>, right: &mut Stream<'a>) {
    let mut states = [load_state(left.words), load_state(right.words)];
    let load_block = |block: &Block| swap_bytes::<4>(bytemuck::cast(*block));
    let mut block_count = 0;
    for (left_block, right_block) in left.get_runs().into_iter().flatten().zip(right.get_runs().into_iter().flatten()) {
        states = compress_blocks(states, [load_block(left_block), load_block(right_block)]);
        block_count += 1;
    }
    for (stream, state) in [left, right].into_iter().zip(states) {
        stream.words = bytemuck::cast(unload_state(state));
        stream.skip_blocks(block_count);
    }
}

/// Computes all remaining hashes of `chain`. The previous hash stays in registers.
#[target_feature(enable = "sha,ssse3")]
pub fn finish_chain(chain: &mut ChainInput<'_>) {
    let mut previous_words = swap_bytes::<2>(bytemuck::cast(chain.previous_hash.0));
    for midstate in chain.midstates {
        let schedule = [
            previous_words[0],
            previous_words[1],
            _mm_set_epi32(0, 0, 0, i32::MIN),
            _mm_set_epi32(midstate.final_bit_length as i32, 0, 0, 0),
        ];
        let [state] = compress_blocks([load_state(midstate.words)], [schedule]);
        previous_words = unload_state(state);
        chain.push_hash(Hash(bytemuck::cast(swap_bytes(previous_words))));
    }
}
