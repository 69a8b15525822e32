//! Codes payloads that are mostly arrays of 32-bit measurements, such as laser scans, like the rows of an image.
//!
//! A sensor reports few distinct values, so each word is replaced by its rank among them. Its neighbours in the same
//! and in the previous payload predict that rank. Every constant here is part of the archive's format.

use super::range_coder::{Decoder, Encoder, IntegerCoder, Model, decode_zigzag, encode_zigzag};

pub(super) const WORD_BYTES: usize = 4;
/// Words are replaced by ranks only if each distinct one occurs this often on average.
const MIN_MEAN_OCCURRENCES: usize = 4;
/// The bits of 0, infinity and the two NaNs as `f32`, with which sensors mark a missing measurement.
const MARKERS: [u32; 4] = [0, 0x7f80_0000, 0x7fc0_0000, 0xffc0_0000];
/// A cell is the index of a marker, or this plus a rank or a word.
const FIRST_MEASUREMENT: i64 = MARKERS.len() as i64;
const PREDICTOR_COUNT: usize = 5;
/// Cells have this many fractional bits in a column's mean.
const MEAN_FRACTION_BITS: u32 = 4;
const MAGNITUDE_COUNT: usize = 24;

/// What the previous rows tell about one position.
#[derive(Clone, Copy, Default)]
struct Column {
    /// The index of the latest marker plus 1, or 0 after a measurement.
    kind: u64,
    /// One bit for each of the latest rows, which is set if it had a marker.
    marker_history: u8,
    latest: i64,
    scaled_mean: i64,
    /// The recent cost of each predictor.
    costs: [u16; PREDICTOR_COUNT],
}

/// Predicts the cells of consecutive rows. Encoding and decoding update it alike.
struct Predictor {
    columns: Vec<Column>,
    kind_models: Vec<Model>,
    residual_models: [Model; MAGNITUDE_COUNT],
}

/// Returns about 8 times the number of bits that `residual` takes.
fn estimate_cost(residual: i64) -> u16 {
    8 * (u64::BITS - encode_zigzag(residual).leading_zeros()) as u16
}

impl Predictor {
    fn new(column_count: usize) -> Self {
        Self {
            columns: vec![Column::default(); column_count],
            kind_models: vec![Model::UNIFORM; (MARKERS.len() + 1).pow(2) * 8],
            residual_models: [Model::UNIFORM; MAGNITUDE_COUNT],
        }
    }

    /// Writes `cells`, or replaces them by what it reads.
    fn code_row(&mut self, coder: &mut impl IntegerCoder, cells: &mut [i64]) -> Option<()> {
        let (mut left, mut left_change, mut left_slope) = (Column::default(), 0, 0);
        for (index, cell) in cells.iter_mut().enumerate() {
            let has_marker_ahead = self.columns.get(index + 1).is_some_and(|column| column.kind != 0);
            let column = &mut self.columns[index];
            let marker_share = column.marker_history.count_ones().div_ceil(3) as usize;
            let kinds = left.kind as usize * (MARKERS.len() + 1) + column.kind as usize;
            let model = &mut self.kind_models[kinds * 8 + marker_share * 2 + usize::from(has_marker_ahead)];
            let kind = if *cell < FIRST_MEASUREMENT { *cell as u64 + 1 } else { 0 };
            column.kind = coder.code_integer(model, kind).filter(|kind| *kind <= MARKERS.len() as u64)?;
            column.marker_history = column.marker_history << 1 | u8::from(column.kind != 0);
            left.kind = column.kind;
            if column.kind != 0 {
                *cell = column.kind as i64 - 1;
                continue;
            }
            let mean = (column.scaled_mean + (1 << MEAN_FRACTION_BITS) / 2) >> MEAN_FRACTION_BITS;
            let predictions = [column.latest, mean, left.latest, left.latest + left_slope, column.latest + left_change];
            let sum_costs = |index: &usize| column.costs[*index] + left.costs[*index];
            let best_index = (0..PREDICTOR_COUNT).min_by_key(sum_costs)?;
            let model = &mut self.residual_models[usize::from(sum_costs(&best_index) / 10).min(MAGNITUDE_COUNT - 1)];
            let residual = coder.code_integer(model, encode_zigzag(*cell - predictions[best_index]))?;
            *cell = (predictions[best_index].checked_add(decode_zigzag(residual)))
                .filter(|cell| (FIRST_MEASUREMENT..=FIRST_MEASUREMENT + i64::from(u32::MAX)).contains(cell))?;
            for (cost, prediction) in column.costs.iter_mut().zip(predictions) {
                *cost = (*cost * 3 + estimate_cost(*cell - prediction)) / 4;
            }
            // The mean restarts after a jump, as when a person enters the beam.
            let is_jump = estimate_cost(*cell - mean) > column.costs[0].min(column.costs[1]) + 24;
            let scaled_cell = *cell << MEAN_FRACTION_BITS;
            column.scaled_mean = if is_jump { scaled_cell } else { (3 * column.scaled_mean + scaled_cell) / 4 };
            (left_change, left_slope, column.latest) = (*cell - column.latest, *cell - left.latest, *cell);
            left = *column;
        }
        Some(())
    }
}

/// Returns the words of `row`. The first has `padding` zeros before the row's bytes, and the last has zeros after them.
fn iter_words(row: &[u8], padding: usize) -> impl Iterator<Item = u32> {
    let get_byte = move |index: usize| row.get(index.wrapping_sub(padding)).copied().unwrap_or(0);
    let starts = (0..row.len() + padding).step_by(WORD_BYTES);
    starts.map(move |start| u32::from_le_bytes(std::array::from_fn(|index| get_byte(start + index))))
}

/// Returns the padding with which neighbouring words differ least.
fn choose_padding(row: &[u8]) -> usize {
    let sum_differences = |padding: &usize| {
        let pairs = iter_words(row, *padding).zip(iter_words(row, *padding).skip(1));
        pairs.map(|(left, right)| u64::from(estimate_cost(i64::from(left) - i64::from(right)))).sum::<u64>()
    };
    (0..WORD_BYTES).min_by_key(sum_differences).unwrap_or(0)
}

/// Writes `rows`, which have one length.
pub(super) fn write_word_arrays(rows: &[&[u8]], encoder: &mut Encoder) {
    let padding = choose_padding(rows[0]);
    let words: Vec<u32> = rows.iter().flat_map(|row| iter_words(row, padding)).collect();
    let mut distinct_words: Vec<u32> = words.iter().copied().filter(|word| !MARKERS.contains(word)).collect();
    distinct_words.sort_unstable();
    distinct_words.dedup();
    if distinct_words.len() * MIN_MEAN_OCCURRENCES > words.len() {
        distinct_words.clear();
    }
    let mut model = Model::UNIFORM;
    encoder.write_integer(&mut model, padding as u64);
    encoder.write_integer(&mut model, distinct_words.len() as u64);
    let (mut previous_word, mut previous_step) = (0, 0);
    for word in distinct_words.iter().map(|word| i64::from(*word)) {
        encoder.write_integer(&mut model, encode_zigzag(word - previous_word - previous_step));
        (previous_word, previous_step) = (word, word - previous_word);
    }
    let to_cell = |word: &u32| match MARKERS.iter().position(|marker| marker == word) {
        Some(index) => index as i64,
        None => FIRST_MEASUREMENT + distinct_words.binary_search(word).map_or(i64::from(*word), |rank| rank as i64),
    };
    let column_count = words.len() / rows.len();
    let mut predictor = Predictor::new(column_count);
    for row in words.chunks(column_count) {
        let mut cells: Vec<i64> = row.iter().map(to_cell).collect();
        predictor.code_row(encoder, &mut cells).expect("each cell is a marker or a measurement");
    }
}

/// Reads the result of [`write_word_arrays`] into `rows`, which are concatenated and have `width` bytes each.
pub(super) fn read_word_arrays(decoder: &mut Decoder<'_>, width: usize, rows: &mut [u8]) -> Option<()> {
    let mut model = Model::UNIFORM;
    let padding = decoder.read_integer(&mut model).filter(|padding| *padding < WORD_BYTES as u64)? as usize;
    let distinct_count = decoder.read_integer(&mut model).filter(|count| *count <= rows.len() as u64)?;
    let (mut distinct_words, mut word, mut step) = (Vec::new(), 0_i64, 0_i64);
    for _ in 0..distinct_count {
        step = step.checked_add(decode_zigzag(decoder.read_integer(&mut model)?))?;
        word = word.checked_add(step)?;
        distinct_words.push(u32::try_from(word).ok()?);
    }
    let column_count = (width + padding).div_ceil(WORD_BYTES);
    let (mut predictor, mut cells) = (Predictor::new(column_count), vec![0; column_count]);
    let mut words = vec![[0; WORD_BYTES]; column_count];
    for row in rows.chunks_exact_mut(width.max(1)) {
        predictor.code_row(decoder, &mut cells)?;
        for (word, cell) in words.iter_mut().zip(&cells) {
            *word = match *cell - FIRST_MEASUREMENT {
                ..0 => MARKERS[*cell as usize],
                word if distinct_words.is_empty() => word as u32,
                rank => *distinct_words.get(rank as usize)?,
            }
            .to_le_bytes();
        }
        row.copy_from_slice(&words.as_flattened()[padding..padding + width]);
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use cbb_format::codec::{Reader, compute_checksum};
    use proptest::prelude::*;

    use super::super::range_coder::read_parts;
    use super::*;

    /// Asserts that `rows` decode again, and returns their encoding.
    fn assert_round_trip(rows: &[u8], width: usize) -> Vec<u8> {
        let (mut encoder, mut encoded, mut decoded) = (Encoder::new(0), Vec::new(), vec![0; rows.len()]);
        write_word_arrays(&Vec::from_iter(rows.chunks(width)), &mut encoder);
        encoder.append_to(&mut encoded);
        let mut decoder = Decoder::new(read_parts(&mut Reader::new("", &encoded)).unwrap()).unwrap();
        read_word_arrays(&mut decoder, width, &mut decoded).unwrap();
        assert!(decoded == rows, "width={width}");
        encoded
    }

    proptest! {
        #[test]
        fn restores_markers_and_extreme_words(
            words in prop::collection::vec(prop_oneof![8 => prop::sample::select(&MARKERS[..]), 8 => u32::MAX - 1.., 1 => any::<u32>()], 10..200),
            width in 1_usize..40,
        ) {
            let bytes = Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()));
            assert_round_trip(&bytes[..bytes.len() / width * width], width);
        }

        #[test]
        fn restores_random_bytes(bytes in prop::collection::vec(any::<u8>(), 360)) {
            assert_round_trip(&bytes, 45);
        }
    }

    /// Stored blocks decode only as long as these checksums stay.
    #[test]
    fn scans_take_under_a_byte_per_range_at_any_alignment_in_a_fixed_encoding() {
        let compute_range = |scan: u32, beam: u32| match compute_checksum(&(scan * 1000 + beam).to_le_bytes()) % 16 {
            0 => f32::INFINITY,
            noise => (2000 + (beam + scan) % 90 * 13 + noise) as f32 / 1000.0,
        };
        let checksums = [0, 1, 2, 3].map(|header_length| {
            let build_scan = |scan| {
                let ranges = (0..360).flat_map(move |beam| compute_range(scan, beam).to_le_bytes());
                std::iter::repeat_n(7, header_length).chain(ranges)
            };
            let encoded = assert_round_trip(&Vec::from_iter((0..100).flat_map(build_scan)), header_length + 1440);
            assert!(encoded.len() < 100 * 360, "header_length={header_length}: {}", encoded.len());
            compute_checksum(&encoded)
        });
        assert_eq!(checksums, [3_110_646_693, 3_960_584_581, 783_169_202, 589_178_343]);
    }
}
