//! SHA-256 of 16 messages at once, one in each 32-bit lane of AVX-512.

use std::arch::asm;
use std::arch::x86_64::*;

use super::message::Block;
use super::{ChainInput, LANE_COUNT, Midstate, ROUND_CONSTANTS};
use crate::Hash;

/// Truth tables for `vpternlogd`.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512bw")
}

/// Adds two vectors, and hides the sum from the optimizer. LLVM otherwise reorders each round's
/// additions into one dependent chain, which makes the rounds latency-bound.
#[inline]
#[target_feature(enable = "avx512bw")]
fn add_in_order(left: __m512i, right: __m512i) -> __m512i {
    let mut sum = _mm512_add_epi32(left, right);
    // SAFETY: the template is a comment, so it executes nothing.
    unsafe { asm!("/* {0} */", inout(zmm_reg) sum, options(pure, nomem, nostack, preserves_flags)) };
    sum
}

/// Runs round `16 pass + ROUND`. The roles of the state's words rotate instead of their values.
#[inline]
#[target_feature(enable = "avx512bw")]
fn run_round<const ROUND: usize>(state: &mut [__m512i; 8], schedule: &[__m512i; 16], constants: &[u32; 16]) {
    let get_index = |role: usize| (role + 16 - ROUND) % 8;
    let [a, b, c, d, e, f, g, h] = std::array::from_fn(|role| state[get_index(role)]);
    let input = add_in_order(_mm512_add_epi32(schedule[ROUND], _mm512_set1_epi32(constants[ROUND] as i32)), h);
    let sum_e = _mm512_ternarylogic_epi32::<XOR>(
        _mm512_ror_epi32::<6>(e),
        _mm512_ror_epi32::<11>(e),
        _mm512_ror_epi32::<25>(e),
    );
    let sum_a = _mm512_ternarylogic_epi32::<XOR>(
        _mm512_ror_epi32::<2>(a),
        _mm512_ror_epi32::<13>(a),
        _mm512_ror_epi32::<22>(a),
    );
    // One more addition than FIPS 180-4 has, so that only one follows each of the two sums.
    let next_e =
        add_in_order(add_in_order(add_in_order(input, d), _mm512_ternarylogic_epi32::<CHOOSE>(e, f, g)), sum_e);
    let majority = _mm512_ternarylogic_epi32::<MAJORITY>(c, b, a);
    state[get_index(3)] = next_e;
    state[get_index(7)] = _mm512_add_epi32(add_in_order(majority, _mm512_sub_epi32(next_e, d)), sum_a);
}

/// Replaces schedule word `ROUND` by the one for 16 rounds later.
#[inline]
#[target_feature(enable = "avx512bw")]
fn extend_schedule<const ROUND: usize>(schedule: &mut [__m512i; 16]) {
    let (older, newer) = (schedule[(ROUND + 1) % 16], schedule[(ROUND + 14) % 16]);
    let sigma_older = _mm512_ternarylogic_epi32::<XOR>(
        _mm512_ror_epi32::<7>(older),
        _mm512_ror_epi32::<18>(older),
        _mm512_srli_epi32::<3>(older),
    );
    let sigma_newer = _mm512_ternarylogic_epi32::<XOR>(
        _mm512_ror_epi32::<17>(newer),
        _mm512_ror_epi32::<19>(newer),
        _mm512_srli_epi32::<10>(newer),
    );
    schedule[ROUND] = _mm512_add_epi32(
        _mm512_add_epi32(schedule[ROUND], sigma_older),
        _mm512_add_epi32(schedule[(ROUND + 9) % 16], sigma_newer),
    );
}

/// Compresses `block` into `state`, in the lanes of `active_mask`.
#[target_feature(enable = "avx512bw")]
fn compress_block(state: &mut [__m512i; 8], block: &[__m512i; 16], active_mask: __mmask16) {
    let (mut working, mut schedule) = (*state, *block);
    let [extending_passes @ .., last_pass] = ROUND_CONSTANTS.as_chunks::<16>().0 else {
        unreachable!("there are 64 round constants")
    };
    macro_rules! run_passes {
        ($($round:literal)*) => {
            for constants in extending_passes {
                $(run_round::<$round>(&mut working, &schedule, constants);
                extend_schedule::<$round>(&mut schedule);)*
            }
            $(run_round::<$round>(&mut working, &schedule, last_pass);)*
        };
    }
    run_passes!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for (word, addend) in state.iter_mut().zip(working) {
        *word = _mm512_mask_add_epi32(*word, active_mask, *word, addend);
    }
}

/// Transposes the two 8 x 8 matrices of 32-bit words in the low and the high halves of `rows`.
#[inline]
#[target_feature(enable = "avx512bw")]
fn transpose_halves(rows: [__m512i; 8]) -> [__m512i; 8] {
    let (mut pairs, mut quads, mut columns) = (rows, rows, rows);
    for index in [0, 2, 4, 6] {
        pairs[index] = _mm512_unpacklo_epi32(rows[index], rows[index + 1]);
        pairs[index + 1] = _mm512_unpackhi_epi32(rows[index], rows[index + 1]);
    }
    for (source, target) in [(0, 0), (1, 2), (4, 4), (5, 6)] {
        quads[target] = _mm512_unpacklo_epi64(pairs[source], pairs[source + 2]);
        quads[target + 1] = _mm512_unpackhi_epi64(pairs[source], pairs[source + 2]);
    }
    for index in 0..4 {
        columns[index] =
            _mm512_permutex2var_epi64(quads[index], _mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13), quads[index + 4]);
        columns[index + 4] =
            _mm512_permutex2var_epi64(quads[index], _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15), quads[index + 4]);
    }
    columns
}

/// Converts 8 words for each lane into 8 vectors.
#[inline]
#[target_feature(enable = "avx512bw")]
fn interleave_lanes(get_words: impl Fn(usize) -> [u32; 8]) -> [__m512i; 8] {
    let mut rows = [_mm512_setzero_si512(); 8];
    for (lane, row) in rows.iter_mut().enumerate() {
        *row = _mm512_inserti64x4::<1>(
            _mm512_castsi256_si512(bytemuck::cast(get_words(lane))),
            bytemuck::cast(get_words(lane + 8)),
        );
    }
    transpose_halves(rows)
}

/// The inverse of [`interleave_lanes`]. Lane `n` is at `[n % 8][n / 8]`.
#[inline]
#[target_feature(enable = "avx512bw")]
fn separate_lanes(state: [__m512i; 8]) -> [[[u32; 8]; 2]; 8] {
    bytemuck::cast(transpose_halves(state))
}

#[inline]
#[target_feature(enable = "avx512bw")]
fn swap_bytes<const COUNT: usize>(mut vectors: [__m512i; COUNT]) -> [__m512i; COUNT] {
    for vector in &mut vectors {
        *vector = _mm512_shuffle_epi8(*vector, _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203));
    }
    vectors
}

/// Converts one block for each lane into the 16 words of the schedule.
#[inline]
#[target_feature(enable = "avx512bw")]
fn transpose_blocks(rows: [__m512i; LANE_COUNT]) -> [__m512i; 16] {
    let mut halves = [[_mm512_setzero_si512(); 8]; 2];
    for lane in 0..8 {
        halves[0][lane] = _mm512_shuffle_i64x2::<0x44>(rows[lane], rows[lane + 8]);
        halves[1][lane] = _mm512_shuffle_i64x2::<0xee>(rows[lane], rows[lane + 8]);
    }
    swap_bytes(bytemuck::cast([transpose_halves(halves[0]), transpose_halves(halves[1])]))
}

/// Compresses up to `block_limit` blocks of each of `runs` into its element of `words`.
#[target_feature(enable = "avx512bw")]
pub fn compress_runs(runs: &[&[Block]; LANE_COUNT], block_limit: usize, words: &mut [[u32; 8]; LANE_COUNT]) {
    let mut block_counts = [0; LANE_COUNT];
    block_counts.iter_mut().zip(runs).for_each(|(count, run)| *count = run.len() as u32);
    let mut state = interleave_lanes(|lane| words[lane]);
    for block_index in 0..block_limit {
        let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
        for (row, run) in rows.iter_mut().zip(runs) {
            *row = bytemuck::cast(*run.get(block_index).unwrap_or(&[0; _]));
        }
        let active_mask = _mm512_cmplt_epu32_mask(_mm512_set1_epi32(block_index as i32), bytemuck::cast(block_counts));
        compress_block(&mut state, &transpose_blocks(rows), active_mask);
    }
    for (lane, [low, high]) in separate_lanes(state).into_iter().enumerate() {
        (words[lane], words[lane + 8]) = (low, high);
    }
}

/// Advances up to 16 `chains`, which are sorted by descending length, for as long as at least
/// `minimum_lane_count` of them have midstates.
#[target_feature(enable = "avx512bw")]
pub fn advance_chains(chains: &mut [ChainInput<'_>], minimum_lane_count: usize) {
    let Some(step_count) = chains.get(minimum_lane_count - 1).map(|chain| chain.midstates.len()) else {
        return;
    };
    let mut previous_words = swap_bytes(interleave_lanes(|lane| {
        chains.get(lane).map_or([0; 8], |chain| bytemuck::cast(chain.previous_hash.0))
    }));
    for _ in 0..step_count {
        let mut midstates = [&Midstate::INITIAL; LANE_COUNT];
        for (midstate, chain) in midstates.iter_mut().zip(chains.iter()) {
            *midstate = chain.midstates.first().unwrap_or(&Midstate::INITIAL);
        }
        let mut block = [_mm512_setzero_si512(); 16];
        block[..8].copy_from_slice(&previous_words);
        block[8] = _mm512_set1_epi32(i32::MIN);
        block[15] = bytemuck::cast(midstates.map(|midstate| midstate.final_bit_length));
        previous_words = interleave_lanes(|lane| midstates[lane].words);
        compress_block(&mut previous_words, &block, __mmask16::MAX);
        let hashes = separate_lanes(swap_bytes(previous_words));
        for (lane, chain) in chains.iter_mut().enumerate().take_while(|(_, chain)| !chain.midstates.is_empty()) {
            chain.push_hash(Hash(bytemuck::cast(hashes[lane % 8][lane / 8])));
        }
    }
}
