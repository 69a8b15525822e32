//! What rosbag2 requires of an MCAP file: valid topic names, and CDR with a definition on every channel.

use std::collections::{HashMap, HashSet};

use cbb_format::{ChannelSchema, SchemaDefinition};

use crate::detect_image_format;
use crate::ros2_types::iter_suffixed_names;

/// Leaves space for a suffix within the limit of 247 bytes.
const MAX_TOPIC_BYTES: usize = 240;
/// Declares little-endian CDR.
pub(crate) const CDR_HEADER: [u8; 4] = [0, 1, 0, 0];
const BYTE_ARRAY_DEFINITION: &str = "\
std_msgs/MultiArrayLayout layout
uint8[] data
================================================================================
MSG: std_msgs/MultiArrayLayout
std_msgs/MultiArrayDimension[] dim
uint32 data_offset
================================================================================
MSG: std_msgs/MultiArrayDimension
string label
uint32 size
uint32 stride
";
const COMPRESSED_IMAGE_DEFINITION: &str = "\
std_msgs/Header header
string format
uint8[] data
================================================================================
MSG: std_msgs/Header
builtin_interfaces/Time stamp
string frame_id
================================================================================
MSG: builtin_interfaces/Time
int32 sec
uint32 nanosec
";

pub(crate) fn is_ros2_channel(channel: &ChannelSchema) -> bool {
    let has_definition = |schema: &SchemaDefinition| matches!(&*schema.encoding, "ros2msg" | "ros2idl" | "omgidl");
    channel.message_encoding == "cdr" && channel.schema.as_ref().is_some_and(has_definition)
}

/// The standard message that carries a payload which is not a ROS 2 message.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Wrapper {
    String,
    ByteArray,
}

impl Wrapper {
    pub(crate) fn select(payload: &[u8]) -> Self {
        if str::from_utf8(payload).is_ok() && !payload.contains(&0) { Self::String } else { Self::ByteArray }
    }

    pub(crate) fn describe_channel(self) -> ChannelSchema {
        let (name, definition) = match self {
            Self::String => ("std_msgs/msg/String", "string data\n"),
            Self::ByteArray => ("std_msgs/msg/UInt8MultiArray", BYTE_ARRAY_DEFINITION),
        };
        let schema = Some(SchemaDefinition { name: name.into(), encoding: "ros2msg".into(), data: definition.into() });
        ChannelSchema { message_encoding: "cdr".into(), schema, ..ChannelSchema::default() }
    }

    /// Appends the little-endian CDR message to `output`.
    pub(crate) fn write_message(self, payload: &[u8], output: &mut Vec<u8>) {
        let (layout, terminator): (&[u8], &[u8]) = if self == Self::String { (&[], &[0]) } else { (&[0; 8], &[]) };
        let length = ((payload.len() + terminator.len()) as u32).to_le_bytes();
        [&CDR_HEADER, layout, &length, payload, terminator].iter().for_each(|part| output.extend_from_slice(part));
    }
}

/// Returns the channel of the messages that [`write_image_message`] writes.
pub(crate) fn describe_image_channel() -> ChannelSchema {
    let (name, data) = ("sensor_msgs/msg/CompressedImage".into(), COMPRESSED_IMAGE_DEFINITION.into());
    let schema = Some(SchemaDefinition { name, encoding: "ros2msg".into(), data });
    ChannelSchema { message_encoding: "cdr".into(), schema, ..ChannelSchema::default() }
}

/// Returns the fields of a `builtin_interfaces/Time`. `time` is in nanoseconds since the Unix epoch.
pub(crate) fn convert_to_stamp(time: u64) -> [u32; 2] {
    [(time / 1_000_000_000).min(i32::MAX as u64) as u32, (time % 1_000_000_000) as u32]
}

/// Appends `payload` to `output` as a little-endian `CompressedImage`. Returns false unless it is a JPEG or PNG file.
pub(crate) fn write_image_message(payload: &[u8], frame_id: &str, time: u64, output: &mut Vec<u8>) -> bool {
    let Some(format) = detect_image_format(payload) else { return false };
    let start = output.len();
    output.extend(CDR_HEADER.into_iter().chain(convert_to_stamp(time).into_iter().flat_map(u32::to_le_bytes)));
    for (bytes, terminator) in [(frame_id.as_bytes(), &[0][..]), (format.as_bytes(), &[0]), (payload, &[])] {
        output.resize(start + (output.len() - start).next_multiple_of(4), 0);
        let length = ((bytes.len() + terminator.len()) as u32).to_le_bytes();
        [&length, bytes, terminator].iter().for_each(|part| output.extend_from_slice(part));
    }
    true
}

/// Gives each topic and message type a valid name of its own.
#[derive(Default)]
pub(crate) struct TopicNames {
    assigned: HashMap<(String, String), String>,
    used: HashSet<String>,
    /// For the valid form of each topic of the file: the one topic that may have it.
    owners: HashMap<String, String>,
}

impl TopicNames {
    /// Keeps the valid form of `topic` from other topics, unless it is the very name of one.
    pub(crate) fn reserve_name(&mut self, topic: String) {
        let name = convert_to_valid_name(&topic);
        if name == topic || !self.owners.contains_key(&name) {
            self.owners.insert(name, topic);
        }
    }

    pub(crate) fn assign_name(&mut self, topic: &str, channel: &ChannelSchema) -> &str {
        let type_name = channel.schema.as_ref().map(|schema| schema.name.clone()).unwrap_or_default();
        self.assigned.entry((topic.into(), type_name)).or_insert_with(|| {
            let base = convert_to_valid_name(topic);
            let mut names =
                iter_suffixed_names(&base).filter(|name| self.owners.get(name).is_none_or(|owner| owner == topic));
            names.find(|name| self.used.insert(name.clone())).expect("the range is unbounded")
        })
    }
}

fn convert_to_valid_name(topic: &str) -> String {
    let mut name = String::new();
    for token in topic.split('/').filter(|token| !token.is_empty()) {
        // A token cannot start with a digit, and one that starts with an underscore is hidden.
        let is_start_valid = token.starts_with(|first: char| first.is_ascii_alphabetic() || first == '_');
        name.push_str(if is_start_valid { "/" } else { "/n" });
        for character in token.chars() {
            match character {
                _ if character.is_ascii_alphanumeric() => name.push(character),
                _ if character.is_ascii() => name.push('_'),
                _ => name.push_str(&format!("u{:04x}", u32::from(character))),
            }
        }
    }
    name.truncate(MAX_TOPIC_BYTES);
    if name.is_empty() { "/unnamed".into() } else { name.trim_end_matches('/').into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn assigns_distinct_valid_names() {
        let (mut names, text) = (TopicNames::default(), Wrapper::String.describe_channel());
        let topics = ["/cart-1/odom", "/cart_1/odom", "/cart-1/odom", "7/vda5050.state/", "障", "/"];
        assert_eq!(
            topics.map(|topic| names.assign_name(topic, &text).to_owned()),
            ["/cart_1/odom", "/cart_1/odom_2", "/cart_1/odom", "/n7/vda5050_state", "/nu969c", "/unnamed"]
        );
        assert_eq!(names.assign_name("/cart-1/odom", &Wrapper::ByteArray.describe_channel()), "/cart_1/odom_3");
    }
}
