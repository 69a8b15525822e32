//! Ed25519 verification of eight signatures at once, one in each AVX-512 IFMA lane.
//!
//! Each lane computes `[S]B - [k]A` for its own signature and compares the encoding with `R`. There
//! is no random linear combination, so a bad signature does not affect the others. A match implies
//! the cofactored equation of ZIP-215. A mismatch decides nothing: the caller then applies the
//! reference implementation, which also accepts small-order components and non-canonical `R`.
//!
//! Each scalar is split into four 64-bit parts, with a table of multiples of `2^(64 part) P` for
//! each. A verification takes 60 doublings and 96 additions.

mod field;
mod point;

use std::hint::select_unpredictable;
use std::sync::{Arc, LazyLock, OnceLock};

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use quick_cache::sync::Cache;

use super::{MAX_CACHED_KEYS, SignedMessage};
use crate::PublicKey;
use field::LANE_COUNT;
use point::{Point, TableEntry};

const PART_COUNT: usize = 4;
/// Multiples per part for a public key: signed 4-bit digits, 4 KiB per key.
const KEY_MULTIPLE_COUNT: usize = 8;
/// Multiples per part for the base point: signed 8-bit digits, 64 KiB.
const BASE_MULTIPLE_COUNT: usize = 128;

type Table = Arc<[TableEntry]>;

/// The tables of public keys, 128 MiB in all.
static KEY_TABLES: LazyLock<Cache<PublicKey, Table>> = LazyLock::new(|| Cache::new(MAX_CACHED_KEYS));

/// Whether this processor has the instructions that the module needs.
pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")
}

/// Returns `true` for each item that is certainly valid, and `false` for each that is undecided.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn confirm_signatures(items: &[SignedMessage<'_>]) -> Vec<bool> {
    static BASE_TABLE: OnceLock<Table> = OnceLock::new();
    let base_table = BASE_TABLE.get_or_init(|| {
        let [table, ..] = build_tables([ED25519_BASEPOINT_COMPRESSED.as_bytes(); LANE_COUNT], BASE_MULTIPLE_COUNT);
        table.expect("the base point is on the curve")
    });
    let key_tables = load_key_tables(items);
    let mut is_well_formed = Vec::with_capacity(items.len());
    let mut commitments = Vec::with_capacity(items.len().div_ceil(LANE_COUNT));
    for (group, group_tables) in items.chunks(LANE_COUNT).zip(key_tables.chunks(LANE_COUNT)) {
        // An unused lane has only zero digits, so any table serves.
        let mut lane_tables = [&base_table[..]; LANE_COUNT];
        let mut key_digits = [[0; 64]; LANE_COUNT];
        let mut base_digits = [[0; 32]; LANE_COUNT];
        for (lane, (item, key_table)) in group.iter().zip(group_tables).enumerate() {
            let [_, response]: [[u8; 32]; 2] = bytemuck::cast(item.signature.0);
            let inputs = key_table.as_ref().zip(Scalar::from_canonical_bytes(response).into_option());
            is_well_formed.push(inputs.is_some());
            let Some((key_table, response)) = inputs else {
                continue;
            };
            // Thousands of tables do not fit the cache. They load while the challenge is hashed.
            key_table.iter().for_each(|entry| entry.prefetch());
            lane_tables[lane] = key_table;
            key_digits[lane] = recode_scalar(&item.compute_challenge()).map(|digit| -digit);
            base_digits[lane] = recode_scalar(&response);
        }
        commitments.push(compute_commitments(lane_tables, &key_digits, base_table, &base_digits));
    }
    let matches =
        items.iter().zip(Point::compress_all(&commitments)).map(|(item, encoding)| item.signature.0[..32] == encoding);
    matches.zip(is_well_formed).map(|(is_match, is_well_formed)| is_match && is_well_formed).collect()
}

/// Returns the table of each item's key, from the cache or newly built, or `None` if the key is
/// not a point of the curve.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn load_key_tables(items: &[SignedMessage<'_>]) -> Vec<Option<Table>> {
    let mut tables: Vec<_> = items.iter().map(|item| KEY_TABLES.get(&item.public_key)).collect();
    let mut missing_indexes: Vec<usize> = (0..items.len()).filter(|&index| tables[index].is_none()).collect();
    missing_indexes.sort_unstable_by_key(|&index| &items[index].public_key);
    let indexes_by_key: Vec<&[usize]> =
        missing_indexes.chunk_by(|&left, &right| items[left].public_key == items[right].public_key).collect();
    for group in indexes_by_key.chunks(LANE_COUNT) {
        let new_tables =
            build_tables(fill_lanes(group).map(|indexes| &items[indexes[0]].public_key.0), KEY_MULTIPLE_COUNT);
        for (indexes, table) in group.iter().zip(new_tables) {
            indexes.iter().for_each(|&index| tables[index].clone_from(&table));
            if let Some(table) = table {
                KEY_TABLES.insert(items[indexes[0]].public_key, table);
            }
        }
    }
    tables
}

/// Repeats the last of up to eight `items` in the unused lanes.
fn fill_lanes<T: Copy>(items: &[T]) -> [T; LANE_COUNT] {
    std::array::from_fn(|lane| items[lane.min(items.len() - 1)])
}

/// Returns the signed digits of radix `2^(256 / DIGIT_COUNT)`. A scalar is below 2^253, so the last
/// digit leaves no carry.
fn recode_scalar<const DIGIT_COUNT: usize>(scalar: &Scalar) -> [i8; DIGIT_COUNT] {
    let width = 256 / DIGIT_COUNT;
    let mut carry = 0;
    std::array::from_fn(|index| {
        let bits = i32::from(scalar.as_bytes()[index * width / 8] >> (index * width % 8)) & ((1 << width) - 1);
        let digit = bits + carry;
        carry = (digit + (1 << (width - 1))) >> width;
        (digit - (carry << width)) as i8
    })
}

/// Returns each lane's table, in which entry `part * multiple_count + m - 1` is `m 2^(64 part) P`, or
/// `None` if the lane's encoding is not a point of the curve.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn build_tables(encodings: [&[u8; 32]; LANE_COUNT], multiple_count: usize) -> [Option<Table>; LANE_COUNT] {
    let (mut part_base, invalid_mask) = Point::decompress(encodings);
    let mut multiples = Vec::with_capacity(PART_COUNT * multiple_count);
    for part in 0..PART_COUNT {
        for _ in 0..if part == 0 { 0 } else { 256 / PART_COUNT } {
            part_base = part_base.double();
        }
        multiples.push(part_base);
        for _ in 1..multiple_count {
            multiples.push(multiples[multiples.len() - 1].add(&part_base));
        }
    }
    let tables = Point::build_tables(&multiples);
    std::array::from_fn(|lane| (invalid_mask >> lane & 1 == 0).then(|| tables[lane][..].into()))
}

/// Returns `key_digits * A + base_digits * B` in each lane.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn compute_commitments(
    key_tables: [&[TableEntry]; LANE_COUNT],
    key_digits: &[[i8; 64]; LANE_COUNT],
    base_table: &[TableEntry],
    base_digits: &[[i8; 32]; LANE_COUNT],
) -> Point {
    const STEP_COUNT: usize = 64 / PART_COUNT;
    let mut sum = Point::identity();
    for step in (0..STEP_COUNT).rev() {
        for part in 0..PART_COUNT {
            let digit_index = part * STEP_COUNT + step;
            add_multiples(
                &mut sum,
                key_tables,
                part * KEY_MULTIPLE_COUNT,
                key_digits.each_ref().map(|digits| digits[digit_index]),
            );
            if step % 2 == 0 {
                let digits = base_digits.each_ref().map(|digits| digits[digit_index / 2]);
                add_multiples(&mut sum, [base_table; LANE_COUNT], part * BASE_MULTIPLE_COUNT, digits);
            }
        }
        for _ in 0..if step == 0 { 0 } else { 4 } {
            sum = sum.double();
        }
    }
    sum
}

/// Adds `digit` times the point at `part_offset` of each lane's table to `sum`.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn add_multiples(sum: &mut Point, tables: [&[TableEntry]; LANE_COUNT], part_offset: usize, digits: [i8; LANE_COUNT]) {
    let mut entries = [&TableEntry::IDENTITY; LANE_COUNT];
    let mut negative_mask = 0;
    for lane in 0..LANE_COUNT {
        let entry = &tables[lane][part_offset + usize::from(digits[lane].unsigned_abs()).saturating_sub(1)];
        entries[lane] = select_unpredictable(digits[lane] == 0, &TableEntry::IDENTITY, entry);
        negative_mask |= u8::from(digits[lane] < 0) << lane;
    }
    *sum = sum.add_entries(entries, negative_mask);
}
