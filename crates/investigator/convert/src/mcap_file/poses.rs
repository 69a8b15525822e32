//! Poses as the ROS 2 messages from which a robotics viewer draws the scene.

use cbb_format::{ChannelSchema, Pose, SchemaDefinition};

use crate::ros2_profile::{CDR_HEADER, convert_to_stamp};

/// The frame of the site's map.
const MAP_FRAME: &str = "map";
const SEPARATOR: &str = "================================================================================\nMSG: ";
const COMMON_SECTIONS: [&str; 3] = [
    "std_msgs/Header\nbuiltin_interfaces/Time stamp\nstring frame_id\n",
    "builtin_interfaces/Time\nint32 sec\nuint32 nanosec\n",
    "geometry_msgs/Quaternion\nfloat64 x 0\nfloat64 y 0\nfloat64 z 0\nfloat64 w 1\n",
];
const TRANSFORM_SECTIONS: [&str; 4] = [
    "geometry_msgs/TransformStamped[] transforms\n",
    "geometry_msgs/TransformStamped\nstd_msgs/Header header\nstring child_frame_id\ngeometry_msgs/Transform transform\n",
    "geometry_msgs/Transform\ngeometry_msgs/Vector3 translation\ngeometry_msgs/Quaternion rotation\n",
    "geometry_msgs/Vector3\nfloat64 x\nfloat64 y\nfloat64 z\n",
];
const POSE_SECTIONS: [&str; 3] = [
    "std_msgs/Header header\ngeometry_msgs/Pose pose\n",
    "geometry_msgs/Pose\ngeometry_msgs/Point position\ngeometry_msgs/Quaternion orientation\n",
    "geometry_msgs/Point\nfloat64 x\nfloat64 y\nfloat64 z\n",
];

/// One of the two messages of a pose.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum PoseMessage {
    /// On `/tf`, from the map to a frame with the robot's name.
    Transform,
    /// On a topic of the robot.
    PoseStamped,
}

impl PoseMessage {
    pub(super) const ALL: [Self; 2] = [Self::Transform, Self::PoseStamped];

    pub(super) fn format_topic(self, actor: &str) -> String {
        match self {
            Self::Transform => "/tf".to_owned(),
            Self::PoseStamped => format!("/{actor}/cbb/pose"),
        }
    }

    pub(super) fn describe_channel(self) -> ChannelSchema {
        let (name, sections) = match self {
            Self::Transform => ("tf2_msgs/msg/TFMessage", &TRANSFORM_SECTIONS[..]),
            Self::PoseStamped => ("geometry_msgs/msg/PoseStamped", &POSE_SECTIONS[..]),
        };
        let data = [sections, &COMMON_SECTIONS].concat().join(SEPARATOR).into();
        ChannelSchema {
            message_encoding: "cdr".into(),
            schema: Some(SchemaDefinition { name: name.into(), encoding: "ros2msg".into(), data }),
            metadata: [("cbb.derived".to_owned(), "pose".to_owned())].into(),
        }
    }

    /// Appends the little-endian CDR message to `output`. `time` is in nanoseconds since the Unix epoch.
    pub(super) fn write_message(self, actor: &str, pose: Pose, time: u64, output: &mut Vec<u8>) {
        output.extend(CDR_HEADER);
        let (start, is_transform) = (output.len(), self == Self::Transform);
        let align =
            |output: &mut Vec<u8>, size: usize| output.resize(start + (output.len() - start).next_multiple_of(size), 0);
        let stamp = convert_to_stamp(time);
        output.extend(is_transform.then_some(1).into_iter().chain(stamp).flat_map(u32::to_le_bytes));
        for frame in [MAP_FRAME].into_iter().chain(is_transform.then_some(actor)) {
            align(output, 4);
            output.extend((frame.len() as u32 + 1).to_le_bytes().into_iter().chain(frame.bytes()).chain([0]));
        }
        align(output, 8);
        let (x, y, heading) = pose.to_metres();
        let (sine, cosine) = (heading / 2.0).sin_cos();
        output.extend([x, y, 0.0, 0.0, 0.0, sine, cosine].into_iter().flat_map(f64::to_le_bytes));
    }
}
