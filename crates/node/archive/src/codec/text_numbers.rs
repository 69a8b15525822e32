//! Takes the decimal numbers out of text payloads, such as JSON, and codes each against the earlier ones of its field.
//!
//! `{"x":1.25,"n":7}` becomes the skeleton `{"x":#,"n":#}`, which zstd finds repeated, and the numbers 1.25 and 7.
//! The text before a number identifies its field, so no parser or schema is needed. Every constant here is part of the archive's format.

use std::collections::HashMap;
use std::io::Write;

use super::range_coder::{Decoder, Encoder, IntegerCoder, Model, decode_zigzag, encode_zigzag};

/// Stands for a number in a skeleton.
const NUMBER_MARK: u8 = 1;
/// Ends the skeleton of one payload.
const END_MARK: u8 = 0;
/// So many digits fit an `i64`. A longer number continues as a second one.
const MAX_DIGITS: usize = 18;
/// At most this many bytes before a number, after the last comma, name its field.
const MAX_KEY_BYTES: usize = 24;
/// A number after at most this many bytes, as in an array or a date, belongs to the previous number's field.
const MAX_SEPARATOR_BYTES: usize = 2;
/// Further fields and positions share the states of these.
const FIELD_COUNT: u32 = 1 << 12;
const POSITION_COUNT: u32 = 1 << 16;
const PREDICTOR_COUNT: usize = 4;

/// A decimal number with its spelling.
#[derive(Clone, Copy, Default)]
struct Number {
    /// The value times 10^`fraction_digits`.
    mantissa: i64,
    fraction_digits: u32,
    /// The number of digits before the point if the first is a superfluous zero, or else 0.
    padded_digits: u32,
}

impl Number {
    /// Returns the number at the start of `text` and its length.
    fn parse(text: &[u8]) -> Option<(Self, usize)> {
        let count_digits = |start: usize, limit: usize| {
            text.get(start..).unwrap_or_default().iter().take(limit).take_while(|byte| byte.is_ascii_digit()).count()
        };
        let sign_length = usize::from(text[0] == b'-');
        let integer_digits = Some(count_digits(sign_length, MAX_DIGITS)).filter(|count| *count > 0)?;
        let point = sign_length + integer_digits;
        let has_point = text.get(point) == Some(&b'.');
        let fraction_digits = if has_point { count_digits(point + 1, MAX_DIGITS - integer_digits) } else { 0 };
        let length = point + fraction_digits + usize::from(fraction_digits > 0);
        let digits = text[..length].iter().filter(|byte| byte.is_ascii_digit());
        let magnitude = digits.fold(0, |value, digit| value * 10 + i64::from(digit - b'0'));
        let number = Self {
            mantissa: if sign_length == 0 { magnitude } else { -magnitude },
            fraction_digits: fraction_digits as u32,
            padded_digits: if text[sign_length] == b'0' && integer_digits > 1 { integer_digits as u32 } else { 0 },
        };
        // The sign of a negative zero stays in the skeleton.
        (sign_length == 0 || magnitude != 0).then_some((number, length))
    }

    fn append_text(&self, output: &mut Vec<u8>) {
        let (magnitude, unit) = (self.mantissa.unsigned_abs(), 10_u64.pow(self.fraction_digits));
        output.extend((self.mantissa < 0).then_some(b'-'));
        let (width, fraction_width) = (self.padded_digits as usize, self.fraction_digits as usize);
        match fraction_width {
            0 => write!(output, "{magnitude:0width$}"),
            _ => write!(output, "{:0width$}.{:0fraction_width$}", magnitude / unit, magnitude % unit),
        }
        .expect("writing to a Vec cannot fail");
    }

    /// Returns the mantissa that this number has with `fraction_digits`.
    fn rescale(&self, fraction_digits: u32) -> i64 {
        match fraction_digits.checked_sub(self.fraction_digits) {
            Some(shift) => self.mantissa.wrapping_mul(10_i64.pow(shift)),
            None => self.mantissa / 10_i64.pow(self.fraction_digits - fraction_digits),
        }
    }
}

/// The numbers that follow one key, in all payloads and at all positions of an array.
struct Field {
    latest: Number,
    /// The payload of `latest`, and how many of the field's numbers precede `latest` there.
    payload_index: u32,
    occurrence_index: u32,
    fraction_model: Model,
    padding_model: Model,
    residual_models: [Model; PREDICTOR_COUNT],
}

/// One position of a field in consecutive payloads.
#[derive(Default)]
struct Position {
    /// The latest number, and the one before it.
    history: [Number; 2],
    /// The recent cost of each predictor, in sixteenths of a bit.
    costs: [u32; PREDICTOR_COUNT],
}

/// Predicts the numbers of consecutive payloads. Encoding and decoding update it alike.
#[derive(Default)]
struct Predictor {
    fields: HashMap<u32, Field>,
    positions: HashMap<u32, Position>,
    /// The hash of the latest number's key.
    field_hash: u32,
    payload_index: u32,
}

/// Continues an FNV-1a hash.
fn extend_hash(hash: u32, bytes: &[u8]) -> u32 {
    bytes.iter().fold(hash, |hash, byte| (hash ^ u32::from(*byte)).wrapping_mul(0x0100_0193))
}

impl Predictor {
    fn start_payload(&mut self) {
        (self.field_hash, self.payload_index) = (0, self.payload_index + 1);
    }

    /// Writes and returns `number`, or returns the one that it reads. `prefix` is the text since the previous number.
    fn code_number(&mut self, coder: &mut impl IntegerCoder, prefix: &[u8], number: Number) -> Option<Number> {
        if prefix.len() > MAX_SEPARATOR_BYTES {
            let key = &prefix[prefix.len().saturating_sub(MAX_KEY_BYTES)..prefix.len() - 1];
            self.field_hash = extend_hash(1, key.rsplit(|byte| *byte == b',').next()?);
        }
        let field = self.fields.entry((self.field_hash >> 8) % FIELD_COUNT).or_insert_with(|| Field {
            latest: Number::default(),
            payload_index: u32::MAX,
            occurrence_index: 0,
            fraction_model: Model::UNIFORM,
            padding_model: Model::UNIFORM,
            residual_models: [Model::UNIFORM; PREDICTOR_COUNT],
        });
        field.occurrence_index = if field.payload_index == self.payload_index { field.occurrence_index + 1 } else { 0 };
        field.payload_index = self.payload_index;
        let position_hash = extend_hash(self.field_hash, &field.occurrence_index.to_le_bytes());
        let position = (self.positions.entry((position_hash >> 8) % POSITION_COUNT))
            .or_insert_with(|| Position { history: [field.latest; 2], ..Position::default() });
        let mut code_digit_count = |model, count: u32, expected: u32| {
            let count = coder.code_integer(model, (count ^ expected).into())? ^ u64::from(expected);
            (count <= MAX_DIGITS as u64).then_some(count as u32)
        };
        let [latest, earlier] = position.history;
        let fraction_digits =
            code_digit_count(&mut field.fraction_model, number.fraction_digits, latest.fraction_digits)?;
        let padded_digits = code_digit_count(&mut field.padding_model, number.padded_digits, latest.padded_digits)?;
        let [previous, earlier, neighbour] =
            [latest, earlier, field.latest].map(|known| known.rescale(fraction_digits));
        let predictions = [previous, previous.wrapping_mul(2).wrapping_sub(earlier), neighbour, 0];
        let best_index = (0..PREDICTOR_COUNT).min_by_key(|index| position.costs[*index])?;
        let residual = encode_zigzag(number.mantissa.wrapping_sub(predictions[best_index]));
        let residual = coder.code_integer(&mut field.residual_models[best_index], residual)?;
        let mantissa = predictions[best_index].wrapping_add(decode_zigzag(residual));
        for (cost, prediction) in position.costs.iter_mut().zip(predictions) {
            let bit_count = u64::BITS - encode_zigzag(mantissa.wrapping_sub(prediction)).leading_zeros();
            *cost = (*cost * 7 + 16 * bit_count) / 8;
        }
        field.latest = Number { mantissa, fraction_digits, padded_digits };
        position.history = [field.latest, latest];
        Some(field.latest)
    }
}

/// Whether `payload` is not empty, and has none of the control characters that binary data has.
pub(super) fn is_text(payload: &[u8]) -> bool {
    !payload.is_empty() && payload.iter().all(|byte| *byte >= b'\t')
}

/// Whether a number that touches `byte` is part of an identifier, such as a hash. `T` and `Z` occur in times.
fn is_identifier_byte(byte: &u8) -> bool {
    byte.is_ascii_alphabetic() && !matches!(byte, b'T' | b'Z')
}

/// Writes the numbers of `payloads`, for each of which [`is_text`] holds, and returns their skeletons.
pub(super) fn extract_numbers(payloads: &[&[u8]], encoder: &mut Encoder) -> Vec<u8> {
    let (mut predictor, mut skeletons) = (Predictor::default(), Vec::new());
    for payload in payloads {
        let (mut prefix_start, mut index) = (0, 0);
        while index < payload.len() {
            // A hyphen after a digit, as in a date, is no sign.
            let is_hyphen = payload[index] == b'-' && index > 0 && payload[index - 1].is_ascii_digit();
            let Some((number, length)) = Number::parse(&payload[index..]).filter(|_| !is_hyphen) else {
                index += 1;
                continue;
            };
            let neighbours = payload[..index].last().into_iter().chain(payload.get(index + length));
            if !neighbours.into_iter().any(is_identifier_byte) {
                predictor.code_number(encoder, &payload[prefix_start..index], number).expect("the digits are limited");
                skeletons.extend(payload[prefix_start..index].iter().chain(&[NUMBER_MARK]));
                prefix_start = index + length;
            }
            index += length;
        }
        skeletons.extend(payload[prefix_start..].iter().chain(&[END_MARK]));
        predictor.start_payload();
    }
    skeletons
}

/// Appends the payloads of [`extract_numbers`] to `output`, unless that would then exceed `max_length`.
pub(super) fn restore_numbers(
    skeletons: &[u8],
    decoder: &mut Decoder<'_>,
    output: &mut Vec<u8>,
    max_length: usize,
) -> Option<()> {
    let mut predictor = Predictor::default();
    for piece in skeletons.split_inclusive(|byte| *byte <= NUMBER_MARK) {
        let (mark, prefix) = piece.split_last()?;
        output.extend_from_slice(prefix);
        match *mark {
            NUMBER_MARK => predictor.code_number(decoder, prefix, Number::default())?.append_text(output),
            _ => predictor.start_payload(),
        }
        if output.len() > max_length {
            return None;
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use cbb_format::codec::{Reader, compute_checksum};
    use proptest::prelude::*;

    use super::super::range_coder::read_parts;
    use super::*;

    fn encode_texts(texts: &[String]) -> (Vec<u8>, Vec<u8>) {
        let (mut encoder, mut numbers) = (Encoder::new(0), Vec::new());
        let skeletons = extract_numbers(&Vec::from_iter(texts.iter().map(String::as_bytes)), &mut encoder);
        encoder.append_to(&mut numbers);
        (skeletons, numbers)
    }

    fn decode_texts(skeletons: &[u8], numbers: &[u8], max_length: usize) -> Option<Vec<u8>> {
        let (mut decoder, mut output) = (Decoder::new(read_parts(&mut Reader::new("", numbers)).ok()?)?, Vec::new());
        restore_numbers(skeletons, &mut decoder, &mut output, max_length).map(|()| output)
    }

    proptest! {
        #[test]
        fn restores_every_spelling(texts in prop::collection::vec("(-?0{0,3}[0-9]{0,22}[-.,eTé :]?(\"x\":)?){1,12}", 1..8)) {
            let (expected, (skeletons, numbers)) = (texts.concat().into_bytes(), encode_texts(&texts));
            prop_assert_eq!(decode_texts(&skeletons, &numbers, expected.len()), Some(expected));
        }

        #[test]
        fn arbitrary_numbers_give_a_bounded_result(parts in prop::array::uniform2(prop::collection::vec(any::<u8>(), 8..99))) {
            let (mut decoder, mut output) = (Decoder::new([&parts[0], &parts[1]]).unwrap(), Vec::new());
            let result = restore_numbers(&b"key:\x01,\x01\0".repeat(9), &mut decoder, &mut output, 100);
            prop_assert!(result.is_none() || output.len() <= 100);
        }
    }

    /// Stored blocks decode only as long as this checksum stays.
    #[test]
    fn smooth_fields_take_few_bytes_in_a_fixed_encoding() {
        let format_state = |index: i32| {
            let (x, minute, second) = (f64::from(index * 37 - 9000) / 1000.0, index / 60, index % 60);
            format!(
                r#"{{"id":"a{index}f","time":"2027-01-09T05:{minute:02}:{second:02}Z","x":{x:.3},"v":[{index},7]}}"#
            )
        };
        let (skeletons, numbers) = encode_texts(&Vec::from_iter((0..1000).map(format_state)));
        assert!(skeletons.starts_with(
            b"{\"id\":\"a0f\",\"time\":\"\x01-\x01-\x01T\x01:\x01:\x01Z\",\"x\":\x01,\"v\":[\x01,\x01]}\0"
        ));
        assert!(numbers.len() < 500, "{}", numbers.len());
        assert_eq!(compute_checksum(&numbers), 3_351_802_960);
    }
}
