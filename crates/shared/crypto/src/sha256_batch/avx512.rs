//! SHA-256 of 16 messages at once, one in each 32-bit lane of AVX-512.

use std::arch::asm;
use std::arch::x86_64::*;

use super::message::BLOCK_BYTES;
use super::{ChainInput, Message, Midstate, ROUND_CONSTANTS};
use crate::Hash;

pub const LANE_COUNT: usize = 16;

/// Truth tables for `vpternlogd`.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

/// The 64 bytes from offset `65 - n` have 0x80 at index `n - 1`, and none for `n` of 0 or 65.
static PADDING: [u8; 129] = {
    let mut bytes = [0; 129];
    bytes[64] = 0x80;
    bytes
};

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("bmi2")
}

/// Adds two vectors, and hides the sum from the optimizer. LLVM otherwise reorders each round's
/// additions into one dependent chain, which makes the rounds latency-bound.
#[inline]
#[target_feature(enable = "avx512bw,bmi2")]
fn add_in_order(left: __m512i, right: __m512i) -> __m512i {
    let mut sum = _mm512_add_epi32(left, right);
    // SAFETY: the template is a comment, so it executes nothing.
    unsafe { asm!("/* {0} */", inout(zmm_reg) sum, options(pure, nomem, nostack, preserves_flags)) };
    sum
}

/// Runs round `16 pass + ROUND`. The roles of the state's words rotate instead of their values.
#[inline]
#[target_feature(enable = "avx512bw,bmi2")]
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
#[target_feature(enable = "avx512bw,bmi2")]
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
#[target_feature(enable = "avx512bw,bmi2")]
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
#[target_feature(enable = "avx512bw,bmi2")]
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
#[target_feature(enable = "avx512bw,bmi2")]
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
#[target_feature(enable = "avx512bw,bmi2")]
fn separate_lanes(state: [__m512i; 8]) -> [[[u32; 8]; 2]; 8] {
    bytemuck::cast(transpose_halves(state))
}

#[inline]
#[target_feature(enable = "avx512bw,bmi2")]
fn swap_bytes<const COUNT: usize>(mut vectors: [__m512i; COUNT]) -> [__m512i; COUNT] {
    for vector in &mut vectors {
        *vector = _mm512_shuffle_epi8(*vector, _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203));
    }
    vectors
}

/// Converts one block for each lane into the 16 words of the schedule.
#[inline]
#[target_feature(enable = "avx512bw,bmi2")]
fn transpose_blocks(rows: [__m512i; LANE_COUNT]) -> [__m512i; 16] {
    let mut halves = [[_mm512_setzero_si512(); 8]; 2];
    for lane in 0..8 {
        halves[0][lane] = _mm512_shuffle_i64x2::<0x44>(rows[lane], rows[lane + 8]);
        halves[1][lane] = _mm512_shuffle_i64x2::<0xee>(rows[lane], rows[lane + 8]);
    }
    swap_bytes(bytemuck::cast([transpose_halves(halves[0]), transpose_halves(halves[1])]))
}

/// Returns the 64 bytes at `offset` of the message, with the 0x80 of the padding but not the length.
#[inline]
#[target_feature(enable = "avx512bw,bmi2")]
fn load_partial_block<const HEAD: usize>(message: &Message<'_, HEAD>, offset: usize) -> __m512i {
    let end_marker = (HEAD + message.body.len() + 1).saturating_sub(offset).min(BLOCK_BYTES + 1);
    let mut mask = _bzhi_u64(u64::MAX, end_marker.saturating_sub(1) as u32);
    let mut row: __m512i = bytemuck::pod_read_unaligned(&PADDING[BLOCK_BYTES + 1 - end_marker..][..BLOCK_BYTES]);
    if HEAD > 0 && offset == 0 {
        // SAFETY: the mask selects the `HEAD` bytes of `message.head`.
        row = unsafe { _mm512_mask_loadu_epi8(row, (1 << HEAD) - 1, message.head.as_ptr().cast()) };
        mask &= u64::MAX << HEAD;
    }
    let address = message.body.as_ptr().wrapping_add(offset).wrapping_sub(HEAD);
    // SAFETY: byte `i` is selected only if `HEAD <= offset + i < HEAD + body.len()`, which is inside
    // `message.body`. A masked load does not access the other bytes.
    unsafe { _mm512_mask_loadu_epi8(row, mask, address.cast()) }
}

/// Stores in `states` the state after at most `block_limit` blocks of each message whose index is
/// in `group`, which has 1 to 16 elements.
#[target_feature(enable = "avx512bw,bmi2")]
pub fn compress_messages<const HEAD: usize, const IS_PADDED: bool>(
    messages: &[Message<'_, HEAD>],
    group: &[u32],
    block_limit: usize,
    states: &mut [Midstate],
) {
    let lanes: [&Message<'_, HEAD>; LANE_COUNT] =
        std::array::from_fn(|lane| &messages[group[lane.min(group.len() - 1)] as usize]);
    let lengths = lanes.map(|message| u32::try_from(HEAD + message.body.len()).expect("a message is below 4 GiB"));
    let whole_block_count = lengths.iter().min().map_or(0, |&length| length as usize / BLOCK_BYTES);
    let block_counts: __m512i = bytemuck::cast(lanes.map(|message| message.count_blocks::<IS_PADDED>() as u32));
    let lengths: __m512i = bytemuck::cast(lengths);
    let mut state = Midstate::INITIAL.words.map(|word| _mm512_set1_epi32(word as i32));
    for block_index in 0..block_limit {
        let offset = block_index * BLOCK_BYTES;
        let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
        if block_index < whole_block_count && offset >= HEAD {
            for lane in 0..LANE_COUNT {
                // SAFETY: every lane has `whole_block_count` whole blocks, and this one starts after the head.
                rows[lane] = unsafe { _mm512_loadu_si512(lanes[lane].body.as_ptr().add(offset - HEAD).cast()) };
            }
        } else {
            for lane in 0..LANE_COUNT {
                rows[lane] = load_partial_block(lanes[lane], offset);
            }
        }
        let mut block = transpose_blocks(rows);
        let block_number = _mm512_set1_epi32(block_index as i32 + 1);
        if IS_PADDED {
            let final_mask = _mm512_cmpeq_epu32_mask(block_number, block_counts);
            block[14] = _mm512_mask_srli_epi32::<29>(block[14], final_mask, lengths);
            block[15] = _mm512_mask_slli_epi32::<3>(block[15], final_mask, lengths);
        }
        compress_block(&mut state, &block, _mm512_cmple_epu32_mask(block_number, block_counts));
    }
    let words = separate_lanes(state);
    for (lane, &index) in group.iter().enumerate() {
        states[index as usize].words = words[lane % 8][lane / 8];
    }
}

/// Advances up to 16 `chains`, which are sorted by descending length, for as long as at least
/// `minimum_lane_count` of them have midstates.
#[target_feature(enable = "avx512bw,bmi2")]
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
