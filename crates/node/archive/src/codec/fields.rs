//! Packs a block's header segment and layout field by field, which takes a third less than zstd does
//! (`journal/decisions/archive-speed.md`). Integers are range coded, and names, hashes and salts go through zstd.
//!
//! Packing and unpacking walk the same grammar, and differ only in their [`Transfer`].

use bytes::BufMut;
use cbb_format::FormatError;
use cbb_format::codec::{Reader, WriteExt};
use cbb_format::limits::MAX_SEGMENT_BYTES;
use cbb_format::row_flags as flags;

use super::FIELD;
use super::compression::{FAST_LEVEL, read_compressed, write_compressed};
use super::range_coder::{Decoder, Encoder, Model, decode_zigzag, encode_zigzag, read_parts};

/// The first types of a block each have their own models.
const CONTEXT_COUNT: usize = 8;
/// A robot's `hlc` falls behind its monotonic clock by this share.
const HLC_DRIFT_DIVISOR: i64 = 5000;

/// Selects the models of an integer.
#[derive(Clone, Copy)]
enum Field {
    Envelope,
    Flags,
    Type,
    Clocks,
    Name,
    Pose,
    Citation,
    Record,
    Seal,
    Bounds,
    PayloadLength,
}

type Models = [[Model; CONTEXT_COUNT]; Field::PayloadLength as usize + 1];

/// What is subtracted from a varint before it is coded.
#[derive(Clone, Copy)]
enum Prediction {
    None,
    /// The expected varint.
    Unsigned(u64),
    /// The expected value of a zigzag varint.
    Signed(i64),
}

/// Copies values between their plain and their packed form. `None` means that the source is malformed.
trait Transfer {
    /// Copies a varint with the model at `index` of `field`, and returns it.
    fn copy_predicted(&mut self, field: Field, index: usize, prediction: Prediction) -> Option<u64>;

    /// Copies `length` bytes, and returns the first, or 0 if there is none.
    fn copy_bytes(&mut self, length: usize) -> Option<u8>;

    /// Copies the length of an empty payload, which the packed form omits.
    fn copy_zero(&mut self) -> Option<()>;

    #[inline(always)]
    fn copy_varint(&mut self, field: Field, index: usize) -> Option<u64> {
        self.copy_predicted(field, index, Prediction::None)
    }

    /// Copies a zigzag varint that is near `previous`, and stores it there.
    fn copy_difference(&mut self, field: Field, index: usize, previous: &mut i64) -> Option<()> {
        self.copy_predicted(field, index, Prediction::Signed(*previous)).map(|varint| *previous = decode_zigzag(varint))
    }

    /// Copies an index into a dictionary of `name_count` names and, if it is new, its name.
    #[inline(always)]
    fn copy_name(&mut self, field: Field, index: usize, name_count: &mut u64) -> Option<u64> {
        let name_index = self.copy_varint(field, index)?;
        if name_index == *name_count {
            *name_count += 1;
            let length = self.copy_bytes(1)?;
            self.copy_bytes(length.into())?;
        }
        Some(name_index)
    }

    /// Copies an uncompressed segment without seals and payload bytes, as `docs/record-format.md` specifies
    /// it. Returns the context of each entry's type.
    fn copy_headers(&mut self) -> Option<Vec<u8>> {
        self.copy_bytes(2 + 32)?;
        let (_first_sequence, entry_count) =
            (self.copy_varint(Field::Envelope, 0)?, self.copy_varint(Field::Envelope, 0)?);
        self.copy_bytes(32 + 2)?;
        (0..2).try_for_each(|_| self.copy_varint(Field::Envelope, 0).map(drop))?;
        let (mut contexts, mut context, mut name_count, mut cited_sequences) = (Vec::new(), 0, 0, Vec::new());
        for _ in 0..entry_count {
            let row_flags = self.copy_varint(Field::Flags, context)?;
            let is_set = |flag: u64| row_flags & flag != 0;
            context = (self.copy_name(Field::Type, context, &mut name_count)? as usize).min(CONTEXT_COUNT - 1);
            contexts.push(context as u8);
            let elapsed = decode_zigzag(self.copy_varint(Field::Clocks, 0)?);
            self.copy_varint(Field::Clocks, 1)?;
            self.copy_predicted(Field::Clocks, 2, Prediction::Signed(elapsed / -HLC_DRIFT_DIVISOR))?;
            for (flag, index) in [(flags::NEW_BOOT, 3), (flags::NEW_DURABLE_COUNT, 4)] {
                if is_set(flag) {
                    self.copy_varint(Field::Clocks, index)?;
                }
            }
            for _ in 0..(row_flags & (flags::NEW_ZONE | flags::NEW_SOURCE)).count_ones() {
                self.copy_name(Field::Name, 0, &mut name_count)?;
            }
            if is_set(flags::POSE) {
                (0..3).try_for_each(|index| self.copy_varint(Field::Pose, index).map(drop))?;
            }
            for _ in 0..if is_set(flags::SUBJECTS) { self.copy_varint(Field::Name, 1)? } else { 0 } {
                self.copy_name(Field::Name, 2, &mut name_count)?;
            }
            for _ in 0..if is_set(flags::CITATIONS) { self.copy_varint(Field::Citation, 0)? } else { 0 } {
                self.copy_citation(&mut cited_sequences)?;
            }
            if is_set(flags::NEW_SEED | flags::SALTED | flags::REDACTED) {
                self.copy_bytes(if is_set(flags::REDACTED) { 32 } else { 16 })?;
            }
            if !is_set(flags::REDACTED) {
                self.copy_zero()?;
            }
        }
        self.copy_bytes(3).map(|_| contexts)
    }

    /// `cited_sequences` has the latest cited sequence of each chain in the dictionary.
    fn copy_citation(&mut self, cited_sequences: &mut Vec<u64>) -> Option<()> {
        let chain_index = self.copy_varint(Field::Citation, 1)? as usize;
        if let Some(sequence) = cited_sequences.get_mut(chain_index) {
            *sequence = self.copy_predicted(Field::Citation, 2, Prediction::Unsigned(*sequence))?;
        } else {
            self.copy_bytes(32)?;
            cited_sequences.push(self.copy_varint(Field::Citation, 3)?);
        }
        (4..7).try_for_each(|index| self.copy_varint(Field::Citation, index).map(drop))?;
        self.copy_bytes(32)?;
        let has_signature = self.copy_varint(Field::Citation, 7)? == 1;
        self.copy_bytes(if has_signature { 8 + 64 } else { 0 }).map(drop)
    }

    /// Copies the postcard encoding of a `Layout` whose entries have the type `contexts`.
    fn copy_layout(&mut self, contexts: &[u8]) -> Option<()> {
        self.copy_varint(Field::Envelope, 0)?;
        self.copy_bytes(1 + 32 + 1)?;
        let (mut bounds, mut estimate_width) = ([0; 4], 0);
        for _ in 0..self.copy_varint(Field::Envelope, 0)? {
            (0..4).try_for_each(|index| self.copy_varint(Field::Record, index).map(drop))?;
            for _ in 0..self.copy_varint(Field::Record, 4)? {
                self.copy_varint(Field::Record, 5)?;
            }
            for _ in 0..self.copy_varint(Field::Record, 6)? {
                self.copy_varint(Field::Seal, 0)?;
                self.copy_bytes(1 + 8)?;
                (1..3).try_for_each(|index| self.copy_varint(Field::Seal, index).map(drop))?;
                if self.copy_varint(Field::Seal, 3)? == 1 {
                    (0..4).try_for_each(|index| self.copy_difference(Field::Bounds, index, &mut bounds[index]))?;
                }
                if self.copy_varint(Field::Seal, 4)? == 1 {
                    self.copy_varint(Field::Seal, 5)?;
                    self.copy_difference(Field::Seal, 6, &mut estimate_width)?;
                }
            }
        }
        self.copy_predicted(Field::Envelope, 1, Prediction::Unsigned(contexts.len() as u64))?;
        contexts.iter().try_for_each(|context| self.copy_varint(Field::PayloadLength, (*context).into()).map(drop))
    }
}

struct Packer<'a> {
    plain: Reader<'a>,
    models: Models,
    integers: Encoder,
    bytes: Vec<u8>,
}

impl Transfer for Packer<'_> {
    #[inline(always)]
    fn copy_predicted(&mut self, field: Field, index: usize, prediction: Prediction) -> Option<u64> {
        let varint = self.plain.read_varint().ok()?;
        let residual = match prediction {
            Prediction::None => varint,
            Prediction::Unsigned(expected) => encode_zigzag(varint.wrapping_sub(expected) as i64),
            Prediction::Signed(expected) => encode_zigzag(decode_zigzag(varint).wrapping_sub(expected)),
        };
        self.integers.write_integer(&mut self.models[field as usize][index], residual);
        Some(varint)
    }

    #[inline(always)]
    fn copy_bytes(&mut self, length: usize) -> Option<u8> {
        let bytes = self.plain.read_bytes(length).ok()?;
        self.bytes.put_slice(bytes);
        Some(bytes.first().copied().unwrap_or(0))
    }

    fn copy_zero(&mut self) -> Option<()> {
        self.plain.read_count(FIELD, 0).ok().map(drop)
    }
}

struct Unpacker<'a> {
    plain: Vec<u8>,
    models: Models,
    integers: Decoder<'a>,
    bytes: Reader<'a>,
}

impl Transfer for Unpacker<'_> {
    #[inline(always)]
    fn copy_predicted(&mut self, field: Field, index: usize, prediction: Prediction) -> Option<u64> {
        let residual = self.integers.read_integer(&mut self.models[field as usize][index])?;
        let varint = match prediction {
            Prediction::None => residual,
            Prediction::Unsigned(expected) => expected.wrapping_add_signed(decode_zigzag(residual)),
            Prediction::Signed(expected) => encode_zigzag(decode_zigzag(residual).wrapping_add(expected)),
        };
        self.plain.put_varint(varint);
        (self.plain.len() <= MAX_SEGMENT_BYTES).then_some(varint)
    }

    #[inline(always)]
    fn copy_bytes(&mut self, length: usize) -> Option<u8> {
        let bytes = self.bytes.read_bytes(length).ok()?;
        self.plain.put_slice(bytes);
        Some(bytes.first().copied().unwrap_or(0))
    }

    fn copy_zero(&mut self) -> Option<()> {
        self.plain.push(0);
        Some(())
    }
}

/// Appends `header_segment` and `layout` to `output`, unless one of them is malformed.
pub(super) fn write_fields(header_segment: &[u8], layout: &[u8], output: &mut Vec<u8>) -> Option<()> {
    let mut packer = Packer {
        plain: Reader::new(FIELD, header_segment),
        models: [[Model::UNIFORM; _]; _],
        integers: Encoder::new(header_segment.len() / 2),
        bytes: Vec::with_capacity(header_segment.len()),
    };
    let contexts = packer.copy_headers()?;
    packer.plain = Reader::new(FIELD, layout);
    packer.copy_layout(&contexts)?;
    write_compressed(&packer.bytes, FAST_LEVEL, output);
    packer.integers.append_to(output);
    Some(())
}

/// Returns the layout and the header segment that [`write_fields`] wrote.
pub(super) fn read_fields(reader: &mut Reader<'_>) -> Result<(Vec<u8>, Vec<u8>), FormatError> {
    let bytes = read_compressed(reader)?;
    let integers = read_parts(reader)?;
    let length = integers[0].len() + integers[1].len();
    let unpack = || {
        let mut unpacker = Unpacker {
            plain: Vec::with_capacity(bytes.len() + 4 * length),
            models: [[Model::UNIFORM; _]; _],
            integers: Decoder::new(integers)?,
            bytes: Reader::new(FIELD, &bytes),
        };
        let contexts = unpacker.copy_headers()?;
        let header_segment = std::mem::replace(&mut unpacker.plain, Vec::with_capacity(length));
        unpacker.copy_layout(&contexts).map(|()| (unpacker.plain, header_segment))
    };
    unpack().ok_or_else(|| FormatError::malformed(FIELD, "its packed fields do not decode"))
}

#[cfg(test)]
mod tests {
    use cbb_format::{
        ChainId, Citation, Compression, Entry, EntryDelay, EntryFlags, Hash, Header, KeyId, Name, Payload, Pose, Salt,
        SaltSeed, SegmentBuilder, Signature, Token, TokenSignature,
    };

    use super::*;

    /// Returns a header segment whose rows have every combination of flags, and extreme values.
    fn build_header_segment() -> Vec<u8> {
        let mut builder = SegmentBuilder::new(ChainId([1; 32]), 1 << 61, Hash([2; 32]));
        let names: Vec<Name> = (0..300).map(|length| "n".repeat(length % 256).into()).collect();
        for row in 0..1_u64 << 13 {
            let (is_set, value) =
                (|bit: u32| row >> bit & 1 == 1, row.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (row % 64));
            let header = Header {
                sequence: row,
                boot: u32::from(is_set(0)) * u32::MAX,
                monotonic_time: value,
                wall_time: [i64::MIN, i64::MAX, 0][row as usize % 3],
                hlc: !value,
                durable_count: value * u64::from(is_set(1)),
                flags: EntryFlags {
                    urgent: is_set(2),
                    retained: is_set(3),
                    observed: is_set(4),
                    deferred: is_set(0) && is_set(1),
                    delay: if is_set(5) { EntryDelay::MAX } else { EntryDelay::ZERO },
                },
                pose: is_set(5).then_some(Pose { x_mm: value as i32, y_mm: i32::MIN, heading: -1 }),
            };
            let citations = [None, Some(TokenSignature { key_id: KeyId([3; 8]), signature: Signature([4; 64]) })].map(
                |signature| Citation {
                    token: Token::new(ChainId([value as u8; 32]), &header, Hash([5; 32])),
                    signature,
                },
            );
            let payloads = [
                Payload::Seeded { seed: SaltSeed([0; 16]), bytes: &[] },
                Payload::Seeded { seed: SaltSeed([row as u8; 16]), bytes: &[] },
                Payload::Salted { salt: Salt([6; 16]), bytes: &[] },
                Payload::Redacted { digest: Hash([7; 32]) },
            ];
            builder.push_entry(&Entry {
                header,
                event_type: &names[row as usize % 300],
                zone: &names[value as usize % 300 * usize::from(is_set(6))],
                source: &names[row as usize % 7 * usize::from(is_set(7))],
                subjects: &names[..3 * usize::from(is_set(8))],
                citations: &citations[..(row >> 9) as usize % 4 % 3],
                payload: payloads[(row >> 11) as usize],
            });
        }
        builder.finish(Compression::None).into()
    }

    #[test]
    fn unpacks_every_field_of_a_header_and_of_a_layout() {
        let stream = (7_u32, ChainId([1; 32]), 2_u32);
        let seals = vec![
            (1_u32, KeyId([3; 8]), u64::MAX, 0_u64, Some([i32::MIN, 0, 1, i32::MAX]), Some((i64::MIN, i64::MAX))),
            (0, KeyId([4; 8]), 5, 6, None, None),
        ];
        let rows = [Vec::new(), seals].map(|seals| (9_u32, i64::MAX, u16::MAX, true, vec![true, false], seals));
        let layout = postcard::to_stdvec(&(stream, rows.to_vec(), Vec::from_iter(0..1_u32 << 13))).unwrap();
        let (header_segment, mut packed) = (build_header_segment(), Vec::new());
        write_fields(&header_segment, &layout, &mut packed).unwrap();
        assert!(read_fields(&mut Reader::new(FIELD, &packed)).unwrap() == (layout, header_segment));
    }
}
