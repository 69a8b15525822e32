//! An adaptive range coder for integers. It stores no tables, so it also suits a block of a few entries.
//!
//! An integer is a symbol, which is its length in bits or says that it repeats its predecessor, and its lower
//! bits, which are stored as they are. Every constant here is part of the archive's format.

use bytes::BufMut;
use cbb_format::FormatError;
use cbb_format::codec::{Reader, WriteExt};

use super::FIELD;

const SYMBOL_COUNT: usize = 32;
/// The symbol of every longer integer. Its length follows.
const LONG_SYMBOL: u32 = 30;
const LENGTH_BITS: u32 = 6;
const REPEAT_SYMBOL: u32 = 31;
/// A smaller integer costs less by its own symbol.
const MIN_REPEATED_VALUE: u64 = 4;
const PROBABILITY_BITS: u32 = 15;
/// Each symbol has a probability of one step, and a share of the rest.
const SHARED_PROBABILITY: usize = (1 << PROBABILITY_BITS) - SYMBOL_COUNT;
/// A model ends up weighing about its latest 2^7 symbols.
const MAX_ADAPTATION_SHIFT: u32 = 7;
const MIN_RANGE: u64 = 1 << 32;

/// For each symbol, the last of the 2^[`PROBABILITY_BITS`] points that stand for it.
type Ends = [i16; SYMBOL_COUNT];

/// Returns the ends of the distribution in which `symbol` has all shared probability, or else each symbol as much.
const fn compute_ends(symbol: Option<usize>) -> Ends {
    let (mut ends, mut index) = ([0; SYMBOL_COUNT], 0);
    while index < SYMBOL_COUNT {
        let share_count = match symbol {
            Some(symbol) => (index >= symbol) as usize * SYMBOL_COUNT,
            None => index + 1,
        };
        ends[index] = (SHARED_PROBABILITY / SYMBOL_COUNT * share_count + index) as i16;
        index += 1;
    }
    ends
}

/// What a model moves toward after each symbol. With this table the update is a few SIMD instructions.
static TARGET_ENDS: [Ends; SYMBOL_COUNT] = {
    let (mut targets, mut symbol) = ([[0; SYMBOL_COUNT]; SYMBOL_COUNT], 0);
    while symbol < SYMBOL_COUNT {
        targets[symbol] = compute_ends(Some(symbol));
        symbol += 1;
    }
    targets
};

pub(super) fn encode_zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

pub(super) fn decode_zigzag(varint: u64) -> i64 {
    (varint >> 1) as i64 ^ -((varint & 1) as i64)
}

/// Lets one function both encode and decode.
pub(super) trait IntegerCoder {
    /// An encoder writes and returns `value`. A decoder ignores it, and returns what it reads.
    fn code_integer(&mut self, model: &mut Model, value: u64) -> Option<u64>;
}

impl IntegerCoder for Encoder {
    fn code_integer(&mut self, model: &mut Model, value: u64) -> Option<u64> {
        self.write_integer(model, value);
        Some(value)
    }
}

impl IntegerCoder for Decoder<'_> {
    fn code_integer(&mut self, model: &mut Model, _: u64) -> Option<u64> {
        self.read_integer(model)
    }
}

/// The distribution of one field's integers.
#[derive(Clone, Copy)]
pub(super) struct Model {
    ends: Ends,
    count: u32,
    previous: u64,
}

impl Model {
    pub const UNIFORM: Self = Self { ends: compute_ends(None), count: 0, previous: 0 };

    #[inline(always)]
    fn find_symbol(&self, point: i16) -> u32 {
        self.ends.iter().map(|end| u16::from(*end < point)).sum::<u16>().into()
    }

    /// Returns the start and the size of the probability of `symbol`, and then raises that probability.
    #[inline(always)]
    fn observe_symbol(&mut self, symbol: u32) -> (u64, u64) {
        let symbol = symbol as usize % SYMBOL_COUNT;
        let get_end = |symbol: usize| self.ends[symbol % SYMBOL_COUNT] as u64 + 1;
        // The end of the last symbol wraps to 0.
        let (start, end) = (get_end(symbol + SYMBOL_COUNT - 1) % (1 << PROBABILITY_BITS), get_end(symbol));
        let shift = (self.count + 3).ilog2().min(MAX_ADAPTATION_SHIFT);
        self.count += 1;
        let (ends, targets) = (self.ends, &TARGET_ENDS[symbol]);
        self.ends = std::array::from_fn(|index| ends[index] + ((targets[index] - ends[index]) >> shift));
        (start, end - start)
    }
}

pub(super) struct Encoder {
    symbols: Vec<u8>,
    low: u64,
    range: u64,
    /// The uniform bits, lowest first. The last word is incomplete.
    words: Vec<u64>,
    last_word: u64,
    bit_count: u32,
}

impl Encoder {
    pub fn new(capacity: usize) -> Self {
        let (symbols, words) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity / 8));
        Self { symbols, low: 0, range: u64::MAX, words, last_word: 0, bit_count: 0 }
    }

    #[inline(always)]
    fn write_symbol(&mut self, model: &mut Model, symbol: u32) {
        let ((start, size), step, mut has_carry);
        ((start, size), step) = (model.observe_symbol(symbol), self.range >> PROBABILITY_BITS);
        ((self.low, has_carry), self.range) = (self.low.overflowing_add(step * start), step * size);
        let mut bytes = self.symbols.iter_mut();
        while has_carry && let Some(byte) = bytes.next_back() {
            (*byte, has_carry) = byte.overflowing_add(1);
        }
        if self.range < MIN_RANGE {
            self.symbols.extend_from_slice(&((self.low >> 32) as u32).to_be_bytes());
            (self.low, self.range) = (self.low << 32, self.range << 32);
        }
    }

    /// Writes the lowest `bit_count` bits of `value`, at most 63.
    #[inline(always)]
    fn write_bits(&mut self, value: u64, bit_count: u32) {
        let bits = u128::from(value % (1 << bit_count)) << (self.bit_count % u64::BITS);
        (self.last_word, self.bit_count) = (self.last_word | bits as u64, self.bit_count + bit_count);
        if self.bit_count >= u64::BITS {
            self.words.push(std::mem::replace(&mut self.last_word, (bits >> u64::BITS) as u64));
            self.bit_count -= u64::BITS;
        }
    }

    pub fn write_integer(&mut self, model: &mut Model, value: u64) {
        let is_repeated = (std::mem::replace(&mut model.previous, value) == value) & (value >= MIN_REPEATED_VALUE);
        let length = u64::BITS - value.leading_zeros();
        let symbol = if is_repeated { REPEAT_SYMBOL } else { length.min(LONG_SYMBOL) };
        self.write_symbol(model, symbol);
        if symbol == LONG_SYMBOL {
            self.write_bits((length - 1).into(), LENGTH_BITS);
        }
        self.write_bits(value, if is_repeated { 0 } else { length.saturating_sub(1) });
    }

    /// Returns the encoded symbols and the uniform bits.
    fn finish(mut self) -> [Vec<u8>; 2] {
        self.symbols.extend_from_slice(&self.low.to_be_bytes());
        let mut bits = Vec::from_iter(self.words.iter().flat_map(|word| word.to_le_bytes()));
        bits.extend_from_slice(&self.last_word.to_le_bytes()[..self.bit_count.div_ceil(8) as usize]);
        [self.symbols, bits]
    }

    /// Appends the symbols and the uniform bits to `output`, each with its length.
    pub fn append_to(self, output: &mut Vec<u8>) {
        for part in self.finish() {
            output.put_varint(part.len() as u64);
            output.put_slice(&part);
        }
    }
}

/// Reads the result of [`Encoder::append_to`], for [`Decoder::new`].
pub(super) fn read_parts<'a>(reader: &mut Reader<'a>) -> Result<[&'a [u8]; 2], FormatError> {
    let mut read_part = || reader.read_count(FIELD, usize::MAX).and_then(|length| reader.read_bytes(length));
    Ok([read_part()?, read_part()?])
}

/// Reads what an [`Encoder`] wrote. Its methods return `None` if the input is truncated or invalid.
pub(super) struct Decoder<'a> {
    symbol_words: std::slice::Iter<'a, [u8; 4]>,
    /// The distance of the input from the start of the range.
    offset: u64,
    range: u64,
    /// Followed by 16 zeros, so that each read can load 16 bytes.
    bits: Vec<u8>,
    bit_offset: usize,
}

impl<'a> Decoder<'a> {
    pub fn new([symbols, bits]: [&'a [u8]; 2]) -> Option<Self> {
        let (first, rest) = symbols.split_first_chunk()?;
        let (offset, bits) = (u64::from_be_bytes(*first), [bits, &[0; 16]].concat());
        Some(Self { symbol_words: rest.as_chunks().0.iter(), offset, range: u64::MAX, bits, bit_offset: 0 })
    }

    #[inline(always)]
    fn read_symbol(&mut self, model: &mut Model) -> Option<u32> {
        let step = self.range >> PROBABILITY_BITS;
        let symbol = model.find_symbol((self.offset / step).try_into().ok()?);
        let (start, size) = model.observe_symbol(symbol);
        (self.offset, self.range) = (self.offset - step * start, step * size);
        if self.range < MIN_RANGE {
            self.offset = self.offset << 32 | u64::from(u32::from_be_bytes(*self.symbol_words.next()?));
            self.range <<= 32;
        }
        Some(symbol)
    }

    #[inline(always)]
    fn read_bits(&mut self, bit_count: u32) -> Option<u64> {
        let bytes = self.bits.get(self.bit_offset / 8..)?.first_chunk()?;
        let value = (u128::from_le_bytes(*bytes) >> (self.bit_offset % 8)) as u64 % (1 << bit_count);
        self.bit_offset += bit_count as usize;
        Some(value)
    }

    pub fn read_integer(&mut self, model: &mut Model) -> Option<u64> {
        let symbol = self.read_symbol(model)?;
        let bit_count = match symbol {
            REPEAT_SYMBOL => return Some(model.previous),
            LONG_SYMBOL => self.read_bits(LENGTH_BITS)? as u32,
            length => length.saturating_sub(1),
        };
        model.previous = u64::from(symbol > 0) << bit_count | self.read_bits(bit_count)?;
        Some(model.previous)
    }
}

#[cfg(test)]
mod tests {
    use cbb_format::codec::compute_checksum;

    use super::*;

    fn encode_integers(values: &[u64]) -> [Vec<u8>; 2] {
        let (mut encoder, mut model) = (Encoder::new(0), Model::UNIFORM);
        values.iter().for_each(|value| encoder.write_integer(&mut model, *value));
        encoder.finish()
    }

    #[test]
    fn reads_back_integers_of_every_length_and_refuses_a_truncation() {
        let generate = |index: u64| {
            let random = u64::from(compute_checksum(&(index / 2).to_le_bytes())).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            [random, u64::MAX, 1 << 63][index as usize % 7 % 3].unbounded_shr((random >> 40) as u32 % 65)
        };
        let values = Vec::from_iter((0..200_000).map(generate).chain([0; 5000]).chain([u64::MAX; 5000]));
        let decode = |bytes: [&[u8]; 2]| {
            let (mut decoder, mut model) = (Decoder::new(bytes)?, Model::UNIFORM);
            values.iter().map(|_| decoder.read_integer(&mut model)).collect::<Option<Vec<u64>>>()
        };
        let [symbols, bits] = encode_integers(&values);
        assert!(decode([&symbols, &bits]).unwrap() == values);
        assert!(decode([&symbols[..symbols.len() - 1], &bits]).is_none());
        assert!(decode([&symbols, &bits[..bits.len() / 2]]).is_none());
    }

    #[test]
    fn constant_field_costs_less_than_a_fiftieth_of_a_bit() {
        for value in [0, 400, u64::MAX] {
            assert!(encode_integers(&[value; 40_000]).concat().len() < 100, "value={value}");
        }
    }
}
