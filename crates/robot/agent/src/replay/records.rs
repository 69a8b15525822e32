//! Splits an MCAP file into records, and checks its structure and checksums.
//!
//! The readers of the `mcap` crate load every attachment into memory, accept any sequence of
//! opcodes, and stop before the checksum at the end of a compressed chunk.

use std::io::{self, Read};

use cbb_format::FormatError;
use cbb_format::codec::Reader;
use mcap::records::op;

/// The largest record or chunk that is read into memory.
const MAX_RECORD_BYTES: u64 = 256 << 20;
const RECORD_HEADER_BYTES: usize = 9;

/// Why an MCAP file cannot be read to its end.
#[derive(Debug, thiserror::Error)]
pub enum McapDamage {
    /// The operating system cannot read the rest.
    #[error("cannot read the rest: {0}")]
    Unreadable(io::Error),
    /// The end is missing, as after a crash of the recorder.
    #[error("it ends before its footer")]
    Truncated,
    /// The last record that was read is invalid, or the length of the one before it is.
    #[error("{0}")]
    InvalidRecord(String),
    /// A check of the whole file failed, so the damage can be anywhere.
    #[error("{0}")]
    Unlocated(String),
}

impl From<io::Error> for McapDamage {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::Truncated,
            _ if error.raw_os_error().is_some() => Self::Unreadable(error),
            _ => Self::Unlocated(format!("invalid zstd stream: {error}")),
        }
    }
}

impl From<FormatError> for McapDamage {
    fn from(error: FormatError) -> Self {
        Self::InvalidRecord(error.to_string())
    }
}

/// Keeps the checksum, the length and the last bytes of what was read.
struct TrackedInput<R> {
    input: R,
    hasher: crc32fast::Hasher,
    offset: u64,
    last_bytes: u64,
}

impl<R: Read> Read for TrackedInput<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.input.read(buffer)?;
        self.hasher.update(&buffer[..length]);
        self.offset += length as u64;
        for byte in &buffer[length.saturating_sub(8)..length] {
            self.last_bytes = (self.last_bytes << 8) | u64::from(*byte);
        }
        Ok(length)
    }
}

/// How many of a file's first messages each kind of damage leaves in no doubt.
#[derive(Default)]
struct MessageCounts {
    /// The messages that were returned.
    returned: u64,
    /// Those before the first definition or message that no valid checksum covers.
    checksummed: u64,
    /// Those before the current top-level record.
    before_current_record: u64,
    /// Those whose top-level record has a valid checksum, or is followed by a valid record.
    delimited: u64,
}

/// Streams the schema, channel, message and statistics records of a file, also from its chunks.
pub(super) struct RecordReader<R> {
    input: TrackedInput<R>,
    /// The records of the current chunk, or the body of the current record.
    buffer: Vec<u8>,
    /// The offset in `buffer` of the chunk's next record.
    chunk_offset: usize,
    is_chunk_truncated: bool,
    has_record_checksum: bool,
    has_unchecksummed_data: bool,
    /// The offset in the file of the current top-level record.
    record_offset: u64,
    previous_opcode: Option<u8>,
    is_data_section_ended: bool,
    counts: MessageCounts,
}

impl<R: Read> RecordReader<R> {
    pub(super) fn new(input: R) -> Self {
        Self {
            input: TrackedInput { input, hasher: crc32fast::Hasher::new(), offset: 0, last_bytes: 0 },
            buffer: Vec::new(),
            chunk_offset: 0,
            is_chunk_truncated: false,
            has_record_checksum: false,
            has_unchecksummed_data: false,
            record_offset: 0,
            previous_opcode: None,
            is_data_section_ended: false,
            counts: MessageCounts::default(),
        }
    }

    /// Returns the next opcode and body, or `None` after the footer.
    pub(super) fn read_record(&mut self) -> Result<Option<(u8, &[u8])>, McapDamage> {
        let (opcode, range) = loop {
            if self.chunk_offset < self.buffer.len() || self.is_chunk_truncated {
                if let Some(record) = self.read_chunk_record()? {
                    break record;
                }
            } else if self.previous_opcode == Some(op::FOOTER) {
                return Ok(None);
            } else if let Some(opcode) = self.read_top_level_record()? {
                break (opcode, 0..self.buffer.len());
            }
        };
        self.counts.returned += u64::from(opcode == op::MESSAGE);
        self.has_unchecksummed_data |= !self.has_record_checksum;
        Ok(Some((opcode, &self.buffer[range])))
    }

    /// Reads the rest of the input after `damage`, because a later check can put earlier messages in doubt.
    /// Returns the resulting damage, and the number of leading messages that it leaves in no doubt.
    pub(super) fn assess_damage(mut self, damage: McapDamage) -> (McapDamage, u64) {
        let stream_damage = io::copy(&mut self.input, &mut io::sink()).err().map(McapDamage::from);
        let has_end = self.input.offset > 8 && self.input.last_bytes.to_be_bytes() == mcap::MAGIC;
        let locate =
            |text: &str| McapDamage::InvalidRecord(format!("{text}, in the record at offset={}", self.record_offset));
        let damage = match (damage, stream_damage) {
            // A summary that was only partly written contradicts nothing.
            (McapDamage::Unlocated(_), None) if self.is_data_section_ended && !has_end => McapDamage::Truncated,
            (damage @ McapDamage::Unlocated(_), _) | (_, Some(damage @ McapDamage::Unlocated(_))) => damage,
            (McapDamage::Truncated, None) if has_end => locate("a length exceeds the file"),
            (McapDamage::InvalidRecord(text), _) => locate(&text),
            (damage, _) => damage,
        };
        let intact_count = match damage {
            McapDamage::Truncated | McapDamage::Unreadable(_) => self.counts.returned,
            McapDamage::InvalidRecord(_) => self.counts.delimited,
            McapDamage::Unlocated(_) => self.counts.checksummed,
        };
        (damage, intact_count)
    }

    fn read_chunk_record(&mut self) -> Result<Option<(u8, std::ops::Range<usize>)>, McapDamage> {
        let mut reader = Reader::new("record in a chunk", &self.buffer[self.chunk_offset..]);
        let record = reader.read_u8().and_then(|opcode| {
            let length = reader.read_u64()?;
            Ok((opcode, reader.read_bytes(length.try_into().unwrap_or(usize::MAX))?.len()))
        });
        let (opcode, length) = match record {
            Err(_) if self.is_chunk_truncated => return Err(McapDamage::Truncated),
            record => record?,
        };
        self.chunk_offset += RECORD_HEADER_BYTES + length;
        match opcode {
            op::SCHEMA | op::CHANNEL | op::MESSAGE => Ok(Some((opcode, self.chunk_offset - length..self.chunk_offset))),
            0..=op::DATA_END => Err(McapDamage::InvalidRecord(format!("a chunk contains opcode={opcode:#04x}"))),
            _ => Ok(None),
        }
    }

    /// Reads one record of the file. Returns its opcode if the caller needs its body, which is then in `buffer`.
    fn read_top_level_record(&mut self) -> Result<Option<u8>, McapDamage> {
        if self.input.offset == 0 && self.read_array::<8>()? != mcap::MAGIC {
            return Err(McapDamage::InvalidRecord("it lacks the magic bytes of MCAP".into()));
        }
        let counts = &mut self.counts;
        counts.delimited = if self.has_record_checksum { counts.returned } else { counts.before_current_record };
        counts.before_current_record = counts.returned;
        if !self.has_unchecksummed_data {
            counts.checksummed = counts.returned;
        }
        (self.record_offset, self.has_record_checksum) = (self.input.offset, false);
        let data_crc = self.input.hasher.clone().finalize();
        let [opcode, length @ ..] = self.read_array::<RECORD_HEADER_BYTES>()?;
        let length = u64::from_le_bytes(length);
        self.check_opcode(opcode)?;
        self.previous_opcode = Some(opcode);
        match opcode {
            op::SCHEMA | op::CHANNEL | op::MESSAGE | op::STATISTICS => {
                self.read_body(length)?;
                return Ok(Some(opcode));
            }
            op::CHUNK => self.read_chunk(length)?,
            op::DATA_END => {
                self.read_body(length)?;
                if check_crc("data section", Reader::new("data end", &self.buffer).read_u32()?, data_crc)
                    .map_err(McapDamage::Unlocated)?
                {
                    self.counts.checksummed = self.counts.returned;
                }
                self.is_data_section_ended = true;
            }
            _ if io::copy(&mut (&mut self.input).take(length), &mut io::sink())? < length => {
                return Err(McapDamage::Truncated);
            }
            op::FOOTER if self.read_array::<8>()? != mcap::MAGIC || self.input.read(&mut [0])? != 0 => {
                return Err(McapDamage::InvalidRecord("the file does not end with its footer and magic bytes".into()));
            }
            _ => {}
        }
        Ok(None)
    }

    /// Checks that the specification allows `opcode` here. It lets later versions and applications add opcodes.
    fn check_opcode(&self, opcode: u8) -> Result<(), McapDamage> {
        let is_allowed = match opcode {
            _ if self.previous_opcode.is_none() => opcode == op::HEADER,
            0 | op::HEADER => false,
            op::MESSAGE_INDEX => matches!(self.previous_opcode, Some(op::CHUNK | op::MESSAGE_INDEX)),
            op::MESSAGE | op::CHUNK | op::DATA_END => !self.is_data_section_ended,
            _ => true,
        };
        is_allowed.then_some(()).ok_or_else(|| McapDamage::InvalidRecord(format!("unexpected opcode={opcode:#04x}")))
    }

    fn read_array<const N: usize>(&mut self) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        self.input.read_exact(&mut bytes).map(|()| bytes)
    }

    /// Fills `buffer`, which grows only with the bytes that exist.
    fn read_body(&mut self, length: u64) -> Result<(), McapDamage> {
        check_length(length)?;
        self.buffer.clear();
        let result = (&mut self.input).take(length).read_to_end(&mut self.buffer);
        self.chunk_offset = self.buffer.len();
        if (result? as u64) < length { Err(McapDamage::Truncated) } else { Ok(()) }
    }

    fn read_chunk(&mut self, length: u64) -> Result<(), McapDamage> {
        let result = self.read_body(length);
        let header = read_chunk_header(&self.buffer);
        if let Err(damage) = result {
            // Without a checksum, the whole records of a truncated chunk are as reliable as any others.
            let (McapDamage::Truncated, Ok((ChunkHeader { crc: 0, compression: b"", .. }, records))) =
                (&damage, header)
            else {
                return Err(damage);
            };
            (self.chunk_offset, self.is_chunk_truncated) = (self.buffer.len() - records.len(), true);
            return Ok(());
        }
        let (header, rest) = header?;
        check_length(header.uncompressed_size)?;
        let compressed_size = header.compressed_size.try_into().unwrap_or(usize::MAX);
        let records = decompress_chunk(&header, Reader::new("chunk", rest).read_bytes(compressed_size)?)
            .map_err(|error| McapDamage::InvalidRecord(format!("cannot decompress a chunk: {error}")))?;
        self.has_record_checksum =
            check_crc("chunk", header.crc, crc32fast::hash(&records)).map_err(McapDamage::InvalidRecord)?;
        (self.buffer, self.chunk_offset) = (records, 0);
        Ok(())
    }
}

fn check_length(length: u64) -> Result<(), McapDamage> {
    let create_error = || format!("a record or chunk of length={length} exceeds limit_bytes={MAX_RECORD_BYTES}");
    (length <= MAX_RECORD_BYTES).then_some(()).ok_or_else(|| McapDamage::InvalidRecord(create_error()))
}

/// Returns whether the writer calculated the checksum, or the description of a mismatch.
fn check_crc(subject: &str, expected: u32, actual: u32) -> Result<bool, String> {
    match expected {
        0 => Ok(false),
        _ if expected == actual => Ok(true),
        _ => Err(format!("wrong {subject} CRC: expected={expected:#010x}, actual={actual:#010x}")),
    }
}

/// Reads a string, a byte array or a map, which all start with their length.
pub(super) fn read_prefixed_bytes<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], FormatError> {
    let length = reader.read_u32()?;
    reader.read_bytes(length as usize)
}

struct ChunkHeader<'a> {
    uncompressed_size: u64,
    crc: u32,
    compression: &'a [u8],
    compressed_size: u64,
}

/// Returns the header of a chunk, and the bytes that follow it.
fn read_chunk_header(body: &[u8]) -> Result<(ChunkHeader<'_>, &[u8]), FormatError> {
    let mut reader = Reader::new("chunk header", body);
    let _time_range = reader.read_bytes(16)?;
    let header = ChunkHeader {
        uncompressed_size: reader.read_u64()?,
        crc: reader.read_u32()?,
        compression: read_prefixed_bytes(&mut reader)?,
        compressed_size: reader.read_u64()?,
    };
    Ok((header, reader.get_remaining()))
}

/// Decodes each frame to its end, where its checksum is. Padding can follow the last one.
fn decompress_chunk(header: &ChunkHeader, mut input: &[u8]) -> io::Result<Vec<u8>> {
    let (mut records, expected_size) = (Vec::new(), header.uncompressed_size);
    while !input.is_empty() && (records.len() as u64) < expected_size {
        let limit = expected_size + 1 - records.len() as u64;
        match header.compression {
            b"" => records.extend(std::mem::take(&mut input)),
            b"zstd" => {
                _ = zstd::Decoder::with_buffer(&mut input)?.single_frame().take(limit).read_to_end(&mut records)?
            }
            b"lz4" => {
                let mut decoder = lz4::Decoder::new(&mut input)?;
                (&mut decoder).take(limit).read_to_end(&mut records)?;
                decoder.finish().1?;
            }
            name => {
                Err(io::Error::other(format!("unknown compression=\"{}\"", name[..name.len().min(32)].escape_ascii())))?
            }
        }
    }
    if records.len() as u64 != expected_size {
        return Err(io::Error::other(format!("expected_bytes={expected_size}, actual_bytes={}", records.len())));
    }
    Ok(records)
}
