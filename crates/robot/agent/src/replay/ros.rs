//! What a replay needs to know of ROS messages: poses, and which messages stay in force.

use cbb_format::{ChannelSchema, Pose};

use super::Channel;

const QOS_KEY: &str = "offered_qos_profiles";
const STATIC_TRANSFORM_TOPIC: &str = "tf_static";

/// Reads the fields of a ROS 1 or a CDR message.
struct FieldReader<'a> {
    bytes: &'a [u8],
    offset: usize,
    /// CDR aligns each number to its size, up to this. ROS 1 has 1.
    max_alignment: usize,
    is_big_endian: bool,
}

impl<'a> FieldReader<'a> {
    fn new(message_encoding: &str, payload: &'a [u8]) -> Option<Self> {
        let (bytes, max_alignment, is_big_endian) = match (message_encoding, payload) {
            ("ros1", bytes) => (bytes, 1, false),
            ("cdr", [0, kind @ (0 | 1), _, _, bytes @ ..]) => (bytes, 8, *kind == 0),
            ("cdr", [0, kind @ (6 | 7), _, _, bytes @ ..]) => (bytes, 4, *kind == 6),
            _ => return None,
        };
        Some(Self { bytes, offset: 0, max_alignment, is_big_endian })
    }

    /// Returns the bytes of a number, in little-endian order.
    fn read_number<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.offset = self.offset.next_multiple_of(N.min(self.max_alignment)) + N;
        let mut bytes: [u8; N] = self.bytes.get(self.offset - N..self.offset)?.try_into().ok()?;
        if self.is_big_endian {
            bytes.reverse();
        }
        Some(bytes)
    }

    fn read_floats<const N: usize>(&mut self) -> Option<[f64; N]> {
        let mut values = [0.0; N];
        for value in &mut values {
            *value = f64::from_le_bytes(self.read_number()?);
        }
        Some(values)
    }

    fn read_string(&mut self) -> Option<&'a [u8]> {
        let length = u32::from_le_bytes(self.read_number()?) as usize;
        let text = self.bytes[self.offset..].get(..length)?;
        self.offset += length;
        Some(text)
    }

    fn skip_header(&mut self) -> Option<()> {
        // The header of ROS 1 has a sequence number before its stamp.
        (0..2 + usize::from(self.max_alignment == 1)).try_for_each(|_| self.read_number::<4>().map(drop))?;
        self.read_string().map(drop)
    }
}

/// Returns the package and the name of `PACKAGE/msg/NAME` or `PACKAGE/NAME`.
fn split_type_name(schema: &ChannelSchema) -> (&str, &str) {
    let full_name = schema.schema.as_ref().map_or("", |schema| &schema.name);
    let (package, name) = full_name.split_once('/').unwrap_or(("", full_name));
    (package, name.strip_prefix("msg/").unwrap_or(name))
}

/// Returns the position and the yaw of a message of `geometry_msgs` or `nav_msgs`.
pub(super) fn decode_pose(schema: &ChannelSchema, payload: &[u8]) -> Result<Pose, String> {
    let (package, type_name) = split_type_name(schema);
    // Another package can give the same name to other fields. The last value counts covariances and twists.
    let (has_header, has_child_frame, trailing_float_count) = match (package, type_name) {
        ("nav_msgs", "Odometry") => (true, true, 78),
        ("geometry_msgs", "TransformStamped") => (true, true, 0),
        ("geometry_msgs", "PoseStamped" | "PointStamped") => (true, false, 0),
        ("geometry_msgs", "PoseWithCovarianceStamped") => (true, false, 36),
        ("geometry_msgs", "PoseWithCovariance") => (false, false, 36),
        ("geometry_msgs", "Pose" | "Transform" | "Pose2D" | "Point") => (false, false, 0),
        _ => {
            return Err(format!(
                "type={type_name:?} of package={package:?} has no known pose; \
                 use one such as nav_msgs/Odometry or geometry_msgs/PoseStamped"
            ));
        }
    };
    let read_pose = || {
        let mut reader = FieldReader::new(&schema.message_encoding, payload)?;
        if has_header {
            reader.skip_header()?;
        }
        if has_child_frame {
            reader.read_string()?;
        }
        let [x, y, third] = reader.read_floats()?;
        let heading = match type_name {
            "Pose2D" => third,
            "Point" | "PointStamped" => 0.0,
            _ => {
                reader.read_floats().map(|[x, y, z, w]| (2.0 * (w * z + x * y)).atan2(w * w + x * x - y * y - z * z))?
            }
        };
        // A message of another length has a changed definition. CDR may pad to a multiple of 4 bytes.
        let padding_bytes = (reader.bytes.len() - reader.offset).checked_sub(8 * trailing_float_count)?;
        (padding_bytes < 4).then(|| Pose::from_metres(x, y, heading).map_err(|error| error.to_string()))
    };
    read_pose().unwrap_or_else(|| Err(format!("the message is not a {type_name} in cdr or ros1 encoding")))
}

/// Returns the durability that each publisher of `topic` offered. rosbag2 writes a number or a name.
pub(super) fn list_durabilities(topic: &str, schema: &ChannelSchema) -> Vec<String> {
    #[derive(serde::Deserialize)]
    struct QosProfile {
        #[serde(default)]
        durability: String,
    }
    let text = schema.metadata.get(QOS_KEY).map_or("", String::as_str);
    let profiles: Option<Vec<QosProfile>> = serde_saphyr::from_str(text).unwrap_or_else(|error| {
        tracing::warn!(topic, %error, "cannot parse {QOS_KEY}, so the topic does not count as latched");
        None
    });
    profiles.into_iter().flatten().map(|profile| profile.durability).collect()
}

/// Whether a publisher keeps its messages for later subscribers. Those of `/rosout` expire in seconds.
pub(super) fn is_latched(topic: &str, schema: &ChannelSchema, durabilities: &[String]) -> bool {
    let is_offered = durabilities.iter().any(|durability| matches!(durability.as_str(), "1" | "transient_local"))
        || schema.metadata.get("latching").is_some_and(|value| matches!(value.as_str(), "1" | "true"));
    (is_offered && topic != "/rosout") || topic.ends_with(STATIC_TRANSFORM_TOPIC)
}

/// Returns the start of the source of a latched message, which replaces the previous one with that start.
///
/// A recording does not say who published a message. If several did, only a message about the same
/// frames, or an equal one, replaces another.
pub(super) fn identify_publisher(channel: &Channel, payload: &[u8]) -> String {
    let Channel { topic, schema, .. } = channel;
    let (name, identity) = match (list_child_frames(schema, payload), schema.metadata.get("callerid")) {
        (Some(frames), _) => ("frames", frames.join(&0)),
        (None, Some(node_name)) => ("node", node_name.clone().into()),
        _ if channel.publisher_count > 1 || topic.ends_with(STATIC_TRANSFORM_TOPIC) => ("message", payload.into()),
        _ => return String::new(),
    };
    format!("{name}={} ", &cbb_crypto::sha256(&[&identity]).to_string()[..16])
}

fn list_child_frames<'a>(schema: &ChannelSchema, payload: &'a [u8]) -> Option<Vec<&'a [u8]>> {
    let is_transform_list = split_type_name(schema) == ("tf2_msgs", "TFMessage");
    let mut reader = FieldReader::new(&schema.message_encoding, payload).filter(|_| is_transform_list)?;
    let transform_count = u32::from_le_bytes(reader.read_number()?);
    let read_frame = |_| {
        reader.skip_header()?;
        let frame = reader.read_string()?;
        reader.read_floats::<7>().map(|_| frame)
    };
    (0..transform_count).map(read_frame).collect()
}

impl Channel {
    pub(super) fn new(topic: String, schema: ChannelSchema) -> Self {
        let durabilities = list_durabilities(&topic, &schema);
        let is_latched = is_latched(&topic, &schema, &durabilities);
        Self { topic, schema, is_latched, publisher_count: durabilities.len() }
    }
}

#[cfg(test)]
mod tests {
    use cbb_format::SchemaDefinition;

    use super::*;

    fn create_schema(name: &str, durabilities: &[&str]) -> ChannelSchema {
        let profiles = durabilities.iter().map(|durability| format!("- history: 1\n  durability: {durability}\n"));
        ChannelSchema {
            message_encoding: "cdr".into(),
            metadata: [(QOS_KEY.into(), profiles.collect())].into(),
            schema: Some(SchemaDefinition { name: name.into(), encoding: "ros2msg".into(), data: Vec::new() }),
        }
    }

    /// Encodes `prefix`, a stamp, `frames` and a pose that faces along the y axis.
    fn encode_pose(prefix: &[u8], frames: &[&str], x: f64) -> Vec<u8> {
        let mut body = [prefix, &[7; 8]].concat();
        for frame in frames {
            body.resize(body.len().next_multiple_of(4), 0);
            body.extend([&(frame.len() as u32 + 1).to_le_bytes(), frame.as_bytes(), &[0]].concat());
        }
        body.resize(body.len().next_multiple_of(8), 0);
        body.extend([x, -2.0, 9.0, 0.0, 0.0, 0.5, 0.5].map(f64::to_le_bytes).as_flattened());
        [&[0, 1, 0, 0], &body[..]].concat()
    }

    #[test]
    fn decodes_poses_after_frames_of_any_length() {
        for (name, frames, trailing_float_count) in [
            ("nav_msgs/msg/Odometry", &["odom", "base_link"][..], 78),
            ("geometry_msgs/msg/PoseStamped", &["map"], 0),
            ("geometry_msgs/PoseWithCovarianceStamped", &["world"], 36),
        ] {
            let payload = [encode_pose(&[], frames, 1.5), vec![0; 8 * trailing_float_count]].concat();
            let schema = create_schema(name, &[]);
            assert_eq!(decode_pose(&schema, &payload), Ok(Pose { x_mm: 1500, y_mm: -2000, heading: 15_708 }));
            assert!((0..payload.len()).all(|length| decode_pose(&schema, &payload[..length]).is_err()));
        }
        assert!(decode_pose(&create_schema("sensor_msgs/msg/Imu", &[]), &[]).unwrap_err().contains("Imu"));
    }

    #[test]
    fn reads_no_pose_from_another_type_of_the_same_name() {
        let plain_payload = [&[0, 1, 0, 0], [1.0, 2.0, 0.0].map(f64::to_le_bytes).as_flattened()].concat();
        let decode = |name, payload: &[u8]| decode_pose(&create_schema(name, &[]), payload);
        assert_eq!(decode("geometry_msgs/msg/Pose2D", &plain_payload), Ok(Pose { x_mm: 1000, y_mm: 2000, heading: 0 }));
        assert!(decode("acme_msgs/msg/Pose2D", &plain_payload).unwrap_err().contains("acme_msgs"));
        assert!(decode("geometry_msgs/msg/Pose2D", &encode_pose(&[], &["map"], 1.5)).is_err());
    }

    #[test]
    fn replaces_a_static_transform_only_by_one_of_the_same_frame() {
        let schema = create_schema("tf2_msgs/msg/TFMessage", &["transient_local"]);
        let channel = Channel::new("/tf_static".into(), schema);
        let identify = |frame, x| identify_publisher(&channel, &encode_pose(&[1, 0, 0, 0], &["base", frame], x));
        assert_eq!(identify("laser", 1.0), identify("laser", 2.0));
        assert_ne!(identify("laser", 1.0), identify("camera", 1.0));
    }

    #[test]
    fn recognizes_both_spellings_of_transient_local() {
        let cases = [&["1"][..], &["volatile", "transient_local"], &["2"], &[]];
        let is_map_latched = |case| Channel::new("/map".into(), create_schema("", case)).is_latched;
        assert_eq!(cases.map(is_map_latched), [true, true, false, false]);
    }

    #[test]
    fn reads_the_durability_in_any_style_of_yaml() {
        let cases = ["[{depth: 1, durability: 1}]", "- durability: 'transient_local' # latched", "# durability: 1", ""];
        let is_map_latched = |text: &str| {
            let schema = ChannelSchema { metadata: [(QOS_KEY.into(), text.into())].into(), ..create_schema("", &[]) };
            Channel::new("/map".into(), schema).is_latched
        };
        assert_eq!(cases.map(is_map_latched), [true, true, false, false]);
    }
}
