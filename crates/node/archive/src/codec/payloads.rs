//! Arranges a block's payloads so that they compress well.
//!
//! Payloads are sorted by type. Text loses its numbers to [`super::text_numbers`]. Other payloads of one
//! type and length are usually one binary structure, in which a byte resembles the same byte of the previous
//! payload, so they form a group with a [`GroupLayout`]. Each transform is used only if it saves bytes.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::BufMut;
use cbb_format::FormatError;
use cbb_format::codec::{Reader, WriteExt};
use cbb_format::limits::MAX_SEGMENT_BYTES;

use super::compression::{FAST_LEVEL, append_decompressed, read_compressed, write_compressed};
use super::range_coder::{Decoder, Encoder, Model, read_parts};
use super::text_numbers::{extract_numbers, is_text, restore_numbers};
use super::word_arrays::{read_word_arrays, write_word_arrays};
use super::{BlockCodec, FIELD};

const LINEAR_TYPE_COUNT: usize = 16;
const MIN_TRANSPOSED_ROWS: usize = 16;
/// Each group is a zstd frame of its own.
const MIN_TRANSPOSED_BYTES: usize = 2 << 10;
const SAMPLE_BYTES: usize = 8 << 10;
/// A shorter payload has no array worth trying.
const MIN_ARRAY_BYTES: usize = 256;

/// The type of each entry, numbered in order of first use.
#[derive(Default)]
pub(super) struct TypeColumn<'a> {
    /// Most blocks have no other types, and comparing with these is faster than a search.
    first_types: Vec<&'a str>,
    later_numbers: BTreeMap<&'a str, u32>,
    rows: Vec<u32>,
}

impl<'a> TypeColumn<'a> {
    fn get_type_count(&self) -> usize {
        self.first_types.len() + self.later_numbers.len()
    }

    pub fn push(&mut self, event_type: &'a str) {
        let next_number = self.get_type_count() as u32;
        self.rows.push(match self.first_types.iter().position(|known| *known == event_type) {
            Some(number) => number as u32,
            None if self.first_types.len() < LINEAR_TYPE_COUNT => {
                self.first_types.push(event_type);
                next_number
            }
            None => *self.later_numbers.entry(event_type).or_insert(next_number),
        });
    }
}

/// How the rows of a group are stored. The values are part of the format.
#[derive(Clone, Copy, PartialEq)]
enum GroupLayout {
    /// Column by column, in zstd.
    Columns = 0,
    /// The same, with each byte as its difference from the previous row's.
    ColumnDifferences = 1,
    /// As [`super::word_arrays`].
    WordArrays = 2,
}

const GROUP_LAYOUTS: [GroupLayout; 3] = [GroupLayout::Columns, GroupLayout::ColumnDifferences, GroupLayout::WordArrays];

/// Payloads of one type and length, which are its rows.
struct Group {
    type_number: u32,
    width: usize,
    layout: GroupLayout,
}

/// The type number, the length and the index of a payload.
type Member = (u32, usize, usize);

/// Returns the payloads of `lengths` in entry order, sorted by type.
fn list_members(types: &TypeColumn<'_>, lengths: impl Iterator<Item = usize>) -> Vec<Member> {
    let mut offsets = vec![0; types.get_type_count() + 1];
    types.rows.iter().for_each(|number| offsets[*number as usize + 1] += 1);
    (1..offsets.len()).for_each(|number| offsets[number] += offsets[number - 1]);
    let mut members = vec![Member::default(); types.rows.len()];
    for (index, (number, length)) in types.rows.iter().zip(lengths).enumerate() {
        members[offsets[*number as usize]] = (*number, length, index);
        offsets[*number as usize] += 1;
    }
    members
}

impl Group {
    /// Removes this group's payloads from `members`, and returns their indexes.
    fn take_indexes(&self, members: &mut Vec<Member>) -> Vec<usize> {
        let is_member = |member: &mut Member| (member.0, member.1) == (self.type_number, self.width);
        members.extract_if(.., is_member).map(|member| member.2).collect()
    }

    fn transpose(&self, rows: &[&[u8]]) -> Vec<u8> {
        let mut columns = Vec::with_capacity(rows.len() * self.width);
        for column in 0..self.width {
            let mut previous = 0;
            columns.extend(rows.iter().map(|row| {
                let stored = row[column].wrapping_sub(previous);
                previous = row[column] * u8::from(self.layout == GroupLayout::ColumnDifferences);
                stored
            }));
        }
        columns
    }

    /// Writes the concatenated rows of `columns` to `rows`.
    fn restore(&self, columns: &[u8], rows: &mut [u8]) {
        let row_count = columns.len().checked_div(self.width).unwrap_or(0);
        for (column, bytes) in columns.chunks(row_count.max(1)).enumerate() {
            let mut previous = 0;
            for (row, stored) in rows.chunks_exact_mut(self.width).zip(bytes) {
                row[column] = stored.wrapping_add(previous);
                previous = row[column] * u8::from(self.layout == GroupLayout::ColumnDifferences);
            }
        }
    }

    fn write_rows(&self, rows: &[&[u8]], level: i32, output: &mut Vec<u8>) {
        if self.layout != GroupLayout::WordArrays {
            return write_compressed(&self.transpose(rows), level, output);
        }
        let mut encoder = Encoder::new(rows.len() * self.width / 8);
        write_word_arrays(rows, &mut encoder);
        encoder.append_to(output);
    }

    /// Reads the result of [`Self::write_rows`] into `rows`, which are concatenated.
    fn read_rows(&self, reader: &mut Reader<'_>, rows: &mut [u8]) -> Result<(), FormatError> {
        let result = if self.layout == GroupLayout::WordArrays {
            Decoder::new(read_parts(reader)?).and_then(|mut decoder| read_word_arrays(&mut decoder, self.width, rows))
        } else {
            let columns = read_compressed(reader)?;
            (columns.len() == rows.len()).then(|| self.restore(&columns, rows))
        };
        result.ok_or_else(|| FormatError::malformed(FIELD, "a payload group does not decode"))
    }
}

/// Returns the number of bytes that `write` appends.
fn measure_length(write: impl FnOnce(&mut Vec<u8>)) -> usize {
    let mut output = Vec::new();
    write(&mut output);
    output.len()
}

fn measure_plain_length(payloads: &[&[u8]], level: i32) -> usize {
    measure_length(|output| write_compressed(&payloads.concat(), level, output))
}

/// Returns the group of `members`, which have one type and length, if a layout makes a sample smaller.
fn choose_group(payloads: &[&[u8]], members: &[Member]) -> Option<Group> {
    let (type_number, width, _) = members[0];
    if members.len() < MIN_TRANSPOSED_ROWS || members.len() * width < MIN_TRANSPOSED_BYTES {
        return None;
    }
    let mut indexes: Vec<usize> = members.iter().map(|member| member.2).collect();
    indexes.sort_unstable();
    let sample = indexes.iter().take((SAMPLE_BYTES / width).max(MIN_TRANSPOSED_ROWS));
    let rows: Vec<&[u8]> = sample.map(|index| payloads[*index]).collect();
    let layouts =
        GROUP_LAYOUTS.into_iter().filter(|layout| *layout != GroupLayout::WordArrays || width >= MIN_ARRAY_BYTES);
    let candidates = (layouts.map(|layout| Group { type_number, width, layout }))
        .map(|group| (measure_length(|output| group.write_rows(&rows, FAST_LEVEL, output)), group));
    let (length, group) = candidates.min_by_key(|(length, _)| *length)?;
    (length < measure_plain_length(&rows, FAST_LEVEL)).then_some(group)
}

/// Removes the text payloads from `members` and writes them, if they are smaller without their numbers.
/// A sample cannot tell that, since zstd gains more from a whole block than the numbers' models do.
fn write_texts(codec: &BlockCodec, payloads: &[&[u8]], members: &mut Vec<Member>, output: &mut Vec<u8>) {
    let (mut encoder, mut model) = (Encoder::new(0), Model::UNIFORM);
    let (text_members, other_members): (Vec<Member>, Vec<Member>) = members.iter().partition(|member| {
        let is_text = codec.transforms && is_text(payloads[member.2]);
        encoder.write_integer(&mut model, is_text.into());
        is_text
    });
    let texts: Vec<&[u8]> = text_members.iter().map(|member| payloads[member.2]).collect();
    let mut section = Vec::new();
    write_compressed(&extract_numbers(&texts, &mut encoder), codec.level, &mut section);
    encoder.append_to(&mut section);
    let is_smaller = section.len() < measure_plain_length(&texts, codec.level);
    output.put_u8(is_smaller.into());
    if is_smaller {
        output.put_slice(&section);
        *members = other_members;
    }
}

/// Removes the payloads of [`write_texts`] from `members`, appends them to `bytes`, and returns their indexes.
fn read_texts(
    reader: &mut Reader<'_>,
    members: &mut Vec<Member>,
    bytes: &mut Vec<u8>,
) -> Result<Vec<usize>, FormatError> {
    let (skeletons, parts) = (read_compressed(reader)?, read_parts(reader)?);
    let mut decode = || {
        let (mut decoder, mut model) = (Decoder::new(parts)?, Model::UNIFORM);
        let texts: Vec<Member> = members.extract_if(.., |_| decoder.read_integer(&mut model) == Some(1)).collect();
        let length = texts.iter().map(|member| member.1).sum();
        restore_numbers(&skeletons, &mut decoder, bytes, length)?;
        (bytes.len() == length).then(|| texts.iter().map(|member| member.2).collect())
    };
    decode().ok_or_else(|| FormatError::malformed(FIELD, "its text payloads do not decode"))
}

/// Writes `payloads`, which have `types`.
pub(super) fn write_payloads(codec: &BlockCodec, types: &TypeColumn<'_>, payloads: &[&[u8]], output: &mut Vec<u8>) {
    let mut members = list_members(types, payloads.iter().map(|payload| payload.len()));
    write_texts(codec, payloads, &mut members, output);
    let mut members_by_length = members.clone();
    members_by_length.sort_unstable_by_key(|member| u64::from(member.0) << 32 | member.1 as u64);
    let groups: Vec<Group> = (members_by_length.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)))
        .filter(|_| codec.transforms)
        .filter_map(|members| choose_group(payloads, members))
        .collect();
    output.put_varint(groups.len() as u64);
    for group in groups {
        output.put_varint(group.type_number.into());
        output.put_varint(group.width as u64);
        output.put_u8(group.layout as u8);
        let rows: Vec<&[u8]> = group.take_indexes(&mut members).into_iter().map(|index| payloads[index]).collect();
        group.write_rows(&rows, codec.level, output);
    }
    let rest: Vec<&[u8]> = members.iter().map(|member| payloads[member.2]).collect();
    write_compressed(&rest.concat(), codec.level, output);
}

/// The payloads of a block, in the order in which they are stored.
pub(super) struct Payloads {
    bytes: Vec<u8>,
    /// The range of each entry's payload in `bytes`.
    ranges: Vec<Range<usize>>,
}

impl Payloads {
    /// Reads the result of [`write_payloads`], or what an earlier release wrote without a text section.
    pub fn read(
        reader: &mut Reader<'_>,
        types: &TypeColumn<'_>,
        lengths: &[u32],
        has_text_section: bool,
    ) -> Result<Self, FormatError> {
        let total_length = lengths.iter().map(|length| *length as usize).sum();
        FormatError::check_limit("payload bytes of a cold block", total_length, MAX_SEGMENT_BYTES)?;
        let mut members = list_members(types, lengths.iter().map(|length| *length as usize));
        let (mut bytes, mut order) = (Vec::with_capacity(total_length), Vec::with_capacity(lengths.len()));
        if has_text_section && reader.read_bool()? {
            order = read_texts(reader, &mut members, &mut bytes)?;
        }
        for _ in 0..reader.read_count(FIELD, lengths.len())? {
            let group = Group {
                type_number: reader.read_count(FIELD, types.get_type_count())? as u32,
                width: reader.read_count(FIELD, total_length)?,
                layout: GROUP_LAYOUTS[reader.read_count(FIELD, GROUP_LAYOUTS.len() - 1)?],
            };
            let (indexes, start) = (group.take_indexes(&mut members), bytes.len());
            bytes.resize(start + indexes.len() * group.width, 0);
            group.read_rows(reader, &mut bytes[start..])?;
            order.extend(indexes);
        }
        append_decompressed(reader, &mut bytes)?;
        if bytes.len() != total_length {
            return Err(FormatError::malformed(FIELD, "the payloads have the wrong length"));
        }
        let (mut ranges, mut end) = (vec![0..0; lengths.len()], 0);
        for index in order.into_iter().chain(members.iter().map(|member| member.2)) {
            ranges[index] = end..end + lengths[index] as usize;
            end = ranges[index].end;
        }
        Ok(Self { bytes, ranges })
    }

    /// Returns the payloads in entry order.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.ranges.iter().map(|range| &self.bytes[range.clone()])
    }
}
