//! The checksummed frames that spool files consist of.
//!
//! A frame is a fixed-size header and a body. The header has its own checksum and describes the
//! body, so opening a spool reads only headers.

use std::io;

use bytes::{BufMut, Bytes};
use cbb_format::codec::Reader;
use cbb_format::{ChainId, ChainRange, FormatError, Hash, SequenceRange};
use cbb_platform::File;

const MAGIC: &[u8; 4] = b"cbS1";
pub(super) const HEADER_BYTES: usize = 169;

/// What the spool knows about a segment without reading it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct SegmentDescriptor {
    pub chain: ChainId,
    pub range: ChainRange,
    /// All entries of a segment in the spool are of one boot.
    pub boot: u32,
    pub first_monotonic_time: u64,
    pub last_monotonic_time: u64,
    /// The best guess of true time minus monotonic time when the segment was sealed.
    pub clock_offset: i64,
    pub uncompressed_bytes: u32,
}

#[derive(Debug, Clone)]
pub(crate) struct EncodedSegment {
    pub descriptor: SegmentDescriptor,
    pub bytes: Bytes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum FrameKind {
    Segment = 1,
    /// The ranges that the cluster has acknowledged. The descriptor is that of the chain's head.
    SavedRanges = 2,
    /// Follows the last write once that is synced, and only states its `durable_count`.
    Commit = 3,
}

/// A frame's header and position.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Frame {
    pub(super) kind: FrameKind,
    pub descriptor: SegmentDescriptor,
    /// The number of the chain's entries that were durable before this frame was written. Damage
    /// below that count is corruption; damage above it can be a torn write.
    pub(super) durable_count: u64,
    pub offset: u64,
    pub body_bytes: u32,
    body_checksum: u32,
}

fn compute_checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

/// Binds the header to its position, so that a payload that contains a frame is not taken for one.
fn compute_header_checksum(fields: &[u8], offset: u64) -> u32 {
    compute_checksum(fields) ^ offset as u32
}

/// Frames that will be written at `start_offset` of a file.
pub(super) struct FrameBuffer {
    start_offset: u64,
    durable_count: u64,
    pub bytes: Vec<u8>,
}

impl FrameBuffer {
    pub fn new(start_offset: u64, durable_count: u64) -> Self {
        Self { start_offset, durable_count, bytes: Vec::new() }
    }

    pub fn push_frame(&mut self, kind: FrameKind, descriptor: &SegmentDescriptor, body: &[u8]) -> Frame {
        let output = &mut self.bytes;
        let start = output.len();
        let frame = Frame {
            kind,
            descriptor: *descriptor,
            durable_count: self.durable_count,
            offset: self.start_offset + start as u64,
            body_bytes: body.len() as u32,
            body_checksum: compute_checksum(body),
        };
        output.reserve(HEADER_BYTES + body.len());
        output.put_slice(MAGIC);
        output.put_u8(kind as u8);
        output.put_slice(&descriptor.chain.0);
        output.put_u64_le(descriptor.range.sequences.first);
        output.put_u64_le(descriptor.range.sequences.last);
        output.put_slice(&descriptor.range.previous_hash.0);
        output.put_slice(&descriptor.range.last_hash.0);
        output.put_u32_le(descriptor.boot);
        output.put_u64_le(descriptor.first_monotonic_time);
        output.put_u64_le(descriptor.last_monotonic_time);
        output.put_i64_le(descriptor.clock_offset);
        output.put_u32_le(descriptor.uncompressed_bytes);
        output.put_u64_le(frame.durable_count);
        output.put_u32_le(frame.body_bytes);
        output.put_u32_le(frame.body_checksum);
        output.put_u32_le(compute_header_checksum(&output[start..], frame.offset));
        debug_assert_eq!(output.len() - start, HEADER_BYTES);
        output.put_slice(body);
        frame
    }
}

impl Frame {
    fn parse_header(header: &[u8], offset: u64) -> Option<Self> {
        let (fields, checksum) = header.split_last_chunk()?;
        if !fields.starts_with(MAGIC) || u32::from_le_bytes(*checksum) != compute_header_checksum(fields, offset) {
            return None;
        }
        Self::read_fields(&mut Reader::new("spool frame", &fields[MAGIC.len()..]), offset).ok()
    }

    fn read_fields(reader: &mut Reader<'_>, offset: u64) -> Result<Self, FormatError> {
        Ok(Self {
            kind: match reader.read_u8()? {
                1 => FrameKind::Segment,
                2 => FrameKind::SavedRanges,
                3 => FrameKind::Commit,
                kind => {
                    return Err(FormatError::malformed("spool frame", format!("kind={kind}")));
                }
            },
            descriptor: SegmentDescriptor {
                chain: ChainId(reader.read_array()?),
                range: ChainRange {
                    sequences: SequenceRange::new(reader.read_u64()?, reader.read_u64()?).validate()?,
                    previous_hash: Hash(reader.read_array()?),
                    last_hash: Hash(reader.read_array()?),
                },
                boot: reader.read_u32()?,
                first_monotonic_time: reader.read_u64()?,
                last_monotonic_time: reader.read_u64()?,
                clock_offset: reader.read_i64()?,
                uncompressed_bytes: reader.read_u32()?,
            },
            durable_count: reader.read_u64()?,
            offset,
            body_bytes: reader.read_u32()?,
            body_checksum: reader.read_u32()?,
        })
    }

    pub(super) fn get_body_offset(&self) -> u64 {
        self.offset + HEADER_BYTES as u64
    }

    pub(super) fn get_end_offset(&self) -> u64 {
        self.get_body_offset() + u64::from(self.body_bytes)
    }

    /// Returns the body, or `None` if it is truncated, unreadable or fails its checksum.
    pub(super) fn read_body(&self, file: &dyn File) -> io::Result<Option<Bytes>> {
        if self.body_bytes as usize > cbb_format::limits::MAX_SEGMENT_BYTES {
            return Ok(None);
        }
        let mut body = vec![0; self.body_bytes as usize];
        match file.salvage_at(&mut body, self.get_body_offset()) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            result => result.map(|_| (compute_checksum(&body) == self.body_checksum).then(|| body.into())),
        }
    }
}

/// Returns the frame at `offset`, if a valid header is there.
pub(crate) fn read_frame(file: &dyn File, offset: u64) -> io::Result<Option<Frame>> {
    let mut header = [0; HEADER_BYTES];
    match file.salvage_at(&mut header, offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        result => result.map(|_| Frame::parse_header(&header, offset)),
    }
}

/// Returns the contents of a file whose only frame is `segment`.
pub(crate) fn encode_frame_file(segment: &EncodedSegment) -> Vec<u8> {
    let mut buffer = FrameBuffer::new(0, 0);
    buffer.push_frame(FrameKind::Segment, &segment.descriptor, &segment.bytes);
    buffer.bytes
}

/// Returns the segment of a file from [`encode_frame_file`], or `None` if the file is damaged.
pub(crate) fn decode_frame_file(file: &dyn File) -> io::Result<Option<Bytes>> {
    read_frame(file, 0)?.map_or(Ok(None), |frame| frame.read_body(file))
}

/// Returns every frame of `file` that has a valid header, also those after a damaged one, and whether a bad
/// sector follows the last of them.
pub(super) fn scan_frames(file: &dyn File, file_bytes: u64) -> io::Result<(Vec<Frame>, bool)> {
    const SEARCH_BYTES: u64 = 64 << 10;
    let mut frames = Vec::new();
    let (mut offset, mut is_end_unreadable) = (0, false);
    while offset + HEADER_BYTES as u64 <= file_bytes {
        if let Some(frame) = read_frame(file, offset)? {
            offset = frame.get_end_offset();
            frames.push(frame);
            is_end_unreadable = false;
            continue;
        }
        let mut block = vec![0; (file_bytes - offset).min(SEARCH_BYTES) as usize];
        is_end_unreadable |= file.salvage_at(&mut block, offset)?.is_some();
        offset += (block.windows(HEADER_BYTES).zip(offset..))
            .take_while(|(header, offset)| Frame::parse_header(header, *offset).is_none())
            .count() as u64;
    }
    Ok((frames, is_end_unreadable))
}
