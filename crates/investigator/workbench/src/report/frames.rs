//! The camera frames of the parties around the focus, embedded in the report.

use base64::prelude::{BASE64_STANDARD, Engine};
use cbb_convert::detect_image_format;
use cbb_evidence::{Event, EvidenceError, PayloadReader, SchemaIndex};
use cbb_format::{ChannelSchema, NANOSECONDS_PER_SECOND};
use maud::{Markup, html};

use super::text::Untrusted;
use crate::graph::Graph;

/// The report has the frame that is nearest to each of these times, in nanoseconds from the focus.
const OFFSETS_NS: [i64; 4] = [-2_000_000_000, -1_000_000_000, -300_000_000, 300_000_000];
const MAX_DISTANCE_NS: u64 = 10 * NANOSECONDS_PER_SECOND as u64;
const MAX_CAMERAS_PER_ROBOT: usize = 2;
/// A type whose nearest events have no image is no camera.
const MAX_PROBED_EVENTS: usize = 3;
const MAX_FILE_BYTES: usize = 2 << 20;
/// A raw image is reduced to at most this many pixels on each side.
const MAX_RAW_PIXELS: usize = 480;
/// The fields of a ROS message before its image are shorter than this.
const MAX_PREFIX_BYTES: usize = 512;

/// Returns the JPEG or PNG file that is `payload`, or that is an array of a ROS message, as in `CompressedImage`.
fn find_image_file(payload: &[u8]) -> Option<(&'static str, &[u8])> {
    (0..payload.len().min(MAX_PREFIX_BYTES)).find_map(|start| {
        let format = detect_image_format(&payload[start..])?;
        let length =
            if start == 0 { payload.len() } else { u32::from_le_bytes(*payload[..start].last_chunk()?) as usize };
        Some((format, payload[start..].get(..length).filter(|file| file.len() <= MAX_FILE_BYTES)?))
    })
}

/// Reads the fields of a little-endian ROS message. CDR aligns them, and ROS 1 does not.
struct FieldReader<'a> {
    bytes: &'a [u8],
    position: usize,
    alignment: usize,
}

impl<'a> FieldReader<'a> {
    fn read_bytes(&mut self, length: usize) -> Option<&'a [u8]> {
        let bytes = self.bytes.get(self.position..)?.get(..length)?;
        self.position += length;
        Some(bytes)
    }

    fn read_u32(&mut self) -> Option<usize> {
        self.position = self.position.next_multiple_of(self.alignment);
        Some(u32::from_le_bytes(*self.read_bytes(4)?.first_chunk()?) as usize)
    }

    fn read_array(&mut self) -> Option<&'a [u8]> {
        let length = self.read_u32()?;
        self.read_bytes(length)
    }
}

/// Converts a `sensor_msgs/Image` with 8-bit channels to a reduced BMP file.
fn convert_raw_image(payload: &[u8], is_cdr: bool) -> Option<Vec<u8>> {
    // The CDR header and the stamp have the size of the sequence number and the stamp of ROS 1.
    let mut reader = FieldReader { bytes: payload, position: 12, alignment: if is_cdr { 4 } else { 1 } };
    let (_frame_id, height, width) = (reader.read_array()?, reader.read_u32()?, reader.read_u32()?);
    let (pixel_bytes, blue_green_red) = match str::from_utf8(reader.read_array()?).ok()?.trim_end_matches('\0') {
        "mono8" | "8UC1" => (1, [0, 0, 0]),
        "rgb8" => (3, [2, 1, 0]),
        "bgr8" | "8UC3" => (3, [0, 1, 2]),
        "rgba8" => (4, [2, 1, 0]),
        "bgra8" => (4, [0, 1, 2]),
        _ => return None,
    };
    let (_is_big_endian, row_bytes, data) = (reader.read_bytes(1)?, reader.read_u32()?, reader.read_array()?);
    let (stride, mut pixels) =
        (Some(width.max(height).div_ceil(MAX_RAW_PIXELS)).filter(|_| width * height > 0)?, Vec::new());
    for y in (0..height).step_by(stride).rev() {
        for x in (0..width).step_by(stride) {
            let pixel = data.get(y.checked_mul(row_bytes)?..)?.get(x * pixel_bytes..(x + 1) * pixel_bytes)?;
            pixels.extend(blue_green_red.map(|index| pixel[index]));
        }
        pixels.resize(pixels.len().next_multiple_of(4), 0);
    }
    // The file's size, the pixels' offset, and an information header of 40 bytes for one plane with 24 bits.
    let header =
        [54 + pixels.len(), 0, 54, 40, width.div_ceil(stride), height.div_ceil(stride), 1 | 24 << 16, 0, 0, 0, 0, 0, 0];
    Some([b"BM", header.map(|field| (field as u32).to_le_bytes()).as_flattened(), &pixels].concat())
}

struct FrameReader<'a, 'b> {
    graph: &'b Graph<'a>,
    payloads: PayloadReader<'a>,
    schemas: SchemaIndex,
}

impl<'a> FrameReader<'a, '_> {
    /// Returns the `data:` URL of the image in `event`, if it has one.
    fn read_image(&mut self, event: &Event<'a>) -> Result<Option<String>, EvidenceError> {
        let answer = self.graph.answer;
        let schema = self.schemas.find_entry(answer, event).map(|id| self.payloads.read(&answer.get_event_by_id(id)));
        let channel = schema.transpose()?.flatten().and_then(|bytes| ChannelSchema::decode(bytes).ok());
        let is_raw_image = |channel: &ChannelSchema| {
            channel
                .schema
                .as_ref()
                .is_some_and(|schema| matches!(&*schema.name, "sensor_msgs/msg/Image" | "sensor_msgs/Image"))
        };
        let format_url = |format, file: &[u8]| format!("data:image/{format};base64,{}", BASE64_STANDARD.encode(file));
        Ok(self.payloads.read(event)?.and_then(|payload| match channel.filter(is_raw_image) {
            Some(channel) => {
                convert_raw_image(payload, channel.message_encoding == "cdr").map(|bitmap| format_url("bmp", &bitmap))
            }
            None => find_image_file(payload).map(|(format, file)| format_url(format, file)),
        }))
    }

    /// Returns the frames among `events`, which have one type, that are nearest to the offsets from `time`.
    fn choose_frames(
        &mut self,
        mut events: Vec<Event<'a>>,
        time: i64,
    ) -> Result<Vec<(Event<'a>, String)>, EvidenceError> {
        let mut frames = Vec::<(Event<'a>, String)>::new();
        for offset_ns in OFFSETS_NS {
            events.sort_by_key(|event| self.graph.get_time(event.id()).abs_diff(time.saturating_add(offset_ns)));
            let unused =
                Vec::from_iter(events.iter().filter(|event| frames.iter().all(|(used, _)| used.id() != event.id())));
            for event in unused.into_iter().take(MAX_PROBED_EVENTS) {
                if let Some(url) = self.read_image(event)? {
                    frames.push((*event, url));
                    break;
                }
            }
        }
        frames.sort_by_key(|(event, _)| self.graph.get_time(event.id()));
        Ok(frames)
    }
}

/// Renders one row of frames for each camera of `parties`. Returns nothing if they recorded no image near `time`.
pub fn render_frames(graph: &Graph<'_>, parties: &[&str], time: i64) -> Result<Markup, EvidenceError> {
    let (answer, mut rows) = (graph.answer, Vec::new());
    let mut reader = FrameReader { graph, payloads: answer.payload_reader(), schemas: SchemaIndex::new(answer) };
    for party in parties {
        let mut types = std::collections::BTreeMap::<_, Vec<_>>::new();
        for event in graph
            .iter_events()
            .filter(|event| event.get_vehicle().unwrap_or(event.robot()) == *party && event.is_listed())
        {
            if graph.get_time(event.id()).abs_diff(time) <= MAX_DISTANCE_NS && !event.is_redacted() {
                types.entry(event.event_type()).or_default().push(event);
            }
        }
        let cameras = types.into_values().map(|events| reader.choose_frames(events, time));
        let cameras = cameras.filter(|frames| !frames.as_ref().is_ok_and(Vec::is_empty)).take(MAX_CAMERAS_PER_ROBOT);
        rows.extend(cameras.collect::<Result<Vec<_>, _>>()?.into_iter().map(|frames| (party, frames)));
    }
    Ok(html! {
        @for (party, frames) in &rows {
            figure {
                div.frames {
                    @for (event, url) in frames {
                        @let offset = format!("{:+.1} s", (graph.get_time(event.id()) as f64 - time as f64) / 1e9);
                        div {
                            img src=(url) alt=(format!("The frame at {offset}"));
                            div.muted { "about " (offset) ", " (Untrusted(event.robot())) ":" (event.sequence()) }
                            @for label in super::sections::list_labels(event) { span.label { (Untrusted(&label)) } }
                        }
                    }
                }
                figcaption { strong { "What " (Untrusted(party)) " saw. " } "Frames of " (Untrusted(frames[0].0.event_type())) "." }
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_a_file_alone_or_as_an_array_and_nowhere_else() {
        let jpeg = b"\xff\xd8\xff\xe0data";
        assert_eq!(find_image_file(jpeg), Some(("jpeg", &jpeg[..])));
        let message = [&b"\0\x01\0\0header"[..], &8u32.to_le_bytes(), jpeg, b"\0\0"].concat();
        assert_eq!(find_image_file(&message), Some(("jpeg", &jpeg[..])));
        assert_eq!(find_image_file(&message[..message.len() - 3]), None);
        assert_eq!(find_image_file(&[&b"ab"[..], jpeg].concat()), None);
    }

    #[test]
    fn converts_a_raw_image_and_refuses_each_truncation() {
        let numbers = |values: &[u32]| Vec::from_iter(values.iter().flat_map(|value| value.to_le_bytes()));
        let fields =
            [&numbers(&[256, 0, 0, 2])[..], b"c\0\0\0", &numbers(&[2, 1, 5]), b"rgb8\0\0\0\0", &numbers(&[3, 6])];
        let message = [&fields.concat()[..], &[1, 2, 3, 4, 5, 6]].concat();
        assert_eq!(convert_raw_image(&message, true).unwrap()[54..], [6, 5, 4, 0, 3, 2, 1, 0]);
        assert!((0..message.len()).all(|length| convert_raw_image(&message[..length], true).is_none()));
    }
}
