//! The encodings of a robot's segments and excerpts.

use bytes::{BufMut, Bytes};
use cbb_format::codec::{Reader, WriteExt};
use cbb_format::limits::{MAX_SEGMENT_BYTES, MAX_SEGMENT_ENTRIES};
use cbb_format::{FormatError, StreamClass};

use super::container::{Section, SectionKind, get_body, read_compressed, write_compressed};
use super::part::PartReader;
use crate::bundle::log_run::get_class_code;
use crate::{EvidenceSegment, Interval, Receipt};

const SEGMENTS_FIELD: &str = "a segments section";
const EXCERPTS_FIELD: &str = "an excerpts section";
/// The classes, in the order of their codes.
const CLASSES: [StreamClass; 3] = [StreamClass::Sealed, StreamClass::AfterRevocation, StreamClass::Unsealed];

type RobotSegments = (usize, Vec<EvidenceSegment>);

/// Encodes the `segments` of the robot at `robot_index` in the registry section.
pub(super) fn encode_segments(robot_index: usize, segments: &[EvidenceSegment]) -> Section {
    let capacity = segments.iter().map(|segment| segment.bytes.len() + 8 * segment.earlier_receipts.len() + 32).sum();
    Section::new(SectionKind::Segments, capacity, |output| {
        output.put_varint(robot_index as u64);
        for segment in segments {
            output.put_u8(get_class_code(segment.class));
            output.put_u8(segment.is_saved.into());
            output.put_i64_le(segment.received_at);
            output.put_varint(segment.earlier_receipts.len() as u64);
            let mut previous = Receipt { sequence: 0, received_at: segment.received_at };
            for &receipt in &segment.earlier_receipts {
                previous = receipt.write_after(previous, output);
            }
            output.put_varint(segment.bytes.len() as u64);
            output.put_slice(&segment.bytes);
        }
    })
}

/// Returns the index of the robot of a `section` of segments or excerpts, or of a part section, and its segments.
pub(super) fn decode_robot_section(
    section: &Bytes,
    robot_count: usize,
    parts: &PartReader,
) -> Result<RobotSegments, FormatError> {
    match [SectionKind::Excerpts, SectionKind::Part].map(|kind| get_body(section, kind)) {
        [Ok(body), _] => decode_excerpts(&body, robot_count),
        [_, Ok(body)] => parts.decode_section(&body),
        _ => decode_segments(&get_body(section, SectionKind::Segments)?, robot_count),
    }
}

fn decode_segments(body: &Bytes, robot_count: usize) -> Result<RobotSegments, FormatError> {
    let mut reader = Reader::new(SEGMENTS_FIELD, body);
    let (robot_index, mut segments) = (read_robot_index(&mut reader, robot_count)?, Vec::new());
    while !reader.get_remaining().is_empty() {
        let code = reader.read_u8()?;
        let class = *CLASSES
            .get(usize::from(code))
            .ok_or_else(|| FormatError::malformed(SEGMENTS_FIELD, format!("class={code}")))?;
        let (is_saved, received_at) = (reader.read_bool()?, reader.read_i64()?);
        let mut earlier_receipts = Vec::new();
        let mut receipt = Receipt { sequence: 0, received_at };
        for _ in 0..reader.read_count("receipt count", MAX_SEGMENT_ENTRIES)? {
            receipt = Receipt::read_after(receipt, &mut reader)?;
            earlier_receipts.push(receipt);
        }
        let length = reader.read_count("segment length in bytes", MAX_SEGMENT_BYTES)?;
        let bytes = body.slice_ref(reader.read_bytes(length)?);
        segments.push(EvidenceSegment { bytes, received_at, earlier_receipts, class, is_saved, attested_time: None });
    }
    Ok((robot_index, segments))
}

/// Encodes the `excerpts` of the robot at `robot_index`. They are too small to compress singly.
pub(super) fn encode_excerpts(robot_index: usize, excerpts: &[EvidenceSegment]) -> Section {
    let mut content = Vec::new();
    content.put_varint(robot_index as u64);
    for excerpt in excerpts {
        let time = excerpt.attested_time.unwrap_or(Interval::UNBOUNDED);
        content.put_u8(excerpt.is_saved.into());
        content.put_i64_le(time.earliest);
        content.put_zigzag(time.latest.wrapping_sub(time.earliest));
        content.put_varint(excerpt.bytes.len() as u64);
        content.put_slice(&excerpt.bytes);
    }
    Section::new(SectionKind::Excerpts, 0, |output| write_compressed(&content, output))
}

fn decode_excerpts(body: &[u8], robot_count: usize) -> Result<RobotSegments, FormatError> {
    let content = Bytes::from(read_compressed(EXCERPTS_FIELD, body)?);
    let mut reader = Reader::new(EXCERPTS_FIELD, &content);
    let (robot_index, mut segments) = (read_robot_index(&mut reader, robot_count)?, Vec::new());
    while !reader.get_remaining().is_empty() {
        let (is_saved, earliest) = (reader.read_bool()?, reader.read_i64()?);
        let time = Interval::new(earliest, earliest.wrapping_add(reader.read_zigzag()?));
        let length = reader.read_count("excerpt length in bytes", MAX_SEGMENT_BYTES)?;
        segments.push(EvidenceSegment::new_excerpt(content.slice_ref(reader.read_bytes(length)?), time, is_saved));
    }
    Ok((robot_index, segments))
}

fn read_robot_index(reader: &mut Reader<'_>, robot_count: usize) -> Result<usize, FormatError> {
    let robot_index = reader.read_varint()?;
    let robot = usize::try_from(robot_index).ok().filter(|&index| index < robot_count);
    robot.ok_or_else(|| FormatError::malformed("a section", format!("robot_index={robot_index} is out of range")))
}
