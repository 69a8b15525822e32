//! Arranges a block's payloads so that they compress well.
//!
//! Payloads are sorted by type. Those of one type and length are usually one binary structure, in
//! which a byte resembles the same byte of the previous payload. Such a group is stored column by
//! column, with or without differences, if a sample then compresses better.

use std::collections::BTreeMap;

use bytes::BufMut;
use cbb_format::codec::{Reader, WriteExt};
use cbb_format::limits::MAX_SEGMENT_BYTES;
use cbb_format::{FormatError, Name};

use super::compression::{FAST_LEVEL, read_compressed, write_compressed};
use super::{BlockCodec, FIELD};

const MIN_TRANSPOSED_ROWS: usize = 16;
/// Each group is a zstd frame of its own.
const MIN_TRANSPOSED_BYTES: usize = 2 << 10;
const SAMPLE_BYTES: usize = 8 << 10;

/// The type of each entry, numbered in order of first use.
#[derive(Default)]
pub(super) struct TypeColumn {
    numbers: BTreeMap<Name, u32>,
    rows: Vec<u32>,
}

impl TypeColumn {
    pub fn push(&mut self, event_type: &str) {
        let next_number = self.numbers.len() as u32;
        let number = self.numbers.get(event_type).copied();
        self.rows.push(number.unwrap_or_else(|| {
            self.numbers.insert(event_type.into(), next_number);
            next_number
        }));
    }
}

/// Payloads of one type and length, stored column by column.
struct Group {
    type_number: u32,
    width: usize,
    /// Whether each byte is stored as its difference from the previous row's.
    has_differences: bool,
}

/// Returns the offset and length of each payload in entry order, sorted by type.
fn list_spans(types: &TypeColumn, lengths: &[u32]) -> Vec<(u32, usize, usize)> {
    let mut offset = 0;
    let mut spans: Vec<_> = (types.rows.iter().zip(lengths))
        .map(|(number, length)| {
            offset += *length as usize;
            (*number, offset - *length as usize, *length as usize)
        })
        .collect();
    spans.sort_by_key(|span| span.0);
    spans
}

impl Group {
    /// Removes this group's payloads from `spans`, and returns their offsets.
    fn take_offsets(&self, spans: &mut Vec<(u32, usize, usize)>) -> Vec<usize> {
        let is_member = |span: &mut (u32, usize, usize)| (span.0, span.2) == (self.type_number, self.width);
        spans.extract_if(.., is_member).map(|span| span.1).collect()
    }

    fn transpose(&self, payloads: &[u8], offsets: &[usize]) -> Vec<u8> {
        let mut columns = Vec::with_capacity(offsets.len() * self.width);
        for column in 0..self.width {
            let mut previous = 0;
            columns.extend(offsets.iter().map(|offset| {
                let byte = payloads[offset + column];
                let stored = byte.wrapping_sub(previous);
                previous = byte * u8::from(self.has_differences);
                stored
            }));
        }
        columns
    }

    fn restore(&self, columns: &[u8], offsets: &[usize], payloads: &mut [u8]) {
        for (column, bytes) in columns.chunks(offsets.len().max(1)).enumerate() {
            let mut previous = 0;
            for (offset, stored) in offsets.iter().zip(bytes) {
                let byte = stored.wrapping_add(previous);
                previous = byte * u8::from(self.has_differences);
                payloads[offset + column] = byte;
            }
        }
    }
}

/// Returns the group of `spans`, which have one type and length, if transposing a sample pays.
fn choose_group(payloads: &[u8], spans: &[(u32, usize, usize)]) -> Option<Group> {
    let width = spans[0].2;
    if spans.len() < MIN_TRANSPOSED_ROWS || spans.len() * width < MIN_TRANSPOSED_BYTES {
        return None;
    }
    let offsets: Vec<usize> = spans.iter().map(|span| span.1).collect();
    let sample = &offsets[..offsets.len().min((SAMPLE_BYTES / width).max(MIN_TRANSPOSED_ROWS))];
    let measure = |bytes: &[u8]| {
        let mut output = Vec::new();
        write_compressed(bytes, FAST_LEVEL, &mut output);
        output.len()
    };
    let rows: Vec<&[u8]> = sample.iter().map(|offset| &payloads[*offset..][..width]).collect();
    let plain_length = measure(&rows.concat());
    let candidates = [false, true].map(|has_differences| {
        let group = Group { type_number: spans[0].0, width, has_differences };
        (measure(&group.transpose(payloads, sample)), group)
    });
    let (length, group) = candidates.into_iter().min_by_key(|(length, _)| *length)?;
    (length < plain_length).then_some(group)
}

/// Writes `payloads`, the concatenation of payloads with `types` and `lengths`.
pub(super) fn write_payloads(
    codec: &BlockCodec,
    types: &TypeColumn,
    lengths: &[u32],
    payloads: &[u8],
    output: &mut Vec<u8>,
) {
    let mut spans = list_spans(types, lengths);
    let mut spans_by_length = spans.clone();
    spans_by_length.sort_by_key(|span| (span.0, span.2));
    let groups: Vec<Group> = (spans_by_length.chunk_by(|left, right| (left.0, left.2) == (right.0, right.2)))
        .filter(|_| codec.transposes)
        .filter_map(|spans| choose_group(payloads, spans))
        .collect();
    output.put_varint(groups.len() as u64);
    for group in groups {
        output.put_varint(group.type_number.into());
        output.put_varint(group.width as u64);
        output.put_u8(group.has_differences.into());
        let columns = group.transpose(payloads, &group.take_offsets(&mut spans));
        write_compressed(&columns, codec.level, output);
    }
    let rest: Vec<&[u8]> = spans.iter().map(|(_, offset, length)| &payloads[*offset..][..*length]).collect();
    write_compressed(&rest.concat(), codec.level, output);
}

/// Reads the result of [`write_payloads`].
pub(super) fn read_payloads(
    reader: &mut Reader<'_>,
    types: &TypeColumn,
    lengths: &[u32],
) -> Result<Vec<u8>, FormatError> {
    let total_length = lengths.iter().map(|length| *length as usize).sum();
    FormatError::check_limit("payload bytes of a cold block", total_length, MAX_SEGMENT_BYTES)?;
    let (mut payloads, mut spans) = (vec![0; total_length], list_spans(types, lengths));
    for _ in 0..reader.read_count(FIELD, lengths.len())? {
        let group = Group {
            type_number: reader.read_count(FIELD, types.numbers.len())? as u32,
            width: reader.read_count(FIELD, total_length)?,
            has_differences: reader.read_bool()?,
        };
        let (offsets, columns) = (group.take_offsets(&mut spans), read_compressed(reader)?);
        if columns.len() != offsets.len() * group.width {
            return Err(FormatError::malformed(FIELD, "a payload group has the wrong length"));
        }
        group.restore(&columns, &offsets, &mut payloads);
    }
    let rest = read_compressed(reader)?;
    let mut rest = Reader::new(FIELD, &rest);
    for (_, offset, length) in spans {
        payloads[offset..][..length].copy_from_slice(rest.read_bytes(length)?);
    }
    rest.finish()?;
    Ok(payloads)
}
